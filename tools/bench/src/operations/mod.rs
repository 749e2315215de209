//! Times every operation other than a posted invoice, on a small and a large ledger, and checks each answer.
//!
//! Requests are sent one at a time to an otherwise idle cluster. The serving processes are restarted with empty caches
//! before each operation, so its first sample is a cold one.

mod ledger;
mod library;
mod requests;

use std::time::{Duration, Instant};

use anyhow::Context;
use clap::ValueEnum;
use ledger::Ledger;
use quirelog_process::{parse_duration, parse_size_bytes};
use requests::HttpOperation;

use crate::app::{LibraryOperation, configure_app};
use crate::fleet::cluster::{FleetCluster, FleetClusterOptions, build_normal_bulk_settings};
use crate::fleet::ledger_file::{KeyKind, LedgerSpec};

const SMALL_SIZE_BYTES: u64 = 256 << 10;
const SMALL_HISTORY_COUNT: u32 = 200;

#[derive(clap::Args)]
#[command(next_help_heading = "Scenario")]
pub struct OperationsOptions {
    #[command(flatten)]
    cluster: FleetClusterOptions,
    /// Size of the large ledger's own tables
    #[arg(long, value_parser = parse_size_bytes, default_value = "300MiB")]
    size: u64,
    /// Finished workflows of ten steps in the large ledger
    #[arg(long, value_name = "COUNT", default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(200..))]
    history: u32,
    /// Samples of each operation on each ledger
    #[arg(long, value_name = "COUNT", default_value_t = 200, value_parser = clap::value_parser!(u32).range(2..=200))]
    samples: u32,
    /// An HTTP operation takes no further sample after this time, once it has two
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "2s")]
    time_limit: Duration,
    /// Keep the serving processes running between operations
    #[arg(long)]
    no_restart: bool,
    /// Time only the operations whose label contains one of these texts
    #[arg(long, value_name = "TEXT", value_delimiter = ',', default_value = "", hide_default_value = true)]
    filter: Vec<String>,
}

pub async fn run_operations(options: OperationsOptions) -> anyhow::Result<()> {
    let mut cluster = FleetCluster::start(&options.cluster, configure_app).await?;
    let mut ledgers = Vec::new();
    for (id, size_bytes, history_count) in
        [("small", SMALL_SIZE_BYTES, SMALL_HISTORY_COUNT), ("large", options.size, options.history)]
    {
        let file =
            options.cluster.prepare_ledger_file(LedgerSpec { size_bytes, key_kind: KeyKind::Sequential }).await?;
        ledgers.push(Ledger::create(&cluster, id, file, history_count, options.samples).await?);
    }
    cluster.bulk.set_faults(build_normal_bulk_settings()).await?;

    println!("| Operation, ms | Small: first | p50 | max | Large: first | p50 | max |");
    for &operation in HttpOperation::value_variants() {
        measure_row(&options, &mut cluster, &mut ledgers, &format!("HTTP {operation:?}"), async |ledger| {
            let (started_at, mut samples) = (Instant::now(), Vec::new());
            for index in 0..ledger.count_available_samples(operation, options.samples) {
                if index < 2 || started_at.elapsed() < options.time_limit {
                    samples.push(ledger.time_request(operation, index).await?);
                }
            }
            Ok(samples)
        })
        .await?;
    }
    for &operation in LibraryOperation::value_variants() {
        let take_samples = async |ledger: &mut Ledger| ledger.time_library_operation(operation, options.samples).await;
        measure_row(&options, &mut cluster, &mut ledgers, &format!("Library {operation:?}"), take_samples).await?;
    }
    for ledger in &ledgers {
        ledger.check_totals().await?;
    }
    println!("all checks passed");
    Ok(())
}

async fn measure_row(
    options: &OperationsOptions,
    cluster: &mut FleetCluster,
    ledgers: &mut [Ledger],
    label: &str,
    take_samples: impl AsyncFn(&mut Ledger) -> anyhow::Result<Vec<Duration>>,
) -> anyhow::Result<()> {
    if !options.filter.iter().any(|text| label.contains(text)) {
        return Ok(());
    }
    if !options.no_restart {
        cluster.restart_servers().await?;
    }
    let mut row = format!("| {label} |");
    for ledger in ledgers {
        // The reply names the owner, and does not open the session.
        ledger.session.get_status().await?;
        let samples = take_samples(ledger).await;
        let mut samples = samples.with_context(|| format!("{label} failed on ledger {}", ledger.session.id()))?;
        let [first, later_samples @ ..] = &mut samples[..] else { anyhow::bail!("{label} has no sample") };
        later_samples.sort_unstable();
        for sample in [Some(&*first), later_samples.get(later_samples.len() / 2), later_samples.last()] {
            let time_ms = sample.context("there are fewer than two samples")?.as_secs_f64() * 1e3;
            row += &format!(" {time_ms:.*} |", [1.0, 10.0, 100.0].iter().filter(|&&limit| time_ms < limit).count());
        }
    }
    println!("{row}");
    Ok(())
}
