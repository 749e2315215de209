//! Posts invoices to one ledger that has the cluster to itself, at one rate or at a rising series of them.

use std::sync::Arc;
use std::time::Duration;

use quirelog_process::{parse_duration, parse_size_bytes};
use quirelog_testkit::FaultSettings;
use uuid::Uuid;

use super::cluster::{
    BYTES_PER_MIB, FleetCluster, FleetClusterOptions, build_normal_bulk_settings, configure_retention,
    format_bulk_traffic,
};
use super::ledger::Ledger;
use super::ledger_file::{KeyKind, LedgerSpec};
use super::step::{Invoice, Operation};
use crate::floor::format_baseline_comparison;
use crate::load::{LatencyStats, LoadPlan, SATURATED_P50_MS, run_open_loop};

#[derive(clap::Args)]
#[command(next_help_heading = "Scenario")]
pub struct OneLedgerOptions {
    /// Size of the ledger at the start
    #[arg(long, value_parser = parse_size_bytes, default_value = "2GiB")]
    size: u64,
    /// Kind of the row keys and the idempotency keys
    #[arg(long, default_value = "random")]
    keys: KeyKind,
    /// Steps per second, ascending and separated by commas. The rates after a saturated one are skipped
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..), default_value = "2000")]
    rates: Vec<u32>,
    /// Duration of each rate's load before the measurement
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "1m")]
    warm_up: Duration,
    /// Duration of each rate's measurement
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "10m")]
    duration: Duration,
    /// The highest rate is the highest whose p99 is within this
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "15ms")]
    p99_limit: Duration,
    #[command(flatten)]
    cluster: FleetClusterOptions,
}

pub async fn run_scenario(options: OneLedgerOptions) -> anyhow::Result<()> {
    let spec = LedgerSpec { size_bytes: options.size, key_kind: options.keys };
    let file = options.cluster.prepare_ledger_file(spec).await?;
    let mut cluster = FleetCluster::start(&options.cluster, configure_retention).await?;
    let ledger = Arc::new(Ledger::new(format!("one-{}", Uuid::new_v4()), file, true));
    cluster.bulk.set_faults(FaultSettings::default()).await?;
    cluster.import_ledger(&ledger.session_id, &ledger.file).await?;
    cluster.prepare_for_load().await?;
    cluster.bulk.set_faults(build_normal_bulk_settings()).await?;

    let mut lines = vec![format!("ledger: {:.0} MiB", ledger.file.size_bytes as f64 / BYTES_PER_MIB)];
    let mut highest_rate = 0;
    for &rate in &options.rates {
        post_invoices(&cluster, &ledger, rate, options.warm_up).await?;
        let (bulk_before, retry_count_before) = (cluster.bulk.get_stats().await?, cluster.client.get_retry_count());
        let stages_before = cluster.base.stages.take_sample().await;
        let (stats, floor) = tokio::try_join!(
            post_invoices(&cluster, &ledger, rate, options.duration),
            cluster.base.floor.measure_latency(options.duration)
        )?;
        lines.push(format!(
            "{rate} steps/s: {stats}, {} retries",
            cluster.client.get_retry_count() - retry_count_before
        ));
        lines.extend(floor.map(|floor| format!("  {}", format_baseline_comparison(&floor, &stats))));
        let stages = cluster.base.stages.take_sample().await.subtract(&stages_before);
        let step_count = stats.get_success_count() as f64;
        let bulk_traffic = format_bulk_traffic(&bulk_before, &cluster.bulk.get_stats().await?, step_count);
        lines.push(format!("  {bulk_traffic}{stages}"));
        if stats.get_quantile_ms(0.99) <= options.p99_limit.as_secs_f64() * 1e3 {
            highest_rate = rate;
        } else if stats.get_quantile_ms(0.5) > SATURATED_P50_MS {
            break;
        }
    }
    ledger.audit(&cluster.client).await?;
    println!("{}\nhighest rate with p99 <= {:?}: {highest_rate}/s", lines.join("\n"), options.p99_limit);
    println!("all checks passed");
    Ok(())
}

async fn post_invoices(
    cluster: &FleetCluster,
    ledger: &Arc<Ledger>,
    rate_per_s: u32,
    duration: Duration,
) -> anyhow::Result<LatencyStats> {
    let (client, shared_ledger) = (cluster.client.clone(), ledger.clone());
    let load = run_open_loop(LoadPlan::with_bounded_backlog(rate_per_s, duration), move |rng, _| {
        let (client, ledger, invoice) = (client.clone(), shared_ledger.clone(), Invoice::generate(rng));
        (0, async move { ledger.send_request(&client, Operation::PostInvoice(invoice)).await.is_ok() })
    });
    tokio::select! {
        result = load => result.map(|[stats]| stats),
        never = ledger.resolve_periodically(&cluster.client, 0.0) => match never {},
    }
}
