//! The rate at which a process fills its local copy: its share of the cluster's budget, less while bulk storage is slow.
//!
//! Equal shares need no messages between processes. The budget may still exceed what bulk storage can deliver, so the
//! rate starts low, rises in steps, and halves when reads take longer than they used to. journal/local-copy.md has the
//! measurements.

use std::time::Duration;

use tokio::time::Instant;

/// More takes a noticeable part of a core, and of the disk that steps read.
const MAX_PROCESS_BYTES_PER_S: f64 = (64 << 20) as f64;
const ADJUSTMENT_INTERVAL: Duration = Duration::from_secs(1);
/// After this long without filling, the rate starts again from `INITIAL_SHARE`.
const IDLE_TIME: Duration = Duration::from_secs(30);
const INITIAL_SHARE: f64 = 1.0 / 8.0;
const MIN_SHARE: f64 = 1.0 / 128.0;
const SHARE_STEP: f64 = 1.0 / 16.0;
/// Weights of one sample in the recent latency and in the long-term one, whose minimum is the baseline.
const RECENT_WEIGHT: f64 = 1.0 / 8.0;
const LONG_TERM_WEIGHT: f64 = 1.0 / 32.0;
/// Bulk storage is slow if the recent latency exceeds this factor of the baseline.
const SLOW_FACTOR: f64 = 1.8;
/// The usual latency of S3 for a fill request, which is larger than the reads that come first. Below it, a ratio of
/// latencies says more about scheduling and sizes than about bulk storage.
const MIN_BASELINE_S: f64 = 0.035;
/// A latency that stays high although filling has all but stopped has another cause. The baseline then follows it.
const BASELINE_GROWTH_PER_S: f64 = 1.03;
/// Above this latency bulk storage is impaired or swamped, even if a new process has seen no other, and steps need all of it.
const MAX_BASELINE_S: f64 = 0.125;

pub(super) struct FillRate {
    cluster_bytes_per_s: f64,
    server_count: usize,
    /// Of this process's part of the budget.
    share: f64,
    adjusted_at: Instant,
    has_failed: bool,
    sample_count: f64,
    /// Geometric means, since latencies have a long tail.
    recent_latency_s: f64,
    long_term_latency_s: f64,
    baseline_latency_s: f64,
}

impl FillRate {
    pub fn new(cluster_bytes_per_s: u64, now: Instant) -> Self {
        Self {
            cluster_bytes_per_s: cluster_bytes_per_s as f64,
            server_count: 1,
            share: INITIAL_SHARE,
            adjusted_at: now,
            has_failed: false,
            sample_count: 0.0,
            recent_latency_s: 1.0,
            long_term_latency_s: 1.0,
            baseline_latency_s: 1.0,
        }
    }

    pub fn set_server_count(&mut self, server_count: usize) {
        self.server_count = server_count.max(1);
    }

    pub fn record_failure(&mut self) {
        self.has_failed = true;
    }

    /// Takes the time of a demand read or a fill request, with its queueing and its retries.
    pub fn record_latency(&mut self, latency: Duration) {
        self.sample_count += 1.0;
        let latency_s = latency.as_secs_f64().max(1e-6);
        let move_mean = |mean: f64, weight: f64| mean * (latency_s / mean).powf(weight.max(1.0 / self.sample_count));
        self.recent_latency_s = move_mean(self.recent_latency_s, RECENT_WEIGHT);
        self.long_term_latency_s = move_mean(self.long_term_latency_s, LONG_TERM_WEIGHT);
        // The mean of the first few samples may be far too low to keep as a minimum.
        if self.sample_count * RECENT_WEIGHT <= 2.0 || self.long_term_latency_s < self.baseline_latency_s {
            self.baseline_latency_s = self.long_term_latency_s.clamp(MIN_BASELINE_S, MAX_BASELINE_S);
        }
    }

    /// Returns the rate for the next request.
    pub fn update_bytes_per_s(&mut self, now: Instant) -> f64 {
        let elapsed = now - self.adjusted_at;
        if elapsed >= ADJUSTMENT_INTERVAL {
            let is_slow = self.recent_latency_s > SLOW_FACTOR * self.baseline_latency_s;
            self.share = if std::mem::take(&mut self.has_failed) || is_slow {
                self.share / 2.0
            } else {
                self.share + SHARE_STEP.min(self.share)
            };
            self.share = self.share.clamp(MIN_SHARE, if elapsed > IDLE_TIME { INITIAL_SHARE } else { 1.0 });
            if self.share == MIN_SHARE {
                let growth = BASELINE_GROWTH_PER_S.powf(elapsed.as_secs_f64());
                self.baseline_latency_s = (growth * self.baseline_latency_s).min(MAX_BASELINE_S);
            }
            self.adjusted_at = now;
        }
        self.share * (self.cluster_bytes_per_s / self.server_count as f64).min(MAX_PROCESS_BYTES_PER_S)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `seconds` of filling at the latency that `get_latency_ms` gives for the rate, and returns the mean share.
    fn simulate(rate: &mut FillRate, seconds: u32, get_latency_ms: impl Fn(f64) -> f64) -> f64 {
        let run_second = |_| {
            let latency = Duration::from_secs_f64(get_latency_ms(rate.share) / 1000.0);
            (0..8).for_each(|_| rate.record_latency(latency));
            rate.update_bytes_per_s(rate.adjusted_at + ADJUSTMENT_INTERVAL) / MAX_PROCESS_BYTES_PER_S
        };
        (0..seconds).map(run_second).sum::<f64>() / f64::from(seconds)
    }

    fn start_at_full_rate(latency_ms: f64) -> FillRate {
        let mut rate = FillRate::new(u64::MAX, Instant::now());
        simulate(&mut rate, 20, |_| latency_ms);
        assert_eq!(rate.share, 1.0);
        rate
    }

    /// The first reads are small, so the baseline is below the latency of the later requests for 1 MiB.
    #[test]
    fn rate_recovers_from_a_latency_that_varies_around_the_threshold() {
        let mut rate = start_at_full_rate(25.0);
        let mut run_seconds = || (simulate(&mut rate, 3, |_| 40.0) + simulate(&mut rate, 3, |_| 55.0)) / 2.0;
        let mean_share = (0..40).map(|_| run_seconds()).sum::<f64>() / 40.0;
        assert!(mean_share > 0.8, "{mean_share}");
    }

    #[test]
    fn rate_stays_below_the_capacity_of_a_congested_link() {
        let mut rate = start_at_full_rate(30.0);
        let mean_share = simulate(&mut rate, 3_600, |share| if share > 0.4 { 100.0 } else { 30.0 });
        assert!((0.2..0.4).contains(&mean_share), "{mean_share}");
    }

    #[test]
    fn process_that_starts_beside_swamped_bulk_storage_does_not_fill() {
        let mut rate = FillRate::new(u64::MAX, Instant::now());
        assert!(simulate(&mut rate, 30, |_| 1_000.0) < 2.0 * MIN_SHARE);
        simulate(&mut rate, 30, |_| 30.0);
        assert_eq!(rate.share, 1.0);
    }

    #[test]
    fn rate_recovers_from_a_lasting_rise_in_latency_unless_bulk_storage_is_impaired() {
        for (initial_ms, later_ms, expected_share) in [(1.0, 30.0, 1.0), (30.0, 90.0, 1.0), (30.0, 2_000.0, MIN_SHARE)]
        {
            let mut rate = start_at_full_rate(initial_ms);
            simulate(&mut rate, 60, |_| later_ms);
            assert_eq!(simulate(&mut rate, 600, |_| later_ms), expected_share, "{initial_ms} to {later_ms} ms");
        }
    }
}
