//! Derives the limits of a shard's `Backlog` from its acknowledgements.
//!
//! A *round* takes the commits that are pending and lasts until all are answered, so its duration is the commit latency
//! and its count over its duration is the shard's throughput. The shard is congested after a series of slow rounds that
//! do not get shorter. An election or a burst is one slow round followed by shorter ones, so it sets no limit. Under
//! congestion, the backlog is limited to what the shard acknowledges within the target latency.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::backlog::{Backlog, NO_LIMIT};

const SLOW_ROUND_DURATION: Duration = Duration::from_millis(100);
const MIN_SLOW_ROUND_COUNT: u32 = 2;
const TARGET_LATENCY: Duration = Duration::from_millis(120);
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
    round: Interval,
    period: Interval,
    previous_duration: Duration,
    /// What the shard acknowledges within `TARGET_LATENCY`, according to the previous round.
    sustainable_count: usize,
    /// Consecutive slow rounds before the present one.
    slow_round_count: u32,
    max_queue_length: usize,
    /// The limit stays while steps wait or are refused, and for a period after that.
    congested_at: Instant,
}

struct Interval {
    started_at: Instant,
    acknowledged_count: usize,
}

impl Interval {
    fn start() -> Self {
        Self { started_at: Instant::now(), acknowledged_count: 0 }
    }

    /// The acknowledgements in `duration` at this interval's rate.
    fn scale_count(&self, duration: Duration) -> usize {
        (self.acknowledged_count as f64 * duration.div_duration_f64(self.started_at.elapsed())) as usize
    }
}

impl BacklogController {
    pub fn new(backlog: Arc<Backlog>) -> Self {
        Self {
            backlog,
            round: Interval::start(),
            period: Interval::start(),
            previous_duration: Duration::ZERO,
            sustainable_count: MIN_LIMIT,
            slow_round_count: 0,
            max_queue_length: MIN_QUEUE_LENGTH,
            congested_at: Instant::now(),
        }
    }

    pub fn start_round(&mut self) {
        self.round = Interval::start();
        if self.round.started_at >= self.period.started_at + PERIOD {
            self.finish_period();
        }
    }

    fn finish_period(&mut self) {
        let decayed_length = (self.max_queue_length as f64 * QUEUE_LENGTH_DECAY) as usize;
        self.max_queue_length = self.period.scale_count(PERIOD).max(decayed_length).max(MIN_QUEUE_LENGTH);
        if self.backlog.review_refusals(self.period.acknowledged_count / ACKNOWLEDGEMENTS_PER_REFUSAL) {
            self.congested_at = Instant::now();
        } else if self.congested_at.elapsed() > PERIOD {
            self.backlog.set_limits(NO_LIMIT, self.max_queue_length);
        }
        self.period = Interval::start();
    }

    /// Congestion can start in mid-round, because under overload each round is a multiple of the previous one.
    pub fn record_acknowledgement(&mut self) {
        self.round.acknowledged_count += 1;
        self.period.acknowledged_count += 1;
        if self.slow_round_count >= MIN_SLOW_ROUND_COUNT
            && self.backlog.get_limit() == NO_LIMIT
            && self.round.started_at.elapsed() > self.previous_duration
        {
            self.congested_at = Instant::now();
            self.backlog.set_limits(self.sustainable_count, self.max_queue_length);
        }
    }

    pub fn finish_round(&mut self) {
        let duration = self.round.started_at.elapsed();
        // A round that only timed out shows an outage.
        let is_slow = duration > SLOW_ROUND_DURATION && self.round.acknowledged_count > 0;
        self.slow_round_count = if is_slow { self.slow_round_count.saturating_add(1) } else { 0 };
        self.previous_duration = duration;
        self.sustainable_count = self.round.scale_count(TARGET_LATENCY).max(MIN_LIMIT);
        let limit = self.backlog.get_limit();
        if limit == NO_LIMIT {
            return;
        }
        let new_limit = if duration > TARGET_LATENCY {
            self.sustainable_count
        } else {
            // A short round of few commits says little about the throughput.
            self.sustainable_count.min(2 * self.round.acknowledged_count).max(limit)
        };
        self.backlog.set_limits(new_limit, self.max_queue_length);
    }
}
