//! Bounds on memory that the sweep of `memory` cannot free. Work reserves its share before it allocates, in order of
//! arrival, and fails if it has to wait too long.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::memory::{MemoryBudget, MemoryCharge};
use crate::{Error, PagesConfig, Result};

const RESERVATION_TIMEOUT: Duration = Duration::from_secs(15);
/// The unit of the pools that count bytes. A semaphore hands out at most `u32::MAX` permits at once.
const UNIT_BYTES: u64 = 1 << 10;

/// A share of a pool that also counts against the budget for tails.
pub(crate) type ChargedReservation = (OwnedSemaphorePermit, MemoryCharge);

pub(crate) struct MemoryPools {
    /// Snapshots whose load is in flight, at an estimate of their size.
    pub snapshot_loads: MemoryPool,
    /// The tails and preloaded blobs of open snapshots. Small ones have their own, so that large ones cannot block them.
    snapshot_tails: MemoryPool,
    small_snapshot_tails: MemoryPool,
    max_small_snapshot_bytes: u64,
    /// The pages that jobs rebuild from the records of a loaded tail.
    pub rebuilt_pages: MemoryPool,
    /// In uploads. Each buffers several parts before it waits for bulk storage.
    pub staged_uploads: MemoryPool,
    /// The pages and blobs of staged commits to the hot tier, until their edit.
    pub staged_hot_packs: MemoryPool,
    /// The tails, indexes and first reads of verifications.
    pub verifications: MemoryPool,
}

impl MemoryPools {
    pub fn new(config: &PagesConfig) -> Self {
        let create_tail_pool = |purpose| MemoryPool::new(config.tail_memory_bytes / 2, UNIT_BYTES, purpose);
        Self {
            snapshot_loads: create_tail_pool("the loads of snapshots (--tail-memory)"),
            snapshot_tails: create_tail_pool("the tails of open snapshots (--tail-memory)"),
            small_snapshot_tails: MemoryPool::new(
                config.tail_memory_bytes / 8,
                UNIT_BYTES,
                "the tails of small open snapshots (--tail-memory)",
            ),
            max_small_snapshot_bytes: config.tail_memory_bytes / 128,
            rebuilt_pages: create_tail_pool("the checkpoints of loaded tails (--tail-memory)"),
            staged_uploads: MemoryPool::new(config.bulk_job_count as u64, 1, "the uploads of large transactions"),
            staged_hot_packs: MemoryPool::new(
                config.tail_memory_bytes / 4,
                UNIT_BYTES,
                "the pages of large transactions (--tail-memory)",
            ),
            verifications: MemoryPool::new(config.tail_memory_bytes / 4, UNIT_BYTES, "verifications (--tail-memory)"),
        }
    }

    pub fn get_snapshot_pool(&self, size_bytes: u64) -> &MemoryPool {
        if size_bytes <= self.max_small_snapshot_bytes { &self.small_snapshot_tails } else { &self.snapshot_tails }
    }
}

pub(crate) struct MemoryPool {
    semaphore: Arc<Semaphore>,
    permit_count: u32,
    permit_size: u64,
    purpose: &'static str,
}

impl MemoryPool {
    fn new(size: u64, permit_size: u64, purpose: &'static str) -> Self {
        let permit_count = (size / permit_size).clamp(1, u32::MAX.into()) as u32;
        Self { semaphore: Arc::new(Semaphore::new(permit_count as usize)), permit_count, permit_size, purpose }
    }

    /// A size above the pool's takes all of it.
    fn count_permits(&self, size: u64) -> u32 {
        size.div_ceil(self.permit_size).min(self.permit_count.into()) as u32
    }

    pub async fn reserve(&self, size: u64) -> Result<OwnedSemaphorePermit> {
        let permit = self.semaphore.clone().acquire_many_owned(self.count_permits(size));
        let permit = tokio::time::timeout(RESERVATION_TIMEOUT, permit).await.ok().and_then(Result::ok);
        permit.ok_or(Error::MemoryExhausted(self.purpose))
    }

    pub async fn reserve_and_charge(&self, budget: &MemoryBudget, size_bytes: u64) -> Result<ChargedReservation> {
        Ok((self.reserve(size_bytes).await?, budget.create_charge(size_bytes)))
    }

    pub fn try_reserve(&self, size: u64) -> Option<OwnedSemaphorePermit> {
        self.semaphore.clone().try_acquire_many_owned(self.count_permits(size)).ok()
    }
}
