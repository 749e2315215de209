//! The hashes of the last idempotency keys of recently deleted sessions, by which a retry is told from a new write.

use std::collections::{BTreeMap, BTreeSet};

use quirelog_format::SessionId;

use super::keys;
use crate::storage::{StateStorage, StateWrite, StorageError, decode_value, encode_value};

/// 4 MiB. Beyond it, the oldest records are dropped.
const MAX_HASH_COUNT: usize = 1 << 19;
/// What a record counts besides its hashes, which also limits the number of records that a lookup visits.
const RECORD_CHARGE: usize = 64;

type Record = (SessionId, Vec<u64>);

#[derive(Debug, Default, PartialEq, Eq)]
pub struct DeletedKeys {
    /// Oldest first.
    pub records: BTreeMap<u64, Record>,
    pub changed_indexes: BTreeSet<u64>,
}

impl DeletedKeys {
    pub fn insert(&mut self, session: SessionId, key_hashes: Vec<u64>) {
        let index = self.records.last_key_value().map_or(0, |(index, _)| index + 1);
        self.records.insert(index, (session, key_hashes));
        self.changed_indexes.insert(index);
        let compute_charge = |(_, key_hashes): &Record| RECORD_CHARGE + key_hashes.len();
        let mut total_charge: usize = self.records.values().map(compute_charge).sum();
        while total_charge > MAX_HASH_COUNT
            && let Some((index, record)) = self.records.pop_first()
        {
            total_charge -= compute_charge(&record);
            self.changed_indexes.insert(index);
        }
    }

    pub fn contains(&self, session: &SessionId, key_hash: u64) -> bool {
        self.records.values().any(|(id, key_hashes)| id == session && key_hashes.contains(&key_hash))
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
            deleted_keys.records.extend([decode_value::<(u64, Record)>(key, value)?]);
            Ok(())
        })?;
        Ok(deleted_keys)
    }
}
