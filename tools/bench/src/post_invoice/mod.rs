//! `quirelog-bench post-invoice`: the highest rate of small transactions that meets a p99 limit.
//!
//! A system is aged once and then runs all rates, so a higher rate finds older ledgers.

mod libsql;
mod measure;
mod plot;
mod postgres;
mod postgres_cluster;
mod quirelog;
mod slow_steps;
mod step;
mod workers;
mod workload;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, ensure};
use measure::{P99_LIMIT_MS, RateResult};
pub use measure::{WorkloadOptions, measure_checked_rates};
use postgres::PostgresBackend;
use postgres_cluster::{PostgresCluster, PostgresOptions};
pub(crate) use quirelog::{QuirelogBackend, Transport};
use quirelog_client::{Client, ClientOptions};
pub use slow_steps::{SlowStepReport, StepTiming};
pub(crate) use step::{StepKind, WORKFLOW_NAME, run_invoice_workflow};
pub(crate) use workers::{WorkerOptions, Workers};
pub(crate) use workload::create_invoice_generator;
pub use workload::{Backend, ExpectedTotals, Invoice, LedgerTotals};

use crate::app::configure_app;
use crate::cluster::{BenchCluster, ClusterOptions};
use crate::floor::BaselineProbe;

/// An upper estimate.
const POSTGRES_WAL_BYTES_PER_STEP: f64 = 2000.0;
/// The default of `init-store`. A local cluster has less.
const HOT_BUDGET_BYTES: u64 = 64 << 30;

#[derive(Clone, Debug, clap::Args)]
#[command(mut_arg("shards", |arg| arg.default_value("3")))]
pub struct PostInvoiceOptions {
    /// Steps per second, ascending and separated by commas. The rates after a saturated one are skipped. With no
    /// value, only PostgreSQL runs
    #[arg(long, num_args = 0.., value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..),
        default_value = "20000,40000,60000,70000,80000,90000,100000,110000,120000")]
    pub rates: Vec<u32>,
    /// How a client posts an invoice. The aging always uses batches
    #[arg(long, value_name = "KIND", default_value = "batch")]
    pub step: StepKind,
    /// Instances of the Rust client, each with connections of its own, that share the ledgers
    #[arg(long, value_name = "COUNT", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    pub clients: u16,
    /// Let the clients send each step as an HTTP request instead of on their streams
    #[arg(long)]
    pub http: bool,
    /// Let all nodes share --cpus. By default each serving process gets one core per thread, and the stores the rest
    #[arg(long)]
    pub share_cores: bool,
    /// Write an SVG plot of latency against throughput
    #[arg(long, value_name = "FILE")]
    pub plot: Option<PathBuf>,
    #[command(flatten)]
    pub workload: WorkloadOptions,
    #[command(flatten)]
    pub cluster: ClusterOptions,
    #[command(flatten)]
    pub workers: WorkerOptions,
    #[command(flatten)]
    pub postgres: PostgresOptions,
}

pub async fn run_post_invoice(options: PostInvoiceOptions) -> anyhow::Result<()> {
    let is_workflow = options.step == StepKind::Workflow;
    ensure!(is_workflow || options.workers.worker_command.is_none(), "--worker-command needs --step workflow");
    ensure!(!is_workflow || options.postgres.postgres_bin.is_none(), "--postgres-bin cannot run --step workflow");
    ensure!(
        options.step == StepKind::Batch || options.postgres.postgres_pipeline_depth == 1,
        "--postgres-pipeline-depth needs --step batch"
    );
    let results = if options.rates.is_empty() { Vec::new() } else { measure_quirelog(&options).await? };
    let postgres_results = match options.postgres.postgres_bin {
        Some(_) => measure_postgres(&options).await?,
        None => Vec::new(),
    };
    results.iter().chain(&postgres_results).for_each(|result| println!("{result}"));
    let (rate, postgres_rate) = (find_highest_rate(&results), find_highest_rate(&postgres_results));
    print!("highest rate with p99 <= {P99_LIMIT_MS} ms: quirelog {rate}/s");
    if !postgres_results.is_empty() {
        print!(", postgres {postgres_rate}/s");
    }
    if postgres_rate > 0 {
        print!(", ratio {:.2}", f64::from(rate) / f64::from(postgres_rate));
    }
    println!();
    let Some(path) = &options.plot else { return Ok(()) };
    plot::write_plot(path, [&results, &postgres_results]).with_context(|| format!("cannot write {}", path.display()))
}

async fn measure_postgres(options: &PostInvoiceOptions) -> anyhow::Result<Vec<RateResult>> {
    let PostInvoiceOptions { postgres, workload, .. } = options;
    let cluster = PostgresCluster::start(postgres, &options.cluster, workload.duration).await?;
    let max_rate_per_s = postgres.postgres_rates.iter().copied().max().unwrap_or(0);
    let step_count = f64::from(max_rate_per_s) * (workload.warmup + workload.duration).as_secs_f64();
    // WAL is kept for two checkpoint intervals.
    cluster.preallocate_wal((2.0 * step_count * POSTGRES_WAL_BYTES_PER_STEP) as u64).await?;
    let backend = PostgresBackend::create_ledgers(cluster, workload.ledgers, options.step, postgres).await?;
    let data_directory = Some(options.cluster.parent_dir.clone());
    measure_checked_rates(backend, data_directory, BaselineProbe::default(), workload, &postgres.postgres_rates).await
}

async fn measure_quirelog(options: &PostInvoiceOptions) -> anyhow::Result<Vec<RateResult>> {
    let cluster = BenchCluster::start(&options.cluster, |dev| {
        dev.hot_budget = Some(HOT_BUDGET_BYTES);
        if options.step == StepKind::Workflow && options.workers.worker_command.is_none() {
            configure_app(dev);
        }
    });
    let cluster = cluster.await?;
    let workers = Workers::start(&options.workers, &options.cluster, &cluster).await?;
    if options.cluster.cpus.is_some() && !options.share_cores {
        cluster.partition_cores(options.cluster.server_threads.into(), &workers.list_pids())?;
    }
    let start = Instant::now();
    let client_options = ClientOptions { uses_stream: !options.http, ..cluster.client_options.clone() };
    let clients = (0..options.clients).map(|_| Client::with_options(&cluster.urls, client_options.clone()));
    let transport = Transport::Clients(clients.collect::<Result<_, _>>()?);
    let backend = QuirelogBackend::create_ledgers(&cluster, transport, options.workload.ledgers as usize).await?;
    let backend = backend.with_step(options.step, &workers.list_pids());
    if options.step == StepKind::Workflow {
        backend.run_first_workflows().await?;
    }
    eprintln!("created {} ledgers in {:.1?}", options.workload.ledgers, start.elapsed());
    let data_directory = cluster.local.is_some().then(|| options.cluster.parent_dir.clone());
    measure_checked_rates(backend, data_directory, cluster.floor.clone(), &options.workload, &options.rates).await
}

/// Returns 0 if no rate met the limit.
fn find_highest_rate(results: &[RateResult]) -> u32 {
    let passing_results = results.iter().filter(|result| result.stats.get_quantile_ms(0.99) <= P99_LIMIT_MS);
    passing_results.map(|result| result.rate_per_s).max().unwrap_or(0)
}
