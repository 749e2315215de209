//! The workflows of an export that was imported under another session id. The source session may run them too, so each
//! pauses before its next message, reply or external call, until an operator resumes it.
//!
//! The rows are where earlier releases ignore them. The input with key 0 is the id of the session that has the tables. The
//! senders have a row for each such workflow, with the prefix `copy:` and its key.

use quirelog_engine::error::Result;
use quirelog_format::SessionId;
use rusqlite::Connection;

use super::{execute, query_value};

pub const PAUSE_REASON: &str = "the workflow was imported from another session, which may take its next message or external \
    call too; resume it to continue here, or cancel it by force";

pub fn record_session(db: &Connection, session: &SessionId) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO _quirelog_workflow_inputs VALUES (0, json_quote(?1))";
    execute(db, sql, [session.as_str()]).map(drop)
}

/// Marks the workflows that can still run, if the tables come from another session than `session`.
pub(super) fn mark_copies(db: &Connection, session: &SessionId) -> Result<()> {
    let sql = "DELETE FROM _quirelog_workflow_inputs WHERE key = 0 AND input != json_quote(?1)";
    if execute(db, sql, [session.as_str()])? > 0 {
        let sql = "INSERT OR IGNORE INTO _quirelog_workflow_senders \
            SELECT 'copy:' || key, 0 FROM _quirelog_workflows WHERE status NOT IN ('completed', 'cancelled')";
        execute(db, sql, [])?;
    }
    record_session(db, session)
}

pub fn is_copy(db: &Connection, key: i64) -> Result<bool> {
    query_value(db, "SELECT EXISTS (SELECT 1 FROM _quirelog_workflow_senders WHERE origin = 'copy:' || ?1)", [key])
}

/// Whether the workflow would answer a call that was made to its source.
pub fn is_copy_of_callee(db: &Connection, key: i64) -> Result<bool> {
    Ok(query_value(db, "SELECT caller IS NOT NULL FROM _quirelog_workflows WHERE key = ?1", [key])?
        && is_copy(db, key)?)
}

/// Lets the workflow continue, if it is paused with `PAUSE_REASON`.
pub fn release_paused_copy(db: &Connection, key: i64) -> Result<()> {
    let sql = "SELECT error IS ?2 FROM _quirelog_workflows WHERE key = ?1";
    if query_value(db, sql, (key, PAUSE_REASON))? { delete_mark(db, key) } else { Ok(()) }
}

pub(super) fn delete_mark(db: &Connection, key: i64) -> Result<()> {
    execute(db, "DELETE FROM _quirelog_workflow_senders WHERE origin = 'copy:' || ?1", [key]).map(drop)
}
