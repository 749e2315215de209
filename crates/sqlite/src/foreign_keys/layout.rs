//! Where the foreign keys of a schema are in the rows of its tables. Connections share this; see `shared_layouts`.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;
use std::sync::OnceLock;

use rusqlite::Connection;

use super::parent_key::{IndexedColumn, ParentKey, read_index_columns};
use super::removed_parents::RemovedParentLookup;
use super::schema::{ForeignKey, Schema};
use super::skip_unreadable;
use crate::ffi::Column;
use crate::sandbox::{get_lossy_text, quote_identifier};

/// `hidden` in `PRAGMA table_xinfo`.
const VIRTUAL_COLUMN: i64 = 2;

pub(crate) struct Layout {
    pub(crate) table_names: BTreeSet<String>,
    pub(super) keys: Vec<KeyLayout>,
    /// The children and the parents of `keys`, ordered by name.
    pub(super) tables: Vec<TableLayout>,
}

pub(super) struct KeyLayout {
    pub definition: ForeignKey,
    pub parent_key: ParentKey,
    pub removed_parent_lookup: OnceLock<RemovedParentLookup>,
}

pub(super) struct KeyColumns {
    /// In `Layout::keys`.
    pub key_index: usize,
    pub columns: Vec<Column>,
}

pub(super) struct TableLayout {
    /// In lower case.
    pub name: String,
    pub locator: Locator,
    pub child_keys: Vec<KeyColumns>,
    pub parent_keys: Vec<KeyColumns>,
    orphan_query: OnceLock<String>,
}

/// What finds a row in its table's B-tree.
pub(super) enum Locator {
    /// Has a name of the rowid that is not the name of another column.
    Rowid(String),
    PrimaryKey {
        columns: Vec<Column>,
        definitions: Vec<IndexedColumn>,
    },
    /// SQL cannot name the rowid, because the table has other columns with all of its names.
    Hidden,
}

impl Layout {
    pub fn read(connection: &Connection) -> rusqlite::Result<Self> {
        let schema = Schema::read(connection)?;
        let (mut keys, mut tables) = (Vec::new(), BTreeMap::<&str, TableReader>::new());
        for key in &schema.keys {
            // An import refuses a key with a name that is not UTF-8, which SQL cannot spell, but release 0.1.0 did not.
            let mut names = [&key.child, &key.parent].into_iter().chain(&key.child_columns).chain(&key.parent_columns);
            if names.any(|name| name.contains(char::REPLACEMENT_CHARACTER)) && !is_readable(&schema, key)? {
                continue;
            }
            let parent_key = skip_unreadable(schema.resolve_parent_key(key))?.unwrap_or(ParentKey::Missing);
            let parent_columns = parent_key.list_names();
            for (table, names, is_child) in
                [(&key.child, &key.child_columns, true), (&key.parent, &parent_columns, false)]
            {
                if names.is_empty() {
                    continue;
                }
                let reader = match tables.entry(table) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => entry.insert(TableReader::read(connection, table)?),
                };
                let columns = KeyColumns { key_index: keys.len(), columns: reader.find_columns(names) };
                if is_child { &mut reader.layout.child_keys } else { &mut reader.layout.parent_keys }.push(columns);
            }
            keys.push(KeyLayout { definition: key.clone(), parent_key, removed_parent_lookup: OnceLock::new() });
        }
        let tables = tables.into_values().map(|reader| reader.layout).collect();
        Ok(Self { table_names: schema.table_rowids.into_keys().collect(), keys, tables })
    }

    /// Returns an index in `tables`.
    pub fn find_table(&self, name: &[u8]) -> Option<usize> {
        self.tables.binary_search_by(|table| table.name.bytes().cmp(name.iter().map(u8::to_ascii_lowercase))).ok()
    }
}

fn is_readable(schema: &Schema<'_>, key: &ForeignKey) -> rusqlite::Result<bool> {
    let Some(parent_key @ ParentKey::Indexed(_)) = skip_unreadable(schema.resolve_parent_key(key))? else {
        return Ok(false);
    };
    Ok(skip_unreadable(schema.connection.prepare(&key.build_violation_query(&parent_key)))?.is_some())
}

impl TableLayout {
    /// Selects the rows at a locator that violate a key. Its parameters are those of `Locator::build_clause`, and
    /// then for each of `child_keys` whether to check it. For a key without an index, each row counts as a violation.
    pub fn get_orphan_query(&self, keys: &[KeyLayout]) -> &str {
        self.orphan_query.get_or_init(|| {
            let conditions = self.child_keys.iter().map(|columns| {
                let KeyLayout { definition, parent_key, .. } = &keys[columns.key_index];
                match parent_key {
                    ParentKey::Indexed(columns) => format!("? AND {}", definition.build_orphan_condition(columns)),
                    _ => format!("? AND {}", definition.build_reference_condition()),
                }
            });
            // Within CASE, the planner does not look for an index on the key's columns.
            format!(
                "SELECT 1 FROM main.{} AS child {} AND CASE WHEN {} THEN 1 END",
                quote_identifier(&self.name),
                self.locator.build_clause("child"),
                conditions.collect::<Vec<_>>().join(" THEN 1 WHEN ")
            )
        })
    }
}

impl Locator {
    /// Follows the table's alias. Its parameters are the first and the last rowid of a range, or the values of the primary key.
    pub fn build_clause(&self, table_alias: &str) -> String {
        match self {
            Self::Rowid(name) => format!("NOT INDEXED WHERE {table_alias}.{} BETWEEN ? AND ?", quote_identifier(name)),
            Self::PrimaryKey { definitions, .. } => {
                let conditions = definitions.iter().map(|IndexedColumn { name, collation }| {
                    format!("{table_alias}.{} COLLATE {} = ?", quote_identifier(name), quote_identifier(collation))
                });
                format!("WHERE {}", conditions.collect::<Vec<_>>().join(" AND "))
            }
            Self::Hidden => unreachable!("no row of a table with a hidden rowid is recorded"),
        }
    }
}

struct TableReader {
    layout: TableLayout,
    columns_by_name: BTreeMap<String, Column>,
}

impl TableReader {
    fn read(connection: &Connection, table: &str) -> rusqlite::Result<Self> {
        let (mut columns_by_name, mut primary_names) = (BTreeMap::new(), Vec::new());
        connection.pragma(Some("main"), "table_xinfo", table, |row| {
            let name = get_lossy_text(row, "name")?.to_ascii_lowercase();
            primary_names.extend((row.get::<_, i64>("pk")? > 0).then(|| name.clone()));
            let is_virtual = row.get::<_, i64>("hidden")? == VIRTUAL_COLUMN;
            let column = if is_virtual { Column::Virtual } else { Column::Stored(row.get::<_, c_int>("cid")?) };
            columns_by_name.insert(name, column);
            Ok(())
        })?;
        let mut has_primary_index = false;
        connection.pragma(Some("main"), "index_list", table, |row| {
            has_primary_index |= get_lossy_text(row, "origin")? == "pk";
            Ok(())
        })?;
        // A primary key without an index is the rowid.
        let rowid_alias = primary_names.pop().filter(|_| !has_primary_index);
        columns_by_name.extend(rowid_alias.clone().map(|name| (name, Column::Rowid)));

        // Given a table's name, SQLite reports the primary key of a WITHOUT ROWID table, and nothing for another table.
        let definitions = if has_primary_index { read_index_columns(connection, table)? } else { None };
        let locator = match definitions.filter(|definitions| !definitions.is_empty()) {
            Some(definitions) => {
                let columns = definitions.iter().map(|column| find_column(&columns_by_name, &column.name)).collect();
                Locator::PrimaryKey { columns, definitions }
            }
            None => (["_rowid_", "rowid", "oid"].map(String::from).into_iter())
                .find(|name| !columns_by_name.contains_key(name))
                .or(rowid_alias)
                .map_or(Locator::Hidden, Locator::Rowid),
        };
        let (child_keys, parent_keys, orphan_query) = Default::default();
        let layout = TableLayout { name: table.to_owned(), locator, child_keys, parent_keys, orphan_query };
        Ok(Self { layout, columns_by_name })
    }

    fn find_columns(&self, names: &[String]) -> Vec<Column> {
        names.iter().map(|name| find_column(&self.columns_by_name, name)).collect()
    }
}

fn find_column(columns_by_name: &BTreeMap<String, Column>, name: &str) -> Column {
    columns_by_name.get(name).copied().unwrap_or(Column::Virtual)
}
