//! Short runs on real processes, with and without a deliberate defect.

use clap::Parser;
use quirelog_harness::cluster::ClusterOptions;
use quirelog_harness::paused_owner::{PausedOwnerOptions, run_paused_owner_cycles};
use quirelog_harness::random_faults::run_random_faults;
use quirelog_harness::report::{Report, Rule};
use quirelog_harness::workload::WorkloadOptions;

/// A former owner's write may displace an acknowledged one, which only `Durability` shows if no read saw both.
const STALE_WRITE_RULES: [Rule; 4] = [Rule::Durability, Rule::Linearizability, Rule::Verify, Rule::UnexpectedError];

async fn run_cycles(arguments: &str) -> Report {
    let options = PausedOwnerOptions::parse_from(["f1"].into_iter().chain(arguments.split(' ')));
    let report = Report::default();
    run_paused_owner_cycles(&options, &report).await.unwrap();
    report
}

async fn assert_defect_is_caught(arguments: &str, expected_rules: &[Rule]) {
    // A run ends at its first violation.
    let report = run_cycles(&format!("--cycles=100 {arguments}")).await;
    assert!(report.list_broken_rules().iter().any(|rule| expected_rules.contains(rule)), "{report}");
}

#[tokio::test]
async fn history_survives_random_faults() {
    let workload = WorkloadOptions::parse_from(["faults", "--duration=10s", "--ledgers=4", "--clients=8"]);
    let cluster = ClusterOptions { defect: None, skip_empty_bucket_check: true };
    let report = Report::default();
    run_random_faults(&workload, &cluster, &report).await.unwrap();
    assert!(report.has_passed(), "{report}");
    assert_eq!(report.get_count("checked_ledgers"), 4);
}

#[tokio::test]
async fn owner_paused_at_a_random_point_breaks_no_promise() {
    let report = run_cycles("--cycles=6").await;
    assert!(report.has_passed(), "{report}");
    assert_eq!(report.get_count("cycles"), 6);
    assert!(report.get_count("objects_deleted_during_pauses") > 0, "{report}");
}

#[tokio::test]
async fn epoch_alone_refuses_a_resumed_owner() {
    let report = run_cycles("--cycles=4 --no-rewrite --points=commit.prepared,staged_commit.uploaded").await;
    assert!(report.has_passed(), "{report}");
    assert!(report.get_count("fenced_commits") + report.get_count("fenced_edits") > 0, "{report}");
}

#[tokio::test]
async fn missing_epoch_check_on_read_is_caught() {
    assert_defect_is_caught("--defect=no_epoch_check_on_read --points=checkpoint.published", &[Rule::Linearizability])
        .await;
}

#[tokio::test]
async fn missing_epoch_check_on_commit_is_caught() {
    let arguments = "--defect=no_epoch_check_on_commit --no-rewrite --points=commit.prepared";
    assert_defect_is_caught(arguments, &STALE_WRITE_RULES).await;
}

#[tokio::test]
async fn missing_epoch_check_on_publish_is_caught() {
    let arguments = "--defect=no_epoch_check_on_publish --no-rewrite --points=staged_commit.uploaded";
    assert_defect_is_caught(arguments, &STALE_WRITE_RULES).await;
}

#[tokio::test]
async fn cleanup_that_ignores_pins_is_caught() {
    assert_defect_is_caught("--defect=cleanup_ignores_pins --points=commit.sent", &[Rule::SnapshotIsolation]).await;
}
