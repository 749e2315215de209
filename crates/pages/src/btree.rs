//! Reads the child pointers of SQLite's interior B-tree pages, and recognizes the leaves of its schema. Other pages can look
//! like either, so the results are only hints, and any bytes are accepted.

use quirelog_format::{Page, PageNumber};

const INDEX_INTERIOR_TYPE: u8 = 0x02;
const TABLE_INTERIOR_TYPE: u8 = 0x05;
const TABLE_LEAF_TYPE: u8 = 0x0d;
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

/// The tables that SQLite reads completely before its first statement.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CatalogTable {
    Schema,
    Statistics,
}

/// Judges by the first row of `page`, because a stream of pages may reach a leaf before the pages that name it.
pub fn find_catalog_table(page: &Page) -> Option<CatalogTable> {
    let is_number_list = |text: &[u8]| text.iter().all(|byte| byte.is_ascii_digit() || *byte == b' ');
    match read_first_row(&page.to_bytes())?[..] {
        [Some(b"table" | b"index" | b"view" | b"trigger"), Some(_), Some(_), None, _] => Some(CatalogTable::Schema),
        [Some(_), _, Some(counts)] if is_number_list(counts) => Some(CatalogTable::Statistics),
        _ => None,
    }
}

/// Returns the start of each text in the first row of a table's leaf, and `None` for its other values.
fn read_first_row(bytes: &[u8]) -> Option<Vec<Option<&[u8]>>> {
    let [TABLE_LEAF_TYPE, .., high, low] = *bytes.first_chunk::<10>()? else { return None };
    let mut record = bytes.get(usize::from(u16::from_be_bytes([high, low]))..)?;
    let (_payload_size, _rowid) = (take_varint(&mut record)?, take_varint(&mut record)?);
    let (mut header, mut values) = record.split_at_checked(take_varint(&mut &*record)?)?;
    take_varint(&mut header)?;
    let read_value = || {
        let serial_type = take_varint(&mut header)?;
        let size =
            [0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0].get(serial_type).copied().unwrap_or_else(|| (serial_type - 12) / 2);
        let value = values.split_off(..size.min(values.len()))?;
        Some((serial_type > 12 && serial_type % 2 == 1).then_some(value))
    };
    Some(std::iter::from_fn(read_value).collect())
}

/// Accepts up to eight bytes.
fn take_varint(bytes: &mut &[u8]) -> Option<usize> {
    let size = bytes.iter().take(8).position(|byte| *byte < 0x80)? + 1;
    Some(bytes.split_off(..size)?.iter().fold(0, |value, byte| value << 7 | usize::from(byte & 0x7f)))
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
