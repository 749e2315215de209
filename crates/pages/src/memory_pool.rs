//! Bounds on memory that the sweep of `memory` cannot free. Work reserves its share before it allocates, in order of
//! arrival, and fails if it has to wait too long.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Error, PagesConfig, Result};

const RESERVATION_TIMEOUT: Duration = Duration::from_secs(15);
/// The unit of the pools that count bytes. A semaphore hands out at most `u32::MAX` permits at once.
const UNIT_BYTES: u64 = 1 << 10;

pub(crate) struct MemoryPools {
    /// The tails and preloaded blobs of open snapshots.
    pub snapshot_tails: MemoryPool,
    /// The pages that jobs rebuild from the records of a loaded tail.
    pub rebuilt_pages: MemoryPool,
    /// In uploads. Each buffers several parts before it waits for bulk storage.
    pub staged_uploads: MemoryPool,
}

impl MemoryPools {
    pub fn new(config: &PagesConfig) -> Self {
        let create_tail_pool = |purpose| MemoryPool::new(config.tail_memory_bytes / 2, UNIT_BYTES, purpose);
        Self {
            snapshot_tails: create_tail_pool("the tails of open snapshots (--tail-memory)"),
            rebuilt_pages: create_tail_pool("the checkpoints of loaded tails (--tail-memory)"),
            staged_uploads: MemoryPool::new(config.bulk_job_count as u64, 1, "the uploads of large transactions"),
        }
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

    /// Returns `None` if `reservation` is smaller than `size`.
    pub fn shrink_reservation(&self, mut reservation: OwnedSemaphorePermit, size: u64) -> Option<OwnedSemaphorePermit> {
        reservation.split(self.count_permits(size) as usize)
    }
}
