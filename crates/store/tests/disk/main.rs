//! The file implementations of the storage traits, against in-memory models.
//!
//! These tests have their own binary because they reopen locked directories. A child process of a concurrent test would
//! inherit the locks and hold them until its `exec`.

mod correction;
mod erasure;
mod log_damage;
mod unreadable;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use quirelog_store::disk::parity::count_payload_bytes;
use quirelog_store::disk::sector::{SECTOR_BYTES, seal_sector, to_file_bytes};
use quirelog_store::disk::{DiskConfig, open_disks_with_config};
use quirelog_store::storage::{AppliedView, DiskError, DiskResult, Disks, Entry, GroupId, LogWrite, WriteStamp};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::{TempDir, tempdir};

const GROUP: GroupId = GroupId(1);
const CONFIG: DiskConfig = DiskConfig {
    log_file_bytes: 16 << 10,
    log_purge_threshold_bytes: 64 << 10,
    erasure_interval: std::time::Duration::from_secs(3600),
    max_open_file_count: 4,
};

type Model = BTreeMap<Bytes, Bytes>;

fn open_node(root: &Path) -> DiskResult<Disks> {
    open_disks_with_config(&root.join("data"), &root.join("runtime"), CONFIG)
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> = paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

/// The files as a killed process would leave them.
fn copy_directory(directory: &Path) -> TempDir {
    let copy = tempdir().unwrap();
    for path in list_files(directory) {
        let copy_path = copy.path().join(path.strip_prefix(directory).unwrap());
        fs::create_dir_all(copy_path.parent().unwrap()).unwrap();
        fs::copy(path, copy_path).unwrap();
    }
    copy
}

fn get_total_bytes(directory: &Path) -> u64 {
    list_files(directory).iter().map(|path| path.metadata().unwrap().len()).sum()
}

fn flip_bit(path: &Path, offset: usize) {
    let mut contents = fs::read(path).unwrap();
    contents[offset] ^= 1 << (offset % 8);
    fs::write(path, contents).unwrap();
}

/// Flips the bit at `offset` of the payload, and gives its sector a matching CRC, so that nothing corrects it.
fn damage_payload(path: &Path, offset: usize) {
    let file_offset = to_file_bytes(offset + 1) - 1;
    flip_bit(path, file_offset);
    let mut contents = fs::read(path).unwrap();
    seal_sector(&mut contents.as_chunks_mut().0[file_offset / SECTOR_BYTES]);
    fs::write(path, contents).unwrap();
}

fn get_payload_bytes(value_file: &Path) -> usize {
    count_payload_bytes(value_file.metadata().unwrap().len() as usize)
}

fn create_stamp(sequence: u64) -> WriteStamp {
    WriteStamp { lineage: 9, sequence }
}

fn create_entry(index: u64, term: u64) -> Entry {
    Entry { index, term, data: vec![index as u8; 1000].into(), ..Entry::default() }
}

fn create_append(group: GroupId, entries: Vec<Entry>) -> LogWrite {
    LogWrite { group, clear: false, entries, truncate_before: None, record: Bytes::from_static(b"record") }
}

/// Entry `n` is written with stamp `n`.
fn create_log(entry_count: u64) -> TempDir {
    let root = tempdir().unwrap();
    let disks = open_node(root.path()).unwrap();
    for index in 1..=entry_count {
        disks.log.write(create_stamp(index), &[create_append(GROUP, vec![create_entry(index, 1)])]).unwrap();
    }
    root
}

fn list_append_files(root: &TempDir) -> Vec<PathBuf> {
    let mut files = list_files(&root.path().join("data/log"));
    files.retain(|path| path.extension().is_some_and(|extension| extension == "raftlog"));
    files
}

fn list_value_files(root: &TempDir) -> Vec<PathBuf> {
    let mut files = list_files(&root.path().join("data/applied"));
    files.retain(|path| path.extension().is_some_and(|extension| extension == "values"));
    files
}

fn read_all_pairs(view: &dyn AppliedView, prefix: &[u8]) -> DiskResult<Model> {
    let mut pairs = Model::new();
    loop {
        let page = view.scan(prefix, pairs.last_key_value().map(|(key, _)| &key[..]), 20_000)?;
        if page.is_empty() {
            return Ok(pairs);
        }
        pairs.extend(page);
    }
}

fn write_random_changes(disks: &Disks, model: &mut Model, random: &mut ChaCha8Rng, change_count: usize) {
    let mut changes = BTreeMap::new();
    for _ in 0..change_count {
        let key = Bytes::from(vec![random.random_range(0..4), random.random_range(0..50)]);
        let mut value = vec![0; [0, 20, 600, 3000][random.random_range(0..4)]];
        random.fill_bytes(&mut value);
        changes.insert(key, random.random_bool(0.8).then(|| Bytes::from(value)));
    }
    let values = changes.clone().into_iter().map(|(key, value)| (key, value.map(Into::into)));
    disks.applied.write(GROUP, &Vec::from_iter(values)).unwrap();
    for (key, value) in changes {
        match value {
            Some(value) => model.insert(key, value),
            None => model.remove(&key),
        };
    }
}

#[test]
fn the_log_matches_a_model_through_overwrites_purges_and_restarts() {
    let (root, mut random) = (tempdir().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let mut disks = open_node(root.path()).unwrap();
    assert_eq!(disks.log.read_stamp(), Ok(None));
    let mut logs: [(u64, Vec<Entry>); 3] = std::array::from_fn(|_| (1, Vec::new()));
    let mut records = BTreeMap::new();
    for sequence in 1..=600 {
        let mut writes = Vec::new();
        for _ in 0..random.random_range(1..4) {
            // Group 0 goes idle, so its entries must be rewritten for old files to be purged.
            let group = GroupId(random.random_range(u32::from(sequence > 20)..3));
            let (first_index, entries) = &mut logs[group.0 as usize];
            let clear = random.random_bool(0.05);
            if clear {
                entries.clear();
                *first_index = random.random_range(1..1000);
            }
            entries.truncate(entries.len().saturating_sub(random.random_range(0..2)));
            let start = *first_index + entries.len() as u64;
            let appended: Vec<_> =
                (start..start + random.random_range(1..4)).map(|n| create_entry(n, sequence)).collect();
            entries.extend(appended.clone());
            let truncate_before = random.random_bool(0.2).then(|| {
                *first_index += entries.drain(..random.random_range(0..=entries.len())).count() as u64;
                *first_index
            });
            let record = Bytes::from(sequence.to_string());
            records.insert(group, record.clone());
            writes.push(LogWrite { group, clear, entries: appended, truncate_before, record });
        }
        disks.log.write(create_stamp(sequence), &writes).unwrap();
        if sequence % 5 == 0 {
            disks.log.reclaim_space().unwrap();
        }
        if sequence % 37 == 0 {
            drop(disks);
            disks = open_node(root.path()).unwrap();
        }
        assert_eq!(disks.log.read_stamp(), Ok(Some(create_stamp(sequence))));
        assert_eq!(disks.log.read_records(), Ok(Vec::from_iter(records.clone())));
        for (group, (first_index, expected)) in (0..).map(GroupId).zip(&logs) {
            let end = first_index + expected.len() as u64;
            assert!(matches!(disks.log.read_entries(group, end..end + 1, 1), Err(DiskError::Corrupt(_))));
            if !expected.is_empty() {
                assert_eq!(disks.log.read_entries(group, *first_index..end, usize::MAX).unwrap(), *expected);
                assert_eq!(disks.log.read_entries(group, *first_index..end, 1).unwrap(), expected[..1]);
            }
        }
    }
    // About 2.5 MB of entries were written.
    assert!(get_total_bytes(&root.path().join("data/log")) < 500_000);
}

#[test]
fn idle_group_appends_after_a_restart_although_the_file_with_its_truncation_was_purged() {
    let (root, busy_group) = (tempdir().unwrap(), GroupId(2));
    let disks = open_node(root.path()).unwrap();
    let write_log = |write| disks.log.write(create_stamp(1), &[write]).unwrap();
    let purge_current_files = |indexes: std::ops::Range<u64>| {
        for index in indexes {
            write_log(LogWrite {
                truncate_before: Some(index),
                ..create_append(busy_group, vec![create_entry(index, 1)])
            });
            disks.log.reclaim_space().unwrap();
        }
    };
    write_log(create_append(GROUP, vec![create_entry(1, 1)]));
    // This moves entry 1 to a rewrite file, which outlives the file with the truncation.
    purge_current_files(1..200);
    write_log(LogWrite { truncate_before: Some(3), ..create_append(GROUP, vec![create_entry(2, 1)]) });
    purge_current_files(200..400);
    drop(disks);

    let (disks, expected) = (open_node(root.path()).unwrap(), [3, 4].map(|index| create_entry(index, 1)));
    disks.log.write(create_stamp(2), &expected.clone().map(|entry| create_append(GROUP, vec![entry]))).unwrap();
    assert_eq!(disks.log.read_entries(GROUP, 3..5, usize::MAX).unwrap(), expected);
    drop(disks);
    assert_eq!(open_node(root.path()).unwrap().log.read_entries(GROUP, 3..5, usize::MAX).unwrap(), expected);
}

#[test]
fn padding_of_log_files_is_not_taken_for_damage_after_a_crash() {
    let (root, mut random) = (tempdir().unwrap(), ChaCha8Rng::seed_from_u64(5));
    let (disks, mut expected) = (open_node(root.path()).unwrap(), Vec::new());
    for index in 1..=60 {
        // The last entries take several writes each.
        let size_bytes = if index > 58 { 5 << 20 } else { random.random_range(0..9000) };
        expected.push(Entry { data: vec![index as u8; size_bytes].into(), ..create_entry(index, 1) });
        disks.log.write(create_stamp(index), &[create_append(GROUP, expected[index as usize - 1..].to_vec())]).unwrap();
        if index % 5 == 0 {
            let copy = copy_directory(root.path());
            let log = open_node(copy.path()).unwrap().log;
            assert_eq!(log.read_stamp(), Ok(Some(create_stamp(index))));
            assert!(log.read_entries(GROUP, 1..index + 1, usize::MAX).unwrap() == expected);
        }
    }
}

#[test]
fn a_torn_tail_loses_only_the_last_write_and_its_stamp() {
    let root = create_log(5);
    let file = fs::File::options().write(true).open(list_append_files(&root).pop().unwrap()).unwrap();
    file.set_len(file.metadata().unwrap().len() - 500).unwrap();
    let disks = open_node(root.path()).unwrap();
    assert_eq!(disks.log.read_stamp(), Ok(Some(create_stamp(4))));
    assert_eq!(disks.log.read_entries(GROUP, 1..5, usize::MAX).unwrap().len(), 4);
}

#[test]
fn a_damaged_entry_is_reported_when_read() {
    let root = create_log(40);
    damage_payload(&list_append_files(&root)[0], 500);
    let disks = open_node(root.path()).unwrap();
    assert!(matches!(disks.log.read_entries(GROUP, 1..41, usize::MAX), Err(DiskError::Corrupt(_))));
}

#[test]
fn a_log_that_cannot_be_recovered_is_quarantined() {
    let root = create_log(40);
    damage_payload(&list_append_files(&root)[0], 0);
    let disks = open_node(root.path()).unwrap();
    assert_eq!((disks.log.read_stamp(), disks.log.read_records()), (Ok(None), Ok(Vec::new())));
    assert!(get_total_bytes(&root.path().join("data/log.corrupt")) > 40_000);
}

#[test]
fn applied_state_and_its_views_match_a_model_through_compactions_and_restarts() {
    let (root, mut random) = (tempdir().unwrap(), ChaCha8Rng::seed_from_u64(2));
    let mut model = Model::new();
    for _ in 0..6 {
        let disks = open_node(root.path()).unwrap();
        let mut views: Vec<(Arc<dyn AppliedView>, Model)> = vec![(disks.applied.open_view(GROUP), model.clone())];
        for _ in 0..50 {
            write_random_changes(&disks, &mut model, &mut random, 40);
            views.push((disks.applied.open_view(GROUP), model.clone()));
            for (view, expected) in &views {
                assert_eq!(read_all_pairs(&**view, &[]).unwrap(), *expected);
                assert!(
                    read_all_pairs(&**view, &[2]).unwrap().iter().eq(expected.iter().filter(|(key, _)| key[0] == 2))
                );
                assert_eq!(view.get(&[1, 7]).unwrap().as_ref(), expected.get(&[1, 7][..]));
            }
            views.retain(|_| random.random_bool(0.6));
        }
        assert_eq!(read_all_pairs(&*disks.applied.open_view(GroupId(2)), &[]), Ok(Model::new()));
    }
    // About 8 MB of values were written, of which 150 KB are live.
    assert!(get_total_bytes(&root.path().join("data/applied")) < 1_500_000);
}

#[test]
fn compaction_bounds_garbage_and_never_revives_a_deleted_value() {
    let (root, mut random) = (tempdir().unwrap(), ChaCha8Rng::seed_from_u64(6));
    let disks = open_node(root.path()).unwrap();
    // This file stays nearly full, so it outlives the files that record the deletion of its first value.
    let mut model = Model::from([("x", 10), ("y", 2 << 20)].map(|(key, size)| (key.into(), vec![7; size].into())));
    let changes: Vec<_> = model.iter().map(|(key, value)| (key.clone(), Some(value.clone().into()))).collect();
    disks.applied.write(GROUP, &changes).unwrap();
    let old_view = disks.applied.open_view(GROUP);
    disks.applied.write(GROUP, &[(model.pop_first().unwrap().0, None)]).unwrap();
    // The view keeps replaced files on disk, as a crash before their removal would.
    let mut views = vec![old_view];
    for _ in 0..100 {
        write_random_changes(&disks, &mut model, &mut random, 200);
        views.push(disks.applied.open_view(GROUP));
    }
    let copy = copy_directory(root.path());
    drop(views);
    assert!(read_all_pairs(&*open_node(copy.path()).unwrap().applied.open_view(GROUP), &[]).unwrap() == model);
    let live_bytes: u64 = model.values().map(|value| value.len() as u64).sum();
    for root in [root.path(), copy.path()] {
        assert!(get_total_bytes(&root.join("data/applied")) < 2 * live_bytes + (4 << 20));
    }
}

#[test]
fn replaced_large_files_are_freed_unless_a_view_reads_them() {
    let root = tempdir().unwrap();
    let disks = open_node(root.path()).unwrap();
    let create_value = |byte: u8| Bytes::from(vec![byte; 2 << 20]);
    let write_value = |byte| disks.applied.write(GROUP, &[("key".into(), Some(create_value(byte).into()))]).unwrap();
    write_value(0);
    let old_view = disks.applied.open_view(GROUP);
    (1..=20).for_each(write_value);
    assert!(old_view.get(b"key").unwrap() == Some(create_value(0)));
    assert!(disks.applied.open_view(GROUP).get(b"key").unwrap() == Some(create_value(20)));
    assert!(get_total_bytes(&root.path().join("data/applied")) < 16 << 20);
}

/// The release of a view must not delete a large file at once, which would stall the device.
#[test]
fn large_file_that_a_view_outlasts_by_several_writes_is_freed_in_the_background() {
    let root = tempdir().unwrap();
    let disks = open_node(root.path()).unwrap();
    let write_value = |size_bytes| disks.applied.write(GROUP, &[("key".into(), Some(vec![7; size_bytes].into()))]);
    write_value(8 << 20).unwrap();
    let (view, path) = (disks.applied.open_view(GROUP), list_value_files(&root).remove(0));
    (1..=3).try_for_each(write_value).unwrap();
    disks.applied.erase_dead_values().unwrap();
    assert_eq!(view.get(b"key").unwrap().unwrap().len(), 8 << 20);
    drop(view);
    assert!(path.exists());
    disks.applied.erase_dead_values().unwrap();
    assert!(!path.exists());
}

/// Includes files that were deleted, whose blocks a descriptor would keep on the disk.
#[cfg(target_os = "linux")]
fn list_open_value_files(root: &TempDir) -> Vec<PathBuf> {
    let directory = root.path().canonicalize().unwrap().join("data/applied");
    let paths = fs::read_dir("/proc/self/fd").unwrap().filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
    paths.filter(|path| path.starts_with(&directory)).collect()
}

#[test]
#[cfg(target_os = "linux")]
fn a_bounded_number_of_value_files_stay_open_until_they_are_replaced() {
    let root = tempdir().unwrap();
    let disks = open_node(root.path()).unwrap();
    let write_and_read_files = || {
        let keys = (0..2 * CONFIG.max_open_file_count).map(|index| Bytes::from(format!("key-{index}")));
        for key in keys {
            disks.applied.write(GROUP, &[(key.clone(), Some(key.clone().into()))]).unwrap();
            assert_eq!(disks.applied.open_view(GROUP).get(&key).unwrap(), Some(key));
        }
    };
    for _ in 0..2 {
        write_and_read_files();
        assert_eq!(list_open_value_files(&root).len() as u64, CONFIG.max_open_file_count);
        disks.applied.begin_staging(GROUP).unwrap();
        disks.applied.install_staged(GROUP).unwrap();
        assert_eq!(list_open_value_files(&root), [] as [PathBuf; 0]);
    }
}

#[test]
fn applied_state_that_lacks_a_file_is_quarantined() {
    let (root, mut random) = (tempdir().unwrap(), ChaCha8Rng::seed_from_u64(7));
    let disks = open_node(root.path()).unwrap();
    (0..3).for_each(|_| write_random_changes(&disks, &mut Model::new(), &mut random, 30));
    drop(disks);
    fs::remove_file(&list_files(&root.path().join("data/applied"))[1]).unwrap();
    assert_eq!(read_all_pairs(&*open_node(root.path()).unwrap().applied.open_view(GROUP), &[]), Ok(Model::new()));
    assert!(root.path().join("data/applied/1.corrupt").exists());
}

#[test]
fn staged_state_appears_only_when_installed() {
    let (root, mut random) = (tempdir().unwrap(), ChaCha8Rng::seed_from_u64(3));
    let staged = [(Bytes::from("a"), Bytes::from(vec![1; 2 << 20])), (Bytes::from("b"), Bytes::from("small"))];
    let read_current = |disks: &Disks| read_all_pairs(&*disks.applied.open_view(GROUP), &[]).unwrap();
    let mut model = Model::new();
    let disks = open_node(root.path()).unwrap();
    disks.applied.begin_staging(GROUP).unwrap();
    disks.applied.stage(GROUP, &staged).unwrap();
    write_random_changes(&disks, &mut model, &mut random, 40);
    assert_eq!(read_current(&disks), model);
    drop(disks);

    let disks = open_node(root.path()).unwrap();
    assert!(get_total_bytes(&root.path().join("data/applied")) < 1 << 20);
    let old_view = disks.applied.open_view(GROUP);
    disks.applied.begin_staging(GROUP).unwrap();
    staged.chunks(1).for_each(|pairs| disks.applied.stage(GROUP, pairs).unwrap());
    disks.applied.install_staged(GROUP).unwrap();
    assert_eq!(read_all_pairs(&*old_view, &[]).unwrap(), model);
    // As after a crash, the replaced generation stays on disk.
    std::mem::forget(old_view);
    drop(disks);

    let disks = open_node(root.path()).unwrap();
    assert_eq!(read_current(&disks), Model::from(staged));
    disks.applied.begin_staging(GROUP).unwrap();
    disks.applied.install_staged(GROUP).unwrap();
    assert_eq!(read_current(&disks), Model::new());
    assert!(get_total_bytes(&root.path().join("data/applied")) < 10_000);
}

#[test]
fn an_uncorrected_bit_in_applied_state_is_never_served() {
    let (original, mut random) = (tempdir().unwrap(), ChaCha8Rng::seed_from_u64(4));
    let mut model = Model::new();
    let disks = open_node(original.path()).unwrap();
    (0..7).for_each(|_| write_random_changes(&disks, &mut model, &mut random, 30));
    drop(disks);
    let (mut error_count, mut quarantine_count) = (0, 0);
    for damaged_file in list_value_files(&original).iter().cycle().take(300) {
        let root = copy_directory(original.path());
        let offset = random.random_range(0..get_payload_bytes(damaged_file));
        damage_payload(&root.path().join(damaged_file.strip_prefix(original.path()).unwrap()), offset);
        match read_all_pairs(&*open_node(root.path()).unwrap().applied.open_view(GROUP), &[]) {
            Ok(pairs) if pairs.is_empty() && root.path().join("data/applied/1.corrupt").exists() => {
                quarantine_count += 1
            }
            Ok(pairs) => assert!(pairs == model, "wrong contents with offset {offset} of {damaged_file:?} damaged"),
            Err(DiskError::Corrupt(_)) => error_count += 1,
            Err(error) => panic!("{error} with offset {offset} of {damaged_file:?} damaged"),
        }
    }
    assert!(error_count > 0 && quarantine_count > 0);
}

#[test]
fn damage_to_any_byte_of_a_footer_is_noticed() {
    // The footer of one value has 15 bytes, and its size and checksum 16.
    for distance_bytes in 1..=31 {
        let root = tempdir().unwrap();
        open_node(root.path()).unwrap().applied.write(GROUP, &[("key".into(), Some("value".into()))]).unwrap();
        let path = list_value_files(&root).remove(0);
        damage_payload(&path, get_payload_bytes(&path) - distance_bytes);
        open_node(root.path()).unwrap();
        assert!(root.path().join("data/applied/1.corrupt").exists(), "{distance_bytes} bytes from the end");
    }
}

#[test]
fn compaction_resumes_once_the_damaged_value_that_a_scrub_names_is_deleted() {
    let root = tempdir().unwrap();
    let disks = open_node(root.path()).unwrap();
    let write_value =
        |key: &'static str, size_bytes| disks.applied.write(GROUP, &[(key.into(), Some(vec![7; size_bytes].into()))]);
    let values = [("a", 100), ("b", 100), ("c", 8 << 20)].map(|(key, size)| (key.into(), Some(vec![7; size].into())));
    disks.applied.write(GROUP, &values).unwrap();
    let path = list_files(&root.path().join("data/applied")).remove(0);
    damage_payload(&path, 50);
    // The footer's checksum.
    damage_payload(&path, get_payload_bytes(&path) - 1);

    assert!(matches!(write_value("c", 1), Err(DiskError::Corrupt(_))));
    let view = disks.applied.open_view(GROUP);
    assert_eq!(view.find_damaged_keys(&|_, _| true), Ok(vec!["a".into()]));
    assert_eq!(view.find_damaged_keys(&|key, _| key != b"c"), Ok(vec!["a".into(), "c".into()]));
    assert_eq!(view.open_unverified().get(b"a").unwrap().unwrap()[51..], [7; 49]);
    disks.applied.write(GROUP, &[("a".into(), None)]).unwrap();
    drop((view, disks));

    let expected = Model::from([("b".into(), vec![7; 100].into()), ("c".into(), vec![7].into())]);
    assert_eq!(read_all_pairs(&*open_node(root.path()).unwrap().applied.open_view(GROUP), &[]), Ok(expected));
    assert!(get_total_bytes(&root.path().join("data/applied/1-0")) < 1 << 20);
    assert!(get_total_bytes(&root.path().join("data/applied/damaged")) > 8 << 20);
}

#[test]
fn the_witness_survives_a_restart_but_not_damage() {
    let root = tempdir().unwrap();
    let read_witness = || open_node(root.path()).unwrap().witness.read();
    assert_eq!(read_witness(), None);
    open_node(root.path()).unwrap().witness.write(create_stamp(3)).unwrap();
    assert_eq!(read_witness(), Some(create_stamp(3)));
    flip_bit(&root.path().join("runtime/witness"), 16);
    assert_eq!(read_witness(), None);
}

#[test]
fn unsafe_directories_are_refused() {
    let root = tempdir().unwrap();
    let assert_refusal = |data_dir: &str, runtime_dir: &str, expected: &str| {
        let result = open_disks_with_config(&root.path().join(data_dir), &root.path().join(runtime_dir), CONFIG);
        let message = result.err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    };
    let disks = open_node(root.path()).unwrap();
    assert_refusal("data", "other-runtime", "locked by another store node");
    assert_refusal("other-data", "runtime", "locked by another store node");
    drop(disks);
    assert_refusal("data", "data/runtime", "inside the data directory");
    fs::write(root.path().join("data/format-version"), "1").unwrap();
    assert_refusal("data", "runtime", "version is \"1\", expected 6");
}

#[test]
fn directory_of_an_earlier_release_is_not_upgraded_while_its_node_runs() {
    let [data_directory, runtime_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let open_directory = || quirelog_store::disk::open_disks(data_directory.path(), runtime_directory.path());
    let upgrade_directory = || quirelog_store::disk::upgrade_directory(data_directory.path());
    let running_disks = open_directory().unwrap();
    fs::write(data_directory.path().join("format-version"), "5").unwrap();
    assert!(upgrade_directory().unwrap_err().to_string().contains("locked by another store node"));
    drop(running_disks);
    assert!(open_directory().err().unwrap().to_string().contains("belongs to an earlier release"));
    upgrade_directory().unwrap();
    open_directory().unwrap();
}
