//! Turns the shard's changes into events, and decides when a session gets an image and when a base starts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use quirelog_format::{CommitRecord, Lsn, PinId, SessionId, SessionUid, get_generation};
use quirelog_protocol::shard::{
    ArchiveEvent, Catalog, CatalogSession, Cut, CutMark, DeleteRecord, Rejection, ReleasedCatalog, ShardSequence,
    get_first_position,
};

use super::backpressure::LEGACY_MAX_QUEUE_BYTES;
use super::idle_images::ImageUpload;
use super::{Archive, Base, IMAGE_PIN_TTL_MS, ImagePin, Recording};
use crate::shard::budget::take_percent;
use crate::shard::replay::Rule;
use crate::shard::{ShardMachine, ensure_valid};

/// At protocol version 3 the bytes of pins count against steps. So above this use of the share, which is below that at
/// which steps are refused, a pin that has outlived this many cuts ends the recording.
const PRESSURE_PERCENT: u64 = 70;
const MAX_PIN_AGE_MARK_COUNT: u64 = 15;

/// A session gets an image once a restore would add this multiple of its hot bytes to its tail, within the two bounds.
/// The upper one keeps a restored tail within one frame.
const IMAGE_FACTOR: u64 = 2;
const MIN_IMAGE_INTERVAL_BYTES: u64 = 256 << 10;
const MAX_IMAGE_INTERVAL_BYTES: u64 = 12 << 20;
/// Small records can change many pages, and a session takes no step while its tail has too many. Records that change
/// this many bytes of pages count as the upper bound.
const MAX_IMAGE_INTERVAL_PAGE_BYTES: u64 = 64 << 20;

/// A base starts once the events since the last one reach this multiple of the hot bytes, which bounds what a restore
/// reads. The other two bound the indexes that a lookup reads, and how long a deleted session outlives the retention.
const BASE_FACTOR: u64 = 2;
const MIN_BASE_INTERVAL_BYTES: u64 = 64 << 20;
/// A session counts with at least about this many hot bytes, so that the catalogs stay a small part of the events.
const BYTES_PER_LISTED_SESSION: u64 = 1 << 10;
const MAX_BASE_INTERVAL_SEGMENT_COUNT: u64 = 4096;
const MIN_BASES_PER_RETENTION: u64 = 4;
/// The images that one acknowledgement adds to a base: as many bytes as it acknowledges, within these bounds, and the
/// upper one while the backup has no complete base that it keeps.
const MIN_CAPTURE_BYTES: u64 = 2 << 20;
const MAX_CAPTURE_BYTES: u64 = 16 << 20;
const MAX_CAPTURE_COUNT: usize = 512;
/// A base's copy of the deleted keys takes at most one part in this many of the queue's room, so that it cannot keep a
/// recording from starting, and fits in the base's first segment.
const DELETED_KEYS_CAPACITY_DIVISOR: u64 = 4;

impl Archive {
    fn push_event(&mut self, event: &ArchiveEvent) {
        if self.state.recording.is_some() {
            self.state.end_position += self.queue.push_event(self.state.end_position, event);
        }
    }

    /// A forced recovery may have lost the mark.
    pub(super) fn confirm_cut(&mut self, confirmation: Cut) {
        if confirmation.number <= self.state.marked.number {
            self.push_event(&ArchiveEvent::CutConfirmation(confirmation));
        }
    }

    pub fn record_commit(&mut self, session: &SessionId, record: CommitRecord) -> CommitRecord {
        if record.state.lsn == Lsn(1) {
            self.push_event(&ArchiveEvent::Create { session: session.clone(), uid: record.uid });
        }
        let event = ArchiveEvent::Record(record);
        self.push_event(&event);
        let ArchiveEvent::Record(record) = event else { unreachable!("the event is built above") };
        record
    }

    pub fn record_deleted_keys(&mut self, index: u64, record: DeleteRecord) {
        self.push_event(&ArchiveEvent::DeletedKeys { index, record });
    }

    pub fn record_delete(&mut self, session: &SessionId, uid: SessionUid, tombstone: Option<ShardSequence>) {
        self.push_event(&ArchiveEvent::Delete { session: session.clone(), uid, tombstone });
        self.state.recording.iter_mut().for_each(|recording| recording.forget_session(uid));
    }
}

impl Recording {
    /// Call it after an event that makes the session's earlier events unnecessary.
    fn forget_session(&mut self, uid: SessionUid) {
        self.checkpointed_bytes.remove(&uid);
        self.base.pending_uids.remove(&uid);
        self.note_completion();
    }

    fn note_completion(&mut self) {
        if self.base.pending_uids.is_empty() {
            self.complete_base_position = Some(self.base.position);
        }
    }
}

impl ShardMachine {
    pub fn configure_archive(&mut self, retention_ms: u64, time_ms: u64) {
        let state = &mut self.archive.state;
        let was_enabled = std::mem::replace(&mut state.retention_ms, retention_ms) > 0;
        if retention_ms == 0 {
            state.spans.clear();
            self.stop_recording();
            self.retire_all_idle_images();
            if self.follows_rule(Rule::TrackLostHistory) {
                // A history that a forced recovery lost may have segments above `end_position`.
                let first_position = get_first_position(get_generation(self.header.last_sequence));
                let state = &mut self.archive.state;
                state.end_position = state.end_position.max(first_position - 1);
                state.start_position = state.end_position;
            }
            self.advance_expired_position();
        } else if !was_enabled {
            state.enabled_at_ms = time_ms;
            self.start_recording(time_ms);
        }
    }

    pub(super) fn start_recording(&mut self, time_ms: u64) {
        let state = &self.archive.state;
        if state.retention_ms == 0 || state.recording.is_some() || state.restore_stage.is_incomplete() {
            return;
        }
        let (follows_survivor, pins) = (self.has_only_surviving_events(), self.list_surviving_pins().collect());
        let state = &mut self.archive.state;
        if !follows_survivor {
            // The unused position keeps a reader from taking the new events for the continuation of the old.
            let first_position = get_first_position(get_generation(self.header.last_sequence));
            state.end_position = (state.end_position + 1).max(first_position);
            state.start_position = state.end_position;
        }
        state.recording = Some(Recording { pins, ..Recording::default() });
        self.start_base(time_ms);
    }

    /// Drops the queue. The next cut starts a new recording.
    pub(in crate::shard) fn stop_recording(&mut self) {
        self.drop_queue(&BTreeSet::new());
    }

    pub(super) fn drop_queue(&mut self, kept_pins: &BTreeSet<PinId>) {
        let (follows_survivor, pins) = (self.has_only_surviving_events(), self.list_queued_pins());
        let state = &mut self.archive.state;
        if state.recording.take().is_none() && !follows_survivor {
            return;
        }
        // The next recording still starts at the generation's first position.
        state.end_position -= u64::from(follows_survivor);
        state.start_position = state.end_position;
        self.archive.queue.trim(u64::MAX);
        self.archive.erasure.unarchived_deletes.drop_queued();
        self.abort_image_uploads(u64::MAX);
        self.remove_image_pins(pins.into_iter().filter(|pin| !kept_pins.contains(pin)));
    }

    /// An update of a session visits all of its pins, so each session gets only one.
    fn remove_image_pins(&mut self, pins: impl Iterator<Item = PinId>) {
        if !self.follows_rule(Rule::UncountedImages) {
            return pins.for_each(|pin| self.remove_pin(pin));
        }
        let mut pins_by_uid = BTreeMap::<SessionUid, Vec<PinId>>::new();
        for pin in pins {
            if let Some(uid) = self.uids_by_pin.remove(&pin) {
                pins_by_uid.entry(uid).or_default().push(pin);
            }
        }
        for (uid, pins) in pins_by_uid {
            self.update_session(uid, |_, session| pins.iter().for_each(|pin| drop(session.pins.remove(pin))));
        }
    }

    /// Call it after every command.
    pub(in crate::shard) fn limit_event_queue(&mut self) {
        if self.get_queue_capacity_bytes().is_none() {
            self.stop_recording();
        }
    }

    fn start_base(&mut self, time_ms: u64) {
        let Catalog { time_ms, shard_count, sessions, tombstones } = self.build_catalog(time_ms);
        let state = &mut self.archive.state;
        let Some(recording) = &mut state.recording else { return };
        let copied_sessions = sessions.iter().filter(|session| session.image.is_none());
        let pending_uids = copied_sessions.map(|session| (session.uid, ())).collect();
        recording.base = Base { position: state.end_position, time_ms, segment_count: 0, pending_uids };
        recording.note_completion();
        self.archive.push_event(&if self.follows_rule(Rule::ReuseIdleImages) {
            ArchiveEvent::Base(Catalog { time_ms, shard_count, sessions, tombstones })
        } else {
            let sessions = sessions.into_iter().map(|session| (session.id, session.uid, session.lsn)).collect();
            ArchiveEvent::ReleasedBase(ReleasedCatalog { time_ms, shard_count, sessions, tombstones })
        });
        // There are no such records from protocol version 5.
        let max_bytes =
            self.get_queue_capacity_bytes().unwrap_or(0).min(LEGACY_MAX_QUEUE_BYTES) / DELETED_KEYS_CAPACITY_DIVISOR;
        for (index, record) in self.deleted_keys.copy_records(max_bytes as usize) {
            self.archive.record_deleted_keys(index, record);
        }
    }

    fn build_catalog(&mut self, time_ms: u64) -> Catalog {
        let sessions =
            self.uids_by_id.values().map(|uid| self.sessions.load(uid)).filter(|session| session.is_visible());
        let sessions = sessions.map(|session| (session.id.clone(), session.state.lsn, session.get_image_version()));
        let (sessions, reuses_images) = (sessions.collect::<Vec<_>>(), self.follows_rule(Rule::ReuseIdleImages));
        let sessions = sessions.into_iter().map(|(id, lsn, version)| {
            let image = reuses_images.then(|| self.reuse_idle_image(version)).flatten();
            CatalogSession { id, uid: version.uid, lsn, image }
        });
        Catalog {
            time_ms,
            sessions: sessions.collect(),
            shard_count: self.header.budget.settings.shard_count,
            tombstones: self.tombstones.iter().map(|(id, sequence)| (id.clone(), *sequence)).collect(),
        }
    }

    pub(super) fn mark_cut(&mut self, cut: Cut) -> Result<(), Rejection> {
        let state = &mut self.archive.state;
        ensure_valid!(cut.number <= state.announced.number, "cut {} was not announced", cut.number);
        if cut.number <= state.marked.number {
            return Ok(());
        }
        let previous_number = std::mem::replace(&mut state.marked, cut).number;
        state.mark_count += 1;
        if state.enabled_at_ms == 0 {
            state.enabled_at_ms = cut.time_ms;
        }
        let oldest_pin = state.recording.as_ref().and_then(|recording| recording.pins.front());
        if oldest_pin.is_some_and(|pin| state.mark_count - pin.mark_count > MAX_PIN_AGE_MARK_COUNT)
            && !self.are_backup_bytes_exempt()
            && self.index.hot_bytes > take_percent(self.header.budget.get_share_bytes(), PRESSURE_PERCENT)
        {
            self.stop_recording();
        }
        self.start_recording(cut.time_ms);
        let base_position =
            self.archive.state.recording.as_ref().and_then(|recording| recording.complete_base_position);
        let last_sequence = ShardSequence(self.header.last_sequence);
        let create_event =
            if self.follows_rule(Rule::ConfirmCuts) { ArchiveEvent::UnconfirmedCut } else { ArchiveEvent::Cut };
        self.archive.push_event(&create_event(CutMark { cut, previous_number, base_position, last_sequence }));
        Ok(())
    }

    /// Call it after a manifest edit that dropped `dropped_bytes` of the tail, which changed up to `page_count` pages. No
    /// record describes a staged commit.
    pub(in crate::shard) fn record_edit(
        &mut self,
        uid: SessionUid,
        needs_image: bool,
        mut dropped_bytes: u64,
        page_count: u64,
    ) {
        let state = &self.sessions[&uid].state;
        if self.follows_rule(Rule::ImageIntervalByPages) && state.size_bytes() > MAX_IMAGE_INTERVAL_PAGE_BYTES {
            let page_bytes = (page_count * u64::from(state.page_size)).min(MAX_IMAGE_INTERVAL_PAGE_BYTES);
            dropped_bytes = dropped_bytes.max(page_bytes * MAX_IMAGE_INTERVAL_BYTES / MAX_IMAGE_INTERVAL_PAGE_BYTES);
        }
        let Some(recording) = &mut self.archive.state.recording else { return };
        let checkpointed_bytes = recording.checkpointed_bytes.get(&uid).copied().unwrap_or_default();
        recording.checkpointed_bytes.insert(uid, checkpointed_bytes + dropped_bytes);
        // While the bucket is down, frequent images would use up the session's pins.
        let has_queued_image = self.sessions[&uid].pins.values().any(|pin| pin.is_image());
        let interval_bytes = match has_queued_image && self.follows_rule(Rule::QueueUsesFreeBudget) {
            true => MAX_IMAGE_INTERVAL_BYTES,
            false => {
                (IMAGE_FACTOR * self.get_image_bytes(uid)).clamp(MIN_IMAGE_INTERVAL_BYTES, MAX_IMAGE_INTERVAL_BYTES)
            }
        };
        let recording = self.archive.state.recording.as_ref();
        if needs_image || recording.is_some_and(|recording| recording.checkpointed_bytes[&uid] >= interval_bytes) {
            self.capture_image(uid);
        }
    }

    fn get_image_bytes(&self, uid: SessionUid) -> u64 {
        let session = &self.sessions[&uid];
        session.bytes.tail + session.manifest.packs.iter().map(|info| info.hot_size_bytes()).sum::<u64>()
    }

    fn capture_image(&mut self, uid: SessionUid) {
        let session = &self.sessions[&uid];
        if !self.has_room_for_image(session) {
            return self.stop_recording();
        }
        let (session, pin) = (session.id.clone(), self.pin_image(uid));
        self.archive.state.recording.iter_mut().for_each(|recording| recording.forget_session(uid));
        self.archive.push_event(&ArchiveEvent::Image { session, uid, pin });
    }

    /// The pin lasts until the next event is acknowledged.
    fn pin_image(&mut self, uid: SessionUid) -> PinId {
        let pin = self.insert_pin(uid, IMAGE_PIN_TTL_MS);
        let state = &mut self.archive.state;
        let recording = state.recording.as_mut().expect("the callers capture only while recording");
        recording.pins.push_back(ImagePin { pin, position: state.end_position, mark_count: state.mark_count });
        pin
    }

    /// Requests objects for about `remaining_bytes` of the sessions that have not changed since the newest base started.
    fn capture_idle_images(&mut self, mut remaining_bytes: u64) {
        while remaining_bytes > 0
            && self.archive.extension.image_uploads.len() < MAX_CAPTURE_COUNT
            && let Some(version) = self.archive.idle_images.pop_candidate()
        {
            let uid = version.uid;
            if self.sessions[&uid].get_image_version() == version {
                remaining_bytes = remaining_bytes.saturating_sub(self.get_image_bytes(uid));
                let (pin, pack) = (self.pin_image(uid), self.header.allocate_pack_id());
                let position = self.archive.state.end_position;
                self.archive.extension.image_uploads.insert(pack, ImageUpload { version, position });
                self.archive.push_event(&ArchiveEvent::IdleImage { uid, pin, pack });
            }
        }
    }

    /// An acknowledgement of other positions than the first is a copy, or comes from an archiver that was replaced.
    pub(super) fn acknowledge_events(&mut self, positions: Range<u64>, marks: &[CutMark]) -> Result<(), Rejection> {
        let state = &mut self.archive.state;
        let is_current = positions.start == state.start_position;
        let Some(recording) = state.recording.as_mut().filter(|_| is_current) else { return Ok(()) };
        ensure_valid!(
            !positions.is_empty() && positions.end <= state.end_position,
            "positions {positions:?} are not in the queue, which ends at {}",
            state.end_position
        );
        state.start_position = positions.end;
        recording.base.segment_count += 1;
        let pins: Vec<_> =
            std::iter::from_fn(|| recording.pins.pop_front_if(|pin| pin.position < positions.end)).collect();
        marks.iter().for_each(|mark| state.extend_spans(mark));
        self.archive.queue.trim(positions.end);
        self.archive.erasure.unarchived_deletes.remove_archived(positions.end);
        self.abort_image_uploads(positions.end);
        self.remove_image_pins(pins.into_iter().map(|image| image.pin));
        self.advance_base(positions.end - positions.start);
        Ok(())
    }

    /// Only an acknowledgement adds to a base, so an absent archiver leaves few pins.
    fn advance_base(&mut self, acknowledged_bytes: u64) {
        let state = &self.archive.state;
        let Some(Recording { base, complete_base_position, pins, .. }) = &state.recording else { return };
        let discard_position = self.archive.extension.discard_position;
        if base.pending_uids.is_empty() {
            let listed_count = if self.follows_rule(Rule::ReuseIdleImages) { self.index.session_count } else { 0 };
            let hot_bytes = self.index.hot_bytes + listed_count * BYTES_PER_LISTED_SESSION;
            let interval_bytes = (BASE_FACTOR * hot_bytes).max(MIN_BASE_INTERVAL_BYTES);
            let age_ms = state.marked.time_ms.saturating_sub(base.time_ms.max(state.enabled_at_ms));
            let is_due = state.end_position - base.position >= interval_bytes
                || base.position < discard_position
                || base.segment_count >= MAX_BASE_INTERVAL_SEGMENT_COUNT
                || age_ms >= state.retention_ms / MIN_BASES_PER_RETENTION;
            // The complete base must have a cut in the bucket first, or frequent bases would leave none.
            let has_cut = state.spans.back().is_some_and(|span| span.base_position == base.position);
            // A pack that a queued image pins dies with its upload, and is retained as long as any base from before that.
            if is_due && has_cut && state.start_position >= discard_position {
                let time_ms = state.marked.time_ms;
                // A discard does not wait for the images, which only later bases gain from.
                if base.position >= discard_position {
                    self.capture_idle_images(acknowledged_bytes.clamp(MIN_CAPTURE_BYTES, MAX_CAPTURE_BYTES));
                }
                if self.archive.extension.image_uploads.is_empty() {
                    self.start_base(time_ms);
                }
            }
            return;
        }
        if pins.len() >= MAX_CAPTURE_COUNT {
            return;
        }
        let target_bytes = if complete_base_position.is_some_and(|position| position >= discard_position) {
            acknowledged_bytes
        } else {
            MAX_CAPTURE_BYTES
        };
        let mut remaining_bytes = target_bytes.clamp(MIN_CAPTURE_BYTES, MAX_CAPTURE_BYTES);
        for _ in 0..MAX_CAPTURE_COUNT {
            let recording = self.archive.state.recording.as_ref().filter(|_| remaining_bytes > 0);
            let Some(&uid) = recording.and_then(|recording| recording.base.pending_uids.keys().next()) else { return };
            remaining_bytes = remaining_bytes.saturating_sub(self.get_image_bytes(uid));
            self.capture_image(uid);
        }
    }
}
