//! Writes one workflow's transactions.
//!
//! An entry that needs nothing from the database (a recorded value, an expired timer, the result of an attempt) is
//! delivered at once and buffered here until the workflow's next transaction. That is safe because every effect of a
//! workflow passes through a transaction or its gate: a crash loses only entries that nobody could have observed.

use std::sync::Arc;

use quirelog_engine::error::{Outcome, Result};
use quirelog_engine::session::{BodyError, Ending, Gated, InteractiveTransaction, RunHistory, Session, Step};
use quirelog_faults::{Switch, has_switch};
use rusqlite::Connection;

use super::binding::bind_messages;
use super::{RETRY_BACKOFF, Runtime, Task, WorkflowSession, wait_for_retry, wake_task};
use crate::entry::Entry;
use crate::message::OutgoingMessage;
use crate::tables::journal::{Journal, JournalVersion};
use crate::tables::lifecycle::{self, Cancellation, WorkflowRow};
use crate::tables::lost_steps::{self, RestoreMark};
use crate::tables::{self, journal, lineage, ordering, outbox, progress};
use crate::workers::RetryLimit;

const MAX_BUFFERED_ENTRY_COUNT: usize = 256;
const MAX_BUFFERED_BYTES: usize = 1 << 20;

pub struct Writer<'a> {
    runtime: &'a Arc<Runtime>,
    session: &'a Arc<Session>,
    key: i64,
    journal: Journal,
    stored_entry_count: u32,
    /// Each entry with its time.
    buffer: Vec<(Entry, u64, Option<OutgoingMessage>)>,
    buffered_bytes: usize,
    /// The time that the journal has, or will have, for the last entry of this execution. A replay delivers that time.
    pub last_entry_time_ms: u64,
    /// A copy of `Operations::min_time_ms`.
    pub min_time_ms: u64,
    /// A copy of `version_1::Report::has_name_collision`.
    pub has_name_collision: bool,
    /// The next transaction writes it, before any entry.
    pub unsaved_mark: Option<Box<RestoreMark>>,
}

/// One run of a transaction on an active workflow, with the buffered entries already written.
pub struct Transaction<'a, 'step> {
    pub step: &'a mut Step<'step>,
    pub row: WorkflowRow,
    /// The workflow's time: the owner's clock, but not earlier than an expired timer's deadline.
    pub time_ms: u64,
    /// Tasks to wake after the commit.
    pub tasks: Vec<Task>,
    pub is_summary_stale: bool,
    entry_count: u32,
    last_entry_time_ms: u64,
    journal: Journal,
}

/// The transaction of a worker's function, which a step ends.
pub struct InteractiveCommit<'a> {
    pub transaction: &'a mut InteractiveTransaction,
    pub ending: Ending<'a>,
    pub retry_limit: &'a RetryLimit,
}

struct Written<T> {
    value: T,
    entry_count: u32,
    last_entry_time_ms: u64,
    tasks: Vec<Task>,
}

impl<'a> Writer<'a> {
    pub fn new(
        runtime: &'a Arc<Runtime>,
        session: &'a Arc<Session>,
        key: i64,
        journal: Journal,
        stored_entry_count: u32,
    ) -> Self {
        Self {
            runtime,
            session,
            key,
            journal,
            stored_entry_count,
            buffer: Vec::new(),
            buffered_bytes: 0,
            last_entry_time_ms: 0,
            min_time_ms: 0,
            has_name_collision: false,
            unsaved_mark: None,
        }
    }

    pub fn count_entries(&self) -> u32 {
        self.stored_entry_count + self.buffer.len() as u32
    }

    pub fn buffer_entry(&mut self, entry: Entry, outgoing: Option<OutgoingMessage>) {
        self.buffered_bytes += entry.get_payload_size_bytes();
        self.buffered_bytes += outgoing.as_ref().map_or(0, |outgoing| outgoing.message.get_payload_size_bytes());
        self.last_entry_time_ms = self.runtime.engine.clock.now_ms().max(self.min_time_ms);
        self.buffer.push((entry, self.last_entry_time_ms, outgoing));
    }

    /// Drops the buffer from its first message on. The run must end with the next write, since it has had those entries.
    pub fn discard_buffered_messages(&mut self) {
        self.buffer.truncate(self.buffer.iter().take_while(|(_, _, outgoing)| outgoing.is_none()).count());
    }

    pub fn is_buffer_full(&self) -> bool {
        self.buffer.len() >= MAX_BUFFERED_ENTRY_COUNT
            || self.buffered_bytes >= MAX_BUFFERED_BYTES
            || has_switch(Switch::UnbufferedJournal)
    }

    pub fn has_buffered_entries(&self) -> bool {
        !self.buffer.is_empty()
    }

    /// As `write_step`, for a `body` that runs no application SQL. It succeeds also at the database's size limit.
    pub async fn write<T: Send>(
        &mut self,
        body: impl FnMut(&mut Transaction<'_, '_>) -> Result<T> + Send,
    ) -> (Result<Option<T>>, Gated<()>) {
        let (result, gate) =
            self.run_transaction(|step| step.remove_size_limit(), None, RunHistory::default(), body).await;
        (result, gate.expect("only an interactive transaction has a limit on its retries"))
    }

    /// Writes the buffer and `body`'s changes in one transaction, without waiting for durability. It retries
    /// infrastructure errors, so that the result of an external call is not lost to them. The value is `None` if a
    /// client has ended the workflow by force. The step ends the `interactive` transaction, if there is one.
    pub async fn write_step<T: Send, E: BodyError>(
        &mut self,
        interactive: Option<InteractiveCommit<'_>>,
        history: RunHistory,
        body: impl FnMut(&mut Transaction<'_, '_>) -> Result<T, E> + Send,
    ) -> Result<Option<T>, E> {
        self.run_transaction(|_| {}, interactive, history, body).await.0
    }

    async fn run_transaction<T: Send, E: BodyError>(
        &mut self,
        prepare_step: fn(&mut Step<'_>),
        mut interactive: Option<InteractiveCommit<'_>>,
        history: RunHistory,
        mut body: impl FnMut(&mut Transaction<'_, '_>) -> Result<T, E> + Send,
    ) -> (Result<Option<T>, E>, Option<Gated<()>>) {
        let messages = self.buffer.iter_mut().filter_map(|(_, _, outgoing)| outgoing.as_mut());
        let mut unresolved_messages: Vec<_> = messages.filter(|outgoing| outgoing.message.is_unresolved()).collect();
        let mut backoff = RETRY_BACKOFF;
        while !unresolved_messages.is_empty()
            && let Err(error) =
                Box::pin(bind_messages(&self.runtime.engine, self.session, &mut unresolved_messages)).await
        {
            wait_for_retry(&mut backoff, self.session, &error).await;
        }
        let (result, gate) = loop {
            let run_step = |step: &mut Step<'_>| {
                prepare_step(step);
                self.run_body(step, &mut body)
            };
            let result = match &mut interactive {
                // It may hold the lock for which the session's other tasks wait, so it must not queue behind them.
                Some(commit) => Box::pin(commit.transaction.finish(commit.ending, run_step)).await,
                None => {
                    self.session.run_workflow_transaction(self.session.continue_write(history, run_step, None)).await
                }
            };
            match result {
                Ok(gated) => break gated.split(),
                Err(error)
                    if error.outcome == Outcome::NotCommitted
                        && interactive.as_ref().is_some_and(|commit| commit.retry_limit.is_reached()) =>
                {
                    return (Err(error.into()), None);
                }
                Err(error) => wait_for_retry(&mut backoff, self.session, &error).await,
            }
        };
        let value = result.map(|written| {
            let Written { value, entry_count, last_entry_time_ms, tasks } = written?;
            (self.stored_entry_count, self.last_entry_time_ms) = (entry_count, last_entry_time_ms);
            self.buffered_bytes = 0;
            self.unsaved_mark = None;
            let targets = self.buffer.drain(..).filter_map(|(_, _, outgoing)| Some(Task::Deliver(outgoing?.target)));
            targets.chain(tasks).for_each(|task| wake_task(self.runtime, self.session, task));
            Some(value)
        });
        (value, Some(gate))
    }

    fn run_body<T, E: BodyError>(
        &self,
        step: &mut Step<'_>,
        body: &mut impl FnMut(&mut Transaction<'_, '_>) -> Result<T, E>,
    ) -> Result<Option<Written<T>>, E> {
        let row = lifecycle::find_by_key(step.get_engine_connection(), self.key)?;
        let Some(row) = row.filter(|row| row.status.is_active()) else { return Ok(None) };
        let (entry_count, time_ms) = (self.stored_entry_count, step.now_ms().max(self.min_time_ms));
        step.set_sql_time(time_ms);
        if entry_count == 0 && self.journal.version == JournalVersion::One {
            ordering::mark_exact(step.get_engine_connection(), row.journal_key)?;
        }
        if self.has_name_collision {
            ordering::confirm_marker_order(step.get_engine_connection(), row.journal_key)?;
        }
        if let Some(mark) = &self.unsaved_mark {
            lost_steps::record_generation(step)?;
            mark.write_row(step.get_engine_connection(), self.key)?;
        }
        let mut transaction = Transaction {
            step,
            row,
            time_ms,
            tasks: Vec::new(),
            is_summary_stale: false,
            entry_count,
            last_entry_time_ms: self.last_entry_time_ms,
            journal: self.journal,
        };
        for (entry, time_ms, outgoing) in &self.buffer {
            transaction.append_entry_at(entry, *time_ms)?;
            if let Some(outgoing) = outgoing {
                outbox::enqueue_message(transaction.step, outgoing)?;
                let index = transaction.entry_count - 1;
                lineage::record_target(transaction.get_connection(), self.journal.key, index, &outgoing.target)?;
                transaction.is_summary_stale = true;
            }
        }
        let value = body(&mut transaction)?;
        // The status may have changed.
        if transaction.row.is_idle() && transaction.entry_count == entry_count {
            progress::mark_end_passed(transaction.get_connection(), &transaction.row)?;
        }
        if transaction.is_summary_stale {
            tables::update_summary(transaction.step)?;
        }
        let Transaction { entry_count, last_entry_time_ms, tasks, .. } = transaction;
        Ok(Some(Written { value, entry_count, last_entry_time_ms, tasks }))
    }
}

impl Transaction<'_, '_> {
    pub fn get_connection(&self) -> &Connection {
        self.step.get_engine_connection()
    }

    /// Includes this transaction's changes so far.
    pub fn read_database_size_bytes(&self) -> Result<u64> {
        self.step.read_database_size_bytes()
    }

    pub fn append_entry(&mut self, entry: &Entry) -> Result<()> {
        self.append_entry_at(entry, self.time_ms)
    }

    fn append_entry_at(&mut self, entry: &Entry, time_ms: u64) -> Result<()> {
        journal::append_entry(self.get_connection(), self.journal, self.entry_count, entry, time_ms)?;
        self.entry_count += 1;
        self.last_entry_time_ms = time_ms;
        Ok(())
    }

    pub fn mark_running(&mut self) -> Result<()> {
        self.is_summary_stale |= self.row.mark_running(self.get_connection(), self.step.now_ms())?;
        Ok(())
    }

    pub fn release_successor(&mut self) -> Result<()> {
        let task = self.row.release_successor(self.get_connection(), self.step.now_ms())?;
        self.is_summary_stale |= task.is_some();
        self.tasks.extend(task);
        Ok(())
    }

    /// Journals a requested cancellation if the workflow `is_cancellable`, and returns its entry.
    pub fn take_cancellation(&mut self, is_cancellable: bool) -> Result<Option<Entry>> {
        if !is_cancellable || self.row.cancellation != Cancellation::Requested {
            return Ok(None);
        }
        let entry = Entry::build_cancellation();
        self.append_entry(&entry)?;
        self.row.set_cancellation(self.get_connection(), Cancellation::Delivered)?;
        self.mark_running()?;
        Ok(Some(entry))
    }
}
