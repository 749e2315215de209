//! The disk cache of bulk blocks: one file of fixed size, written as a ring.
//!
//! Every read is checked against the block's hash in the pack index. So a damaged file, a failed write, and a read
//! that races with a write are all just misses, and the cache needs no fsync or recovery. It starts empty.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use quirelog_format::{Block, PackIndex};
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;

use super::PackKey;

const FILE_NAME: &str = "bulk-blocks";
/// Writes beyond this many are skipped, so that a slow disk delays nobody.
const MAX_PENDING_WRITES: usize = 64;
/// Blocks start at multiples of this, which also bounds the number of entries in memory.
const ALIGNMENT_BYTES: u64 = 4096;

#[derive(Clone, Debug)]
pub struct DiskCacheConfig {
    pub directory: PathBuf,
    pub size_bytes: u64,
}

type Key = (PackKey, u32);

/// A position counts all bytes ever written. The file offset is the position modulo the capacity.
#[derive(Default)]
struct Ring {
    next_position: u64,
    positions: FxHashMap<Key, u64>,
    oldest_first: VecDeque<(u64, Key)>,
}

impl Ring {
    /// Evicts the oldest blocks to make room for this one, and returns its file offset.
    fn allocate(&mut self, key: Key, size_bytes: u64, capacity_bytes: u64) -> Option<u64> {
        let size_bytes = size_bytes.next_multiple_of(ALIGNMENT_BYTES);
        if size_bytes > capacity_bytes || self.positions.contains_key(&key) {
            return None;
        }
        let mut position = self.next_position;
        if position % capacity_bytes + size_bytes > capacity_bytes {
            position = position.next_multiple_of(capacity_bytes);
        }
        self.next_position = position + size_bytes;
        while let Some((old_position, old_key)) =
            self.oldest_first.pop_front_if(|(old_position, _)| *old_position + capacity_bytes < self.next_position)
        {
            self.remove(old_key, old_position);
        }
        self.positions.insert(key, position);
        self.oldest_first.push_back((position, key));
        Some(position % capacity_bytes)
    }

    /// Does nothing if the block has since been written at another position.
    fn remove(&mut self, key: Key, position: u64) {
        if self.positions.get(&key) == Some(&position) {
            self.positions.remove(&key);
        }
    }
}

pub(crate) struct DiskCache {
    file: File,
    capacity_bytes: u64,
    ring: Mutex<Ring>,
    pending_writes: Arc<Semaphore>,
}

impl DiskCache {
    pub fn create(config: &DiskCacheConfig) -> io::Result<Arc<Self>> {
        let path = config.directory.join(FILE_NAME);
        let file = std::fs::create_dir_all(&config.directory)
            .and_then(|()| File::options().read(true).write(true).create(true).truncate(true).mode(0o600).open(&path))
            .map_err(|error| io::Error::new(error.kind(), format!("cannot create {}: {error}", path.display())))?;
        let pending_writes = Arc::new(Semaphore::new(MAX_PENDING_WRITES));
        Ok(Arc::new(Self { file, capacity_bytes: config.size_bytes, ring: Mutex::default(), pending_writes }))
    }

    pub fn contains_block(&self, pack: PackKey, block_index: u32) -> bool {
        self.ring.lock().positions.contains_key(&(pack, block_index))
    }

    /// Returns one entry for each of `blocks`.
    pub async fn read_blocks(
        self: &Arc<Self>,
        pack: PackKey,
        index: &Arc<PackIndex>,
        blocks: Range<u32>,
    ) -> Vec<Option<Block>> {
        metrics::counter!("quirelog_disk_cache_lookups_total").increment(blocks.len() as u64);
        let misses = vec![None; blocks.len()];
        if !blocks.clone().any(|block_index| self.contains_block(pack, block_index)) {
            return misses;
        }
        let (cache, index) = (self.clone(), index.clone());
        let read = move || blocks.map(|block_index| cache.read_block(pack, &index, block_index)).collect();
        tokio::task::spawn_blocking(read).await.unwrap_or(misses)
    }

    fn read_block(&self, pack: PackKey, index: &PackIndex, block_index: u32) -> Option<Block> {
        let position = *self.ring.lock().positions.get(&(pack, block_index))?;
        let range = index.get_byte_range(block_index..block_index + 1);
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let read = self.file.read_exact_at(&mut bytes, position % self.capacity_bytes);
        let block = read.ok().and_then(|()| index.verify_block(block_index, bytes.into()).ok());
        if block.is_some() {
            metrics::counter!("quirelog_disk_cache_hits_total").increment(1);
        } else {
            metrics::counter!("quirelog_disk_cache_invalid_blocks_total").increment(1);
            self.ring.lock().remove((pack, block_index), position);
        }
        block
    }

    /// Writes consecutive `blocks` in the background, unless the disk is behind.
    pub fn insert_blocks(self: &Arc<Self>, pack: PackKey, first_block_index: u32, blocks: Vec<Block>) {
        let Ok(permit) = self.pending_writes.clone().try_acquire_owned() else { return };
        let cache = self.clone();
        tokio::task::spawn_blocking(move || {
            for (block_index, block) in (first_block_index..).zip(blocks) {
                let size_bytes = block.bytes().len() as u64;
                let offset = cache.ring.lock().allocate((pack, block_index), size_bytes, cache.capacity_bytes);
                if let Some(Err(error)) = offset.map(|offset| cache.file.write_all_at(block.bytes(), offset)) {
                    metrics::counter!("quirelog_disk_cache_write_failures_total").increment(1);
                    tracing::debug!(%error, "disk cache write failed");
                }
            }
            drop(permit);
        });
    }
}
