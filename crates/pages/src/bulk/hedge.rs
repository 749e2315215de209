//! Estimates for how long a demand read may receive nothing before it is sent again.
//!
//! The estimate rises for each read that exceeds it and falls for each other one, by steps that cancel out at the configured
//! share. So hedges stay near that share even when bulk storage as a whole slows down. The time of a transfer does not count:
//! it would select the largest reads, whose copies only take their bandwidth.

use std::time::Duration;

use parking_lot::Mutex;

const INITIAL_DELAY: Duration = Duration::from_millis(100);
/// Below this, scheduling noise would trigger hedges that cannot help.
const MIN_DELAY: Duration = Duration::from_millis(10);
const STEP_FACTOR: f64 = 1.1;
/// The share of `Hedging::Early`, as a multiple of the configured one.
const EARLY_SHARE_FACTOR: f64 = 5.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hedging {
    /// The slowest `BulkConfig::hedged_read_share` of the reads are sent twice.
    Late,
    /// More reads are, and up to three times. It is for a step that waits for the slowest of many reads, several times in a row.
    Early,
}

impl Hedging {
    pub(super) const ALL: [Self; 2] = [Self::Late, Self::Early];

    pub(super) fn get_max_hedge_count(self) -> usize {
        match self {
            Self::Late => 1,
            Self::Early => 2,
        }
    }
}

pub(super) struct HedgeDelay {
    delay: Mutex<Duration>,
    hedged_share: f64,
}

impl HedgeDelay {
    pub fn new(hedging: Hedging, hedged_read_share: f64) -> Self {
        let factor = if hedging == Hedging::Early { EARLY_SHARE_FACTOR } else { 1.0 };
        Self { delay: Mutex::new(INITIAL_DELAY), hedged_share: (factor * hedged_read_share).min(1.0) }
    }

    pub fn get(&self) -> Duration {
        *self.delay.lock()
    }

    /// `was_silent` refers to the delay with which the read began, which concurrent reads may have raised since. So the
    /// read counts only if its `latency` exceeds the present delay too, which keeps that within a step of the longest latency.
    pub fn record_read(&self, was_silent: bool, latency: Duration) {
        let mut delay = self.delay.lock();
        let has_exceeded_delay = was_silent && latency > *delay;
        let steps = f64::from(u8::from(has_exceeded_delay)) - self.hedged_share;
        *delay = delay.mul_f64(STEP_FACTOR.powf(steps)).max(MIN_DELAY);
    }
}
