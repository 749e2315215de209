//! Signals and replies that a workflow has not consumed yet, in order of arrival.
//!
//! The high bits of a row's sequence number are its arrival time, unless an earlier row's is later. A row that an earlier
//! release inserted has the time of the row before it, or 0.

use std::sync::Arc;

use quirelog_engine::error::Result;
use rusqlite::{Connection, OptionalExtension};

use super::{Json, execute, query_value, read_outcome};
use crate::entry::Outcome;

/// Leaves room for 4,096 rows in each millisecond, and for times after the year 9999.
const COUNTER_BITS: u32 = 12;

pub fn insert_row(db: &Connection, key: i64, name: &str, outcome: &Outcome, now_ms: u64) -> Result<()> {
    let min_sequence = (now_ms << COUNTER_BITS) as i64;
    let row = (key, name, outcome.as_ref().err().map(Json), outcome.as_ref().ok(), min_sequence);
    let sql = "INSERT INTO _quirelog_workflow_inbox \
        VALUES (CASE WHEN (SELECT max(sequence) FROM _quirelog_workflow_inbox) >= ?5 THEN NULL ELSE ?5 END, ?1, ?2, ?3, ?4)";
    execute(db, sql, row).map(drop)
}

pub fn extract_arrival_ms(sequence: i64) -> u64 {
    sequence.max(0) as u64 >> COUNTER_BITS
}

/// The sequence number of the workflow's oldest row called `name`.
pub fn find_oldest_row(db: &Connection, key: i64, name: &str) -> Result<Option<i64>> {
    let sql = "SELECT sequence FROM _quirelog_workflow_inbox WHERE key = ?1 AND name = ?2 ORDER BY sequence LIMIT 1";
    Ok(db.prepare_cached(sql)?.query_row((key, name), |row| row.get(0)).optional()?)
}

/// Whether SQLite sorts names as `str` does. It compares the stored bytes, and an imported database may have UTF-16.
pub fn has_utf8_order(db: &Connection) -> Result<bool> {
    query_value(db, "SELECT octet_length('a') = 1", [])
}

/// The sequence number and the name of the oldest row with the first name that does not sort before `min_name`.
pub fn find_first_row_from_name(db: &Connection, key: i64, min_name: &str) -> Result<Option<(i64, Arc<str>)>> {
    let sql = "SELECT sequence, name FROM _quirelog_workflow_inbox WHERE key = ?1 AND name >= ?2 \
        ORDER BY name, sequence LIMIT 1";
    Ok(db.prepare_cached(sql)?.query_row((key, min_name), |row| row.try_into()).optional()?)
}

pub fn take_row(db: &Connection, sequence: i64) -> Result<Outcome> {
    let sql = "SELECT error, output FROM _quirelog_workflow_inbox WHERE sequence = ?1";
    let outcome = db.prepare_cached(sql)?.query_row([sequence], |row| read_outcome(row, 0))?;
    execute(db, "DELETE FROM _quirelog_workflow_inbox WHERE sequence = ?1", [sequence])?;
    Ok(outcome)
}

pub fn count_signals(db: &Connection, key: i64) -> Result<u32> {
    query_value(db, "SELECT count(*) FROM _quirelog_workflow_inbox WHERE key = ?1 AND name GLOB 'signal:*'", [key])
}

/// Deletes the rows that end with a run: the replies to calls that lost a race, the messages that a restore has undone, and
/// the notices of ended backoffs.
pub fn delete_run_rows(db: &Connection, key: i64) -> Result<()> {
    for sql in [
        "DELETE FROM _quirelog_workflow_inbox WHERE key = ?1 AND name GLOB 'reply:*'",
        "DELETE FROM _quirelog_workflow_inbox WHERE key = ?1 AND name GLOB 'sent:*'",
        "DELETE FROM _quirelog_workflow_inbox WHERE key = ?1 AND name = 'backoffs:'",
    ] {
        execute(db, sql, [key])?;
    }
    Ok(())
}

/// Deletes at most `limit` of the workflow's rows, and returns their number.
pub fn delete_rows(db: &Connection, key: i64, limit: u32) -> Result<u32> {
    let sql = "DELETE FROM _quirelog_workflow_inbox \
        WHERE sequence IN (SELECT sequence FROM _quirelog_workflow_inbox WHERE key = ?1 LIMIT ?2)";
    Ok(execute(db, sql, (key, limit))? as u32)
}

/// The sequence number of the workflow's last signal or reply, or 0. The rows of a restore have no time of arrival.
pub fn find_last_event_sequence(db: &Connection, key: i64) -> Result<i64> {
    let sql = "SELECT coalesce(max(sequence), 0) FROM _quirelog_workflow_inbox \
        WHERE key = ?1 AND name NOT GLOB 'sent:*' AND name NOT GLOB 'repeat:*'";
    query_value(db, sql, [key])
}

/// Inserts a signal at the position of an earlier arrival, but after the row `previous_sequence`. Returns its sequence number.
pub fn insert_past_row(
    db: &Connection,
    key: i64,
    name: &str,
    payload: &str,
    arrival_ms: u64,
    previous_sequence: i64,
) -> Result<i64> {
    let mut sequence = ((arrival_ms << COUNTER_BITS) as i64).max(previous_sequence + 1);
    let sql = "INSERT OR IGNORE INTO _quirelog_workflow_inbox VALUES (?1, ?2, ?3, NULL, ?4)";
    while execute(db, sql, (sequence, key, name, payload))? == 0 {
        sequence += 1;
    }
    Ok(sequence)
}
