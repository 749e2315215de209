//! One replay of a journal of version 1, and the live run that may follow it. No I/O.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Waker;

use parking_lot::{Mutex, MutexGuard};
use quirelog_workflow::version_1::TrialPoll;
use quirelog_workflow::{Defect, Entry, Exit, OperationId, Queue};
use quirelog_workflow_protocol::{EntryKind, Outcome, StepId};
use rusqlite::Connection;
use rustc_hash::{FxHashMap, FxHashSet};

use super::markers::{MarkerMode, UNRECORDED_VERSION};
use super::steps::{ActiveTransaction, Steps};
use crate::branch_tree::{BranchTree, NodeId};
use crate::definition::Program;
use crate::function::{BatchEnd, Function};
use crate::step::CONNECTION;

/// A full rotation of `tokio::join!` with this many branches.
const PROBE_POLL_COUNT: usize = 64;

pub struct Instance {
    pub function: Function,
    steps: Arc<Mutex<Steps>>,
    /// The rest of the attempts that were taken from the wake flag. They precede those that have been woken since.
    woken_attempts: BTreeSet<NodeId>,
}

impl Instance {
    pub fn new(program: &Program, input: String, marker_mode: MarkerMode) -> Self {
        let mut steps = Steps::default();
        steps.markers.mode = marker_mode;
        let (wake_flag, steps) = (steps.wake_flag.clone(), Arc::new(Mutex::new(steps)));
        let function = program.create_function(input, BranchTree::create_shared(true), steps.clone(), wake_flag);
        Self { function, steps, woken_attempts: BTreeSet::new() }
    }

    pub fn lock_steps(&self) -> MutexGuard<'_, Steps> {
        self.steps.lock()
    }

    /// A wide join of streams needs several batches. A known value is recorded between two of them, as in the journals of
    /// earlier releases. So the number of polls before each entry does not depend on how often this is called.
    fn poll_until_idle(&mut self) {
        while !self.lock_steps().operations.version_1.is_poll_deferred {
            let progress = self.lock_steps().get_progress();
            if self.poll_batch() {
                return;
            }
            let mut steps = self.lock_steps();
            steps.operations.version_1.is_poll_deferred = steps.operations.find_unrecorded().is_some();
            if steps.get_progress() == progress {
                return;
            }
        }
    }

    /// Returns whether the code is idle or has stopped.
    fn poll_batch(&mut self) -> bool {
        let exit = match self.function.poll_batch() {
            BatchEnd::Idle => return true,
            BatchEnd::Awake => return false,
            BatchEnd::Returned(exit) => exit,
            BatchEnd::Panicked(defect) => Exit::Paused(defect),
        };
        self.lock_steps().operations.exit.get_or_insert(exit);
        true
    }

    /// Runs the code until all of its branches wait, and takes its exit if it has stopped.
    pub fn advance(&mut self) -> Option<Exit> {
        self.poll_until_idle();
        self.lock_steps().operations.exit.take()
    }

    /// Returns whether the code is polling the future of operation `id`. If it only holds that future, the operation is
    /// suspended until the next poll.
    fn check_polled(&mut self, id: OperationId) -> bool {
        self.lock_steps().wake(id);
        self.poll_until_idle();
        let mut steps = self.lock_steps();
        let is_polled = steps.has_waker(id);
        if !is_polled {
            steps.operations.suspend(id);
        }
        is_polled
    }

    /// Polls the attempts that have been woken, until one has a result, or one is suspended while a transaction is due.
    pub fn poll_attempts(&mut self) {
        if self.woken_attempts.is_empty() {
            self.woken_attempts = self.function.wake_flag.take_woken_attempts();
        }
        while self.lock_steps().operations.find_unrecorded().is_none()
            && let Some(node) = self.woken_attempts.pop_first()
        {
            let Some(id) = self.lock_steps().permit_attempt(node) else { continue };
            let is_polled = self.check_polled(id);
            self.lock_steps().permitted_attempt = None;
            if !is_polled {
                self.resume_if_peeked(id);
                // If that is the step of a stream's consumer, the stream's other attempts would be suspended too.
                if self.lock_steps().operations.find_due(Queue::Transact, 0).is_some() {
                    break;
                }
            }
        }
    }

    /// The loser of a `race` is held, however it was polled before.
    fn resume_if_peeked(&mut self, id: OperationId) -> bool {
        let mut steps = self.lock_steps();
        steps.find_node(id).is_some_and(|node| !self.function.tree.lock().is_suspended(node))
            && steps.resume_if_peeked(id)
    }

    /// Returns `None` if the code holds the step's future without polling it.
    pub fn run_transaction(&mut self, id: OperationId, connection: &Connection) -> Option<Result<Outcome, Defect>> {
        let mut steps = self.lock_steps();
        steps.transaction = Some(ActiveTransaction { operation: id, result: None });
        steps.wake(id);
        drop(steps);
        CONNECTION.set(connection, || self.poll_until_idle());
        self.lock_steps().transaction.take()?.result
    }

    /// As `check_polled`, but it accepts a timer or a receiver that the code peeks at too.
    pub fn check_completable(&mut self, id: OperationId) -> bool {
        self.check_polled(id) || self.resume_if_peeked(id)
    }

    /// Completes the operation that `entry` belongs to, or all of them for a cancellation. Returns false if the
    /// function is not waiting for such an entry.
    pub fn deliver(&mut self, entry: Entry) -> bool {
        let mut steps = self.lock_steps();
        for poll in &entry.trial_polls {
            steps.poll_links.expand_poll(poll);
        }
        if entry.step.kind == EntryKind::Cancel {
            // A live run records every known value before it takes a cancellation. A held message may be unsent.
            let is_expected = steps.operations.find_due(Queue::Record, 0).is_none();
            if is_expected {
                steps.cancel_pending();
            }
            return is_expected;
        }
        steps.operations.find(&entry.step).map(|id| steps.complete(id, entry.outcome)).is_some()
    }

    /// Runs the code as `advance` does, and past the markers that `MarkerMode::Suspend` has suspended. Those wait while
    /// the code is at `next_step` and that is a marker, because a live run records markers before anything else.
    pub fn advance_replay(&mut self, next_step: Option<&StepId>) -> Option<Exit> {
        loop {
            let exit = self.advance();
            let mut steps = self.lock_steps();
            let is_marker_next =
                next_step.is_some_and(|step| step.kind == EntryKind::Version && steps.operations.find(step).is_some());
            if exit.is_some() || is_marker_next || steps.markers.mode != MarkerMode::Suspend {
                return exit;
            }
            let id = steps.operations.find_due(Queue::Version, 0)?;
            steps.complete(id, Ok(UNRECORDED_VERSION.into()));
        }
    }

    /// Call it after the last entry. With `has_passed_end`, an earlier run has already executed the code that follows
    /// that entry, so the markers in it are newer than the workflow.
    pub fn finish_replay(&mut self, has_passed_end: bool) {
        let exit = if has_passed_end { self.advance_replay(None) } else { None };
        let mut steps = self.lock_steps();
        steps.operations.exit = steps.operations.exit.take().or(exit);
        steps.markers.mode = MarkerMode::Record;
    }

    /// Delivers the journal's entry at `index`, or describes how the code differs from the journal.
    pub fn replay(&mut self, index: u32, mut entry: Entry) -> Result<(), Defect> {
        let step = entry.step.clone();
        let exit = self.advance_replay(Some(&step));
        if exit.is_none() {
            self.lock_steps().finish_delivery();
            std::mem::take(&mut entry.trial_polls).iter().for_each(|poll| self.repeat_trial_poll(poll));
            self.lock_steps().start_delivery(index, &step);
            if self.deliver(entry) {
                return Ok(());
            }
        }
        Err(self.lock_steps().operations.describe_mismatch(index, &step, exit))
    }

    fn repeat_trial_poll(&mut self, poll: &TrialPoll) {
        let successors = self.lock_steps().poll_links.expand_poll(poll);
        for step in std::iter::repeat_n(&poll.step, usize::from(poll.repeat_count) + 1).chain(&successors) {
            let Some(id) = self.lock_steps().operations.find(step) else { continue };
            self.check_polled(id);
        }
    }

    /// Replays the `entry` of a shared step, and returns whether the number of earlier polls may decide which branch has which
    /// of the following steps. It adds polls, so this instance must not run the workflow afterwards.
    pub fn probe_branch_order(&mut self, index: u32, entry: Entry) -> Result<bool, Defect> {
        self.advance_replay(Some(&entry.step));
        let id = self.lock_steps().operations.find(&entry.step);
        let has_several_branches = self.trace_polls(id.as_slice()).len() > 1;
        let first_id = self.lock_steps().operations.get_next_id();
        self.replay(index, entry)?;
        self.advance();
        let steps = self.lock_steps();
        let successors: FxHashMap<_, _> = (first_id..steps.operations.get_next_id())
            .filter_map(|id| Some((id, steps.operations.get(id)?.step.clone())))
            .collect();
        drop(steps);
        let ids = Vec::from_iter(successors.keys().copied());
        if ids.len() <= 1 {
            // The consumer of a stream takes its step while the branches are not polled, so their order does not show.
            return Ok(has_several_branches && self.trace_polls(&ids).len() == 1);
        }
        let mut trace_order = |has_extra_poll: bool| {
            // A yield doubles each poll, which would hide the rotation of two branches.
            if has_extra_poll {
                Waker::from(self.function.wake_flag.clone()).wake();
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
        self.lock_steps().poll_log = Some(Vec::new());
        ids.iter().for_each(|&id| self.lock_steps().wake(id));
        self.advance();
        let (poll_log, ids) = (self.lock_steps().poll_log.take(), FxHashSet::from_iter(ids));
        poll_log.into_iter().flatten().filter(|id| ids.contains(id)).collect()
    }
}
