//! What one state of a session shows of its messages, for the restore of a shard. Each query accepts a database without the
//! workflow tables.

use std::collections::BTreeMap;

use quirelog_engine::error::{ErrorCode, Result};
use quirelog_format::SessionId;
use rusqlite::{Connection, OptionalExtension};

use super::{Json, build_corruption_error, has_tables, lifecycle, lineage, outbox, query_value, signals};
use crate::message::{Message, MessageBatch};
use crate::shard_restore::SignalReceipt;
use crate::{InboxMessage, StartedWorkflow};

/// Sequence numbers, by the origin of an outbox.
pub type Positions = BTreeMap<String, i64>;

#[derive(Clone, Default)]
pub struct Traffic {
    /// The origin of the session's next message.
    pub origin: Option<String>,
    /// The last message that the session has enqueued under each of its origins.
    pub sent: Positions,
    /// The last message that it has received from each origin.
    pub received: Positions,
    pub has_outbox_rows: bool,
}

fn query_positions(db: &Connection, sql: &str) -> Result<Positions> {
    Ok(db.prepare_cached(sql)?.query_map([], |row| row.try_into())?.collect::<rusqlite::Result<_>>()?)
}

pub fn read_traffic(db: &Connection) -> Result<Traffic> {
    if !has_tables(db)? {
        return Ok(Traffic::default());
    }
    let sent_sql = "SELECT substr(origin, 5), sequence FROM _quirelog_workflow_senders WHERE origin GLOB 'own:*' \
        UNION ALL SELECT origin, last_sequence FROM _quirelog_workflow_state";
    let received_sql = "SELECT origin, sequence FROM _quirelog_workflow_senders WHERE origin NOT GLOB '*:*'";
    Ok(Traffic {
        origin: query_value(db, "SELECT origin FROM _quirelog_workflow_state", [])?,
        sent: query_positions(db, sent_sql)?,
        received: query_positions(db, received_sql)?,
        has_outbox_rows: query_value(db, "SELECT EXISTS (SELECT 1 FROM _quirelog_workflow_outbox)", [])?,
    })
}

/// Returns the next batch for each target that `is_included`. Every batch that has left the session is that of some state.
pub fn list_next_batches(
    db: &Connection,
    is_included: impl Fn(&SessionId) -> bool,
) -> Result<Vec<(SessionId, MessageBatch)>> {
    let mut batches = Vec::new();
    if has_tables(db)? {
        let mut statement = db.prepare_cached("SELECT DISTINCT target FROM _quirelog_workflow_outbox")?;
        for target in statement.query_map([], |row| row.get::<_, String>(0))? {
            let target = SessionId::new(&target?).map_err(build_corruption_error)?;
            if is_included(&target) {
                match outbox::read_batch(db, &target) {
                    // No batch with that row has left the session.
                    Err(error) if error.code == ErrorCode::InvalidDatabase => {}
                    batch => batches.push((target, add_signal_times(db, batch?)?)),
                }
            }
        }
    }
    Ok(batches)
}

fn add_signal_times(db: &Connection, mut batch: MessageBatch) -> Result<MessageBatch> {
    for (sequence, message) in &mut batch.messages {
        if let Message::Signal(signal) = message {
            signal.sent_at_ms = Some(outbox::read_creation_time_ms(db, *sequence)?);
        }
    }
    Ok(batch)
}

/// The sequence number of the last message from `origin`, or 0.
pub fn read_position(db: &Connection, origin: &str) -> Result<i64> {
    let sql = "SELECT coalesce((SELECT sequence FROM _quirelog_workflow_senders WHERE origin = ?1), 0)";
    if has_tables(db)? { query_value(db, sql, [origin]) } else { Ok(0) }
}

/// The next step's workflows and inbox rows get higher keys than these.
#[derive(Clone, Copy, Default)]
pub struct LastKeys {
    workflow: i64,
    pub inbox: i64,
}

pub fn read_last_keys(db: &Connection) -> Result<LastKeys> {
    if !has_tables(db)? {
        return Ok(LastKeys::default());
    }
    Ok(LastKeys {
        workflow: query_value(db, "SELECT last_key FROM _quirelog_workflow_state", [])?,
        inbox: query_value(db, "SELECT coalesce(max(sequence), 0) FROM _quirelog_workflow_inbox", [])?,
    })
}

/// The tables must exist. The caller sets `is_parent_restored`.
pub fn list_workflows_after(db: &Connection, keys: LastKeys) -> Result<Vec<StartedWorkflow>> {
    let sql = "SELECT key, id, name, input FROM _quirelog_workflows JOIN _quirelog_workflow_inputs USING (key) \
        WHERE key > ?1 AND id NOT NULL ORDER BY key";
    let mut workflows = Vec::new();
    for row in db.prepare_cached(sql)?.query_map([keys.workflow], |row| row.try_into())? {
        let (key, id, name, input) = row?;
        let (_, parent) = lineage::read_start(db, key)?;
        let caller_key = lifecycle::find_caller(db, key)?.map(|caller| caller.workflow_key);
        workflows.push(StartedWorkflow { id, name, input, parent, is_parent_restored: None, caller_key });
    }
    Ok(workflows)
}

/// The signal of a workflow that the step at `lsn` has accepted. A redelivery gives it a past sequence number, which can be below
/// `LastKeys::inbox`, but it is the last signal of its receiver.
fn find_accepted_signal(db: &Connection, lsn: u64) -> Result<Option<InboxMessage>> {
    let Some(hash) = signals::find_accepted_hash(db, lsn)? else { return Ok(None) };
    let sql = "SELECT id, inbox.name, inbox.output, max(sequence) \
        FROM _quirelog_workflow_inbox AS inbox JOIN _quirelog_workflows USING (key) \
        WHERE id NOT NULL AND inbox.name GLOB 'signal:*' GROUP BY key";
    for row in db.prepare_cached(sql)?.query_map([], |row| <(String, String, String, i64)>::try_from(row))? {
        let (workflow_id, name, value, _) = row?;
        if signals::hash_contents(&workflow_id, &name["signal:".len()..], &value) == hash {
            let (sent_by, is_sender_restored, receipt) = (None, None, None);
            return Ok(Some(InboxMessage {
                workflow_id,
                name,
                value,
                is_error: false,
                sent_by,
                is_sender_restored,
                receipt,
            }));
        }
    }
    Ok(None)
}

/// The rows that the step at `lsn` has added to the state of `keys`. The tables must exist.
pub fn list_inbox_messages_after(db: &Connection, keys: LastKeys, lsn: u64) -> Result<Vec<InboxMessage>> {
    let sql = "SELECT id, inbox.name, coalesce(inbox.error, inbox.output), inbox.error NOT NULL \
        FROM _quirelog_workflow_inbox AS inbox JOIN _quirelog_workflows USING (key) \
        WHERE sequence > ?1 AND id NOT NULL AND (inbox.name GLOB 'reply:*' OR inbox.name GLOB 'signal:*') ORDER BY sequence";
    let mut statement = db.prepare_cached(sql)?;
    let messages = statement.query_map([keys.inbox], |row| {
        let (workflow_id, name, value, is_error) = row.try_into()?;
        Ok(InboxMessage { workflow_id, name, value, is_error, sent_by: None, is_sender_restored: None, receipt: None })
    })?;
    let mut messages = messages.collect::<rusqlite::Result<Vec<_>>>()?;
    if !messages.iter().any(|message| message.name.starts_with("signal:")) {
        messages.extend(find_accepted_signal(db, lsn)?);
    }
    // A signal is the last message of its step, so its receipt is the last one that the step has enqueued.
    if let Some(signal) = messages.last_mut().filter(|message| message.name.starts_with("signal:")) {
        let sql = "SELECT target, message FROM _quirelog_workflow_outbox ORDER BY sequence DESC LIMIT 1";
        if let Some((session, Json(Message::Reply { workflow_key, callee_id, workflow_id, .. }))) =
            db.prepare_cached(sql)?.query_row([], |row| row.try_into()).optional()?
        {
            signal.sent_by = workflow_id;
            signal.receipt = Some(SignalReceipt { signal_id: callee_id, session, workflow_key });
        }
    }
    Ok(messages)
}

pub fn find_workflow_id(db: &Connection, key: i64) -> Result<Option<String>> {
    let sql = "SELECT (SELECT id FROM _quirelog_workflows WHERE key = ?1)";
    if has_tables(db)? { query_value(db, sql, [key]) } else { Ok(None) }
}

/// Whether a caller may still cancel one of the session's workflows at a deadline.
pub fn has_callee_with_deadline(db: &Connection) -> Result<bool> {
    let sql = "SELECT EXISTS (SELECT 1 FROM _quirelog_workflows WHERE status != 'completed' \
        AND status IN ('running', 'waiting', 'paused') AND caller ->> 'deadline_ms' NOT NULL)";
    Ok(has_tables(db)? && query_value(db, sql, [])?)
}

pub fn has_workflow(db: &Connection, id: &str) -> Result<bool> {
    Ok(has_tables(db)? && lifecycle::find_by_id(db, id)?.is_some())
}
