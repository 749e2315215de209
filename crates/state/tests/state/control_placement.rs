use std::collections::BTreeSet;

use quirelog_protocol::control::*;
use quirelog_state::{ControlMachine, ControlSupervisor, SupervisorConfig};

use crate::fixture::{SETTINGS, assert_invalid};

pub const SHARD_COUNT: usize = 24;

pub fn create_store(node: u64, zone_count: u64) -> (NodeId, StoreInfo) {
    let (name, zone) = (format!("store-{node}"), format!("zone-{}", node % zone_count));
    (NodeId(node), StoreInfo { name, address: String::new(), zone, is_draining: false })
}

pub fn create_machine(node_count: u64, zone_count: u64) -> ControlMachine {
    let stores = (1..=node_count).map(|node| create_store(node, zone_count)).collect();
    ControlMachine::create(ClusterSettings { shard_count: SHARD_COUNT as u16, ..SETTINGS }, stores)
}

pub fn count_replicas(machine: &ControlMachine, node: u64) -> usize {
    machine.get_map().shard_replicas.iter().filter(|replicas| replicas.contains(&NodeId(node))).count()
}

fn count_leaders(machine: &ControlMachine, node: u64) -> usize {
    machine.get_map().shard_replicas.iter().filter(|replicas| replicas[0] == NodeId(node)).count()
}

#[test]
fn replicas_and_leaders_are_balanced_as_a_cluster_grows_from_one_node() {
    let mut grown_machine = create_machine(1, 1);
    for node_count in 1..=12 {
        let (node, info) = create_store(node_count, 1);
        grown_machine.apply(ControlCommand::AddStore { node, info }).unwrap();
        let replica_count = node_count.min(3) as usize;
        for machine in [&grown_machine, &create_machine(node_count, 1)] {
            let map = machine.get_map();
            let control_nodes = BTreeSet::from_iter(&map.control_replicas);
            assert_eq!(control_nodes.len(), if node_count < 5 { replica_count } else { 5 });
            for replicas in &map.shard_replicas {
                assert_eq!(
                    (replicas.len(), replicas.iter().collect::<BTreeSet<_>>().len()),
                    (replica_count, replica_count)
                );
            }
            let leader_share = SHARD_COUNT / node_count as usize;
            for node in 1..=node_count {
                assert!(count_replicas(machine, node).abs_diff(SHARD_COUNT * replica_count / node_count as usize) <= 1);
                assert!(count_leaders(machine, node).abs_diff(leader_share) <= 1, "node {node} of {node_count}");
            }
        }
    }
}

#[test]
fn replicas_are_in_distinct_zones_even_if_that_is_uneven() {
    let machine = create_machine(7, 3);
    let map = machine.get_map();
    for replicas in map.shard_replicas.iter().chain([&map.control_replicas]) {
        assert_eq!(replicas.iter().map(|node| &map.stores[node].zone).collect::<BTreeSet<_>>().len(), 3);
    }
}

#[test]
fn added_node_causes_only_moves_onto_itself() {
    let mut machine = create_machine(5, 1);
    let old_map = machine.get_map().clone();
    let (node, info) = create_store(6, 1);
    machine.apply(ControlCommand::AddStore { node, info }).unwrap();
    for (old_replicas, replicas) in old_map.shard_replicas.iter().zip(&machine.get_map().shard_replicas) {
        assert!(replicas.iter().all(|replica| *replica == node || old_replicas.contains(replica)));
    }
}

#[test]
fn drained_node_keeps_its_replicas_until_there_is_a_replacement() {
    let mut machine = create_machine(3, 1);
    machine.apply(ControlCommand::DrainStore(NodeId(1))).unwrap();
    assert_eq!((count_replicas(&machine, 1), count_leaders(&machine, 1)), (SHARD_COUNT, 0));
    let (node, info) = create_store(4, 1);
    machine.apply(ControlCommand::AddStore { node, info }).unwrap();
    assert_eq!((count_replicas(&machine, 1), count_replicas(&machine, 4)), (0, SHARD_COUNT));
    assert!(!machine.get_map().control_replicas.contains(&NodeId(1)));
}

#[test]
fn removal_that_would_lose_a_quorum_is_refused() {
    let mut machine = create_machine(3, 1);
    machine.apply(ControlCommand::RemoveStore(NodeId(1))).unwrap();
    assert_eq!(count_replicas(&machine, 1), 0);
    assert_invalid(machine.apply(ControlCommand::RemoveStore(NodeId(2))), "without a quorum");
}

#[test]
fn silent_node_loses_its_replicas_until_it_is_heard_again() {
    let mut machine = create_machine(4, 1);
    // Each phase has a new leader, which must not take its own lack of news for the node's return.
    for (duration_ms, live_count, expected_count) in [(4_900, 3, 18), (5_100, 3, 0), (1_000, 3, 0), (100, 4, 18)] {
        let mut supervisor = ControlSupervisor::new(SupervisorConfig { store_timeout_ms: 5_000, ..Default::default() });
        for now_ms in (0..duration_ms).step_by(100) {
            (1..=live_count).for_each(|node| supervisor.record_store_contact(now_ms, NodeId(node)));
            for command in supervisor.tick(now_ms, &machine) {
                machine.apply(command).unwrap();
            }
        }
        assert_eq!(count_replicas(&machine, 4), expected_count);
    }
}

fn list_zone_counts(map: &ClusterMap, replicas: &[NodeId]) -> Vec<usize> {
    let zones: BTreeSet<_> = map.stores.values().map(|info| &info.zone).collect();
    let count_replicas = |zone: &String| replicas.iter().filter(|node| map.stores[node].zone == *zone).count();
    let mut counts: Vec<_> = zones.into_iter().map(count_replicas).collect();
    counts.sort();
    counts
}

#[test]
fn change_of_the_replica_count_spreads_replicas_over_zones_and_nodes() {
    let mut machine = create_machine(12, 3);
    for (replica_count, expected_zone_counts) in [(ReplicaCount::Five, [1, 2, 2]), (ReplicaCount::Three, [1, 1, 1])] {
        machine.apply(ControlCommand::SetReplicaCount(replica_count)).unwrap();
        let map = machine.get_map();
        assert!(map.shard_replicas.iter().all(|replicas| list_zone_counts(map, replicas) == expected_zone_counts));
        assert_eq!(list_zone_counts(map, &map.control_replicas), [1, 2, 2]);
        for node in 1..=12 {
            assert!(count_replicas(&machine, node).abs_diff(SHARD_COUNT * replica_count.get() / 12) <= 1);
        }
    }
}

#[test]
fn five_replicas_need_five_nodes_and_no_zone_with_most_of_them() {
    let raise_count = |machine: &mut ControlMachine| machine.apply(ControlCommand::SetReplicaCount(ReplicaCount::Five));
    let mut machine = create_machine(4, 3);
    assert_invalid(raise_count(&mut machine), "need 5 store nodes, and there are 4");
    let (node, info) = create_store(7, 3);
    machine.apply(ControlCommand::AddStore { node, info }).unwrap();
    assert_invalid(raise_count(&mut machine), "one zone would hold most");
    assert_eq!((machine.get_map().replica_count, machine.get_map().control_replicas.len()), (ReplicaCount::Three, 3));
    let (node, info) = create_store(5, 3);
    machine.apply(ControlCommand::AddStore { node, info }).unwrap();
    assert_eq!(machine.get_map().control_replicas.len(), 5);
    raise_count(&mut machine).unwrap();
}

#[test]
fn control_group_keeps_five_replicas_through_a_failure_but_not_through_a_drain() {
    let mut machine = create_machine(5, 1);
    machine.apply(ControlCommand::SetStoreLost { node: NodeId(1), is_lost: true }).unwrap();
    assert_eq!(machine.get_map().control_replicas.len(), 5);
    machine.apply(ControlCommand::DrainStore(NodeId(2))).unwrap();
    assert_eq!(BTreeSet::from_iter(&machine.get_map().control_replicas), [3, 4, 5].map(NodeId).iter().collect());
}

#[test]
fn control_group_moves_to_the_nodes_with_the_fewest_shards() {
    let mut machine = ControlMachine::create(SETTINGS, (1..=3).map(|node| create_store(node, 3)).collect());
    let node_count = 3 * u64::from(SETTINGS.shard_count) + 6;
    for (node, info) in (4..=node_count).map(|node| create_store(node, 3)) {
        machine.apply(ControlCommand::AddStore { node, info }).unwrap();
    }
    let control_replicas = &machine.get_map().control_replicas;
    assert_eq!(Vec::from_iter(control_replicas.iter().map(|node| count_replicas(&machine, node.0))), [0; 5]);
}
