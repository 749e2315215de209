//! The steps of a run of journal version 1, with the record of their polls.
//!
//! Each journal entry is an operation of its own, and occurrences are counted across all branches. The executor completes an
//! operation only after a trial poll has reached its future, unless the code `peeks` at it. Trial polls are stored with the next
//! entry, so that any deterministic combinator replays identically.

use std::sync::Arc;
use std::task::Waker;

use quirelog_workflow::version_1::TrialPoll;
use quirelog_workflow::{AttemptStage, Continuation, Defect, Entry, Exit, OperationId, Operations, Work};
use quirelog_workflow_protocol::{ArgumentHash, BranchPath, EntryKind, Error, Outcome, Request, StepId};
use rustc_hash::FxHashMap;

use super::markers::{MarkerMode, Markers, UNRECORDED_VERSION};
use super::peeks::{PeekTracker, PollHistory};
use super::poll_links::PollLinks;
use super::sharing::{Delivery, SharingTracker};
use crate::Attempt;
use crate::branch_tree::NodeId;
use crate::step::{StepEvent, StepTable};
use crate::wake::WakeFlag;

/// Bounds the polls that a replay repeats for one attempt. It is a multiple of every rotation of up to 12 branches.
const REPEAT_COUNT_MODULUS: u16 = 27_720;

/// What is known about the future of a pending operation.
struct PollState {
    node: NodeId,
    /// `None` from a wake-up until the next poll of the step's future.
    waker: Option<Waker>,
    /// The value of `PeekTracker::epoch` at the registration.
    epoch: u64,
    /// Whether the code was found to peek at this attempt, which its next poll therefore advances.
    is_peeked_attempt: bool,
    history: PollHistory,
    new_attempt: Option<Attempt>,
    /// An earlier release may have sent the message, so only a live run pauses for this.
    refusal: Option<Defect>,
}

/// The `transact` operation whose closure may run during the current poll.
pub struct ActiveTransaction {
    pub operation: OperationId,
    pub result: Option<Result<Outcome, Defect>>,
}

#[derive(Default)]
pub struct Steps {
    pub operations: Operations,
    occurrence_counts: FxHashMap<(EntryKind, Arc<str>), u32>,
    poll_states: FxHashMap<OperationId, PollState>,
    /// The latest operation of each step.
    operations_by_node: FxHashMap<NodeId, (OperationId, StepId)>,
    completed: FxHashMap<OperationId, Continuation>,
    deferral_count: i32,
    pub transaction: Option<ActiveTransaction>,
    /// The operation whose attempt may be polled during the current poll.
    pub permitted_attempt: Option<OperationId>,
    pub wake_flag: Arc<WakeFlag>,
    pub markers: Markers,
    /// The steps that `wake` has woken since the last completion, in the order of their first wake-ups.
    trial_polls: Vec<TrialPoll>,
    trial_poll_indexes: FxHashMap<OperationId, usize>,
    pub poll_links: PollLinks,
    peeks: PeekTracker,
    pub sharing: SharingTracker,
    /// While it is set, it receives the id of each pending operation that is polled.
    pub poll_log: Option<Vec<OperationId>>,
}

impl Steps {
    fn register(&mut self, node: NodeId, name: Arc<str>, work: Work) {
        let kind = work.get_kind();
        let occurrence_count = self.occurrence_counts.entry((kind, name.clone())).or_default();
        let step = StepId { branch: BranchPath::default(), kind, name, occurrence: *occurrence_count };
        *occurrence_count += 1;
        self.markers.add_successor(&step);
        if let Some(occurrence) = step.occurrence.checked_sub(1) {
            let is_collision = self.operations.find(&StepId { occurrence, ..step.clone() }).is_some();
            self.operations.version_1.has_name_collision |= is_collision;
        }
        let id = self.operations.insert(step.clone(), work, None);
        let is_unrecorded_marker = kind == EntryKind::Version && self.markers.is_unrecorded(&step);
        if !is_unrecorded_marker {
            self.sharing.record_registration(id, &step, self.operations.last_replayed_index);
        }
        let (epoch, history) = (self.peeks.epoch, PollHistory::default());
        let state =
            PollState { node, waker: None, epoch, is_peeked_attempt: false, history, new_attempt: None, refusal: None };
        self.poll_states.insert(id, state);
        self.operations_by_node.insert(node, (id, step));
        if is_unrecorded_marker && self.markers.mode == MarkerMode::Skip {
            self.markers.has_skipped = true;
            self.complete(id, Ok(UNRECORDED_VERSION.into()));
        }
    }

    fn find_operation(&self, node: NodeId) -> Option<OperationId> {
        self.operations_by_node.get(&node).map(|(id, _)| *id)
    }

    pub fn find_node(&self, id: OperationId) -> Option<NodeId> {
        self.poll_states.get(&id).map(|state| state.node)
    }

    pub fn has_waker(&self, id: OperationId) -> bool {
        self.poll_states.get(&id).is_some_and(|state| state.waker.is_some())
    }

    fn is_attempt_running(&self, id: OperationId) -> bool {
        self.operations.get(id).is_some_and(|operation| operation.work.is_running_attempt())
    }

    fn poll_operation(&mut self, id: OperationId, waker: &Waker) -> Option<StepEvent> {
        let is_attempt_running = self.is_attempt_running(id);
        let state = self.poll_states.get_mut(&id)?;
        state.waker = Some(waker.clone());
        let combinator_waker = Some(waker).filter(|waker| !self.wake_flag.is_target_of(waker));
        self.peeks.record_poll(&mut state.history, combinator_waker, !self.trial_polls.is_empty());
        if let Some(delivery) = self.sharing.delivery.as_mut().filter(|_| combinator_waker.is_some()) {
            delivery.record_poll(id, waker, self.wake_flag.get_wake_up_count());
        }
        if let Some(poll_log) = &mut self.poll_log {
            poll_log.push(id);
        }
        if self.operations.resume(id) {
            state.history.record_resumption();
            if is_attempt_running {
                self.wake_flag.wake_attempt(state.node);
            }
        }
        if self.transaction.as_ref().is_some_and(|active| active.operation == id && active.result.is_none()) {
            return Some(StepEvent::RunTransaction);
        }
        let is_permitted = self.permitted_attempt.take_if(|attempt_id| *attempt_id == id).is_some();
        (std::mem::take(&mut state.is_peeked_attempt) || is_permitted).then(|| StepEvent::PollAttempt {
            new_attempt: state.new_attempt.take(),
            waker: self.wake_flag.create_attempt_waker(state.node),
        })
    }

    /// Whether another step's result has preceded the message `id`, so that the code may no longer await it.
    pub fn is_overtaken(&self, id: OperationId) -> bool {
        !self.operations.version_1.is_poll_deferred
            && self.poll_states.get(&id).is_some_and(|state| state.epoch < self.peeks.epoch)
    }

    pub fn take_refusal(&mut self, id: OperationId) -> Option<Defect> {
        self.poll_states.get_mut(&id)?.refusal.take()
    }

    pub fn start_attempt(&mut self, id: OperationId, attempt: Attempt) {
        if let Some(state) = self.poll_states.get_mut(&id) {
            state.new_attempt = Some(attempt);
            self.wake_flag.wake_attempt(state.node);
        }
    }

    /// Lets the next poll of the step `node` poll its attempt, if it has one, and returns its operation.
    pub fn permit_attempt(&mut self, node: NodeId) -> Option<OperationId> {
        self.permitted_attempt = self.find_operation(node).filter(|&id| self.is_attempt_running(id));
        self.permitted_attempt
    }

    /// Adds what only this journal version knows to the `entry` of operation `id`, which must be delivered next.
    pub fn complete_entry(&self, id: OperationId, entry: &mut Entry) {
        if let Some(&Work::Marker(current_version)) = self.operations.get(id).map(|operation| &operation.work) {
            entry.outcome = Ok(self.markers.choose_version(&entry.step, current_version));
        }
        entry.trial_polls = self.poll_links.compress_polls(&self.trial_polls, &entry.step);
    }

    /// Changes whenever the code registers an operation or takes a result.
    pub fn get_progress(&self) -> (OperationId, usize) {
        (self.operations.get_next_id(), self.completed.len())
    }

    /// Wakes the operation's branch for a trial poll.
    pub fn wake(&mut self, id: OperationId) {
        let Some((operation, state)) = self.operations.get(id).zip(self.poll_states.get_mut(&id)) else { return };
        let index = *self.trial_poll_indexes.entry(id).or_insert(self.trial_polls.len());
        match self.trial_polls.get_mut(index) {
            Some(poll) => poll.repeat_count = (poll.repeat_count + 1) % REPEAT_COUNT_MODULUS,
            None => self.trial_polls.push(operation.step.clone().into()),
        }
        if let Some(waker) = state.waker.take() {
            waker.wake();
        }
    }

    /// Returns whether the code peeks at the operation `id`, whose trial poll has just failed. A timer or a receiver then returns
    /// to its queue, and may be completed. An attempt cannot progress before the code polls it.
    pub fn resume_if_peeked(&mut self, id: OperationId) -> bool {
        let is_attempt_running = self.is_attempt_running(id);
        let Some(state) = self.poll_states.get_mut(&id) else { return false };
        let is_peeked = self.peeks.is_peeked(&state.history);
        if is_attempt_running {
            state.is_peeked_attempt = is_peeked;
        } else if is_peeked {
            self.operations.resume(id);
        }
        is_peeked
    }

    pub fn complete(&mut self, id: OperationId, outcome: Outcome) {
        let Some((operation, state)) = self.operations.get(id).zip(self.poll_states.remove(&id)) else { return };
        let step = &operation.step;
        (self.trial_polls, self.trial_poll_indexes) = Default::default();
        self.peeks.record_completion(step.kind);
        self.poll_links.forget_step(step);
        let is_unrecorded = step.kind == EntryKind::Version && self.markers.is_unrecorded(step);
        self.markers.last_unrecorded = is_unrecorded.then(|| step.clone());
        if let (&Work::Marker(current_version), Ok(version)) = (&operation.work, &outcome) {
            self.markers.set_version(step, current_version, version);
        }
        self.operations.version_1.is_poll_deferred = false;
        self.completed.extend(self.operations.complete(id, outcome).map(|continuation| (id, continuation)));
        let wake_up_count = self.wake_flag.get_wake_up_count();
        if let Some(waker) = state.waker {
            waker.wake();
        }
        if let Some(delivery) = &mut self.sharing.delivery {
            let added_count = self.wake_flag.get_wake_up_count() - wake_up_count;
            delivery.expected_wake_up_count += added_count;
            delivery.has_several_receivers |= added_count > 1;
        }
    }

    /// Call it right before a replay delivers the entry of `step` at `index`.
    pub fn start_delivery(&mut self, index: u32, step: &StepId) {
        self.operations.record_replay(index, step);
        let Some(id) = self.operations.find(step) else { return };
        self.sharing.record_entry(self.operations.get(id).and_then(|operation| operation.origin_index));
        let waker = self.poll_states.get(&id).and_then(|state| state.waker.as_ref());
        if !waker.is_some_and(|waker| self.wake_flag.is_target_of(waker)) {
            self.sharing.delivery = Some(Delivery::new(index, waker.cloned(), &self.wake_flag));
        }
    }

    /// Call it once the code waits again, and before any trial poll.
    pub fn finish_delivery(&mut self) {
        self.sharing.finish_delivery(&self.wake_flag, |id| self.poll_states.contains_key(id));
    }

    pub fn cancel_pending(&mut self) {
        for id in Vec::from_iter(self.operations.iterate().map(|(id, _)| id)) {
            self.complete(id, Err(Error::cancelled()));
        }
    }
}

impl StepTable for Steps {
    fn start_step(&mut self, node: NodeId, step: &StepId, request: Request, _: Option<ArgumentHash>) {
        self.register(node, step.name.clone(), Work::from_request(&step.name, request));
    }

    fn start_marker(&mut self, node: NodeId, step: &StepId, current_version: u32) {
        self.register(node, step.name.clone(), Work::Marker(current_version));
    }

    fn refuse_message(&mut self, node: NodeId, defect: Defect) {
        if let Some(state) = self.find_operation(node).and_then(|id| self.poll_states.get_mut(&id)) {
            state.refusal = Some(defect);
        }
    }

    fn poll_step(&mut self, node: NodeId, waker: &Waker) -> Option<StepEvent> {
        let (id, step) = self.operations_by_node.get(&node)?;
        let Some(continuation) = self.completed.remove(id) else { return self.poll_operation(*id, waker) };
        self.sharing.record_result();
        match continuation {
            Continuation::End(outcome) => Some(StepEvent::Ended(outcome)),
            Continuation::Next(work) => {
                self.register(node, step.name.clone(), work);
                self.poll_step(node, waker)
            }
        }
    }

    fn end_transaction(&mut self, result: Result<Outcome, Defect>) {
        if let Some(active) = &mut self.transaction {
            active.result = Some(result);
        }
    }

    fn end_attempt(&mut self, node: NodeId, outcome: Outcome) {
        if let Some(id) = self.find_operation(node) {
            self.operations.set_attempt_stage(id, AttemptStage::Ended(outcome));
        }
    }

    fn reject_signal(&mut self, node: NodeId) {
        self.operations.rejected_signals.extend(self.operations_by_node.get(&node).map(|(_, step)| step.clone()));
    }

    /// A marker is recorded nevertheless, because a replay would otherwise skip it and run the code after it.
    fn drop_step(&mut self, node: NodeId) {
        let Some((id, step)) = self.operations_by_node.remove(&node) else { return };
        match self.poll_states.get_mut(&id) {
            Some(state) if step.kind == EntryKind::Version && !self.markers.is_unrecorded(&step) => state.waker = None,
            _ => {
                self.completed.remove(&id);
                self.poll_states.remove(&id);
                self.operations.remove(id);
            }
        }
    }

    fn add_cancellation_deferrals(&mut self, count: i32) {
        self.deferral_count += count;
        self.operations.defer_cancellation(self.deferral_count > 0);
    }

    fn set_exit(&mut self, exit: Exit) {
        self.operations.exit.get_or_insert(exit);
    }
}
