//! Compares all violations of some keys before and after a step.
//!
//! An imported database may already hold violations, and those may remain. A violation is identified by its key values,
//! because a table rebuild renumbers rowids.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rusqlite::Connection;

use super::create_violation_error;
use super::enforcement::SchemaChanges;
use super::schema::{ForeignKey, Schema};
use crate::sandbox::get_lossy_text;

/// Fails if one of `keys`, which are keys of `after`, has a violation that `before` does not have.
pub(crate) fn compare_violations(
    before: &Connection,
    after: &Connection,
    keys: &BTreeSet<ForeignKey>,
    changes: &SchemaChanges,
) -> rusqlite::Result<()> {
    let (before, after) = (Schema::read(before)?, Schema::read(after)?);
    let group_keys = |schema| group_keys(schema, [&before, &after], changes);
    let (old_groups, new_groups) = (group_keys(&before)?, group_keys(&after)?);
    for (identity, new_keys) in new_groups.iter().filter(|(_, group)| group.iter().any(|key| keys.contains(key))) {
        let mut old_counts = None;
        scan_violations(&after, new_keys, |key, values| {
            let old_counts = match &mut old_counts {
                Some(old_counts) => old_counts,
                None => {
                    old_counts.insert(count_violations(&before, old_groups.get(identity).map_or(&[], |keys| keys))?)
                }
            };
            let Some(count @ 1..) = old_counts.get_mut(values) else {
                let (ForeignKey { child, parent, .. }, columns) = (key, key.child_columns.join(", "));
                let values = String::from_utf8_lossy(values);
                return Err(create_violation_error(format!(
                    "{child}({columns}) = ({values:.200}) has no row in {parent}"
                )));
            };
            *count -= 1;
            Ok(())
        })?;
    }
    Ok(())
}

/// What a key has in common with its counterpart in the other schema. `None` stands for a name that the step may have
/// changed.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct KeyIdentity<'a> {
    child: Option<&'a str>,
    parent: Option<&'a str>,
    child_columns: ColumnIdentity<'a>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum ColumnIdentity<'a> {
    Names(&'a [String]),
    Indexes(Vec<i64>),
    /// The step may have changed both, as a rebuild can.
    Unknown,
}

fn group_keys<'a>(
    schema: &'a Schema<'_>,
    both_schemas: [&Schema<'_>; 2],
    changes: &SchemaChanges,
) -> rusqlite::Result<BTreeMap<KeyIdentity<'a>, Vec<&'a ForeignKey>>> {
    let get_stable_name = |table: &'a String| {
        let is_kept = both_schemas.iter().all(|schema| schema.tables.contains(table));
        (is_kept && !changes.renamed_tables.contains(table)).then_some(table.as_str())
    };
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for key in &schema.keys {
        let (child, parent) = (get_stable_name(&key.child), get_stable_name(&key.parent));
        let child_columns = if child.is_none() || changes.dropped_tables.contains(&key.child) {
            ColumnIdentity::Unknown
        } else if !changes.tables_with_renamed_columns.contains(&key.child) {
            ColumnIdentity::Names(&key.child_columns)
        } else if !changes.tables_with_dropped_columns.contains(&key.child) {
            ColumnIdentity::Indexes(read_column_indexes(schema.connection, key)?)
        } else {
            ColumnIdentity::Unknown
        };
        groups.entry(KeyIdentity { child, parent, child_columns }).or_default().push(key);
    }
    Ok(groups)
}

fn read_column_indexes(connection: &Connection, key: &ForeignKey) -> rusqlite::Result<Vec<i64>> {
    let mut indexes = Vec::new();
    connection.pragma(Some("main"), "table_xinfo", &key.child, |row| {
        if key.child_columns.contains(&get_lossy_text(row, "name")?.to_ascii_lowercase()) {
            indexes.push(row.get("cid")?);
        }
        Ok(())
    })?;
    Ok(indexes)
}

fn count_violations(schema: &Schema<'_>, keys: &[&ForeignKey]) -> rusqlite::Result<HashMap<Vec<u8>, u64>> {
    let mut counts = HashMap::new();
    scan_violations(schema, keys, |_, values| {
        *counts.entry(values.to_vec()).or_default() += 1;
        Ok(())
    })?;
    Ok(counts)
}

/// Calls `visit` with the key values of each row that violates one of `keys`.
fn scan_violations(
    schema: &Schema<'_>,
    keys: &[&ForeignKey],
    mut visit: impl FnMut(&ForeignKey, &[u8]) -> rusqlite::Result<()>,
) -> rusqlite::Result<()> {
    for key in keys {
        let mut statement = schema.connection.prepare(&key.build_violation_query(&schema.resolve_parent_key(key)?))?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            visit(key, row.get_ref(0)?.as_bytes().unwrap_or_default())?;
        }
    }
    Ok(())
}
