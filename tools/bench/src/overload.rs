//! `quirelog-bench overload`: throughput past the capacity, the recovery from that, and the latency of ordinary ledgers beside an abusive one.
//!
//! The steps are those of `post-invoice`. A step that got `overloaded` must be absent from its ledger.

mod abuse;
mod long_work;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use abuse::{Abuse, AbuseRuntime};
use anyhow::{Context, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use long_work::LongWork;
use parking_lot::Mutex;
use quirelog_client::{Client, ClientOptions, Outcome};
use quirelog_dev::{Node, Role};
use rand::rngs::SmallRng;

use crate::app::configure_app;
use crate::cluster::{BenchCluster, ClusterOptions};
use crate::cpu::CpuSample;
use crate::fleet::cluster::read_memory_mib;
use crate::http::{HttpPool, StatusError};
use crate::load::{LatencyStats, LoadPlan, run_open_loop};
use crate::post_invoice::{
    Backend, ExpectedTotals, Invoice, QuirelogBackend, StepKind, Transport, WorkerOptions, Workers,
    create_invoice_generator,
};

/// The capacity is measured again around each phase, because it falls as the ledgers grow. That, the recovery after a phase
/// and the samples of the ordinary latency each take half of `--duration`, up to this.
const MAX_SAMPLE_DURATION: Duration = Duration::from_secs(5);
/// Closed-loop clients that measure the capacity.
const CAPACITY_CLIENT_COUNT: usize = 256;
/// For each of the two clients. With the retrying client's 512, they stay below a serving process's default limit.
const MAX_CONNECTION_COUNT: usize = 7_900;
/// Bounds the generator's memory. A step beyond it is dropped, and reported as not offered.
const MAX_PENDING_STEP_COUNT: u32 = 2_000_000;

#[derive(Clone, Debug, clap::Args)]
pub struct OverloadOptions {
    /// Number of ordinary ledgers
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub ledgers: u32,
    /// Time of each phase
    #[arg(long, value_parser = humantime::parse_duration, default_value = "5s")]
    pub duration: Duration,
    /// Time of full load before the first phase. Steps on new ledgers are cheaper, until the process's memory has filled
    #[arg(long, value_parser = humantime::parse_duration, default_value = "30s")]
    pub warm_up: Duration,
    /// A step counts toward the goodput if it is acknowledged this soon after its intended send time
    #[arg(long, value_parser = humantime::parse_duration, default_value = "500ms")]
    pub deadline: Duration,
    /// The offered rate of each phase of ordinary steps, as a multiple of the capacity
    #[arg(long, value_name = "FACTOR", value_delimiter = ',', default_value = "0.5,2,0.5")]
    pub loads: Vec<f64>,
    /// What runs beside the ordinary steps in each later phase
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "steps,slow-queries,large-requests,stalled-uploads,unread-replies,long-functions,looping-workflows,spinning-transactions,sleeping-transactions,blocking-calls,cold-reports,scans,snapshots")]
    pub abuses: Vec<Abuse>,
    /// The rate of the ordinary steps in those phases, and before and after each of --loads, as a multiple of the capacity
    #[arg(long, value_name = "FACTOR", default_value_t = 0.5)]
    pub ordinary_load: f64,
    /// What sends the load
    #[arg(long, default_value = "plain")]
    pub client: ClientKind,
    /// How the client posts an invoice. All but `batch` need a Rust client
    #[arg(long, value_name = "KIND", default_value = "batch")]
    pub step: StepKind,
    /// The `retry_timeout` of `--client rust-retrying`
    #[arg(long, value_parser = humantime::parse_duration, default_value = "60s")]
    pub retry_timeout: Duration,
    /// Let the Rust client send everything to the first serving process, which forwards the other processes' requests
    #[arg(long)]
    pub forward: bool,
    #[command(flatten)]
    pub cluster: ClusterOptions,
    #[command(flatten)]
    pub workers: WorkerOptions,
}

impl OverloadOptions {
    fn get_sample_duration(&self) -> Duration {
        (self.duration / 2).min(MAX_SAMPLE_DURATION)
    }
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum ClientKind {
    /// HTTP/1.1 requests that are each sent once, whatever the server answers
    Plain,
    /// The same, but a refused request is sent again after 20 ms, and the delay doubles
    PlainRetrying,
    /// As `plain`, with each step as a batch of the libSQL protocol
    Libsql,
    /// The Rust client without retries
    Rust,
    /// The Rust client with its defaults
    RustRetrying,
}

struct PhaseResult {
    /// Steps per second that were acknowledged within the phase.
    throughput: f64,
    /// Steps per second that were acknowledged within `--deadline`.
    goodput: f64,
    /// Over all steps, with the failed ones ranked last.
    p99_ms: f64,
    error_count: u64,
    description: String,
}

#[derive(Default)]
struct PhaseCounters {
    overloaded_count: AtomicU64,
    /// Steps acknowledged before the end of the phase.
    acknowledged_count: AtomicU64,
    /// From each intended send time to the call of the client. It is high if the generator cannot offer the load.
    start_lags: Mutex<LatencyStats>,
}

struct Run {
    options: OverloadOptions,
    /// Measures the capacity and resends steps. It is of the kind `options.client`, but always retries.
    backend: QuirelogBackend,
    /// These two have connections of their own.
    ordinary_client: QuirelogBackend,
    abusive_client: QuirelogBackend,
    raw_client: HttpPool,
    long_work: LongWork,
    /// Empty with `--urls`.
    servers: Vec<Node>,
    expected_totals: ExpectedTotals,
    next_invoice_id: AtomicI64,
    /// Steps that may or may not have committed.
    unresolved_invoices: Mutex<Vec<Invoice>>,
    /// Their errors by message, with the digits removed.
    error_counts: Mutex<BTreeMap<String, u64>>,
    wrong_answer_count: AtomicU64,
}

pub async fn run_overload(options: OverloadOptions) -> anyhow::Result<()> {
    let is_workflow = options.step == StepKind::Workflow;
    let has_workers = options.workers.worker_command.is_some();
    ensure!(is_workflow || !has_workers, "--worker-command needs --step workflow");
    let is_rust_client = matches!(options.client, ClientKind::Rust | ClientKind::RustRetrying);
    ensure!(is_rust_client || !options.forward, "--forward needs --client rust or rust-retrying");
    let needs_app = (is_workflow && !has_workers) || options.abuses.iter().any(|abuse| abuse.needs_workflows());
    let cluster = BenchCluster::start(&options.cluster, if needs_app { configure_app } else { |_: &mut _| {} }).await?;
    let workers = Workers::start(&options.workers, &options.cluster, &cluster).await?;
    cluster.partition_cores(options.cluster.server_threads.into(), &workers.list_pids())?;
    // The last ledger is the abusive one.
    let ledger_count = options.ledgers as usize + 1;
    let ledgers = QuirelogBackend::create_ledgers(&cluster, Transport::create_pool(&cluster)?, ledger_count).await?;
    let create_client = |kind| {
        let (urls, defaults) = (&cluster.urls, &cluster.client_options);
        let create_pool = || HttpPool::new(urls, defaults).map(|pool| pool.with_connection_limit(MAX_CONNECTION_COUNT));
        let create_rust_client = |retry_timeout| {
            let urls = if options.forward { &urls[..1] } else { urls };
            let options = ClientOptions { retry_timeout, uses_only_given_urls: options.forward, ..defaults.clone() };
            Client::with_options(urls, options).map(|client| Transport::Clients(vec![client]))
        };
        let transport = match kind {
            ClientKind::Plain => Transport::Pool(create_pool()?.without_retries()),
            ClientKind::PlainRetrying => Transport::Pool(create_pool()?),
            ClientKind::Libsql => Transport::Libsql(create_pool()?.without_retries()),
            ClientKind::Rust => create_rust_client(Duration::ZERO)?,
            ClientKind::RustRetrying => create_rust_client(options.retry_timeout)?,
        };
        anyhow::Ok(ledgers.with_transport(&cluster, transport)?.with_step(options.step, &[]))
    };
    let backend = match options.client {
        ClientKind::Plain | ClientKind::PlainRetrying => create_client(ClientKind::PlainRetrying)?,
        ClientKind::Libsql => ledgers
            .with_transport(&cluster, Transport::Libsql(HttpPool::new(&cluster.urls, &cluster.client_options)?))?,
        ClientKind::Rust | ClientKind::RustRetrying => create_client(ClientKind::RustRetrying)?,
    };
    if is_workflow {
        backend.run_first_workflows().await?;
    }
    let run = Arc::new(Run {
        ordinary_client: create_client(options.client)?,
        abusive_client: create_client(options.client)?,
        raw_client: HttpPool::new(&cluster.urls, &cluster.client_options)?,
        long_work: LongWork::new(&cluster)?,
        servers: cluster.local.iter().flat_map(|(cluster, _)| cluster.list_nodes(Role::Server)).collect(),
        options,
        backend,
        expected_totals: ExpectedTotals::new(ledger_count),
        next_invoice_id: AtomicI64::new(1),
        unresolved_invoices: Mutex::default(),
        error_counts: Mutex::default(),
        wrong_answer_count: AtomicU64::new(0),
    });

    run.measure_capacity(run.options.warm_up).await?;
    let mut lines = Vec::new();
    let mut record_line = |line: String| {
        eprintln!("{line}");
        lines.push(line);
    };
    for &load in &run.options.loads {
        record_line(run.measure_load(load).await?);
    }
    let abuse_runtime = AbuseRuntime::start()?;
    for &abuse in &run.options.abuses {
        if matches!(abuse, Abuse::ColdReports | Abuse::Scans) {
            run.long_work.create_cold_ledgers(&cluster).await.context("cannot create the cold ledgers")?;
        }
        record_line(run.measure_abuse(abuse, &abuse_runtime).await?);
    }
    lines.extend(run.error_counts.lock().iter().map(|(message, count)| format!("{count} x {message}")));
    run.check_ledgers().await.context("the figures are void")?;
    println!("{}\nall {ledger_count} ledgers match", lines.join("\n"));
    Ok(())
}

impl Run {
    fn sample_cpu(&self) -> CpuSample {
        CpuSample::take(self.servers.iter().filter_map(|server| Some(("server", server.pid?))).collect())
    }

    /// Unlike a rate, it hardly depends on how much CPU time the machine's other programs leave.
    fn compute_cpu_per_step_us(&self, cpu_at_start: &CpuSample, step_count: u64) -> f64 {
        1e6 * self.sample_cpu().compute_seconds_since(cpu_at_start).values().sum::<f64>() / step_count as f64
    }

    async fn measure_load(self: &Arc<Self>, load: f64) -> anyhow::Result<String> {
        let (duration, sample_duration) = (self.options.duration, self.options.get_sample_duration());
        let capacity_before = self.measure_capacity(sample_duration).await?;
        let ordinary_rate_per_s = self.options.ordinary_load * capacity_before;
        let offer_ordinary_steps = async |delay| {
            tokio::time::sleep(delay).await;
            self.offer_steps(ordinary_rate_per_s, sample_duration).await
        };
        let before = offer_ordinary_steps(Duration::ZERO).await?;
        // The ordinary load resumes at the end of the phase, while the phase's steps are still being retried.
        let (phase, _, after) = tokio::try_join!(
            self.offer_steps(load * capacity_before, duration),
            offer_ordinary_steps(duration),
            offer_ordinary_steps(duration + sample_duration),
        )?;
        let capacity_after = self.measure_capacity(sample_duration).await?;
        let [throughput_percent, goodput_percent] =
            [phase.throughput, phase.goodput].map(|rate| 200.0 * rate / (capacity_before + capacity_after));
        Ok(format!(
            "{load} x capacity ({capacity_before:.0}/s before, {capacity_after:.0}/s after): \
             throughput {throughput_percent:.0}%, goodput {goodput_percent:.0}% of their mean; {}; \
             ordinary p99 {:.1} ms before, and {:.1} ms with {} errors from {sample_duration:?} after",
            phase.description, before.p99_ms, after.p99_ms, after.error_count
        ))
    }

    /// Compares the ordinary steps beside `abuse` with those just before it.
    async fn measure_abuse(self: &Arc<Self>, abuse: Abuse, runtime: &AbuseRuntime) -> anyhow::Result<String> {
        let duration = self.options.duration;
        let capacity = self.measure_capacity(self.options.get_sample_duration()).await?;
        let rate_per_s = self.options.ordinary_load * capacity;
        // The maintenance that the full load has left behind would inflate the baseline.
        tokio::time::sleep(self.options.get_sample_duration()).await;
        let alone = self.offer_steps(rate_per_s, duration).await?;
        let abusive = runtime.run_future(self.clone().offer_abuse(abuse, capacity));
        let (beside, abusive) = tokio::try_join!(self.offer_steps(rate_per_s, duration), abusive)?;
        Ok(format!(
            "beside {abuse:?} ({} served, {} not): p99 is {:.1} x the {:.1} ms alone; {}",
            abusive.get_success_count(),
            abusive.error_count,
            beside.p99_ms / alone.p99_ms,
            alone.p99_ms,
            beside.description
        ))
    }

    /// Returns the steps per second.
    async fn measure_capacity(&self, duration: Duration) -> anyhow::Result<f64> {
        let create_invoice = create_invoice_generator(self.options.ledgers as usize)?;
        let start = Instant::now();
        let run_client = async |_| {
            let (mut rng, mut step_count) = (rand::make_rng(), 0);
            // A stalled machine can use up `duration` before the first step, and a rate of 0 has no arrival times.
            while step_count == 0 || start.elapsed() < duration {
                let invoice = create_invoice(&mut rng, self.next_invoice_id.fetch_add(1, Relaxed));
                self.backend.post_invoice(&invoice).await?;
                self.expected_totals.add_invoice(&invoice);
                step_count += 1;
            }
            anyhow::Ok(step_count)
        };
        let step_count: u64 = try_join_all((0..CAPACITY_CLIENT_COUNT).map(run_client)).await?.into_iter().sum();
        Ok(step_count as f64 / start.elapsed().as_secs_f64())
    }

    /// Sends steps to the ordinary ledgers.
    async fn offer_steps(self: &Arc<Self>, rate_per_s: f64, duration: Duration) -> anyhow::Result<PhaseResult> {
        let OverloadOptions { ledgers, deadline, .. } = self.options;
        let (run, create_invoice) = (self.clone(), create_invoice_generator(ledgers as usize)?);
        let (start, cpu_at_start) = (Instant::now(), self.sample_cpu());
        let counters = Arc::new(PhaseCounters::default());
        let request_counters = counters.clone();
        let create_request = move |rng: &mut SmallRng, send_time: Instant| {
            let (run, invoice) = (run.clone(), create_invoice(rng, run.next_invoice_id.fetch_add(1, Relaxed)));
            let counters = request_counters.clone();
            (0, async move {
                counters.start_lags.lock().record(send_time.elapsed(), true);
                let result = run.post_invoice_once(&run.ordinary_client, invoice).await;
                counters.overloaded_count.fetch_add(u64::from(result.as_ref().is_err_and(is_overloaded)), Relaxed);
                counters.acknowledged_count.fetch_add(u64::from(result.is_ok() && start.elapsed() < duration), Relaxed);
                result.is_ok()
            })
        };
        let [mut stats] =
            run_open_loop(LoadPlan::new(rate_per_s, duration, MAX_PENDING_STEP_COUNT), create_request).await?;
        let drain_ms = start.elapsed().saturating_sub(duration).as_millis();
        let cpu_per_step_us = self.compute_cpu_per_step_us(&cpu_at_start, stats.get_success_count());
        let peaks_mib = self.servers.iter().map(|server| read_memory_mib(server, "VmHWM"));
        let peak_mib = peaks_mib.collect::<Result<Vec<_>, _>>()?.into_iter().fold(0.0, f64::max);
        let goodput = stats.count_successes_within(deadline) as f64 / duration.as_secs_f64();
        let throughput = counters.acknowledged_count.load(Relaxed) as f64 / duration.as_secs_f64();
        let overloaded_count = counters.overloaded_count.load(Relaxed);
        let (p99_ms, error_count) = (stats.get_quantile_ms(0.99), std::mem::take(&mut stats.error_count));
        let start_lags = counters.start_lags.lock();
        let dropped_count = stats.get_success_count() + error_count - start_lags.get_success_count();
        let other_error_count = error_count - overloaded_count - dropped_count;
        let start_lag_ms = start_lags.get_quantile_ms(0.99);
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| stats.get_quantile_ms(quantile));
        let description = format!(
            "offered {rate_per_s:.0}/s with a lag of {start_lag_ms:.1} ms at p99 and {dropped_count} not offered, \
             acknowledged p50 {p50:.1} p99 {p99:.1} max {max:.0} ms, {overloaded_count} overloaded, \
             {other_error_count} other errors, drained in {drain_ms} ms, \
             {cpu_per_step_us:.0} us of serving CPU per step, peak memory so far {peak_mib:.0} MiB"
        );
        Ok(PhaseResult { throughput, goodput, p99_ms, error_count, description })
    }

    async fn post_invoice_once(&self, client: &QuirelogBackend, invoice: Invoice) -> anyhow::Result<()> {
        let result = client.post_invoice(&invoice).await;
        match &result {
            Ok(()) => self.expected_totals.add_invoice(&invoice),
            // After a refusal, a later attempt may have been in progress at the timeout.
            Err(error) if is_overloaded(error) && !matches!(self.options.client, ClientKind::PlainRetrying) => {}
            Err(error) => {
                *self.error_counts.lock().entry(format!("{error:#}").replace(char::is_numeric, "")).or_default() += 1;
                self.unresolved_invoices.lock().push(invoice);
            }
        }
        result
    }

    async fn check_ledgers(&self) -> anyhow::Result<()> {
        let wrong_answer_count = self.wrong_answer_count.load(Relaxed);
        ensure!(wrong_answer_count == 0, "{wrong_answer_count} queries had a wrong answer");
        let unresolved_invoices = std::mem::take(&mut *self.unresolved_invoices.lock());
        let resend_invoice = async |invoice| {
            // The libSQL protocol has no idempotency keys.
            if !matches!(self.options.client, ClientKind::Libsql) || !self.backend.has_invoice(&invoice).await? {
                self.backend.post_invoice(&invoice).await.context("cannot resend a failed step")?;
            }
            self.expected_totals.add_invoice(&invoice);
            anyhow::Ok(())
        };
        stream::iter(unresolved_invoices)
            .map(Ok)
            .try_for_each_concurrent(CAPACITY_CLIENT_COUNT, resend_invoice)
            .await?;
        self.expected_totals.check(&self.backend.read_totals().await?).map(drop)
    }
}

fn is_overloaded(error: &anyhow::Error) -> bool {
    error.downcast_ref::<StatusError>().is_some_and(|error| error.status == 429)
        || (error.downcast_ref::<quirelog_client::Error>())
            .is_some_and(|error| error.code() == Some("overloaded") && error.outcome() == Outcome::NotCommitted)
}
