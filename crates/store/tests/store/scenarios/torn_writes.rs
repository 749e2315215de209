//! A follower on real files loses power during the write of a batch, or of the Raft entry that refers to it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use quirelog_format::CommitRecord;
use quirelog_store::disk::open_disks;
use quirelog_store::disk::sector::SECTOR_BYTES;
use quirelog_store::memory::DiskImage;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tempfile::{TempDir, tempdir};
use walkdir::WalkDir;

use super::cluster::{Cluster, SHARD};
use super::direct_commits::*;
use super::direct_load::create_status_request;
use super::omitted_batches::create_batch_request;

const DELTA_SECTOR_COUNT: usize = 3;

/// By their paths below the data directory.
pub type Files = BTreeMap<PathBuf, Vec<u8>>;

fn read_files(root: &TempDir) -> Files {
    let directory = root.path().join("data");
    let entries = WalkDir::new(&directory).into_iter().map(Result::unwrap).filter(|entry| entry.file_type().is_file());
    let read_file = |path: &Path| (path.strip_prefix(&directory).unwrap().to_owned(), fs::read(path).unwrap());
    entries.map(|entry| read_file(entry.path())).collect()
}

/// Starts `node` on `files`, without a witness.
pub fn reboot_node(cluster: &mut Cluster, node: u64, files: &Files) -> TempDir {
    let root = tempdir().unwrap();
    for (path, contents) in files {
        let path = root.path().join("data").join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }
    cluster.kill_node(node);
    cluster.file_disks.insert(node, open_disks(&root.path().join("data"), &root.path().join("runtime")).unwrap());
    cluster.start_node(node);
    root
}

/// Gives one of the sectors that differ its `synced` contents. Returns false if fewer of them differ.
fn revert_sector(files: &mut Files, synced: &Files, change_index: usize) -> bool {
    let sectors = files.iter_mut().flat_map(|(path, contents)| {
        contents.chunks_mut(SECTOR_BYTES).zip(synced.get(path).map_or(&[][..], Vec::as_slice).chunks(SECTOR_BYTES))
    });
    let changed_sector = sectors.filter(|(sector, synced_sector)| sector != synced_sector).nth(change_index);
    changed_sector.map(|(sector, synced_sector)| sector.copy_from_slice(synced_sector)).is_some()
}

/// Cuts the power of `node` during the write of what waits for its stalled log. Returns the files, in which a random subset of
/// that write's sectors has survived, and whether that is neither none nor all of them.
pub fn tear_log_write(cluster: &mut Cluster, node: u64, root: &TempDir, random: &mut ChaCha8Rng) -> (Files, bool) {
    let synced_files = read_files(root);
    cluster.write_log_and_kill_node(node);
    let written_files = read_files(root);
    let (mut files, mut change_index) = (written_files.clone(), 0);
    let survival_probability = [0.5, 0.9][random.random_range(0..2)];
    let mut probe_files = files.clone();
    while revert_sector(&mut probe_files, &synced_files, 0) {
        if random.random_bool(survival_probability) {
            change_index += 1;
        } else {
            revert_sector(&mut files, &synced_files, change_index);
        }
    }
    let is_torn = files != probe_files && files != written_files;
    (files, is_torn)
}

/// Returns whether the write had a sector at `change_index`, and so was torn.
fn lose_power_during_write(is_reference: bool, change_index: usize) -> bool {
    let (mut cluster, mut ledger, [leader, follower, other]) = create_cluster();
    let root = reboot_node(&mut cluster, follower, &Files::new());
    cluster.wait_until_settled();
    wait_for_ensemble(&mut cluster, &[leader, follower, other]);
    let deltas = vec![7; DELTA_SECTOR_COUNT * SECTOR_BYTES].into();
    let request = create_batch_request(&[CommitRecord { deltas, ..ledger.create_record(2) }]);
    assert_eq!(request_vote(&mut cluster, leader, request.clone()), Some(true));
    let mut synced_files = read_files(&root);
    assert_eq!(request_vote(&mut cluster, follower, request), Some(true));
    ledger.acknowledged_count += 1;
    if is_reference {
        synced_files = read_files(&root);
        cluster.isolated_nodes.insert(other);
        cluster.send_request(leader, create_status_request());
        while read_files(&root) == synced_files {
            assert!(cluster.run_round(), "the follower has not written the entry");
        }
    }
    let mut files = read_files(&root);
    let is_torn = revert_sector(&mut files, &synced_files, change_index);
    // A torn batch was never voted for, so only the leader has the record then. Otherwise only the follower keeps it.
    if is_reference || !is_torn {
        cluster.restore_node(leader, DiskImage::default());
    }
    let _root = reboot_node(&mut cluster, follower, &files);
    cluster.isolated_nodes.clear();
    let status = cluster.get_replica(follower, SHARD).unwrap();
    assert_eq!((status.load_error, status.loss), (None, None));
    assert_eq!(status.buffered_bytes > 0, is_reference || !is_torn);
    assert_successor_opens_everything(&mut cluster, &ledger);
    is_torn
}

#[test]
fn batch_is_whole_or_absent_after_a_power_loss() {
    assert!((0..).take_while(|&index| lose_power_during_write(false, index)).count() > DELTA_SECTOR_COUNT);
}

#[test]
fn batch_outlasts_a_power_loss_during_the_write_of_its_reference() {
    let sector_count = (0..).take_while(|&index| lose_power_during_write(true, index)).count();
    assert!((1..DELTA_SECTOR_COUNT).contains(&sector_count), "the entry took {sector_count} sectors");
}
