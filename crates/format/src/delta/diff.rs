//! Finds the operations that turn one version of a page into the next, in one pass.
//!
//! It gets the pages that `edit` declines. A few fixed probes find a shifted cell-pointer array. Only a
//! page with many unexplained bytes, as after defragmentation or a split, pays for a hash table of the base.
//! journal/commit-encoding.md has the measurements behind the constants.

use std::ops::Range;

use fearless_simd::{Level, Simd, dispatch};

use super::mask::{count_masked_bytes, write_masked};
use super::operation::Operation;
use crate::page_contents::ZERO_PAGE;
use crate::simd::{CHUNK_BYTES, compare_chunks, count_common_prefix};

const WORD_BYTES: usize = 8;
/// A shorter unchanged run costs less as part of a literal.
const MIN_KEEP_BYTES: usize = 4;
/// A literal is probed for its end at each of this many bytes, and then at each stride, which is coprime to the table's.
const DENSE_PROBE_BYTES: usize = 4;
const PROBE_STRIDE_BYTES: usize = 5;
const CELL_POINTER_BYTES: isize = 2;
/// Number of literal bytes in one page after which the hash table is built.
const SEARCH_THRESHOLD_BYTES: usize = 128;
/// Distance between the base offsets in the hash table.
const SEARCH_STRIDE_BYTES: usize = 4;
const SEARCH_TABLE_BITS: u32 = 11;
/// A shorter literal is not searched for a period.
const MIN_PERIODIC_BYTES: usize = 32;
const MAX_PERIOD_BYTES: usize = 24;
const PERIODIC_HEADER_BYTES: usize = 4;

/// Appends the operations for `after` to `output`, and returns whether they read `before`. Both versions are
/// zeros in `common_gap`.
pub(super) fn diff_page(before: Option<&[u8]>, after: &[u8], common_gap: Range<usize>, output: &mut Vec<u8>) -> bool {
    dispatch!(Level::new(), simd => diff_page_with(simd, before, after, common_gap, output))
}

/// Whatever uses `simd` is inlined, so that it is compiled for the CPU's widest vectors.
#[inline(always)]
fn diff_page_with<S: Simd>(
    simd: S,
    before: Option<&[u8]>,
    after: &[u8],
    common_gap: Range<usize>,
    output: &mut Vec<u8>,
) -> bool {
    let base = before.unwrap_or(&ZERO_PAGE[..after.len()]);
    assert_eq!(base.len(), after.len(), "both versions of a page have the same size");
    let mut matcher = Matcher { simd, base, after, common_gap, shift: CELL_POINTER_BYTES, table: None };
    let mut reads_base = false;
    let mut literal_total_bytes = 0;
    let mut literal_start = 0;
    let mut offset = 0;
    while offset + WORD_BYTES <= after.len() {
        let may_search = before.is_some() && literal_total_bytes >= SEARCH_THRESHOLD_BYTES;
        let Some((mut operation, mut length)) = matcher.find_match(offset, may_search) else {
            let step_bytes = if offset - literal_start < DENSE_PROBE_BYTES { 1 } else { PROBE_STRIDE_BYTES };
            literal_total_bytes += step_bytes;
            offset += step_bytes;
            continue;
        };
        // The probes and the table are sparse, so a match may have started before the offset at which it was found.
        let source = match operation {
            Operation::Copy { source_offset } => &base[..source_offset],
            Operation::Keep => &base[..offset],
            _ => &ZERO_PAGE[..offset],
        };
        let earlier_bytes = count_common_suffix(source, &after[literal_start..offset]);
        (offset, length) = (offset - earlier_bytes, length + earlier_bytes);
        if let Operation::Copy { source_offset } = &mut operation {
            *source_offset -= earlier_bytes;
        }
        write_literal(simd, after, literal_start..offset, output);
        reads_base |= !matches!(operation, Operation::Zero);
        offset += length;
        literal_start = offset;
        if offset < after.len() || !matches!(operation, Operation::Keep) {
            operation.encode(length, output);
        }
    }
    write_literal(simd, after, literal_start..after.len(), output);
    reads_base && before.is_some()
}

#[inline(always)]
fn write_literal<S: Simd>(simd: S, page: &[u8], range: Range<usize>, output: &mut Vec<u8>) {
    let bytes = &page[range.clone()];
    if bytes.len() >= MIN_PERIODIC_BYTES
        && let Some(period_bytes) = find_period(simd, page, &range)
    {
        // The start of a page has no reference.
        let (head, bytes) = bytes.split_at(period_bytes.saturating_sub(range.start));
        let reference = &page[range.start + head.len() - period_bytes..];
        if count_masked_bytes(bytes, reference) + PERIODIC_HEADER_BYTES < bytes.len() {
            write_plain_literal(head, output);
            let mut masked_bytes = Vec::new();
            write_masked(bytes, reference, &mut masked_bytes);
            return Operation::Periodic { period_bytes, masked_bytes: &masked_bytes }.encode(bytes.len(), output);
        }
    }
    write_plain_literal(bytes, output);
}

fn write_plain_literal(bytes: &[u8], output: &mut Vec<u8>) {
    if !bytes.is_empty() {
        Operation::Literal(bytes).encode(bytes.len(), output);
    }
}

/// The distance at which the bytes in the middle of `range` repeat most, if they do. Cells that come from a sibling
/// page are sorted, and mostly have one size.
#[inline(always)]
fn find_period<S: Simd>(simd: S, page: &[u8], range: &Range<usize>) -> Option<usize> {
    let start = (range.start.midpoint(range.end).saturating_sub(CHUNK_BYTES / 2))
        .clamp(MAX_PERIOD_BYTES, page.len() - CHUNK_BYTES);
    let (mut best_period_bytes, mut best_count) = (None, CHUNK_BYTES as u32 / 4);
    for period_bytes in 2..=MAX_PERIOD_BYTES {
        let count = compare_chunks(simd, &page[start..][..CHUNK_BYTES], &page[start - period_bytes..][..CHUNK_BYTES])
            .count_ones();
        if count > best_count {
            (best_period_bytes, best_count) = (Some(period_bytes), count);
        }
    }
    best_period_bytes
}

struct Matcher<'a, S> {
    simd: S,
    base: &'a [u8],
    after: &'a [u8],
    common_gap: Range<usize>,
    /// Source offset minus target offset of the last copy: neighbouring cells tend to move together.
    shift: isize,
    /// Maps the hash of a word to an offset in `base` that may hold it.
    table: Option<Box<[u16; 1 << SEARCH_TABLE_BITS]>>,
}

impl<S: Simd> Matcher<'_, S> {
    /// Returns an operation other than a literal, and its length, for the bytes at `offset`.
    #[inline(always)]
    fn find_match(&mut self, offset: usize, may_search: bool) -> Option<(Operation<'static>, usize)> {
        let (base, target) = (self.base, &self.after[offset..]);
        let word = read_word(target, 0)?;
        if (word ^ read_word(base, offset)?).trailing_zeros() as usize >= MIN_KEEP_BYTES * 8 {
            return Some((Operation::Keep, self.count_unchanged_bytes(offset)));
        }
        if word == 0 {
            return Some((Operation::Zero, count_common_prefix(self.simd, &ZERO_PAGE, target)));
        }
        let holds_word = |source_offset: &usize| read_word(base, *source_offset) == Some(word);
        let source_offset = [-CELL_POINTER_BYTES, self.shift]
            .into_iter()
            .map(|shift| offset.wrapping_add_signed(shift))
            .find(holds_word)
            .or_else(|| may_search.then(|| self.search_base(word)).filter(holds_word))?;
        self.shift = source_offset as isize - offset as isize;
        Some((Operation::Copy { source_offset }, count_common_prefix(self.simd, &base[source_offset..], target)))
    }

    #[inline(always)]
    fn count_unchanged_bytes(&self, offset: usize) -> usize {
        let mut end = offset;
        if offset < self.common_gap.start {
            end += count_common_prefix(self.simd, &self.base[offset..self.common_gap.start], &self.after[offset..]);
        }
        if self.common_gap.contains(&end) {
            end = self.common_gap.end;
        }
        end + count_common_prefix(self.simd, &self.base[end..], &self.after[end..]) - offset
    }

    #[inline]
    fn search_base(&mut self, word: u64) -> usize {
        let base = self.base;
        usize::from(self.table.get_or_insert_with(|| build_search_table(base))[hash_word(word)])
    }
}

fn build_search_table(base: &[u8]) -> Box<[u16; 1 << SEARCH_TABLE_BITS]> {
    let mut table = Box::new([0; 1 << SEARCH_TABLE_BITS]);
    let mut offset = 0;
    while let Some(word) = read_word(base, offset) {
        table[hash_word(word)] = offset as u16;
        offset += SEARCH_STRIDE_BYTES;
    }
    table
}

/// Fibonacci hashing.
#[inline]
fn hash_word(word: u64) -> usize {
    (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SEARCH_TABLE_BITS)) as usize
}

#[inline]
fn read_word(bytes: &[u8], offset: usize) -> Option<u64> {
    Some(u64::from_le_bytes(*bytes.get(offset..)?.first_chunk()?))
}

fn count_common_suffix(left: &[u8], right: &[u8]) -> usize {
    left.iter().rev().zip(right.iter().rev()).take_while(|(left, right)| left == right).count()
}
