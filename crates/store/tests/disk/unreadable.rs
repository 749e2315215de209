//! Files whose reads fail with `EIO`, for a while or for good.

use super::*;

const OTHER_GROUP: GroupId = GroupId(2);
const KEY: Bytes = Bytes::from_static(b"key");
const VALUE: Bytes = Bytes::from_static(b"value");

/// Returns the new path of the file's contents.
fn make_unreadable(root: &TempDir, path: &Path) -> PathBuf {
    let contents_path = root.path().join("contents");
    fs::rename(path, &contents_path).unwrap();
    // No process maps its first page, so a read fails with EIO.
    std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
    contents_path
}

/// Also returns the path of the value file of `GROUP`.
fn create_maps() -> (TempDir, PathBuf) {
    let root = tempdir().unwrap();
    let disks = open_node(root.path()).unwrap();
    for group in [GROUP, OTHER_GROUP] {
        disks.applied.write(group, &[(KEY, Some(VALUE.into()))]).unwrap();
    }
    let path = list_value_files(&root).remove(0);
    (root, path)
}

#[test]
fn unreadable_value_file_stops_no_other_group_and_a_snapshot_replaces_it() {
    let (root, path) = create_maps();
    make_unreadable(&root, &path);
    let disks = open_node(root.path()).unwrap();
    assert_eq!(disks.applied.list_groups(), [OTHER_GROUP]);
    assert_eq!(disks.applied.open_view(OTHER_GROUP).get(&KEY).unwrap(), Some(VALUE));
    disks.applied.check_unreadable_maps().unwrap();

    disks.applied.begin_staging(GROUP).unwrap();
    disks.applied.stage(GROUP, &[(KEY, VALUE)]).unwrap();
    disks.applied.install_staged(GROUP).unwrap();
    assert!(!path.parent().unwrap().exists(), "the replaced map would keep deleted data");
    disks.applied.check_unreadable_maps().unwrap();
    drop(disks);
    assert_eq!(open_node(root.path()).unwrap().applied.open_view(GROUP).get(&KEY).unwrap(), Some(VALUE));
    assert!(!path.parent().unwrap().exists());
}

#[test]
fn read_errors_that_pass_discard_no_value() {
    let (root, path) = create_maps();
    // `make_unreadable` replaces the file, which affects no descriptor that is already open.
    let config = DiskConfig { max_open_file_count: 0, ..CONFIG };
    let disks = open_disks_with_config(&root.path().join("data"), &root.path().join("runtime"), config).unwrap();
    let contents_path = make_unreadable(&root, &path);
    let result = disks.applied.open_view(GROUP).get(&KEY);
    assert!(matches!(result, Err(DiskError::Io(_))), "{result:?}");
    drop(disks);

    let disks = open_node(root.path()).unwrap();
    fs::rename(contents_path, path).unwrap();
    assert!(matches!(disks.applied.check_unreadable_maps(), Err(DiskError::Io(_))));
    drop(disks);
    assert_eq!(open_node(root.path()).unwrap().applied.open_view(GROUP).get(&KEY).unwrap(), Some(VALUE));
}

#[test]
fn unfinished_snapshot_does_not_replace_an_unreadable_map() {
    let (root, path) = create_maps();
    let contents_path = make_unreadable(&root, &path);
    let disks = open_node(root.path()).unwrap();
    disks.applied.begin_staging(GROUP).unwrap();
    disks.applied.stage(GROUP, &[(KEY, Bytes::from_static(b"staged"))]).unwrap();
    assert!(matches!(disks.applied.write(GROUP, &[(KEY, None)]), Err(DiskError::Io(_))));
    fs::rename(contents_path, path).unwrap();
    assert!(matches!(disks.applied.check_unreadable_maps(), Err(DiskError::Io(_))));
    drop(disks);
    assert_eq!(open_node(root.path()).unwrap().applied.open_view(GROUP).get(&KEY).unwrap(), Some(VALUE));
}

/// A known issue. The node cannot tell whether the error will pass, and giving up its log could lose the only copy.
#[test]
#[should_panic(expected = "the node starts")]
fn known_issue_node_with_an_unreadable_log_starts() {
    let root = create_log(1);
    make_unreadable(&root, &root.path().join("data/log-mark"));
    assert!(open_node(root.path()).is_ok(), "the node starts");
}
