//! The steps that a workflow function can take.

use std::sync::{Arc, Weak};
use std::time::Duration;

use jiff::Timestamp;
use parking_lot::Mutex;
use quirelog_engine::clock::Clock;
use quirelog_format::SessionId;
use rusqlite::Connection;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use super::concurrency::{Winner, race};
use super::entry::{Defect, EntryKind, check_plain_json, encode_plain_value, encode_result, encode_value};
use super::message::{self, Binding, Caller, MAX_PAYLOAD_BYTES, Message, MessageSeed, OutgoingMessage};
use super::null_markers::is_plain_json_sufficient;
use super::operations::{Exit, FailedCall, Operations, Request};
use super::step::{CancellationDeferral, PendingStep, exit_workflow};
use super::{Error, Result, Runtime, Schedule};

/// A workflow's access to its session and to the outside world. Each async method is a journaled step.
///
/// A step starts when its future is first polled. Steps are matched to the journal by kind, name and occurrence, so
/// a loop may reuse a name. Once the workflow is cancelled, the steps in progress return an error for which
/// [`Error::is_cancelled`] holds, and later steps run normally.
#[derive(Clone)]
pub struct Context {
    pub(super) shared: Arc<SharedContext>,
}

pub(super) struct SharedContext {
    pub session_id: SessionId,
    pub workflow_id: String,
    pub workflow_key: i64,
    pub message_seed: MessageSeed,
    pub clock: Arc<dyn Clock>,
    pub operations: Mutex<Operations>,
    pub runtime: Weak<Runtime>,
}

impl SharedContext {
    pub fn is_rollback_possible(&self) -> bool {
        self.runtime.upgrade().is_none_or(|runtime| runtime.is_rollback_possible())
    }

    /// Whether the input type that this process has registered for `workflow_name` loses nothing in the plain JSON of `input`.
    fn accepts_plain_input(&self, workflow_name: &str, input: &impl Serialize) -> bool {
        let probe = self
            .runtime
            .upgrade()
            .and_then(|runtime| Some(runtime.registry.get_definition(workflow_name)?.input_probe));
        probe.is_some_and(|probe| is_plain_json_sufficient(input, probe))
    }
}

impl Context {
    /// The session that this workflow runs in.
    pub fn session_id(&self) -> &str {
        self.shared.session_id.as_str()
    }

    /// This workflow's id, unique in its session.
    pub fn workflow_id(&self) -> &str {
        &self.shared.workflow_id
    }

    /// Runs `body` in one SQL transaction, which commits exactly once, atomically with the journal entry.
    ///
    /// `body` may be called again after a rollback, so it must have no effect outside the database. If it returns an
    /// error, its changes are rolled back and the error is the step's result.
    pub async fn transact<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        body: impl Fn(&Connection) -> Result<T>,
    ) -> Result<T> {
        let step = self.register(EntryKind::Transact, name, Request::Transact);
        let is_rollback_possible = || self.shared.is_rollback_possible();
        step.wait_for_transaction(move |connection| encode_result(body(connection), is_rollback_possible)).await
    }

    /// Waits for at least `duration`.
    pub async fn sleep(&self, name: &str, duration: Duration) -> Result<()> {
        // Rounding up would let a message that races with a zero `duration` leave before the timer is due.
        let clock = &self.shared.clock;
        let start_ms = self.clamp_time(if duration.is_zero() { clock.now_ms() } else { clock.now_ceiling_ms() });
        let until_ms = start_ms.saturating_add(convert_to_ms(duration));
        let deadline = convert_to_timestamp(until_ms);
        self.wait_for_deadline(name, self.record(EntryKind::Timer, name, deadline).await).await
    }

    /// Waits until `deadline`. The deadline is recorded, so a sleeping workflow keeps it when the code changes.
    pub async fn sleep_until(&self, name: &str, deadline: Timestamp) -> Result<()> {
        let deadline = self.record(EntryKind::Timer, name, deadline).await;
        self.wait_for_deadline(name, deadline).await
    }

    /// Waits for the first occurrence of `schedule` that is later than `after`, and returns its time without jitter.
    ///
    /// Pass the previous occurrence as `after` to catch up on missed ones, or [`Context::now`] to skip them.
    pub async fn sleep_until_next(&self, name: &str, schedule: &Schedule, after: Timestamp) -> Result<Timestamp> {
        let timer = schedule.create_timer(after)?;
        let timer = self.record(EntryKind::Timer, name, timer).await;
        self.wait_for_deadline(name, timer.deadline).await?;
        Ok(timer.occurrence)
    }

    async fn wait_for_deadline(&self, name: &str, deadline: Timestamp) -> Result<()> {
        let until_ms = convert_deadline_to_ms(deadline);
        self.register(EntryKind::Sleep, name, Request::Sleep { until_ms }).wait().await
    }

    /// Consumes the oldest signal called `name`, waiting for one if none is buffered.
    ///
    /// A payload that is not a valid `T` is consumed too, and returned as an error. If that fails the workflow, a retry
    /// waits for the signal again.
    pub async fn wait_for_signal<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let inbox_name = message::format_signal_inbox_name(name).into();
        let step = self.register(EntryKind::Signal, name, Request::Receive { inbox_name });
        let step_id = step.get_step_id();
        let payload: Box<RawValue> = step.wait().await?;
        serde_json::from_str(payload.get()).map_err(|error| {
            self.shared.operations.lock().rejected_signals.insert(step_id);
            Error::new(format!("signal {name:?} has an invalid payload: {error}"))
        })
    }

    /// Like [`Context::wait_for_signal`], but returns `None` after `timeout`. A later signal stays buffered.
    pub async fn wait_for_signal_with_timeout<T: DeserializeOwned>(
        &self,
        name: &str,
        timeout: Duration,
    ) -> Result<Option<T>> {
        match race(self.wait_for_signal(name), self.sleep(name, timeout)).await {
            Winner::First(payload) => payload.map(Some),
            Winner::Second(expiry) => expiry.map(|()| None),
        }
    }

    /// Starts the workflow `workflow_name` in `session`, exactly once, and returns its id without waiting for it.
    ///
    /// The target session is created if it has never existed. The message is dropped if the target has been deleted,
    /// or is deleted before it arrives. Workflows that one session starts in another run in the order of sending: each
    /// begins after the previous one has ended or first waited.
    pub async fn send(&self, session: &str, workflow_name: &str, input: &impl Serialize) -> Result<String> {
        self.start_workflow(EntryKind::Send, session, workflow_name, input, None).await
    }

    /// Like [`Context::send`], but waits for the started workflow and returns its output or its error.
    ///
    /// If the target is deleted, [`Error::is_not_run`] or [`Error::is_outcome_unknown`] holds for the error.
    pub async fn call<T: DeserializeOwned>(
        &self,
        session: &str,
        workflow_name: &str,
        input: &impl Serialize,
    ) -> Result<T> {
        self.call_workflow(session, workflow_name, input, None).await
    }

    /// Like [`Context::call`], but cancels the called workflow at `deadline`. It returns only that workflow's answer, so the
    /// result tells whether to compensate, which the result of a `race` with a timer cannot.
    ///
    /// [`Error::is_not_run`] holds if the workflow had no effect by the time of its cancellation, or if `deadline` has already
    /// passed. [`Error::is_outcome_unknown`] holds if it ended as cancelled after it had taken steps.
    pub async fn call_with_deadline<T: DeserializeOwned>(
        &self,
        session: &str,
        workflow_name: &str,
        input: &impl Serialize,
        deadline: Timestamp,
    ) -> Result<T> {
        self.call_workflow(session, workflow_name, input, Some(convert_deadline_to_ms(deadline))).await
    }

    async fn call_workflow<T: DeserializeOwned>(
        &self,
        session: &str,
        workflow_name: &str,
        input: &impl Serialize,
        deadline_ms: Option<u64>,
    ) -> Result<T> {
        let caller = Caller::new(self.shared.session_id.clone(), self.shared.workflow_key, deadline_ms);
        let callee_id = self.start_workflow(EntryKind::Call, session, workflow_name, input, Some(caller)).await?;
        let inbox_name = message::format_reply_inbox_name(&callee_id).into();
        let step = self.register(EntryKind::Reply, workflow_name, Request::Receive { inbox_name });
        let step_id = step.get_step_id();
        let result = step.wait().await;
        if result.as_ref().is_err_and(Error::is_callee_failure) {
            let call = FailedCall { target: SessionId::new(session)?, callee_id, deadline_ms };
            self.shared.operations.lock().failed_calls.insert(step_id, call);
        }
        result
    }

    async fn start_workflow(
        &self,
        kind: EntryKind,
        session: &str,
        name: &str,
        input: &impl Serialize,
        caller: Option<Caller>,
    ) -> Result<String> {
        let target = SessionId::new(session)?;
        super::check_name("workflow name", name)?;
        let (value, input) = (input, self.unwrap_or_pause(encode_value(input)).await?);
        if input.len() > MAX_PAYLOAD_BYTES {
            return Err(Error::new(format!("input has {} bytes, over the limit of {MAX_PAYLOAD_BYTES}", input.len())));
        }
        let step = self.shared.operations.lock().get_next_step_id(kind, name);
        if input.contains("null")
            && let Err(reason) = check_plain_json("the input", value)
            && !self.shared.accepts_plain_input(name, value)
        {
            // An earlier release may have sent it, so only the executor pauses the workflow.
            return self.register(kind, name, Request::Pause(Defect(format!("{step}: {reason}")))).wait().await;
        }
        let workflow_id = self.shared.message_seed.derive_callee_id(&self.shared.session_id, &step, &target, &input);
        let outcome = Ok(format!("\"{workflow_id}\""));
        let message = Message::Start { workflow_id, name: name.into(), input, caller, binding: Binding::Unresolved };
        self.register(kind, name, Request::Record(outcome, Some(OutgoingMessage { target, message }))).wait().await
    }

    /// The current time, recorded so that a replay sees the same value. It never precedes an expired timer's deadline.
    pub async fn now(&self) -> Timestamp {
        self.record(EntryKind::Time, "now", convert_to_timestamp(self.clamp_time(self.shared.clock.now_ms()))).await
    }

    fn clamp_time(&self, time_ms: u64) -> u64 {
        time_ms.max(self.shared.operations.lock().min_time_ms)
    }

    /// A uniformly distributed random number, recorded so that a replay sees the same value.
    pub async fn random_u64(&self) -> u64 {
        self.record(EntryKind::Random, "u64", quirelog_random::draw_value()).await
    }

    /// A random UUID, recorded so that a replay sees the same value.
    pub async fn random_uuid(&self) -> String {
        self.record(EntryKind::Random, "uuid", quirelog_random::draw_uuid().to_string()).await
    }

    /// Marks a change in the code. Returns the version with which this workflow first passed this point: 0 if that
    /// was before the marker existed, and `current_version` if it is passing it now. Markers with the same `name` and
    /// `current_version`, as in a loop, count as one point until [`Context::continue_as_new`].
    pub async fn version(&self, name: &str, current_version: u32) -> u32 {
        let version = self.record(EntryKind::Version, name, current_version).await;
        if version > current_version {
            let reason =
                format!("marker {name:?} recorded version {version}, but the code has version {current_version}");
            return self.unwrap_or_pause(Err(Defect(reason))).await;
        }
        version
    }

    /// Runs `steps` to their end. A cancellation that arrives meanwhile is delivered afterwards, if the workflow takes
    /// another step.
    pub async fn defer_cancellation<F: Future>(&self, steps: F) -> F::Output {
        let _deferral = CancellationDeferral::new(&self.shared.operations);
        steps.await
    }

    /// Restarts this workflow with `input` and an empty journal. Its id and buffered signals are kept.
    ///
    /// It returns only if `input` exceeds the size limit.
    pub async fn continue_as_new<T>(&self, input: &impl Serialize) -> Result<T> {
        let input = self.unwrap_or_pause(encode_plain_value("the input of continue_as_new", input)).await?;
        exit_workflow(&self.shared.operations, Exit::ContinuedAsNew { input }).await
    }

    pub(super) fn register(&self, kind: EntryKind, name: &str, request: Request) -> PendingStep<'_> {
        PendingStep::register(&self.shared.operations, kind, name, request)
    }

    /// Returns the recorded value, which is `value` unless this is a replay. Cancellation never interrupts it.
    pub(super) async fn record<T: Serialize + DeserializeOwned>(&self, kind: EntryKind, name: &str, value: T) -> T {
        let outcome = self.unwrap_or_pause(encode_value(&value)).await;
        let result = self.register(kind, name, Request::Record(outcome, None)).wait().await;
        self.unwrap_or_pause(result.map_err(|error| Defect(format!("{kind} {name:?} has no value: {error}")))).await
    }

    async fn unwrap_or_pause<T>(&self, result: Result<T, Defect>) -> T {
        match result {
            Ok(value) => value,
            Err(defect) => exit_workflow(&self.shared.operations, Exit::Paused(defect)).await,
        }
    }
}

/// Rounds up, so that no timer is early.
pub fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX)
}

fn convert_deadline_to_ms(deadline: Timestamp) -> u64 {
    convert_to_ms(deadline.as_duration().try_into().unwrap_or_default())
}

/// Saturates in the year 9999.
pub fn convert_to_timestamp(time_ms: u64) -> Timestamp {
    i64::try_from(time_ms).ok().and_then(|time_ms| Timestamp::from_millisecond(time_ms).ok()).unwrap_or(Timestamp::MAX)
}
