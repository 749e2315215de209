//! Derives the limits of a shard's `Backlog` from its acknowledgements.
//!
//! Acknowledgements arrive in batches, so latency and throughput are averaged over *windows*. The shard is congested
//! after a series of slow windows whose latency still rises. After an election or a burst it falls, which sets no
//! limit. Under congestion, the backlog is limited to what the shard acknowledges within the target latency.
//!
//! The wait for the sync of a receipt does not grow with the backlog, so it counts as no latency of the shard.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::backlog::{Backlog, NO_LIMIT};

const WINDOW_DURATION: Duration = Duration::from_millis(200);
/// A window with a higher mean latency is slow.
const SLOW_LATENCY: Duration = Duration::from_millis(150);
const MIN_SLOW_WINDOW_COUNT: u32 = 2;
const TARGET_LATENCY: Duration = Duration::from_millis(200);
/// A shard that is slow without a backlog delays nothing.
const MIN_LIMIT: usize = 64;
/// The queue holds what the shard acknowledged in its best recent period.
const PERIOD: Duration = Duration::from_secs(1);
/// How much of the queue's maximum length remains after a period of lower throughput.
const QUEUE_LENGTH_DECAY: f64 = 0.95;
const MIN_QUEUE_LENGTH: usize = 512;
/// Steps queue again after a period with at least this many acknowledgements for each refusal.
const ACKNOWLEDGEMENTS_PER_REFUSAL: usize = 8;

pub(super) struct BacklogController {
    backlog: Arc<Backlog>,
    window: Interval,
    period: Interval,
    /// Of the present window's commits.
    total_latency: Duration,
    total_receipt_delay: Duration,
    previous_latency: Duration,
    slow_window_count: u32,
    /// A moving average of what the shard acknowledges within `TARGET_LATENCY` and the receipt delay.
    sustainable_count: usize,
    max_queue_length: usize,
    /// The limit stays while steps wait or are refused, and for a period after that.
    congested_at: Instant,
}

struct Interval {
    started_at: Instant,
    acknowledged_count: u32,
}

impl Interval {
    fn new(started_at: Instant) -> Self {
        Self { started_at, acknowledged_count: 0 }
    }

    /// The acknowledgements in `duration` at this interval's rate.
    fn scale_count(&self, duration: Duration, now: Instant) -> usize {
        (f64::from(self.acknowledged_count) * duration.div_duration_f64(now - self.started_at)) as usize
    }
}

impl BacklogController {
    pub fn new(backlog: Arc<Backlog>) -> Self {
        let now = Instant::now();
        Self {
            backlog,
            window: Interval::new(now),
            period: Interval::new(now),
            total_latency: Duration::ZERO,
            total_receipt_delay: Duration::ZERO,
            previous_latency: Duration::ZERO,
            slow_window_count: 0,
            sustainable_count: 0,
            max_queue_length: MIN_QUEUE_LENGTH,
            congested_at: now,
        }
    }

    pub fn record_acknowledgement(&mut self, sent_at: Instant, now: Instant, receipt_delay: Duration) {
        self.window.acknowledged_count += 1;
        self.period.acknowledged_count += 1;
        self.total_latency += (now - sent_at).saturating_sub(receipt_delay);
        self.total_receipt_delay += receipt_delay;
        if now >= self.window.started_at + WINDOW_DURATION {
            self.finish_window(now);
        }
        if now >= self.period.started_at + PERIOD {
            self.finish_period(now);
        }
    }

    fn finish_window(&mut self, now: Instant) {
        let latency = std::mem::take(&mut self.total_latency) / self.window.acknowledged_count;
        self.slow_window_count = if latency > SLOW_LATENCY { self.slow_window_count.saturating_add(1) } else { 0 };
        let receipt_delay = std::mem::take(&mut self.total_receipt_delay) / self.window.acknowledged_count;
        let window_count = self.window.scale_count(TARGET_LATENCY + receipt_delay, now);
        self.sustainable_count = self.sustainable_count.midpoint(window_count);
        let is_congested = self.slow_window_count >= MIN_SLOW_WINDOW_COUNT && latency > self.previous_latency;
        if is_congested {
            self.congested_at = now;
        }
        if is_congested || self.backlog.get_limit() != NO_LIMIT {
            self.backlog.set_limits(self.sustainable_count.max(MIN_LIMIT), self.max_queue_length);
        }
        (self.window, self.previous_latency) = (Interval::new(now), latency);
    }

    fn finish_period(&mut self, now: Instant) {
        let decayed_length = (self.max_queue_length as f64 * QUEUE_LENGTH_DECAY) as usize;
        self.max_queue_length = self.period.scale_count(PERIOD, now).max(decayed_length).max(MIN_QUEUE_LENGTH);
        if self.backlog.review_refusals(self.period.acknowledged_count as usize / ACKNOWLEDGEMENTS_PER_REFUSAL) {
            self.congested_at = now;
        } else if now - self.congested_at > PERIOD {
            self.backlog.set_limits(NO_LIMIT, self.max_queue_length);
        }
        self.period = Interval::new(now);
    }
}
