//! `run` steps: external calls with retries. Each attempt is one journal entry, and a failed one carries the time of
//! the next, so backoff survives a crash and a changed policy cannot break a replay.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use quirelog_engine::task::can_block;
use quirelog_faults::{Defect, has_defect};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::application_runtime::run_attempt;
use super::context::convert_to_ms;
use super::entry::{EntryKind, encode_result};
use super::operations::Request;
use super::{Context, Error, Result};

/// An attempt's timeout runs as this many timers in a row. A pause of any length expires only one of them.
const TIMEOUT_INTERVAL_COUNT: u32 = 16;

/// How a `run` step is retried. The default makes 25 attempts over at most about three hours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetryPolicy {
    /// The step fails with the last error after this many attempts. An attempt cut off by a crash does not count.
    pub max_attempts: u32,
    /// The delay after the first failure. It doubles after each one, and up to a quarter is taken off at random.
    pub initial_backoff: Duration,
    /// The upper bound of the delay.
    pub max_backoff: Duration,
    /// An attempt that takes longer is dropped and counts as failed. A pause of the serving process uses up at most a
    /// sixteenth of it.
    pub attempt_timeout: Duration,
}

impl Default for RetryPolicy {
    fn default() -> Self {
        Self {
            max_attempts: 25,
            initial_backoff: Duration::from_secs(1),
            max_backoff: Duration::from_secs(600),
            attempt_timeout: Duration::from_secs(60),
        }
    }
}

impl RetryPolicy {
    fn draw_backoff_ms(&self, attempt_number: u32) -> u64 {
        let backoff = self.initial_backoff.saturating_mul(2u32.saturating_pow(attempt_number - 1));
        let backoff_ms = convert_to_ms(backoff.min(self.max_backoff));
        backoff_ms - quirelog_random::draw_up_to(backoff_ms / 4)
    }
}

/// One attempt of a `run` step.
#[derive(Clone, Debug)]
pub struct Attempt {
    idempotency_key: Arc<str>,
    number: u32,
}

impl Attempt {
    /// A UUID that is the same for all attempts of this step, across crashes. Pass it to the called service.
    pub fn idempotency_key(&self) -> &str {
        &self.idempotency_key
    }

    /// Starts at 1. An attempt that a crash cut off is repeated with the same number.
    pub fn number(&self) -> u32 {
        self.number
    }
}

impl Context {
    /// Calls the outside world at least once, under the default [`RetryPolicy`].
    ///
    /// No attempt starts before all earlier steps are durable. `body` must not take steps itself.
    pub async fn run<T, F>(&self, name: &str, body: impl FnMut(Attempt) -> F) -> Result<T>
    where
        T: Serialize + DeserializeOwned,
        F: Future<Output = Result<T>>,
    {
        self.run_with_policy(name, RetryPolicy::default(), body).await
    }

    /// Like [`Context::run`], under `policy`.
    pub async fn run_with_policy<T, F>(
        &self,
        name: &str,
        policy: RetryPolicy,
        mut body: impl FnMut(Attempt) -> F,
    ) -> Result<T>
    where
        T: Serialize + DeserializeOwned,
        F: Future<Output = Result<T>>,
    {
        let idempotency_key = self.record(EntryKind::RunKey, name, quirelog_random::draw_uuid().to_string()).await;
        let mut attempt = Attempt { idempotency_key: idempotency_key.into(), number: 1 };
        let mut request = Request::StartAttempt { not_before_ms: 0, last_error: None };
        loop {
            let step = self.register(EntryKind::Run, name, request);
            let result = step.wait_for_attempt(async {
                let call = run_attempt(policy.attempt_timeout, || body(attempt.clone()));
                let result = run_with_timeout(policy.attempt_timeout, call).await;
                let is_success = result.is_ok();
                let result = result.map_err(|mut error| {
                    if !error.is_terminal() && attempt.number < policy.max_attempts {
                        let backoff_ms = policy.draw_backoff_ms(attempt.number);
                        error.retry_at_ms = Some(self.shared.clock.now_ms().saturating_add(backoff_ms));
                    }
                    error
                });
                let outcome = encode_result(result, || self.shared.is_rollback_possible())?;
                Ok(if is_success { outcome.map_err(Error::mark_outcome_unknown) } else { outcome })
            });
            match result.await {
                Err(error @ Error { retry_at_ms: Some(not_before_ms), .. }) => {
                    request = Request::StartAttempt { not_before_ms, last_error: Some(error) }
                }
                result => return result,
            }
            attempt.number += 1;
        }
    }
}

/// Hardly counts the time in which `attempt` could not be polled, because the process was paused or the workflow's
/// executor waited for storage. An interval that a long poll overruns counts with the CPU time of its polls.
async fn run_with_timeout<T>(timeout: Duration, attempt: impl Future<Output = Result<T>>) -> Result<T> {
    let mut attempt = pin!(attempt);
    let interval_count = if has_defect(Defect::WallClockStepTimeout) { 1 } else { TIMEOUT_INTERVAL_COUNT };
    let (interval, mut overrun) = (timeout / interval_count, Duration::ZERO);
    for interval_number in 1..=interval_count {
        let mut cpu_time = Duration::ZERO;
        let measured_attempt = poll_fn(|context| {
            let cpu_time_at_start = read_thread_cpu_time();
            let poll = attempt.as_mut().poll(context);
            if poll.is_pending() {
                cpu_time += read_thread_cpu_time().saturating_sub(cpu_time_at_start);
            }
            poll
        });
        if let Ok(result) = tokio::time::timeout(interval, measured_attempt).await {
            return result;
        }
        overrun += cpu_time.saturating_sub(interval);
        if (interval * interval_number).saturating_add(overrun) > timeout {
            break;
        }
    }
    Err(Error::new(format!("attempt timed out after {timeout:?}")))
}

/// Zero on a current-thread runtime, whose runs must repeat.
fn read_thread_cpu_time() -> Duration {
    if can_block() { clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default() } else { Duration::ZERO }
}

#[cfg(test)]
mod tests {
    use tokio::task::coop::{consume_budget, unconstrained};

    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(80);

    fn consume_cpu_time(duration: Duration) {
        let deadline = read_thread_cpu_time() + duration;
        while read_thread_cpu_time() < deadline {}
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn long_polls_count_toward_the_timeout() {
        let attempt = async {
            for _ in 0..TIMEOUT_INTERVAL_COUNT / 4 {
                consume_cpu_time(2 * TIMEOUT);
                // Timers expire in order, so that of the interval expires before this one.
                tokio::time::sleep(Duration::from_millis(1)).await;
                tokio::task::yield_now().await;
            }
            Ok(())
        };
        assert!(run_with_timeout(TIMEOUT, attempt).await.is_err());
    }

    /// See `journal/bug-attempt-timeout-overruns.md`. `unconstrained` is how `FutureInstance` polls a workflow.
    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    #[should_panic(expected = "the attempt outlasted its timeout")]
    async fn attempt_whose_awaits_are_always_ready_times_out() {
        let attempt = run_attempt(TIMEOUT, async || {
            for _ in 0..1000 {
                consume_cpu_time(TIMEOUT / 200);
                consume_budget().await;
            }
            Ok(())
        });
        assert!(unconstrained(run_with_timeout(TIMEOUT, attempt)).await.is_err(), "the attempt outlasted its timeout");
    }
}
