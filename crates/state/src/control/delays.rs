//! Lengthens the timeouts of serving processes while processes that are alive show long delays.
//!
//! On overloaded machines a fixed timeout removes live processes, and each removal adds load: a new map for everyone, and
//! cold opens. A *delay* is a silence or a stall that has ended, so its process was alive. A process's timeouts exceed its
//! own recent delays, and those that several processes had. journal/coordination-at-scale.md has the measurements.

use std::collections::BTreeMap;

use quirelog_protocol::control::ServerId;

/// A timeout is at least this multiple of a recent delay.
const DELAY_MULTIPLE: u64 = 2;
/// A timeout grows to at most this percentage of its base. A longer delay was an outage, and is ignored.
pub const MAX_TIMEOUT_PERCENT: u64 = 800;
const BASE_PERCENT: u64 = 100;
const DELAY_RETENTION_MS: u64 = 10_000;
/// A delay counts for all once this many processes have had one as long, and one more in each `SHARED_DELAY_DIVISOR`.
const MIN_SHARED_DELAY_COUNT: usize = 2;
const SHARED_DELAY_DIVISOR: usize = 100;

#[derive(Default)]
pub struct DelayTracker {
    /// The percentage that each process's longest recent delay calls for, and when it expires.
    timeout_percents: BTreeMap<ServerId, (u64, u64)>,
    shared_percent: u64,
}

impl DelayTracker {
    /// `base_timeout_ms` is the timeout for that kind of delay.
    pub fn record_delay(&mut self, now_ms: u64, server: ServerId, delay_ms: u64, base_timeout_ms: u64) {
        let delay_percent = BASE_PERCENT * delay_ms / base_timeout_ms;
        let timeout_percent = (DELAY_MULTIPLE * delay_percent).min(MAX_TIMEOUT_PERCENT);
        let known_percent = self.timeout_percents.get(&server).map_or(BASE_PERCENT, |(percent, _)| *percent);
        if delay_percent <= MAX_TIMEOUT_PERCENT && timeout_percent >= known_percent {
            self.timeout_percents.insert(server, (timeout_percent, now_ms + DELAY_RETENTION_MS));
        }
    }

    /// Call it at every tick.
    pub fn update_shared_delay(&mut self, now_ms: u64, member_count: usize) {
        self.timeout_percents.retain(|_, (_, expires_at_ms)| now_ms < *expires_at_ms);
        let mut percents: Vec<_> = self.timeout_percents.values().map(|(percent, _)| *percent).collect();
        percents.sort_unstable();
        let shared_count = MIN_SHARED_DELAY_COUNT + member_count / SHARED_DELAY_DIVISOR;
        self.shared_percent = percents.into_iter().nth_back(shared_count - 1).unwrap_or(BASE_PERCENT);
    }

    pub fn compute_timeout_ms(&self, server: ServerId, base_timeout_ms: u64) -> u64 {
        let own_percent = self.timeout_percents.get(&server).map_or(BASE_PERCENT, |(percent, _)| *percent);
        base_timeout_ms.saturating_mul(own_percent.max(self.shared_percent)) / BASE_PERCENT
    }
}
