//! Database pages, the rolling database checksum, and the interface through which SQLite reads pages.

use std::ops::{BitXor, BitXorAssign, Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::page_contents::{PageContents, ZERO_PAGE};
use crate::simd::prefetch_bytes;
use crate::{DatabaseState, PageNumber};

/// The hash of one page, or the XOR of the hashes of pages `1..=page_count` of a database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checksum(pub u64);

impl BitXor for Checksum {
    type Output = Self;

    fn bitxor(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

impl BitXorAssign for Checksum {
    fn bitxor_assign(&mut self, other: Self) {
        self.0 ^= other.0;
    }
}

/// One immutable version of a page. `hash` always covers `number` and the bytes. Cloning shares the bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    number: PageNumber,
    hash: Checksum,
    contents: PageContents,
}

impl Page {
    pub fn new(number: PageNumber, bytes: Bytes) -> Self {
        let hash = hash_page(number, &bytes);
        Self { number, hash, contents: PageContents::create_sparse(&bytes).unwrap_or(PageContents::Dense(bytes)) }
    }

    pub fn copy_from_slice(number: PageNumber, bytes: &[u8]) -> Self {
        let contents = PageContents::create_sparse(bytes).unwrap_or_else(|| PageContents::Dense(bytes.to_vec().into()));
        Self { number, hash: hash_page(number, bytes), contents }
    }

    pub fn number(&self) -> PageNumber {
        self.number
    }

    pub fn hash(&self) -> Checksum {
        self.hash
    }

    pub fn size_bytes(&self) -> usize {
        let (head, gap_bytes, tail) = self.contents.split_at_gap();
        head.len() + gap_bytes + tail.len()
    }

    /// The heap memory that the page holds. A size other than the page size is rounded up by an eighth on average.
    pub fn get_memory_bytes(&self) -> u64 {
        match &self.contents {
            PageContents::Dense(bytes) => bytes.len() as u64,
            PageContents::Sparse { stored, .. } => stored.len() as u64 * 9 / 8,
        }
    }

    /// A range of the page, possibly empty, that holds only zeros.
    pub(crate) fn get_gap(&self) -> Range<usize> {
        let (head, gap_bytes, _) = self.contents.split_at_gap();
        head.len()..head.len() + gap_bytes
    }

    /// The bytes from `offset` that are contiguous in memory. They are empty only at the end of the page.
    pub(crate) fn get_segment(&self, offset: usize) -> &[u8] {
        let (head, gap_bytes, tail) = self.contents.split_at_gap();
        match offset.checked_sub(head.len()) {
            None => &head[offset..],
            Some(offset) if offset < gap_bytes => &ZERO_PAGE[..gap_bytes - offset],
            Some(offset) => &tail[offset - gap_bytes..],
        }
    }

    /// Starts to load the page into the CPU's cache. Nothing depends on the loads, so those of many pages overlap.
    pub fn prefetch(&self) {
        let (head, _, tail) = self.contents.split_at_gap();
        prefetch_bytes(head);
        prefetch_bytes(tail);
    }

    /// As `prefetch`, for the first cache line.
    pub fn prefetch_header(&self) {
        prefetch_bytes(self.contents.split_at_gap().0.get(..1).unwrap_or_default());
    }

    /// Whether it is page 1 or looks like an interior page of a B-tree, which nearly every transaction on that tree reads.
    pub fn is_upper_page(&self) -> bool {
        self.number.0 == 1 || matches!(self.contents.split_at_gap().0.first(), Some(0x02 | 0x05))
    }

    /// # Panics
    /// If `buffer` does not have the page's size.
    pub fn copy_to_slice(&self, buffer: &mut [u8]) {
        let (head, gap_bytes, tail) = self.contents.split_at_gap();
        buffer[..head.len()].copy_from_slice(head);
        buffer[head.len() + gap_bytes..].copy_from_slice(tail);
        buffer[head.len()..][..gap_bytes].fill(0);
    }

    /// Returns the page's bytes, in `buffer` unless they are contiguous already.
    pub fn get_bytes<'a>(&'a self, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        if let PageContents::Dense(bytes) = &self.contents {
            return bytes;
        }
        buffer.resize(self.size_bytes(), 0);
        self.copy_to_slice(buffer);
        buffer
    }

    /// Copies the bytes only if they are not contiguous.
    pub fn to_bytes(&self) -> Bytes {
        if let PageContents::Dense(bytes) = &self.contents { bytes.clone() } else { self.to_vec().into() }
    }

    pub fn to_vec(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.size_bytes()];
        self.copy_to_slice(&mut bytes);
        bytes
    }
}

/// This XXH3 selects AVX2 at run time, which `xxhash_rust` cannot.
fn hash_page(number: PageNumber, bytes: &[u8]) -> Checksum {
    Checksum(twox_hash::XxHash3_64::oneshot_with_seed(u64::from(number.0), bytes))
}

/// Why a page could not be returned. A failed read is never replaced by zeros.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PageReadError {
    /// A non-blocking source does not have the page in memory. Fetch it and run the transaction again.
    #[error("page {0} is not in memory")]
    Miss(PageNumber),
    /// A blocking source failed to fetch the page. The source keeps the cause for its caller.
    #[error("page {0} could not be fetched")]
    FetchFailed(PageNumber),
}

/// One immutable state of a database.
pub trait PageSource: Send + Sync {
    fn state(&self) -> DatabaseState;

    /// Returns page `number`, which must be in `1..=state().page_count`.
    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError>;

    /// Returns page `number` if the source itself holds it. Unlike a clone, that does not wait for the cold cache line
    /// of the page's reference count.
    fn borrow_page(&self, _number: PageNumber) -> Option<&Page> {
        None
    }

    /// Whether the transaction that reads this source should stop, because nobody waits for its result.
    fn is_cancelled(&self) -> bool {
        false
    }
}
