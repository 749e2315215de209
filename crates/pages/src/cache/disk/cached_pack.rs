//! A reader's handle on the blocks of one pack in the disk cache.

use std::io::ErrorKind;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use quirelog_format::{Block, PackIndex, PackInfo, SessionUid};
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::{Instant, timeout};

use super::directory::{Entry, record_write};
use super::file::FileName;
use super::{DiskCache, SLOW_DISK_TIME, count_bytes, record_dropped_write};

pub(crate) struct CachedPack {
    cache: Arc<DiskCache>,
    entry: Arc<Entry>,
}

impl DiskCache {
    pub fn open_pack(self: &Arc<Self>, uid: SessionUid, info: &PackInfo) -> CachedPack {
        CachedPack { cache: self.clone(), entry: self.directory.add_reader(FileName { uid, key: info.into() }) }
    }
}

impl CachedPack {
    /// Returns `None` if the block is not on disk.
    pub fn get_use_count(&self, block_index: u32) -> Option<u8> {
        self.entry.table.get()?.get_use_count(block_index)
    }

    pub fn contains_block(&self, block_index: u32) -> bool {
        self.get_use_count(block_index).is_some()
    }

    /// The size of the blocks that are not on disk, or `None` if none ever was.
    pub fn count_absent_bytes(&self) -> Option<u64> {
        self.entry.table.get().map(|table| table.count_absent_bytes())
    }

    /// Deletes the file once the pack has no reader.
    pub fn mark_dead(&self) {
        self.entry.mark_dead();
    }

    /// Ranks the block higher for eviction. A scan reads a block once for each of its pages, which counts as one use.
    pub fn record_use(&self, block_index: u32) {
        if let Some(table) = self.entry.table.get()
            && table.contains_block(block_index)
            && self.entry.last_read_block.swap(block_index, Relaxed) != block_index
        {
            table.record_use(block_index);
            self.cache.directory.record_use(&self.entry);
        }
    }

    /// Returns the block if that needs no wait for the disk, so a thread that runs steps may call it.
    pub fn try_read_block(&self, index: &PackIndex, block_index: u32) -> Option<Block> {
        self.get_use_count(block_index)?;
        let file = self.cache.directory.find_open_file(&self.entry)?;
        let range = index.get_byte_range(block_index..block_index + 1);
        let bytes = match file.try_read_range(range.clone()) {
            // On tmpfs and overlayfs, one thread at a time risks a wait.
            Err(error) if error.kind() == ErrorKind::Unsupported && !self.cache.is_slow.load(Relaxed) => {
                let _guard = self.cache.blocking_read_lock.try_lock()?;
                file.read_range(range).ok()?
            }
            result => result.ok()?,
        };
        let block = verify_block(&self.entry, index, block_index, bytes.into())?;
        metrics::counter!("quirelog_disk_cache_lookups_total").increment(1);
        metrics::counter!("quirelog_disk_cache_inline_hits_total").increment(1);
        Some(block)
    }

    /// Returns what `complete` makes of the cached ones among `blocks`. If the disk is slow, `complete` also runs
    /// without any, and the first success counts.
    pub async fn read_blocks<E, F: Future<Output = Result<Vec<Block>, E>>>(
        &self,
        index: &Arc<PackIndex>,
        blocks: Range<u32>,
        complete: impl Fn(Vec<Option<Block>>) -> F,
    ) -> Result<Vec<Block>, E> {
        metrics::counter!("quirelog_disk_cache_lookups_total").increment(blocks.len() as u64);
        let mut read = pin!(self.read_from_disk(index, blocks.clone()));
        let delay = if self.cache.is_slow.load(Relaxed) { Duration::ZERO } else { SLOW_DISK_TIME };
        if let Ok(cached) = timeout(delay, &mut read).await {
            return complete(cached).await;
        }
        if !delay.is_zero() {
            self.cache.set_slow(true);
        }
        metrics::counter!("quirelog_disk_cache_slow_reads_total").increment(1);
        tokio::select! {
            biased;
            cached = &mut read => complete(cached).await,
            result = complete(vec![None; blocks.len()]) => match result {
                Ok(blocks) => Ok(blocks),
                Err(error) => {
                    let cached = timeout(SLOW_DISK_TIME, read).await.ok();
                    cached.and_then(|cached| cached.into_iter().collect()).ok_or(error)
                }
            },
        }
    }

    /// Returns one entry for each of `blocks`.
    async fn read_from_disk(&self, index: &Arc<PackIndex>, blocks: Range<u32>) -> Vec<Option<Block>> {
        self.cache.wait_until_loaded().await;
        let misses = vec![None; blocks.len()];
        // A block that is written after this may be missing from the bytes that are read, which is no damage.
        let were_present: Vec<_> = blocks.clone().map(|block_index| self.contains_block(block_index)).collect();
        if !were_present.contains(&true) {
            return misses;
        }
        let Ok(permit) = self.cache.read_permits.clone().acquire_owned().await else { return misses };
        let (cache, entry, index, started_at) = (self.cache.clone(), self.entry.clone(), index.clone(), Instant::now());
        let read = move || {
            let file = cache.directory.open_file(&entry);
            let bytes = file.and_then(|file| file.read_range(index.get_byte_range(blocks.clone())));
            // Without its bytes, each block fails its hash and is forgotten.
            let mut bytes = Bytes::from(bytes.unwrap_or_default());
            let table = entry.table.wait();
            let verify_next = |(block_index, was_present): (u32, bool)| {
                let block = bytes.split_to(bytes.len().min(table.get_block_bytes(block_index) as usize));
                was_present.then(|| verify_block(&entry, &index, block_index, block))?
            };
            let blocks = blocks.zip(were_present).map(verify_next).collect();
            cache.set_slow(started_at.elapsed() > SLOW_DISK_TIME);
            drop(permit);
            blocks
        };
        tokio::task::spawn_blocking(read).await.unwrap_or(misses)
    }

    /// Writes the consecutive `blocks` in the background, unless the writer is behind. With a `use_count` of 0 they are
    /// written only if there is room.
    pub fn insert_blocks(&self, index: &Arc<PackIndex>, first_block_index: u32, blocks: &[Block], use_count: u8) {
        if (first_block_index..).take(blocks.len()).all(|block_index| self.contains_block(block_index))
            || !self.cache.directory.should_admit(blocks, use_count)
        {
            return;
        }
        match self.cache.queue_budget.clone().try_acquire_many_owned(count_bytes(blocks) as u32) {
            Ok(permit) => drop(self.queue_write(permit, index, first_block_index, blocks.to_vec(), use_count)),
            Err(_) => record_dropped_write(count_bytes(blocks)),
        }
    }

    /// As `insert_blocks`, but waits for the writer, however slow. Returns whether it stored the blocks.
    pub async fn write_blocks(
        &self,
        index: &Arc<PackIndex>,
        first_block_index: u32,
        blocks: Vec<Block>,
        use_count: u8,
    ) -> bool {
        let permit = self.cache.reserve_queue_capacity(count_bytes(&blocks)).await;
        self.queue_write(permit, index, first_block_index, blocks, use_count).await == Ok(true)
    }

    fn queue_write(
        &self,
        permit: OwnedSemaphorePermit,
        index: &Arc<PackIndex>,
        first_block_index: u32,
        blocks: Vec<Block>,
        use_count: u8,
    ) -> oneshot::Receiver<bool> {
        let (entry, index, (sender, receiver)) = (self.entry.clone(), index.clone(), oneshot::channel());
        self.cache.queue_job(move |directory| {
            let write = || directory.write_blocks(&entry, &index, first_block_index, &blocks, use_count);
            sender.send(directory.should_admit(&blocks, use_count) && record_write(write(), count_bytes(&blocks))).ok();
            drop(permit);
        });
        receiver
    }
}

impl Drop for CachedPack {
    fn drop(&mut self) {
        self.cache.directory.record_use(&self.entry);
        self.entry.remove_reader();
    }
}

fn verify_block(entry: &Entry, index: &PackIndex, block_index: u32, bytes: Bytes) -> Option<Block> {
    let block = index.verify_block(block_index, bytes).ok();
    if block.is_some() {
        metrics::counter!("quirelog_disk_cache_hits_total").increment(1);
    } else if entry.table.get()?.mark_absent(block_index) {
        // A block that was evicted during the read is absent already.
        metrics::counter!("quirelog_disk_cache_invalid_blocks_total").increment(1);
    }
    block
}
