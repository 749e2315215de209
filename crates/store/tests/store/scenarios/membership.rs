//! Adding, draining, removing and replacing store nodes while records are committed.

use quirelog_protocol::control::{ControlCommand, NodeId};
use quirelog_store::memory::DiskImage;
use quirelog_store::node::force_recovery;
use quirelog_store::storage::GroupId;

use super::cluster::{Cluster, LONG_WAIT_TICKS, SHARD, list_founders};

#[track_caller]
fn commit_until_voters_are(cluster: &mut Cluster, expected_voters: &[u64]) {
    let is_placed = |cluster: &Cluster, group| {
        let leader = cluster.find_leader(group).and_then(|leader| cluster.get_replica(leader, group));
        leader.is_some_and(|leader| leader.membership.voters.iter().map(|voter| &voter.0).eq(expected_voters))
    };
    cluster.wait_until(|cluster| {
        cluster.commit_records(1);
        is_placed(cluster, SHARD) && is_placed(cluster, GroupId::CONTROL)
    });
}

fn add_node(cluster: &mut Cluster, node: u64) {
    cluster.start_node(node);
    cluster.wait_until(|cluster| {
        cluster
            .find_leader(GroupId::CONTROL)
            .is_some_and(|leader| cluster.get_map(leader).stores.contains_key(&NodeId(node)))
    });
}

#[test]
fn single_store_grows_to_three() {
    let mut cluster = Cluster::create(1);
    cluster.commit_records(30);
    add_node(&mut cluster, 2);
    add_node(&mut cluster, 3);
    commit_until_voters_are(&mut cluster, &[1, 2, 3]);
    cluster.kill_node(1);
    cluster.assert_nothing_lost();
}

#[test]
fn drained_leader_hands_over_and_deletes_its_replicas() {
    let mut cluster = Cluster::create(3);
    let [leader, ..] = cluster.get_roles();
    add_node(&mut cluster, 4);
    cluster.change_cluster(ControlCommand::DrainStore(NodeId(leader)));
    commit_until_voters_are(&mut cluster, &(1..=4).filter(|&node| node != leader).collect::<Vec<_>>());
    cluster.wait_until(|cluster| cluster.copy_disk(leader).maps.values().all(|map| map.values.is_empty()));
    cluster.change_cluster(ControlCommand::RemoveStore(NodeId(leader)));
    cluster.kill_node(leader);
    cluster.start_node(leader);
    cluster.run_ticks(LONG_WAIT_TICKS);
    assert!(!cluster.get_map(4).stores.contains_key(&NodeId(leader)));
    cluster.kill_node(leader);
    cluster.assert_replica_complete(4);
}

#[test]
fn dead_store_is_replaced_by_a_new_one() {
    let mut cluster = Cluster::create(3);
    cluster.commit_records(30);
    cluster.kill_node(1);
    add_node(&mut cluster, 4);
    cluster.change_cluster(ControlCommand::RemoveStore(NodeId(1)));
    commit_until_voters_are(&mut cluster, &[2, 3, 4]);
    cluster.assert_replica_complete(4);
}

#[test]
fn old_disk_does_not_revive_a_former_membership() {
    let mut cluster = Cluster::create(3);
    let backup = cluster.copy_disk(1);
    for node in 1..=3 {
        add_node(&mut cluster, node + 3);
        cluster.change_cluster(ControlCommand::DrainStore(NodeId(node)));
    }
    commit_until_voters_are(&mut cluster, &[4, 5, 6]);
    cluster.wait_until(|cluster| (1..=3).all(|node| cluster.get_replica(node, SHARD).is_none()));
    (4..=6).for_each(|node| cluster.kill_node(node));
    cluster.restore_node(1, backup);
    cluster.assert_no_leader();
    (4..=6).for_each(|node| cluster.start_node(node));
    cluster.assert_nothing_lost();
}

/// Returns a cluster of three, and a copy of node 1's disk from when it was the only node.
fn grow_after_backup() -> (Cluster, DiskImage) {
    let mut cluster = Cluster::create(1);
    let backup = cluster.copy_disk(1);
    add_node(&mut cluster, 2);
    add_node(&mut cluster, 3);
    commit_until_voters_are(&mut cluster, &[1, 2, 3]);
    (cluster, backup)
}

#[test]
fn backup_of_a_former_sole_voter_rejoins_the_grown_cluster() {
    let (mut cluster, backup) = grow_after_backup();
    cluster.cut_power(1);
    cluster.restore_node(1, backup);
    cluster.assert_replica_complete(1);
}

#[test]
fn backup_of_a_former_sole_voter_waits_for_its_peers() {
    let (mut cluster, backup) = grow_after_backup();
    (1..=3).for_each(|node| cluster.cut_power(node));
    cluster.restore_node(1, backup);
    cluster.assert_no_leader();
    (2..=3).for_each(|node| cluster.start_node(node));
    cluster.assert_replica_complete(1);
}

#[test]
fn sole_voter_resumes_after_a_power_loss_beside_a_learner() {
    let mut cluster = Cluster::create(1);
    add_node(&mut cluster, 2);
    cluster.wait_until(|cluster| cluster.get_replica(2, SHARD).is_some());
    cluster.stalled_logs.insert(1);
    let _response = cluster.send_request(1, cluster.create_commit_request());
    cluster.run_ticks(10);
    assert_eq!(cluster.get_replica(1, SHARD).unwrap().membership.voters, [NodeId(1)]);
    cluster.cut_power(1);
    cluster.start_node(1);
    cluster.assert_nothing_lost();
}

#[test]
fn learner_with_the_longest_log_does_not_block_the_election_after_a_power_loss() {
    let mut cluster = Cluster::create(4);
    let [leader, follower, replaced] = cluster.get_roles();
    let learner = (1..=4).find(|node| ![leader, follower, replaced].contains(node)).unwrap();
    cluster.cut_power(replaced);
    cluster.change_cluster(ControlCommand::SetStoreLost { node: NodeId(replaced), is_lost: true });
    cluster.wait_until(|cluster| cluster.get_replica(learner, SHARD).is_some_and(|replica| replica.is_caught_up));
    cluster.commit_records(1);

    cluster.stalled_logs.insert(leader);
    cluster.partitioned_pairs = [[leader, follower]].into();
    cluster.send_request(leader, cluster.create_commit_request());
    cluster.run_ticks(1);
    let [learner_replica, follower_replica] = [learner, follower].map(|node| cluster.get_replica(node, SHARD).unwrap());
    assert_eq!(learner_replica.membership.learners, [NodeId(learner)]);
    assert!(learner_replica.last_index > follower_replica.last_index);

    [leader, follower].into_iter().for_each(|node| cluster.cut_power(node));
    cluster.partitioned_pairs.clear();
    [leader, follower].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_ticks(20);
    cluster.start_node(replaced);
    cluster.assert_nothing_lost();
}

/// Starts two founders and a third node, and returns the leader and the follower once that node is their learner.
fn create_two_voters_and_learner() -> (Cluster, [u64; 2]) {
    let mut cluster = Cluster::create(2);
    cluster.start_node(3);
    cluster.wait_until(|cluster| cluster.get_replica(3, SHARD).is_some_and(|replica| replica.is_caught_up));
    cluster.commit_records(1);
    assert_eq!(cluster.get_replica(3, SHARD).unwrap().membership.learners, [NodeId(3)]);
    let leader = cluster.find_leader(SHARD).unwrap();
    (cluster, [leader, 3 - leader])
}

#[test]
fn learner_with_the_longest_log_does_not_block_the_election_of_two_voters() {
    for is_leader_rolled_back in [false, true] {
        let (mut cluster, [leader, follower]) = create_two_voters_and_learner();
        let backup = cluster.copy_disk(leader);
        cluster.stalled_logs.extend(Some(leader).filter(|_| !is_leader_rolled_back));
        cluster.partitioned_pairs = [[leader, follower]].into();
        cluster.send_request(leader, cluster.create_commit_request());
        cluster.run_ticks(1);
        let last_indexes = [3, follower].map(|node| cluster.get_replica(node, SHARD).unwrap().last_index);
        assert!(last_indexes[0] > last_indexes[1]);

        [leader, follower].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.partitioned_pairs.clear();
        cluster.restore_node(leader, backup);
        cluster.run_ticks(20);
        cluster.start_node(follower);
        cluster.assert_nothing_lost();
    }
}

/// The promotion makes the leader and the learner a quorum, while the learner does not know that it is committed.
#[test]
fn record_proposed_during_the_promotion_of_a_third_voter_survives_a_rollback_of_the_leader() {
    let (mut cluster, [leader, follower]) = create_two_voters_and_learner();
    let (backup, last_index) = (cluster.copy_disk(leader), cluster.get_replica(leader, SHARD).unwrap().last_index);
    cluster.stalled_logs.insert(follower);
    cluster.wait_until(|cluster| cluster.get_replica(follower, SHARD).unwrap().last_index > last_index);
    cluster.partitioned_pairs = [[leader, follower]].into();
    let pending = cluster.send_request(leader, cluster.create_commit_request());
    while cluster.run_round() {}
    cluster.partitioned_pairs = [[leader, 3]].into();
    cluster.stalled_logs.clear();
    while cluster.get_replica(leader, SHARD).unwrap().membership.voters.len() < 3 {
        assert!(cluster.run_round(), "the promotion is not committed");
        if cluster.get_replica(leader, SHARD).unwrap().commit_index > last_index {
            cluster.isolated_nodes.insert(leader);
        }
    }
    while cluster.run_round() {}
    if let Some(response) = pending.poll_response() {
        cluster.record_acknowledgement(response);
    }

    cluster.restore_node(leader, backup);
    cluster.run_ticks(1);
    (cluster.isolated_nodes, cluster.partitioned_pairs) = Default::default();
    cluster.assert_nothing_lost();
}

#[test]
fn start_finishes_the_deletion_of_a_moved_replica() {
    let mut cluster = Cluster::create(3);
    let [_, follower, _] = cluster.get_roles();
    add_node(&mut cluster, 4);
    cluster.stalled_jobs.insert(follower);
    cluster.change_cluster(ControlCommand::DrainStore(NodeId(follower)));
    commit_until_voters_are(&mut cluster, &(1..=4).filter(|&node| node != follower).collect::<Vec<_>>());
    cluster.wait_until(|cluster| cluster.get_replica(follower, SHARD).is_none());
    cluster.run_ticks(LONG_WAIT_TICKS);
    cluster.kill_node(follower);
    assert!(!cluster.copy_disk(follower).maps[&SHARD].values.is_empty());

    cluster.stalled_jobs.clear();
    cluster.start_node(follower);
    cluster.run_ticks(LONG_WAIT_TICKS);
    assert!(cluster.copy_disk(follower).maps.values().all(|map| map.values.is_empty()));
}

#[test]
fn replica_that_has_returned_survives_a_cut_of_the_log_to_its_deletion() {
    for has_start_before_recovery in [true, false] {
        let mut cluster = Cluster::create(3);
        add_node(&mut cluster, 4);
        cluster.change_cluster(ControlCommand::DrainStore(NodeId(3)));
        commit_until_voters_are(&mut cluster, &[1, 2, 4]);
        cluster.wait_until(|cluster| cluster.copy_disk(3).maps.values().all(|map| map.values.is_empty()));
        cluster.run_ticks(LONG_WAIT_TICKS);
        let earlier_image = cluster.copy_disk(3);
        let info = list_founders(3).remove(&NodeId(3)).unwrap();
        cluster.change_cluster(ControlCommand::RemoveStore(NodeId(3)));
        cluster.change_cluster(ControlCommand::AddStore { node: NodeId(3), info });
        cluster.change_cluster(ControlCommand::DrainStore(NodeId(4)));
        commit_until_voters_are(&mut cluster, &[1, 2, 3]);
        cluster.run_ticks(10 * LONG_WAIT_TICKS);
        (1..=4).for_each(|node| cluster.kill_node(node));
        cluster.get_disk(3).image.lock().cut_log(earlier_image);
        if has_start_before_recovery {
            cluster.start_node(3);
            cluster.run_ticks(LONG_WAIT_TICKS);
            cluster.kill_node(3);
        }
        let outcomes = force_recovery(&cluster.get_disk(3).to_disks(), NodeId(3), &[1, 2, 4].map(NodeId)).unwrap();
        assert_eq!(outcomes.iter().filter(|(_, outcome)| outcome.is_recovered()).count(), 2);
        cluster.start_node(3);
        [1, 2, 4].into_iter().for_each(|node| cluster.restore_node(node, DiskImage::default()));
        cluster.assert_complete_after_recovery();
    }
}
