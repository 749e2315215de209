//! Refuses a step whose result differs from SQLite's because a `DROP TABLE` ran no foreign key action.
//!
//! With enforcement, SQLite first deletes the table's rows, and so a rebuild that forgets `PRAGMA foreign_keys = OFF`
//! silently empties the child tables. The sandbox drops without enforcement, and looks at the rows that the actions would
//! change when the statement starts. The results are equal if there are none, or if the step drops their tables too
//! without using them.
//!
//! Drizzle turns the pragma on again after the first of several rebuilds. So an earlier `OFF` also keeps the child rows,
//! unless the step then writes their table, as it would to restore them.

use std::collections::BTreeSet;
use std::ffi::c_int;

use rusqlite::{Connection, ffi};

use super::enforcement::PragmaState;
use super::parent_key::ParentKey;
use super::schema::{ForeignKey, Schema};
use super::{create_violation_error, skip_unreadable};
use crate::sandbox::quote_identifier;

/// Names are in lower case.
#[derive(Default)]
pub(crate) struct SkippedActions {
    /// In the order of their execution.
    drops: Vec<TableDrop>,
    /// The tables that the statements compiled since the last `start_statement` read, write or alter.
    accessed_tables: BTreeSet<String>,
    /// The subset of `accessed_tables` that they write or rename.
    written_tables: BTreeSet<String>,
    last_altered_table: String,
    /// The tables that had a key to a table when that was dropped, with their names of that time.
    pub orphaned_tables: BTreeSet<String>,
    /// The first error of `start_statement`, which cannot fail its statement.
    error: Option<rusqlite::Error>,
}

struct TableDrop {
    table: String,
    /// In `sqlite_schema`.
    table_rowid: Option<i64>,
    /// Before the statement. Only a failure or a rollback leaves the database at this version or an earlier one.
    schema_version: i64,
    pragma_state: PragmaState,
    actions: Vec<SkippedAction>,
}

struct SkippedAction {
    child: String,
    clause: String,
    /// Dropping `child` does not make up for the writes of its triggers.
    may_fire_trigger: bool,
}

impl SkippedActions {
    /// Takes the authorizer's arguments for an allowed action.
    pub fn observe_action(&mut self, action: c_int, first: &str, second: Option<&str>) {
        if self.drops.iter().all(|drop| drop.actions.is_empty()) {
            return;
        }
        let (table, is_written) = match (action, second) {
            (ffi::SQLITE_READ, _) => (first.to_ascii_lowercase(), false),
            (ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE, _) => (first.to_ascii_lowercase(), true),
            (ffi::SQLITE_ALTER_TABLE, Some(table)) => {
                self.last_altered_table = table.to_ascii_lowercase();
                (self.last_altered_table.clone(), false)
            }
            (ffi::SQLITE_FUNCTION, Some("sqlite_rename_table")) => (self.last_altered_table.clone(), true),
            _ => return,
        };
        self.written_tables.extend(is_written.then(|| table.clone()));
        self.accessed_tables.insert(table);
    }

    /// Must precede each statement. `dropped_table` is the table that it drops.
    pub fn start_statement(
        &mut self,
        connection: &Connection,
        dropped_table: Option<String>,
        pragma_state: PragmaState,
    ) {
        if self.error.is_none() {
            self.error = self.check_statement(connection, dropped_table, pragma_state).err();
        }
    }

    fn check_statement(
        &mut self,
        connection: &Connection,
        dropped_table: Option<String>,
        pragma_state: PragmaState,
    ) -> rusqlite::Result<()> {
        if self.drops.is_empty() && dropped_table.is_none() {
            return Ok(());
        }
        let schema_version = self.forget_undone_drops(connection)?;
        self.check_actions(|action| self.accessed_tables.contains(&action.child))?;
        self.accessed_tables.clear();
        self.written_tables.clear();
        if let Some(table) = dropped_table {
            let schema = Schema::read_keys_to(connection, &table)?;
            let table_rowid = schema.table_rowids.get(&table).copied();
            let children = schema.keys.into_iter().map(|key| key.child);
            self.orphaned_tables.extend(children.filter(|child| *child != table));
            let actions = if pragma_state == PragmaState::Off { Vec::new() } else { list_actions(connection, &table)? };
            self.drops.push(TableDrop { table, table_rowid, schema_version, pragma_state, actions });
        }
        Ok(())
    }

    pub fn finish_step(&mut self, connection: &Connection) -> rusqlite::Result<()> {
        self.error.take().map_or(Ok(()), Err)?;
        if !self.drops.is_empty() {
            self.forget_undone_drops(connection)?;
        }
        self.check_actions(|_| true)
    }

    /// Returns the rowids that the dropped tables had in `sqlite_schema`. Must follow `finish_step`.
    pub fn list_dropped_rowids(&self) -> BTreeSet<i64> {
        self.drops.iter().filter_map(|drop| drop.table_rowid).collect()
    }

    /// Returns the current version of the schema.
    fn forget_undone_drops(&mut self, connection: &Connection) -> rusqlite::Result<i64> {
        let schema_version: i64 =
            connection.prepare_cached("PRAGMA main.schema_version")?.query_row([], |row| row.get(0))?;
        // The version is a 32-bit counter, which an imported file may have at any value.
        self.drops.retain(|drop| (schema_version.wrapping_sub(drop.schema_version) as i32) > 0);
        Ok(schema_version)
    }

    /// Fails if a skipped action makes a difference. `is_observed` tells whether the rows that it would change are seen.
    fn check_actions(&self, is_observed: impl Fn(&SkippedAction) -> bool) -> rusqlite::Result<()> {
        for (index, TableDrop { table, pragma_state, actions, .. }) in self.drops.iter().enumerate() {
            for action @ SkippedAction { child, clause, may_fire_trigger } in actions {
                let is_dropped = || self.drops[index + 1..].iter().any(|drop| drop.table == *child);
                let makes_difference = match pragma_state {
                    PragmaState::OnAgain => self.written_tables.contains(child),
                    _ => is_observed(action) && (*may_fire_trigger || !is_dropped()),
                };
                if makes_difference {
                    return Err(create_violation_error(format!(
                        "DROP TABLE {table} would change rows of {child} ({clause}); to rebuild {table}, run PRAGMA \
                         foreign_keys = OFF first in the same step, and keep it off; to remove its rows, run DELETE first"
                    )));
                }
            }
        }
        Ok(())
    }
}

/// Returns the actions that would change another table if all rows of `table` were deleted. Beyond its own children, it
/// assumes that each row of a changed table changes.
fn list_actions(connection: &Connection, table: &str) -> rusqlite::Result<Vec<SkippedAction>> {
    let (mut actions, mut changes, mut index) = (Vec::new(), vec![(table.to_owned(), true)], 0);
    while let Some((parent, is_delete)) = changes.get(index).cloned() {
        index += 1;
        let schema = Schema::read_keys_to(connection, &parent)?;
        for key in schema.keys.iter().filter(|key| key.child != table) {
            let (event, action) = if is_delete { ("DELETE", &key.on_delete) } else { ("UPDATE", &key.on_update) };
            let change = (key.child.clone(), is_delete && action == "CASCADE");
            if matches!(&**action, "NO ACTION" | "RESTRICT")
                || changes.contains(&change)
                || !has_children(&schema, key)?
            {
                continue;
            }
            let may_fire_trigger = has_trigger(connection, &key.child, if change.1 { "delete" } else { "update" })?;
            actions.push(SkippedAction {
                child: key.child.clone(),
                clause: format!("ON {event} {action}"),
                may_fire_trigger,
            });
            changes.push(change);
        }
    }
    Ok(actions)
}

/// Whether a child row has a parent row. SQLite runs no action for a key that it cannot enforce.
fn has_children(schema: &Schema<'_>, key: &ForeignKey) -> rusqlite::Result<bool> {
    let Some(ParentKey::Indexed(columns)) = skip_unreadable(schema.resolve_parent_key(key))? else { return Ok(false) };
    let (child, condition) = (quote_identifier(&key.child), key.build_parent_condition(&columns));
    schema.connection.prepare(&format!("SELECT 1 FROM main.{child} AS child WHERE {condition}"))?.exists([])
}

/// Whether `table` has a trigger whose definition contains `event`.
fn has_trigger(connection: &Connection, table: &str, event: &str) -> rusqlite::Result<bool> {
    let sql = "SELECT 1 FROM (SELECT * FROM main.sqlite_schema UNION ALL SELECT * FROM temp.sqlite_schema)
        WHERE lower(type) = 'trigger' AND lower(tbl_name) = ? AND instr(lower(sql), ?)";
    connection.prepare(sql)?.exists([table, event])
}
