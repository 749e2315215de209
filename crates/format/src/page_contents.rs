//! The bytes of a page in memory, without their longest run of zeros.
//!
//! A B-tree page grows from both ends, and the last page of each table and index is mostly the gap between them. A
//! small database is little else, so leaving the gap out divides its memory, and the cache lines that a step loads, by
//! up to ten. Equal bytes always get the same representation.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

const CHUNK_BYTES: usize = 64;
/// A smaller gap would not lower the allocator's size class.
const MIN_GAP_DIVISOR: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum PageContents {
    Dense(Bytes),
    /// `stored` is the bytes before `gap`, followed by those after it.
    Sparse {
        stored: Arc<[u8]>,
        gap: Range<u32>,
    },
}

impl PageContents {
    /// Returns `None` if `bytes` has no gap that is worth leaving out.
    pub fn create_sparse(bytes: &[u8]) -> Option<Self> {
        let gap = find_longest_gap(bytes);
        if gap.len() * MIN_GAP_DIVISOR <= bytes.len() {
            return None;
        }
        let mut stored: Arc<[u8]> = std::iter::repeat_n(0, bytes.len() - gap.len()).collect();
        let (head, tail) = Arc::make_mut(&mut stored).split_at_mut(gap.start);
        head.copy_from_slice(&bytes[..gap.start]);
        tail.copy_from_slice(&bytes[gap.end..]);
        Some(Self::Sparse { stored, gap: gap.start as u32..gap.end as u32 })
    }

    /// The bytes before the gap, the gap's size, and the bytes after it.
    #[inline]
    pub fn split_at_gap(&self) -> (&[u8], usize, &[u8]) {
        match self {
            Self::Dense(bytes) => (bytes, 0, &[]),
            Self::Sparse { stored, gap } => {
                let (head, tail) = stored.split_at(gap.start as usize);
                (head, gap.len(), tail)
            }
        }
    }
}

fn find_longest_gap(bytes: &[u8]) -> Range<usize> {
    let (chunks, _) = bytes.as_chunks::<CHUNK_BYTES>();
    // The fold has no early exit, so it compiles to vector instructions.
    let is_zero = |chunk: &[u8; CHUNK_BYTES]| {
        chunk.as_chunks().0.iter().fold(0, |bits, word| bits | u64::from_ne_bytes(*word)) == 0
    };
    let (mut longest, mut end) = (0..0, 0);
    while chunks.len() - end > longest.len()
        && let Some(skipped_count) = chunks[end..].iter().position(is_zero)
    {
        let start = end + skipped_count;
        end = start + chunks[start..].iter().take_while(|chunk| is_zero(chunk)).count();
        if end - start > longest.len() {
            longest = start..end;
        }
    }
    longest.start * CHUNK_BYTES..longest.end * CHUNK_BYTES
}
