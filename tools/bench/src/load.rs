//! The open-loop load engine.
//!
//! Requests arrive as a Poisson process that does not wait for replies, and each is timed from its intended send time.
//! A request that fails, or is dropped because too many are in flight, counts as infinitely slow.

use std::fmt;
use std::io::IsTerminal;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use hdrhistogram::Histogram;
use jiff::Timestamp;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Exp};
use tokio::sync::Semaphore;

/// A p50 above this shows saturation, so a series of rates ends there.
pub const SATURATED_P50_MS: f64 = 100.0;
const MAX_BACKLOG_S: u32 = 2;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
const MAX_LATENCY_US: u64 = 3_600_000_000;

/// Waits for the time of a `--start-at` option, and fails if that has passed.
pub async fn wait_for_start(start_at: Option<Timestamp>) -> anyhow::Result<()> {
    if let Some(start_at) = start_at {
        let delay = Duration::try_from(Timestamp::now().duration_until(start_at));
        tokio::time::sleep(delay.ok().with_context(|| format!("the setup ended after --start-at {start_at}"))?).await;
    }
    Ok(())
}

#[derive(Clone, Copy, Debug)]
pub struct LoadPlan {
    rate_per_s: f64,
    duration: Duration,
    max_in_flight_count: u32,
    should_print_progress: bool,
}

impl LoadPlan {
    pub fn new(rate_per_s: f64, duration: Duration, max_in_flight_count: u32) -> Self {
        Self { rate_per_s, duration, max_in_flight_count, should_print_progress: true }
    }

    /// Drops requests while `MAX_BACKLOG_S` seconds of arrivals are in flight.
    pub fn with_bounded_backlog(rate_per_s: u32, duration: Duration) -> Self {
        Self::new(rate_per_s.into(), duration, rate_per_s.saturating_mul(MAX_BACKLOG_S))
    }

    pub fn without_progress(self) -> Self {
        Self { should_print_progress: false, ..self }
    }
}

#[derive(Clone, Debug)]
pub struct LatencyStats {
    latencies_us: Histogram<u64>,
    pub error_count: u64,
}

impl Default for LatencyStats {
    fn default() -> Self {
        let latencies_us = Histogram::new_with_max(MAX_LATENCY_US, 3).expect("the bounds are valid constants");
        Self { latencies_us, error_count: 0 }
    }
}

impl LatencyStats {
    pub fn record(&mut self, latency: Duration, is_success: bool) {
        if is_success {
            self.latencies_us.saturating_record(latency.as_micros() as u64);
        } else {
            self.error_count += 1;
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.latencies_us += &other.latencies_us;
        self.error_count += other.error_count;
    }

    pub fn get_success_count(&self) -> u64 {
        self.latencies_us.len()
    }

    pub fn count_successes_within(&self, deadline: Duration) -> u64 {
        self.latencies_us.count_between(0, deadline.as_micros() as u64)
    }

    /// Over all requests, with the failed ones ranked last. It is infinite if `quantile` falls on one of those.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        let success_count = self.get_success_count() as f64;
        let rank = (quantile * (success_count + self.error_count as f64)).ceil();
        if rank > success_count || success_count == 0.0 {
            return f64::INFINITY;
        }
        self.latencies_us.value_at_quantile((rank - 0.5) / success_count) as f64 / 1000.0
    }
}

impl fmt::Display for LatencyStats {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| self.get_quantile_ms(quantile));
        write!(formatter, "p50 {p50:.2} p99 {p99:.2} p99.9 {p999:.1} max {max:.0} ms, {} errors", self.error_count)
    }
}

/// Runs `plan`, waits for the requests in flight, and returns the statistics of each request class.
///
/// `create_request` takes the intended send time, and returns a class index below `CLASS_COUNT` and a future that sends
/// the request and returns whether it succeeded. The future must have its own timeout, and must have no effect before
/// it is polled, because an overloaded run drops it.
pub async fn run_open_loop<const CLASS_COUNT: usize, Request>(
    plan: LoadPlan,
    mut create_request: impl FnMut(&mut SmallRng, Instant) -> (usize, Request) + Send + 'static,
) -> anyhow::Result<[LatencyStats; CLASS_COUNT]>
where
    Request: Future<Output = bool> + Send + 'static,
{
    let arrival_gaps_s = Exp::new(plan.rate_per_s)?;
    let create_stats = || std::array::from_fn::<_, CLASS_COUNT, _>(|_| LatencyStats::default());
    let interval_stats = Arc::new(Mutex::new(create_stats()));
    let permits = Arc::new(Semaphore::new(plan.max_in_flight_count as usize));
    let start = Instant::now();

    // Tokio's timers have a resolution of 1 ms, which would be added to every latency, so a thread paces the arrivals.
    let pacer = tokio::task::spawn_blocking({
        let (stats, permits) = (Arc::downgrade(&interval_stats), permits.clone());
        move || {
            let mut rng: SmallRng = rand::make_rng();
            let mut send_time = start + Duration::from_secs_f64(arrival_gaps_s.sample(&mut rng));
            while send_time < start + plan.duration
                && let Some(stats) = stats.upgrade()
            {
                std::thread::sleep(send_time.saturating_duration_since(Instant::now()));
                let (class, request) = create_request(&mut rng, send_time);
                match permits.clone().try_acquire_owned() {
                    Ok(permit) => drop(tokio::spawn(async move {
                        let is_success = request.await;
                        let latency = send_time.elapsed();
                        stats.lock()[class].record(latency, is_success);
                        drop(permit);
                    })),
                    Err(_) => stats.lock()[class].error_count += 1,
                }
                send_time += Duration::from_secs_f64(arrival_gaps_s.sample(&mut rng));
            }
        }
    });
    let mut drained = std::pin::pin!(async {
        pacer.await?;
        anyhow::Ok(permits.acquire_many(plan.max_in_flight_count).await.map(drop)?)
    });

    let mut total_stats = create_stats();
    loop {
        let result = tokio::time::timeout(PROGRESS_INTERVAL, &mut drained).await;
        let empty_stats = create_stats();
        let class_stats = std::mem::replace(&mut *interval_stats.lock(), empty_stats);
        total_stats.iter_mut().zip(&class_stats).for_each(|(total, stats)| total.merge(stats));
        if let Ok(result) = result {
            return result.map(|()| total_stats);
        }
        if plan.should_print_progress {
            print_progress(start.elapsed(), &class_stats);
        }
    }
}

fn print_progress(elapsed: Duration, class_stats: &[LatencyStats]) {
    let mut stats = LatencyStats::default();
    class_stats.iter().for_each(|other| stats.merge(other));
    let line_end = if std::io::stderr().is_terminal() { "\x1b[K\r" } else { "\n" };
    eprint!("  {:>4} s {:>7} done, {stats}{line_end}", elapsed.as_secs(), stats.get_success_count());
}
