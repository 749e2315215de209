//! `run` steps: external calls. The core chooses the key and the backoff, and the SDK runs each attempt under its timeout.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use quirelog_engine::task::can_block;
use quirelog_faults::{Defect, has_defect};
use quirelog_workflow::convert_to_ms;
use quirelog_workflow_protocol::{ArgumentHash, AttemptPolicy, Request};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::application_runtime::{run_attempt, run_attempt_code};
use crate::system_random::hash_draws;
use crate::values::encode_result;
use crate::{Context, Error, Result};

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

impl From<RetryPolicy> for AttemptPolicy {
    fn from(policy: RetryPolicy) -> Self {
        Self {
            max_attempts: policy.max_attempts,
            initial_backoff_ms: convert_to_ms(policy.initial_backoff),
            max_backoff_ms: convert_to_ms(policy.max_backoff),
        }
    }
}

/// One attempt of a `run` step.
#[derive(Clone, Debug)]
pub struct Attempt {
    idempotency_key: String,
    number: u32,
}

impl Attempt {
    pub(crate) fn new(idempotency_key: String, number: u32) -> Self {
        Self { idempotency_key, number }
    }

    /// A UUID that is the same for all attempts of this step, across crashes and restores. Pass it to the called service.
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
    /// No attempt starts before all earlier steps are durable. `body` must not take steps itself. A replay does not
    /// call it, so it returns whatever the workflow needs instead of changing a variable.
    pub async fn run<T, F>(&self, name: &str, body: impl Fn(Attempt) -> F) -> Result<T>
    where
        T: Serialize + DeserializeOwned,
        F: Future<Output = Result<T>>,
    {
        self.run_with_policy(name, RetryPolicy::default(), body).await
    }

    /// Like [`Context::run`], under `policy`.
    pub async fn run_with_policy<T, F>(&self, name: &str, policy: RetryPolicy, body: impl Fn(Attempt) -> F) -> Result<T>
    where
        T: Serialize + DeserializeOwned,
        F: Future<Output = Result<T>>,
    {
        self.run_hashed_step(name, policy, hash_draws(), body).await
    }

    pub(crate) async fn run_hashed_step<T: Serialize + DeserializeOwned, F: Future<Output = Result<T>>>(
        &self,
        name: &str,
        policy: RetryPolicy,
        hash: Option<ArgumentHash>,
        body: impl Fn(Attempt) -> F,
    ) -> Result<T> {
        let timeout = policy.attempt_timeout;
        let start_attempt = move |attempt| {
            let call = run_attempt_code(timeout, || body(attempt));
            async move {
                let result = run_with_timeout(timeout, run_attempt(timeout, call)).await;
                let is_success = result.is_ok();
                let outcome = encode_result(result)?;
                Ok(if is_success { outcome.map_err(Error::mark_outcome_unknown) } else { outcome })
            }
        };
        self.start_hashed_step(name, Request::Run { policy: policy.into() }, hash)
            .wait_for_attempts(start_attempt)
            .await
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

    /// See `journal/bug-attempt-timeout-overruns.md`. `unconstrained` is how `Function` polls a workflow.
    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    #[should_panic(expected = "the attempt outlasted its timeout")]
    async fn known_issue_attempt_whose_awaits_are_always_ready_times_out() {
        let attempt = run_attempt(TIMEOUT, async {
            for _ in 0..1000 {
                consume_cpu_time(TIMEOUT / 200);
                consume_budget().await;
            }
            Ok(())
        });
        assert!(unconstrained(run_with_timeout(TIMEOUT, attempt)).await.is_err(), "the attempt outlasted its timeout");
    }
}
