//! Measures for how long a running cluster could have updated the marker and has not.

use std::time::Duration;

use tokio::time::Instant;

/// A running cluster updates each record about every 2 s, and within 4 s if the process that does so fails.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(5);
/// An update takes a read and a write, and each may be several times slower than the few reads that were measured.
const LATENCY_FACTOR: u32 = 8;
/// The timeout of a request to the bucket.
const MAX_LATENCY_ALLOWANCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct QuietPeriod {
    /// The sum of the intervals between consecutive successful reads of the marker.
    duration: Duration,
    /// `None` after a failed read.
    last_read_at: Option<Instant>,
    max_latency: Duration,
}

impl QuietPeriod {
    /// A failure pauses the period. A restart would keep it from elapsing while a share of all requests fails.
    pub fn record_read(&mut self, is_success: bool, started_at: Instant, finished_at: Instant) {
        self.max_latency = self.max_latency.max(finished_at - started_at);
        let previous_read_at = std::mem::replace(&mut self.last_read_at, is_success.then_some(finished_at));
        if let Some(previous_read_at) = previous_read_at.filter(|_| is_success) {
            self.duration += finished_at - previous_read_at;
        }
    }

    pub fn restart(&mut self) {
        self.duration = Duration::ZERO;
    }

    pub fn has_elapsed(&self) -> bool {
        self.duration >= UPDATE_TIMEOUT + (LATENCY_FACTOR * self.max_latency).min(MAX_LATENCY_ALLOWANCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts a read each second. Returns the index of the read after which the period has elapsed.
    fn find_last_read(latency_ms: u64, is_success: impl Fn(u64) -> bool) -> Option<u64> {
        let (mut period, origin) = (QuietPeriod::default(), Instant::now());
        (0..100).find(|&index| {
            let started_at = origin + Duration::from_secs(index);
            period.record_read(is_success(index), started_at, started_at + Duration::from_millis(latency_ms));
            period.has_elapsed()
        })
    }

    #[test]
    fn outage_does_not_count() {
        assert_eq!(find_last_read(0, |_| true), Some(5));
        assert_eq!(find_last_read(0, |index| !(2..20).contains(&index)), Some(24));
    }

    #[test]
    fn period_elapses_although_every_third_read_fails() {
        assert_eq!(find_last_read(0, |index| index % 3 != 2), Some(13));
    }

    #[test]
    fn latency_extends_the_period_up_to_a_limit() {
        assert_eq!(find_last_read(1_000, |_| true), Some(13));
        assert_eq!(find_last_read(20_000, |_| true), Some(35));
    }
}
