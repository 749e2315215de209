//! Checks the foreign keys of a step that changed tables without SQLite's enforcement.
//!
//! An imported database may already hold violations, so the step's result is compared with the state before it. A
//! violation is identified by its key values, because a table rebuild renumbers rowids.

use std::collections::{BTreeSet, HashMap};
use std::ops::ControlFlow;

use rusqlite::{Connection, ffi};

use super::enforcement::UncheckedChanges;
use super::parent_key::{IndexedColumn, ParentKey, resolve_parent_key};
use super::{get_lossy_text, quote_identifier};
use crate::error::create_sql_error;

/// Fails if `after` has a violation that `before` does not have, or if a DROP TABLE skipped an ON DELETE action that
/// the step did not opt out of.
pub(crate) fn check_foreign_keys(
    before: &Connection,
    after: &Connection,
    changes: &UncheckedChanges,
) -> rusqlite::Result<()> {
    let (before, after) = (Schema::read(before)?, Schema::read(after)?);
    check_skipped_actions(&before, &after, changes)?;
    let mut comparison =
        Comparison { before: &before, after: &after, changes, affects_all_tables: changes.affects_all_tables };
    let may_have_added_generated_key = comparison.may_have_added_generated_key()?;
    comparison.affects_all_tables |= may_have_added_generated_key && changes.had_violations_at_alter;
    if !(may_have_added_generated_key
        || comparison.may_have_dropped_parent_key()
        || comparison.affects_all_tables
        || changes.has_disabled_enforcement
        || changes.has_nested_writes
        || changes.has_miscounted_key
        || changes.has_changed_orphan_rows)
    {
        return Ok(());
    }
    let mut old_violations = None;
    for key in after.keys.iter().filter(|key| comparison.is_affected(key)) {
        let new_violation = after.scan_violations(key, |values| {
            let old_violations = match &mut old_violations {
                Some(old_violations) => old_violations,
                None => old_violations.insert(comparison.count_old_violations()?),
            };
            match old_violations.get_mut(&comparison.identify_violation(key, values)) {
                Some(count @ 1..) => *count -= 1,
                _ => return Ok(ControlFlow::Break(String::from_utf8_lossy(values).into_owned())),
            }
            Ok(ControlFlow::Continue(()))
        })?;
        if let Some(values) = new_violation {
            let (ForeignKey { child, parent, .. }, columns) = (key, key.child_columns.join(", "));
            return Err(create_violation_error(format!("{child}({columns}) = ({values:.200}) has no row in {parent}")));
        }
    }
    Ok(())
}

fn check_skipped_actions(before: &Schema, after: &Schema, changes: &UncheckedChanges) -> rusqlite::Result<()> {
    for key in &before.keys {
        let ForeignKey { child, parent, on_delete, .. } = key;
        if changes.tables_dropped_without_pragma.contains(parent)
            && !changes.dropped_tables.contains(child)
            && !matches!(&**on_delete, "NO ACTION" | "RESTRICT")
            && let Some(remaining_key) = after.keys.iter().find(|key| key.child == *child && key.parent == *parent)
            && before.has_references(key)?
            && after.has_references(remaining_key)?
        {
            return Err(create_violation_error(format!(
                "DROP TABLE {parent} would change rows of {child} (ON DELETE {on_delete}); to rebuild {parent}, run \
                 PRAGMA foreign_keys = OFF first in the same step; to remove its rows, run DELETE first"
            )));
        }
    }
    Ok(())
}

fn create_violation_error(detail: String) -> rusqlite::Error {
    create_sql_error(ffi::SQLITE_CONSTRAINT_FOREIGNKEY, format!("FOREIGN KEY constraint failed: {detail}"))
}

/// The child table, the parent table and the key values. A table that the step renamed has no name here.
type Violation<'a> = (Option<&'a str>, Option<&'a str>, Vec<u8>);

struct Comparison<'a> {
    before: &'a Schema<'a>,
    after: &'a Schema<'a>,
    changes: &'a UncheckedChanges,
    affects_all_tables: bool,
}

impl<'a> Comparison<'a> {
    fn may_have_dropped_parent_key(&self) -> bool {
        let UncheckedChanges { dropped_tables, dropped_columns, .. } = self.changes;
        let is_dropped = |key: &ForeignKey| {
            dropped_tables.contains(&key.parent) || key.parent_columns.iter().any(|name| dropped_columns.contains(name))
        };
        self.before.keys.iter().chain(&self.after.keys).any(is_dropped)
    }

    /// SQLite does not count the violations of existing rows when ALTER TABLE adds a generated column with a foreign
    /// key, but subtracts them from its count when they disappear.
    fn may_have_added_generated_key(&self) -> rusqlite::Result<bool> {
        let UncheckedChanges { altered_tables, renamed_tables, has_renamed_column, .. } = self.changes;
        // After a rename, a new key can have the names of an old one.
        let may_be_new = |key| *has_renamed_column || !renamed_tables.is_empty() || !self.before.keys.contains(key);
        for key in self.after.keys.iter().filter(|key| !altered_tables.is_empty() && self.is_affected(key)) {
            if may_be_new(key) && self.after.has_generated_column(key)? {
                return Ok(true);
            }
        }
        Ok(self.changes.may_have_intermediate_schema(&self.before.tables))
    }

    fn is_affected(&self, key: &ForeignKey) -> bool {
        // The authorizer is not told the new name in a rename.
        let is_changed = |table: &String| {
            self.changes.changed_tables.contains(table)
                || self.before.tables.contains(table) != self.after.tables.contains(table)
        };
        self.affects_all_tables || is_changed(&key.child) || is_changed(&key.parent)
    }

    fn identify_violation(&self, key: &'a ForeignKey, values: &[u8]) -> Violation<'a> {
        let get_stable_name = |table: &'a String| {
            let is_kept = self.before.tables.contains(table) && self.after.tables.contains(table);
            (is_kept && !self.changes.renamed_tables.contains(table)).then_some(table.as_str())
        };
        (get_stable_name(&key.child), get_stable_name(&key.parent), values.to_vec())
    }

    fn count_old_violations(&self) -> rusqlite::Result<HashMap<Violation<'a>, u64>> {
        let mut counts = HashMap::new();
        for key in self.before.keys.iter().filter(|key| self.is_affected(key)) {
            self.before.scan_violations(key, |values| {
                *counts.entry(self.identify_violation(key, values)).or_default() += 1;
                Ok(ControlFlow::<()>::Continue(()))
            })?;
        }
        Ok(counts)
    }
}

/// All names are in lower case.
#[derive(Clone, PartialEq)]
pub(super) struct ForeignKey {
    pub child: String,
    pub parent: String,
    pub child_columns: Vec<String>,
    /// Empty if the key refers to the parent's primary key.
    pub parent_columns: Vec<String>,
    pub on_delete: String,
    pub on_update: String,
}

impl ForeignKey {
    /// Identifies the key within its schema.
    pub fn describe(&self) -> String {
        let join = |names: &[String]| names.iter().map(|name| quote_identifier(name)).collect::<Vec<_>>().join(", ");
        let [child, parent] = [&self.child, &self.parent].map(|name| quote_identifier(name));
        format!("{child}({}) REFERENCES {parent}({})", join(&self.child_columns), join(&self.parent_columns))
    }

    /// Selects the key values, as one text, and `extra_column` of the child rows that need a parent row.
    fn build_reference_query(&self, extra_column: &str, join: &str) -> String {
        let columns = self.child_columns.iter().map(|column| format!("child.{}", quote_identifier(column)));
        let values = columns.clone().map(|column| format!("CAST({column} AS TEXT)")).collect::<Vec<_>>();
        let conditions = columns.map(|column| format!("{column} IS NOT NULL")).collect::<Vec<_>>();
        let (values, child) = (values.join(" || ', ' || "), quote_identifier(&self.child));
        format!("SELECT {values}, {extra_column} FROM main.{child} AS child {join} WHERE {}", conditions.join(" AND "))
    }
}

pub(super) struct Schema<'a> {
    connection: &'a Connection,
    pub tables: BTreeSet<String>,
    pub keys: Vec<ForeignKey>,
}

impl<'a> Schema<'a> {
    pub fn read(connection: &'a Connection) -> rusqlite::Result<Self> {
        Self::read_keys_of(connection, |_| true)
    }

    pub fn read_keys_of(connection: &'a Connection, is_selected: impl Fn(&str) -> bool) -> rusqlite::Result<Self> {
        let tables: BTreeSet<_> = connection
            .prepare("SELECT name FROM main.sqlite_schema WHERE lower(type) = 'table'")?
            .query_map([], |row| Ok(get_lossy_text(row, "name")?.to_ascii_lowercase()))?
            .collect::<rusqlite::Result<_>>()?;
        let mut keys = Vec::new();
        for table in tables.iter().filter(|table| is_selected(table)) {
            connection.pragma(Some("main"), "foreign_key_list", table, |row| {
                let get_name = |column| get_lossy_text(row, column).map(|name| name.to_ascii_lowercase());
                if row.get::<_, i64>("seq")? == 0 {
                    keys.push(ForeignKey {
                        child: table.clone(),
                        parent: get_name("table")?,
                        child_columns: Vec::new(),
                        parent_columns: Vec::new(),
                        on_delete: row.get("on_delete")?,
                        on_update: row.get("on_update")?,
                    });
                }
                if let Some(key) = keys.last_mut() {
                    key.child_columns.push(get_name("from")?);
                    key.parent_columns.extend(get_name("to").ok());
                }
                Ok(())
            })?;
        }
        Ok(Self { connection, tables, keys })
    }

    pub fn has_references(&self, key: &ForeignKey) -> rusqlite::Result<bool> {
        self.connection.prepare(&key.build_reference_query("NULL", ""))?.exists([])
    }

    fn has_generated_column(&self, key: &ForeignKey) -> rusqlite::Result<bool> {
        let mut is_found = false;
        self.connection.pragma(Some("main"), "table_xinfo", &key.child, |row| {
            let name = get_lossy_text(row, "name")?.to_ascii_lowercase();
            is_found |= row.get::<_, i64>("hidden")? != 0 && key.child_columns.contains(&name);
            Ok(())
        })?;
        Ok(is_found)
    }

    /// Calls `visit` with the key values of each child row that has no parent row, until it returns `Break`.
    fn scan_violations<T>(
        &self,
        key: &ForeignKey,
        mut visit: impl FnMut(&[u8]) -> rusqlite::Result<ControlFlow<T>>,
    ) -> rusqlite::Result<Option<T>> {
        let mut statement = self.connection.prepare(&self.build_violation_query(key, "NULL")?)?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            if let ControlFlow::Break(value) = visit(row.get_ref(0)?.as_bytes().unwrap_or_default())? {
                return Ok(Some(value));
            }
        }
        Ok(None)
    }

    /// Like `ForeignKey::build_reference_query`, for the child rows that have no parent row.
    pub fn build_violation_query(&self, key: &ForeignKey, extra_column: &str) -> rusqlite::Result<String> {
        let parent = quote_identifier(&key.parent);
        // The operand order and the unary plus select the parent's collation and affinity, as SQLite's check does.
        let build_condition = |operands: Vec<String>| {
            let conditions = operands.iter().zip(&key.child_columns);
            let conditions = conditions.map(|(parent, child)| format!("{parent} = +child.{}", quote_identifier(child)));
            conditions.collect::<Vec<_>>().join(" AND ")
        };
        Ok(match self.resolve_parent_key(key)? {
            ParentKey::Missing => key.build_reference_query(extra_column, ""),
            // SQLite builds an automatic index for a join, but not for a correlated subquery.
            ParentKey::Unindexed(names) => {
                let columns: Vec<_> = names.iter().map(|name| format!("parent.{}", quote_identifier(name))).collect();
                let (distinct_columns, first_column) = (columns.join(", "), columns[0].clone());
                let join = format!(
                    "LEFT JOIN (SELECT DISTINCT {distinct_columns} FROM main.{parent} AS parent) AS parent ON {}",
                    build_condition(columns)
                );
                format!("{} AND {first_column} IS NULL", key.build_reference_query(extra_column, &join))
            }
            ParentKey::Indexed(columns) => {
                let operands = columns.iter().map(|IndexedColumn { name, collation }| {
                    format!("parent.{} COLLATE {}", quote_identifier(name), quote_identifier(collation))
                });
                let (query, condition) =
                    (key.build_reference_query(extra_column, ""), build_condition(operands.collect()));
                format!("{query} AND NOT EXISTS (SELECT 1 FROM main.{parent} AS parent WHERE {condition})")
            }
        })
    }

    pub fn is_enforceable(&self, key: &ForeignKey) -> rusqlite::Result<bool> {
        Ok(matches!(self.resolve_parent_key(key)?, ParentKey::Indexed(_)))
    }

    pub fn resolve_parent_key(&self, key: &ForeignKey) -> rusqlite::Result<ParentKey> {
        match self.tables.contains(&key.parent) {
            true => resolve_parent_key(self.connection, key),
            false => Ok(ParentKey::Missing),
        }
    }
}
