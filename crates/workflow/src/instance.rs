//! A workflow function in memory: polling it, delivering journal entries to it, and matching them on replay. No I/O.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::{Poll, Waker};

use futures::FutureExt;
use parking_lot::MutexGuard;
use rusqlite::Connection;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::task::unconstrained;

use super::Context;
use super::entry::{Defect, Entry, EntryKind, Outcome, StepId, TrialPoll};
use super::markers::{MarkerMode, UNRECORDED_VERSION};
use super::operations::{ActiveTransaction, Exit, OperationId, Operations, Queue, Request};
use super::registry::WorkflowFuture;
use super::runtime::HangGuard;
use super::step::CONNECTION;
use super::wake::WakeFlag;

/// Bounds the polls without progress, since a future that is not a step may wake itself forever.
const MAX_POLL_COUNT: usize = 1_024;
/// A full rotation of `tokio::join!` with this many branches.
const PROBE_POLL_COUNT: usize = 64;
const MAX_LISTED_STEP_COUNT: usize = 8;

/// One run of a workflow's code. The runtime sees only the operations that it registers, so the code could be in
/// another language or process.
pub trait Instance: Send {
    fn get_workflow_id(&self) -> &str;

    fn lock_operations(&self) -> MutexGuard<'_, Operations>;

    fn get_wake_flag(&self) -> Arc<WakeFlag>;

    /// Runs the code until all of its branches wait, and returns its exit if it has stopped.
    fn advance(&mut self) -> Option<Exit>;

    /// Returns whether the code is polling the future of operation `id`. If it only holds that future, the operation is
    /// suspended until the next poll.
    fn check_polled(&mut self, id: OperationId) -> bool;

    /// Polls the attempts that have been woken, until one has a result, or one is suspended while a transaction is due.
    /// Returns whether any of them was suspended.
    fn poll_attempts(&mut self) -> bool;

    /// Runs the body of the `transact` operation `id` on `connection`. The operation stays pending. Returns `None`
    /// if the code holds the step's future without polling it.
    fn run_transaction(&mut self, id: OperationId, connection: &Connection) -> Option<Result<Outcome, Defect>>;
}

/// An async Rust function in this process.
pub struct FutureInstance {
    /// `None` once it has returned or panicked.
    future: Option<WorkflowFuture>,
    context: Context,
    wake_flag: Arc<WakeFlag>,
    waker: Waker,
    hang_guard: Arc<HangGuard>,
    /// The rest of the attempts that were taken from `wake_flag`. They precede those that have been woken since.
    woken_attempts: BTreeSet<OperationId>,
}

impl FutureInstance {
    pub fn new(context: Context, future: WorkflowFuture, hang_guard: Arc<HangGuard>) -> Self {
        let wake_flag = context.shared.operations.lock().wake_flag.clone();
        let waker = Waker::from(wake_flag.clone());
        waker.wake_by_ref();
        Self { future: Some(future), context, waker, wake_flag, hang_guard, woken_attempts: BTreeSet::new() }
    }

    /// A wide join of streams needs several batches. A known value is recorded between two of them, as in the journals of
    /// earlier releases. So the number of polls before each entry does not depend on how often this is called.
    fn poll_until_idle(&mut self) {
        while !self.lock_operations().is_poll_deferred {
            let progress = self.lock_operations().get_progress();
            if self.poll_batch() {
                return;
            }
            let mut operations = self.lock_operations();
            operations.is_poll_deferred = operations.find_unrecorded().is_some();
            if operations.get_progress() == progress {
                return;
            }
        }
    }

    /// Returns whether the code is idle or has stopped.
    fn poll_batch(&mut self) -> bool {
        for _ in 0..MAX_POLL_COUNT {
            let Some(future) = &mut self.future else { return true };
            if !self.wake_flag.take_wake_up() {
                return true;
            }
            let mut context = std::task::Context::from_waker(&self.waker);
            // `tokio::select!` polls no branch while the task's cooperative budget is exhausted.
            let poll = AssertUnwindSafe(|| unconstrained(future).poll_unpin(&mut context));
            let exit = match self.hang_guard.run_code(|| catch_unwind(poll)) {
                Ok(Poll::Pending) => continue,
                Ok(Poll::Ready(result)) => result.map_or_else(Exit::Paused, Exit::Returned),
                Err(payload) => Exit::Paused(Defect::from_panic(payload)),
            };
            self.future = None;
            self.lock_operations().exit.get_or_insert(exit);
        }
        false
    }
}

impl Drop for FutureInstance {
    /// The destructors of the function's variables are application code too.
    fn drop(&mut self) {
        if let Some(future) = self.future.take() {
            self.hang_guard.run_code(|| drop(future));
        }
    }
}

impl Instance for FutureInstance {
    fn get_workflow_id(&self) -> &str {
        self.context.workflow_id()
    }

    fn lock_operations(&self) -> MutexGuard<'_, Operations> {
        self.context.shared.operations.lock()
    }

    fn get_wake_flag(&self) -> Arc<WakeFlag> {
        self.wake_flag.clone()
    }

    fn advance(&mut self) -> Option<Exit> {
        self.poll_until_idle();
        self.lock_operations().exit.take()
    }

    fn check_polled(&mut self, id: OperationId) -> bool {
        self.lock_operations().wake(id);
        self.poll_until_idle();
        let mut operations = self.lock_operations();
        let is_polled = operations.get(id).is_some_and(|operation| operation.waker.is_some());
        if !is_polled {
            operations.suspend(id);
        }
        is_polled
    }

    fn poll_attempts(&mut self) -> bool {
        if self.woken_attempts.is_empty() {
            self.woken_attempts = self.wake_flag.take_woken_attempts();
        }
        let mut has_suspended = false;
        while self.lock_operations().find_unrecorded().is_none()
            && let Some(id) = self.woken_attempts.pop_first()
        {
            let mut operations = self.lock_operations();
            if operations.get(id).is_some_and(|operation| matches!(operation.request, Request::Attempt)) {
                operations.attempt = Some(id);
                drop(operations);
                let is_polled = self.check_polled(id);
                let mut operations = self.lock_operations();
                operations.attempt = None;
                if !is_polled {
                    has_suspended = true;
                    operations.resume_if_peeked(id);
                    // If that is the step of a stream's consumer, the stream's other attempts would be suspended too.
                    if operations.find_due(Queue::Transact, 0).is_some() {
                        break;
                    }
                }
            }
        }
        has_suspended
    }

    fn run_transaction(&mut self, id: OperationId, connection: &Connection) -> Option<Result<Outcome, Defect>> {
        let mut operations = self.lock_operations();
        operations.transaction = Some(ActiveTransaction { operation: id, result: None });
        operations.wake(id);
        drop(operations);
        CONNECTION.set(connection, || self.poll_until_idle());
        self.lock_operations().transaction.take()?.result
    }
}

impl dyn Instance {
    pub fn is_cancellable(&self) -> bool {
        self.lock_operations().cancellation_deferral_count == 0
    }

    /// As `check_polled`, but it accepts a timer or a receiver that the code peeks at too.
    pub fn check_completable(&mut self, id: OperationId) -> bool {
        self.check_polled(id) || self.lock_operations().resume_if_peeked(id)
    }

    /// Completes the operation that `entry` belongs to, or all of them for a cancellation. Returns false if the
    /// function is not waiting for such an entry.
    pub fn deliver(&mut self, entry: Entry) -> bool {
        let mut operations = self.lock_operations();
        for poll in &entry.trial_polls {
            operations.poll_links.expand_poll(poll);
        }
        if entry.step.kind == EntryKind::Cancel {
            // A live run records every known value before it takes a cancellation. A held message may be unsent.
            let is_expected = operations.find_due(Queue::Record, 0).is_none();
            if is_expected {
                operations.cancel_pending();
            }
            return is_expected;
        }
        operations.find(&entry.step).map(|id| operations.complete(id, entry.outcome)).is_some()
    }

    /// Runs the code as `advance` does, and past the markers that `MarkerMode::Suspend` has suspended. Those wait while
    /// the code is at `next_step` and that is a marker, because a live run records markers before anything else.
    pub fn advance_replay(&mut self, next_step: Option<&StepId>) -> Option<Exit> {
        loop {
            let exit = self.advance();
            let mut operations = self.lock_operations();
            let is_marker_next =
                next_step.is_some_and(|step| step.kind == EntryKind::Version && operations.find(step).is_some());
            if exit.is_some() || is_marker_next || operations.markers.mode != MarkerMode::Suspend {
                return exit;
            }
            let id = operations.find_due(Queue::Version, 0)?;
            operations.complete(id, Ok(UNRECORDED_VERSION.into()));
        }
    }

    /// Call it after the last entry. With `has_passed_end`, an earlier run has already executed the code that follows
    /// that entry, so the markers in it are newer than the workflow.
    pub fn finish_replay(&mut self, has_passed_end: bool) {
        let exit = if has_passed_end { self.advance_replay(None) } else { None };
        let mut operations = self.lock_operations();
        operations.exit = operations.exit.take().or(exit);
        operations.markers.mode = MarkerMode::Record;
    }

    /// Delivers the journal's entry at `index` and returns the `origin_index` of its operation, or describes how the code
    /// differs from the journal.
    pub fn replay(&mut self, index: u32, mut entry: Entry) -> Result<Option<u32>, Defect> {
        let step = entry.step.clone();
        let code_behaviour = match self.advance_replay(Some(&step)) {
            Some(Exit::Paused(defect)) => return Err(defect),
            Some(Exit::Returned(Ok(_))) => "returned".to_string(),
            Some(Exit::Returned(Err(error))) => format!("returned the error {:?}", error.message()),
            Some(Exit::ContinuedAsNew { .. }) => "called continue_as_new".to_string(),
            None => {
                self.lock_operations().finish_delivery();
                std::mem::take(&mut entry.trial_polls).iter().for_each(|poll| self.repeat_trial_poll(poll));
                let mut operations = self.lock_operations();
                let origin_index = operations.find(&step).and_then(|id| operations.get(id)?.origin_index);
                operations.last_replayed_index = Some(index);
                operations.start_delivery(index, &step);
                drop(operations);
                if self.deliver(entry) {
                    return Ok(origin_index);
                }
                self.describe_pending_steps()
            }
        };
        Err(Defect(format!(
            "replay mismatch at journal index {index}: the journal has {step}, but the code {code_behaviour}"
        )))
    }

    fn repeat_trial_poll(&mut self, poll: &TrialPoll) {
        let successors = self.lock_operations().poll_links.expand_poll(poll);
        for step in std::iter::repeat_n(&poll.step, usize::from(poll.repeat_count) + 1).chain(&successors) {
            let Some(id) = self.lock_operations().find(step) else { continue };
            self.check_polled(id);
        }
    }

    /// Replays the `entry` of a shared step, and returns whether the number of earlier polls may decide which branch has which
    /// of the following steps. It adds polls, so this instance must not run the workflow afterwards.
    pub fn probe_branch_order(&mut self, index: u32, entry: Entry) -> Result<bool, Defect> {
        self.advance_replay(Some(&entry.step));
        let id = self.lock_operations().find(&entry.step);
        let has_several_branches = self.trace_polls(id.as_slice()).len() > 1;
        let first_id = self.lock_operations().get_next_id();
        self.replay(index, entry)?;
        self.advance();
        let operations = self.lock_operations();
        let successors: FxHashMap<_, _> = (first_id..operations.get_next_id())
            .filter_map(|id| Some((id, operations.get(id)?.step.clone())))
            .collect();
        drop(operations);
        let ids = Vec::from_iter(successors.keys().copied());
        if ids.len() <= 1 {
            // The consumer of a stream takes its step while the branches are not polled, so their order does not show.
            return Ok(has_several_branches && self.trace_polls(&ids).len() == 1);
        }
        let mut trace_order = |has_extra_poll: bool| {
            // A yield doubles each poll, which would hide the rotation of two branches.
            if has_extra_poll {
                Waker::from(self.get_wake_flag()).wake();
                self.advance();
            }
            let (mut ids_by_name, mut polled_ids) = (FxHashMap::<_, Vec<_>>::default(), FxHashSet::default());
            for id in self.trace_polls(&ids).into_iter().filter(|&id| polled_ids.insert(id)) {
                ids_by_name.entry((successors[&id].kind, &successors[&id].name)).or_default().push(id);
            }
            ids_by_name
        };
        let first_order = trace_order(false);
        Ok((1..2 * PROBE_POLL_COUNT).any(|poll_index| trace_order(poll_index >= PROBE_POLL_COUNT) != first_order))
    }

    /// Wakes the operations `ids`, and returns one id for each poll of them, in order.
    fn trace_polls(&mut self, ids: &[OperationId]) -> Vec<OperationId> {
        self.lock_operations().poll_log = Some(Vec::new());
        ids.iter().for_each(|&id| self.lock_operations().wake(id));
        self.advance();
        let (poll_log, ids) = (self.lock_operations().poll_log.take(), FxHashSet::from_iter(ids));
        poll_log.into_iter().flatten().filter(|id| ids.contains(id)).collect()
    }

    fn describe_pending_steps(&self) -> String {
        let operations = self.lock_operations();
        let steps: Vec<_> =
            operations.list_pending_steps().take(MAX_LISTED_STEP_COUNT).map(ToString::to_string).collect();
        if steps.is_empty() {
            "awaits a future that is not a step".into()
        } else {
            format!("expects {}", steps.join(" or "))
        }
    }
}
