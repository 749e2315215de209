//! Retains the backup of a history that a forced recovery lost, of which the survivor may know no cut.
//!
//! The last span of a generation keeps all later objects of that generation. A survivor without a span gets a placeholder,
//! which expires in the same way. While the backup is off nothing expires, so the archiver looks for a lost base, and
//! removes the placeholder if the bucket has none.

use quirelog_format::{PackId, get_generation};
use quirelog_protocol::shard::{Cut, get_first_position, get_position_generation};

use super::{ArchiveState, Span};
use crate::shard::ShardMachine;
use crate::shard::replay::Rule;

impl Span {
    fn create_placeholder(base_position: u64) -> Self {
        Self { base_position, first_ms: 0, last: Cut::default(), follows_gap: true }
    }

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
        if state.spans.is_empty() {
            let base_position =
                state.recording.as_ref().map_or(state.end_position, |recording| recording.base.position);
            state.spans.push_back(Span::create_placeholder(base_position));
        }
    }

    /// Call it when a restore begins. The empty shard's history must not pass for a backup of the restored one, so it
    /// expires, unless a history that a forced recovery lost may lie within it.
    pub(super) fn discard_spans(&mut self) {
        let generation = get_generation(self.header.last_sequence);
        let state = &mut self.archive.state;
        let first_position = std::mem::take(&mut state.spans).front().map(|span| span.base_position);
        match first_position {
            Some(position)
                if Rule::TrackLostHistory.applies_at(self.protocol_version)
                    && get_position_generation(position) < generation =>
            {
                state.spans.push_back(Span::create_placeholder(position));
            }
            _ => state.expired_position = state.end_position,
        }
    }

    /// Call it after a cut. A base at the generation's first position tells a reader that the cut before its first mark
    /// preceded the recovery, which is false once the shard has marked a cut without recording it.
    pub(super) fn skip_first_position(&mut self) {
        let generation = get_generation(self.header.last_sequence);
        let state = &mut self.archive.state;
        if Rule::TrackLostHistory.applies_at(self.protocol_version) && generation > 0 && state.recording.is_none() {
            state.end_position = state.end_position.max(get_first_position(generation));
            state.start_position = state.end_position;
        }
    }

    /// Call it at the end of a restore in place. The next cut then starts a recording as it does after a forced recovery from
    /// `restored_cut`, which tells a reader where the lost history begins.
    pub(super) fn continue_own_history(&mut self, restored_cut: Cut) {
        let state = &mut self.archive.state;
        state.marked = restored_cut;
        // An incomplete shard records nothing, so only `skip_first_position` has used a position of this generation.
        state.end_position = get_first_position(get_generation(self.header.last_sequence)) - 1;
        state.start_position = state.end_position;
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
        if !self.follows_rule(Rule::TrackLostHistory) || state.spans.is_empty() {
            return state.end_position;
        }
        state.end_position.max(get_first_position(get_generation(self.header.last_sequence)) - 1)
    }
}
