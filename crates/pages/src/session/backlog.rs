//! Bounds the commits that await one shard while that shard is the bottleneck.
//!
//! A *round* takes the commits that are pending and lasts until all are answered, so its duration is the commit latency
//! and its count over its duration is the shard's throughput. The shard is congested after a series of slow rounds that
//! do not get shorter. An election or a burst is one slow round followed by shorter ones, so it refuses nothing. Under
//! congestion, the backlog is limited to what the shard acknowledges within the target latency.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

use crate::{Error, Result};

const SLOW_ROUND_DURATION: Duration = Duration::from_millis(100);
const MIN_SLOW_ROUND_COUNT: u32 = 2;
/// A disk that is busy with other writes can stall commits for a second, well below its capacity.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(2);
/// A round shorter than this share of the previous one shows that the backlog is draining.
const DRAINING_RATIO: f64 = 0.75;
const TARGET_LATENCY: Duration = Duration::from_millis(200);
/// Congestion lasts this long after the last refusal.
const CONGESTION_INTERVAL: Duration = Duration::from_secs(1);
/// A shard that is slow without a backlog refuses nothing.
const MIN_LIMIT: usize = 128;
/// A session with this many pending commits is refused at half the limit, which leaves room for the others.
const BUSY_SESSION_COMMIT_COUNT: usize = 16;
const NO_LIMIT: usize = usize::MAX;

pub(super) struct Backlog {
    pub pending_count: AtomicUsize,
    limit: AtomicUsize,
    has_refusal: AtomicBool,
}

impl Backlog {
    pub fn new() -> Self {
        Self { pending_count: 0.into(), limit: NO_LIMIT.into(), has_refusal: false.into() }
    }

    pub fn check_limit(&self, get_session_pending_count: impl FnOnce() -> usize) -> Result<()> {
        let (pending_count, limit) = (self.pending_count.load(Relaxed), self.limit.load(Relaxed));
        if pending_count < limit / 2
            || (pending_count < limit && get_session_pending_count() < BUSY_SESSION_COMMIT_COUNT)
        {
            return Ok(());
        }
        self.has_refusal.store(true, Relaxed);
        Err(Error::ShardOverloaded { pending_count })
    }

    /// A request for credit queues behind the commits, so under congestion its timeout means overload.
    pub fn convert_credit_error(&self, error: Error) -> Error {
        match error {
            Error::StoreUnavailable(_) if self.limit.load(Relaxed) != NO_LIMIT => {
                Error::ShardOverloaded { pending_count: self.pending_count.load(Relaxed) }
            }
            error => error,
        }
    }
}

/// Sets the limit of a `Backlog` from its rounds.
pub(super) struct BacklogController {
    round_started_at: Instant,
    acknowledged_count: usize,
    previous_duration: Duration,
    /// What the shard acknowledges within `TARGET_LATENCY`, according to the previous round.
    sustainable_count: usize,
    /// Consecutive slow rounds before the present one, and their total duration.
    slow_round_count: u32,
    slow_duration: Duration,
    congested_until: Instant,
}

impl BacklogController {
    pub fn new() -> Self {
        Self {
            round_started_at: Instant::now(),
            acknowledged_count: 0,
            previous_duration: Duration::ZERO,
            sustainable_count: MIN_LIMIT,
            slow_round_count: 0,
            slow_duration: Duration::ZERO,
            congested_until: Instant::now(),
        }
    }

    pub fn start_round(&mut self, backlog: &Backlog) {
        (self.round_started_at, self.acknowledged_count) = (Instant::now(), 0);
        if self.round_started_at >= self.congested_until {
            backlog.limit.store(NO_LIMIT, Relaxed);
        }
    }

    /// Congestion can start in mid-round, because under overload each round is a multiple of the previous one.
    pub fn record_acknowledgement(&mut self, backlog: &Backlog) {
        self.acknowledged_count += 1;
        if self.slow_round_count < MIN_SLOW_ROUND_COUNT {
            return;
        }
        let duration = self.round_started_at.elapsed();
        if duration > self.previous_duration.mul_f64(DRAINING_RATIO)
            && self.slow_duration + duration > MIN_SLOW_DURATION
        {
            self.congested_until = self.round_started_at + duration + CONGESTION_INTERVAL;
            backlog.limit.fetch_min(self.sustainable_count, Relaxed);
        }
    }

    pub fn finish_round(&mut self, backlog: &Backlog) {
        let duration = self.round_started_at.elapsed();
        // A round that only timed out shows an outage.
        (self.slow_round_count, self.slow_duration) = if duration > SLOW_ROUND_DURATION && self.acknowledged_count > 0 {
            (self.slow_round_count.saturating_add(1), self.slow_duration + duration)
        } else {
            (0, Duration::ZERO)
        };
        self.previous_duration = duration;
        let sustainable_count = self.acknowledged_count as f64 * TARGET_LATENCY.div_duration_f64(duration);
        self.sustainable_count = (sustainable_count as usize).max(MIN_LIMIT);
        let limit = backlog.limit.load(Relaxed);
        if limit == NO_LIMIT {
            return;
        }
        if backlog.has_refusal.swap(false, Relaxed) {
            self.congested_until = self.round_started_at + duration + CONGESTION_INTERVAL;
        }
        let new_limit = if duration > TARGET_LATENCY {
            self.sustainable_count
        } else {
            // A short round of few commits says little about the throughput.
            self.sustainable_count.min(2 * self.acknowledged_count).max(limit)
        };
        backlog.limit.store(new_limit, Relaxed);
    }
}
