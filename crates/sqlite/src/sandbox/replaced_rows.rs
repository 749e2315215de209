//! Refuses a step in which `UPDATE OR REPLACE` has corrupted an index.
//!
//! SQLite reads the row to update, deletes the rows that conflict with it, and then writes back the values that it read.
//! If an action or a trigger of that delete has changed the row, its index entries no longer match it. That shows as a
//! delete, a more deeply nested write of a row, and then an update of that row at the depth of the delete.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rusqlite::{Connection, ffi};

use super::get_lossy_text;
use crate::error::create_sql_error;
use crate::ffi::{Operation, RowChange};

/// For each statement and table. Beyond it, each row counts as written.
const MAX_ROW_COUNT: usize = 1_000_000;

#[derive(Default)]
pub(crate) struct ReplacedRows {
    /// Of the current statement, by table.
    writes: BTreeMap<Vec<u8>, TableWrites>,
    /// The tables in which this step had such an update, in lower case.
    pub suspect_tables: BTreeSet<String>,
}

#[derive(Default)]
struct TableWrites {
    /// The depths at which the last change of the table was a delete.
    delete_depths: BTreeSet<u32>,
    /// The depth of the last insert or update of each row, unless it is 0. All rows of a WITHOUT ROWID table have the rowid 0.
    depths_by_rowid: HashMap<i64, u32>,
}

impl ReplacedRows {
    pub fn get_size_bytes(&self) -> usize {
        self.writes.values().map(|writes| writes.depths_by_rowid.capacity() * size_of::<(i64, u32)>()).sum()
    }

    pub fn start_statement(&mut self) {
        if !self.writes.is_empty() {
            self.writes.clear();
        }
    }

    pub fn observe_change(&mut self, change: &RowChange<'_>) {
        let depth = change.get_depth();
        let writes = match self.writes.get_mut(change.table) {
            Some(writes) => writes,
            None if depth == 0 && change.operation != Operation::Delete => return,
            None => self.writes.entry(change.table.to_vec()).or_default(),
        };
        let is_full = writes.depths_by_rowid.len() >= MAX_ROW_COUNT;
        if change.operation == Operation::Delete {
            writes.delete_depths.insert(depth);
        } else if writes.delete_depths.remove(&depth)
            && change.operation == Operation::Update
            && (is_full || writes.depths_by_rowid.get(&change.old_rowid).is_some_and(|last_depth| *last_depth > depth))
        {
            self.suspect_tables.insert(String::from_utf8_lossy(change.table).to_ascii_lowercase());
        }
        // The delete of a second conflicting row, which may also have the rowid 0, must not hide the action of the first.
        if depth > 0 && !is_full && change.operation != Operation::Delete {
            writes.depths_by_rowid.extend([(change.old_rowid, depth), (change.new_rowid, depth)]);
        }
    }
}

/// Fails if an index of `table` does not match its rows.
pub(crate) fn check_indexes(connection: &Connection, table: &str) -> rusqlite::Result<()> {
    connection.pragma(Some("main"), "integrity_check", table, |row| {
        let problem = get_lossy_text(row, "integrity_check")?;
        if problem.contains(" index ") { Err(create_replace_error(table, &problem)) } else { Ok(()) }
    })
}

pub(crate) fn create_replace_error(table: &str, problem: &str) -> rusqlite::Error {
    let message = format!(
        "REPLACE in table {table} changed the row being updated ({problem}); delete the conflicting row first, or run \
         REINDEX"
    );
    create_sql_error(ffi::SQLITE_CONSTRAINT, message)
}
