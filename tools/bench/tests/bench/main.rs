//! Tests of the benchmark's statistics and checks, and a short run of it.

mod bulk_router;

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use quirelog_bench::floor::BaselineProbe;
use quirelog_bench::load::LatencyStats;
use quirelog_bench::post_invoice::{
    Backend, Invoice, LedgerTotals, SlowStepReport, StepTiming, WorkloadOptions, measure_checked_rates,
};

#[test]
fn failed_requests_count_as_infinitely_slow() {
    let mut stats = LatencyStats::default();
    for index in 0..100 {
        stats.record(Duration::from_millis(1), index >= 2);
    }
    assert_eq!(stats.get_quantile_ms(0.97), 1.0);
    assert_eq!(stats.get_quantile_ms(0.99), f64::INFINITY);
}

#[test]
fn slow_steps_are_attributed_to_their_ledgers_and_moments() {
    // Ten steps in each of 100 windows, on 1,000 ledgers.
    let compute_report = |is_slow: fn(u64) -> bool| {
        let create_step = |index| StepTiming {
            ledger_index: (index % 100 * 10 + index / 100) as usize,
            send_offset: Duration::from_millis(index),
            latency: Duration::from_millis(if is_slow(index) { 50 } else { 1 }),
        };
        let report = SlowStepReport::compute((0..1000).map(create_step).collect()).unwrap();
        (report.busy_ledger_fraction, report.slow_busy_ledger_fraction, report.slow_window_fraction)
    };
    assert_eq!(compute_report(|index| index % 100 == 0), (0.01, 1.0, 0.05));
    assert_eq!(compute_report(|index| (10..20).contains(&index)), (0.01, 0.0, 0.01));
}

/// Acknowledges every step and stores none.
struct LossyBackend;

impl Backend for LossyBackend {
    const NAME: &str = "lossy";
    const AGING_CONCURRENCY: usize = 2;
    const AGING_BATCH_SIZE: i64 = 4;

    async fn post_invoice(&self, _invoice: &Invoice) -> anyhow::Result<()> {
        Ok(())
    }

    async fn load_invoices(&self, _invoices: &[Invoice]) -> anyhow::Result<()> {
        Ok(())
    }

    async fn read_totals(&self) -> anyhow::Result<Vec<LedgerTotals>> {
        Ok(vec![LedgerTotals::default()])
    }

    fn list_processes(&self) -> Vec<quirelog_bench::cpu::RoleProcess> {
        Vec::new()
    }
}

#[tokio::test]
async fn lost_step_voids_the_figures() {
    let options = WorkloadOptions {
        ledgers: 1,
        aging_steps: 0,
        duration: Duration::from_millis(100),
        warmup: Duration::ZERO,
        start_at: None,
    };
    let error = measure_checked_rates(LossyBackend, None, BaselineProbe::default(), &options, &[1000])
        .await
        .err()
        .expect("the check must fail");
    assert!(format!("{error:#}").contains("figures are void: ledger 0: expected"), "{error:#}");
}

#[test]
fn histories_of_two_generators_add_up_to_the_ledgers() {
    let create_command = || Command::new(env!("CARGO_BIN_EXE_quirelog-bench"));
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut scenario = create_command()
        .args(
            "steady --small-ledgers 10 --large-ledgers 2 --large-sizes 1MiB --rate 200 --steps-per-report 20"
                .split(' '),
        )
        .args("--warm-up 0s --duration 1s --servers 1 --stores 1 --generators 2 --listen 127.0.0.1:0".split(' '))
        .args(["--parent-dir".as_ref(), directory.path(), "--ledger-dir".as_ref(), directory.path()])
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut log_lines = BufReader::new(scenario.stderr.take().unwrap()).lines().map(Result::unwrap);
    let address = log_lines.find_map(|line| line.strip_prefix("waiting for 2 generators on ").map(String::from));
    let arguments = ["generator", "--scenario-address", &address.unwrap()];
    let generators = [(); 2].map(|()| create_command().args(arguments).spawn().unwrap());
    let log: Vec<_> = log_lines.collect();
    let stdout = String::from_utf8(scenario.wait_with_output().unwrap().stdout).unwrap();
    assert!(stdout.contains("audit: all 12 ledgers match"), "{stdout} {log:?}");
    assert!(!stdout.contains(" 0 succeeded"), "{stdout}");
    assert!(generators.into_iter().all(|mut generator| generator.wait().unwrap().success()));
}

#[test]
fn failure_scenarios_time_the_recovery_and_audit_every_ledger() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    for (scenario, expected_text) in [
        ("f2", "failure to next commit, all moved ledgers: p50"),
        ("slow-server --delay 50ms", "first 10 s, small ledgers"),
        ("restart-servers", "first 10 s, small ledgers"),
        ("store-kill --silent", "to 5 s after, small ledgers"),
    ] {
        let output = Command::new(env!("CARGO_BIN_EXE_quirelog-bench"))
            .args(scenario.split(' '))
            .args("--small-ledgers 30 --large-ledgers 2 --large-sizes 1MiB --rate 50 --server-threads 1".split(' '))
            .args("--warm-up 0s --before 3s --after 1s --servers 2 --shards 1".split(' '))
            .args(["--parent-dir".as_ref(), directory.path(), "--ledger-dir".as_ref(), directory.path()])
            .output()
            .unwrap();
        let stdout = String::from_utf8_lossy(&output.stdout);
        assert!(stdout.contains(expected_text) && stdout.contains("audit: all 32 ledgers match"), "{output:?}");
    }
}

#[test]
fn post_invoice_checks_every_ledger_of_a_real_cluster() {
    let output = Command::new(env!("CARGO_BIN_EXE_quirelog-bench"))
        .args("post-invoice --tls --ledgers 50 --rates 200 --duration 2s --warmup 0s --server-threads 1".split(' '))
        .args(["--aging-steps=300", "--parent-dir", env!("CARGO_TARGET_TMPDIR")])
        .output()
        .unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success() && stderr.contains("all 50 ledgers match"), "{stderr}");
    assert!(stdout.starts_with("quirelog 200/s") && stdout.contains("aged by 300 steps, floor p50"), "{stdout}");
    // The first two also show that the server's scanner accepts what the Rust client writes.
    let stages = "request dispatch admission session_lock execution batch_wait quorum_round_trip receipt store_queue \
        store_fsync store_reply";
    for stage in stages.split(' ') {
        assert!(stdout.contains(&format!("stage {stage} ")), "{stage} has no sample: {stdout}");
    }
}

/// The steps of one ledger overlap, so the balances show a lost update.
#[test]
fn post_invoice_checks_transactions_and_workflows() {
    for step_kind in ["transaction", "workflow"] {
        let output = Command::new(env!("CARGO_BIN_EXE_quirelog-bench"))
            .args("post-invoice --ledgers 2 --aging-steps 10 --rates 200 --duration 1s --warmup 0s".split(' '))
            .args(["--servers=1", "--stores=1", "--server-threads=1", "--step", step_kind])
            .args(["--parent-dir", env!("CARGO_TARGET_TMPDIR")])
            .output()
            .unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && stderr.contains("all 2 ledgers match"), "{step_kind}: {stderr}");
    }
}

#[test]
fn workflow_and_one_ledger_benchmarks_pass_their_checks_on_a_real_cluster() {
    let ledger_directory = tempfile::tempdir().unwrap();
    for arguments in [
        "operations --size 1MiB --history 200 --samples 2 --no-restart",
        "sleepers --sessions 3 --workflows 5 --idle-time 0s",
        "long-workflow --steps 50",
        "one-ledger --size 1MiB --rates 200 --warm-up 0s --duration 500ms",
        "large-ledger --size 1MiB --keys random --servers 1 --stores 1 --operations count,integrity-check,batch,insert-select,delete,vacuum",
    ] {
        let output = Command::new(env!("CARGO_BIN_EXE_quirelog-bench"))
            .args(arguments.split(' '))
            .args(["--server-threads=1", "--parent-dir", env!("CARGO_TARGET_TMPDIR")])
            .current_dir(&ledger_directory)
            .output()
            .unwrap();
        assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
        assert!(output.stdout.ends_with(b"all checks passed\n"), "{arguments}");
    }
}

#[test]
fn million_runs_every_phase_on_a_few_ledgers() {
    let ledger_directory = tempfile::tempdir().unwrap();
    let run_phases = |arguments: &str| {
        let output = Command::new(env!("CARGO_BIN_EXE_quirelog-bench"))
            .args(
                "million --idle-ledgers 30 --small-ledgers 2 --large-ledgers 1 --large-sizes 1MiB --rate 20".split(' '),
            )
            .args(arguments.split_whitespace())
            .args(["--servers=1", "--stores=1", "--server-threads=1", "--parent-dir", env!("CARGO_TARGET_TMPDIR")])
            .current_dir(&ledger_directory)
            .output()
            .unwrap();
        assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
        assert!(output.stdout.ends_with(b"all checks passed\n"), "{arguments}");
    };
    run_phases(
        "--phases create,idle,samples,wakes,search,restart,audit --base-interval 1s --idle-periods 1 --samples 10
        --sample-sizes 64KiB:1 --wake-rate 10 --baseline 0s --index-delay 0s --search-duration 1s",
    );
    run_phases(
        "--phases create,timers,month-end,audit --timers 20 --due-in 30s --due-period 1s --peak-rate 20 --peak-margin 1s",
    );
}

#[test]
fn overload_checks_every_ledger_of_a_real_cluster() {
    let output = Command::new(env!("CARGO_BIN_EXE_quirelog-bench"))
        .args(
            "overload --ledgers 20 --warm-up 50ms --duration 50ms --servers 1 --stores 1 --server-threads 1".split(' '),
        )
        .args(["--parent-dir", env!("CARGO_TARGET_TMPDIR")])
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("all 21 ledgers match"), "{output:?}");
}

#[test]
fn overload_measures_a_capacity_in_a_period_without_a_step() {
    let output = Command::new(env!("CARGO_BIN_EXE_quirelog-bench"))
        .args("overload --ledgers 20 --warm-up 0s --duration 2ns --servers 1 --stores 1 --loads 1 --abuses".split(' '))
        .args(["--server-threads=1", "--parent-dir", env!("CARGO_TARGET_TMPDIR")])
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("ledgers match"), "{output:?}");
}
