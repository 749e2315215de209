//! One pack of a session, with its index once that is loaded. Successive manifests share it.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::WeakShared;
use parking_lot::Mutex;
use quirelog_format::{Block, FormatError, ObjectKey, PackIndex, PackInfo, Page, PageNumber, SessionUid, Tier};
use tokio::time::Instant;

use super::cold::WholeReadState;
use super::wake_plan::PackPlan;
use super::wake_plan::WholeReadPolicy;
use super::{PackError, PackStore, RecentBlocks};
use crate::bulk::Priority;
use crate::cache::{CachedPack, PackKey};
use crate::task::{TaskHandle, spawn_cancellable};

thread_local! {
    static DECOMPRESSED_BULK_PAGE_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// The pages of bulk packs that this thread has decompressed from cached blocks.
pub fn count_decompressed_bulk_pages() -> u64 {
    DECOMPRESSED_BULK_PAGE_COUNT.get()
}

pub(super) struct Pack {
    pub store: PackStore,
    pub info: PackInfo,
    /// `None` without a disk cache.
    pub local_copy: Option<CachedPack>,
    /// Demand reads that went to the pack's tier.
    pub miss_count: AtomicU64,
    pub uid: SessionUid,
    pub plan: PackPlan,
    pub whole_read: Mutex<WholeReadState>,
    index: OnceLock<Arc<PackIndex>>,
    /// The load that is in progress.
    index_load: Mutex<Option<WeakShared<TaskHandle<Arc<PackIndex>>>>>,
    /// Set once an edit has removed the pack, after which its cache entries are useless to new readers.
    is_removed: AtomicBool,
}

impl Pack {
    pub fn new(store: &PackStore, uid: SessionUid, info: PackInfo, plan: PackPlan) -> Self {
        let (miss_count, whole_read, index, index_load, is_removed) = Default::default();
        let local_copy = store.0.disk.as_ref().map(|disk| disk.open_pack(uid, &info));
        Self {
            store: store.clone(),
            info,
            local_copy,
            miss_count,
            uid,
            plan,
            whole_read,
            index,
            index_load,
            is_removed,
        }
    }

    pub fn get_cache_key(&self) -> PackKey {
        PackKey::from(&self.info)
    }

    pub fn mark_removed(&self) {
        self.is_removed.store(true, Ordering::Relaxed);
    }

    pub fn is_removed(&self) -> bool {
        self.is_removed.load(Ordering::Relaxed)
    }

    pub fn get_loaded_index(&self) -> Option<&Arc<PackIndex>> {
        self.index.get()
    }

    /// Takes the index, and the blocks of a hot pack, from the whole hot blob.
    pub fn preload_blob(&self, blob: &Bytes) {
        if blob.is_empty() {
            return;
        }
        match self.decode_hot_blob(blob.clone()) {
            Ok(index) => drop(self.index.set(index)),
            Err(error) => tracing::warn!(pack = %self.info.id, %error, "ignoring a corrupt preloaded blob"),
        }
    }

    fn decode_hot_blob(&self, blob: Bytes) -> Result<Arc<PackIndex>, FormatError> {
        if self.info.tier.has_object() {
            return PackIndex::decode(&self.info, &blob).map(Arc::new);
        }
        let index = Arc::new(PackIndex::decode_from_pack(&self.info, &blob)?);
        let blocks = index.verify_blocks(0..index.block_count(), blob)?;
        self.store.0.memory.insert_blocks(self.get_cache_key(), 0, &blocks);
        self.local_copy.iter().for_each(|local_copy| local_copy.insert_blocks(&index, 0, &blocks, 0));
        Ok(index)
    }

    /// Concurrent callers share one load and its failure. It runs in a task of its own, because a caller that is no longer
    /// polled would otherwise block the others.
    pub async fn load_index(self: &Arc<Self>) -> Result<Arc<PackIndex>, PackError> {
        if let Some(index) = self.index.get() {
            return Ok(index.clone());
        }
        let load = {
            let mut index_load = self.index_load.lock();
            index_load.as_ref().and_then(WeakShared::upgrade).unwrap_or_else(|| {
                let load = spawn_cancellable(self.clone().initialize_index()).shared();
                *index_load = load.downgrade();
                load
            })
        };
        load.await
    }

    async fn initialize_index(self: Arc<Self>) -> Result<Arc<PackIndex>, PackError> {
        let PackInfo { id, tier, size_bytes, .. } = self.info;
        let result = if let Some(index) = self.index.get() {
            Ok(index.clone())
        } else if tier == Tier::Cold {
            self.load_cold_index().await
        } else if tier == Tier::Hot && size_bytes <= u64::from(self.store.0.config.hot_read_bytes) {
            self.store.read_hot_range(id, 0..size_bytes, |blob| self.decode_hot_blob(blob)).await
        } else {
            match self.read_index(Tier::Hot, Priority::Demand).await {
                Err(PackError::Corrupt(_)) if tier == Tier::Bulk => self.read_index(tier, Priority::Demand).await,
                result => result,
            }
            .map(Arc::new)
        };
        let result = result.map(|index| self.index.get_or_init(|| index).clone());
        *self.index_load.lock() = None;
        result
    }

    /// Reads every durable copy of the index, ignoring the one in memory.
    pub async fn reread_index(&self, priority: Priority) -> Result<Arc<PackIndex>, PackError> {
        let index = self.read_index(self.info.tier, priority).await?;
        if self.info.tier == Tier::Bulk {
            self.read_index(Tier::Hot, priority).await?;
        }
        Ok(Arc::new(index))
    }

    async fn read_index(&self, source: Tier, priority: Priority) -> Result<PackIndex, PackError> {
        if source.has_object() {
            return Ok(self.store.read_bulk_index(self.uid, &self.info, priority, self.plan.hedging).await?.0);
        }
        let end = self.info.hot_size_bytes();
        let range = end.saturating_sub(self.info.index_size_bytes.into())..end;
        self.store.read_hot_range(self.info.id, range, |bytes| PackIndex::decode(&self.info, &bytes)).await
    }

    /// Returns page `number`, which the pack holds, if it or its block is in the memory cache.
    pub fn get_page_from_memory(&self, index: &PackIndex, number: PageNumber) -> Option<Page> {
        self.find_page(index, number, |_| None)
    }

    /// Returns page `number`, which the pack holds, from either cache if that needs no wait for I/O.
    pub fn get_cached_page(&self, index: &PackIndex, number: PageNumber) -> Option<Page> {
        self.find_page(index, number, |block_index| self.try_read_block(index, block_index))
    }

    /// As `get_cached_page`, for a reader that may return to a block.
    pub fn get_scanned_page(&self, index: &PackIndex, number: PageNumber, recent: &mut RecentBlocks) -> Option<Page> {
        self.find_page(index, number, |block_index| {
            recent.find_or_read((self.get_cache_key(), block_index), || self.try_read_block(index, block_index))
        })
    }

    fn try_read_block(&self, index: &PackIndex, block_index: u32) -> Option<Block> {
        self.local_copy.as_ref()?.try_read_block(index, block_index).inspect(|_| self.record_use(block_index))
    }

    /// A miss in the hot tier costs a fraction of one in bulk storage, so hot blocks take only free room on disk.
    fn counts_uses(&self) -> bool {
        self.info.tier.has_object()
    }

    fn record_use(&self, block_index: u32) {
        if let (Some(local_copy), true) = (&self.local_copy, self.counts_uses()) {
            local_copy.record_use(block_index);
        }
    }

    fn find_page(
        &self,
        index: &PackIndex,
        number: PageNumber,
        read_block: impl FnOnce(u32) -> Option<Block>,
    ) -> Option<Page> {
        let memory = &self.store.0.memory;
        memory.get_page(self.get_cache_key(), number).or_else(|| {
            let position = index.locate_page(number)?;
            let block = memory.get_block(self.get_cache_key(), position.block_index);
            let block = block.or_else(|| read_block(position.block_index))?;
            // A block that does not decode counts as a miss here. The fetch that follows reports the cause.
            let page = block.read_page(number, position.index_in_block).ok()?;
            DECOMPRESSED_BULK_PAGE_COUNT.set(count_decompressed_bulk_pages() + u64::from(self.info.tier.has_object()));
            memory.insert_page(self.get_cache_key(), page.clone());
            Some(page)
        })
    }

    /// Reads `blocks` from the pack's tier with one request, which identical reads share.
    pub async fn read_durable_blocks(
        &self,
        index: &Arc<PackIndex>,
        blocks: Range<u32>,
        priority: Priority,
    ) -> Result<Vec<Block>, PackError> {
        let (store, index, key, tier) = (self.store.clone(), index.clone(), self.get_object_key(), self.info.tier);
        let (id, hedging) = ((self.get_cache_key(), blocks.clone(), priority), self.plan.hedging);
        let read = async move {
            let range = index.get_byte_range(blocks.clone());
            let verify = |bytes| index.verify_blocks(blocks.clone(), bytes);
            match tier {
                Tier::Bulk | Tier::Cold => {
                    let started_at = Instant::now();
                    let result = store.0.bulk.read_range(key, range, priority, hedging, verify).await;
                    if let (Some(filler), Priority::Demand | Priority::Prefetch) = (&store.0.filler, priority) {
                        filler.rate.lock().record_latency(started_at.elapsed());
                    }
                    result
                }
                Tier::Hot => store.read_hot_range(key.pack, range, verify).await,
            }
        };
        self.store.0.merged_reads.join_or_start(id, read).await
    }

    /// Returns `blocks` from the caches, with at most one request for those that are missing. It evicts nothing.
    pub async fn read_blocks(
        self: &Arc<Self>,
        index: &Arc<PackIndex>,
        blocks: Range<u32>,
        priority: Priority,
    ) -> Result<Vec<Block>, PackError> {
        let get_block = |block_index| self.store.0.memory.get_block(self.get_cache_key(), block_index);
        let in_memory: Vec<_> = blocks.clone().map(get_block).collect();
        match &self.local_copy {
            Some(local_copy) if in_memory.iter().any(Option::is_none) => {
                let complete = |on_disk: Vec<Option<Block>>| {
                    let found =
                        on_disk.into_iter().zip(&in_memory).map(|(block, other)| block.or_else(|| other.clone()));
                    self.read_missing_blocks(index, blocks.start, found.collect(), priority)
                };
                local_copy.read_blocks(index, blocks.clone(), complete).await
            }
            _ => self.read_missing_blocks(index, blocks.start, in_memory, priority).await,
        }
    }

    /// Completes `found`, the blocks from `first_block_index` on, from the pack's tier.
    async fn read_missing_blocks(
        self: &Arc<Self>,
        index: &Arc<PackIndex>,
        first_block_index: u32,
        mut found: Vec<Option<Block>>,
        priority: Priority,
    ) -> Result<Vec<Block>, PackError> {
        if let (Some(first), Some(last)) =
            (found.iter().position(Option::is_none), found.iter().rposition(Option::is_none))
        {
            let missing = first_block_index + first as u32..first_block_index + last as u32 + 1;
            let is_demand = priority == Priority::Demand;
            self.miss_count.fetch_add(is_demand.into(), Ordering::Relaxed);
            let fetched = match (self.info.tier, priority) {
                (Tier::Cold, Priority::Demand | Priority::Prefetch)
                    if self.plan.whole_read != WholeReadPolicy::Never =>
                {
                    Box::pin(self.read_cold_blocks(index, missing.clone(), priority)).await?
                }
                _ => self.read_durable_blocks(index, missing.clone(), priority).await?,
            };
            // The input of a merge is about to be replaced.
            if let Some(local_copy) = self.local_copy.as_ref().filter(|_| priority != Priority::Maintenance) {
                local_copy.insert_blocks(index, missing.start, &fetched, (is_demand && self.counts_uses()).into());
            }
            found.splice(first..=last, fetched.into_iter().map(Some));
        }
        Ok(found.into_iter().flatten().collect())
    }

    /// Returns `blocks` and puts them in the memory cache.
    pub async fn fetch_blocks(
        self: &Arc<Self>,
        index: &Arc<PackIndex>,
        blocks: Range<u32>,
        priority: Priority,
    ) -> Result<Vec<Block>, PackError> {
        if priority == Priority::Demand {
            blocks.clone().for_each(|block_index| self.record_use(block_index));
        }
        let fetched = self.read_blocks(index, blocks.clone(), priority).await?;
        self.store.0.memory.insert_blocks(self.get_cache_key(), blocks.start, &fetched);
        Ok(fetched)
    }

    /// The blocks that a miss in block `block_index` fetches.
    pub fn get_fetch_range(&self, index: &PackIndex, block_index: u32) -> Range<u32> {
        let block_count = match self.info.tier {
            Tier::Hot => (self.store.0.config.hot_read_bytes / (index.pages_per_block() * index.page_size())).max(1),
            Tier::Bulk | Tier::Cold => 1,
        };
        let start = block_index / block_count * block_count;
        start..(start + block_count).min(index.block_count())
    }

    pub fn get_object_key(&self) -> ObjectKey {
        self.store.get_object_key(self.uid, self.info.id)
    }
}

impl Drop for Pack {
    fn drop(&mut self) {
        // A bulk pack is left to eviction: it has too many pages to remove on a thread that runs steps.
        if let (true, Tier::Hot, Some(index)) = (*self.is_removed.get_mut(), self.info.tier, self.index.get()) {
            self.store.0.memory.remove_pack(self.get_cache_key(), index);
        }
    }
}
