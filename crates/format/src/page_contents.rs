//! The bytes of a page in memory, without their longest run of zeros.
//!
//! A B-tree page grows from both ends, and the last page of each table and index is mostly the gap between them. A
//! small database is little else, so leaving the gap out divides its memory, and the cache lines that a step loads, by
//! up to ten. Equal bytes always get the same representation.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fearless_simd::{Level, Simd, dispatch};

use crate::simd::{CHUNK_BYTES, compare_chunks};

/// A smaller gap would not lower the allocator's size class.
const MIN_GAP_DIVISOR: usize = 4;

pub(crate) static ZERO_PAGE: [u8; 65_536] = [0; 65_536];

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
        let gap = dispatch!(Level::new(), simd => find_longest_gap(simd, bytes));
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

/// Returns the first of several longest ones. Its branches follow the runs of zeros, not the chunks.
#[inline(always)]
fn find_longest_gap<S: Simd>(simd: S, bytes: &[u8]) -> Range<usize> {
    let (mut longest, mut current) = (0..0, 0..0);
    for (group_index, chunks) in bytes.as_chunks::<CHUNK_BYTES>().0.chunks(u64::BITS as usize).enumerate() {
        let mut zero_bits = 0_u64;
        for chunk in chunks.iter().rev() {
            zero_bits = zero_bits << 1 | u64::from(compare_chunks(simd, chunk, &[0; CHUNK_BYTES]) == u64::MAX);
        }
        while zero_bits != 0 {
            let start = group_index * u64::BITS as usize + zero_bits.trailing_zeros() as usize;
            let end = start + (zero_bits >> zero_bits.trailing_zeros()).trailing_ones() as usize;
            current = if current.end == start { current.start..end } else { start..end };
            if current.len() > longest.len() {
                longest = current.clone();
            }
            // The carry clears the lowest run of ones.
            zero_bits &= zero_bits.wrapping_add(zero_bits & zero_bits.wrapping_neg());
        }
    }
    longest.start * CHUNK_BYTES..longest.end * CHUNK_BYTES
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn gap_is_the_first_longest_run_of_zero_chunks(
            size_bits in 9..=16_usize,
            offsets in proptest::collection::vec(any::<usize>(), 0..12),
        ) {
            let mut bytes = vec![0; 1_usize << size_bits];
            offsets.iter().for_each(|offset| bytes[offset % (1_usize << size_bits)] = 1);
            let count_zero_chunks = |start: usize| bytes[start..].iter().take_while(|byte| **byte == 0).count() / CHUNK_BYTES;
            let start = (0..bytes.len()).step_by(CHUNK_BYTES).rev().max_by_key(|&start| count_zero_chunks(start)).unwrap();
            let gap = dispatch!(Level::new(), simd => find_longest_gap(simd, &bytes));
            prop_assert_eq!(gap, start..start + count_zero_chunks(start) * CHUNK_BYTES);
        }
    }
}
