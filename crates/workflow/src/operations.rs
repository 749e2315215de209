//! The steps that a workflow function is waiting for: the state shared by its `Context` and its executor.
//!
//! A step future only registers an operation and waits. The executor completes one operation at a time, in journal
//! order, and polls the workflow in between. It completes only an operation whose future is being polled, so the code
//! never has two results to choose from, unless it `peeks` at a step. That makes every deterministic combinator replay identically, and it means
//! that no lock or half-done write lives inside a future that workflow code may drop or stop polling.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Waker;

use rustc_hash::{FxHashMap, FxHashSet};

use super::Error;
use super::entry::{Defect, Entry, EntryKind, Outcome, StepId, TrialPoll};
use super::markers::{MarkerMode, Markers, UNRECORDED_VERSION};
use super::message::OutgoingMessage;
use super::peeks::{PeekTracker, PollHistory};
use super::poll_links::PollLinks;
use super::sharing::{Delivery, SharingTracker};
use super::wake::WakeFlag;
use crate::{Wait, WaitKind};

/// For each queue, so that a wide fan-out does not enlarge the workflow's row.
const MAX_LISTED_WAIT_COUNT: usize = 4;
/// Bounds the polls that a replay repeats for one attempt. It is a multiple of every rotation of up to 12 branches.
const REPEAT_COUNT_MODULUS: u16 = 27_720;

/// A call whose reply says that the called workflow failed.
#[derive(Clone)]
pub struct FailedCall {
    pub target: quirelog_format::SessionId,
    pub callee_id: String,
    pub deadline_ms: Option<u64>,
}

pub type OperationId = u64;

/// What the executor must do to complete an operation when no journal entry does.
pub enum Request {
    /// Record a result that is already known, and with it a message for the outbox.
    Record(Outcome, Option<OutgoingMessage>),
    /// Pause the workflow instead of recording a result.
    Pause(Defect),
    /// Run the step's closure in a transaction.
    Transact,
    Sleep {
        until_ms: u64,
    },
    /// Permit an attempt, once everything before it is durable.
    StartAttempt {
        not_before_ms: u64,
        last_error: Option<Error>,
    },
    /// Nothing: the attempt is in progress and turns into `Record` when it ends.
    Attempt,
    /// Take the oldest inbox row with this name.
    Receive {
        inbox_name: Arc<str>,
    },
}

/// The executor's queues, one for each kind of work.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Queue {
    Version,
    Record,
    Message,
    Transact,
    Sleep,
    StartAttempt,
    Attempt,
    Receive,
}

pub struct Operation {
    pub step: StepId,
    pub request: Request,
    /// `None` from a wake-up until the next poll of the step's future.
    pub waker: Option<Waker>,
    /// The index of the last entry that a replay had delivered when the code registered the operation.
    pub origin_index: Option<u32>,
    /// The value of `PeekTracker::epoch` at the registration.
    epoch: u64,
    is_suspended: bool,
    /// Whether the code was found to peek at this attempt, which its next poll therefore advances.
    is_peeked_attempt: bool,
    poll_history: PollHistory,
}

/// How the workflow function stopped.
pub enum Exit {
    Returned(Outcome),
    ContinuedAsNew { input: String },
    Paused(Defect),
}

/// The `transact` operation whose closure may run during the current poll.
pub struct ActiveTransaction {
    pub operation: OperationId,
    pub result: Option<Result<Outcome, Defect>>,
}

#[derive(Default)]
pub struct Operations {
    next_id: OperationId,
    pub last_replayed_index: Option<u32>,
    occurrence_counts: FxHashMap<(EntryKind, Arc<str>), u32>,
    pending: BTreeMap<OperationId, Operation>,
    ids_by_step: FxHashMap<StepId, OperationId>,
    queues: BTreeSet<(Queue, u64, OperationId)>,
    /// The operations of `Queue::Receive`, by inbox name.
    receivers: BTreeSet<(Arc<str>, OperationId)>,
    completed: FxHashMap<OperationId, Outcome>,
    pub transaction: Option<ActiveTransaction>,
    /// The operation whose attempt may be polled during the current poll.
    pub attempt: Option<OperationId>,
    pub wake_flag: Arc<WakeFlag>,
    pub markers: Markers,
    /// The inbox names that the function has begun or continued to wait for since the executor last took this list.
    pub new_receiver_names: Vec<Arc<str>>,
    /// Whether a `defer_cancellation` scope has ended since the executor last looked for a cancellation.
    pub has_ended_deferral: bool,
    /// The number of `defer_cancellation` scopes in progress.
    pub cancellation_deferral_count: u32,
    /// The latest deadline of an expired timer. The workflow's time is never earlier, even if the owner's clock is set
    /// back or a new owner's is behind. Replay restores it.
    pub min_time_ms: u64,
    /// The signals whose payload did not decode.
    pub rejected_signals: FxHashSet<StepId>,
    pub failed_calls: FxHashMap<StepId, FailedCall>,
    pub exit: Option<Exit>,
    /// The steps that `wake` has woken since the last completion, in the order of their first wake-ups.
    trial_polls: Vec<TrialPoll>,
    trial_poll_indexes: FxHashMap<OperationId, usize>,
    pub poll_links: PollLinks,
    peeks: PeekTracker,
    /// Whether the code must not be polled before the next completion. See `poll_until_idle`.
    pub is_poll_deferred: bool,
    /// Whether two steps of one kind and name have been pending at once.
    pub has_name_collision: bool,
    pub sharing: SharingTracker,
    /// While it is set, it receives the id of each pending operation that is polled.
    pub poll_log: Option<Vec<OperationId>>,
}

impl Operation {
    fn get_queue_key(&self, id: OperationId) -> (Queue, u64, OperationId) {
        match self.request {
            Request::Record(..) if self.step.kind == EntryKind::Version => (Queue::Version, 0, id),
            Request::Record(..) if matches!(self.step.kind, EntryKind::Send | EntryKind::Call) => {
                (Queue::Message, 0, id)
            }
            Request::Record(..) | Request::Pause(_) => (Queue::Record, 0, id),
            Request::Transact => (Queue::Transact, 0, id),
            Request::Sleep { until_ms } => (Queue::Sleep, until_ms, id),
            Request::StartAttempt { not_before_ms, .. } => (Queue::StartAttempt, not_before_ms, id),
            Request::Attempt => (Queue::Attempt, 0, id),
            Request::Receive { .. } => (Queue::Receive, 0, id),
        }
    }

    fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

impl Operations {
    /// The step that `register` would return now.
    pub fn get_next_step_id(&self, kind: EntryKind, name: &str) -> StepId {
        let name: Arc<str> = name.into();
        StepId { kind, occurrence: self.occurrence_counts.get(&(kind, name.clone())).copied().unwrap_or(0), name }
    }

    pub fn register(&mut self, kind: EntryKind, name: &str, request: Request) -> (OperationId, StepId) {
        let name: Arc<str> = name.into();
        let occurrence_count = self.occurrence_counts.entry((kind, name.clone())).or_default();
        let step = StepId { kind, name, occurrence: *occurrence_count };
        *occurrence_count += 1;
        let id = self.next_id;
        self.next_id += 1;
        let origin_index = self.last_replayed_index;
        self.markers.add_successor(&step);
        if let Some(occurrence) = step.occurrence.checked_sub(1) {
            self.has_name_collision |= self.find(&StepId { occurrence, ..step.clone() }).is_some();
        }
        if kind != EntryKind::Version || !self.markers.is_unrecorded(&step) {
            self.sharing.record_registration(id, &step, origin_index);
        }
        let operation = Operation {
            step: step.clone(),
            request,
            waker: None,
            origin_index,
            epoch: self.peeks.epoch,
            is_suspended: false,
            is_peeked_attempt: false,
            poll_history: PollHistory::default(),
        };
        self.ids_by_step.insert(step.clone(), id);
        self.pending.insert(id, operation);
        self.enqueue(id);
        if kind == EntryKind::Version && self.markers.mode == MarkerMode::Skip && self.markers.is_unrecorded(&step) {
            self.markers.has_skipped = true;
            self.complete(id, Ok(UNRECORDED_VERSION.into()));
        }
        (id, step)
    }

    /// Returns the operation's outcome if it has one, and otherwise arranges for `waker` to be woken.
    pub fn poll_outcome(&mut self, id: OperationId, waker: &Waker) -> Option<Outcome> {
        let Some(operation) = self.pending.get_mut(&id) else {
            self.sharing.record_result();
            return self.completed.remove(&id);
        };
        operation.waker = Some(waker.clone());
        let combinator_waker = Some(waker).filter(|waker| !self.wake_flag.is_target_of(waker));
        self.peeks.record_poll(&mut operation.poll_history, combinator_waker, !self.trial_polls.is_empty());
        if let Some(delivery) = &mut self.sharing.delivery
            && !self.wake_flag.is_target_of(waker)
        {
            delivery.record_poll(id, waker, self.wake_flag.get_wake_up_count());
        }
        if let Some(poll_log) = &mut self.poll_log {
            poll_log.push(id);
        }
        if std::mem::take(&mut operation.is_suspended) {
            operation.poll_history.record_resumption();
            if matches!(operation.request, Request::Attempt) {
                self.wake_flag.wake_attempt(id);
            }
            self.enqueue(id);
        }
        None
    }

    fn enqueue(&mut self, id: OperationId) {
        let Some(operation) = self.pending.get(&id) else { return };
        self.queues.insert(operation.get_queue_key(id));
        if let Request::Receive { inbox_name } = &operation.request {
            self.receivers.insert((inbox_name.clone(), id));
            self.new_receiver_names.push(inbox_name.clone());
        }
    }

    fn dequeue(&mut self, id: OperationId) {
        let Some(operation) = self.pending.get(&id) else { return };
        self.queues.remove(&operation.get_queue_key(id));
        if let Request::Receive { inbox_name } = &operation.request {
            self.receivers.remove(&(inbox_name.clone(), id));
        }
    }

    /// The first inbox name with a receiver that does not sort before `min_name`, and its earliest receiver.
    pub fn find_receiver_from_name(&self, min_name: &str) -> Option<(Arc<str>, OperationId)> {
        self.receivers.range((min_name.into(), 0)..).next().cloned()
    }

    /// The earliest receiver of `inbox_name` that is not suspended.
    pub fn find_receiver(&self, inbox_name: &str) -> Option<OperationId> {
        self.find_receiver_from_name(inbox_name).filter(|(name, _)| **name == *inbox_name).map(|(_, id)| id)
    }

    pub fn get(&self, id: OperationId) -> Option<&Operation> {
        self.pending.get(&id)
    }

    pub fn find(&self, step: &StepId) -> Option<OperationId> {
        self.ids_by_step.get(step).copied()
    }

    /// The id that the next registered operation gets.
    pub fn get_next_id(&self) -> OperationId {
        self.next_id
    }

    pub fn list_pending_steps(&self) -> impl Iterator<Item = &StepId> {
        self.pending.values().map(|operation| &operation.step)
    }

    /// The queue's operations with their due times, earliest first and then in registration order.
    pub fn list_queue(&self, queue: Queue) -> impl Iterator<Item = (u64, OperationId)> {
        self.queues.range((queue, 0, 0)..=(queue, u64::MAX, OperationId::MAX)).map(|&(_, due_ms, id)| (due_ms, id))
    }

    /// The first operation of `queue` that is due at `now_ms`.
    pub fn find_due(&self, queue: Queue, now_ms: u64) -> Option<OperationId> {
        self.list_queue(queue).next().filter(|&(due_ms, _)| due_ms <= now_ms).map(|(_, id)| id)
    }

    /// What the function waits for, and the last error of the `run` step that is retried next.
    pub fn describe_waits(&self) -> (Vec<Wait>, Option<String>) {
        let (mut waits, mut error) = (Vec::new(), None);
        let queues = [Queue::StartAttempt, Queue::Receive, Queue::Sleep].into_iter();
        let ids = queues.flat_map(|queue| self.list_queue(queue).take(MAX_LISTED_WAIT_COUNT));
        for Operation { step, request, .. } in ids.filter_map(|(_, id)| self.get(id)) {
            let kind = match request {
                Request::StartAttempt { last_error, .. } => {
                    error = error.or(last_error.as_ref());
                    WaitKind::Retry
                }
                Request::Sleep { .. } => WaitKind::Timer,
                _ if step.kind == EntryKind::Reply => WaitKind::Call,
                _ => WaitKind::Signal,
            };
            waits.push(Wait { kind, name: step.name.to_string() });
        }
        (waits, error.map(Error::to_string))
    }

    pub fn has_queued_operations(&self) -> bool {
        !self.queues.is_empty()
    }

    /// Whether an attempt has been started and has not ended, even if it is suspended.
    pub fn has_attempt(&self) -> bool {
        self.list_queue(Queue::Attempt).next().is_some()
            || self.pending.values().any(|operation| matches!(operation.request, Request::Attempt))
    }

    /// The first operation whose result is known and waits to be recorded. Messages come last, so that the deadline of
    /// a timer that began with them is known before they are sent.
    pub fn find_unrecorded(&self) -> Option<OperationId> {
        [Queue::Version, Queue::Record, Queue::Message].into_iter().find_map(|queue| self.find_due(queue, 0))
    }

    /// Whether `id` is a message that another step's result has preceded, so that the code may no longer await it.
    pub fn is_overtaken_message(&self, id: OperationId) -> bool {
        let is_overtaken = |operation: &Operation| {
            operation.get_queue_key(id).0 == Queue::Message && operation.epoch < self.peeks.epoch
        };
        !self.is_poll_deferred && self.get(id).is_some_and(is_overtaken)
    }

    /// Replaces a pending operation's request, and returns the previous one.
    pub fn replace_request(&mut self, id: OperationId, request: Request) -> Option<Request> {
        let operation = self.pending.get_mut(&id)?;
        self.queues.remove(&operation.get_queue_key(id));
        let previous_request = std::mem::replace(&mut operation.request, request);
        self.queues.insert(operation.get_queue_key(id));
        Some(previous_request)
    }

    pub fn start_attempt(&mut self, id: OperationId) {
        self.replace_request(id, Request::Attempt);
        self.wake_flag.wake_attempt(id);
    }

    /// Returns the entry and the message of a `Record` operation, which stays pending until that entry is delivered.
    pub fn take_record(&mut self, id: OperationId) -> Option<(Entry, Option<OutgoingMessage>)> {
        let Operation { step, request: Request::Record(outcome, outgoing), .. } = self.pending.get_mut(&id)? else {
            return None;
        };
        let outcome = match outcome {
            Ok(current_version) if step.kind == EntryKind::Version => {
                Ok(self.markers.choose_version(step, current_version))
            }
            outcome => std::mem::replace(outcome, Ok(String::new())),
        };
        let (step, outgoing) = (step.clone(), outgoing.take());
        Some((self.build_entry(step, outcome), outgoing))
    }

    /// The entry that must be delivered next.
    pub fn build_entry(&self, step: StepId, outcome: Outcome) -> Entry {
        Entry { trial_polls: self.poll_links.compress_polls(&self.trial_polls, &step), step, outcome }
    }

    /// Changes whenever the code registers an operation or takes a result.
    pub fn get_progress(&self) -> (OperationId, usize) {
        (self.next_id, self.completed.len())
    }

    /// Wakes the operation's branch for a trial poll.
    pub fn wake(&mut self, id: OperationId) {
        if let Some(operation) = self.pending.get_mut(&id) {
            let index = *self.trial_poll_indexes.entry(id).or_insert(self.trial_polls.len());
            match self.trial_polls.get_mut(index) {
                Some(poll) => poll.repeat_count = (poll.repeat_count + 1) % REPEAT_COUNT_MODULUS,
                None => self.trial_polls.push(operation.step.clone().into()),
            }
            operation.wake();
        }
    }

    /// Takes an operation out of its queue until workflow code polls its future again.
    pub fn suspend(&mut self, id: OperationId) {
        if let Some(operation) = self.pending.get_mut(&id) {
            operation.is_suspended = true;
            self.dequeue(id);
        }
    }

    /// Returns whether the code peeks at the operation `id`, whose trial poll has just failed. A timer or a receiver then returns
    /// to its queue, and may be completed. An attempt cannot progress before the code polls it.
    pub fn resume_if_peeked(&mut self, id: OperationId) -> bool {
        let Some(operation) = self.pending.get_mut(&id) else { return false };
        let is_peeked = self.peeks.is_peeked(&operation.poll_history);
        if matches!(operation.request, Request::Attempt) {
            operation.is_peeked_attempt = is_peeked;
        } else if is_peeked {
            operation.is_suspended = false;
            self.enqueue(id);
        }
        is_peeked
    }

    /// Returns whether the current poll of the operation `id` may poll its attempt.
    pub fn take_attempt_permit(&mut self, id: OperationId) -> bool {
        let is_peeked =
            self.pending.get_mut(&id).is_some_and(|operation| std::mem::take(&mut operation.is_peeked_attempt));
        is_peeked | self.attempt.take_if(|attempt_id| *attempt_id == id).is_some()
    }

    /// Forgets the operation of a dropped future. A marker is recorded nevertheless, because a replay would otherwise
    /// skip it and run the code after it.
    pub fn withdraw(&mut self, id: OperationId) {
        let is_marker = |step: &StepId| step.kind == EntryKind::Version && !self.markers.is_unrecorded(step);
        match self.pending.get_mut(&id) {
            Some(operation) if is_marker(&operation.step) => operation.waker = None,
            _ => drop(self.remove(id)),
        }
    }

    /// Forgets an operation, whether pending or completed.
    fn remove(&mut self, id: OperationId) -> Option<Operation> {
        self.completed.remove(&id);
        self.dequeue(id);
        let operation = self.pending.remove(&id)?;
        self.ids_by_step.remove(&operation.step);
        Some(operation)
    }

    pub fn complete(&mut self, id: OperationId, outcome: Outcome) {
        if let Some(mut operation) = self.remove(id) {
            (self.trial_polls, self.trial_poll_indexes, self.is_poll_deferred) = Default::default();
            self.peeks.record_completion(operation.step.kind);
            self.poll_links.forget_step(&operation.step);
            let is_unrecorded =
                operation.step.kind == EntryKind::Version && self.markers.is_unrecorded(&operation.step);
            self.markers.last_unrecorded = is_unrecorded.then(|| operation.step.clone());
            if let (Request::Sleep { until_ms }, Ok(_)) = (&operation.request, &outcome) {
                self.min_time_ms = self.min_time_ms.max(*until_ms);
            }
            if let (EntryKind::Version, Request::Record(Ok(current_version), _), Ok(version)) =
                (operation.step.kind, &operation.request, &outcome)
            {
                self.markers.set_version(&operation.step, current_version, version);
            }
            self.completed.insert(id, outcome);
            let wake_up_count = self.wake_flag.get_wake_up_count();
            operation.wake();
            if let Some(delivery) = &mut self.sharing.delivery {
                let added_count = self.wake_flag.get_wake_up_count() - wake_up_count;
                delivery.expected_wake_up_count += added_count;
                delivery.has_several_receivers |= added_count > 1;
            }
        }
    }

    /// Call it right before a replay delivers the entry of `step` at `index`.
    pub fn start_delivery(&mut self, index: u32, step: &StepId) {
        let Some(operation) = self.find(step).and_then(|id| self.pending.get(&id)) else { return };
        self.sharing.record_entry(operation.origin_index);
        if !operation.waker.as_ref().is_some_and(|waker| self.wake_flag.is_target_of(waker)) {
            self.sharing.delivery = Some(Delivery::new(index, operation.waker.clone(), &self.wake_flag));
        }
    }

    /// Call it once the code waits again, and before any trial poll.
    pub fn finish_delivery(&mut self) {
        self.sharing.finish_delivery(&self.wake_flag, |id| self.pending.contains_key(id));
    }

    pub fn cancel_pending(&mut self) {
        while let Some((&id, _)) = self.pending.first_key_value() {
            self.complete(id, Err(Error::cancelled()));
        }
    }
}
