//! Looks for the children of parent keys that a step has deleted or changed.

use rusqlite::{Connection, StatementStatus, params_from_iter};

use super::parent_key::IndexedColumn;
use super::schema::ForeignKey;
use crate::ffi::OwnedValue;
use crate::sandbox::quote_identifier;

/// The virtual machine instructions that a key's lookups of child rows may take before one scan replaces them.
const INITIAL_INSTRUCTION_BUDGET: i64 = 100_000;
/// Added for each lookup. One through an index takes fewer.
const INSTRUCTION_BUDGET_PER_LOOKUP: i64 = 200;

/// The statements for one key. Their parameters are the values of a parent key.
pub(super) struct RemovedParentLookup {
    parent_query: String,
    /// Selects all orphans.
    orphan_query: String,
    child_operands: Vec<(String, Conversion)>,
}

impl RemovedParentLookup {
    pub fn build(
        connection: &Connection,
        key: &ForeignKey,
        parent_columns: &[IndexedColumn],
    ) -> rusqlite::Result<Self> {
        let mut child_operands = Vec::new();
        for ((parent_column, child_column), operand) in
            parent_columns.iter().zip(&key.child_columns).zip(key.list_child_operands())
        {
            let conversion = match read_conversion(connection, &key.parent, &parent_column.name)? {
                Conversion::ToText if read_conversion(connection, &key.child, child_column)? == Conversion::ToText => {
                    Conversion::None
                }
                conversion => conversion,
            };
            child_operands
                .push((format!("{operand} COLLATE {}", quote_identifier(&parent_column.collation)), conversion));
        }
        let conditions: Vec<_> =
            parent_columns.iter().map(|column| format!("{} = ?", column.build_operand())).collect();
        let [parent, child] = [&key.parent, &key.child].map(|name| quote_identifier(name));
        Ok(Self {
            parent_query: format!("SELECT 1 FROM main.{parent} AS parent WHERE {}", conditions.join(" AND ")),
            orphan_query: format!(
                "SELECT 1 FROM main.{child} AS child WHERE {}",
                key.build_orphan_condition(parent_columns)
            ),
            child_operands,
        })
    }

    /// False if no orphan refers to one of `removed_keys`, which holds the values of each key in turn. True if one does, or
    /// if no index serves the lookups and so one scan is cheaper than the remaining ones.
    pub fn may_have_orphans(&self, connection: &Connection, removed_keys: &[OwnedValue]) -> rusqlite::Result<bool> {
        let mut parent_query = connection.prepare_cached(&self.parent_query)?;
        let mut instruction_budget = INITIAL_INSTRUCTION_BUDGET;
        for values in removed_keys.chunks(self.child_operands.len()) {
            if values.iter().any(|value| matches!(value, OwnedValue::Null))
                || parent_query.exists(params_from_iter(values))?
            {
                continue;
            }
            if instruction_budget < 0 {
                return Ok(true);
            }
            let mut orphan_query = connection.prepare_cached(&self.build_orphan_query(values))?;
            let has_orphan = orphan_query.exists(params_from_iter(values))?;
            let instruction_count = orphan_query.reset_status(StatementStatus::VmStep).cast_unsigned();
            instruction_budget += INSTRUCTION_BUDGET_PER_LOOKUP - i64::from(instruction_count);
            if has_orphan {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn build_orphan_query(&self, values: &[OwnedValue]) -> String {
        let mut sql = self.orphan_query.clone();
        for (((operand, conversion), value), number) in self.child_operands.iter().zip(values).zip(1..) {
            sql += &match (conversion, value) {
                (Conversion::ToNumber, OwnedValue::Integer(_) | OwnedValue::Real(_)) => {
                    format!(" AND {operand} = CAST(?{number} AS NUMERIC)")
                }
                // The text of an infinity does not convert back to it.
                (Conversion::ToText, OwnedValue::Text(_)) => {
                    format!(" AND {operand} IN (?{number}, +CAST(?{number} AS NUMERIC), 9e999, -9e999)")
                }
                _ => format!(" AND {operand} = ?{number}"),
            };
        }
        sql
    }
}

/// What the affinity of a parent's column does to a child's value before SQLite compares them.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Conversion {
    None,
    /// A child's `'1'` refers to 1.
    ToNumber,
    /// A child's 1 refers to `'1'`.
    ToText,
}

/// Applies SQLite's rules of affinity to the column's declared type. `ANY` in a STRICT table is also reported as numeric.
fn read_conversion(connection: &Connection, table: &str, column: &str) -> rusqlite::Result<Conversion> {
    let (declared_type, ..) = connection.column_metadata(Some("main"), table, column)?;
    let declared_type = declared_type.as_deref().unwrap_or_default().to_string_lossy().to_ascii_lowercase();
    Ok(if declared_type.contains("int") {
        Conversion::ToNumber
    } else if ["char", "clob", "text"].iter().any(|word| declared_type.contains(word)) {
        Conversion::ToText
    } else if declared_type.is_empty() || declared_type.contains("blob") {
        Conversion::None
    } else {
        Conversion::ToNumber
    })
}
