//! File access that bypasses the page cache, where the file system allows it.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// The alignment of direct I/O, for memory, offsets and sizes.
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
