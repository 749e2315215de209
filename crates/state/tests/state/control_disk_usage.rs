//! Placement by the capacity of the store nodes' disks.

use std::collections::BTreeSet;

use proptest::prelude::*;
use quirelog_format::ShardId;
use quirelog_protocol::control::{AUTOMATIC_HOT_BUDGET, ControlCommand, NodeId};
use quirelog_protocol::disk_usage::{DiskReport, DiskUsage};
use quirelog_state::{ControlMachine, ControlSupervisor, MemoryStorage, SupervisorConfig};

use crate::control_placement::{SHARD_COUNT, count_replicas, create_machine, create_store};
use crate::fixture::assert_invalid;

const GIB: u64 = 1 << 30;

/// Node `n` has the capacity at index `n - 1`.
fn record_usage(machine: &mut ControlMachine, capacities_gib: &[u64], hot_gib: impl IntoIterator<Item = u64>) {
    let capacity_bytes = (1..).map(NodeId).zip(capacities_gib.iter().map(|gib| gib * GIB)).collect();
    let hot_bytes = (0..SHARD_COUNT as u16).map(ShardId).zip(hot_gib.into_iter().map(|gib| gib * GIB)).collect();
    machine.apply(ControlCommand::RecordDiskUsage(DiskUsage { capacity_bytes, hot_bytes })).unwrap();
}

fn set_lost(machine: &mut ControlMachine, nodes: &[u64], is_lost: bool) {
    for &node in nodes {
        machine.apply(ControlCommand::SetStoreLost { node: NodeId(node), is_lost }).unwrap();
    }
}

fn list_counts(machine: &ControlMachine) -> Vec<usize> {
    machine.get_map().stores.keys().map(|node| count_replicas(machine, node.0)).collect()
}

#[test]
fn lost_zone_is_repaired_only_as_far_as_the_other_disks_have_room() {
    let mut machine = create_machine(6, 3);
    // A replica needs 20.2 GiB, so each node has room for its 12 and one more.
    record_usage(&mut machine, &[300; 6], [10; SHARD_COUNT]);
    assert_eq!(list_counts(&machine), [12; 6]);
    set_lost(&mut machine, &[3, 6], true);
    let counts = list_counts(&machine);
    assert_eq!(([0, 1, 3, 4].map(|index| counts[index]), counts[2] + counts[5]), ([13; 4], 20));

    record_usage(&mut machine, &[600; 6], []);
    assert_eq!(list_counts(&machine), [18, 18, 0, 18, 18, 0]);
    set_lost(&mut machine, &[3, 6], false);
    assert_eq!(list_counts(&machine), [12; 6]);
}

#[test]
fn small_disk_gives_up_replicas_within_its_zone_and_does_not_get_them_back() {
    let mut machine = create_machine(6, 3);
    record_usage(&mut machine, &[105, 600, 600, 600, 600, 600], [10; SHARD_COUNT]);
    assert_eq!(list_counts(&machine), [5, 12, 12, 19, 12, 12]);
    let version = machine.get_map().version;
    for capacity_gib in [125, 105, 130] {
        record_usage(&mut machine, &[capacity_gib], []);
    }
    assert_eq!(machine.get_map().version, version);
}

fn add_store(machine: &mut ControlMachine, node: u64) {
    let (node, info) = create_store(node, 3);
    machine.apply(ControlCommand::AddStore { node, info }).unwrap();
}

#[test]
fn added_node_gets_replicas_only_once_it_has_reported_its_capacity() {
    let mut machine = create_machine(3, 3);
    record_usage(&mut machine, &[600; 3], [10; SHARD_COUNT]);
    set_lost(&mut machine, &[3], true);
    add_store(&mut machine, 4);
    assert_eq!(list_counts(&machine), [24, 24, 24, 0]);
    record_usage(&mut machine, &[600, 600, 600, 105], []);
    assert_eq!(list_counts(&machine), [24, 24, 20, 4]);
}

#[test]
fn removal_is_refused_while_other_nodes_lack_room_for_the_replicas() {
    let mut machine = create_machine(3, 3);
    record_usage(&mut machine, &[600, 600, 600, 105], [10; SHARD_COUNT]);
    set_lost(&mut machine, &[3], true);
    add_store(&mut machine, 4);
    let old_machine = machine.clone();
    assert_invalid(machine.apply(ControlCommand::RemoveStore(NodeId(3))), "no other disk has room for 20 replicas");
    assert_eq!(machine, old_machine);
    record_usage(&mut machine, &[600; 4], []);
    machine.apply(ControlCommand::RemoveStore(NodeId(3))).unwrap();
    assert_eq!(list_counts(&machine), [24; 3]);
}

#[test]
fn draining_node_keeps_its_replica_while_the_only_disk_with_room_adds_a_missing_one() {
    let mut machine = create_machine(2, 3);
    record_usage(&mut machine, &[600, 600, 0, 0], [10; SHARD_COUNT]);
    [3, 4].into_iter().for_each(|node| add_store(&mut machine, node));
    machine.apply(ControlCommand::DrainStore(NodeId(2))).unwrap();
    record_usage(&mut machine, &[600, 600, 600, 0], []);
    assert_eq!(list_counts(&machine), [24, 24, 24, 0]);
}

#[test]
fn draining_node_keeps_a_replica_for_which_only_a_zone_with_another_one_has_room() {
    let mut machine = create_machine(6, 3);
    // Node 4 shares the zone of node 1, and has room for one more replica.
    record_usage(&mut machine, &[600, 900, 900, 300, 900, 900], [10; SHARD_COUNT]);
    machine.apply(ControlCommand::DrainStore(NodeId(1))).unwrap();
    assert_eq!(list_counts(&machine), [11, 12, 12, 13, 12, 12]);

    let mut failed_machine = machine.clone();
    set_lost(&mut failed_machine, &[1], true);
    assert_eq!(count_replicas(&failed_machine, 1), 0);
    let mut zoneless_machine = machine.clone();
    zoneless_machine.apply(ControlCommand::DrainStore(NodeId(4))).unwrap();
    assert_eq!(list_counts(&zoneless_machine), [0, 18, 18, 0, 18, 18]);
    record_usage(&mut machine, &[600, 900, 900, 600], []);
    assert_eq!(list_counts(&machine), [0, 12, 12, 24, 12, 12]);
}

#[test]
fn leader_proposes_only_reports_that_differ_from_the_stored_ones() {
    let (mut machine, mut supervisor) = (create_machine(3, 3), ControlSupervisor::new(SupervisorConfig::default()));
    let proposal_counts =
        [(0, 640), (500, 320), (1_000, 630), (2_000, 600), (3_000, 600)].map(|(now_ms, capacity_gib)| {
            let report = DiskReport { capacity_bytes: capacity_gib * GIB, ..DiskReport::default() };
            supervisor.disk_monitor.record_report(NodeId(1), &report);
            supervisor.tick(now_ms, &machine).into_iter().map(|command| machine.apply(command).unwrap()).count()
        });
    assert_eq!(proposal_counts, [1, 0, 0, 1, 0]);
}

proptest! {
    #[test]
    fn no_change_overfills_a_disk_or_drops_a_replica(
        capacities_gib in prop::collection::vec(0..900_u64, 4..10),
        hot_gib in prop::collection::vec(0..20_u64, SHARD_COUNT),
        lost_nodes in prop::collection::vec(1..4_u64, 0..3),
    ) {
        let mut machine = create_machine(capacities_gib.len() as u64, 3);
        let mut old_map = machine.get_map().clone();
        for lost_node in [None].into_iter().chain(lost_nodes.into_iter().map(Some)) {
            match lost_node {
                None => record_usage(&mut machine, &capacities_gib, hot_gib.clone()),
                Some(node) => set_lost(&mut machine, &[node], true),
            }
            let map = machine.get_map().clone();
            for (node, capacity_gib) in (1..).map(NodeId).zip(&capacities_gib) {
                let shards = Vec::from_iter((0..SHARD_COUNT).filter(|&shard| map.shard_replicas[shard].contains(&node)));
                let has_new_replica = shards.iter().any(|&shard| !old_map.shard_replicas[shard].contains(&node));
                prop_assert!(!has_new_replica || shards.iter().map(|&shard| 2 * hot_gib[shard]).sum::<u64>() < *capacity_gib);
            }
            prop_assert!(map.shard_replicas.iter().all(|replicas| BTreeSet::from_iter(replicas).len() == 3));
            record_usage(&mut machine, &[], []);
            prop_assert_eq!(machine.get_map(), &map);
            old_map = map;
        }
    }
}

fn get_budget_gib(machine: &ControlMachine) -> u64 {
    machine.get_map().settings.hot_budget_bytes / GIB
}

#[test]
fn automatic_budget_grows_with_new_nodes_and_falls_only_when_a_disk_could_fill() {
    let mut machine = create_machine(3, 3);
    record_usage(&mut machine, &[300; 3], []);
    assert_eq!(get_budget_gib(&machine), 1);
    machine.apply(ControlCommand::SetHotBudget { hot_budget_bytes: AUTOMATIC_HOT_BUDGET }).unwrap();
    // Each byte takes two on disk, and a third of the disk is for a repair.
    assert_eq!(get_budget_gib(&machine), 97);

    for node in 4..=6 {
        let info = machine.get_map().stores[&NodeId(node - 3)].clone();
        machine.apply(ControlCommand::AddStore { node: NodeId(node), info }).unwrap();
    }
    record_usage(&mut machine, &[300; 6], []);
    assert_eq!(get_budget_gib(&machine), 196);
    record_usage(&mut machine, &[220; 6], []);
    assert_eq!(get_budget_gib(&machine), 196);
    // The other node of the zone takes all of the replicas.
    record_usage(&mut machine, &[300; 6], []);
    set_lost(&mut machine, &[3], true);
    assert_eq!((list_counts(&machine)[5], get_budget_gib(&machine)), (24, 137));
    set_lost(&mut machine, &[3], false);
    assert_eq!(get_budget_gib(&machine), 196);

    let mut storage = MemoryStorage::default();
    storage.write_changes(machine.flush());
    let mut machine = ControlMachine::load(&storage).unwrap().unwrap();
    record_usage(&mut machine, &[100; 6], []);
    assert_eq!(get_budget_gib(&machine), 90);
    machine.apply(ControlCommand::SetHotBudget { hot_budget_bytes: 500 * GIB }).unwrap();
    record_usage(&mut machine, &[300; 6], []);
    assert_eq!(get_budget_gib(&machine), 500);
}

fn create_machine_with_automatic_budget() -> ControlMachine {
    let mut machine = create_machine(3, 3);
    machine.apply(ControlCommand::SetHotBudget { hot_budget_bytes: AUTOMATIC_HOT_BUDGET }).unwrap();
    machine
}

#[test]
fn automatic_budget_does_not_depend_on_the_order_of_the_first_reports() {
    let mut machine = create_machine_with_automatic_budget();
    record_usage(&mut machine, &[3000, 3000], []);
    record_usage(&mut machine, &[3000, 3000, 300], []);
    assert_eq!(get_budget_gib(&machine), 97);
}

#[test]
fn automatic_budget_does_not_outgrow_the_disk_of_a_lost_node_that_keeps_its_replicas() {
    let mut machine = create_machine_with_automatic_budget();
    record_usage(&mut machine, &[3000, 3000, 300], []);
    for is_lost in [true, false] {
        set_lost(&mut machine, &[3], is_lost);
        assert_eq!((list_counts(&machine), get_budget_gib(&machine)), (vec![24; 3], 97));
    }
}

#[test]
fn automatic_budget_falls_for_most_disks_of_a_shard_and_not_for_one() {
    let mut machine = create_machine_with_automatic_budget();
    record_usage(&mut machine, &[300; 3], [1; SHARD_COUNT]);
    for capacity_gib in [200, 100, 50, 0] {
        record_usage(&mut machine, &[capacity_gib], []);
        assert_eq!(get_budget_gib(&machine), 97, "with one disk of {capacity_gib} GiB");
    }
    set_lost(&mut machine, &[1], true);
    assert_eq!(get_budget_gib(&machine), 97);
    record_usage(&mut machine, &[0, 100], []);
    assert_eq!(get_budget_gib(&machine), 44);
}

#[test]
fn small_disk_that_gets_replicas_at_its_first_report_lowers_the_automatic_budget() {
    let mut machine = create_machine_with_automatic_budget();
    record_usage(&mut machine, &[300; 3], []);
    set_lost(&mut machine, &[3], true);
    add_store(&mut machine, 4);
    record_usage(&mut machine, &[300, 300, 300, 100], []);
    assert_eq!((list_counts(&machine), get_budget_gib(&machine)), (vec![24, 24, 0, 24], 44));
}

#[test]
fn repeated_request_for_the_automatic_budget_fits_a_disk_that_has_become_smaller() {
    let mut machine = create_machine_with_automatic_budget();
    record_usage(&mut machine, &[300; 3], []);
    record_usage(&mut machine, &[100], []);
    machine.apply(ControlCommand::SetHotBudget { hot_budget_bytes: AUTOMATIC_HOT_BUDGET }).unwrap();
    assert_eq!(get_budget_gib(&machine), 44);
}

#[test]
fn change_from_a_fixed_budget_to_the_automatic_one_fits_every_disk() {
    let mut machine = create_machine(3, 3);
    machine.apply(ControlCommand::SetHotBudget { hot_budget_bytes: 500 * GIB }).unwrap();
    record_usage(&mut machine, &[3000, 3000, 100], []);
    machine.apply(ControlCommand::SetHotBudget { hot_budget_bytes: AUTOMATIC_HOT_BUDGET }).unwrap();
    assert_eq!(get_budget_gib(&machine), 44);
}

proptest! {
    #[test]
    fn other_files_on_one_disk_never_lower_the_automatic_budget(
        node_count in 3..10_u64,
        node_index in 0..3_usize,
        hot_gib in prop::collection::vec(0..3_u64, SHARD_COUNT),
        capacities_gib in prop::collection::btree_set(0..300_u64, 1..6),
    ) {
        let mut machine = create_machine(node_count, 3);
        machine.apply(ControlCommand::SetHotBudget { hot_budget_bytes: AUTOMATIC_HOT_BUDGET }).unwrap();
        let mut reported_gib = vec![300; node_count as usize];
        record_usage(&mut machine, &reported_gib, hot_gib);
        for capacity_gib in capacities_gib.into_iter().rev() {
            let (old_budget_gib, old_map) = (get_budget_gib(&machine), machine.get_map().clone());
            reported_gib[node_index] = capacity_gib;
            record_usage(&mut machine, &reported_gib, []);
            if machine.get_map().shard_replicas == old_map.shard_replicas {
                prop_assert_eq!(get_budget_gib(&machine), old_budget_gib);
            }
            // The nodes that take over its replicas hold at most one copy of each shard.
            prop_assert!(get_budget_gib(&machine) >= 97);
        }
    }
}
