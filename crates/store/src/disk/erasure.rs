//! When a node rewrites the files that may still hold deleted data. Otherwise only new writes would displace it.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

pub(super) struct ErasureTimer {
    interval: Duration,
    /// Its start and its length.
    period: Mutex<(Instant, Duration)>,
}

impl ErasureTimer {
    pub fn new(interval: Duration) -> Self {
        Self { interval, period: Mutex::new(start_period(interval)) }
    }

    /// True once in every period.
    pub fn take_turn(&self) -> bool {
        let mut period = self.period.lock();
        let is_due = period.0.elapsed() >= period.1;
        if is_due {
            *period = start_period(self.interval);
        }
        is_due
    }
}

/// A period is random, so that replicas do not load their disks at the same time.
fn start_period(interval: Duration) -> (Instant, Duration) {
    (Instant::now(), interval.mul_f64(rand::random_range(0.5..=1.0)))
}
