//! Compares all violations of some keys before and after a step.
//!
//! An imported database may already hold violations, and those may remain. A violation is identified by its key values,
//! because a table rebuild renumbers rowids.

use std::collections::{BTreeSet, HashMap};

use rusqlite::Connection;

use super::create_violation_error;
use super::enforcement::SchemaChanges;
use super::schema::{ForeignKey, Schema};

/// Fails if one of `keys`, which are keys of `after`, has a violation that `before` does not have.
pub(crate) fn compare_violations(
    before: &Connection,
    after: &Connection,
    keys: &BTreeSet<ForeignKey>,
    changes: &SchemaChanges,
) -> rusqlite::Result<()> {
    let comparison = Comparison { before: Schema::read(before)?, after: Schema::read(after)?, changes };
    let identities: BTreeSet<_> = keys.iter().map(|key| comparison.identify_key(key)).collect();
    identities.into_iter().try_for_each(|identity| comparison.compare_keys(identity))
}

/// What a key has in common with its counterpart in the other schema. `None` stands for a name that the step may have
/// changed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct KeyIdentity<'a> {
    child: Option<&'a str>,
    parent: Option<&'a str>,
    child_columns: Option<&'a [String]>,
}

struct Comparison<'a> {
    before: Schema<'a>,
    after: Schema<'a>,
    changes: &'a SchemaChanges,
}

impl Comparison<'_> {
    fn identify_key<'a>(&self, key: &'a ForeignKey) -> KeyIdentity<'a> {
        let get_stable_name = |table: &'a String| {
            let is_kept = self.before.tables.contains(table) && self.after.tables.contains(table);
            (is_kept && !self.changes.renamed_tables.contains(table)).then_some(table.as_str())
        };
        let (child, parent) = (get_stable_name(&key.child), get_stable_name(&key.parent));
        // A rebuild can rename columns too.
        let has_stable_columns = child.is_some()
            && !self.changes.dropped_tables.contains(&key.child)
            && !self.changes.tables_with_renamed_columns.contains(&key.child);
        KeyIdentity { child, parent, child_columns: has_stable_columns.then_some(&key.child_columns) }
    }

    fn compare_keys(&self, identity: KeyIdentity<'_>) -> rusqlite::Result<()> {
        let mut old_counts = None;
        self.scan_violations(&self.after, identity, |key, values| {
            let old_counts = match &mut old_counts {
                Some(old_counts) => old_counts,
                None => old_counts.insert(self.count_old_violations(identity)?),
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
        })
    }

    fn count_old_violations(&self, identity: KeyIdentity<'_>) -> rusqlite::Result<HashMap<Vec<u8>, u64>> {
        let mut counts = HashMap::new();
        self.scan_violations(&self.before, identity, |_, values| {
            *counts.entry(values.to_vec()).or_default() += 1;
            Ok(())
        })?;
        Ok(counts)
    }

    /// Calls `visit` with the key values of each row that violates a key of `schema` with `identity`.
    fn scan_violations(
        &self,
        schema: &Schema<'_>,
        identity: KeyIdentity<'_>,
        mut visit: impl FnMut(&ForeignKey, &[u8]) -> rusqlite::Result<()>,
    ) -> rusqlite::Result<()> {
        for key in schema.keys.iter().filter(|key| self.identify_key(key) == identity) {
            let mut statement =
                schema.connection.prepare(&key.build_violation_query(&schema.resolve_parent_key(key)?))?;
            let mut rows = statement.query([])?;
            while let Some(row) = rows.next()? {
                visit(key, row.get_ref(0)?.as_bytes().unwrap_or_default())?;
            }
        }
        Ok(())
    }
}
