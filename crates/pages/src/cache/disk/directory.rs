//! The files of the disk cache and the space that they take. Only the writer calls the methods that change files.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quirelog_format::{Block, ClusterId, PackIndex};
use rustc_hash::FxHashMap;

use super::file::{FileName, PackFile};
use super::policy::{EvictionCandidate, choose_victims, compute_capacity_bytes};
use super::table::BlockTable;
use super::{DiskCacheConfig, count_bytes};

const DIRECTORY_PREFIX: &str = "packs-";
/// The cache of release 0.1.0.
const RING_FILE_NAME: &str = "bulk-blocks";
/// A pack without a reader is idle after this many ticks. Until then its session may only be out of memory, or the
/// process may be about to get its slot back.
const IDLE_TICK_COUNT: u32 = 15 * 60;
/// An eviction frees this share of the capacity beyond what it must, since choosing its victims visits every block.
const EVICTION_BATCH_DIVISOR: u64 = 64;
/// Blocks that nobody has asked for leave this share of the capacity free, so they never cause an eviction.
const HEADROOM_DIVISOR: u64 = 16;
const MAX_OPEN_FILE_COUNT: u64 = 16_384;
/// Open files take at most this share of the process's descriptors.
const DESCRIPTOR_DIVISOR: u64 = 8;

/// One pack that has a file, a reader, or both.
pub(super) struct Entry {
    pub name: FileName,
    /// Set when the pack first gets a file.
    pub table: OnceLock<BlockTable>,
    pub last_read_block: AtomicU32,
    reader_count: AtomicU32,
    last_used_tick: AtomicU32,
    allocated_bytes: AtomicU64,
    is_dead: AtomicBool,
}

impl Entry {
    pub fn mark_dead(&self) {
        self.is_dead.store(true, Relaxed);
    }

    pub fn remove_reader(&self) {
        self.reader_count.fetch_sub(1, Relaxed);
    }
}

pub(super) struct Directory {
    parent: PathBuf,
    path: PathBuf,
    configured_bytes: Option<u64>,
    entries: Mutex<FxHashMap<FileName, Arc<Entry>>>,
    open_files: Cache<FileName, Arc<PackFile>>,
    tick: AtomicU32,
    capacity_bytes: AtomicU64,
    used_bytes: AtomicU64,
    idle_bytes: AtomicU64,
    /// Since the use counts were last halved.
    evicted_bytes: AtomicU64,
}

impl Directory {
    pub fn new(config: &DiskCacheConfig, cluster: ClusterId) -> Self {
        let descriptor_count = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        let open_file_count = (descriptor_count.unwrap_or(u64::MAX) / DESCRIPTOR_DIVISOR).min(MAX_OPEN_FILE_COUNT);
        Self {
            parent: config.directory.clone(),
            path: config.directory.join(format!("{DIRECTORY_PREFIX}{:016x}", cluster.0)),
            configured_bytes: config.size_bytes,
            entries: Mutex::default(),
            open_files: Cache::new(open_file_count as usize),
            tick: 0.into(),
            // Nothing is evicted before the free space is known.
            capacity_bytes: config.size_bytes.unwrap_or(u64::MAX).into(),
            used_bytes: 0.into(),
            idle_bytes: 0.into(),
            evicted_bytes: 0.into(),
        }
    }

    /// Fails if the configured path can never hold the cache.
    pub fn check_path(&self) -> io::Result<()> {
        match std::fs::create_dir_all(&self.path) {
            Err(error) if matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::NotADirectory) => {
                Err(io::Error::new(error.kind(), format!("cannot create {}: {error}", self.path.display())))
            }
            _ => Ok(()),
        }
    }

    pub fn get_path(&self, name: impl ToString) -> PathBuf {
        self.path.join(name.to_string())
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        self.capacity_bytes.load(Relaxed)
    }

    pub fn has_capacity(&self, size_bytes: u64) -> bool {
        let capacity_bytes = self.get_capacity_bytes();
        let active_bytes = self.used_bytes.load(Relaxed).saturating_sub(self.idle_bytes.load(Relaxed));
        active_bytes + size_bytes <= capacity_bytes - capacity_bytes / HEADROOM_DIVISOR
    }

    pub fn list_entries(&self) -> Vec<Arc<Entry>> {
        self.entries.lock().values().cloned().collect()
    }

    /// The entry stays in the directory until `Entry::remove_reader`.
    pub fn add_reader(&self, name: FileName) -> Arc<Entry> {
        let mut entries = self.entries.lock();
        let entry = entries.entry(name).or_insert_with(|| {
            let (table, reader_count, last_used_tick, allocated_bytes, is_dead) = Default::default();
            let last_read_block = u32::MAX.into();
            Arc::new(Entry { name, table, last_read_block, reader_count, last_used_tick, allocated_bytes, is_dead })
        });
        entry.reader_count.fetch_add(1, Relaxed);
        self.record_use(entry);
        entry.clone()
    }

    pub fn record_use(&self, entry: &Entry) {
        entry.last_used_tick.store(self.tick.load(Relaxed), Relaxed);
    }

    pub fn find_open_file(&self, entry: &Entry) -> Option<Arc<PackFile>> {
        self.open_files.get(&entry.name)
    }

    pub fn open_file(&self, entry: &Entry) -> io::Result<Arc<PackFile>> {
        self.open_files.get_or_insert_with(&entry.name, || PackFile::open(&self.get_path(entry.name)).map(Arc::new))
    }

    /// Adopts the files of earlier processes, and deletes those that are unfinished, damaged or of another cluster.
    pub fn load_files(&self) {
        delete_caches(&self.parent, Some(&self.path));
        for (name, path) in list_directory(&self.path) {
            let load_file = || {
                let name = FileName::parse(&name).ok_or(io::ErrorKind::InvalidFilename)?;
                let file = PackFile::open(&path)?;
                let table = file.read_trailer(name.key)?;
                self.add_file(name, file, table)
            };
            if let Err(error) = load_file() {
                tracing::debug!(name, %error, "deleting a file of the disk cache");
                std::fs::remove_file(path).ok();
            }
        }
    }

    /// Registers the finished file at the path of `name`.
    pub fn add_file(&self, name: FileName, file: PackFile, table: BlockTable) -> io::Result<()> {
        let allocated_bytes = file.get_allocated_bytes()?;
        let entry = self.add_reader(name);
        self.open_files.insert(name, Arc::new(file));
        self.set_allocated_bytes(&entry.allocated_bytes, allocated_bytes);
        if let Err(table) = entry.table.set(table) {
            entry.table.wait().decode_states(&table.encode_states());
        }
        entry.remove_reader();
        Ok(())
    }

    /// Changes one file's part of the used bytes.
    pub fn set_allocated_bytes(&self, counter: &AtomicU64, allocated_bytes: u64) {
        self.used_bytes.fetch_add(allocated_bytes.wrapping_sub(counter.swap(allocated_bytes, Relaxed)), Relaxed);
    }

    /// Whether to write `blocks`. Those that nobody has used never displace others.
    pub fn should_admit(&self, blocks: &[Block], use_count: u8) -> bool {
        let size_bytes = count_bytes(blocks);
        if use_count == 0 { self.has_capacity(size_bytes) } else { size_bytes <= self.get_capacity_bytes() }
    }

    /// Writes the consecutive `blocks` of the pack that `index` describes.
    pub fn write_blocks(
        &self,
        entry: &Entry,
        index: &PackIndex,
        first_block_index: u32,
        blocks: &[Block],
        use_count: u8,
    ) -> io::Result<()> {
        let table = entry.table.get_or_init(|| BlockTable::new(index.iterate_block_sizes()));
        let file = match self.open_file(entry) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.delete_file(entry);
                PackFile::create(&self.get_path(entry.name))?.write_trailer(entry.name.key, table)?;
                self.open_file(entry)?
            }
            result => result?,
        };
        let block_indexes = first_block_index..first_block_index + blocks.len() as u32;
        let result = file.write_blocks(table.get_byte_range(block_indexes.clone()).start, blocks);
        self.set_allocated_bytes(&entry.allocated_bytes, file.get_allocated_bytes()?);
        result?;
        block_indexes.for_each(|block_index| table.mark_present(block_index, use_count));
        self.record_use(entry);
        file.write_states(table)
    }

    /// Deletes the files of dead packs, and reads the free space of the file system.
    pub fn run_tick(&self) {
        self.tick.fetch_add(1, Relaxed);
        let is_garbage = |entry: &Arc<Entry>| {
            // A second reference is a reader's or a queued write's.
            Arc::strong_count(entry) == 1 && (entry.is_dead.load(Relaxed) || entry.allocated_bytes.load(Relaxed) == 0)
        };
        let garbage: Vec<_> = self.entries.lock().extract_if(|_, entry| is_garbage(entry)).collect();
        garbage.iter().filter(|(_, entry)| entry.table.get().is_some()).for_each(|(_, entry)| self.delete_file(entry));

        let mut idle_bytes = 0;
        for entry in self.list_entries() {
            if self.is_idle(&entry) {
                idle_bytes += entry.allocated_bytes.load(Relaxed);
            }
        }
        self.idle_bytes.store(idle_bytes, Relaxed);
        let used_bytes = self.used_bytes.load(Relaxed);
        // The cache directory may have been deleted.
        if let Some(space) = self.parent.ancestors().find_map(|path| rustix::fs::statvfs(path).ok()) {
            let (total_bytes, available_bytes) = (space.f_blocks * space.f_frsize, space.f_bavail * space.f_frsize);
            let capacity_bytes =
                compute_capacity_bytes(self.configured_bytes, total_bytes, used_bytes, available_bytes);
            self.capacity_bytes.store(capacity_bytes, Relaxed);
            metrics::gauge!("quirelog_disk_cache_capacity_bytes").set(capacity_bytes as f64);
        }
        metrics::gauge!("quirelog_disk_cache_bytes").set(used_bytes as f64);
    }

    fn is_idle(&self, entry: &Entry) -> bool {
        let unused_tick_count = self.tick.load(Relaxed).saturating_sub(entry.last_used_tick.load(Relaxed));
        entry.reader_count.load(Relaxed) == 0 && (unused_tick_count > IDLE_TICK_COUNT || entry.is_dead.load(Relaxed))
    }

    pub fn enforce_capacity(&self) {
        let capacity_bytes = self.get_capacity_bytes();
        while let Some(excess_bytes @ 1..) = self.used_bytes.load(Relaxed).checked_sub(capacity_bytes) {
            let mut entries = self.list_entries();
            entries.retain(|entry| entry.allocated_bytes.load(Relaxed) > 0);
            entries.sort_by_cached_key(|entry| (entry.last_used_tick.load(Relaxed), entry.name.key.id));
            // An entry with allocated bytes has a table.
            let candidates: Vec<_> = (entries.iter())
                .map(|entry| EvictionCandidate { table: entry.table.wait(), is_idle: self.is_idle(entry) })
                .collect();
            let victims = choose_victims(&candidates, excess_bytes + capacity_bytes / EVICTION_BATCH_DIVISOR);
            if victims.iter().all(Vec::is_empty) {
                // Only trailers, damaged blocks and drafts are left.
                return entries.iter().for_each(|entry| self.delete_file(entry));
            }
            for (entry, blocks) in entries.iter().zip(victims).filter(|(_, blocks)| !blocks.is_empty()) {
                self.evict_blocks(entry, &blocks);
            }
            if self.evicted_bytes.load(Relaxed) > capacity_bytes {
                self.evicted_bytes.store(0, Relaxed);
                candidates.iter().for_each(|candidate| candidate.table.halve_use_counts());
            }
        }
    }

    fn evict_blocks(&self, entry: &Entry, blocks: &[u32]) {
        let (table, initial_bytes) = (entry.table.wait(), entry.allocated_bytes.load(Relaxed));
        blocks.iter().for_each(|&block_index| _ = table.mark_absent(block_index));
        let punch_holes = || {
            let file = self.open_file(entry)?;
            file.write_states(table)?;
            let mut hole = 0..0;
            for &block_index in blocks {
                if !hole.contains(&block_index) {
                    // Neighbours share a block of the file system, which is freed only by a hole that covers both.
                    hole = table.find_absent_run(block_index);
                    file.punch_hole(table.get_byte_range(hole.clone()))?;
                }
            }
            file.get_allocated_bytes()
        };
        match (!table.is_empty()).then(punch_holes) {
            Some(Ok(allocated_bytes)) => self.set_allocated_bytes(&entry.allocated_bytes, allocated_bytes),
            Some(Err(_)) | None => self.delete_file(entry),
        }
        let freed_bytes = initial_bytes.saturating_sub(entry.allocated_bytes.load(Relaxed));
        if self.is_idle(entry) {
            self.idle_bytes.store(self.idle_bytes.load(Relaxed).saturating_sub(freed_bytes), Relaxed);
        } else {
            self.evicted_bytes.fetch_add(freed_bytes, Relaxed);
            metrics::counter!("quirelog_disk_cache_evicted_bytes_total").increment(freed_bytes);
        }
    }

    fn delete_file(&self, entry: &Entry) {
        if let Some(table) = entry.table.get() {
            table.list_blocks().for_each(|block_index| _ = table.mark_absent(block_index));
        }
        std::fs::remove_file(self.get_path(entry.name)).ok();
        self.open_files.remove(&entry.name);
        self.set_allocated_bytes(&entry.allocated_bytes, 0);
    }
}

/// Deletes the caches of all clusters and releases in `parent`, except `retained_path`.
pub(super) fn delete_caches(parent: &Path, retained_path: Option<&Path>) {
    std::fs::remove_file(parent.join(RING_FILE_NAME)).ok();
    for (name, path) in list_directory(parent) {
        let cluster = name.strip_prefix(DIRECTORY_PREFIX).filter(|cluster| cluster.len() == 16);
        if cluster.is_some_and(|cluster| u64::from_str_radix(cluster, 16).is_ok()) && Some(&*path) != retained_path {
            std::fs::remove_dir_all(path).ok();
        }
    }
}

/// Returns names and paths. A directory that cannot be read counts as empty.
fn list_directory(path: &Path) -> Vec<(String, PathBuf)> {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    entries.map(|entry| (entry.file_name().to_string_lossy().into_owned(), entry.path())).collect()
}

/// Returns whether the write succeeded.
pub(super) fn record_write(result: io::Result<()>, size_bytes: u64) -> bool {
    match &result {
        Ok(()) => metrics::counter!("quirelog_disk_cache_written_bytes_total").increment(size_bytes),
        Err(error) => {
            metrics::counter!("quirelog_disk_cache_write_failures_total").increment(1);
            tracing::debug!(%error, "disk cache write failed");
        }
    }
    result.is_ok()
}
