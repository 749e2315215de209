//! The hold of a session: until its release, none of its workflows runs and no message leaves it. Requests and incoming
//! messages are still recorded. See journal/held-imports.md.
//!
//! The flag is part of the session's `WorkflowSummary`, so the shard lists held sessions and never wakes them.

use std::collections::BTreeMap;

use quirelog_engine::error::Result;
use quirelog_engine::session::Step;
use quirelog_format::{SessionId, SessionUid, WorkflowSummary};
use quirelog_protocol::shard::ShardSequence;
use rusqlite::Connection;

use super::{Json, execute, lifecycle, lost_steps, query_value, schema, update_summary};
use crate::message::{Binding, Message};

/// What a session will send to one target, or awaits from it.
#[derive(Default)]
pub struct PendingWork {
    pub message_count: u64,
    pub call_count: u64,
    /// Whether a message would start, retry or signal a workflow. Any other has no effect on a successor of the target.
    pub has_bound_message: bool,
}

/// The workflow tables must exist.
pub fn hold_workflows(step: &mut Step<'_>) -> Result<()> {
    replace_wake_time(step, Some(WorkflowSummary::HELD_WAKE_AT_MS))
}

/// Ends the hold. The row `released:` among the senders has the outbox's last sequence number at that time.
pub fn release_workflows(step: &mut Step<'_>) -> Result<()> {
    let sql = "REPLACE INTO _quirelog_workflow_senders SELECT 'released:', last_sequence FROM _quirelog_workflow_state";
    execute(step.get_engine_connection(), sql, [])?;
    lost_steps::record_release(step)?;
    replace_wake_time(step, None)
}

fn replace_wake_time(step: &mut Step<'_>, wake_at_ms: Option<u64>) -> Result<()> {
    // A summary is committed only with a change of the database.
    lifecycle::allocate_key(step.get_engine_connection())?;
    step.set_summary(WorkflowSummary { wake_at_ms, ..step.summary() });
    update_summary(step)
}

/// Whether the outbox has an imported message that no release has covered, as after an import by release 0.2.0 or 0.3.0.
pub fn has_unreleased_messages(db: &Connection) -> Result<bool> {
    let sql = "SELECT EXISTS (SELECT 1 FROM _quirelog_workflow_outbox \
        WHERE sequence > coalesce((SELECT sequence FROM _quirelog_workflow_senders WHERE origin = 'released:'), -1) \
            AND sequence <= (SELECT max(sequence) FROM _quirelog_workflow_senders WHERE origin GLOB 'own:*'))";
    query_value(db, sql, [])
}

/// The number of workflows that a release lets run.
pub fn count_active_workflows(db: &Connection) -> Result<u64> {
    let sql =
        "SELECT count(*) FROM _quirelog_workflows WHERE status != 'completed' AND status IN ('running', 'waiting')";
    query_value(db, sql, []).map(i64::cast_unsigned)
}

/// Omits the messages and calls whose target was deleted before their step, since they never run.
pub fn list_pending_work(db: &Connection) -> Result<BTreeMap<SessionId, PendingWork>> {
    let mut work_by_target = BTreeMap::<SessionId, PendingWork>::new();
    let mut statement = db.prepare("SELECT json_quote(target), message FROM _quirelog_workflow_outbox")?;
    for row in statement.query_map([], |row| <(Json<SessionId>, Json<Message>)>::try_from(row))? {
        let (Json(target), Json(message)) = row?;
        if message.get_binding() != Some(Binding::Deleted) {
            let work = work_by_target.entry(target).or_default();
            work.message_count += 1;
            work.has_bound_message |= message.get_binding().is_some();
        }
    }
    if schema::read_version(db)?.has_calls_table {
        let mut statement =
            db.prepare("SELECT json_quote(target) FROM _quirelog_workflow_calls WHERE binding != ?1")?;
        for target in statement.query_map([Json(Binding::Deleted)], |row| row.get::<_, Json<SessionId>>(0))? {
            work_by_target.entry(target?.0).or_default().call_count += 1;
        }
    }
    Ok(work_by_target)
}

/// Binds the messages and calls that `list_pending_work` counts for `target` to another incarnation.
pub fn rebind_pending_work(db: &Connection, target: &SessionId, binding: Binding) -> Result<()> {
    let (target, binding, deleted) = (target.as_str(), Json(binding), Json(Binding::Deleted));
    let sql = "UPDATE _quirelog_workflow_outbox SET message = json_set(message, ?4 || '.binding', json(?2)) \
        WHERE target = ?1 AND message -> ?4 IS NOT NULL AND message -> (?4 || '.binding') IS NOT ?3";
    for path in ["$.start", "$.retry", "$.signal"] {
        execute(db, sql, (target, &binding, &deleted, path))?;
    }
    if schema::read_version(db)?.has_calls_table {
        let sql = "UPDATE _quirelog_workflow_calls SET binding = ?2 WHERE target = ?1 AND binding != ?3";
        execute(db, sql, (target, binding, deleted))?;
    }
    Ok(())
}

/// Whether the session has a workflow or a message. The workflow tables must exist.
pub fn has_work(db: &Connection) -> Result<bool> {
    query_value(
        db,
        "SELECT EXISTS (SELECT 1 FROM _quirelog_workflows) OR EXISTS (SELECT 1 FROM _quirelog_workflow_outbox)",
        [],
    )
}

/// The row `restore:` among the senders has a sequence that the shard allocated during the session's last restore.
pub fn record_restore_sequence(db: &Connection, sequence: ShardSequence) -> Result<()> {
    execute(db, "REPLACE INTO _quirelog_workflow_senders VALUES ('restore:', ?1)", [sequence.0 as i64]).map(drop)
}

/// Records that `db` continues the incarnation `uid`, and all that `replaced` continues. Each is a row `incarnation:` among the
/// senders. A restore of a deleted session begins a new incarnation, whose journal and keys follow those of the deleted one.
pub fn record_incarnations(db: &Connection, replaced: &Connection, uid: SessionUid) -> Result<()> {
    let mut origins = vec![format_incarnation_origin(uid)];
    if super::has_tables(replaced)? {
        let sql = "SELECT origin FROM _quirelog_workflow_senders WHERE origin GLOB 'incarnation:*'";
        for origin in replaced.prepare(sql)?.query_map([], |row| row.get(0))? {
            origins.push(origin?);
        }
    }
    let sql = "REPLACE INTO _quirelog_workflow_senders VALUES (?1, 0)";
    origins.iter().try_for_each(|origin| execute(db, sql, [origin]).map(drop))
}

pub fn continues_incarnation(db: &Connection, uid: SessionUid) -> Result<bool> {
    let sql = "SELECT EXISTS (SELECT 1 FROM _quirelog_workflow_senders WHERE origin = ?1)";
    Ok(super::has_tables(db)? && query_value(db, sql, [format_incarnation_origin(uid)])?)
}

fn format_incarnation_origin(uid: SessionUid) -> String {
    format!("incarnation:{}", uid.0)
}

pub fn find_restore_sequence(db: &Connection) -> Result<Option<ShardSequence>> {
    if !super::has_tables(db)? {
        return Ok(None);
    }
    let sql = "SELECT (SELECT sequence FROM _quirelog_workflow_senders WHERE origin = 'restore:')";
    Ok(query_value::<Option<i64>>(db, sql, [])?.map(|sequence| ShardSequence(sequence as u64)))
}
