//! One run of the fleet workload: creates the ledgers, applies load, records every step, and audits the result.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use parking_lot::Mutex;
use quirelog_client::Client;
use quirelog_testkit::FaultSettings;

use super::cluster::{
    BYTES_PER_MIB, FleetCluster, FleetClusterOptions, build_normal_bulk_settings, configure_retention,
};
use super::generator::{Generator, LoadPhase, LoadReport, StepSample};
use super::ledger::Ledger;
use super::monitor::{ClusterSample, Monitor, SAMPLE_INTERVAL};
use super::population::{
    CONCURRENT_LEDGERS_PER_SERVER, PopulationOptions, check_clones_share_no_cache, create_ledgers,
};
use super::remote_generator::{FleetDescription, RemoteGenerators};
use super::timeline::draw_timeline;
use crate::load::{LatencyStats, wait_for_start};

const METRICS_TIMEOUT: Duration = Duration::from_secs(5);
/// The default of `--promotion-threshold`.
const PROMOTION_THRESHOLD_BYTES: u64 = 8 << 20;
/// Small ledgers outgrow the threshold roughly in the order of their activity, so only the next ones are watched.
const MIN_WATCHED_LEDGER_COUNT: usize = 16;
const SIZE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// An outgrown ledger started small, and has since exceeded the promotion threshold.
const CLASS_NAMES: [&str; 3] = ["small", "outgrown", "large"];

#[derive(clap::Args)]
#[command(next_help_heading = "Scenario")]
pub struct FleetOptions {
    #[command(flatten)]
    pub cluster: FleetClusterOptions,
    #[command(flatten)]
    pub population: PopulationOptions,
    /// Steps per second
    #[arg(long, default_value_t = 1_000.0)]
    pub rate: f64,
    /// Steps for each full report, and for each batch of 1,000 rows, on a random large ledger; 0 for none. The default
    /// is one an hour for each of 3,000 large ledgers at 20,000 steps/s
    #[arg(long, value_name = "COUNT", default_value_t = 24_000)]
    steps_per_report: u32,
    /// Requests that one generator may have in flight. Without TLS, each takes a file descriptor
    #[arg(long, value_name = "COUNT", default_value_t = 16_000)]
    max_in_flight: u32,
    /// Number of `quirelog-bench generator` processes that share the load. With 0, this process generates it
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    generators: usize,
    /// The address that the generators connect to
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7430")]
    listen: String,
    /// Start the load at this time, such as 2030-01-31T12:00:00Z, so that faults from outside can be timed against it
    #[arg(long, value_name = "TIME")]
    start_at: Option<Timestamp>,
    /// Where to write the timeline [default: SCENARIO.svg in --ledger-dir]
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

/// What a run has recorded. Its size is proportional to the run's duration.
#[derive(Default)]
pub struct Recording {
    pub load: LoadReport,
    pub cluster_samples: Vec<ClusterSample>,
    pub events: Vec<(f64, String)>,
    /// When each small ledger was first seen above the promotion threshold, by its index.
    pub outgrown_at_s: BTreeMap<usize, f64>,
}

impl Recording {
    /// Returns an index of `CLASS_NAMES`.
    pub fn classify_step(&self, step: &StepSample, ledgers: &[Ledger]) -> usize {
        let has_outgrown = self.outgrown_at_s.get(&step.ledger_index).is_some_and(|&time_s| time_s < step.sent_at_s);
        if ledgers[step.ledger_index].is_large { 2 } else { usize::from(has_outgrown) }
    }
}

enum LoadSource {
    Local(Arc<Generator>),
    Remote(tokio::sync::Mutex<RemoteGenerators>),
}

pub struct Fleet {
    /// The small ledgers, then the large ones, each from the most to the least active.
    pub ledgers: Arc<[Ledger]>,
    pub client: Client,
    pub monitor: Monitor,
    pub recording: Mutex<Recording>,
    load_source: LoadSource,
    rate_per_s: f64,
    steps_per_report: u32,
    max_in_flight_count: u32,
    plot_path: PathBuf,
}

impl Fleet {
    pub async fn create(scenario_name: &str, options: &FleetOptions) -> anyhow::Result<(FleetCluster, Arc<Self>)> {
        let mut cluster = FleetCluster::start(&options.cluster, configure_retention).await?;
        let fleet = Self::create_in_cluster(scenario_name, &mut cluster, options).await?;
        Ok((cluster, fleet))
    }

    pub async fn create_in_cluster(
        scenario_name: &str,
        cluster: &mut FleetCluster,
        options: &FleetOptions,
    ) -> anyhow::Result<Arc<Self>> {
        cluster.bulk.set_faults(FaultSettings::default()).await?;
        let ledgers = create_ledgers(cluster, &options.cluster, &options.population).await?;
        cluster.prepare_for_load().await?;
        check_clones_share_no_cache(cluster, &options.population).await?;
        cluster.bulk.set_faults(build_normal_bulk_settings()).await?;
        let total_gib =
            ledgers.iter().map(|ledger| ledger.file.size_bytes as f64).sum::<f64>() / BYTES_PER_MIB / 1024.0;
        println!(
            "fleet: {} small and {} large ledgers, {total_gib:.1} GiB",
            options.population.small_ledgers, options.population.large_ledgers
        );

        let urls = cluster.base.urls.clone();
        let description = FleetDescription { urls, ledgers: ledgers.into() };
        let generator = description.create_generator(0, 1, cluster.base.client_options.clone())?;
        let (ledgers, client) = (generator.ledgers.clone(), generator.client.clone());
        let load_source = match options.generators {
            0 => generator.open_ledgers().await.map(|()| LoadSource::Local(Arc::new(generator)))?,
            count => LoadSource::Remote(RemoteGenerators::accept(&options.listen, count, &description).await?.into()),
        };
        wait_for_start(options.start_at).await?;

        let create_server_client = |url| cluster.create_client(url, METRICS_TIMEOUT, Duration::ZERO);
        let server_clients: Vec<_> = description.urls.chunks(1).map(create_server_client).collect::<Result<_, _>>()?;
        let monitor = Monitor {
            // Scenarios stop the first serving process, so the monitor asks the last.
            client: server_clients.last().context("the cluster has no serving process")?.clone(),
            bulk: cluster.bulk.clone(),
            server_clients,
            started_at: Instant::now(),
            resident_mib: Mutex::default(),
        };
        let default_plot_path = options.cluster.ledger_dir.join(format!("{scenario_name}.svg"));
        let plot_path = options.plot.clone().unwrap_or(default_plot_path);
        let fleet = Self {
            ledgers,
            client,
            monitor,
            recording: Mutex::default(),
            load_source,
            rate_per_s: options.rate,
            steps_per_report: options.steps_per_report,
            max_in_flight_count: options.max_in_flight,
            plot_path,
        };
        Ok(Arc::new(fleet))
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
        &self,
        duration: Duration,
        script: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let (value, dropped_count) = self.run_load_at_rate(self.rate_per_s, duration, script).await?;
        ensure!(dropped_count == 0, "{dropped_count} requests exceeded --max-in-flight");
        Ok(value)
    }

    /// Also returns the number of requests that the generators dropped, which the recording does not show as failures.
    pub async fn run_load_at_rate<T>(
        &self,
        steps_per_s: f64,
        duration: Duration,
        script: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<(T, u64)> {
        let phase = LoadPhase {
            start_time_s: self.get_time_s(),
            duration,
            steps_per_s,
            max_in_flight_count: self.max_in_flight_count,
            reports_per_s: if self.steps_per_report == 0 {
                0.0
            } else {
                steps_per_s / f64::from(self.steps_per_report)
            },
        };
        let load = async {
            match &self.load_source {
                LoadSource::Local(generator) => Ok(vec![generator.apply_load(phase).await?]),
                LoadSource::Remote(generators) => generators.lock().await.apply_load(phase, &self.ledgers).await,
            }
        };
        let (reports, value) = tokio::select! {
            result = async { tokio::try_join!(load, script) } => result?,
            never = self.sample_cluster() => match never {},
            never = self.monitor.track_resident_memory() => match never {},
            never = self.track_outgrown_ledgers() => match never {},
        };
        let dropped_count = reports.iter().map(|report| report.dropped_count).sum();
        let mut recording = self.recording.lock();
        reports.into_iter().for_each(|report| recording.load.merge(report));
        let LoadReport { success_count, retry_count, error_counts, reports, batches, .. } = &recording.load;
        println!(
            "all requests so far: {success_count} succeeded, {retry_count} retries; errors by code: {error_counts:?}"
        );
        for (label, samples) in [("full reports", reports), ("batches of 1,000 rows", batches)] {
            let mut stats = LatencyStats::default();
            samples.iter().for_each(|sample| sample.add_to(&mut stats));
            print_stats(label, &stats);
        }
        print_resident_memory(&recording.cluster_samples);
        Ok((value, dropped_count))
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

    async fn track_outgrown_ledgers(&self) -> std::convert::Infallible {
        loop {
            for (index, ledger) in self.ledgers.iter().take_while(|ledger| !ledger.is_large).enumerate() {
                if index >= MIN_WATCHED_LEDGER_COUNT + 2 * self.recording.lock().outgrown_at_s.len() {
                    break;
                }
                let is_known = self.recording.lock().outgrown_at_s.contains_key(&index);
                // The monitor's client is used, so that the load's client learns nothing about a failure from this.
                if !is_known
                    && let Ok(status) = self.monitor.client.session(&ledger.session_id).get_status().await
                    && status.size_bytes > PROMOTION_THRESHOLD_BYTES
                {
                    self.recording.lock().outgrown_at_s.insert(index, self.get_time_s());
                }
            }
            tokio::time::sleep(SIZE_POLL_INTERVAL).await;
        }
    }

    /// Prints the latency of the steps sent in `period_s` to the ledgers whose index `includes_ledger` accepts. Returns
    /// it for the small, the outgrown and the large ledgers.
    pub fn print_latency(
        &self,
        label: &str,
        period_s: impl RangeBounds<f64>,
        includes_ledger: impl Fn(usize) -> bool,
    ) -> [LatencyStats; 3] {
        let (mut stats, recording) = (<[LatencyStats; 3]>::default(), self.recording.lock());
        for step in &recording.load.steps {
            if period_s.contains(&step.sent_at_s) && includes_ledger(step.ledger_index) {
                step.add_to(&mut stats[recording.classify_step(step, &self.ledgers)]);
            }
        }
        for (class, stats) in CLASS_NAMES.iter().zip(&stats) {
            print_stats(&format!("{label}, {class} ledgers"), stats);
        }
        stats
    }

    /// Sums a metric over the serving processes, which must all be running.
    pub async fn sum_metric(&self, series: &str) -> anyhow::Result<f64> {
        Ok(self.monitor.sum_metrics([series]).await?[0])
    }

    /// Draws the timeline and audits every ledger. Returns the lateness of each scheduled invoice.
    pub async fn finish(&self) -> anyhow::Result<Vec<Duration>> {
        draw_timeline(&self.plot_path, &self.recording.lock(), &self.ledgers)?;
        println!("timeline: {}", self.plot_path.display());
        let audits = stream::iter(self.ledgers.iter()).map(async |ledger| {
            ledger.audit(&self.client).await.with_context(|| format!("audit of {} failed", ledger.session_id))
        });
        let concurrency = CONCURRENT_LEDGERS_PER_SERVER * self.monitor.server_clients.len();
        let timer_delays = audits.buffer_unordered(concurrency).try_concat().await?;
        let overwrite_count = self.monitor.bulk.get_stats().await?.overwrite_count;
        ensure!(overwrite_count == 0, "{overwrite_count} bulk objects were overwritten");
        println!("audit: all {} ledgers match their acknowledged steps", self.ledgers.len());
        Ok(timer_delays)
    }
}

fn print_resident_memory(samples: &[ClusterSample]) {
    let get_minute = |sample: &ClusterSample| sample.time_s as u64 / 60;
    let minutes = samples.chunk_by(|sample, next| get_minute(sample) == get_minute(next));
    let peaks_mib: Vec<_> =
        minutes.map(|samples| samples.iter().map(|sample| sample.resident_mib).fold(0.0, f64::max)).collect();
    println!("peak resident MiB of any serving process, per minute: {peaks_mib:.0?}");
}

pub fn format_stats(stats: &LatencyStats) -> String {
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| stats.get_quantile_ms(quantile));
    let (success_count, error_count) = (stats.get_success_count(), stats.error_count);
    format!("p50 {p50:.1}, p99 {p99:.1}, max {max:.0} ms; {success_count} succeeded, {error_count} failed")
}

/// Prints nothing if `stats` has no request.
pub fn print_stats(label: &str, stats: &LatencyStats) {
    if stats.get_success_count() + stats.error_count > 0 {
        println!("{label}: {}", format_stats(stats));
    }
}
