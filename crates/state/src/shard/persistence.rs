//! Flushing a shard to storage, and loading it back.
//!
//! A session that only committed since the last flush costs one write: a segment with its new records. Loading reads
//! every segment to recover each session's last state, and derives every total and index afresh.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quirelog_faults::{Defect, has_defect};
use quirelog_format::{CommitRecord, PackId, SessionId, SessionUid, SlotId};
use quirelog_protocol::shard::ShardSequence;
use quirelog_protocol::version::BASE_VERSION;

use super::archive::Archive;
use super::claim_table::ClaimTable;
use super::delete_times::DeleteTimes;
use super::index::IndexEntry;
use super::refusals::Refusals;
use super::replay::DeletedKeys;
use super::session::SessionRecord;
use super::tail::{UnflushedSegments, decode_segment, decode_segment_headers};
use super::{ShardMachine, keys};
use crate::storage::{
    StateChanges, StateStorage, StateValue, StorageError, convert_write, decode_payload, decode_value, encode_parts,
    encode_value, report_corruption,
};

/// Stored with the header, so that a load notices a missing value: hot bytes, and the number of values of each kind.
type Totals = (u64, [usize; 3]);

type SegmentDecoder = fn(&[u8], Bytes) -> Result<Vec<CommitRecord>, StorageError>;

/// What changed since the last flush.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Unflushed {
    pub segments: UnflushedSegments,
    pub blobs: BTreeMap<PackId, Bytes>,
    pub blob_bytes: u64,
    pub changed_sessions: BTreeSet<SessionUid>,
    pub changed_slots: BTreeSet<SlotId>,
    pub changed_garbage: BTreeSet<PackId>,
    /// `None` for one that a later delete of the same id has replaced.
    pub changed_tombstones: BTreeSet<(ShardSequence, SessionId)>,
    pub has_removed_epochs: bool,
    pub has_history: bool,
    pub has_divergence: bool,
    pub has_direct_commits: bool,
    /// Segments and blob chunks.
    pub deleted_keys: Vec<Vec<u8>>,
    pub has_missing_values: bool,
    /// Encoded values by key.
    pub restored_chunks: BTreeMap<Vec<u8>, Bytes>,
}

/// Whether a shard's value at `key` is usually deleted within seconds. Such values of a flush may be stored before the
/// others, and a crash between the two is harmless. That does not hold for their deletions.
pub fn is_short_lived(key: &[u8]) -> bool {
    matches!(keys::Key::parse(key), Some(keys::Key::Events(_)))
}

impl ShardMachine {
    /// The bytes of records and blobs that only memory holds.
    pub fn get_unflushed_bytes(&self) -> u64 {
        self.unflushed.segments.size_bytes + self.unflushed.blob_bytes
    }

    /// Returns everything that changed since the last flush.
    pub fn flush(&mut self) -> StateChanges {
        let mut writes = self.flush_repairs();
        writes.extend(self.deleted_keys.flush());
        writes.extend(self.delete_times.flush());
        writes.extend(self.refusals.flush());
        writes.extend(self.claim_table.flush());
        writes.extend(self.index.workflows.flush());
        let mut unflushed = std::mem::take(&mut self.unflushed);
        // In the header's value, so that the version cannot be lost unnoticed.
        writes.push(match self.protocol_version {
            BASE_VERSION => encode_value(keys::HEADER.to_vec(), &(&self.header, self.get_totals())),
            version => encode_value(
                keys::HEADER.to_vec(),
                &(
                    &self.header,
                    self.get_totals(),
                    (version, self.last_retention_change, &self.uids_kept_in_bulk, &self.snapshot_claims),
                    &self.archive.erasure,
                ),
            ),
        });
        if unflushed.has_removed_epochs {
            writes.push(encode_value(keys::REMOVED_EPOCHS.to_vec(), &self.removed_epochs));
            if has_defect(Defect::FlushForgetsRemovedEpochs) {
                self.removed_epochs = Default::default();
            }
        }
        if unflushed.has_direct_commits {
            writes.push(encode_value(keys::DIRECT_COMMITS.to_vec(), &self.direct_commits));
        }
        if self.location_fence != Default::default() {
            writes.push(encode_value(keys::LOCATION_FENCE.to_vec(), &self.location_fence));
        }
        if !self.divergence.is_empty() {
            writes.push(encode_value(keys::DIVERGENCE.to_vec(), &self.divergence));
        } else if unflushed.has_divergence {
            writes.push((keys::DIVERGENCE.to_vec(), None));
        }
        if unflushed.has_history {
            writes.push(encode_value(keys::HISTORY.to_vec(), &self.history));
        }
        for slot in unflushed.changed_slots {
            writes.push(encode_value(keys::get_slot_version_key(slot), &(slot, self.slot_versions[&slot])));
        }
        for uid in unflushed.changed_sessions {
            let key = keys::get_session_key(uid);
            writes.push(match self.sessions.contains_key(&uid) {
                true => encode_parts(key, &[&self.sessions.load(&uid).encode()]),
                false => (key, None),
            });
        }
        for pack in unflushed.changed_garbage {
            let key = keys::get_garbage_key(pack);
            writes.push(match self.garbage.get(&pack) {
                Some(uid) => encode_value(key, &(pack, uid)),
                None => (key, None),
            });
        }
        for (sequence, id) in unflushed.changed_tombstones {
            let (key, is_current) =
                (keys::get_tombstone_key(sequence, &id), self.tombstones.get(&id) == Some(&sequence));
            writes.push(if is_current { encode_value(key, &(id, sequence)) } else { (key, None) });
            unflushed.deleted_keys.push(keys::get_released_tombstone_key(sequence));
        }

        // The index of a cold pack may have been dropped and restored.
        unflushed.deleted_keys.retain(|key| match keys::Key::parse(key) {
            Some(keys::Key::Chunk(pack, _)) => !unflushed.blobs.contains_key(&pack),
            _ => true,
        });
        let deletions = unflushed.deleted_keys.into_iter().map(|key| (key, None));
        let chunks = unflushed.blobs.into_iter().flat_map(|(pack, blob)| {
            let create_value = |chunk| Some(StateValue::defer_encoding(blob.slice_ref(chunk)));
            let chunks = blob.chunks(keys::BLOB_CHUNK_BYTES).enumerate();
            chunks.map(|(index, chunk)| (keys::get_chunk_key(pack, index), create_value(chunk))).collect::<Vec<_>>()
        });
        let encoded_writes = writes.into_iter().chain(self.archive.flush()).chain(deletions).map(convert_write);
        Box::new(encoded_writes.chain(chunks).chain(unflushed.segments.into_writes()))
    }

    /// Returns `None` if `storage` holds no flush.
    pub fn load(storage: &dyn StateStorage) -> Result<Option<Self>, StorageError> {
        Self::load_with_decoder(storage, decode_segment)
    }

    /// Like `load`, but accepts damaged deltas, on which no decision depends. `storage` need not verify values.
    pub fn load_damaged(storage: &dyn StateStorage) -> Result<Option<Self>, StorageError> {
        Self::load_with_decoder(storage, decode_segment_headers)
    }

    fn load_with_decoder(
        storage: &dyn StateStorage,
        decode_records: SegmentDecoder,
    ) -> Result<Option<Self>, StorageError> {
        let Some(header) = storage.get(keys::HEADER)? else { return Ok(None) };
        let (
            header,
            expected_totals,
            (protocol_version, last_retention_change, uids_kept_in_bulk, snapshot_claims),
            erasure,
        ): (_, Totals, _, _) = decode_value(keys::HEADER, header.clone()).or_else(|_| {
            decode_value(keys::HEADER, header).map(|(header, totals)| {
                (
                    header,
                    totals,
                    (BASE_VERSION, Default::default(), Default::default(), Default::default()),
                    Default::default(),
                )
            })
        })?;
        let mut machine = Self {
            last_retention_change,
            uids_kept_in_bulk,
            snapshot_claims,
            ..Self::from_header(header, protocol_version)
        };
        if let Some(value) = storage.get(keys::REMOVED_EPOCHS)? {
            machine.removed_epochs = decode_value(keys::REMOVED_EPOCHS, value)?;
        }
        if let Some(value) = storage.get(keys::DIRECT_COMMITS)? {
            machine.direct_commits = decode_value(keys::DIRECT_COMMITS, value)?;
        }
        if let Some(value) = storage.get(keys::LOCATION_FENCE)? {
            machine.location_fence = decode_value(keys::LOCATION_FENCE, value)?;
        }
        if let Some(value) = storage.get(keys::DIVERGENCE)? {
            machine.divergence = decode_value(keys::DIVERGENCE, value)?;
        }
        if let Some(value) = storage.get(keys::HISTORY)? {
            machine.history = decode_value(keys::HISTORY, value)?;
        }
        storage.scan_prefix(keys::SLOT_VERSION_PREFIX, &mut |key, value| {
            machine.slot_versions.extend([decode_value::<(SlotId, u64)>(key, value)?]);
            Ok(())
        })?;
        storage.scan_prefix(keys::GARBAGE_PREFIX, &mut |key, value| {
            machine.garbage.extend([decode_value::<(PackId, SessionUid)>(key, value)?]);
            Ok(())
        })?;
        storage.scan_prefix(keys::TOMBSTONE_PREFIX, &mut |key, value| {
            machine.tombstones.extend([decode_value::<(SessionId, ShardSequence)>(key, value)?]);
            Ok(())
        })?;
        storage.scan_prefix(keys::SESSION_PREFIX, &mut |key, value| {
            let session = SessionRecord::decode(&decode_payload(key, value)?);
            let session = session.ok_or_else(|| report_corruption(key, "cannot be decoded"))?;
            machine.sessions.insert(session.uid, Box::new(session));
            Ok(())
        })?;
        storage.scan_prefix(keys::SEGMENT_PREFIX, &mut |key, value| {
            machine.load_segment(key, decode_records(key, value)?)
        })?;
        machine.deleted_keys = DeletedKeys::load(storage)?;
        machine.delete_times = DeleteTimes::load(storage)?;
        machine.refusals = Refusals::load(storage)?;
        machine.claim_table = ClaimTable::load(storage)?;
        machine.archive = Archive::load(storage)?;
        machine.archive.erasure = erasure;
        machine.end_stale_restore();
        machine.load_missing_values(storage)?;
        machine.rebuild_indexes();
        machine.index.workflows.load_values(storage)?;
        if machine.get_totals() != expected_totals {
            return Err(report_corruption(keys::HEADER, "disagrees with the stored sessions and segments"));
        }
        // The first hash visits every entry, which must not delay the replica once it runs.
        machine.compute_state_hash();
        Ok(Some(machine))
    }

    fn get_totals(&self) -> Totals {
        // Tombstones, deleted keys, refusals and claims share counts, so that a header from before they existed has the same encoding and value.
        let counts = [
            self.sessions.len() + self.tombstones.len(),
            self.slot_versions.len() + self.deleted_keys.records.len() + self.delete_times.times.len(),
            self.garbage.len() + self.refusals.times_ms.len() + self.claim_table.claims.len(),
        ];
        (self.index.hot_bytes, counts)
    }

    fn load_segment(&mut self, key: &[u8], records: Vec<CommitRecord>) -> Result<(), StorageError> {
        let last_record = records.last().ok_or_else(|| report_corruption(key, "has no record"))?;
        let session =
            self.sessions.get_mut(&last_record.uid).ok_or_else(|| report_corruption(key, "has no session"))?;
        session.tail.append_segment(&records);
        if !session.is_deleted && last_record.state.lsn > session.state.lsn {
            session.state = last_record.state;
            session.summary = last_record.summary;
        }
        Ok(())
    }

    fn rebuild_indexes(&mut self) {
        for uid in self.sessions.iterate_resident().map(|session| session.uid).collect::<Vec<_>>() {
            let mut session = self.sessions.remove(&uid).expect("the uid is a key of the map");
            // A segment can still hold records that a checkpoint dropped.
            session.tail.trim(&session.get_needed_tail_ranges());
            session.recount_bytes();
            self.sessions.insert(uid, session);
        }
        for &uid in self.sessions.keys() {
            let session = &*self.sessions.load(&uid);
            self.index.replace_entry(session, &IndexEntry::default(), &session.get_index_entry());
            self.uids_by_pack.extend(session.packs.keys().map(|&pack| (pack, uid)));
            self.uids_by_pin.extend(session.pins.keys().map(|&pin| (pin, uid)));
            if !session.is_deleted {
                self.uids_by_id.insert(session.id.clone(), uid);
            }
        }
    }
}
