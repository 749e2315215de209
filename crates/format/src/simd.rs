//! Operations on the 64-byte chunks of a page, with the CPU's widest vectors.

use fearless_simd::prelude::*;
use fearless_simd::u8x64;

pub(crate) const CHUNK_BYTES: usize = 64;

/// Bit `i` of the result says whether byte `i` of the two chunks is equal.
#[inline(always)]
pub(crate) fn compare_chunks<S: Simd>(simd: S, left: &[u8], right: &[u8]) -> u64 {
    u8x64::from_slice(simd, left).simd_eq(u8x64::from_slice(simd, right)).to_bitmask()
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
