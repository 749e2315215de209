//! Loads the data that an earlier release stored into a test cluster.

use std::fs;
use std::path::Path;

use crate::TestCluster;

impl TestCluster {
    /// Kills every node, and replaces each of the cluster's directories that `source_directory` has too, such as
    /// `store-0` or `s3`. The store nodes lose their witnesses, as in a reboot.
    pub fn load_stored_data(&mut self, source_directory: &Path) -> anyhow::Result<()> {
        self.kill_all_nodes()?;
        for entry in fs::read_dir(source_directory)? {
            let source = entry?.path();
            if source.is_dir() {
                let target = self.directory().join(source.strip_prefix(source_directory)?);
                fs::remove_dir_all(&target)?;
                copy_directory(&source, &target)?;
            }
        }
        Ok(fs::remove_dir_all(self.directory().join("run"))?)
    }
}

/// `target` must not exist.
pub fn copy_directory(source: &Path, target: &Path) -> std::io::Result<()> {
    fs::create_dir(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (source, target) = (entry.path(), target.join(entry.file_name()));
        if source.is_dir() {
            copy_directory(&source, &target)?;
        } else {
            fs::copy(source, target)?;
        }
    }
    Ok(())
}
