//! The schema fingerprint: everything that SQLite derives its parsed schema and compiled statements from.
//!
//! It covers `sqlite_schema` and the planner's statistics, and is read directly from their B-trees, because it selects
//! the connection. The hash is cryptographic, so no crafted schema can run one database's triggers on another.

use quirelog_format::{PageNumber, PageSource};
use roaring::RoaringBitmap;
use rusqlite::ffi::SQLITE_CORRUPT;
use sha2::{Digest, Sha256};

use crate::Limits;
use crate::error::{Failure, create_sql_error};
use crate::execution_timer::ExecutionTimer;

pub(crate) const HEADER_SIZE_BYTES: usize = 100;
const INTERIOR_TABLE_PAGE: u8 = 0x05;
const LEAF_TABLE_PAGE: u8 = 0x0d;
/// The tables that `ANALYZE` writes, and that a connection reads once, with the schema.
const STATISTICS_TABLES: [&str; 2] = ["sqlite_stat1", "sqlite_stat4"];
/// Covers the columns up to `rootpage` in the schema row of a statistics table.
const RECORD_START_BYTES: usize = 256;
/// Larger than an ordinary schema.
const TIMER_INTERVAL_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SchemaFingerprint([u8; 32]);

impl SchemaFingerprint {
    /// Its memory does not depend on the sizes of the rows, and its time is within `limits`.
    pub fn read(source: &dyn PageSource, limits: &Limits) -> Result<Self, Failure> {
        if source.state().page_count == 0 {
            return Ok(Self(Sha256::new().finalize().into()));
        }
        let header = source.read_page(PageNumber(1)).map_err(Failure::Page)?.to_bytes();
        let mut hasher = Sha256::new();
        // Page size, and after the `StructureMark` reserved bytes; then schema cookie, schema format, auto-vacuum and text encoding; then the
        // incremental-vacuum flag, because `PRAGMA auto_vacuum` compiles in the value that the connection last read.
        for (offset, size) in [(16, 2), (19, 5), (40, 20), (64, 4)] {
            hasher.update(get_slice(&header, offset, size)?);
        }
        let mut reader = Reader {
            source,
            limits,
            timer: ExecutionTimer::start(limits),
            untimed_bytes: 0,
            visited_pages: RoaringBitmap::new(),
            usable_size: header.len() - usize::from(header[20]),
            hasher,
        };
        let mut statistics_roots = Vec::new();
        reader.hash_rows(1, |record_start| statistics_roots.extend(find_statistics_root(record_start)))?;
        for root in statistics_roots {
            // No row is empty, so this separates the tables.
            reader.hasher.update(0_usize.to_le_bytes());
            match reader.hash_rows(root, |_| {}) {
                Ok(()) => {}
                // SQLite uses the rows that it can read, so only an equal database may share its connection.
                Err(Failure::Sqlite(_)) => reader.hasher.update(format!("{:?}", source.state().checksum)),
                Err(failure) => return Err(failure),
            }
        }
        Ok(Self(reader.hasher.finalize().into()))
    }
}

pub(crate) fn is_statistics_table(name: &str) -> bool {
    STATISTICS_TABLES.iter().any(|table| table.eq_ignore_ascii_case(name))
}

/// Returns the root page if `record`, the start of a row of `sqlite_schema`, describes one of `STATISTICS_TABLES`.
fn find_statistics_root(record: &[u8]) -> Option<u32> {
    let (mut value_offset, mut type_offset) = decode_varint(record, 0)?;
    let mut read_column = || {
        let serial_type;
        (serial_type, type_offset) = decode_varint(record, type_offset)?;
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
    limits: &'a Limits,
    timer: ExecutionTimer,
    untimed_bytes: usize,
    /// Well-formed trees reference each page once, so this ends a cycle.
    visited_pages: RoaringBitmap,
    usable_size: usize,
    hasher: Sha256,
}

impl Reader<'_> {
    /// Hashes the records of the table at page `root` in order, and visits the start of each.
    fn hash_rows(&mut self, root: u32, mut visit: impl FnMut(&[u8])) -> Result<(), Failure> {
        let (mut pending_numbers, mut record_start) = (vec![self.claim_page(root)?], Vec::new());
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
                // Cells that overlap could repeat the page's bytes thousands of times.
                let mut remaining_size = page.len();
                for offset in cell_offsets {
                    let local_size = self.hash_record(&page, offset, &mut record_start)?;
                    remaining_size = remaining_size.checked_sub(local_size).ok_or_else(describe_malformed_schema)?;
                    visit(&record_start);
                }
            } else {
                pending_numbers.push(self.claim_page(decode_integer(&header[8..12]))?);
                for offset in cell_offsets.rev() {
                    pending_numbers.push(self.claim_page(decode_integer(get_slice(&page, offset, 4)?))?);
                }
            }
        }
        Ok(())
    }

    /// Hashes the payload of the leaf cell at `offset`, and replaces `record_start`. Returns the payload's size in `page`.
    fn hash_record(&mut self, page: &[u8], offset: usize, record_start: &mut Vec<u8>) -> Result<usize, Failure> {
        let (payload_size, rowid_offset) = decode_varint(page, offset).ok_or_else(describe_malformed_schema)?;
        let (_, payload_offset) = decode_varint(page, rowid_offset).ok_or_else(describe_malformed_schema)?;
        let local_size = get_local_payload_size(payload_size, self.usable_size, true);
        record_start.clear();
        let mut hash_part = |hasher: &mut Sha256, part: &[u8]| {
            hasher.update(part);
            record_start.extend(part.iter().take(RECORD_START_BYTES - record_start.len()));
        };
        self.hasher.update(payload_size.to_le_bytes());
        hash_part(&mut self.hasher, get_slice(page, payload_offset, local_size)?);

        let mut remaining_size = payload_size - local_size;
        if remaining_size > 0 {
            let mut next_number = decode_integer(get_slice(page, payload_offset + local_size, 4)?);
            while remaining_size > 0 {
                self.claim_page(next_number)?;
                let overflow_page = self.read_page(next_number)?;
                let size = remaining_size.min(self.usable_size - 4);
                hash_part(&mut self.hasher, get_slice(&overflow_page, 4, size)?);
                remaining_size -= size;
                next_number = decode_integer(&overflow_page[..4]);
            }
        }
        Ok(local_size)
    }

    fn claim_page(&mut self, number: u32) -> Result<u32, Failure> {
        let is_valid = (1..=self.source.state().page_count).contains(&number) && self.visited_pages.insert(number);
        if is_valid { Ok(number) } else { Err(describe_malformed_schema()) }
    }

    fn read_page(&mut self, number: u32) -> Result<bytes::Bytes, Failure> {
        if self.untimed_bytes >= TIMER_INTERVAL_BYTES {
            self.untimed_bytes = 0;
            self.timer.check_limits(self.limits)?;
            if self.source.is_cancelled() {
                return Err(Failure::Cancelled);
            }
        }
        let page = self.source.read_page(PageNumber(number)).map_err(Failure::Page)?.to_bytes();
        self.untimed_bytes += page.len();
        Ok(page)
    }
}

/// The part of a payload that a cell holds, as the SQLite file format defines it.
pub(crate) fn get_local_payload_size(payload_size: usize, usable_size: usize, has_rowids: bool) -> usize {
    let max_size = if has_rowids { usable_size - 35 } else { (usable_size - 12) * 64 / 255 - 23 };
    if payload_size <= max_size {
        return payload_size;
    }
    let min_size = (usable_size - 12) * 32 / 255 - 23;
    let size = min_size + (payload_size - min_size) % (usable_size - 4);
    if size <= max_size { size } else { min_size }
}

/// Returns the value and the offset after it.
pub(crate) fn decode_varint(page: &[u8], offset: usize) -> Option<(usize, usize)> {
    let mut value = 0;
    for index in offset..offset + 8 {
        let byte = *page.get(index)?;
        value = value << 7 | usize::from(byte & 0x7f);
        if byte < 0x80 {
            return Some((value, index + 1));
        }
    }
    Some((value << 8 | usize::from(*page.get(offset + 8)?), offset + 9))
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
