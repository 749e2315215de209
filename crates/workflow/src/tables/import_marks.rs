//! The marks that release 0.3.0 put on single workflows at an import. Nothing writes them any more. A marked workflow pauses
//! when it is next due, and a resume from that pause deletes the mark.
//!
//! A mark is a row among the senders: `copy:` or `hold:`, followed by the workflow's key.

use quirelog_engine::error::Result;
use rusqlite::Connection;

use super::{execute, lifecycle, query_value};

/// The text of release 0.3.0, by which `delete_marks_after_pause` recognizes the pauses of both releases.
pub const PAUSE_REASON: &str = "the workflow was imported from an export, and its source may have taken its next message or \
    external call already, or may still take it; resume it to continue here, or cancel it by force";
/// Starts the reason of a workflow that release 0.3.0 has paused for its `hold:` row.
const HOLD_REASON_PREFIX: &str = "the workflow is held after an import";

pub fn has_mark(db: &Connection, key: i64) -> Result<bool> {
    let sql = "SELECT EXISTS (SELECT 1 FROM _quirelog_workflow_senders WHERE origin IN ('copy:' || ?1, 'hold:' || ?1))";
    query_value(db, sql, [key])
}

/// Whether the workflow is from another session's export, so that its caller awaits the source and not this copy.
pub(super) fn is_copy(db: &Connection, key: i64) -> Result<bool> {
    let sql = "SELECT EXISTS (SELECT 1 FROM _quirelog_workflow_senders WHERE origin = 'copy:' || ?1 AND sequence = 0)";
    query_value(db, sql, [key])
}

/// Call it at a resume. A workflow that has paused for another reason keeps its marks.
pub fn delete_marks_after_pause(db: &Connection, key: i64) -> Result<()> {
    let reason = lifecycle::read_error(db, key)?;
    if reason == PAUSE_REASON || reason.starts_with(HOLD_REASON_PREFIX) { delete_marks(db, key) } else { Ok(()) }
}

/// Deletes the row of `signals::record_transaction_signal` too.
pub(super) fn delete_workflow_rows(db: &Connection, key: i64) -> Result<()> {
    let sql = "DELETE FROM _quirelog_workflow_senders \
        WHERE origin IN ('copy:' || ?1, 'hold:' || ?1, 'check:' || ?1, 'signalled:' || ?1)";
    execute(db, sql, [key]).map(drop)
}

fn delete_marks(db: &Connection, key: i64) -> Result<()> {
    let sql = "DELETE FROM _quirelog_workflow_senders WHERE origin IN ('copy:' || ?1, 'hold:' || ?1, 'check:' || ?1)";
    execute(db, sql, [key]).map(drop)
}
