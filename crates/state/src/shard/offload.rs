//! Offloading: an idle session's packs all become cold, so that the shard holds only its record.
//!
//! The coldest session is the one whose last commit is oldest. Sequence numbers give that order, so all replicas agree on
//! it and a step pays nothing for it. journal/idle-tiering.md has the alternatives.

use std::collections::BTreeSet;

use quirelog_faults::{Defect, has_defect};
use quirelog_format::{Manifest, SessionUid, SlotId, Tier};
use quirelog_protocol::control::ServerId;
use quirelog_protocol::shard::{
    ColdestSessions, Edit, EditKind, OFFLOAD_USE_PERCENT, OpenSession, Rejection, WakingSession,
};
use xxhash_rust::xxh3::xxh3_64;

use super::budget::take_percent;
use super::edit::split_new_pack;
use super::replay::Rule;
use super::session::SessionRecord;
use super::{ShardMachine, ensure_valid};

/// A woken session with fewer hot bytes frees little for the rewrite of its object.
const MIN_WORTHWHILE_BYTES: u64 = 16 << 10;

/// A session's position in the order of offloads. No commit changes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct OffloadRank {
    /// Such sessions have a queue of their own. After a month end there are so many that the others would wait too long.
    frees_little: bool,
    /// That of the last write, or the current epoch.
    sequence: u64,
    owner: Option<ServerId>,
    /// 0 while there is an `owner`.
    hot_bytes: u64,
}

pub type OffloadKey = (OffloadRank, SessionUid, SlotId);

impl SessionRecord {
    /// What an offload would free, once the epoch has ended and the backup has its image.
    pub fn get_offloadable_bytes(&self) -> u64 {
        self.get_unpromoted_bytes() + self.bytes.warm_set + self.bytes.indexes
    }

    /// `None` if an offload would free nothing. An epoch may be that of a crashed process, and only an offload ends it.
    pub fn get_offload_rank(&self) -> Option<OffloadRank> {
        if !self.is_visible() || self.bytes.pinned.by_clients > 0 {
            return None;
        }
        if let Some(owner) = self.owner {
            return Some(OffloadRank { sequence: self.epoch.0, owner: Some(owner.server), ..OffloadRank::default() });
        }
        let hot_bytes = self.get_offloadable_bytes();
        let frees_little = self.bytes.has_cold_packs && hot_bytes < MIN_WORTHWHILE_BYTES;
        (hot_bytes > 0).then_some(OffloadRank {
            frees_little,
            sequence: self.last_write_sequence,
            owner: None,
            hot_bytes,
        })
    }
}

/// Returns the hot bytes that the change adds.
pub(super) fn validate_tier_change(manifest: &Manifest, edit: &Edit) -> Result<u64, Rejection> {
    match &edit.kind {
        EditKind::Offload(_) => {
            let mut kept_packs = manifest.packs.iter().filter(|info| !edit.remove.contains(&info.id));
            ensure_valid!(
                kept_packs.all(|info| info.tier.has_object())
                    && edit.add.iter().all(|pack| split_new_pack(pack).0.tier == Tier::Cold),
                "an offload must remove every hot pack and add only cold packs"
            );
            Ok(0)
        }
        EditKind::RestoreIndex { pack, index } => {
            ensure_valid!(edit.add.is_empty() && edit.remove.is_empty(), "RestoreIndex must not add or remove packs");
            let Some(info) = manifest.packs.iter().find(|info| info.id == *pack) else { return Ok(0) };
            ensure_valid!(
                index.len() == info.index_size_bytes as usize && xxh3_64(index) == info.index_hash,
                "the index does not match the size and hash of pack {pack}"
            );
            Ok(index.len() as u64)
        }
        EditKind::Checkpoint(_) | EditKind::Merge | EditKind::Commit { .. } => Ok(0),
    }
}

impl ShardMachine {
    /// Call it before the session's epoch ends.
    pub(super) fn record_last_write(&self, session: &mut SessionRecord) {
        if session.owner.is_some_and(|owner| owner.base_lsn < session.state.lsn)
            && self.follows_rule(Rule::RecordColdness)
        {
            session.last_write_sequence = self.header.last_sequence;
        }
    }

    pub(super) fn change_tiers(&mut self, session: &mut SessionRecord, kind: &EditKind) {
        let mut infos = session.manifest.packs.iter_mut();
        match kind {
            EditKind::Offload(_) => {
                infos.filter(|info| info.tier == Tier::Bulk).for_each(|info| info.tier = Tier::Cold)
            }
            EditKind::RestoreIndex { pack, index } => {
                let Some(info) = infos.find(|info| info.id == *pack && info.tier == Tier::Cold) else { return };
                info.tier = Tier::Bulk;
                session.packs.entry(*pack).and_modify(|pack| _ = pack.blob_size_bytes.take_if(|bytes| *bytes == 0));
                self.store_blob(session, *pack, index.clone());
            }
            EditKind::Checkpoint(_) | EditKind::Merge | EditKind::Commit { .. } => {}
        }
    }

    /// Frees the indexes of cold packs. A view of the current epoch, or a pin, may still read them as those of bulk packs.
    pub(super) fn drop_cold_indexes(&mut self, session: &mut SessionRecord) {
        let is_in_use = session.owner.is_some() && !has_defect(Defect::OffloadDropsIndexInUse);
        if is_in_use || !session.manifest.has_cold_packs() {
            return;
        }
        let pins = session.pins.values().filter(|_| !has_defect(Defect::OffloadDropsPinnedIndex));
        let pinned_packs = pins.flat_map(|pin| &pin.manifest.packs).filter(|info| info.tier == Tier::Bulk);
        let pinned_ids: BTreeSet<_> = pinned_packs.map(|info| info.id).collect();
        for info in &session.manifest.packs {
            if info.tier == Tier::Cold
                && !pinned_ids.contains(&info.id)
                && let Some(pack) = session.packs.get_mut(&info.id)
            {
                self.delete_blob(info.id, pack);
                pack.blob_size_bytes = Some(0);
            }
        }
    }

    /// Every server gets its part of the same selection: the coldest closed sessions that together free the excess.
    pub(super) fn list_coldest(&self, server: ServerId, slots: &[SlotId], limit: usize) -> ColdestSessions {
        let (used_bytes, share_bytes) = (self.get_charged_bytes(), self.header.budget.get_share_bytes());
        let mut excess_bytes = used_bytes.saturating_sub(take_percent(share_bytes, OFFLOAD_USE_PERCENT));
        let use_percent = used_bytes.saturating_mul(100) / share_bytes.max(1);
        let mut coldest = ColdestSessions { use_percent, ..ColdestSessions::default() };
        if excess_bytes == 0 || self.is_restoring() {
            return coldest;
        }
        let slots: BTreeSet<_> = slots.iter().collect();
        let (mut open_uids, mut total_open_count) = (Vec::new(), 0);
        for (rank, uid, slot) in self.iterate_offload_order() {
            if excess_bytes == 0 || coldest.closed.len() == limit {
                return coldest;
            }
            excess_bytes = excess_bytes.saturating_sub(rank.hot_bytes);
            total_open_count += u64::from(rank.owner.is_some());
            if slots.contains(slot) && rank.owner == Some(server) {
                open_uids.push(uid);
            } else if slots.contains(slot) {
                coldest.closed.push(self.sessions[uid].id.clone());
            }
        }
        coldest.server_share_bytes = share_bytes / total_open_count.max(1) * open_uids.len() as u64;
        let open_sessions = open_uids.into_iter().map(|uid| &self.sessions[uid]);
        coldest.open = open_sessions
            .filter(|session| excess_bytes > 0 && session.get_offloadable_bytes() > 0)
            .map(|session| OpenSession {
                id: session.id.clone(),
                lsn: session.state.lsn,
                offloadable_bytes: session.get_offloadable_bytes(),
            })
            .collect();
        coldest
    }

    /// Coldest first, except that no two sessions in a row free little while others remain.
    fn iterate_offload_order(&self) -> impl Iterator<Item = &OffloadKey> {
        let boundary = (OffloadRank { frees_little: true, ..OffloadRank::default() }, SessionUid(0), SlotId(0));
        let mut worthwhile = self.index.by_offload_rank.range(..boundary).peekable();
        let mut others = self.index.by_offload_rank.range(boundary..).peekable();
        let mut was_worthwhile = true;
        std::iter::from_fn(move || {
            let next_sequence = worthwhile.peek().map(|(rank, ..)| rank.sequence);
            let other =
                others.next_if(|(rank, ..)| next_sequence.is_none_or(|next| was_worthwhile && rank.sequence < next));
            was_worthwhile = other.is_none();
            other.or_else(|| worthwhile.next())
        })
    }

    pub(super) fn list_waking(
        &self,
        slots: &[SlotId],
        after: (u64, SessionUid),
        until_ms: u64,
        limit: usize,
    ) -> Vec<WakingSession> {
        let mut earliest = std::collections::BinaryHeap::new();
        for &slot in slots.iter().filter(|_| !self.are_workflows_paused()) {
            for entry in self.index.iterate_waking_after(slot, after, until_ms) {
                if earliest.len() == limit && earliest.peek().is_none_or(|latest| entry > *latest) {
                    break;
                }
                if self.sessions.load(&entry.1).bytes.has_cold_packs {
                    earliest.push(entry);
                    if earliest.len() > limit {
                        earliest.pop();
                    }
                }
            }
        }
        let describe =
            |(wake_at_ms, uid)| WakingSession { wake_at_ms, uid, manifest: self.sessions.load(&uid).manifest.clone() };
        earliest.into_sorted_vec().into_iter().map(describe).collect()
    }
}
