//! `run` steps: external calls with retries. Each attempt is one journal entry, and a failed one carries the time of
//! the next, so backoff survives a crash and a changed policy cannot break a replay.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use quirelog_faults::{Defect, has_defect};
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
                let outcome = encode_result(result.map_err(|mut error| {
                    if !error.is_terminal() && attempt.number < policy.max_attempts {
                        let backoff_ms = policy.draw_backoff_ms(attempt.number);
                        error.retry_at_ms = Some(self.shared.clock.now_ms().saturating_add(backoff_ms));
                    }
                    error
                }))?;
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
/// executor waited for storage.
async fn run_with_timeout<T>(timeout: Duration, attempt: impl Future<Output = Result<T>>) -> Result<T> {
    let mut attempt = pin!(attempt);
    let interval_count = if has_defect(Defect::WallClockStepTimeout) { 1 } else { TIMEOUT_INTERVAL_COUNT };
    for _ in 0..interval_count {
        if let Ok(result) = tokio::time::timeout(timeout / interval_count, &mut attempt).await {
            return result;
        }
    }
    Err(Error::new(format!("attempt timed out after {timeout:?}")))
}
