//! The data directory: its lock, its format version, and the replacement of a corrupt store.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::storage::{DiskError, DiskResult};

const FORMAT_VERSION: &str = "5";
/// Version 5 only adds commands and values, so the upgrade rewrites nothing but the version, which keeps the previous
/// release away from them.
const UPGRADABLE_VERSION: &str = "4";

pub(super) struct DataDirectory {
    _lock: LockedFile,
}

impl DataDirectory {
    pub fn open(path: &Path) -> DiskResult<Self> {
        let lock = open_locked_file(&path.join("lock"))?;
        let version_path = path.join("format-version");
        match fs::read_to_string(&version_path) {
            Ok(version) if version.trim() == FORMAT_VERSION => Ok(()),
            Ok(version) if version.trim() == UPGRADABLE_VERSION => {
                replace_file(&version_path, FORMAT_VERSION.as_bytes())
            }
            Ok(version) => Err(io::Error::other(format!("version is {:?}, expected {FORMAT_VERSION}", version.trim()))),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                replace_file(&version_path, FORMAT_VERSION.as_bytes())
            }
            Err(error) => Err(error),
        }
        .map_err(|error| describe_io_error(&version_path, error))?;
        Ok(Self { _lock: lock })
    }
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
    let mut file = File::create(&temporary_path)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(&temporary_path, path)?;
    sync_parent(&path.canonicalize()?)
}

/// Durably creates `path` if it is absent, and returns its canonical form.
pub(super) fn create_directory(path: &Path) -> DiskResult<PathBuf> {
    quirelog_process::create_private_directory(path)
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
