//! The room of the backup in the hot budget, and when it slows the shard's steps.

use quirelog_protocol::shard::Reply;

use crate::shard::ShardMachine;
use crate::shard::replay::Rule;

/// The limit of the queue before protocol version 5.
pub(super) const LEGACY_MAX_QUEUE_BYTES: u64 = 128 << 20;
const LEGACY_MAX_IMAGE_PINS_PER_SESSION: usize = 256;
/// Every edit of a session visits its pins.
const MAX_IMAGE_PINS_PER_SESSION: usize = 1024;

impl ShardMachine {
    /// The bytes by which the queue can grow, or `None` if it exceeds its room.
    pub(super) fn get_queue_capacity_bytes(&self) -> Option<u64> {
        let (state, budget) = (&self.archive.state, &self.header.budget);
        let free_bytes = budget.get_enforced_bytes().saturating_sub(self.index.hot_bytes + budget.credit_bytes);
        let limit_bytes = if self.follows_rule(Rule::QueueUsesFreeBudget) { u64::MAX } else { LEGACY_MAX_QUEUE_BYTES };
        free_bytes.min(limit_bytes).checked_sub(state.end_position - state.start_position)
    }

    pub(super) fn get_max_image_pin_count(&self) -> usize {
        match self.follows_rule(Rule::QueueUsesFreeBudget) {
            true => MAX_IMAGE_PINS_PER_SESSION,
            false => LEGACY_MAX_IMAGE_PINS_PER_SESSION,
        }
    }

    /// Whether the queue and the bytes that only its images keep have taken half of their room, or a session has half of
    /// the images that it may have queued.
    pub(in crate::shard) fn is_backup_behind(&self) -> bool {
        let state = &self.archive.state;
        let Some(recording) = &state.recording else { return false };
        let used_bytes = state.end_position - state.start_position + self.index.pinned_bytes.backup_only;
        let pin_limit = MAX_IMAGE_PINS_PER_SESSION / 2;
        let sessions = recording.pins.iter().filter_map(|image| Some(self.find_pin(image.pin).ok()?.0));
        used_bytes > self.get_queue_capacity_bytes().unwrap_or(0)
            || (recording.pins.len() > pin_limit
                && sessions.filter(|session| session.pins.len() > pin_limit).nth(pin_limit).is_some())
    }

    pub(super) fn reserve_upload(&mut self, size_bytes: u64) -> Reply {
        if !self.is_backup_behind() {
            return Reply::Done;
        }
        let total_bytes = &mut self.archive.extension.reserved_upload_bytes;
        *total_bytes = total_bytes.wrapping_add(size_bytes);
        Reply::UploadReserved { total_bytes: *total_bytes }
    }
}
