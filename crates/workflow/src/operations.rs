//! What one run waits for: an operation for the next entry of each step in progress, in the executor's queues.
//!
//! The executor completes one operation at a time, in journal order, and lets the code run in between. So no lock or
//! half-done write belongs to a step that the code may drop or suspend.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quirelog_workflow_protocol::ArgumentHash;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::entry::{Defect, Outcome, StepId};
use crate::stable_steps::StableSteps;
use crate::step_order::StepOrder;
use crate::work::{Attempt, AttemptStage, AwaitedRow, Continuation, Queue, SentCall, Work};
use crate::{Error, Wait, WaitKind, version_1};

/// For each queue, so that a wide fan-out does not enlarge the workflow's row.
const MAX_LISTED_WAIT_COUNT: usize = 4;
const MAX_LISTED_STEP_COUNT: usize = 8;

pub type OperationId = u64;

pub struct Operation {
    /// That of its entry.
    pub step: StepId,
    pub work: Work,
    pub argument_hash: Option<ArgumentHash>,
    /// The index of the last entry that a replay had delivered when the operation began.
    pub origin_index: Option<u32>,
    /// Whether the code holds the step without awaiting it.
    pub is_suspended: bool,
    /// Whether its key or id depends on steps that have not begun yet. See `RestoreCheck`.
    is_blocked: bool,
}

impl Operation {
    /// A timer runs from its start, so its deadline is recorded even while it is suspended.
    pub fn is_queued(&self) -> bool {
        !(self.is_suspended || self.is_blocked) || matches!(self.work, Work::StartTimer(_))
    }

    fn find_backoff_end_ms(&self) -> Option<u64> {
        match self.work {
            Work::Attempt(Attempt { stage: AttemptStage::Scheduled { not_before_ms, .. }, .. }) => Some(not_before_ms),
            _ => None,
        }
    }

    fn is_begun_attempt(&self) -> bool {
        matches!(self.work, Work::Attempt(Attempt { stage: AttemptStage::Running | AttemptStage::Ended(_), .. }))
    }
}

/// How the workflow's code stopped.
pub enum Exit {
    Returned(Outcome),
    ContinuedAsNew { input: String },
    Paused(Defect),
}

#[derive(Default)]
pub struct Operations {
    next_id: OperationId,
    pending: BTreeMap<OperationId, Operation>,
    ids_by_step: FxHashMap<StepId, OperationId>,
    queues: BTreeSet<(Queue, u64, OperationId)>,
    /// The operations of `Queue::Receive`, by inbox name.
    receivers: BTreeSet<(Arc<str>, OperationId)>,
    /// It includes the suspended ones, which are in no queue.
    begun_attempt_count: usize,
    is_cancellation_deferred: bool,
    pub exit: Option<Exit>,
    /// The latest deadline of an expired timer. The workflow's time is never earlier, even if the owner's clock is set
    /// back or a new owner's is behind. Replay restores it.
    pub(crate) min_time_ms: u64,
    pub(crate) stable_steps: StableSteps,
    /// Only in a restored run.
    pub(crate) step_order: Option<Box<StepOrder>>,

    /// The inbox names that the code has begun or continued to wait for since the executor last took this list.
    pub(crate) new_receiver_names: Vec<Arc<str>>,
    /// Whether a deferral of cancellation has ended since the executor last reset this.
    pub(crate) has_ended_deferral: bool,
    /// Whether an operation has been suspended since the executor last reset this.
    pub(crate) has_new_suspension: bool,

    /// The end times of the backoffs that the code has dropped since the last `take_dropped_backoffs`.
    dropped_backoffs_ms: BTreeSet<u64>,

    pub last_replayed_index: Option<u32>,
    /// The last entry whose delivery started an operation that has an entry too.
    pub(crate) last_followed_index: Option<u32>,
    /// The signals whose payload did not decode.
    pub rejected_signals: FxHashSet<StepId>,
    /// By reply, the calls whose workflow has failed.
    pub(crate) failed_calls: FxHashMap<StepId, SentCall>,

    pub version_1: version_1::Report,
}

impl Operations {
    pub fn insert(&mut self, step: StepId, work: Work, argument_hash: Option<ArgumentHash>) -> OperationId {
        let id = self.next_id;
        self.next_id += 1;
        self.ids_by_step.insert(step.clone(), id);
        let origin_index = self.last_replayed_index;
        let operation = Operation { step, work, argument_hash, origin_index, is_suspended: false, is_blocked: false };
        self.pending.insert(id, operation);
        self.enqueue(id);
        id
    }

    /// Removes an operation that gets no entry.
    pub fn remove(&mut self, id: OperationId) -> Option<Operation> {
        let operation = self.take_operation(id)?;
        self.dropped_backoffs_ms.extend(operation.find_backoff_end_ms());
        Some(operation)
    }

    fn take_operation(&mut self, id: OperationId) -> Option<Operation> {
        self.dequeue(id);
        let operation = self.pending.remove(&id)?;
        self.ids_by_step.remove(&operation.step);
        Some(operation)
    }

    /// Removes the operation, whose entry has `outcome`. If that does not fit its work, the exit becomes a pause.
    pub fn complete(&mut self, id: OperationId, outcome: Outcome) -> Option<Continuation> {
        let operation = self.pending.get(&id)?;
        let is_repeated = self.step_order.as_mut().is_some_and(|order| order.record_entry(operation, outcome.is_ok()));
        let Operation { step, work, .. } = self.take_operation(id)?;
        self.stable_steps.count_entry(&step);
        match (&work, &outcome) {
            (Work::Sleep { until_ms, .. }, Ok(_)) => self.min_time_ms = self.min_time_ms.max(*until_ms),
            (Work::Receive { row: AwaitedRow::Reply(call), .. }, Err(error)) if error.is_callee_failure() => {
                self.failed_calls.insert(step.clone(), call.clone());
            }
            _ => {}
        }
        let pause = |Defect(reason)| _ = self.exit.get_or_insert(Exit::Paused(Defect(format!("{step}: {reason}"))));
        let continuation = work.continue_after(outcome).map_err(pause).ok()?;
        if let (Some(order), true, Continuation::End(_)) = (&mut self.step_order, is_repeated, &continuation) {
            order.record_result(&step.branch, self.next_id);
        }
        Some(continuation)
    }

    pub fn track_step_order(&mut self, mut order: StepOrder) {
        self.iterate().for_each(|(id, operation)| order.add_operation(id, operation));
        self.step_order = Some(Box::new(order));
    }

    /// See `StepOrder`.
    pub(crate) fn is_unordered(&self, id: OperationId) -> bool {
        self.step_order.as_ref().is_some_and(|order| order.is_unordered(id))
    }

    pub(crate) fn set_blocked(&mut self, id: OperationId, is_blocked: bool) {
        self.update(id, |operation| operation.is_blocked = is_blocked);
    }

    pub fn suspend(&mut self, id: OperationId) {
        self.update(id, |operation| operation.is_suspended = true);
        self.has_new_suspension = true;
    }

    /// Returns whether the operation was suspended.
    pub fn resume(&mut self, id: OperationId) -> bool {
        let is_suspended = self.get(id).is_some_and(|operation| operation.is_suspended);
        if is_suspended {
            self.update(id, |operation| operation.is_suspended = false);
        }
        is_suspended
    }

    pub fn set_attempt_stage(&mut self, id: OperationId, stage: AttemptStage) {
        self.update(id, |operation| {
            if let Work::Attempt(attempt) = &mut operation.work {
                attempt.stage = stage;
            }
        });
    }

    /// Makes the attempts due that are scheduled for one of `end_times_ms`, including the suspended ones.
    pub(crate) fn end_backoffs(&mut self, end_times_ms: &BTreeSet<u64>) {
        let find_stage = |(id, operation): (OperationId, &Operation)| match &operation.work {
            Work::Attempt(Attempt { stage: AttemptStage::Scheduled { not_before_ms, last_error }, .. })
                if end_times_ms.contains(not_before_ms) =>
            {
                Some((id, AttemptStage::Scheduled { not_before_ms: 0, last_error: last_error.clone() }))
            }
            _ => None,
        };
        for (id, stage) in Vec::from_iter(self.iterate().filter_map(find_stage)) {
            self.set_attempt_stage(id, stage);
        }
    }

    /// The end times after `now_ms` that only dropped steps have.
    pub(crate) fn take_dropped_backoffs(&mut self, now_ms: u64) -> BTreeSet<u64> {
        let mut end_times_ms = std::mem::take(&mut self.dropped_backoffs_ms);
        end_times_ms.retain(|&end_ms| end_ms > now_ms);
        if !end_times_ms.is_empty() {
            for end_ms in self.pending.values().filter_map(Operation::find_backoff_end_ms) {
                end_times_ms.remove(&end_ms);
            }
        }
        end_times_ms
    }

    fn update(&mut self, id: OperationId, change: impl FnOnce(&mut Operation)) {
        self.dequeue(id);
        self.pending.entry(id).and_modify(change);
        self.enqueue(id);
    }

    fn enqueue(&mut self, id: OperationId) {
        let Some(operation) = self.pending.get(&id) else { return };
        self.step_order.iter_mut().for_each(|order| order.add_operation(id, operation));
        self.begun_attempt_count += usize::from(operation.is_begun_attempt());
        if !operation.is_queued() {
            return;
        }
        let (queue, due_ms) = operation.work.get_queue();
        self.queues.insert((queue, due_ms, id));
        if let Work::Receive { inbox_name, .. } = &operation.work {
            self.receivers.insert((inbox_name.clone(), id));
            self.new_receiver_names.push(inbox_name.clone());
        }
    }

    fn dequeue(&mut self, id: OperationId) {
        let Some(operation) = self.pending.get(&id) else { return };
        self.step_order.iter_mut().for_each(|order| order.remove_operation(id, operation));
        self.begun_attempt_count -= usize::from(operation.is_begun_attempt());
        let (queue, due_ms) = operation.work.get_queue();
        self.queues.remove(&(queue, due_ms, id));
        if let Work::Receive { inbox_name, .. } = &operation.work {
            self.receivers.remove(&(inbox_name.clone(), id));
        }
    }

    pub fn defer_cancellation(&mut self, is_deferred: bool) {
        self.has_ended_deferral |= !is_deferred;
        self.is_cancellation_deferred = is_deferred;
    }

    pub(crate) fn is_cancellable(&self) -> bool {
        !self.is_cancellation_deferred
    }

    pub fn get(&self, id: OperationId) -> Option<&Operation> {
        self.pending.get(&id)
    }

    /// The caller must not change the queue of the work.
    pub(crate) fn get_mut(&mut self, id: OperationId) -> Option<&mut Operation> {
        self.pending.get_mut(&id)
    }

    pub fn find(&self, step: &StepId) -> Option<OperationId> {
        self.ids_by_step.get(step).copied()
    }

    /// The id that the next operation gets.
    pub fn get_next_id(&self) -> OperationId {
        self.next_id
    }

    /// Oldest first. It includes the suspended operations.
    pub fn iterate(&self) -> impl Iterator<Item = (OperationId, &Operation)> {
        self.pending.iter().map(|(&id, operation)| (id, operation))
    }

    /// The first inbox name with a receiver that does not sort before `min_name`, and its earliest receiver.
    pub(crate) fn find_receiver_from_name(&self, min_name: &str) -> Option<(Arc<str>, OperationId)> {
        self.receivers.range((min_name.into(), 0)..).next().cloned()
    }

    /// The earliest receiver of `inbox_name` that is not suspended.
    pub(crate) fn find_receiver(&self, inbox_name: &str) -> Option<OperationId> {
        self.find_receiver_from_name(inbox_name).filter(|(name, _)| **name == *inbox_name).map(|(_, id)| id)
    }

    /// The queue's operations with their due times, earliest first and then oldest first.
    pub(crate) fn list_queue(&self, queue: Queue) -> impl Iterator<Item = (u64, OperationId)> {
        self.queues.range((queue, 0, 0)..=(queue, u64::MAX, OperationId::MAX)).map(|&(_, due_ms, id)| (due_ms, id))
    }

    pub(crate) fn has_queued(&self, queue: Queue) -> bool {
        self.list_queue(queue).next().is_some()
    }

    pub(crate) fn has_queued_operations(&self) -> bool {
        !self.queues.is_empty()
    }

    /// The first operation of `queue` that is due at `now_ms`.
    pub fn find_due(&self, queue: Queue, now_ms: u64) -> Option<OperationId> {
        self.list_queue(queue).next().filter(|&(due_ms, _)| due_ms <= now_ms).map(|(_, id)| id)
    }

    /// The first operation whose entry waits for nothing. Messages come last, so that the deadline of a timer that began
    /// with them is known before they are sent.
    pub fn find_unrecorded(&self) -> Option<OperationId> {
        [Queue::Version, Queue::Record, Queue::Message].into_iter().find_map(|queue| self.find_due(queue, 0))
    }

    /// The earliest time at which a timer or an attempt is due.
    pub(crate) fn find_next_deadline(&self) -> Option<u64> {
        let first_operations = [Queue::Sleep, Queue::StartAttempt].map(|queue| self.list_queue(queue).next());
        first_operations.into_iter().flatten().map(|(deadline_ms, _)| deadline_ms).min()
    }

    /// Whether an attempt has begun and has no entry, even if it is suspended.
    pub(crate) fn has_attempt(&self) -> bool {
        self.begun_attempt_count > 0
    }

    /// What the code waits for, and the last error of the `run` step that is retried next.
    pub(crate) fn describe_waits(&self) -> (Vec<Wait>, Option<String>) {
        let (mut waits, mut error) = (Vec::new(), None);
        let queues = [Queue::StartAttempt, Queue::Receive, Queue::Sleep].into_iter();
        let ids = queues.flat_map(|queue| self.list_queue(queue).take(MAX_LISTED_WAIT_COUNT));
        for Operation { step, work, .. } in ids.filter_map(|(_, id)| self.get(id)) {
            let kind = match work {
                Work::Attempt(Attempt { stage: AttemptStage::Scheduled { last_error, .. }, .. }) => {
                    error = error.or(last_error.as_ref());
                    WaitKind::Retry
                }
                Work::Sleep { .. } => WaitKind::Timer,
                Work::Receive { row: AwaitedRow::Reply(_) | AwaitedRow::SignalReceipt, .. } => WaitKind::Call,
                _ => WaitKind::Signal,
            };
            let session = match work {
                Work::Receive { row: AwaitedRow::Reply(call), .. } => Some(call.target.to_string()),
                _ => None,
            };
            waits.push(Wait { kind, name: step.name.to_string(), session });
        }
        (waits, error.map(Error::to_string))
    }

    /// Call it right before a replay delivers the entry of `step` at `index`.
    pub fn record_replay(&mut self, index: u32, step: &StepId) {
        let origin_index = self.find(step).and_then(|id| self.get(id)?.origin_index);
        self.last_followed_index = self.last_followed_index.max(origin_index);
        self.last_replayed_index = Some(index);
        self.step_order.iter_mut().for_each(|order| order.record_replay(index));
    }

    /// The pause of a replay whose code has stopped with `exit`, or waits for other steps than that of the entry at `index`.
    pub fn describe_mismatch(&self, index: u32, step: &StepId, exit: Option<Exit>) -> Defect {
        let code_behaviour = match exit {
            Some(Exit::Paused(defect)) => return defect,
            Some(Exit::Returned(Ok(_))) => "returned".into(),
            Some(Exit::Returned(Err(error))) => format!("returned the error {:?}", error.message()),
            Some(Exit::ContinuedAsNew { .. }) => "called continue_as_new".into(),
            None if self.pending.is_empty() => "awaits a future that is not a step".into(),
            None if self.find(step).is_some() => "holds that step without awaiting it".into(),
            None => {
                let steps =
                    self.pending.values().take(MAX_LISTED_STEP_COUNT).map(|operation| operation.step.to_string());
                format!("expects {}", Vec::from_iter(steps).join(" or "))
            }
        };
        Defect::from_mismatch(index, step, &code_behaviour)
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use quirelog_workflow_protocol::AttemptPolicy;

    use super::*;

    #[test]
    fn attempts_beside_many_waits_are_found_without_a_scan() {
        const STEP_COUNT: u32 = 100_000;
        let mut operations = Operations::default();
        let insert_work = |operations: &mut Operations, occurrence, work: Work| {
            let step = StepId { branch: Default::default(), kind: work.get_kind(), name: "step".into(), occurrence };
            operations.insert(step, work, None)
        };
        for occurrence in 0..STEP_COUNT {
            insert_work(&mut operations, occurrence, Work::Sleep { until_ms: 1, output: String::new() });
        }
        let deadline = Instant::now() + Duration::from_secs(20);
        for occurrence in 0..STEP_COUNT {
            let policy = AttemptPolicy { max_attempts: 1, initial_backoff_ms: 0, max_backoff_ms: 0 };
            let stage = AttemptStage::Scheduled { not_before_ms: 0, last_error: None };
            let attempt = Attempt { policy, idempotency_key: String::new(), number: 1, stage };
            let id = insert_work(&mut operations, occurrence, Work::Attempt(attempt));
            assert!(!operations.has_attempt());
            operations.set_attempt_stage(id, AttemptStage::Running);
            operations.suspend(id);
            assert!(operations.has_attempt());
            operations.set_attempt_stage(id, AttemptStage::Ended(Ok("null".into())));
            assert!(operations.has_attempt());
            operations.remove(id);
            assert!(!operations.has_attempt());
            assert!(Instant::now() < deadline, "only {occurrence} of {STEP_COUNT} attempts ended in time");
        }
    }
}
