//! The state with which a shard lets deleted data go in time: whose its dead packs are, which purges wait for their
//! deletion, which holds no longer keep the history, and which deletes the bucket lacks. It stays empty below protocol
//! version 4.

use std::collections::{BTreeMap, BTreeSet};

use quirelog_format::{PackId, PinId, SessionId, SessionUid, get_generation};
use quirelog_protocol::shard::{Purge, RetentionLease, RetentionStatus, UnarchivedDelete, get_retention_cutoff_ms};
use serde::{Deserialize, Serialize};

use super::unarchived_deletes::UnarchivedDeletes;
use super::{Archive, RetainedPack};
use crate::shard::ShardMachine;
use crate::shard::hashed_map::{HashedMap, hash_value};
use crate::shard::replay::Rule;
use crate::shard::session::SessionRecord;

/// The deleted sessions that are added between two scans for those without objects.
const PRUNE_INTERVAL_COUNT: usize = 256;

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureState {
    /// Each deleted session that may still have a bulk object, with a position after which no event names its packs.
    deleted_sessions: HashedMap<SessionUid, (SessionId, u64)>,
    added_count: usize,
    /// The purges whose incarnations still have objects on the garbage list.
    finished_purges: BTreeMap<SessionId, (Purge, BTreeSet<SessionUid>)>,
    /// With the sequence number of the last pack that the held state can name.
    detached_holds: BTreeMap<PinId, u64>,
    shortened_position: u64,
    pub(super) unarchived_deletes: UnarchivedDeletes,
}

impl ErasureState {
    pub(super) fn compute_hash(&mut self) -> u64 {
        let Self {
            deleted_sessions,
            added_count,
            finished_purges,
            detached_holds,
            shortened_position,
            unarchived_deletes,
        } = self;
        hash_value(&(
            deleted_sessions.compute_hash(),
            added_count,
            finished_purges,
            detached_holds,
            shortened_position,
            unarchived_deletes,
        ))
    }

    pub(super) fn get_delete_position(&self, uid: SessionUid) -> Option<u64> {
        self.deleted_sessions.get(&uid).map(|(_, position)| *position)
    }

    pub(super) fn list_deleted_uids(&self, purge: &Purge) -> impl Iterator<Item = SessionUid> {
        let sessions = self.deleted_sessions.iter();
        sessions.filter(|(uid, (id, _))| purge.covers_incarnation(id, **uid)).map(|(uid, _)| *uid)
    }

    pub(super) fn forget_deleted_session(&mut self, uid: SessionUid) {
        self.deleted_sessions.remove(&uid);
    }

    pub(super) fn forget_hold(&mut self, pin: PinId) {
        self.detached_holds.remove(&pin);
    }
}

impl Archive {
    /// The holds whose states are read from the segments.
    pub(super) fn iterate_attached_holds(&self) -> impl Iterator<Item = (PinId, &RetentionLease)> {
        let holds = self.state.holds.iter().filter(|(pin, _)| !self.erasure.detached_holds.contains_key(pin));
        holds.map(|(pin, (hold, _))| (*pin, hold))
    }

    /// The result tells whether the state of a detached hold may name a pack: one of its session that was allocated
    /// before it was detached, and died after its base.
    pub(super) fn build_held_pack_filter(&self) -> impl Fn(PackId, &RetainedPack) -> bool + use<> {
        let mut limits = BTreeMap::<SessionUid, Vec<(u64, u64)>>::new();
        for (pin, last_sequence) in &self.erasure.detached_holds {
            let (hold, _) = &self.state.holds[pin];
            limits.entry(hold.uid).or_default().push((*last_sequence, hold.base_position));
        }
        move |id, pack| {
            let mut limits = limits.get(&pack.uid).into_iter().flatten();
            limits
                .any(|&(last_sequence, base_position)| id.sequence() <= last_sequence && pack.position > base_position)
        }
    }

    pub(super) fn list_pending_purges(&self) -> Vec<Purge> {
        let finished_purges = self.erasure.finished_purges.values().map(|(purge, _)| purge);
        let finished_purges = finished_purges.filter(|purge| !self.state.purges.contains_key(&purge.session));
        self.state.purges.values().chain(finished_purges).cloned().collect()
    }

    pub(super) fn get_retention_status(&self, expired_uids: Vec<SessionUid>, protocol_version: u32) -> RetentionStatus {
        RetentionStatus {
            needed_position: self.state.get_needed_position().unwrap_or_default(),
            attached_holds: self.iterate_attached_holds().map(|(pin, hold)| (pin, hold.clone())).collect(),
            detached_pins: self.erasure.detached_holds.keys().copied().collect(),
            shortened_position: self.erasure.shortened_position,
            purged_uids: self.state.purges.values().flat_map(|purge| self.erasure.list_deleted_uids(purge)).collect(),
            unarchived_deletes: self.erasure.unarchived_deletes.list_dropped(),
            expired_uids,
            retained_bases: self.state.list_retained_bases(protocol_version),
            may_have_lost_backup: self.state.may_have_lost_backup(),
            replacing_base: self.find_replacing_base(),
        }
    }
}

impl ShardMachine {
    /// See `RetentionStatus::expired_uids`.
    pub(super) fn list_expired_uids(&self) -> Vec<SessionUid> {
        // A restore copies a session's packs before the shard knows them.
        if self.is_restoring() {
            return Vec::new();
        }
        let Archive { erasure, retained_packs, state, .. } = &self.archive;
        let generation = get_generation(self.header.last_sequence);
        let mut uids: BTreeSet<_> = (erasure.deleted_sessions.iter())
            .filter(|(uid, (_, position))| {
                get_generation(uid.sequence()) < generation && *position <= state.expired_position
            })
            // A session that is closed without a commit has no tombstone, and the lost history may have its first steps.
            .filter(|(uid, (id, _))| self.tombstones.get(id).is_some_and(|tombstone| uid.sequence() < tombstone.0))
            .map(|(uid, _)| *uid)
            .filter(|uid| !self.sessions.contains_key(uid))
            .collect();
        if !uids.is_empty() {
            // A pack stays on the garbage list while a replica that lags may name it.
            let pack_uids = retained_packs.values().map(|pack| &pack.uid).chain(self.garbage.values());
            for uid in pack_uids.chain(state.holds.values().map(|(hold, _)| &hold.uid)) {
                uids.remove(uid);
            }
        }
        uids.into_iter().collect()
    }

    /// Call it before the retention changes to `retention_ms` at `time_ms`.
    pub(super) fn note_retention(&mut self, retention_ms: u64, time_ms: u64) {
        if !self.follows_rule(Rule::RecordErasure) {
            return;
        }
        let Archive { erasure, state, .. } = &mut self.archive;
        if (1..state.retention_ms).contains(&retention_ms) {
            erasure.shortened_position = state.end_position;
        }
        let latest_ms = state.spans.back().map_or(0, |span| span.last.time_ms.min(time_ms));
        let cutoff_ms = get_retention_cutoff_ms(latest_ms, state.retention_ms);
        // A longer retention moves the cutoff back, but does not undo the purges of the oldest period.
        if retention_ms > state.retention_ms
            && let Some(span) = state.spans.front_mut().filter(|span| span.base_position < erasure.shortened_position)
        {
            span.first_ms = span.first_ms.max(cutoff_ms.min(span.last.time_ms));
        }
    }

    pub(super) fn detach_hold(&mut self, pin: PinId) {
        if self.archive.state.holds.contains_key(&pin) {
            self.archive.erasure.detached_holds.entry(pin).or_insert(self.header.last_pack_sequence);
            self.advance_expired_position();
        }
    }

    /// Call it before the session `uid` and its predecessor's tombstone are removed.
    pub(in crate::shard) fn note_repeated_delete(&mut self, uid: SessionUid) {
        let (session, Archive { erasure, state, .. }) = (&self.sessions[&uid], &mut self.archive);
        if Rule::RecordErasure.applies_at(self.protocol_version)
            && state.retention_ms > 0
            && self.tombstones.contains_key(&session.id)
        {
            let delete = UnarchivedDelete { last_uid: uid, max_lsn: session.state.lsn };
            let is_queued = state.recording.is_some();
            erasure.unarchived_deletes.insert_delete(session.id.clone(), delete, state.end_position, is_queued);
        }
    }

    /// Call it before packs of `session` die.
    pub(in crate::shard) fn note_deleted_session(&mut self, session: &SessionRecord) {
        let position = self.get_max_retained_position();
        let Archive { erasure, retained_packs, .. } = &mut self.archive;
        if !Rule::RecordErasure.applies_at(self.protocol_version)
            || !session.is_deleted
            || erasure.deleted_sessions.contains_key(&session.uid)
        {
            return;
        }
        erasure.added_count = (erasure.added_count + 1) % PRUNE_INTERVAL_COUNT;
        if erasure.added_count == 0 {
            let uids: BTreeSet<_> =
                retained_packs.values().map(|pack| &pack.uid).chain(self.garbage.values()).collect();
            // A session from before a forced recovery may have objects that only the lost history knew.
            let is_recovered =
                |uid: &SessionUid| get_generation(uid.sequence()) < get_generation(self.header.last_sequence);
            erasure.deleted_sessions.remove_matching(|uid, _| {
                !(uids.contains(uid) || self.sessions.contains_key(uid) || is_recovered(uid))
            });
        }
        erasure.deleted_sessions.insert(session.uid, (session.id.clone(), position));
    }

    pub(super) fn keep_purge_until_deletion(&mut self, purge: &Purge, mut uids: BTreeSet<SessionUid>) {
        if self.follows_rule(Rule::RecordErasure) {
            // A forced recovery from a member that lacks the purge undoes it. The leader withholds garbage until every
            // member has synced it, so this entry, which has no object, keeps the purge pending until then.
            let uid = SessionUid::new(self.header.shard, self.header.allocate_sequence());
            let pack = self.header.allocate_pack_id();
            self.insert_garbage(pack, uid);
            uids.insert(uid);
            let finished = (Purge { position: Purge::FINISHED_POSITION, ..purge.clone() }, BTreeSet::new());
            self.archive.erasure.finished_purges.entry(purge.session.clone()).or_insert(finished).1.extend(uids);
        }
    }

    pub(in crate::shard) fn forget_finished_purges(&mut self) {
        let purges = &mut self.archive.erasure.finished_purges;
        if !purges.is_empty() {
            let garbage_uids: BTreeSet<_> = self.garbage.values().copied().collect();
            purges.retain(|_, (_, uids)| !uids.is_disjoint(&garbage_uids));
        }
    }
}
