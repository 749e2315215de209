use quirelog_sim::{Counts, Suite};

/// Any change of scheduling moves the rare events to other seeds, so the run continues until it has seen them.
const MAX_SEED_COUNT: u64 = 400;

/// A run without these would pass without having tested much.
const PAGES_EVENTS: &[&str] = &[
    "bulk.objects_deleted",
    "bulk.objects_recreated_by_late_request",
    "edits.checkpoints",
    "edits.hot_merges",
    "edits.offloads",
    "edits.promotions_and_compactions",
    "edits.restored_indexes",
    "edits.staged_commits",
    "errors.bulk_unavailable",
    "errors.hot_tier_full",
    "fault.bit_flips",
    "fault.clock_jumps",
    "fault.disk_damages",
    "fault.disk_rollbacks",
    "fault.disk_wipes",
    "fault.exits_during_scans",
    "fault.frames_late_or_duplicated",
    "fault.frames_lost",
    "fault.log_cuts",
    "fault.log_losses",
    "fault.one_way_partitions",
    "fault.pauses",
    "fault.power_losses",
    "fault.unsynced_log_writes_lost",
    "fenced.commits",
    "fenced.edits",
    "reads.confirmed",
    "reads.pinned",
    "replicas.equal_hashes",
    "sessions.cloned",
    "sessions.imported",
    "sessions.deleted",
    "steps.acknowledged_in_bulk_outage",
    "steps.not_committed",
    "steps.unknown",
];

const ENGINE_EVENTS: &[&str] = &[
    "bulk.objects_deleted",
    "edits.offloads",
    "edits.promotions_and_compactions",
    "fault.crashes",
    "fault.disk_rollbacks",
    "fault.graceful_stops",
    "fault.long_pauses",
    "fenced.commits",
    "reads.pinned",
    "requests.between_servers",
    "requests.not_committed",
    "requests.unknown",
    "sessions.moved",
    "workflows.calls",
    "workflows.completed",
    "workflows.external_calls",
    "workflows.signals",
    "workflows.timers",
];

fn assert_seeds_pass(suite: Suite, min_seed_count: u64, expected_events: &[&str]) {
    let mut counts = Counts::new();
    for seed in 0..MAX_SEED_COUNT {
        if seed >= min_seed_count && expected_events.iter().all(|name| counts.contains_key(name)) {
            break;
        }
        let report = suite.run_seed(seed);
        assert_eq!(report.violation, None, "seed {seed}");
        counts.extend(report.counts);
    }
    let missing_events: Vec<_> = expected_events.iter().filter(|name| !counts.contains_key(*name)).collect();
    assert!(missing_events.is_empty(), "{missing_events:?}");
}

fn assert_seeds_repeat(suite: Suite, seeds: std::ops::Range<u64>) {
    let run_seeds = || seeds.clone().map(|seed| suite.run_seed(seed)).collect::<Vec<_>>();
    let (reports, other_reports) = std::thread::scope(|scope| {
        let other_thread = scope.spawn(run_seeds);
        (run_seeds(), other_thread.join().unwrap())
    });
    assert_eq!(reports, other_reports, "{suite:?}");
    assert_ne!(reports[0].trace_hash, reports[1].trace_hash);
}

#[test]
fn quick_seeds_pass_and_reach_every_kind_of_event() {
    assert_seeds_pass(Suite::Pages, 40, PAGES_EVENTS);
}

#[test]
fn engine_seeds_pass_and_reach_every_kind_of_event() {
    assert_seeds_pass(Suite::Engine, 20, ENGINE_EVENTS);
}

#[test]
fn seeds_with_deletes_pass_and_reach_both_outcomes_of_a_call() {
    let events = ["sessions.deleted", "workflows.calls_not_run", "workflows.calls_with_unknown_outcome"];
    assert_seeds_pass(Suite::Deletes, 20, &events);
}

#[test]
fn lost_disks_yield_the_acknowledged_data_or_a_refusal() {
    let events = [
        "edits.offloads",
        "fault.disk_rollbacks",
        "fault.disk_wipes",
        "fault.forced_recoveries",
        "fault.log_cuts",
        "fault.log_losses",
        "sessions.refused_after_data_loss",
        "sessions.served_after_data_loss",
    ];
    assert_seeds_pass(Suite::LostDisks, 20, &events);
}

#[test]
fn restored_cluster_yields_the_acknowledged_data_or_a_refusal() {
    let events = ["fault.machine_restores", "sessions.refused_after_data_loss", "sessions.served_after_data_loss"];
    assert_seeds_pass(Suite::RestoredCluster, 10, &events);
}

#[test]
fn backup_seeds_pass_and_reach_gaps_expiry_and_replaced_archivers() {
    let events = [
        "backup.expiries",
        "backup.gaps",
        "backup.idle_images",
        "backup.past_states_read",
        "backup.restores",
        "backup.retained_packs",
        "backup.segments_of_replaced_archivers",
        "backup.states_not_retained",
        "edits.offloads",
        "fault.long_pauses",
    ];
    assert_seeds_pass(Suite::Backup, 10, &events);
}

#[test]
fn seeds_with_five_replicas_pass_and_change_the_count() {
    let events = ["fault.disk_rollbacks", "fault.disk_wipes", "replicas.count_lowered", "replicas.count_raised"];
    assert_seeds_pass(Suite::Replicas, 10, &events);
}

#[test]
fn seed_repeats_exactly_on_another_thread() {
    assert_seeds_repeat(Suite::Pages, 100..108);
}

#[test]
fn engine_seed_repeats_exactly_on_another_thread() {
    assert_seeds_repeat(Suite::Engine, 100..106);
    for suite in [Suite::Deletes, Suite::LostDisks, Suite::RestoredCluster, Suite::Backup, Suite::Replicas] {
        assert_seeds_repeat(suite, 100..102);
    }
}
