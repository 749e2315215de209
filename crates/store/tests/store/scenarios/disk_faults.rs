//! Failed writes and corrupt data.

use std::sync::Arc;

use quirelog_protocol::envelope::ResponseBody;
use quirelog_store::storage::DiskError;

use super::cluster::{Cluster, SHARD};

/// Damages every flushed commit record of `node`, and nothing that is read at start.
fn corrupt_flushed_records(cluster: &mut Cluster, node: u64) {
    let disk = cluster.get_disk(node);
    let mut image = disk.image.lock();
    let values = Arc::make_mut(image.maps.get_mut(&SHARD).unwrap()).values.values_mut();
    let holds_record =
        |value: &[u8]| (1..10u64).any(|lsn| value.windows(256).any(|bytes| bytes == lsn.to_le_bytes().repeat(32)));
    let damaged_count = values.filter_map(|value| value.take_if(|value| holds_record(value))).count();
    assert!(damaged_count > 0);
}

#[test]
fn failed_write_stops_the_node_and_acknowledges_nothing() {
    let mut cluster = Cluster::create(3);
    let [leader, ..] = cluster.get_roles();
    cluster.commit_records(20);
    (1..=3).for_each(|node| cluster.get_disk(node).image.lock().is_failing = true);
    let pending = cluster.send_request(leader, cluster.create_commit_request());
    cluster.wait_until(|cluster| cluster.fatal_errors.len() >= 2);
    assert!(matches!(cluster.fatal_errors[&leader], DiskError::Io(_)));
    assert!(matches!(pending.poll_response(), Some(ResponseBody::NotLeader { .. })));
    for node in 1..=3 {
        cluster.kill_node(node);
        cluster.get_disk(node).image.lock().is_failing = false;
        cluster.start_node(node);
    }
    cluster.assert_nothing_lost();
}

#[test]
fn corrupt_value_is_not_served_and_the_replica_is_rebuilt() {
    let mut cluster = Cluster::create(3);
    let [leader, ..] = cluster.get_roles();
    cluster.commit_records(30);
    corrupt_flushed_records(&mut cluster, leader);
    cluster.run_ticks(10);
    cluster.assert_nothing_lost();
    cluster.assert_replica_complete(leader);
    assert!(cluster.snapshot_chunk_count > 0);
}

#[test]
fn corrupt_log_entry_at_start_rebuilds_the_replica() {
    let mut cluster = Cluster::create(3);
    let [_, follower, _] = cluster.get_roles();
    cluster.commit_records(3);
    let mut image = cluster.copy_disk(follower);
    image.entries.get_mut(&SHARD).unwrap().pop_last();
    cluster.restore_node(follower, image);
    cluster.assert_replica_complete(follower);
    assert!(cluster.snapshot_chunk_count > 0);
}

#[test]
fn lost_applied_state_rebuilds_the_replica() {
    let mut cluster = Cluster::create(3);
    let [leader, ..] = cluster.get_roles();
    cluster.commit_records(100);
    let mut image = cluster.copy_disk(leader);
    image.maps.clear();
    cluster.restore_node(leader, image);
    cluster.assert_replica_complete(leader);
}

#[test]
fn corruption_of_the_only_copy_stops_the_node_and_deletes_nothing() {
    let mut cluster = Cluster::create(1);
    cluster.commit_records(30);
    let intact_maps = cluster.copy_disk(1).maps;
    corrupt_flushed_records(&mut cluster, 1);
    cluster.run_ticks(10);
    cluster.send_request(1, cluster.create_load_request());
    cluster.run_ticks(1);
    assert!(matches!(cluster.fatal_errors[&1], DiskError::Corrupt(_)));
    cluster.get_disk(1).image.lock().maps = intact_maps;
    cluster.start_node(1);
    cluster.assert_nothing_lost();
}

#[test]
fn only_copy_that_cannot_be_loaded_stops_the_node_and_keeps_its_log() {
    let mut cluster = Cluster::create(1);
    cluster.commit_records(30);
    let mut image = cluster.copy_disk(1);
    let intact_maps = std::mem::take(&mut image.maps);
    cluster.restore_node(1, image);
    assert!(matches!(cluster.fatal_errors[&1], DiskError::Corrupt(_)));
    cluster.get_disk(1).image.lock().maps = intact_maps;
    cluster.start_node(1);
    cluster.assert_nothing_lost();
}
