//! Runs one operation on bulk storage: admission, the rate limit, timeouts, hedging, retries and the classification of failures.
//!
//! Every operation is idempotent, because a key only ever receives the same bytes. A permit is held during an
//! attempt, not during the delay before the next one.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use quirelog_format::{FormatError, PackId, SessionUid, Tier};
use quirelog_random::Backoff;
use tokio::time::{Instant, sleep, timeout};

use super::admission::Admission;
use super::hedge::HedgeDelay;
use super::rate_limit::{RateLimit, is_slow_down};
use super::{BulkConfig, PackError, Priority};

/// Number of reads that must fail their checksum before the stored bytes, not the transfer, are blamed.
const MAX_CORRUPT_ATTEMPTS: u32 = 5;
/// The slowest transfer that a first attempt waits for.
const MIN_BYTES_PER_SECOND: f64 = 512.0 * 1024.0;

#[derive(Clone, Copy)]
pub(super) struct Request {
    /// Label for metrics and errors.
    pub operation: &'static str,
    pub uid: SessionUid,
    /// The pack to report as missing if the store answers "not found". With `None`, that answer means unavailable.
    pub required_pack: Option<PackId>,
    pub priority: Priority,
    pub size_bytes: u64,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum AttemptError {
    #[error(transparent)]
    Store(#[from] object_store::Error),
    #[error(transparent)]
    Corrupt(#[from] FormatError),
    #[error("no response within {0:?}")]
    Timeout(Duration),
    #[error("the copy returned success, but its target does not exist")]
    CopyNotApplied,
}

pub(super) struct RequestRunner {
    pub config: BulkConfig,
    admission: Arc<Admission>,
    hedge_delay: HedgeDelay,
    rate_limit: RateLimit,
}

impl RequestRunner {
    pub fn new(config: BulkConfig) -> Self {
        let admission = Admission::new(&config);
        Self { hedge_delay: HedgeDelay::new(config.hedged_read_share), config, admission, rate_limit: RateLimit::new() }
    }

    pub async fn run_request<T, F>(&self, request: Request, send: impl Fn() -> F) -> Result<T, PackError>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let limit = match request.priority {
            Priority::Demand => self.config.demand_timeout,
            Priority::Scan | Priority::Prefetch => self.config.scan_timeout,
            Priority::Maintenance => self.config.maintenance_timeout,
        };
        let started_at = Instant::now();
        let result = timeout(limit, self.retry_request(request, send)).await.unwrap_or_else(|_| {
            Err(PackError::BulkUnavailable(format!("{} did not finish within {limit:?}", request.operation)))
        });
        let labels = [("operation", request.operation), ("priority", request.priority.as_str())];
        metrics::histogram!("quirelog_bulk_operation_seconds", &labels).record(started_at.elapsed());
        match result {
            Ok(_) => metrics::counter!("quirelog_bulk_bytes_total", &labels).increment(request.size_bytes),
            Err(_) => metrics::counter!("quirelog_bulk_failures_total", &labels).increment(1),
        }
        result
    }

    async fn retry_request<T, F>(&self, request: Request, send: impl Fn() -> F) -> Result<T, PackError>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};

        let transfer_time = Duration::from_secs_f64(request.size_bytes as f64 / MIN_BYTES_PER_SECOND);
        let mut attempt_timeout = self.config.attempt_timeout + transfer_time;
        let mut backoff = Backoff::new(self.config.first_retry_delay, self.config.max_retry_delay);
        let (mut attempt_count, mut corrupt_count, mut slow_down_count) = (0, 0, 0);
        loop {
            self.config.gate.check()?;
            let permit = self.admission.acquire(request.uid, request.priority, request.size_bytes).await;
            self.rate_limit.wait_for_turn().await;
            let sent_at = Instant::now();
            let result = timeout(attempt_timeout, self.send_hedged(request, &send)).await;
            if request.priority == Priority::Demand {
                self.admission.record_demand_latency(sent_at.elapsed());
            }
            let error = match result {
                Ok(Ok(value)) => {
                    self.rate_limit.record_success();
                    return Ok(value);
                }
                Ok(Err(error)) => error,
                Err(_) => AttemptError::Timeout(attempt_timeout),
            };
            drop(permit);
            attempt_count += 1;
            if !matches!(&error, AttemptError::Store(NotFound { source, .. }) if !is_bucket_missing(&**source)) {
                metrics::counter!("quirelog_bulk_request_errors_total", "operation" => request.operation).increment(1);
            }
            let describe = || format!("{} failed at attempt {attempt_count}: {error}", request.operation);
            match (&error, request.required_pack) {
                (AttemptError::Store(NotFound { source, .. }), Some(pack)) if !is_bucket_missing(&**source) => {
                    return Err(PackError::Missing(pack));
                }
                (AttemptError::Store(NotFound { .. } | PermissionDenied { .. } | Unauthenticated { .. }), _) => {
                    return Err(PackError::BulkUnavailable(describe()));
                }
                (AttemptError::Corrupt(cause), Some(pack)) if corrupt_count + 1 == MAX_CORRUPT_ATTEMPTS => {
                    return Err(PackError::from_failed_verification(pack, Tier::Bulk, cause.clone()));
                }
                (AttemptError::Corrupt(_), _) => corrupt_count += 1,
                (AttemptError::Timeout(_), _) => attempt_timeout = attempt_timeout.saturating_mul(2),
                (AttemptError::Store(cause), _) if is_slow_down(cause) => {
                    slow_down_count += 1;
                    self.rate_limit.record_refusal();
                    metrics::counter!("quirelog_bulk_slow_downs_total").increment(1);
                }
                (AttemptError::Store(_) | AttemptError::CopyNotApplied, _) => {}
            }
            if attempt_count - corrupt_count - slow_down_count >= self.config.max_attempts {
                return Err(PackError::BulkUnavailable(describe()));
            }
            tracing::debug!(operation = request.operation, attempt_count, %error, "retrying a bulk request");
            metrics::counter!("quirelog_bulk_retries_total", "operation" => request.operation).increment(1);
            sleep(backoff.draw_delay()).await;
        }
    }

    /// Sends the request, and a slow demand read once more if there is room for it. The first success wins.
    async fn send_hedged<T, F>(&self, request: Request, send: &impl Fn() -> F) -> Result<T, AttemptError>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let send_counted = || {
            metrics::counter!("quirelog_bulk_requests_total", "operation" => request.operation).increment(1);
            send()
        };
        if request.priority != Priority::Demand
            || self.config.hedged_read_share == 0.0
            || self.rate_limit.get_requests_per_s().is_some()
        {
            return send_counted().await;
        }
        let started_at = Instant::now();
        let mut first = pin!(send_counted());
        let result = match timeout(self.hedge_delay.get(), &mut first).await {
            Ok(result) => result,
            Err(_) => match self.admission.acquire(request.uid, request.priority, request.size_bytes).now_or_never() {
                Some(_permit) => {
                    metrics::counter!("quirelog_bulk_hedges_total").increment(1);
                    select_ok([first, pin!(send_counted())]).await.map(|(value, _)| value)
                }
                None => first.await,
            },
        };
        if result.is_ok() {
            self.hedge_delay.record_latency(started_at.elapsed());
        }
        result
    }
}

/// S3 answers 404 for a missing bucket as for a missing key, and `object_store` keeps the code only in the error's text.
fn is_bucket_missing(not_found: &dyn std::error::Error) -> bool {
    not_found.to_string().contains("<Code>NoSuchBucket</Code>")
}
