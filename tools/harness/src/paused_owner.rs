//! Failure F1: an owner pauses in the middle of an operation, another process takes its ledger over, rewrites it and
//! deletes the old packs, and then the old owner resumes.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::{join_all, try_join_all};
use quirelog_client::{Client, Method, Request};
use quirelog_testkit::{Node, Role, Signal, TestCluster, read_metric, wait_until};
use rand::seq::IndexedRandom;
use serde_json::json;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::cluster::{ClusterOptions, check_processes, finish_cluster, start_cluster};
use crate::ledger::{LARGE_DOCUMENT_COUNT, Probe, StepKind};
use crate::record::Ledger;
use crate::report::Report;
use crate::servers::Route;

const FAULT_POINTS: [&str; 22] = [
    "open.accepted",
    "commit.prepared",
    "commit.sent",
    "commit.acknowledged",
    "checkpoint.packed",
    "checkpoint.published",
    "merge.packed",
    "merge.published",
    "upload.reserved",
    "promotion.uploaded",
    "promotion.published",
    "compaction.uploaded",
    "compaction.published",
    "offload.uploaded",
    "offload.published",
    "onload.indexed",
    "staged_commit.uploaded",
    "staged_commit.published",
    "cleanup.releasing",
    "cleanup.released",
    "cleanup.listed",
    "cleanup.deleted",
];
const CYCLES_PER_LEDGER: usize = 10;
/// An owner that has not reached the armed point by then is paused wherever it is.
const FAULT_POINT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Time for requests to enter the socket buffers of the paused owner. Too little only weakens the cycle.
const QUEUE_DELAY: Duration = Duration::from_millis(20);
const STALE_QUERY_COUNT: usize = 4;

#[derive(Clone, Debug, clap::Parser)]
pub struct PausedOwnerOptions {
    /// Number of cycles, over all clusters
    #[arg(long, default_value_t = 100)]
    pub cycles: u64,
    /// Number of clusters that run side by side, each with seven processes
    #[arg(long, default_value_t = 1)]
    pub clusters: usize,
    /// Fault points to pick from
    #[arg(long, value_delimiter = ',', default_values = FAULT_POINTS, value_parser = FAULT_POINTS, hide_default_value = true)]
    pub points: Vec<String>,
    /// The new owner only reads before the old one resumes, so that nothing but the epoch refuses stale requests
    #[arg(long)]
    pub no_rewrite: bool,
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

/// Stops at the first violation.
pub async fn run_paused_owner_cycles(options: &PausedOwnerOptions, report: &Report) -> anyhow::Result<()> {
    let started_count = AtomicU64::new(0);
    let claim_cycle = || report.has_passed() && started_count.fetch_add(1, Ordering::Relaxed) < options.cycles;
    try_join_all((0..options.clusters).map(|_| run_cluster(options, &claim_cycle, report))).await.map(drop)
}

async fn run_cluster(
    options: &PausedOwnerOptions,
    claim_cycle: impl Fn() -> bool,
    report: &Report,
) -> anyhow::Result<()> {
    let (mut cluster, servers) = start_cluster(&options.cluster, report).await?;
    while claim_cycle() {
        let Some(ledger) = Ledger::create(&servers, LARGE_DOCUMENT_COUNT).await else { break };
        for cycle_index in 1..=CYCLES_PER_LEDGER {
            let result = run_cycle(&mut cluster, &ledger, options, report).await;
            // A violation explains an abandoned cycle better than its error does.
            if result.is_err() && report.has_passed() {
                return result;
            }
            if cycle_index == CYCLES_PER_LEDGER || !claim_cycle() {
                break;
            }
        }
        ledger.finish(Duration::ZERO).await?;
        eprintln!("{} cycles", report.get_count("cycles"));
    }
    for node in cluster.list_nodes(Role::Server) {
        for name in ["fenced_commits", "fenced_edits", "staged_commits", "checkpoints", "promotions", "compactions"] {
            report.add_count(name, read_metric(&node.url, &format!("quirelog_{name}_total")).await? as u64);
        }
    }
    finish_cluster(cluster, &options.cluster, report).await
}

async fn run_cycle(
    cluster: &mut TestCluster,
    ledger: &Ledger<'_>,
    options: &PausedOwnerOptions,
    report: &Report,
) -> anyhow::Result<()> {
    let point = options.points.choose(&mut rand::rng()).context("--points is empty")?;
    let nodes = cluster.list_nodes(Role::Server);
    let status = ledger.get_status(Route::Any).await.context("status failed")?;
    let candidates: Vec<_> =
        (0..nodes.len()).filter(|&index| Some(&nodes[index].name) != status.owner.as_ref()).collect();
    let owner_index = *candidates.choose(&mut rand::rng()).context("no second serving process")?;
    let (owner, to_owner, to_others) = (&nodes[owner_index], Route::Only(owner_index), Route::Except(owner_index));
    let mut snapshot = ledger.create_snapshot(Route::Any).await.context("snapshot failed")?;
    // A move also keeps rebalancing from taking the ledger away before the pause.
    if point == "open.accepted" {
        set_fault_points(owner, &[point]).await?;
    }
    // The process that the previous cycle paused may not have rejoined yet.
    wait_until("the ledger has moved", async || ledger.move_to(to_others, &owner.name).await).await;
    if point != "open.accepted" {
        ledger.query(to_owner, Probe::Summary).await.context("query failed")?;
        set_fault_points(owner, &[point]).await?;
    }

    let paused = CancellationToken::new();
    let take_over = async |cluster: &mut TestCluster| {
        let pause_result = wait_for_pause(cluster, owner).await;
        paused.cancel();
        report.add_count(&format!("paused_at.{}", if pause_result? { point } else { "timeout" }), 1);
        let bulk_probe = cluster.get_bulk_probe()?;
        let initial_delete_count = bulk_probe.get_stats().await?.delete_count;
        ledger.query(to_others, Probe::Scan).await.context("takeover failed")?;
        if !options.no_rewrite {
            ledger.replace_all_packs(to_others).await.context("rewrite failed")?;
        }
        ledger.scan_snapshot(to_others, &mut snapshot).await.context("snapshot query failed")?;
        ledger.release_snapshot(to_others, snapshot).await.context("snapshot release failed")?;
        if !options.no_rewrite {
            ledger.run_maintenance(to_others, "cleanup").await.context("cleanup failed")?;
        }
        let delete_count = bulk_probe.get_stats().await?.delete_count - initial_delete_count;
        report.add_count("objects_deleted_during_pauses", delete_count);
        report.add_count("cycles_with_deleted_objects", (delete_count > 0).into());

        let stale_queries = join_all((0..STALE_QUERY_COUNT).map(|_| ledger.attempt_query(to_owner, Probe::Summary)));
        let stale_step = async {
            // A commit tells the old owner that it is fenced, which half of the cycles leave to its other requests.
            rand::random() && ledger.attempt_step(to_owner, ledger.build_small_step()).await
        };
        let resume = async {
            sleep(QUEUE_DELAY).await;
            cluster.signal_node(&owner.name, Signal::CONT)
        };
        tokio::join!(stale_queries, stale_step, resume).2
    };
    let take_over = async {
        // After an error the owner is still paused, and its requests would wait for their timeouts.
        take_over(cluster).await.and(cluster.signal_node(&owner.name, Signal::CONT))
    };
    tokio::join!(take_over, load_owner(ledger, to_owner, point, &paused)).0?;

    set_fault_points(owner, &[]).await?;
    ledger.query(to_others, Probe::Scan).await.context("query failed")?;
    ledger.verify(to_others).await.context("verify failed")?;
    report.add_count("cycles", 1);
    check_processes(cluster, report)
}

/// Drives the owner through every operation that has a fault point, until it pauses.
async fn load_owner(ledger: &Ledger<'_>, route: Route, point: &str, paused: &CancellationToken) {
    let has_concurrent_steps = rand::random_bool(0.5);
    let commit_steps = async {
        while has_concurrent_steps && !paused.is_cancelled() {
            ledger.attempt_step(route, ledger.build_small_step()).await;
            sleep(POLL_INTERVAL).await;
        }
    };
    // Hot packs are merged only when several accumulate without a promotion.
    let (operations, max_document_count): (&[_], _) = match point.split('.').next() {
        Some("merge") => (&["write", "checkpoint"], 2),
        Some("offload" | "onload") => (&["write", "offload"], 100),
        Some("staged_commit") => (&["rewrite"], 1),
        _ => (&["write", "checkpoint", "promote", "compact", "cleanup"], 100),
    };
    let maintain = async {
        for &operation in operations.iter().cycle().take_while(|_| !paused.is_cancelled()) {
            let kind = StepKind::WriteDocuments {
                first_id: rand::random_range(0..LARGE_DOCUMENT_COUNT - max_document_count),
                count: rand::random_range(1..=max_document_count),
            };
            match operation {
                "write" => ledger.attempt_step(route, ledger.build_step(kind)).await,
                "rewrite" => ledger.attempt_step(route, ledger.build_rewrite_step()).await,
                _ => ledger.attempt_maintenance(route, operation).await.is_ok(),
            };
        }
    };
    tokio::join!(commit_steps, maintain);
}

async fn set_fault_points(node: &Node, points: &[&String]) -> anyhow::Result<()> {
    let body = points.iter().map(|&point| (point.clone(), json!("pause"))).collect();
    let request = Request::new(Method::PUT, "/_fault_points").with_body(body);
    let response = Client::new([&node.url])?.send(request).await;
    response.map(drop).context("cannot arm a fault point; build `quirelog` with `--profile faults`")
}

/// Returns whether `node` paused itself at its fault point.
async fn wait_for_pause(cluster: &mut TestCluster, node: &Node) -> anyhow::Result<bool> {
    let stat_path = format!("/proc/{}/stat", node.pid.context("the node never started")?);
    let started_at = Instant::now();
    while started_at.elapsed() < FAULT_POINT_TIMEOUT {
        ensure!(cluster.is_running(&node.name), "{} exited:\n{}", node.name, node.read_log_tail());
        if std::fs::read_to_string(&stat_path)?.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with('T')) {
            return Ok(true);
        }
        sleep(POLL_INTERVAL).await;
    }
    cluster.signal_node(&node.name, Signal::STOP)?;
    Ok(false)
}
