//! Writes to a block device, read from Linux's `/sys`. They include those of every process on the machine.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

const SECTOR_BYTES: u64 = 512;

#[derive(Clone, Copy, Debug)]
pub struct DiskSample {
    pub written_bytes: u64,
    pub flush_count: u64,
    /// The time in which the device had a request in flight.
    pub busy_ms: u64,
}

impl DiskSample {
    /// Returns `None` if no block device holds `path`.
    pub fn take(path: &Path) -> Option<Self> {
        let device = path.metadata().ok()?.dev() as _;
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let stat = std::fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).ok()?;
        let read_field = |index| stat.split_whitespace().nth(index)?.parse::<u64>().ok();
        Some(Self {
            written_bytes: read_field(6)? * SECTOR_BYTES,
            flush_count: read_field(15)?,
            busy_ms: read_field(9)?,
        })
    }

    pub fn subtract(self, earlier: Self) -> Self {
        Self {
            written_bytes: self.written_bytes - earlier.written_bytes,
            flush_count: self.flush_count - earlier.flush_count,
            busy_ms: self.busy_ms - earlier.busy_ms,
        }
    }
}
