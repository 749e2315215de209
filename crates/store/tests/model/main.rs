//! Checks every behaviour of a model of the direct commit protocol, and shows that each of its rules is needed.

mod protocol;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

use crate::protocol::{Defect, FaultCounts, Protocol};

const NO_FAULTS: FaultCounts =
    FaultCounts { restarts: 0, reboots: 0, disk_losses: 0, leader_changes: 0, ensemble_changes: 0 };

fn explore_states(protocol: Protocol) -> impl Checker<Protocol> {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    protocol.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
}

fn assert_safe(record_count: u8, has_readers: bool, faults: FaultCounts) {
    let checker = explore_states(Protocol { record_count, faults, has_readers, defect: None });
    println!("{} states: {:?}", checker.unique_state_count(), checker.model());
    checker.assert_properties();
}

#[test]
fn takeover_keeps_acknowledged_records_through_restarts_and_elections() {
    assert_safe(2, false, FaultCounts { restarts: 1, leader_changes: 1, ..NO_FAULTS });
}

#[test]
fn ensemble_change_keeps_acknowledged_records_through_a_lost_disk() {
    assert_safe(1, false, FaultCounts { disk_losses: 1, ensemble_changes: 1, ..NO_FAULTS });
}

#[test]
fn readers_see_acknowledged_records() {
    assert_safe(1, true, FaultCounts { restarts: 1, disk_losses: 1, ..NO_FAULTS });
}

#[test]
#[ignore = "takes minutes and tens of gigabytes"]
fn protocol_is_safe_with_combined_faults() {
    assert_safe(2, false, FaultCounts { disk_losses: 1, ensemble_changes: 1, ..NO_FAULTS });
    assert_safe(1, true, FaultCounts { disk_losses: 1, ensemble_changes: 1, ..NO_FAULTS });
    assert_safe(
        1,
        false,
        FaultCounts { restarts: 1, reboots: 1, disk_losses: 1, leader_changes: 1, ensemble_changes: 1 },
    );
    assert_safe(1, false, FaultCounts { reboots: 3, disk_losses: 1, ensemble_changes: 1, ..NO_FAULTS });
    assert_safe(1, false, FaultCounts { disk_losses: 1, ensemble_changes: 2, ..NO_FAULTS });
}

#[test]
fn every_rule_is_needed() {
    let lost_disk = FaultCounts { disk_losses: 1, ..NO_FAULTS };
    let cases = [
        (Defect::ReportBeforeSeal, 1, NO_FAULTS),
        (Defect::AcknowledgeDuringReplay, 1, FaultCounts { restarts: 1, ..NO_FAULTS }),
        (Defect::KeepBufferId, 1, lost_disk),
        (Defect::MixEnsembles, 1, FaultCounts { ensemble_changes: 1, ..lost_disk }),
        (Defect::AcknowledgeGap, 2, NO_FAULTS),
        (Defect::PinWithoutCollection, 1, NO_FAULTS),
        (Defect::ConfirmSealedEpoch, 1, NO_FAULTS),
        (Defect::SkipEnsembleClose, 1, NO_FAULTS),
    ];
    for (defect, record_count, faults) in cases {
        let has_readers = matches!(defect, Defect::PinWithoutCollection | Defect::ConfirmSealedEpoch);
        let checker = explore_states(Protocol { record_count, faults, has_readers, defect: Some(defect) });
        let mut invariants =
            checker.model().properties().into_iter().filter(|property| property.expectation == Expectation::Always);
        assert!(invariants.any(|property| checker.discovery(property.name).is_some()), "{defect:?} breaks nothing");
    }
}
