//! One run of the fleet workload: creates the ledgers, applies load, records every step, and audits the result.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quirelog_client::Client;
use quirelog_dev::Role;
use quirelog_process::parse_size_bytes;
use quirelog_testkit::read_metric;
use rand::RngExt;
use rand_distr::{Distribution, Zipf};

use super::cluster::{BYTES_PER_MIB, FleetCluster, FleetClusterOptions, build_normal_bulk_settings};
use super::ledger::Ledger;
use super::monitor::{ClusterSample, Monitor, SAMPLE_INTERVAL};
use super::step::{Operation, REQUESTS_PER_100_STEPS};
use super::timeline::draw_timeline;
use crate::load::{Completion, LatencyStats, LoadPlan, run_open_loop};

/// The midpoints of five equal parts of the log-uniform range from 64 KiB to 2 MiB.
const SMALL_SIZES_BYTES: [u64; 5] = [91 << 10, 181 << 10, 362 << 10, 724 << 10, 1448 << 10];
const LARGE_STEP_SHARE: f64 = 0.2;
const ZIPF_EXPONENT: f64 = 0.8;
const MAX_IN_FLIGHT_COUNT: u32 = 16_000;
const CONCURRENT_LEDGER_COUNT: usize = 64;
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(next_help_heading = "Scenario")]
pub struct FleetOptions {
    #[command(flatten)]
    pub cluster: FleetClusterOptions,
    /// Number of small ledgers
    #[arg(long, value_name = "COUNT", default_value_t = 2_350, value_parser = clap::value_parser!(u32).range(1..))]
    small_ledgers: u32,
    /// Number of large ledgers
    #[arg(long, value_name = "COUNT", default_value_t = 150, value_parser = clap::value_parser!(u32).range(1..))]
    large_ledgers: u32,
    /// Sizes of the files that the large ledgers are cloned from, in equal numbers
    #[arg(long, value_name = "SIZE", value_delimiter = ',', value_parser = parse_size_bytes, default_value = "300MiB,1350MiB,6GiB")]
    large_sizes: Vec<u64>,
    /// Steps per second
    #[arg(long, default_value_t = 1_000.0)]
    rate: f64,
    /// Where to write the timeline [default: SCENARIO.svg in --ledger-dir]
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

/// A request other than a query. Times are seconds since the start of the run.
pub struct StepSample {
    pub sent_at_s: f64,
    pub latency: Duration,
    pub ledger_index: usize,
    pub is_success: bool,
}

/// What a run has recorded. Its size is proportional to the run's duration.
#[derive(Default)]
pub struct Recording {
    pub steps: Vec<StepSample>,
    pub cluster_samples: Vec<ClusterSample>,
    pub events: Vec<(f64, String)>,
    pub error_counts: BTreeMap<String, u64>,
}

pub struct Fleet {
    /// The small ledgers, then the large ones, each from the most to the least active.
    pub ledgers: Vec<Ledger>,
    pub client: Client,
    pub monitor: Monitor,
    pub recording: Mutex<Recording>,
    rate_per_s: f64,
    plot_path: PathBuf,
}

impl Fleet {
    /// The load generator abandons an attempt after `attempt_timeout`.
    pub async fn create(
        scenario_name: &str,
        options: &FleetOptions,
        attempt_timeout: Duration,
    ) -> anyhow::Result<(FleetCluster, Arc<Self>)> {
        let mut cluster = FleetCluster::start(&options.cluster, |_| {}).await?;
        let mut ledgers = create_ledgers(&cluster, options, false).await?;
        ledgers.extend(create_ledgers(&cluster, options, true).await?);
        cluster.restart_servers().await?;
        cluster.bulk.set_faults(build_normal_bulk_settings()).await?;
        let total_gib =
            ledgers.iter().map(|ledger| ledger.file.size_bytes as f64).sum::<f64>() / BYTES_PER_MIB / 1024.0;
        println!(
            "fleet: {} small and {} large ledgers, {total_gib:.0} GiB",
            options.small_ledgers, options.large_ledgers
        );

        // Opens every ledger, and lets the client learn its owner.
        let client = cluster.create_client(attempt_timeout, RETRY_TIMEOUT)?;
        let requests = stream::iter(&ledgers).map(|ledger| ledger.send_request(&client, Operation::PayInvoice));
        requests.buffer_unordered(CONCURRENT_LEDGER_COUNT).try_collect::<()>().await.context("cannot open a ledger")?;

        let servers = cluster.processes.list_nodes(Role::Server);
        // Scenarios stop the first serving process, so the monitor asks the last.
        let monitor_client = Client::new(servers.last().map(|node| &node.url))?;
        let monitor =
            Monitor { client: monitor_client, bulk: cluster.bulk.clone(), servers, started_at: Instant::now() };
        let default_plot_path = options.cluster.ledger_dir.join(format!("{scenario_name}.svg"));
        let plot_path = options.plot.clone().unwrap_or(default_plot_path);
        let fleet = Self { ledgers, client, monitor, recording: Mutex::default(), rate_per_s: options.rate, plot_path };
        Ok((cluster, Arc::new(fleet)))
    }

    pub fn get_time_s(&self) -> f64 {
        self.monitor.started_at.elapsed().as_secs_f64()
    }

    /// Marks the timeline, and returns the time.
    pub fn record_event(&self, label: &str) -> f64 {
        let time_s = self.get_time_s();
        self.recording.lock().events.push((time_s, label.to_owned()));
        time_s
    }

    /// Applies the workload for `duration`, and samples the cluster, while `script` injects the scenario's faults.
    pub async fn run_load<T>(
        self: &Arc<Self>,
        duration: Duration,
        script: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let small_count = self.ledgers.partition_point(|ledger| !ledger.is_large);
        let small_ranks = Zipf::new(small_count as f64, ZIPF_EXPONENT)?;
        let large_ranks = Zipf::new((self.ledgers.len() - small_count) as f64, ZIPF_EXPONENT)?;
        let rate_per_s = self.rate_per_s * f64::from(REQUESTS_PER_100_STEPS) / 100.0;
        let fleet = self.clone();
        let plan = LoadPlan { rate_per_s, duration, max_in_flight_count: MAX_IN_FLIGHT_COUNT };
        let load = run_open_loop::<1, _>(plan, move |rng| {
            let (first_index, ranks) =
                if rng.random_bool(LARGE_STEP_SHARE) { (small_count, large_ranks) } else { (0, small_ranks) };
            let ledger_index = first_index + ranks.sample(rng) as usize - 1;
            let operation = Operation::generate(rng, fleet.ledgers[ledger_index].file.invoice_count);
            (0, fleet.clone().send_and_record(ledger_index, operation, Instant::now()))
        });
        let ([stats], value) = tokio::select! {
            result = async { tokio::try_join!(load, script) } => result?,
            never = self.sample_cluster() => match never {},
        };
        let error_counts = &self.recording.lock().error_counts;
        println!("all requests: {} succeeded, {stats}; errors by code: {error_counts:?}", stats.get_success_count());
        // The load engine drops requests above its limit, and the recording would not show them as failures.
        let dropped_count = stats.error_count - error_counts.values().sum::<u64>();
        ensure!(dropped_count == 0, "{dropped_count} requests exceeded the limit of {MAX_IN_FLIGHT_COUNT} in flight");
        Ok(value)
    }

    async fn send_and_record(
        self: Arc<Self>,
        ledger_index: usize,
        operation: Operation,
        sent_at: Instant,
    ) -> Completion {
        let result = self.ledgers[ledger_index].send_request(&self.client, operation).await;
        let (latency, is_success) = (sent_at.elapsed(), result.is_ok());
        let mut recording = self.recording.lock();
        if let Err(error) = result {
            *recording.error_counts.entry(error.code().unwrap_or("transport").to_owned()).or_default() += 1;
        }
        if !matches!(operation, Operation::QueryBalance) {
            let sent_at_s = (sent_at - self.monitor.started_at).as_secs_f64();
            recording.steps.push(StepSample { sent_at_s, latency, ledger_index, is_success });
        }
        Completion { is_success, retry_count: 0 }
    }

    async fn sample_cluster(&self) -> std::convert::Infallible {
        loop {
            match self.monitor.take_sample().await {
                Ok(sample) => self.recording.lock().cluster_samples.push(sample),
                Err(error) => eprintln!("skipped a cluster sample: {error:#}"),
            }
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// Prints the latency of the steps sent in `period_s` to the ledgers whose index `includes_ledger` accepts.
    pub fn print_latency(&self, label: &str, period_s: impl RangeBounds<f64>, includes_ledger: impl Fn(usize) -> bool) {
        let mut stats = [LatencyStats::default(), LatencyStats::default()];
        for step in &self.recording.lock().steps {
            if period_s.contains(&step.sent_at_s) && includes_ledger(step.ledger_index) {
                step.add_to(&mut stats[usize::from(self.ledgers[step.ledger_index].is_large)]);
            }
        }
        for (class, stats) in ["small", "large"].iter().zip(stats) {
            println!("{label}, {class} ledgers: {}", format_stats(&stats));
        }
    }

    /// Sums a metric over the serving processes, which must all be running.
    pub async fn sum_metric(&self, series: &str) -> anyhow::Result<f64> {
        let requests = self.monitor.servers.iter().map(|node| read_metric(&node.url, series));
        Ok(futures::future::try_join_all(requests).await?.into_iter().sum())
    }

    /// Draws the timeline and audits every ledger. Returns the lateness of each scheduled invoice.
    pub async fn finish(&self) -> anyhow::Result<Vec<Duration>> {
        draw_timeline(&self.plot_path, &self.recording.lock(), &self.ledgers)?;
        println!("timeline: {}", self.plot_path.display());
        let audits = stream::iter(&self.ledgers).map(async |ledger| {
            ledger.audit(&self.client).await.with_context(|| format!("audit of {} failed", ledger.session_id))
        });
        let timer_delays = audits.buffer_unordered(CONCURRENT_LEDGER_COUNT).try_concat().await?;
        let overwrite_count = self.monitor.bulk.get_stats().await?.overwrite_count;
        ensure!(overwrite_count == 0, "{overwrite_count} bulk objects were overwritten");
        println!("audit: all {} ledgers match their acknowledged steps", self.ledgers.len());
        Ok(timer_delays)
    }
}

impl StepSample {
    pub fn add_to(&self, stats: &mut LatencyStats) {
        stats.record(self.latency, Completion { is_success: self.is_success, retry_count: 0 });
    }
}

pub fn format_stats(stats: &LatencyStats) -> String {
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| stats.get_quantile_ms(quantile));
    let (success_count, error_count) = (stats.get_success_count(), stats.error_count);
    format!("p50 {p50:.1}, p99 {p99:.1}, max {max:.0} ms; {success_count} succeeded, {error_count} failed")
}

/// Imports one file per size and clones it.
async fn create_ledgers(cluster: &FleetCluster, options: &FleetOptions, is_large: bool) -> anyhow::Result<Vec<Ledger>> {
    let (class, ledger_count, sizes_bytes) = match is_large {
        true => ("large", options.large_ledgers, &options.large_sizes[..]),
        false => ("small", options.small_ledgers, &SMALL_SIZES_BYTES[..]),
    };
    eprintln!("creating {ledger_count} {class} ledgers");
    let imports = sizes_bytes.iter().enumerate().map(async |(index, &size_bytes)| {
        let (session_id, file) =
            (format!("{class}-template-{index}"), options.cluster.prepare_ledger_file(size_bytes).await?);
        cluster.import_ledger(&session_id, &file).await?;
        anyhow::Ok((cluster.client.session(session_id), file))
    });
    let templates = futures::future::try_join_all(imports).await?;
    let clones =
        stream::iter((0..ledger_count).zip(templates.iter().cycle())).map(async |(index, (template, file))| {
            let session_id = format!("{class}-{index}");
            template.clone_to(&session_id).await.with_context(|| format!("cannot create {session_id}"))?;
            Ok(Ledger::new(session_id, file.clone(), is_large))
        });
    clones.buffered(CONCURRENT_LEDGER_COUNT).try_collect().await
}
