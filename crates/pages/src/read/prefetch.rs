//! Copies the bulk packs of an active session into the disk cache in the background.
//!
//! A fleet's packs far exceed its caches, and all processes share one link to bulk storage. So a pack must first prove
//! popular, and a process has one request in flight, which slows prefetch when that link is congested.
//!
//! The newest packs and the highest pages come first, because recent rows are the likeliest to be read. A pack keeps
//! its part of the process's budget while any reader has it, so prefetch never cycles the cache.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use quirelog_format::Tier;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use super::pack::Pack;
use super::{PackError, PackSet, ReadConfig};
use crate::bulk::Priority;
use crate::cache::DiskCache;

pub(super) struct PrefetchBudget {
    /// One permit per byte.
    space: Arc<Semaphore>,
    /// Held during a request, and for the time that it is worth at the rate limit. It is fair, so sessions take turns.
    rate: Mutex<()>,
}

impl PrefetchBudget {
    pub fn new(config: &ReadConfig) -> Self {
        let space_bytes = config.disk_cache.as_ref().map_or(0, |disk_cache| disk_cache.size_bytes / 2);
        Self { space: Arc::new(Semaphore::new(space_bytes as usize)), rate: Mutex::new(()) }
    }
}

#[derive(Default)]
pub(super) struct PrefetchProgress {
    /// Counted from the end of the pack.
    block_count: u32,
    size_bytes: u64,
    space: Vec<OwnedSemaphorePermit>,
}

impl PackSet {
    /// Returns when everything is cached, a budget is used up, or a read fails. It can be cancelled at any point, and
    /// a later call resumes where it stopped.
    pub async fn prefetch(&self) {
        let shared = &self.0.store.0;
        let (Some(disk), 1..) = (&shared.disk, shared.config.prefetch_bytes_per_s) else { return };
        let mut remaining_bytes = shared.config.prefetch_session_bytes;
        for pack in self.0.packs.iter().rev().filter(|pack| pack.is_worth_prefetching()) {
            match prefetch_pack(pack, disk, remaining_bytes).await {
                Ok(size_bytes) => remaining_bytes = remaining_bytes.saturating_sub(size_bytes),
                Err(error) => return tracing::debug!(pack = %pack.info.id, %error, "prefetch stopped"),
            }
        }
    }
}

impl Pack {
    fn is_worth_prefetching(&self) -> bool {
        let threshold_bytes = self.info.size_bytes as f64 * self.store.0.config.prefetch_demand_share;
        self.info.tier == Tier::Bulk && self.demanded_bytes.load(Ordering::Relaxed) as f64 >= threshold_bytes
    }
}

/// Returns how many bytes of `pack` have been prefetched, by this call and earlier ones.
async fn prefetch_pack(pack: &Arc<Pack>, disk: &Arc<DiskCache>, limit_bytes: u64) -> Result<u64, PackError> {
    let (config, budget) = (&pack.store.0.config, &pack.store.0.prefetch_budget);
    let index = &pack.load_index().await?;
    let blocks_per_request = (config.scan_request_bytes / (index.pages_per_block() * index.page_size())).max(1);
    let mut progress = pack.prefetch.lock().await;
    while progress.block_count < index.block_count() {
        let end = index.block_count() - progress.block_count;
        let blocks = end.saturating_sub(blocks_per_request)..end;
        let range = index.get_byte_range(blocks.clone());
        let size_bytes = range.end - range.start;
        let space = budget.space.clone().try_acquire_many_owned(size_bytes as u32);
        let (Ok(space), true) = (space, progress.size_bytes + size_bytes <= limit_bytes) else { break };
        if !blocks.clone().all(|block_index| disk.contains_block(pack.get_cache_key(), block_index)) {
            let _turn = budget.rate.lock().await;
            let pause = Duration::from_secs_f64(size_bytes as f64 / config.prefetch_bytes_per_s as f64);
            let read = pack.read_durable_blocks(index, blocks.clone(), Priority::Prefetch);
            let (fetched, ()) = futures::join!(read, tokio::time::sleep(pause));
            disk.insert_blocks(pack.get_cache_key(), blocks.start, fetched?);
        }
        progress.block_count += blocks.len() as u32;
        progress.size_bytes += size_bytes;
        progress.space.push(space);
    }
    Ok(progress.size_bytes)
}
