//! Copies all bulk packs of a manifest into the disk cache at the speed of the link, for a transaction whose reads
//! cannot be predicted. Unlike background filling it is not paced, because that transaction is waiting for it.

use std::iter::from_fn;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_format::{PageNumber, Tier};

use super::read_ahead_budget::ReadAheadBudget;
use super::{PackError, PackSet};
use crate::bulk::Priority;

/// The bandwidth to bulk storage that estimates assume.
const LINK_BYTES_PER_S: f64 = (200 << 20) as f64;
/// With requests of 1 MiB, about twice the link's bandwidth-delay product. More would only delay demand reads.
const REQUEST_COUNT: usize = 20;
/// The same when the read-ahead budget is used up.
const MIN_REQUEST_COUNT: usize = 2;
/// A download may take up to `1 / MAX_DISK_SHARE_DIVISOR` of the disk cache. A larger one would evict its own blocks.
const MAX_DISK_SHARE_DIVISOR: u64 = 2;

impl PackSet {
    /// Whether a fetch of the page waits for bulk storage, unless the page is in memory.
    pub(crate) fn needs_bulk_read(&self, number: PageNumber) -> bool {
        self.find_page_tier(number).is_some_and(Tier::has_object) && self.get_disk_use_count(number).is_none()
    }

    /// The time that `download_packs` would take, or `None` if the disk cache is too small for the packs.
    pub(crate) fn estimate_download_time(&self) -> Option<Duration> {
        let packs = self.0.packs.iter().filter(|pack| pack.info.tier.has_object());
        let size_bytes: u64 = packs.clone().map(|pack| pack.info.size_bytes).sum();
        let absent_bytes: u64 = packs.map(|pack| pack.count_uncached_bulk_bytes()).sum();
        let has_capacity = size_bytes <= self.0.store.get_disk_cache_capacity_bytes() / MAX_DISK_SHARE_DIVISOR;
        has_capacity.then(|| Duration::from_secs_f64(absent_bytes as f64 / LINK_BYTES_PER_S))
    }

    /// Does nothing if the disk cache is too small, and stops early if that fails to store a block.
    pub(crate) async fn download_packs(&self) -> Result<(), PackError> {
        if self.estimate_download_time().is_none() {
            return Ok(());
        }
        let request_bytes = u64::from(self.0.store.0.config.scan_request_bytes);
        let permit = ReadAheadBudget::new(self).try_reserve_requests(REQUEST_COUNT as u64 * request_bytes);
        let packs: Vec<_> =
            self.0.packs.iter().rev().filter(|pack| pack.count_uncached_bulk_bytes() > 0).cloned().collect();
        let indexes = try_join_all(packs.iter().map(|pack| pack.load_index())).await?;
        // Each range is chosen when its request starts, to skip what other reads have fetched by then.
        let requests = packs.into_iter().zip(indexes).flat_map(move |(pack, index)| {
            let mut end_block_index = index.block_count();
            from_fn(move || {
                let blocks = pack.find_absent_blocks(&index, end_block_index, request_bytes)?;
                end_block_index = blocks.start;
                let (pack, index) = (pack.clone(), index.clone());
                Some(async move { pack.save_blocks(&index, blocks, Priority::Scan).await })
            })
        });
        let request_count = if permit.is_some() { REQUEST_COUNT } else { MIN_REQUEST_COUNT };
        let mut results = stream::iter(requests).buffer_unordered(request_count).boxed();
        while results.try_next().await? == Some(true) {}
        Ok(())
    }
}
