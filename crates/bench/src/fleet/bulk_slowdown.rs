//! The scenario in which bulk storage slows down and then stops, while the hot tier has little room to spare.

use std::time::Duration;

use anyhow::ensure;
use quirelog_client::{Client, Request};
use quirelog_process::parse_duration;
use quirelog_testkit::FaultSettings;
use reqwest::Method;
use serde_json::json;
use tokio::time::sleep;

use super::cluster::{BYTES_PER_MIB, build_normal_bulk_settings};
use super::run::{Fleet, FleetOptions};

const SLOW_LATENCY_MS: f64 = 2_000.0;
const SLOW_BANDWIDTH_SHARE: f64 = 0.1;
const BUDGET_STEP_COUNT: u32 = 5;
const AUDIT_BUDGET_BYTES: u64 = 1 << 40;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct BulkSlowdownOptions {
    #[command(flatten)]
    fleet: FleetOptions,
    /// The hot budget, as a multiple of the hot bytes at the end of the warm-up
    #[arg(long, default_value_t = 1.5)]
    budget_factor: f64,
    /// Duration of the healthy load. The second half gives the baseline and the needed bandwidth
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "5m")]
    warm_up: Duration,
    /// Duration of the healthy load while the budget is lowered in steps
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "30s")]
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

pub async fn run_scenario(options: BulkSlowdownOptions) -> anyhow::Result<()> {
    ensure!(options.budget_factor > 1.0, "--budget-factor is {}, but must exceed 1", options.budget_factor);
    let (cluster, fleet) = Fleet::create("f3", &options.fleet, ATTEMPT_TIMEOUT).await?;
    let script = async {
        sleep(options.warm_up / 2).await;
        let first = fleet.monitor.take_sample().await?;
        sleep(options.warm_up / 2).await;
        let last = fleet.monitor.take_sample().await?;
        let transferred_bytes = last.bulk.get_bytes + last.bulk.put_bytes - first.bulk.get_bytes - first.bulk.put_bytes;
        let needed_bytes_per_s = transferred_bytes as f64 / (last.time_s - first.time_s);
        ensure!(transferred_bytes > 0, "the warm-up caused no bulk traffic; raise --rate or --warm-up");
        let hot_budget_bytes = (last.usage.hot_bytes as f64 * options.budget_factor) as u64;
        let [hot_mib, budget_mib] = [last.usage.hot_bytes, hot_budget_bytes].map(|bytes| bytes as f64 / BYTES_PER_MIB);
        let needed_mib_per_s = needed_bytes_per_s / BYTES_PER_MIB;
        println!(
            "healthy: {hot_mib:.0} MiB hot, {needed_mib_per_s:.2} MiB/s of bulk traffic; budget {budget_mib:.0} MiB"
        );
        let limited_at_s = fleet.record_event("budget");
        // A budget that was configured from the start would never have been below the use of any shard.
        for step in (0..BUDGET_STEP_COUNT).rev() {
            let excess_bytes = last.usage.hot_bytes / 2 * u64::from(step) / u64::from(BUDGET_STEP_COUNT);
            set_hot_budget(&cluster.client, hot_budget_bytes + excess_bytes).await?;
            sleep(options.settle / BUDGET_STEP_COUNT).await;
        }

        let bandwidth_bytes_per_s = needed_bytes_per_s * SLOW_BANDWIDTH_SHARE;
        let slow_settings =
            FaultSettings { latency_ms: SLOW_LATENCY_MS, bandwidth_bytes_per_s, ..FaultSettings::default() };
        cluster.bulk.set_faults(slow_settings).await?;
        let slowed_at_s = fleet.record_event("slow");
        sleep(options.slowdown).await;
        cluster.bulk.set_faults(FaultSettings { outage: true, ..FaultSettings::default() }).await?;
        fleet.record_event("down");
        sleep(options.outage).await;
        cluster.bulk.set_faults(build_normal_bulk_settings()).await?;
        Ok((limited_at_s, slowed_at_s, fleet.record_event("healthy")))
    };
    let duration = options.warm_up + options.settle + options.slowdown + options.outage + options.recovery;
    let (limited_at_s, slowed_at_s, restored_at_s) = fleet.run_load(duration, script).await?;

    fleet.print_latency("baseline", limited_at_s / 2.0..limited_at_s, |_| true);
    fleet.print_latency("slowdown and outage", slowed_at_s..restored_at_s, |_| true);
    fleet
        .print_latency("second half of the recovery", restored_at_s + options.recovery.as_secs_f64() / 2.0.., |_| true);
    for series in ["quirelog_throttled_steps_total", "quirelog_credit_timeouts_total", "quirelog_promotions_total"] {
        println!("{series}: {}", fleet.sum_metric(series).await?);
    }
    let peak_usage = print_hot_tier_usage(&fleet, restored_at_s);
    // The audit waits for workflows, which a tier that stayed full would block.
    set_hot_budget(&cluster.client, AUDIT_BUDGET_BYTES).await?;
    fleet.finish().await?;
    ensure!(peak_usage <= 1.0, "the hot tier reached {:.1}% of its budget", 100.0 * peak_usage);
    Ok(())
}

async fn set_hot_budget(client: &Client, hot_budget_bytes: u64) -> anyhow::Result<()> {
    let request = Request::new(Method::PUT, "/v1/cluster/hot_budget");
    client.send(request.with_body(json!({ "hot_budget_bytes": hot_budget_bytes }))).await?;
    Ok(())
}

/// Returns the highest ratio of hot bytes to the budget.
fn print_hot_tier_usage(fleet: &Fleet, restored_at_s: f64) -> f64 {
    let samples = &fleet.recording.lock().cluster_samples;
    let ratios = samples.iter().map(|sample| sample.usage.hot_bytes as f64 / sample.usage.hot_budget_bytes as f64);
    let peak_usage = ratios.fold(0.0, f64::max);
    let peak_backlog_bytes = samples.iter().map(|sample| sample.usage.promotion_backlog_bytes).max().unwrap_or(0);
    let peak_backlog_mib = peak_backlog_bytes as f64 / BYTES_PER_MIB;
    println!("peak: {:.1}% of the budget, {peak_backlog_mib:.0} MiB of promotion backlog", 100.0 * peak_usage);
    match samples.iter().find(|sample| sample.time_s > restored_at_s && sample.usage.promotion_backlog_bytes == 0) {
        Some(sample) => println!("the backlog was empty {:.1} s after the outage", sample.time_s - restored_at_s),
        None => println!("the backlog was never empty after the outage"),
    }
    peak_usage
}
