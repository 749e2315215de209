//! Each test disables one safety rule, and expects the checker of the promise that depends on it to fail.
#![cfg(debug_assertions)]

use quirelog_faults::{Defect, set_thread_defect};
use quirelog_sim::{Check, Suite, Violation};

const MAX_SEED_COUNT: u64 = 300;

fn assert_defect_caught(suite: Suite, defect: Defect, expected_check: Check) {
    assert_defect_causes(suite, defect, |violation| violation.check == expected_check);
}

fn assert_defect_causes(suite: Suite, defect: Defect, is_expected: impl Fn(&Violation) -> bool) {
    set_thread_defect(Some(defect));
    let is_caught = |seed: u64| suite.run_seed(seed).violation.is_some_and(|violation| is_expected(&violation));
    let seed = (0..MAX_SEED_COUNT).find(|&seed| is_caught(seed)).expect("a seed has the expected violation");
    set_thread_defect(None);
    assert_eq!(suite.run_seed(seed).violation, None, "seed {seed} also fails without the defect");
}

#[test]
fn commit_without_epoch_check_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::NoEpochCheckOnCommit, Check::SingleOwner);
}

#[test]
fn publish_without_epoch_check_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::NoEpochCheckOnPublish, Check::SingleOwner);
}

#[test]
fn read_without_epoch_check_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::NoEpochCheckOnRead, Check::SingleOwner);
}

#[test]
fn acknowledgement_before_fsync_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::AcknowledgeBeforeFsync, Check::Durability);
}

#[test]
fn epoch_that_ends_without_a_seal_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::EndEpochWithoutSeal, Check::SingleOwner);
}

#[test]
fn vote_on_a_sealed_epoch_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::VoteOnSealedEpoch, Check::SingleOwner);
}

#[test]
fn vote_before_fsync_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::VoteBeforeFsync, Check::Durability);
}

#[test]
fn collection_from_the_leader_alone_is_caught() {
    // A successor that opens without an acknowledged record is a loss. It is reported as `SingleOwner` if the checker
    // learns of the open before the acknowledgement, which is about twenty times as common.
    assert_defect_causes(Suite::Pages, Defect::CollectFromLeaderOnly, |violation| {
        violation.check == Check::Durability
            || (violation.check == Check::SingleOwner && violation.detail.contains("started at"))
    });
}

#[test]
fn vote_from_old_disk_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::VoteFromOldDisk, Check::Durability);
}

#[test]
fn cleanup_that_ignores_pins_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::CleanupIgnoresPins, Check::ConsistentReads);
}

#[test]
fn offload_that_drops_a_pinned_index_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::OffloadDropsPinnedIndex, Check::ConsistentReads);
}

#[test]
fn offload_that_drops_an_index_in_use_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::OffloadDropsIndexInUse, Check::ConsistentReads);
}

#[test]
fn offload_that_omits_the_tail_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::OffloadOmitsTail, Check::ConsistentReads);
}

#[test]
fn coldness_that_a_restart_forgets_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::FlushForgetsColdness, Check::ReplicaAgreement);
}

#[test]
fn uncorrected_bit_in_the_only_current_copy_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::NoErrorCorrection, Check::Progress);
}

#[test]
fn scan_that_reports_damage_at_exit_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::LostReadAheadEndsScan, Check::ConsistentReads);
}

#[test]
fn pause_that_fails_a_step_is_caught() {
    assert_defect_caught(Suite::Engine, Defect::WallClockStepTimeout, Check::ErrorClasses);
}

#[test]
fn acknowledgement_before_fsync_is_caught_through_the_engine() {
    assert_defect_caught(Suite::Engine, Defect::AcknowledgeBeforeFsync, Check::Durability);
}

#[test]
fn retry_that_runs_after_a_delete_is_caught() {
    assert_defect_caught(Suite::Deletes, Defect::NoSessionIncarnationCheck, Check::DeletesAreFinal);
}

#[test]
fn work_that_runs_twice_after_a_delete_is_caught() {
    assert_defect_caught(Suite::Deletes, Defect::NoSessionIncarnationCheck, Check::ExactlyOnce);
}

#[test]
fn election_by_disks_with_evidence_of_loss_is_caught() {
    assert_defect_caught(Suite::LostDisks, Defect::IgnoreEvidenceOfLoss, Check::ReplicaAgreement);
}

#[test]
fn deleted_object_that_a_lagging_replica_needs_is_caught() {
    assert_defect_caught(Suite::LostDisks, Defect::DeleteBeforeAllReplicas, Check::ConsistentReads);
}

#[test]
fn vote_from_an_old_disk_among_five_is_caught() {
    assert_defect_causes(Suite::Replicas, Defect::VoteFromOldDisk, |violation| violation.check != Check::Progress);
}

#[test]
fn serving_a_restored_cluster_is_caught() {
    assert_defect_caught(Suite::RestoredCluster, Defect::NoHistoryCheck, Check::Durability);
}

#[test]
fn replica_that_diverges_with_equal_usage_is_caught() {
    assert_defect_caught(Suite::Pages, Defect::FlushForgetsRemovedEpochs, Check::ReplicaAgreement);
}

#[test]
fn cleanup_that_ignores_the_archive_breaks_a_restore() {
    assert_defect_caught(Suite::Backup, Defect::CleanupIgnoresArchive, Check::Backup);
}

#[test]
fn base_that_names_an_outdated_image_breaks_a_restore() {
    assert_defect_caught(Suite::Backup, Defect::ReuseOutdatedImage, Check::Backup);
}

#[test]
fn message_that_ignores_the_cuts_is_lost_or_repeated_by_a_restore() {
    assert_defect_caught(Suite::Backup, Defect::NoCutOrder, Check::Backup);
}
