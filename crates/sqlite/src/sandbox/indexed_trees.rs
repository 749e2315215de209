//! Finds the updates in which SQLite may have counted a row as its own child.
//!
//! An UPDATE keeps the unchanged entry of an index on an expression or a virtual column, while it deletes and inserts the
//! row. If it sets the parent key of a table that refers to itself, the search for that key's children finds the entry of
//! a row that is its own parent, and subtracts a violation that was never counted.

use std::collections::BTreeSet;

use rusqlite::{Connection, OptionalExtension};

use super::foreign_keys::{ForeignKey, Schema};
use super::orphan_rows::skip_unreadable;
use super::parent_key::{IndexedColumn, ParentKey};
use super::write_graph::may_contain_name;
use super::written_rows::RowLog;
use super::{get_lossy_text, quote_identifier};

/// `hidden` in `table_xinfo`.
const VIRTUAL_COLUMN: i64 = 2;
/// `cid` in `index_info`.
const EXPRESSION_COLUMN_ID: i64 = -2;

/// A foreign key from a table with such an index to itself. Names are in lower case.
pub(super) struct IndexedTree {
    key: ForeignKey,
    parent_columns: Vec<IndexedColumn>,
    has_generated_key: bool,
}

impl IndexedTree {
    pub fn get_table(&self) -> &str {
        &self.key.child
    }

    /// Whether an UPDATE that sets `column` of this table sets the parent key.
    pub fn may_set_key(&self, column: &str) -> bool {
        self.has_generated_key || column == "rowid" || self.parent_columns.iter().any(|other| other.name == column)
    }

    /// Whether a row that the step updated may have been its own parent afterwards.
    pub fn may_have_updated_own_parent(&self, connection: &Connection, row_log: &RowLog) -> rusqlite::Result<bool> {
        let Some(rowids) = row_log.list_rows_updated_once(self.get_table()) else { return Ok(true) };
        let conditions = self.parent_columns.iter().zip(&self.key.child_columns).map(|(parent, child)| {
            let [parent, collation, child] =
                [&parent.name, &parent.collation, child].map(|name| quote_identifier(name));
            format!("node.{parent} COLLATE {collation} = +node.{child}")
        });
        let (condition, table) = (conditions.collect::<Vec<_>>().join(" AND "), quote_identifier(self.get_table()));
        let sql = format!("SELECT ({condition}) IS 1 FROM main.{table} AS node WHERE node._rowid_ = ?");
        // This fails for a WITHOUT ROWID table, whose rows are not logged, and for one that the step has dropped.
        let Some(mut statement) = skip_unreadable(connection.prepare(&sql))? else { return Ok(true) };
        for rowid in rowids {
            if statement.query_row([rowid], |row| row.get(0)).optional()? != Some(false) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// With `may_have_dropped_index`, it returns each key of a table to itself.
pub(super) fn find_indexed_trees(
    connection: &Connection,
    may_have_dropped_index: bool,
) -> rusqlite::Result<Vec<IndexedTree>> {
    let mut statement = connection.prepare("SELECT name, sql FROM main.sqlite_schema WHERE lower(type) = 'table'")?;
    let (mut rows, mut tables, mut trees) = (statement.query([])?, BTreeSet::new(), Vec::new());
    while let Some(row) = rows.next()? {
        let [table, sql] =
            ["name", "sql"].map(|column| get_lossy_text(row, column).unwrap_or_default().to_ascii_lowercase());
        tables.extend(may_refer_to_itself(&table, &sql).then_some(table));
    }
    if tables.is_empty() {
        return Ok(trees);
    }
    let schema = Schema::read_keys_of(connection, |table| tables.contains(table))?;
    for key in schema.keys.iter().filter(|key| key.child == key.parent) {
        let Some(ParentKey::Indexed(parent_columns)) = skip_unreadable(schema.resolve_parent_key(key))? else {
            continue;
        };
        let (mut computed_column_ids, mut has_generated_key) = (vec![EXPRESSION_COLUMN_ID], false);
        connection.pragma(Some("main"), "table_xinfo", &key.child, |row| {
            let (name, kind) = (get_lossy_text(row, "name")?.to_ascii_lowercase(), row.get::<_, i64>("hidden")?);
            has_generated_key |= kind != 0 && parent_columns.iter().any(|column| column.name == name);
            computed_column_ids.extend((kind == VIRTUAL_COLUMN).then_some(row.get::<_, i64>("cid")?));
            Ok(())
        })?;
        let mut has_computed_index = may_have_dropped_index;
        connection.pragma(Some("main"), "index_list", &key.child, |index| {
            connection.pragma(Some("main"), "index_info", get_lossy_text(index, "name")?, |row| {
                has_computed_index |= computed_column_ids.contains(&row.get("cid")?);
                Ok(())
            })
        })?;
        if has_computed_index {
            trees.push(IndexedTree { key: key.clone(), parent_columns, has_generated_key });
        }
    }
    Ok(trees)
}

/// `sql` defines or alters `table`. Both are in lower case.
pub(super) fn may_refer_to_itself(table: &str, sql: &str) -> bool {
    sql.split_once("references").is_some_and(|(_, rest)| may_contain_name(rest, table))
}
