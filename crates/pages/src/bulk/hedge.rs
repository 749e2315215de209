//! Estimates a percentile of demand read latency, after which a read is sent a second time.
//!
//! The estimate rises for each slower read and falls for each faster one, by steps that cancel out at the configured
//! share of slower reads. So hedges stay near that share even when bulk storage as a whole slows down.

use std::time::Duration;

use parking_lot::Mutex;

const INITIAL_DELAY: Duration = Duration::from_millis(100);
/// Below this, scheduling noise would trigger hedges that cannot help.
const MIN_DELAY: Duration = Duration::from_millis(10);
const STEP_FACTOR: f64 = 1.1;

pub(super) struct HedgeDelay {
    delay: Mutex<Duration>,
    hedged_share: f64,
}

impl HedgeDelay {
    pub fn new(hedged_share: f64) -> Self {
        Self { delay: Mutex::new(INITIAL_DELAY), hedged_share }
    }

    pub fn get(&self) -> Duration {
        *self.delay.lock()
    }

    pub fn record_latency(&self, latency: Duration) {
        let mut delay = self.delay.lock();
        let steps = f64::from(u8::from(latency > *delay)) - self.hedged_share;
        *delay = delay.mul_f64(STEP_FACTOR.powf(steps)).max(MIN_DELAY);
    }
}
