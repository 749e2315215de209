//! Bloom filters and write buffers in front of the hashed keys of `_quirelog_keys`, for sessions with bulk packs.
//!
//! A row covers the positions above the previous row's `last_position`, up to its own, and fills one page. Each entry of
//! that range is either in the row's `pending` list, or in the index and in the row's `bits`. So a step with a new key
//! reads and writes only that page. The rows cover the lowest positions first; the rest go straight to the index.

use rusqlite::{Connection, OptionalExtension, Row, params};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{Error, Result};

/// Turns version 1 of the journal's tables into version 2. `pending` precedes `bits`, so that the bits do not move within
/// their page.
pub const SCHEMA: &str = "
    DROP VIEW _quirelog_version;
    CREATE VIEW _quirelog_version(version) AS SELECT 2;
    CREATE TABLE _quirelog_key_filters(last_position INTEGER PRIMARY KEY, key_count INTEGER NOT NULL, \
        pending BLOB NOT NULL, bits BLOB NOT NULL);";
pub const TABLE_NAME: &str = "_quirelog_key_filters";

/// These three are part of the stored format.
const FILTER_BYTES: usize = 3_072;
const BITS_PER_KEY: u32 = 8;
const PENDING_ENTRY_BYTES: usize = 16;

/// A filter of this many keys has 0.3% false positives. Beyond it, it is rebuilt from the index.
const MAX_KEY_COUNT: usize = 2_048;
/// The most keys that a new or rebuilt filter gets.
const MAX_INITIAL_KEY_COUNT: usize = MAX_KEY_COUNT * 3 / 4;
/// A page of 4 KiB has room for 60.
const FLUSH_ENTRY_COUNT: usize = 48;
const LAST_HASHED_POSITION: i64 = -1;

/// Where the entries of one position can be.
pub struct Candidates {
    pub pending_lsns: Vec<i64>,
    pub may_be_indexed: bool,
}

/// Identifies a row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FilterId {
    last_position: i64,
}

pub enum Insertion {
    /// No filter covers the position, so the entry belongs in the index.
    Uncovered,
    Buffered,
    /// Buffered, and the filter needs `flush_entries`.
    FlushDue(FilterId),
}

struct Filter<'a> {
    id: FilterId,
    key_count: usize,
    /// A position and an LSN for each entry, as little-endian 64-bit integers.
    pending: &'a [[u8; PENDING_ENTRY_BYTES]],
    bits: &'a [u8; FILTER_BYTES],
}

impl<'a> Filter<'a> {
    fn decode(row: &'a Row<'_>) -> Result<Self> {
        let last_position = row.get(0)?;
        let get_blob = |index| row.get_ref(index).ok()?.as_blob().ok();
        match (row.get::<_, u32>(1), get_blob(2).map(<[u8]>::as_chunks), get_blob(3).map(TryInto::try_into)) {
            (Ok(key_count), Some((pending, [])), Some(Ok(bits))) if last_position <= LAST_HASHED_POSITION => {
                Ok(Self { id: FilterId { last_position }, key_count: key_count as usize, pending, bits })
            }
            _ => Err(Error::internal(format!("{TABLE_NAME} has an invalid row at last_position {last_position}"))),
        }
    }

    fn iterate_pending(&self) -> impl Iterator<Item = (i64, i64)> {
        self.pending.iter().map(|entry| i128::from_le_bytes(*entry)).map(|entry| (entry as i64, (entry >> 64) as i64))
    }
}

/// The byte index and the mask of each bit of `position`.
fn iterate_bits(position: i64) -> impl Iterator<Item = (usize, u8)> {
    let hash = xxh3_64(&position.to_le_bytes());
    let (start, stride) = (hash as u32, (hash >> 32) as u32);
    let bit_indexes = (0..BITS_PER_KEY)
        .map(move |index| (u64::from(start.wrapping_add(index.wrapping_mul(stride))) * 8 * FILTER_BYTES as u64) >> 32);
    bit_indexes.map(|bit_index| (bit_index as usize / 8, 1 << (bit_index % 8)))
}

fn set_bits(bits: &mut [u8; FILTER_BYTES], positions: impl Iterator<Item = i64>) {
    positions.flat_map(iterate_bits).for_each(|(byte_index, mask)| bits[byte_index] |= mask);
}

/// Returns `None` if no filter covers `position`.
fn visit_filter<T>(connection: &Connection, position: i64, visit: impl FnOnce(Filter<'_>) -> T) -> Result<Option<T>> {
    let mut statement = connection.prepare_cached(
        "SELECT * FROM _quirelog_key_filters WHERE last_position >= ?1 ORDER BY last_position LIMIT 1",
    )?;
    statement.query_row([position], |row| Ok(Filter::decode(row).map(visit))).optional()?.transpose()
}

/// Returns `None` if no filter covers `position`.
pub fn find_candidates(connection: &Connection, position: i64) -> Result<Option<Candidates>> {
    visit_filter(connection, position, |filter| Candidates {
        pending_lsns: filter.iterate_pending().filter(|entry| entry.0 == position).map(|entry| entry.1).collect(),
        may_be_indexed: iterate_bits(position).all(|(byte_index, mask)| filter.bits[byte_index] & mask != 0),
    })
}

pub fn insert_entry(connection: &Connection, position: i64, lsn: i64) -> Result<Insertion> {
    let append_entry = |filter: Filter<'_>| {
        (filter.id, [filter.pending.as_flattened(), &position.to_le_bytes(), &lsn.to_le_bytes()].concat())
    };
    let Some((id, pending)) = visit_filter(connection, position, append_entry)? else {
        return Ok(Insertion::Uncovered);
    };
    connection
        .prepare_cached("UPDATE _quirelog_key_filters SET pending = ?2 WHERE last_position = ?1")?
        .execute(params![id.last_position, pending])?;
    let is_due = pending.len() >= FLUSH_ENTRY_COUNT * PENDING_ENTRY_BYTES;
    Ok(if is_due { Insertion::FlushDue(id) } else { Insertion::Buffered })
}

/// Moves a filter's pending entries to the index, if it has enough of them.
pub fn flush_entries(connection: &Connection, id: FilterId) -> Result<()> {
    let copy_filter = |filter: Filter<'_>| (filter.key_count, Vec::from_iter(filter.iterate_pending()), *filter.bits);
    let filter = visit_filter(connection, id.last_position, copy_filter)?;
    let Some((key_count, mut entries, mut bits)) = filter.filter(|filter| filter.1.len() >= FLUSH_ENTRY_COUNT) else {
        return Ok(());
    };
    entries.sort_unstable();
    for entry in &entries {
        connection.prepare_cached("INSERT OR IGNORE INTO _quirelog_keys VALUES (?1, ?2)")?.execute(*entry)?;
    }
    if key_count + entries.len() > MAX_KEY_COUNT {
        return rebuild_filter(connection, id);
    }
    set_bits(&mut bits, entries.iter().map(|entry| entry.0));
    write_filter(connection, id, key_count + entries.len(), &bits)
}

/// Forgets the keys that were pruned from the index, and splits the filter if too many remain. It has no pending entry.
fn rebuild_filter(connection: &Connection, id: FilterId) -> Result<()> {
    let positions = list_positions(connection, find_previous_position(connection, id.last_position)?, id, None)?;
    let filter_count = positions.len().div_ceil(MAX_INITIAL_KEY_COUNT).max(1);
    let mut parts = positions.chunks(positions.len().div_ceil(filter_count).max(1));
    create_filter(connection, id, parts.next_back().unwrap_or_default())?;
    parts.try_for_each(|part| create_filter(connection, FilterId { last_position: part[part.len() - 1] }, part))
}

/// Adds a filter for the lowest positions that have none.
pub fn extend_coverage(connection: &Connection) -> Result<()> {
    let previous_position = find_previous_position(connection, LAST_HASHED_POSITION + 1)?;
    if previous_position == LAST_HASHED_POSITION {
        return Ok(());
    }
    let last_id = FilterId { last_position: LAST_HASHED_POSITION };
    let positions = list_positions(connection, previous_position, last_id, Some(MAX_INITIAL_KEY_COUNT))?;
    let id = positions.get(MAX_INITIAL_KEY_COUNT - 1).map_or(last_id, |&last_position| FilterId { last_position });
    create_filter(connection, id, &positions)
}

/// Fails if a row of an imported file is malformed.
pub fn check_rows(connection: &Connection) -> Result<()> {
    let mut statement = connection.prepare("SELECT * FROM _quirelog_key_filters")?;
    statement.query_and_then([], |row| Filter::decode(row).map(drop))?.collect()
}

/// The `last_position` of the last filter below `position`, or a value below every position.
fn find_previous_position(connection: &Connection, position: i64) -> Result<i64> {
    let sql = "SELECT max(last_position) FROM _quirelog_key_filters WHERE last_position < ?1";
    Ok(connection.prepare_cached(sql)?.query_row([position], |row| row.get::<_, Option<i64>>(0))?.unwrap_or(i64::MIN))
}

/// The lowest distinct positions in the index that are above `previous_position` and within filter `id`.
fn list_positions(
    connection: &Connection,
    previous_position: i64,
    id: FilterId,
    max_count: Option<usize>,
) -> Result<Vec<i64>> {
    let mut statement = connection.prepare_cached(
        "SELECT DISTINCT position FROM _quirelog_keys WHERE position > ?1 AND position <= ?2 ORDER BY position",
    )?;
    let positions = statement.query_map([previous_position, id.last_position], |row| row.get(0))?;
    Ok(positions.take(max_count.unwrap_or(usize::MAX)).collect::<rusqlite::Result<_>>()?)
}

fn create_filter(connection: &Connection, id: FilterId, positions: &[i64]) -> Result<()> {
    let mut bits = [0; FILTER_BYTES];
    set_bits(&mut bits, positions.iter().copied());
    write_filter(connection, id, positions.len(), &bits)
}

fn write_filter(connection: &Connection, id: FilterId, key_count: usize, bits: &[u8]) -> Result<()> {
    let mut statement = connection.prepare_cached("REPLACE INTO _quirelog_key_filters VALUES (?1, ?2, x'', ?3)")?;
    Ok(statement.execute(params![id.last_position, key_count as i64, bits]).map(drop)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bits_of_a_position_are_those_of_the_stored_format() {
        let bits: Vec<_> = iterate_bits(-1_234_567).take(3).collect();
        assert_eq!(bits, [(130, 16), (633, 128), (1137, 4)]);
    }

    #[test]
    fn full_filter_has_few_false_positives() {
        let mut bits = [0; FILTER_BYTES];
        set_bits(&mut bits, 0..MAX_KEY_COUNT as i64);
        let is_positive = |position: &i64| iterate_bits(*position).all(|(index, mask)| bits[index] & mask != 0);
        let positive_count = (-100_000..0).filter(is_positive).count();
        assert!(positive_count < 500, "{positive_count} of 100,000 absent positions are positive");
    }
}
