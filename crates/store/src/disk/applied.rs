//! The applied state of all groups: one tree per group, in the directory `{group}-{generation}`.
//!
//! A group's current tree is its highest generation that contains the file `installed`. Creating that file is the
//! atomic step of a snapshot install. Every other generation is staged or replaced, and a start removes it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use lsm_tree::{Cache, DescriptorTable};
use parking_lot::Mutex;

use super::DiskConfig;
use super::directory::{DataDirectory, create_directory, describe_io_error, quarantine_directory, replace_file};
use super::tree::{GroupTree, TreeCaches};
use crate::storage::{AppliedStorage, AppliedView, DiskError, DiskResult, GroupId};

const INSTALLED_FILE_NAME: &str = "installed";
const MAX_OPEN_FILE_COUNT: usize = 512;

/// The lock is never held during I/O.
type Trees = Mutex<BTreeMap<GroupId, Arc<GroupTree>>>;

pub(super) struct TreeStorage {
    path: PathBuf,
    caches: TreeCaches,
    current: Trees,
    staged: Trees,
    next_generation: AtomicU64,
    _directory: Arc<DataDirectory>,
}

impl TreeStorage {
    pub fn open(path: PathBuf, config: DiskConfig, directory: Arc<DataDirectory>) -> DiskResult<Self> {
        let caches = TreeCaches {
            blocks: Arc::new(Cache::with_capacity_bytes(config.cache_bytes)),
            descriptors: Arc::new(DescriptorTable::new(MAX_OPEN_FILE_COUNT)),
        };
        let generations = list_generations(&path).map_err(|error| describe_io_error(&path, error))?;
        let next_generation = generations.last_key_value().map_or(0, |(generation, _)| generation + 1).into();
        let mut installed_paths = BTreeMap::new();
        for (group, tree_path) in generations.into_values() {
            let is_installed = tree_path.join(INSTALLED_FILE_NAME).try_exists();
            let is_installed = is_installed.map_err(|error| describe_io_error(&tree_path, error))?;
            let unused_path = if is_installed { installed_paths.insert(group, tree_path) } else { Some(tree_path) };
            if let Some(unused_path) = unused_path {
                fs::remove_dir_all(&unused_path).map_err(|error| describe_io_error(&unused_path, error))?;
            }
        }
        let mut current = BTreeMap::new();
        for (group, tree_path) in installed_paths {
            match GroupTree::recover(tree_path.clone(), &caches) {
                Ok(tree) => drop(current.insert(group, Arc::new(tree))),
                Err(DiskError::Corrupt(reason)) => {
                    quarantine_directory(&tree_path, &path.join(format!("{}.corrupt", group.0)), &reason)?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(Self {
            path,
            caches,
            current: current.into(),
            staged: Trees::default(),
            next_generation,
            _directory: directory,
        })
    }

    fn create_tree(&self, group: GroupId) -> DiskResult<Arc<GroupTree>> {
        let generation = self.next_generation.fetch_add(1, Ordering::Relaxed);
        let path = create_directory(&self.path.join(format!("{}-{generation}", group.0)))?;
        GroupTree::open(path, &self.caches).map(Arc::new)
    }

    fn get_or_create_current(&self, group: GroupId) -> DiskResult<Arc<GroupTree>> {
        if let Some(tree) = self.current.lock().get(&group) {
            return Ok(tree.clone());
        }
        let tree = self.create_tree(group)?;
        self.install_tree(group, tree.clone())?;
        Ok(tree)
    }

    fn install_tree(&self, group: GroupId, tree: Arc<GroupTree>) -> DiskResult<()> {
        let path = tree.get_path().join(INSTALLED_FILE_NAME);
        replace_file(&path, &[]).map_err(|error| describe_io_error(&path, error))?;
        replace_tree(&self.current, group, tree);
        Ok(())
    }
}

impl AppliedStorage for TreeStorage {
    fn open_view(&self, group: GroupId) -> Arc<dyn AppliedView> {
        self.current.lock().get(&group).map_or_else(|| Arc::new(EmptyView) as _, GroupTree::open_view)
    }

    fn write(&self, group: GroupId, changes: &[(Bytes, Option<Bytes>)]) -> DiskResult<()> {
        self.get_or_create_current(group)?
            .write_changes(changes.iter().map(|(key, value)| (&key[..], value.as_deref())))
    }

    fn begin_staging(&self, group: GroupId) -> DiskResult<()> {
        // If a later first write created the current tree, it would have a higher generation than the staged one.
        self.get_or_create_current(group)?;
        replace_tree(&self.staged, group, self.create_tree(group)?);
        Ok(())
    }

    fn stage(&self, group: GroupId, pairs: &[(Bytes, Bytes)]) -> DiskResult<()> {
        let tree = self.staged.lock().get(&group).cloned().ok_or_else(|| describe_missing_stage(group))?;
        tree.write_changes(pairs.iter().map(|(key, value)| (&key[..], Some(&value[..]))))
    }

    fn install_staged(&self, group: GroupId) -> DiskResult<()> {
        let tree = self.staged.lock().remove(&group).ok_or_else(|| describe_missing_stage(group))?;
        self.install_tree(group, tree)
    }
}

struct EmptyView;

impl AppliedView for EmptyView {
    fn get(&self, _key: &[u8]) -> DiskResult<Option<Bytes>> {
        Ok(None)
    }

    fn scan(&self, _prefix: &[u8], _after: Option<&[u8]>, _max_bytes: usize) -> DiskResult<Vec<(Bytes, Bytes)>> {
        Ok(Vec::new())
    }
}

fn replace_tree(trees: &Trees, group: GroupId, tree: Arc<GroupTree>) {
    let replaced = trees.lock().insert(group, tree);
    replaced.inspect(|replaced| replaced.mark_obsolete());
}

fn describe_missing_stage(group: GroupId) -> DiskError {
    DiskError::Io(format!("{group} has no staged state"))
}

/// Generations are unique across groups.
fn list_generations(path: &Path) -> std::io::Result<BTreeMap<u64, (GroupId, PathBuf)>> {
    let mut generations = BTreeMap::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if let Some((group, generation)) = entry.file_name().to_str().and_then(|name| name.split_once('-'))
            && let (Ok(group), Ok(generation)) = (group.parse(), generation.parse())
        {
            generations.insert(generation, (GroupId(group), entry.path()));
        }
    }
    Ok(generations)
}
