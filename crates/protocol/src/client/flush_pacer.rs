//! Limits how often the driver takes the commits and epoch checks that wait for it, so that they form larger batches.
//!
//! A batch costs a write and a read for each replica, at both ends. All shards flush together, so their batches for one
//! node can share a write. journal/serving-cpu.md has the measurements.

use std::time::Duration;

use tokio::time::Instant;

/// The flushes that may follow each other at once, so that the random arrivals of a low rate are never delayed.
const BURST_FLUSH_COUNT: u32 = 8;

/// A token bucket. It takes the time as an argument.
pub(super) struct FlushPacer {
    interval: Duration,
    /// When the bucket will be full again.
    full_at: Instant,
    next_flush_at: Instant,
}

impl FlushPacer {
    pub fn new(interval: Duration, now: Instant) -> Self {
        Self { interval, full_at: now, next_flush_at: now }
    }

    pub fn next_flush_at(&self) -> Instant {
        self.next_flush_at
    }

    /// A flush before `next_flush_at` is allowed while no batch is in flight, and does not delay later ones.
    pub fn record_flush(&mut self, now: Instant) {
        if now >= self.next_flush_at {
            self.full_at = self.full_at.max(now) + self.interval;
            self.next_flush_at = now + (self.full_at - now).saturating_sub((BURST_FLUSH_COUNT - 1) * self.interval);
        }
    }
}
