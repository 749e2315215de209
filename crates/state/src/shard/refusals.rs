//! The requests that were refused because their session did not exist, and so had no journal to record that.

use std::collections::BTreeSet;

use quirelog_protocol::shard::Rejection;

use super::hashed_map::HashedMap;
use super::{ensure_valid, keys};
use crate::storage::{StateStorage, StateWrite, StorageError, decode_value, encode_value};

const MAX_REFUSAL_COUNT: usize = 1 << 16;
/// Keeps a client that polls one missing session from using the whole of `MAX_REFUSAL_COUNT`.
const MAX_SESSION_REFUSAL_COUNT: usize = 1 << 10;
/// How many expired refusals one command removes.
const EXPIRY_BATCH_SIZE: usize = 64;

/// The hash of the session's id, and that of the request.
pub type RefusalId = (u64, u64);

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Refusals {
    pub times_ms: HashedMap<RefusalId, u64>,
    pub changed_ids: BTreeSet<RefusalId>,
    expiry_order: BTreeSet<(u64, RefusalId)>,
}

impl Refusals {
    /// See `Command::RecordRefusal`.
    pub fn insert(&mut self, id: RefusalId, time_ms: u64, cutoff_ms: u64) -> Result<(), Rejection> {
        for _ in 0..EXPIRY_BATCH_SIZE {
            let Some(&(_, expired_id)) = self.expiry_order.first().filter(|first| first.0 < cutoff_ms) else { break };
            self.expiry_order.pop_first();
            self.times_ms.remove(&expired_id);
            self.changed_ids.insert(expired_id);
        }
        ensure_valid!(
            self.times_ms.contains_key(&id)
                || (self.times_ms.len() < MAX_REFUSAL_COUNT
                    && self.list_request_hashes(id.0).count() < MAX_SESSION_REFUSAL_COUNT),
            "a shard keeps at most {MAX_REFUSAL_COUNT} refusals, and {MAX_SESSION_REFUSAL_COUNT} for one session"
        );
        let stored_time_ms = self.times_ms.get(&id).copied().unwrap_or_default();
        self.expiry_order.remove(&(stored_time_ms, id));
        let time_ms = time_ms.max(stored_time_ms);
        self.times_ms.insert(id, time_ms);
        self.expiry_order.insert((time_ms, id));
        self.changed_ids.insert(id);
        Ok(())
    }

    pub fn list_request_hashes(&self, session_hash: u64) -> impl Iterator<Item = u64> {
        self.times_ms.range((session_hash, 0)..=(session_hash, u64::MAX)).map(|(id, _)| id.1)
    }

    pub fn flush(&mut self) -> Vec<StateWrite> {
        let encode_refusal = |id| match self.times_ms.get(&id) {
            Some(time_ms) => encode_value(keys::get_refusal_key(id), &(id, time_ms)),
            None => (keys::get_refusal_key(id), None),
        };
        std::mem::take(&mut self.changed_ids).into_iter().map(encode_refusal).collect()
    }

    pub fn load(storage: &dyn StateStorage) -> Result<Self, StorageError> {
        let mut refusals = Self::default();
        storage.scan_prefix(keys::REFUSAL_PREFIX, &mut |key, value| {
            let (id, time_ms) = decode_value(key, value)?;
            refusals.times_ms.insert(id, time_ms);
            refusals.expiry_order.insert((time_ms, id));
            Ok(())
        })?;
        Ok(refusals)
    }
}
