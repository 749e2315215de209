//! An immutable file of values: each value and its checksum, then a [`Footer`], its size and its checksum.
//! Those are the payload of the file's sectors, and offsets count only that.
//!
//! A file gets its name only once it is durable, so a named file is complete unless it is damaged.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use quirelog_protocol::codec::{decode_message, encode_message};
use quirelog_state::MAX_KEY_BYTES;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::damage::DamageFlag;
use super::directory::{create_directory, describe_io_error, replace_file, sync_parent};
use super::full_disk::wait_for_space;
use super::parity::{count_payload_bytes, encode_file};
use super::sector::{PAYLOAD_BYTES, SECTOR_BYTES, Sector, SectorFile, read_payload};
use super::unreadable::{ZeroFillingFile, mark_if_unreadable};
use crate::storage::{DiskError, DiskResult, StateValue};

pub const FILE_EXTENSION: &str = "values";
/// Beside the directories of the maps.
pub(super) const QUARANTINE_DIRECTORY_NAME: &str = "damaged";
const CHECKSUM_BYTES: u64 = 8;
/// The footer's size and checksum.
type Trailer = [[u8; 8]; 2];
/// A log fsync waits for one piece of a background write. Pieces are as small as this rate allows, given how long the
/// fastest recent one took, so a disk with a slow fsync gets large ones. See journal/store-write-path.md.
const PACED_BYTES_PER_US: usize = 256;
/// Once pieces have followed each other for this long, the last one's duration counts instead, with its wait for the
/// device. That keeps the rate on a busy device, and makes the log wait longer.
const BACKLOG_DURATION: Duration = Duration::from_secs(4);
/// A longer pause between two pieces ends a backlog.
const IDLE_DURATION: Duration = Duration::from_millis(200);
const MIN_PIECE_BYTES: usize = 128 << 10;
const MAX_PIECE_BYTES: usize = 2 << 20;
/// A piece that takes longer shows a disk at its bandwidth limit, where large pieces only stall the log. It halves the
/// maximum size, which each faster piece raises by an eighth. See journal/overload.md.
const SLOW_PIECE_DURATION: Duration = Duration::from_millis(50);
const SLOW_DISK_PIECE_BYTES: usize = 256 << 10;
/// A file system mounted with `discard` stalls the device for about 5 ms when it frees a whole file.
pub const RELEASE_STEP_BYTES: u64 = 512 << 10;
const RELEASE_PAUSE: Duration = Duration::from_millis(1);
/// Values that are closer than this are read with one system call.
const MAX_READ_GAP_BYTES: u64 = 16 << 10;
/// Unless they start in different ranges of this size, so that a read of a large file stays in the CPU's caches.
const READ_RANGE_BYTES: u64 = 512 << 10;

/// Stored inline, so that copying a node of the index allocates once. It is ordered as its bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key([u64; 3]);

impl Key {
    pub fn new(bytes: &[u8]) -> DiskResult<Self> {
        if bytes.len() > MAX_KEY_BYTES {
            return Err(DiskError::Io(format!("key has {} bytes, but the limit is {MAX_KEY_BYTES}", bytes.len())));
        }
        let mut words = [[0; 8]; 3];
        words.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
        words.as_flattened_mut()[MAX_KEY_BYTES] = bytes.len() as u8;
        Ok(Self(words.map(u64::from_be_bytes)))
    }

    pub fn to_bytes(self) -> Bytes {
        let words = self.0.map(u64::to_be_bytes);
        Bytes::copy_from_slice(&words.as_flattened()[..usize::from(words.as_flattened()[MAX_KEY_BYTES])])
    }

    fn compute_checksum(self, value: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(value, xxh3_64(self.0.map(u64::to_be_bytes).as_flattened())).to_le_bytes()
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Checksums {
    #[default]
    Verified,
    Ignored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub file_id: u64,
    pub offset: u64,
    pub value_bytes: u32,
}

impl Location {
    pub fn get_stored_bytes(&self) -> u64 {
        u64::from(self.value_bytes) + CHECKSUM_BYTES
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Footer {
    /// The key and size of each value, in file order.
    pub values: Vec<(Key, u32)>,
    /// The file id and offset of values in older files that were overwritten or deleted.
    pub dead_values: Vec<(u64, u64)>,
    /// The other files of the map, as of this one.
    pub older_file_ids: Vec<u64>,
}

impl Footer {
    pub fn list_locations(&self, file_id: u64) -> impl Iterator<Item = (Key, Location)> {
        self.values.iter().scan(0, move |offset, &(key, value_bytes)| {
            let location = Location { file_id, offset: *offset, value_bytes };
            *offset += location.get_stored_bytes();
            Some((key, location))
        })
    }
}

/// Lets a node's background writes reach the disk one small piece at a time. A device serves requests in order, and
/// its flush covers all of them, so a log fsync would otherwise wait for whole files.
#[derive(Default)]
pub struct WritePacer {
    /// Locked while a piece is written.
    sizes: Mutex<PieceSizes>,
}

struct PieceSizes {
    next_bytes: usize,
    max_bytes: usize,
    /// Rises by a sixteenth with each slower piece.
    shortest_duration: Duration,
    /// From the first piece after the last pause to the end of the last piece.
    busy_period: Option<Range<Instant>>,
}

impl Default for PieceSizes {
    fn default() -> Self {
        Self {
            next_bytes: MIN_PIECE_BYTES,
            max_bytes: MAX_PIECE_BYTES,
            shortest_duration: SLOW_PIECE_DURATION,
            busy_period: None,
        }
    }
}

impl PieceSizes {
    fn record_piece(&mut self, Range { start, end }: Range<Instant>) {
        let duration = end - start;
        let max_bytes = if duration > SLOW_PIECE_DURATION { self.max_bytes / 2 } else { self.max_bytes * 9 / 8 };
        self.max_bytes = max_bytes.clamp(SLOW_DISK_PIECE_BYTES, MAX_PIECE_BYTES);
        self.shortest_duration = duration.min(self.shortest_duration * 17 / 16);
        let busy_period = self.busy_period.take().filter(|period| start - period.end < IDLE_DURATION);
        let busy_period = self.busy_period.insert(busy_period.map_or(start, |period| period.start)..end);
        let duration = if end - busy_period.start >= BACKLOG_DURATION { duration } else { self.shortest_duration };
        self.next_bytes = (duration.as_micros() as usize * PACED_BYTES_PER_US).clamp(MIN_PIECE_BYTES, self.max_bytes);
    }
}

impl WritePacer {
    /// Makes `sectors` the durable contents of a new file, and returns its size.
    fn write_file(&self, path: &Path, sectors: impl Iterator<Item = Sector>) -> io::Result<u64> {
        let (file, mut piece, mut sectors) = (wait_for_space(|| File::create(path))?, Vec::new(), sectors.peekable());
        let mut piece_bytes = self.sizes.lock().next_bytes;
        while sectors.peek().is_some() {
            piece.clear();
            piece.extend(sectors.by_ref().take(piece_bytes / SECTOR_BYTES));
            piece_bytes = self.write_piece(&file, piece.as_flattened())?;
        }
        file.get_size_bytes()
    }

    /// Returns the size of the next piece.
    fn write_piece(&self, file: &File, piece: &[u8]) -> io::Result<usize> {
        let mut sizes = self.sizes.lock();
        let (start, offset) = (Instant::now(), file.get_size_bytes()?);
        wait_for_space(|| file.write_all_at(piece, offset))?;
        file.sync_data()?;
        sizes.record_piece(start..Instant::now());
        Ok(sizes.next_bytes)
    }
}

/// A file or directory that is deleted with its last reference, once it is obsolete.
pub struct SharedPath {
    pub path: PathBuf,
    is_obsolete: AtomicBool,
}

impl SharedPath {
    pub fn new(path: PathBuf) -> Self {
        Self { path, is_obsolete: AtomicBool::new(false) }
    }

    pub fn mark_obsolete(&self) {
        self.is_obsolete.store(true, Ordering::Relaxed);
    }
}

impl Drop for SharedPath {
    fn drop(&mut self) {
        let remove = if !*self.is_obsolete.get_mut() {
            return;
        } else if self.path.is_dir() {
            fs::remove_dir_all
        } else {
            fs::remove_file
        };
        if let Err(error) = remove(&self.path) {
            tracing::warn!(path = %self.path.display(), %error, "cannot remove replaced state until the next start");
        }
    }
}

pub struct ValueFile {
    pub id: u64,
    pub location: SharedPath,
    /// A damaged file is rewritten, so that further damage does not add to it.
    pub damage: DamageFlag,
    /// Set by the first read that gets a permit of `descriptors`. Until then each read opens the file, so the number of
    /// files is not limited by the number of descriptors.
    open_file: OnceLock<(File, OwnedSemaphorePermit)>,
    descriptors: Arc<Semaphore>,
    /// Declared last, so that the directory outlives its files.
    directory: Arc<SharedPath>,
}

impl ValueFile {
    pub fn new(directory: &Arc<SharedPath>, id: u64, descriptors: &Arc<Semaphore>) -> Self {
        let location = SharedPath::new(directory.path.join(format!("{id}.{FILE_EXTENSION}")));
        Self {
            id,
            location,
            damage: DamageFlag::default(),
            open_file: OnceLock::new(),
            descriptors: descriptors.clone(),
            directory: directory.clone(),
        }
    }

    /// `values` are those of `footer`. Each is encoded just before its sectors, while it is in the CPU's caches. Returns
    /// the size of the file.
    pub fn write(&self, values: &[(Key, StateValue)], footer: &Footer, pacer: &WritePacer) -> DiskResult<u64> {
        let parts = values.iter().zip(footer.list_locations(self.id)).map(|((key, value), (_, location))| {
            let mut part = Vec::with_capacity(location.get_stored_bytes() as usize);
            value.append_to(&key.to_bytes(), &mut part);
            assert_eq!(part.len(), location.value_bytes as usize, "the footer has the size of each value");
            let checksum = key.compute_checksum(&part);
            part.extend(checksum);
            part
        });
        let value_bytes: u64 = footer.list_locations(self.id).map(|(_, location)| location.get_stored_bytes()).sum();
        let footer = encode_message(footer);
        let trailer: Trailer = [footer.len() as u64, xxh3_64_with_seed(&footer, self.id)].map(u64::to_le_bytes);
        let content_bytes = value_bytes as usize + footer.len() + size_of::<Trailer>();
        // The trailer ends the last data sector, so the size of the file locates it.
        let padding = vec![0; content_bytes.next_multiple_of(PAYLOAD_BYTES) - content_bytes];
        let sectors = encode_file(parts.chain([padding, footer, trailer.as_flattened().to_vec()]), content_bytes);
        let (path, temporary_path) = (&self.location.path, self.location.path.with_extension("tmp"));
        let size_bytes = (pacer.write_file(&temporary_path, sectors))
            .and_then(|size_bytes| {
                wait_for_space(|| fs::rename(&temporary_path, path))
                    .and_then(|()| sync_parent(path))
                    .and(Ok(size_bytes))
            })
            .map_err(|error| describe_io_error(path, error))?;
        metrics::counter!("quirelog_store_applied_written_bytes_total").increment(size_bytes);
        Ok(size_bytes)
    }

    /// Frees the blocks of an obsolete file in small steps. Dropping it removes the rest.
    pub fn release_gradually(self) -> DiskResult<()> {
        let path = &self.location.path;
        let release = |file: File| {
            for step_index in (1..file.metadata()?.len().div_ceil(RELEASE_STEP_BYTES)).rev() {
                file.set_len(step_index * RELEASE_STEP_BYTES)?;
                std::thread::sleep(RELEASE_PAUSE);
            }
            Ok(())
        };
        File::options().write(true).open(path).and_then(release).map_err(|error| describe_io_error(path, error))
    }

    /// Also returns the size of the file.
    pub fn read_footer(&self) -> DiskResult<(Footer, u64)> {
        self.read_file(|file| {
            let (size_bytes, mut trailer) = (file.get_size_bytes()?, Trailer::default());
            let trailer_offset = count_payload_bytes(size_bytes as usize).saturating_sub(size_of::<Trailer>()) as u64;
            trailer.as_flattened_mut().copy_from_slice(&self.read_exact(
                file,
                trailer_offset,
                size_of::<Trailer>() as u64,
            )?);
            let [footer_bytes, checksum] = trailer.map(u64::from_le_bytes);
            let offset = trailer_offset.checked_sub(footer_bytes).ok_or(io::ErrorKind::UnexpectedEof)?;
            let footer = self.read_exact(file, offset, footer_bytes)?;
            if xxh3_64_with_seed(&footer, self.id) != checksum {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "the footer fails its checksum"));
            }
            Ok((decode_message(&footer).map_err(io::Error::other)?, size_bytes))
        })
    }

    /// `locations` are in this file, in ascending order of offset.
    pub fn read_values(&self, locations: &[(Key, Location)], checksums: Checksums) -> DiskResult<Vec<(Key, Bytes)>> {
        let get_end = |(_, location): &(Key, Location)| location.offset + location.get_stored_bytes();
        let is_same_run = |left: &(Key, Location), right: &(Key, Location)| {
            right.1.offset - get_end(left) <= MAX_READ_GAP_BYTES
                && left.1.offset / READ_RANGE_BYTES == right.1.offset / READ_RANGE_BYTES
        };
        self.read_file(|file| {
            let mut values = Vec::with_capacity(locations.len());
            for run in locations.chunk_by(is_same_run) {
                let start = run[0].1.offset;
                let bytes = self.read_exact(file, start, get_end(&run[run.len() - 1]) - start)?;
                for &(key, Location { offset, value_bytes, .. }) in run {
                    let (value, remainder) = bytes[(offset - start) as usize..].split_at(value_bytes as usize);
                    if checksums == Checksums::Verified && !remainder.starts_with(&key.compute_checksum(value)) {
                        let message = format!("the value at offset {offset} fails its checksum");
                        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
                    }
                    // A slice would keep the gaps in memory.
                    values.push((key, if run.len() == 1 { bytes.slice_ref(value) } else { value.to_vec().into() }));
                }
            }
            Ok(values)
        })
    }

    /// Keeps a copy of the file, whose damaged values are about to be deleted and may exist nowhere else.
    pub fn quarantine_copy(&self) -> DiskResult<()> {
        let contents = fs::read(&self.location.path).map_err(|error| describe_io_error(&self.location.path, error))?;
        let map_name = self.directory.path.file_name().unwrap_or_default().display();
        let directory = create_directory(&self.directory.path.with_file_name(QUARANTINE_DIRECTORY_NAME))?;
        let path = directory.join(format!("{map_name}-{}.{FILE_EXTENSION}", self.id));
        replace_file(&path, &contents).map_err(|error| describe_io_error(&path, error))
    }

    fn read_exact(&self, file: &ZeroFillingFile<File>, offset: u64, size_bytes: u64) -> io::Result<Bytes> {
        let bytes = read_payload(file, offset as usize, size_bytes as usize, |index, sector| {
            self.damage.record_sector(&self.location.path, index, file.correct_sector(index, sector)?);
            Ok(())
        })?;
        if bytes.len() as u64 == size_bytes { Ok(bytes.into()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    fn use_open_file<T>(&self, read: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
        if let Some((file, _)) = self.open_file.get() {
            return read(file);
        }
        let file = File::open(&self.location.path)?;
        match self.descriptors.clone().try_acquire_owned() {
            Ok(permit) => read(&self.open_file.get_or_init(|| (file, permit)).0),
            Err(_) => read(&file),
        }
    }

    fn read_file<T>(&self, read: impl FnOnce(&ZeroFillingFile<File>) -> io::Result<T>) -> DiskResult<T> {
        let path = &self.location.path;
        let read_checked = |file: &File| {
            let file = ZeroFillingFile::new(file);
            read(&file).or_else(|error| file.require_complete_reads().and(Err(error)))
        };
        self.use_open_file(read_checked).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidData | io::ErrorKind::NotFound => {
                DiskError::Corrupt(format!("{}: {error}", path.display()))
            }
            _ => {
                mark_if_unreadable(path, &error);
                describe_io_error(path, error)
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_grow_with_a_slow_fsync_or_a_backlog_and_not_with_a_short_queue() {
        let (mut sizes, mut time) = (PieceSizes::default(), Instant::now());
        let mut write_pieces = |pause: Duration, durations_us: &[u64], round_count: usize| {
            time += pause;
            for &duration_us in durations_us.repeat(round_count).iter() {
                let start = time;
                time += Duration::from_micros(duration_us);
                sizes.record_piece(start..time);
            }
            sizes.next_bytes
        };
        assert_eq!(write_pieces(Duration::ZERO, &[400, 3_600], 500), MIN_PIECE_BYTES);
        assert_eq!(write_pieces(Duration::ZERO, &[400, 3_600], 600), 3_600 * PACED_BYTES_PER_US);
        assert_eq!(write_pieces(IDLE_DURATION, &[400, 3_600], 1), MIN_PIECE_BYTES);
        assert_eq!(write_pieces(IDLE_DURATION, &[2_000], 50), 2_000 * PACED_BYTES_PER_US);
    }
}
