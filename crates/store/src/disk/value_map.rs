//! One group's applied state: immutable value files, and an index of them in memory.
//!
//! The Raft log is already the write-ahead log, so a write adds one file and is atomic. A file names the older values
//! that it makes dead, and the newest file lists all others. Compaction copies the live values of damaged files
//! and the emptiest ones to a new file. It runs in the writing thread, so its errors reach the caller and it cannot fall behind.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::io;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::directory::describe_io_error;
use super::value_file::{
    Checksums, FILE_EXTENSION, Footer, Key, Location, RELEASE_STEP_BYTES, SharedPath, ValueFile, WritePacer,
};
use crate::storage::{AppliedView, DiskError, DiskResult, StateValue, ValueCheck};

/// Each file counts as this much garbage on top of its size, so that small files are merged too.
const FILE_OVERHEAD_BYTES: i64 = 256 << 10;
/// Compaction starts when the garbage exceeds the live bytes by this much, and ends when it no longer exceeds them.
const MAX_EXCESS_BYTES: i64 = 4 << 20;
/// A compaction takes no further file once it holds this many live bytes in memory.
const COMPACTION_BYTES: u64 = 16 << 20;
/// For each `COMPACTION_BYTES` that it adds.
const MAX_COMPACTIONS_PER_WRITE: u64 = 4;
/// How many values a scrub reads at once.
const SCRUBBED_VALUE_COUNT: usize = 64;

pub(super) struct ValueMap {
    directory: Arc<SharedPath>,
    pacer: Arc<WritePacer>,
    descriptors: Arc<Semaphore>,
    /// The lock is never held during I/O.
    current: Mutex<Arc<Version>>,
    /// Inputs of compactions, until no view can read them. They are then freed gradually: deleting a file of 128 MiB
    /// at once stalls the log for about 30 ms on a file system that is mounted with `discard`.
    retired_files: Mutex<Vec<Arc<ValueFile>>>,
    /// Held while files are added. While an erasure runs, it holds the id of the newest file that it covers.
    erased_file_id: Mutex<Option<u64>>,
}

/// A clone shares most of its memory.
#[derive(Clone, Default)]
struct Version {
    index: OrdMap<Key, Location>,
    files: BTreeMap<u64, FileUsage>,
    checksums: Checksums,
}

#[derive(Clone)]
struct FileUsage {
    file: Arc<ValueFile>,
    size_bytes: u64,
    live_bytes: u64,
    /// The bytes of all of its values.
    value_bytes: u64,
    /// A copy of [`Footer::dead_values`], so that a file whose footer has been damaged can still be compacted.
    dead_values: Arc<[(u64, u64)]>,
}

impl FileUsage {
    fn is_damaged(&self) -> bool {
        self.file.damage.is_set()
    }

    /// The garbage minus the live bytes.
    fn get_excess_bytes(&self) -> i64 {
        self.size_bytes as i64 + FILE_OVERHEAD_BYTES - 2 * self.live_bytes as i64
    }
}

impl ValueMap {
    pub fn open(path: PathBuf, pacer: &Arc<WritePacer>, descriptors: &Arc<Semaphore>) -> DiskResult<Self> {
        let file_ids = list_file_ids(&path).map_err(|error| describe_io_error(&path, error))?;
        let directory = Arc::new(SharedPath::new(path));
        let (mut version, mut dead_values) = (Version::default(), HashSet::new());
        // Newest first, since only a newer file can make a value dead.
        let mut unread_ids = Vec::from_iter(file_ids.iter().copied().max());
        while let Some(id) = unread_ids.pop() {
            let file = Arc::new(ValueFile::new(&directory, id, descriptors));
            let (footer, size_bytes) = file.read_footer()?;
            let (mut live_bytes, mut value_bytes) = (0, 0);
            for (key, location) in footer.list_locations(id) {
                value_bytes += location.get_stored_bytes();
                if !dead_values.remove(&(id, location.offset)) {
                    live_bytes += location.get_stored_bytes();
                    if version.index.insert(key, location).is_some() {
                        return Err(DiskError::Corrupt(format!("key {:02x?} has two values", &key.to_bytes()[..])));
                    }
                }
            }
            dead_values.extend(footer.dead_values.iter().copied());
            if version.files.is_empty() {
                unread_ids = footer.older_file_ids;
            }
            version.files.insert(
                id,
                FileUsage { file, size_bytes, live_bytes, value_bytes, dead_values: footer.dead_values.into() },
            );
        }
        for id in file_ids.into_iter().filter(|id| !version.files.contains_key(id)) {
            ValueFile::new(&directory, id, descriptors).location.mark_obsolete();
        }
        Ok(Self {
            directory,
            pacer: pacer.clone(),
            descriptors: descriptors.clone(),
            current: Mutex::new(Arc::new(version)),
            retired_files: Mutex::default(),
            erased_file_id: Mutex::default(),
        })
    }

    pub fn get_path(&self) -> &Path {
        &self.directory.path
    }

    /// The files are removed once the last view is dropped.
    pub fn mark_obsolete(&self) {
        self.directory.mark_obsolete();
    }

    pub fn open_view(&self) -> Arc<dyn AppliedView> {
        self.get_version()
    }

    /// The file with the highest id up to `max_id`, and its size.
    pub fn find_file(&self, max_id: u64) -> Option<(Arc<ValueFile>, u64)> {
        self.get_version().files.range(..=max_id).next_back().map(|(_, usage)| (usage.file.clone(), usage.size_bytes))
    }

    fn get_version(&self) -> Arc<Version> {
        self.current.lock().clone()
    }

    /// Makes `continue_erasure` rewrite each of the present files that has dead values.
    pub fn start_erasure(&self) {
        *self.erased_file_id.lock() = self.get_version().files.keys().last().copied();
    }

    pub fn may_be_erasing(&self) -> bool {
        self.erased_file_id.try_lock().is_none_or(|erased_file_id| erased_file_id.is_some())
    }

    /// Does one compaction of a running erasure. Returns false if there was none.
    pub fn continue_erasure(&self) -> DiskResult<bool> {
        let Some(mut erased_file_id) = self.erased_file_id.try_lock() else { return Ok(false) };
        let Some(last_id) = *erased_file_id else { return Ok(false) };
        self.release_retired_files()?;
        let (version, mut live_bytes) = (self.get_version(), 0);
        let files = version.files.range(..=last_id).map(|(_, usage)| usage);
        let has_capacity = |usage: &&FileUsage| {
            let has_capacity = live_bytes < COMPACTION_BYTES;
            live_bytes += usage.live_bytes;
            has_capacity
        };
        let inputs: Vec<_> =
            files.filter(|usage| usage.live_bytes < usage.value_bytes).take_while(has_capacity).collect();
        if inputs.is_empty() {
            *erased_file_id = None;
            return Ok(false);
        }
        self.compact_files(Version::clone(&version), &inputs).map(|()| true)
    }

    /// Frees those that no view can read. A write starts with it too, so that they cannot accumulate.
    pub fn release_retired_files(&self) -> DiskResult<()> {
        let is_unreferenced = |file: &mut Arc<ValueFile>| Arc::strong_count(file) == 1;
        let files: Vec<_> = self.retired_files.lock().extract_if(.., is_unreferenced).collect();
        files.into_iter().filter_map(Arc::into_inner).try_for_each(ValueFile::release_gradually)
    }

    /// Keys are distinct, and `None` deletes. Calls must not overlap.
    pub fn write_changes<'a>(&self, changes: impl Iterator<Item = (&'a Bytes, Option<StateValue>)>) -> DiskResult<()> {
        let _write_guard = self.erased_file_id.lock();
        self.release_retired_files()?;
        let mut version = Version::clone(&self.get_version());
        let (mut values, mut dead_locations) = (Vec::new(), Vec::new());
        for (key, value) in changes {
            let key = Key::new(key)?;
            match value {
                Some(value) => values.push((key, value)),
                None => dead_locations.extend(version.index.remove(&key)),
            }
        }
        let dead_values = dead_locations.into_iter().filter_map(|location| version.release_value(location)).collect();
        let added_bytes = self.add_file(version, values, dead_values)?;
        for _ in 0..MAX_COMPACTIONS_PER_WRITE * added_bytes.div_ceil(COMPACTION_BYTES).max(1) {
            let version = self.get_version();
            let inputs = version.select_compaction_inputs();
            if inputs.is_empty() {
                break;
            }
            self.compact_files(Version::clone(&version), &inputs)?;
        }
        Ok(())
    }

    fn compact_files(&self, mut version: Version, inputs: &[&FileUsage]) -> DiskResult<()> {
        let (mut values, mut dead_values) = (Vec::new(), Vec::new());
        for FileUsage { file, dead_values: file_dead_values, .. } in inputs {
            values.extend(file.read_values(&version.list_live_locations(file)?, Checksums::Verified)?);
            dead_values.extend(file_dead_values.iter().copied());
            version.files.remove(&file.id);
        }
        dead_values.retain(|(file_id, _)| version.files.contains_key(file_id));
        values.sort_by_key(|(key, _)| *key);
        let copied_bytes = values.iter().map(|(_, value)| value.len() as u64).sum();
        self.add_file(version, values.into_iter().map(|(key, value)| (key, value.into())).collect(), dead_values)?;
        metrics::counter!("quirelog_store_compacted_bytes_total").increment(copied_bytes);
        for usage in inputs {
            usage.file.location.mark_obsolete();
            if usage.size_bytes > RELEASE_STEP_BYTES {
                self.retired_files.lock().push(usage.file.clone());
            }
        }
        Ok(())
    }

    /// Makes `version`, with one more file, the current one. Returns the bytes of `values`.
    fn add_file(
        &self,
        mut version: Version,
        values: Vec<(Key, StateValue)>,
        dead_values: Vec<(u64, u64)>,
    ) -> DiskResult<u64> {
        let id = self.get_version().files.last_key_value().map_or(0, |(id, _)| id + 1);
        let mut footer = Footer {
            values: values.iter().map(|(key, value)| (*key, value.count_bytes() as u32)).collect(),
            dead_values: Vec::new(),
            older_file_ids: version.files.keys().copied().collect(),
        };
        let (mut live_bytes, mut dead_values) = (0, dead_values);
        for (key, location) in footer.list_locations(id) {
            live_bytes += location.get_stored_bytes();
            let replaced_location = version.index.insert(key, location);
            dead_values.extend(replaced_location.and_then(|location| version.release_value(location)));
        }
        footer.dead_values = dead_values;
        let file = Arc::new(ValueFile::new(&self.directory, id, &self.descriptors));
        let size_bytes = file.write(&values, &footer, &self.pacer)?;
        version.files.insert(
            id,
            FileUsage { file, size_bytes, live_bytes, value_bytes: live_bytes, dead_values: footer.dead_values.into() },
        );
        // Dropped after the lock is released.
        let _previous_version = std::mem::replace(&mut *self.current.lock(), Arc::new(version));
        Ok(live_bytes)
    }
}

impl Version {
    /// Returns the entry for [`Footer::dead_values`], or `None` if the value's file is being compacted away.
    fn release_value(&mut self, location: Location) -> Option<(u64, u64)> {
        self.files.get_mut(&location.file_id)?.live_bytes -= location.get_stored_bytes();
        Some((location.file_id, location.offset))
    }

    /// In file order. The footer only saves a pass over the index.
    fn list_live_locations(&self, file: &ValueFile) -> DiskResult<Vec<(Key, Location)>> {
        let is_live = |(key, location): &(Key, Location)| self.index.get(key) == Some(location);
        match file.read_footer() {
            Ok((footer, _)) => Ok(footer.list_locations(file.id).filter(is_live).collect()),
            Err(DiskError::Corrupt(_)) => {
                let entries = self.index.iter().filter(|(_, location)| location.file_id == file.id);
                let mut locations: Vec<_> = entries.map(|(&key, &location)| (key, location)).collect();
                locations.sort_unstable_by_key(|(_, location)| location.offset);
                Ok(locations)
            }
            Err(error) => Err(error),
        }
    }

    fn select_compaction_inputs(&self) -> Vec<&FileUsage> {
        let mut excess_bytes: i64 = self.files.values().map(FileUsage::get_excess_bytes).sum();
        if excess_bytes <= MAX_EXCESS_BYTES && !self.files.values().any(FileUsage::is_damaged) {
            return Vec::new();
        }
        let mut candidates: Vec<_> =
            self.files.values().filter(|usage| usage.is_damaged() || usage.get_excess_bytes() > 0).collect();
        candidates.sort_by_cached_key(|usage| {
            (!usage.is_damaged(), 1000 * usage.live_bytes / (usage.size_bytes + FILE_OVERHEAD_BYTES as u64))
        });
        let mut live_bytes = 0;
        let is_needed = |usage: &&FileUsage| {
            let is_needed = (usage.is_damaged() || excess_bytes > 0) && live_bytes < COMPACTION_BYTES;
            excess_bytes -= usage.size_bytes as i64 + FILE_OVERHEAD_BYTES - usage.live_bytes as i64;
            live_bytes += usage.live_bytes;
            is_needed
        };
        candidates.into_iter().take_while(is_needed).collect()
    }
}

impl AppliedView for Version {
    fn get(&self, key: &[u8]) -> DiskResult<Option<Bytes>> {
        let Some((&key, &location)) = self.index.get_key_value(&Key::new(key)?) else { return Ok(None) };
        Ok(self.files[&location.file_id]
            .file
            .read_values(&[(key, location)], self.checksums)?
            .pop()
            .map(|(_, value)| value))
    }

    fn scan(&self, prefix: &[u8], after: Option<&[u8]>, max_bytes: usize) -> DiskResult<Vec<(Bytes, Bytes)>> {
        let start = match after.filter(|after| *after >= prefix) {
            Some(after) => Bound::Excluded(Key::new(after)?),
            None => Bound::Included(Key::new(prefix)?),
        };
        let (mut keys, mut locations, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        for (&key, &location) in self.index.range((start, Bound::Unbounded)) {
            let key_bytes = key.to_bytes();
            if !key_bytes.starts_with(prefix) {
                break;
            }
            size_bytes += key_bytes.len() + location.value_bytes as usize;
            keys.push(key_bytes);
            locations.push((key, location));
            if size_bytes >= max_bytes {
                break;
            }
        }
        locations.sort_unstable_by_key(|(_, location)| (location.file_id, location.offset));
        let mut values = Vec::with_capacity(keys.len());
        for file_locations in locations.chunk_by(|left, right| left.1.file_id == right.1.file_id) {
            values.extend(self.files[&file_locations[0].1.file_id].file.read_values(file_locations, self.checksums)?);
        }
        values.sort_by_key(|(key, _)| *key);
        Ok(keys.into_iter().zip(values).map(|(key, (_, value))| (key, value)).collect())
    }

    fn open_unverified(&self) -> Arc<dyn AppliedView> {
        Arc::new(Self { checksums: Checksums::Ignored, ..self.clone() })
    }

    fn find_damaged_keys(&self, is_intact: &ValueCheck<'_>) -> DiskResult<Vec<Bytes>> {
        let mut damaged_keys = Vec::new();
        for FileUsage { file, .. } in self.files.values() {
            // A file that was moved away is not damaged, so the node stops instead of deleting its values.
            fs::metadata(&file.location.path).map_err(|error| describe_io_error(&file.location.path, error))?;
            let initial_count = damaged_keys.len();
            for locations in self.list_live_locations(file)?.chunks(SCRUBBED_VALUE_COUNT) {
                let are_intact = |locations: &[(Key, Location)]| match file.read_values(locations, Checksums::Verified)
                {
                    Ok(values) => Ok(values.iter().all(|(key, value)| is_intact(&key.to_bytes(), value))),
                    Err(DiskError::Corrupt(_)) => Ok(false),
                    Err(error) => Err(error),
                };
                if are_intact(locations)? {
                    continue;
                }
                for &(key, location) in locations {
                    if !are_intact(&[(key, location)])? {
                        damaged_keys.push(key.to_bytes());
                    }
                }
            }
            if damaged_keys.len() > initial_count {
                file.quarantine_copy()?;
            }
        }
        Ok(damaged_keys)
    }
}

/// A temporary file is left alone: the next write has its id and replaces it.
fn list_file_ids(directory: &Path) -> io::Result<Vec<u64>> {
    // A killed process may have renamed a file without making the name durable.
    fs::File::open(directory)?.sync_all()?;
    let mut ids = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == FILE_EXTENSION) {
            ids.extend(path.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok()));
        }
    }
    Ok(ids)
}
