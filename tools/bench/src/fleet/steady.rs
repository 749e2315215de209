//! The fleet workload without faults, at one rate or at a rising series of them.

use std::time::Duration;

use quirelog_process::parse_duration;

use super::run::{Fleet, FleetOptions};
use super::serving_cost::CostSample;
use crate::floor::format_baseline_comparison;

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
            let (before, floor, stages) = tokio::join!(
                CostSample::take(&fleet.monitor),
                cluster.base.floor.measure_latency(options.duration),
                cluster.base.stages.measure_stages(options.duration)
            );
            Ok((before?, CostSample::take(&fleet.monitor).await?, floor?, stages))
        };
        let ((before, after, floor, stages), dropped_count) =
            fleet.run_load_at_rate(rate, options.warm_up + options.duration, script).await?;
        let [small, _, large] = fleet.print_latency(&format!("{rate} steps/s"), measured_from_s.., |_| true);
        println!("large p99 is {:.2} times small p99", large.get_quantile_ms(0.99) / small.get_quantile_ms(0.99));
        if let Some(floor) = floor {
            println!("small ledgers: {}", format_baseline_comparison(&floor, &small));
        }
        after.print_increase(&before, rate);
        println!("{}", stages.to_string().trim_start());
        if dropped_count > 0 {
            println!("saturated: {dropped_count} requests were not sent, so this rate's latencies are void");
            break;
        }
    }
    fleet.finish().await.map(drop)
}
