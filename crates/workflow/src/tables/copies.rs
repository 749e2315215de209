//! The workflows of an imported export. Their source may have run on after the export, or may still run, so each pauses
//! before its next message or external call until an operator resumes it. A copy under another id pauses before its reply too.
//! One whose source cannot have run on pauses only before a message to an absent session, which may await its own import.
//! So do the workflows that it starts, directly or not, within `CHECK_PERIOD_MS` of the import.
//!
//! The rows are where earlier releases ignore them. The input with key 0 is the id of the session that has the tables. The
//! senders have a row for each such workflow, with the prefix `copy:` and its key, whose sequence is a `Mark`. The row
//! `check:` holds the end of that period, and one with a key after that prefix holds it for a workflow that inherited it.

use quirelog_engine::error::Result;
use quirelog_format::SessionId;
use rusqlite::Connection;

use super::holds::{self, HOLD_REASON_PREFIX};
use super::{Millis, execute, query_value};

pub const PAUSE_REASON: &str = "the workflow was imported from an export, and its source may have taken its next message or \
    external call already, or may still take it; resume it to continue here, or cancel it by force";
const ABSENT_TARGET_REASON_PREFIX: &str =
    "the workflow was imported from an export, and its next message is for session ";
const CALLEE_REASON_PREFIX: &str = "the workflow was started by an imported one, and its next message is for session ";
/// Exceeds the difference between the clocks by which two owners expire timers.
pub(super) const CLOCK_MARGIN_MS: u64 = 60_000;
/// Covers a move between clusters. Without a limit, a recurring workflow would pause its callees for good.
const CHECK_PERIOD_MS: u64 = 86_400_000;

/// A lower value pauses in more cases.
#[derive(Clone, Copy)]
enum Mark {
    /// From another session, or from an export that does not name its session.
    Copied = 0,
    Restored = 1,
    /// Restored while it waited only for later deadlines, so nothing but a cancellation can have made its source run on.
    RestoredBeforeDeadline = 2,
}

pub fn format_absent_target_reason(target: &SessionId, is_imported: bool) -> String {
    let prefix = if is_imported { ABSENT_TARGET_REASON_PREFIX } else { CALLEE_REASON_PREFIX };
    format!(
        "{prefix}{:?}, which did not exist; import that session if it has an export, and then resume the workflow",
        target.as_str()
    )
}

/// Whether a mark or a hold has caused the pause with `reason`.
pub fn is_pause_reason(reason: &str) -> bool {
    let prefixes = [ABSENT_TARGET_REASON_PREFIX, CALLEE_REASON_PREFIX, HOLD_REASON_PREFIX];
    reason == PAUSE_REASON || prefixes.iter().any(|prefix| reason.starts_with(prefix))
}

pub fn record_session(db: &Connection, session: &SessionId) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO _quirelog_workflow_inputs VALUES (0, json_quote(?1))";
    execute(db, sql, [session.as_str()]).map(drop)
}

/// Whether the tables are those of `session`. `None` if they name no session, as in release 0.2.0.
pub(super) fn compare_session(db: &Connection, session: &SessionId) -> Result<Option<bool>> {
    let sql = "SELECT (SELECT input = json_quote(?1) FROM _quirelog_workflow_inputs WHERE key = 0)";
    query_value(db, sql, [session.as_str()])
}

/// Marks the workflows that can still run, in tables that are imported into `session`.
pub(super) fn mark_copies(db: &Connection, session: &SessionId, is_same_session: bool, now_ms: u64) -> Result<()> {
    execute(db, "DELETE FROM _quirelog_workflow_inputs WHERE key = 0", [])?;
    execute(db, "REPLACE INTO _quirelog_workflow_senders VALUES ('check:', ?1)", [Millis(now_ms + CHECK_PERIOD_MS)])?;
    let (sleeper_mark, mark) =
        if is_same_session { (Mark::RestoredBeforeDeadline, Mark::Restored) } else { (Mark::Copied, Mark::Copied) };
    let sql = "INSERT INTO _quirelog_workflow_senders SELECT 'copy:' || key, \
            iif(status = 'waiting' AND wake_at_ms > ?1 AND json_valid(output) \
                AND NOT EXISTS (SELECT 1 FROM json_tree(output) WHERE key = 'kind' AND atom NOT IN ('timer', 'retry')), ?2, ?3) \
        FROM _quirelog_workflows WHERE status NOT IN ('completed', 'cancelled') \
        ON CONFLICT DO UPDATE SET sequence = min(sequence, excluded.sequence)";
    execute(db, sql, (Millis(now_ms + CLOCK_MARGIN_MS), sleeper_mark as i64, mark as i64))?;
    record_session(db, session)
}

/// Marks workflow `id`, which a message of a restored outbox has started. The source may have delivered that message to
/// a history of this session whose receipts are not here.
pub fn mark_restored(db: &Connection, id: &str) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO _quirelog_workflow_senders SELECT 'copy:' || key, ?2 FROM _quirelog_workflows WHERE id = ?1";
    execute(db, sql, (id, Mark::Restored as i64)).map(drop)
}

/// Makes workflow `id` pause before a message to an absent session, until `deadline_ms`.
pub fn insert_check_deadline(db: &Connection, id: &str, deadline_ms: u64) -> Result<()> {
    let sql =
        "REPLACE INTO _quirelog_workflow_senders SELECT 'check:' || key, ?2 FROM _quirelog_workflows WHERE id = ?1";
    execute(db, sql, (id, Millis(deadline_ms))).map(drop)
}

/// The time until which the workflow and those that it starts pause before a message to an absent session.
pub fn find_check_deadline_ms(db: &Connection, key: i64) -> Result<Option<u64>> {
    let sql = "SELECT (SELECT max(sequence, 0) FROM _quirelog_workflow_senders WHERE origin = 'check:' || \
        iif(EXISTS (SELECT 1 FROM _quirelog_workflow_senders WHERE origin = 'copy:' || ?1), '', ?1))";
    Ok(query_value::<Option<Millis>>(db, sql, [key])?.map(|deadline| deadline.0))
}

/// Whether the workflow was imported, and has not been resumed from the pause that follows.
pub fn has_mark(db: &Connection, key: i64) -> Result<bool> {
    query_value(db, "SELECT EXISTS (SELECT 1 FROM _quirelog_workflow_senders WHERE origin = 'copy:' || ?1)", [key])
}

/// Whether the workflow must pause before a new message or external call. A delivered cancellation changes the answer.
pub fn needs_pause(db: &Connection, key: i64) -> Result<bool> {
    let sql = "SELECT EXISTS (SELECT 1 FROM _quirelog_workflow_senders, _quirelog_workflows \
        WHERE origin = 'copy:' || ?1 AND key = ?1 AND (sequence != ?2 OR cancellation != 0))";
    query_value(db, sql, (key, Mark::RestoredBeforeDeadline as i64))
}

/// Whether the workflow would answer a call that was made to its source.
pub fn is_copy_of_callee(db: &Connection, key: i64) -> Result<bool> {
    let sql = "SELECT EXISTS (SELECT 1 FROM _quirelog_workflow_senders, _quirelog_workflows \
        WHERE origin = 'copy:' || ?1 AND key = ?1 AND sequence = ?2 AND caller IS NOT NULL)";
    query_value(db, sql, (key, Mark::Copied as i64))
}

/// Lets the workflow continue, if its mark or its hold has paused it.
pub fn release_paused_copy(db: &Connection, key: i64) -> Result<()> {
    let reason: Option<String> = query_value(db, "SELECT error FROM _quirelog_workflows WHERE key = ?1", [key])?;
    match reason {
        Some(reason) if reason == PAUSE_REASON => delete_mark(db, key),
        Some(reason) if reason.starts_with(HOLD_REASON_PREFIX) => holds::delete_hold(db, key),
        // If the paused workflow was imported again, it must still pause with `PAUSE_REASON`.
        Some(reason) if is_pause_reason(&reason) && !needs_pause(db, key)? => delete_mark(db, key),
        _ => Ok(()),
    }
}

pub(super) fn delete_mark(db: &Connection, key: i64) -> Result<()> {
    let sql = "DELETE FROM _quirelog_workflow_senders WHERE origin IN ('copy:' || ?1, 'check:' || ?1)";
    execute(db, sql, [key]).map(drop)
}
