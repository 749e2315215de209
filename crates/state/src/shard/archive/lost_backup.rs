//! Retains the backup of a history that a forced recovery lost, of which the survivor may know no cut.
//!
//! The last span of a generation keeps all later objects of that generation. A survivor without a span gets a placeholder,
//! which expires in the same way. While the backup is off nothing expires, so the archiver looks for a lost base, and
//! removes the placeholder if the bucket has none.

use quirelog_format::{PackId, get_generation};
use quirelog_protocol::shard::{Cut, get_first_position};

use super::{ArchiveState, Span};
use crate::shard::ShardMachine;

impl Span {
    /// No marked cut has the number 0.
    pub(super) fn is_placeholder(&self) -> bool {
        self.last.number == 0
    }
}

impl ArchiveState {
    pub(super) fn may_have_lost_backup(&self) -> bool {
        self.spans.front().is_some_and(Span::is_placeholder)
    }
}

impl ShardMachine {
    /// Call it in a forced recovery, before the recording stops.
    pub(in crate::shard) fn retain_lost_backup(&mut self) {
        let state = &mut self.archive.state;
        if self.protocol_version >= 4 && state.spans.is_empty() {
            let base_position =
                state.recording.as_ref().map_or(state.end_position, |recording| recording.base.position);
            state.spans.push_back(Span { base_position, first_ms: 0, last: Cut::default(), follows_gap: true });
        }
    }

    pub(super) fn forget_lost_backup(&mut self, generation: u64) {
        let state = &self.archive.state;
        let is_current = generation == get_generation(self.header.last_sequence);
        if is_current && state.retention_ms == 0 && state.may_have_lost_backup() {
            self.configure_archive(0, 0);
        }
    }

    pub(super) fn may_lost_backup_name_pack(&self, pack: PackId) -> bool {
        self.archive.state.may_have_lost_backup()
            && get_generation(pack.sequence()) < get_generation(self.header.last_sequence)
    }

    /// Returns a position that no retained event has passed. The events of a lost history lie above `end_position` until
    /// the shard starts a recording in its new generation.
    pub(super) fn get_max_retained_position(&self) -> u64 {
        let state = &self.archive.state;
        if self.protocol_version < 4 || state.spans.is_empty() {
            return state.end_position;
        }
        state.end_position.max(get_first_position(get_generation(self.header.last_sequence)) - 1)
    }
}
