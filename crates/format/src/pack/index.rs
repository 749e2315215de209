//! The index of a pack: which pages it holds, and where each block is. Block `n` holds the pages whose rank in the
//! bitmap is in `n * pages_per_block..(n + 1) * pages_per_block`.

use std::ops::Range;

use bytes::Bytes;
use roaring::RoaringBitmap;
use xxhash_rust::xxh3::xxh3_64;

use super::{Block, Compression, MAX_BLOCK_BYTES};
use crate::encoding::{Decoder, check_page_size, ensure_well_formed};
use crate::{FormatError, PackInfo, PageNumber};

const VERSION: u8 = 1;
const BLOCK_ENTRY_BYTES: usize = 12;
/// A stored page is at most its size plus a varint of this size.
const MAX_PAGE_HEADER_BYTES: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PagePosition {
    pub block_index: u32,
    pub index_in_block: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct BlockEntry {
    pub end_offset: u64,
    pub hash: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct PackIndex {
    pub(super) compression: Compression,
    pub(super) page_size: u32,
    pub(super) pages_per_block: u32,
    pub(super) pages: RoaringBitmap,
    pub(super) blocks: Vec<BlockEntry>,
}

impl PackIndex {
    /// Decodes the index that ends `bytes`, which is the whole pack.
    pub fn decode_from_pack(info: &PackInfo, bytes: &[u8]) -> Result<Self, FormatError> {
        let (id, expected) = (info.id, info.size_bytes);
        ensure_well_formed!(bytes.len() as u64 == expected, "pack {id} has {} bytes, not {expected}", bytes.len());
        Self::decode(info, &bytes[bytes.len().saturating_sub(info.index_size_bytes as usize)..])
    }

    /// Decodes `bytes` and checks them against every field of `info` that describes the pack's contents.
    pub fn decode(info: &PackInfo, bytes: &[u8]) -> Result<Self, FormatError> {
        let id = info.id;
        if bytes.len() != info.index_size_bytes as usize || xxh3_64(bytes) != info.index_hash {
            return Err(FormatError::ChecksumMismatch(format!("the index of pack {id}")));
        }
        let mut decoder = Decoder(bytes);
        decoder.check_version("pack", VERSION)?;
        let compression = Compression::from_code(decoder.read_u8()?)?;
        let (page_size, pages_per_block) = (decoder.read_u32()?, decoder.read_u32()?);
        check_page_size(page_size)?;
        ensure_well_formed!(
            (1..=MAX_BLOCK_BYTES / page_size).contains(&pages_per_block),
            "pack {id} has pages_per_block {pages_per_block}"
        );

        let block_count = info.page_count.div_ceil(pages_per_block) as usize;
        let mut entries = Decoder(decoder.read_bytes(block_count * BLOCK_ENTRY_BYTES)?);
        let mut blocks = Vec::with_capacity(block_count);
        let mut end_offset = 0;
        while !entries.is_empty() {
            let size_bytes = entries.read_u32()?;
            ensure_well_formed!(
                (1..=pages_per_block * (page_size + MAX_PAGE_HEADER_BYTES)).contains(&size_bytes),
                "pack {id} has a block of {size_bytes} bytes"
            );
            end_offset += u64::from(size_bytes);
            blocks.push(BlockEntry { end_offset, hash: entries.read_u64()? });
        }

        let pages = RoaringBitmap::deserialize_from(&mut decoder.0)
            .map_err(|error| FormatError::Malformed(format!("page bitmap of pack {id}: {error}")))?;
        ensure_well_formed!(
            decoder.is_empty()
                && end_offset + bytes.len() as u64 == info.size_bytes
                && pages.len() == u64::from(info.page_count)
                && (pages.min(), pages.max()) == (Some(info.first_page.0), Some(info.last_page.0)),
            "index of pack {id} disagrees with its manifest entry {info:?}"
        );
        Ok(Self { compression, page_size, pages_per_block, pages, blocks })
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![VERSION, self.compression as u8];
        bytes.extend_from_slice(&self.page_size.to_le_bytes());
        bytes.extend_from_slice(&self.pages_per_block.to_le_bytes());
        for (block, size_bytes) in self.blocks.iter().zip(self.iterate_block_sizes()) {
            bytes.extend_from_slice(&size_bytes.to_le_bytes());
            bytes.extend_from_slice(&block.hash.to_le_bytes());
        }
        self.pages.serialize_into(&mut bytes).expect("writing to a Vec cannot fail");
        bytes
    }

    pub fn page_size(&self) -> u32 {
        self.page_size
    }

    pub fn pages_per_block(&self) -> u32 {
        self.pages_per_block
    }

    pub fn block_count(&self) -> u32 {
        self.blocks.len() as u32
    }

    pub fn pages(&self) -> &RoaringBitmap {
        &self.pages
    }

    pub fn contains(&self, number: PageNumber) -> bool {
        self.pages.contains(number.0)
    }

    pub fn locate_page(&self, number: PageNumber) -> Option<PagePosition> {
        let rank = self.contains(number).then(|| self.pages.rank(number.0) as u32 - 1)?;
        Some(PagePosition { block_index: rank / self.pages_per_block, index_in_block: rank % self.pages_per_block })
    }

    /// The offsets in the pack of `blocks`, which must be within `0..block_count()`.
    pub fn get_byte_range(&self, blocks: Range<u32>) -> Range<u64> {
        let get_offset = |index: u32| index.checked_sub(1).map_or(0, |last| self.blocks[last as usize].end_offset);
        get_offset(blocks.start)..get_offset(blocks.end)
    }

    /// The stored size of each block, in bytes.
    pub fn iterate_block_sizes(&self) -> impl Iterator<Item = u32> {
        let ranges = (0..self.block_count()).map(|block_index| self.get_byte_range(block_index..block_index + 1));
        ranges.map(|range| (range.end - range.start) as u32)
    }

    /// Checks `bytes` against the hash of block `block_index`, which must be below `block_count()`.
    pub fn verify_block(&self, block_index: u32, bytes: Bytes) -> Result<Block, FormatError> {
        if xxh3_64(&bytes) != self.blocks[block_index as usize].hash {
            return Err(FormatError::ChecksumMismatch(format!("block {block_index}")));
        }
        Ok(Block { bytes, page_size: self.page_size, compression: self.compression })
    }

    /// Splits `bytes`, read from `get_byte_range(blocks)`, into verified blocks that share its buffer.
    pub fn verify_blocks(&self, blocks: Range<u32>, mut bytes: Bytes) -> Result<Vec<Block>, FormatError> {
        let verify_next = |block_index| {
            let range = self.get_byte_range(block_index..block_index + 1);
            // A short read yields a short block, which fails its checksum.
            self.verify_block(block_index, bytes.split_to(bytes.len().min((range.end - range.start) as usize)))
        };
        blocks.map(verify_next).collect()
    }
}
