use crate::voters::{Defect, FaultCounts, Voters};
use crate::{assert_properties, assert_violation};

const NO_FAULTS: FaultCounts = FaultCounts { reboots: 0, power_losses: 0, old_disks: 0, empty_disks: 0 };
const OLD_DISK: FaultCounts = FaultCounts { old_disks: 1, ..NO_FAULTS };
const EMPTY_DISK: FaultCounts = FaultCounts { empty_disks: 1, ..NO_FAULTS };

fn create_model(voter_count: usize, restriction_count: u8, faults: FaultCounts) -> Voters {
    Voters {
        voter_count,
        next_voter_count: voter_count,
        faults,
        restriction_count,
        is_restricted_at_start: false,
        defect: None,
    }
}

/// As after the loss of a zone with two of the five voters.
fn create_restricted_model(faults: FaultCounts) -> Voters {
    Voters { is_restricted_at_start: true, ..create_model(5, 0, faults) }
}

#[test]
fn three_voters_keep_committed_entries_through_a_lost_disk_and_restrictions() {
    assert_properties(create_model(3, 2, OLD_DISK));
    assert_properties(create_model(3, 2, EMPTY_DISK));
    assert_properties(create_model(3, 0, FaultCounts { power_losses: 1, ..OLD_DISK }));
}

#[test]
fn five_voters_keep_committed_entries_through_two_lost_disks() {
    assert_properties(create_model(5, 0, FaultCounts { old_disks: 2, ..NO_FAULTS }));
    assert_properties(create_model(5, 0, FaultCounts { empty_disks: 1, ..OLD_DISK }));
}

#[test]
fn three_restricted_voters_of_five_keep_committed_entries_through_two_lost_disks() {
    assert_properties(create_restricted_model(FaultCounts { old_disks: 2, ..NO_FAULTS }));
}

#[test]
fn change_of_the_voter_count_keeps_committed_entries_through_a_lost_disk() {
    for (voter_count, next_voter_count) in [(3, 4), (4, 5), (5, 4), (4, 3)] {
        for faults in [OLD_DISK, EMPTY_DISK] {
            assert_properties(Voters { next_voter_count, ..create_model(voter_count, 0, faults) });
        }
    }
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn five_voters_are_safe_with_combined_faults() {
    assert_properties(create_model(5, 0, FaultCounts { power_losses: 1, ..OLD_DISK }));
    assert_properties(create_model(5, 2, OLD_DISK));
    assert_properties(create_restricted_model(FaultCounts { reboots: 2, ..OLD_DISK }));
    assert_properties(Voters { next_voter_count: 6, ..create_model(5, 0, OLD_DISK) });
    assert_properties(Voters { next_voter_count: 5, ..create_model(6, 0, OLD_DISK) });
}

/// The first three are the shortcuts that would end the waits of three replicas.
#[test]
fn every_rule_of_verification_is_needed() {
    let cases = [
        (Defect::TrustRebootedDisk, create_model(3, 0, OLD_DISK)),
        (Defect::TrustTwoOfThree, create_model(3, 0, FaultCounts { old_disks: 2, ..NO_FAULTS })),
        (Defect::ReleaseWithoutPartner, create_model(3, 1, OLD_DISK)),
        (Defect::TrustRebootedDisk, create_model(5, 0, OLD_DISK)),
        (Defect::CountEarlierIncarnation, create_model(5, 0, OLD_DISK)),
        (Defect::IgnorePreviousVoters, Voters { next_voter_count: 4, ..create_model(3, 0, OLD_DISK) }),
    ];
    for (defect, model) in cases {
        assert_violation(Voters { defect: Some(defect), ..model });
    }
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn every_rule_of_restrictions_among_five_voters_is_needed() {
    let cases = [
        (Defect::VerifyByOnePartner, create_model(5, 1, OLD_DISK)),
        (Defect::ReleaseWithoutIncarnations, create_model(5, 2, OLD_DISK)),
        (Defect::ForgetRestriction, create_restricted_model(FaultCounts { reboots: 2, ..OLD_DISK })),
    ];
    for (defect, model) in cases {
        assert_violation(Voters { defect: Some(defect), ..model });
    }
}
