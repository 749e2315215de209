//! Point reads of the pages of one manifest.
//!
//! A page comes from the newest pack that holds it. Until the index of every newer pack that might hold it is loaded,
//! the page is a miss, whatever the cache has from older packs.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_format::{Manifest, PackId, PackIndex, Page, PageNumber, SessionUid, Tier};
use rustc_hash::{FxHashMap, FxHashSet};

use super::pack::Pack;
use super::wake_plan::WakePlan;
use super::{PackError, PackStore, RecentBlocks};
use crate::bulk::Priority;
use crate::cache::CachedPack;

/// Limit on the concurrent reads of one `fetch_pages` call.
const MAX_CONCURRENT_READS: usize = 64;

/// An immutable manifest and the means to read it. Cloning shares it. The caller keeps the packs from being cleaned
/// up, by its epoch or by a pin.
#[derive(Clone)]
pub struct PackSet(pub(super) Arc<Contents>);

pub(super) struct Contents {
    pub store: PackStore,
    pub uid: SessionUid,
    manifest: Manifest,
    /// In the manifest's order, oldest first.
    pub packs: Vec<Arc<Pack>>,
}

impl PackSet {
    /// `blobs` are whole hot blobs of any of the packs. The rest, and any that is corrupt, are read on demand.
    pub fn new(store: &PackStore, uid: SessionUid, manifest: Manifest, blobs: &[(PackId, Bytes)]) -> Self {
        Self::build(store, uid, manifest, blobs, &[])
    }

    /// Returns the set for a later manifest of the same session, keeping the loaded indexes. A pack that
    /// `manifest` lacks leaves the caches when the last set that has it is dropped.
    pub fn with_manifest(&self, manifest: Manifest, blobs: &[(PackId, Bytes)]) -> Self {
        let kept_ids: FxHashSet<_> = manifest.packs.iter().map(|info| info.id).collect();
        for pack in &self.0.packs {
            if !kept_ids.contains(&pack.info.id) {
                pack.mark_removed();
                pack.local_copy.iter().for_each(CachedPack::mark_dead);
            }
        }
        Self::build(&self.0.store, self.0.uid, manifest, blobs, &self.0.packs)
    }

    /// Makes the hot packs leave the memory cache when the last set that has them is dropped.
    pub fn release_cached_pages(&self) {
        self.0.packs.iter().for_each(|pack| pack.mark_removed());
    }

    fn build(
        store: &PackStore,
        uid: SessionUid,
        manifest: Manifest,
        blobs: &[(PackId, Bytes)],
        known_packs: &[Arc<Pack>],
    ) -> Self {
        let mut packs = Vec::with_capacity(manifest.packs.len());
        let plan = WakePlan::new(&store.0.config, &manifest);
        let known_packs: FxHashMap<_, _> = known_packs.iter().map(|pack| (pack.get_cache_key(), pack)).collect();
        for info in &manifest.packs {
            // A known pack keeps its earlier tier. The shard holds a bulk pack's index until the epoch ends.
            let known = known_packs.get(&info.into()).map(|pack| Arc::clone(pack));
            let pack =
                known.unwrap_or_else(|| Arc::new(Pack::new(store, uid, info.clone(), plan.get_pack_plan(info.id))));
            if let Some((_, blob)) = blobs.iter().find(|(id, _)| *id == info.id) {
                pack.preload_blob(blob);
            }
            packs.push(pack);
        }
        Self(Arc::new(Contents { store: store.clone(), uid, manifest, packs }))
    }

    pub(crate) fn pack_store(&self) -> &PackStore {
        &self.0.store
    }

    pub fn manifest(&self) -> &Manifest {
        &self.0.manifest
    }

    /// Returns the page if it is in the memory cache.
    pub fn get_page_from_memory(&self, number: PageNumber) -> Option<Page> {
        let pack = self.find_candidates(number).next()?;
        pack.get_page_from_memory(pack.get_loaded_index()?, number)
    }

    /// Whether the memory cache has the version of the page in the manifest's pack at `pack_index`, which must hold it.
    pub(crate) fn is_page_in_memory(&self, pack_index: usize, number: PageNumber) -> bool {
        let pack = &self.0.packs[pack_index];
        pack.get_loaded_index().is_some_and(|index| pack.get_page_from_memory(index, number).is_some())
    }

    /// Returns the page if that needs no wait for I/O.
    pub fn try_read_page(&self, number: PageNumber) -> Option<Page> {
        let pack = self.find_candidates(number).next()?;
        pack.get_cached_page(pack.get_loaded_index()?, number)
    }

    /// As `try_read_page`, for a reader that may return to a block.
    pub(crate) fn try_scan_page(&self, number: PageNumber, recent: &mut RecentBlocks) -> Option<Page> {
        let pack = self.find_candidates(number).next()?;
        pack.get_scanned_page(pack.get_loaded_index()?, number, recent)
    }

    /// The tier of the first pack that a fetch of the page reads.
    pub fn find_page_tier(&self, number: PageNumber) -> Option<Tier> {
        self.find_candidates(number).next().map(|pack| pack.info.tier)
    }

    /// Returns the pages in the order of `numbers`, reading in parallel those that are not in memory. They enter the
    /// cache, which may evict them at any time: a caller that must make progress keeps the result.
    pub async fn fetch_pages(&self, numbers: &[PageNumber], priority: Priority) -> Result<Vec<Page>, PackError> {
        self.load_candidate_indexes(numbers).await?;
        let mut pages = vec![None; numbers.len()];
        let mut reads = BTreeMap::new();
        for (slot, &number) in numbers.iter().enumerate() {
            let located = self.find_candidates(number).next().and_then(|pack| {
                let index = pack.get_loaded_index()?;
                Some((pack, index, index.locate_page(number)?))
            });
            let (pack, index, position) = located.ok_or_else(|| self.describe_absent_page(number))?;
            pages[slot] = pack.get_cached_page(index, number);
            if pages[slot].is_none() {
                let blocks = pack.get_fetch_range(index, position.block_index);
                let read = reads.entry((pack.info.id, blocks.start));
                read.or_insert((pack, index, blocks, Vec::new())).3.push((slot, number, position));
            }
        }
        let reads: Vec<_> = (reads.into_values())
            .map(|(pack, index, blocks, misses)| async move {
                metrics::counter!("quirelog_page_misses_total").increment(misses.len() as u64);
                let fetched = pack.fetch_blocks(index, blocks.clone(), priority).await?;
                let mut pages = Vec::with_capacity(misses.len());
                for (slot, number, position) in misses {
                    let block = &fetched[(position.block_index - blocks.start) as usize];
                    let page = block.read_page(number, position.index_in_block)?;
                    pack.store.0.memory.insert_page(pack.get_cache_key(), page.clone());
                    pages.push((slot, page));
                }
                Ok::<_, PackError>(pages)
            })
            .collect();
        let mut reads = stream::iter(reads).buffer_unordered(MAX_CONCURRENT_READS);
        while let Some(fetched) = reads.try_next().await? {
            for (slot, page) in fetched {
                pages[slot] = Some(page);
            }
        }
        Ok(pages.into_iter().flatten().collect())
    }

    /// Returns the index of `pack`, or `Missing` if the manifest lacks that pack.
    pub async fn load_index(&self, pack: PackId) -> Result<Arc<PackIndex>, PackError> {
        let found = self.0.packs.iter().find(|candidate| candidate.info.id == pack);
        found.ok_or_else(|| PackError::Internal(format!("pack {pack} is not in the manifest")))?.load_index().await
    }

    /// Returns the indexes of the manifest's packs from `first_pack_index` on.
    pub(crate) async fn load_indexes(&self, first_pack_index: usize) -> Result<Vec<Arc<PackIndex>>, PackError> {
        try_join_all(self.0.packs[first_pack_index..].iter().map(Pack::load_index)).await
    }

    /// The packs that hold page `number`, or might because their index is not loaded. Newest first.
    pub(super) fn find_candidates(&self, number: PageNumber) -> impl Iterator<Item = &Arc<Pack>> {
        self.0.packs.iter().rev().filter(move |pack| {
            (pack.info.first_page..=pack.info.last_page).contains(&number)
                && pack.get_loaded_index().is_none_or(|index| index.contains(number))
        })
    }

    /// Loads, in one round trip, every index that could decide which pack has the current version of a page.
    async fn load_candidate_indexes(&self, numbers: &[PageNumber]) -> Result<(), PackError> {
        let mut unloaded = BTreeMap::new();
        for &number in numbers {
            // Another task may load an index between the two checks, so the search ends only at a known holder.
            let is_holder = |pack: &Pack| pack.get_loaded_index().is_some_and(|index| index.contains(number));
            let undecided = self.find_candidates(number).take_while(|pack| !is_holder(pack));
            unloaded.extend(undecided.map(|pack| (pack.info.id, pack)));
        }
        // The other cold packs would each cost a later miss another round trip to bulk storage.
        if unloaded.values().any(|pack| pack.info.tier == Tier::Cold) {
            let cold_packs = self.0.packs.iter().filter(|pack| pack.info.tier == Tier::Cold);
            unloaded.extend(cold_packs.map(|pack| (pack.info.id, pack)));
        }
        let loads: Vec<_> = unloaded.into_values().map(|pack| pack.load_index()).collect();
        try_join_all(loads).await.map(drop)
    }

    pub(super) fn describe_absent_page(&self, number: PageNumber) -> PackError {
        let (version, uid) = (self.0.manifest.version, self.0.uid);
        PackError::Internal(format!("no pack in manifest version {version} of session {uid} holds page {number}"))
    }
}
