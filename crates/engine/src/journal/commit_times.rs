//! The lower bounds of the commit times that were read from two clocks which disagreed.
//!
//! `committed_at_ms` is then the later reading, because it starts the retention. A lookup by time needs both bounds.

use quirelog_format::Lsn;
use rusqlite::{Connection, OptionalExtension};

use crate::error::Result;

pub const TABLE_NAME: &str = "_quirelog_commit_times";
pub const SCHEMA: &str = "CREATE TABLE _quirelog_commit_times(lsn INTEGER PRIMARY KEY, earliest_ms INTEGER NOT NULL)";

pub fn insert_earliest_time(connection: &Connection, lsn: Lsn, earliest_ms: u64) -> Result<()> {
    if !has_table(connection)? {
        connection.execute_batch(SCHEMA)?;
    }
    // An imported table may have a row for any LSN.
    let sql = "INSERT OR REPLACE INTO _quirelog_commit_times VALUES (?1, ?2)";
    Ok(connection.prepare_cached(sql)?.execute([lsn.0 as i64, earliest_ms as i64]).map(drop)?)
}

/// Returns `None` if no clock contradicted the `committed_at_ms` of the entry at `lsn`.
pub fn find_earliest_time_ms(connection: &Connection, lsn: Lsn) -> Result<Option<u64>> {
    if !has_table(connection)? {
        return Ok(None);
    }
    let sql = "SELECT max(CAST(earliest_ms AS INTEGER), 0) FROM _quirelog_commit_times WHERE lsn = ?1";
    let earliest_ms = connection.query_row(sql, [lsn.0 as i64], |row| row.get::<_, i64>(0)).optional()?;
    Ok(earliest_ms.map(|time_ms| time_ms as u64))
}

/// Records that the LSNs before the journal's first entry never had one. No entry has LSN 0, and the first prune of every
/// release removes this row.
pub fn mark_unpruned(connection: &Connection) -> Result<()> {
    insert_earliest_time(connection, Lsn(0), 0)
}

pub fn is_marked_unpruned(connection: &Connection) -> Result<bool> {
    Ok(find_earliest_time_ms(connection, Lsn(0))?.is_some())
}

/// Removes the rows whose journal entries have been pruned.
pub fn prune_rows(connection: &Connection) -> Result<()> {
    if has_table(connection)? {
        let sql = "DELETE FROM _quirelog_commit_times WHERE lsn < (SELECT min(lsn) FROM _quirelog_journal)";
        connection.prepare_cached(sql)?.execute([])?;
    }
    Ok(())
}

pub fn has_table(connection: &Connection) -> Result<bool> {
    Ok(connection.table_exists(Some("main"), TABLE_NAME)?)
}
