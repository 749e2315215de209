//! A power loss just before each sync of the rewrite queue, in which one of the unsynced sectors is not written.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;

use super::{SECTOR_BYTES, parse_rewrite_file_number};
use crate::disk::{DiskConfig, open_disks_with_config};
use crate::storage::{Disks, Entry, GroupId, LogWrite, WriteStamp};

const GROUP_COUNT: u32 = 3;
const ENTRY_COUNT: u64 = 4;
/// The engine starts a new batch after 128 KiB.
const ENTRY_BYTES: usize = 50 << 10;
const LOST_SECTOR_STEP: usize = 150;

/// The contents of `log-mark` and of the log's files, by their paths below the data directory.
type Files = BTreeMap<PathBuf, Vec<u8>>;

thread_local! {
    /// While it is `Some`: the path of each synced file of the rewrite queue, and the files just before that sync.
    static SYNCS: RefCell<Option<Vec<(PathBuf, Files)>>> = const { RefCell::new(None) };
}

pub(super) fn record_sync(path: &Path) {
    SYNCS.with_borrow_mut(|syncs| {
        let Some(syncs) = syncs.as_mut().filter(|_| parse_rewrite_file_number(path).is_some()) else { return };
        let data_directory = path.ancestors().nth(2).unwrap();
        let to_relative_path = |path: &Path| path.strip_prefix(data_directory).unwrap().to_owned();
        let paths = fs::read_dir(data_directory.join("log")).unwrap().map(|entry| entry.unwrap().path());
        let paths = paths.chain([data_directory.join("log-mark")]);
        let files = paths.map(|path| (to_relative_path(&path), fs::read(path).unwrap())).collect();
        syncs.push((to_relative_path(path), files));
    });
}

fn open_erasing_node(root: &Path) -> Disks {
    let config = DiskConfig {
        log_file_bytes: 4 << 20,
        log_purge_threshold_bytes: 4 << 20,
        erasure_interval: Duration::ZERO,
        ..DiskConfig::default()
    };
    open_disks_with_config(&root.join("data"), &root.join("runtime"), config).unwrap()
}

fn create_entries(group: GroupId) -> Vec<Entry> {
    let create_entry = |index| Entry { index, data: vec![group.0 as u8; ENTRY_BYTES].into(), ..Entry::default() };
    (1..=ENTRY_COUNT).map(create_entry).collect()
}

fn assert_log_is_intact(files: &Files, description: &str) {
    let root = tempfile::tempdir().unwrap();
    fs::create_dir_all(root.path().join("data/log")).unwrap();
    files.iter().for_each(|(path, contents)| fs::write(root.path().join("data").join(path), contents).unwrap());
    // Each start may cut one more batch.
    for _ in 0..2 {
        let log = open_erasing_node(root.path()).log;
        assert!(!log.has_lost_writes(), "{description}");
        for group in (1..=GROUP_COUNT).map(GroupId) {
            let entries = log.read_entries(group, 1..ENTRY_COUNT + 1, usize::MAX);
            assert!(entries.is_ok_and(|entries| entries == create_entries(group)), "entries of {group}, {description}");
        }
    }
}

#[test]
fn torn_rewrite_displaces_no_synced_entry() {
    let root = tempfile::tempdir().unwrap();
    let log = open_erasing_node(root.path()).log;
    for group in (1..=GROUP_COUNT).map(GroupId) {
        let (entries, record) = (create_entries(group), Bytes::from_static(b"record"));
        let write = LogWrite { group, clear: false, entries, truncate_before: None, record };
        log.write(WriteStamp { lineage: 1, sequence: group.0.into() }, &[write]).unwrap();
    }
    SYNCS.set(Some(Vec::new()));
    log.reclaim_space().unwrap();

    let (mut synced_files, mut power_loss_count) = (Files::new(), 0);
    for (path, files) in SYNCS.take().unwrap() {
        let mut synced_contents = synced_files.insert(path.clone(), files[&path].clone()).unwrap_or_default();
        synced_contents.resize(files[&path].len(), 0);
        let sectors = files[&path].chunks(SECTOR_BYTES).zip(synced_contents.chunks(SECTOR_BYTES)).enumerate();
        let unsynced_sectors = sectors.filter(|(_, (written, synced))| written != synced);
        // The first sector of a file holds its header, which the open has synced.
        for (index, (_, synced)) in unsynced_sectors.skip(1).step_by(LOST_SECTOR_STEP) {
            let mut torn_files = files.clone();
            torn_files.get_mut(&path).unwrap()[index * SECTOR_BYTES..][..synced.len()].copy_from_slice(synced);
            assert_log_is_intact(&torn_files, &format!("sector {index} of {} is not written", path.display()));
            power_loss_count += 1;
        }
    }
    assert!(power_loss_count >= 10, "power_loss_count is {power_loss_count}");
}

#[test]
fn power_loss_after_the_first_open_is_no_evidence_of_lost_writes() {
    let root = tempfile::tempdir().unwrap();
    SYNCS.set(Some(Vec::new()));
    let disks = open_erasing_node(root.path());
    let mut syncs = SYNCS.take().unwrap();
    drop(disks);
    let path = Path::new("log/0000000000000001.rewrite");
    let synced_contents = syncs.pop().map(|(_, files)| files[path].clone()).unwrap_or_default();
    fs::write(root.path().join("data").join(path), synced_contents).unwrap();
    assert!(!open_erasing_node(root.path()).log.has_lost_writes());
}
