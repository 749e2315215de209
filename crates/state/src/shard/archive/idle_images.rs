//! The images of idle sessions, which bases name instead of copying them. See journal/idle-images.md.
//!
//! A session that has not changed from the start of one base until the next is due gets an image in an object of its own.
//! That object has a pack id, so it is retained, purged and deleted like the session's bulk packs. A commit costs nothing
//! here: a base compares each session's revision with that of its image.

use std::collections::BTreeSet;

use quirelog_faults::{Defect, has_defect};
use quirelog_format::{PackId, SessionId, SessionUid, SlotId};
use quirelog_protocol::shard::{BulkObject, ImageObject};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::shard::hashed_map::HashedMap;
use crate::shard::session::SessionRecord;
use crate::shard::{ShardMachine, keys};
use crate::storage::{StateStorage, StateWrite, StorageError, decode_value, encode_value};

/// Identifies a session and the contents of its image.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageVersion {
    slot: SlotId,
    pub uid: SessionUid,
    revision: u64,
}

impl SessionRecord {
    pub(super) fn get_image_version(&self) -> ImageVersion {
        // Both terms only grow, so every commit and every edit changes the sum.
        let revision = self.state.lsn.0 + self.manifest.version;
        ImageVersion { slot: self.id.slot(), uid: self.uid, revision }
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    uid: SessionUid,
    revision: u64,
    /// `None` for a candidate, whose `revision` is that at the start of the newest base.
    object: Option<ImageObject>,
}

/// An object that the archiver has yet to confirm.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageUpload {
    pub version: ImageVersion,
    /// That of its `IdleImage` event.
    pub position: u64,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct IdleImages {
    /// Each in uid order. A slot is one stored value, because a store node keeps every key in memory.
    entries_by_slot: HashedMap<SlotId, Vec<Entry>>,
    pub changed_slots: BTreeSet<SlotId>,

    // The rest is derived from `entries_by_slot`.
    candidates: BTreeSet<(SlotId, SessionUid)>,
    packs: FxHashSet<PackId>,
}

impl IdleImages {
    pub fn has_pack(&self, pack: PackId) -> bool {
        self.packs.contains(&pack)
    }

    pub fn count_slots(&self) -> usize {
        self.entries_by_slot.len()
    }

    pub fn iterate_objects(&self) -> impl Iterator<Item = BulkObject> {
        self.entries_by_slot.values().flatten().filter_map(|entry| {
            let ImageObject { pack, size_bytes } = entry.object?;
            Some(BulkObject { uid: entry.uid, pack, size_bytes: size_bytes.into() })
        })
    }

    fn find_entry(&self, slot: SlotId, uid: SessionUid) -> Option<&Entry> {
        let entries = self.entries_by_slot.get(&slot)?;
        entries.binary_search_by_key(&uid, |entry| entry.uid).ok().map(|index| &entries[index])
    }

    /// The session must have no entry.
    fn insert_entry(&mut self, ImageVersion { slot, uid, revision }: ImageVersion, object: Option<ImageObject>) {
        let (mut entries, entry) =
            (self.entries_by_slot.remove(&slot).unwrap_or_default(), Entry { uid, revision, object });
        self.index_entry(slot, &entry);
        entries.reserve_exact(1);
        entries.insert(entries.partition_point(|other| other.uid < uid), entry);
        self.entries_by_slot.insert(slot, entries);
        self.changed_slots.insert(slot);
    }

    fn index_entry(&mut self, slot: SlotId, entry: &Entry) {
        match entry.object {
            Some(object) => self.packs.insert(object.pack),
            None => self.candidates.insert((slot, entry.uid)),
        };
    }

    fn remove_entry(&mut self, slot: SlotId, uid: SessionUid) -> Option<Entry> {
        let index = self.entries_by_slot.get(&slot)?.binary_search_by_key(&uid, |entry| entry.uid).ok()?;
        let entries = self.entries_by_slot.get_mut(&slot)?;
        let entry = entries.remove(index);
        if entries.is_empty() {
            self.entries_by_slot.remove(&slot);
        }
        match entry.object {
            Some(object) => self.packs.remove(&object.pack),
            None => self.candidates.remove(&(slot, uid)),
        };
        self.changed_slots.insert(slot);
        Some(entry)
    }

    /// Returns the version that the session had at the start of the newest base.
    pub fn pop_candidate(&mut self) -> Option<ImageVersion> {
        let &(slot, uid) = self.candidates.first()?;
        self.remove_entry(slot, uid).map(|entry| ImageVersion { slot, uid, revision: entry.revision })
    }

    pub fn compute_hash(&mut self) -> u64 {
        self.entries_by_slot.compute_hash()
    }

    pub fn flush(&mut self) -> Vec<StateWrite> {
        let encode_slot = |slot| match self.entries_by_slot.get(&slot) {
            Some(entries) => encode_value(keys::get_idle_images_key(slot), &(slot, entries)),
            None => (keys::get_idle_images_key(slot), None),
        };
        std::mem::take(&mut self.changed_slots).into_iter().map(encode_slot).collect()
    }

    pub fn load(storage: &dyn StateStorage) -> Result<Self, StorageError> {
        let mut images = Self::default();
        storage.scan_prefix(keys::IDLE_IMAGES_PREFIX, &mut |key, value| {
            let (slot, entries): (SlotId, Vec<Entry>) = decode_value(key, value)?;
            entries.iter().for_each(|entry| images.index_entry(slot, entry));
            images.entries_by_slot.insert(slot, entries);
            Ok(())
        })?;
        Ok(images)
    }
}

impl ShardMachine {
    /// Call it before the event of a new base. Returns the object of `version`, or else makes the session a candidate.
    pub(super) fn reuse_idle_image(&mut self, version: ImageVersion) -> Option<ImageObject> {
        let is_current = |entry: &&Entry| entry.revision == version.revision || has_defect(Defect::ReuseOutdatedImage);
        if let Some(entry) = self.archive.idle_images.find_entry(version.slot, version.uid).filter(is_current) {
            return entry.object;
        }
        self.retire_idle_image(version.slot, version.uid);
        self.archive.idle_images.insert_entry(version, None);
        None
    }

    /// No later base names the session's object, so it dies as a pack does.
    pub(in crate::shard) fn retire_idle_image(&mut self, slot: SlotId, uid: SessionUid) {
        let object = self.archive.idle_images.remove_entry(slot, uid).and_then(|entry| entry.object);
        if let Some(ImageObject { pack, size_bytes }) = object
            && !self.retain_pack(pack, uid, size_bytes.into())
        {
            self.insert_garbage(pack, uid);
        }
    }

    /// Ignores an object that is no longer the image of its session.
    pub(super) fn retire_lost_images(&mut self, objects: &[(SessionId, PackId)]) {
        for (session, pack) in objects {
            let Some(&uid) = self.uids_by_id.get(session) else { continue };
            let object = self.archive.idle_images.find_entry(session.slot(), uid).and_then(|entry| entry.object);
            if object.is_some_and(|object| object.pack == *pack) {
                self.retire_idle_image(session.slot(), uid);
            }
        }
    }

    pub(in crate::shard) fn retire_all_idle_images(&mut self) {
        while let Some((&slot, entries)) = self.archive.idle_images.entries_by_slot.first_key_value() {
            self.retire_idle_image(slot, entries[entries.len() - 1].uid);
        }
    }

    /// An object whose upload has ended is a copy of an earlier confirmation, or is garbage already.
    pub(super) fn confirm_idle_images(&mut self, objects: &[ImageObject]) {
        for object in objects {
            let Some(upload) = self.archive.extension.image_uploads.remove(&object.pack) else { continue };
            if self.sessions[&upload.version.uid].is_deleted {
                self.insert_garbage(object.pack, upload.version.uid);
            } else {
                self.archive.idle_images.insert_entry(upload.version, Some(*object));
            }
        }
    }

    /// Gives up the unconfirmed objects of the events before `end_position`.
    pub(super) fn abort_image_uploads(&mut self, end_position: u64) {
        let uploads = self.archive.extension.image_uploads.extract_if(.., |_, upload| upload.position < end_position);
        for (pack, upload) in uploads.collect::<Vec<_>>() {
            self.insert_garbage(pack, upload.version.uid);
        }
    }
}
