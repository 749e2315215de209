//! The applied state of all groups: one map per group, in the directory `{group}-{generation}`.
//!
//! A group's current map is its highest generation that contains the file `installed`. Creating that file is the
//! atomic step of a snapshot install. Every other generation is staged or replaced, and a start removes it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::DiskConfig;
use super::directory::{DataDirectory, create_directory, describe_io_error, quarantine_directory, replace_file};
use super::erasure::ErasureTimer;
use super::quarantine::erase_copies;
use super::scrub::ScrubCursor;
use super::unreadable::has_unreadable_file;
use super::value_file::{SharedPath, WritePacer};
use super::value_map::ValueMap;
use crate::storage::{AppliedStorage, AppliedView, DiskError, DiskResult, GroupId, StateValue, ValueCheck};

const INSTALLED_FILE_NAME: &str = "installed";

/// The lock is never held during I/O.
type Maps = Mutex<BTreeMap<GroupId, Arc<ValueMap>>>;

pub(super) struct FileStorage {
    path: PathBuf,
    pacer: Arc<WritePacer>,
    descriptors: Arc<Semaphore>,
    current: Maps,
    staged: Maps,
    /// The maps that the start could not read. They count as absent, and stay until a later generation is installed.
    unreadable_paths: BTreeMap<GroupId, PathBuf>,
    next_generation: AtomicU64,
    scrub_cursor: Mutex<ScrubCursor>,
    erasure_timer: ErasureTimer,
    _directory: Arc<DataDirectory>,
}

impl FileStorage {
    pub fn open(path: PathBuf, config: DiskConfig, directory: Arc<DataDirectory>) -> DiskResult<Self> {
        let pacer = Arc::default();
        let descriptors =
            Arc::new(Semaphore::new(config.max_open_file_count.min(Semaphore::MAX_PERMITS as u64) as usize));
        let generations = list_generations(&path).map_err(|error| describe_io_error(&path, error))?;
        let next_generation = generations.last_key_value().map_or(0, |(generation, _)| generation + 1).into();
        let mut installed_paths = BTreeMap::new();
        for (group, map_path) in generations.into_values() {
            let is_installed = map_path.join(INSTALLED_FILE_NAME).try_exists();
            let is_installed = is_installed.map_err(|error| describe_io_error(&map_path, error))?;
            let unused_path = if is_installed { installed_paths.insert(group, map_path) } else { Some(map_path) };
            if let Some(unused_path) = unused_path {
                fs::remove_dir_all(&unused_path).map_err(|error| describe_io_error(&unused_path, error))?;
            }
        }
        let (mut current, mut unreadable_paths) = (BTreeMap::new(), BTreeMap::new());
        for (group, map_path) in installed_paths {
            let result = ValueMap::open(map_path.clone(), &pacer, &descriptors);
            if has_unreadable_file(&map_path).map_err(|error| describe_io_error(&map_path, error))? {
                tracing::error!(%group, path = %map_path.display(), "cannot read a value file; replace the disk");
                unreadable_paths.insert(group, map_path);
                continue;
            }
            match result {
                Ok(map) => drop(current.insert(group, Arc::new(map))),
                Err(DiskError::Corrupt(reason)) => {
                    quarantine_directory(&map_path, &path.join(format!("{}.corrupt", group.0)), &reason)?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(Self {
            erasure_timer: ErasureTimer::open(path.with_file_name("applied-erased"), config.erasure_interval)?,
            path,
            pacer,
            descriptors,
            current: current.into(),
            staged: Maps::default(),
            unreadable_paths,
            next_generation,
            scrub_cursor: Mutex::default(),
            _directory: directory,
        })
    }

    fn create_map(&self, group: GroupId) -> DiskResult<Arc<ValueMap>> {
        let generation = self.next_generation.fetch_add(1, Ordering::Relaxed);
        let path = create_directory(&self.path.join(format!("{}-{generation}", group.0)))?;
        ValueMap::open(path, &self.pacer, &self.descriptors).map(Arc::new)
    }

    fn get_or_create_current(&self, group: GroupId) -> DiskResult<Arc<ValueMap>> {
        if let Some(map) = self.current.lock().get(&group) {
            return Ok(map.clone());
        }
        if let Some(path) = self.unreadable_paths.get(&group) {
            return Err(describe_io_error(path, "the map is unreadable, so only a complete snapshot may replace it"));
        }
        let map = self.create_map(group)?;
        self.install_map(group, map.clone())?;
        Ok(map)
    }

    fn install_map(&self, group: GroupId, map: Arc<ValueMap>) -> DiskResult<()> {
        let path = map.get_path().join(INSTALLED_FILE_NAME);
        replace_file(&path, &[]).map_err(|error| describe_io_error(&path, error))?;
        replace_map(&self.current, group, map);
        if let Some(path) = self.unreadable_paths.get(&group).filter(|path| path.exists()) {
            SharedPath::new(path.clone()).mark_obsolete();
        }
        Ok(())
    }
}

impl AppliedStorage for FileStorage {
    fn list_groups(&self) -> Vec<GroupId> {
        self.current.lock().keys().copied().collect()
    }

    fn open_view(&self, group: GroupId) -> Arc<dyn AppliedView> {
        self.current.lock().get(&group).map_or_else(|| Arc::new(EmptyView) as _, |map| map.open_view())
    }

    fn write(&self, group: GroupId, changes: &[(Bytes, Option<StateValue>)]) -> DiskResult<()> {
        self.get_or_create_current(group)?.write_changes(changes.iter().map(|(key, value)| (key, value.clone())))
    }

    fn begin_staging(&self, group: GroupId) -> DiskResult<()> {
        // If a later first write created the current map, it would have a higher generation than the staged one.
        // An unreadable map refuses that write, and must outlast a transfer that fails.
        if !self.unreadable_paths.contains_key(&group) {
            self.get_or_create_current(group)?;
        }
        replace_map(&self.staged, group, self.create_map(group)?);
        Ok(())
    }

    fn stage(&self, group: GroupId, pairs: &[(Bytes, Bytes)]) -> DiskResult<()> {
        let map = self.staged.lock().get(&group).cloned().ok_or_else(|| describe_missing_stage(group))?;
        map.write_changes(pairs.iter().map(|(key, value)| (key, Some(value.clone().into()))))
    }

    fn install_staged(&self, group: GroupId) -> DiskResult<()> {
        let map = self.staged.lock().remove(&group).ok_or_else(|| describe_missing_stage(group))?;
        self.install_map(group, map)
    }

    fn erase_dead_values(&self) -> DiskResult<()> {
        let maps = self.current.lock().clone();
        maps.values().try_for_each(|map| map.release_retired_files())?;
        if self.erasure_timer.take_turn() {
            maps.values().for_each(|map| map.start_erasure());
        }
        for map in maps.values() {
            match map.continue_erasure() {
                // The scrub has the damaged value replaced, after which the compaction succeeds.
                Ok(false) | Err(DiskError::Corrupt(_)) => {}
                result => return result.map(drop),
            }
        }
        if maps.values().any(|map| map.may_be_erasing()) { Ok(()) } else { self.erasure_timer.record_completion() }
    }

    fn erase_quarantined_copies(&self) {
        erase_copies(&self.path, self.erasure_timer.interval);
    }

    fn check_unreadable_maps(&self) -> DiskResult<()> {
        let is_replaced = |group| self.current.lock().contains_key(group);
        for (group, path) in self.unreadable_paths.iter().filter(|(group, _)| !is_replaced(*group)) {
            let is_unreadable = has_unreadable_file(path);
            // An install may have deleted the directory meanwhile.
            if !is_replaced(group) && !is_unreadable.map_err(|error| describe_io_error(path, error))? {
                return Err(describe_io_error(path, "the files can be read again; start the node to load them"));
            }
        }
        Ok(())
    }

    fn scrub_next_range(&self) -> Option<(GroupId, DiskError)> {
        let maps = self.current.lock().clone();
        self.scrub_cursor.lock().scrub_next_range(&maps)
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

    fn open_unverified(&self) -> Arc<dyn AppliedView> {
        Arc::new(Self)
    }

    fn find_damaged_keys(&self, _is_intact: &ValueCheck<'_>) -> DiskResult<Vec<Bytes>> {
        Ok(Vec::new())
    }
}

fn replace_map(maps: &Maps, group: GroupId, map: Arc<ValueMap>) {
    let replaced = maps.lock().insert(group, map);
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
