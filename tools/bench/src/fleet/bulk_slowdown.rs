//! The scenario in which bulk storage slows down and then stops, while the hot tier has little room to spare.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use quirelog_process::parse_duration;
use quirelog_testkit::FaultSettings;
use tokio::time::sleep;

use super::aging::{AgingOptions, age_ledgers};
use super::cluster::{BYTES_PER_MIB, FleetCluster, build_normal_bulk_settings};
use super::hot_budget::{BudgetSample, UNLIMITED_BUDGET_BYTES, print_shard_usage, set_hot_budget};
use super::run::{Fleet, FleetOptions, format_stats};
use super::storage_cost::{IoCounters, print_stored_bytes};
use crate::load::LatencyStats;

const SLOW_LATENCY_MS: f64 = 2_000.0;
const SLOW_BANDWIDTH_SHARE: f64 = 0.1;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const LATENCY_PERIOD_S: f64 = 60.0;

#[derive(clap::Args)]
pub struct BulkSlowdownOptions {
    #[command(flatten)]
    fleet: FleetOptions,
    #[command(flatten)]
    aging: AgingOptions,
    /// The hot budget, as a multiple of the hot bytes at the end of the warm-up
    #[arg(long, default_value_t = 1.5)]
    budget_factor: f64,
    /// Duration of the healthy load with an unlimited budget. The second half gives the baseline and the needed
    /// bandwidth
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "3m")]
    warm_up: Duration,
    /// Duration of the healthy load after the budget is set
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "1m")]
    settle: Duration,
    /// How long bulk storage has 2 s of latency and a tenth of the needed bandwidth
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "10m")]
    slowdown: Duration,
    /// How long bulk storage is then down
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "1m")]
    outage: Duration,
    /// Duration of the load after that
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "5m")]
    recovery: Duration,
}

/// Times are seconds since the start of the run.
struct Phases {
    baseline_s: Range<f64>,
    fault_s: Range<f64>,
    hot_budget_bytes: u64,
}

#[derive(Default)]
struct Observations {
    samples: Vec<BudgetSample>,
}

pub async fn run_scenario(options: BulkSlowdownOptions) -> anyhow::Result<()> {
    ensure!(options.budget_factor > 1.0, "--budget-factor is {}, but must exceed 1", options.budget_factor);
    let (cluster, fleet) = Fleet::create("f3", &options.fleet).await?;
    age_ledgers(&cluster, &fleet, &options.aging).await?;
    let mut observations = Observations::default();
    let duration = options.warm_up + options.settle + options.slowdown + options.outage + options.recovery;
    let phases = tokio::select! {
        phases = fleet.run_load(duration, inject_faults(&cluster, &fleet, &options)) => phases?,
        never = observations.record_samples(&fleet) => match never {},
    };
    observations.print_report(&fleet, &phases, options.recovery);
    print_stored_bytes("at the end", &cluster, &fleet).await?;
    // The audit waits for workflows, which a tier that stayed full would block.
    set_hot_budget(&cluster.client, UNLIMITED_BUDGET_BYTES).await?;
    fleet.finish().await?;
    observations.check_budget(&fleet, &phases)
}

async fn inject_faults(cluster: &FleetCluster, fleet: &Fleet, options: &BulkSlowdownOptions) -> anyhow::Result<Phases> {
    sleep(options.warm_up / 2).await;
    let (first_io, first) = (IoCounters::read(cluster, fleet).await?, fleet.monitor.take_sample().await?);
    sleep(options.warm_up / 2).await;
    let (last_io, last) = (IoCounters::read(cluster, fleet).await?, fleet.monitor.take_sample().await?);
    let needed_bytes_per_s = last_io.compute_needed_bytes_per_s(&first_io);
    ensure!(needed_bytes_per_s > 0.0, "the warm-up caused no bulk traffic; raise --rate or --warm-up");
    let [first_hot_bytes, hot_bytes] = [&first, &last].map(|sample| sample.usage.hot_bytes as f64);
    let hot_budget_bytes = (hot_bytes * options.budget_factor) as u64;
    println!(
        "steady state: {:.0} MiB hot, changing by {:+.2}% a minute; {:.2} MiB/s of bulk traffic without prefetch; \
        budget {:.0} MiB",
        hot_bytes / BYTES_PER_MIB,
        100.0 * (hot_bytes / first_hot_bytes - 1.0) * 60.0 / (last.time_s - first.time_s),
        needed_bytes_per_s / BYTES_PER_MIB,
        hot_budget_bytes as f64 / BYTES_PER_MIB,
    );
    let limited_at_s = fleet.record_event("budget");
    set_hot_budget(&cluster.client, hot_budget_bytes).await?;
    sleep(options.settle).await;

    let bandwidth_bytes_per_s = needed_bytes_per_s * SLOW_BANDWIDTH_SHARE;
    let slow_settings = FaultSettings { latency_ms: SLOW_LATENCY_MS, bandwidth_bytes_per_s, ..Default::default() };
    cluster.bulk.set_faults(slow_settings).await?;
    let slowed_at_s = fleet.record_event("slow");
    sleep(options.slowdown).await;
    cluster.bulk.set_faults(FaultSettings { outage: true, ..FaultSettings::default() }).await?;
    fleet.record_event("down");
    sleep(options.outage).await;
    cluster.bulk.set_faults(build_normal_bulk_settings()).await?;
    let fault_s = slowed_at_s..fleet.record_event("healthy");
    Ok(Phases { baseline_s: first.time_s..limited_at_s, fault_s, hot_budget_bytes })
}

impl Observations {
    async fn record_samples(&mut self, fleet: &Fleet) -> Infallible {
        loop {
            match BudgetSample::take(fleet).await {
                Ok(sample) => self.samples.push(sample),
                Err(error) => eprintln!("skipped a budget sample: {error:#}"),
            }
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    fn print_report(&self, fleet: &Fleet, phases: &Phases, recovery: Duration) {
        let restored_at_s = phases.fault_s.end;
        let recovered_at_s = restored_at_s + recovery.as_secs_f64() / 2.0;
        let mut baseline_p99_ms = None;
        for (label, period_s) in [
            ("baseline", phases.baseline_s.clone()),
            ("after setting the budget", phases.baseline_s.end..phases.fault_s.start),
            ("slowdown and outage", phases.fault_s.clone()),
            ("first half of the recovery", restored_at_s..recovered_at_s),
            ("second half of the recovery", recovered_at_s..f64::INFINITY),
        ] {
            print_shard_usage(label, &self.samples, period_s.clone());
            let [small, outgrown, large] = self.summarize_steps(fleet, period_s);
            let p99_ms = small.latencies.get_quantile_ms(0.99);
            let p99_ratio = p99_ms / *baseline_p99_ms.get_or_insert(p99_ms);
            println!("  small ledgers: {small}; p99 is {p99_ratio:.2} times the baseline");
            if outgrown.latencies.get_success_count() + outgrown.latencies.error_count > 0 {
                println!("  small ledgers above the promotion threshold: {outgrown}");
            }
            println!("  large ledgers: {large}");
        }
        self.print_latency_by_period(fleet);
        println!("{} small ledgers outgrew the promotion threshold", fleet.recording.lock().outgrown_at_s.len());
        let is_drained = |sample: &&BudgetSample| {
            sample.time_s > restored_at_s && sample.shards.iter().all(|shard| shard.promotion_backlog_bytes == 0)
        };
        match self.samples.iter().find(is_drained) {
            Some(sample) => println!("no shard had a backlog {:.0} s after the outage", sample.time_s - restored_at_s),
            None => println!("the backlog was never empty after the outage"),
        }
    }

    /// On a virtual machine, stolen CPU time can change the p99 by more than the fault does.
    fn print_latency_by_period(&self, fleet: &Fleet) {
        let get_period_index = |sample: &BudgetSample| (sample.time_s / LATENCY_PERIOD_S) as u64;
        for samples in self.samples.chunk_by(|sample, next| get_period_index(sample) == get_period_index(next)) {
            let [first, .., last] = samples else { continue };
            let [small, ..] = self.summarize_steps(fleet, first.time_s..last.time_s);
            println!(
                "from {:.0} s: small ledgers' p99 {:.1} ms; {:.2} cores stolen from this machine",
                first.time_s,
                small.latencies.get_quantile_ms(0.99),
                (last.stolen_s - first.stolen_s) / (last.time_s - first.time_s)
            );
        }
    }

    /// Returns the summaries of small ledgers, of those that have outgrown the threshold, and of large ones.
    fn summarize_steps(&self, fleet: &Fleet, period_s: Range<f64>) -> [StepSummary; 3] {
        let mut summaries: [StepSummary; 3] = Default::default();
        let recording = fleet.recording.lock();
        for step in recording.load.steps.iter().filter(|step| period_s.contains(&step.sent_at_s)) {
            let summary = &mut summaries[recording.classify_step(step, &fleet.ledgers)];
            step.add_to(&mut summary.latencies);
            if let Some(code) = &step.error_code {
                *summary.error_counts.entry(code.clone()).or_default() += 1;
            }
        }
        summaries
    }

    /// Fails if a shard ever exceeded the share that it enforced, or the cluster the budget that was set.
    fn check_budget(&self, fleet: &Fleet, phases: &Phases) -> anyhow::Result<()> {
        let shards = self.samples.iter().flat_map(|sample| &sample.shards);
        let shard_percent = shards.map(|shard| shard.get_usage_percent()).fold(0.0, f64::max);
        let recording = fleet.recording.lock();
        let limited_samples = recording.cluster_samples.iter().filter(|sample| sample.time_s > phases.baseline_s.end);
        let peak_bytes = limited_samples.map(|sample| sample.usage.hot_bytes).max().unwrap_or(0);
        let cluster_percent = 100.0 * peak_bytes as f64 / phases.hot_budget_bytes as f64;
        println!("peak use: {cluster_percent:.1}% of the budget, and {shard_percent:.1}% of a shard's share");
        ensure!(cluster_percent.max(shard_percent) <= 100.0, "the hot tier exceeded its budget");
        Ok(())
    }
}

#[derive(Default)]
struct StepSummary {
    latencies: LatencyStats,
    error_counts: BTreeMap<Box<str>, u64>,
}

impl fmt::Display for StepSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let success_count = self.latencies.get_success_count() as f64;
        let success_percent = 100.0 * success_count / (success_count + self.latencies.error_count as f64);
        write!(formatter, "{} {:?} ({success_percent:.3}% succeeded)", format_stats(&self.latencies), self.error_counts)
    }
}
