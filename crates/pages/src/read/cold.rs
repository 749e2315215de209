//! Reads the packs of an offloaded session, of which the hot tier holds nothing.
//!
//! On an idle link a wake costs one round trip to bulk storage: it reads the session's newest objects whole, and the indexes
//! of the others, all in parallel. A step depends on no whole read of more than a few blocks. If `WholeReads` has no room for
//! one, or it is late, the wake reads the index, and the step its own blocks. A late read continues, and what it delivers is
//! cached. A read that found no room starts later, if the step keeps missing.

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Shared, join_all, try_join_all};
use quirelog_format::{Block, FormatError, Manifest, PackId, PackIndex, PackInfo, SessionUid, Tier};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::pack::Pack;
use super::read_ahead_budget::ReadAheadBudget;
use super::whole_reads::WholeReadPermit;
use super::{PackError, PackStore, ReadConfig};
use crate::bulk::{MAX_SAMPLED_READ_BYTES, Priority};

/// A whole read is late after this time, or after that of a small read if that is longer.
const MIN_WHOLE_READ_TIMEOUT: Duration = Duration::from_millis(500);
/// The misses of a step that reads one row: the schema, an interior page and a leaf.
const DESCENT_MISS_COUNT: u64 = 3;

#[derive(Default)]
pub(super) enum WholeReadState {
    #[default]
    Unrequested,
    /// `WholeReads` had no room. `miss_count` counts the reads of blocks since then that have not failed.
    Refused {
        miss_count: u64,
    },
    Started(Arc<WholeRead>),
}

impl WholeReadState {
    fn add_misses(&mut self, count: i64) {
        if let Self::Refused { miss_count } = self {
            *miss_count = miss_count.saturating_add_signed(count);
        }
    }
}

pub(super) struct WholeRead {
    /// Resolves once the blocks are cached, and is closed if the read delivers no index.
    index: Shared<oneshot::Receiver<Arc<PackIndex>>>,
    late_at: Instant,
    /// Whether a waiter has told `WholeReads` that the read was timely or late.
    has_recorded_outcome: AtomicBool,
}

/// The offset and the bytes of a range of an object.
type Part = (u64, Bytes);

/// The cold packs that a wake reads whole: the newest ones that together fit `max_bytes`.
pub(super) fn select_whole_packs(manifest: &Manifest, mut max_bytes: u64) -> impl Iterator<Item = PackId> {
    let packs = manifest.packs.iter().rev().filter(|info| info.tier == Tier::Cold);
    packs.filter_map(move |info| {
        max_bytes = max_bytes.checked_sub(info.size_bytes)?;
        Some(info.id)
    })
}

fn decode_pack(info: &PackInfo, bytes: &Bytes) -> Result<(Arc<PackIndex>, Vec<Block>), FormatError> {
    let index = PackIndex::decode_from_pack(info, bytes)?;
    let blocks = index.verify_blocks(0..index.block_count(), bytes.clone())?;
    Ok((Arc::new(index), blocks))
}

/// Returns the bytes of block `block_index`, unless `parts` lack some. Only a block that spans two parts is copied.
fn extract_block_bytes(index: &PackIndex, block_index: u32, parts: &[Part]) -> Option<Bytes> {
    let range = index.get_byte_range(block_index..block_index + 1);
    let slice_part = |(offset, bytes): &Part| {
        let (start, end) = (range.start.max(*offset), range.end.min(offset + bytes.len() as u64));
        (start < end).then(|| bytes.slice((start - offset) as usize..(end - offset) as usize))
    };
    let slices: Vec<_> = parts.iter().filter_map(slice_part).collect();
    let bytes = if let [bytes] = &slices[..] { bytes.clone() } else { slices.concat().into() };
    (bytes.len() as u64 == range.end - range.start).then_some(bytes)
}

impl ReadConfig {
    /// Whether the cold packs of `manifest` are so small that every wake reads them whole, whatever else is in flight.
    pub(crate) fn is_woken_at_once(&self, manifest: &Manifest) -> bool {
        let packs = manifest.packs.iter().filter(|info| info.tier == Tier::Cold);
        packs.map(|info| info.size_bytes).sum::<u64>() <= self.cold_request_bytes.min(MAX_SAMPLED_READ_BYTES)
    }
}

impl Pack {
    pub async fn load_cold_index(self: &Arc<Self>) -> Result<Arc<PackIndex>, PackError> {
        let (shared, info) = (&self.store.0, &self.info);
        // If the index of a larger pack is cached, a timer is waking the session, or it was open a moment ago. Neither is
        // worth the bandwidth.
        let is_small = self.is_read_whole && info.size_bytes <= shared.config.cold_request_bytes;
        let cached_index = match shared.cold_indexes.get_index(info) {
            Some(index) if !is_small || self.is_on_disk() => return Ok(Arc::new(index)),
            index => index,
        };
        let load_index_alone = async {
            Ok(Arc::new(match cached_index {
                Some(index) => index,
                None => self.read_cold_index(Priority::Demand).await?,
            }))
        };
        // Such a pack takes no longer than its index.
        if is_small && info.size_bytes <= MAX_SAMPLED_READ_BYTES {
            let Some((index, blocks)) = self.read_whole_object(Priority::Demand).await? else {
                return load_index_alone.await;
            };
            self.cache_blocks(&index, 0, &blocks);
            return Ok(index);
        }
        match self.get_or_start_whole_read(|state| self.is_read_whole && matches!(state, WholeReadState::Unrequested)) {
            Some(whole_read) => self.race_whole_read(&whole_read, Some, load_index_alone).await,
            None => load_index_alone.await,
        }
    }

    /// Reads `blocks` for a step. If the wake found no room for the whole read, each further miss tries again, once the misses
    /// have taken more requests than one descent of a B-tree and the whole read together.
    pub(super) async fn read_cold_blocks(
        self: &Arc<Self>,
        index: &Arc<PackIndex>,
        blocks: Range<u32>,
        priority: Priority,
    ) -> Result<Vec<Block>, PackError> {
        let shared = &self.store.0;
        let extra_part_count = self.info.size_bytes / shared.config.cold_request_bytes.max(1);
        let should_start = |state: &WholeReadState| match state {
            WholeReadState::Refused { miss_count } => *miss_count >= DESCENT_MISS_COUNT + extra_part_count,
            _ => false,
        };
        let whole_read = self.get_or_start_whole_read(should_start);
        let read_blocks_alone = self.read_durable_blocks(index, blocks.clone(), priority);
        let Some(whole_read) = whole_read else {
            self.whole_read.lock().add_misses(1);
            // The step repeats a failed read, which shows no need for more blocks.
            return read_blocks_alone.await.inspect_err(|_| self.whole_read.lock().add_misses(-1));
        };
        let get_block = |block_index| shared.memory.get_block(self.get_cache_key(), block_index);
        self.race_whole_read(&whole_read, |_| blocks.map(get_block).collect(), read_blocks_alone).await
    }

    /// Starts `read_alone` only if `whole_read` is late or fails, or `get_result` finds nothing after it.
    async fn race_whole_read<T>(
        &self,
        whole_read: &WholeRead,
        get_result: impl FnOnce(Arc<PackIndex>) -> Option<T>,
        read_alone: impl Future<Output = Result<T, PackError>>,
    ) -> Result<T, PackError> {
        let (window, mut read_alone) = (&self.store.0.whole_reads, pin!(read_alone));
        let is_first_outcome = || !whole_read.has_recorded_outcome.swap(true, Ordering::Relaxed);
        let index = match timeout_at(whole_read.late_at, whole_read.index.clone()).await {
            Ok(index) => index,
            Err(_) => tokio::select! {
                biased;
                index = whole_read.index.clone() => index,
                result = &mut read_alone => {
                    if result.is_ok() && is_first_outcome() {
                        window.record_late_read(self.info.size_bytes);
                    }
                    return result;
                }
            },
        };
        if index.is_ok() && is_first_outcome() {
            window.record_timely_read(self.info.size_bytes);
        }
        match index.ok().and_then(get_result) {
            Some(result) => Ok(result),
            None => read_alone.await,
        }
    }

    /// A pack has at most one whole read, which outlives its waiters, for up to `BulkConfig::demand_timeout`.
    fn get_or_start_whole_read(
        self: &Arc<Self>,
        should_start: impl FnOnce(&WholeReadState) -> bool,
    ) -> Option<Arc<WholeRead>> {
        let mut state = self.whole_read.lock();
        if should_start(&state) {
            let budget = ReadAheadBudget::for_session(&self.store, self.uid);
            match (self.store.0.whole_reads.try_acquire(self.info.size_bytes, &budget), &*state) {
                (Some(permit), _) => *state = WholeReadState::Started(Arc::new(self.start_whole_read(permit))),
                (None, WholeReadState::Unrequested) => *state = WholeReadState::Refused { miss_count: 0 },
                (None, _) => {}
            }
        }
        if let WholeReadState::Started(whole_read) = &*state { Some(whole_read.clone()) } else { None }
    }

    fn start_whole_read(self: &Arc<Self>, permit: WholeReadPermit) -> WholeRead {
        let (store, key, size_bytes) = (self.store.clone(), self.get_object_key(), self.info.size_bytes);
        let (pack, (sender, receiver)) = (Arc::downgrade(self), oneshot::channel());
        tokio::spawn(async move {
            let part_count = size_bytes.div_ceil(store.0.config.cold_request_bytes.max(1));
            let read_part = |part_index| {
                let range = size_bytes * part_index / part_count..size_bytes * (part_index + 1) / part_count;
                let offset = range.start;
                store.0.bulk.read_range(key, range, Priority::Demand, move |bytes| Ok((offset, bytes)))
            };
            // The reads of the index and of single blocks report the cause of a failure.
            let parts = join_all((0..part_count).map(read_part)).await.into_iter().flatten().collect();
            let cache_parts = move || Self::cache_parts(&pack, parts, permit);
            let index = if part_count == 1 { cache_parts() } else { store.start_computation(cache_parts).await };
            index.map(|index| sender.send(index))
        });
        let late_at = Instant::now() + MIN_WHOLE_READ_TIMEOUT.max(self.store.0.bulk.estimate_max_latency());
        WholeRead { index: receiver.shared(), late_at, has_recorded_outcome: AtomicBool::new(false) }
    }

    /// Caches every intact block of `parts`, if they or another read have the index.
    fn cache_parts(pack: &Weak<Self>, parts: Vec<Part>, _permit: WholeReadPermit) -> Option<Arc<PackIndex>> {
        let pack = pack.upgrade()?;
        let decode_last_part = || {
            let (_, bytes) = parts.last()?;
            let bytes = bytes.get(bytes.len().checked_sub(pack.info.index_size_bytes as usize)?..)?;
            let index = PackIndex::decode(&pack.info, bytes).ok()?;
            pack.store.0.cold_indexes.insert_index(&pack.info, bytes);
            Some(Arc::new(index))
        };
        let index = pack.get_loaded_index().cloned().or_else(decode_last_part)?;
        let mut block_index = 0;
        while block_index < index.block_count() {
            let verify_block = |other| index.verify_block(other, extract_block_bytes(&index, other, &parts)?).ok();
            let blocks: Vec<_> = (block_index..index.block_count()).map_while(verify_block).collect();
            if !blocks.is_empty() {
                pack.cache_blocks(&index, block_index, &blocks);
            }
            block_index += blocks.len() as u32 + 1;
        }
        Some(index)
    }

    fn cache_blocks(&self, index: &Arc<PackIndex>, first_block_index: u32, blocks: &[Block]) {
        self.local_copy.iter().for_each(|local_copy| local_copy.insert_blocks(index, first_block_index, blocks, 0));
        self.store.0.memory.insert_blocks(self.get_cache_key(), first_block_index, blocks);
    }

    fn is_on_disk(&self) -> bool {
        self.count_uncached_bulk_bytes() == 0
    }

    async fn read_cold_index(&self, priority: Priority) -> Result<PackIndex, PackError> {
        let (index, bytes) = self.store.read_bulk_index(self.uid, &self.info, priority).await?;
        self.store.0.cold_indexes.insert_index(&self.info, &bytes);
        Ok(index)
    }

    /// Takes one request. Returns `None` if the bytes fail a check. The reads of single blocks then find out which pages are
    /// damaged.
    async fn read_whole_object(&self, priority: Priority) -> Result<Option<(Arc<PackIndex>, Vec<Block>)>, PackError> {
        let (shared, info) = (&self.store.0, &self.info);
        let bytes = match shared.bulk.read_range(self.get_object_key(), 0..info.size_bytes, priority, Ok).await {
            Err(PackError::Corrupt(_)) => return Ok(None),
            bytes => bytes?,
        };
        Ok(decode_pack(info, &bytes).ok().inspect(|_| shared.cold_indexes.insert_index(info, &bytes)))
    }

    async fn prefetch_cold_pack(&self) -> Result<(), PackError> {
        let has_index = self.store.0.cold_indexes.get_index(&self.info).is_some();
        match self.local_copy.as_ref().filter(|_| self.is_read_whole && !self.is_on_disk()) {
            Some(local_copy) => {
                if let Some((index, blocks)) = self.read_whole_object(Priority::Prefetch).await? {
                    local_copy.write_blocks(&index, 0, blocks, 1).await;
                }
            }
            None if has_index => {}
            None => drop(self.read_cold_index(Priority::Prefetch).await?),
        }
        Ok(())
    }
}

impl PackStore {
    /// Keeps the local copy of a bulk pack readable once the pack is cold. After a failure, a wake reads the index from
    /// the object.
    pub(crate) async fn cache_hot_index(&self, info: &PackInfo) {
        if self.0.disk.is_some()
            && let Ok(index) = self.read_hot_blob(info).await
        {
            self.0.cold_indexes.insert_index(info, &index);
        }
    }

    /// Caches the indexes of the cold packs of `manifest`, and saves its small packs and warm set on disk. Nothing keeps
    /// the packs alive, so `Missing` is no evidence of damage.
    pub async fn prefetch_cold_packs(&self, uid: SessionUid, manifest: &Manifest) -> Result<(), PackError> {
        let whole_ids: Vec<_> = select_whole_packs(manifest, self.0.config.cold_request_bytes).collect();
        let infos = manifest.packs.iter().filter(|info| info.tier == Tier::Cold);
        let packs: Vec<_> =
            infos.map(|info| Pack::new(self, uid, info.clone(), whole_ids.contains(&info.id))).collect();
        try_join_all(packs.iter().map(Pack::prefetch_cold_pack)).await.map(drop)
    }
}
