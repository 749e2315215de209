//! The data directory: its lock, its format version, and the replacement of a corrupt store.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use super::full_disk::wait_for_space;
use crate::storage::{DiskError, DiskResult};

const VERSION_FILE_NAME: &str = "format-version";
const FORMAT_VERSION: &str = "6";
/// Those of 0.1.0, and of 0.2.0 and 0.3.0. This release reads their files as they are, and the groups migrate their
/// state through the log. So a node only raises the version, which keeps the earlier release away.
const UPGRADABLE_VERSIONS: [&str; 2] = ["4", "5"];
const UPGRADE_STEPS: &str = "the directory belongs to an earlier release, and nothing in it was changed. \
    The upgrade stops the cluster once and cannot be rolled back:
  1. Rehearse it: restore the cluster's backup into a new cluster of this release.
  2. Stop all serving processes, and then all store nodes.
  3. Start every store node with this release and --upgrade.
  4. Start the serving processes with this release.
To postpone it, start the earlier release again. See docs/upgrades.md";

pub(super) struct DataDirectory {
    _lock: LockedFile,
}

impl DataDirectory {
    pub fn open(path: &Path) -> DiskResult<Self> {
        require_current_directory(path)?;
        let lock = open_locked_file(&path.join("lock"))?;
        if read_version(path)?.is_none() {
            write_version(path)?;
        }
        Ok(Self { _lock: lock })
    }
}

/// Fails if another release owns the data directory at `path`. It changes no file.
pub fn require_current_directory(path: &Path) -> DiskResult<()> {
    match read_version(path)?.as_deref() {
        None | Some(FORMAT_VERSION) => Ok(()),
        Some(version) if UPGRADABLE_VERSIONS.contains(&version) => Err(describe_io_error(path, UPGRADE_STEPS)),
        Some(version) => Err(describe_io_error(
            &path.join(VERSION_FILE_NAME),
            format!("version is {version:?}, expected {FORMAT_VERSION}"),
        )),
    }
}

/// Takes over the data directory at `path` if an earlier release owns it. Fails while a node runs on it.
pub fn upgrade_directory(path: &Path) -> DiskResult<()> {
    if read_version(path)?.is_some_and(|version| UPGRADABLE_VERSIONS.contains(&version.as_str())) {
        let _lock = open_locked_file(&path.join("lock"))?;
        write_version(path)?;
        tracing::info!(path = %path.display(), "upgraded the data directory; earlier releases now refuse it");
    }
    Ok(())
}

fn read_version(directory: &Path) -> DiskResult<Option<String>> {
    let path = directory.join(VERSION_FILE_NAME);
    match fs::read_to_string(&path) {
        Ok(version) => Ok(Some(version.trim().to_owned())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(describe_io_error(&path, error)),
    }
}

fn write_version(directory: &Path) -> DiskResult<()> {
    let path = directory.join(VERSION_FILE_NAME);
    replace_file(&path, FORMAT_VERSION.as_bytes()).map_err(|error| describe_io_error(&path, error))
}

/// Moves the corrupt store at `path` to `quarantine_path`, where an operator can inspect the latest one.
pub(super) fn quarantine_directory(path: &Path, quarantine_path: &Path, reason: &str) -> DiskResult<()> {
    tracing::error!(reason, moved_to = %quarantine_path.display(), "replacing a corrupt store with an empty one");
    metrics::counter!("quirelog_store_corrupt_stores_total").increment(1);
    if quarantine_path.exists() {
        fs::remove_dir_all(quarantine_path).map_err(|error| describe_io_error(quarantine_path, error))?;
    }
    fs::rename(path, quarantine_path).and_then(|()| sync_parent(path)).map_err(|error| describe_io_error(path, error))
}

/// Atomically and durably sets the contents of the file at `path`.
pub fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("tmp");
    wait_for_space(|| {
        let mut file = File::create(&temporary_path)?;
        file.write_all(contents)?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)
    })?;
    sync_parent(&path.canonicalize()?)
}

/// Durably creates `path` if it is absent, and returns its canonical form.
pub(super) fn create_directory(path: &Path) -> DiskResult<PathBuf> {
    wait_for_space(|| quirelog_process::create_private_directory(path))
        .and_then(|()| path.canonicalize())
        .and_then(|path| sync_parent(&path).map(|()| path))
        .map_err(|error| describe_io_error(path, error))
}

/// Unlocks explicitly: a child process between its fork and its exec shares the descriptor, and would keep the lock.
pub(super) struct LockedFile(pub File);

impl Drop for LockedFile {
    fn drop(&mut self) {
        // After an error, closing the last descriptor still unlocks.
        let _ = self.0.unlock();
    }
}

pub(super) fn open_locked_file(path: &Path) -> DiskResult<LockedFile> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
    let file = file.map_err(|error| describe_io_error(path, error))?;
    match file.try_lock() {
        Ok(()) => Ok(LockedFile(file)),
        Err(TryLockError::WouldBlock) => Err(describe_io_error(path, "locked by another store node")),
        Err(TryLockError::Error(error)) => Err(describe_io_error(path, error)),
    }
}

pub(super) fn describe_io_error(path: &Path, error: impl std::fmt::Display) -> DiskError {
    DiskError::Io(format!("{}: {error}", path.display()))
}

pub(super) fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}
