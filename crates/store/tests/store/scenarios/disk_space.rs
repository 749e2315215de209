//! Snapshots within the receiver's disk space and rate.

use quirelog_format::ShardId;
use quirelog_protocol::control::{ControlCommand, NodeId};
use quirelog_protocol::disk_usage::DiskReport;
use quirelog_store::node::Input;

use super::catch_up::start_snapshot;
use super::cluster::{Cluster, SHARD};

const GIB: u64 = 1 << 30;
/// Longer than a leader's wait for a silent receiver.
const WAIT_TICKS: u64 = 1_200;

fn report_space(cluster: &mut Cluster, node: u64, available_bytes: u64, hot_bytes: u64) {
    let report =
        DiskReport { available_bytes, capacity_bytes: available_bytes, hot_bytes: [(ShardId(0), hot_bytes)].into() };
    cluster.send_input(node, Input::DiskReport(report));
}

fn is_current(cluster: &Cluster, [leader, _, receiver]: [u64; 3]) -> bool {
    let get_index = |node| cluster.get_replica(node, SHARD).map(|status| status.applied_index);
    get_index(receiver) == get_index(leader)
}

#[test]
fn snapshot_is_discarded_when_the_disk_fills_and_refused_until_it_has_room() {
    let (mut cluster, roles @ [leader, _, receiver]) = start_snapshot();
    report_space(&mut cluster, receiver, 1 << 20, 0);
    cluster.stalled_jobs.clear();
    cluster.run_ticks(10);
    let chunk_count = cluster.snapshot_chunk_count;
    cluster.commit_records(50);
    cluster.run_ticks(WAIT_TICKS);
    assert!(!is_current(&cluster, roles));
    assert_eq!(cluster.snapshot_chunk_count, chunk_count);
    // The leader retains no log for a receiver that it cannot serve.
    let status = cluster.get_replica(leader, SHARD).unwrap();
    assert!(status.first_index + 50 > status.last_index, "{status:?}");

    report_space(&mut cluster, receiver, GIB, 0);
    cluster.wait_until(|cluster| is_current(cluster, roles));
    cluster.assert_replica_complete(receiver);
}

#[test]
fn snapshot_keeps_to_the_rate() {
    const TICK_BYTES: u64 = 256;
    let (mut cluster, roles @ [_, _, receiver]) = start_snapshot();
    cluster.kill_node(receiver);
    cluster.snapshot_bytes_per_second = Some(50 * TICK_BYTES);
    cluster.start_node(receiver);
    let chunk_count = cluster.snapshot_chunk_count;
    cluster.wait_until(|cluster| cluster.snapshot_chunk_count > chunk_count);
    let start_tick = cluster.tick;
    cluster.wait_until(|cluster| is_current(cluster, roles));
    // All chunks but the last two have at least 1 KiB.
    let min_bytes = (cluster.snapshot_chunk_count - chunk_count - 2) as u64 * 1_024;
    assert!(min_bytes > 0 && (cluster.tick - start_tick + 1) * TICK_BYTES >= min_bytes);
    cluster.assert_replica_complete(receiver);
}

#[test]
fn drained_node_keeps_its_replica_until_another_disk_has_room() {
    let mut cluster = Cluster::create(4);
    let [leader, ..] = cluster.get_roles();
    let spare = (1..=4).find(|&node| !cluster.get_map(leader).shard_replicas[0].contains(&NodeId(node))).unwrap();
    report_space(&mut cluster, spare, 10 * GIB, 5 * GIB);
    cluster.run_ticks(100);
    cluster.change_cluster(ControlCommand::DrainStore(NodeId(leader)));
    cluster.run_ticks(WAIT_TICKS);
    assert!(cluster.get_replica(spare, SHARD).is_none());
    report_space(&mut cluster, spare, 20 * GIB, 5 * GIB);
    cluster.wait_until(|cluster| cluster.get_replica(leader, SHARD).is_none());
    cluster.assert_replica_complete(spare);
}

#[test]
fn node_joins_only_with_its_capacity_and_its_replicas() {
    let mut cluster = Cluster::create(2);
    (1..=2).for_each(|node| report_space(&mut cluster, node, 20 * GIB, GIB));
    cluster.run_ticks(100);
    cluster.start_node(3);
    cluster.run_ticks(100);
    assert!(!cluster.get_map(3).stores.contains_key(&NodeId(3)));
    report_space(&mut cluster, 3, 20 * GIB, GIB);
    cluster.wait_until(|cluster| cluster.get_map(3).stores.contains_key(&NodeId(3)));
    assert!(cluster.get_map(3).shard_replicas[0].contains(&NodeId(3)));
}
