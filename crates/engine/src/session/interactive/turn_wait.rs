//! Decides what a run of a transaction function gets before it starts: an extended lock, a turn, or neither.
//!
//! Invariant: over all its runs, a function waits for other functions' turns for at most `WAIT_TIMEOUT`, and it never waits
//! for a grant. It runs without what it has not got. That is safe, because its commit is validated.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::extended_lock::ExtendedLockGrant;
use super::function_queue::{FunctionQueue, FunctionTurn, STALL_TIMEOUT};
use super::rerun_table::{FunctionHistory, RerunTable, Ticket};

const WAIT_TIMEOUT: Duration = Duration::from_secs(2);

/// What one run knows about its function.
#[derive(Default)]
pub(super) struct FunctionRun {
    history: FunctionHistory,
    ticket: Option<Ticket>,
    pause: Duration,
    paused_at: Option<Instant>,
}

impl FunctionRun {
    /// Returns the run's extended lock, if it gets one with more than `lock_idle_timeout`.
    pub fn begin_rerun(
        &mut self,
        table: &Arc<RerunTable>,
        conflict_count: u32,
        lock_idle_timeout: Duration,
    ) -> Option<ExtendedLockGrant> {
        if self.history.conflict_count != conflict_count {
            let (ticket, history) = table.begin_rerun(conflict_count);
            (self.ticket, self.history) = (Some(ticket), history);
        }
        let grant = self.ticket.as_ref()?.try_acquire_grant(lock_idle_timeout)?;
        self.ticket = None;
        Some(grant)
    }

    /// A function that is known to be slow takes no turn, since it would stall the queue.
    pub async fn acquire_turn(&mut self, queue: &Arc<FunctionQueue>, idle_timeout: Duration) -> Option<FunctionTurn> {
        if self.history.pause > Some(STALL_TIMEOUT) {
            return None;
        }
        let started_at = Instant::now();
        let turn = tokio::select! {
            biased;
            turn = queue.acquire_turn(idle_timeout) => Some(turn),
            () = queue.wait_for_stall() => None,
            () = sleep(self.get_remaining_wait()) => None,
        };
        self.history.turn_wait += started_at.elapsed();
        turn
    }

    pub fn get_remaining_wait(&self) -> Duration {
        WAIT_TIMEOUT.saturating_sub(self.history.turn_wait)
    }

    /// Call it with each reply.
    pub fn start_pause(&mut self) {
        self.paused_at = Some(Instant::now());
    }

    /// Call it with each request.
    pub fn end_pause(&mut self) {
        self.pause += self.paused_at.take().map_or(Duration::ZERO, |time| time.elapsed());
    }

    pub fn record_conflict(self, table: &RerunTable) {
        let conflict_count = self.history.conflict_count.saturating_add(1);
        table.record_conflict(self.ticket, FunctionHistory { conflict_count, pause: Some(self.pause), ..self.history });
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tokio::time::timeout;

    use super::super::LOCKING_IDLE_TIMEOUT;
    use super::*;

    const FAST_PAUSE: Duration = Duration::from_millis(60);

    /// A session in which batches make every run conflict that loses the lock.
    #[derive(Default)]
    struct BusySession {
        reruns: Arc<RerunTable>,
        functions: Arc<FunctionQueue>,
    }

    impl BusySession {
        /// Runs a function that is silent for `pause`. Returns the duration of its wait, and whether it has committed.
        async fn run_function(&self, conflict_count: u32, pause: Duration) -> (Duration, bool) {
            let (started_at, mut run) = (Instant::now(), FunctionRun::default());
            let grant = run.begin_rerun(&self.reruns, conflict_count, Duration::ZERO);
            let _turn = match grant {
                Some(_) => None,
                None => run.acquire_turn(&self.functions, LOCKING_IDLE_TIMEOUT).await,
            };
            let (wait_duration, grant) = (started_at.elapsed(), grant.map(ExtendedLockGrant::start_charging));
            let lock_duration = grant.as_ref().map_or(Duration::ZERO, |grant| grant.idle_timeout.min(pause));
            run.start_pause();
            sleep(lock_duration).await;
            drop(grant);
            sleep(pause - lock_duration).await;
            run.end_pause();
            if lock_duration < pause {
                run.record_conflict(&self.reruns);
            }
            (wait_duration, lock_duration == pause)
        }

        /// Returns the total of its waits.
        async fn run_until_commit(&self, pause: Duration) -> Duration {
            let mut total_wait = Duration::ZERO;
            for conflict_count in 0.. {
                let (wait_duration, has_committed) = self.run_function(conflict_count, pause).await;
                total_wait += wait_duration;
                if has_committed {
                    break;
                }
            }
            total_wait
        }

        /// Runs `work` beside `count` callers that each repeat a function with about `pause`.
        async fn run_beside<T>(&self, count: u32, pause: Duration, work: impl Future<Output = T>) -> T {
            let repeat_function = async |index| {
                loop {
                    self.run_until_commit(pause + index * Duration::from_millis(7)).await;
                }
            };
            tokio::select! {
                biased;
                _ = join_all((0..count).map(repeat_function)) => unreachable!("the callers never end"),
                value = work => value,
            }
        }

        /// Returns the wait of a fast function that arrives after `count` functions with `conflict_count` and `pause`.
        async fn measure_wait_behind(&self, count: usize, conflict_count: u32, pause: Duration) -> Duration {
            let others = join_all((0..count).map(|_| self.run_function(conflict_count, pause)));
            let run_fast_function = async {
                sleep(Duration::from_millis(1)).await;
                self.run_function(conflict_count.min(4), FAST_PAUSE).await
            };
            let (_, (wait_duration, _)) = tokio::join!(others, run_fast_function);
            wait_duration
        }
    }

    #[tokio::test(start_paused = true)]
    async fn fast_function_does_not_wait_for_all_extended_locks_of_slow_ones() {
        let wait_duration = BusySession::default().measure_wait_behind(10, 5, Duration::from_secs(2)).await;
        assert!(wait_duration <= STALL_TIMEOUT, "{wait_duration:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn function_does_not_wait_for_a_turn_of_each_call_of_a_paused_client() {
        let wait_duration = BusySession::default().measure_wait_behind(40, 1, Duration::from_secs(600)).await;
        assert!(wait_duration <= STALL_TIMEOUT, "{wait_duration:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn first_run_does_not_wait_for_the_backlog_of_other_workflows() {
        let wait_duration = BusySession::default().measure_wait_behind(60, 0, Duration::from_millis(700)).await;
        assert!(wait_duration <= Duration::from_secs(2), "{wait_duration:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn only_slow_function_commits_after_four_conflicts() {
        for pause in [800, 2000, 4900].map(Duration::from_millis) {
            let (session, started_at) = (BusySession::default(), Instant::now());
            session.run_until_commit(pause).await;
            assert_eq!(started_at.elapsed(), 5 * pause);
        }
    }

    /// See journal/contended-transactions.md.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the function of 6 s has not committed")]
    async fn known_issue_function_of_over_five_seconds_commits_beside_conflicting_batches() {
        let session = BusySession::default();
        let call = timeout(Duration::from_secs(3_600), session.run_until_commit(Duration::from_secs(6)));
        call.await.expect("the function of 6 s has not committed");
    }

    #[tokio::test(start_paused = true)]
    async fn fast_function_commits_quickly_beside_slow_ones_that_keep_conflicting() {
        for (count, pause_s) in [(3, 2), (10, 2), (3, 6)] {
            let session = BusySession::default();
            let call_fast_function = async {
                for _ in 0..300 {
                    let call = timeout(Duration::from_millis(1_500), session.run_until_commit(FAST_PAUSE));
                    assert!(call.await.is_ok(), "beside {count} functions of {pause_s} s");
                }
            };
            session.run_beside(count, Duration::from_secs(pause_s), call_fast_function).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_function_commits_after_one_grant_for_each_earlier_one() {
        for (other_pause_ms, pause_ms) in [(50, 700), (900, 4_000), (2_000, 2_500), (6_000, 2_000)] {
            let [other_pause, pause] = [other_pause_ms, pause_ms].map(Duration::from_millis);
            let session = BusySession::default();
            let call_slow_function = async {
                for _ in 0..5 {
                    // A grant and its interval take six pauses, and the next function may be in a run.
                    let call = timeout(10 * 8 * other_pause + 12 * pause, session.run_until_commit(pause));
                    assert!(call.await.is_ok(), "{pause:?} beside {other_pause:?}");
                }
            };
            session.run_beside(10, other_pause, call_slow_function).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_functions_get_their_grants_in_the_order_of_their_first_conflicts() {
        let (session, committed_indexes) = (&BusySession::default(), &parking_lot::Mutex::new(Vec::new()));
        let call_function = async |index: u32| {
            session.run_until_commit(Duration::from_secs(2) + index * Duration::from_millis(170)).await;
            committed_indexes.lock().push(index);
        };
        join_all((0..8).map(call_function)).await;
        assert_eq!(*committed_indexes.lock(), [0, 1, 2, 3, 4, 5, 6, 7]);
    }

    /// After a failover, the session knows nothing about the earlier runs.
    #[tokio::test(start_paused = true)]
    async fn random_runs_with_any_conflict_count_wait_for_at_most_the_timeout() {
        for seed in 0..50 {
            let (session, mut random) = (&BusySession::default(), ChaCha8Rng::seed_from_u64(seed));
            let runs = (0..100).map(|_| {
                let [delay, pause] = [30_000, 8_000].map(|limit| Duration::from_millis(random.random_range(0..limit)));
                let conflict_count = random.random_range(0..12);
                async move {
                    sleep(delay).await;
                    session.run_function(conflict_count, pause).await.0
                }
            });
            let waits = join_all(runs).await;
            assert!(waits.iter().all(|&wait| wait <= WAIT_TIMEOUT), "seed {seed}: {waits:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn random_functions_all_commit_and_wait_for_at_most_the_timeout_in_total() {
        for seed in 0..20 {
            let (session, mut random) = (&BusySession::default(), ChaCha8Rng::seed_from_u64(seed));
            let calls = (0..40).map(|_| {
                let max_pause_ms = [100, 750, 5_000][random.random_range(0..3)];
                let [delay, pause] =
                    [3_000, max_pause_ms].map(|limit| Duration::from_millis(random.random_range(1..limit)));
                async move {
                    sleep(delay).await;
                    session.run_until_commit(pause).await
                }
            });
            let waits = timeout(Duration::from_secs(40 * 35), join_all(calls)).await.expect("all functions commit");
            assert!(waits.iter().all(|&wait| wait <= WAIT_TIMEOUT), "seed {seed}: {waits:?}");
        }
    }
}
