//! Reads the child pointers of SQLite's interior B-tree pages. Overflow and free pages can look like interior pages,
//! so the results are only hints, and any bytes are accepted.

use quirelog_format::{Page, PageNumber};

const INDEX_INTERIOR_TYPE: u8 = 0x02;
const TABLE_INTERIOR_TYPE: u8 = 0x05;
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
