//! File access that bypasses the page cache, where the file system allows it.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use super::sector::SECTOR_BYTES;

/// An alignment of direct I/O that every device accepts, for memory, offsets and sizes.
pub const BLOCK_BYTES: usize = 4096;
#[cfg(target_os = "linux")]
const DIRECT_FLAG: i32 = rustix::fs::OFlags::DIRECT.bits() as i32;
#[cfg(not(target_os = "linux"))]
const DIRECT_FLAG: i32 = 0;

pub fn open_direct(options: &OpenOptions, path: &Path) -> io::Result<File> {
    match options.clone().custom_flags(DIRECT_FLAG).open(path) {
        // The file system has no direct I/O.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => options.open(path),
        result => result,
    }
}

/// The smallest direct write that `file` accepts and that its device stores without first reading a larger sector.
pub fn find_write_unit_bytes(file: &File) -> usize {
    let unit_bytes = read_write_unit_bytes(file).map(|unit_bytes| unit_bytes.max(SECTOR_BYTES));
    unit_bytes.filter(|&unit_bytes| BLOCK_BYTES.is_multiple_of(unit_bytes)).unwrap_or(BLOCK_BYTES)
}

/// `None` before Linux 6.1, and for a file system without direct I/O or without one block device.
#[cfg(target_os = "linux")]
fn read_write_unit_bytes(file: &File) -> Option<usize> {
    use rustix::fs::{AtFlags, StatxFlags, statx};
    let status = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
    let alignment_bytes = Some(status.stx_dio_offset_align as usize).filter(|&alignment_bytes| alignment_bytes > 0)?;
    let device_path = format!("/sys/dev/block/{}:{}", status.stx_dev_major, status.stx_dev_minor);
    // A partition has the queue of its parent directory.
    let read_size = |queue| std::fs::read_to_string(format!("{device_path}/{queue}/physical_block_size")).ok();
    let physical_bytes: usize = ["queue", "../queue"].into_iter().find_map(read_size)?.trim().parse().ok()?;
    Some(alignment_bytes.max(physical_bytes))
}

#[cfg(not(target_os = "linux"))]
fn read_write_unit_bytes(_file: &File) -> Option<usize> {
    None
}

pub struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    pub fn new(capacity_bytes: usize) -> Self {
        Self(vec![0; capacity_bytes + BLOCK_BYTES])
    }

    pub fn get_prefix(&mut self, size_bytes: usize) -> &mut [u8] {
        let start = self.0.as_ptr().align_offset(BLOCK_BYTES);
        &mut self.0[start..][..size_bytes]
    }
}
