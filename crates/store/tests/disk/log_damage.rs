//! Telling a log that damage has cut short from one whose last write was torn.

use std::os::unix::fs::FileExt;

use super::*;

/// Writes five entries to one file, and returns the directory as a crash would leave it.
fn create_crashed_log(is_mark_stored: bool) -> TempDir {
    let root = tempdir().unwrap();
    let disks = open_node(root.path()).unwrap();
    for index in 1..=5 {
        disks.log.write(create_stamp(index), &[create_append(GROUP, vec![create_entry(index, 1)])]).unwrap();
    }
    if is_mark_stored {
        disks.log.reclaim_space().unwrap();
    }
    copy_directory(root.path())
}

/// Zeroes each sector of the newest file in turn. Returns for each the last surviving write, and whether a loss shows.
fn zero_each_sector(original: &TempDir) -> Vec<(u64, bool)> {
    let zero_sector = |index: u64| {
        let root = copy_directory(original.path());
        let file = fs::File::options().write(true).open(list_append_files(&root).pop().unwrap()).unwrap();
        file.write_all_at(&[0; SECTOR_BYTES], index * SECTOR_BYTES as u64).unwrap();
        let log = open_node(root.path()).unwrap().log;
        (log.read_stamp().unwrap().map_or(0, |stamp| stamp.sequence), log.has_lost_writes())
    };
    (0..14).map(zero_sector).collect()
}

#[test]
fn cut_before_the_last_write_is_a_loss_and_a_torn_last_write_is_not() {
    let outcomes = zero_each_sector(&create_crashed_log(false));
    assert!(
        [0, 1, 2, 4, 5].iter().all(|sequence| outcomes.iter().any(|outcome| outcome.0 == *sequence)),
        "{outcomes:?}"
    );
    for (sequence, has_lost_writes) in outcomes {
        assert_eq!(has_lost_writes, sequence < 4, "the log ends at write {sequence}");
    }
}

#[test]
fn damage_to_the_last_write_is_a_loss_once_its_mark_is_stored() {
    for root in [create_crashed_log(true), create_log(5)] {
        for (sequence, has_lost_writes) in zero_each_sector(&root) {
            assert_eq!(has_lost_writes, sequence < 5, "the log ends at write {sequence}");
        }
    }
}

#[test]
fn missing_newest_file_is_a_loss_until_the_next_write() {
    let root = create_log(40);
    fs::remove_file(list_append_files(&root).pop().unwrap()).unwrap();
    for _ in 0..3 {
        assert!(open_node(root.path()).unwrap().log.has_lost_writes());
    }
    open_node(root.path()).unwrap().log.write(create_stamp(41), &[]).unwrap();
    assert!(!open_node(root.path()).unwrap().log.has_lost_writes());
}

/// The engine moves the records of an idle group to a `.rewrite` file, and recovery cuts the newest of those too.
#[test]
fn older_record_from_a_damaged_rewrite_file_is_a_loss() {
    const IDLE_GROUP: GroupId = GroupId(2);
    let original = tempdir().unwrap();
    let log = open_node(original.path()).unwrap().log;
    let (mut indexes, records) = (1.., [1, 2].map(|byte| Bytes::from(vec![byte; 1000])));
    for record in &records {
        let write = LogWrite { record: record.clone(), ..create_append(IDLE_GROUP, Vec::new()) };
        log.write(create_stamp(0), &[write]).unwrap();
        for index in indexes.by_ref().take(150) {
            let write = LogWrite { truncate_before: Some(index), ..create_append(GROUP, vec![create_entry(index, 1)]) };
            log.write(create_stamp(index), &[write]).unwrap();
            log.reclaim_space().unwrap();
        }
    }
    let mut stale_count = 0;
    for sector_index in 0..12 {
        let root = copy_directory(original.path());
        let is_rewrite_file = |path: &PathBuf| path.extension().is_some_and(|extension| extension == "rewrite");
        let path = list_files(root.path()).into_iter().rfind(is_rewrite_file).unwrap();
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0; SECTOR_BYTES], sector_index * SECTOR_BYTES as u64).unwrap();
        // The evidence must outlast a restart.
        for _ in 0..2 {
            let log = open_node(root.path()).unwrap().log;
            let record = BTreeMap::from_iter(log.read_records().unwrap()).remove(&IDLE_GROUP);
            stale_count += usize::from(record.as_ref() == Some(&records[0]));
            assert_eq!(log.has_lost_writes(), record.as_ref() != Some(&records[1]), "sector {sector_index}");
        }
    }
    assert!(stale_count > 0);
}

/// The engine ignores every file before a gap in the file numbers.
#[test]
fn missing_older_file_is_a_loss_if_it_held_a_current_record() {
    const IDLE_GROUP: GroupId = GroupId(2);
    let original = tempdir().unwrap();
    let log = open_node(original.path()).unwrap().log;
    let (mut indexes, records) = (1.., [1, 2].map(|byte| Bytes::from(vec![byte; 100])));
    // The first record reaches a `.rewrite` file, and the second stays in a file before the newest.
    for (record, write_count) in records.iter().zip([150, 20]) {
        let write = LogWrite { record: record.clone(), ..create_append(IDLE_GROUP, Vec::new()) };
        log.write(create_stamp(0), &[write]).unwrap();
        for index in indexes.by_ref().take(write_count) {
            let write = LogWrite { truncate_before: Some(index), ..create_append(GROUP, vec![create_entry(index, 1)]) };
            log.write(create_stamp(index), &[write]).unwrap();
            if *record == records[0] {
                log.reclaim_space().unwrap();
            }
        }
    }
    let (mut stale_count, mut current_count) = (0, 0);
    for file_index in 0..list_append_files(&original).len() - 1 {
        let root = copy_directory(original.path());
        fs::remove_file(&list_append_files(&root)[file_index]).unwrap();
        // The evidence must outlast a restart.
        for _ in 0..2 {
            let log = open_node(root.path()).unwrap().log;
            let record = BTreeMap::from_iter(log.read_records().unwrap()).remove(&IDLE_GROUP);
            let is_current = record.as_ref() == Some(&records[1]);
            stale_count += usize::from(record.as_ref() == Some(&records[0]));
            current_count += usize::from(is_current);
            assert_eq!(log.has_lost_writes(), !is_current, "file_index is {file_index}");
        }
    }
    assert!(stale_count > 0 && current_count > 0);
}

/// The engine skips a file whose `stat` fails, as it does one that is not a regular file.
#[test]
fn start_that_skips_a_log_file_fails_and_changes_nothing() {
    for entry_count in [1, 40] {
        let root = create_log(entry_count);
        let paths = list_files(&root.path().join("data/log"));
        let read_files = || Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
        let (expected, moved_path) = (read_files(), root.path().join("moved"));
        for path in paths.iter().filter(|path| path.extension().is_some()) {
            fs::rename(path, &moved_path).unwrap();
            std::os::unix::fs::symlink("/dev/null", path).unwrap();
            let error = open_node(root.path()).err();
            assert!(matches!(&error, Some(DiskError::Io(message)) if message.contains("stat")), "{path:?}: {error:?}");
            fs::rename(&moved_path, path).unwrap();
            assert!(list_files(&root.path().join("data/log")) == paths && read_files() == expected, "{path:?}");
        }
        assert!(!open_node(root.path()).unwrap().log.has_lost_writes());
    }
}
