//! The memory that all read-ahead of a process shares.
//!
//! Nothing waits for it, because its holders may stall for any time, as an export to a slow client does. A reader
//! without a permit continues with small buffers.

use quirelog_admission::{Permit, Pool, SessionKey};
use quirelog_format::SessionUid;

use super::{PackSet, PackStore, ReadConfig};

/// Decompressed pages leave `1 / RESERVED_DIVISOR` of the memory to requests, which hide more latency per byte.
const RESERVED_DIVISOR: u64 = 4;

pub(super) fn create_read_ahead_pool(config: &ReadConfig) -> Pool {
    let capacity_bytes = config.total_read_ahead_bytes as usize;
    Pool::with_session_limit("memory for read-ahead", capacity_bytes, capacity_bytes)
}

/// One session's access to that memory.
pub(super) struct ReadAheadBudget {
    pool: Pool,
    session: SessionKey,
}

impl ReadAheadBudget {
    pub fn new(set: &PackSet) -> Self {
        Self::for_session(&set.0.store, set.0.uid)
    }

    pub fn for_session(store: &PackStore, uid: SessionUid) -> Self {
        Self { pool: store.0.read_ahead_memory.clone(), session: uid.into() }
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.pool.capacity().saturating_sub(self.pool.get_used_amount()) as u64
    }

    pub fn try_reserve_requests(&self, size_bytes: u64) -> Option<Permit> {
        self.pool.try_acquire(self.session, size_bytes as usize).ok()
    }

    /// Also leaves as much free as it takes, so that other readers get their share.
    pub fn try_reserve_pages(&self, size_bytes: u64) -> Option<Permit> {
        let has_capacity = self.get_free_bytes() >= self.pool.capacity() as u64 / RESERVED_DIVISOR + 2 * size_bytes;
        has_capacity.then(|| self.try_reserve_requests(size_bytes)).flatten()
    }
}

impl PackStore {
    /// The part of `ReadConfig::total_read_ahead_bytes` that is in use.
    pub fn get_read_ahead_bytes(&self) -> u64 {
        self.0.read_ahead_memory.get_used_amount() as u64
    }
}
