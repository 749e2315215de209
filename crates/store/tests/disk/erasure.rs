//! Deleted data leaves an idle node's files, and nothing else does.

use std::time::{Duration, Instant};

use super::*;

const SECRET: &[u8] = b"a customer's secret";

fn open_erasing_node(root: &Path) -> Disks {
    let config = DiskConfig { erasure_interval: Duration::ZERO, ..CONFIG };
    open_disks_with_config(&root.join("data"), &root.join("runtime"), config).unwrap()
}

fn count_files_with_secret(root: &TempDir) -> usize {
    let has_secret = |path: &PathBuf| fs::read(path).unwrap().windows(SECRET.len()).any(|window| window == SECRET);
    list_files(root.path()).into_iter().filter(has_secret).count()
}

#[test]
fn truncated_entries_leave_the_active_recycled_and_rewritten_log_files() {
    let root = tempdir().unwrap();
    let other_group = GroupId(2);
    let create_secret_entry = |index| Entry { data: SECRET.repeat(50).into(), ..create_entry(index, 1) };
    let disks = open_node(root.path()).unwrap();
    disks.log.write(create_stamp(1), &[create_append(other_group, vec![create_entry(1, 1)])]).unwrap();
    for index in 1..=200 {
        let write = LogWrite {
            truncate_before: (index > 100).then_some(index),
            ..create_append(GROUP, vec![create_secret_entry(index)])
        };
        disks.log.write(create_stamp(1 + index), &[write]).unwrap();
        disks.log.reclaim_space().unwrap();
    }
    let truncation = LogWrite { truncate_before: Some(201), ..create_append(GROUP, vec![create_entry(201, 1)]) };
    disks.log.write(create_stamp(202), &[truncation]).unwrap();
    disks.log.reclaim_space().unwrap();
    assert!(count_files_with_secret(&root) > 1);
    drop(disks);

    let disks = open_erasing_node(root.path());
    disks.log.reclaim_space().unwrap();
    assert_eq!(count_files_with_secret(&root), 0);
    disks.log.write(create_stamp(203), &[create_append(GROUP, vec![create_entry(202, 1)])]).unwrap();

    let crashed_root = copy_directory(root.path());
    let disks = open_node(crashed_root.path()).unwrap();
    assert!(!disks.log.has_lost_writes());
    assert_eq!(disks.log.read_stamp().unwrap(), Some(create_stamp(203)));
    assert_eq!(
        disks.log.read_entries(GROUP, 201..203, usize::MAX).unwrap(),
        [201, 202].map(|index| create_entry(index, 1))
    );
    assert_eq!(disks.log.read_entries(other_group, 1..2, usize::MAX).unwrap(), [create_entry(1, 1)]);
}

#[test]
fn erasures_lose_no_concurrent_write() {
    let root = tempdir().unwrap();
    let disks = open_erasing_node(root.path());
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for index in 1..=100 {
                disks.log.write(create_stamp(index), &[create_append(GROUP, vec![create_entry(index, 1)])]).unwrap();
            }
        });
        while !writer.is_finished() {
            disks.log.reclaim_space().unwrap();
        }
    });
    drop(disks);
    let entries = open_node(root.path()).unwrap().log.read_entries(GROUP, 1..101, usize::MAX).unwrap();
    assert!(entries.into_iter().eq((1..=100).map(|index| create_entry(index, 1))));
}

#[test]
fn deleted_value_leaves_a_file_that_is_mostly_live() {
    let root = tempdir().unwrap();
    let disks = open_erasing_node(root.path());
    let [secret_key, live_key] = [&b"secret"[..], b"live"].map(Bytes::from_static);
    let live_value = Bytes::from(vec![7; 1 << 20]);
    let values =
        [(live_key.clone(), Some(live_value.clone().into())), (secret_key.clone(), Some(SECRET.repeat(50).into()))];
    disks.applied.write(GROUP, &values).unwrap();
    disks.applied.write(GROUP, &[(secret_key, None)]).unwrap();
    assert_eq!(count_files_with_secret(&root), 1);

    // The second call frees the input of the first.
    (0..2).for_each(|_| disks.applied.erase_dead_values().unwrap());
    assert_eq!(count_files_with_secret(&root), 0);
    drop(disks);
    let view = open_node(root.path()).unwrap().applied.open_view(GROUP);
    assert_eq!(read_all_pairs(&*view, b"").unwrap(), Model::from([(live_key, live_value)]));
}

#[test]
fn erasure_reports_a_damaged_entry_as_corrupt() {
    let root = create_log(40);
    damage_payload(&list_append_files(&root)[0], 500);
    let disks = open_erasing_node(root.path());
    let result = disks.log.reclaim_space();
    assert!(matches!(result, Err(DiskError::Corrupt(_))), "{result:?}");

    let truncation = LogWrite { truncate_before: Some(40), ..create_append(GROUP, Vec::new()) };
    disks.log.write(create_stamp(41), &[truncation]).unwrap();
    disks.log.reclaim_space().unwrap();
    assert_eq!(disks.log.read_entries(GROUP, 40..41, usize::MAX).unwrap(), [create_entry(40, 1)]);
}

#[test]
fn node_that_restarts_more_often_than_the_interval_erases() {
    let root = tempdir().unwrap();
    let config = DiskConfig { erasure_interval: Duration::from_secs(4), ..CONFIG };
    let open_disks =
        || open_disks_with_config(&root.path().join("data"), &root.path().join("runtime"), config).unwrap();
    let disks = open_disks();
    let (secret, secret_key) = (Bytes::from(SECRET.repeat(50)), Bytes::from_static(b"secret"));
    let entry = Entry { data: secret.clone(), ..create_entry(1, 1) };
    disks.log.write(create_stamp(1), &[create_append(GROUP, vec![entry])]).unwrap();
    disks
        .log
        .write(create_stamp(2), &[LogWrite { truncate_before: Some(2), ..create_append(GROUP, Vec::new()) }])
        .unwrap();
    let live_pair = (Bytes::from_static(b"live"), Some(vec![7; 1 << 20].into()));
    disks.applied.write(GROUP, &[live_pair, (secret_key.clone(), Some(secret.into()))]).unwrap();
    disks.applied.write(GROUP, &[(secret_key, None)]).unwrap();
    assert_eq!(count_files_with_secret(&root), 2);
    drop(disks);

    let deadline = Instant::now() + 15 * config.erasure_interval;
    while count_files_with_secret(&root) > 0 {
        assert!(Instant::now() < deadline, "no start has erased the secret");
        std::thread::sleep(config.erasure_interval / 20);
        let disks = open_disks();
        disks.log.reclaim_space().unwrap();
        disks.applied.erase_dead_values().unwrap();
    }
}

/// A kill while the engine deletes or renames its unused files leaves such a gap.
#[test]
fn log_files_before_a_gap_in_the_file_numbers_are_erased() {
    let root = create_log(1);
    let disks = open_erasing_node(root.path());
    disks.log.reclaim_space().unwrap();
    drop(disks);
    let first_path = root.path().join("data/log/0000000000000001.raftlog");
    assert!(list_append_files(&root)[0] > first_path.with_file_name("0000000000000002.raftlog"));
    fs::write(first_path, SECRET).unwrap();

    let disks = open_erasing_node(root.path());
    disks.log.reclaim_space().unwrap();
    assert_eq!(count_files_with_secret(&root), 0);
    assert_eq!(disks.log.read_entries(GROUP, 1..2, usize::MAX).unwrap(), [create_entry(1, 1)]);
}
