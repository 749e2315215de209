//! One pack of a session, with its index once that is loaded. Successive manifests share it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use quirelog_format::{Block, FormatError, ObjectKey, PackIndex, PackInfo, Page, PageNumber, SessionUid, Tier};
use tokio::sync::OnceCell;

use super::prefetch::PrefetchProgress;
use super::{PackError, PackStore};
use crate::bulk::Priority;
use crate::cache::PackKey;
use crate::task::spawn_cancellable;

pub(super) struct Pack {
    pub store: PackStore,
    pub info: PackInfo,
    pub prefetch: tokio::sync::Mutex<PrefetchProgress>,
    /// Read from the pack's tier for steps and scans.
    pub demanded_bytes: AtomicU64,
    uid: SessionUid,
    index: OnceCell<Arc<PackIndex>>,
    /// Set once an edit has removed the pack, after which its cache entries are useless to new readers.
    is_removed: AtomicBool,
}

impl Pack {
    pub fn new(store: &PackStore, uid: SessionUid, info: PackInfo) -> Self {
        let (prefetch, demanded_bytes, index, is_removed) = Default::default();
        Self { store: store.clone(), info, prefetch, demanded_bytes, uid, index, is_removed }
    }

    pub fn get_cache_key(&self) -> PackKey {
        PackKey::from(&self.info)
    }

    pub fn mark_removed(&self) {
        self.is_removed.store(true, Ordering::Relaxed);
    }

    pub fn get_loaded_index(&self) -> Option<&Arc<PackIndex>> {
        self.index.get()
    }

    /// Takes the index, and the blocks of a hot pack, from the whole hot blob.
    pub fn preload_blob(&self, blob: &Bytes) {
        match self.decode_hot_blob(blob.clone()) {
            Ok(index) => drop(self.index.set(Arc::new(index))),
            Err(error) => tracing::warn!(pack = %self.info.id, %error, "ignoring a corrupt preloaded blob"),
        }
    }

    fn decode_hot_blob(&self, blob: Bytes) -> Result<PackIndex, FormatError> {
        if self.info.tier == Tier::Bulk {
            return PackIndex::decode(&self.info, &blob);
        }
        let index = PackIndex::decode_from_pack(&self.info, &blob)?;
        self.store.0.memory.insert_blocks(self.get_cache_key(), 0, &index.verify_blocks(0..index.block_count(), blob)?);
        Ok(index)
    }

    /// Concurrent callers wait for one load, so it runs in a task of its own. A caller that is no longer polled would
    /// otherwise block the others.
    pub async fn load_index(self: &Arc<Self>) -> Result<Arc<PackIndex>, PackError> {
        if let Some(index) = self.index.get() {
            return Ok(index.clone());
        }
        let pack = self.clone();
        spawn_cancellable(async move { pack.initialize_index().await.cloned() }).await
    }

    async fn initialize_index(&self) -> Result<&Arc<PackIndex>, PackError> {
        let PackInfo { id, tier, size_bytes, .. } = self.info;
        let load = || async {
            let index = if tier == Tier::Hot && size_bytes <= u64::from(self.store.0.config.hot_read_bytes) {
                self.store.read_hot_range(id, 0..size_bytes, |blob| self.decode_hot_blob(blob)).await
            } else {
                match self.read_index(Tier::Hot, Priority::Demand).await {
                    Err(PackError::Corrupt(_)) if tier == Tier::Bulk => self.read_index(tier, Priority::Demand).await,
                    result => result,
                }
            };
            index.map(Arc::new)
        };
        self.index.get_or_try_init(load).await
    }

    /// Reads every durable copy of the index, ignoring the one in memory.
    pub async fn reread_index(&self, priority: Priority) -> Result<Arc<PackIndex>, PackError> {
        if self.info.tier == Tier::Bulk {
            self.read_index(Tier::Bulk, priority).await?;
        }
        self.read_index(Tier::Hot, priority).await.map(Arc::new)
    }

    async fn read_index(&self, source: Tier, priority: Priority) -> Result<PackIndex, PackError> {
        let end = if source == Tier::Hot { self.info.hot_size_bytes() } else { self.info.size_bytes };
        let range = end.saturating_sub(self.info.index_size_bytes.into())..end;
        let decode = |bytes: Bytes| PackIndex::decode(&self.info, &bytes);
        match source {
            Tier::Hot => self.store.read_hot_range(self.info.id, range, decode).await,
            Tier::Bulk => self.store.0.bulk.read_range(self.get_object_key(), range, priority, decode).await,
        }
    }

    /// Returns page `number`, which the pack holds, if it or its block is in memory.
    pub fn get_cached_page(&self, index: &PackIndex, number: PageNumber) -> Option<Page> {
        let memory = &self.store.0.memory;
        memory.get_page(self.get_cache_key(), number).or_else(|| {
            let position = index.locate_page(number)?;
            let block = memory.get_block(self.get_cache_key(), position.block_index)?;
            // A block that does not decode counts as a miss here. The fetch that follows reports the cause.
            let page = block.read_page(number, position.index_in_block).ok()?;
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
        let id = (self.get_cache_key(), blocks.clone(), priority);
        let read = async move {
            let range = index.get_byte_range(blocks.clone());
            let verify = |bytes| index.verify_blocks(blocks.clone(), bytes);
            match tier {
                Tier::Bulk => store.0.bulk.read_range(key, range, priority, verify).await,
                Tier::Hot => store.read_hot_range(key.pack, range, verify).await,
            }
        };
        self.store.0.merged_reads.join_or_start(id, read).await
    }

    /// Returns `blocks` from the caches, with at most one request for those that are missing. Fills no cache.
    pub async fn read_blocks(
        &self,
        index: &Arc<PackIndex>,
        blocks: Range<u32>,
        priority: Priority,
    ) -> Result<Vec<Block>, PackError> {
        let (shared, key) = (&self.store.0, self.get_cache_key());
        let mut found: Vec<_> = blocks.clone().map(|block_index| shared.memory.get_block(key, block_index)).collect();
        if let (Some(disk), Tier::Bulk, true) = (&shared.disk, self.info.tier, found.iter().any(Option::is_none)) {
            for (slot, block) in found.iter_mut().zip(disk.read_blocks(key, index, blocks.clone()).await) {
                *slot = slot.take().or(block);
            }
        }
        if let (Some(first), Some(last)) =
            (found.iter().position(Option::is_none), found.iter().rposition(Option::is_none))
        {
            let missing = blocks.start + first as u32..blocks.start + last as u32 + 1;
            if priority != Priority::Maintenance {
                let range = index.get_byte_range(missing.clone());
                self.demanded_bytes.fetch_add(range.end - range.start, Ordering::Relaxed);
            }
            found.splice(first..=last, self.read_durable_blocks(index, missing, priority).await?.into_iter().map(Some));
        }
        Ok(found.into_iter().flatten().collect())
    }

    /// Returns `blocks` and puts them in the caches.
    pub async fn fetch_blocks(
        &self,
        index: &Arc<PackIndex>,
        blocks: Range<u32>,
        priority: Priority,
    ) -> Result<Vec<Block>, PackError> {
        let (shared, key) = (&self.store.0, self.get_cache_key());
        let fetched = self.read_blocks(index, blocks.clone(), priority).await?;
        shared.memory.insert_blocks(key, blocks.start, &fetched);
        if let (Some(disk), Tier::Bulk) = (&shared.disk, self.info.tier)
            && !blocks.clone().all(|block_index| disk.contains_block(key, block_index))
        {
            disk.insert_blocks(key, blocks.start, fetched.clone());
        }
        Ok(fetched)
    }

    /// The blocks that a miss in block `block_index` fetches.
    pub fn get_fetch_range(&self, index: &PackIndex, block_index: u32) -> Range<u32> {
        let block_count = match self.info.tier {
            Tier::Hot => (self.store.0.config.hot_read_bytes / (index.pages_per_block() * index.page_size())).max(1),
            Tier::Bulk => 1,
        };
        let start = block_index / block_count * block_count;
        start..(start + block_count).min(index.block_count())
    }

    fn get_object_key(&self) -> ObjectKey {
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
