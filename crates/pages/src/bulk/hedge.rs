//! Estimates the 90th percentile of demand read latency, after which a read is sent a second time.
//!
//! The estimate rises nine steps for each slower read and falls one for each faster read. It settles where one read in
//! ten is slower, so hedges stay near a tenth of the reads even when bulk storage as a whole slows down.

use std::time::Duration;

use parking_lot::Mutex;

const INITIAL_DELAY: Duration = Duration::from_millis(100);
/// Below this, scheduling noise would trigger hedges that cannot help.
const MIN_DELAY: Duration = Duration::from_millis(10);
const STEP_FACTOR: f64 = 1.01;
const STEPS_PER_SLOW_READ: i32 = 9;

pub(super) struct HedgeDelay(Mutex<Duration>);

impl HedgeDelay {
    pub fn new() -> Self {
        Self(Mutex::new(INITIAL_DELAY))
    }

    pub fn get(&self) -> Duration {
        *self.0.lock()
    }

    pub fn record_latency(&self, latency: Duration) {
        let mut delay = self.0.lock();
        let steps = if latency > *delay { STEPS_PER_SLOW_READ } else { -1 };
        *delay = delay.mul_f64(STEP_FACTOR.powi(steps)).max(MIN_DELAY);
    }
}
