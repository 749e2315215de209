//! The receiver's side of a signal. See journal/signals-between-workflows.md.
//!
//! A workflow's signal is tracked like a call, and its reply is the receipt. The session's journal keeps the decision under
//! its id, as it keeps a client's under its key, so a sender that a restore has set back gets the same receipt again.

use std::collections::BTreeMap;

use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_engine::session::Step;
use quirelog_faults::{Switch, has_switch};
use quirelog_format::Lsn;
use rusqlite::Connection;

use super::lifecycle::{self, WorkflowRow};
use super::{execute, inbox, outbox, query_value};
use crate::SQL_SCRIPT_NAME;
use crate::entry::Outcome;
use crate::message::{Signal, format_signal_inbox_name};
use crate::request_hash::hash_request;
use crate::restore_check::build_lost_message_error;
use crate::runtime::Task;

pub const JOURNAL_KIND: &str = "workflow_signal";
pub const REFUSAL_JOURNAL_KIND: &str = "workflow_refusal";
/// From this cluster version on, every process calls `record_transaction_signal`.
const FIRST_RECORDING_VERSION: u32 = 6;
const MAX_BUFFERED_SIGNAL_COUNT: u32 = 10_000;
/// The id of a signal is derived from all of its parts, so its request hash need not cover them.
const REQUEST_HASH: u64 = 0;
const REFUSAL_HASH: u64 = !REQUEST_HASH;
const REFUSAL_CODES: [ErrorCode; 4] =
    [ErrorCode::NotFound, ErrorCode::Forbidden, ErrorCode::WorkflowEnded, ErrorCode::Overloaded];

/// Adds a signal to the inbox of workflow `id`, and returns the task that must see it. A refusal changes nothing.
pub fn buffer_signal(step: &Step<'_>, row: &WorkflowRow, id: &str, name: &str, payload: &str) -> Result<Option<Task>> {
    buffer_signal_at(step, row, id, name, payload, None)
}

/// With `past_arrival_ms`, the signal precedes the timeouts that have passed since that time. `MAX_BUFFERED_SIGNAL_COUNT` does not
/// apply to it, because no workflow consumes signals during the release that delivers it again.
fn buffer_signal_at(
    step: &Step<'_>,
    row: &WorkflowRow,
    id: &str,
    name: &str,
    payload: &str,
    past_arrival_ms: Option<u64>,
) -> Result<Option<Task>> {
    if row.has_ended(step) {
        return Err(lifecycle::build_ended_error(id, row.status));
    }
    let db = step.get_engine_connection();
    if past_arrival_ms.is_none() && inbox::count_signals(db, row.key)? >= MAX_BUFFERED_SIGNAL_COUNT {
        let detail = format!("workflow {id:?} has {MAX_BUFFERED_SIGNAL_COUNT} unconsumed signals");
        return Err(Error::new(ErrorCode::Overloaded, detail));
    }
    let inbox_name = format_signal_inbox_name(name);
    match past_arrival_ms {
        Some(arrival_ms) => {
            let last_sequence = inbox::find_last_event_sequence(db, row.key)?;
            inbox::insert_past_row(db, row.key, &inbox_name, payload, arrival_ms.min(step.now_ms()), last_sequence)?;
        }
        None => inbox::insert_row(db, row.key, &inbox_name, &Ok(payload.into()), step.now_ms())?,
    }
    row.wake(db, step.now_ms())
}

/// Whether the session has accepted the signal `signal_id` of a workflow, within the retention period.
pub fn is_accepted(step: &mut Step<'_>, signal_id: &str) -> Result<bool> {
    match step.find_keyed_step(signal_id, REQUEST_HASH) {
        Err(error) if error.code == ErrorCode::IdempotencyConflict => Ok(false),
        result => result.map(|recorded| recorded.is_some()),
    }
}

/// Applies a `Message::Signal`, which must be the step's last message. Returns the tasks to wake.
pub fn receive_signal(step: &mut Step<'_>, signal: &Signal) -> Result<Vec<Task>> {
    let (task, receipt) = match find_earlier_receipt(step, signal)? {
        Some(receipt) => (None, receipt),
        None => decide_on_signal(step, signal)?,
    };
    let receipt = receipt.map_err(|error| match signal.lost_history {
        Some(_) if error.is_not_run() => build_lost_message_error(&error),
        _ => error,
    });
    if let Err(error) = &receipt {
        // The sender may have stopped waiting for the receipt.
        tracing::warn!(sender = %signal.sender.session, name = signal.name, %error, "refusing a workflow's signal");
    }
    let delivery = lifecycle::enqueue_reply(step, signal.sender.clone(), signal.id.clone(), &receipt, None)?;
    Ok(task.into_iter().chain([delivery]).collect())
}

/// Returns `None` if the session has never decided on `signal`.
fn find_earlier_receipt(step: &mut Step<'_>, signal: &Signal) -> Result<Option<Outcome>> {
    if is_accepted(step, &signal.id)? {
        return Ok(Some(Ok("null".into())));
    }
    let error = match step.find_keyed_step(&signal.id, REFUSAL_HASH) {
        Ok(Some(refusal)) => crate::Error::signal_refused(String::from_utf8_lossy(&refusal.reply).into_owned()),
        Ok(None) if outbox::may_have_received(step.get_engine_connection(), signal.earlier_copies.as_ref())? => {
            crate::Error::outcome_unknown(
                "the signal may have been sent before the restore of this session, and its receiver no longer has a record of it",
            )
        }
        Ok(None) => return Ok(None),
        Err(error) if error.code == ErrorCode::IdempotencyConflict => crate::Error::signal_refused(error.detail),
        Err(error) => return Err(error),
    };
    Ok(Some(Err(error)))
}

/// Buffers or refuses a new signal, and records that under its id. Returns the task that must see it, and the receipt.
fn decide_on_signal(step: &mut Step<'_>, signal: &Signal) -> Result<(Option<Task>, Outcome)> {
    let Signal { id, workflow_id, name, payload, .. } = signal;
    let row = lifecycle::find_by_id(step.get_engine_connection(), workflow_id)?;
    let row = row.ok_or_else(|| Error::not_found(format!("workflow {workflow_id:?} does not exist")));
    let row = row.and_then(|row| check_receiver(step.get_engine_connection(), &row, signal).map(|()| row));
    match row.and_then(|row| buffer_signal_at(step, &row, workflow_id, name, payload, signal.sent_at_ms)) {
        Ok(task) => {
            let hash = hash_contents(workflow_id, name, payload);
            step.append_keyed_journal(JOURNAL_KIND, id, REQUEST_HASH, &hash.to_le_bytes())?;
            Ok((task, Ok("null".into())))
        }
        Err(error) if REFUSAL_CODES.contains(&error.code) => {
            step.append_keyed_journal(REFUSAL_JOURNAL_KIND, id, REFUSAL_HASH, error.detail.as_bytes())?;
            Ok((None, Err(crate::Error::signal_refused(error.detail))))
        }
        Err(error) => Err(error),
    }
}

/// Only the receiver knows the name of the workflow in `row`, which the sender's token may exclude.
fn check_receiver(db: &Connection, row: &WorkflowRow, signal: &Signal) -> Result<()> {
    let sql = "SELECT name = ?2 FROM _quirelog_workflows WHERE key = ?1";
    if signal.excludes_sql_script && query_value::<bool>(db, sql, (row.key, SQL_SCRIPT_NAME))? {
        let detail = format!(
            "workflow {:?} is a {SQL_SCRIPT_NAME}, which a worker may signal only under its token's own prefix",
            signal.workflow_id
        );
        return Err(Error::new(ErrorCode::Forbidden, detail));
    }
    Ok(())
}

/// The request hash that a client's signal with these contents has. The entry of a workflow's signal has it as its reply.
pub(super) fn hash_contents(workflow_id: &str, name: &str, payload: &str) -> u64 {
    // A workflow may send a payload that is nested too deeply for a request.
    hash_request(&[workflow_id, name], payload).unwrap_or_default()
}

/// The `hash_contents` of the workflow's signal that the step at `lsn` has accepted, if any.
pub(super) fn find_accepted_hash(db: &Connection, lsn: u64) -> Result<Option<u64>> {
    if !db.table_exists(Some("main"), "_quirelog_journal")? {
        return Ok(None);
    }
    let sql = "SELECT (SELECT reply FROM _quirelog_journal WHERE lsn = ?1 AND kind = ?2)";
    let reply: Option<Vec<u8>> = query_value(db, sql, (lsn as i64, JOURNAL_KIND))?;
    Ok(reply.and_then(|reply| reply.try_into().ok()).map(u64::from_le_bytes))
}

/// Records that the transaction at `lsn` sends a signal to the workflow `key`. Its journal entry does not show that. The row
/// `signalled:KEY` among the senders has the LSN of the last such transaction.
pub fn record_transaction_signal(db: &Connection, key: i64, lsn: Lsn) -> Result<()> {
    if has_switch(Switch::NoRestoreRecords) {
        return Ok(());
    }
    let sql = "REPLACE INTO _quirelog_workflow_senders VALUES ('signalled:' || ?1, ?2)";
    execute(db, sql, [key, lsn.0 as i64]).map(drop)
}

/// The LSN of the last transaction that has sent a signal to the workflow `key`, if that follows `after_lsn`.
pub fn find_transaction_signal(db: &Connection, key: i64, after_lsn: Lsn) -> Result<Option<Lsn>> {
    let sql =
        "SELECT (SELECT sequence FROM _quirelog_workflow_senders WHERE origin = 'signalled:' || ?1 AND sequence > ?2)";
    Ok(query_value::<Option<i64>>(db, sql, [key, after_lsn.0 as i64])?.map(|lsn| Lsn(lsn as u64)))
}

/// Records that every transaction after `step` has its row `signalled:KEY`, unless that is known of an earlier step, or a process
/// of release 0.4.0 can join at `cluster_version`. Call it when a run begins.
pub fn record_complete_rows(step: &Step<'_>, cluster_version: u32) -> Result<()> {
    if cluster_version < FIRST_RECORDING_VERSION || has_switch(Switch::NoRestoreRecords) {
        return Ok(());
    }
    let sql = "INSERT OR IGNORE INTO _quirelog_workflow_senders VALUES ('signalled:', ?1)";
    execute(step.get_engine_connection(), sql, [step.lsn().0 as i64]).map(drop)
}

/// The LSN that `record_complete_rows` has stored.
pub(super) fn find_last_unrecorded_lsn(db: &Connection) -> Result<Option<u64>> {
    let sql = "SELECT (SELECT sequence FROM _quirelog_workflow_senders WHERE origin = 'signalled:')";
    Ok(query_value::<Option<i64>>(db, sql, [])?.map(|lsn| lsn as u64))
}

/// The signals that have an entry in the session's journal after some LSN. Those that a transaction sends have none.
pub struct AcceptedSignals {
    lsns_by_hash: BTreeMap<u64, Vec<i64>>,
}

impl AcceptedSignals {
    pub fn read_journal(db: &Connection, after_lsn: Lsn) -> Result<Self> {
        let mut lsns_by_hash = BTreeMap::<_, Vec<_>>::new();
        if db.table_exists(Some("main"), "_quirelog_journal")? {
            // The name of a token may follow the kind.
            let sql = "SELECT lsn, request_hash, reply FROM _quirelog_journal \
                WHERE lsn > ?1 AND instr(kind, ?2) = 1 ORDER BY lsn";
            for row in db.prepare(sql)?.query_map((after_lsn.0 as i64, JOURNAL_KIND), |row| row.try_into())? {
                let (lsn, request_hash, reply): (i64, i64, Vec<u8>) = row?;
                let hash = reply.try_into().map_or(request_hash as u64, u64::from_le_bytes);
                lsns_by_hash.entry(hash).or_default().push(lsn);
            }
        }
        Ok(Self { lsns_by_hash })
    }

    /// Removes the newest signal with these contents, and returns its LSN.
    pub fn remove_signal(&mut self, workflow_id: &str, name: &str, payload: &str) -> Option<u64> {
        self.lsns_by_hash.get_mut(&hash_contents(workflow_id, name, payload))?.pop().map(|lsn| lsn as u64)
    }

    pub fn has_signal_at(&self, lsn: u64, workflow_id: &str, name: &str, payload: &str) -> bool {
        let lsns = self.lsns_by_hash.get(&hash_contents(workflow_id, name, payload));
        lsns.is_some_and(|lsns| lsns.binary_search(&(lsn as i64)).is_ok())
    }

    pub fn remove_signal_at(&mut self, lsn: u64, workflow_id: &str, name: &str, payload: &str) {
        if let Some(lsns) = self.lsns_by_hash.get_mut(&hash_contents(workflow_id, name, payload))
            && let Ok(index) = lsns.binary_search(&(lsn as i64))
        {
            lsns.remove(index);
        }
    }

    pub fn into_sorted_lsns(self) -> Vec<i64> {
        let mut lsns: Vec<_> = self.lsns_by_hash.into_values().flatten().collect();
        lsns.sort_unstable();
        lsns
    }
}
