//! Limits the bytes of one shard's deferrable maintenance in this process.
//!
//! The lowest rate follows the commits, so maintenance keeps up with the garbage that they produce. While jobs wait,
//! the rate rises until the shard's slowest commits become slower than usual. All serving processes see that latency,
//! so their sum is limited too. journal/maintenance-scheduler.md has the measurements.

use std::time::Duration;

use parking_lot::Mutex;
use quirelog_protocol::shard::ShardUsage;
use tokio::time::Instant;

/// The lowest rate without commits, and the credit that can accumulate, for all shards together.
const BASE_BYTES_PER_S: f64 = 512.0 * 1024.0;
const BURST_BYTES: f64 = BASE_BYTES_PER_S;
const BYTES_PER_COMMIT: f64 = 4096.0;
const MAX_RATE_FACTOR: f64 = 256.0;
const INCREASE_FACTOR: f64 = 1.2;
const DECREASE_FACTOR: f64 = 0.5;
/// A window ends once it has the minimum duration and commit count, or the maximum duration.
const MIN_WINDOW_DURATION: Duration = Duration::from_millis(200);
const MAX_WINDOW_DURATION: Duration = Duration::from_secs(1);
const MIN_WINDOW_COMMIT_COUNT: u32 = 32;
/// A window is slow if its highest latency exceeds the usual one by this factor.
const SLOW_FACTOR: f64 = 1.3;
/// The weight of a window in the moving average of the usual latency.
const BASELINE_WEIGHT: f64 = 0.125;
/// Above this share of its budget, a shard is about to refuse the steps of small sessions, which is worse than a delay.
const CRITICAL_USE: f64 = 0.88;
const CRITICAL_RATE_FACTOR: f64 = 8.0;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct Pacer {
    /// Serves the jobs in order of arrival.
    queue: tokio::sync::Mutex<()>,
    controller: Mutex<RateController>,
}

impl Pacer {
    pub fn new(shard_count: u16) -> Self {
        Self { queue: Default::default(), controller: RateController::new(shard_count, Instant::now()).into() }
    }

    pub fn record_commit(&self, sent_at: Instant, now: Instant) {
        self.controller.lock().record_commit(now - sent_at, now);
    }

    /// A staged commit pays for the promotion of its hot packs, all of which the backup copies again with the session's
    /// next staged commit.
    pub fn record_staged_commit(&self, hot_bytes: u64) {
        self.controller.lock().credit_bytes += hot_bytes as f64;
    }

    /// Waits for the earlier jobs, and then for `cost_bytes` of credit.
    pub async fn wait_for_turn(&self, cost_bytes: u64, get_usage: impl Fn() -> ShardUsage) {
        let _turn = self.queue.lock().await;
        let started_at = Instant::now();
        let mut missing_bytes = self.controller.lock().spend_saved_credit(cost_bytes as f64, started_at);
        while missing_bytes > 0.0 {
            tokio::time::sleep(POLL_INTERVAL).await;
            let usage = get_usage();
            let is_critical = usage.hot_bytes as f64 > CRITICAL_USE * usage.share_bytes as f64;
            missing_bytes = self.controller.lock().spend_new_credit(missing_bytes, is_critical, Instant::now());
        }
        metrics::counter!("quirelog_maintenance_paced_bytes_total").increment(cost_bytes);
    }

    /// Returns once the jobs that wait now have had their turns.
    pub async fn wait_for_queue(&self) {
        drop(self.queue.lock().await);
    }
}

struct Window {
    started_at: Instant,
    commit_count: u32,
    max_latency: Duration,
    has_waiting_job: bool,
}

impl Window {
    fn new(started_at: Instant) -> Self {
        Self { started_at, commit_count: 0, max_latency: Duration::ZERO, has_waiting_job: false }
    }
}

/// A token bucket whose rate is a multiple of the lowest rate. It takes the time as an argument.
struct RateController {
    /// This shard's part of the constants for all shards.
    share: f64,
    /// At least 1.
    rate_factor: f64,
    credit_bytes: f64,
    refilled_at: Instant,
    /// Since `refilled_at`.
    commit_count: u64,
    window: Window,
    /// The usual highest latency of a window at the lowest rate.
    baseline: Option<Duration>,
}

impl RateController {
    fn new(shard_count: u16, now: Instant) -> Self {
        let share = 1.0 / f64::from(shard_count);
        let (credit_bytes, window) = (BURST_BYTES * share, Window::new(now));
        Self { share, rate_factor: 1.0, credit_bytes, refilled_at: now, commit_count: 0, window, baseline: None }
    }

    fn record_commit(&mut self, latency: Duration, now: Instant) {
        self.commit_count += 1;
        self.window.commit_count += 1;
        self.window.max_latency = self.window.max_latency.max(latency);
        self.advance_window(now);
    }

    /// Returns the part of `cost_bytes` that is still missing.
    fn spend_saved_credit(&mut self, cost_bytes: f64, now: Instant) -> f64 {
        self.advance_window(now);
        self.refill_credit(self.rate_factor, now);
        self.credit_bytes = self.credit_bytes.min(BURST_BYTES * self.share);
        self.spend_credit(cost_bytes)
    }

    /// As `spend_saved_credit`, for a job that has waited since the last call.
    fn spend_new_credit(&mut self, cost_bytes: f64, is_critical: bool, now: Instant) -> f64 {
        self.window.has_waiting_job = true;
        self.advance_window(now);
        self.refill_credit(self.rate_factor.max(if is_critical { CRITICAL_RATE_FACTOR } else { 1.0 }), now);
        self.spend_credit(cost_bytes)
    }

    fn spend_credit(&mut self, cost_bytes: f64) -> f64 {
        let spent_bytes = cost_bytes.min(self.credit_bytes);
        self.credit_bytes -= spent_bytes;
        cost_bytes - spent_bytes
    }

    fn refill_credit(&mut self, rate_factor: f64, now: Instant) {
        let elapsed_s = (now - std::mem::replace(&mut self.refilled_at, now)).as_secs_f64();
        let commit_count = std::mem::take(&mut self.commit_count) as f64;
        self.credit_bytes +=
            rate_factor * (elapsed_s * BASE_BYTES_PER_S * self.share + commit_count * BYTES_PER_COMMIT);
    }

    fn advance_window(&mut self, now: Instant) {
        let is_full = self.window.commit_count >= MIN_WINDOW_COMMIT_COUNT;
        if now - self.window.started_at < if is_full { MIN_WINDOW_DURATION } else { MAX_WINDOW_DURATION } {
            return;
        }
        let window = std::mem::replace(&mut self.window, Window::new(now));
        let baseline = self.baseline.unwrap_or(window.max_latency);
        if window.commit_count > 0 && self.rate_factor == 1.0 {
            // The bound keeps one election from hiding the effect of maintenance for a long time.
            let sample = window.max_latency.min(2 * baseline + Duration::from_millis(1));
            self.baseline = Some(baseline.mul_f64(1.0 - BASELINE_WEIGHT) + sample.mul_f64(BASELINE_WEIGHT));
        }
        let is_slow = window.max_latency > baseline.mul_f64(SLOW_FACTOR);
        let change = if window.has_waiting_job && !is_slow { INCREASE_FACTOR } else { DECREASE_FACTOR };
        self.rate_factor = (self.rate_factor * change).clamp(1.0, MAX_RATE_FACTOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOWEST_BYTES_PER_S: f64 = BASE_BYTES_PER_S + 100.0 * BYTES_PER_COMMIT;

    /// Runs 100 commits a second, for 20 s without maintenance and then for 60 s beside jobs that always wait.
    /// `get_latency_ms` maps the current rate of maintenance to a commit's latency. Returns the mean rate.
    fn measure_bytes_per_s(is_critical: bool, get_latency_ms: impl Fn(f64) -> f64) -> f64 {
        const DEMAND_BYTES: f64 = 1e12;
        let mut now = Instant::now();
        let (mut controller, mut bytes_per_s, mut total_bytes) = (RateController::new(1, now), 0.0, 0.0);
        for tick in 0..8_000 {
            now += Duration::from_millis(10);
            controller.record_commit(Duration::from_secs_f64(get_latency_ms(bytes_per_s) / 1e3), now);
            if tick == 2_000 {
                controller.spend_saved_credit(DEMAND_BYTES, now);
            } else if tick > 2_000 {
                let spent_bytes = DEMAND_BYTES - controller.spend_new_credit(DEMAND_BYTES, is_critical, now);
                (bytes_per_s, total_bytes) = (spent_bytes * 100.0, total_bytes + spent_bytes);
            }
        }
        total_bytes / 60.0
    }

    #[test]
    fn rate_settles_near_the_load_at_which_commits_slow_down() {
        for limit_bytes_per_s in [5e6, 50e6] {
            let bytes_per_s = measure_bytes_per_s(false, |rate| if rate > limit_bytes_per_s { 20.0 } else { 2.0 });
            assert!((0.5..1.0).contains(&(bytes_per_s / limit_bytes_per_s)), "{bytes_per_s} bytes/s");
        }
    }

    #[test]
    fn slow_commits_never_stop_maintenance_and_a_nearly_full_shard_gets_more() {
        let get_latency_ms = |rate: f64| 2.0 + (rate / 1e5).powi(2);
        assert!((0.99..1.3).contains(&(measure_bytes_per_s(false, get_latency_ms) / LOWEST_BYTES_PER_S)));
        assert!(measure_bytes_per_s(true, get_latency_ms) > 0.99 * CRITICAL_RATE_FACTOR * LOWEST_BYTES_PER_S);
    }
}
