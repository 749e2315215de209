//! Reads the child pointers of SQLite's interior B-tree pages. Overflow and free pages can look like interior pages,
//! so the results are only hints, and any bytes are accepted.

use quirelog_format::{Page, PageNumber};

const INDEX_INTERIOR_TYPE: u8 = 0x02;
const TABLE_INTERIOR_TYPE: u8 = 0x05;
const INDEX_LEAF_TYPE: u8 = 0x0a;
/// A database may reserve up to 255 bytes at the end of each page.
const PLACEHOLDER_CELL_MARGIN_BYTES: usize = 260;
const HEADER_SIZE_BYTES: usize = 12;

fn get_interior_header(page: &Page) -> Option<[u8; HEADER_SIZE_BYTES]> {
    page.to_bytes()
        .first_chunk()
        .copied()
        .filter(|header| matches!(header[0], INDEX_INTERIOR_TYPE | TABLE_INTERIOR_TYPE))
}

pub fn is_index_interior_page(page: &Page) -> bool {
    page.to_bytes().first() == Some(&INDEX_INTERIOR_TYPE)
}

/// Returns `None` unless `page` looks like an interior page.
pub fn find_rightmost_child(page: &Page) -> Option<PageNumber> {
    Some(PageNumber(u32::from_be_bytes(*get_interior_header(page)?.last_chunk()?)))
}

/// Each cell of an interior page starts with the number of its left child.
pub fn list_children(page: &Page) -> impl Iterator<Item = PageNumber> {
    let cell_count = get_interior_header(page).map_or(0, |header| u16::from_be_bytes([header[3], header[4]]));
    let bytes = page.to_bytes();
    let left_children = (0..usize::from(cell_count)).filter_map(move |index| {
        let offset = u16::from_be_bytes(*bytes.get(HEADER_SIZE_BYTES + 2 * index..)?.first_chunk()?);
        Some(PageNumber(u32::from_be_bytes(*bytes.get(usize::from(offset)..)?.first_chunk()?)))
    });
    left_children.chain(find_rightmost_child(page))
}

/// Returns a leaf whose only key is NULL. SQLite takes an empty leaf below the root for corruption.
pub fn create_placeholder_index_leaf(number: PageNumber, size_bytes: usize) -> Page {
    let (mut bytes, cell_offset) = (vec![0; size_bytes], size_bytes - PLACEHOLDER_CELL_MARGIN_BYTES);
    let [high, low] = (cell_offset as u16).to_be_bytes();
    // The type, no free block, one cell, the start of the cells, no fragment, and the cell's offset.
    bytes[..10].copy_from_slice(&[INDEX_LEAF_TYPE, 0, 0, 0, 1, high, low, 0, high, low]);
    // The size of the record, the size of its header, and the type of NULL.
    bytes[cell_offset..][..3].copy_from_slice(&[2, 2, 0]);
    Page::new(number, bytes.into())
}
