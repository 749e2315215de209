//! The messages of one run that its executor has not taken yet, and the memory that the run makes this process hold.

use std::collections::VecDeque;

use parking_lot::Mutex;
use quirelog_admission::{Permit, SessionKey, estimate_parsed_bytes};
use quirelog_engine::error::Error;
use quirelog_workflow_protocol::worker::MessageType;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::run_permits::RunPermit;

/// A run needs no permit for this much, which keeps an ordinary one off the pool's lock.
const UNRESERVED_BYTES: usize = 8 << 10;
const MESSAGE_OVERHEAD_BYTES: usize = 64;

pub struct Message {
    pub message_type: MessageType,
    pub json: Box<[u8]>,
    /// With its parsed form.
    pub size_bytes: usize,
}

/// Why a run cannot continue in its worker.
#[derive(Clone)]
pub enum Interruption {
    /// The worker's stream has ended.
    WorkerLost,
    /// The worker is connected, but has sent nothing for the run.
    TimedOut,
    /// The run was idle while another session needed its permit. The worker has been sent its eviction.
    Preempted,
    /// Another execution may succeed.
    Overloaded(Error),
    /// The run holds more than one may. It has the reason of the workflow's pause.
    OverLimit(String),
    /// The reason of the workflow's pause.
    Defect(String),
}

/// The kinds of messages, each of which is read independently of the others.
#[derive(Clone, Copy)]
pub enum Channel {
    Answers,
    AttemptResults,
    TransactionRequests,
}

pub enum Delivery {
    Message(Message),
    Interruption(Interruption),
}

pub struct Mailbox {
    state: Mutex<State>,
    notify: Notify,
}

struct State {
    queues: [VecDeque<Message>; 3],
    interruption: Option<Interruption>,
    queued_bytes: usize,
    /// What the executor holds on behalf of the worker.
    retained_bytes: usize,
    /// What another permit covers. The pool would refuse a session this much a second time.
    prepaid_bytes: usize,
    permit: Permit,
    /// `None` once the run has been preempted.
    run_permit: Option<RunPermit>,
    /// When the run may be preempted. `None` while the worker has work for it.
    idle_deadline: Option<Instant>,
}

impl Message {
    /// It copies `json`, so that a small message does not keep its whole frame in memory.
    pub fn new(message_type: MessageType, json: &[u8]) -> Self {
        let size_bytes = json.len() + estimate_parsed_bytes(json) + MESSAGE_OVERHEAD_BYTES;
        Self { message_type, json: json.into(), size_bytes }
    }
}

impl State {
    /// After a reply that could not be sent, the function's later requests must not run.
    fn discard_transaction_requests(&mut self) {
        let requests = self.queues[Channel::TransactionRequests as usize].drain(..);
        self.queued_bytes -= requests.map(|request| request.size_bytes).sum::<usize>();
    }

    fn resize_permit(&mut self) {
        let (size_bytes, limit_bytes) = (self.queued_bytes + self.retained_bytes, self.permit.pool().capacity() / 4);
        let reserved_bytes = size_bytes.saturating_sub(UNRESERVED_BYTES);
        let permit_bytes = reserved_bytes.saturating_sub(self.prepaid_bytes);
        if reserved_bytes > limit_bytes {
            self.interruption.get_or_insert(Interruption::OverLimit(format!(
                "the steps in progress and the worker's unread messages have {size_bytes} bytes, over the limit of {limit_bytes}"
            )));
        } else if permit_bytes != self.permit.amount()
            && let Err(error) = self.permit.try_resize(permit_bytes)
        {
            self.interruption.get_or_insert(Interruption::Overloaded(error.into()));
        }
    }
}

impl Mailbox {
    pub fn new(permit: Permit, run_permit: RunPermit) -> Self {
        let state = State {
            queues: Default::default(),
            interruption: None,
            queued_bytes: 0,
            retained_bytes: 0,
            prepaid_bytes: 0,
            permit,
            run_permit: Some(run_permit),
            idle_deadline: None,
        };
        Self { state: Mutex::new(state), notify: Notify::new() }
    }

    /// Discards the message if the run is interrupted, or becomes so for lack of memory.
    pub fn push_message(&self, channel: Channel, message: Message) {
        let mut state = self.state.lock();
        if state.interruption.is_none() {
            state.queued_bytes += message.size_bytes;
            state.resize_permit();
        }
        if state.interruption.is_none() {
            state.queues[channel as usize].push_back(message);
        }
        drop(state);
        self.notify.notify_one();
    }

    /// Only the first interruption counts.
    pub fn interrupt_run(&self, interruption: Interruption) {
        let mut state = self.state.lock();
        if matches!(interruption, Interruption::Overloaded(_)) {
            state.discard_transaction_requests();
        }
        state.interruption.get_or_insert(interruption);
        drop(state);
        self.notify.notify_one();
    }

    pub fn is_interrupted(&self) -> bool {
        self.state.lock().interruption.is_some()
    }

    /// Returns false if the run has been preempted, after which the worker must get no message for it.
    pub fn set_idle_deadline(&self, deadline: Option<Instant>) -> bool {
        let mut state = self.state.lock();
        state.idle_deadline = deadline;
        state.run_permit.is_some()
    }

    /// Takes the run's permit if its idle deadline is not after `now`, and `is_preemptible` holds for its session.
    pub fn preempt_run(&self, now: Instant, is_preemptible: impl FnOnce(SessionKey) -> bool) -> Option<RunPermit> {
        let mut state = self.state.lock();
        let is_due = state.idle_deadline.is_some_and(|deadline| deadline <= now);
        let run_permit = state.run_permit.take_if(|permit| is_due && is_preemptible(permit.get_session()))?;
        state.discard_transaction_requests();
        state.interruption.get_or_insert(Interruption::Preempted);
        drop(state);
        self.notify.notify_one();
        Some(run_permit)
    }

    /// Returns the interruption if the run has one, which it gets if the memory is not available.
    pub fn set_retained_bytes(&self, size_bytes: usize) -> Option<Interruption> {
        let mut state = self.state.lock();
        let is_growing = size_bytes > std::mem::replace(&mut state.retained_bytes, size_bytes);
        state.resize_permit();
        state.interruption.clone().filter(|interruption| {
            is_growing && !matches!(interruption, Interruption::WorkerLost | Interruption::Preempted)
        })
    }

    pub fn set_prepaid_bytes(&self, size_bytes: usize) {
        let mut state = self.state.lock();
        state.prepaid_bytes = size_bytes;
        state.resize_permit();
    }

    /// The messages that arrived before an interruption come before it.
    pub fn take_delivery(&self, channel: Channel) -> Option<Delivery> {
        let mut state = self.state.lock();
        let Some(message) = state.queues[channel as usize].pop_front() else {
            return state.interruption.clone().map(Delivery::Interruption);
        };
        state.queued_bytes -= message.size_bytes;
        Some(Delivery::Message(message))
    }

    pub fn wake_reader(&self) {
        self.notify.notify_one();
    }

    /// Resolves after any change since the last call. It may be cancelled.
    pub async fn wait_for_change(&self) {
        self.notify.notified().await
    }
}
