//! The checks of the bucket that a shard's hold awaits; see `restart`.
//!
//! The first shows that the bucket is reachable. A process that cannot reach the shard then has half of the hold to publish its
//! receipts there, and the second check, which starts at the end of the hold, finds them. Each process may have published an
//! object, so the leader selects one process at a time to read them.

use crate::node::config::to_ticks;

const REQUIRED_CHECK_COUNT: u32 = 2;
/// A selected process may have failed or be cut off from the bucket, so another is selected after this time.
const SELECTION_INTERVAL_TICKS: u64 = to_ticks(400);

#[derive(Default)]
pub struct BucketChecks {
    completed_count: u32,
    /// Of the check that is due. It is drawn when a process first asks, so a report with it describes a later read.
    hold_id: Option<u64>,
    next_selection_tick: u64,
}

impl BucketChecks {
    pub fn has_reached_bucket(&self) -> bool {
        self.completed_count > 0
    }

    pub fn are_complete(&self) -> bool {
        self.completed_count >= REQUIRED_CHECK_COUNT
    }

    /// Returns the id of the check that is due, if one is.
    pub fn find_hold_id(&mut self, is_hold_ending: bool, generate_id: impl FnOnce() -> u64) -> Option<u64> {
        let is_due = !self.are_complete() && (is_hold_ending || !self.has_reached_bucket());
        is_due.then(|| *self.hold_id.get_or_insert_with(generate_id))
    }

    /// Returns whether the process that offers a check at `tick` should make it.
    pub fn select_process(&mut self, tick: u64) -> bool {
        let is_selected = self.hold_id.is_some() && tick >= self.next_selection_tick;
        if is_selected {
            self.next_selection_tick = tick + SELECTION_INTERVAL_TICKS;
        }
        is_selected
    }

    /// Returns whether this report completes the first check.
    pub fn record_report(&mut self, hold_id: u64) -> bool {
        if self.hold_id.take_if(|due_id| *due_id == hold_id).is_none() {
            return false;
        }
        (self.completed_count, self.next_selection_tick) = (self.completed_count + 1, 0);
        self.completed_count == 1
    }
}
