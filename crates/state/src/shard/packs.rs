//! The life cycle of a pack: reserved, live, dead, in that direction only.
//!
//! A dead pack has no entry anywhere, except in the archive or on the garbage list while it may still have an object.
//! Ids are never reused, so an allocated id without an entry is dead.

use std::collections::BTreeSet;

use bytes::Bytes;
use quirelog_format::{PackId, SessionUid, get_generation};
use quirelog_protocol::shard::{BulkObject, CreditClass, MAX_BLOB_BYTES, Ownership, PackStatus, Rejection};
use serde::{Deserialize, Serialize};

use super::budget::Purpose;
use super::keys::{BLOB_CHUNK_BYTES, get_chunk_key};
use super::session::SessionRecord;
use super::{ShardMachine, ensure_valid};

/// Bounds the reservations and holds of one epoch.
const MAX_EPOCH_PACK_COUNT: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PackState {
    /// Allocated by the current epoch.
    Reserved,
    /// A reservation that was given up. It dies within the same command.
    Aborted,
    /// In the manifest.
    Published,
    /// Removed from the manifest by the current epoch, which may still read it.
    Held,
    /// Alive only while a pin names it.
    Unlinked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pack {
    pub state: PackState,
    /// `None` for a reserved pack that is not staged, and 0 for a cold pack whose index the shard does not hold.
    pub blob_size_bytes: Option<u32>,
    /// The size of the bulk object of a live bulk pack.
    pub object_size_bytes: Option<u64>,
}

impl Pack {
    pub fn get_hot_bytes(&self) -> u64 {
        self.blob_size_bytes.map_or(0, u64::from)
    }

    /// Ends the current epoch's claim on the pack.
    pub fn release(&mut self) {
        self.state = match self.state {
            PackState::Reserved => PackState::Aborted,
            PackState::Held => PackState::Unlinked,
            state => state,
        };
    }
}

impl ShardMachine {
    pub(super) fn reserve_packs(&mut self, ownership: Ownership, count: u32) -> Result<Vec<PackId>, Rejection> {
        let total_count = self.find_owned_session(ownership)?.bytes.epoch_pack_count + count as usize;
        ensure_valid!(
            total_count <= MAX_EPOCH_PACK_COUNT,
            "{total_count} reserved and held packs exceed the limit of {MAX_EPOCH_PACK_COUNT}"
        );
        Ok(self.update_session(ownership.uid, |machine, session| {
            if let Some(owner) = &mut session.owner {
                owner.activity_sequence = machine.header.allocate_sequence();
            }
            (0..count).map(|_| machine.allocate_pack(session)).collect()
        }))
    }

    pub(super) fn allocate_pack(&mut self, session: &mut SessionRecord) -> PackId {
        let id = self.header.allocate_pack_id();
        session.packs.insert(id, Pack { state: PackState::Reserved, blob_size_bytes: None, object_size_bytes: None });
        self.uids_by_pack.insert(id, session.uid);
        id
    }

    pub(super) fn stage_blob(&mut self, ownership: Ownership, id: PackId, blob: Bytes) -> Result<(), Rejection> {
        let session = self.find_owned_session(ownership)?;
        let size_bytes = blob.len();
        ensure_valid!(size_bytes <= MAX_BLOB_BYTES, "blob of pack {id} exceeds {MAX_BLOB_BYTES} bytes");
        let pack = session.packs.get(&id).ok_or_else(|| report_not_reserved(id))?;
        if let Some(stored_bytes) = pack.blob_size_bytes {
            ensure_valid!(stored_bytes as usize == size_bytes, "pack {id} already has a blob of {stored_bytes} bytes");
            return Ok(());
        }
        // An import is still at LSN 0, so its state says nothing of its size.
        let budget = &self.header.budget;
        let charged_bytes = session.bytes.hot - self.get_exempt_bytes(session.bytes.pinned);
        let is_large = charged_bytes > 2 * budget.settings.promotion_threshold_bytes;
        let class = if is_large { CreditClass::Large } else { budget.get_class(&session.state) };
        budget.check_capacity(self.get_charged_bytes(), Purpose::Growth(class), size_bytes as u64)?;
        self.update_session(ownership.uid, |machine, session| machine.store_blob(session, id, blob));
        Ok(())
    }

    /// Blobs are immutable: the first one stored for a pack stays.
    pub(super) fn store_blob(&mut self, session: &mut SessionRecord, id: PackId, blob: Bytes) {
        if let Some(pack) = session.packs.get_mut(&id).filter(|pack| pack.blob_size_bytes.is_none()) {
            pack.blob_size_bytes = Some(blob.len() as u32);
            self.unflushed.blob_bytes += blob.len() as u64;
            self.unflushed.blobs.insert(id, blob);
        }
    }

    pub(super) fn delete_blob(&mut self, id: PackId, pack: &Pack) {
        if let Some(blob) = self.unflushed.blobs.remove(&id) {
            self.unflushed.blob_bytes -= blob.len() as u64;
        } else {
            let chunk_count = (pack.get_hot_bytes() as usize).div_ceil(BLOB_CHUNK_BYTES);
            self.unflushed.deleted_keys.extend((0..chunk_count).map(|index| get_chunk_key(id, index)));
        }
    }

    /// A pack of the manifest is left alone, so it is safe to release the reservations of an edit in doubt.
    pub(super) fn release_packs(&mut self, ownership: Ownership, ids: &[PackId]) -> Result<(), Rejection> {
        self.find_owned_session(ownership)?;
        self.update_session(ownership.uid, |_, session| {
            for id in ids {
                session.packs.entry(*id).and_modify(Pack::release);
            }
        });
        Ok(())
    }

    /// The only place where a pack dies.
    pub(super) fn collect_dead_packs(&mut self, session: &mut SessionRecord) {
        self.note_deleted_session(session);
        if session.is_deleted {
            self.retire_idle_image(session.id.slot(), session.uid);
        }
        let is_unused = |(_, pack): &(&PackId, &Pack)| matches!(pack.state, PackState::Aborted | PackState::Unlinked);
        let mut dead_ids: BTreeSet<PackId> = session.packs.iter().filter(is_unused).map(|(id, _)| *id).collect();
        // In an outage of the bucket a session can have thousands of pins, each with all of its packs.
        let mut pinned_packs = session.iterate_effective_pins().flat_map(|pin| &pin.manifest.packs);
        while !dead_ids.is_empty()
            && let Some(info) = pinned_packs.next()
        {
            dead_ids.remove(&info.id);
        }
        drop(pinned_packs);
        for (id, pack) in session.packs.extract_if(.., |id, _| dead_ids.contains(id)) {
            self.uids_by_pack.remove(&id);
            self.delete_blob(id, &pack);
            if pack.object_size_bytes.is_some_and(|size_bytes| self.retain_pack(id, session.uid, size_bytes)) {
                continue;
            }
            // The owner of an aborted reservation may have uploaded an object.
            if pack.state == PackState::Aborted || pack.object_size_bytes.is_some() {
                self.insert_garbage(id, session.uid);
            }
        }
    }

    pub(super) fn insert_garbage(&mut self, id: PackId, uid: SessionUid) {
        self.garbage.insert(id, uid);
        self.unflushed.changed_garbage.insert(id);
    }

    /// Whether `id` is a dead pack whose object has yet to be deleted.
    pub fn is_garbage(&self, id: PackId) -> bool {
        self.garbage.contains_key(&id)
    }

    pub(super) fn forget_garbage(&mut self, ids: &[PackId]) {
        self.unflushed.changed_garbage.extend(ids.iter().filter(|id| self.garbage.remove(id).is_some()));
        self.forget_finished_purges();
    }

    pub(super) fn find_pack(&self, id: PackId) -> Option<Pack> {
        let uid = self.uids_by_pack.get(&id)?;
        self.sessions.load(uid).packs.get(&id).copied()
    }

    pub(super) fn list_bulk_objects(&self, after: Option<PackId>, limit: usize) -> Vec<BulkObject> {
        let live_objects = self.uids_by_pack.iter().filter_map(|(&pack, &uid)| {
            Some(BulkObject { uid, pack, size_bytes: self.find_pack(pack)?.object_size_bytes? })
        });
        let retained_objects = (self.archive.retained_packs.iter()).map(|(&pack, retained)| BulkObject {
            uid: retained.uid,
            pack,
            size_bytes: retained.size_bytes,
        });
        let objects = live_objects.chain(retained_objects).chain(self.archive.idle_images.iterate_objects());
        let mut objects: Vec<_> = objects.filter(|object| Some(object.pack) > after).collect();
        objects.sort_unstable_by_key(|object| object.pack);
        objects.truncate(limit);
        objects
    }

    pub(super) fn get_pack_status(&self, id: PackId) -> PackStatus {
        // An earlier generation's objects are not swept: they may hold the only copy of what a forced recovery lost.
        let is_allocated = id.shard() == self.header.shard
            && (1..=self.header.last_pack_sequence).contains(&id.sequence())
            && get_generation(id.sequence()) == get_generation(self.header.last_pack_sequence);
        match self.find_pack(id) {
            Some(Pack { state: PackState::Reserved, .. }) => PackStatus::Reserved,
            Some(_) => PackStatus::Live,
            None if self.archive.keeps_object(id) => PackStatus::Retained,
            None if is_allocated => PackStatus::Dead,
            None => PackStatus::Unallocated,
        }
    }
}

pub fn report_not_reserved(id: PackId) -> Rejection {
    Rejection::Invalid(format!("pack {id} is not reserved by this epoch"))
}
