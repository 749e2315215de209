//! Packs: immutable pages in page order, in checksummed blocks, followed by an index.
//!
//! `PackInfo::index_hash` covers the index, and the index holds the hash of each block. So a page that comes out of a
//! `Block` is vouched for by the manifest.

mod block;
mod compression;
mod index;
mod writer;

pub use block::{Block, ChunkedBlock, EncodedBlock, StoredPage};
pub use compression::Compression;
pub use index::{PackIndex, PagePosition};
pub use writer::{FinishedPack, PackWriter};

use bytes::Bytes;

use crate::encoding::ensure_well_formed;
use crate::{FormatError, PackInfo, Page};

/// Upper bound on the uncompressed size of a block.
const MAX_BLOCK_BYTES: u32 = 4 << 20;

/// Both values are recorded in the pack, so a reader needs no configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackOptions {
    pub compression: Compression,
    /// Uncompressed size of the unit that is fetched and checksummed. It is clamped to between one page and 4 MiB.
    pub block_size_bytes: u32,
}

impl PackOptions {
    /// For hot packs, which are written often and soon replaced.
    pub const HOT: Self = Self { compression: Compression::Lz4, block_size_bytes: 16 << 10 };
    /// For hot packs that are rewritten because their shard is short of room.
    pub const DENSE: Self = Self { compression: Compression::Zstd, ..Self::HOT };
    /// For bulk packs, whose index counts against the hot tier's budget.
    pub const BULK: Self = Self { compression: Compression::Zstd, block_size_bytes: 64 << 10 };

    /// The number of pages in every block of a pack but the last.
    pub fn count_block_pages(&self, page_size: u32) -> u32 {
        (self.block_size_bytes.min(MAX_BLOCK_BYTES) / page_size.max(1)).max(1)
    }
}

/// Checks that the whole pack in `bytes` matches `info` and holds exactly `pages`.
pub fn verify_pack(info: &PackInfo, bytes: &[u8], pages: &[Page]) -> Result<(), FormatError> {
    let index = PackIndex::decode_from_pack(info, bytes)?;
    ensure_well_formed!(
        index.pages().iter().eq(pages.iter().map(|page| page.number().0)),
        "pack {} does not hold the page numbers of its input",
        info.id
    );
    for (block_index, expected) in (0..).zip(pages.chunks(index.pages_per_block() as usize)) {
        let range = index.get_byte_range(block_index..block_index + 1);
        let stored = Bytes::copy_from_slice(&bytes[range.start as usize..range.end as usize]);
        index.verify_block(block_index, stored)?.compare_pages(expected)?;
    }
    Ok(())
}
