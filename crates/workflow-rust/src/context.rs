//! The steps that a workflow function can take.

use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use quirelog_workflow::{Defect, Exit, Registry, Schedule, check_message, convert_to_ms};
use quirelog_workflow_protocol::{ArgumentHash, MessageRequest, Request, Timer};
use rusqlite::Connection;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use crate::definition::find_input_probe;
use crate::null_markers::{InputProbe, is_plain_json_sufficient};
use crate::step::{CancellationDeferral, PendingStep, RunState};
use crate::system_random::hash_draws;
use crate::values::{check_plain_json, encode_plain_value, encode_result, encode_value, hash_message, hash_signal};
use crate::{Error, Result, Winner, race};

/// A workflow's access to its session and to the outside world. Each async method is a journaled step.
///
/// A step starts when its future is first polled. Steps are matched to the journal by branch, kind, name and occurrence, so
/// a loop may reuse a name. Once the workflow is cancelled, the steps in progress return an error for which
/// [`Error::is_cancelled`] holds, and later steps run normally.
#[derive(Clone)]
pub struct Context {
    shared: Arc<SharedContext>,
    creates_sessions: bool,
}

struct SharedContext {
    session_id: String,
    workflow_id: String,
    /// The probe of this workflow's own input type.
    input_probe: InputProbe,
    registry: Arc<Registry>,
    run: RunState,
}

impl Context {
    pub(crate) fn new(
        session_id: String,
        workflow_id: String,
        input_probe: InputProbe,
        registry: Arc<Registry>,
        run: RunState,
    ) -> Self {
        // Every message of the release that began such a run could create its target.
        let creates_sessions = run.tree.lock().is_version_1;
        Self {
            shared: Arc::new(SharedContext { session_id, workflow_id, input_probe, registry, run }),
            creates_sessions,
        }
    }

    /// Whether release 0.3.0 or an earlier one began the run.
    pub(crate) fn has_journal_version_1(&self) -> bool {
        self.shared.run.tree.lock().is_version_1
    }

    /// The session that this workflow runs in.
    pub fn session_id(&self) -> &str {
        &self.shared.session_id
    }

    /// This workflow's id, unique in its session.
    pub fn workflow_id(&self) -> &str {
        &self.shared.workflow_id
    }

    /// Runs `body` in one SQL transaction, which commits exactly once, atomically with the journal entry.
    ///
    /// After a rollback the workflow is replayed, and `body` is called again. So it must have no effect outside the database.
    /// If it returns an error, its changes are rolled back and the error is the step's result.
    pub async fn transact<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        body: impl Fn(&Connection) -> Result<T>,
    ) -> Result<T> {
        let step = self.start_hashed_step(name, Request::Transact, hash_draws());
        step.wait_for_transaction(move |connection| encode_result(body(connection))).await
    }

    /// Waits for at least `duration`.
    pub async fn sleep(&self, name: &str, duration: Duration) -> Result<()> {
        self.wait_for_timer(name, Timer::Duration { duration_ms: convert_to_ms(duration) }).await
    }

    /// Waits until `deadline`. The deadline is recorded, so a sleeping workflow keeps it when the code changes.
    pub async fn sleep_until(&self, name: &str, deadline: Timestamp) -> Result<()> {
        self.wait_for_timer(name, Timer::Deadline { deadline }).await
    }

    /// Waits for the first occurrence of `schedule` that is later than `after`, and returns its time without jitter.
    ///
    /// Pass the previous occurrence as `after` to catch up on missed ones, or [`Context::now`] to skip them.
    pub async fn sleep_until_next(&self, name: &str, schedule: &Schedule, after: Timestamp) -> Result<Timestamp> {
        self.wait_for_timer(name, schedule.create_timer(after)?).await
    }

    async fn wait_for_timer<T: DeserializeOwned>(&self, name: &str, timer: Timer) -> Result<T> {
        self.start_step(name, Request::Sleep { timer }).wait().await
    }

    /// Consumes the oldest signal called `name`, waiting for one if none is buffered.
    ///
    /// A payload that is not a valid `T` is consumed too, and returned as an error. If that fails the workflow, a retry
    /// waits for the signal again.
    pub async fn wait_for_signal<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let step = self.start_step(name, Request::WaitForSignal);
        let payload: Box<RawValue> = step.wait().await?;
        decode_signal(&step, name, &payload)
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

    /// Like [`Context::wait_for_signal`], but returns `None` at once if no such signal is buffered.
    pub async fn try_take_signal<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let step = self.start_step(name, Request::TryTakeSignal);
        let payloads: Vec<Box<RawValue>> = step.wait().await?;
        payloads.first().map(|payload| decode_signal(&step, name, payload)).transpose()
    }

    /// Returns a context whose messages create a target session that has never existed.
    pub fn with_session_creation(&self) -> Self {
        Self { creates_sessions: true, ..self.clone() }
    }

    /// Starts the workflow `workflow_name` in `session`, exactly once, and returns its id without waiting for it.
    ///
    /// If the session does not exist, [`Error::is_not_run`] holds for the error, unless this context is from
    /// [`Context::with_session_creation`]. The message is dropped if the target is deleted before it arrives. Workflows
    /// that one session starts in another run in the order of sending: each begins after the previous one has ended or
    /// first waited.
    pub async fn send(&self, session: &str, workflow_name: &str, input: &impl Serialize) -> Result<String> {
        self.start_workflow(session, workflow_name, input, |message| Request::Send { message }).await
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
        self.start_workflow(session, workflow_name, input, |message| Request::Call { message, deadline: None }).await
    }

    /// Like [`Context::call`], but cancels the called workflow at `deadline`. It returns only that workflow's answer, so the
    /// result tells whether to compensate, which the result of a [`race`] with a timer cannot.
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
        let create_request = |message| Request::Call { message, deadline: Some(deadline) };
        self.start_workflow(session, workflow_name, input, create_request).await
    }

    /// Sends the signal `name` to the workflow `workflow_id` in `session`, exactly once, and returns once it is buffered there.
    ///
    /// [`Error::is_not_run`] holds for the error if the session or the workflow does not exist, or if that workflow has ended
    /// or has too many unconsumed signals. [`Error::is_outcome_unknown`] holds if the session was deleted meanwhile.
    pub async fn send_signal(
        &self,
        session: &str,
        workflow_id: &str,
        name: &str,
        payload: &impl Serialize,
    ) -> Result<()> {
        let input = self.unwrap_or_pause(encode_plain_value("the payload of send_signal", payload)).await;
        let input = input.map_err(Error::signal_refused)?;
        let message = MessageRequest { session_id: session.into(), input, create_session: self.creates_sessions };
        let argument_hash = hash_signal(&message, workflow_id);
        let request = Request::SendSignal { message, workflow_id: workflow_id.into() };
        self.shared.run.start_step(name, request, Some(ArgumentHash { values: argument_hash, names: 0 })).wait().await
    }

    async fn start_workflow<T: DeserializeOwned>(
        &self,
        session: &str,
        name: &str,
        value: &impl Serialize,
        create_request: impl FnOnce(MessageRequest) -> Request,
    ) -> Result<T> {
        // No journal has these errors, so a run of version 1 must get the ones that it may have seen already.
        let mark_not_run = |error| if self.shared.run.tree.lock().is_version_1 { error } else { Error::not_run(error) };
        let input = self.unwrap_or_pause(encode_value(value)).await.map_err(mark_not_run)?;
        let message = MessageRequest { session_id: session.into(), input, create_session: self.creates_sessions };
        check_message(name, &message).map_err(mark_not_run)?;
        let has_null = message.input.contains("null");
        let argument_hash = hash_message(&message);
        let step = self.shared.run.start_step(
            name,
            create_request(message),
            Some(ArgumentHash { values: argument_hash, names: 0 }),
        );
        if has_null
            && let Err(reason) = check_plain_json("the input", value)
            && !find_input_probe(&self.shared.registry, name)
                .is_some_and(|probe| is_plain_json_sufficient(value, probe))
        {
            step.refuse_message(reason);
        }
        step.wait().await
    }

    /// The current time, recorded so that a replay sees the same value. It never precedes an expired timer's deadline.
    pub async fn now(&self) -> Timestamp {
        self.wait_for_value(self.start_step("now", Request::ReadClock)).await
    }

    /// A uniformly distributed random number, recorded so that a replay sees the same value.
    pub async fn random_u64(&self) -> u64 {
        self.wait_for_value(self.start_step("u64", Request::DrawInteger)).await
    }

    /// A random UUID, recorded so that a replay sees the same value.
    pub async fn random_uuid(&self) -> String {
        self.wait_for_value(self.start_step("uuid", Request::DrawUuid)).await
    }

    /// Marks a change in the code. Returns the version with which this workflow first passed this point: 0 if that
    /// was before the marker existed, and `current_version` if it is passing it now. Markers with the same `name` and
    /// `current_version`, as in a loop, count as one point until [`Context::continue_as_new`].
    pub async fn version(&self, name: &str, current_version: u32) -> u32 {
        let version = self.wait_for_value(self.shared.run.start_marker(name, current_version)).await;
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
        let _deferral = CancellationDeferral::new(&self.shared.run);
        steps.await
    }

    /// Restarts this workflow with `input` and an empty journal. Its id and buffered signals are kept.
    ///
    /// It returns only if `input` exceeds the size limit.
    pub async fn continue_as_new<T>(&self, input: &impl Serialize) -> Result<T> {
        let outcome = match encode_plain_value("the input of continue_as_new", input) {
            Err(_) if is_plain_json_sufficient(input, self.shared.input_probe) => encode_value(input),
            outcome => outcome,
        };
        let input = self.unwrap_or_pause(outcome).await?;
        self.shared.run.exit(Exit::ContinuedAsNew { input }).await
    }

    fn start_step(&self, name: &str, request: Request) -> PendingStep<'_> {
        self.start_hashed_step(name, request, None)
    }

    pub(crate) fn start_hashed_step(
        &self,
        name: &str,
        request: Request,
        hash: Option<ArgumentHash>,
    ) -> PendingStep<'_> {
        self.shared.run.start_step(name, request, hash)
    }

    /// For a step that no cancellation interrupts.
    async fn wait_for_value<T: DeserializeOwned>(&self, step: PendingStep<'_>) -> T {
        match step.wait().await {
            Ok(value) => value,
            Err(error) => {
                self.shared.run.exit(Exit::Paused(Defect(format!("a recorded value is missing: {error}")))).await
            }
        }
    }

    pub(crate) async fn unwrap_or_pause<T>(&self, result: Result<T, Defect>) -> T {
        match result {
            Ok(value) => value,
            Err(defect) => self.shared.run.exit(Exit::Paused(defect)).await,
        }
    }
}

fn decode_signal<T: DeserializeOwned>(step: &PendingStep<'_>, name: &str, payload: &RawValue) -> Result<T> {
    serde_json::from_str(payload.get()).map_err(|error| {
        step.reject_signal();
        Error::new(format!("signal {name:?} has an invalid payload: {error}"))
    })
}
