//! Signals and replies that a workflow has not consumed yet, in order of arrival.

use quirelog_engine::error::Result;
use rusqlite::{Connection, OptionalExtension};

use super::{Json, execute, query_value, read_outcome};
use crate::entry::Outcome;

pub fn insert_row(db: &Connection, key: i64, name: &str, outcome: &Outcome) -> Result<()> {
    let row = (key, name, outcome.as_ref().err().map(Json), outcome.as_ref().ok());
    execute(db, "INSERT INTO _quirelog_workflow_inbox VALUES (NULL, ?1, ?2, ?3, ?4)", row).map(drop)
}

/// The sequence number of the workflow's oldest row called `name`.
pub fn find_oldest_row(db: &Connection, key: i64, name: &str) -> Result<Option<i64>> {
    let sql = "SELECT sequence FROM _quirelog_workflow_inbox WHERE key = ?1 AND name = ?2 ORDER BY sequence LIMIT 1";
    Ok(db.prepare_cached(sql)?.query_row((key, name), |row| row.get(0)).optional()?)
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

/// Deletes the replies that the workflow has not taken, which are those to calls that lost a race.
pub fn delete_replies(db: &Connection, key: i64) -> Result<()> {
    execute(db, "DELETE FROM _quirelog_workflow_inbox WHERE key = ?1 AND name GLOB 'reply:*'", [key]).map(drop)
}

/// Deletes at most `limit` of the workflow's rows, and returns their number.
pub fn delete_rows(db: &Connection, key: i64, limit: u32) -> Result<u32> {
    let sql = "DELETE FROM _quirelog_workflow_inbox \
        WHERE sequence IN (SELECT sequence FROM _quirelog_workflow_inbox WHERE key = ?1 LIMIT ?2)";
    Ok(execute(db, sql, (key, limit))? as u32)
}
