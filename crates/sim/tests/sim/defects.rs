//! Each test disables one safety rule, and expects the checker of the promise that depends on it to fail.
#![cfg(debug_assertions)]

use quirelog_faults::{Defect, set_thread_defect};
use quirelog_sim::{Check, run_seed};

const MAX_SEED_COUNT: u64 = 300;

fn assert_defect_caught(defect: Defect, expected_check: Check) {
    set_thread_defect(Some(defect));
    let is_caught = |seed| run_seed(seed).violation.is_some_and(|violation| violation.check == expected_check);
    let seed = (0..MAX_SEED_COUNT).find(|&seed| is_caught(seed)).expect("a seed fails expected_check");
    set_thread_defect(None);
    assert_eq!(run_seed(seed).violation, None, "seed {seed} also fails without the defect");
}

#[test]
fn commit_without_epoch_check_is_caught() {
    assert_defect_caught(Defect::NoEpochCheckOnCommit, Check::SingleOwner);
}

#[test]
fn publish_without_epoch_check_is_caught() {
    assert_defect_caught(Defect::NoEpochCheckOnPublish, Check::SingleOwner);
}

#[test]
fn read_without_epoch_check_is_caught() {
    assert_defect_caught(Defect::NoEpochCheckOnRead, Check::SingleOwner);
}

#[test]
fn acknowledgement_before_fsync_is_caught() {
    assert_defect_caught(Defect::AcknowledgeBeforeFsync, Check::Durability);
}

#[test]
fn vote_from_old_disk_is_caught() {
    assert_defect_caught(Defect::VoteFromOldDisk, Check::Durability);
}

#[test]
fn cleanup_that_ignores_pins_is_caught() {
    assert_defect_caught(Defect::CleanupIgnoresPins, Check::ConsistentReads);
}

#[test]
fn uncorrected_bit_in_the_only_current_copy_is_caught() {
    assert_defect_caught(Defect::NoErrorCorrection, Check::Progress);
}
