//! Compares the share of a serving process's heartbeats whose round trips were slow with that of its peers.
//!
//! A suspected process sends five times as many heartbeats. So delays that all processes have equally often make the longest round
//! trip of most of its rounds slow, but do not raise its share.

use std::collections::VecDeque;
use std::iter::Sum;

/// A process has excess delays from this share, plus a multiple of its peers'.
const MIN_SLOW_SHARE: f64 = 0.02;
const SLOW_SHARE_MULTIPLE: f64 = 4.0;
/// A process adds at most this share to its peers', so that slow processes do not excuse each other.
const MAX_COMMON_SLOW_SHARE: f64 = 0.05;

#[derive(Clone, Copy, Default)]
pub struct SampleCounts {
    slow: f64,
    total: f64,
}

impl Sum for SampleCounts {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), |sum, next| Self { slow: sum.slow + next.slow, total: sum.total + next.total })
    }
}

#[derive(Default)]
pub struct RoundTrips {
    /// Of the current round.
    samples_ms: Vec<u32>,
    /// Of each round in the window, newest first.
    rounds: VecDeque<SampleCounts>,
}

impl RoundTrips {
    pub fn add_sample(&mut self, round_trip_ms: u32) {
        self.samples_ms.push(round_trip_ms);
    }

    /// The round's samples above `max_round_trip_ms` count as slow.
    pub fn finish_round(&mut self, max_round_trip_ms: u64, window_round_count: usize) {
        let total = self.samples_ms.len() as f64;
        let slow =
            self.samples_ms.drain(..).filter(|&sample_ms| u64::from(sample_ms) > max_round_trip_ms).count() as f64;
        self.rounds.push_front(SampleCounts { slow, total });
        self.rounds.truncate(window_round_count);
    }

    fn count_samples(&self) -> SampleCounts {
        self.rounds.iter().copied().sum()
    }

    /// This process's part of the counts that the others are compared with.
    pub fn count_common_samples(&self) -> SampleCounts {
        let SampleCounts { slow, total } = self.count_samples();
        SampleCounts { slow: slow.min(MAX_COMMON_SLOW_SHARE * total), total }
    }

    /// `common` is the sum of `count_common_samples` over all processes, this one included.
    pub fn has_excess_delays(&self, common: SampleCounts) -> bool {
        let (own, own_part) = (self.count_samples(), self.count_common_samples());
        let peer_share = (common.slow - own_part.slow).max(0.0) / (common.total - own_part.total).max(1.0);
        own.slow >= (MIN_SLOW_SHARE + SLOW_SHARE_MULTIPLE * peer_share) * own.total
    }
}
