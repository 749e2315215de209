//! The backup's part of `ShardMachine::compute_state_hash`.

use super::{Archive, ArchiveState, Base, Recording};
use crate::shard::hashed_map::hash_value;

impl Archive {
    /// The queue's chunks depend on the flushes, so its events count only by their positions.
    pub fn compute_hash(&mut self) -> u64 {
        let Self {
            state,
            extension,
            erasure,
            retained_packs,
            retained_bytes,
            idle_images,
            queue: _,
            changed_packs: _,
            is_stored: _,
        } = self;
        hash_value(&(
            state.compute_hash(),
            extension,
            erasure.compute_hash(),
            retained_packs.compute_hash(),
            retained_bytes,
            idle_images.compute_hash(),
        ))
    }
}

impl ArchiveState {
    fn compute_hash(&mut self) -> u64 {
        let Self {
            retention_ms,
            enabled_at_ms,
            announced,
            marked,
            mark_count,
            start_position,
            end_position,
            recording,
            spans,
            expired_position,
            holds,
            purges,
            restore_stage,
        } = self;
        hash_value(&(
            (retention_ms, enabled_at_ms, announced, marked, mark_count, start_position, end_position),
            recording.as_mut().map(Recording::compute_hash),
            (spans, expired_position, holds, purges, restore_stage),
        ))
    }
}

impl Recording {
    fn compute_hash(&mut self) -> u64 {
        let Self { base, complete_base_position, pins, checkpointed_bytes } = self;
        let Base { position, time_ms, segment_count, pending_uids } = base;
        let base = (position, time_ms, segment_count, pending_uids.compute_hash());
        hash_value(&(base, complete_base_position, pins, checkpointed_bytes.compute_hash()))
    }
}
