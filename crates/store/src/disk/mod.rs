//! The `storage` traits on files.
//!
//! A data directory holds `format-version`, `lock`, `log/` and `applied/`. A store that is too corrupt to open is
//! renamed to `*.corrupt` and replaced with an empty one, which the node refills from its peers.

mod applied;
mod directory;
mod log;
mod tree;
mod witness;

use std::path::Path;
use std::sync::Arc;

use self::applied::TreeStorage;
pub use self::directory::replace_file;
use self::directory::{DataDirectory, create_directory, describe_io_error, quarantine_directory};
use self::log::EngineLog;
use self::witness::FileWitness;
use crate::storage::{DiskError, DiskResult, Disks};

#[derive(Clone, Copy, Debug)]
pub struct DiskConfig {
    pub log_file_bytes: u64,
    /// Log size above which old files are purged and recycled.
    pub log_purge_threshold_bytes: u64,
    /// Size of the zero-filled log files to keep ready at a start.
    pub log_preallocation_bytes: u64,
    /// Block and value cache of the applied state, shared by all groups.
    pub cache_bytes: u64,
}

impl Default for DiskConfig {
    fn default() -> Self {
        // The cache has four shards per core, and a shard below 1 MiB cannot hold a large filter block.
        let core_count = std::thread::available_parallelism().map_or(1, usize::from).next_power_of_two() as u64;
        let cache_bytes = (4 * core_count).clamp(64, 256) << 20;
        Self { log_file_bytes: 64 << 20, log_purge_threshold_bytes: 1 << 30, log_preallocation_bytes: 0, cache_bytes }
    }
}

/// Opens or creates a node's storage. Both directories stay locked until the result is dropped.
pub fn open_disks(data_dir: &Path, runtime_dir: &Path) -> DiskResult<Disks> {
    open_disks_with_config(data_dir, runtime_dir, DiskConfig::default())
}

pub fn open_disks_with_config(data_dir: &Path, runtime_dir: &Path, config: DiskConfig) -> DiskResult<Disks> {
    let (data_dir, runtime_dir) = (create_directory(data_dir)?, create_directory(runtime_dir)?);
    if runtime_dir.starts_with(&data_dir) {
        let error = "runtime directory is inside the data directory, so a restored backup would roll both back";
        return Err(describe_io_error(&runtime_dir, error));
    }
    let directory = Arc::new(DataDirectory::open(&data_dir)?);
    let witness = FileWitness::open(&runtime_dir)?;
    let log_path = data_dir.join("log");
    let open_log = || EngineLog::open(&create_directory(&log_path)?, config, directory.clone());
    let log = match open_log() {
        Err(DiskError::Corrupt(reason)) => {
            quarantine_directory(&log_path, &log_path.with_extension("corrupt"), &reason)?;
            open_log()
        }
        result => result,
    }?;
    let applied = TreeStorage::open(create_directory(&data_dir.join("applied"))?, config, directory)?;
    Ok(Disks { log: Arc::new(log), applied: Arc::new(applied), witness: Arc::new(witness) })
}

/// The storage libraries panic on a failed fsync and on some kinds of corruption.
fn catch_panic<T>(create_error: fn(String) -> DiskError, operation: impl FnOnce() -> DiskResult<T>) -> DiskResult<T> {
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(operation)).unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
        Err(create_error(format!("storage library panicked: {}", message.unwrap_or("no message"))))
    })
}
