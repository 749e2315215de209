//! Nodes that leave a group and come back. What they knew before never takes an intact voter out of it.

use quirelog_protocol::control::{ControlCommand, NodeId};
use quirelog_store::memory::DiskImage;
use quirelog_store::storage::GroupId;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cluster::{Cluster, LONG_WAIT_TICKS, Machine, SHARD, list_founders};

fn reboot_node(cluster: &mut Cluster, node: u64) {
    cluster.cut_power(node);
    cluster.start_node(node);
    cluster.wait_until_settled();
}

#[track_caller]
fn wait_until_placed(cluster: &mut Cluster) {
    cluster.wait_until(|cluster| {
        let Some(leader) = cluster.find_leader(GroupId::CONTROL) else { return false };
        let map = cluster.get_map(leader);
        [(SHARD, &map.shard_replicas[0]), (GroupId::CONTROL, &map.control_replicas)].into_iter().all(
            |(group, placement)| {
                let replica = cluster.find_leader(group).and_then(|leader| cluster.get_replica(leader, group));
                replica.is_some_and(|replica| {
                    replica.membership.list_nodes().count() == placement.len()
                        && placement.iter().all(|node| replica.membership.voters.contains(node))
                })
            },
        )
    });
}

fn add_node(cluster: &mut Cluster, node: u64) {
    let info = list_founders(node).remove(&NodeId(node)).unwrap();
    cluster.change_cluster(ControlCommand::AddStore { node: NodeId(node), info });
}

/// Moves the replicas of `node` to the other nodes.
#[track_caller]
fn fail_and_repair_node(cluster: &mut Cluster, node: u64) {
    cluster.cut_power(node);
    cluster.run_ticks(LONG_WAIT_TICKS);
    cluster.change_cluster(ControlCommand::RemoveStore(NodeId(node)));
    wait_until_placed(cluster);
    // Otherwise a restart would apply the removal again.
    cluster.commit_records(60);
}

/// Asserts for `LONG_WAIT_TICKS` that none of `nodes` counts as lost.
#[track_caller]
fn assert_no_loss(cluster: &mut Cluster, nodes: &[u64]) {
    for _ in 0..LONG_WAIT_TICKS {
        cluster.run_ticks(1);
        for &node in nodes {
            assert_eq!(cluster.get_replica(node, SHARD).and_then(|replica| replica.loss), None, "node {node}");
        }
    }
}

/// Each node is repaired before the next fails, and up to three are down.
#[test]
fn nodes_that_fail_in_turn_and_return_on_any_disk_mark_no_intact_voter_as_lost() {
    for seed in 0..20 {
        let (mut cluster, mut random) = (Cluster::create(6), ChaCha8Rng::seed_from_u64(seed));
        let mut stopped_nodes: Vec<u64> = Vec::new();
        for round in 0..24 {
            let node = *cluster.get_roles().choose(&mut random).unwrap();
            if round % 2 == 0 {
                reboot_node(&mut cluster, node);
                continue;
            }
            let voters = cluster.get_roles();
            if stopped_nodes.len() == 3 {
                let returning = stopped_nodes.swap_remove(random.random_range(0..3));
                let image = if random.random_bool(0.6) { DiskImage::default() } else { cluster.copy_disk(returning) };
                cluster.restore_node(returning, image);
                add_node(&mut cluster, returning);
                assert_no_loss(&mut cluster, &voters);
                wait_until_placed(&mut cluster);
            }
            fail_and_repair_node(&mut cluster, node);
            stopped_nodes.push(node);
            cluster.wait_until_settled();
        }
        cluster.assert_nothing_lost();
    }
}

/// The voter is down throughout, so it keeps the incarnations that the two nodes had before they left.
#[test]
fn lagging_voter_accepts_nodes_that_left_and_rejoined_on_empty_disks() {
    let mut cluster = Cluster::create_with_restriction_delay(3, Some(u64::MAX));
    let [first, second, lagging] = cluster.get_roles();
    for node in [first, second].repeat(3) {
        reboot_node(&mut cluster, node);
    }
    cluster.kill_node(lagging);
    for (leaving, joining) in [(first, 4), (second, 5), (4, 6), (5, 7), (6, first), (7, second)] {
        cluster.change_cluster(ControlCommand::DrainStore(NodeId(leaving)));
        cluster.restore_node(joining, DiskImage::default());
        add_node(&mut cluster, joining);
        wait_until_placed(&mut cluster);
        cluster.change_cluster(ControlCommand::RemoveStore(NodeId(leaving)));
        cluster.cut_power(leaving);
    }
    cluster.start_node(lagging);
    assert_no_loss(&mut cluster, &[first, second]);
    cluster.wait_until_settled();
    cluster.assert_nothing_lost();
}

/// Returns a cluster, and a stopped node that has left its groups. That node's disk names higher verified incarnations of
/// the two returned voters than they have. Release 0.4.0 left such disks, because its groups forgot former members.
fn create_former_member_with_higher_incarnations() -> (Cluster, u64, [u64; 2]) {
    let mut cluster = Cluster::create_on_leader_path(3, None);
    let [former, first, second] = cluster.get_roles();
    let machines = [former, first, second].map(|node| {
        let disk = cluster.get_disk(node);
        (node, disk.image.lock().clone(), *disk.witness.lock())
    });
    for node in [first, second].repeat(3) {
        reboot_node(&mut cluster, node);
    }
    let former_image = cluster.copy_disk(former);
    (1..=3).for_each(|node| cluster.kill_node(node));
    for (node, image, witness) in machines {
        *cluster.get_disk(node).witness.lock() = witness;
        cluster.restore_node(node, image);
    }
    cluster.start_node(4);
    cluster.wait_until(|cluster| cluster.get_map(first).stores.contains_key(&NodeId(4)));
    fail_and_repair_node(&mut cluster, former);
    *cluster.get_disk(former).image.lock() = former_image;
    (cluster, former, [first, second])
}

#[test]
fn former_member_neither_marks_a_voter_as_lost_nor_takes_it_out_of_raft() {
    let (mut cluster, former, voters) = create_former_member_with_higher_incarnations();
    // Neither voter could be verified again without it.
    cluster.kill_node(4);
    cluster.start_node(former);
    assert_no_loss(&mut cluster, &voters);
    assert!(cluster.get_replica(former, SHARD).is_none());
    cluster.assert_nothing_lost();
    cluster.start_node(4);
    add_node(&mut cluster, former);
    fail_and_repair_node(&mut cluster, 4);
    assert_no_loss(&mut cluster, &voters);
    cluster.assert_nothing_lost();
}

#[test]
fn former_member_that_returns_as_a_learner_marks_no_voter_as_lost() {
    let (mut cluster, former, voters) = create_former_member_with_higher_incarnations();
    add_node(&mut cluster, former);
    cluster.change_cluster(ControlCommand::DrainStore(NodeId(4)));
    cluster.wait_until(|cluster| cluster.get_replica(4, SHARD).unwrap().membership.learners == [NodeId(former)]);
    cluster.start_node(former);
    assert_no_loss(&mut cluster, &voters);
    wait_until_placed(&mut cluster);
    assert_no_loss(&mut cluster, &voters);
    cluster.assert_nothing_lost();
}

/// Only the node outside the shard hears the second process.
#[test]
fn node_that_heard_a_stopped_duplicate_replaces_a_dead_voter() {
    let mut cluster = Cluster::create(4);
    let voters @ [dying, duplicated, _] = cluster.get_roles();
    let outsider = (1..=4).find(|node| !voters.contains(node)).unwrap();
    cluster.partitioned_pairs = [[duplicated, voters[0]], [duplicated, voters[2]]].into();
    let original = cluster.swap_machine(duplicated, Machine::default());
    *cluster.get_disk(duplicated).image.lock() = original.disk.image.lock().clone();
    cluster.start_node(duplicated);
    cluster.run_ticks(10);
    cluster.swap_machine(duplicated, original);
    cluster.partitioned_pairs.clear();
    cluster.run_ticks(LONG_WAIT_TICKS);

    fail_and_repair_node(&mut cluster, dying);
    assert!(cluster.get_roles().contains(&outsider));
    cluster.assert_nothing_lost();
}
