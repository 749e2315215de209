//! What the backup keeps, and for how long. A dead bulk pack is retained until no retained base starts before its death.

use std::collections::BTreeSet;

use quirelog_faults::{Defect, has_defect};
use quirelog_format::{PackId, PinId, SessionId, SessionUid, get_generation};
use quirelog_protocol::shard::{
    CutMark, LeaderCommand, PinStatus, Purge, Rejection, RetentionLease, get_position_generation,
};

use super::{Archive, ArchiveState, RetainedPack, Span};
use crate::shard::replay::Rule;
use crate::shard::{ShardMachine, ensure_valid};

const MAX_HOLD_COUNT: usize = 4096;
const MAX_HOLDS_PER_SESSION: usize = 256;
const MAX_PURGE_COUNT: usize = 1024;

impl ArchiveState {
    pub(super) fn extend_spans(&mut self, mark: &CutMark) {
        let Some(base_position) = mark.base_position else { return };
        let previous = self.spans.back_mut().filter(|span| span.last.number == mark.previous_number);
        match previous {
            Some(span) if span.base_position == base_position => span.last = mark.cut,
            _ => {
                let (first_ms, follows_gap) = (mark.cut.time_ms, previous.is_none());
                self.spans.push_back(Span { base_position, first_ms, last: mark.cut, follows_gap });
            }
        }
    }

    pub(super) fn list_ranges_ms(&self) -> Vec<(u64, u64)> {
        let mut ranges: Vec<(u64, u64)> = Vec::new();
        for span in self.spans.iter().filter(|span| !span.is_placeholder()) {
            match ranges.last_mut().filter(|_| !span.follows_gap) {
                Some(range) => range.1 = span.last.time_ms,
                None => ranges.push((span.first_ms, span.last.time_ms)),
            }
        }
        ranges
    }

    /// The first position that the retention needs. It is unknown until the first base is complete.
    pub(super) fn get_needed_position(&self) -> Option<u64> {
        self.spans.front().map(|span| span.base_position).or((self.retention_ms == 0).then_some(self.end_position))
    }

    pub(super) fn get_next_expiry_ms(&self, protocol_version: u32) -> Option<u64> {
        self.get_expiry_ms(0, protocol_version)
    }

    /// See `RetentionStatus::retained_bases`.
    pub(super) fn list_retained_bases(&self, protocol_version: u32) -> Vec<(u64, u64)> {
        let spans = self.spans.iter().enumerate().filter(|(_, span)| !span.is_placeholder());
        spans
            .map(|(index, span)| (span.base_position, self.get_expiry_ms(index, protocol_version).unwrap_or(u64::MAX)))
            .collect()
    }

    /// The newest span never expires, however wrong a clock is. Another is needed until its successor starts.
    fn get_expiry_ms(&self, span_index: usize, protocol_version: u32) -> Option<u64> {
        let (span, next) = (self.spans.get(span_index)?, self.spans.get(span_index + 1)?);
        // The history that a forced recovery lost continues after `span.last`, and its objects are deleted with the span's.
        let precedes_recovery = Rule::TrackLostHistory.applies_at(protocol_version)
            && get_position_generation(span.base_position) < get_position_generation(next.base_position);
        let end_ms = if next.follows_gap && !precedes_recovery { span.last.time_ms } else { next.first_ms };
        Some(end_ms.saturating_add(self.retention_ms))
    }
}

impl Archive {
    /// See `RetentionStatus::replacing_base`.
    pub(super) fn find_replacing_base(&self) -> Option<(u64, u64)> {
        let position =
            Some(self.extension.discard_position).filter(|position| self.state.expired_position < *position)?;
        let span = self.state.spans.iter().find(|span| span.base_position >= position && !span.is_placeholder())?;
        Some((span.base_position, span.first_ms))
    }

    /// Whether the backup needs the object `id`, which no session has.
    pub fn keeps_object(&self, id: PackId) -> bool {
        self.retained_packs.contains_key(&id)
            || self.idle_images.has_pack(id)
            || self.extension.image_uploads.contains_key(&id)
    }

    /// Call it in a forced recovery. The lost history may have confirmed these objects, so its backup may name them.
    pub fn forget_image_uploads(&mut self) {
        self.extension.image_uploads.clear();
    }

    pub(super) fn extend_retention(&mut self, packs: &[PackId]) {
        for id in packs {
            if let Some(pack) = self.retained_packs.get_mut(id) {
                pack.position = self.state.end_position;
                self.changed_packs.insert(*id);
            }
        }
    }

    pub fn iterate_hold_timeouts(&self) -> impl Iterator<Item = (LeaderCommand, u64)> {
        let holds = self.state.holds.iter();
        holds.map(|(&pin, (hold, sequence))| (LeaderCommand::ExpirePin { pin, sequence: *sequence }, hold.ttl_ms))
    }

    pub fn get_hold_sequence(&self, pin: PinId) -> Option<u64> {
        self.state.holds.get(&pin).map(|(_, sequence)| *sequence)
    }
}

impl ShardMachine {
    /// Returns false if no archived state can name the pack.
    pub(in crate::shard) fn retain_pack(&mut self, pack: PackId, uid: SessionUid, size_bytes: u64) -> bool {
        let (may_be_in_lost_backup, max_position) =
            (self.may_lost_backup_name_pack(pack), self.get_max_retained_position());
        let archive = &mut self.archive;
        let delete_position = archive.erasure.get_delete_position(uid);
        let is_archived = (archive.state.retention_ms > 0 || may_be_in_lost_backup)
            && delete_position.is_none_or(|position| position > archive.state.expired_position);
        let is_held = || {
            archive
                .state
                .holds
                .values()
                .any(|(hold, _)| hold.uid == uid || !Rule::HoldOneSession.applies_at(self.protocol_version))
        };
        if !(is_archived || is_held()) || has_defect(Defect::CleanupIgnoresArchive) {
            return false;
        }
        let position = delete_position.unwrap_or(max_position);
        archive.retained_packs.insert(pack, RetainedPack { uid, size_bytes, position });
        archive.retained_bytes += size_bytes;
        archive.changed_packs.insert(pack);
        true
    }

    pub(super) fn expire_archive(&mut self, now_ms: u64) {
        let state = &mut self.archive.state;
        while state.get_next_expiry_ms(self.protocol_version).is_some_and(|expiry_ms| expiry_ms <= now_ms) {
            state.spans.pop_front();
        }
        self.advance_expired_position();
    }

    pub(super) fn discard_history(&mut self, base_position: u64) {
        if self.archive.find_replacing_base().is_some_and(|(position, _)| position == base_position) {
            while self.archive.state.spans.pop_front_if(|span| span.base_position < base_position).is_some() {}
            self.advance_expired_position();
        }
    }

    /// The garbage list has the bulk objects that the discarded history kept.
    pub(super) fn finish_discard(&mut self, deleted_position: u64) {
        let deleted_position = deleted_position.min(self.archive.state.expired_position);
        if self.archive.extension.discard_position <= deleted_position && self.garbage.is_empty() {
            self.archive.extension.discard_position = 0;
        }
    }

    pub(super) fn advance_expired_position(&mut self) {
        let Some(needed_position) = self.archive.state.get_needed_position() else { return };
        let position = self.archive.iterate_attached_holds().map(|(_, hold)| hold.base_position);
        let position = position.fold(needed_position, u64::min);
        self.archive.state.expired_position = self.archive.state.expired_position.max(position);
        self.archive.erasure.unarchived_deletes.remove_expired(position);
        self.release_retained_packs(|pack| pack.position <= position);
    }

    /// Keeps the packs that the state of a detached hold may name.
    fn release_retained_packs(&mut self, is_released: impl Fn(&RetainedPack) -> bool) {
        let is_held = self.archive.build_held_pack_filter();
        for (id, pack) in
            self.archive.retained_packs.remove_matching(|id, pack| is_released(pack) && !is_held(*id, pack))
        {
            self.archive.retained_bytes -= pack.size_bytes;
            self.archive.changed_packs.insert(id);
            self.insert_garbage(id, pack.uid);
        }
    }

    pub(super) fn create_hold(&mut self, hold: RetentionLease) -> Result<PinId, Rejection> {
        let state = &mut self.archive.state;
        let is_purged = |purge: &Purge| purge.covers_incarnation(&hold.session, hold.uid);
        if hold.base_position < state.expired_position || state.purges.get(&hold.session).is_some_and(is_purged) {
            return Err(Rejection::PinExpired);
        }
        if state.holds.values().filter(|(other, _)| other.session == hold.session).count() >= MAX_HOLDS_PER_SESSION {
            return Err(Rejection::TooManySnapshots { limit: MAX_HOLDS_PER_SESSION as u32 });
        }
        if state.holds.len() >= MAX_HOLD_COUNT {
            return Err(Rejection::TooManyPins { limit: MAX_HOLD_COUNT as u32 });
        }
        let sequence = self.header.allocate_sequence();
        let pin = PinId::new(self.header.shard, sequence);
        state.holds.insert(pin, (hold, sequence));
        Ok(pin)
    }

    /// Returns the hold's `ttl_ms`, or `None` if `pin` is no hold.
    pub(in crate::shard) fn renew_hold(&mut self, pin: PinId) -> Option<u64> {
        let (hold, sequence) = self.archive.state.holds.get_mut(&pin)?;
        *sequence = self.header.allocate_sequence();
        Some(hold.ttl_ms)
    }

    pub(in crate::shard) fn remove_hold(&mut self, pin: PinId) {
        if self.archive.state.holds.remove(&pin).is_some() {
            self.archive.erasure.forget_hold(pin);
            self.advance_expired_position();
        }
    }

    pub(in crate::shard) fn list_holds(&self, id: &SessionId) -> impl Iterator<Item = PinStatus> {
        let holds = self.archive.state.holds.iter().filter(move |(_, (hold, _))| hold.session == *id);
        holds.map(|(&pin, (hold, _))| PinStatus {
            pin,
            lsn: hold.lsn,
            ttl_ms: hold.ttl_ms,
            hot_bytes: 0,
            bulk_bytes: 0,
            is_session_deleted: self.uids_by_id.get(&hold.session) != Some(&hold.uid),
            is_archived: true,
        })
    }

    pub(super) fn request_purge(&mut self, session: SessionId) -> Result<(), Rejection> {
        let mut tombstone = *self.tombstones.get(&session).ok_or(Rejection::NotFound)?;
        // A restore by release 0.2.0 can have left a tombstone above the uid of the live incarnation.
        if let Some(uid) = self.uids_by_id.get(&session).filter(|_| self.follows_rule(Rule::IgnoreOmissionTombstones)) {
            tombstone.0 = tombstone.0.min(uid.sequence());
        }
        let purge_count = self.archive.list_pending_purges().len();
        ensure_valid!(purge_count < MAX_PURGE_COUNT, "the shard already has {purge_count} pending purges");
        // A history that a forced recovery lost may have had later incarnations, which lie below the uids of this generation.
        let generation = get_generation(self.header.last_sequence);
        if self.follows_rule(Rule::TrackLostHistory) && get_generation(tombstone.0) < generation {
            match self.uids_by_id.get(&session).map(|uid| uid.sequence()) {
                None => tombstone.0 = self.header.allocate_sequence(),
                Some(sequence) if get_generation(sequence) == generation => tombstone.0 = sequence,
                Some(_) => {}
            }
        }
        let snapshots = self.list_pins(&session).pins.into_iter().filter(|status| status.is_session_deleted);
        snapshots.for_each(|status| self.remove_pin(status.pin));
        let state = &mut self.archive.state;
        state.purges.insert(session.clone(), Purge { session, tombstone, position: state.end_position });
        Ok(())
    }

    pub(super) fn finish_purge(&mut self, purge: &Purge, uids: &[SessionUid]) {
        let is_pending = self.archive.state.purges.get(&purge.session) == Some(purge);
        // A forced recovery may have undone the delete, in which case this generation's backup names the packs of `uids`.
        let may_be_undone = get_position_generation(purge.position) < get_generation(self.header.last_sequence)
            && self.tombstones.get(&purge.session) != Some(&purge.tombstone);
        if self.follows_rule(Rule::TrackLostHistory) && may_be_undone && !is_pending {
            return;
        }
        let uids: BTreeSet<_> = uids.iter().copied().chain(self.archive.erasure.list_deleted_uids(purge)).collect();
        self.release_retained_packs(|pack| uids.contains(&pack.uid));
        if is_pending {
            self.archive.state.purges.remove(&purge.session);
            self.keep_purge_until_deletion(purge, uids);
        }
    }
}
