//! The million-ledger workload: a fleet of active ledgers among many offloaded ones with sleeping workflows.
//!
//! The cluster keeps all that a phase needs, so the phases can run in separate invocations. docs/benchmarks.md describes them.

mod idle_cost;
mod idle_ledgers;
mod month_end;
mod search;
mod store_restart;
mod wakes;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use quirelog_process::parse_duration;
use quirelog_testkit::FaultSettings;
use tokio::task::JoinSet;

use self::idle_ledgers::IdleLedgers;
use super::cluster::{FleetCluster, configure_retention};
use super::population::create_ledgers;
use super::run::{Fleet, FleetOptions};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// In the order in which they run.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Phase {
    /// Delete the backup, create the idle and the active ledgers, and turn the backup on
    Create,
    /// Report an idle ledger's hot bytes, and the bucket's traffic without any request
    Idle,
    /// Create the ledgers of real size that `wakes` uses, or replace them
    Samples,
    /// Give idle ledgers the timers that `month-end` awaits
    Timers,
    /// Post an invoice to each sample under the daily load. With --urls, first restart the serving processes with empty caches
    Wakes,
    /// Search the workflows under the daily load
    Search,
    /// Apply the peak load while the timers fire
    MonthEnd,
    /// Time a store node's restart. With --urls it waits for you to restart one
    Restart,
    /// Read every idle ledger
    Audit,
}

#[derive(clap::Args)]
pub struct MillionOptions {
    #[command(flatten)]
    fleet: FleetOptions,
    /// The phases to run, separated by commas [default: all]
    #[arg(long, value_name = "PHASE", value_delimiter = ',')]
    phases: Vec<Phase>,
    /// Number of idle ledgers. They have three small tables, and one to five sleeping workflows
    #[arg(long, value_name = "COUNT", default_value_t = 900_000, value_parser = clap::value_parser!(u64).range(1..10_000_000))]
    idle_ledgers: u64,
    /// Ledgers that the setup and the audit work on at once, for each serving process
    #[arg(long, value_name = "COUNT", default_value = "32")]
    setup_concurrency: std::num::NonZeroUsize,
    /// The backup's retention once the ledgers are created
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "7days")]
    retention: Duration,
    #[command(flatten)]
    idle: idle_cost::IdleOptions,
    #[command(flatten)]
    wakes: wakes::WakeOptions,
    #[command(flatten)]
    search: search::SearchOptions,
    #[command(flatten)]
    month_end: month_end::MonthEndOptions,
}

pub async fn run_scenario(options: MillionOptions) -> anyhow::Result<()> {
    let has_phase = |phase| options.phases.is_empty() || options.phases.contains(&phase);
    let mut cluster = FleetCluster::start(&options.fleet.cluster, configure_retention).await?;
    cluster.wait_until_balanced().await?;
    cluster.bulk.set_faults(FaultSettings::default()).await?;
    let concurrency = options.setup_concurrency.get() * cluster.base.urls.len();
    let idle_ledgers = IdleLedgers { client: cluster.client.clone(), count: options.idle_ledgers, concurrency };
    if has_phase(Phase::Create) {
        // The records of the creation would take three times the space of the ledgers in the bucket.
        idle_cost::start_backup(&cluster, Duration::ZERO).await?;
        idle_ledgers.create_ledgers().await?;
        // The phase `idle` needs a cluster without active ledgers, and the phases with a load create them if they are absent.
        if !has_phase(Phase::Idle) {
            create_ledgers(&cluster, &options.fleet.cluster, &options.fleet.population).await?;
        }
        idle_cost::start_backup(&cluster, options.retention).await?;
    }
    idle_ledgers.check_count().await?;
    if has_phase(Phase::Idle) {
        idle_cost::measure_idle_cost(&cluster, &idle_ledgers, &options.idle).await?;
        idle_cost::start_backup(&cluster, options.retention).await?;
    }
    if has_phase(Phase::Samples) {
        wakes::create_samples(&cluster, &options.fleet.cluster, &options.wakes, concurrency).await?;
    }
    if has_phase(Phase::Timers) {
        month_end::create_timers(&idle_ledgers, &options.month_end).await?;
    }
    if [Phase::Wakes, Phase::Search, Phase::MonthEnd].into_iter().any(has_phase) {
        let fleet = Fleet::create_in_cluster("million", &mut cluster, &options.fleet).await?;
        if has_phase(Phase::Wakes) {
            wakes::measure_wakes(&fleet, &options.fleet.cluster, &options.wakes, concurrency).await?;
        }
        if has_phase(Phase::Search) {
            search::measure_searches(&fleet, &idle_ledgers, &options.search).await?;
        }
        if has_phase(Phase::MonthEnd) {
            month_end::measure_month_end(&fleet, &idle_ledgers, &options.month_end).await?;
        }
        cluster.bulk.set_faults(FaultSettings::default()).await?;
        fleet.finish().await?;
    }
    if has_phase(Phase::Restart) {
        store_restart::measure_restart(&mut cluster, &options.fleet.cluster.common.store_urls).await?;
    }
    if has_phase(Phase::Audit) {
        idle_ledgers.audit_ledgers().await?;
    }
    println!("all checks passed");
    Ok(())
}

/// Runs `visit` for each index below `count`, on all worker threads, and returns the results in no particular order.
async fn visit_indexes<T: Send + 'static, F: Future<Output = anyhow::Result<T>> + Send>(
    label: &str,
    (count, concurrency): (u64, usize),
    visit: impl Fn(u64) -> F + Send + Sync + 'static,
) -> anyhow::Result<Vec<T>> {
    let (visit, next_index, started_at) = (Arc::new(visit), Arc::new(AtomicU64::new(0)), Instant::now());
    let mut tasks = JoinSet::new();
    for _ in 0..concurrency {
        let (visit, next_index) = (visit.clone(), next_index.clone());
        tasks.spawn(async move {
            let mut results = Vec::new();
            while let Some(index) = Some(next_index.fetch_add(1, Ordering::Relaxed)).filter(|index| *index < count) {
                results.push(visit(index).await.with_context(|| format!("ledger {index}"))?);
            }
            anyhow::Ok(results)
        });
    }
    let mut results = Vec::new();
    loop {
        match tokio::time::timeout(PROGRESS_INTERVAL, tasks.join_next()).await {
            Ok(Some(result)) => results.extend(result?.with_context(|| label.to_owned())?),
            Ok(None) => break,
            Err(_) => eprintln!("  {label}: {} of {count} started", next_index.load(Ordering::Relaxed).min(count)),
        }
    }
    eprintln!("{label}: {count} ledgers in {:.0?}", started_at.elapsed());
    Ok(results)
}
