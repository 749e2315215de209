//! Compares all violations of some keys before and after a step.
//!
//! An imported database may already hold violations, and those may remain. A violation is identified by its key values,
//! because a table rebuild renumbers rowids.

use std::collections::{BTreeSet, HashMap};

use rusqlite::Connection;

use super::create_violation_error;
use super::enforcement::SchemaChanges;
use super::key_identity::{KeyIdentity, KeyMatcher};
use super::row_sources::RowSources;
use super::schema::{ForeignKey, Schema};

/// Fails if one of `keys`, which are keys of `after`, has a violation that `before` does not have. `dropped_rowids` has
/// the rowids in `sqlite_schema` of the tables that the step dropped.
pub(crate) fn compare_violations(
    before: &Connection,
    after: &Connection,
    keys: &BTreeSet<ForeignKey>,
    changes: &SchemaChanges,
    dropped_rowids: &BTreeSet<i64>,
    row_sources: &RowSources,
) -> rusqlite::Result<()> {
    let (before, after) = (Schema::read(before)?, Schema::read(after)?);
    let matcher = KeyMatcher::new([&before, &after], changes, dropped_rowids)?;
    let (old_groups, new_groups) = (matcher.group_keys(&before)?, matcher.group_keys(&after)?);
    let unmatched_keys =
        old_groups.iter().filter(|(identity, _)| identity.has_unknown_child()).flat_map(|(_, keys)| keys);
    let unmatched_rowids: BTreeSet<_> = unmatched_keys.map(|key| before.table_rowids[&key.child]).collect();
    for (identity, new_keys) in new_groups.iter().filter(|(_, group)| group.iter().any(|key| keys.contains(key))) {
        let (old_keys, mut old_counts) = (old_groups.get(identity).map_or(&[][..], |keys| keys), None);
        // `None` allows the violations of all `old_keys`.
        let list_sources = |key: &ForeignKey| {
            let sources = row_sources.find_sources_among(after.table_rowids[&key.child], &unmatched_rowids);
            sources.filter(|_| identity.has_unknown_child())
        };
        // A table with fewer sources has fewer violations to choose from.
        let mut new_keys = new_keys.clone();
        new_keys.sort_by_cached_key(|key| list_sources(key).map_or(usize::MAX, |sources| sources.len()));
        scan_violations(&after, identity, &new_keys, |key, violation| {
            let old_counts = match &mut old_counts {
                Some(old_counts) => old_counts,
                None => old_counts.insert(count_violations(&before, identity, old_keys)?),
            };
            let (sources, mut counts) =
                (list_sources(key), old_counts.get_mut(&violation.encode()).into_iter().flatten());
            let is_source = |rowid| sources.as_ref().is_none_or(|sources| sources.contains(&rowid));
            let Some((_, count)) = counts.find(|(rowid, count)| *count > 0 && is_source(*rowid)) else {
                let (ForeignKey { child, parent, .. }, columns) = (key, key.child_columns.join(", "));
                let values = String::from_utf8_lossy(violation.values);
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

/// The columns of `ForeignKey::build_violation_query`.
struct Violation<'a> {
    values: &'a [u8],
    /// Empty for a rebuilt table, whose affinities may differ.
    types: &'a [u8],
}

impl Violation<'_> {
    fn encode(&self) -> Vec<u8> {
        [self.types, b":", self.values].concat()
    }
}

/// For each violation, the rowids in `sqlite_schema` of the tables that have it, with their counts.
type ViolationCounts = HashMap<Vec<u8>, Vec<(i64, u64)>>;

fn count_violations(
    schema: &Schema<'_>,
    identity: &KeyIdentity<'_>,
    keys: &[&ForeignKey],
) -> rusqlite::Result<ViolationCounts> {
    let mut counts = ViolationCounts::new();
    scan_violations(schema, identity, keys, |key, violation| {
        let rowid = schema.table_rowids[&key.child];
        let table_counts = counts.entry(violation.encode()).or_insert_with(|| vec![(rowid, 0)]);
        match table_counts.last_mut().filter(|(last_rowid, _)| *last_rowid == rowid) {
            Some((_, count)) => *count += 1,
            None => table_counts.push((rowid, 1)),
        }
        Ok(())
    })?;
    Ok(counts)
}

/// Calls `visit` for each row that violates one of `keys`, which all have `identity`.
fn scan_violations(
    schema: &Schema<'_>,
    identity: &KeyIdentity<'_>,
    keys: &[&ForeignKey],
    mut visit: impl FnMut(&ForeignKey, Violation<'_>) -> rusqlite::Result<()>,
) -> rusqlite::Result<()> {
    for key in keys {
        let mut statement = schema.connection.prepare(&key.build_violation_query(&schema.resolve_parent_key(key)?))?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            let get_bytes = |index| row.get_ref(index).map(|value| value.as_bytes().unwrap_or_default());
            let types = if identity.has_kept_child() { get_bytes(1)? } else { &[] };
            visit(key, Violation { values: get_bytes(0)?, types })?;
        }
    }
    Ok(())
}
