//! Writes a bulk pack as a stream: batches of pages are compressed and checked in parallel, then uploaded in parts
//! and written to the disk cache.

use std::collections::VecDeque;

use bytes::Bytes;
use futures::future::BoxFuture;
use quirelog_format::{
    EncodedBlock, FormatError, PackId, PackInfo, PackOptions, PackWriter, Page, SessionUid, StoredPage, Tier,
};

use super::local_copy::PageRanks;
use super::{PackError, PackSet, PackStore};
use crate::bulk::Upload;
use crate::cache::DraftPack;

const BLOCKS_PER_BATCH: u32 = 16;
const MAX_CONCURRENT_BATCHES: usize = 8;
/// The maximum takes the cores of a busy session's steps during each of its promotions. See journal/busy-ledger.md.
const BACKGROUND_CONCURRENT_BATCHES: usize = 2;
/// Bounds the pages that wait for the cache, outside its budget.
const MAX_CACHED_BYTES: usize = 16 << 20;

/// Takes pages in strictly ascending order, either all decompressed or all as stored. After an error or a cancelled call, drop it, which aborts the upload.
pub struct BulkPackWriter {
    store: PackStore,
    id: PackId,
    page_size: u32,
    options: PackOptions,
    page_count: u32,
    batch: Vec<Page>,
    stored_batch: Vec<StoredPage>,
    encoding_batches: VecDeque<BoxFuture<'static, Result<Vec<EncodedBlock>, FormatError>>>,
    writer: PackWriter,
    upload: Upload,
    cached_pages: VecDeque<Page>,
    local_copy: Option<DraftPack>,
    page_ranks: PageRanks,
    concurrent_batch_count: usize,
}

impl PackStore {
    /// `pack` must be reserved, and must never be written again, not even after a failure.
    pub fn create_bulk_pack(&self, uid: SessionUid, pack: PackId, page_size: u32) -> BulkPackWriter {
        let options = PackOptions { block_size_bytes: self.0.config.bulk_block_bytes, ..PackOptions::BULK };
        BulkPackWriter {
            store: self.clone(),
            id: pack,
            page_size,
            options,
            page_count: 0,
            batch: Vec::new(),
            stored_batch: Vec::new(),
            encoding_batches: VecDeque::new(),
            writer: PackWriter::new(page_size, options),
            upload: Upload::new(self.0.bulk.clone(), self.get_object_key(uid, pack)),
            cached_pages: VecDeque::new(),
            local_copy: self.0.disk.as_ref().map(|disk| disk.create_draft(uid, pack)),
            page_ranks: PageRanks::default(),
            concurrent_batch_count: MAX_CONCURRENT_BATCHES,
        }
    }
}

impl BulkPackWriter {
    /// Ranks each new block in the disk cache as high as the blocks of `packs` that its pages come from. Other blocks
    /// are cached only if there is room.
    pub fn inherit_use_counts(self, packs: Option<PackSet>) -> Self {
        Self { page_ranks: packs.as_ref().map(PageRanks::new).unwrap_or_default(), ..self }
    }

    /// Leaves the other cores to steps while `is_background` is set.
    pub fn set_background(&mut self, is_background: bool) {
        self.concurrent_batch_count =
            if is_background { BACKGROUND_CONCURRENT_BATCHES } else { MAX_CONCURRENT_BATCHES };
    }

    pub async fn add_page(&mut self, page: Page) -> Result<(), PackError> {
        self.batch.push(page);
        self.count_page().await
    }

    /// Copies `page` without compressing it again.
    pub async fn add_stored_page(&mut self, page: StoredPage) -> Result<(), PackError> {
        self.stored_batch.push(page);
        self.count_page().await
    }

    async fn count_page(&mut self) -> Result<(), PackError> {
        self.page_count += 1;
        if self.page_count.is_multiple_of(BLOCKS_PER_BATCH * self.options.count_block_pages(self.page_size)) {
            self.start_batch();
            self.write_batches(self.concurrent_batch_count - 1).await?;
        }
        Ok(())
    }

    /// Puts `page`, which the pack holds, in the memory cache once `finish` has computed the pack's hash. Beyond
    /// `MAX_CACHED_BYTES` the highest page numbers are kept, since a ledger's newest rows are there.
    pub fn cache_page(&mut self, page: Page) {
        if self.cached_pages.len() >= MAX_CACHED_BYTES / self.page_size as usize {
            self.cached_pages.pop_front();
        }
        self.cached_pages.push_back(page);
    }

    pub fn page_count(&self) -> u32 {
        self.page_count
    }

    /// Returns the manifest entry and the hot blob once the object is durable. A pack holds at least one page.
    pub async fn finish(mut self) -> Result<(PackInfo, Bytes), PackError> {
        self.start_batch();
        self.write_batches(0).await?;
        let pack = self.writer.finish(self.id, Tier::Bulk)?;
        if pack.info.page_count != self.page_count {
            let (id, actual, expected) = (self.id, pack.info.page_count, self.page_count);
            return Err(PackError::Internal(format!("pack {id} holds {actual} of its {expected} input pages")));
        }
        self.store.cache_pages(&pack.info, self.cached_pages);
        self.upload.finish(pack.bytes).await?;
        if let Some(local_copy) = self.local_copy {
            local_copy.finish(&pack.info).await;
        }
        Ok((pack.info, pack.index))
    }

    fn start_batch(&mut self) {
        let (pages, stored_pages) = (std::mem::take(&mut self.batch), std::mem::take(&mut self.stored_batch));
        let (page_size, compression) = (self.page_size, self.options.compression);
        let block_page_count = self.options.count_block_pages(page_size) as usize;
        self.encoding_batches.push_back(self.store.start_computation(move || {
            let encode_block = |pages| EncodedBlock::encode(pages, page_size, compression);
            let copy_block = |pages| EncodedBlock::copy_pages(pages, page_size, compression);
            let blocks = pages.chunks(block_page_count).map(encode_block);
            blocks.chain(stored_pages.chunks(block_page_count).map(copy_block)).collect()
        }));
    }

    async fn write_batches(&mut self, max_remaining: usize) -> Result<(), PackError> {
        while self.encoding_batches.len() > max_remaining
            && let Some(batch) = self.encoding_batches.pop_front()
        {
            let blocks = batch.await?;
            if let Some(local_copy) = &mut self.local_copy {
                let rank_block = |block: &EncodedBlock| {
                    let use_counts = block.iterate_page_numbers().map(|number| self.page_ranks.get_use_count(number));
                    (block.block().clone(), use_counts.max().unwrap_or(0))
                };
                local_copy.append_blocks(&Vec::from_iter(blocks.iter().map(rank_block))).await;
            }
            for block in blocks {
                self.writer.add_block(block)?;
            }
            while let Some(part) = self.writer.take_output(self.store.0.config.bulk.part_size_bytes.max(1)) {
                self.upload.add_part(part).await?;
            }
        }
        Ok(())
    }
}
