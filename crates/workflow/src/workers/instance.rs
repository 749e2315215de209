//! A run whose code is in a worker.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::future::BoxFuture;
use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Session;
use quirelog_format::SessionId;
use quirelog_workflow_protocol::worker::{Commands, EndAttempt, RunId, ServerMessage};
use quirelog_workflow_protocol::{Activation, Command, Job, RunInput};
use rusqlite::Connection;
use rustc_hash::FxHashSet;
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};

use super::mailbox::{Channel, Delivery, Interruption, Mailbox, Message};
use super::replay::ReplayPlanner;
use super::suspects::{Loss, Milestone, Probation};
use super::validation::{CommandChecker, check_outcome, truncate_reason};
use super::worker::Assignment;
use crate::entry::{Defect, Outcome, StepId};
use crate::tables::journal::StoredEntry;
use crate::{Instance, Runtime};

const MAX_DESCRIBED_WORK_COUNT: usize = 4;
/// For how long a run without work in its worker is safe from preemption. It doubles with each one, so that slow work finishes.
const MIN_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_IDLE_TIMEOUT: Duration = Duration::from_secs(600);

static RUN_GAUGE: LazyLock<metrics::Gauge> = LazyLock::new(|| metrics::gauge!("quirelog_worker_runs"));

pub struct WorkerInstance {
    runtime: Arc<Runtime>,
    session: Arc<Session>,
    workflow_id: String,
    workflow_name: String,
    assignment: Assignment,
    /// Until the first message.
    input: Option<RunInput>,
    created_at: Instant,
    mode: RunMode,
    /// Whether the worker answers the next activation without being sent it.
    has_predicted_answer: bool,
    /// The size of a function's last request, which a short run keeps until its commit.
    kept_request_bytes: usize,
    /// Whether the worker runs the transaction functions.
    is_live: bool,
    /// Whether the worker has answered with a command that ends the run.
    is_ended: bool,
    /// Whether the infrastructure has failed, so that another execution follows.
    has_failed: bool,
    /// Whether another execution follows because a transaction must be repeated.
    pub(crate) is_replaced: bool,
    /// That of `RestoreCheck`, in a restored run.
    pub(crate) restore_id: Option<String>,
    has_reported_drain: bool,
    /// `None` if each activation of the replay is sent by itself.
    planner: Option<ReplayPlanner>,
    /// Whether the replay is in progress, and has sent the activations of a page together.
    is_prefetching: bool,
    /// Whether the answers to a page did not fit in memory.
    has_prefetch_overflow: bool,
    /// The jobs of the current page of the replay that the core has not asked for, with their answers.
    prefetched_answers: VecDeque<(Job, Vec<Command>)>,
    /// The size of the messages from which those came.
    prefetched_bytes: usize,
    checker: CommandChecker,
    running_attempts: FxHashSet<StepId>,
    /// `None` if the run cannot be preempted.
    idle_timeout: Option<Duration>,
    /// Whether the run has failed because it needed the worker after its preemption.
    is_preempted: bool,
}

/// Ends the retries of a transaction function's request, which hold the transaction's memory.
pub(crate) struct RetryLimit {
    mailbox: Arc<Mailbox>,
    deadline: Instant,
}

impl RetryLimit {
    pub fn is_reached(&self) -> bool {
        self.mailbox.is_interrupted() || Instant::now() > self.deadline
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RunMode {
    Ordinary,
    /// Only a replay, which runs no function.
    Dry,
    /// Before the workflow's start has committed.
    Short,
}

/// Why an exchange with the worker has no result.
pub(crate) enum Failure {
    Infrastructure(Error),
    Defect(String),
}

/// What the core waits for.
#[derive(Clone, Copy)]
enum Awaited<'a> {
    /// To a message with this last activation.
    Answer(Option<&'a Activation>),
    TransactionRequest(&'a StepId),
}

impl WorkerInstance {
    pub(crate) fn new(
        runtime: &Arc<Runtime>,
        session: &Arc<Session>,
        assignment: Assignment,
        input: RunInput,
        started_at_ms: u64,
        mode: RunMode,
    ) -> Self {
        RUN_GAUGE.increment(1);
        Self {
            runtime: runtime.clone(),
            session: session.clone(),
            workflow_id: input.workflow_id.clone(),
            workflow_name: input.workflow_name.clone(),
            assignment,
            input: Some(input),
            created_at: Instant::now(),
            mode,
            has_predicted_answer: false,
            kept_request_bytes: 0,
            is_live: false,
            is_ended: false,
            has_failed: false,
            is_replaced: false,
            restore_id: None,
            has_reported_drain: false,
            planner: Some(ReplayPlanner::new(started_at_ms)),
            is_prefetching: false,
            has_prefetch_overflow: false,
            prefetched_answers: VecDeque::new(),
            prefetched_bytes: 0,
            checker: CommandChecker::default(),
            running_attempts: FxHashSet::default(),
            idle_timeout: None,
            is_preempted: false,
        }
    }

    pub(crate) fn get_build_id(&self) -> &str {
        &self.assignment.worker.info.build_id
    }

    /// Whether the worker's token allows any SQL in `session`.
    pub(crate) fn may_run_sql(&self, session: &SessionId) -> bool {
        session.as_str().starts_with(&self.assignment.worker.permissions.prefix)
    }

    /// Adds this run's build to `excluded_builds`, and returns whether a worker of another build can run the workflow.
    pub(crate) fn exclude_build(&self, excluded_builds: &mut Vec<String>) -> bool {
        excluded_builds.push(self.get_build_id().to_owned());
        self.has_other_build(excluded_builds)
    }

    pub(crate) fn has_other_build(&self, excluded_builds: &[String]) -> bool {
        self.runtime.workers.has_worker(self.session.id().as_str(), &self.workflow_name, excluded_builds)
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.assignment.worker.is_draining.load(Ordering::Relaxed)
    }

    pub(crate) fn is_worker_available(&self) -> bool {
        self.assignment.worker.is_accepting_runs()
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Call it if a transaction has given up on an error of the infrastructure.
    pub(crate) fn mark_failed(&mut self) {
        self.has_failed = true;
    }

    pub(crate) fn create_retry_limit(&self, deadline: Instant) -> RetryLimit {
        RetryLimit { mailbox: self.assignment.mailbox.clone(), deadline }
    }

    /// Whether another workflow waits for the worker, and has a better claim than a run of this session that only waits.
    pub(crate) fn is_worker_contended(&self) -> bool {
        self.assignment.worker.run_permits.is_contended(self.session.get_key())
    }

    /// `preemption_count` is that of the workflow's last executions.
    pub(crate) fn allow_preemption(&mut self, preemption_count: u32) {
        self.idle_timeout = Some((MIN_IDLE_TIMEOUT * 2_u32.saturating_pow(preemption_count)).min(MAX_IDLE_TIMEOUT));
        self.start_idle_timer();
    }

    pub(crate) fn is_preempted(&self) -> bool {
        self.is_preempted
    }

    /// Call it when the worker may have finished all work that the executor waits for.
    fn start_idle_timer(&self) {
        if let Some(idle_timeout) = self.idle_timeout.filter(|_| self.running_attempts.is_empty()) {
            self.assignment.mailbox.set_idle_deadline(Some(Instant::now() + idle_timeout));
        }
    }

    /// After a preemption, or without memory for the message, the next wait for the worker fails.
    pub(crate) fn send_message<'a>(&self, create_message: impl FnOnce(RunId) -> ServerMessage<'a>) {
        let Assignment { worker, run_id, mailbox, .. } = &self.assignment;
        if !mailbox.set_idle_deadline(None) {
            return;
        }
        let permit = self.session.get_admission().reply_memory.create_permit(self.session.get_key());
        if let Err(error) = worker.send_charged_message(&create_message(*run_id), permit) {
            mailbox.interrupt_run(Interruption::Overloaded(error.into()));
        }
    }

    pub(crate) fn expedite_messages(&self) {
        self.assignment.worker.sink.expedite_messages();
    }

    /// The caller holds a permit of `size_bytes` for this run's replay, which the run's messages may use.
    pub(crate) fn set_prepaid_bytes(&self, size_bytes: usize) {
        self.assignment.mailbox.set_prepaid_bytes(size_bytes);
    }

    /// Call it after the last page of the replay.
    pub(crate) fn end_prefetch(&mut self) {
        self.is_prefetching = false;
    }

    pub(super) fn disable_prefetch(&mut self) {
        self.planner = None;
    }

    pub(super) fn has_prefetch_overflow(&self) -> bool {
        self.has_prefetch_overflow
    }

    /// Gets the answers to all activations that `page` implies, in one round trip.
    pub(crate) async fn prefetch_answers(&mut self, page: &[StoredEntry]) -> Result<()> {
        let activations = self.planner.as_mut().map(|planner| planner.plan_page(page)).unwrap_or_default();
        if activations.is_empty() || self.is_ended {
            return Ok(());
        }
        self.is_prefetching = true;
        let answers = match self.exchange_activations(&activations).await {
            Ok(answers) => answers,
            Err(failure) => vec![convert_to_commands(Err(failure))?],
        };
        self.prefetched_answers.extend(activations.into_iter().map(|activation| activation.job).zip(answers));
        Ok(())
    }

    /// Waits for the next request of a transaction function. It may be one that was abandoned, and belongs to another step.
    /// After `deadline` the run counts as lost, as after a stall.
    pub(crate) async fn receive_transaction_message(
        &mut self,
        step: &StepId,
        deadline: Instant,
    ) -> Result<Message, Failure> {
        if Instant::now() > deadline {
            return Err(self.handle_interruption(Interruption::TimedOut, Some(Awaited::TransactionRequest(step))));
        }
        if !std::mem::replace(&mut self.is_live, true) {
            self.exchange_activations(&[]).await?;
        }
        let message = self
            .receive_message(Channel::TransactionRequests, Awaited::TransactionRequest(step), Instant::now())
            .await?;
        self.reserve_memory(message.size_bytes).map(|()| message)
    }

    /// Call it once a short run's function has returned, with the size of its last request. The worker then delivers the
    /// function's value by itself, so that must be the next activation.
    pub(crate) fn expect_predicted_answer(&mut self, request_bytes: usize) {
        (self.has_predicted_answer, self.kept_request_bytes) = (true, request_bytes);
    }

    async fn run_activation(&mut self, activation: Activation) -> Result<Vec<Command>, Failure> {
        if let Job::StartAttempt { step, number, idempotency_key } = activation.job {
            self.running_attempts.insert(step.clone());
            let restore_id = self.restore_id.clone();
            self.send_message(|run_id| ServerMessage::StartAttempt {
                run_id,
                step,
                number,
                idempotency_key,
                restore_id,
            });
            return Ok(Vec::new());
        }
        let commands = match self.prefetched_answers.pop_front() {
            Some((job, commands)) if job == activation.job => commands,
            Some(_) => return Err(Failure::Defect("replay mismatch in the stages of a step".into())),
            None => {
                let may_precede_entry = activation.is_replay && self.planner.is_none();
                self.is_live = self.mode != RunMode::Dry && !may_precede_entry;
                self.exchange_activations(std::slice::from_ref(&activation)).await?.remove(0)
            }
        };
        if self.prefetched_answers.is_empty() {
            self.prefetched_bytes = 0;
        }
        let permissions = &self.assignment.worker.permissions;
        self.checker.check_answer(&activation.job, &commands, permissions).map_err(Failure::Defect)?;
        self.reserve_memory(0)?;
        for command in &commands {
            if let Command::Drop { step } = command {
                if self.running_attempts.remove(step) {
                    self.start_idle_timer();
                }
                self.reach_milestone(|| Milestone::Step(step.clone()));
            }
        }
        self.reach_milestone(|| Milestone::from(&activation.job));
        Ok(commands)
    }

    /// Returns one answer for each of `activations`.
    async fn exchange_activations(&mut self, activations: &[Activation]) -> Result<Vec<Vec<Command>>, Failure> {
        let (run, is_live, start_time) = (self.input.take(), self.is_live, Instant::now());
        if !std::mem::take(&mut self.has_predicted_answer) {
            let is_short = self.mode == RunMode::Short && run.is_some();
            self.send_message(|run_id| ServerMessage::Activate { run_id, run, is_short, activations, is_live });
        }
        let mut answers = Vec::new();
        loop {
            let message =
                self.receive_message(Channel::Answers, Awaited::Answer(activations.last()), start_time).await?;
            answers.append(&mut message.decode::<Commands>()?.answers);
            if answers.len() >= activations.len() {
                self.prefetched_bytes += if self.is_prefetching { message.size_bytes } else { 0 };
                break;
            }
            self.prefetched_bytes += message.size_bytes;
            self.reserve_memory(0)?;
        }
        if answers.len() > activations.len() {
            let (answer_count, activation_count) = (answers.len(), activations.len());
            return Err(Failure::Defect(format!(
                "the worker sent {answer_count} answers to {activation_count} activations"
            )));
        }
        self.is_ended |= answers.iter().flatten().any(|command| {
            matches!(command, Command::Finish { .. } | Command::ContinueAsNew { .. } | Command::Pause { .. })
        });
        Ok(answers)
    }

    /// `request_bytes` is the size of the transaction request that the executor serves.
    fn reserve_memory(&mut self, request_bytes: usize) -> Result<(), Failure> {
        let size_bytes = self.checker.get_size_bytes() + self.prefetched_bytes + self.kept_request_bytes;
        let interruption = self.assignment.mailbox.set_retained_bytes(size_bytes + request_bytes);
        interruption.map_or(Ok(()), |interruption| Err(self.handle_interruption(interruption, None)))
    }

    async fn receive_message(
        &mut self,
        channel: Channel,
        awaited: Awaited<'_>,
        start_time: Instant,
    ) -> Result<Message, Failure> {
        let deadline = start_time + self.runtime.engine.config.limits.transaction_idle_timeout;
        let interruption = loop {
            let mailbox = &self.assignment.mailbox;
            match mailbox.take_delivery(channel) {
                Some(Delivery::Message(message)) => {
                    self.start_idle_timer();
                    return Ok(message);
                }
                Some(Delivery::Interruption(interruption)) => break interruption,
                None => {
                    mailbox.set_idle_deadline(None);
                    if timeout_at(deadline, mailbox.wait_for_change()).await.is_err() {
                        break Interruption::TimedOut;
                    }
                }
            }
        };
        Err(self.handle_interruption(interruption, Some(awaited)))
    }

    async fn receive_attempt_result(&mut self) -> Result<Vec<Command>, Failure> {
        loop {
            match self.assignment.mailbox.take_delivery(Channel::AttemptResults) {
                Some(Delivery::Message(message)) => {
                    let EndAttempt { step, outcome } = message.decode()?;
                    if self.running_attempts.remove(&step) {
                        self.start_idle_timer();
                        check_outcome(format_args!("the result of {step}"), &outcome).map_err(Failure::Defect)?;
                        return Ok(vec![Command::EndAttempt { step, outcome }]);
                    }
                }
                Some(Delivery::Interruption(interruption)) => return Err(self.handle_interruption(interruption, None)),
                None if self.is_draining() && !std::mem::replace(&mut self.has_reported_drain, true) => {
                    return Ok(Vec::new());
                }
                None => self.assignment.mailbox.wait_for_change().await,
            }
        }
    }

    fn handle_interruption(&mut self, interruption: Interruption, awaited: Option<Awaited<'_>>) -> Failure {
        let error = match interruption {
            Interruption::OverLimit(_) | Interruption::Overloaded(_) if self.is_prefetching => {
                (self.has_prefetch_overflow, self.is_replaced) = (true, true);
                return Failure::Defect("the answers to a page of the replay do not fit in memory".into());
            }
            Interruption::OverLimit(reason) | Interruption::Defect(reason) => return Failure::Defect(reason),
            Interruption::Overloaded(error) => error,
            Interruption::Preempted => {
                self.is_preempted = true;
                Error::unavailable(format!("another session needed worker {:?}", self.assignment.worker.info.id))
            }
            Interruption::WorkerLost | Interruption::TimedOut => {
                self.record_loss(awaited, matches!(interruption, Interruption::TimedOut));
                Error::unavailable(format!("worker {:?} has stopped answering", self.assignment.worker.info.id))
            }
        };
        self.has_failed = true;
        Failure::Infrastructure(error)
    }

    /// A run with no work in progress cannot have caused the loss.
    fn record_loss(&mut self, awaited: Option<Awaited<'_>>, is_timeout: bool) {
        metrics::counter!("quirelog_worker_lost_runs_total").increment(1);
        let awaited = awaited.and_then(|awaited| match awaited {
            Awaited::Answer(activation) => {
                Some(("the workflow's own code".to_owned(), Milestone::from(&activation?.job)))
            }
            Awaited::TransactionRequest(step) => {
                Some((format!("the function of {step}"), Milestone::Step(step.clone())))
            }
        });
        let attempts =
            self.running_attempts.iter().map(|step| (format!("an attempt of {step}"), Milestone::Step(step.clone())));
        let (mut descriptions, milestones): (Vec<_>, FxHashSet<_>) = awaited.into_iter().chain(attempts).unzip();
        if !milestones.is_empty() {
            descriptions.truncate(MAX_DESCRIBED_WORK_COUNT);
            let loss = Loss {
                worker_id: self.assignment.worker.info.id.clone(),
                description: descriptions.join(" and "),
                milestones,
                run_age: self.created_at.elapsed(),
                is_timeout,
            };
            self.runtime.workers.suspects.record_loss(
                self.session.id(),
                &self.workflow_id,
                self.assignment.probation.take(),
                loss,
            );
        }
    }

    fn reach_milestone(&mut self, get_milestone: impl FnOnce() -> Milestone) {
        let is_passed = |probation: &mut Probation| {
            probation.milestones.remove(&get_milestone()) && probation.milestones.is_empty()
        };
        if self.assignment.probation.take_if(is_passed).is_some() {
            self.runtime.workers.suspects.clear_workflow(self.session.id(), &self.workflow_id);
        }
    }
}

impl Message {
    pub(crate) fn decode<'a, T: Deserialize<'a>>(&'a self) -> Result<T, Failure> {
        let describe_error = |error| truncate_reason(format!("the worker sent an invalid message: {error}"));
        serde_json::from_slice(&self.json).map_err(|error| Failure::Defect(describe_error(error)))
    }
}

fn convert_to_commands(result: Result<Vec<Command>, Failure>) -> Result<Vec<Command>> {
    result.or_else(|failure| match failure {
        Failure::Infrastructure(error) => Err(error),
        Failure::Defect(reason) => Ok(vec![Command::Pause { reason }]),
    })
}

impl Instance for WorkerInstance {
    fn activate(&mut self, activation: Activation) -> BoxFuture<'_, Result<Vec<Command>>> {
        Box::pin(async move { convert_to_commands(self.run_activation(activation).await) })
    }

    fn receive_commands(&mut self) -> BoxFuture<'_, Result<Vec<Command>>> {
        Box::pin(async move { convert_to_commands(self.receive_attempt_result().await) })
    }

    fn run_transaction(&mut self, step: &StepId, _connection: &Connection) -> Result<Outcome, Defect> {
        unreachable!("the executor runs {step} as an interactive transaction")
    }

    fn as_worker_instance(&mut self) -> Option<&mut WorkerInstance> {
        Some(self)
    }
}

impl Drop for WorkerInstance {
    fn drop(&mut self) {
        RUN_GAUGE.decrement(1);
        if self.input.is_some() {
            return;
        }
        if !self.is_ended && self.assignment.mailbox.set_idle_deadline(None) {
            let keeps_attempts = self.has_failed || self.is_replaced || self.session.is_closed();
            self.assignment
                .worker
                .send_message(&ServerMessage::Evict { run_id: self.assignment.run_id, keeps_attempts });
        }
        if self.assignment.probation.is_some() && !self.has_failed && !self.is_replaced {
            self.runtime.workers.suspects.clear_workflow(self.session.id(), &self.workflow_id);
        }
    }
}
