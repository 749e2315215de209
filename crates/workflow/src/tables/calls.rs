//! The calls that await a reply. A call ends exactly once: with its reply, with the deletion of its target, or with
//! the run that made it. A deleted session cannot tell its callers, so each call is checked from time to time.
//! A check of an old call also asks for its reply again, which a restore or a forced recovery of the caller may have lost.
//!
//! The check at a call's `deadline_ms` sends its cancellation, and clears that column.
//!
//! A row without `check_at_ms` is a failed call of a retried workflow, which has not sent its `Message::Retry` yet.
//!
//! The session's first call creates the table, so a session without calls has none.

use quirelog_engine::error::Result;
use quirelog_engine::session::Step;
use quirelog_format::SessionId;
use rusqlite::Connection;

use super::{Json, Millis, execute, outbox, query_page, query_value, schema};
use crate::message::{Binding, Caller, Message, OutgoingMessage, Signal};

/// The delay before the next check equals the age of the call, within these bounds.
const MIN_CHECK_DELAY_MS: u64 = 2_000;
const MAX_CHECK_DELAY_MS: u64 = 86_400_000;
/// Younger calls cost their target nothing.
const MIN_RESEND_AGE_MS: u64 = 60_000;
const MAX_CHECKED_CALL_COUNT: u32 = 256;

pub struct Call {
    pub workflow_key: i64,
    pub callee_id: String,
    pub binding: Binding,
    /// False for a young call.
    pub needs_existence_check: bool,
    /// Whether the call may be from an export, so that `binding` may count the deletes of another cluster or precede the import
    /// of its target. Each check of such a call asks for the reply, which ends it if the target lacks the called workflow.
    pub may_precede_import: bool,
    created_at_ms: u64,
    deadline_ms: Option<u64>,
}

/// The failed workflow that a retry of its caller continues.
#[derive(Clone)]
pub struct CalleeRetry {
    pub target: SessionId,
    pub callee_id: String,
    pub binding: Binding,
    pub deadline_ms: Option<u64>,
}

fn has_table(db: &Connection) -> Result<bool> {
    Ok(schema::read_version(db)?.has_calls_table)
}

fn compute_first_check_time(binding: Binding, deadline_ms: Option<u64>, now_ms: u64) -> Millis {
    let check_at_ms = if binding == Binding::Deleted { now_ms } else { now_ms + MIN_CHECK_DELAY_MS };
    Millis(check_at_ms.min(deadline_ms.unwrap_or(u64::MAX)))
}

/// Adds a row if `message` is a call, the retry of one, or a signal, whose receipt is its reply.
pub fn track_call(step: &Step<'_>, target: &SessionId, message: &Message) -> Result<()> {
    let (Message::Start { workflow_id, caller: Some(caller), binding, .. }
    | Message::Retry { callee_id: workflow_id, caller, binding }
    | Message::Signal(Signal { id: workflow_id, sender: caller, binding, .. })) = message
    else {
        return Ok(());
    };
    let check_at = compute_first_check_time(*binding, caller.deadline_ms, step.now_ms());
    insert_call(step, caller.workflow_key, workflow_id, target, *binding, caller.deadline_ms, Some(check_at))
}

/// Records that the workflow continues its failed callee once it waits for the reply again.
pub fn insert_unsent_retry(step: &Step<'_>, workflow_key: i64, retry: &CalleeRetry) -> Result<()> {
    insert_call(step, workflow_key, &retry.callee_id, &retry.target, retry.binding, retry.deadline_ms, None)
}

fn insert_call(
    step: &Step<'_>,
    workflow_key: i64,
    callee_id: &str,
    target: &SessionId,
    binding: Binding,
    deadline_ms: Option<u64>,
    check_at: Option<Millis>,
) -> Result<()> {
    let db = step.get_engine_connection();
    schema::ensure_calls_table(db)?;
    let row = (
        workflow_key,
        callee_id,
        target.as_str(),
        Json(binding),
        Millis(step.now_ms()),
        check_at,
        deadline_ms.map(Millis),
    );
    execute(db, "INSERT INTO _quirelog_workflow_calls VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)", row).map(drop)
}

pub fn list_unsent_retries(db: &Connection, workflow_key: i64) -> Result<Vec<CalleeRetry>> {
    // No earlier release has such rows.
    let version = schema::read_version(db)?;
    if !(version.has_calls_table && version.has_added_columns) {
        return Ok(Vec::new());
    }
    let sql = "SELECT json_quote(target), callee_id, binding, deadline_ms FROM _quirelog_workflow_calls \
        WHERE key = ?1 AND +check_at_ms IS NULL";
    let mut statement = db.prepare_cached(sql)?;
    let retries = statement.query_map([workflow_key], |row| {
        let (Json(target), callee_id, Json(binding), deadline): (_, _, _, Option<Millis>) = row.try_into()?;
        Ok(CalleeRetry { target, callee_id, binding, deadline_ms: deadline.map(|time| time.0) })
    });
    Ok(retries?.collect::<rusqlite::Result<_>>()?)
}

/// Moves a row of `list_unsent_retries` to the outbox.
pub fn send_retry(step: &Step<'_>, session: &SessionId, workflow_key: i64, retry: &CalleeRetry) -> Result<()> {
    let CalleeRetry { target, callee_id, binding, deadline_ms } = retry.clone();
    let caller = Caller::new(session.clone(), workflow_key, deadline_ms);
    if delete_call(step.get_engine_connection(), caller.workflow_key, &callee_id, None)? {
        let message = Message::Retry { callee_id, caller, binding };
        outbox::enqueue_message(step, &OutgoingMessage { target, message })?;
    }
    Ok(())
}

pub fn update_binding(step: &Step<'_>, message: &Message) -> Result<()> {
    let Message::Start { workflow_id, caller: Some(caller), binding, .. } = message else { return Ok(()) };
    let sql = "UPDATE _quirelog_workflow_calls SET binding = ?3, check_at_ms = ?4 WHERE key = ?1 AND callee_id = ?2";
    let check_at = compute_first_check_time(*binding, caller.deadline_ms, step.now_ms());
    execute(step.get_engine_connection(), sql, (caller.workflow_key, workflow_id, Json(binding), check_at)).map(drop)
}

/// Returns false if the call has already ended, or if `created_at_ms` is that of an earlier row.
pub fn delete_call(db: &Connection, workflow_key: i64, callee_id: &str, created_at_ms: Option<u64>) -> Result<bool> {
    let sql =
        "DELETE FROM _quirelog_workflow_calls WHERE key = ?1 AND callee_id = ?2 AND coalesce(created_at_ms = ?3, 1)";
    Ok(has_table(db)? && execute(db, sql, (workflow_key, callee_id, created_at_ms.map(Millis)))? > 0)
}

/// The target of the call, if it awaits a reply. The table must exist.
pub(super) fn find_target(db: &Connection, workflow_key: i64, callee_id: &str) -> Result<Option<String>> {
    let sql = "SELECT (SELECT target FROM _quirelog_workflow_calls WHERE key = ?1 AND callee_id = ?2)";
    query_value(db, sql, (workflow_key, callee_id))
}

pub(super) fn has_calls(db: &Connection, workflow_key: i64) -> Result<bool> {
    let sql = "SELECT EXISTS (SELECT 1 FROM _quirelog_workflow_calls WHERE key = ?1)";
    Ok(has_table(db)? && query_value(db, sql, [workflow_key])?)
}

pub fn delete_all(db: &Connection, workflow_key: i64) -> Result<()> {
    if has_table(db)? {
        execute(db, "DELETE FROM _quirelog_workflow_calls WHERE key = ?1", [workflow_key])?;
    }
    Ok(())
}

/// Schedules the next check of a call from `session` to `target` that still waits.
pub fn postpone_check(step: &Step<'_>, call: &Call, session: &SessionId, target: &SessionId) -> Result<()> {
    let (db, now_ms) = (step.get_engine_connection(), step.now_ms());
    let age_ms = now_ms.saturating_sub(call.created_at_ms);
    let mut deadline_ms = call.deadline_ms;
    if deadline_ms.take_if(|deadline_ms| *deadline_ms <= now_ms).is_some() {
        let sql = "UPDATE _quirelog_workflow_calls SET deadline_ms = NULL WHERE key = ?1 AND callee_id = ?2 AND check_at_ms NOT NULL";
        if execute(db, sql, (call.workflow_key, &call.callee_id))? > 0 {
            let message = Message::Cancel { callee_id: call.callee_id.clone() };
            outbox::enqueue_message(step, &OutgoingMessage { target: target.clone(), message })?;
        }
    }
    if age_ms >= MIN_RESEND_AGE_MS && target != session {
        let caller = Caller::new(session.clone(), call.workflow_key, None);
        let message = Message::ResendReply {
            callee_id: call.callee_id.clone(),
            caller,
            call_created_at_ms: Some(call.created_at_ms),
        };
        outbox::enqueue_message(step, &OutgoingMessage { target: target.clone(), message })?;
    }
    let delay_ms = age_ms.clamp(MIN_CHECK_DELAY_MS, MAX_CHECK_DELAY_MS);
    let sql = "UPDATE _quirelog_workflow_calls SET check_at_ms = ?3 WHERE key = ?1 AND callee_id = ?2 AND check_at_ms NOT NULL";
    let check_at = Millis((now_ms + delay_ms).min(deadline_ms.unwrap_or(u64::MAX)));
    execute(db, sql, (call.workflow_key, &call.callee_id, check_at)).map(drop)
}

/// Makes every call due, and old enough to ask for its reply again. The table must exist.
pub(super) fn request_replies(db: &Connection, now_ms: u64) -> Result<()> {
    let sql = "UPDATE _quirelog_workflow_calls SET check_at_ms = ?1, created_at_ms = min(created_at_ms, ?2) \
        WHERE check_at_ms IS NOT NULL";
    execute(db, sql, (Millis(now_ms), Millis(now_ms.saturating_sub(MIN_RESEND_AGE_MS)))).map(drop)
}

/// The table must exist.
pub(super) fn find_next_check(db: &Connection) -> Result<Option<Millis>> {
    query_value(db, "SELECT min(check_at_ms) FROM _quirelog_workflow_calls", [])
}

pub(super) fn find_check_after(db: &Connection, time_ms: u64) -> Result<Option<Millis>> {
    query_value(db, "SELECT min(check_at_ms) FROM _quirelog_workflow_calls WHERE check_at_ms > ?1", [Millis(time_ms)])
}

pub(super) fn list_due_targets(db: &Connection, now_ms: u64, limit: u32) -> Result<Vec<String>> {
    if !has_table(db)? {
        return Ok(Vec::new());
    }
    let sql = "SELECT DISTINCT target FROM _quirelog_workflow_calls WHERE check_at_ms <= ?1 LIMIT ?2 + 0";
    query_page(db, sql, (Millis(now_ms), limit), |row| row.get(0))
}

pub fn list_due_calls(db: &Connection, target: &SessionId, now_ms: u64) -> Result<Vec<Call>> {
    if !has_table(db)? {
        return Ok(Vec::new());
    }
    let sql = "SELECT key, callee_id, binding, created_at_ms, \
        EXISTS (SELECT 1 FROM _quirelog_workflow_senders WHERE origin GLOB 'keys:*' AND sequence >= key) \
        FROM _quirelog_workflow_calls WHERE check_at_ms <= ?1 AND target = ?2 LIMIT ?3";
    let mut calls = query_page(db, sql, (Millis(now_ms), target.as_str(), MAX_CHECKED_CALL_COUNT), |row| {
        let (workflow_key, callee_id, Json(binding), Millis(created_at_ms), has_imported_workflow): (_, _, _, _, bool) =
            row.try_into()?;
        let needs_existence_check = now_ms.saturating_sub(created_at_ms) >= MIN_RESEND_AGE_MS;
        // `request_replies` has made every call of the export old.
        let may_precede_import = has_imported_workflow && needs_existence_check;
        Ok(Call {
            workflow_key,
            callee_id,
            binding,
            needs_existence_check,
            may_precede_import,
            created_at_ms,
            deadline_ms: None,
        })
    })?;
    if schema::read_version(db)?.has_added_columns {
        let sql = "SELECT deadline_ms FROM _quirelog_workflow_calls WHERE key = ?1 AND callee_id = ?2";
        for call in &mut calls {
            call.deadline_ms =
                query_value::<Option<Millis>>(db, sql, (call.workflow_key, &call.callee_id))?.map(|time| time.0);
        }
    }
    Ok(calls)
}
