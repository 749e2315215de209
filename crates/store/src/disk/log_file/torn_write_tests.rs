//! Random log writes, purges, erasures and recoveries, each of which can end in a kill or a power loss just before a sync.
//!
//! A power loss keeps any subset of the sectors that were written since their file's last sync, and the file's old or new
//! size. Changes of the directory count as durable at once.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use super::SECTOR_BYTES;
use crate::disk::{DiskConfig, open_disks_with_config};
use crate::memory::{DiskImage, MemoryDisk};
use crate::storage::{Entry, GroupId, LogStorage, LogWrite, WriteStamp};

const GROUP_COUNT: u32 = 3;
const CRASH_COUNT: usize = 25;

#[derive(Clone)]
struct FileContents {
    synced: Vec<u8>,
    written: Vec<u8>,
}

impl FileContents {
    /// Returns whether the result differs from both versions.
    fn tear_unsynced_writes(&mut self, random: &mut ChaCha8Rng) -> bool {
        let mut contents = if random.random() { self.written.clone() } else { self.synced.clone() };
        let survival_probability = [0.0, 0.5, 0.9, 0.99][random.random_range(0..4)];
        for (index, sector) in contents.chunks_mut(SECTOR_BYTES).enumerate() {
            let is_written = index * SECTOR_BYTES < self.written.len() && random.random_bool(survival_probability);
            let source = if is_written { &self.written } else { &self.synced };
            let source = source.iter().skip(index * SECTOR_BYTES).copied().chain(std::iter::repeat(0));
            sector.iter_mut().zip(source).for_each(|(byte, source_byte)| *byte = source_byte);
        }
        let is_torn = contents != self.synced && contents != self.written;
        *self = Self { synced: contents.clone(), written: contents };
        is_torn
    }
}

/// `log-mark` and the log's files, by their paths below the data directory.
type Files = BTreeMap<PathBuf, FileContents>;

struct SyncRecorder {
    /// By inode, since the engine renames files. The descriptor prevents the reuse of its number.
    synced_contents: BTreeMap<u64, (File, Vec<u8>)>,
    remaining_sync_count: usize,
    /// The files just before the sync that the crash interrupts.
    crashed_files: Option<Files>,
}

/// By data directory. The engine's recovery syncs on other threads.
static RECORDERS: Mutex<BTreeMap<PathBuf, SyncRecorder>> = Mutex::new(BTreeMap::new());

impl SyncRecorder {
    fn set_synced_contents(&mut self, path: &Path, contents: Vec<u8>) {
        self.synced_contents.insert(path.metadata().unwrap().ino(), (File::open(path).unwrap(), contents));
    }

    fn read_files(&self, data_directory: &Path) -> Files {
        let read_file = |path: PathBuf| {
            let synced = self.synced_contents.get(&path.metadata().unwrap().ino()).map(|(_, bytes)| bytes.clone());
            let contents = FileContents { synced: synced.unwrap_or_default(), written: fs::read(&path).unwrap() };
            (path.strip_prefix(data_directory).unwrap().to_owned(), contents)
        };
        let paths = fs::read_dir(data_directory.join("log")).unwrap().map(|entry| entry.unwrap().path());
        let mut files: Files = paths.map(read_file).collect();
        // It has one sector, and each write of it is synced at once.
        let mark = fs::read(data_directory.join("log-mark")).unwrap();
        files.insert("log-mark".into(), FileContents { synced: mark.clone(), written: mark });
        files
    }
}

pub(super) fn record_sync(path: &Path) {
    let (data_directory, mut recorders) = (path.ancestors().nth(2).unwrap(), RECORDERS.lock());
    let Some(recorder) = recorders.get_mut(data_directory) else { return };
    if recorder.remaining_sync_count > 0 {
        recorder.remaining_sync_count -= 1;
        recorder.set_synced_contents(path, fs::read(path).unwrap());
    } else if recorder.crashed_files.is_none() {
        recorder.crashed_files = Some(recorder.read_files(data_directory));
    }
}

fn generate_writes(model: &DiskImage, sequence: u64, random: &mut ChaCha8Rng) -> Vec<LogWrite> {
    // Group 0 is mostly idle, so a purge must rewrite its entries.
    let groups = (0..GROUP_COUNT).filter(|&group| random.random_bool(if group == 0 { 0.1 } else { 0.7 }));
    let groups: Vec<_> = groups.map(GroupId).collect();
    let generate_write = |group| {
        let indexes =
            model.entries.get(&group).and_then(|entries| Some((entries.keys().next()?, entries.keys().last()?)));
        let indexes = indexes.filter(|_| !random.random_bool(0.03));
        let (first_index, start) = match indexes {
            Some((&first_index, &last_index)) => (first_index, last_index + u64::from(random.random_bool(0.9))),
            None => (sequence * 10, sequence * 10),
        };
        let end = start + random.random_range(1..4);
        let generate_entry = |index| {
            let max_bytes = [100, 1_500, 1_500, 30_000][random.random_range(0..4)];
            let mut data = vec![0; random.random_range(0..max_bytes)];
            // Unwritten sectors are zeros too.
            if random.random_bool(0.9) {
                random.fill_bytes(&mut data);
            }
            Entry { index, term: sequence, data: data.into(), ..Entry::default() }
        };
        let entries = (start..end).map(generate_entry).collect();
        let truncate_before = random.random_bool(0.2).then(|| random.random_range(first_index..end));
        LogWrite {
            group,
            clear: indexes.is_none(),
            entries,
            truncate_before,
            record: Bytes::from(sequence.to_string()),
        }
    };
    groups.into_iter().map(generate_write).collect()
}

/// Returns the one of `candidates` that `log` holds.
fn find_recovered_model(log: &dyn LogStorage, candidates: &[DiskImage]) -> MemoryDisk {
    assert!(!log.has_lost_writes(), "the recovery reports a lost write");
    let stamp = log.read_stamp();
    let mut models = candidates.iter().map(|image| MemoryDisk { image: image.clone().into(), ..MemoryDisk::default() });
    let model = models.find(|model| model.read_stamp() == stamp).unwrap_or_else(|| panic!("unexpected {stamp:?}"));
    assert_eq!(log.read_records(), model.read_records());
    for (&group, entries) in &model.image.lock().entries {
        let (&first_index, &last_index) = entries.keys().next().zip(entries.keys().last()).unwrap();
        let recovered = log.read_entries(group, first_index..last_index + 1, usize::MAX).unwrap();
        assert!(recovered.iter().eq(entries.values()), "entries {first_index} to {last_index} of {group} differ");
        assert!(log.read_entries(group, last_index + 1..last_index + 2, 1).is_err(), "{group} has an extra entry");
    }
    model
}

/// A process that crashes just before one of its syncs. It keeps running, but nothing that it does afterwards counts.
struct LogProcess {
    log: Arc<dyn LogStorage>,
    data_directory: PathBuf,
    _root: TempDir,
}

impl LogProcess {
    fn start(files: &Files, config: DiskConfig, remaining_sync_count: usize) -> Self {
        let root = tempfile::tempdir().unwrap();
        let data_directory = root.path().canonicalize().unwrap().join("data");
        fs::create_dir_all(data_directory.join("log")).unwrap();
        let mut recorder = SyncRecorder { synced_contents: BTreeMap::new(), remaining_sync_count, crashed_files: None };
        for (path, FileContents { synced, written }) in files {
            fs::write(data_directory.join(path), written).unwrap();
            recorder.set_synced_contents(&data_directory.join(path), synced.clone());
        }
        RECORDERS.lock().insert(data_directory.clone(), recorder);
        let log = open_disks_with_config(&data_directory, &root.path().join("runtime"), config).unwrap().log;
        assert!(!data_directory.join("log.corrupt").exists(), "the log was quarantined");
        Self { log, data_directory, _root: root }
    }

    fn crash_at_next_sync(&self) {
        RECORDERS.lock().get_mut(&self.data_directory).unwrap().remaining_sync_count = 0;
    }

    fn get_crashed_files(&self) -> Option<Files> {
        RECORDERS.lock()[&self.data_directory].crashed_files.clone()
    }
}

impl Drop for LogProcess {
    fn drop(&mut self) {
        RECORDERS.lock().remove(&self.data_directory);
    }
}

/// Recovers `files`, and writes until a crash. `candidates` are the states that a recovery may return, before and after.
fn run_until_crash(files: &Files, candidates: &mut Vec<DiskImage>, random: &mut ChaCha8Rng) -> Files {
    let config = DiskConfig {
        // As in production, each start has its own file size.
        log_file_bytes: random.random_range(24..=72) << 10,
        log_purge_threshold_bytes: 96 << 10,
        erasure_interval: if random.random_bool(0.2) { Duration::ZERO } else { Duration::from_secs(3600) },
        ..DiskConfig::default()
    };
    let max_sync_count = [5, 40][random.random_range(0..2)];
    let process = LogProcess::start(files, config, random.random_range(0..max_sync_count));
    let model = find_recovered_model(&*process.log, candidates);
    loop {
        if let Some(files) = process.get_crashed_files() {
            return files;
        }
        let image = model.image.lock().clone();
        *candidates = vec![image.clone()];
        if random.random_bool(0.2) {
            process.log.reclaim_space().unwrap();
            continue;
        }
        let sequence = model.read_stamp().unwrap().map_or(1, |stamp| stamp.sequence + 1);
        let (stamp, writes) = (WriteStamp { lineage: 1, sequence }, generate_writes(&image, sequence, random));
        [&*process.log, &model].iter().for_each(|log| log.write(stamp, &writes).unwrap());
        candidates.push(model.image.lock().clone());
    }
}

/// Returns the number of torn files.
fn run_seed(seed: u64) -> usize {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (mut files, mut candidates, mut torn_count) = (Files::new(), vec![DiskImage::default()], 0);
    for _ in 0..CRASH_COUNT {
        files = run_until_crash(&files, &mut candidates, &mut random);
        // After a kill, the unsynced writes stay until a sync or a later power loss.
        if random.random_bool(0.75) {
            files.values_mut().for_each(|file| torn_count += usize::from(file.tear_unsynced_writes(&mut random)));
        }
    }
    torn_count
}

/// `QUIRELOG_SEED_COUNT` lengthens the search, and `QUIRELOG_FIRST_SEED` moves it.
#[test]
fn torn_writes_lose_only_the_interrupted_write() {
    let seed_count = std::env::var("QUIRELOG_SEED_COUNT").map_or(10, |count| count.parse().unwrap());
    let first_seed = std::env::var("QUIRELOG_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    let mut torn_count = 0;
    let has_failed =
        |&seed: &u64| std::panic::catch_unwind(|| run_seed(seed)).map(|count| torn_count += count).is_err();
    let failed_seeds: Vec<_> = (first_seed..first_seed + seed_count).filter(has_failed).collect();
    println!("torn_count is {torn_count}");
    assert_eq!(failed_seeds, [0u64; 0]);
    assert!(torn_count as u64 >= seed_count);
}

#[test]
fn power_loss_during_a_start_tears_no_batch_that_a_killed_process_left_unsynced() {
    // The recovery cuts and syncs a file that ends in padding. None follows a batch that exceeds the allocation by 2 MiB.
    let entries = vec![Entry { index: 1, data: vec![7; 5 << 20].into(), ..Entry::default() }];
    let writes = [LogWrite { group: GroupId(1), clear: false, entries, truncate_before: None, record: "1".into() }];
    let (process, model) = (LogProcess::start(&Files::new(), DiskConfig::default(), usize::MAX), MemoryDisk::default());
    process.crash_at_next_sync();
    [&*process.log, &model].iter().for_each(|log| log.write(WriteStamp { lineage: 1, sequence: 1 }, &writes).unwrap());
    let (killed_files, candidates) =
        (process.get_crashed_files().unwrap(), [DiskImage::default(), model.image.into_inner()]);

    let crash_start =
        |sync_count| LogProcess::start(&killed_files, DiskConfig::default(), sync_count).get_crashed_files();
    let mut torn_count = 0;
    for mut files in (0..).map_while(crash_start) {
        let file = files.get_mut(Path::new("log/0000000000000001.raftlog")).unwrap();
        if file.synced.len() < 1 << 20 {
            file.written[1 << 20..][..SECTOR_BYTES].fill(0);
            torn_count += 1;
        }
        find_recovered_model(&*LogProcess::start(&files, DiskConfig::default(), usize::MAX).log, &candidates);
    }
    assert!(torn_count > 0);
}
