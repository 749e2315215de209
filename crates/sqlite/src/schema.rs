//! The schema fingerprint: everything that SQLite derives its parsed schema and compiled statements from.
//!
//! It is read directly from the `sqlite_schema` B-tree, because it selects the connection. Fingerprints are compared
//! byte for byte, so no hash collision can run one database's triggers on another.

use quirelog_format::{PageNumber, PageSource};
use rusqlite::ffi::SQLITE_CORRUPT;

use crate::error::{Failure, create_sql_error};

pub(crate) const HEADER_SIZE_BYTES: usize = 100;
const INTERIOR_TABLE_PAGE: u8 = 0x05;
const LEAF_TABLE_PAGE: u8 = 0x0d;

#[derive(PartialEq, Eq)]
pub(crate) struct SchemaFingerprint {
    /// Compared first, to reject other schemas quickly.
    hash: u64,
    contents: Vec<u8>,
}

impl SchemaFingerprint {
    pub fn read(source: &dyn PageSource) -> Result<Self, Failure> {
        let page_count = source.state().page_count;
        let mut reader = Reader { source, page_count, remaining_read_count: page_count, contents: Vec::new() };
        if page_count > 0 {
            reader.read_tree()?;
        }
        Ok(Self { hash: xxhash_rust::xxh3::xxh3_64(&reader.contents), contents: reader.contents })
    }
}

struct Reader<'a> {
    source: &'a dyn PageSource,
    page_count: u32,
    /// A well-formed tree visits each page at most once, so this ends a cycle.
    remaining_read_count: u32,
    contents: Vec<u8>,
}

impl Reader<'_> {
    fn read_tree(&mut self) -> Result<(), Failure> {
        let mut pending_numbers = vec![1];
        let mut usable_size = 0;
        while let Some(number) = pending_numbers.pop() {
            let page = self.read_page(number)?;
            let mut header_offset = 0;
            if number == 1 {
                // Page size and reserved bytes; then schema cookie, schema format, auto-vacuum and text encoding.
                self.contents.extend_from_slice(get_slice(&page, 16, 8)?);
                self.contents.extend_from_slice(get_slice(&page, 40, 20)?);
                // The incremental-vacuum flag: `PRAGMA auto_vacuum` compiles in the value that the connection last read.
                self.contents.extend_from_slice(get_slice(&page, 64, 4)?);
                usable_size = page.len() - usize::from(page[20]);
                header_offset = HEADER_SIZE_BYTES;
            }
            let header = get_slice(&page, header_offset, 12)?;
            let is_leaf = match header[0] {
                LEAF_TABLE_PAGE => true,
                INTERIOR_TABLE_PAGE => false,
                _ => return Err(describe_malformed_schema()),
            };
            let cell_count = decode_integer(&header[3..5]) as usize;
            let pointers = get_slice(&page, header_offset + if is_leaf { 8 } else { 12 }, 2 * cell_count)?;
            let cell_offsets = pointers.chunks(2).map(|pointer| decode_integer(pointer) as usize);
            if is_leaf {
                for offset in cell_offsets {
                    self.read_row(&page, offset, usable_size)?;
                }
            } else {
                pending_numbers.push(decode_integer(&header[8..12]));
                for offset in cell_offsets.rev() {
                    pending_numbers.push(decode_integer(get_slice(&page, offset, 4)?));
                }
            }
        }
        Ok(())
    }

    /// Appends the row in the leaf cell at `offset`: its size, rowid and record.
    fn read_row(&mut self, page: &[u8], offset: usize, usable_size: usize) -> Result<(), Failure> {
        let (payload_size, rowid_offset) = decode_varint(page, offset)?;
        let (_, payload_offset) = decode_varint(page, rowid_offset)?;
        let local_size = get_local_payload_size(payload_size, usable_size);
        self.contents.extend_from_slice(get_slice(page, offset, payload_offset - offset + local_size)?);

        let mut remaining_size = payload_size - local_size;
        if remaining_size > 0 {
            let mut next_number = decode_integer(get_slice(page, payload_offset + local_size, 4)?);
            while remaining_size > 0 {
                let overflow_page = self.read_page(next_number)?;
                let size = remaining_size.min(usable_size - 4);
                self.contents.extend_from_slice(get_slice(&overflow_page, 4, size)?);
                remaining_size -= size;
                next_number = decode_integer(&overflow_page[..4]);
            }
        }
        Ok(())
    }

    fn read_page(&mut self, number: u32) -> Result<bytes::Bytes, Failure> {
        if !(1..=self.page_count).contains(&number) || self.remaining_read_count == 0 {
            return Err(describe_malformed_schema());
        }
        self.remaining_read_count -= 1;
        Ok(self.source.read_page(PageNumber(number)).map_err(Failure::Page)?.to_bytes())
    }
}

/// The part of a payload that a table leaf cell holds, as the SQLite file format defines it.
fn get_local_payload_size(payload_size: usize, usable_size: usize) -> usize {
    let max_size = usable_size - 35;
    if payload_size <= max_size {
        return payload_size;
    }
    let min_size = (usable_size - 12) * 32 / 255 - 23;
    let size = min_size + (payload_size - min_size) % (usable_size - 4);
    if size <= max_size { size } else { min_size }
}

/// Returns the value and the offset after it.
fn decode_varint(page: &[u8], offset: usize) -> Result<(usize, usize), Failure> {
    let mut value = 0;
    for index in offset..offset + 8 {
        let byte = get_slice(page, index, 1)?[0];
        value = value << 7 | usize::from(byte & 0x7f);
        if byte < 0x80 {
            return Ok((value, index + 1));
        }
    }
    Ok((value << 8 | usize::from(get_slice(page, offset + 8, 1)?[0]), offset + 9))
}

/// Decodes a big-endian integer of up to 4 bytes.
pub(crate) fn decode_integer(bytes: &[u8]) -> u32 {
    bytes.iter().fold(0, |value, byte| value << 8 | u32::from(*byte))
}

fn get_slice(page: &[u8], offset: usize, size: usize) -> Result<&[u8], Failure> {
    page.get(offset..offset + size).ok_or_else(describe_malformed_schema)
}

fn describe_malformed_schema() -> Failure {
    Failure::Sqlite(create_sql_error(SQLITE_CORRUPT, "the sqlite_schema B-tree is malformed"))
}
