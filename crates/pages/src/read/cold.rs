//! Reads the packs of an offloaded session, of which the hot tier holds nothing.
//!
//! A wake reads the packs of its `WakePlan` whole, and the indexes of the others, all in parallel. A step depends on no whole
//! read of more than a few blocks. While one waits for room in `WholeReads`, or is late, the wake reads the index, and the step its
//! own blocks. A late read continues, and what it delivers is cached. A read that found no room starts later, if steps keep missing.

use std::mem::replace;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Shared, join_all, try_join_all};
use quirelog_format::{Block, FormatError, Manifest, PackIndex, PackInfo, SessionUid, Tier};
use tokio::sync::oneshot;
use tokio::time::sleep_until;

use super::pack::Pack;
use super::read_ahead_budget::ReadAheadBudget;
use super::wake_plan::{MissHistory, WakePlan, WholeReadPolicy};
use super::whole_reads::{LateTime, PermitRequest, WholeReadPermit};
use super::{PackError, PackSet, PackStore, ReadConfig};
use crate::bulk::{MAX_SAMPLED_READ_BYTES, Priority};

#[derive(Default)]
pub(super) struct WholeReadState {
    /// Queued, in flight or finished.
    read: Option<Arc<WholeRead>>,
    /// Whether the wake has requested its whole read, or has declined it.
    has_wake_requested: bool,
    /// Set by `PackSet::expect_serial_reads`.
    expects_serial_reads: bool,
    misses: MissHistory,
}

impl WholeReadState {
    /// The policy of a pack that has `planned_policy` in its `WakePlan`.
    fn get_policy(&self, planned_policy: WholeReadPolicy) -> WholeReadPolicy {
        match planned_policy {
            WholeReadPolicy::AfterMisses if self.expects_serial_reads => WholeReadPolicy::AtWake,
            policy => policy,
        }
    }

    /// Returns true at most once, and only while the policy is `AtWake`.
    fn take_wake_request(&mut self, planned_policy: WholeReadPolicy) -> bool {
        self.get_policy(planned_policy) == WholeReadPolicy::AtWake && !replace(&mut self.has_wake_requested, true)
    }
}

struct WholeRead {
    /// Resolves once the blocks are cached, and is closed if the read delivers no index.
    index: Shared<oneshot::Receiver<Arc<PackIndex>>>,
    late_at: LateTime,
    /// Whether a waiter has told `WholeReads` that the read was timely or late.
    has_recorded_outcome: AtomicBool,
}

/// The offset and the bytes of a range of an object.
type Part = (u64, Bytes);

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
        let is_small = self.is_read_at_wake() && info.size_bytes <= shared.config.cold_request_bytes;
        let cached_index = match shared.cold_indexes.get_index(info) {
            Some(index) if !is_small || self.is_on_disk() => {
                self.whole_read.lock().has_wake_requested = true;
                return Ok(Arc::new(index));
            }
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
        match self.get_or_start_whole_read(|state| state.take_wake_request(self.plan.whole_read)) {
            Some(whole_read) => self.race_whole_read(&whole_read, Some, load_index_alone).await,
            None => load_index_alone.await,
        }
    }

    /// Reads `blocks` for a step. Once the misses justify a whole read, each further one requests it.
    pub(super) async fn read_cold_blocks(
        self: &Arc<Self>,
        index: &Arc<PackIndex>,
        blocks: Range<u32>,
        priority: Priority,
    ) -> Result<Vec<Block>, PackError> {
        let whole_read = self.get_or_start_whole_read(|state| {
            // The first serial reader may arrive after the index was loaded.
            let policy = state.get_policy(self.plan.whole_read);
            (policy != self.plan.whole_read && state.take_wake_request(self.plan.whole_read))
                || state.misses.justifies_whole_read(policy, index.block_count(), self.count_parts())
        });
        let read_blocks_alone = async {
            let round_number = self.whole_read.lock().misses.record_miss(blocks.start);
            let result = self.read_durable_blocks(index, blocks.clone(), priority).await;
            result.inspect(|_| self.whole_read.lock().misses.record_delivery(round_number))
        };
        let Some(whole_read) = whole_read else { return read_blocks_alone.await };
        let get_block = |block_index| self.store.0.memory.get_block(self.get_cache_key(), block_index);
        self.race_whole_read(&whole_read, |_| blocks.clone().map(get_block).collect(), read_blocks_alone).await
    }

    /// Starts `read_alone` only if `whole_read` is queued, is late or fails, or `get_result` finds nothing after it.
    async fn race_whole_read<T>(
        &self,
        whole_read: &WholeRead,
        get_result: impl FnOnce(Arc<PackIndex>) -> Option<T>,
        read_alone: impl Future<Output = Result<T, PackError>>,
    ) -> Result<T, PackError> {
        let (window, mut read_alone) = (&self.store.0.whole_reads, pin!(read_alone));
        let is_first_outcome = || !whole_read.has_recorded_outcome.swap(true, Ordering::Relaxed);
        let race_single_read = async {
            let late_at = whole_read.late_at.get();
            if let Some(late_at) = late_at {
                sleep_until(*late_at).await;
            }
            (read_alone.as_mut().await, late_at.is_some())
        };
        let index = tokio::select! {
            biased;
            index = whole_read.index.clone() => index,
            (result, is_late) = race_single_read => {
                if result.is_ok() && is_late && is_first_outcome() {
                    window.record_late_read(self.info.size_bytes);
                }
                return result;
            }
        };
        if index.is_ok() && is_first_outcome() {
            window.record_timely_read(self.info.size_bytes);
        }
        match index.ok().and_then(get_result) {
            Some(result) => Ok(result),
            None => read_alone.await,
        }
    }

    /// A pack sends at most one whole read, which outlives its waiters, for up to `BulkConfig::demand_timeout`.
    fn get_or_start_whole_read(
        self: &Arc<Self>,
        should_start: impl FnOnce(&mut WholeReadState) -> bool,
    ) -> Option<Arc<WholeRead>> {
        let mut state = self.whole_read.lock();
        if state.read.is_none() && should_start(&mut state) {
            let budget = ReadAheadBudget::for_session(&self.store, self.uid);
            let request = self.store.0.whole_reads.request_permit(self.info.size_bytes, budget);
            state.read = request.map(|request| Arc::new(self.start_whole_read(request)));
        }
        state.read.clone()
    }

    fn start_whole_read(self: &Arc<Self>, PermitRequest { permit, late_at }: PermitRequest) -> WholeRead {
        let (store, key, size_bytes) = (self.store.clone(), self.get_object_key(), self.info.size_bytes);
        let (part_count, hedging) = (self.count_parts(), self.plan.hedging);
        let (pack, (sender, receiver)) = (Arc::downgrade(self), oneshot::channel());
        tokio::spawn(async move {
            let Some(permit) = permit.await.ok().filter(|_| pack.strong_count() > 0) else {
                pack.upgrade()?.whole_read.lock().read = None;
                return None;
            };
            let read_part = |part_index| {
                let range = size_bytes * part_index / part_count..size_bytes * (part_index + 1) / part_count;
                let offset = range.start;
                store.0.bulk.read_range(key, range, Priority::Demand, hedging, move |bytes| Ok((offset, bytes)))
            };
            // The reads of the index and of single blocks report the cause of a failure.
            let parts = join_all((0..part_count).map(read_part)).await.into_iter().flatten().collect();
            let cache_parts = move || Self::cache_parts(&pack, parts, permit);
            let index = if part_count == 1 { cache_parts() } else { store.start_computation(cache_parts).await };
            index.map(|index| sender.send(index))
        });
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

    fn is_read_at_wake(&self) -> bool {
        self.plan.whole_read == WholeReadPolicy::AtWake
    }

    fn count_parts(&self) -> u64 {
        self.info.size_bytes.div_ceil(self.store.0.config.cold_request_bytes.max(1))
    }

    fn is_on_disk(&self) -> bool {
        self.count_uncached_bulk_bytes() == 0
    }

    async fn read_cold_index(&self, priority: Priority) -> Result<PackIndex, PackError> {
        let (index, bytes) = self.store.read_bulk_index(self.uid, &self.info, priority, self.plan.hedging).await?;
        self.store.0.cold_indexes.insert_index(&self.info, &bytes);
        Ok(index)
    }

    /// Takes one request. Returns `None` if the bytes fail a check. The reads of single blocks then find out which pages are
    /// damaged.
    async fn read_whole_object(&self, priority: Priority) -> Result<Option<(Arc<PackIndex>, Vec<Block>)>, PackError> {
        let (shared, info) = (&self.store.0, &self.info);
        let bytes = match shared
            .bulk
            .read_range(self.get_object_key(), 0..info.size_bytes, priority, self.plan.hedging, Ok)
            .await
        {
            Err(PackError::Corrupt(_)) => return Ok(None),
            bytes => bytes?,
        };
        Ok(decode_pack(info, &bytes).ok().inspect(|_| shared.cold_indexes.insert_index(info, &bytes)))
    }

    async fn prefetch_cold_pack(&self) -> Result<(), PackError> {
        let has_index = self.store.0.cold_indexes.get_index(&self.info).is_some();
        match self.local_copy.as_ref().filter(|_| self.is_read_at_wake() && !self.is_on_disk()) {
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

impl PackSet {
    /// Announces a step that finds its pages one after another. From now on the first miss in a cold pack within
    /// `ReadConfig::wake_read_bytes` requests a whole read, as in a session without a warm set.
    pub fn expect_serial_reads(&self) {
        let packs = self.0.packs.iter().filter(|pack| pack.plan.whole_read == WholeReadPolicy::AfterMisses);
        packs.for_each(|pack| pack.whole_read.lock().expects_serial_reads = true);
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
        let plan = WakePlan::for_prefetch(&self.0.config, manifest);
        let infos = manifest.packs.iter().filter(|info| info.tier == Tier::Cold);
        let packs: Vec<_> = infos.map(|info| Pack::new(self, uid, info.clone(), plan.get_pack_plan(info.id))).collect();
        try_join_all(packs.iter().map(Pack::prefetch_cold_pack)).await.map(drop)
    }
}
