//! Moves messages from one session's outbox into another's tables, exactly once and in order.
//!
//! A batch always starts at the oldest unacknowledged message for its target and holds only durable messages. So
//! every batch that any owner, current or fenced, can send continues a prefix of one sequence, and the receiver needs
//! only the highest sequence number of each outbox to drop duplicates.

use std::sync::Arc;

use http::Method;
use quirelog_format::SessionId;
use rusqlite::Connection;

use super::{Task, wake_task};
use crate::engine::Engine;
use crate::error::{Error, ErrorCode, Result};
use crate::http::SessionRequest;
use crate::session::Session;
use crate::workflow::message::{Message, MessageBatch, format_reply_inbox_name};
use crate::workflow::tables::lifecycle::{self, NewWorkflow};
use crate::workflow::tables::{self, inbox, outbox};

/// The internal route, under the receiving session.
const MESSAGES_SEGMENT: &str = "workflow-messages";

pub async fn deliver_messages(engine: &Arc<Engine>, session: &Arc<Session>, target: &SessionId) -> Result<()> {
    loop {
        let read = session.read(|step| outbox::read_batch(step.engine(), target));
        let (batch, gate) = session.workflows.run_transaction(read).await?.split();
        let batch = batch?;
        let Some(&(last_sequence, _)) = batch.messages.last() else { return Ok(()) };
        gate.wait().await?;
        quirelog_faults::reach("outbox.before_send");

        let body = serde_json::to_vec(&batch).expect("messages serialize to JSON");
        let key = format!("{}-{last_sequence}", batch.origin);
        engine
            .call_session(&SessionRequest::new(target.clone(), Method::POST, &[MESSAGES_SEGMENT], key, body.into())?)
            .await?;
        quirelog_faults::reach("outbox.before_acknowledge");

        let acknowledgement = session.write(|step| {
            outbox::delete_messages(step.engine(), target, last_sequence)?;
            tables::update_summary(step)
        });
        session.workflows.run_transaction(acknowledgement).await?.into_ungated()?;
        metrics::counter!("quirelog_workflow_messages_total").increment(batch.messages.len() as u64);
    }
}

/// Returns once the batch is durable in `target`.
pub async fn receive_messages(engine: &Arc<Engine>, target: &SessionId, batch: &MessageBatch) -> Result<()> {
    // A late reply must not bring a deleted caller's session back.
    let has_start = batch.messages.iter().any(|(_, message)| matches!(message, Message::Start { .. }));
    let session = match engine.open_session(target, has_start).await {
        Err(error) if error.code == ErrorCode::NotFound && !has_start => return Ok(()),
        result => result?,
    };
    let write = session.write(|step| {
        let (db, now_ms) = (step.engine(), step.now_ms());
        let mut tasks = Vec::new();
        if has_start || tables::has_tables(db)? {
            tables::ensure_tables(db)?;
            for (sequence, message) in &batch.messages {
                if outbox::accept_sequence(db, &batch.origin, *sequence)? {
                    tasks.extend(apply_message(db, &batch.origin, message, now_ms)?);
                }
            }
            tables::update_summary(step)?;
        }
        Ok::<_, Error>(tasks)
    });
    let (tasks, gate) = write.await?.split();
    tasks?.into_iter().for_each(|task| wake_task(engine, &session, task));
    gate.wait().await
}

fn apply_message(db: &Connection, origin: &str, message: &Message, now_ms: u64) -> Result<Option<Task>> {
    match message {
        Message::Start { workflow_id: id, name, input, caller } => {
            if lifecycle::find_by_id(db, id)?.is_some() {
                // Only a client that copied the random id from the sender's journal can have taken it. An error here
                // would block every later message from that sender.
                tracing::warn!(workflow_id = id, "a message starts a workflow whose id is in use");
                return Ok(None);
            }
            let (sender, caller) = (Some(origin), caller.as_ref());
            lifecycle::insert_workflow(db, &NewWorkflow { id, name, input, start_hash: 0, sender, caller }, now_ms)
        }
        Message::Reply { workflow_key, callee_id, outcome } => {
            // In a re-created session the key may be another workflow's, which never asks for this random id.
            let caller = lifecycle::find_by_key(db, *workflow_key)?.filter(|row| !row.status.is_finished());
            let Some(caller) = caller else { return Ok(None) };
            inbox::insert_row(db, caller.key, &format_reply_inbox_name(callee_id), outcome)?;
            caller.wake(db, now_ms)
        }
    }
}
