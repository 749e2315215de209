//! The delta of a B-tree page whose cells have not moved, which is nearly every page that a step writes.
//!
//! It has three parts: the index and value of each new cell pointer, the bytes by which the cell content area grew, and
//! patches for all other differences. The cell count, the start of that area and the shift of the other pointers follow
//! from the first two. Unlike `diff`, the encoder searches for nothing and never expands a page's gap.
//!
//! SQLite puts a new cell just before the previous one, which it usually resembles. So new bytes may be masked against the
//! base's bytes that follow them.

use std::ops::Range;

use fearless_simd::{Level, Simd, dispatch};

use super::btree_page::{EXTENT_FIELDS, Layout, POINTER_BYTES};
use super::mask::{count_masked_bytes, read_masked, write_masked};
use crate::encoding::{Decoder, ensure_well_formed, write_varint};
use crate::simd::count_common_prefix;
use crate::{FormatError, Page};

/// Beyond this, bytes have probably moved, and `diff` finds them.
const MAX_PATCHED_BYTES: usize = 128;
/// A shorter unchanged run costs less as part of a patch.
const MIN_SKIPPED_BYTES: usize = 3;

/// Returns `None` if the change does not suit this encoding. `output` may then hold a part of the delta.
pub(super) fn encode_edit(before: &Page, after: &Page, output: &mut Vec<u8>) -> Option<()> {
    dispatch!(Level::new(), simd => encode_edit_with(simd, before, after, output))
}

#[inline(always)]
fn encode_edit_with<S: Simd>(simd: S, before: &Page, after: &Page, output: &mut Vec<u8>) -> Option<()> {
    let (old_head, new_head) = (before.get_segment(0), after.get_segment(0));
    let (old, new) = (Layout::parse(old_head)?, Layout::parse(new_head)?);
    let has_only_grown = old_head[0] == new_head[0]
        && old.pointers.end <= new.pointers.end
        && new.pointers.end <= new.content_start
        && new.content_start <= old.content_start
        && old.content_start <= before.size_bytes();
    if !has_only_grown {
        return None;
    }
    let cells = after.get_segment(new.content_start).get(..old.content_start - new.content_start)?;
    let other_ranges = [
        0..EXTENT_FIELDS.start,
        EXTENT_FIELDS.end..new.pointers.start,
        new.pointers.end..new.content_start,
        old.content_start..before.size_bytes(),
    ];
    write_pointers(simd, &old_head[old.pointers], &new_head[new.pointers], new.content_start, output)?;
    write_bytes(cells, before.get_segment(old.content_start), output);
    write_patches(simd, before, after, other_ranges, output)
}

/// Returns `None` unless `new_pointers` are `old_pointers` with insertions.
#[inline(always)]
fn write_pointers<S: Simd>(
    simd: S,
    mut old_pointers: &[u8],
    mut new_pointers: &[u8],
    content_start: usize,
    output: &mut Vec<u8>,
) -> Option<()> {
    write_varint(output, ((new_pointers.len() - old_pointers.len()) / POINTER_BYTES) as u32);
    while new_pointers.len() > old_pointers.len() {
        let kept_count = count_common_prefix(simd, old_pointers, new_pointers) / POINTER_BYTES;
        let (pointer, remainder) = new_pointers[kept_count * POINTER_BYTES..].split_first_chunk()?;
        write_varint(output, kept_count as u32);
        write_varint(output, u16::from_be_bytes(*pointer).wrapping_sub(content_start as u16).into());
        (old_pointers, new_pointers) = (&old_pointers[kept_count * POINTER_BYTES..], remainder);
    }
    (old_pointers == new_pointers).then_some(())
}

/// Each patch is its distance from the end of the previous one, and its bytes.
#[inline(always)]
fn write_patches<S: Simd>(
    simd: S,
    before: &Page,
    after: &Page,
    ranges: [Range<usize>; 4],
    output: &mut Vec<u8>,
) -> Option<()> {
    let (mut previous_end, mut remaining_bytes) = (0, MAX_PATCHED_BYTES);
    for Range { start: mut offset, end } in ranges {
        while offset < end {
            let (old, new) = (before.get_segment(offset), after.get_segment(offset));
            let size_bytes = (end - offset).min(old.len()).min(new.len());
            // Two gaps share their zeros.
            let equal_bytes = if old.as_ptr() == new.as_ptr() {
                size_bytes
            } else {
                count_common_prefix(simd, &old[..size_bytes], new)
            };
            offset += equal_bytes;
            if equal_bytes < size_bytes {
                // The reference ends with the range too, since the new cells after it are applied first.
                let (old, new) = (&old[equal_bytes..size_bytes], &new[equal_bytes..size_bytes]);
                let patch_bytes = count_patch_bytes(old, &new[..new.len().min(remaining_bytes + 1)]);
                remaining_bytes = remaining_bytes.checked_sub(patch_bytes)?;
                write_varint(output, (offset - previous_end) as u32);
                write_bytes(&new[..patch_bytes], &old[patch_bytes..], output);
                offset += patch_bytes;
                previous_end = offset;
            }
        }
    }
    Some(())
}

/// The first bytes of `old` and `new` differ.
fn count_patch_bytes(old: &[u8], new: &[u8]) -> usize {
    let mut end = 1;
    for (offset, (old_byte, new_byte)) in old.iter().zip(new).enumerate() {
        if offset >= end + MIN_SKIPPED_BYTES {
            break;
        }
        if old_byte != new_byte {
            end = offset + 1;
        }
    }
    end
}

fn write_bytes(bytes: &[u8], reference: &[u8], output: &mut Vec<u8>) {
    let is_masked = reference.len() >= bytes.len() && count_masked_bytes(bytes, reference) < bytes.len();
    write_varint(output, (bytes.len() as u32) << 1 | u32::from(is_masked));
    if is_masked { write_masked(bytes, reference, output) } else { output.extend_from_slice(bytes) }
}

/// Turns `page` from the base into the result in place.
pub(super) fn apply_edit(delta: &[u8], page: &mut [u8]) -> Result<(), FormatError> {
    let Some(mut layout) = Layout::parse(page).filter(|layout| layout.content_start <= page.len()) else {
        return Err(FormatError::Malformed("the base of an edit is not a B-tree page".into()));
    };
    // The pointers are inserted last, because masked bytes refer to the base.
    let mut decoder = Decoder(delta);
    let pointer_count = decoder.read_varint()?;
    let mut pointer_decoder = Decoder(decoder.0);
    for _ in 0..pointer_count {
        decoder.read_varint()?;
        decoder.read_varint()?;
    }
    let (cell_bytes, is_masked) = read_size(&mut decoder)?;
    ensure_well_formed!(cell_bytes <= layout.content_start, "{cell_bytes} bytes of cells do not fit the page");
    layout.content_start -= cell_bytes;
    read_bytes(&mut decoder, &mut page[layout.content_start..], cell_bytes, is_masked)?;

    let mut remainder = &mut *page;
    while !decoder.is_empty() {
        let skipped_bytes = decoder.read_varint()? as usize;
        ensure_well_formed!(skipped_bytes <= remainder.len(), "patch starts after the end of the page");
        let (size_bytes, is_masked) = read_size(&mut decoder)?;
        read_bytes(&mut decoder, &mut remainder[skipped_bytes..], size_bytes, is_masked)?;
        remainder = &mut remainder[skipped_bytes + size_bytes..];
    }
    insert_pointers(&mut pointer_decoder, pointer_count, &mut layout, page)?;
    layout.write_extent(page);
    Ok(())
}

fn insert_pointers(
    decoder: &mut Decoder<'_>,
    pointer_count: u32,
    layout: &mut Layout,
    page: &mut [u8],
) -> Result<(), FormatError> {
    let mut offset = layout.pointers.start;
    for _ in 0..pointer_count {
        offset = offset.saturating_add((decoder.read_varint()? as usize).saturating_mul(POINTER_BYTES));
        let pointer = (decoder.read_varint()? as u16).wrapping_add(layout.content_start as u16);
        ensure_well_formed!(
            offset <= layout.pointers.end && layout.pointers.end + POINTER_BYTES <= layout.content_start,
            "cell pointer at offset {offset} does not fit the page"
        );
        page.copy_within(offset..layout.pointers.end, offset + POINTER_BYTES);
        page[offset..][..POINTER_BYTES].copy_from_slice(&pointer.to_be_bytes());
        offset += POINTER_BYTES;
        layout.pointers.end += POINTER_BYTES;
    }
    Ok(())
}

/// Also returns whether the bytes are masked.
fn read_size(decoder: &mut Decoder<'_>) -> Result<(usize, bool), FormatError> {
    decoder.read_varint().map(|header| (header as usize >> 1, header & 1 == 1))
}

/// Overwrites the first `size_bytes` of `target`.
fn read_bytes(
    decoder: &mut Decoder<'_>,
    target: &mut [u8],
    size_bytes: usize,
    is_masked: bool,
) -> Result<(), FormatError> {
    let needed_bytes = size_bytes << usize::from(is_masked);
    ensure_well_formed!(needed_bytes <= target.len(), "edit needs {needed_bytes} bytes, but {} remain", target.len());
    if is_masked {
        return read_masked(decoder, target, 0..size_bytes, size_bytes);
    }
    target[..size_bytes].copy_from_slice(decoder.read_bytes(size_bytes)?);
    Ok(())
}
