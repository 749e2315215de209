//! Lengthens a replica's election delays until they exceed the fsyncs that an election needs.
//!
//! A campaign voids the votes that are still being written. With a fixed timeout, a group whose disks are slower than it would
//! never elect a leader. The delays affect only liveness.

use super::config::DISK_STALL_TICKS;

/// A vote may wait for one fsync before its own, and a log that takes longer for one sends no votes.
const MAX_DELAY_TICKS: u64 = 4 * DISK_STALL_TICKS;

/// The default is for a replica that knows a leader.
#[derive(Default)]
pub struct ElectionBackoff {
    /// The terms that the replica has entered since it last knew a leader.
    term_count: u32,
    /// How long the write of the last one has taken, as an estimate for the other voters' disks.
    write_ticks: u64,
}

impl ElectionBackoff {
    pub fn record_new_term(&mut self) {
        *self = Self { term_count: self.term_count.saturating_add(1), write_ticks: 0 };
    }

    pub fn record_write_tick(&mut self) {
        self.write_ticks += 1;
    }

    /// The result doubles with each election that has ended without a leader.
    pub fn extend_delay(&self, delay_ticks: u64) -> u64 {
        let factor = 2u64.saturating_pow(self.term_count.saturating_sub(1));
        (delay_ticks + 2 * self.write_ticks).saturating_mul(factor).min(MAX_DELAY_TICKS.max(delay_ticks))
    }
}
