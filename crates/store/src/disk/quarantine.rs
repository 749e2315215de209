//! Deletes the copies of damaged files, which would otherwise keep deleted data for good.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use super::value_file::QUARANTINE_DIRECTORY_NAME;

/// Deletes the copies in and beside `applied_directory` that were made at least `min_age` ago.
pub(super) fn erase_copies(applied_directory: &Path, min_age: Duration) {
    let mut paths = list_paths(applied_directory);
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "corrupt"));
    paths.extend(list_paths(&applied_directory.join(QUARANTINE_DIRECTORY_NAME)));
    paths.push(applied_directory.with_file_name("log.corrupt"));
    for path in paths {
        match erase_copy(&path, min_age) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                tracing::warn!(path = %path.display(), %error, "cannot delete a copy of damaged files");
            }
            _ => {}
        }
    }
}

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

fn erase_copy(path: &Path, min_age: Duration) -> io::Result<()> {
    let metadata = fs::symlink_metadata(path)?;
    // The rename that made the copy has set the change time, but not the modification time.
    let changed_at = SystemTime::UNIX_EPOCH + Duration::from_secs(metadata.ctime().max(0) as u64 + 1);
    // A time in the future must not keep the copy.
    if changed_at.elapsed().unwrap_or_else(|error| error.duration()) < min_age {
        return Ok(());
    }
    if metadata.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
    tracing::info!(path = %path.display(), "deleted a copy of damaged files");
    Ok(())
}
