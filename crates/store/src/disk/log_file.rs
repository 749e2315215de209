//! The files of the Raft log, written with direct I/O into blocks that are already allocated.
//!
//! An fdatasync then costs one device write and one flush: no page is read or allocated in the cache, and no metadata
//! changes. A file that is not a recycled one is extended with zeros, well ahead of its data. Reads use the page cache.
//!
//! Recovery verifies the entries of only the last batch of a file, so no batch is written before the previous one is synced.
//!
//! The engine sees only the payload of a file's sectors, and its offsets and sizes count only that.

#[cfg(test)]
mod power_loss_tests;
#[cfg(test)]
mod torn_write_tests;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use metrics::{Counter, counter};
use parking_lot::Mutex;
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::damage::DamageFlag;
use super::direct_io::{AlignedBuffer, BLOCK_BYTES, find_write_unit_bytes, open_direct};
use super::full_disk::wait_for_space;
use super::sector::{
    PAYLOAD_BYTES, SECTOR_BYTES, SectorFile, correct_bit, create_encoder, read_payload, to_file_bytes, to_payload_bytes,
};
use super::sync_mark::RewritePosition;

/// A larger extension changes the metadata less often, but delays the commit that writes it.
const EXTENSION_BYTES: usize = 256 << 10;
/// Bounds the buffer of a writer.
const MAX_WRITE_BYTES: usize = 2 << 20;
const FILE_NUMBER_WIDTH: usize = 16;

pub(super) struct DirectFileSystem {
    /// The log files that the engine has not opened yet. Its scan skips a file whose `stat` fails.
    unopened_paths: Mutex<BTreeSet<PathBuf>>,
    rewrite_end: Arc<Mutex<RewritePosition>>,
    /// While it is set, a recycled file is replaced with an empty one.
    pub is_erasing: AtomicBool,
}

impl DirectFileSystem {
    pub fn new(directory: &Path) -> io::Result<Self> {
        let mut paths: BTreeSet<_> =
            fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
        paths.retain(|path| parse_file_number(path, ".raftlog").or(parse_rewrite_file_number(path)).is_some());
        Ok(Self { unopened_paths: paths.into(), rewrite_end: Arc::default(), is_erasing: false.into() })
    }

    /// The engine opens all files before it reads or creates one. Without one, it would cut or overwrite the log.
    fn check_no_file_is_skipped(&self) -> io::Result<()> {
        self.unopened_paths.lock().first().map_or(Ok(()), |path| {
            Err(io::Error::other(format!("{}: stat has failed, or it is not a regular file", path.display())))
        })
    }

    /// Where the engine will next write in its rewrite queue.
    pub fn get_rewrite_end(&self) -> RewritePosition {
        *self.rewrite_end.lock()
    }

    /// Makes the newest file of each queue durable, and the names of all files in `directory`. The engine's open syncs
    /// neither the first files that it creates nor the last batch that a killed process left.
    pub fn sync_newest_files(&self, directory: &Path, append_file_number: u64) -> io::Result<()> {
        for (number, extension) in [(append_file_number, "raftlog"), (self.get_rewrite_end().file_number, "rewrite")] {
            self.open(directory.join(format!("{number:0FILE_NUMBER_WIDTH$}.{extension}")), Permission::ReadWrite)?
                .sync()?;
        }
        File::open(directory)?.sync_all()
    }
}

fn parse_rewrite_file_number(path: &Path) -> Option<u64> {
    parse_file_number(path, ".rewrite")
}

fn parse_file_number(path: &Path, suffix: &str) -> Option<u64> {
    path.file_name()?.to_str()?.strip_suffix(suffix).filter(|number| number.len() == FILE_NUMBER_WIDTH)?.parse().ok()
}

pub(super) struct LogFile {
    file: File,
    path: PathBuf,
    damage: DamageFlag,
    /// Initially set, because a killed process may have left such a write.
    has_unsynced_write: AtomicBool,
    has_failed_read: AtomicBool,
}

impl LogFile {
    fn new(file: File, path: &Path) -> Self {
        Self {
            file,
            path: path.to_owned(),
            damage: DamageFlag::default(),
            has_unsynced_write: true.into(),
            has_failed_read: false.into(),
        }
    }

    fn read_payload(&self, offset: usize, size_bytes: usize) -> io::Result<Vec<u8>> {
        read_payload(&self.file, offset, size_bytes, |index, sector| {
            // The sectors after the last write fail their CRC too, so only a correction shows damage.
            if correct_bit(sector) {
                self.damage.record_sector(&self.path, index, true);
            }
            Ok(())
        })
        .inspect_err(|_| self.has_failed_read.store(true, Ordering::Relaxed))
    }

    /// The payload between `offset` and the preceding multiple of `alignment`.
    fn read_preceding_payload(&self, offset: usize, alignment: usize) -> io::Result<Vec<u8>> {
        let size_bytes = offset % alignment;
        let payload = self.read_payload(offset - size_bytes, size_bytes)?;
        if payload.len() == size_bytes { Ok(payload) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    /// Only zeros may be cut from a sector, or its CRC would no longer match.
    fn set_size(&self, size_bytes: usize) -> io::Result<()> {
        self.file.set_len(to_file_bytes(size_bytes) as u64)
    }
}

impl FileSystem for DirectFileSystem {
    type Handle = LogFile;
    type Reader = LogFileReader;
    type Writer = LogFileWriter;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        self.check_no_file_is_skipped()?;
        let file = wait_for_space(|| File::options().read(true).write(true).create(true).truncate(false).open(&path))?;
        Ok(LogFile::new(file, path.as_ref()))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        let file = File::options().read(true).write(permission == Permission::ReadWrite).open(&path)?;
        self.unopened_paths.lock().remove(path.as_ref());
        Ok(LogFile::new(file, path.as_ref()))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn rename<P: AsRef<Path>>(&self, source_path: P, target_path: P) -> io::Result<()> {
        wait_for_space(|| fs::rename(&source_path, &target_path))
    }

    fn reuse<P: AsRef<Path>>(&self, source_path: P, target_path: P) -> io::Result<()> {
        if !self.is_erasing.load(Ordering::Relaxed) {
            return self.rename(source_path, target_path);
        }
        fs::remove_file(source_path)?;
        self.create(target_path).map(drop)
    }

    fn new_reader(&self, handle: Arc<LogFile>) -> io::Result<LogFileReader> {
        self.check_no_file_is_skipped()?;
        Ok(LogFileReader { handle, offset: 0 })
    }

    fn new_writer(&self, handle: Arc<LogFile>) -> io::Result<LogFileWriter> {
        let direct_file = open_direct(File::options().write(true), &handle.path)?;
        let size_bytes = handle.file_size()?;
        let buffer = AlignedBuffer::new(to_file_bytes(MAX_WRITE_BYTES + EXTENSION_BYTES) + 2 * BLOCK_BYTES);
        Ok(LogFileWriter {
            rewrite_end: parse_rewrite_file_number(&handle.path).map(|number| (number, self.rewrite_end.clone())),
            handle,
            block_payload_bytes: to_payload_bytes(find_write_unit_bytes(&direct_file)),
            direct_file,
            buffer,
            partial_block: Vec::new(),
            offset: 0,
            size_bytes,
            capacity_bytes: size_bytes,
            written_bytes: counter!("quirelog_store_log_file_written_bytes_total"),
            extension_bytes: counter!("quirelog_store_log_extension_bytes_total"),
        })
    }
}

impl Handle for LogFile {
    fn truncate(&self, size_bytes: usize) -> io::Result<()> {
        // Recovery takes any error in the newest file for a torn write, but that of a read may pass.
        if self.has_failed_read.load(Ordering::Relaxed) {
            return Err(io::Error::other(format!("{}: a read has failed", self.path.display())));
        }
        let payload = self.read_preceding_payload(size_bytes, PAYLOAD_BYTES)?;
        if !payload.is_empty() {
            let mut sector = [0; SECTOR_BYTES];
            create_encoder([&payload[..]])(&mut sector);
            self.file.write_all_at(&sector, to_file_bytes(size_bytes - payload.len()) as u64)?;
        }
        self.set_size(size_bytes)
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(to_payload_bytes(self.file.get_size_bytes()? as usize))
    }

    fn sync(&self) -> io::Result<()> {
        #[cfg(test)]
        power_loss_tests::record_sync(&self.path);
        #[cfg(test)]
        torn_write_tests::record_sync(&self.path);
        self.file.sync_data().inspect(|()| self.has_unsynced_write.store(false, Ordering::Relaxed))
    }
}

pub(super) struct LogFileReader {
    handle: Arc<LogFile>,
    offset: u64,
}

impl Read for LogFileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let payload = self.handle.read_payload(self.offset as usize, buffer.len())?;
        buffer[..payload.len()].copy_from_slice(&payload);
        self.offset += payload.len() as u64;
        Ok(payload.len())
    }
}

impl Seek for LogFileReader {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        get_absolute_offset(position).inspect(|&offset| self.offset = offset)
    }
}

pub(super) struct LogFileWriter {
    handle: Arc<LogFile>,
    direct_file: File,
    /// Each write repeats the block in which the last one ended, so blocks are as small as the device allows.
    block_payload_bytes: usize,
    buffer: AlignedBuffer,
    /// The payload between the start of the current block and `offset`.
    partial_block: Vec<u8>,
    offset: usize,
    size_bytes: usize,
    /// The size that the engine assumes. The file is never longer: the engine would not truncate it when it moves to
    /// the next file, and recovery would take the padding for damage.
    capacity_bytes: usize,
    /// For a file of the rewrite queue: its number, and where to publish `offset`.
    rewrite_end: Option<(u64, Arc<Mutex<RewritePosition>>)>,
    written_bytes: Counter,
    extension_bytes: Counter,
}

impl LogFileWriter {
    fn set_offset(&mut self, offset: usize) {
        self.offset = offset;
        if let Some((file_number, end)) = &self.rewrite_end {
            *end.lock() = RewritePosition { file_number: *file_number, offset: offset as u64 };
        }
    }
}

impl Write for LogFileWriter {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        // Only the engine's rewrites write several batches before a sync. A torn one would replace the synced copy.
        if self.rewrite_end.is_some() && self.offset > 0 && self.handle.has_unsynced_write.load(Ordering::Relaxed) {
            self.handle.sync()?;
        }
        self.handle.has_unsynced_write.store(true, Ordering::Relaxed);
        let data = &data[..data.len().min(MAX_WRITE_BYTES)];
        let (start, data_end) = (self.offset - self.partial_block.len(), self.offset + data.len());
        let extension_bytes = if data_end > self.size_bytes { EXTENSION_BYTES } else { 0 };
        let end = (data_end + extension_bytes).min(self.capacity_bytes).max(data_end);
        let end = end.next_multiple_of(self.block_payload_bytes);
        let blocks = self.buffer.get_prefix(to_file_bytes(end - start));
        blocks.as_chunks_mut().0.iter_mut().for_each(create_encoder([&self.partial_block[..], data]));
        wait_for_space(|| self.direct_file.write_all_at(blocks, to_file_bytes(start) as u64))?;
        self.written_bytes.increment(blocks.len() as u64);
        self.extension_bytes.increment(to_file_bytes(end - data_end.next_multiple_of(self.block_payload_bytes)) as u64);
        let partial_bytes = data_end % self.block_payload_bytes;
        if partial_bytes <= data.len() {
            self.partial_block.clear();
        }
        self.partial_block.extend_from_slice(&data[data.len().saturating_sub(partial_bytes)..]);
        self.set_offset(data_end);
        self.size_bytes = self.size_bytes.max(end);
        if self.size_bytes > self.capacity_bytes {
            self.truncate(self.capacity_bytes.max(data_end))?;
        }
        Ok(data.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for LogFileWriter {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        let offset = get_absolute_offset(position)?;
        self.partial_block = self.handle.read_preceding_payload(offset as usize, self.block_payload_bytes)?;
        self.set_offset(offset as usize);
        Ok(offset)
    }
}

impl WriteExt for LogFileWriter {
    fn truncate(&mut self, size_bytes: usize) -> io::Result<()> {
        self.handle.set_size(size_bytes)?;
        (self.size_bytes, self.capacity_bytes) = (size_bytes, size_bytes);
        Ok(())
    }

    fn allocate(&mut self, offset: usize, size_bytes: usize) -> io::Result<()> {
        self.capacity_bytes = offset + size_bytes;
        Ok(())
    }
}

fn get_absolute_offset(position: SeekFrom) -> io::Result<u64> {
    match position {
        SeekFrom::Start(offset) => Ok(offset),
        _ => Err(io::Error::other(format!("position is {position:?}, expected an offset from the start"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_is_not_cut_after_a_failed_read() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log");
        fs::write(&path, [1; SECTOR_BYTES]).unwrap();
        let write_only_file = LogFile::new(File::options().write(true).open(&path).unwrap(), &path);
        assert!(write_only_file.read_payload(0, 1).is_err());
        assert!(write_only_file.truncate(0).is_err());
        assert_eq!(fs::read(path).unwrap(), [1; SECTOR_BYTES]);
    }
}
