//! What the rest of the process sees of the disk cache: how complete a session's copy is, and the removal of dead packs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use quirelog_format::{Manifest, PackId, PackIndex, PackInfo, PageNumber, SessionUid, Tier};
use quirelog_protocol::shard::{PackStatus, Query, Reply};
use roaring::RoaringBitmap;

use super::pack::Pack;
use super::{PackError, PackSet, PackStore};
use crate::bulk::Priority;
use crate::cache::CachedPack;

const STATUS_BATCH_SIZE: usize = 4096;

fn count_uncached_bulk_bytes(info: &PackInfo, local_copy: Option<&CachedPack>) -> u64 {
    match (info.tier, local_copy.and_then(CachedPack::count_absent_bytes)) {
        (Tier::Hot, _) => 0,
        (Tier::Bulk | Tier::Cold, Some(absent_bytes)) => absent_bytes,
        // The disk cache holds no index.
        (Tier::Bulk | Tier::Cold, None) => info.size_bytes - u64::from(info.index_size_bytes),
    }
}

impl Pack {
    pub fn count_uncached_bulk_bytes(&self) -> u64 {
        count_uncached_bulk_bytes(&self.info, self.local_copy.as_ref())
    }

    fn get_disk_use_count(&self, number: PageNumber) -> Option<u8> {
        self.local_copy.as_ref()?.get_use_count(self.get_loaded_index()?.locate_page(number)?.block_index)
    }

    pub fn is_block_on_disk(&self, block_index: u32) -> bool {
        self.local_copy.as_ref().is_some_and(|local_copy| local_copy.contains_block(block_index))
    }

    /// Returns the highest blocks below `end_block_index` whose first and last are not on disk, about `request_bytes` of them.
    pub fn find_absent_blocks(
        &self,
        index: &PackIndex,
        end_block_index: u32,
        request_bytes: u64,
    ) -> Option<Range<u32>> {
        let mut absent = (0..end_block_index).rev().filter(|&block_index| !self.is_block_on_disk(block_index));
        let last = absent.next()?;
        let fits = |&first: &u32| {
            let range = index.get_byte_range(first..last + 1);
            range.end - range.start <= request_bytes
        };
        Some(absent.take_while(fits).last().unwrap_or(last)..last + 1)
    }

    /// Downloads `blocks` to the disk cache, and returns whether it stored them. At `Priority::Prefetch` they take only
    /// free room.
    pub async fn save_blocks(
        &self,
        index: &Arc<PackIndex>,
        blocks: Range<u32>,
        priority: Priority,
    ) -> Result<bool, PackError> {
        let Some(local_copy) = &self.local_copy else { return Ok(false) };
        let fetched = self.read_durable_blocks(index, blocks.clone(), priority).await?;
        Ok(local_copy.write_blocks(index, blocks.start, fetched, (priority != Priority::Prefetch).into()).await)
    }
}

impl PackSet {
    /// The use count of the page's block in the disk cache, or `None` if it is not known to be there.
    pub(super) fn get_disk_use_count(&self, number: PageNumber) -> Option<u8> {
        self.find_candidates(number).next()?.get_disk_use_count(number)
    }
}

/// How high the disk cache ranks the pages of a manifest. A lookup visits no hot pack, of which a backlog has thousands.
#[derive(Default)]
pub(super) struct PageRanks {
    /// The pages whose newest version is in a hot pack with a loaded index.
    hot_pages: RoaringBitmap,
    /// Oldest first.
    bulk_packs: Vec<Arc<Pack>>,
}

impl PageRanks {
    pub fn new(set: &PackSet) -> Self {
        let mut ranks = Self::default();
        for (pack, index) in set.0.packs.iter().filter_map(|pack| Some((pack, pack.get_loaded_index()?))) {
            if pack.info.tier.has_object() {
                ranks.hot_pages -= index.pages();
                ranks.bulk_packs.push(pack.clone());
            } else {
                ranks.hot_pages |= index.pages();
            }
        }
        ranks
    }

    /// A step wrote a hot page recently, which counts as one use.
    pub fn get_use_count(&self, number: PageNumber) -> u8 {
        if self.hot_pages.contains(number.0) {
            return 1;
        }
        let has_page = |pack: &&Arc<Pack>| pack.get_loaded_index().is_some_and(|index| index.contains(number));
        self.bulk_packs.iter().rfind(has_page).and_then(|pack| pack.get_disk_use_count(number)).unwrap_or(0)
    }
}

impl PackStore {
    /// The bytes of `manifest` that this process would have to read from bulk storage.
    pub fn count_uncached_bulk_bytes(&self, uid: SessionUid, manifest: &Manifest) -> u64 {
        let count_pack = |info| {
            let local_copy = self.0.disk.as_ref().map(|disk| disk.open_pack(uid, info));
            count_uncached_bulk_bytes(info, local_copy.as_ref())
        };
        manifest.packs.iter().filter(|info| info.tier.has_object()).map(count_pack).sum()
    }

    /// 0 without a disk cache.
    pub fn get_disk_cache_capacity_bytes(&self) -> u64 {
        self.0.disk.as_ref().map_or(0, |disk| disk.get_capacity_bytes())
    }

    /// Sets the number of processes that share `ReadConfig::fill_cluster_bytes_per_s`.
    pub fn set_server_count(&self, server_count: usize) {
        self.0.filler.iter().for_each(|filler| filler.rate.lock().set_server_count(server_count));
    }

    pub(crate) fn remove_local_copy(&self, uid: SessionUid) {
        self.0.disk.iter().for_each(|disk| disk.remove_packs(|owner, _| owner == uid));
    }

    /// Periodically removes from the disk cache the packs that their shard does not have, such as those that another
    /// owner replaced or deleted. The task ends with the store.
    pub(crate) fn start_disk_cache_sweeps(&self, shard_count: u16) {
        if self.0.disk.is_none() {
            return;
        }
        let (shared, interval) = (Arc::downgrade(&self.0), self.0.config.disk_cache_sweep_interval);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(interval).await;
                let Some(shared) = shared.upgrade() else { return };
                Self(shared, Default::default()).sweep_disk_cache(shard_count).await;
            }
        });
    }

    async fn sweep_disk_cache(&self, shard_count: u16) {
        let Some(disk) = &self.0.disk else { return };
        let (mut dead_packs, mut packs_by_shard) = (BTreeSet::new(), BTreeMap::<_, Vec<PackId>>::new());
        for pack in disk.list_packs() {
            if pack.shard().0 < shard_count {
                packs_by_shard.entry(pack.shard()).or_default().push(pack);
            } else {
                dead_packs.insert(pack);
            }
        }
        for (shard, packs) in packs_by_shard {
            for batch in packs.chunks(STATUS_BATCH_SIZE) {
                // After a failure the packs stay until the next sweep.
                let reply = self.0.store.query(shard, Query::GetPackStatuses(batch.to_vec())).await;
                let Ok(Reply::PackStatuses(statuses)) = reply else { break };
                let is_dead = |status: &PackStatus| !matches!(status, PackStatus::Reserved | PackStatus::Live);
                dead_packs.extend(batch.iter().zip(statuses).filter(|(_, status)| is_dead(status)).map(|(id, _)| id));
            }
        }
        disk.remove_packs(|_, pack| dead_packs.contains(&pack));
    }
}
