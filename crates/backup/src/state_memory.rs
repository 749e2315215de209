//! Bounds the memory with which a serving process loads past states. A load takes about twice the state's size in the bucket.

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{Error, Result};

const UNIT_BYTES: u64 = 1 << 20;
/// A state up to this size takes no permit, since the process bounds the number of its loads. That includes every state
/// from a time at which the bucket took promotions.
const MAX_UNCOUNTED_BYTES: u64 = 64 << 20;

pub(crate) struct StateMemory {
    limit_bytes: u64,
    permits: Semaphore,
}

impl StateMemory {
    pub fn new(limit_bytes: u64) -> Self {
        let limit_bytes = limit_bytes.clamp(MAX_UNCOUNTED_BYTES, u64::from(u32::MAX >> 3) * UNIT_BYTES);
        Self { limit_bytes, permits: Semaphore::new((limit_bytes / UNIT_BYTES) as usize) }
    }

    /// A holder of a permit waits only for the bucket, which has timeouts.
    pub async fn reserve_bytes(&self, size_bytes: u64) -> Result<Option<SemaphorePermit<'_>>> {
        if size_bytes <= MAX_UNCOUNTED_BYTES {
            return Ok(None);
        } else if size_bytes > self.limit_bytes {
            return Err(Error::Refused(format!(
                "that state has {size_bytes} bytes of hot packs and records, and this process loads at most {} \
                 (--tail-memory); raise that option, or select a state from before or after the outage of the bucket",
                self.limit_bytes
            )));
        }
        Ok(self.permits.acquire_many((size_bytes / UNIT_BYTES) as u32).await.ok())
    }
}
