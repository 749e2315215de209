//! `quirelog-bench post-invoice`: the highest rate of small transactions that meets a p99 limit.

mod measure;
mod postgres;
mod postgres_cluster;
mod quirelog;
mod workload;

use std::time::Instant;

use measure::{P99_LIMIT_MS, RateResult};
pub use measure::{WorkloadOptions, measure_rates};
use postgres::PostgresBackend;
use postgres_cluster::{PostgresCluster, PostgresOptions};
use quirelog::QuirelogBackend;
pub use workload::{Backend, ExpectedTotals, Invoice, LedgerTotals};

use crate::cluster::{BenchCluster, ClusterOptions};

/// An upper estimate.
const POSTGRES_WAL_BYTES_PER_STEP: f64 = 2500.0;

#[derive(Clone, Debug, clap::Args)]
pub struct PostInvoiceOptions {
    /// Steps per second, ascending and separated by commas. The rates after a saturated one are skipped
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..),
        default_value = "20000,30000,40000,50000,60000,80000,100000")]
    pub rates: Vec<u32>,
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
    Ok(())
}

/// Returns no results without `--postgres-bin`.
async fn measure_postgres(options: &PostInvoiceOptions) -> anyhow::Result<Vec<RateResult>> {
    let PostInvoiceOptions { postgres, workload, .. } = options;
    if postgres.postgres_bin.is_none() {
        return Ok(Vec::new());
    }
    let cluster = PostgresCluster::start(postgres, &options.cluster).await?;
    let rate_sum: f64 = postgres.postgres_rates.iter().copied().map(f64::from).sum();
    let step_count = rate_sum * (workload.duration + workload.warmup).as_secs_f64();
    cluster.preallocate_wal((step_count * POSTGRES_WAL_BYTES_PER_STEP) as u64).await?;
    let backend = PostgresBackend::create_ledgers(cluster, workload.ledgers, postgres.postgres_connections).await?;
    measure_rates(backend, workload, &postgres.postgres_rates).await
}

async fn measure_quirelog(options: &PostInvoiceOptions) -> anyhow::Result<Vec<RateResult>> {
    let cluster = BenchCluster::start(&options.cluster, |_| {}).await?;
    let start = Instant::now();
    let backend = QuirelogBackend::create_ledgers(&cluster, options.workload.ledgers as usize).await?;
    eprintln!("created {} ledgers in {:.1?}", options.workload.ledgers, start.elapsed());
    measure_rates(backend, &options.workload, &options.rates).await
}

/// Returns 0 if no rate met the limit.
fn find_highest_rate(results: &[RateResult]) -> u32 {
    let passing_results = results.iter().filter(|result| result.stats.get_quantile_ms(0.99) <= P99_LIMIT_MS);
    passing_results.map(|result| result.rate_per_s).max().unwrap_or(0)
}
