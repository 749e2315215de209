//! Two voters with evidence that they lost data, beside one that lags.

use quirelog_faults::{Defect, set_thread_defect};
use quirelog_protocol::control::NodeId;
use quirelog_store::memory::DiskImage;
use quirelog_store::node::{Loss, force_recovery, format_disks};

use super::cluster::{Cluster, LONG_WAIT_TICKS, SETTINGS, SHARD, list_founders};

#[derive(Clone, Copy, Debug)]
enum DiskFault {
    Wipe,
    Reformat,
    RollbackBesideWitness,
    RollbackPastReboot,
    CutLog,
    RemovedLog,
}

const DISK_FAULTS: [DiskFault; 6] = [
    DiskFault::Wipe,
    DiskFault::Reformat,
    DiskFault::RollbackBesideWitness,
    DiskFault::RollbackPastReboot,
    DiskFault::CutLog,
    DiskFault::RemovedLog,
];

/// Returns a copy of the disk of `node` from which `fault` leaves evidence.
fn take_backup(cluster: &mut Cluster, node: u64, fault: DiskFault) -> DiskImage {
    let backup = cluster.copy_disk(node);
    if let DiskFault::RollbackPastReboot = fault {
        cluster.cut_power(node);
        cluster.start_node(node);
        cluster.wait_until_settled();
    }
    backup
}

/// Leaves `node` stopped.
fn apply_fault(cluster: &mut Cluster, node: u64, fault: DiskFault, backup: DiskImage) {
    match fault {
        DiskFault::RollbackBesideWitness => cluster.kill_node(node),
        _ => cluster.cut_power(node),
    }
    let disk = cluster.get_disk(node);
    match fault {
        DiskFault::Wipe | DiskFault::Reformat => *disk.image.lock() = DiskImage::default(),
        DiskFault::RollbackBesideWitness | DiskFault::RollbackPastReboot => *disk.image.lock() = backup,
        DiskFault::CutLog => disk.image.lock().cut_log(backup),
        DiskFault::RemovedLog => disk.image.lock().remove_log(),
    }
    if let DiskFault::Reformat = fault {
        format_disks(&disk.to_disks(), NodeId(node), SETTINGS, list_founders(3)).unwrap();
    }
}

/// Applies `faults` to the two holders of the last records, and starts all nodes. Returns the first of the two, with a
/// copy of its disk from before the fault.
fn lose_both_copies(cluster: &mut Cluster, faults: [DiskFault; 2]) -> (u64, DiskImage) {
    let [leader, follower, lagging] = cluster.get_roles();
    let backups = [take_backup(cluster, leader, faults[0]), take_backup(cluster, follower, faults[1])];
    cluster.kill_node(lagging);
    cluster.commit_records(5);
    let current_image = cluster.copy_disk(leader);
    for ((node, fault), backup) in [leader, follower].into_iter().zip(faults).zip(backups) {
        apply_fault(cluster, node, fault, backup);
    }
    (1..=3).for_each(|node| cluster.start_node(node));
    (leader, current_image)
}

#[track_caller]
fn assert_refusal(cluster: &mut Cluster) {
    cluster.assert_no_leader();
    let replicas = cluster.list_running_nodes().into_iter().filter_map(|node| cluster.get_replica(node, SHARD));
    let refusals: Vec<_> = replicas.map(|replica| (replica.has_lost_majority, replica.no_leader_cause)).collect();
    assert!(!refusals.is_empty());
    for (has_lost_majority, cause) in refusals {
        assert!(has_lost_majority && cause.as_ref().unwrap().contains("counts as lost because"), "{cause:?}");
    }
}

#[test]
fn two_lost_disks_of_any_kind_elect_no_leader_also_after_a_power_loss() {
    for faults in DISK_FAULTS.into_iter().flat_map(|first| DISK_FAULTS.map(|second| [first, second])) {
        println!("{faults:?}");
        let mut cluster = Cluster::create(3);
        lose_both_copies(&mut cluster, faults);
        assert_refusal(&mut cluster);
        (1..=3).for_each(|node| cluster.cut_power(node));
        (1..=3).for_each(|node| cluster.start_node(node));
        assert_refusal(&mut cluster);
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "OutOfOrder")]
fn ignoring_the_evidence_of_a_loss_is_detected() {
    let mut cluster = Cluster::create(3);
    set_thread_defect(Some(Defect::IgnoreEvidenceOfLoss));
    lose_both_copies(&mut cluster, [DiskFault::RollbackBesideWitness, DiskFault::Wipe]);
    cluster.assert_nothing_lost();
}

#[test]
fn current_disk_ends_the_refusal_and_loses_nothing() {
    for fault in DISK_FAULTS.into_iter().filter(|fault| !matches!(fault, DiskFault::Reformat)) {
        let mut cluster = Cluster::create(3);
        let (node, current_image) = lose_both_copies(&mut cluster, [fault, DiskFault::Wipe]);
        assert_refusal(&mut cluster);
        cluster.restore_node(node, current_image);
        (1..=3).for_each(|node| cluster.assert_replica_complete(node));
    }
}

#[test]
fn forced_recovery_ends_the_refusal_on_a_lost_disk_whose_witness_stays() {
    let mut cluster = Cluster::create(3);
    let (node, _) = lose_both_copies(&mut cluster, [DiskFault::RollbackBesideWitness, DiskFault::Wipe]);
    assert_refusal(&mut cluster);
    (1..=3).for_each(|node| cluster.kill_node(node));
    let lost_nodes: Vec<_> = (1..=3).filter(|&other| other != node).map(NodeId).collect();
    force_recovery(&cluster.get_disk(node).to_disks(), NodeId(node), &lost_nodes).unwrap();
    cluster.start_node(node);
    lost_nodes.iter().for_each(|lost_node| cluster.restore_node(lost_node.0, DiskImage::default()));
    cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(node));
    assert_eq!(cluster.get_replica(node, SHARD).unwrap().loss, None);
}

#[test]
fn replica_that_has_caught_up_no_longer_counts_as_lost() {
    for fault in DISK_FAULTS {
        let mut cluster = Cluster::create(3);
        for node in 1..=3 {
            let backup = take_backup(&mut cluster, node, fault);
            cluster.commit_records(5);
            apply_fault(&mut cluster, node, fault, backup);
            cluster.start_node(node);
            cluster.wait_until_settled();
            (1..=3).for_each(|node| cluster.cut_power(node));
            (1..=3).for_each(|node| cluster.start_node(node));
            cluster.assert_nothing_lost();
            cluster.wait_until_settled();
        }
    }
}

#[test]
fn emptied_replica_with_a_snapshot_counts_as_lost_until_it_has_the_later_entries() {
    let mut cluster = Cluster::create(3);
    let [leader, wiped, lagging] = cluster.get_roles();
    cluster.kill_node(lagging);
    cluster.commit_records(5);
    cluster.restore_node(wiped, DiskImage::default());
    cluster.partitioned_pairs = [[leader, lagging]].into();
    cluster.start_node(lagging);
    while cluster.get_replica(wiped, SHARD).is_none() {
        if !cluster.run_round() {
            cluster.advance_clock();
        }
    }
    cluster.kill_node(leader);
    cluster.run_ticks(LONG_WAIT_TICKS);
    assert_eq!(cluster.get_replica(wiped, SHARD).unwrap().loss, Some(Loss::Empty));
    cluster.partitioned_pairs.clear();
    cluster.restore_node(leader, DiskImage::default());
    assert_refusal(&mut cluster);
}

#[test]
fn entry_that_only_an_unloadable_replica_holds_blocks_an_election_beside_a_rolled_back_disk() {
    let mut cluster = Cluster::create(3);
    let [leader, restored, lagging] = cluster.get_roles();
    cluster.commit_records(30);
    let backup = cluster.copy_disk(restored);
    cluster.kill_node(lagging);
    // The leader's stored commit index does not cover this record.
    cluster.commit_records(1);
    let mut image = cluster.copy_disk(leader);
    image.maps.remove(&SHARD);
    cluster.restore_node(leader, image);
    cluster.restore_node(restored, backup);
    cluster.start_node(lagging);
    cluster.assert_no_leader();
}

#[test]
fn single_store_refuses_a_disk_that_provably_lost_writes_also_after_a_power_loss() {
    for fault in [DiskFault::RollbackBesideWitness, DiskFault::CutLog, DiskFault::RemovedLog] {
        let mut cluster = Cluster::create(1);
        let backup = cluster.copy_disk(1);
        cluster.commit_records(1);
        let current_image = cluster.copy_disk(1);
        apply_fault(&mut cluster, 1, fault, backup);
        cluster.start_node(1);
        assert_refusal(&mut cluster);
        let lost_image = cluster.copy_disk(1);
        cluster.restore_node(1, current_image);
        cluster.assert_nothing_lost();
        cluster.cut_power(1);
        cluster.restore_node(1, lost_image);
        assert_refusal(&mut cluster);
    }
}
