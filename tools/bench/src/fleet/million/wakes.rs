//! The first step of offloaded ledgers of real size, which no cache holds, beside the load on the active ones.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use quirelog_client::Statement;
use quirelog_process::{parse_duration, parse_size_bytes};
use quirelog_testkit::FaultSettings;

use super::idle_ledgers::{build_sleepers, commit_and_offload};
use super::visit_indexes;
use crate::fleet::cluster::{BYTES_PER_MIB, FleetCluster, FleetClusterOptions, build_normal_bulk_settings};
use crate::fleet::ledger::Ledger;
use crate::fleet::ledger_file::{KeyKind, LedgerSpec};
use crate::fleet::monitor::read_metrics;
use crate::fleet::population::has_session;
use crate::fleet::run::{Fleet, print_stats};
use crate::fleet::step::{Invoice, Operation};
use crate::load::{LatencyStats, LoadPlan, run_open_loop};

/// Arrivals are random, so the period is this much longer than the samples last on average.
const DURATION_MARGIN: f64 = 1.1;
/// A session is indexed after two listings, which are 10 s apart, plus the time for the sessions of the first.
const INDEXING_DELAY: Duration = Duration::from_secs(25);
const INDEXING_POLL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(next_help_heading = "Wakes")]
pub struct WakeOptions {
    /// Number of samples: offloaded clones of ledgers of real size, each of which is woken once
    #[arg(long, value_name = "COUNT", default_value_t = 20_000, value_parser = clap::value_parser!(u64).range(1..))]
    samples: u64,
    /// Their sizes, each with its weight. Half of each size have random keys
    #[arg(long, value_name = "SIZE:WEIGHT", value_delimiter = ',', value_parser = parse_weighted_size,
        default_value = "128KiB:35,1MiB:35,6MiB:12,30MiB:12,150MiB:5,1GiB:1")]
    sample_sizes: Vec<(u64, u8)>,
    /// Wakes per second
    #[arg(long, value_name = "RATE", default_value_t = 2_000.0)]
    wake_rate: f64,
    /// Duration of the daily load before the first wake, whose second half is the baseline of the active ledgers
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "20s")]
    baseline: Duration,
}

fn parse_weighted_size(text: &str) -> anyhow::Result<(u64, u8)> {
    let (size, weight) = text.split_once(':').context("expected SIZE:WEIGHT")?;
    Ok((parse_size_bytes(size).map_err(anyhow::Error::msg)?, weight.parse::<std::num::NonZeroU8>()?.get()))
}

/// Returns each sample with its template.
async fn list_samples(
    cluster: &FleetClusterOptions,
    options: &WakeOptions,
) -> anyhow::Result<Vec<(Ledger, LedgerSpec)>> {
    let specs = options.sample_sizes.iter().flat_map(|&(size_bytes, weight)| {
        [KeyKind::Sequential, KeyKind::Random].map(|key_kind| (LedgerSpec { size_bytes, key_kind }, weight))
    });
    let files = try_join_all(specs.map(async |(spec, weight)| {
        anyhow::Ok(std::iter::repeat_n((cluster.prepare_ledger_file(spec).await?, spec), weight.into()))
    }));
    let files: Vec<_> = files.await?.into_iter().flatten().collect();
    let describe_sample = |index: u64| {
        // The prime spreads the sizes over the order of the wakes.
        let (file, spec) = files[(index * 7_919) as usize % files.len()].clone();
        (Ledger::new(format!("sample-{index}"), file, false), spec)
    };
    Ok((0..options.samples).map(describe_sample).collect())
}

pub async fn create_samples(
    cluster: &FleetCluster,
    cluster_options: &FleetClusterOptions,
    options: &WakeOptions,
    concurrency: usize,
) -> anyhow::Result<()> {
    let samples = list_samples(cluster_options, options).await?;
    let templates: std::collections::BTreeMap<_, _> =
        samples.iter().map(|(ledger, spec)| (*spec, &ledger.file)).collect();
    // An offloaded template has only objects, which a clone copies within the bucket.
    try_join_all(templates.into_iter().map(async |(spec, file)| {
        let id = format_template_id(spec);
        if !has_session(cluster, &id).await? {
            cluster.import_ledger(&id, file).await?;
        }
        anyhow::Ok(cluster.client.session(id).run_maintenance("offload").await?)
    }))
    .await?;
    let client = cluster.client.clone();
    let create_sample = move |index| {
        let (ledger, spec): &(Ledger, _) = &samples[index as usize];
        let (template, session) = (client.session(format_template_id(*spec)), client.session(&ledger.session_id));
        let client = client.clone();
        async move {
            if session.get_status().await.is_ok() {
                session.delete().await?;
            }
            template.clone_to(session.id()).await?;
            commit_and_offload(&client, session.id(), &[Statement::new("SELECT 1")], build_sleepers(index)?).await
        }
    };
    visit_indexes("creating samples", (options.samples, concurrency.div_ceil(4)), create_sample).await?;
    wait_for_workflow_index(cluster).await
}

/// The indexer reads each new sample, which after the restart would put it in the caches before its wake.
async fn wait_for_workflow_index(cluster: &FleetCluster) -> anyhow::Result<()> {
    let create_client = |url| cluster.create_client(url, INDEXING_DELAY, Duration::ZERO);
    let clients: Vec<_> = cluster.base.urls.chunks(1).map(create_client).collect::<Result<_, _>>()?;
    let read_counts =
        || try_join_all(clients.iter().map(|client| read_metrics(client, ["quirelog_workflow_indexings_total"])));
    tokio::time::sleep(INDEXING_DELAY).await;
    let mut counts = Vec::new();
    while std::mem::replace(&mut counts, read_counts().await?) != counts {
        tokio::time::sleep(INDEXING_POLL_INTERVAL).await;
    }
    Ok(())
}

fn format_template_id(spec: LedgerSpec) -> String {
    format!("offloaded-{}", spec.format_name())
}

pub async fn measure_wakes(
    fleet: &Fleet,
    cluster_options: &FleetClusterOptions,
    options: &WakeOptions,
    concurrency: usize,
) -> anyhow::Result<()> {
    let samples: Arc<[_]> = list_samples(cluster_options, options).await?.into();
    let duration = Duration::try_from_secs_f64(DURATION_MARGIN * options.samples as f64 / options.wake_rate)?;
    let outcomes = Arc::new(Mutex::new(Vec::new()));
    let script = async {
        tokio::time::sleep(options.baseline).await;
        let (started_at_s, earlier) = (fleet.record_event("wakes"), fleet.monitor.bulk.get_stats().await?);
        let (samples, client, outcomes, mut indexes) =
            (samples.clone(), fleet.client.clone(), outcomes.clone(), 0..samples.len());
        let plan = LoadPlan::new(options.wake_rate, duration, u32::MAX >> 8).without_progress();
        run_open_loop::<1, _>(plan, move |rng, sent_at| {
            let (samples, client, outcomes) = (samples.clone(), client.clone(), outcomes.clone());
            let (index, operation) = (indexes.next(), Operation::PostInvoice(Invoice::generate(rng)));
            (0, async move {
                if let Some(index) = index {
                    let result = samples[index].0.send_request(&client, operation).await;
                    outcomes.lock().push((index, sent_at.elapsed(), result.is_ok()));
                }
                true
            })
        })
        .await?;
        Ok((started_at_s, earlier, fleet.monitor.bulk.get_stats().await?))
    };
    let (started_at_s, earlier, later) = fleet.run_load(options.baseline + duration, script).await?;
    fleet
        .print_latency("before the wakes", started_at_s - options.baseline.as_secs_f64() / 2.0..started_at_s, |_| true);
    fleet.print_latency("during the wakes", started_at_s.., |_| true);

    let outcomes = std::mem::take(&mut *outcomes.lock());
    for size_bytes in options.sample_sizes.iter().map(|(size_bytes, _)| Some(*size_bytes)).chain([None]) {
        let mut stats = LatencyStats::default();
        let outcomes =
            outcomes.iter().filter(|(index, ..)| size_bytes.is_none_or(|size| samples[*index].1.size_bytes == size));
        outcomes.for_each(|(_, latency, is_success)| stats.record(*latency, *is_success));
        let size = size_bytes.map_or("all sizes".into(), |size| format!("{:.1} MiB", size as f64 / BYTES_PER_MIB));
        print_stats(&format!("first step of an offloaded ledger, {size}"), &stats);
    }
    let (get_count, wake_count) = (later.get_count - earlier.get_count, outcomes.len() as u64);
    let get_mib = (later.get_bytes - earlier.get_bytes) as f64 / BYTES_PER_MIB;
    println!("{wake_count} wakes, and meanwhile {get_count} GETs of {get_mib:.0} MiB by the whole cluster");
    ensure!(get_count >= wake_count, "the samples were cached; restart the serving processes with empty caches");

    fleet.monitor.bulk.set_faults(FaultSettings::default()).await?;
    let client = fleet.client.clone();
    let audit_sample = move |index| {
        let (samples, client) = (samples.clone(), client.clone());
        async move { samples[index as usize].0.audit(&client).await.map(drop) }
    };
    visit_indexes("auditing samples", (options.samples, concurrency.div_ceil(4)), audit_sample).await?;
    println!("audit: all {} samples match their acknowledged steps", options.samples);
    fleet.monitor.bulk.set_faults(build_normal_bulk_settings()).await
}
