//! The parts of SQLite's B-tree page layout that deltas use: <https://www.sqlite.org/fileformat2.html#b_tree_pages>.
//!
//! Any page can look like a B-tree page, so the layout only selects an encoding, which is lossless for arbitrary bytes.

use std::ops::Range;

pub(super) const POINTER_BYTES: usize = 2;
/// The cell count and the offset of the cell content area.
pub(super) const EXTENT_FIELDS: Range<usize> = 3..7;

pub(super) struct Layout {
    /// The bytes of the cell pointer array, which follows the header.
    pub pointers: Range<usize>,
    pub content_start: usize,
}

impl Layout {
    /// `page` may be a prefix. Returns `None` unless it starts with a B-tree header and holds the whole pointer array.
    pub fn parse(page: &[u8]) -> Option<Self> {
        let header_bytes = match page.first()? {
            0x02 | 0x05 => 12,
            0x0a | 0x0d => 8,
            _ => return None,
        };
        let (fields, _) = page.get(EXTENT_FIELDS)?.as_chunks();
        let [cell_count, content_start] = [fields[0], fields[1]].map(|field| usize::from(u16::from_be_bytes(field)));
        let pointers = header_bytes..header_bytes + cell_count * POINTER_BYTES;
        (pointers.end <= page.len()).then_some(Self { pointers, content_start })
    }

    pub fn write_extent(&self, page: &mut [u8]) {
        let fields =
            [self.pointers.len() / POINTER_BYTES, self.content_start].map(|field| (field as u16).to_be_bytes());
        page[EXTENT_FIELDS].copy_from_slice(fields.as_flattened());
    }
}
