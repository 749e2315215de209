//! Tells a log that damage has cut short from one whose last write was torn.
//!
//! raft-engine cuts the newest file at its first bad batch in both cases. So every batch holds a [`SyncMark`] that counts
//! the batches, and the file `log-mark` holds the mark of a batch that is known to have been synced. A recovered log
//! that ends before that mark has lost a synced write. The file is not written on the commit path, so it lags. Before
//! recovery cuts anything, it is therefore advanced from the newest log file: a batch is written only after the previous
//! one was synced.
//!
//! The engine also moves old records to a second queue of `.rewrite` files, and cuts the newest of those likewise, which
//! can uncover an older record. Its batches there hold no new mark, so `log-mark` also holds the synced end of that queue.
//!
//! A missing older file leaves both ends intact. So [`RecordHashes`] follows the mark in every batch.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::directory::{describe_io_error, sync_parent};
use super::full_disk::wait_for_space;
use super::sector::{SECTOR_BYTES, SectorFile, correct_bit, create_encoder, read_payload};
use crate::storage::{DiskError, DiskResult};

const SALT_BYTES: usize = 8;
/// The salt, the batch count, and a CRC of both.
const MARK_BYTES: usize = SALT_BYTES + 8 + 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SyncMark {
    /// Random for each start, so that neither a user's data nor the old contents of a recycled file match it.
    salt: [u8; SALT_BYTES],
    pub batch_count: u64,
}

impl SyncMark {
    pub fn generate(batch_count: u64) -> Self {
        Self { salt: rand::random(), batch_count }
    }

    pub fn get_next(self) -> Self {
        Self { batch_count: self.batch_count + 1, ..self }
    }

    pub fn encode(self) -> Vec<u8> {
        append_checksum([self.salt, self.batch_count.to_le_bytes()].concat())
    }

    /// Returns `None` unless `bytes` starts with an intact mark.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (salt, remainder) = bytes.split_first_chunk()?;
        let mark = Self { salt: *salt, batch_count: u64::from_le_bytes(*remainder.first_chunk()?) };
        bytes.starts_with(&mark.encode()).then_some(mark)
    }
}

/// The hash of each region's current record, which describes the region's entries.
#[derive(Default)]
pub(super) struct RecordHashes(BTreeMap<u64, u64>);

impl RecordHashes {
    pub fn set_record(&mut self, region: u64, record: &[u8]) {
        self.0.insert(region, xxh3_64_with_seed(record, region));
    }

    /// `mark`, followed by a checksum of all records.
    pub fn encode_with_mark(&self, mark: SyncMark) -> Vec<u8> {
        [&mark.encode()[..], &self.compute_checksum()].concat()
    }

    /// Whether `encoded_mark` was written with other records. The mark of an earlier release has no checksum.
    pub fn differs_from(&self, encoded_mark: &[u8]) -> bool {
        encoded_mark.len() > MARK_BYTES && !encoded_mark[MARK_BYTES..].starts_with(&self.compute_checksum())
    }

    fn compute_checksum(&self) -> [u8; 8] {
        self.0.values().fold(0, |checksum, hash| checksum ^ hash).to_le_bytes()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RewritePosition {
    pub file_number: u64,
    pub offset: u64,
}

impl RewritePosition {
    const ENCODED_BYTES: usize = 8 + 8 + 4;

    fn encode(self) -> Vec<u8> {
        append_checksum([self.file_number.to_le_bytes(), self.offset.to_le_bytes()].concat())
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let [file_number, offset] = bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        Some(Self { file_number, offset }).filter(|position| bytes.starts_with(&position.encode()))
    }
}

fn append_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// One sector, overwritten in place.
pub(super) struct SyncMarkFile {
    path: PathBuf,
    file: File,
    /// `None` if the file is new or damaged.
    pub mark: Option<SyncMark>,
    /// The default if the file is new or damaged.
    pub rewrite_end: RewritePosition,
}

impl SyncMarkFile {
    /// Call it before the engine opens `log_directory`.
    pub fn open(log_directory: &Path) -> DiskResult<Self> {
        let path = log_directory.with_file_name("log-mark");
        let describe_error = |error| describe_io_error(&path, error);
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let file = file.and_then(|file| sync_parent(&path).map(|()| file)).map_err(describe_error)?;
        let payload =
            read_corrected_payload(&file, MARK_BYTES + RewritePosition::ENCODED_BYTES).map_err(describe_error)?;
        let mark = SyncMark::decode(&payload);
        let rewrite_end = payload.get(MARK_BYTES..).and_then(RewritePosition::decode).unwrap_or_default();
        let mut mark_file = Self { path, file, mark, rewrite_end };
        if let Some(mark) = mark {
            let last_count = find_last_batch_count(log_directory, mark.salt);
            let synced_count = last_count.map_err(|error| describe_io_error(log_directory, error))?.saturating_sub(1);
            mark_file.write_mark(SyncMark { batch_count: mark.batch_count.max(synced_count), ..mark }, rewrite_end)?;
        }
        Ok(mark_file)
    }

    /// The batch of `mark` must be synced, and so must the rewrite queue up to `rewrite_end`.
    pub fn write_mark(&mut self, mark: SyncMark, rewrite_end: RewritePosition) -> Result<(), DiskError> {
        if (self.mark, self.rewrite_end) != (Some(mark), rewrite_end) {
            let mut sector = [0; SECTOR_BYTES];
            create_encoder([&mark.encode()[..], &rewrite_end.encode()[..]])(&mut sector);
            let result = wait_for_space(|| self.file.write_all_at(&sector, 0)).and_then(|()| self.file.sync_data());
            result.map_err(|error| describe_io_error(&self.path, error))?;
            (self.mark, self.rewrite_end) = (Some(mark), rewrite_end);
        }
        Ok(())
    }
}

fn read_corrected_payload(file: &File, size_bytes: usize) -> io::Result<Vec<u8>> {
    read_payload(file, 0, size_bytes, |_, sector| {
        correct_bit(sector);
        Ok(())
    })
}

/// The highest count among the marks with `salt` in the newest file, or 0. Damage to an older file fails the recovery.
fn find_last_batch_count(log_directory: &Path, salt: [u8; SALT_BYTES]) -> io::Result<u64> {
    let paths: Vec<_> = fs::read_dir(log_directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    let is_log_file = |path: &PathBuf| path.extension().is_some_and(|extension| extension == "raftlog");
    let Some(path) = paths.into_iter().filter(is_log_file).max() else { return Ok(0) };
    let file = File::open(path)?;
    let payload = read_corrected_payload(&file, file.get_size_bytes()? as usize)?;
    let marks = memchr::memmem::find_iter(&payload, &salt).filter_map(|offset| SyncMark::decode(&payload[offset..]));
    Ok(marks.map(|mark| mark.batch_count).max().unwrap_or(0))
}
