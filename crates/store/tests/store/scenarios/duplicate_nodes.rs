//! Two live processes with one node id.

use quirelog_faults::{Defect, set_thread_defect};
use quirelog_store::memory::DiskImage;
use quirelog_store::node::Loss;

use super::cluster::{Cluster, LONG_WAIT_TICKS, Machine, SHARD};

/// A second process with a follower's id acknowledges the last records with the leader. Then only the first process and
/// the lagging voter reach each other. Returns the stopped leader and the duplicated node.
fn commit_with_a_second_process(cluster: &mut Cluster) -> [u64; 2] {
    let [leader, duplicated, lagging] = cluster.get_roles();
    let first_machine = cluster.swap_machine(duplicated, Machine::default());
    cluster.start_node(duplicated);
    cluster.wait_until_settled();
    cluster.kill_node(lagging);
    cluster.commit_records(5);
    cluster.kill_node(leader);
    cluster.swap_machine(duplicated, first_machine);
    cluster.start_node(lagging);
    [leader, duplicated]
}

#[test]
fn replaced_process_does_not_vote_until_it_has_caught_up() {
    let mut cluster = Cluster::create(3);
    let [leader, duplicated] = commit_with_a_second_process(&mut cluster);
    cluster.assert_no_leader();
    assert_eq!(cluster.get_replica(duplicated, SHARD).unwrap().loss, Some(Loss::Superseded));
    cluster.start_node(leader);
    cluster.assert_replica_complete(duplicated);
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "OutOfOrder")]
fn two_voting_processes_with_one_node_id_are_detected() {
    let mut cluster = Cluster::create_on_leader_path(3, None);
    set_thread_defect(Some(Defect::NoIncarnationCheck));
    commit_with_a_second_process(&mut cluster);
    cluster.assert_nothing_lost();
}

#[test]
fn second_process_does_not_displace_a_live_one() {
    let mut cluster = Cluster::create(3);
    let [leader, ..] = cluster.get_roles();
    let term = cluster.get_replica(leader, SHARD).unwrap().term;
    let mut other_machine = cluster.swap_machine(leader, Machine::default());
    *cluster.get_disk(leader).image.lock() = other_machine.disk.image.lock().clone();
    cluster.start_node(leader);
    // The two processes take turns, each for one heartbeat interval.
    for _ in 0..LONG_WAIT_TICKS / 10 {
        cluster.run_ticks(5);
        assert!(!cluster.get_replica(leader, SHARD).unwrap().is_caught_up);
        other_machine = cluster.swap_machine(leader, other_machine);
        cluster.run_ticks(5);
        other_machine = cluster.swap_machine(leader, other_machine);
    }
    cluster.swap_machine(leader, other_machine);
    cluster.assert_nothing_lost();
    assert_eq!(cluster.get_replica(leader, SHARD).unwrap().term, term);
}

#[test]
fn emptied_node_learns_of_its_last_incarnation_through_a_third_node() {
    let mut cluster = Cluster::create(3);
    let [rebooted, informed, emptied] = cluster.get_roles();
    cluster.cut_power(rebooted);
    for _ in 0..3 {
        cluster.cut_power(emptied);
        cluster.start_node(emptied);
        cluster.run_ticks(LONG_WAIT_TICKS);
    }
    cluster.partitioned_pairs = [[informed, emptied]].into();
    cluster.restore_node(emptied, DiskImage::default());
    cluster.start_node(rebooted);
    cluster.assert_nothing_lost();
}
