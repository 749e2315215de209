//! Replacing stored values that fail their checksum.
//!
//! Memory holds everything that a decision needs, so a damaged value changes no decision. Metadata is rewritten from
//! memory. A blob chunk or a segment is deleted and listed as missing until another replica supplies a copy. The list
//! is stored with what a load needs of each segment, so a shard with missing values can be loaded and copied.
//!
//! Replicas divide the backup's queue into different chunks, so its events are requested by position. A load finds the
//! missing ones by itself, so the stored list does not have them.

use bytes::Bytes;
use quirelog_format::{CommitRecord, PackId, SessionId, SessionUid};
use quirelog_protocol::shard::{ArchiveQuery, Reply};
use serde::{Deserialize, Serialize};

use super::keys::{self, BLOB_CHUNK_BYTES, Key};
use super::replay::Rule;
use super::tail::{SegmentIndex, create_segment_value, decode_segment};
use super::{Answer, ShardMachine};
use crate::storage::{
    StateStorage, StateWrite, StorageError, decode_payload, decode_value, encode_parts, encode_value,
};

/// Describes a missing value to another replica, which may have divided the same records into other segments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MissingValue(Contents);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Contents {
    Chunk(PackId, usize),
    Segment(SessionUid, SegmentIndex),
    /// From protocol version 6: the backup's queued events from this position.
    Events(u64),
}

/// A read of the copy that another replica has asked for.
pub struct CopyRead {
    value: MissingValue,
    events: Option<Answer>,
}

impl CopyRead {
    /// `machine` is that of the supplying replica, if it is loaded.
    pub fn new(value: MissingValue, machine: Option<&ShardMachine>) -> Self {
        let events = match (&value.0, machine) {
            (&Contents::Events(position), Some(machine)) => {
                machine.query_archive(&ArchiveQuery::ReadEvents { position }).ok()
            }
            _ => None,
        };
        Self { value, events }
    }

    pub fn get_key(&self) -> Vec<u8> {
        self.value.get_key()
    }

    /// As [`MissingValue::read_copy`].
    pub fn resolve(self, storage: &dyn StateStorage) -> Result<Option<Bytes>, StorageError> {
        let Some(answer) = self.events else { return self.value.read_copy(storage) };
        Ok(match answer.resolve(storage)? {
            Reply::Blob(events) if !events.is_empty() => encode_parts(self.value.get_key(), &[&events]).1,
            _ => None,
        })
    }
}

impl MissingValue {
    pub fn get_key(&self) -> Vec<u8> {
        match &self.0 {
            Contents::Chunk(pack, index) => keys::get_chunk_key(*pack, *index),
            Contents::Segment(uid, index) => keys::get_segment_key(*uid, *index.lsns.start()),
            Contents::Events(position) => keys::get_event_key(*position),
        }
    }

    /// Returns the argument of [`ShardMachine::restore_value`], if the `storage` of any replica of the shard has it.
    pub fn read_copy(&self, storage: &dyn StateStorage) -> Result<Option<Bytes>, StorageError> {
        let Contents::Segment(uid, index) = &self.0 else {
            let key = self.get_key();
            return storage.get(&key)?.map(|value| decode_payload(&key, value.clone()).map(|_| value)).transpose();
        };
        let (mut records, mut damage) = (Vec::<CommitRecord>::new(), Ok(None));
        storage.scan_prefix(&keys::get_segment_prefix(*uid), &mut |key, value| {
            match decode_segment(key, value) {
                Ok(segment) => records.extend(segment.into_iter().filter(|record| index.contains(record))),
                // It matters only if the intact segments lack a record.
                Err(error) => damage = Err(error),
            }
            Ok(())
        })?;
        if index.is_complete(&records) {
            Ok(Some(create_segment_value(records).encode(&self.get_key())))
        } else {
            damage
        }
    }
}

impl ShardMachine {
    /// Makes the next flush rewrite or delete the damaged value at `key`. Does nothing if the value is already dead.
    pub fn discard_value(&mut self, key: &[u8]) {
        match Key::parse(key) {
            Some(Key::RemovedEpochs) => self.unflushed.has_removed_epochs = true,
            Some(Key::DirectCommits) => self.unflushed.has_direct_commits = true,
            Some(Key::History) => self.unflushed.has_history = true,
            Some(Key::MissingValues) => self.unflushed.has_missing_values = true,
            Some(Key::SlotVersion(slot)) => drop(self.unflushed.changed_slots.insert(slot)),
            Some(Key::Session(uid)) => drop(self.unflushed.changed_sessions.insert(uid)),
            Some(Key::Garbage(pack)) => drop(self.unflushed.changed_garbage.insert(pack)),
            Some(Key::Events(position)) => self.archive.discard_event_chunk(position),
            Some(Key::RetainedPack(pack)) => drop(self.archive.changed_packs.insert(pack)),
            Some(Key::IdleImages(slot)) => drop(self.archive.idle_images.changed_slots.insert(slot)),
            Some(Key::DeletedKeys(index)) => drop(self.deleted_keys.changed_indexes.insert(index)),
            Some(Key::DeleteTime(hash)) => drop(self.delete_times.changed_hashes.insert(hash)),
            Some(Key::Refusal(id)) => drop(self.refusals.changed_ids.insert(id)),
            Some(Key::Workflows(uid)) => self.discard_indexed_workflows(uid),
            Some(Key::Claim(pin)) => drop(self.claim_table.changed_pins.insert(pin)),
            Some(Key::Tombstone(sequence)) => {
                let ids: Vec<_> =
                    self.tombstones.iter().filter(|(_, stored)| **stored == sequence).map(|(id, _)| id).collect();
                if !ids.iter().any(|id| keys::get_tombstone_key(sequence, id) == key) {
                    self.unflushed.deleted_keys.push(key.to_vec());
                }
                self.unflushed.changed_tombstones.extend(ids.into_iter().map(|id| (sequence, id.clone())));
            }
            Some(Key::Chunk(..) | Key::Segment(..)) => {
                let Some(MissingValue(contents)) = self.describe_value(key) else { return };
                if let Contents::Segment(uid, _) = contents {
                    // The segment may hold the only stored copy of the session's last state.
                    self.unflushed.changed_sessions.insert(uid);
                }
                self.missing_keys.insert(key.to_vec());
                self.unflushed.deleted_keys.push(key.to_vec());
                self.unflushed.has_missing_values = true;
            }
            // Every flush rewrites the header and the archive's state.
            None => {}
        }
    }

    /// Returns whether `copy` replaced the missing value at `key`. It is refused until the deletion has been flushed.
    pub fn restore_value(&mut self, key: &[u8], copy: Bytes) -> bool {
        if let Some(Key::Events(position)) = Key::parse(key) {
            return decode_payload(key, copy).is_ok_and(|events| self.archive.queue.fill_hole(position, events));
        }
        if !self.missing_keys.contains(key) || self.unflushed.deleted_keys.iter().any(|deleted| deleted == key) {
            return false;
        }
        match self.describe_value(key) {
            Some(MissingValue(Contents::Chunk(..))) if decode_payload(key, copy.clone()).is_ok() => {
                self.unflushed.restored_chunks.insert(key.to_vec(), copy);
            }
            Some(MissingValue(Contents::Segment(uid, index))) => {
                let mut records = decode_segment(key, copy).unwrap_or_default();
                records.retain(|record| index.contains(record));
                let Some(session) = self.sessions.get_mut(&uid).filter(|_| index.is_complete(&records)) else {
                    return false;
                };
                session.tail.replace_segment(*index.lsns.start(), records, &mut self.unflushed.segments);
            }
            _ => return false,
        }
        self.unflushed.has_missing_values = true;
        self.missing_keys.remove(key)
    }

    /// In key order, each with its session.
    pub fn list_missing_values(&self) -> impl Iterator<Item = (MissingValue, &SessionId)> {
        self.missing_keys.iter().filter_map(|key| {
            let value = self.describe_value(key)?;
            let uid = match &value.0 {
                Contents::Chunk(pack, _) => self.uids_by_pack.get(pack)?,
                Contents::Segment(uid, _) => uid,
                Contents::Events(_) => return None,
            };
            let session = self.sessions.get(uid)?;
            Some((value, &session.id))
        })
    }

    /// In key order. It is empty while a member may be unable to decode the request.
    pub fn list_missing_events(&self) -> impl Iterator<Item = MissingValue> {
        let positions = self.archive.queue.list_hole_positions().filter(|_| self.follows_rule(Rule::RepairEventQueue));
        positions.map(|position| MissingValue(Contents::Events(position)))
    }

    /// The key of the item of `list_missing_events` that has `position`.
    pub fn find_missing_events(&self, position: u64) -> Option<Vec<u8>> {
        let start = self.archive.queue.find_hole(position).filter(|_| self.follows_rule(Rule::RepairEventQueue));
        start.map(keys::get_event_key)
    }

    /// The key of a value that `answer` needs and that storage lacks.
    pub fn find_missing_key(&self, answer: &Answer) -> Option<Vec<u8>> {
        let Answer::Pending(read) = answer else { return None };
        self.has_missing_keys().then(|| read.list_keys().into_iter().find(|key| self.is_missing(key)))?
    }

    pub(super) fn has_missing_keys(&self) -> bool {
        !self.missing_keys.is_empty() || !self.unflushed.restored_chunks.is_empty()
    }

    /// Whether a read of the live chunk or segment at `key` would find no value.
    pub fn is_missing(&self, key: &[u8]) -> bool {
        match Key::parse(key) {
            Some(Key::Events(position)) => self.archive.queue.find_hole(position) == Some(position),
            _ => self.missing_keys.contains(key) || self.unflushed.restored_chunks.contains_key(key),
        }
    }

    /// `None` unless `key` is that of a live chunk or segment.
    fn describe_value(&self, key: &[u8]) -> Option<MissingValue> {
        match Key::parse(key)? {
            Key::Chunk(pack, index) => {
                let is_live = index * BLOB_CHUNK_BYTES < self.find_pack(pack)?.get_hot_bytes() as usize;
                is_live.then_some(Contents::Chunk(pack, index))
            }
            Key::Segment(uid, first_lsn) => {
                Some(Contents::Segment(uid, self.sessions.get(&uid)?.tail.find_segment(first_lsn)?))
            }
            _ => None,
        }
        .map(MissingValue)
    }

    /// Returns the writes of the restored chunks and of the list of missing values.
    pub(super) fn flush_repairs(&mut self) -> Vec<StateWrite> {
        if !std::mem::take(&mut self.unflushed.has_missing_values) && self.missing_keys.is_empty() {
            return Vec::new();
        }
        // A discarded value that has died since then is listed twice.
        self.unflushed.deleted_keys.sort_unstable();
        self.unflushed.deleted_keys.dedup();
        let values: Vec<_> = self.list_missing_values().map(|(value, _)| value).collect();
        self.missing_keys = values.iter().map(MissingValue::get_key).collect();
        let list_key = keys::MISSING_VALUES.to_vec();
        let list = if values.is_empty() { (list_key, None) } else { encode_value(list_key, &values) };
        let chunks = std::mem::take(&mut self.unflushed.restored_chunks).into_iter();
        let live_chunks = chunks.filter(|(key, _)| self.describe_value(key).is_some());
        live_chunks.map(|(key, value)| (key, Some(value))).chain([list]).collect()
    }

    /// Call it after the stored segments are loaded.
    pub(super) fn load_missing_values(&mut self, storage: &dyn StateStorage) -> Result<(), StorageError> {
        let Some(list) = storage.get(keys::MISSING_VALUES)? else { return Ok(()) };
        for value in decode_value::<Vec<MissingValue>>(keys::MISSING_VALUES, list)? {
            self.missing_keys.insert(value.get_key());
            if let Contents::Segment(uid, index) = value.0
                && let Some(session) = self.sessions.get_mut(&uid)
            {
                session.tail.insert_segment(index);
            }
        }
        Ok(())
    }
}
