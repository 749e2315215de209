//! Both ends of messaging: the sender's unacknowledged messages, and the receiver's position in each outbox.

use quirelog_format::{SessionId, get_generation_start};
use rusqlite::Connection;

use super::{Json, Millis, build_corruption_error, calls, execute, query_page, query_value};
use crate::error::Result;
use crate::session::Step;
use crate::workflow::message::{Message, MessageBatch, OutgoingMessage};

const MAX_BATCH_MESSAGE_COUNT: u32 = 128;

/// After a forced recovery of the shard, the sequence number skips those that receivers may have seen in the lost
/// history. The messages that survived keep theirs, so they are still recognized as duplicates.
pub fn enqueue_message(step: &Step<'_>, outgoing: &OutgoingMessage) -> Result<()> {
    let (db, min_sequence) = (step.engine(), get_generation_start(step.epoch().0) as i64);
    execute(db, "UPDATE _quirelog_workflow_state SET last_sequence = max(last_sequence, ?1) + 1", [min_sequence])?;
    let sql = "INSERT INTO _quirelog_workflow_outbox SELECT last_sequence, ?1, ?2, ?3 FROM _quirelog_workflow_state";
    execute(db, sql, (outgoing.target.as_str(), Millis(step.now_ms()), Json(&outgoing.message)))?;
    calls::track_call(step, &outgoing.target, &outgoing.message)
}

/// Stores the binding of message `sequence`, which was unresolved.
pub fn update_binding(step: &Step<'_>, sequence: i64, message: &Message) -> Result<()> {
    let sql = "UPDATE _quirelog_workflow_outbox SET message = ?2 WHERE sequence = ?1";
    execute(step.engine(), sql, (sequence, Json(message)))?;
    calls::update_binding(step, message)
}

/// At most `limit` sessions: those with a message to send, then those with a call that is due for a check.
pub fn list_targets(db: &Connection, now_ms: u64, limit: u32) -> Result<Vec<SessionId>> {
    let sql = "SELECT DISTINCT target FROM _quirelog_workflow_outbox LIMIT ?1";
    let mut targets = query_page(db, sql, [limit], |row| row.get::<_, String>(0))?;
    targets.extend(calls::list_due_targets(db, now_ms, limit - targets.len() as u32)?);
    targets.iter().map(|target| SessionId::new(target).map_err(build_corruption_error)).collect()
}

pub fn read_batch(db: &Connection, target: &SessionId) -> Result<MessageBatch> {
    let sql = "SELECT sequence, message FROM _quirelog_workflow_outbox WHERE target = ?1 ORDER BY sequence LIMIT ?2";
    let parameters = (target.as_str(), MAX_BATCH_MESSAGE_COUNT);
    let messages = query_page(db, sql, parameters, |row| Ok((row.get(0)?, row.get::<_, Json<_>>(1)?.0)))?;
    Ok(MessageBatch { origin: query_value(db, "SELECT origin FROM _quirelog_workflow_state", [])?, messages })
}

pub fn delete_messages(db: &Connection, target: &SessionId, last_sequence: i64) -> Result<()> {
    let sql = "DELETE FROM _quirelog_workflow_outbox WHERE target = ?1 AND sequence <= ?2";
    execute(db, sql, (target.as_str(), last_sequence)).map(drop)
}

/// Records that message `sequence` of the outbox `origin` has arrived. Returns false if it is a duplicate.
pub fn accept_sequence(db: &Connection, origin: &str, sequence: i64) -> Result<bool> {
    let sql = "INSERT INTO _quirelog_workflow_senders VALUES (?1, ?2) \
        ON CONFLICT DO UPDATE SET sequence = ?2 WHERE sequence < ?2";
    Ok(execute(db, sql, (origin, sequence))? > 0)
}
