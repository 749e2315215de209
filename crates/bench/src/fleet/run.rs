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
use quirelog_process::parse_size_bytes;
use quirelog_testkit::FaultSettings;

use super::cluster::{BYTES_PER_MIB, FleetCluster, FleetClusterOptions, build_normal_bulk_settings};
use super::generator::{Generator, LoadPhase, LoadReport, StepSample};
use super::ledger::Ledger;
use super::monitor::{ClusterSample, Monitor, SAMPLE_INTERVAL};
use super::remote_generator::{FleetDescription, RemoteGenerators};
use super::timeline::draw_timeline;
use crate::load::LatencyStats;

/// The midpoints of five equal parts of the log-uniform range from 64 KiB to 2 MiB.
const SMALL_SIZES_BYTES: [u64; 5] = [91 << 10, 181 << 10, 362 << 10, 724 << 10, 1448 << 10];
const CONCURRENT_LEDGERS_PER_SERVER: usize = 16;
const METRICS_TIMEOUT: Duration = Duration::from_secs(5);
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
    pub rate: f64,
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
    pub steps: Vec<StepSample>,
    pub cluster_samples: Vec<ClusterSample>,
    pub events: Vec<(f64, String)>,
    pub error_counts: BTreeMap<String, u64>,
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
    max_in_flight_count: u32,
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
        cluster.bulk.set_faults(FaultSettings::default()).await?;
        let (mut ledgers, large_ledgers) =
            tokio::try_join!(create_ledgers(&cluster, options, false), create_ledgers(&cluster, options, true))?;
        ledgers.extend(large_ledgers);
        match cluster.base.local {
            Some(_) => cluster.restart_servers().await?,
            None => cluster.wait_until_balanced().await?,
        }
        cluster.bulk.set_faults(build_normal_bulk_settings()).await?;
        let total_gib =
            ledgers.iter().map(|ledger| ledger.file.size_bytes as f64).sum::<f64>() / BYTES_PER_MIB / 1024.0;
        println!(
            "fleet: {} small and {} large ledgers, {total_gib:.0} GiB",
            options.small_ledgers, options.large_ledgers
        );

        let urls = cluster.base.urls.clone();
        let description =
            FleetDescription { urls, attempt_timeout, retry_timeout: RETRY_TIMEOUT, ledgers: ledgers.into() };
        let generator = description.create_generator(0, 1, cluster.base.client_options.clone())?;
        let (ledgers, client) = (generator.ledgers.clone(), generator.client.clone());
        let load_source = match options.generators {
            0 => generator.open_ledgers().await.map(|()| LoadSource::Local(Arc::new(generator)))?,
            count => LoadSource::Remote(RemoteGenerators::accept(&options.listen, count, &description).await?.into()),
        };
        if let Some(start_at) = options.start_at {
            let delay = Duration::try_from(Timestamp::now().duration_until(start_at));
            tokio::time::sleep(delay.ok().with_context(|| format!("the setup ended after --start-at {start_at}"))?)
                .await;
        }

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
            max_in_flight_count: options.max_in_flight,
            plot_path,
        };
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
        };
        let success_count: u64 = reports.iter().map(|report| report.success_count).sum();
        let dropped_count = reports.iter().map(|report| report.dropped_count).sum();
        let mut recording = self.recording.lock();
        for LoadReport { steps, error_counts, .. } in reports {
            recording.steps.extend(steps);
            for (code, count) in error_counts {
                *recording.error_counts.entry(code).or_default() += count;
            }
        }
        println!("all requests: {success_count} succeeded; errors by code: {:?}", recording.error_counts);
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

/// Imports one file per size and clones it. Ledgers that an earlier run created, with the same options, are reused.
async fn create_ledgers(cluster: &FleetCluster, options: &FleetOptions, is_large: bool) -> anyhow::Result<Vec<Ledger>> {
    let (class, ledger_count, sizes_bytes) = match is_large {
        true => ("large", options.large_ledgers, &options.large_sizes[..]),
        false => ("small", options.small_ledgers, &SMALL_SIZES_BYTES[..]),
    };
    eprintln!("creating {ledger_count} {class} ledgers");
    let imports = sizes_bytes.iter().enumerate().map(async |(index, &size_bytes)| {
        let (session_id, file) =
            (format!("{class}-template-{index}"), options.cluster.prepare_ledger_file(size_bytes).await?);
        if !has_session(cluster, &session_id).await? {
            cluster.import_ledger(&session_id, &file).await?;
        }
        anyhow::Ok((cluster.client.session(session_id), file))
    });
    let templates = futures::future::try_join_all(imports).await?;
    let clones =
        stream::iter((0..ledger_count).zip(templates.iter().cycle())).map(async |(index, (template, file))| {
            let ledger = Ledger::new(format!("{class}-{index}"), file.clone(), is_large);
            let result = match has_session(cluster, &ledger.session_id).await? {
                true => ledger.load_history(&cluster.client).await,
                false => template.clone_to(&ledger.session_id).await.map(drop).map_err(Into::into),
            };
            result.with_context(|| format!("cannot create {}", ledger.session_id)).map(|()| ledger)
        });
    clones.buffered(CONCURRENT_LEDGERS_PER_SERVER * cluster.base.urls.len()).try_collect().await
}

async fn has_session(cluster: &FleetCluster, session_id: &str) -> anyhow::Result<bool> {
    match cluster.client.session(session_id).get_status().await {
        Err(error) if error.code() == Some("not_found") => Ok(false),
        result => Ok(result.map(|_| true)?),
    }
}
