//! The callee's side of a call with a deadline. See journal/call-deadlines.md.
//!
//! The caller's session sends a cancellation at the deadline, behind the call in the same outbox. Only the callee's session
//! decides whether the call ran. It does so once, in the transaction that ends the callee and enqueues its reply.

use quirelog_engine::error::Result;
use quirelog_engine::session::Step;
use rusqlite::Connection;

use super::journal::{MAX_ENTRY_COUNT, compute_position};
use super::lifecycle::{self, WorkflowRow};
use super::lost_steps;
use crate::Error;
use crate::runtime::Task;

/// Applies a `Message::Cancel`, and returns the tasks to wake. A callee without an effect ends at once, also if it is paused
/// or no process has its code. Its key and id are then added to `ended_callees`.
pub fn cancel_callee(
    step: &Step<'_>,
    callee_id: &str,
    retention_ms: u64,
    ended_callees: &mut Vec<(i64, String)>,
) -> Result<Vec<Task>> {
    let db = step.get_engine_connection();
    let Some(row) = lifecycle::find_callee(db, callee_id)?.filter(|row| !row.status.is_finished()) else {
        return Ok(Vec::new());
    };
    if may_have_effect(step, &row)? {
        return row.request_cancellation(db, step.now_ms()).map(Vec::from_iter);
    }
    let mut tasks = Vec::from_iter(row.finish(step, &Err(Error::cancelled()), retention_ms)?);
    tasks.extend(row.release_successor(db, step.now_ms())?);
    // An executor that has the workflow in memory stops at its next transaction.
    tasks.push(Task::Execute(row.key));
    ended_callees.push((row.key, callee_id.to_owned()));
    Ok(tasks)
}

/// The reply of a callee that has ended as cancelled. Its code may not have expected that, so its steps may stand.
pub(super) fn build_cancellation_reply(step: &Step<'_>, row: &WorkflowRow) -> Result<Error> {
    Ok(match may_have_effect(step, row)? {
        true => Error::outcome_unknown(
            "the called workflow was cancelled after it had taken steps, or a restore has lost its steps",
        ),
        false => Error::not_run("the called workflow was cancelled before it had any effect"),
    })
}

/// Whether the workflow may have had an effect in any history of its session.
fn may_have_effect(step: &Step<'_>, row: &WorkflowRow) -> Result<bool> {
    Ok(has_journaled_effect(step.get_engine_connection(), row)? || lost_steps::may_have_effect(step, row.key)?)
}

/// Whether the workflow has committed a transaction, sent a message, or may have begun an attempt. The key of a `run` step
/// is journaled before its first attempt. The journals of earlier runs are unknown.
pub(super) fn has_journaled_effect(db: &Connection, row: &WorkflowRow) -> Result<bool> {
    let sql = "SELECT 1 FROM _quirelog_workflow_journal WHERE position BETWEEN ?1 AND ?2 \
        AND kind IN ('transact', 'send', 'call', 'send_signal', 'run_key') AND error IS NULL";
    let range = (compute_position(row.journal_key, 0), compute_position(row.journal_key, MAX_ENTRY_COUNT));
    Ok(row.journal_key != row.key || db.prepare_cached(sql)?.exists(range)?)
}
