//! Runs one workflow past the end of its journal: picks its next operation, performs it, and delivers the entry.
//!
//! Only an attempt of a `run` step waits for durability. Infrastructure errors stop here and never reach workflow code.

use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock};

use quirelog_engine::clock::wait_for_clock_check;
use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::{Session, StepError};
use tokio::sync::Notify;

use super::inbox_index::InboxIndex;
use super::loader::load_workflow;
use super::writer::{Transaction, Writer};
use super::{Runtime, Task, WorkflowSession, take_notification};
use crate::context::convert_to_ms;
use crate::entry::{Defect, Entry, StepId};
use crate::instance::Instance;
use crate::markers::AMBIGUOUS_ORDER_REASON;
use crate::message::{Message, OutgoingMessage, format_reply_inbox_name};
use crate::operations::{Exit, OperationId, Operations, Queue, Request};
use crate::sharing::UNKNOWN_POLL_COUNT_REASON;
use crate::tables::calls::{self, CalleeRetry};
use crate::tables::{inbox, journal, ordering};
use crate::{EntryKind, events};

/// A waiting workflow stays in memory this long for each journal entry. Replaying an entry takes about a thousandth
/// of that, which bounds replay's share of elapsed time however long the journal grows. See journal/workflow-eviction.md.
const RESIDENCY_MS_PER_ENTRY: u64 = 1;
/// A nearer deadline is awaited in memory, because the shard is polled too rarely to serve it precisely.
const NEAR_DEADLINE_MS: u64 = 2_000;

static STEP_COUNTER: LazyLock<metrics::Counter> = LazyLock::new(|| metrics::counter!("quirelog_workflow_steps_total"));

struct Executor<'a> {
    runtime: &'a Arc<Runtime>,
    session: &'a Arc<Session>,
    key: i64,
    notify: &'a Notify,
    instance: Box<dyn Instance>,
    writer: Writer<'a>,
    /// Whether the tables may hold a signal, reply or cancellation that the executor has not looked at.
    has_unread_events: bool,
    /// As `has_unread_events`, but without cancellations, which wait until all messages are recorded.
    has_unread_rows: bool,
    inbox_index: InboxIndex,
    /// The inbox name of the reply to the call that was recorded last. It cannot arrive without a notification.
    last_reply_name: Option<String>,
    unsent_retries: Vec<CalleeRetry>,
    /// Whether the inbox may hold an event that must wait for a due timer, because it arrived after that deadline.
    has_late_events: bool,
    /// Whether a step has reached the database's size limit, so that later ones must be told from the engine's records.
    is_near_size_limit: bool,
    /// Whether the tables describe the function's current wait.
    is_synchronized: bool,
}

enum Action {
    ReadInbox,
    SendRetries,
    Record(OperationId),
    Synchronize,
    ExpireTimer(OperationId),
    StartAttempts,
    Transact(OperationId),
    Wait,
    Exit(Exit),
}

/// Whether the executor carries on after an action.
type Progress = std::ops::ControlFlow<()>;
const CONTINUE: Progress = Progress::Continue(());
const STOP: Progress = Progress::Break(());

/// Why a `transact` step's transaction was rolled back.
enum Rollback {
    Engine(Error),
    Application(crate::Error),
    /// The step's failure, unless the engine's records that were written with it caused the growth.
    DatabaseFull(crate::Error),
    Defect(Defect),
    NotPolled,
}

/// Whatever its code: an error of the engine's own SQL is not the step's.
impl From<Error> for Rollback {
    fn from(error: Error) -> Self {
        Self::Engine(error)
    }
}

impl From<StepError> for Rollback {
    fn from(error: StepError) -> Self {
        let create_rollback = if error.is_database_full() { Self::DatabaseFull } else { Self::Application };
        create_rollback(Error::from(error).into())
    }
}

/// For `Step::run_application_sql`, which checks the application's changes.
impl From<rusqlite::Error> for Rollback {
    fn from(error: rusqlite::Error) -> Self {
        Self::Application(Error::from(error).into())
    }
}

pub async fn execute_workflow(runtime: &Arc<Runtime>, session: &Arc<Session>, key: i64, notify: &Notify) -> Result<()> {
    let Some(loaded) = load_workflow(runtime, session, key).await? else { return Ok(()) };
    let mut executor = Executor {
        runtime,
        session,
        key,
        notify,
        instance: loaded.instance,
        writer: Writer::new(runtime, session, key, loaded.entry_count),
        has_unread_events: loaded.is_cancel_requested,
        has_unread_rows: false,
        inbox_index: InboxIndex::default(),
        last_reply_name: None,
        unsent_retries: loaded.unsent_retries,
        has_late_events: false,
        is_near_size_limit: false,
        is_synchronized: false,
    };
    loop {
        // The workflow reads the clock for its timers outside a step.
        wait_for_clock_check(&*runtime.engine.clock).await;
        let progress = match executor.choose_action() {
            Action::ReadInbox => Box::pin(executor.read_inbox()).await?,
            Action::SendRetries => Box::pin(executor.send_retries()).await?,
            Action::Record(id) => executor.record(id).await?,
            Action::Synchronize => executor.synchronize(false).await?,
            Action::ExpireTimer(id) => executor.expire_timer(id).await?,
            Action::StartAttempts => executor.synchronize(true).await?,
            Action::Transact(id) => executor.transact(id).await?,
            Action::Wait => executor.wait().await,
            Action::Exit(exit) => executor.exit(&exit).await?,
        };
        if progress.is_break() {
            return Ok(());
        }
        tokio::task::consume_budget().await;
    }
}

impl Executor<'_> {
    /// Markers come first, which replay relies on. Events precede timers, so that a signal that arrived in time wins
    /// against its timeout however late the workflow wakes. One that arrived later waits for the timer. Timers
    /// precede transactions, which could starve them. Events and timers precede messages and attempts, which they may
    /// drop. See journal/retry-as-crash-recovery.md.
    fn choose_action(&mut self) -> Action {
        let exit = self.instance.advance().or_else(|| {
            self.is_synchronized &= !self.instance.poll_attempts();
            self.instance.advance()
        });
        self.writer.min_time_ms = self.instance.lock_operations().min_time_ms;
        self.writer.has_name_collision = self.instance.lock_operations().has_name_collision;
        if let Some(exit) = exit {
            return Action::Exit(exit);
        }
        // One index stays free for a cancellation.
        if self.writer.count_entries() >= journal::MAX_ENTRY_COUNT - 1 {
            let reason = format!("the journal has reached its limit of {} entries", journal::MAX_ENTRY_COUNT);
            return Action::Exit(Exit::Paused(Defect(reason)));
        }
        let now_ms = self.runtime.engine.clock.now_ms();
        self.collect_new_events();
        let operations = self.instance.lock_operations();
        let find_due = |queue| operations.find_due(queue, now_ms);
        if let Some(id) = operations.find_unrecorded() {
            // No trial poll is possible while `is_poll_deferred` holds.
            let is_message = find_due(Queue::Message) == Some(id) && !operations.is_poll_deferred;
            match operations.get(id).map(|operation| &operation.request) {
                Some(Request::Pause(defect)) => Action::Exit(Exit::Paused(defect.clone())),
                _ if is_message && self.has_unread_rows && find_due(Queue::Receive).is_some() => Action::ReadInbox,
                _ if is_message && let Some(timer_id) = find_due(Queue::Sleep) => Action::ExpireTimer(timer_id),
                _ => Action::Record(id),
            }
        } else if !operations.has_queued_operations() {
            Action::Exit(Exit::Paused(Defect("the code awaits a future that is not a step".into())))
        } else if self.has_unread_events {
            Action::Synchronize
        } else if let Some(id) = find_due(Queue::Sleep) {
            Action::ExpireTimer(id)
        } else if find_due(Queue::StartAttempt).is_some() {
            Action::StartAttempts
        } else if let Some(id) = find_due(Queue::Transact) {
            Action::Transact(id)
        } else if self.has_awaited_retry(&operations) {
            Action::SendRetries
        } else if self.is_synchronized {
            Action::Wait
        } else {
            Action::Synchronize
        }
    }

    /// Notes what may have made an event deliverable: a notification, or a new receiver.
    fn collect_new_events(&mut self) {
        let mut has_new_events = take_notification(self.notify);
        let mut operations = self.instance.lock_operations();
        self.has_unread_events |= std::mem::take(&mut operations.has_ended_deferral);
        for name in operations.new_receiver_names.drain(..) {
            has_new_events |= self.last_reply_name.take_if(|reply_name| **reply_name == *name).is_none();
            self.inbox_index.add_awaited_name(name);
        }
        drop(operations);
        self.mark_events_unread(has_new_events);
    }

    fn mark_events_unread(&mut self, has_new_events: bool) {
        self.has_unread_events |= has_new_events;
        self.has_unread_rows |= has_new_events;
    }

    /// Call it when the timer for which the late events wait may be gone.
    fn release_late_events(&mut self) {
        let has_late_events = std::mem::take(&mut self.has_late_events);
        self.mark_events_unread(has_late_events);
    }

    /// Takes the next signal or reply, but no cancellation, because a replay expects every record before one.
    async fn read_inbox(&mut self) -> Result<Progress> {
        let now_ms = self.runtime.engine.clock.now_ms();
        let (instance, inbox_index) = (&mut *self.instance, &mut self.inbox_index);
        let write = self.writer.write(|transaction| {
            transaction.mark_running()?;
            take_inbox_row(transaction, instance, inbox_index, now_ms, &mut self.has_late_events)
        });
        match write.await.0? {
            None => return Ok(STOP),
            Some(Some(entry)) => return Ok(self.deliver(entry)),
            Some(None) => (self.has_unread_rows, self.is_synchronized) = (false, false),
        }
        Ok(CONTINUE)
    }

    fn has_awaited_retry(&self, operations: &Operations) -> bool {
        self.unsent_retries.iter().any(|retry| find_reply_receiver(operations, retry).is_some())
    }

    /// Continues the failed callees whose replies the code waits for.
    async fn send_retries(&mut self) -> Result<Progress> {
        let instance = &mut *self.instance;
        let is_awaited = |retry: &mut CalleeRetry| {
            let id = find_reply_receiver(&instance.lock_operations(), retry);
            id.is_some_and(|id| instance.check_completable(id))
        };
        let retries = Vec::from_iter(self.unsent_retries.extract_if(.., is_awaited));
        self.is_synchronized = false;
        let write = self.writer.write(|transaction| {
            for retry in &retries {
                calls::send_retry(transaction.step, self.session.id(), self.key, retry)?;
                transaction.tasks.push(Task::Deliver(retry.target.clone()));
            }
            transaction.is_summary_stale = true;
            transaction.mark_running()
        });
        Ok(write.await.0?.map_or(STOP, Progress::Continue))
    }

    fn deliver(&mut self, entry: Entry) -> Progress {
        STEP_COUNTER.increment(1);
        self.release_late_events();
        self.is_synchronized = false;
        // A cancellation completes several operations at once, and combinators see them in an order that depends on
        // earlier wake-ups. Only a replay has none, so the task loads the workflow again. The entry is already written.
        if entry.step.kind == EntryKind::Cancel {
            self.notify.notify_one();
            return STOP;
        }
        self.instance.deliver(entry);
        CONTINUE
    }

    fn get_step_id(&self, id: OperationId) -> Option<StepId> {
        self.instance.lock_operations().get(id).map(|operation| operation.step.clone())
    }

    async fn buffer_and_deliver(&mut self, entry: Entry, outgoing: Option<OutgoingMessage>) -> Result<Progress> {
        // A replay would skip the markers that were reached together with this one, unless they are written with it.
        let has_other_marker = self.instance.lock_operations().list_queue(Queue::Version).nth(1).is_some();
        self.writer.buffer_entry(entry.clone(), outgoing);
        if self.writer.is_buffer_full() && !has_other_marker && self.flush_buffer().await?.is_break() {
            return Ok(STOP);
        }
        Ok(self.deliver(entry))
    }

    async fn flush_buffer(&mut self) -> Result<Progress> {
        Ok(self.writer.write(|transaction| transaction.mark_running()).await.0?.map_or(STOP, Progress::Continue))
    }

    async fn record(&mut self, id: OperationId) -> Result<Progress> {
        let is_overtaken = self.instance.lock_operations().is_overtaken_message(id);
        if is_overtaken && !self.instance.check_completable(id) {
            self.is_synchronized = false;
            return Ok(CONTINUE);
        }
        let Some((mut entry, mut outgoing)) = self.instance.lock_operations().take_record(id) else {
            return Ok(CONTINUE);
        };
        let time_ms = self.runtime.engine.clock.now_ms().max(self.writer.min_time_ms);
        if outgoing.take_if(|outgoing| outgoing.message.is_expired_call(time_ms)).is_some() {
            entry.outcome = Err(crate::Error::deadline_passed());
        }
        if let Some(OutgoingMessage { message: Message::Start { workflow_id, .. }, .. }) = &outgoing {
            self.last_reply_name = Some(format_reply_inbox_name(workflow_id));
        }
        self.buffer_and_deliver(entry, outgoing).await
    }

    async fn expire_timer(&mut self, id: OperationId) -> Result<Progress> {
        self.release_late_events();
        if !self.instance.check_completable(id) {
            self.is_synchronized = false;
            return Ok(CONTINUE);
        }
        let Some(step) = self.get_step_id(id) else { return Ok(CONTINUE) };
        let entry = self.instance.lock_operations().build_entry(step, Ok("null".into()));
        self.buffer_and_deliver(entry, None).await
    }

    async fn transact(&mut self, id: OperationId) -> Result<Progress> {
        let Some(step) = self.get_step_id(id) else { return Ok(CONTINUE) };
        let (instance, is_near_size_limit) = (&mut self.instance, self.is_near_size_limit);
        let size_limit_bytes = self.runtime.engine.config.limits.sqlite.max_database_size_bytes;
        let write = self.writer.write_step(|transaction| {
            if let Some(entry) = transaction.take_cancellation(instance.is_cancellable())? {
                transaction.step.remove_size_limit();
                return Ok(entry);
            }
            let initial_size_bytes = is_near_size_limit.then(|| transaction.read_database_size_bytes()).transpose()?;
            let output = transaction.step.run_application_sql(|connection| {
                let result = instance.run_transaction(id, connection).ok_or(Rollback::NotPolled)?;
                result.map_err(Rollback::Defect)?.map_err(Rollback::Application)
            });
            let output = output.map_err(|rollback| match rollback {
                Rollback::Application(error) => {
                    Rollback::Application(error.map_message(|message| transaction.step.add_denial_reason(message)))
                }
                rollback => rollback,
            })?;
            if let Some(initial_size_bytes) = initial_size_bytes
                && transaction.read_database_size_bytes()? <= initial_size_bytes.max(size_limit_bytes)
            {
                transaction.step.remove_size_limit();
            }
            let entry = instance.lock_operations().build_entry(step.clone(), Ok(output));
            transaction.append_entry(&entry)?;
            transaction.mark_running()?;
            transaction.step.append_journal("workflow_step", &step.name)?;
            Ok(entry)
        });
        match write.await.0 {
            Ok(Some(entry)) => Ok(self.deliver(entry)),
            Ok(None) => Ok(STOP),
            Err(Rollback::DatabaseFull(_)) if self.writer.has_buffered_entries() => self.flush_buffer().await,
            Err(Rollback::DatabaseFull(_)) if !is_near_size_limit => {
                self.is_near_size_limit = true;
                Ok(CONTINUE)
            }
            Err(Rollback::Application(error) | Rollback::DatabaseFull(error)) => {
                let entry = self.instance.lock_operations().build_entry(step, Err(error));
                self.buffer_and_deliver(entry, None).await
            }
            Err(Rollback::Defect(defect)) => self.exit(&Exit::Paused(defect)).await,
            Err(Rollback::Engine(error)) => Err(error),
            Err(Rollback::NotPolled) => {
                self.instance.lock_operations().suspend(id);
                self.is_synchronized = false;
                Ok(CONTINUE)
            }
        }
    }

    /// Writes the buffer, and takes the next event or else stores the wait. Both happen under the session lock, so
    /// an event cannot slip in between. With `starts_attempts`, it then permits the due attempts.
    async fn synchronize(&mut self, starts_attempts: bool) -> Result<Progress> {
        let now_ms = self.runtime.engine.clock.now_ms();
        let wake_at_ms = self.find_next_deadline();
        let has_attempts = starts_attempts || self.has_operation(Queue::Attempt);
        let has_retry = self.has_awaited_retry(&self.instance.lock_operations());
        let is_busy =
            has_retry || self.has_operation(Queue::Transact) || wake_at_ms.is_some_and(|deadline| deadline <= now_ms);
        let is_cancellable = self.instance.is_cancellable();
        let (waits, last_error) = self.instance.lock_operations().describe_waits();
        let (instance, inbox_index) = (&mut *self.instance, &mut self.inbox_index);
        let write = self.writer.write(|transaction| {
            if let Some(entry) = transaction.take_cancellation(is_cancellable)? {
                return Ok(Some(entry));
            }
            if let Some(entry) = take_inbox_row(transaction, instance, inbox_index, now_ms, &mut self.has_late_events)?
            {
                return Ok(Some(entry));
            }
            if has_attempts || is_busy {
                transaction.mark_running()?;
            } else {
                transaction.row.mark_waiting(
                    transaction.get_connection(),
                    wake_at_ms,
                    &waits,
                    last_error.as_deref(),
                )?;
                transaction.is_summary_stale = true;
            }
            if has_attempts || !is_busy {
                transaction.release_successor()?;
            }
            Ok(None)
        });
        let (event, gate) = write.await;
        match event? {
            None => return Ok(STOP),
            Some(Some(entry)) => return Ok(self.deliver(entry)),
            Some(None) => (self.has_unread_events, self.has_unread_rows, self.is_synchronized) = (false, false, true),
        }
        if starts_attempts {
            // The gate proves the epoch too: by the acceptance of the commit, or by a check if nothing was written.
            gate.wait().await?;
            quirelog_faults::reach("workflow.before_attempt");
            let mut operations = self.instance.lock_operations();
            while let Some(id) = operations.find_due(Queue::StartAttempt, now_ms) {
                operations.start_attempt(id);
            }
        }
        Ok(CONTINUE)
    }

    fn has_operation(&self, queue: Queue) -> bool {
        self.instance.lock_operations().list_queue(queue).next().is_some()
    }

    fn find_next_deadline(&self) -> Option<u64> {
        let operations = self.instance.lock_operations();
        let first_operations = [Queue::Sleep, Queue::StartAttempt].map(|queue| operations.list_queue(queue).next());
        first_operations.into_iter().flatten().map(|(deadline_ms, _)| deadline_ms).min()
    }

    /// Waits for a deadline, an event or an attempt, or stops if the workflow should wait outside memory.
    async fn wait(&mut self) -> Progress {
        let now_ms = self.runtime.engine.clock.now_ms();
        let deadline_ms = self.find_next_deadline();
        let eviction_ms = now_ms + u64::from(self.writer.count_entries()) * RESIDENCY_MS_PER_ENTRY;
        let has_backlog = self.session.workflows().has_backlog.load(Ordering::Relaxed);
        let horizon_ms = if has_backlog { eviction_ms } else { eviction_ms.max(now_ms + NEAR_DEADLINE_MS) };
        let is_resident =
            deadline_ms.is_some_and(|deadline| deadline <= horizon_ms) || self.instance.lock_operations().has_attempt();
        if !is_resident && !self.has_operation(Queue::Receive) {
            return STOP;
        }
        let timeout_ms = if is_resident { deadline_ms.unwrap_or(u64::MAX) } else { eviction_ms };
        let wake_flag = self.instance.get_wake_flag();
        tokio::select! {
            biased;
            () = self.notify.notified() => self.mark_events_unread(true),
            () = wake_flag.wait() => {}
            () = self.runtime.engine.clock.sleep_until(timeout_ms) => if !is_resident { return STOP },
        }
        CONTINUE
    }

    async fn exit(&mut self, exit: &Exit) -> Result<Progress> {
        let retention_ms = convert_to_ms(self.runtime.engine.config.limits.retention);
        let release = &self.runtime.registry.release;
        let write = self.writer.write(|transaction| {
            let (db, row) = (transaction.step.get_engine_connection(), &transaction.row);
            match exit {
                Exit::Returned(outcome) => {
                    transaction.tasks.extend(row.finish(transaction.step, outcome, retention_ms)?)
                }
                Exit::Paused(Defect(reason)) if reason == UNKNOWN_POLL_COUNT_REASON => {
                    let entry_count = journal::count_entries(db, row.journal_key)?;
                    ordering::update_overrides(db, row.journal_key, |overrides| {
                        overrides.confirmed_entry_count = entry_count
                    })?;
                    row.mark_paused(db, reason, None)?
                }
                // A deployment does not decide this, so it must not resume the workflow.
                Exit::Paused(Defect(reason)) if reason == AMBIGUOUS_ORDER_REASON => {
                    row.mark_paused(db, reason, None)?
                }
                Exit::Paused(Defect(reason)) => row.mark_paused(db, reason, Some(release))?,
                Exit::ContinuedAsNew { input } => {
                    row.restart(db, input, transaction.time_ms)?;
                    transaction.tasks.push(Task::Execute(row.key));
                }
            }
            transaction.is_summary_stale = true;
            // The workflow has neither ended nor begun to wait.
            if !matches!(exit, Exit::ContinuedAsNew { .. }) {
                transaction.release_successor()?;
            }
            Ok(())
        });
        if write.await.0?.is_some() {
            let (session, id) = (self.session.id(), self.instance.get_workflow_id());
            match exit {
                Exit::Returned(outcome) => events::report_finish(session, id, outcome.as_ref().err()),
                Exit::Paused(Defect(reason)) => events::report_pause(session, id, reason),
                Exit::ContinuedAsNew { .. } => {}
            }
        }
        self.session.workflows().notify_watchers(self.key);
        Ok(STOP)
    }
}

fn find_reply_receiver(operations: &Operations, retry: &CalleeRetry) -> Option<OperationId> {
    operations.find_receiver(&format_reply_inbox_name(&retry.callee_id))
}

/// Journals the oldest inbox row that the code waits for. If that arrived after the deadline of a timer that is due at
/// `now_ms`, it sets `has_late_events` instead.
fn take_inbox_row(
    transaction: &mut Transaction<'_, '_>,
    instance: &mut (dyn Instance + 'static),
    inbox_index: &mut InboxIndex,
    now_ms: u64,
    has_late_events: &mut bool,
) -> Result<Option<Entry>> {
    let (db, key) = (transaction.get_connection(), transaction.row.key);
    let next_timer = instance.lock_operations().list_queue(Queue::Sleep).next();
    let due_deadline_ms = next_timer.map(|(deadline_ms, _)| deadline_ms).filter(|&deadline_ms| deadline_ms <= now_ms);
    // Each receiver that is not completable leaves its queue.
    let (sequence, step) = loop {
        let find_awaited_name = |name: &str| Some(instance.lock_operations().find_receiver_from_name(name)?.0);
        let Some((sequence, name)) = inbox_index.find_oldest_row(db, key, find_awaited_name)? else { return Ok(None) };
        if due_deadline_ms.is_some_and(|deadline_ms| deadline_ms < inbox::extract_arrival_ms(sequence)) {
            *has_late_events = true;
            return Ok(None);
        }
        let id = instance.lock_operations().find_receiver(&name);
        if let Some(id) = id.filter(|&id| instance.check_completable(id))
            && let Some(operation) = instance.lock_operations().get(id)
        {
            break (sequence, operation.step.clone());
        }
    };
    let outcome = inbox::take_row(db, sequence)?;
    inbox_index.remove_row(sequence);
    let entry = instance.lock_operations().build_entry(step, outcome);
    transaction.append_entry(&entry)?;
    transaction.mark_running()?;
    Ok(Some(entry))
}
