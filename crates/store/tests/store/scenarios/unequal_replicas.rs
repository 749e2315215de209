//! Replicas whose states differ, as those of founding members with different options do.

use quirelog_format::ShardId;
use quirelog_protocol::control::{ClusterSettings, ControlCommand, NodeId};
use quirelog_protocol::envelope::ResponseBody;
use quirelog_protocol::version::PROTOCOL_VERSION;
use quirelog_state::ShardMachine;
use quirelog_store::memory::DiskImage;
use quirelog_store::node::{force_recovery, format_disks};

use super::cluster::{Cluster, LONG_WAIT_TICKS, SETTINGS, SHARD, list_founders, wrap_command};
use super::direct_commits::{create_cluster, request_vote};
use super::direct_load::create_vote_request;
use crate::ledger::Ledger;

const OTHER_SETTINGS: ClusterSettings = ClusterSettings { hot_budget_bytes: SETTINGS.hot_budget_bytes / 2, ..SETTINGS };
/// Ten seconds, and the time for a round of heartbeats.
const DETECTION_TICKS: u64 = 520;

/// Replaces the stored state of a stopped node that has never flushed. Its log is then replayed on top of the new one.
pub fn replace_initial_state(cluster: &mut Cluster, node: u64, settings: ClusterSettings, protocol_version: u32) {
    let changes = ShardMachine::create_at_version(ShardId(0), settings, protocol_version).flush();
    let changes: Vec<_> = changes.map(|(key, value)| (key.into(), value)).collect();
    cluster.get_disk(node).to_disks().applied.write(SHARD, &changes).unwrap();
}

/// Stops `node` of a new cluster, and gives it the initial state of a founder with another budget.
fn plant_difference(cluster: &mut Cluster, node: u64) {
    assert_eq!(cluster.get_replica(node, SHARD).unwrap().flushed_index, 1);
    cluster.kill_node(node);
    replace_initial_state(cluster, node, OTHER_SETTINGS, PROTOCOL_VERSION);
}

fn wait_until_stopped(cluster: &mut Cluster) {
    cluster.wait_until(|cluster| {
        let replicas = cluster.list_running_nodes().into_iter().filter_map(|node| cluster.get_replica(node, SHARD));
        replicas.into_iter().all(|replica| replica.divergence.is_some() && replica.ensemble.is_empty())
    });
}

#[track_caller]
fn assert_request_is_refused(cluster: &mut Cluster, expected_nodes: &str) {
    let response = cluster.call_leader(wrap_command(&Ledger::create_open_command(ShardId(0), 1)));
    let is_expected = |message: &str| message.contains("its replicas differ") && message.contains(expected_nodes);
    assert!(matches!(&response, ResponseBody::Failed(message) if is_expected(message)), "{response:?}");
}

fn get_share_bytes(cluster: &Cluster, node: u64) -> u64 {
    cluster.get_replica(node, SHARD).unwrap().usage.unwrap().share_bytes
}

/// Returns a stopped cluster with two acknowledged records.
fn create_stopped_cluster(node_count: u64, select_node: fn([u64; 3]) -> u64) -> (Cluster, u64) {
    let mut cluster = Cluster::create(node_count);
    cluster.commit_records(2);
    let node = select_node(cluster.get_roles());
    plant_difference(&mut cluster, node);
    cluster.start_node(node);
    wait_until_stopped(&mut cluster);
    (cluster, node)
}

#[test]
fn difference_stops_both_commit_paths_and_names_the_node() {
    let (mut cluster, ledger, [_, _, node]) = create_cluster();
    plant_difference(&mut cluster, node);
    cluster.start_node(node);
    let start_tick = cluster.tick;
    wait_until_stopped(&mut cluster);
    assert!(cluster.tick - start_tick <= DETECTION_TICKS);
    assert_request_is_refused(&mut cluster, &format!("[{node}] with hash"));
    for node in 1..=3 {
        assert_eq!(request_vote(&mut cluster, node, create_vote_request(&ledger)), Some(false));
        assert!(!cluster.get_node_status(node).unwrap().is_ready);
    }
}

#[test]
fn stop_outlasts_restarts_and_the_absence_of_the_named_node() {
    let (mut cluster, node) = create_stopped_cluster(3, |[leader, ..]| leader);
    cluster.wait_until(|cluster| (1..=3).all(|node| cluster.get_replica(node, SHARD).unwrap().flushed_index > 1));
    (1..=3).for_each(|node| cluster.kill_node(node));
    (1..=3).filter(|&other| other != node).for_each(|other| cluster.start_node(other));
    cluster.run_ticks(2 * DETECTION_TICKS);
    assert_request_is_refused(&mut cluster, &format!("[{node}] with hash"));
}

#[test]
fn neither_a_snapshot_nor_a_move_replaces_a_differing_state() {
    let (mut cluster, node) = create_stopped_cluster(4, |[.., follower]| follower);
    let (last_index, voters) =
        cluster.get_replica(node, SHARD).map(|replica| (replica.last_index, replica.membership.voters)).unwrap();
    cluster.kill_node(node);
    cluster.change_cluster(ControlCommand::DrainStore(NodeId(node)));
    let leader = cluster.find_leader(SHARD).unwrap();
    for _ in 0..3 {
        cluster.run_ticks(2_000);
    }
    assert!(cluster.get_replica(leader, SHARD).unwrap().first_index > last_index + 1);
    cluster.start_node(node);
    cluster.run_ticks(2 * DETECTION_TICKS);
    assert_eq!(get_share_bytes(&cluster, node), OTHER_SETTINGS.hot_budget_bytes);
    assert_eq!(cluster.get_replica(leader, SHARD).unwrap().membership.voters, voters);
    assert_request_is_refused(&mut cluster, &format!("[{node}] with hash"));
}

#[test]
fn shard_resumes_with_the_majority_once_the_other_node_has_an_empty_disk() {
    for select_node in [|[leader, ..]: [u64; 3]| leader, |[.., follower]: [u64; 3]| follower] {
        let (mut cluster, node) = create_stopped_cluster(3, select_node);
        cluster.restore_node(node, DiskImage::default());
        cluster.wait_until_settled();
        cluster.assert_replica_complete(node);
        assert_eq!(get_share_bytes(&cluster, node), SETTINGS.hot_budget_bytes);
    }
}

#[test]
fn shard_resumes_with_the_minority_after_a_forced_recovery() {
    let (mut cluster, node) = create_stopped_cluster(3, |[.., follower]| follower);
    (1..=3).for_each(|node| cluster.kill_node(node));
    let lost_nodes: Vec<_> = (1..=3).filter(|&other| other != node).map(NodeId).collect();
    force_recovery(&cluster.get_disk(node).to_disks(), NodeId(node), &lost_nodes).unwrap();
    cluster.start_node(node);
    cluster.assert_complete_after_recovery();
}

#[test]
fn unequal_founders_of_an_earlier_release_serve_no_request() {
    let mut cluster = Cluster::default();
    for (node, settings) in [(1, SETTINGS), (2, SETTINGS), (3, OTHER_SETTINGS)] {
        format_disks(&cluster.get_disk(node).to_disks(), NodeId(node), SETTINGS, list_founders(3)).unwrap();
        replace_initial_state(&mut cluster, node, settings, 3);
        cluster.start_node(node);
    }
    // The majority agrees well before the hash of node 3 arrives.
    cluster.send_delays.insert(3, 20);
    assert_request_is_refused(&mut cluster, "[3] with hash");
    assert!((1..=3).all(|node| cluster.get_replica(node, SHARD).unwrap().needs_upgrade));

    cluster.send_delays.clear();
    cluster.restore_node(3, DiskImage::default());
    cluster.wait_until_settled();
}

#[test]
fn idle_shard_logs_no_comparison() {
    let mut cluster = Cluster::create(3);
    cluster.commit_records(1);
    cluster.run_ticks(DETECTION_TICKS + LONG_WAIT_TICKS);
    let last_index = cluster.get_replica(1, SHARD).unwrap().last_index;
    cluster.run_ticks(3 * DETECTION_TICKS);
    assert_eq!(cluster.get_replica(1, SHARD).unwrap().last_index, last_index);
}
