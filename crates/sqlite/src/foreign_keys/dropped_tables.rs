//! Refuses a `DROP TABLE` that would change another table in SQLite, and records the drops of a step.
//!
//! With enforcement, SQLite first deletes the table's rows, and so a rebuild that forgets `PRAGMA foreign_keys = OFF`
//! silently empties the child tables. The sandbox drops without enforcement, and only if those deletes would have no effect
//! outside the table and those that the next statements drop. So every later statement sees the rows that it would see in SQLite.

use std::collections::BTreeSet;
use std::sync::Arc;

use rusqlite::Connection;

use super::parent_key::ParentKey;
use super::schema::{ForeignKey, Schema};
use super::{create_violation_error, skip_unreadable};
use crate::ffi::find_context;

/// Names are in lower case.
#[derive(Default)]
pub(crate) struct DroppedTables {
    drops: Vec<TableDrop>,
    /// See `announce_later_drops`.
    later_drops: Option<(Arc<[String]>, usize)>,
    /// The tables that had a key to a table when that was dropped, with their names of that time.
    pub orphaned_tables: BTreeSet<String>,
}

struct TableDrop {
    /// In `sqlite_schema`.
    table_rowid: Option<i64>,
    /// Before the statement. Only a failure or a rollback leaves the database at this version or an earlier one.
    schema_version: i64,
}

/// Declares that the statements directly after the next one on the pooled `connection` drop `tables[first_index..]`, and
/// that the step fails if one of them does. Names are in lower case.
pub fn announce_later_drops(connection: &Connection, tables: Arc<[String]>, first_index: usize) {
    if let Some(context) = find_context(connection) {
        context.sandbox.observer.dropped_tables.borrow_mut().later_drops = Some((tables, first_index));
    }
}

impl DroppedTables {
    /// Must precede each statement, which must not run if this fails. `dropped_table` is the table that it drops, and
    /// `is_enforced` the value of `PRAGMA foreign_keys`.
    pub fn start_statement(
        &mut self,
        connection: &Connection,
        dropped_table: Option<&str>,
        is_enforced: bool,
    ) -> rusqlite::Result<()> {
        self.forget_undone_drops(connection)?;
        let later_drops = self.later_drops.take();
        let Some(table) = dropped_table else { return Ok(()) };
        let schema = Schema::read_keys_to(connection, table)?;
        if is_enforced {
            check_actions(&schema, table, later_drops.as_ref().map_or(&[], |(tables, index)| &tables[*index..]))?;
        }
        let table_rowid = schema.table_rowids.get(table).copied();
        self.drops.push(TableDrop { table_rowid, schema_version: read_schema_version(connection)? });
        self.orphaned_tables.extend(schema.keys.into_iter().map(|key| key.child).filter(|child| child != table));
        Ok(())
    }

    /// Returns the rowids that the dropped tables had in `sqlite_schema`.
    pub fn list_rowids(&mut self, connection: &Connection) -> rusqlite::Result<BTreeSet<i64>> {
        self.forget_undone_drops(connection)?;
        Ok(self.drops.iter().filter_map(|drop| drop.table_rowid).collect())
    }

    fn forget_undone_drops(&mut self, connection: &Connection) -> rusqlite::Result<()> {
        if !self.drops.is_empty() {
            let schema_version = read_schema_version(connection)?;
            // The version is a 32-bit counter, which an imported file may have at any value.
            self.drops.retain(|drop| (schema_version.wrapping_sub(drop.schema_version) as i32) > 0);
        }
        Ok(())
    }
}

fn read_schema_version(connection: &Connection) -> rusqlite::Result<i64> {
    connection.prepare_cached("PRAGMA main.schema_version")?.query_row([], |row| row.get(0))
}

/// Fails if deleting all rows of `table` would run an action whose effect outlives it. `schema` has the keys to `table`.
fn check_actions(schema: &Schema<'_>, table: &str, later_drops: &[String]) -> rusqlite::Result<()> {
    for key @ ForeignKey { child, on_delete, .. } in schema.keys.iter().filter(|key| is_write_action(&key.on_delete)) {
        if (child != table || may_propagate(schema, key)?)
            && has_matching_rows(schema, key)?
            && !stays_in_dropped_tables(schema.connection, key, later_drops)?
        {
            return Err(create_violation_error(format!(
                "DROP TABLE {table} would change rows of {child} (ON DELETE {on_delete}); to keep them, as in a rebuild, run \
                 PRAGMA foreign_keys = OFF first in the same step, and turn it on only after the last DROP TABLE; otherwise \
                 drop {child} first, or run DELETE FROM {table}"
            )));
        }
    }
    Ok(())
}

/// Whether the action of `key`, and every action that it can cause, changes only its parent and `later_drops`, and fires no
/// trigger.
fn stays_in_dropped_tables(
    connection: &Connection,
    key: &ForeignKey,
    later_drops: &[String],
) -> rusqlite::Result<bool> {
    // A TEMP table would be dropped in place of the one with its name.
    let sql = "SELECT 1 FROM main.sqlite_schema WHERE type = 'trigger' AND lower(tbl_name) = ?1
        UNION ALL SELECT 1 FROM temp.sqlite_schema WHERE lower(tbl_name) = ?1";
    let (mut pending_tables, mut visited_tables) = (vec![key.child.clone()], BTreeSet::new());
    while let Some(table) = pending_tables.pop() {
        if !visited_tables.insert(table.clone()) {
            continue;
        }
        if !(table == key.parent || later_drops.contains(&table)) || connection.prepare(sql)?.exists([&table])? {
            return Ok(false);
        }
        let keys = Schema::read_keys_to(connection, &table)?.keys.into_iter();
        let has_action = |key: &ForeignKey| is_write_action(&key.on_delete) || is_write_action(&key.on_update);
        pending_tables.extend(keys.filter(has_action).map(|key| key.child));
    }
    Ok(true)
}

fn is_write_action(action: &str) -> bool {
    !matches!(action, "NO ACTION" | "RESTRICT")
}

/// Whether the `ON DELETE` action of `key`, which refers to its own table, can write another through a trigger or a key.
fn may_propagate(schema: &Schema<'_>, key: &ForeignKey) -> rusqlite::Result<bool> {
    let sql = "SELECT 1 FROM (SELECT * FROM main.sqlite_schema UNION ALL SELECT * FROM temp.sqlite_schema)
        WHERE lower(type) = 'trigger' AND lower(tbl_name) = ? AND instr(lower(sql), ?)";
    let is_delete = key.on_delete == "CASCADE";
    let has_update_action =
        schema.keys.iter().any(|other| other.child != key.child && is_write_action(&other.on_update));
    Ok((!is_delete && has_update_action)
        || schema.connection.prepare(sql)?.exists([&*key.child, if is_delete { "delete" } else { "update" }])?)
}

/// SQLite runs no action for a key that it cannot enforce.
fn has_matching_rows(schema: &Schema<'_>, key: &ForeignKey) -> rusqlite::Result<bool> {
    let Some(ParentKey::Indexed(columns)) = skip_unreadable(schema.resolve_parent_key(key))? else { return Ok(false) };
    schema.connection.prepare(&key.build_action_query(&columns))?.exists([])
}
