//! Measures the share of its time in which this process's workers are busy. The driver forms larger batches by it.

use std::time::Duration;

use tokio::time::Instant;

/// With the moving average, a change of the load has most of its effect after three of these.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// It takes the time as an argument.
pub(super) struct BusyMeter {
    sampled_at: Instant,
    /// The total of the samples so far.
    busy_time: Duration,
    busy_share: f64,
}

impl BusyMeter {
    pub fn new(busy_time: Duration, now: Instant) -> Self {
        Self { sampled_at: now, busy_time, busy_share: 0.0 }
    }

    /// Returns a moving average between 0 and 1. `read_busy_time` is `StoreClientConfig::read_busy_time`.
    pub fn measure_busy_share(&mut self, read_busy_time: impl FnOnce() -> Duration, now: Instant) -> f64 {
        let elapsed = now - self.sampled_at;
        if elapsed >= SAMPLE_INTERVAL {
            let added_time = read_busy_time().saturating_sub(self.busy_time);
            self.busy_share = self.busy_share.midpoint(added_time.div_duration_f64(elapsed).min(1.0));
            (self.sampled_at, self.busy_time) = (now, self.busy_time + added_time);
        }
        self.busy_share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The runtime adds a worker's suspension to its busy time a moment after the reader has subtracted it.
    #[test]
    fn share_follows_the_load_and_counts_no_time_twice_after_a_reading_that_was_too_low() {
        let started_at = Instant::now();
        let mut meter = BusyMeter::new(Duration::ZERO, started_at);
        let samples = [(1, 100), (2, 200), (3, 0), (4, 200), (5, 5_000)];
        let shares = samples.map(|(index, busy_ms)| {
            meter.measure_busy_share(|| Duration::from_millis(busy_ms), started_at + index * SAMPLE_INTERVAL)
        });
        assert_eq!(shares, [0.5, 0.75, 0.375, 0.1875, 0.59375]);
    }
}
