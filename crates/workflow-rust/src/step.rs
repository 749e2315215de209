//! The future of a step: it registers the step, runs its closure when the core asks for that, and decodes its outcome.
//!
//! A closure may borrow the workflow's variables, so it runs inside a poll of the whole function.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, Waker, ready};

use parking_lot::Mutex;
use quirelog_workflow::{Defect, Exit};
use quirelog_workflow_protocol::{ArgumentHash, EntryKind, Outcome, Request, StepId};
use rusqlite::Connection;
use serde::de::DeserializeOwned;

use crate::branch_tree::{NodeId, SharedTree, is_current_tree, run_with_tree};
use crate::null_markers::decode_with_markers;
use crate::system_clock::run_at_step_time;
use crate::system_random::run_with_draws;
use crate::{Attempt, Result};

// The core holds the transaction while the function is polled.
scoped_tls::scoped_thread_local!(pub static CONNECTION: Connection);

/// What a poll of a step finds.
pub enum StepEvent {
    Ended(Outcome),
    /// Run the closure on `CONNECTION`, and call `end_transaction`.
    RunTransaction,
    /// Poll the attempt with `waker`, after starting `new_attempt`.
    PollAttempt {
        new_attempt: Option<Attempt>,
        waker: Waker,
    },
}

/// The steps in progress, as a run of one journal version keeps them.
pub trait StepTable: Send {
    fn start_step(&mut self, node: NodeId, step: &StepId, request: Request, argument_hash: Option<ArgumentHash>);

    /// Its value is the version.
    fn start_marker(&mut self, node: NodeId, step: &StepId, current_version: u32);

    /// Pauses the workflow instead of recording the message `node`.
    fn refuse_message(&mut self, node: NodeId, defect: Defect);

    /// Unless the step has ended, `waker` is woken for its next event.
    fn poll_step(&mut self, node: NodeId, waker: &Waker) -> Option<StepEvent>;

    fn end_transaction(&mut self, result: Result<Outcome, Defect>);

    fn end_attempt(&mut self, node: NodeId, outcome: Outcome);

    fn reject_signal(&mut self, node: NodeId);

    /// It is called for a step that has ended too.
    fn drop_step(&mut self, node: NodeId);

    /// Call it with 1 when a `defer_cancellation` scope begins, and with -1 when it ends.
    fn add_cancellation_deferrals(&mut self, count: i32);

    /// Call it when `node` has begun outside the function, so that the violation is reported without an activation.
    fn request_poll(&mut self, _node: NodeId) {}

    /// Only the first one counts.
    fn set_exit(&mut self, exit: Exit);
}

/// What the futures of one run share.
pub struct RunState {
    pub tree: SharedTree,
    pub steps: Arc<Mutex<dyn StepTable>>,
}

impl RunState {
    pub fn start_step(&self, name: &str, request: Request, argument_hash: Option<ArgumentHash>) -> PendingStep<'_> {
        let step = self.create_step(request.get_kind(), name);
        self.steps.lock().start_step(step.node, &step.id, request, argument_hash);
        step
    }

    pub fn start_marker(&self, name: &str, current_version: u32) -> PendingStep<'_> {
        let step = self.create_step(EntryKind::Version, name);
        self.steps.lock().start_marker(step.node, &step.id, current_version);
        step
    }

    fn create_step(&self, kind: EntryKind, name: &str) -> PendingStep<'_> {
        let mut tree = self.tree.lock();
        let (node, id) = tree.create_step(kind, name);
        if !is_current_tree(&self.tree) {
            tree.report_violation(format!(
                "{id} began in the closure of another step or in a spawned task; take steps only in the workflow's function, \
                 and use `join` or `map_concurrent` of `quirelog::workflow` for a task"
            ));
            drop(tree);
            self.steps.lock().request_poll(node);
        }
        PendingStep { run: self, node, id }
    }

    /// Stops the function from inside a step. The core drops the function, so this never returns.
    pub async fn exit<T>(&self, exit: Exit) -> T {
        self.steps.lock().set_exit(exit);
        self.tree.lock().mark_exit();
        std::future::pending().await
    }
}

/// Runs the closure of a step, which takes no steps, reads the real clock and may draw random values.
fn run_step_code<T>(code: impl FnOnce() -> T) -> T {
    run_with_tree(None, || run_at_step_time(|| run_with_draws(&mut None, code)))
}

/// Dropping it withdraws the step, which is how the loser of a race has no effect.
pub struct PendingStep<'a> {
    run: &'a RunState,
    node: NodeId,
    id: StepId,
}

impl PendingStep<'_> {
    fn poll_event(&self, context: &std::task::Context<'_>) -> Poll<StepEvent> {
        let event = self.run.steps.lock().poll_step(self.node, context.waker());
        match event {
            Some(StepEvent::Ended(_)) => self.run.tree.lock().remove_node(self.node, true),
            _ => self.run.tree.lock().await_node(self.node, context.waker()),
        }
        event.map_or(Poll::Pending, Poll::Ready)
    }

    /// Waits for a step that has no closure.
    pub async fn wait<T: DeserializeOwned>(&self) -> Result<T> {
        let outcome = poll_fn(|context| match self.poll_event(context) {
            Poll::Ready(StepEvent::Ended(outcome)) => Poll::Ready(outcome),
            _ => Poll::Pending,
        });
        self.decode(outcome.await).await
    }

    /// Runs `body` each time the core opens a transaction for this step.
    pub async fn wait_for_transaction<T: DeserializeOwned>(
        &self,
        mut body: impl FnMut(&Connection) -> Result<Outcome, Defect>,
    ) -> Result<T> {
        let outcome = poll_fn(|context| {
            if let StepEvent::Ended(outcome) = ready!(self.poll_event(context)) {
                return Poll::Ready(outcome);
            }
            // Caught here, so that the workflow survives a closure that unwraps the error of a page miss.
            let result = run_step_code(|| catch_unwind(AssertUnwindSafe(|| CONNECTION.with(&mut body))));
            let result = result.unwrap_or_else(|payload| Err(Defect::from_panic(payload)));
            self.run.steps.lock().end_transaction(result.map_err(|defect| self.add_step_to_defect(defect)));
            Poll::Pending
        });
        self.decode(outcome.await).await
    }

    /// Calls `start_attempt` for each attempt that the core permits, and polls its future when the core asks for that.
    pub async fn wait_for_attempts<T: DeserializeOwned, F: Future<Output = Result<Outcome, Defect>>>(
        &self,
        mut start_attempt: impl FnMut(Attempt) -> F,
    ) -> Result<T> {
        let mut attempt = pin!(None);
        let result = poll_fn(|context| {
            let (new_attempt, waker) = match ready!(self.poll_event(context)) {
                StepEvent::Ended(outcome) => return Poll::Ready(Ok(outcome)),
                StepEvent::PollAttempt { new_attempt, waker } => (new_attempt, waker),
                StepEvent::RunTransaction => return Poll::Pending,
            };
            let result = ready!(run_step_code(|| {
                if let Some(new_attempt) = new_attempt {
                    attempt.set(Some(start_attempt(new_attempt)));
                }
                let Some(future) = attempt.as_mut().as_pin_mut() else { return Poll::Pending };
                let result = ready!(future.poll(&mut std::task::Context::from_waker(&waker)));
                attempt.set(None);
                Poll::Ready(result)
            }));
            self.run.steps.lock().end_attempt(self.node, result?);
            Poll::Pending
        });
        match result.await {
            Ok(outcome) => self.decode(outcome).await,
            Err(defect) => self.run.exit(Exit::Paused(self.add_step_to_defect(defect))).await,
        }
    }

    pub fn refuse_message(&self, reason: String) {
        self.run.steps.lock().refuse_message(self.node, self.add_step_to_defect(Defect(reason)));
    }

    pub fn reject_signal(&self) {
        self.run.steps.lock().reject_signal(self.node);
    }

    async fn decode<T: DeserializeOwned>(&self, outcome: Outcome) -> Result<T> {
        let json = outcome?;
        // The whitespace in a signal or a reply may be a client's.
        if matches!(self.id.kind, EntryKind::Transact | EntryKind::Run)
            && let Some(value) = decode_with_markers(&json)
        {
            return Ok(value);
        }
        let defect = match serde_json::from_str(&json) {
            Ok(value) => return Ok(value),
            Err(error) => Defect(format!("recorded value is not a valid {}: {error}", std::any::type_name::<T>())),
        };
        self.run.exit(Exit::Paused(self.add_step_to_defect(defect))).await
    }

    fn add_step_to_defect(&self, Defect(reason): Defect) -> Defect {
        Defect(format!("{}: {reason}", self.id))
    }
}

impl Drop for PendingStep<'_> {
    fn drop(&mut self) {
        self.run.tree.lock().remove_node(self.node, false);
        self.run.steps.lock().drop_step(self.node);
    }
}

/// Keeps a cancellation undelivered for as long as it exists.
pub struct CancellationDeferral<'a>(&'a RunState);

impl<'a> CancellationDeferral<'a> {
    pub fn new(run: &'a RunState) -> Self {
        run.steps.lock().add_cancellation_deferrals(1);
        Self(run)
    }
}

impl Drop for CancellationDeferral<'_> {
    fn drop(&mut self) {
        self.0.steps.lock().add_cancellation_deferrals(-1);
    }
}
