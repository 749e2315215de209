//! Looks for new orphans among the rows that a step wrote, in a database whose old violations are not listed.
//!
//! An earlier release imported files without the list of `orphan_rows.rs`. The repair of such a violation can cancel a
//! new one only while SQLite's count is above zero, so only a step in which the deferred count was is examined.
//! The update hook reports neither WITHOUT ROWID tables nor the deletes of REPLACE.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;

use rusqlite::types::Value;
use rusqlite::{Connection, OptionalExtension, StatementStatus, ffi, params_from_iter};

use super::foreign_keys::{ForeignKey, Schema};
use super::nested_writes::normalize_name;
use super::orphan_rows::skip_unreadable;
use super::parent_key::{IndexedColumn, ParentKey};
use super::quote_identifier;

/// Bounds the memory of a step. Its later writes are not examined.
const MAX_WRITE_COUNT: usize = 1_000_000;
/// The virtual machine instructions that a key's lookups of child rows may take before one scan replaces them.
const INITIAL_INSTRUCTION_BUDGET: i64 = 100_000;
/// Added for each lookup. One through an index takes fewer.
const INSTRUCTION_BUDGET_PER_LOOKUP: i64 = 200;

#[derive(Default)]
struct Rowids {
    inserted_or_updated: Vec<i64>,
    updated_or_deleted: Vec<i64>,
}

#[derive(Default)]
pub(crate) struct RowLog {
    rowids_by_table: BTreeMap<Vec<u8>, Rowids>,
    write_count: usize,
    /// SQLite's count of deferred violations was above zero at one of the writes.
    pub had_violations: bool,
}

/// The rows of one key that only the state before the step can clear of suspicion.
pub(crate) struct Candidates {
    key: ForeignKey,
    /// The rowid and the key values of each written child row that has no parent.
    orphans: Vec<(i64, Vec<u8>)>,
    parent_columns: Vec<IndexedColumn>,
    parent_rowids: BTreeSet<i64>,
}

impl RowLog {
    /// Takes the update hook's arguments.
    pub fn observe_row(&mut self, action: c_int, table: &[u8], rowid: i64) {
        if self.write_count == MAX_WRITE_COUNT {
            return;
        }
        self.write_count += 1;
        let rowids = match self.rowids_by_table.get_mut(table) {
            Some(rowids) => rowids,
            None => self.rowids_by_table.entry(table.to_vec()).or_default(),
        };
        rowids.inserted_or_updated.extend((action != ffi::SQLITE_DELETE).then_some(rowid));
        rowids.updated_or_deleted.extend((action != ffi::SQLITE_INSERT).then_some(rowid));
    }

    /// Returns the rowids that the step may have updated in `table`, each with whether that was its only logged write.
    /// Returns `None` if the log is incomplete.
    pub(super) fn list_updated_rows(&self, table: &str) -> Option<Vec<(i64, bool)>> {
        let mut counts = BTreeMap::<i64, (usize, usize)>::new();
        for (_, rowids) in self.rowids_by_table.iter().filter(|(name, _)| normalize_name(name) == table) {
            rowids.inserted_or_updated.iter().for_each(|rowid| counts.entry(*rowid).or_default().0 += 1);
            rowids.updated_or_deleted.iter().for_each(|rowid| counts.entry(*rowid).or_default().1 += 1);
        }
        counts.retain(|_, (first_count, second_count)| *first_count > 0 && *second_count > 0);
        let rows = counts.into_iter().map(|(rowid, counts)| (rowid, counts == (1, 1)));
        (self.write_count < MAX_WRITE_COUNT).then(|| rows.collect())
    }

    /// `after` has the step's result.
    pub fn find_candidates(&self, after: &Connection) -> rusqlite::Result<Vec<Candidates>> {
        let tables: BTreeMap<_, _> =
            self.rowids_by_table.iter().map(|(table, rowids)| (normalize_name(table), rowids)).collect();
        let may_have_removed_parent = tables.values().any(|rowids| !rowids.updated_or_deleted.is_empty());
        let schema = Schema::read_keys_of(after, |table| may_have_removed_parent || tables.contains_key(table))?;
        let mut all_candidates = Vec::new();
        for key in schema.keys.iter().filter(|key| tables.contains_key(&key.child) || tables.contains_key(&key.parent))
        {
            let Some(ParentKey::Indexed(parent_columns)) = skip_unreadable(schema.resolve_parent_key(key))? else {
                continue;
            };
            let child_rowids = tables.get(&key.child).map_or(&[][..], |rowids| &rowids.inserted_or_updated);
            let parent_rowids = tables.get(&key.parent).map_or(&[][..], |rowids| &rowids.updated_or_deleted);
            let candidates = Candidates {
                key: key.clone(),
                orphans: skip_unreadable(find_orphans(after, key, &schema, child_rowids))?.unwrap_or_default(),
                parent_columns,
                parent_rowids: parent_rowids.iter().copied().collect(),
            };
            if !candidates.orphans.is_empty() || !candidates.parent_rowids.is_empty() {
                all_candidates.push(candidates);
            }
        }
        Ok(all_candidates)
    }
}

/// Returns the child tables that probably have a new orphan. `check_foreign_keys` decides.
pub(crate) fn find_suspect_tables(
    before: &Connection,
    after: &Connection,
    all_candidates: &[Candidates],
) -> rusqlite::Result<BTreeSet<String>> {
    let [old_schema, new_schema] = [before, after].map(|connection| Schema::read_keys_of(connection, |_| false));
    let (old_schema, new_schema, mut tables) = (old_schema?, new_schema?, BTreeSet::new());
    for candidates in all_candidates {
        let Candidates { key, orphans, .. } = candidates;
        let rowids: Vec<_> = orphans.iter().map(|(rowid, _)| *rowid).collect();
        // After DDL, `before` may lack a table or a column of the key. Without its index, each lookup would be a scan.
        if (!orphans.is_empty() && skip_unreadable(old_schema.is_enforceable(key))? != Some(true))
            || skip_unreadable(find_orphans(before, key, &old_schema, &rowids))?.unwrap_or_default() != *orphans
            || skip_unreadable(has_removed_parent(before, after, &new_schema, candidates))? == Some(true)
        {
            tables.insert(key.child.clone());
        }
    }
    Ok(tables)
}

/// Returns those of the child rows `rowids` that violate `key`, in ascending order and with their key values.
fn find_orphans(
    connection: &Connection,
    key: &ForeignKey,
    schema: &Schema,
    rowids: &[i64],
) -> rusqlite::Result<Vec<(i64, Vec<u8>)>> {
    let mut orphans = Vec::new();
    if !rowids.is_empty() {
        let sql = format!("{} AND child._rowid_ = ?", schema.build_violation_query(key, "NULL")?);
        let mut statement = connection.prepare(&sql)?;
        for rowid in rowids.iter().collect::<BTreeSet<_>>() {
            let values =
                statement.query_row([rowid], |row| Ok(row.get_ref(0)?.as_bytes().unwrap_or_default().to_vec()));
            orphans.extend(values.optional()?.map(|values| (*rowid, values)));
        }
    }
    Ok(orphans)
}

/// Whether an orphan in `after` may have the key that one of the written parent rows had in `before`.
fn has_removed_parent(
    before: &Connection,
    after: &Connection,
    new_schema: &Schema,
    candidates: &Candidates,
) -> rusqlite::Result<bool> {
    let Candidates { key, parent_columns, parent_rowids, .. } = candidates;
    let parent = format!("main.{} AS parent", quote_identifier(&key.parent));
    let names: Vec<_> =
        parent_columns.iter().map(|column| format!("parent.{}", quote_identifier(&column.name))).collect();
    let child_names: Vec<_> =
        key.child_columns.iter().map(|name| format!("child.{}", quote_identifier(name))).collect();
    let build_condition = |names: &[String], conversions: &[Conversion]| {
        let conditions = names.iter().zip(parent_columns).zip(conversions).zip(1..);
        let conditions = conditions.map(|(((name, column), conversion), number)| {
            let operand = format!("{name} COLLATE {}", quote_identifier(&column.collation));
            match conversion {
                Conversion::None => format!("{operand} = ?{number}"),
                Conversion::ToNumber => format!("{operand} = CAST(?{number} AS NUMERIC)"),
                Conversion::ToText => format!("{operand} IN (?{number}, +CAST(?{number} AS NUMERIC))"),
            }
        });
        conditions.collect::<Vec<_>>().join(" AND ")
    };
    let column_conversions = (parent_columns.iter().zip(&key.child_columns))
        .map(|(parent_column, child_column)| {
            Ok(match read_conversion(after, &key.parent, &parent_column.name)? {
                Conversion::ToText if read_conversion(after, &key.child, child_column)? == Conversion::ToText => {
                    Conversion::None
                }
                conversion => conversion,
            })
        })
        .collect::<rusqlite::Result<Vec<_>>>()?;
    let mut old_key_query =
        before.prepare(&format!("SELECT {} FROM {parent} WHERE parent._rowid_ = ?", names.join(", ")))?;
    let parent_condition = build_condition(&names, &vec![Conversion::None; names.len()]);
    let mut parent_query = after.prepare(&format!("SELECT 1 FROM {parent} WHERE {parent_condition}"))?;
    let violation_query = new_schema.build_violation_query(key, "NULL")?;
    let (mut orphan_queries, mut instruction_budget) = (BTreeMap::new(), INITIAL_INSTRUCTION_BUDGET);
    for rowid in parent_rowids {
        // Text that is not UTF-8 is read as NULL, which matches no row.
        let read_key = |row: &rusqlite::Row<'_>| {
            Ok((0..names.len()).map(|index| row.get(index).unwrap_or(Value::Null)).collect::<Vec<_>>())
        };
        let Some(old_key) = old_key_query.query_row([rowid], read_key).optional()? else { continue };
        if old_key.contains(&Value::Null) || parent_query.exists(params_from_iter(&old_key))? {
            continue;
        }
        if instruction_budget < 0 {
            // No index serves the lookups, so one scan replaces the remaining ones.
            return after.prepare(&violation_query)?.exists([]);
        }
        let conversions: Vec<_> = (old_key.iter().zip(&column_conversions))
            .map(|(value, conversion)| match (value, conversion) {
                (Value::Integer(_) | Value::Real(_), Conversion::ToNumber) | (Value::Text(_), Conversion::ToText) => {
                    *conversion
                }
                _ => Conversion::None,
            })
            .collect();
        let orphan_query = match orphan_queries.entry(conversions) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let sql = format!("{violation_query} AND {}", build_condition(&child_names, entry.key()));
                entry.insert(after.prepare(&sql)?)
            }
        };
        if orphan_query.exists(params_from_iter(old_key))? {
            return Ok(true);
        }
        let instruction_count = orphan_query.reset_status(StatementStatus::VmStep).cast_unsigned();
        instruction_budget += INSTRUCTION_BUDGET_PER_LOOKUP - i64::from(instruction_count);
    }
    Ok(false)
}

/// What the affinity of a parent's column does to a child's value before SQLite compares them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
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
    let declared_type = normalize_name(declared_type.as_deref().unwrap_or_default().to_bytes());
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
