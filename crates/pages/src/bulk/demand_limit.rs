//! Sets the number of demand reads in flight by what bulk storage delivers.
//!
//! Throughput is concurrency divided by latency. So while more reads take no longer than a few, each one more is delivered
//! too, however slow bulk storage is. Once their latency is a multiple of that of a few, the excess only queues in the
//! network, where it can lower the throughput of all processes. journal/slow-bucket.md has the alternatives.
//!
//! For the same reason a fixed maximum would cap the throughput of slow bulk storage, so the maximum follows its latency.

use std::time::Duration;

/// The duration of a larger read measures the bandwidth rather than the latency, and is no sample.
pub(crate) const MAX_SAMPLED_READ_BYTES: u64 = 128 << 10;
/// No lower latency counts as congestion. It is well above the p99 of a healthy S3.
const MIN_CONGESTED_LATENCY: Duration = Duration::from_millis(500);
/// Neither does a latency below this multiple of that at the lowest limit.
const CONGESTED_LATENCY_FACTOR: u32 = 2;
/// The lowest limit is the configured one, divided by this.
const MIN_LIMIT_DIVISOR: u64 = 8;
/// The maximum rises in proportion to a latency above this, which keeps the reads per second that it allows.
const FULL_RATE_LATENCY: Duration = Duration::from_millis(250);
/// It does so only while the latency is below this multiple of that at the lowest limit, which bounds what the additional reads
/// can add to a congestion that other processes have caused.
const EXTENDED_LATENCY_FACTOR: f64 = 1.5;
/// For each read. So one round trip of all reads in flight halves the limit, or raises it by a quarter.
const LIMIT_DECREMENT: f64 = 0.5;
const LIMIT_INCREMENT: f64 = 0.25;
const SAMPLE_WEIGHT: f64 = 0.125;

/// The moving mean and mean deviation of RFC 6298.
#[derive(Clone, Copy, Default)]
struct LatencyEstimate {
    mean: Duration,
    deviation: Duration,
}

impl LatencyEstimate {
    fn add_sample(&mut self, latency: Duration) {
        if self.mean.is_zero() {
            self.mean = latency;
        }
        let blend = |old: Duration, new: Duration| old.mul_f64(1.0 - SAMPLE_WEIGHT) + new.mul_f64(SAMPLE_WEIGHT);
        self.deviation = blend(self.deviation, self.mean.abs_diff(latency));
        self.mean = blend(self.mean, latency);
    }
}

pub(super) struct DemandLimit {
    request_count: f64,
    min_request_count: u64,
    /// At a normal latency.
    max_request_count: u64,
    max_limit_factor: u64,
    latency: LatencyEstimate,
    /// Of the reads that were sent with at most `min_request_count` in flight.
    unloaded_latency: LatencyEstimate,
}

impl DemandLimit {
    pub fn new(max_request_count: u64, max_limit_factor: u64) -> Self {
        Self {
            request_count: max_request_count as f64,
            min_request_count: max_request_count.div_ceil(MIN_LIMIT_DIVISOR),
            max_request_count,
            max_limit_factor,
            latency: LatencyEstimate::default(),
            unloaded_latency: LatencyEstimate::default(),
        }
    }

    pub fn get_request_count(&self) -> u64 {
        self.request_count as u64
    }

    /// The time within which nearly all recent reads have finished. It is zero before the first.
    pub fn estimate_max_latency(&self) -> Duration {
        self.latency.mean + self.latency.mean.max(4 * self.latency.deviation)
    }

    /// `in_flight_count` is the number of reads that were in flight when this one was sent, including itself.
    pub fn record_delivery(&mut self, latency: Duration, in_flight_count: u64) {
        self.latency.add_sample(latency);
        if in_flight_count <= self.min_request_count {
            self.unloaded_latency.add_sample(latency);
        }
        // Bulk storage may recover under a load that never falls to `min_request_count`.
        if self.latency.mean * CONGESTED_LATENCY_FACTOR < self.unloaded_latency.mean {
            self.unloaded_latency = self.latency;
        }
        let congested_latency = MIN_CONGESTED_LATENCY.max(self.unloaded_latency.mean * CONGESTED_LATENCY_FACTOR);
        self.change_limit(if self.latency.mean > congested_latency { -LIMIT_DECREMENT } else { LIMIT_INCREMENT });
    }

    /// Headers do not show congestion, but those of unloaded reads show the latency of bulk storage itself. A burst of wakes may
    /// begin with nothing but large reads.
    pub fn record_large_delivery(&mut self, header_latency: Duration, in_flight_count: u64) {
        if in_flight_count <= self.min_request_count {
            self.record_delivery(header_latency, in_flight_count);
        }
    }

    pub fn record_timeout(&mut self) {
        self.change_limit(-LIMIT_DECREMENT);
    }

    fn change_limit(&mut self, change: f64) {
        // A limit above the maximum falls gradually, because the estimates are noisy.
        let max_request_count = self.compute_max_request_count().max(self.request_count - LIMIT_DECREMENT);
        self.request_count = (self.request_count + change).clamp(self.min_request_count as f64, max_request_count);
    }

    fn compute_max_request_count(&self) -> f64 {
        let is_loaded = self.latency.mean > self.unloaded_latency.mean.mul_f64(EXTENDED_LATENCY_FACTOR);
        let factor = if is_loaded { 1.0 } else { self.latency.mean.div_duration_f64(FULL_RATE_LATENCY) };
        self.max_request_count as f64 * factor.min(self.max_limit_factor as f64).max(1.0)
    }
}
