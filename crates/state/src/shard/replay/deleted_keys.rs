//! The records of deleted sessions' keys that a shard keeps at protocol version 4. Nothing looks a key up any more, but each
//! base of that version archives a copy, whose size decides the positions in later log entries.

use std::collections::{BTreeMap, BTreeSet};

use quirelog_format::SessionId;
use quirelog_protocol::shard::DeleteRecord;

use crate::shard::hashed_map::HashedMap;
use crate::shard::keys;
use crate::storage::{StateStorage, StateWrite, StorageError, decode_value, encode_value};

/// 4 MiB. Beyond it, the oldest records lose their hashes.
const MAX_HASH_COUNT: usize = 1 << 19;
/// What a record counts besides its hashes.
const RECORD_CHARGE: usize = 64;
/// The largest encodings of a hash, and of an `ArchiveEvent::DeletedKeys` apart from its id and its hashes.
const MAX_HASH_BYTES: usize = 10;
const MAX_EVENT_OVERHEAD_BYTES: usize = 64;

fn compute_charge(record: &DeleteRecord) -> usize {
    record.keys.as_ref().map_or(0, |keys| RECORD_CHARGE + keys.key_hashes.len())
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct DeletedKeys {
    /// Oldest first. Those below `first_hashed_index` have no `keys`, and there is at most one of them for each id.
    pub records: HashedMap<u64, DeleteRecord>,
    pub changed_indexes: BTreeSet<u64>,
    first_hashed_index: u64,
    displaced_indexes: BTreeMap<SessionId, u64>,
}

impl DeletedKeys {
    pub fn get_next_index(&self) -> u64 {
        self.records.last_key_value().map_or(0, |(index, _)| index + 1)
    }

    pub fn clear(&mut self) {
        let Self { records, changed_indexes, .. } = std::mem::take(self);
        self.changed_indexes = changed_indexes.into_iter().chain(records.keys().copied()).collect();
    }

    /// Returns copies whose events fit in `max_bytes`, oldest first. To fit, the oldest records lose their hashes, and
    /// only then are the oldest omitted.
    pub fn copy_records(&self, mut max_bytes: usize) -> Vec<(u64, DeleteRecord)> {
        let mut reserve_bytes = |size_bytes| max_bytes.checked_sub(size_bytes).map(|rest| max_bytes = rest).is_some();
        let mut copies: Vec<_> = (self.records.iter().rev())
            .take_while(|(_, record)| reserve_bytes(MAX_EVENT_OVERHEAD_BYTES + record.session.as_str().len()))
            .map(|(index, record)| (*index, record.clone()))
            .collect();
        let all_keys = copies.iter().map_while(|(_, record)| record.keys.as_ref());
        let hashed_count = all_keys.take_while(|keys| reserve_bytes(MAX_HASH_BYTES * keys.key_hashes.len())).count();
        copies[hashed_count..].iter_mut().for_each(|(_, record)| record.keys = None);
        copies.reverse();
        copies
    }

    /// A restored `record` without `keys` displaces the hashes of all earlier ones.
    pub fn insert(&mut self, record: DeleteRecord) {
        let (index, is_displaced) = (self.get_next_index(), record.keys.is_none());
        self.records.insert(index, record);
        self.changed_indexes.insert(index);
        let mut total_charge: usize =
            self.records.range(self.first_hashed_index..).map(|(_, record)| compute_charge(record)).sum();
        while (is_displaced || total_charge > MAX_HASH_COUNT)
            && let Some(record) = self.records.remove(&self.first_hashed_index)
        {
            total_charge -= compute_charge(&record);
            self.displace_hashes(record);
        }
    }

    /// Stores `record` at `first_hashed_index` without its hashes, merged with the earlier such record of its id.
    fn displace_hashes(&mut self, mut record: DeleteRecord) {
        let index = self.first_hashed_index;
        let earlier_index = self.displaced_indexes.insert(record.session.clone(), index);
        if let Some(earlier) = earlier_index.and_then(|index| self.records.remove(&index)) {
            let ranges = record.position_range.into_iter().chain(earlier.position_range);
            record.position_range = ranges.reduce(|first, second| (first.0.min(second.0), first.1.max(second.1)));
            record.time_ms = record.time_ms.max(earlier.time_ms);
        }
        self.records.insert(index, DeleteRecord { keys: None, ..record });
        self.changed_indexes.extend(earlier_index.into_iter().chain([index]));
        self.first_hashed_index += 1;
    }

    pub fn flush(&mut self) -> Vec<StateWrite> {
        let encode_record = |index| match self.records.get(&index) {
            Some(record) => encode_value(keys::get_deleted_keys_key(index), &(index, record)),
            None => (keys::get_deleted_keys_key(index), None),
        };
        std::mem::take(&mut self.changed_indexes).into_iter().map(encode_record).collect()
    }

    pub fn load(storage: &dyn StateStorage) -> Result<Self, StorageError> {
        let mut deleted_keys = Self::default();
        storage.scan_prefix(keys::DELETED_KEYS_PREFIX, &mut |key, value| {
            let (index, record): (u64, DeleteRecord) = decode_value(key, value)?;
            if record.keys.is_none() {
                deleted_keys.displaced_indexes.insert(record.session.clone(), index);
                deleted_keys.first_hashed_index = deleted_keys.first_hashed_index.max(index + 1);
            }
            deleted_keys.records.insert(index, record);
            Ok(())
        })?;
        Ok(deleted_keys)
    }
}
