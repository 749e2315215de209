//! When each deleted id was last deleted. A tombstone without a time, from an earlier release or from a restore, counts from one
//! time for the whole shard.

use std::collections::BTreeSet;

use quirelog_format::{SessionId, SessionUid};
use quirelog_protocol::shard::{DeleteRecord, IncarnationKeys, ShardSequence};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::hashed_map::HashedMap;
use super::{ShardMachine, keys};
use crate::storage::{StateStorage, StateWrite, StorageError, decode_value, encode_value};

/// The hash under which the time of the undated tombstones is stored. No id has it.
const UNDATED_HASH: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeleteTime {
    time_ms: u64,
    /// The tombstone that preceded the id's first recorded delete.
    first_previous_delete: ShardSequence,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct DeleteTimes {
    /// By the hash of the id.
    pub times: HashedMap<u64, DeleteTime>,
    pub changed_hashes: BTreeSet<u64>,
}

fn hash_session(session: &SessionId) -> u64 {
    xxh3_64(session.as_str().as_bytes()).max(UNDATED_HASH + 1)
}

impl DeleteTimes {
    pub fn insert(&mut self, session: &SessionId, previous_delete: ShardSequence, time_ms: u64) {
        let hash = hash_session(session);
        let mut time = DeleteTime { time_ms, first_previous_delete: previous_delete };
        if let Some(earlier) = self.times.get(&hash) {
            time.time_ms = earlier.time_ms.max(time_ms);
            time.first_previous_delete = earlier.first_previous_delete.min(previous_delete);
        }
        self.times.insert(hash, time);
        self.changed_hashes.insert(hash);
    }

    /// See `Command::DateTombstones`.
    pub fn date_tombstones(&mut self, time_ms: u64) -> u64 {
        if !self.times.contains_key(&UNDATED_HASH) {
            self.times.insert(UNDATED_HASH, DeleteTime { time_ms, first_previous_delete: ShardSequence::default() });
            self.changed_hashes.insert(UNDATED_HASH);
        }
        self.times[&UNDATED_HASH].time_ms
    }

    /// Starts over, for a restore whose tombstones all count from `time_ms`.
    pub fn reset(&mut self, time_ms: u64) {
        self.changed_hashes.extend(std::mem::take(&mut self.times).keys());
        self.date_tombstones(time_ms);
    }

    pub fn find_time_ms(&self, session: &SessionId) -> Option<u64> {
        self.times.get(&hash_session(session)).or(self.times.get(&UNDATED_HASH)).map(|time| time.time_ms)
    }

    /// Whether the delete of `uid` or of a predecessor is recorded.
    pub fn covers_incarnation(&self, session: &SessionId, uid: SessionUid) -> bool {
        self.times.get(&hash_session(session)).is_some_and(|time| time.first_previous_delete.0 <= uid.sequence())
    }

    pub fn flush(&mut self) -> Vec<StateWrite> {
        let encode_time = |hash| match self.times.get(&hash) {
            Some(time) => encode_value(keys::get_delete_time_key(hash), &(hash, time)),
            None => (keys::get_delete_time_key(hash), None),
        };
        std::mem::take(&mut self.changed_hashes).into_iter().map(encode_time).collect()
    }

    pub fn load(storage: &dyn StateStorage) -> Result<Self, StorageError> {
        let mut times = HashedMap::<u64, DeleteTime>::default();
        storage.scan_prefix(keys::DELETE_TIME_PREFIX, &mut |key, value| {
            decode_value::<(u64, DeleteTime)>(key, value).map(|(hash, time)| _ = times.insert(hash, time))
        })?;
        Ok(Self { times, changed_hashes: BTreeSet::new() })
    }
}

impl ShardMachine {
    /// See `Command::RecordDeleteTime`. The backup gets each time in the event that has held it since version 4.
    pub(super) fn record_delete_time(
        &mut self,
        session: SessionId,
        previous_delete: ShardSequence,
        time_ms: u64,
        earliest_ms: Option<u64>,
    ) {
        self.delete_times.insert(&session, previous_delete, time_ms);
        for time_ms in [time_ms].into_iter().chain(earliest_ms) {
            let keys = Some(IncarnationKeys { key_hashes: Vec::new(), is_complete: false, previous_delete });
            let record = DeleteRecord { session: session.clone(), time_ms, position_range: None, keys };
            self.archive.record_deleted_keys(self.header.allocate_sequence(), record);
        }
    }

    pub(super) fn has_undated_tombstone(&self) -> bool {
        !self.delete_times.times.contains_key(&UNDATED_HASH)
            && self.tombstones.keys().any(|session| self.delete_times.find_time_ms(session).is_none())
    }
}
