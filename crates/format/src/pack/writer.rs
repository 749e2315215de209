//! Writes a pack as a stream. Memory holds one block, the index, and whatever output the caller has not yet taken.

use bytes::Bytes;
use roaring::RoaringBitmap;

use super::index::BlockEntry;
use super::{EncodedBlock, PackIndex, PackOptions};
use crate::encoding::ensure_well_formed;
use crate::{FormatError, PackId, PackInfo, Page, PageNumber, Tier};

/// Takes pages in strictly ascending order, either one at a time or as encoded blocks. After an error, discard it.
pub struct PackWriter {
    index: PackIndex,
    pending_pages: Vec<Page>,
    output: Vec<u8>,
}

pub struct FinishedPack {
    pub info: PackInfo,
    /// The pack from where `take_output` left off. If that was never called, the whole pack.
    pub bytes: Bytes,
    /// A copy of the index that ends `bytes`.
    pub index: Bytes,
}

impl PackWriter {
    pub fn new(page_size: u32, options: PackOptions) -> Self {
        let index = PackIndex {
            compression: options.compression,
            page_size,
            pages_per_block: options.count_block_pages(page_size),
            pages: RoaringBitmap::new(),
            blocks: Vec::new(),
        };
        Self { index, pending_pages: Vec::new(), output: Vec::new() }
    }

    /// A page that is out of order or of another size is reported when its block fills, or by `finish`.
    pub fn add_page(&mut self, page: &Page) -> Result<(), FormatError> {
        self.pending_pages.push(page.clone());
        if self.pending_pages.len() == self.index.pages_per_block as usize {
            self.encode_pending_pages()
        } else {
            Ok(())
        }
    }

    /// Appends a block with this writer's page size and compression. Only the last block may be partly filled.
    pub fn add_block(&mut self, encoded: EncodedBlock) -> Result<(), FormatError> {
        let EncodedBlock { block, hash, numbers } = encoded;
        let index = &mut self.index;
        let is_expected_block = self.pending_pages.is_empty()
            && (block.page_size, block.compression) == (index.page_size, index.compression)
            && index.pages.len().is_multiple_of(index.pages_per_block.into())
            && (1..=index.pages_per_block as usize).contains(&numbers.len());
        if !is_expected_block {
            let message = format!("block of {} pages does not fit the pack's options or position", numbers.len());
            return Err(FormatError::InvalidArgument(message));
        }
        for number in numbers {
            if number == 0 || index.pages.try_push(number).is_err() {
                return Err(FormatError::InvalidArgument(format!("page {number} is out of order")));
            }
        }
        let end_offset = index.get_byte_range(0..index.block_count()).end + block.bytes.len() as u64;
        index.blocks.push(BlockEntry { end_offset, hash });
        self.output.extend_from_slice(&block.bytes);
        Ok(())
    }

    pub fn page_count(&self) -> u32 {
        (self.index.pages.len() + self.pending_pages.len() as u64) as u32
    }

    /// Size of the blocks so far, counting the pages of an unfinished block as uncompressed. Excludes the index.
    pub fn size_bytes(&self) -> u64 {
        let pending_bytes = self.pending_pages.len() as u64 * u64::from(self.index.page_size);
        self.index.get_byte_range(0..self.index.block_count()).end + pending_bytes
    }

    /// Removes and returns the next `size_bytes` of the pack, once that many are ready.
    pub fn take_output(&mut self, size_bytes: usize) -> Option<Bytes> {
        let rest = (self.output.len() >= size_bytes).then(|| self.output.split_off(size_bytes))?;
        Some(std::mem::replace(&mut self.output, rest).into_boxed_slice().into())
    }

    /// Appends the index, after checking that it decodes to what was written. A pack holds at least one page.
    pub fn finish(mut self, id: PackId, tier: Tier) -> Result<FinishedPack, FormatError> {
        if !self.pending_pages.is_empty() {
            self.encode_pending_pages()?;
        }
        let (Some(first_page), Some(last_page)) = (self.index.pages.min(), self.index.pages.max()) else {
            return Err(FormatError::InvalidArgument("pack has no pages".into()));
        };
        self.index.pages.optimize();
        let index = self.index.encode();
        let info = PackInfo {
            id,
            tier,
            is_warm_set: false,
            compression: self.index.compression,
            size_bytes: self.size_bytes() + index.len() as u64,
            index_size_bytes: index.len() as u32,
            index_hash: xxhash_rust::xxh3::xxh3_64(&index),
            first_page: PageNumber(first_page),
            last_page: PageNumber(last_page),
            page_count: self.page_count(),
        };
        ensure_well_formed!(PackIndex::decode(&info, &index)? == self.index, "index of pack {id} does not round-trip");
        self.output.extend_from_slice(&index);
        Ok(FinishedPack { info, bytes: self.output.into_boxed_slice().into(), index: index.into() })
    }

    fn encode_pending_pages(&mut self) -> Result<(), FormatError> {
        let block = EncodedBlock::encode(&self.pending_pages, self.index.page_size, self.index.compression)?;
        self.pending_pages.clear();
        self.add_block(block)
    }
}
