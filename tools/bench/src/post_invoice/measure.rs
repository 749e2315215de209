//! Ages one system, runs a series of rates on it, then checks every ledger. No figure is returned unless the check passes.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::slow_steps::{SlowStepReport, StepTiming};
use super::workload::{Backend, ExpectedTotals, Invoice, create_invoice_generator};
use crate::cpu::{CpuSample, read_stolen_seconds};
use crate::disk::DiskSample;
use crate::floor::{BaselineProbe, format_baseline_comparison};
use crate::load::{LatencyStats, LoadPlan, SATURATED_P50_MS, run_open_loop, wait_for_start};
use crate::stages::StageReport;
use crate::thread_time::{ThreadReport, ThreadSample};

pub const P99_LIMIT_MS: f64 = 10.0;
const RESEND_CONCURRENCY: usize = 64;

#[derive(Clone, Debug, clap::Args)]
pub struct WorkloadOptions {
    /// Number of ledgers
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    pub ledgers: u32,
    /// Steps that the ledgers get before the first rate
    #[arg(long, value_name = "COUNT", default_value_t = 10_000_000)]
    pub aging_steps: u32,
    /// Time at each rate
    #[arg(long, value_parser = humantime::parse_duration, default_value = "30s")]
    pub duration: Duration,
    /// Unmeasured time before that
    #[arg(long, value_parser = humantime::parse_duration, default_value = "5s", alias = "warm-up")]
    pub warmup: Duration,
    /// Start the first rate at this time, such as 2030-01-31T12:00:00Z, so that several machines can load one cluster together
    #[arg(long, value_name = "TIME")]
    pub start_at: Option<Timestamp>,
}

pub struct RateResult {
    pub rate_per_s: u32,
    pub stats: LatencyStats,
    pub system_name: &'static str,
    retry_count: u64,
    /// Steps before the measurement began.
    earlier_step_count: i64,
    floor: Option<LatencyStats>,
    elapsed: Duration,
    cpu_seconds_by_role: BTreeMap<&'static str, f64>,
    /// Of this process: the client, and the generation and timing of the load.
    generator_cpu_seconds: f64,
    disk_usage: Option<DiskSample>,
    stolen_seconds: f64,
    stages: StageReport,
    threads: ThreadReport,
    slow_steps: Option<SlowStepReport>,
}

impl RateResult {
    pub fn compute_throughput_per_s(&self) -> f64 {
        self.stats.get_success_count() as f64 / self.elapsed.as_secs_f64()
    }
}

impl fmt::Display for RateResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let step_count = self.stats.get_success_count() as f64;
        let throughput = self.compute_throughput_per_s();
        write!(formatter, "{} {}/s: done {throughput:.0}/s, {}", self.system_name, self.rate_per_s, self.stats)?;
        write!(formatter, ", {} retries, aged by {} steps", self.retry_count, self.earlier_step_count)?;
        if let Some(floor) = &self.floor {
            write!(formatter, ", {}", format_baseline_comparison(floor, &self.stats))?;
        }
        if !self.cpu_seconds_by_role.is_empty() {
            let to_us_per_step = |seconds: f64| seconds * 1e6 / step_count;
            let roles = self.cpu_seconds_by_role.iter();
            let roles: Vec<_> =
                roles.map(|(role, &seconds)| format!("{role} {:.0}", to_us_per_step(seconds))).collect();
            let total_us = to_us_per_step(self.cpu_seconds_by_role.values().sum());
            write!(formatter, ", CPU {total_us:.0} us/step ({})", roles.join(" "))?;
        }
        write!(formatter, ", generator {:.1} us/step", self.generator_cpu_seconds * 1e6 / step_count)?;
        if let Some(DiskSample { written_bytes, flush_count, busy_ms }) = self.disk_usage {
            let [bytes, flushes] = [written_bytes, flush_count].map(|count| count as f64 / step_count);
            let busy_percent = 100.0 * busy_ms as f64 / self.elapsed.as_millis() as f64;
            write!(formatter, ", disk {bytes:.0} B and {flushes:.3} flushes/step, {busy_percent:.0}% busy")?;
        }
        write!(formatter, ", steal {:.2} cores", self.stolen_seconds / self.elapsed.as_secs_f64())?;
        write!(formatter, "{}{}", self.stages, self.threads)?;
        self.slow_steps.iter().try_for_each(|report| write!(formatter, "\n  {report}"))
    }
}

struct Run<B> {
    data_directory: Option<PathBuf>,
    floor: BaselineProbe,
    backend: B,
    ledger_count: usize,
    expected_totals: ExpectedTotals,
    next_invoice_id: AtomicI64,
    /// Steps that failed and so may or may not have committed.
    unresolved_invoices: Mutex<Vec<Invoice>>,
    /// Of the current rate.
    step_timings: Mutex<Vec<StepTiming>>,
}

/// Skips the rates after a saturated one. Reports the writes to the device that holds `data_directory`.
pub async fn measure_checked_rates<B: Backend>(
    backend: B,
    data_directory: Option<PathBuf>,
    floor: BaselineProbe,
    options: &WorkloadOptions,
    rates_per_s: &[u32],
) -> anyhow::Result<Vec<RateResult>> {
    let ledger_count = options.ledgers as usize;
    let run = Arc::new(Run {
        data_directory,
        floor,
        backend,
        ledger_count,
        expected_totals: ExpectedTotals::new(ledger_count),
        next_invoice_id: AtomicI64::new(1),
        unresolved_invoices: Mutex::default(),
        step_timings: Mutex::default(),
    });
    run.age_ledgers(options.aging_steps.into()).await.context("cannot age the ledgers")?;
    wait_for_start(options.start_at).await?;
    let mut results = Vec::new();
    for &rate_per_s in rates_per_s {
        run.measure_rate(rate_per_s, options.warmup).await?;
        let result = run.measure_rate(rate_per_s, options.duration).await?;
        eprintln!("unchecked: {result}");
        let is_saturated = result.stats.get_quantile_ms(0.5) > SATURATED_P50_MS;
        results.push(result);
        if is_saturated {
            break;
        }
    }
    let invoice_count = run.check().await.with_context(|| format!("the {} figures are void", B::NAME))?;
    eprintln!("{}: all {ledger_count} ledgers match the {invoice_count} acknowledged steps", B::NAME);
    Ok(results)
}

impl<B: Backend> Run<B> {
    /// Loads the invoices with the ids 1 to `step_count` in a closed loop, in nearly that order.
    async fn age_ledgers(self: &Arc<Self>, step_count: i64) -> anyhow::Result<()> {
        eprintln!("{}: aging by {step_count} steps", B::NAME);
        let start = Instant::now();
        let mut workers: JoinSet<_> =
            (0..B::AGING_CONCURRENCY).map(|_| self.clone().load_invoices(step_count)).collect();
        while let Some(result) = workers.join_next().await {
            result??;
        }
        self.next_invoice_id.store(step_count + 1, Relaxed);
        self.backend.finish_aging().await?;
        eprintln!("{}: aged in {:.1?}", B::NAME, start.elapsed());
        Ok(())
    }

    async fn load_invoices(self: Arc<Self>, last_invoice_id: i64) -> anyhow::Result<()> {
        let (generate_invoice, mut rng) = (create_invoice_generator(self.ledger_count)?, rand::make_rng());
        loop {
            let first_id = self.next_invoice_id.fetch_add(B::AGING_BATCH_SIZE, Relaxed);
            let ids = first_id..=last_invoice_id.min(first_id + B::AGING_BATCH_SIZE - 1);
            if ids.is_empty() {
                return Ok(());
            }
            let invoices: Vec<_> = ids.map(|id| generate_invoice(&mut rng, id)).collect();
            self.backend.load_invoices(&invoices).await?;
            invoices.iter().for_each(|invoice| self.expected_totals.add_invoice(invoice));
        }
    }

    async fn measure_rate(self: &Arc<Self>, rate_per_s: u32, duration: Duration) -> anyhow::Result<RateResult> {
        let (earlier_step_count, retry_count_before) =
            (self.next_invoice_id.load(Relaxed) - 1, self.backend.get_retry_count());
        let (run, generate_invoice) = (self.clone(), create_invoice_generator(self.ledger_count)?);
        let stage_probe = self.backend.get_stage_probe();
        let stages_before = stage_probe.take_sample().await;
        let cpu_before = CpuSample::take(self.backend.list_processes());
        let threads_before = ThreadSample::take(&self.backend.list_processes());
        let take_generator_sample = || CpuSample::take(vec![("generator", std::process::id())]);
        let generator_cpu_before = take_generator_sample();
        let take_disk_sample = || DiskSample::take(self.data_directory.as_ref()?);
        let (disk_before, stolen_seconds_before, start) = (take_disk_sample(), read_stolen_seconds()?, Instant::now());
        // With a margin, so that the vector does not grow while steps wait for its lock.
        let max_step_count = (1.1 * f64::from(rate_per_s) * duration.as_secs_f64()) as usize;
        *self.step_timings.lock() = Vec::with_capacity(max_step_count);
        let load = run_open_loop(LoadPlan::with_bounded_backlog(rate_per_s, duration), move |rng, send_time| {
            let invoice = generate_invoice(rng, run.next_invoice_id.fetch_add(1, Relaxed));
            (0, run.clone().post_invoice(invoice, start, send_time))
        });
        let ([stats], floor) = tokio::try_join!(load, self.floor.measure_latency(duration))?;
        let elapsed = start.elapsed();
        let cpu_seconds_by_role = CpuSample::take(self.backend.list_processes()).compute_seconds_since(&cpu_before);
        let threads = ThreadSample::take(&self.backend.list_processes()).subtract(&threads_before);
        let generator_cpu_seconds = take_generator_sample().compute_seconds_since(&generator_cpu_before).values().sum();
        let disk_usage = take_disk_sample().zip(disk_before).map(|(after, before)| after.subtract(before));
        let stolen_seconds = read_stolen_seconds()? - stolen_seconds_before;
        Ok(RateResult {
            rate_per_s,
            stats,
            system_name: B::NAME,
            retry_count: self.backend.get_retry_count() - retry_count_before,
            earlier_step_count,
            floor,
            elapsed,
            cpu_seconds_by_role,
            generator_cpu_seconds,
            disk_usage,
            stolen_seconds,
            stages: stage_probe.take_sample().await.subtract(&stages_before),
            threads,
            slow_steps: SlowStepReport::compute(std::mem::take(&mut *self.step_timings.lock())),
        })
    }

    async fn post_invoice(self: Arc<Self>, invoice: Invoice, start: Instant, send_time: Instant) -> bool {
        let result = self.backend.post_invoice(&invoice).await;
        let (send_offset, latency) = (send_time - start, send_time.elapsed());
        self.step_timings.lock().push(StepTiming { ledger_index: invoice.ledger_index, send_offset, latency });
        match &result {
            Ok(()) => self.expected_totals.add_invoice(&invoice),
            Err(error) => {
                let mut unresolved_invoices = self.unresolved_invoices.lock();
                if unresolved_invoices.is_empty() {
                    eprintln!("first failed step, on ledger {}: {error:#}", invoice.ledger_index);
                }
                unresolved_invoices.push(invoice);
            }
        }
        result.is_ok()
    }

    /// Resends the failed steps under their original keys first, so that the expected totals are exact.
    async fn check(&self) -> anyhow::Result<i64> {
        let invoices = std::mem::take(&mut *self.unresolved_invoices.lock());
        let resend = async |invoice| {
            let result = self.backend.post_invoice(&invoice).await;
            result.map(|()| self.expected_totals.add_invoice(&invoice)).context("cannot resend a failed step")
        };
        stream::iter(invoices).map(resend).buffer_unordered(RESEND_CONCURRENCY).try_collect::<()>().await?;
        self.expected_totals.check(&self.backend.read_totals().await?)
    }
}
