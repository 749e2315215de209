//! `quirelog-bench post-invoice`: the highest rate of small transactions that meets a p99 limit.

mod measure;
mod plot;
mod postgres;
mod postgres_cluster;
mod quirelog;
mod workload;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Context;
use measure::{P99_LIMIT_MS, RateResult};
pub use measure::{WorkloadOptions, measure_rates};
use postgres::PostgresBackend;
use postgres_cluster::{PostgresCluster, PostgresOptions};
pub(crate) use quirelog::QuirelogBackend;
pub(crate) use workload::create_invoice_generator;
pub use workload::{Backend, ExpectedTotals, Invoice, LedgerTotals};

use crate::cluster::{BenchCluster, ClusterOptions};

/// An upper estimate.
const POSTGRES_WAL_BYTES_PER_STEP: f64 = 2000.0;
/// The default of `init-store`. A local cluster has less.
const HOT_BUDGET_BYTES: u64 = 64 << 30;

#[derive(Clone, Debug, clap::Args)]
#[command(mut_arg("shards", |arg| arg.default_value("3")))]
pub struct PostInvoiceOptions {
    /// Steps per second, ascending and separated by commas. The rates after a saturated one are skipped
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..),
        default_value = "20000,40000,60000,80000,90000,100000,110000,120000,140000")]
    pub rates: Vec<u32>,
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
    pub postgres: PostgresOptions,
}

pub async fn run_post_invoice(options: PostInvoiceOptions) -> anyhow::Result<()> {
    let results = measure_quirelog(&options).await?;
    let postgres_results = measure_postgres(&options).await?;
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

/// Returns no results without `--postgres-bin`.
async fn measure_postgres(options: &PostInvoiceOptions) -> anyhow::Result<Vec<RateResult>> {
    let PostInvoiceOptions { postgres, workload, .. } = options;
    if postgres.postgres_bin.is_none() {
        return Ok(Vec::new());
    }
    let cluster = PostgresCluster::start(postgres, &options.cluster).await?;
    let rates = postgres.postgres_rates.iter().copied().map(f64::from);
    let step_count = rates.clone().sum::<f64>() * workload.duration.as_secs_f64()
        + rates.take(1).sum::<f64>() * workload.warmup.as_secs_f64();
    cluster.preallocate_wal((step_count * POSTGRES_WAL_BYTES_PER_STEP) as u64).await?;
    let backend = PostgresBackend::create_ledgers(cluster, workload.ledgers, postgres).await?;
    measure_rates(backend, Some(options.cluster.parent_dir.clone()), workload, &postgres.postgres_rates).await
}

async fn measure_quirelog(options: &PostInvoiceOptions) -> anyhow::Result<Vec<RateResult>> {
    let cluster = BenchCluster::start(&options.cluster, |dev| dev.hot_budget = Some(HOT_BUDGET_BYTES)).await?;
    if options.cluster.cpus.is_some() && !options.share_cores {
        cluster.partition_cores(options.cluster.server_threads.into())?;
    }
    let start = Instant::now();
    let backend = QuirelogBackend::create_ledgers(&cluster, options.workload.ledgers as usize).await?;
    eprintln!("created {} ledgers in {:.1?}", options.workload.ledgers, start.elapsed());
    let data_directory = cluster.local.is_some().then(|| options.cluster.parent_dir.clone());
    measure_rates(backend, data_directory, &options.workload, &options.rates).await
}

/// Returns 0 if no rate met the limit.
fn find_highest_rate(results: &[RateResult]) -> u32 {
    let passing_results = results.iter().filter(|result| result.stats.get_quantile_ms(0.99) <= P99_LIMIT_MS);
    passing_results.map(|result| result.rate_per_s).max().unwrap_or(0)
}
