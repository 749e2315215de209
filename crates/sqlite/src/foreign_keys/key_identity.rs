//! Matches the foreign keys of the schema before a step with those after it.
//!
//! A table that the step did not drop is matched exactly, whatever it was renamed to. A new table is matched with the
//! dropped table of its name, or else with the remaining dropped tables, among which `row_sources.rs` decides.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;

use super::enforcement::SchemaChanges;
use super::schema::{ForeignKey, Schema};
use crate::sandbox::get_lossy_text;

/// What a key has in common with its counterparts in the other schema.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct KeyIdentity<'a> {
    child: TableIdentity<'a>,
    /// `None` if the step may have changed the name.
    parent: Option<&'a str>,
    child_columns: ColumnIdentity<'a>,
}

impl KeyIdentity<'_> {
    /// If so, no change of an affinity can have converted its values.
    pub fn has_kept_child(&self) -> bool {
        matches!(self.child, TableIdentity::Kept { .. })
    }

    pub fn has_unknown_child(&self) -> bool {
        self.child == TableIdentity::Unknown
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum TableIdentity<'a> {
    Kept { initial_name: &'a str },
    Rebuilt { name: &'a str },
    Unknown,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum ColumnIdentity<'a> {
    Names(&'a [String]),
    Indexes(Vec<i64>),
    /// The step may have changed both, and only one schema has a key on these names.
    Unknown,
}

pub(super) struct KeyMatcher<'a> {
    /// Before and after the step.
    schemas: [&'a Schema<'a>; 2],
    changes: &'a SchemaChanges,
    initial_tables: BTreeSet<String>,
    /// The initial name of each table that the step did not drop, by its rowid in `sqlite_schema`.
    kept_tables: BTreeMap<i64, &'a str>,
}

impl<'a> KeyMatcher<'a> {
    /// A new table may reuse one of `dropped_rowids`.
    pub fn new(
        schemas: [&'a Schema<'a>; 2],
        changes: &'a SchemaChanges,
        dropped_rowids: &BTreeSet<i64>,
    ) -> rusqlite::Result<Self> {
        let initial_rowids = &schemas[0].table_rowids;
        let mut kept_tables: BTreeMap<_, _> = initial_rowids.iter().map(|(name, rowid)| (*rowid, &**name)).collect();
        kept_tables.retain(|rowid, _| !dropped_rowids.contains(rowid));
        // `dropped_rowids` lacks virtual tables and their shadow tables, which have no keys.
        if !changes.dropped_tables.is_empty() {
            schemas[0].connection.pragma_query(Some("main"), "table_list", |row| {
                if get_lossy_text(row, "type")? != "table"
                    && let Some(rowid) = initial_rowids.get(&get_lossy_text(row, "name")?.to_ascii_lowercase())
                {
                    kept_tables.remove(rowid);
                }
                Ok(())
            })?;
        }
        Ok(Self { schemas, changes, initial_tables: initial_rowids.keys().cloned().collect(), kept_tables })
    }

    /// `schema` is one of the two.
    pub fn group_keys(
        &self,
        schema: &'a Schema<'a>,
    ) -> rusqlite::Result<BTreeMap<KeyIdentity<'a>, Vec<&'a ForeignKey>>> {
        let column_names = self.schemas.map(|schema| {
            let keys = schema.keys.iter();
            keys.map(|key| (self.identify_table(schema, &key.child), &key.child_columns)).collect::<BTreeSet<_>>()
        });
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for key in &schema.keys {
            let child = self.identify_table(schema, &key.child);
            let may_be_in = |tables| match child {
                TableIdentity::Kept { initial_name } => {
                    self.changes.may_have_had_name(initial_name, tables, &self.initial_tables)
                }
                _ => true,
            };
            let child_columns = if !may_be_in(&self.changes.tables_with_renamed_columns) {
                ColumnIdentity::Names(&key.child_columns)
            } else if !may_be_in(&self.changes.tables_with_dropped_columns) {
                ColumnIdentity::Indexes(read_column_indexes(schema.connection, key)?)
            } else if column_names.iter().all(|names| names.contains(&(child, &key.child_columns))) {
                ColumnIdentity::Names(&key.child_columns)
            } else {
                ColumnIdentity::Unknown
            };
            let has_stable_parent = self.schemas.iter().all(|schema| schema.table_rowids.contains_key(&key.parent))
                && !self.changes.renamed_tables.contains(&key.parent);
            let parent = has_stable_parent.then_some(key.parent.as_str());
            groups.entry(KeyIdentity { child, parent, child_columns }).or_default().push(key);
        }
        Ok(groups)
    }

    fn identify_table(&self, schema: &Schema<'_>, name: &'a str) -> TableIdentity<'a> {
        let is_replaced = |schema: &&Schema<'_>| {
            schema.table_rowids.get(name).is_some_and(|rowid| !self.kept_tables.contains_key(rowid))
        };
        match self.kept_tables.get(&schema.table_rowids[name]) {
            Some(initial_name) => TableIdentity::Kept { initial_name },
            None if self.schemas.iter().all(is_replaced) => TableIdentity::Rebuilt { name },
            None => TableIdentity::Unknown,
        }
    }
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
