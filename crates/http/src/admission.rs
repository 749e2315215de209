//! Queues requests while the process's CPU is saturated, and refuses them once the queue shows lasting overload.
//!
//! Steps run on the async workers. Excess requests would wait in the runtime's queues, where nothing can count or order
//! them, and where they delay the replies of steps that have already run. So only a fixed number of requests may start in
//! each *round*, which ends when a dispatcher task has passed through those queues. The others wait here, and slots take
//! turns, so a flood on one session delays only that session.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_engine::task::can_block;
use quirelog_format::{SLOT_COUNT, SlotId};
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::Instant;

use super::refusal::Refusal;

const ROUND_SIZE_PER_WORKER: usize = 64;
/// A request starts the next round after this long, in case a task blocks the dispatcher's worker.
const MAX_ROUND_DURATION: Duration = Duration::from_millis(500);
/// The most requests of one slot that start in its turn.
const TURN_SIZE: usize = 16;
/// A queue absorbs a stall or a burst up to this wait. A longer one starts congestion.
const MAX_WAIT: Duration = Duration::from_millis(200);
/// Replaces `MAX_WAIT` under congestion.
const CONGESTED_MAX_WAIT: Duration = Duration::from_millis(20);
/// Congestion lasts this long after the last refusal.
const CONGESTION_DURATION: Duration = Duration::from_millis(250);
/// A request that has waited this long is refused unless it starts in its slot's next turn.
const WAIT_TIMEOUT: Duration = Duration::from_millis(400);
const MAX_WAITER_COUNT: usize = 8_192;
const MAX_SLOT_WAITER_COUNT: usize = 2_048;

type Decision = Result<(), Refusal>;

pub struct AdmissionControl(Arc<Mutex<State>>);

struct State {
    round_size: usize,
    /// How many more requests may start in this round. It is 0 while any request waits.
    remaining_count: usize,
    /// `Some` while the dispatcher runs.
    round_started_at: Option<Instant>,
    /// By slot, oldest first. No queue is empty.
    waiters: FxHashMap<SlotId, VecDeque<Waiter>>,
    waiter_count: usize,
    /// The slots in `waiters` in the order of their turns, each with the time since which it has waited for its turn.
    turns: VecDeque<(SlotId, Instant)>,
    congestion: Congestion,
    slot_congestions: Box<[Congestion]>,
}

struct Waiter {
    arrived_at: Instant,
    sender: oneshot::Sender<Decision>,
}

#[derive(Clone, Copy)]
struct Congestion {
    ends_at: Instant,
}

impl Congestion {
    /// Decides about a request for a queue whose first entry has waited since `waiting_since`.
    fn should_refuse(&mut self, waiting_since: Instant, is_full: bool, now: Instant) -> bool {
        let max_wait = if now < self.ends_at { CONGESTED_MAX_WAIT } else { MAX_WAIT };
        let should_refuse = is_full || now - waiting_since > max_wait;
        if should_refuse {
            self.ends_at = now + CONGESTION_DURATION;
        }
        should_refuse
    }
}

impl AdmissionControl {
    pub fn new() -> Self {
        let round_size = ROUND_SIZE_PER_WORKER * Handle::current().metrics().num_workers();
        let congestion = Congestion { ends_at: Instant::now() };
        Self(Arc::new(Mutex::new(State {
            round_size,
            remaining_count: round_size,
            round_started_at: None,
            waiters: FxHashMap::default(),
            waiter_count: 0,
            turns: VecDeque::new(),
            congestion,
            slot_congestions: vec![congestion; usize::from(SLOT_COUNT)].into(),
        })))
    }

    pub async fn admit_request(&self, slot: SlotId) -> Decision {
        let Some(receiver) = self.start_or_enqueue(slot)? else { return Ok(()) };
        receiver.await.unwrap_or(Err(Refusal::ProcessBusy))
    }

    fn start_or_enqueue(&self, slot: SlotId) -> Result<Option<oneshot::Receiver<Decision>>, Refusal> {
        let mut state = self.0.lock();
        if state.remaining_count == 0 {
            let now = Instant::now();
            let result = state.enqueue(slot, now).map(Some);
            if state.round_started_at.is_some_and(|started_at| now - started_at > MAX_ROUND_DURATION) {
                state.start_round(now);
            }
            return result;
        }
        state.remaining_count -= 1;
        if state.needs_dispatcher() && state.round_started_at.is_none() {
            state.round_started_at = Some(Instant::now());
            drop(state);
            tokio::spawn(dispatch_rounds(self.0.clone()));
        }
        Ok(None)
    }
}

async fn dispatch_rounds(state: Arc<Mutex<State>>) {
    let metrics = Handle::current().metrics();
    loop {
        // A task that yields joins its worker's queue, and one that another thread wakes joins the shared queue.
        yield_now().await;
        if can_block() && metrics.global_queue_depth() > 0 {
            _ = spawn_blocking(|| ()).await;
        }
        let mut state = state.lock();
        state.start_round(Instant::now());
        if !state.needs_dispatcher() {
            state.round_started_at = None;
            return;
        }
    }
}

impl State {
    /// The dispatcher starts in mid-round, so no request waits unless the workers are behind.
    fn needs_dispatcher(&self) -> bool {
        self.remaining_count <= self.round_size / 2
    }

    /// Nothing is refused for its wait while one round can start all that wait: the process is slow, not overloaded.
    fn enqueue(&mut self, slot: SlotId, now: Instant) -> Result<oneshot::Receiver<Decision>, Refusal> {
        let is_full = self.waiter_count >= MAX_WAITER_COUNT;
        if (is_full || self.turns.len() > self.round_size)
            && self.congestion.should_refuse(self.turns[0].1, is_full, now)
        {
            return Err(Refusal::ProcessBusy);
        }
        let waiters = self.waiters.entry(slot).or_default();
        let (congestion, is_full) =
            (&mut self.slot_congestions[usize::from(slot.0)], waiters.len() >= MAX_SLOT_WAITER_COUNT);
        if waiters.len() >= TURN_SIZE
            && self.waiter_count > self.round_size
            && congestion.should_refuse(waiters[0].arrived_at, is_full, now)
        {
            return Err(Refusal::SlotBusy);
        }
        if waiters.is_empty() {
            self.turns.push_back((slot, now));
        }
        let (sender, receiver) = oneshot::channel();
        waiters.push_back(Waiter { arrived_at: now, sender });
        self.waiter_count += 1;
        Ok(receiver)
    }

    fn start_round(&mut self, now: Instant) {
        (self.remaining_count, self.round_started_at) = (self.round_size, Some(now));
        while self.remaining_count > 0
            && let Some((slot, _)) = self.turns.pop_front()
            && let Some(mut waiters) = self.waiters.remove(&slot)
        {
            self.waiter_count -= waiters.len();
            for waiter in waiters.drain(..waiters.len().min(TURN_SIZE).min(self.remaining_count)) {
                self.remaining_count -= usize::from(waiter.sender.send(Ok(())).is_ok());
            }
            while let Some(waiter) = waiters.pop_front_if(|waiter| now - waiter.arrived_at > WAIT_TIMEOUT) {
                _ = waiter.sender.send(Err(Refusal::SlotBusy));
            }
            if !waiters.is_empty() {
                self.waiter_count += waiters.len();
                self.waiters.insert(slot, waiters);
                self.turns.push_back((slot, now));
            }
        }
    }
}
