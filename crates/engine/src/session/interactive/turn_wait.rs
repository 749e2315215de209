//! Bounds the wait of a transaction function for other functions.
//!
//! Invariant: before each run, a function waits for its grant and its turn for at most `MAX_HOLD_DURATION` in total, however
//! many functions are ahead of it. It then runs without what it has not got. That is safe, because its commit is validated.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use super::extended_lock::{ExtendedLockGrant, ExtendedLockQueue};
use super::function_queue::{FunctionQueue, FunctionTurn};

/// A run that requests an extended lock with a longer idle timeout waits for that long instead. So it outlasts the interval
/// that follows the shorter grant of its own previous run.
const WAIT_TIMEOUT: Duration = Duration::from_secs(2);

/// `grant_request` has the idle timeout of the extended lock, if the run needs one.
pub(super) async fn acquire_grant_and_turn(
    grant_request: Option<(&ExtendedLockQueue, Duration)>,
    function_queue: &Arc<FunctionQueue>,
    turn_idle_timeout: Duration,
) -> (Option<ExtendedLockGrant>, Option<FunctionTurn>) {
    let wait_timeout = grant_request.map_or(WAIT_TIMEOUT, |(_, idle_timeout)| idle_timeout.max(WAIT_TIMEOUT));
    let (started_at, mut grant) = (Instant::now(), None);
    if let Some((queue, idle_timeout)) = grant_request {
        grant = queue.acquire_grant(idle_timeout, started_at + wait_timeout).await;
    }
    (grant, timeout_at(started_at + WAIT_TIMEOUT, function_queue.acquire_turn(turn_idle_timeout)).await.ok())
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tokio::time::sleep;

    use super::super::LOCKING_IDLE_TIMEOUT;
    use super::super::extended_lock::get_extended_idle_timeout;
    use super::super::lock::MAX_HOLD_DURATION;
    use super::*;

    #[derive(Default)]
    struct Queues {
        extended_locks: ExtendedLockQueue,
        functions: Arc<FunctionQueue>,
    }

    impl Queues {
        /// Runs a function that is silent for `pause`. Returns the duration of its wait, and whether it had a grant.
        async fn run_function(&self, conflict_count: u32, pause: Duration) -> (Duration, bool) {
            let started_at = Instant::now();
            let request = get_extended_idle_timeout(conflict_count).map(|timeout| (&self.extended_locks, timeout));
            let (grant, _turn) = acquire_grant_and_turn(request, &self.functions, LOCKING_IDLE_TIMEOUT).await;
            let (wait_duration, grant) = (started_at.elapsed(), grant.map(ExtendedLockGrant::start_charging));
            let lock_duration = grant.as_ref().map_or(pause, |grant| grant.idle_timeout.min(pause));
            sleep(lock_duration).await;
            let has_grant = grant.map(drop).is_some();
            sleep(pause - lock_duration).await;
            (wait_duration, has_grant)
        }

        /// Returns the wait of a fast function that arrives after `count` functions with `conflict_count` and `pause`.
        async fn measure_wait_behind(&self, count: usize, conflict_count: u32, pause: Duration) -> Duration {
            let others = join_all((0..count).map(|_| self.run_function(conflict_count, pause)));
            let run_fast_function = async {
                sleep(Duration::from_millis(1)).await;
                self.run_function(conflict_count.min(4), Duration::from_millis(60)).await
            };
            let (_, (wait_duration, _)) = tokio::join!(others, run_fast_function);
            wait_duration
        }
    }

    #[tokio::test(start_paused = true)]
    async fn fast_function_does_not_wait_for_all_extended_locks_of_slow_ones() {
        let wait_duration = Queues::default().measure_wait_behind(10, 5, Duration::from_secs(2)).await;
        assert!(wait_duration <= Duration::from_secs(2), "{wait_duration:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn function_does_not_wait_for_a_turn_of_each_call_of_a_paused_client() {
        let wait_duration = Queues::default().measure_wait_behind(40, 1, Duration::from_secs(600)).await;
        assert!(wait_duration <= Duration::from_secs(2), "{wait_duration:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn first_run_does_not_wait_for_the_backlog_of_other_workflows() {
        let wait_duration = Queues::default().measure_wait_behind(60, 0, Duration::from_millis(700)).await;
        assert!(wait_duration <= Duration::from_secs(2), "{wait_duration:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn only_slow_function_gets_the_longest_lock_after_five_conflicts() {
        for pause in [800, 2000, 4900].map(Duration::from_millis) {
            let queues = Queues::default();
            assert!(queues.run_function(4, pause).await.1 && queues.run_function(5, pause).await.1, "{pause:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn random_functions_wait_for_at_most_the_longest_transaction() {
        for seed in 0..50 {
            let (queues, mut random) = (&Queues::default(), ChaCha8Rng::seed_from_u64(seed));
            let runs = (0..100).map(|_| {
                let [delay, pause] = [30_000, 8_000].map(|limit| Duration::from_millis(random.random_range(0..limit)));
                let conflict_count = random.random_range(0..12);
                async move {
                    sleep(delay).await;
                    queues.run_function(conflict_count, pause).await.0
                }
            });
            let max_wait_duration = join_all(runs).await.into_iter().max().unwrap();
            assert!(max_wait_duration <= MAX_HOLD_DURATION, "seed {seed}: {max_wait_duration:?}");
        }
    }
}
