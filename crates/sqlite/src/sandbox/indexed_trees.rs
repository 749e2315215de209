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
use super::written_rows::{RowLog, find_suspect_tables};
use super::{get_lossy_text, quote_identifier};

/// `hidden` in `table_xinfo`.
const VIRTUAL_COLUMN: i64 = 2;
/// `cid` in `index_info`.
const EXPRESSION_COLUMN_ID: i64 = -2;

/// Evaluates a predicate on the state that the step started from.
pub(super) type BaseStateCheck<'a> =
    &'a dyn Fn(&dyn Fn(&Connection) -> rusqlite::Result<bool>) -> rusqlite::Result<bool>;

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
    ///
    /// Neither the first nor the last state shows the intermediate values of a row that was written again. For such a
    /// step, this also returns true if the lookups of `written_rows.rs` find a new orphan.
    pub fn may_have_updated_own_parent(
        &self,
        connection: &Connection,
        row_log: &RowLog,
        check_base_state: BaseStateCheck<'_>,
    ) -> rusqlite::Result<bool> {
        let Some(rows) = row_log.list_updated_rows(self.get_table()) else { return Ok(true) };
        let conditions = self.parent_columns.iter().zip(&self.key.child_columns).map(|(parent, child)| {
            let [parent, collation, child] =
                [&parent.name, &parent.collation, child].map(|name| quote_identifier(name));
            format!("node.{parent} COLLATE {collation} = +node.{child}")
        });
        let (condition, table) = (conditions.collect::<Vec<_>>().join(" AND "), quote_identifier(self.get_table()));
        let row_sql = format!("SELECT ({condition}) IS 1 FROM main.{table} AS node WHERE node._rowid_ = ?");
        let has_own_parent_in_table = |connection: &Connection| {
            let sql = format!("SELECT 1 FROM main.{table} AS node WHERE {condition}");
            // This fails for a table or a column that the step has created or dropped.
            skip_unreadable(connection.prepare(&sql))?.map_or(Ok(true), |mut statement| statement.exists([]))
        };
        let check_rewritten_rows = |has_own_parent: &dyn Fn(&Connection) -> rusqlite::Result<bool>| {
            let candidates = row_log.find_candidates(connection)?;
            check_base_state(&|base| {
                Ok(has_own_parent(base)? || !find_suspect_tables(base, connection, &candidates)?.is_empty())
            })
        };
        // This fails for a WITHOUT ROWID table, whose rows are not logged.
        let Some(mut statement) = skip_unreadable(connection.prepare(&row_sql))? else {
            return Ok(has_own_parent_in_table(connection)? || check_rewritten_rows(&has_own_parent_in_table)?);
        };
        let mut rewritten_rowids = Vec::new();
        for (rowid, is_written_once) in rows {
            match statement.query_row([rowid], |row| row.get(0)).optional()? {
                Some(true) => return Ok(true),
                Some(false) if is_written_once => {}
                _ => rewritten_rowids.push(rowid),
            }
        }
        if rewritten_rowids.is_empty() {
            return Ok(false);
        }
        check_rewritten_rows(&|base| {
            let Some(mut statement) = skip_unreadable(base.prepare(&row_sql))? else { return Ok(true) };
            for rowid in &rewritten_rowids {
                if statement.query_row([rowid], |row| row.get(0)).optional()? == Some(true) {
                    return Ok(true);
                }
            }
            Ok(false)
        })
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
        let mut has_virtual_child_column = false;
        connection.pragma(Some("main"), "table_xinfo", &key.child, |row| {
            let (name, kind) = (get_lossy_text(row, "name")?.to_ascii_lowercase(), row.get::<_, i64>("hidden")?);
            has_generated_key |= kind != 0 && parent_columns.iter().any(|column| column.name == name);
            has_virtual_child_column |= kind == VIRTUAL_COLUMN && key.child_columns.contains(&name);
            computed_column_ids.extend((kind == VIRTUAL_COLUMN).then_some(row.get::<_, i64>("cid")?));
            Ok(())
        })?;
        let mut has_computed_index = may_have_dropped_index;
        connection.pragma(Some("main"), "index_list", &key.child, |index| {
            // The search for children uses an index that is partial, has a child column in its key, or covers them all.
            let mut may_serve_search = has_virtual_child_column || index.get("partial")?;
            let (mut is_computed, mut uncovered_columns) = (false, key.child_columns.clone());
            connection.pragma(Some("main"), "index_xinfo", get_lossy_text(index, "name")?, |row| {
                let name = get_lossy_text(row, "name").ok().map(|name| name.to_ascii_lowercase());
                is_computed |= computed_column_ids.contains(&row.get("cid")?);
                may_serve_search |=
                    row.get("key")? && name.as_ref().is_some_and(|name| key.child_columns.contains(name));
                uncovered_columns.retain(|column| Some(column) != name.as_ref());
                Ok(())
            })?;
            has_computed_index |= is_computed && (may_serve_search || uncovered_columns.is_empty());
            Ok(())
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
