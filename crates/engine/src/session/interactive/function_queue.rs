//! Makes a session's transaction functions take turns, so that they do not invalidate each other's reads.
//!
//! A turn delays only other functions, never a batch or a step of the engine, so it can outlast the write lock. Like that
//! lock, it only makes conflicts unlikely. Every turn expires, so no wait of its holder can block the queue.
//! journal/contended-transactions.md has the measurements.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::LOCKING_IDLE_TIMEOUT;
use super::lock::MAX_HOLD_DURATION;

/// The commits after which one more function may run concurrently, at first and at most.
const INITIAL_INCREASE_INTERVAL: u32 = 4;
const MAX_INCREASE_INTERVAL: u32 = 256;
/// Each commit removes this fraction of `State::learned_idle_timeout`. With the doubling, a twelfth of the turns expire.
const IDLE_TIMEOUT_DECAY_DIVISOR: u32 = 16;
/// A longer turn is slow. Waiting behind slow turns would cost more time than the reruns that it saves.
pub(super) const STALL_TIMEOUT: Duration = LOCKING_IDLE_TIMEOUT;

#[derive(Default)]
pub(in crate::session) struct FunctionQueue {
    /// Held by the first waiter, which alone watches the deadlines.
    head: tokio::sync::Mutex<()>,
    waiter_count: AtomicUsize,
    released: Notify,
    state: Mutex<State>,
}

struct State {
    /// The id and the deadline of each turn that counts against `concurrency_limit`.
    turns: Vec<(u64, Instant)>,
    last_turn_id: u64,
    /// Rises while functions commit without a conflict, and halves at each conflict.
    concurrency_limit: usize,
    increase_interval: u32,
    commit_count: u32,
    /// Doubles whenever a function conflicts after its turn has expired.
    learned_idle_timeout: Duration,
    /// `STALL_TIMEOUT` after the end of the last turn that was not slow, or after the start of the turn that followed it.
    stalls_at: Instant,
    was_last_turn_slow: bool,
}

/// Dropping it ends the turn.
pub(super) struct FunctionTurn {
    queue: Arc<FunctionQueue>,
    id: u64,
    idle_timeout: Duration,
    started_at: Instant,
}

struct WaiterGuard<'a>(&'a AtomicUsize);

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Default for State {
    fn default() -> Self {
        Self {
            turns: Vec::new(),
            last_turn_id: 0,
            concurrency_limit: 1,
            increase_interval: INITIAL_INCREASE_INTERVAL,
            commit_count: 0,
            learned_idle_timeout: Duration::ZERO,
            stalls_at: Instant::now(),
            was_last_turn_slow: false,
        }
    }
}

impl State {
    fn record_commit(&mut self) {
        self.commit_count += 1;
        if self.commit_count >= self.increase_interval {
            // Commits at a limit of 1 do not show that the functions are independent.
            if self.concurrency_limit > 1 {
                self.increase_interval = self.increase_interval.div_ceil(2);
            }
            (self.concurrency_limit, self.commit_count) = (self.concurrency_limit + 1, 0);
        }
    }

    fn record_conflict(&mut self) {
        if self.concurrency_limit > 1 {
            self.concurrency_limit /= 2;
            self.increase_interval =
                (self.increase_interval * 2).clamp(INITIAL_INCREASE_INTERVAL, MAX_INCREASE_INTERVAL);
        }
        self.commit_count = 0;
    }
}

impl FunctionQueue {
    /// Turns begin in the order of the calls. One expires after at least `min_idle_timeout` without `FunctionTurn::renew`.
    pub(super) async fn acquire_turn(self: &Arc<Self>, min_idle_timeout: Duration) -> FunctionTurn {
        self.waiter_count.fetch_add(1, Ordering::Relaxed);
        let _waiter = WaiterGuard(&self.waiter_count);
        let _head = self.head.lock().await;
        loop {
            match self.try_acquire_turn(min_idle_timeout) {
                Ok(turn) => return turn,
                Err(deadline) => drop(timeout_at(deadline, self.released.notified()).await),
            }
        }
    }

    /// Returns once only slow turns have been in progress for `STALL_TIMEOUT`.
    pub(super) async fn wait_for_stall(&self) {
        let get_stall_time = || Some(self.state.lock().stalls_at).filter(|&time| time > Instant::now());
        while let Some(time) = get_stall_time() {
            sleep_until(time).await;
        }
    }

    /// The error is the time at which the next turn expires.
    fn try_acquire_turn(self: &Arc<Self>, min_idle_timeout: Duration) -> Result<FunctionTurn, Instant> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.turns.len() >= state.concurrency_limit {
            state.turns.retain(|&(_, deadline)| deadline > now);
        } else if !state.was_last_turn_slow {
            state.stalls_at = now + STALL_TIMEOUT;
        }
        if state.turns.len() >= state.concurrency_limit {
            return Err(state.turns.iter().map(|&(_, deadline)| deadline).min().unwrap_or(now));
        }
        state.last_turn_id += 1;
        let id = state.last_turn_id;
        let idle_timeout = min_idle_timeout.max(state.learned_idle_timeout).min(MAX_HOLD_DURATION);
        state.turns.push((id, now + idle_timeout));
        Ok(FunctionTurn { queue: self.clone(), id, idle_timeout, started_at: now })
    }
}

impl FunctionTurn {
    /// Restarts the idle timeout, unless the turn has passed to another function.
    pub fn renew(&self) {
        if let Some((_, deadline)) = self.queue.state.lock().turns.iter_mut().find(|(id, _)| *id == self.id) {
            *deadline = (self.started_at + MAX_HOLD_DURATION).min(Instant::now() + self.idle_timeout);
        }
    }

    pub fn has_waiters(&self) -> bool {
        self.queue.waiter_count.load(Ordering::Relaxed) > 0
    }

    /// A function that `has_locked` the session ran alone, whatever the queue had admitted.
    pub fn record_commit(self, has_locked: bool) {
        let mut state = self.queue.state.lock();
        state.learned_idle_timeout =
            state.learned_idle_timeout - state.learned_idle_timeout / IDLE_TIMEOUT_DECAY_DIVISOR;
        if !has_locked && self.has_waiters() {
            state.record_commit();
        }
    }

    pub fn record_conflict(self) {
        let mut state = self.queue.state.lock();
        if state.turns.iter().all(|(id, _)| *id != self.id) {
            state.learned_idle_timeout = state.learned_idle_timeout.max(2 * self.idle_timeout).min(MAX_HOLD_DURATION);
        }
        state.record_conflict();
    }
}

impl Drop for FunctionTurn {
    fn drop(&mut self) {
        let (mut state, now) = (self.queue.state.lock(), Instant::now());
        state.turns.retain(|(id, _)| *id != self.id);
        state.was_last_turn_slow = now - self.started_at > STALL_TIMEOUT;
        if !state.was_last_turn_slow {
            state.stalls_at = now + STALL_TIMEOUT;
        }
        drop(state);
        // Without a waiter it stores a permit, which costs the next one a further check.
        self.queue.released.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const IDLE_TIMEOUT: Duration = Duration::from_millis(40);

    /// Starts `function_count` functions at once, each of which reads a row, pauses and writes that row.
    struct Workload {
        function_count: usize,
        row_count: usize,
        choose_pause: fn(usize) -> Duration,
    }

    impl Workload {
        /// Returns the number of runs, and the most that were concurrent.
        async fn count_runs(&self) -> (usize, usize) {
            let queue = Arc::new(FunctionQueue::default());
            let versions: Vec<_> = (0..self.row_count).map(|_| AtomicU32::new(0)).collect();
            let [run_count, active_count, max_active_count] = [0; 3].map(AtomicUsize::new);
            let run_function = async |index: usize| {
                let version = &versions[index % self.row_count];
                loop {
                    let turn = queue.acquire_turn(IDLE_TIMEOUT).await;
                    run_count.fetch_add(1, Ordering::Relaxed);
                    max_active_count.fetch_max(active_count.fetch_add(1, Ordering::Relaxed) + 1, Ordering::Relaxed);
                    let read_version = version.load(Ordering::Relaxed);
                    sleep((self.choose_pause)(index)).await;
                    active_count.fetch_sub(1, Ordering::Relaxed);
                    if version.load(Ordering::Relaxed) == read_version {
                        version.fetch_add(1, Ordering::Relaxed);
                        return turn.record_commit(false);
                    }
                    turn.record_conflict();
                }
            };
            join_all((0..self.function_count).map(run_function)).await;
            assert!(queue.state.lock().turns.is_empty());
            (run_count.into_inner(), max_active_count.into_inner())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn functions_on_one_row_rarely_run_twice() {
        for (function_count, max_run_count) in [(10, 11), (1000, 1015)] {
            let workload = Workload { function_count, row_count: 1, choose_pause: |_| Duration::from_millis(5) };
            let (run_count, _) = workload.count_runs().await;
            assert!(run_count <= max_run_count, "{run_count} runs of {function_count} functions");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn turns_lengthen_for_functions_that_outlast_the_idle_timeout() {
        let choose_pause = |index| Duration::from_millis(50 + (index as u64 * 7919) % 500);
        let (run_count, _) = Workload { function_count: 1000, row_count: 1, choose_pause }.count_runs().await;
        assert!(run_count <= 1200, "{run_count} runs");
    }

    #[tokio::test(start_paused = true)]
    async fn independent_functions_become_concurrent() {
        let workload = Workload { function_count: 1000, row_count: 1000, choose_pause: |_| Duration::from_millis(5) };
        let (run_count, max_active_count) = workload.count_runs().await;
        assert_eq!(run_count, 1000);
        assert!(max_active_count >= 256, "at most {max_active_count} ran at once");
    }

    #[tokio::test(start_paused = true)]
    async fn turn_expires_when_its_holder_is_silent_or_never_ends() {
        let (queue, started_at) = (Arc::new(FunctionQueue::default()), Instant::now());
        let _silent_turn = queue.acquire_turn(IDLE_TIMEOUT).await;
        let active_turn = queue.acquire_turn(IDLE_TIMEOUT).await;
        assert_eq!(started_at.elapsed(), IDLE_TIMEOUT);
        let renew_forever = async {
            loop {
                sleep(IDLE_TIMEOUT / 2).await;
                active_turn.renew();
            }
        };
        tokio::select! {
            _ = queue.acquire_turn(IDLE_TIMEOUT) => assert_eq!(started_at.elapsed(), IDLE_TIMEOUT + MAX_HOLD_DURATION),
            () = renew_forever => {}
        }
    }
}
