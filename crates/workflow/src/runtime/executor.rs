//! Runs one workflow past the end of its journal: picks its next operation, performs it, and delivers the entry.
//!
//! Only an attempt of a `run` step waits for durability. Infrastructure errors stop here and never reach workflow code.

mod inbox;
mod reruns;
mod residency;
mod transact;
mod worker_transact;

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock};

use quirelog_engine::clock::wait_for_clock_check;
use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Session;
use quirelog_faults::has_defect;
use tokio::sync::Notify;
use tokio_util::task::task_tracker::TaskTrackerToken;

use self::inbox::InboxReader;
use self::reruns::Reruns;
use self::residency::{Residency, WaitPlan};
use self::transact::StepSql;
use super::loader::{LoadedWorkflow, load_workflow};
use super::recorder::Recorder;
use super::writer::Writer;
use super::{Runtime, Task, WorkflowSession, take_notification};
use crate::entry::{Defect, Entry, EntryKind, Outcome};
use crate::message::{Message, OutgoingMessage, format_reply_inbox_name};
use crate::operations::{Exit, OperationId, Operations};
use crate::restore_check::{Identity, RestoreCheck, is_identity_pause};
use crate::run::Run;
use crate::tables::calls::{self, CalleeRetry};
use crate::tables::signals;
use crate::tables::undone::{RepeatedMessages, UnrepeatedMessages};
use crate::tables::{backoffs, journal, ordering};
use crate::time::convert_to_ms;
use crate::work::{AttemptStage, Queue, Work};
use crate::{DENSE_REPLAY_CHECK_COUNT, Release, events};

pub(super) static STEP_COUNTER: LazyLock<metrics::Counter> =
    LazyLock::new(|| metrics::counter!("quirelog_workflow_steps_total"));

struct Executor<'a> {
    runtime: &'a Arc<Runtime>,
    session: &'a Arc<Session>,
    key: i64,
    workflow_id: String,
    notify: &'a Notify,
    run: Box<dyn Run>,
    writer: Writer<'a>,
    recorder: Recorder<'a>,
    inbox: InboxReader,
    /// Whether the tables may hold a signal, reply or cancellation that the executor has not looked at.
    has_unread_events: bool,
    /// As `has_unread_events`, but without cancellations, which wait until all messages are recorded.
    has_unread_rows: bool,
    /// The inbox name of the reply to the call that was recorded last. It cannot arrive without a notification.
    last_reply_name: Option<String>,
    unsent_retries: Vec<CalleeRetry>,
    unrepeated_messages: UnrepeatedMessages,
    repeated_messages: RepeatedMessages,
    restore_check: Option<Box<RestoreCheck>>,
    /// Whether the tables describe the function's current wait.
    is_synchronized: bool,
    /// Delays a planned stop while attempts are in progress.
    attempt_token: Option<TaskTrackerToken>,
    /// See `Registry::evicts_at_every_step`.
    is_eviction_due: bool,
    residency: Residency,
    reruns: &'a mut Reruns,
    /// The builds of workers whose code would have paused the workflow.
    excluded_builds: &'a mut Vec<String>,
    /// Whether the workflow continues in another execution once this executor has stopped.
    needs_replay: bool,
}

enum Action {
    ReportViolation(String),
    ReadInbox,
    CheckSignal(OperationId),
    CheckTargets,
    SendRetries,
    Record(OperationId),
    Synchronize,
    ExpireTimer(OperationId),
    StartAttempts,
    Transact(OperationId),
    LeaveWorker,
    Wait,
    Exit(Exit),
}

/// Whether the executor carries on after an action.
type Progress = std::ops::ControlFlow<()>;
const CONTINUE: Progress = Progress::Continue(());
const STOP: Progress = Progress::Break(());

pub async fn execute_workflow(runtime: &Arc<Runtime>, session: &Arc<Session>, key: i64, notify: &Notify) -> Result<()> {
    let (mut excluded_builds, mut reruns) = (Vec::new(), Reruns::default());
    loop {
        let Some(loaded) =
            load_workflow(runtime, session, key, &mut excluded_builds, &mut reruns.preemption_count).await?
        else {
            return Ok(());
        };
        let LoadedWorkflow { run, source, entry_count, is_cancel_requested, unsent_retries, mut restore_check } =
            loaded;
        let mut writer = Writer::new(runtime, session, key, source.journal, entry_count);
        writer.unsaved_mark = restore_check.as_mut().and_then(|check| check.unsaved_mark.take());
        let is_restored = source.is_restored || restore_check.is_some();
        let mut executor = Executor {
            runtime,
            session,
            key,
            notify,
            run,
            writer,
            recorder: Recorder::new(runtime, session, key, source.message_seed, source.identity, is_restored),
            workflow_id: source.id,
            inbox: InboxReader::default(),
            has_unread_events: is_cancel_requested,
            has_unread_rows: false,
            last_reply_name: None,
            unsent_retries,
            unrepeated_messages: source.unrepeated_messages,
            repeated_messages: source.repeated_messages,
            restore_check,
            is_synchronized: false,
            attempt_token: None,
            is_eviction_due: false,
            residency: Residency::new(runtime.engine.clock.now_ms(), entry_count),
            reruns: &mut reruns,
            excluded_builds: &mut excluded_builds,
            needs_replay: false,
        };
        if let Err(error) = executor.perform_actions().await {
            Box::pin(executor.handle_error(error)).await?;
        }
        // The worker may exit once the run is dropped, so the results of its attempts must be durable first.
        if executor.is_worker_draining() {
            Box::pin(session.read(|_| Ok::<_, Error>(()))).await?.wait().await??;
        }
        if !executor.needs_replay {
            return Ok(());
        }
    }
}

impl Executor<'_> {
    async fn perform_actions(&mut self) -> Result<()> {
        loop {
            // The workflow reads the clock for its timers outside a step.
            wait_for_clock_check(&*self.runtime.engine.clock).await;
            self.run.advance().await?;
            if self.attempt_token.is_some() && !self.run.get_operations().has_attempt() {
                self.release_attempt_token().await?;
            }
            let progress = match self.choose_action() {
                Action::ReportViolation(violation) => Box::pin(self.report_violation(violation)).await?,
                Action::ReadInbox => Box::pin(self.read_inbox()).await?,
                Action::CheckSignal(id) => Box::pin(self.check_signal(id)).await?,
                Action::CheckTargets => {
                    Box::pin(self.recorder.check_targets(self.run.get_operations())).await;
                    CONTINUE
                }
                Action::SendRetries => Box::pin(self.send_retries()).await?,
                Action::Record(id) => self.record(id).await?,
                Action::Synchronize => self.synchronize(false).await?,
                Action::ExpireTimer(id) => self.expire_timer(id).await?,
                Action::StartAttempts => self.start_attempts().await?,
                Action::Transact(_) if !self.session.is_migrated() => Box::pin(self.migrate_session()).await?,
                Action::Transact(id) if self.run.as_worker_instance().is_some() => {
                    Box::pin(self.transact_in_worker(id)).await?
                }
                Action::Transact(id) => self.transact(id, StepSql::InProcess).await?,
                Action::LeaveWorker => Box::pin(self.stop_for_replay()).await?,
                Action::Wait => self.wait().await?,
                Action::Exit(exit) => self.exit(&exit).await?,
            };
            if progress.is_break() {
                return Ok(());
            }
            if std::mem::take(&mut self.is_eviction_due) && !self.run.get_operations().has_attempt() {
                self.notify.notify_one();
                return Box::pin(self.flush_buffer()).await.map(drop);
            }
            tokio::task::consume_budget().await;
        }
    }

    /// Keeps the buffered results of attempts if only the worker has failed. Returns `error` unless another can continue at once.
    async fn handle_error(&mut self, error: Error) -> Result<()> {
        let Some(instance) = self.run.as_worker_instance().filter(|instance| instance.has_failed()) else {
            return Err(error);
        };
        let is_lost = !instance.is_worker_available() || instance.is_preempted();
        if instance.is_preempted() {
            self.reruns.preemption_count += 1;
            self.reruns.record_replay(self.writer.count_entries());
        }
        self.save_buffer().await?;
        self.needs_replay = is_lost;
        if is_lost { Ok(()) } else { Err(error) }
    }

    async fn stop_for_replay(&mut self) -> Result<Progress> {
        self.save_buffer().await?;
        self.needs_replay = true;
        Ok(STOP)
    }

    /// Writes the buffer before the run is dropped, unless that would separate markers that were reached together.
    async fn save_buffer(&mut self) -> Result<()> {
        if self.writer.has_buffered_entries() && !self.run.get_operations().has_queued(Queue::Version) {
            _ = self.flush_buffer().await?;
        }
        Ok(())
    }

    fn is_worker_draining(&mut self) -> bool {
        self.run.as_worker_instance().is_some_and(|instance| instance.is_draining())
    }

    /// Markers come first, which replay relies on. Events precede timers, so that a signal that arrived in time wins
    /// against its timeout however late the workflow wakes. One that arrived later waits for the timer. Timers
    /// precede transactions, which could starve them. Events and timers precede messages and attempts, which they may
    /// drop. See journal/retry-as-crash-recovery.md.
    fn choose_action(&mut self) -> Action {
        let operations = self.run.get_operations();
        self.writer.min_time_ms = operations.min_time_ms;
        self.writer.has_name_collision = operations.version_1.has_name_collision;
        self.is_synchronized &= !std::mem::take(&mut operations.has_new_suspension);
        // Its write must not separate markers that were reached together.
        if (operations.exit.is_some() || !operations.has_queued(Queue::Version))
            && let Some(violation) = operations.version_1.violation.take()
        {
            return Action::ReportViolation(violation);
        }
        if let Some(exit) = operations.exit.take() {
            let check = if matches!(exit, Exit::Returned(_)) { self.unrepeated_messages.check_end() } else { Ok(()) };
            if check.is_err() {
                // They may replace the listed message. A resume records them again.
                self.writer.discard_buffered_messages();
            }
            return Action::Exit(check.map_or_else(Exit::Paused, |()| exit));
        }
        // One index stays free for a cancellation.
        if self.writer.count_entries() >= journal::MAX_ENTRY_COUNT - 1 {
            let reason = format!("the journal has reached its limit of {} entries", journal::MAX_ENTRY_COUNT);
            return Action::Exit(Exit::Paused(Defect(reason)));
        }
        let now_ms = self.runtime.engine.clock.now_ms();
        self.collect_new_events();
        let is_draining = self.is_worker_draining();
        let operations = &*self.run.get_operations();
        let find_due = |queue| operations.find_due(queue, now_ms);
        let find_due_wait = || {
            let expiry = find_due(Queue::Sleep).map(Action::ExpireTimer);
            expiry.or_else(|| find_due(Queue::SignalCheck).map(Action::CheckSignal))
        };
        let find_blocked_step = || self.restore_check.as_ref()?.find_blocked_step(operations);
        if !operations.has_queued(Queue::Message) {
            self.recorder.forget_targets();
        }
        if let Some(id) = operations.find_unrecorded() {
            let is_message = find_due(Queue::Message) == Some(id)
                && !operations.version_1.is_poll_deferred
                && !has_defect(quirelog_faults::Defect::MessagePrecedesDueWait);
            if is_message && self.has_unread_rows && operations.has_queued(Queue::Receive) {
                Action::ReadInbox
            } else if is_message && let Some(action) = find_due_wait() {
                action
            } else if self.recorder.needs_target_check(operations, id) {
                Action::CheckTargets
            } else {
                Action::Record(id)
            }
        } else if !operations.has_queued_operations() {
            let defect =
                find_blocked_step().unwrap_or_else(|| Defect("the code awaits a future that is not a step".into()));
            Action::Exit(Exit::Paused(defect))
        } else if is_draining && !operations.has_queued(Queue::Attempt) {
            Action::LeaveWorker
        } else if self.has_unread_events {
            Action::Synchronize
        } else if let Some(action) = find_due_wait() {
            action
        } else if find_due(Queue::StartAttempt).is_some() {
            Action::StartAttempts
        } else if let Some(id) = find_due(Queue::Transact) {
            Action::Transact(id)
        } else if has_awaited_retry(operations, &self.unsent_retries) {
            Action::SendRetries
        } else if self.is_synchronized
            && !operations.has_queued(Queue::Attempt)
            && let Some(defect) = find_blocked_step()
        {
            Action::Exit(Exit::Paused(defect))
        } else if self.is_synchronized {
            Action::Wait
        } else {
            Action::Synchronize
        }
    }

    /// Notes what may have made an event deliverable: a notification, or a new receiver.
    fn collect_new_events(&mut self) {
        let mut has_new_events = take_notification(self.notify);
        let operations = self.run.get_operations();
        self.has_unread_events |= std::mem::take(&mut operations.has_ended_deferral);
        for name in operations.new_receiver_names.drain(..) {
            has_new_events |= self.last_reply_name.take_if(|reply_name| **reply_name == *name).is_none();
            self.inbox.add_awaited_name(name);
        }
        self.mark_events_unread(has_new_events);
    }

    fn mark_events_unread(&mut self, has_new_events: bool) {
        self.has_unread_events |= has_new_events;
        self.has_unread_rows |= has_new_events;
    }

    /// Call it when the timer for which the late events wait may be gone.
    fn release_late_events(&mut self) {
        let has_late_events = std::mem::take(&mut self.inbox.has_late_events);
        self.mark_events_unread(has_late_events);
    }

    /// Takes the next signal or reply, but no cancellation: a message may be the credit of a debit that has committed.
    async fn read_inbox(&mut self) -> Result<Progress> {
        let now_ms = self.runtime.engine.clock.now_ms();
        let write = self.writer.write(|transaction| {
            transaction.mark_running()?;
            self.inbox.take_awaited_row(transaction, &mut *self.run, now_ms)
        });
        match write.await.0? {
            None => return Ok(STOP),
            Some(Some(entry)) => return Ok(self.deliver(entry)),
            Some(None) => (self.has_unread_rows, self.is_synchronized) = (false, false),
        }
        Ok(CONTINUE)
    }

    async fn check_signal(&mut self, id: OperationId) -> Result<Progress> {
        if !self.run.confirm_awaited(id) {
            return Ok(CONTINUE);
        }
        let write = self.writer.write(|transaction| self.inbox.check_signal(transaction, &mut *self.run, id));
        Ok(match write.await.0? {
            None => STOP,
            Some(entry) => entry.map_or(CONTINUE, |entry| self.deliver(entry)),
        })
    }

    /// Continues the failed callees whose replies the code waits for.
    async fn send_retries(&mut self) -> Result<Progress> {
        let is_awaited = |retry: &mut CalleeRetry| {
            find_reply_receiver(self.run.get_operations(), retry).is_some_and(|id| self.run.confirm_awaited(id))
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

    /// Tells the operator, once for each run of journal version 1, that the workflow's next run would pause.
    async fn report_violation(&mut self, violation: String) -> Result<Progress> {
        self.is_synchronized = false;
        let write = self.writer.write(|transaction| {
            transaction.mark_running()?;
            ordering::record_violation(transaction.get_connection(), transaction.row.journal_key, &violation)
        });
        let Some(is_new) = write.await.0? else { return Ok(STOP) };
        if is_new {
            events::report_violation(self.session.id(), &self.workflow_id, &violation);
        }
        Ok(CONTINUE)
    }

    fn deliver(&mut self, entry: Entry) -> Progress {
        STEP_COUNTER.increment(1);
        self.release_late_events();
        self.is_synchronized = false;
        // A cancellation completes several operations at once. In journal version 1, combinators see them in an order that
        // depends on earlier wake-ups, which only a replay lacks. So the task loads the workflow again. The entry is written.
        if entry.step.kind == EntryKind::Cancel {
            self.notify.notify_one();
            return STOP;
        }
        // Markers that were reached together must be written together.
        self.is_eviction_due = self.is_replay_requested() && entry.step.kind != EntryKind::Version;
        self.reruns.expire(self.writer.count_entries());
        self.run.set_entry_time(self.writer.last_entry_time_ms);
        self.run.deliver(entry);
        CONTINUE
    }

    /// Whether a test engine requests a replay after the last entry.
    fn is_replay_requested(&mut self) -> bool {
        let (registry, entry_count) = (&self.runtime.registry, self.writer.count_entries());
        registry.evicts_at_every_step.load(Ordering::Relaxed)
            || (registry.checks_replays.load(Ordering::Relaxed)
                && (entry_count <= DENSE_REPLAY_CHECK_COUNT || entry_count.is_power_of_two())
                && self.run.as_worker_instance().is_some())
    }

    async fn buffer_and_deliver(
        &mut self,
        id: OperationId,
        outcome: Outcome,
        outgoing: Option<OutgoingMessage>,
    ) -> Result<Progress> {
        let Some(entry) = build_entry(&mut *self.run, id, outcome) else { return Ok(CONTINUE) };
        // A replay would skip the markers that were reached together with this one, unless they are written with it.
        let has_other_marker = self.run.get_operations().list_queue(Queue::Version).nth(1).is_some();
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
        if !self.run.confirm_awaited(id) || self.run.get_operations().get(id).is_none() {
            return Ok(CONTINUE);
        }
        let operations = self.run.get_operations();
        let identity = match self.restore_check.as_mut().and_then(|check| check.check_operation(operations, id)) {
            Some(Identity::Blocked) => return Ok(CONTINUE),
            Some(Identity::Unproven(defect)) => return Box::pin(self.exit(&Exit::Paused(defect))).await,
            identity => identity,
        };
        let (mut outcome, mut outgoing) = self.recorder.record(operations, id);
        if let Some((check, identity)) = self.restore_check.as_mut().zip(identity) {
            let message = outgoing.as_mut().map(|outgoing| &mut outgoing.message);
            check.apply_identity(operations, id, &identity, &mut outcome, message);
        }
        let may_replace = |start: &_| self.recorder.may_replace_start(operations, id, start);
        if let Some(operation) = operations.get(id)
            && let Err(defect) = self.unrepeated_messages.check_step(&operation.step, &outcome, may_replace)
        {
            return Box::pin(self.exit(&Exit::Paused(defect))).await;
        }
        if let Some(outgoing) = &mut outgoing {
            self.repeated_messages.mark_message(&mut outgoing.message);
            if let (Message::Signal(signal), Some(instance)) = (&mut outgoing.message, self.run.as_worker_instance()) {
                signal.excludes_sql_script = !instance.may_run_sql(&outgoing.target);
            }
        }
        if let Some(OutgoingMessage { message: Message::Start { workflow_id, .. }, .. }) = &outgoing {
            self.last_reply_name = Some(format_reply_inbox_name(workflow_id));
        }
        self.buffer_and_deliver(id, outcome, outgoing).await
    }

    async fn expire_timer(&mut self, id: OperationId) -> Result<Progress> {
        self.release_late_events();
        if !self.run.confirm_awaited(id) {
            return Ok(CONTINUE);
        }
        self.buffer_and_deliver(id, Ok("null".into()), None).await
    }

    /// Writes the buffer, and takes the next event or else stores the wait. Both happen under the session lock, so
    /// an event cannot slip in between. With `starts_attempts`, it then permits the due attempts.
    async fn synchronize(&mut self, starts_attempts: bool) -> Result<Progress> {
        let now_ms = self.runtime.engine.clock.now_ms();
        let dropped_backoffs = self.run.get_operations().take_dropped_backoffs(now_ms);
        let operations = &*self.run.get_operations();
        let wake_at_ms = operations.find_next_deadline();
        let has_attempts = starts_attempts || operations.has_queued(Queue::Attempt);
        let is_busy = has_awaited_retry(operations, &self.unsent_retries)
            || operations.has_queued(Queue::Transact)
            || operations.has_queued(Queue::SignalCheck)
            || wake_at_ms.is_some_and(|deadline| deadline <= now_ms);
        let (is_cancellable, (waits, last_error)) = (operations.is_cancellable(), operations.describe_waits());
        let has_backoffs = operations.list_queue(Queue::StartAttempt).any(|(due_ms, _)| due_ms > now_ms);
        let mut ended_backoffs = BTreeSet::new();
        let write = self.writer.write(|transaction| {
            if !dropped_backoffs.is_empty() {
                backoffs::clear_backoffs(transaction.get_connection(), &transaction.row, &dropped_backoffs)?;
            }
            if let Some(entry) = transaction.take_cancellation(is_cancellable)? {
                return Ok(Some(entry));
            }
            if let Some(entry) = self.inbox.take_awaited_row(transaction, &mut *self.run, now_ms)? {
                return Ok(Some(entry));
            }
            if has_backoffs {
                ended_backoffs = backoffs::take_notices(transaction.get_connection(), self.key)?;
            }
            if has_attempts || is_busy || !ended_backoffs.is_empty() {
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
        if !ended_backoffs.is_empty() {
            self.run.get_operations().end_backoffs(&ended_backoffs);
            self.is_synchronized = false;
        }
        if starts_attempts {
            // The gate proves the epoch too: by the acceptance of the commit, or by a check if nothing was written.
            gate.wait().await?;
            quirelog_faults::reach("workflow.before_attempt");
            self.start_due_attempts(now_ms);
        }
        Ok(CONTINUE)
    }

    /// A process that is stopping starts none, and leaves the workflow to the next owner once those in progress have ended.
    async fn start_attempts(&mut self) -> Result<Progress> {
        if self.is_worker_draining() && self.run.get_operations().has_queued(Queue::Attempt) {
            return self.run.wait_for_attempts().await.map(Progress::Continue);
        }
        let tracker = &self.runtime.engine.attempt_tracker;
        self.attempt_token.get_or_insert_with(|| tracker.token());
        if !tracker.is_closed() {
            return self.synchronize(true).await;
        }
        if self.run.get_operations().has_queued(Queue::Attempt) {
            return self.run.wait_for_attempts().await.map(Progress::Continue);
        }
        self.release_attempt_token().await?;
        self.session.wait_until_closed().await;
        Ok(STOP)
    }

    /// Before a handover, the attempts' results must be durable.
    async fn release_attempt_token(&mut self) -> Result<()> {
        if self.runtime.engine.attempt_tracker.is_closed() {
            let (result, gate) = Box::pin(self.writer.write(|transaction| transaction.mark_running())).await;
            result?;
            gate.wait().await?;
            self.is_synchronized = false;
        }
        self.attempt_token = None;
        Ok(())
    }

    fn start_due_attempts(&mut self, now_ms: u64) {
        self.residency.record_attempt_start();
        while let Some(id) = self.run.get_operations().find_due(Queue::StartAttempt, now_ms) {
            let operations = self.run.get_operations();
            operations.set_attempt_stage(id, AttemptStage::Running);
            if let Some(Work::Attempt(attempt)) = operations.get(id).map(|operation| &operation.work) {
                let (idempotency_key, number) = (attempt.idempotency_key.clone(), attempt.number);
                self.run.start_attempt(id, idempotency_key, number);
            }
        }
    }

    /// Waits for a deadline, an event or an attempt, or stops if the workflow should wait outside memory.
    async fn wait(&mut self) -> Result<Progress> {
        let is_contended = self.session.workflows().has_backlog.load(Ordering::Relaxed)
            || self.run.as_worker_instance().is_some_and(|instance| instance.is_worker_contended());
        let (now_ms, entry_count) = (self.runtime.engine.clock.now_ms(), self.writer.count_entries());
        let Some(WaitPlan { timeout_ms, evicts_at_timeout }) =
            self.residency.plan_wait(self.run.get_operations(), now_ms, entry_count, is_contended)
        else {
            return Ok(STOP);
        };
        tokio::select! {
            biased;
            () = self.notify.notified() => self.mark_events_unread(true),
            result = self.run.wait_for_attempts() => result?,
            () = self.runtime.engine.clock.sleep_until(timeout_ms) => if evicts_at_timeout { return Ok(STOP) },
        }
        Ok(CONTINUE)
    }

    async fn exit(&mut self, exit: &Exit) -> Result<Progress> {
        let retention_ms = convert_to_ms(self.runtime.engine.config.limits.retention);
        let mut worker_release = None;
        if let (Exit::Paused(Defect(reason)), Some(instance)) = (exit, self.run.as_worker_instance())
            && !is_identity_pause(reason)
        {
            if instance.exclude_build(self.excluded_builds) {
                return Box::pin(self.stop_for_replay()).await;
            }
            worker_release =
                Some(Release { application_version: None, build_id: Some(instance.get_build_id().into()) });
        }
        let next_mark = self.restore_check.as_ref().map(|check| check.build_next_mark(self.run.get_operations()));
        let release = worker_release.as_ref().unwrap_or(&self.runtime.registry.release);
        let write = self.writer.write(|transaction| {
            let (db, row) = (transaction.step.get_engine_connection(), &transaction.row);
            match exit {
                Exit::Returned(outcome) => {
                    transaction.tasks.extend(row.finish(transaction.step, outcome, retention_ms)?)
                }
                Exit::Paused(Defect(reason)) => {
                    // No deployment decides the order of a journal, so none must resume the workflow.
                    let is_order_unknown = ordering::record_unknown_order(db, row.journal_key, reason)?;
                    let needs_operator = is_order_unknown || is_identity_pause(reason);
                    row.mark_paused(db, reason, (!needs_operator).then_some(release))?
                }
                Exit::ContinuedAsNew { input } => {
                    row.restart(db, input, transaction.time_ms)?;
                    self.unrepeated_messages.keep_listed_rows(db, row.key)?;
                    signals::record_complete_rows(transaction.step, self.runtime.engine.get_cluster_version())?;
                    next_mark.iter().try_for_each(|mark| mark.write_row(db, row.key))?;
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
        let (result, gate) = write.await;
        if result?.is_some() {
            let (session, id) = (self.session.id(), &self.workflow_id);
            match exit {
                Exit::Returned(outcome) => events::report_finish(session, id, outcome.as_ref().err()),
                Exit::Paused(Defect(reason)) => events::report_pause(session, id, reason),
                Exit::ContinuedAsNew { .. } => {}
            }
        }
        self.session.workflows().notify_watchers(self.key);
        // A build has connected since the decision to pause, and the scan that it caused may have preceded the write.
        let instance = self.run.as_worker_instance().filter(|_| worker_release.is_some());
        if instance.is_some_and(|instance| instance.has_other_build(self.excluded_builds)) {
            Box::pin(gate.wait()).await?;
            self.runtime.workers.advance_code_generation();
        }
        Ok(STOP)
    }
}

/// The entry of operation `id`, which must be delivered next. It is `None` if the code has dropped the step.
pub(super) fn build_entry(run: &mut dyn Run, id: OperationId, outcome: Outcome) -> Option<Entry> {
    let operation = run.get_operations().get(id)?;
    let (step, argument_hash) = (operation.step.clone(), operation.argument_hash);
    let mut entry = Entry { step, outcome, argument_hash, trial_polls: Vec::new() };
    run.complete_entry(id, &mut entry);
    Some(entry)
}

fn find_reply_receiver(operations: &Operations, retry: &CalleeRetry) -> Option<OperationId> {
    operations.find_receiver(&format_reply_inbox_name(&retry.callee_id))
}

fn has_awaited_retry(operations: &Operations, unsent_retries: &[CalleeRetry]) -> bool {
    unsent_retries.iter().any(|retry| find_reply_receiver(operations, retry).is_some())
}
