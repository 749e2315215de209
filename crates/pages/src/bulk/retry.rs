//! Runs one operation on bulk storage: admission, the rate limit, timeouts, hedging, retries and the classification of failures.
//!
//! Every operation is idempotent, because a key only ever receives the same bytes. A permit is held during an
//! attempt, not during the delay before the next one.
//!
//! A read that has waited for a permit is refused unless it has the time to finish. Otherwise a long queue would start every
//! read just before its deadline, and none would be delivered.
//!
//! The timeout of an attempt doubles until a slow link fits into it. A long attempt is sent only after bulk storage has
//! answered a probe, because one that is sent during an outage would delay its operation long after the outage.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use quirelog_format::{FormatError, PackId, SessionUid, Tier};
use quirelog_random::Backoff;
use tokio::time::{Instant, sleep, timeout};

use super::admission::{Admission, Permit};
use super::hedge::HedgeDelay;
use super::progress::run_until_idle;
use super::rate_limit::RateLimit;
use super::response::is_slow_down;
use super::step_waits::StepWaits;
use super::{BulkConfig, BulkStore, PackError, Priority, is_object_missing};

/// Number of reads that must fail their checksum before the stored bytes, not the transfer, are blamed.
const MAX_CORRUPT_ATTEMPTS: u32 = 5;
/// The slowest transfer that a first attempt waits for.
const MIN_BYTES_PER_SECOND: f64 = 512.0 * 1024.0;
/// The end of an upload leaves the socket's buffer without a sign of progress. This is Linux's default limit on that buffer.
const MAX_BUFFERED_BYTES: u64 = 4 << 20;
/// A repeated attempt whose timeout exceeds this multiple of `attempt_timeout` needs a probe.
const MAX_UNPROBED_TIMEOUT_FACTOR: u32 = 3;
/// No object has this key. Any answer to a HEAD of it shows that bulk storage responds.
const PROBE_KEY: &str = "v1/probe";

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
    #[error("no progress for {0:?}")]
    Timeout(Duration),
    #[error("the copy returned success, but its target does not exist")]
    CopyNotApplied,
}

pub struct RequestRunner {
    pub(super) config: BulkConfig,
    store: Arc<dyn BulkStore>,
    admission: Arc<Admission>,
    hedge_delay: HedgeDelay,
    rate_limit: RateLimit,
    pub(super) step_waits: StepWaits,
    /// The `quirelog_bulk_` metrics cover only the requests for packs.
    records_metrics: bool,
}

impl RequestRunner {
    pub(super) fn new(store: Arc<dyn BulkStore>, config: BulkConfig, records_metrics: bool) -> Self {
        let (admission, rate_limit) = (Admission::new(&config, records_metrics), RateLimit::new());
        let hedge_delay = HedgeDelay::new(config.hedged_read_share);
        Self { config, store, admission, hedge_delay, rate_limit, step_waits: StepWaits::default(), records_metrics }
    }

    /// A runner for objects other than packs, with limits of its own.
    pub fn without_metrics(store: Arc<dyn BulkStore>, config: BulkConfig) -> Self {
        Self::new(store, config, false)
    }

    /// Repeats `send` until it succeeds. The error says why bulk storage is unavailable.
    pub async fn run_operation<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        operation: &'static str,
        priority: Priority,
        size_bytes: u64,
        send: impl Fn() -> F,
    ) -> Result<T, String> {
        let request = Request { operation, uid: SessionUid::default(), required_pack: None, priority, size_bytes };
        self.run_request(request, || async { Ok(send().await?) }).await.map_err(|error| match error {
            PackError::BulkUnavailable(cause) => cause,
            error => error.to_string(),
        })
    }

    pub(super) async fn run_request<T, F>(&self, request: Request, send: impl Fn() -> F) -> Result<T, PackError>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let limit = match request.priority {
            Priority::Demand => self.config.demand_timeout,
            Priority::Scan | Priority::Prefetch => self.config.scan_timeout,
            Priority::Maintenance => self.config.maintenance_timeout,
        };
        let started_at = Instant::now();
        let result = timeout(limit, self.retry_request(request, started_at + limit, send)).await.unwrap_or_else(|_| {
            Err(PackError::BulkUnavailable(format!("{} did not finish within {limit:?}", request.operation)))
        });
        if !self.records_metrics {
            return result;
        }
        let labels = [("operation", request.operation), ("priority", request.priority.as_str())];
        metrics::histogram!("quirelog_bulk_operation_seconds", &labels).record(started_at.elapsed());
        match result {
            Ok(_) => metrics::counter!("quirelog_bulk_bytes_total", &labels).increment(request.size_bytes),
            Err(_) => metrics::counter!("quirelog_bulk_failures_total", &labels).increment(1),
        }
        result
    }

    async fn retry_request<T, F>(
        &self,
        request: Request,
        deadline: Instant,
        send: impl Fn() -> F,
    ) -> Result<T, PackError>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};

        let transfer_time =
            Duration::from_secs_f64(request.size_bytes.min(MAX_BUFFERED_BYTES) as f64 / MIN_BYTES_PER_SECOND);
        let mut attempt_timeout = self.config.attempt_timeout + transfer_time;
        if request.priority == Priority::Demand {
            // Half of the time remains for a second attempt if the response is lost.
            attempt_timeout = attempt_timeout.max(self.estimate_max_latency().min(self.config.demand_timeout / 2));
        }
        let mut backoff = Backoff::new(self.config.first_retry_delay, self.config.max_retry_delay);
        let (mut attempt_count, mut corrupt_count, mut slow_down_count) = (0, 0, 0);
        let started_at = Instant::now();
        loop {
            self.config.gate.check()?;
            let permit = self.wait_for_permit(request, deadline - transfer_time).await?;
            let sent_at = Instant::now();
            let result = run_until_idle(attempt_timeout, self.send_hedged(request, &send)).await;
            let error = match result {
                Some(Ok(value)) => {
                    self.rate_limit.record_success();
                    permit.record_delivery(sent_at.elapsed());
                    drop(permit);
                    if request.priority == Priority::Maintenance {
                        self.step_waits.record_success(request.uid);
                        self.config.gate.confirm_write().await?;
                    }
                    return Ok(value);
                }
                Some(Err(error)) => error,
                None => {
                    permit.record_timeout();
                    AttemptError::Timeout(attempt_timeout)
                }
            };
            drop(permit);
            attempt_count += 1;
            if self.records_metrics && !matches!(&error, AttemptError::Store(cause) if is_object_missing(cause)) {
                metrics::counter!("quirelog_bulk_request_errors_total", "operation" => request.operation).increment(1);
            }
            let describe = || format!("{} failed at attempt {attempt_count}: {error}", request.operation);
            match (&error, request.required_pack) {
                (AttemptError::Store(cause), Some(pack)) if is_object_missing(cause) => {
                    return Err(PackError::Missing(pack));
                }
                (AttemptError::Store(NotFound { .. } | PermissionDenied { .. } | Unauthenticated { .. }), _) => {
                    return Err(PackError::BulkUnavailable(describe()));
                }
                (AttemptError::Corrupt(cause), Some(pack)) if corrupt_count + 1 == MAX_CORRUPT_ATTEMPTS => {
                    return Err(PackError::from_failed_verification(pack, Tier::Bulk, cause.clone()));
                }
                (AttemptError::Corrupt(_), _) => corrupt_count += 1,
                (AttemptError::Timeout(_), _) => {
                    attempt_timeout = attempt_timeout.saturating_mul(2);
                    let needs_probe = attempt_timeout > self.config.attempt_timeout * MAX_UNPROBED_TIMEOUT_FACTOR;
                    if needs_probe && timeout(self.config.demand_timeout, self.wait_for_response()).await.is_err() {
                        return Err(PackError::BulkUnavailable(describe()));
                    }
                }
                (AttemptError::Store(cause), _) if is_slow_down(cause) => {
                    slow_down_count += 1;
                    self.rate_limit.record_refusal();
                    metrics::counter!("quirelog_bulk_slow_downs_total").increment(self.records_metrics.into());
                }
                (AttemptError::Store(_) | AttemptError::CopyNotApplied, _) => {}
            }
            let ignored_count =
                corrupt_count + if self.is_step_stalled(request, started_at) { 0 } else { slow_down_count };
            if attempt_count - ignored_count >= self.config.max_attempts {
                return Err(PackError::BulkUnavailable(describe()));
            }
            tracing::debug!(operation = request.operation, attempt_count, %error, "retrying a bulk request");
            if self.records_metrics {
                metrics::counter!("quirelog_bulk_retries_total", "operation" => request.operation).increment(1);
            }
            sleep(backoff.draw_delay()).await;
        }
    }

    /// The time within which nearly all recent demand reads of a few blocks have finished, once they were sent.
    pub(crate) fn estimate_max_latency(&self) -> Duration {
        self.admission.estimate_max_latency()
    }

    /// Refuses a read that had to wait, if its response would probably begin after `response_deadline`. One that need not
    /// wait is always sent, so an outdated estimate is corrected.
    async fn wait_for_permit(&self, request: Request, response_deadline: Instant) -> Result<Permit, PackError> {
        let mut acquisition = pin!(async {
            let permit = self.admission.acquire(request.uid, request.priority, request.size_bytes).await;
            self.rate_limit.wait_for_turn().await;
            permit
        });
        if let Some(permit) = tokio::task::unconstrained(&mut acquisition).now_or_never() {
            return Ok(permit);
        }
        let (permit, latency) = (acquisition.await, self.estimate_max_latency());
        if request.priority != Priority::Maintenance && Instant::now() + latency > response_deadline {
            return Err(PackError::BulkUnavailable(format!(
                "{} was not sent, because it waited for other requests too long to finish at a latency of {latency:.1?}",
                request.operation
            )));
        }
        Ok(permit)
    }

    /// Whether steps have waited for `request`, which started at `started_at`, for as long as they would for a read, and no
    /// other maintenance request of their session has succeeded meanwhile.
    fn is_step_stalled(&self, request: Request, started_at: Instant) -> bool {
        request.priority == Priority::Maintenance
            && self.step_waits.get_stall_duration(request.uid).min(started_at.elapsed()) >= self.config.demand_timeout
    }

    /// Sends probes until one is answered. The earlier ones stay in flight, because the latency may exceed their interval.
    async fn wait_for_response(&self) {
        let (path, mut probes) = (Path::from(PROBE_KEY), FuturesUnordered::new());
        loop {
            probes.push(self.store.head(&path));
            if timeout(self.config.attempt_timeout / 2, probes.next()).await.is_ok() {
                return;
            }
        }
    }

    /// Sends the request, and a slow demand read once more if there is room for it. The first success wins.
    async fn send_hedged<T, F>(&self, request: Request, send: &impl Fn() -> F) -> Result<T, AttemptError>
    where
        F: Future<Output = Result<T, AttemptError>>,
    {
        let send_counted = || {
            if self.records_metrics {
                metrics::counter!("quirelog_bulk_requests_total", "operation" => request.operation).increment(1);
            }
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
