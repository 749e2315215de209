//! A follower that is far behind, and the leadership transfers that would make it start again.

use std::sync::Arc;

use quirelog_protocol::control::{ControlCommand, NodeId};
use quirelog_store::node::Input;

use super::cluster::{Cluster, SHARD};

fn get_term(cluster: &Cluster, node: u64) -> u64 {
    cluster.get_replica(node, SHARD).unwrap().term
}

fn get_applied_index(cluster: &Cluster, node: u64) -> u64 {
    cluster.get_replica(node, SHARD).unwrap().applied_index
}

/// Returns the roles too. The last one has just started to receive a snapshot, and its jobs are stalled.
pub fn start_snapshot() -> (Cluster, [u64; 3]) {
    let mut cluster = Cluster::create(3);
    let roles @ [leader, _, receiver] = cluster.get_roles();
    cluster.kill_node(receiver);
    cluster.commit_records(400);
    cluster.run_ticks(10);
    cluster.start_node(receiver);
    cluster.stalled_jobs.insert(receiver);
    while cluster.snapshot_chunk_count == 0 {
        run_one_job(&mut cluster, receiver);
        assert!(cluster.tick < 10_000, "node {leader} sent no snapshot");
    }
    (cluster, roles)
}

/// Takes a heartbeat interval.
fn run_one_job(cluster: &mut Cluster, node: u64) {
    cluster.stalled_jobs.remove(&node);
    cluster.run_round();
    cluster.stalled_jobs.insert(node);
    cluster.run_ticks(5);
}

#[test]
fn lossy_leader_finishes_its_snapshot_before_it_hands_over() {
    let (mut cluster, [leader, _, receiver]) = start_snapshot();
    let (term, index, deadline_tick) =
        (get_term(&cluster, leader), get_applied_index(&cluster, leader), cluster.tick + 10_000);
    cluster.send_input(leader, Input::PacketLoss { permille: 50 });
    while get_applied_index(&cluster, receiver) < index {
        assert_eq!(get_term(&cluster, leader), term, "after {} chunks", cluster.snapshot_chunk_count);
        assert!(cluster.tick < deadline_tick);
        run_one_job(&mut cluster, receiver);
    }
    cluster.stalled_jobs.clear();
    cluster.wait_until(|cluster| get_term(cluster, leader) > term);
    cluster.assert_nothing_lost();
}

#[test]
fn lossy_leader_hands_over_if_its_snapshot_makes_no_progress() {
    let (mut cluster, [leader, successor, _]) = start_snapshot();
    cluster.send_input(leader, Input::PacketLoss { permille: 50 });
    cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(successor));
}

#[test]
fn lossy_leader_stays_while_a_follower_needs_entries_that_only_it_retains() {
    let mut cluster = Cluster::create(3);
    let [leader, _, follower] = cluster.get_roles();
    cluster.stalled_logs.insert(follower);
    cluster.commit_records(150);
    let term = get_term(&cluster, leader);
    cluster.send_input(leader, Input::PacketLoss { permille: 50 });
    cluster.run_ticks(100);
    assert_eq!(get_term(&cluster, leader), term);
    cluster.stalled_logs.clear();
    cluster.wait_until(|cluster| get_term(cluster, leader) > term);
    cluster.run_ticks(100);
    assert_eq!(cluster.snapshot_chunk_count, 0);
}

#[test]
fn follower_that_is_silent_for_seconds_needs_no_snapshot() {
    let mut cluster = Cluster::create(3);
    let [leader, other, follower] = cluster.get_roles();
    cluster.isolated_nodes.insert(follower);
    cluster.commit_records(150);
    cluster.run_ticks(100);
    let index = get_applied_index(&cluster, follower);
    assert!(cluster.get_replica(other, SHARD).unwrap().first_index > index + 1, "the lag exceeds retention_bytes");
    cluster.isolated_nodes.clear();
    cluster.wait_until(|cluster| get_applied_index(cluster, follower) == get_applied_index(cluster, leader));
    assert_eq!(cluster.snapshot_chunk_count, 0);
}

#[test]
fn fault_that_follows_the_leader_moves_leadership_rarely() {
    const MINUTE_TICKS: u64 = 3_000;
    let mut cluster = Cluster::create(3);
    let [preferred, ..] = cluster.get_roles();
    let term = get_term(&cluster, preferred);
    for _ in 0..2 * MINUTE_TICKS / 25 {
        let permille = if cluster.find_leader(SHARD) == Some(preferred) { 50 } else { 0 };
        cluster.send_input(preferred, Input::PacketLoss { permille });
        cluster.run_ticks(25);
    }
    let transfer_count = get_term(&cluster, preferred) - term;
    assert!((2..=9).contains(&transfer_count), "{transfer_count} transfers in two minutes");
}

#[test]
fn log_is_retained_for_a_follower_while_it_is_smaller_than_a_snapshot() {
    let mut cluster = Cluster::create(3);
    let [leader, _, follower] = cluster.get_roles();
    cluster.commit_records(1_000);
    cluster.stalled_logs.insert(follower);
    cluster.commit_records(600);
    cluster.stalled_logs.clear();
    cluster.wait_until(|cluster| get_applied_index(cluster, follower) == get_applied_index(cluster, leader));
    assert_eq!(cluster.snapshot_chunk_count, 0);
}

#[test]
fn log_after_a_snapshot_is_retained_while_its_receiver_reconnects() {
    let (mut cluster, [leader, _, receiver]) = start_snapshot();
    let first_index = cluster.get_replica(leader, SHARD).unwrap().flushed_index + 1;
    cluster.isolated_nodes.insert(receiver);
    cluster.send_input(leader, Input::PeerClosed(NodeId(receiver)));
    cluster.commit_records(150);
    assert!(cluster.get_replica(leader, SHARD).unwrap().first_index <= first_index);
}

/// The last view of a map deletes its files, which takes seconds.
#[test]
fn state_that_a_snapshot_replaces_is_released_by_a_job() {
    let (mut cluster, [_, _, receiver]) = start_snapshot();
    let replaced_map = Arc::downgrade(&cluster.copy_disk(receiver).maps[&SHARD]);
    let (index, deadline_tick) = (get_applied_index(&cluster, receiver), cluster.tick + 10_000);
    while get_applied_index(&cluster, receiver) == index {
        assert!(cluster.tick < deadline_tick);
        run_one_job(&mut cluster, receiver);
    }
    assert!(replaced_map.strong_count() > 0);
    cluster.stalled_jobs.clear();
    cluster.wait_until(|_| replaced_map.strong_count() == 0);
}

#[test]
fn removed_leader_hands_over_during_a_snapshot() {
    let (mut cluster, [leader, successor, receiver]) = start_snapshot();
    cluster.change_cluster(ControlCommand::RemoveStore(NodeId(leader)));
    let chunk_count = cluster.snapshot_chunk_count;
    while cluster.find_leader(SHARD) != Some(successor) {
        assert!(cluster.snapshot_chunk_count < chunk_count + 10, "node {leader} goes on sending its snapshot");
        run_one_job(&mut cluster, receiver);
    }
    cluster.stalled_jobs.clear();
    cluster.assert_nothing_lost();
}
