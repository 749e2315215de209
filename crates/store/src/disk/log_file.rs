//! The files of the Raft log, written with direct I/O into blocks that are already allocated.
//!
//! An fdatasync then costs one device write and one flush: no page is read or allocated in the cache, and no metadata
//! changes. A file that is not a recycled one is extended with zeros, well ahead of its data. Reads use the page cache.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

/// The alignment of direct I/O, for memory, offsets and sizes.
const BLOCK_BYTES: usize = 4096;
/// A larger extension changes the metadata less often, but delays the commit that writes it.
const EXTENSION_BYTES: usize = 256 << 10;
/// Bounds the buffer of a writer.
const MAX_WRITE_BYTES: usize = 2 << 20;
#[cfg(target_os = "linux")]
const DIRECT_FLAG: i32 = rustix::fs::OFlags::DIRECT.bits() as i32;
#[cfg(not(target_os = "linux"))]
const DIRECT_FLAG: i32 = 0;

pub(super) struct DirectFileSystem;

pub(super) struct LogFile {
    file: File,
    path: PathBuf,
}

impl FileSystem for DirectFileSystem {
    type Handle = LogFile;
    type Reader = LogFileReader;
    type Writer = LogFileWriter;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        Ok(LogFile { file, path: path.as_ref().to_owned() })
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        let file = File::options().read(true).write(permission == Permission::ReadWrite).open(&path)?;
        Ok(LogFile { file, path: path.as_ref().to_owned() })
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn rename<P: AsRef<Path>>(&self, source_path: P, target_path: P) -> io::Result<()> {
        fs::rename(source_path, target_path)
    }

    fn new_reader(&self, handle: Arc<LogFile>) -> io::Result<LogFileReader> {
        Ok(LogFileReader { handle, offset: 0 })
    }

    fn new_writer(&self, handle: Arc<LogFile>) -> io::Result<LogFileWriter> {
        let direct_file = match File::options().write(true).custom_flags(DIRECT_FLAG).open(&handle.path) {
            // The file system has no direct I/O.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => handle.file.try_clone(),
            result => result,
        }?;
        let size_bytes = handle.file_size()?;
        let mut buffer = vec![0; MAX_WRITE_BYTES + EXTENSION_BYTES + 3 * BLOCK_BYTES];
        let buffer_start = buffer.as_mut_ptr().align_offset(BLOCK_BYTES);
        Ok(LogFileWriter {
            handle,
            direct_file,
            buffer,
            buffer_start,
            offset: 0,
            size_bytes,
            capacity_bytes: size_bytes,
        })
    }
}

impl Handle for LogFile {
    fn truncate(&self, size_bytes: usize) -> io::Result<()> {
        self.file.set_len(size_bytes as u64)
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.file.metadata()?.len() as usize)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

pub(super) struct LogFileReader {
    handle: Arc<LogFile>,
    offset: u64,
}

impl Read for LogFileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.handle.file.read_at(buffer, self.offset).inspect(|&size_bytes| self.offset += size_bytes as u64)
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
    /// From `buffer_start` on, it holds the bytes between the start of the current block and `offset`.
    buffer: Vec<u8>,
    buffer_start: usize,
    offset: usize,
    size_bytes: usize,
    /// The size that the engine assumes. The file is never longer: the engine would not truncate it when it moves to
    /// the next file, and recovery would take the padding for damage.
    capacity_bytes: usize,
}

impl Write for LogFileWriter {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let data = &data[..data.len().min(MAX_WRITE_BYTES)];
        let (start, data_end) = (self.offset / BLOCK_BYTES * BLOCK_BYTES, self.offset + data.len());
        let extension_bytes = if data_end > self.size_bytes { EXTENSION_BYTES } else { 0 };
        let end = (data_end + extension_bytes).min(self.capacity_bytes).max(data_end).next_multiple_of(BLOCK_BYTES);
        let blocks = &mut self.buffer[self.buffer_start..][..end - start];
        blocks[self.offset - start..data_end - start].copy_from_slice(data);
        blocks[data_end - start..].fill(0);
        self.direct_file.write_all_at(blocks, start as u64)?;
        blocks.copy_within(data_end / BLOCK_BYTES * BLOCK_BYTES - start..data_end - start, 0);
        self.offset = data_end;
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
        let partial_block = &mut self.buffer[self.buffer_start..][..offset as usize % BLOCK_BYTES];
        self.handle.file.read_exact_at(partial_block, offset - partial_block.len() as u64)?;
        self.offset = offset as usize;
        Ok(offset)
    }
}

impl WriteExt for LogFileWriter {
    fn truncate(&mut self, size_bytes: usize) -> io::Result<()> {
        self.handle.truncate(size_bytes)?;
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
