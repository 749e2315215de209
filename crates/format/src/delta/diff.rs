//! Finds the operations that turn one version of a page into the next, in one pass.
//!
//! Most changes are a new cell and a cell-pointer array shifted by one entry, which a few fixed probes find. Only a
//! page with many unexplained bytes, as after defragmentation or a split, pays for a hash table of the base.
//! journal/commit-encoding.md has the measurements behind the constants.

use std::ops::Range;

use super::operation::Operation;

const WORD_BYTES: usize = 8;
const CHUNK_BYTES: usize = 64;
/// A shorter unchanged run costs less as part of a literal.
const MIN_KEEP_BYTES: usize = 4;
const CELL_POINTER_BYTES: isize = 2;
/// Number of literal bytes in one page after which the hash table is built.
const SEARCH_THRESHOLD_BYTES: usize = 128;
/// Distance between the base offsets in the hash table.
const SEARCH_STRIDE_BYTES: usize = 4;
const SEARCH_TABLE_BITS: u32 = 11;

static ZERO_PAGE: [u8; 65_536] = [0; 65_536];

/// Appends the operations for `after` to `output`, and returns whether they read `before`. Both versions are
/// zeros in `common_gap`.
pub(super) fn diff_page(before: Option<&[u8]>, after: &[u8], common_gap: Range<usize>, output: &mut Vec<u8>) -> bool {
    let base = before.unwrap_or(&ZERO_PAGE[..after.len()]);
    assert_eq!(base.len(), after.len(), "both versions of a page have the same size");
    let mut matcher = Matcher { base, after, common_gap, shift: CELL_POINTER_BYTES, table: None };
    let mut reads_base = false;
    let mut literal_total_bytes = 0;
    let mut literal_start = 0;
    let mut offset = 0;
    while offset + WORD_BYTES <= after.len() {
        let may_search = before.is_some() && literal_total_bytes >= SEARCH_THRESHOLD_BYTES;
        let Some((mut operation, mut length)) = matcher.find_match(offset, may_search) else {
            literal_total_bytes += 1;
            offset += 1;
            continue;
        };
        // The table is sparse, so a copy may have started before the offset at which it was found.
        if let Operation::Copy { source_offset } = &mut operation {
            while offset > literal_start && *source_offset > 0 && base[*source_offset - 1] == after[offset - 1] {
                (offset, *source_offset, length) = (offset - 1, *source_offset - 1, length + 1);
            }
        }
        write_literal(&after[literal_start..offset], output);
        reads_base |= !matches!(operation, Operation::Zero);
        offset += length;
        literal_start = offset;
        if offset < after.len() || !matches!(operation, Operation::Keep) {
            operation.encode(length, output);
        }
    }
    write_literal(&after[literal_start..], output);
    reads_base && before.is_some()
}

fn write_literal(bytes: &[u8], output: &mut Vec<u8>) {
    if !bytes.is_empty() {
        Operation::Literal(bytes).encode(bytes.len(), output);
    }
}

struct Matcher<'a> {
    base: &'a [u8],
    after: &'a [u8],
    common_gap: Range<usize>,
    /// Source offset minus target offset of the last copy: neighbouring cells tend to move together.
    shift: isize,
    /// Maps the hash of a word to an offset in `base` that may hold it.
    table: Option<Box<[u16; 1 << SEARCH_TABLE_BITS]>>,
}

impl Matcher<'_> {
    /// Returns an operation other than a literal, and its length, for the bytes at `offset`.
    #[inline]
    fn find_match(&mut self, offset: usize, may_search: bool) -> Option<(Operation<'static>, usize)> {
        let (base, target) = (self.base, &self.after[offset..]);
        let word = read_word(target, 0)?;
        if (word ^ read_word(base, offset)?).trailing_zeros() as usize >= MIN_KEEP_BYTES * 8 {
            return Some((Operation::Keep, self.count_unchanged_bytes(offset)));
        }
        if word == 0 {
            return Some((Operation::Zero, count_common_prefix(&ZERO_PAGE, target)));
        }
        let holds_word = |source_offset: &usize| read_word(base, *source_offset) == Some(word);
        let source_offset = [-CELL_POINTER_BYTES, self.shift]
            .into_iter()
            .map(|shift| offset.wrapping_add_signed(shift))
            .find(holds_word)
            .or_else(|| may_search.then(|| self.search_base(word)).filter(holds_word))?;
        self.shift = source_offset as isize - offset as isize;
        Some((Operation::Copy { source_offset }, count_common_prefix(&base[source_offset..], target)))
    }

    fn count_unchanged_bytes(&self, offset: usize) -> usize {
        let mut end = offset;
        if offset < self.common_gap.start {
            end += count_common_prefix(&self.base[offset..self.common_gap.start], &self.after[offset..]);
        }
        if self.common_gap.contains(&end) {
            end = self.common_gap.end;
        }
        end + count_common_prefix(&self.base[end..], &self.after[end..]) - offset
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

fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    let chunks = left.as_chunks::<CHUNK_BYTES>().0.iter().zip(right.as_chunks::<CHUNK_BYTES>().0);
    // The fold has no early exit, so it compiles to vector instructions instead of a call to memcmp.
    let equal_chunks =
        chunks.take_while(|(left, right)| left.iter().zip(*right).fold(0, |bits, (a, b)| bits | (a ^ b)) == 0);
    let mut length = equal_chunks.count() * CHUNK_BYTES;
    while let (Some(left), Some(right)) = (read_word(left, length), read_word(right, length)) {
        if left != right {
            return length + (left ^ right).trailing_zeros() as usize / 8;
        }
        length += WORD_BYTES;
    }
    length + left[length..].iter().zip(&right[length..]).take_while(|(left, right)| left == right).count()
}
