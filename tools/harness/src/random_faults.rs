//! Kills and pauses random nodes and disturbs bulk storage while the workload runs.

use std::time::{Duration, Instant};

use anyhow::Context;
use quirelog_client::{Method, Request};
use quirelog_testkit::{FaultSettings, Role, Signal, TestCluster};
use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::json;
use tokio::time::sleep;

use crate::cluster::{ClusterOptions, check_processes, finish_cluster, start_cluster};
use crate::report::Report;
use crate::workload::{WorkloadOptions, run_workload};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill(Role, usize),
    Pause(Role, usize),
    /// SIGTERM, then SIGKILL if the handover is still in progress when the fault ends.
    StopServer,
    KillAll,
    /// One store node restarts on an empty disk, or on the disk that it lost in the previous round.
    LoseDisk,
    /// Lowers the hot tier's budget below what the ledgers use.
    FillHotTier,
    BulkOutage,
    BulkErrors,
    LateBulkMutations,
}

const FAULTS: [Fault; 16] = [
    Fault::Kill(Role::Server, 1),
    Fault::Kill(Role::Server, 2),
    Fault::Kill(Role::Store, 1),
    Fault::Kill(Role::Store, 2),
    Fault::Kill(Role::S3, 1),
    Fault::Pause(Role::Server, 1),
    Fault::Pause(Role::Server, 2),
    Fault::Pause(Role::Store, 1),
    Fault::Pause(Role::Store, 2),
    Fault::StopServer,
    Fault::KillAll,
    Fault::LoseDisk,
    Fault::FillHotTier,
    Fault::BulkOutage,
    Fault::BulkErrors,
    Fault::LateBulkMutations,
];
/// Longer than a serving process retries, so that it must answer `not_committed` or `unknown` itself.
const LONG_FAULT_DURATION: Duration = Duration::from_secs(13);
const HOT_BUDGET_BYTES: u64 = 1 << 30;
pub(crate) const FULL_HOT_BUDGET_BYTES: u64 = 2 << 20;

pub async fn run_random_faults(
    workload: &WorkloadOptions,
    cluster_options: &ClusterOptions,
    report: &Report,
) -> anyhow::Result<()> {
    let (mut cluster, servers) = start_cluster(cluster_options, report).await?;
    run_workload(&servers, workload, inject_faults(&mut cluster, workload.duration, report)).await?;
    finish_cluster(cluster, cluster_options, report).await
}

/// Applies every kind of fault once per round, in random order. A third of them overlap the next one.
pub async fn inject_faults(cluster: &mut TestCluster, duration: Duration, report: &Report) -> anyhow::Result<()> {
    let deadline = Instant::now() + duration;
    let mut round = Vec::new();
    while Instant::now() < deadline && report.has_passed() {
        if round.is_empty() {
            round = FAULTS.to_vec();
            round.shuffle(&mut rand::rng());
        }
        sleep(Duration::from_millis(rand::random_range(300..2000))).await;
        let fault_count = if rand::random_bool(0.33) { 2 } else { 1 };
        let mut faults = round.split_off(round.len().saturating_sub(fault_count));
        // Faults that are set over HTTP come before those that stop a node.
        faults.sort_by_key(|fault| {
            !matches!(fault, Fault::FillHotTier | Fault::BulkOutage | Fault::BulkErrors | Fault::LateBulkMutations)
        });
        let is_long = rand::random_bool(0.1);
        let fault_duration =
            if is_long { LONG_FAULT_DURATION } else { Duration::from_millis(rand::random_range(50..2500)) };
        eprintln!("{} {faults:?} for {fault_duration:?}", jiff::Timestamp::now());
        check_processes(cluster, report)?;
        let mut stopping_names = Vec::new();
        for fault in faults {
            report.add_count(&format!("faults.{fault:?}"), 1);
            apply_fault(cluster, fault, &mut stopping_names).await?;
        }
        sleep(fault_duration.min(deadline.saturating_duration_since(Instant::now()))).await;
        stopping_names.iter().try_for_each(|name| cluster.kill_node(name))?;
        check_processes(cluster, report)?;
        cluster.nodes().to_vec().iter().try_for_each(|node| cluster.signal_node(&node.name, Signal::CONT))?;
        cluster.start_stopped_nodes()?;
        cluster.wait_until_ready().await?;
        cluster.get_bulk_probe()?.set_faults(FaultSettings::default()).await?;
        set_hot_budget(cluster, HOT_BUDGET_BYTES).await?;
    }
    Ok(())
}

fn pick_names(cluster: &TestCluster, role: Role, count: usize) -> Vec<String> {
    cluster.list_nodes(role).sample(&mut rand::rng(), count).map(|node| node.name.clone()).collect()
}

async fn apply_fault(cluster: &mut TestCluster, fault: Fault, stopping_names: &mut Vec<String>) -> anyhow::Result<()> {
    let bulk_probe = cluster.get_bulk_probe()?;
    let no_faults = FaultSettings::default();
    match fault {
        Fault::Kill(role, count) => {
            pick_names(cluster, role, count).iter().try_for_each(|name| cluster.kill_node(name))
        }
        Fault::Pause(role, count) => {
            pick_names(cluster, role, count).iter().try_for_each(|name| cluster.signal_node(name, Signal::STOP))
        }
        Fault::StopServer => {
            stopping_names.extend(pick_names(cluster, Role::Server, 1));
            stopping_names.iter().try_for_each(|name| cluster.signal_node(name, Signal::TERM))
        }
        Fault::KillAll => cluster.kill_all_nodes(),
        Fault::LoseDisk => lose_disk(cluster),
        Fault::FillHotTier => set_hot_budget(cluster, FULL_HOT_BUDGET_BYTES).await,
        Fault::BulkOutage => bulk_probe.set_faults(FaultSettings { outage: true, ..no_faults }).await,
        Fault::BulkErrors => {
            let settings = FaultSettings { latency_ms: 20.0, latency_p99_ms: 300.0, corrupt_rate: 0.02, ..no_faults };
            bulk_probe.set_faults(FaultSettings { error_rate: 0.3, drop_response_rate: 0.05, ..settings }).await
        }
        Fault::LateBulkMutations => {
            bulk_probe.set_faults(FaultSettings { mutation_delay_ms: 3000.0, ..no_faults }).await
        }
    }
}

async fn set_hot_budget(cluster: &TestCluster, hot_budget_bytes: u64) -> anyhow::Result<()> {
    let body = json!({ "hot_budget_bytes": hot_budget_bytes });
    Ok(cluster.client.send(Request::new(Method::PUT, "/v1/cluster/hot_budget").with_body(body)).await.map(drop)?)
}

/// Always takes the same node, so that every step keeps a copy however slowly that node is rebuilt.
fn lose_disk(cluster: &mut TestCluster) -> anyhow::Result<()> {
    let node = cluster.find_node("store-0")?.clone();
    cluster.kill_node(&node.name)?;
    let data_directory = node.data_dir.context("store-0 has no data directory")?;
    let old_directory = data_directory.with_extension("old");
    if old_directory.exists() {
        std::fs::remove_dir_all(&data_directory)?;
        std::fs::rename(old_directory, data_directory)?;
    } else {
        std::fs::rename(&data_directory, old_directory)?;
        std::fs::create_dir(data_directory)?;
    }
    Ok(())
}
