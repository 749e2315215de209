//! The witness: one small record, overwritten in the page cache without an fsync.
//!
//! After a power loss the file may hold an old stamp. Its checksum therefore covers the kernel's boot id, which makes
//! a record from an earlier boot read as absent.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::directory::{LockedFile, describe_io_error, open_locked_file};
use crate::storage::{DiskResult, Witness, WriteStamp};

const FORMAT_VERSION: u64 = 1;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// Format version, lineage, sequence and checksum, each a little-endian `u64`.
type Record = [[u8; 8]; 4];

pub(super) struct FileWitness {
    path: PathBuf,
    file: LockedFile,
    /// `None` on a system without a boot id, where no record can be trusted.
    boot_hash: Option<u64>,
}

impl FileWitness {
    pub fn open(runtime_dir: &Path) -> DiskResult<Self> {
        let path = runtime_dir.join("witness");
        let boot_hash = std::fs::read(BOOT_ID_PATH)
            .inspect_err(|error| tracing::warn!(%error, "cannot read {BOOT_ID_PATH}; the witness is disabled"))
            .map(|boot_id| xxh3_64(&boot_id))
            .ok();
        Ok(Self { file: open_locked_file(&path)?, path, boot_hash })
    }
}

impl Witness for FileWitness {
    fn read(&self) -> Option<WriteStamp> {
        let mut record = Record::default();
        self.file.0.read_exact_at(record.as_flattened_mut(), 0).ok()?;
        let stamp = WriteStamp { lineage: u64::from_le_bytes(record[1]), sequence: u64::from_le_bytes(record[2]) };
        (record == encode_record(stamp, self.boot_hash?)).then_some(stamp)
    }

    fn write(&self, stamp: WriteStamp) -> DiskResult<()> {
        let record = encode_record(stamp, self.boot_hash.unwrap_or_default());
        self.file.0.write_all_at(record.as_flattened(), 0).map_err(|error| describe_io_error(&self.path, error))
    }
}

fn encode_record(stamp: WriteStamp, boot_hash: u64) -> Record {
    let mut record = [FORMAT_VERSION, stamp.lineage, stamp.sequence, 0].map(u64::to_le_bytes);
    record[3] = xxh3_64_with_seed(record[..3].as_flattened(), boot_hash).to_le_bytes();
    record
}
