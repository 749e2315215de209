use crate::direct_commits::{Defect, FaultCounts, Protocol};
use crate::{assert_properties, assert_violation};

const NO_FAULTS: FaultCounts = FaultCounts {
    restarts: 0,
    reboots: 0,
    power_losses: 0,
    old_disks: 0,
    empty_disks: 0,
    leader_changes: 0,
    ensemble_changes: 0,
};
const OLD_DISK: FaultCounts = FaultCounts { old_disks: 1, ..NO_FAULTS };

fn assert_safe(record_count: u8, has_readers: bool, faults: FaultCounts) {
    assert_properties(Protocol {
        replica_counts: [3, 3],
        absent_count: 0,
        record_count,
        faults,
        has_readers,
        defect: None,
    });
}

fn assert_safe_with_counts(replica_counts: [usize; 2], faults: FaultCounts) {
    assert_properties(Protocol {
        replica_counts,
        absent_count: 0,
        record_count: 1,
        faults,
        has_readers: false,
        defect: None,
    });
}

#[test]
fn takeover_keeps_acknowledged_records_through_restarts_and_elections() {
    assert_safe(2, false, FaultCounts { restarts: 1, leader_changes: 1, ..NO_FAULTS });
}

#[test]
fn ensemble_change_keeps_acknowledged_records_through_a_lost_disk() {
    assert_safe(1, false, FaultCounts { ensemble_changes: 1, ..OLD_DISK });
}

#[test]
fn readers_see_acknowledged_records() {
    assert_safe(1, true, FaultCounts { restarts: 1, ..OLD_DISK });
}

#[test]
fn five_replicas_keep_acknowledged_records_through_an_old_and_an_empty_disk() {
    assert_safe_with_counts([5, 5], FaultCounts { empty_disks: 1, ..OLD_DISK });
}

#[test]
fn five_replicas_keep_acknowledged_records_through_a_power_loss_and_an_old_disk() {
    assert_safe_with_counts([5, 5], FaultCounts { power_losses: 1, ..OLD_DISK });
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn protocol_is_safe_with_combined_faults() {
    assert_safe(2, false, FaultCounts { ensemble_changes: 1, ..OLD_DISK });
    assert_safe(1, true, FaultCounts { ensemble_changes: 1, ..OLD_DISK });
}

#[test]
#[ignore = "takes over an hour and tens of gigabytes"]
fn protocol_is_safe_with_many_combined_faults() {
    assert_safe(1, false, FaultCounts { restarts: 1, reboots: 1, leader_changes: 1, ensemble_changes: 1, ..OLD_DISK });
    assert_safe(1, false, FaultCounts { reboots: 3, ensemble_changes: 1, ..OLD_DISK });
    assert_safe(1, false, FaultCounts { ensemble_changes: 2, ..OLD_DISK });
}

#[test]
fn change_of_the_replica_count_keeps_acknowledged_records_through_a_lost_disk() {
    for replica_counts in [[3, 5], [5, 3]] {
        assert_safe_with_counts(replica_counts, FaultCounts { ensemble_changes: 1, ..OLD_DISK });
        assert_safe_with_counts(replica_counts, FaultCounts { ensemble_changes: 1, empty_disks: 1, ..NO_FAULTS });
    }
}

#[test]
fn every_rule_of_direct_commits_is_needed() {
    let cases = [
        (Defect::ReportBeforeSeal, 1, NO_FAULTS),
        (Defect::AcknowledgeDuringReplay, 1, FaultCounts { restarts: 1, ..NO_FAULTS }),
        (Defect::KeepBufferId, 1, OLD_DISK),
        (Defect::MixEnsembles, 1, FaultCounts { ensemble_changes: 1, ..OLD_DISK }),
        (Defect::AcknowledgeGap, 2, NO_FAULTS),
        (Defect::PinWithoutCollection, 1, NO_FAULTS),
        (Defect::ConfirmSealedEpoch, 1, NO_FAULTS),
        (Defect::SkipEnsembleClose, 1, NO_FAULTS),
    ];
    for (defect, record_count, faults) in cases {
        let has_readers = matches!(defect, Defect::PinWithoutCollection | Defect::ConfirmSealedEpoch);
        assert_violation(Protocol {
            replica_counts: [3, 3],
            absent_count: 0,
            record_count,
            faults,
            has_readers,
            defect: Some(defect),
        });
    }
}

#[test]
fn three_members_of_five_replicas_need_three_votes_to_survive_two_old_disks() {
    let faults = FaultCounts { old_disks: 2, ..NO_FAULTS };
    let protocol =
        Protocol { replica_counts: [5, 5], absent_count: 2, record_count: 1, faults, has_readers: false, defect: None };
    assert_violation(Protocol { defect: Some(Defect::MajorityOfEnsemble), ..protocol.clone() });
    assert_properties(protocol);
}
