//! Moves messages from one session's outbox into another's tables, exactly once and in order.
//!
//! A batch always starts at the oldest unacknowledged message for its target and holds only durable messages. So
//! every batch that any owner, current or fenced, can send continues a prefix of one sequence, and the receiver needs
//! only the highest sequence number of each outbox to drop duplicates. A delete of the receiver loses that number,
//! so each message also has a `Binding`, which keeps it from any later incarnation.

use std::sync::Arc;

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::{Gated, Session, Step};
use quirelog_format::SessionId;
use rusqlite::Connection;

use super::binding::{build_deleted_target_error, fetch_binding, get_own_binding};
use super::retry::{CalleePlans, retry_callee};
use super::{Runtime, Task, WakeGuard, WorkflowSession, wake_task};
use crate::entry::Outcome;
use crate::message::{Binding, Message, MessageBatch, Redelivery, format_reply_inbox_name};
use crate::requests::find_workflow;
use crate::tables::calls::{self, Call};
use crate::tables::lifecycle::{self, MESSAGE_START_HASH, NewWorkflow};
use crate::tables::lost_steps::{self, RestoreMark};
use crate::tables::{self, deadlines, holds, inbox, outbox, signals, undone};
use crate::time::convert_to_ms;
use crate::{Status, events};

const PRUNED_REPEAT_REASON: &str = "the session that sent this workflow was restored, and may have sent it before, so it may have \
    run and been pruned after --retention; cancel it by force if it has run, or resume it to run it now";

/// The workflows whose status a batch has changed without their executors.
#[derive(Default)]
struct StatusChanges {
    /// The key and the id of each.
    ended_callees: Vec<(i64, String)>,
    paused_ids: Vec<String>,
}

pub async fn deliver_messages(runtime: &Arc<Runtime>, session: &Arc<Session>, target: &SessionId) -> Result<()> {
    Box::pin(session.require_checked_structure()).await?;
    loop {
        let read = session.read(|step| {
            let db = step.get_engine_connection();
            if step.summary().is_held() || holds::has_unreleased_messages(db)? {
                return Ok::<_, Error>(None);
            }
            let due_calls = calls::list_due_calls(db, target, step.now_ms())?;
            let mut batch = outbox::read_batch(db, target)?;
            lost_steps::mark_batch(step, &mut batch, convert_to_ms(runtime.engine.config.limits.retention))?;
            Ok(Some((batch, due_calls)))
        });
        let (work, gate) = session.run_workflow_transaction(read).await?.split();
        let Some((batch, due_calls)) = work? else { return Box::pin(hold_unreleased_messages(session)).await };
        if !due_calls.is_empty() {
            check_calls(runtime, session, target, &due_calls, &batch).await?;
        } else if batch.messages.iter().any(|(_, message)| message.is_unresolved()) {
            resolve_bindings(runtime, session, target, batch).await?;
        } else if let Some(&(last_sequence, _)) = batch.messages.last() {
            gate.wait().await?;
            let batch = MessageBatch { sender_history: Some(runtime.engine.get_history(session)), ..batch };
            send_batch(runtime, session.id(), target, &batch).await?;
            write_tables(session, |step| outbox::delete_messages(step.get_engine_connection(), target, last_sequence))
                .await?;
            metrics::counter!("quirelog_workflow_messages_total").increment(batch.messages.len() as u64);
        } else {
            return Ok(());
        }
    }
}

/// Holds a session that an earlier release imported, if messages of its export have not been delivered yet.
async fn hold_unreleased_messages(session: &Session) -> Result<()> {
    let write = session.write(|step| {
        step.remove_size_limit();
        let needs_hold = !step.summary().is_held() && holds::has_unreleased_messages(step.get_engine_connection())?;
        if needs_hold { holds::hold_workflows(step) } else { Ok(()) }
    });
    session.run_workflow_transaction(write).await?.into_ungated()
}

/// A restore that has the receipt must have the message, and one that has the acknowledgement must have the receipt.
async fn send_batch(runtime: &Runtime, sender: &SessionId, target: &SessionId, batch: &MessageBatch) -> Result<()> {
    quirelog_faults::reach("outbox.before_send");
    let peer = runtime.get_peer()?;
    runtime.engine.order_commits(sender, target).await?;
    peer.send_messages(target, batch).await?;
    runtime.engine.order_commits(target, sender).await?;
    quirelog_faults::reach("outbox.before_acknowledge");
    Ok(())
}

/// Commits the sender's bookkeeping, without waiting for durability.
async fn write_tables<T: Send>(session: &Session, body: impl Fn(&Step<'_>) -> Result<T> + Sync) -> Result<T> {
    let write = session.write(|step| {
        step.remove_size_limit();
        let value = body(step)?;
        tables::update_summary(step).map(|()| value)
    });
    session.run_workflow_transaction(write).await?.into_ungated()
}

async fn resolve_bindings(runtime: &Runtime, session: &Session, target: &SessionId, batch: MessageBatch) -> Result<()> {
    let binding = fetch_binding(&runtime.engine, session, target).await?;
    let mut messages = batch.messages;
    messages.retain(|(_, message)| message.is_unresolved());
    messages.iter_mut().for_each(|(_, message)| message.resolve_binding(binding));
    let update = |step: &Step<'_>| {
        messages.iter().try_for_each(|(sequence, message)| outbox::update_binding(step, *sequence, message))
    };
    write_tables(session, update).await
}

/// Fails the calls whose incarnation of `target` is gone, and postpones the next check of the others. `batch` has
/// the oldest messages that `target` has not acknowledged.
async fn check_calls(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    target: &SessionId,
    calls: &[Call],
    batch: &MessageBatch,
) -> Result<()> {
    let is_delivered = batch.messages.is_empty();
    // A start creates `target`, so the messages behind it find a session.
    let has_start = batch.messages.iter().any(|(_, message)| message.get_binding().is_some());
    // A forced recovery that loses the creation of `target` leaves no tombstone.
    let checks_existence = !has_start && calls.iter().any(|call| call.needs_existence_check);
    let is_absent = checks_existence && !runtime.engine.fetch_existence(target).await?;
    let current = fetch_binding(&runtime.engine, session, target).await?;
    let check = write_tables(session, |step| {
        let (db, now_ms) = (step.get_engine_connection(), step.now_ms());
        let mut tasks = Vec::new();
        for call in calls {
            let is_deleted = match call.may_precede_import {
                true => current == Binding::Deleted,
                false => !call.binding.is_current(current),
            };
            let error = match call.binding {
                Binding::Deleted => build_deleted_target_error(target),
                // The record of whether it ran was deleted with the target.
                Binding::After(_) if is_deleted => {
                    crate::Error::outcome_unknown(format!("session {:?} was deleted", target.as_str()))
                }
                _ if is_absent && is_delivered && call.needs_existence_check => {
                    crate::Error::outcome_unknown(format!("session {:?} no longer exists", target.as_str()))
                }
                _ => {
                    calls::postpone_check(step, call, session.id(), target)?;
                    continue;
                }
            };
            if calls::delete_call(db, call.workflow_key, &call.callee_id, None)? {
                tasks.extend(store_reply(db, call.workflow_key, &call.callee_id, &Err(error), now_ms)?);
            }
        }
        Ok(tasks)
    });
    check.await?.into_iter().for_each(|task| wake_task(runtime, session, task));
    Ok(())
}

/// Returns once the batch is durable in `target`. It drops the messages that are bound to another incarnation.
pub async fn receive_messages(runtime: &Arc<Runtime>, target: &SessionId, batch: &MessageBatch) -> Result<()> {
    // An open creates only a placeholder. It takes the write below to create the session.
    let session = runtime.engine.open_session(target, true).await?;
    if !session.exists() {
        // The sender's binding may reflect a creation whose reply has not arrived here. A view waits for that reply.
        session.confirm().await?.into_ungated();
    }
    match (runtime.engine.awaits_settlement(&session).await?, batch.redelivery) {
        (true, None) => {
            let detail = format!("the shard of session {:?} was restored, and awaits its release", target.as_str());
            return Err(Error::unavailable(detail));
        }
        // A late copy must not hold the session again.
        (false, Some(_)) => return session.confirm().await?.wait().await.map(drop),
        (true, Some(_)) | (false, None) => {}
    }
    let current = get_own_binding(&session);
    let is_for_session = |binding: Binding| binding.is_current(current);
    let (messages, dropped_messages): (Vec<_>, Vec<_>) =
        batch.messages.iter().partition(|(_, message)| message.get_binding().is_none_or(is_for_session));
    if !dropped_messages.is_empty() {
        tracing::warn!(session = %target, count = dropped_messages.len(), "dropping messages for a deleted session");
        metrics::counter!("quirelog_workflow_dropped_messages_total").increment(dropped_messages.len() as u64);
    }
    let has_start = messages.iter().any(|(_, message)| message.get_binding().is_some());
    // An absent session must stay absent, since its export may be imported later.
    let must_reply =
        session.exists() && messages.iter().any(|(_, message)| matches!(message, Message::ResendReply { .. }));
    let retried_ids: Vec<_> = (messages.iter())
        .filter_map(|(_, message)| if let Message::Retry { callee_id, .. } = message { Some(callee_id) } else { None })
        .collect();
    let retry_guard = if retried_ids.is_empty() { None } else { Some(session.workflows().retry_lock.lock().await) };
    let plans = runtime.plan_callee_retries(&session, retried_ids).await?;
    let must_hold = session.exists() && batch.redelivery.is_some_and(|redelivery| redelivery.needs_hold);
    let needs_tables = has_start || must_reply || must_hold;
    // A step has one row in the session's journal, and a signal needs it.
    let mut parts = messages.split_inclusive(|(_, message)| matches!(message, Message::Signal(_)));
    let last_part = parts.next_back().unwrap_or_default();
    for part in parts {
        // The last gate covers the earlier steps.
        apply_messages(runtime, &session, batch, part, &plans, needs_tables).await?.into_ungated();
    }
    let gate = apply_messages(runtime, &session, batch, last_part, &plans, needs_tables).await?;
    drop(retry_guard);
    gate.wait().await
}

/// Applies those of `messages`, a part of `batch`, that are no duplicates, in one step.
async fn apply_messages(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    batch: &MessageBatch,
    messages: &[&(i64, Message)],
    plans: &CalleePlans,
    needs_tables: bool,
) -> Result<Gated<()>> {
    let (target, retention_ms) = (session.id(), convert_to_ms(runtime.engine.config.limits.retention));
    let mut wake_guard = WakeGuard::new(session);
    let write = session.write(|step| {
        batch.sender_history.map_or(Ok(()), |history| runtime.engine.check_history(history))?;
        // Every message is work that the cluster has accepted, and a refused one would block the replies behind it.
        step.remove_size_limit();
        let db = step.get_engine_connection();
        let (mut tasks, mut accepted_messages, mut changes) = (Vec::new(), Vec::new(), StatusChanges::default());
        if needs_tables || tables::has_tables(db)? {
            tables::ensure_tables(db, target)?;
            for (sequence, message) in messages {
                if outbox::accept_sequence(step.get_engine_connection(), &batch.origin, *sequence)? {
                    // A cancellation must see the mark of its callee, which the same batch may have started.
                    apply_redelivery(step, batch)?;
                    tasks.extend(apply_message(step, batch, message, plans, retention_ms, &mut changes)?);
                    accepted_messages.push(message);
                }
            }
            if accepted_messages.iter().any(|message| matches!(message, Message::Start { .. })) {
                signals::record_complete_rows(step, runtime.engine.get_cluster_version())?;
            }
            apply_redelivery(step, batch)?;
            undone::record_lost_starts(step, &batch.lost_starts, retention_ms)?;
            tables::update_summary(step)?;
        }
        wake_guard.tasks = tasks;
        Ok::<_, Error>((accepted_messages, changes))
    });
    let (result, gate) = write.await?.split();
    let (accepted_messages, changes) = result?;
    for message in accepted_messages {
        if let Message::Start { workflow_id, name, .. } = message {
            events::report_start(target, workflow_id, name);
        }
    }
    for id in changes.paused_ids {
        events::report_pause(target, &id, PRUNED_REPEAT_REASON);
    }
    for (key, id) in changes.ended_callees {
        events::report_finish(target, &id, Some(&crate::Error::cancelled()));
        session.workflows().notify_watchers(key);
    }
    wake_guard.wake_tasks(runtime);
    Ok(gate)
}

fn apply_redelivery(step: &mut Step<'_>, batch: &MessageBatch) -> Result<()> {
    let Some(Redelivery { needs_hold }) = batch.redelivery else { return Ok(()) };
    lost_steps::mark_session(step)?;
    if needs_hold && !step.summary().is_held() { holds::hold_workflows(step) } else { Ok(()) }
}

fn apply_message(
    step: &mut Step<'_>,
    batch: &MessageBatch,
    message: &Message,
    plans: &CalleePlans,
    retention_ms: u64,
    changes: &mut StatusChanges,
) -> Result<Vec<Task>> {
    let (db, now_ms) = (step.get_engine_connection(), step.now_ms());
    let task = match message {
        Message::Start { workflow_id: id, name, input, caller, earlier_copies, parent, lost_history, .. } => {
            let may_have_run = outbox::may_have_received(db, earlier_copies.as_ref())?;
            // The caller of a pruned workflow gets an unknown outcome.
            let (row, sender) = (lifecycle::find_by_id(db, id)?, batch.first_origin.as_ref().unwrap_or(&batch.origin));
            if row.is_some() || (may_have_run && caller.is_some()) {
                tracing::info!(workflow_id = id, "a restored sender repeats a message");
                let task = caller.as_ref().map(|caller| lifecycle::resend_reply(step, id, caller, None)).transpose()?;
                let execution = row.map(|row| undone::start_awaiting_child(step, &row, sender)).transpose()?;
                return Ok(Vec::from_iter([task, execution].into_iter().flatten().flatten()));
            }
            let (sender, caller) = (Some(sender.as_str()), caller.as_ref());
            let workflow = NewWorkflow {
                id,
                name,
                input,
                start_hash: MESSAGE_START_HASH,
                start_key_hash: None,
                sender,
                caller,
                token_name: None,
                parent: parent.as_ref(),
            };
            let task = if may_have_run {
                lifecycle::insert_paused_workflow(step, &workflow, PRUNED_REPEAT_REASON)?;
                changes.paused_ids.push(id.clone());
                None
            } else {
                lifecycle::insert_workflow(step, &workflow)?
            };
            if let Some(history) = *lost_history {
                RestoreMark::inherit(step, history).write_row(db, find_workflow(db, id)?.key)?;
            }
            Ok(task)
        }
        Message::Reply { workflow_key, callee_id, outcome, is_tracked, call_created_at_ms, .. } => {
            let is_awaited = !is_tracked || calls::delete_call(db, *workflow_key, callee_id, *call_created_at_ms)?;
            if is_awaited { store_reply(db, *workflow_key, callee_id, outcome, now_ms) } else { Ok(None) }
        }
        Message::ResendReply { callee_id, caller, call_created_at_ms } => {
            match signals::is_accepted(step, callee_id)? {
                true => {
                    let receipt = Ok("null".into());
                    lifecycle::enqueue_reply(step, caller.clone(), callee_id.clone(), &receipt, *call_created_at_ms)
                        .map(Some)
                }
                false => lifecycle::resend_reply(step, callee_id, caller, *call_created_at_ms),
            }
        }
        Message::Retry { callee_id, caller, .. } => return retry_callee(step, callee_id, caller, plans),
        Message::Signal(signal) => return signals::receive_signal(step, signal),
        Message::Cancel { callee_id } => {
            return deadlines::cancel_callee(step, callee_id, retention_ms, &mut changes.ended_callees);
        }
    };
    task.map(Vec::from_iter)
}

fn store_reply(db: &Connection, key: i64, callee_id: &str, outcome: &Outcome, now_ms: u64) -> Result<Option<Task>> {
    // A failed caller may be retried.
    let caller =
        lifecycle::find_by_key(db, key)?.filter(|row| !row.status.is_finished() || row.status == Status::Failed);
    let Some(caller) = caller else { return Ok(None) };
    inbox::insert_row(db, key, &format_reply_inbox_name(callee_id), outcome, now_ms)?;
    caller.wake(db, now_ms)
}
