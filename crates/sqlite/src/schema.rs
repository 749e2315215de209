//! The schema fingerprint: everything that SQLite derives its parsed schema and compiled statements from.
//!
//! It covers `sqlite_schema` and the planner's statistics, and is read directly from their B-trees, because it selects
//! the connection. The hash is cryptographic, so no crafted schema can run one database's triggers on another.

use quirelog_format::{PageNumber, PageSource};
use rusqlite::ffi::SQLITE_CORRUPT;
use sha2::{Digest, Sha256};

use crate::error::{Failure, create_sql_error};

pub(crate) const HEADER_SIZE_BYTES: usize = 100;
const INTERIOR_TABLE_PAGE: u8 = 0x05;
const LEAF_TABLE_PAGE: u8 = 0x0d;
/// The tables that `ANALYZE` writes, and that a connection reads once, with the schema.
const STATISTICS_TABLES: [&str; 2] = ["sqlite_stat1", "sqlite_stat4"];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SchemaFingerprint([u8; 32]);

impl SchemaFingerprint {
    pub fn read(source: &dyn PageSource) -> Result<Self, Failure> {
        let (page_count, mut hasher) = (source.state().page_count, Sha256::new());
        if page_count == 0 {
            return Ok(Self(hasher.finalize().into()));
        }
        // The header is read apart from its tree.
        let mut reader = Reader { source, page_count, remaining_read_count: page_count + 1, usable_size: 0 };
        let header = reader.read_page(1)?;
        // Page size and reserved bytes; then schema cookie, schema format, auto-vacuum and text encoding; then the
        // incremental-vacuum flag, because `PRAGMA auto_vacuum` compiles in the value that the connection last read.
        for (offset, size) in [(16, 8), (40, 20), (64, 4)] {
            hasher.update(get_slice(&header, offset, size)?);
        }
        reader.usable_size = header.len() - usize::from(header[20]);
        let mut statistics_roots = Vec::new();
        reader.visit_rows(1, |record| {
            hash_record(&mut hasher, record);
            statistics_roots.extend(find_statistics_root(record));
        })?;
        for root in statistics_roots {
            // No row is empty, so this separates the tables.
            hash_record(&mut hasher, &[]);
            match reader.visit_rows(root, |record| hash_record(&mut hasher, record)) {
                // SQLite also uses the rows that it could read.
                Ok(()) | Err(Failure::Sqlite(_)) => {}
                Err(failure) => return Err(failure),
            }
        }
        Ok(Self(hasher.finalize().into()))
    }
}

fn hash_record(hasher: &mut Sha256, record: &[u8]) {
    hasher.update(record.len().to_le_bytes());
    hasher.update(record);
}

pub(crate) fn is_statistics_table(name: &str) -> bool {
    STATISTICS_TABLES.iter().any(|table| table.eq_ignore_ascii_case(name))
}

/// Returns the root page if `record`, a row of `sqlite_schema`, describes one of `STATISTICS_TABLES`.
fn find_statistics_root(record: &[u8]) -> Option<u32> {
    let (mut value_offset, mut type_offset) = decode_varint(record, 0).ok()?;
    let mut read_column = || {
        let serial_type;
        (serial_type, type_offset) = decode_varint(record, type_offset).ok()?;
        let size = match serial_type {
            0..=4 => serial_type,
            _ => serial_type.checked_sub(12)? / 2,
        };
        let value = record.get(value_offset..)?.get(..size)?;
        value_offset += size;
        Some(value)
    };
    let [kind, name, _table_name, root] = [read_column()?, read_column()?, read_column()?, read_column()?];
    // Skipping zeros reads ASCII in UTF-16 too. A false match only adds a table to the fingerprint.
    let is_equal = |text: &[u8], expected: &str| {
        text.iter().filter(|byte| **byte != 0).map(u8::to_ascii_lowercase).eq(expected.bytes())
    };
    let is_match = is_equal(kind, "table") && STATISTICS_TABLES.iter().any(|table| is_equal(name, table));
    is_match.then(|| decode_integer(root)).filter(|root| *root > 1)
}

struct Reader<'a> {
    source: &'a dyn PageSource,
    page_count: u32,
    /// Well-formed trees visit each page at most once, so this ends a cycle.
    remaining_read_count: u32,
    usable_size: usize,
}

impl Reader<'_> {
    /// Visits the records of the table at page `root`, in order.
    fn visit_rows(&mut self, root: u32, mut visit: impl FnMut(&[u8])) -> Result<(), Failure> {
        let (mut pending_numbers, mut record) = (vec![root], Vec::new());
        while let Some(number) = pending_numbers.pop() {
            let page = self.read_page(number)?;
            let header_offset = if number == 1 { HEADER_SIZE_BYTES } else { 0 };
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
                    self.read_record(&page, offset, &mut record)?;
                    visit(&record);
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

    /// Replaces `record` with the payload of the leaf cell at `offset`.
    fn read_record(&mut self, page: &[u8], offset: usize, record: &mut Vec<u8>) -> Result<(), Failure> {
        let (payload_size, rowid_offset) = decode_varint(page, offset)?;
        let (_, payload_offset) = decode_varint(page, rowid_offset)?;
        let local_size = get_local_payload_size(payload_size, self.usable_size);
        record.clear();
        record.extend_from_slice(get_slice(page, payload_offset, local_size)?);

        let mut remaining_size = payload_size - local_size;
        if remaining_size > 0 {
            let mut next_number = decode_integer(get_slice(page, payload_offset + local_size, 4)?);
            while remaining_size > 0 {
                let overflow_page = self.read_page(next_number)?;
                let size = remaining_size.min(self.usable_size - 4);
                record.extend_from_slice(get_slice(&overflow_page, 4, size)?);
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
