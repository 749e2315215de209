//! Checks that a SQLite file by itself holds one committed state, for as long as it is being uploaded.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, ensure};

const REMEDY: &str = "import a copy made with `VACUUM INTO`";

pub struct ImportSource {
    path: PathBuf,
    modified_at: SystemTime,
}

impl ImportSource {
    pub fn inspect(path: &Path) -> anyhow::Result<Self> {
        // SQLite keeps its other files beside the target of a symbolic link.
        let path = path.canonicalize()?;
        let source = Self { modified_at: path.metadata()?.modified()?, path };
        source.check_unchanged().map(|()| source)
    }

    pub fn check_unchanged(&self) -> anyhow::Result<()> {
        let (wal_path, first_byte) = self.read_first_byte("-wal")?;
        ensure!(first_byte.is_none(), "{} may hold commits that the database file lacks; {REMEDY}", wal_path.display());
        // SQLite fills in the journal's header before it writes the database file, and a commit removes or zeroes it.
        let (journal_path, first_byte) = self.read_first_byte("-journal")?;
        ensure!(
            first_byte.is_none_or(|byte| byte == 0),
            "{} shows that the database file may hold part of a transaction; {REMEDY}",
            journal_path.display()
        );
        let is_unchanged = self.path.metadata()?.modified()? == self.modified_at;
        ensure!(is_unchanged, "{} changed during the upload; {REMEDY}", self.path.display());
        Ok(())
    }

    /// Returns the database's path with `suffix`, and that file's first byte unless it is absent or empty.
    fn read_first_byte(&self, suffix: &str) -> anyhow::Result<(PathBuf, Option<u8>)> {
        let mut path = self.path.clone();
        path.as_mut_os_string().push(suffix);
        let mut bytes = Vec::new();
        match File::open(&path).and_then(|file| file.take(1).read_to_end(&mut bytes)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => drop(result.with_context(|| format!("cannot read {}", path.display()))?),
        }
        Ok((path, bytes.pop()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_that_changes_after_the_inspection_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        let source = ImportSource::inspect(file.path()).unwrap();
        std::fs::write(&file, "page").unwrap();
        assert!(source.check_unchanged().unwrap_err().to_string().contains("changed during the upload"));
    }
}
