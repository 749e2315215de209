//! The `storage` traits on files.
//!
//! A data directory holds `format-version`, `lock`, `log/`, `log-mark`, `applied/` and the times of their erasures.
//! A store that is too corrupt to open is renamed to `*.corrupt` and replaced with an empty one, which the node refills from its
//! peers. The other stores stay.

mod applied;
mod damage;
mod direct_io;
mod directory;
mod erasure;
mod full_disk;
mod log;
mod log_file;
pub mod parity;
mod quarantine;
mod scrub;
pub mod sector;
mod sync_mark;
mod unreadable;
mod value_file;
mod value_map;
mod witness;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use self::applied::FileStorage;
use self::directory::{DataDirectory, create_directory, describe_io_error, quarantine_directory};
pub use self::directory::{replace_file, require_current_directory, upgrade_directory};
pub(crate) use self::full_disk::allow_waits_for_space;
use self::log::EngineLog;
use self::witness::FileWitness;
use crate::storage::{DiskError, DiskResult, Disks};

#[derive(Clone, Copy, Debug)]
pub struct DiskConfig {
    pub log_file_bytes: u64,
    /// Log size above which old files are purged and recycled.
    pub log_purge_threshold_bytes: u64,
    /// The longest time between two rewrites of the files that hold dead data.
    pub erasure_interval: Duration,
    /// The most value files that stay open between their reads.
    pub max_open_file_count: u64,
}

impl Default for DiskConfig {
    fn default() -> Self {
        // Replicas write the same bytes. With equal file sizes they would all pause for a new file at the same time.
        Self {
            log_file_bytes: rand::random_range(56..=72) << 20,
            log_purge_threshold_bytes: 1 << 30,
            erasure_interval: Duration::from_secs(12 * 3600),
            max_open_file_count: quirelog_protocol::net::get_cached_descriptor_limit(),
        }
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
    let applied = FileStorage::open(create_directory(&data_dir.join("applied"))?, config, directory)?;
    Ok(Disks { log: Arc::new(log), applied: Arc::new(applied), witness: Arc::new(witness) })
}
