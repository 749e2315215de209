//! Keeps the excess of an overload in the client, behind the calls that can still get a timely reply.
//!
//! A refusal costs a serving process CPU time, so a large excess, which retries multiply, would leave it no time for steps.
//! Each process, shard or session that has recently refused a request has a *window*: a limit on the attempts in flight,
//! and a queue of the others. The Python and TypeScript clients have the same rules. See journal/past-saturation.md.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

const INITIAL_LIMIT: f64 = 256.0;
const MIN_LIMIT: f64 = 16.0;
/// Added for each accepted request, while a refusal subtracts 1. So it is also the ratio of refused to accepted requests.
const LIMIT_INCREMENT: f64 = 0.1;
/// An attempt leaves its windows after this long. A long poll or a cold read would occupy them without loading the server.
const PERMIT_TIMEOUT: Duration = Duration::from_millis(250);
/// While calls wait, a task expires the slots this often, because nobody may poll the futures that own them.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(50);
/// A window without waiters ends this long after the last refusal.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The waiters up to this age go first, in order. Then the newest goes, so that a call that was delayed or refused does not
/// fall behind a whole backlog.
const MAX_NEW_CALL_AGE: Duration = Duration::from_millis(100);
/// One in this many slots goes to the oldest waiter, so that none starves.
const OLDEST_CALL_INTERVAL: u32 = 6;
/// A queue's arrivals are compared with its grants over periods of at least this many grants and this duration.
const MIN_PERIOD_GRANT_COUNT: u32 = 128;
const MIN_PERIOD_DURATION: Duration = Duration::from_secs(1);
/// A queue is steady if its arrivals differ from its grants by less than the grants divided by this.
const STEADY_DIVISOR: u32 = 8;

/// What has refused a request, from the widest to the narrowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OverloadScope {
    Process,
    Shard,
    Session,
}

const SCOPES: [OverloadScope; 3] = [OverloadScope::Process, OverloadScope::Shard, OverloadScope::Session];

/// By `OverloadScope`, numbers that identify the process, the shard and the session of an attempt.
pub type Targets = [u64; SCOPES.len()];
/// The start of a waiter's call, and a unique number.
type QueuePosition = (Instant, u64);

pub struct Throttle {
    has_windows: AtomicBool,
    state: Arc<Mutex<State>>,
}

struct State {
    windows: FxHashMap<(OverloadScope, u64), Window>,
    next_waiter_id: u64,
    swept_at: Instant,
    has_expiry_task: bool,
}

/// Dropping it lets another start, also if the runtime of this one has shut down.
struct ExpiryTask(Option<Weak<Mutex<State>>>);

/// It has waiters only while it is full, so a departure always follows.
struct Window {
    limit: f64,
    in_flight_ids: FxHashSet<u64>,
    /// The time and the id of each slot that was granted within `PERMIT_TIMEOUT`.
    grants: VecDeque<(Instant, u64)>,
    waiters: BTreeMap<QueuePosition, oneshot::Sender<()>>,
    last_refused_at: Instant,
    /// The slots granted since the last turn of the oldest waiter.
    grant_count: u32,
    trend: QueueTrend,
}

/// Tells a queue that neither grows nor drains, as with a fixed number of callers. All slots then go to the oldest waiter,
/// since each call that overtakes is followed by another, and the backlog would time out.
struct QueueTrend {
    period_started_at: Instant,
    arrival_count: u32,
    grant_count: u32,
    /// In the previous period.
    is_steady: bool,
}

impl QueueTrend {
    fn new(now: Instant) -> Self {
        Self { period_started_at: now, arrival_count: 0, grant_count: 0, is_steady: false }
    }

    fn record_grant(&mut self, now: Instant) {
        self.grant_count += 1;
        if self.grant_count >= MIN_PERIOD_GRANT_COUNT && now - self.period_started_at >= MIN_PERIOD_DURATION {
            let is_steady = self.arrival_count.abs_diff(self.grant_count) < self.grant_count / STEADY_DIVISOR;
            *self = Self { is_steady, ..Self::new(now) };
        }
    }
}

/// The slots of one attempt in its windows. Dropping it frees them.
pub struct Permit<'a> {
    throttle: &'a Throttle,
    targets: Targets,
    /// A slot has been granted if its position is not in the queue. After it has expired, the reply still adjusts the limit.
    slots: [Option<QueuePosition>; SCOPES.len()],
}

impl Throttle {
    pub fn new() -> Self {
        let state = State {
            windows: FxHashMap::default(),
            next_waiter_id: 0,
            swept_at: Instant::now(),
            has_expiry_task: false,
        };
        Self { has_windows: false.into(), state: Arc::new(state.into()) }
    }

    /// Otherwise an attempt needs no permit.
    pub fn has_windows(&self) -> bool {
        self.has_windows.load(Ordering::Relaxed)
    }

    /// Waits for a slot in each window of `targets`. Without `started_at`, the start of the call, it takes them at once.
    pub async fn acquire_permit(&self, targets: Targets, started_at: Option<Instant>) -> Permit<'_> {
        let mut permit = Permit { throttle: self, targets, slots: [None; _] };
        while let Some(receiver) = permit.request_slots(started_at) {
            if !std::mem::replace(&mut self.state.lock().has_expiry_task, true) {
                tokio::spawn(ExpiryTask(Some(Arc::downgrade(&self.state))).expire_slots());
            }
            _ = receiver.await;
        }
        permit
    }

    /// Opens a window for the target of `scope`, or keeps it open.
    pub fn record_refusal(&self, targets: Targets, scope: OverloadScope) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.windows.entry((scope, targets[scope as usize])).or_insert_with(|| Window::new(now)).last_refused_at = now;
        self.has_windows.store(true, Ordering::Relaxed);
    }
}

impl ExpiryTask {
    /// Ends once no call waits.
    async fn expire_slots(mut self) {
        loop {
            sleep(EXPIRY_INTERVAL).await;
            let Some(state) = self.0.as_ref().and_then(Weak::upgrade) else { return };
            let (mut state, now) = (state.lock(), Instant::now());
            state.windows.values_mut().for_each(|window| window.expire_slots(now));
            if state.windows.values().all(|window| window.waiters.is_empty()) {
                (state.has_expiry_task, self.0) = (false, None);
                return;
            }
        }
    }
}

impl Drop for ExpiryTask {
    fn drop(&mut self) {
        if let Some(state) = self.0.as_ref().and_then(Weak::upgrade) {
            state.lock().has_expiry_task = false;
        }
    }
}

impl Permit<'_> {
    /// Returns the notification of a slot that it must wait for. Meanwhile it holds none in a wider window, so that a
    /// flood of one session does not delay the others.
    fn request_slots(&mut self, started_at: Option<Instant>) -> Option<oneshot::Receiver<()>> {
        let (state, now) = (&mut *self.throttle.state.lock(), Instant::now());
        if now - state.swept_at > IDLE_TIMEOUT {
            state.windows.retain(|_, window| !window.is_idle(now));
            self.throttle.has_windows.store(!state.windows.is_empty(), Ordering::Relaxed);
            state.swept_at = now;
        }
        for (index, key) in SCOPES.into_iter().zip(self.targets).enumerate() {
            if self.slots[index].is_some() {
                continue;
            }
            let Some(window) = state.windows.get_mut(&key).filter(|window| !window.is_idle(now)) else { continue };
            let position = (started_at.unwrap_or(now), state.next_waiter_id);
            state.next_waiter_id += 1;
            self.slots[index] = Some(position);
            // Otherwise `ExpiryTask` does that.
            if window.waiters.is_empty() {
                window.expire_slots(now);
            }
            if started_at.is_none() || !window.is_full() {
                window.occupy_slot(position.1, now);
                continue;
            }
            let (sender, receiver) = oneshot::channel();
            window.waiters.insert(position, sender);
            window.trend.arrival_count = window.trend.arrival_count.saturating_add(1);
            (0..index).for_each(|index| self.release_slot(state, index, now, 0.0));
            return Some(receiver);
        }
        None
    }

    /// `refusal_scope` is `None` if the request was admitted. It keeps the slot of that scope, for the delay before the
    /// retry. At `MIN_LIMIT` each waiter would otherwise take the slot in turn, and be refused too.
    pub fn record_reply(&mut self, refusal_scope: Option<OverloadScope>) {
        let (state, now) = (&mut *self.throttle.state.lock(), Instant::now());
        for (index, key) in SCOPES.into_iter().zip(self.targets).enumerate() {
            if refusal_scope != Some(key.0) {
                self.release_slot(state, index, now, LIMIT_INCREMENT);
            } else if let Some(window) = state.windows.get_mut(&key).filter(|_| self.slots[index].is_some()) {
                window.limit = (window.limit.min(window.in_flight_ids.len() as f64) - 1.0).max(MIN_LIMIT);
            }
        }
    }

    fn release_slot(&mut self, state: &mut State, index: usize, now: Instant, limit_increment: f64) {
        let Some(position) = self.slots[index].take() else { return };
        let Some(window) = state.windows.get_mut(&(SCOPES[index], self.targets[index])) else { return };
        window.limit += limit_increment;
        if !window.in_flight_ids.remove(&position.1) {
            window.waiters.remove(&position);
        }
        window.grant_slots(now);
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        if self.slots != [None; _] {
            let (state, now) = (&mut *self.throttle.state.lock(), Instant::now());
            (0..SCOPES.len()).for_each(|index| self.release_slot(state, index, now, 0.0));
        }
    }
}

impl Window {
    fn new(now: Instant) -> Self {
        Self {
            limit: INITIAL_LIMIT,
            in_flight_ids: FxHashSet::default(),
            grants: VecDeque::new(),
            waiters: BTreeMap::new(),
            last_refused_at: now,
            grant_count: 0,
            trend: QueueTrend::new(now),
        }
    }

    fn is_idle(&self, now: Instant) -> bool {
        now - self.last_refused_at > IDLE_TIMEOUT && self.waiters.is_empty()
    }

    fn is_full(&self) -> bool {
        self.in_flight_ids.len() as f64 >= self.limit
    }

    fn occupy_slot(&mut self, id: u64, now: Instant) {
        self.in_flight_ids.insert(id);
        self.grants.push_back((now, id));
    }

    fn expire_slots(&mut self, now: Instant) {
        while let Some(&(_, id)) = self.grants.front().filter(|(granted_at, _)| now - *granted_at >= PERMIT_TIMEOUT) {
            self.grants.pop_front();
            // Long polls get no reply that would raise the limit, so it doubles with each timeout until a refusal.
            if self.in_flight_ids.remove(&id) && now - self.last_refused_at > PERMIT_TIMEOUT {
                self.limit += 1.0;
            }
        }
        self.grant_slots(now);
    }

    fn grant_slots(&mut self, now: Instant) {
        while !self.is_full() {
            let grant_count = (self.grant_count + 1) % OLDEST_CALL_INTERVAL;
            let find_new_call = || self.waiters.range((now.checked_sub(MAX_NEW_CALL_AGE)?, 0)..).next();
            let waiter = match grant_count == 0 || self.trend.is_steady {
                true => self.waiters.first_key_value(),
                false => find_new_call().or_else(|| self.waiters.last_key_value()),
            };
            let Some((&position, _)) = waiter else { return };
            self.grant_count = grant_count;
            self.trend.record_grant(now);
            self.occupy_slot(position.1, now);
            _ = self.waiters.remove(&position).map(|sender| sender.send(()));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use tokio::task::unconstrained;
    use tokio::time::advance;

    use super::*;

    const TARGETS: Targets = [0, 0, 0];
    const LIMIT: usize = INITIAL_LIMIT as usize;

    /// Its slots do not expire while calls wait.
    fn create_throttle_without_expiry() -> Throttle {
        let throttle = Throttle::new();
        throttle.state.lock().has_expiry_task = true;
        throttle
    }

    /// Calls that wait in a throttle, and the permits of those that have started. Each has an id.
    struct Calls<'a> {
        throttle: &'a Throttle,
        waiting: Vec<(usize, BoxFuture<'a, Permit<'a>>)>,
        started: Vec<(usize, Permit<'a>)>,
    }

    impl<'a> Calls<'a> {
        /// Fills the window of `scope` with calls whose id is 0.
        fn fill_window(throttle: &'a Throttle, scope: OverloadScope) -> Self {
            throttle.record_refusal(TARGETS, scope);
            let mut calls = Self { throttle, waiting: Vec::new(), started: Vec::new() };
            assert!((0..LIMIT).all(|_| calls.add_call(0, TARGETS, Some(Instant::now()))));
            calls
        }

        /// Returns whether it has started at once.
        fn add_call(&mut self, id: usize, targets: Targets, started_at: Option<Instant>) -> bool {
            let mut acquisition = unconstrained(self.throttle.acquire_permit(targets, started_at)).boxed();
            let Some(permit) = acquisition.as_mut().now_or_never() else {
                self.waiting.push((id, acquisition));
                return false;
            };
            self.started.push((id, permit));
            true
        }

        /// Returns the ids of the calls that have started.
        fn poll_calls(&mut self) -> Vec<usize> {
            let previous_count = self.started.len();
            self.waiting
                .retain_mut(|(id, call)| call.now_or_never().map(|permit| self.started.push((*id, permit))).is_none());
            self.started[previous_count..].iter().map(|(id, _)| *id).collect()
        }

        /// Ends one attempt without changing a limit.
        fn end_attempt(&mut self) -> Vec<usize> {
            self.started.remove(0);
            self.poll_calls()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn oldest_call_starts_first_although_its_retry_arrives_last() {
        let (throttle, oldest_at) = (Throttle::new(), Instant::now());
        let mut calls = Calls::fill_window(&throttle, OverloadScope::Process);
        advance(Duration::from_millis(1)).await;
        assert!(!calls.add_call(1, TARGETS, Some(Instant::now())) && !calls.add_call(2, TARGETS, Some(Instant::now())));
        assert!(!calls.add_call(3, TARGETS, Some(oldest_at)));
        assert_eq!([(); 3].map(|()| calls.end_attempt()), [[3], [1], [2]]);
    }

    #[tokio::test(start_paused = true)]
    async fn new_and_recent_calls_overtake_a_backlog_that_keeps_a_sixth_of_the_slots() {
        let throttle = create_throttle_without_expiry();
        let mut calls = Calls::fill_window(&throttle, OverloadScope::Process);
        for (id, call_count, delay_ms) in [(1, 4, 2_000), (2, 2, 500), (3, 7, 50)] {
            assert!((0..call_count).all(|_| !calls.add_call(id, TARGETS, Some(Instant::now()))));
            advance(Duration::from_millis(delay_ms)).await;
        }
        assert_eq!([(); 13].map(|()| calls.end_attempt()).concat(), [3, 3, 3, 3, 3, 1, 3, 3, 2, 2, 1, 1, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn call_that_has_waited_for_seconds_still_precedes_an_older_backlog() {
        let throttle = create_throttle_without_expiry();
        let mut calls = Calls::fill_window(&throttle, OverloadScope::Process);
        for (id, call_count) in [(1, 100), (2, 1)] {
            (0..call_count).for_each(|_| _ = calls.add_call(id, TARGETS, Some(Instant::now())));
            advance(Duration::from_secs(3)).await;
        }
        assert_eq!([(); 2].map(|()| calls.end_attempt()), [[2], [1]]);
    }

    #[tokio::test(start_paused = true)]
    async fn most_started_calls_are_new_during_an_overload_and_all_new_calls_start_after_it() {
        let throttle = create_throttle_without_expiry();
        let mut calls = Calls::fill_window(&throttle, OverloadScope::Process);
        // Each tick of 50 ms has 6 departures. A call's id is the tick of its arrival.
        for (ticks, arrival_count, min_timely_count) in [(0..100, 30, 500), (100..110, 5, 0), (110..200, 5, 445)] {
            let mut timely_count = 0;
            for tick in ticks {
                (0..arrival_count).for_each(|_| _ = calls.add_call(tick, TARGETS, Some(Instant::now())));
                timely_count += (0..6).flat_map(|_| calls.end_attempt()).filter(|id| tick - id <= 2).count();
                advance(Duration::from_millis(50)).await;
            }
            assert!(timely_count >= min_timely_count, "{timely_count} at {arrival_count} arrivals a tick");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn fixed_number_of_callers_waits_little_longer_than_in_order() {
        let throttle = create_throttle_without_expiry();
        let mut calls = Calls::fill_window(&throttle, OverloadScope::Process);
        // Each tick of 100 ms has 6 departures, so a call waits for 180 ticks in order. Its id is the tick of its arrival.
        (0..1_080).for_each(|_| _ = calls.add_call(0, TARGETS, Some(Instant::now())));
        for tick in 0..400 {
            for _ in 0..6 {
                let (oldest_id, started_ids) = (calls.waiting[0].0, calls.end_attempt());
                assert!(tick < 50 || started_ids == [oldest_id], "a call has overtaken a steady queue");
                calls.add_call(tick, TARGETS, Some(Instant::now()));
            }
            assert!(calls.waiting.iter().all(|(id, _)| tick - id < 240), "a call has waited for 24 s");
            advance(Duration::from_millis(100)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn calls_of_a_full_session_or_shard_occupy_no_slot_of_their_process() {
        for scope in [OverloadScope::Shard, OverloadScope::Session] {
            let throttle = Throttle::new();
            let mut calls = Calls::fill_window(&throttle, scope);
            throttle.record_refusal(TARGETS, OverloadScope::Process);
            assert!((0..2 * LIMIT).all(|_| !calls.add_call(1, TARGETS, Some(Instant::now()))));
            assert!((0..LIMIT).all(|_| calls.add_call(2, [0, 1, 1], Some(Instant::now()))));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn long_poll_frees_its_slot_and_a_transaction_in_progress_needs_none() {
        let throttle = Throttle::new();
        let mut calls = Calls::fill_window(&throttle, OverloadScope::Process);
        assert!(!calls.add_call(1, TARGETS, Some(Instant::now())));
        sleep(PERMIT_TIMEOUT / 2).await;
        assert!(calls.poll_calls().is_empty());
        sleep(PERMIT_TIMEOUT).await;
        assert_eq!(calls.poll_calls(), [1]);
        let throttle = Throttle::new();
        assert!(Calls::fill_window(&throttle, OverloadScope::Process).add_call(2, TARGETS, None));
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_nobody_polls_do_not_block_another() {
        let throttle = Throttle::new();
        let mut calls = Calls::fill_window(&throttle, OverloadScope::Process);
        (0..20_000).for_each(|_| _ = calls.add_call(1, TARGETS, Some(Instant::now())));
        let acquisition = throttle.acquire_permit(TARGETS, Some(Instant::now()));
        assert!(tokio::time::timeout(Duration::from_secs(3), acquisition).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn refused_calls_keep_their_slots_until_they_retry() {
        let throttle = Throttle::new();
        let mut calls = Calls::fill_window(&throttle, OverloadScope::Shard);
        (0..LIMIT).for_each(|_| _ = calls.add_call(1, TARGETS, Some(Instant::now())));
        calls.started.iter_mut().for_each(|(_, permit)| permit.record_reply(Some(OverloadScope::Shard)));
        assert!(calls.poll_calls().is_empty());
        calls.started.clear();
        assert_eq!(calls.poll_calls().len(), MIN_LIMIT as usize);
    }

    #[tokio::test(start_paused = true)]
    async fn random_replies_and_cancellations_leak_no_slot_and_strand_no_call() {
        for seed in 0..20 {
            let (throttle, mut rng) = (Throttle::new(), SmallRng::seed_from_u64(seed));
            let mut calls = Calls::fill_window(&throttle, OverloadScope::Process);
            for _ in 0..2_000 {
                let (targets, scope) = ([(); 3].map(|()| rng.random_range(0..2)), SCOPES[rng.random_range(0..3)]);
                match rng.random_range(0..10) {
                    0..5 => _ = calls.add_call(0, targets, rng.random_bool(0.9).then(Instant::now)),
                    5 if !calls.waiting.is_empty() => {
                        _ = calls.waiting.swap_remove(rng.random_range(0..calls.waiting.len()))
                    }
                    6..9 if !calls.started.is_empty() => {
                        let (_, mut permit) = calls.started.swap_remove(rng.random_range(0..calls.started.len()));
                        if rng.random_bool(0.02) {
                            sleep(2 * PERMIT_TIMEOUT).await;
                        }
                        throttle.record_refusal(permit.targets, scope);
                        permit.record_reply(rng.random_bool(0.5).then_some(scope));
                    }
                    _ => _ = calls.poll_calls(),
                }
                assert!(
                    throttle.state.lock().windows.values().all(|window| window.waiters.is_empty() || window.is_full())
                );
            }
            for _ in 0..SCOPES.len() * calls.waiting.len() {
                calls.started.clear();
                calls.poll_calls();
            }
            assert!(calls.waiting.is_empty(), "seed {seed}");
            drop(calls);
            advance(2 * IDLE_TIMEOUT).await;
            throttle.acquire_permit(TARGETS, None).await;
            assert!(!throttle.has_windows(), "seed {seed}");
        }
    }
}
