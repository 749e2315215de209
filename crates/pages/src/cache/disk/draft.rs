//! Writes a bulk pack to the disk cache while it is uploaded. Its file gets its name at the end, with the pack's hash.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::{Block, PackId, PackInfo, SessionUid};
use tokio::time::timeout;

use super::directory::{Directory, record_write};
use super::file::{FileName, PackFile};
use super::table::BlockTable;
use super::{DiskCache, SLOW_DISK_TIME, count_bytes, record_dropped_write};

/// No eviction reaches a draft, so one takes at most this share of the capacity.
const MAX_SHARE_DIVISOR: u64 = 4;

/// Dropping it before `finish` deletes the file.
pub(crate) struct DraftPack {
    cache: Arc<DiskCache>,
    uid: SessionUid,
    block_sizes: Vec<u32>,
    size_bytes: u64,
    queue_timeout: Duration,
    /// Only the writer locks it.
    draft: Arc<Mutex<DraftFile>>,
}

#[derive(Default)]
struct DraftFile {
    path: PathBuf,
    file: Option<PackFile>,
    allocated_bytes: AtomicU64,
    /// The index and the use count of each block in the file.
    written_blocks: Vec<(u32, u8)>,
}

impl DiskCache {
    pub fn create_draft(self: &Arc<Self>, uid: SessionUid, pack: PackId) -> DraftPack {
        let path = self.directory.get_path(format!("{:016x}.draft", pack.0));
        let draft = Arc::new(Mutex::new(DraftFile { path, ..DraftFile::default() }));
        DraftPack {
            cache: self.clone(),
            uid,
            block_sizes: Vec::new(),
            size_bytes: 0,
            queue_timeout: SLOW_DISK_TIME,
            draft,
        }
    }
}

impl DraftPack {
    /// Adds the pack's next blocks, each with its use count. It waits for a writer that is behind, but once the disk has
    /// proved slow it skips the blocks that the queue has no room for.
    pub async fn append_blocks(&mut self, blocks: &[(Block, u8)]) {
        for run in blocks.chunk_by(|left, right| (left.1 == 0) == (right.1 == 0)) {
            let (blocks, use_counts): (Vec<_>, Vec<_>) = run.iter().cloned().unzip();
            let (first_block_index, offset, size_bytes) =
                (self.block_sizes.len() as u32, self.size_bytes, count_bytes(&blocks));
            self.block_sizes.extend(blocks.iter().map(|block| block.bytes().len() as u32));
            self.size_bytes += size_bytes;
            let Ok(permit) = timeout(self.queue_timeout, self.cache.reserve_queue_capacity(size_bytes)).await else {
                record_dropped_write(size_bytes);
                self.queue_timeout = Duration::ZERO;
                continue;
            };
            let draft = self.draft.clone();
            self.cache.queue_job(move |directory| {
                let mut draft = draft.lock();
                let max_bytes = directory.get_capacity_bytes() / MAX_SHARE_DIVISOR;
                let may_evict = use_counts[0] > 0 && draft.allocated_bytes.load(Relaxed) + size_bytes <= max_bytes;
                if (may_evict || directory.has_capacity(size_bytes))
                    && record_write(draft.write_blocks(directory, offset, &blocks), size_bytes)
                {
                    draft.written_blocks.extend((first_block_index..).zip(use_counts));
                }
                drop(permit);
            });
        }
    }

    /// `info` describes the pack that the appended blocks form. Unless the disk is slow, they can be read on return.
    pub async fn finish(mut self, info: &PackInfo) {
        let (name, draft) = (FileName { uid: self.uid, key: info.into() }, self.draft.clone());
        let table = BlockTable::new(self.block_sizes.drain(..));
        self.cache.queue_job(move |directory| _ = record_write(draft.lock().publish(directory, name, table), 0));
        timeout(self.queue_timeout, self.cache.wait_for_writes()).await.ok();
    }
}

impl Drop for DraftPack {
    fn drop(&mut self) {
        let draft = self.draft.clone();
        self.cache.queue_job(move |directory| {
            let draft = draft.lock();
            std::fs::remove_file(&draft.path).ok();
            directory.set_allocated_bytes(&draft.allocated_bytes, 0);
        });
    }
}

impl DraftFile {
    fn write_blocks(&mut self, directory: &Directory, offset: u64, blocks: &[Block]) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            empty => empty.insert(PackFile::create(&self.path)?),
        };
        let result = file.write_blocks(offset, blocks);
        directory.set_allocated_bytes(&self.allocated_bytes, file.get_allocated_bytes()?);
        result
    }

    fn publish(&mut self, directory: &Directory, name: FileName, table: BlockTable) -> io::Result<()> {
        let Some(file) = self.file.take() else { return Ok(()) };
        self.written_blocks.iter().for_each(|&(block_index, use_count)| table.mark_present(block_index, use_count));
        file.write_trailer(name.key, &table)?;
        std::fs::rename(&self.path, directory.get_path(name))?;
        directory.set_allocated_bytes(&self.allocated_bytes, 0);
        directory.add_file(name, file, table)
    }
}
