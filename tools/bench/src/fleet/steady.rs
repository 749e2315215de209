//! The fleet workload without faults, at one rate or at a rising series of them.

use std::time::Duration;

use quirelog_process::parse_duration;

use super::cluster::format_bulk_traffic;
use super::run::{Fleet, FleetOptions};
use crate::floor::format_baseline_comparison;

const COUNTERS: [&str; 5] = [
    "quirelog_commits_total",
    "quirelog_transactions_with_page_miss_total",
    "quirelog_forwarded_requests_total",
    "quirelog_session_opens_total",
    "process_cpu_seconds_total",
];

#[derive(clap::Args)]
pub struct SteadyOptions {
    #[command(flatten)]
    fleet: FleetOptions,
    /// Steps per second after --rate, ascending and separated by commas. They end at the first that is saturated
    #[arg(long, value_delimiter = ',')]
    next_rates: Vec<f64>,
    /// Duration of each rate's load before the measurement
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "20s")]
    warm_up: Duration,
    /// Duration of each rate's measurement
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "60s")]
    duration: Duration,
}

pub async fn run_scenario(options: SteadyOptions) -> anyhow::Result<()> {
    let (cluster, fleet) = Fleet::create("steady", &options.fleet).await?;
    for rate in std::iter::once(options.fleet.rate).chain(options.next_rates) {
        let measured_from_s = fleet.record_event(&format!("{rate}/s")) + options.warm_up.as_secs_f64();
        let script = async {
            tokio::time::sleep(options.warm_up).await;
            let read_counters =
                async || tokio::try_join!(fleet.monitor.sum_metrics(COUNTERS), cluster.bulk.get_stats());
            let (before, floor, stages) = tokio::join!(
                read_counters(),
                cluster.base.floor.measure_latency(options.duration),
                cluster.base.stages.measure_stages(options.duration)
            );
            Ok((before?, read_counters().await?, floor?, stages))
        };
        let (((totals_before, bulk_before), (totals, bulk), floor, stages), dropped_count) =
            fleet.run_load_at_rate(rate, options.warm_up + options.duration, script).await?;
        let [small, _, large] = fleet.print_latency(&format!("{rate} steps/s"), measured_from_s.., |_| true);
        println!("large p99 is {:.2} times small p99", large.get_quantile_ms(0.99) / small.get_quantile_ms(0.99));
        if let Some(floor) = floor {
            println!("small ledgers: {}", format_baseline_comparison(&floor, &small));
        }
        println!("{}", format_bulk_traffic(&bulk_before, &bulk, rate * options.duration.as_secs_f64()));
        let [commit_count, miss_count, forward_count, open_count, cpu_s] =
            std::array::from_fn(|index| totals[index] - totals_before[index]);
        println!(
            "serving processes: {:.0} commits/s, {:.0} us of CPU each; {:.2}% had a page miss; {forward_count} \
             forwarded requests, {open_count} opens{stages}",
            commit_count / options.duration.as_secs_f64(),
            1e6 * cpu_s / commit_count,
            100.0 * miss_count / commit_count,
        );
        if dropped_count > 0 {
            println!("saturated: {dropped_count} requests were not sent, so this rate's latencies are void");
            break;
        }
    }
    fleet.finish().await.map(drop)
}
