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
const MIN_SLOW_ROUND_COUNT: u32 = 3;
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
}

/// Sets the limit of a `Backlog` from its rounds.
pub(super) struct BacklogController {
    previous_duration: Duration,
    slow_round_count: u32,
    congested_until: Instant,
}

impl BacklogController {
    pub fn new() -> Self {
        Self { previous_duration: Duration::ZERO, slow_round_count: 0, congested_until: Instant::now() }
    }

    /// Returns the round's start time.
    pub fn start_round(&self, backlog: &Backlog) -> Instant {
        let now = Instant::now();
        if now >= self.congested_until {
            backlog.limit.store(NO_LIMIT, Relaxed);
        }
        now
    }

    pub fn finish_round(&mut self, backlog: &Backlog, started_at: Instant, acknowledged_count: usize) {
        let now = Instant::now();
        let duration = now - started_at;
        // A round that only timed out shows an outage.
        let is_slow = duration > SLOW_ROUND_DURATION && acknowledged_count > 0;
        let is_draining = duration < self.previous_duration.mul_f64(DRAINING_RATIO);
        self.slow_round_count = if is_slow { self.slow_round_count.saturating_add(1) } else { 0 };
        self.previous_duration = duration;
        let is_saturated = self.slow_round_count >= MIN_SLOW_ROUND_COUNT && !is_draining;
        let limit = backlog.limit.load(Relaxed);
        if backlog.has_refusal.swap(false, Relaxed) || is_saturated {
            self.congested_until = now + CONGESTION_INTERVAL;
        } else if limit == NO_LIMIT {
            return;
        }
        let sustainable_count = (acknowledged_count as f64 * TARGET_LATENCY.div_duration_f64(duration)) as usize;
        let new_limit = if duration > TARGET_LATENCY || limit == NO_LIMIT {
            sustainable_count
        } else {
            // A short round of few commits says little about the throughput.
            sustainable_count.min(2 * acknowledged_count).max(limit)
        };
        backlog.limit.store(new_limit.max(MIN_LIMIT), Relaxed);
    }
}
