//! Operations on the 64-byte chunks of a page, with the CPU's widest vectors.

use fearless_simd::prelude::*;
use fearless_simd::u8x64;

pub(crate) const CHUNK_BYTES: usize = 64;

/// Bit `i` of the result says whether byte `i` of the two chunks is equal.
#[inline(always)]
pub(crate) fn compare_chunks<S: Simd>(simd: S, left: &[u8], right: &[u8]) -> u64 {
    u8x64::from_slice(simd, left).simd_eq(u8x64::from_slice(simd, right)).to_bitmask()
}

#[inline(always)]
pub(crate) fn count_common_prefix<S: Simd>(simd: S, left: &[u8], right: &[u8]) -> usize {
    let size_bytes = left.len().min(right.len());
    let (left, right) = (&left[..size_bytes], &right[..size_bytes]);
    let Some(last_start) = size_bytes.checked_sub(CHUNK_BYTES) else {
        return left.iter().zip(right).take_while(|(left, right)| left == right).count();
    };
    let chunks = left.as_chunks::<CHUNK_BYTES>().0.iter().zip(right.as_chunks::<CHUNK_BYTES>().0);
    for (index, (left, right)) in chunks.enumerate() {
        let equal_bits = compare_chunks(simd, left, right);
        if equal_bits != u64::MAX {
            return index * CHUNK_BYTES + equal_bits.trailing_ones() as usize;
        }
    }
    // This chunk overlaps bytes that are known to be equal.
    last_start + compare_chunks(simd, &left[last_start..], &right[last_start..]).trailing_ones() as usize
}

/// Starts to load `bytes` into the CPU's second-level cache, and does not wait for them.
pub(crate) fn prefetch_bytes(bytes: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    {
        fearless_simd::kernel!(
            fn prefetch_lines(sse2: Sse2, bytes: &[u8]) {
                use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
                for line in bytes.chunks(CHUNK_BYTES) {
                    _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().cast());
                }
            }
        );
        if let Some(sse2) = fearless_simd::Level::baseline().as_sse2() {
            return prefetch_lines(sse2, bytes);
        }
    }
    std::hint::black_box([bytes.first(), bytes.get(bytes.len() / 2), bytes.last()].map(Option::<&u8>::copied));
}
