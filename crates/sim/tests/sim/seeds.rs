use quirelog_sim::{Counts, run_seed};

const QUICK_SEED_COUNT: u64 = 40;
/// Any change of scheduling moves the rare events to other seeds, so the run continues until it has seen them.
const MAX_SEED_COUNT: u64 = 400;

/// A run without these would pass without having tested much.
const EXPECTED_EVENTS: &[&str] = &[
    "bulk.objects_deleted",
    "bulk.objects_recreated_by_late_request",
    "edits.checkpoints",
    "edits.hot_merges",
    "edits.promotions_and_compactions",
    "edits.staged_commits",
    "errors.bulk_unavailable",
    "errors.hot_tier_full",
    "fault.bit_flips",
    "fault.clock_jumps",
    "fault.disk_damages",
    "fault.disk_rollbacks",
    "fault.disk_wipes",
    "fault.frames_late_or_duplicated",
    "fault.frames_lost",
    "fault.log_losses",
    "fault.one_way_partitions",
    "fault.pauses",
    "fault.power_losses",
    "fault.unsynced_log_writes_lost",
    "fenced.commits",
    "fenced.edits",
    "reads.confirmed",
    "reads.pinned",
    "sessions.cloned",
    "sessions.imported",
    "sessions.deleted",
    "steps.acknowledged_in_bulk_outage",
    "steps.not_committed",
    "steps.unknown",
];

#[test]
fn quick_seeds_pass_and_reach_every_kind_of_event() {
    let mut counts = Counts::new();
    for seed in 0..MAX_SEED_COUNT {
        if seed >= QUICK_SEED_COUNT && EXPECTED_EVENTS.iter().all(|name| counts.contains_key(name)) {
            break;
        }
        let report = run_seed(seed);
        assert_eq!(report.violation, None, "seed {seed}");
        counts.extend(report.counts);
    }
    let missing_events: Vec<_> = EXPECTED_EVENTS.iter().filter(|name| !counts.contains_key(*name)).collect();
    assert!(missing_events.is_empty(), "{missing_events:?}");
}

#[test]
fn seed_repeats_exactly_on_another_thread() {
    let run_seeds = || (100..108).map(run_seed).collect::<Vec<_>>();
    let other_thread = std::thread::spawn(run_seeds);
    let reports = run_seeds();
    assert_eq!(reports, other_thread.join().unwrap());
    assert_ne!(reports[0].trace_hash, reports[1].trace_hash);
}
