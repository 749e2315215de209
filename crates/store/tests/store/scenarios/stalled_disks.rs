//! A disk that stops completing writes, on one node of three.

use quirelog_protocol::control::{ControlCommand, NodeId};
use quirelog_protocol::envelope::ResponseBody;
use quirelog_protocol::shard::Votes;
use quirelog_store::storage::GroupId;

use super::cluster::{Cluster, LONG_WAIT_TICKS, SHARD};
use super::direct_load::{create_vote_request, open_ledger};

#[test]
fn leadership_leaves_a_stalled_flush_and_returns_after_it_ends() {
    let mut cluster = Cluster::create(3);
    let [leader, ..] = cluster.get_roles();
    cluster.stalled_jobs.insert(leader);
    cluster.commit_records(300);
    let successor = cluster.find_leader(SHARD).unwrap();
    cluster.run_ticks(10 * LONG_WAIT_TICKS);
    assert_ne!(successor, leader);
    assert_eq!(cluster.find_leader(SHARD), Some(successor));
    assert!(!cluster.get_node_status(leader).unwrap().is_ready);

    cluster.stalled_jobs.clear();
    cluster.assert_replica_complete(leader);
}

#[test]
fn leadership_leaves_a_stalled_log_during_a_membership_change() {
    let mut cluster = Cluster::create(3);
    let [leader, _, drained] = cluster.get_roles();
    cluster.start_node(4);
    cluster.wait_until(|cluster| cluster.get_map(leader).stores.contains_key(&NodeId(4)));
    cluster.change_cluster(ControlCommand::DrainStore(NodeId(drained)));
    cluster.stalled_logs.insert(leader);
    cluster.run_ticks(2 * LONG_WAIT_TICKS);
    for group in [SHARD, GroupId::CONTROL] {
        assert!(cluster.find_leader(group).is_some_and(|successor| successor != leader), "leader of {group}");
    }
    assert!(!cluster.get_node_status(leader).unwrap().is_ready);
    cluster.assert_nothing_lost();
}

#[test]
fn follower_with_a_stalled_log_queues_a_bounded_number_of_entries() {
    let mut cluster = Cluster::create_on_leader_path(3, None);
    let [_, follower, _] = cluster.get_roles();
    cluster.stalled_logs.insert(follower);
    cluster.commit_records(300);
    let entry_count = cluster.count_queued_entries(follower);
    cluster.commit_records(300);
    assert_eq!(cluster.count_queued_entries(follower), entry_count);

    cluster.stalled_logs.clear();
    cluster.assert_replica_complete(follower);
}

/// Returns the bytes that the nodes send in the tick at which a log resumes, after a stall during which a member joined.
fn measure_released_bytes(stall_ticks: u64) -> usize {
    let mut cluster = Cluster::create(4);
    let [_, stalled, _] = cluster.get_roles();
    cluster.stalled_logs.insert(stalled);
    cluster.change_cluster(ControlCommand::DrainStore(NodeId(stalled)));
    cluster.run_ticks(stall_ticks);
    cluster.stalled_logs.clear();
    let frame_bytes = cluster.frame_bytes;
    cluster.run_ticks(1);
    let released_bytes = cluster.frame_bytes - frame_bytes;
    cluster.wait_until_settled();
    cluster.assert_nothing_lost();
    released_bytes
}

#[test]
fn node_with_a_stalled_log_holds_a_bounded_number_of_messages() {
    let [short_bytes, long_bytes] = [5, 50].map(|factor| measure_released_bytes(factor * LONG_WAIT_TICKS));
    assert!(long_bytes < 2 * short_bytes, "{short_bytes} bytes after a short stall, and {long_bytes} after a long one");
}

#[test]
fn replica_with_a_stalled_log_abstains_instead_of_holding_votes() {
    let mut cluster = Cluster::create(3);
    let [_, stalled, _] = cluster.get_roles();
    let ledger = open_ledger(&mut cluster);
    cluster.run_ticks(LONG_WAIT_TICKS);
    cluster.stalled_logs.insert(stalled);
    let held_response = cluster.send_request(stalled, create_vote_request(&ledger));
    cluster.run_ticks(2 * LONG_WAIT_TICKS);
    assert!(held_response.poll_response().is_none());
    let response = cluster.send_request(stalled, create_vote_request(&ledger));
    cluster.run_ticks(LONG_WAIT_TICKS);
    let response = response.poll_response();
    assert!(matches!(response, Some(ResponseBody::Votes(Votes::Abstained))), "{response:?}");
}

/// The stalled follower answers heartbeats, so the leader hears a majority with which it cannot commit.
#[test]
fn leadership_leaves_a_replica_that_reaches_a_majority_only_with_a_stalled_log() {
    for (stalled_index, healthy_index) in [(1, 2), (2, 1), (4, 3)] {
        for mut cluster in [Cluster::create_with_five_replicas(5, None), Cluster::create_five_on_leader_path(None)] {
            let nodes @ [leader, ..] = cluster.get_five_roles();
            let (stalled, healthy) = (nodes[stalled_index], nodes[healthy_index]);
            let unreachable_nodes = nodes.into_iter().filter(|node| ![leader, stalled, healthy].contains(node));
            cluster.partitioned_pairs = unreachable_nodes.map(|node| [leader, node]).collect();
            cluster.stalled_logs.insert(stalled);
            let start_tick = cluster.tick;
            cluster.assert_nothing_lost();
            assert!(cluster.tick - start_tick < LONG_WAIT_TICKS, "the commit took {} ticks", cluster.tick - start_tick);

            // The preferred leader could not win an election.
            let term = cluster.get_replica(healthy, SHARD).unwrap().term;
            cluster.run_ticks(10 * LONG_WAIT_TICKS);
            assert_eq!(cluster.get_replica(healthy, SHARD).unwrap().term, term);
            (cluster.partitioned_pairs, cluster.stalled_logs) = Default::default();
            cluster.wait_until_settled();
            cluster.assert_nothing_lost();
        }
    }
}

/// The commit index needs the leader's own log, so the leader never lags behind it.
#[test]
fn leadership_leaves_a_stalled_log_that_is_cut_off_from_a_follower() {
    for unreachable_index in [1, 2] {
        for mut cluster in [Cluster::create(3), Cluster::create_on_leader_path(3, None)] {
            let nodes @ [leader, ..] = cluster.get_roles();
            cluster.partitioned_pairs = [[leader, nodes[unreachable_index]]].into();
            cluster.stalled_logs.insert(leader);
            let start_tick = cluster.tick;
            cluster.assert_nothing_lost();
            assert!(cluster.tick - start_tick < LONG_WAIT_TICKS, "the commit took {} ticks", cluster.tick - start_tick);
        }
    }
}

#[test]
fn leadership_leaves_a_stalled_log_that_is_cut_off_from_a_follower_while_a_fifth_voter_is_dead() {
    for mut cluster in [Cluster::create_with_five_replicas(5, None), Cluster::create_five_on_leader_path(None)] {
        let [leader, unreachable, _, _, dead] = cluster.get_five_roles();
        cluster.kill_node(dead);
        cluster.partitioned_pairs = [[leader, unreachable]].into();
        cluster.stalled_logs.insert(leader);
        let start_tick = cluster.tick;
        cluster.assert_nothing_lost();
        assert!(cluster.tick - start_tick < 2 * LONG_WAIT_TICKS, "the commit took {} ticks", cluster.tick - start_tick);
    }
}
