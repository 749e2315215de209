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

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use quirelog_format::{FormatError, PackId, SessionUid, Tier};
use quirelog_random::Backoff;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::admission::{Admission, Permit};
use super::hedge::{HedgeDelay, Hedging};
use super::progress::{Progress, run_until_idle};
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
/// No object has this key. Any answer to a GET of it shows that bulk storage responds. A HEAD would take two round trips.
pub(super) const PROBE_KEY: &str = "v1/probe";

#[derive(Clone, Copy)]
pub(super) struct Request {
    /// Label for metrics and errors.
    pub operation: &'static str,
    pub uid: SessionUid,
    /// The pack to report as missing if the store answers "not found". With `None`, that answer means unavailable.
    pub required_pack: Option<PackId>,
    pub priority: Priority,
    /// Applies only to `Priority::Demand`.
    pub hedging: Hedging,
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
    /// Indexed by `Hedging`.
    hedge_delays: [HedgeDelay; 2],
    rate_limit: RateLimit,
    pub(super) step_waits: StepWaits,
    /// The `quirelog_bulk_` metrics cover only the requests for packs.
    records_metrics: bool,
}

impl RequestRunner {
    pub(super) fn new(store: Arc<dyn BulkStore>, config: BulkConfig, records_metrics: bool) -> Self {
        let (admission, rate_limit) = (Admission::new(&config, records_metrics), RateLimit::new());
        let hedge_delays = Hedging::ALL.map(|hedging| HedgeDelay::new(hedging, config.hedged_read_share));
        Self { config, store, admission, hedge_delays, rate_limit, step_waits: StepWaits::default(), records_metrics }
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
        let request = Request { priority, size_bytes, ..Request::for_maintenance(operation, SessionUid::default(), 0) };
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
        let (started_at, probe_request) = (Instant::now(), Notify::new());
        let attempts = async {
            tokio::select! {
                biased;
                result = self.retry_request(request, started_at + limit, &probe_request, send) => result,
                error = self.detect_outage(request, &probe_request) => Err(error),
            }
        };
        let result = timeout(limit, attempts).await.unwrap_or_else(|_| {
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
        probe_request: &Notify,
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
            let attempt = async {
                let value = self.send_hedged(request, &send).await?;
                Ok((value, Progress::get_current().get_first_transfer_time()))
            };
            let result = run_until_idle(attempt_timeout, attempt).await;
            let error = match result {
                Some(Ok((value, responded_at))) => {
                    self.rate_limit.record_success();
                    permit.record_delivery(sent_at.elapsed(), responded_at.map(|time| time - sent_at));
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
                    if request.priority == Priority::Maintenance && self.step_waits.has_wait(request.uid) {
                        probe_request.notify_one();
                    }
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

    /// Probes beside the attempts after each `probe_request`, and returns once a probe has timed out. That shortens the steps'
    /// wait in an outage, and does not delay the attempts on a slow link.
    async fn detect_outage(&self, request: Request, probe_request: &Notify) -> PackError {
        loop {
            probe_request.notified().await;
            let probe_timeout = self.config.demand_timeout;
            if timeout(probe_timeout, self.wait_for_response()).await.is_err() {
                let operation = request.operation;
                return PackError::BulkUnavailable(format!(
                    "{operation} timed out, and so did a probe of {probe_timeout:?}"
                ));
            }
        }
    }

    /// Sends probes until one is answered. The earlier ones stay in flight, because the latency may exceed their interval.
    async fn wait_for_response(&self) {
        let (path, mut probes) = (Path::from(PROBE_KEY), FuturesUnordered::new());
        loop {
            probes.push(self.store.get(&path).map(drop));
            if timeout(self.config.attempt_timeout / 2, probes.next()).await.is_ok() {
                return;
            }
        }
    }

    /// Sends the request, and a silent demand read again if there is room for it. The first success wins.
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
        let (hedge_delay, progress) = (&self.hedge_delays[request.hedging as usize], Progress::get_current());
        let sent_at = Instant::now();
        let (delay, mut checked_at, mut timeout_count) = (hedge_delay.get(), sent_at, 0);
        let (mut copies, mut permits) = (FuturesUnordered::from_iter([send_counted()]), Vec::new());
        loop {
            let next = match timeout_count < request.hedging.get_max_hedge_count() {
                true => timeout_at(checked_at + delay, copies.next()).await,
                false => Ok(copies.next().await),
            };
            match next {
                Ok(Some(Ok(value))) => {
                    hedge_delay.record_read(timeout_count > 0, sent_at.elapsed());
                    return Ok(value);
                }
                Ok(Some(Err(error))) if copies.is_empty() => return Err(error),
                Ok(_) => {}
                Err(_) if progress.get_last_transfer_time() > checked_at => {
                    checked_at = progress.get_last_transfer_time()
                }
                Err(_) => {
                    (checked_at, timeout_count) = (Instant::now(), timeout_count + 1);
                    if let Some(permit) = self.admission.try_acquire_for_hedge(request.uid, request.size_bytes) {
                        metrics::counter!("quirelog_bulk_hedges_total").increment(1);
                        permits.push(permit);
                        copies.push(send_counted());
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    /// Sends a demand read of 5 MiB whose body takes 5 s, and returns the number of its requests.
    async fn count_requests_of_large_read(runner: &RequestRunner, header_latency: Duration) -> u32 {
        let request_count = Cell::new(0);
        let send = || async {
            request_count.update(|count| count + 1);
            sleep(header_latency).await;
            for _ in 0..1_000 {
                Progress::get_current().record_transfer();
                sleep(Duration::from_millis(5)).await;
            }
            Ok(())
        };
        runner.run_operation("get", Priority::Demand, 5 << 20, send).await.unwrap();
        request_count.get()
    }

    #[tokio::test(start_paused = true)]
    async fn large_read_is_hedged_and_sampled_by_its_wait_for_the_response() {
        for (latency_ms, expected_count) in [(30, 1), (1_000, 2)] {
            let runner = RequestRunner::without_metrics(Arc::new(InMemory::new()), BulkConfig::default());
            let latency = Duration::from_millis(latency_ms);
            assert_eq!(count_requests_of_large_read(&runner, latency).await, expected_count);
            assert_eq!(runner.estimate_max_latency(), 2 * latency);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn probe_does_not_delay_the_upload_of_a_step_on_a_slow_link() {
        let (config, latency) = (BulkConfig::default(), Duration::from_millis(7_500));
        let max_duration = config.attempt_timeout + config.max_retry_delay.min(latency / 2) + latency;
        let store =
            ThrottledStore::new(InMemory::new(), ThrottleConfig { wait_get_per_call: latency, ..Default::default() });
        let runner = RequestRunner::without_metrics(Arc::new(store), config);
        let (_wait, started_at) = (runner.step_waits.register_wait(SessionUid::default()), Instant::now());
        runner.run_operation("put", Priority::Maintenance, 0, || sleep(latency).map(Ok)).await.unwrap();
        assert!(started_at.elapsed() <= max_duration, "the upload took {:?}", started_at.elapsed());
    }

    /// All of these reads begin with the initial delay, and exceed it.
    #[tokio::test(start_paused = true)]
    async fn concurrent_slow_reads_raise_the_hedge_delay_only_to_their_latency() {
        let runner = RequestRunner::without_metrics(Arc::new(InMemory::new()), BulkConfig::default());
        let latency = Duration::from_secs(1);
        let send = || sleep(latency).map(Ok);
        let reads = (0..100).map(|_| runner.run_operation("get", Priority::Demand, 4_096, send));
        futures::future::try_join_all(reads).await.unwrap();
        let delay = runner.hedge_delays[Hedging::Late as usize].get();
        assert!((latency / 2..latency * 2).contains(&delay), "the hedge delay is {delay:?}");
    }

    /// The 60 MiB of these reads and their copies would exceed the 96 MiB that demand reads may have in flight.
    #[tokio::test(start_paused = true)]
    async fn hedges_of_large_reads_leave_room_for_later_reads() {
        let runner = RequestRunner::without_metrics(Arc::new(InMemory::new()), BulkConfig::default());
        let (latency, started_at) = (Duration::from_secs(2), Instant::now());
        let read_after_delay = async |index| {
            let delay = index * Duration::from_millis(110);
            sleep(delay).await;
            count_requests_of_large_read(&runner, latency).await;
            assert_eq!(started_at.elapsed(), delay + latency + Duration::from_secs(5));
        };
        futures::future::join_all((0..12).map(read_after_delay)).await;
    }
}
