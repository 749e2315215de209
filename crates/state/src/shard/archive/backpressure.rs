//! The room of the backup in the hot budget, and when it slows the shard's steps.

use quirelog_protocol::shard::Reply;

use crate::shard::ShardMachine;
use crate::shard::replay::Rule;
use crate::shard::session::SessionRecord;

/// The limit of the queue before protocol version 5.
pub(super) const LEGACY_MAX_QUEUE_BYTES: u64 = 128 << 20;
const LEGACY_MAX_IMAGE_PINS_PER_SESSION: usize = 256;
/// The limit at protocol version 5. From version 6 a session may always have this many.
const MAX_IMAGE_PINS_PER_SESSION: usize = 1024;
pub const CROWDED_PIN_COUNT: usize = MAX_IMAGE_PINS_PER_SESSION / 2;
/// A session's pins are stored in one value, which a snapshot of the shard sends in one frame of at most 64 MiB.
const MAX_STORED_PIN_BYTES: usize = 48 << 20;
/// Upper bounds of the encodings of a pin without its packs, and of each pack.
const STORED_PIN_BYTES: usize = 192;
const STORED_PACK_INFO_BYTES: usize = 56;

impl ShardMachine {
    /// The bytes by which the queue can grow, or `None` if it exceeds its room.
    pub(super) fn get_queue_capacity_bytes(&self) -> Option<u64> {
        let (state, budget) = (&self.archive.state, &self.header.budget);
        let free_bytes = budget.get_enforced_bytes().saturating_sub(self.index.hot_bytes + budget.credit_bytes);
        let limit_bytes = if self.follows_rule(Rule::QueueUsesFreeBudget) { u64::MAX } else { LEGACY_MAX_QUEUE_BYTES };
        free_bytes.min(limit_bytes).checked_sub(state.end_position - state.start_position)
    }

    pub(super) fn has_room_for_image(&self, session: &SessionRecord) -> bool {
        let image_count = session.pins.len() - session.iterate_client_pins().count();
        if !self.follows_rule(Rule::QueueUsesFreeBudget) {
            return image_count < LEGACY_MAX_IMAGE_PINS_PER_SESSION;
        }
        let pin_sizes =
            session.pins.values().map(|pin| STORED_PIN_BYTES + pin.manifest.packs.len() * STORED_PACK_INFO_BYTES);
        image_count < MAX_IMAGE_PINS_PER_SESSION
            || (self.follows_rule(Rule::UncountedImages) && pin_sizes.sum::<usize>() < MAX_STORED_PIN_BYTES)
    }

    /// Whether the queue and the bytes that only its images keep have taken half of their room, or a session has over
    /// `CROWDED_PIN_COUNT` queued images. Every grant of credit asks on every replica, so this must not visit the queue.
    pub(in crate::shard) fn is_backup_behind(&self) -> bool {
        let state = &self.archive.state;
        let pinned = self.index.pinned_bytes;
        let used_bytes = state.end_position - state.start_position + pinned.backup_only;
        state.recording.is_some()
            && (used_bytes > self.get_queue_capacity_bytes().unwrap_or(0)
                || pinned.crowded_image_count > CROWDED_PIN_COUNT)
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
