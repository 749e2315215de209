//! A block: consecutive pages of a pack, each compressed by itself, so that reading one page decompresses one page.

use std::sync::Arc;

use bytes::Bytes;

use super::Compression;
use crate::encoding::{Decoder, check_page_size, ensure_well_formed, write_varint};
use crate::{FormatError, Page, PageNumber};

/// The stored bytes of a block whose checksum has been verified. Cloning shares them.
#[derive(Clone, Debug)]
pub struct Block {
    pub(super) bytes: Bytes,
    pub(super) page_size: u32,
    pub(super) compression: Compression,
}

impl Block {
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns a copy in allocations of at most `chunk_size_bytes`.
    pub fn copy_to_chunks(&self, chunk_size_bytes: usize) -> ChunkedBlock {
        let chunks = self.bytes.chunks(chunk_size_bytes).map(Box::from).collect();
        ChunkedBlock { chunks, page_size: self.page_size, compression: self.compression }
    }

    /// Decompresses the page at `index_in_block`, which `PackIndex::locate_page` returned for `number`.
    pub fn read_page(&self, number: PageNumber, index_in_block: u32) -> Result<Page, FormatError> {
        let mut page = vec![0; self.page_size as usize];
        self.compression.decompress_page(self.find_stored_page(index_in_block)?, &mut page)?;
        Ok(Page::new(number, page.into()))
    }

    fn find_stored_page(&self, index_in_block: u32) -> Result<&[u8], FormatError> {
        let mut decoder = Decoder(&self.bytes);
        for _ in 0..index_in_block {
            read_stored_page(&mut decoder)?;
        }
        read_stored_page(&mut decoder)
    }

    /// Checks that the block decodes to exactly `expected`.
    pub(super) fn compare_pages(&self, expected: &[Page]) -> Result<(), FormatError> {
        let mut decoder = Decoder(&self.bytes);
        let mut decoded = vec![0; self.page_size as usize];
        for page in expected {
            self.compression.decompress_page(read_stored_page(&mut decoder)?, &mut decoded)?;
            ensure_well_formed!(decoded == page.to_bytes(), "page {} differs from the pack's input", page.number());
        }
        ensure_well_formed!(decoder.is_empty(), "block holds more than {} pages", expected.len());
        Ok(())
    }
}

/// A page that has been read and verified, but not decompressed.
#[derive(Clone)]
pub struct StoredPage {
    pub number: PageNumber,
    pub block: Block,
    pub index_in_block: u32,
}

impl StoredPage {
    pub fn decode(&self) -> Result<Page, FormatError> {
        self.block.read_page(self.number, self.index_in_block)
    }
}

/// A `Block` for a cache. Cloning shares the bytes.
#[derive(Clone)]
pub struct ChunkedBlock {
    chunks: Arc<[Box<[u8]>]>,
    page_size: u32,
    compression: Compression,
}

impl ChunkedBlock {
    pub fn size_bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.len()).sum()
    }

    pub fn to_block(&self) -> Block {
        Block { bytes: self.chunks.concat().into(), page_size: self.page_size, compression: self.compression }
    }
}

fn read_stored_page<'a>(decoder: &mut Decoder<'a>) -> Result<&'a [u8], FormatError> {
    let size_bytes = decoder.read_varint()?;
    decoder.read_bytes(size_bytes as usize)
}

fn write_stored_page(bytes: &mut Vec<u8>, stored: &[u8]) {
    write_varint(bytes, stored.len() as u32);
    bytes.extend_from_slice(stored);
}

/// A block ready for `PackWriter::add_block`. Blocks are independent, so they can be encoded in parallel.
pub struct EncodedBlock {
    pub(super) block: Block,
    pub(super) hash: u64,
    pub(super) numbers: Vec<u32>,
}

impl EncodedBlock {
    pub fn block(&self) -> &Block {
        &self.block
    }

    pub fn iterate_page_numbers(&self) -> impl Iterator<Item = PageNumber> {
        self.numbers.iter().copied().map(PageNumber)
    }

    /// Compresses `pages`, then decompresses the result and compares it with them.
    pub fn encode(pages: &[Page], page_size: u32, compression: Compression) -> Result<Self, FormatError> {
        check_page_size(page_size)?;
        let mut bytes = Vec::with_capacity(pages.len() * page_size as usize);
        let (mut page_buffer, mut buffer) = (Vec::new(), Vec::new());
        for page in pages {
            let (number, size_bytes) = (page.number(), page.size_bytes());
            if size_bytes != page_size as usize {
                let message = format!("page {number} has {size_bytes} bytes, but page_size is {page_size}");
                return Err(FormatError::InvalidArgument(message));
            }
            write_stored_page(&mut bytes, compression.compress_page(page.get_bytes(&mut page_buffer), &mut buffer));
        }
        let encoded = Self::new(Block { bytes: bytes.into(), page_size, compression }, pages.iter().map(Page::number));
        encoded.block.compare_pages(pages)?;
        Ok(encoded)
    }

    /// As `encode`, but copies the pages as they are stored, unless one has another page size or compression.
    pub fn copy_pages(pages: &[StoredPage], page_size: u32, compression: Compression) -> Result<Self, FormatError> {
        if pages.iter().any(|page| (page.block.page_size, page.block.compression) != (page_size, compression)) {
            let pages: Vec<_> = pages.iter().map(StoredPage::decode).collect::<Result<_, _>>()?;
            return Self::encode(&pages, page_size, compression);
        }
        let inputs = pages.iter().map(|page| page.block.find_stored_page(page.index_in_block));
        let inputs: Vec<_> = inputs.collect::<Result<_, _>>()?;
        let mut bytes = Vec::with_capacity(pages.len() * page_size as usize);
        inputs.iter().for_each(|stored| write_stored_page(&mut bytes, stored));
        let block = Block { bytes: bytes.into(), page_size, compression };
        let encoded = Self::new(block, pages.iter().map(|page| page.number));
        let mut decoder = Decoder(&encoded.block.bytes);
        for (page, input) in pages.iter().zip(inputs) {
            ensure_well_formed!(
                read_stored_page(&mut decoder)? == input,
                "page {} differs from its source",
                page.number
            );
        }
        Ok(encoded)
    }

    fn new(block: Block, numbers: impl Iterator<Item = PageNumber>) -> Self {
        Self {
            hash: xxhash_rust::xxh3::xxh3_64(&block.bytes),
            block,
            numbers: numbers.map(|number| number.0).collect(),
        }
    }
}
