//! The scenario in which a store node loses its disk under the fleet workload, and copies its replicas from its peers.

use std::time::Duration;

use anyhow::{Context, ensure};
use quirelog_dev::Role;
use quirelog_process::parse_duration;
use tokio::time::{Instant, sleep_until};

use super::aging::{AgingOptions, age_ledgers};
use super::cluster::BYTES_PER_MIB;
use super::run::{Fleet, FleetOptions};

#[derive(clap::Args)]
pub struct StoreRebuildOptions {
    #[command(flatten)]
    fleet: FleetOptions,
    #[command(flatten)]
    aging: AgingOptions,
    /// Time before the first wipe and between wipes. Each store node is wiped once
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "40s")]
    interval: Duration,
}

pub async fn run_scenario(options: StoreRebuildOptions) -> anyhow::Result<()> {
    let (mut cluster, fleet) = Fleet::create("store-rebuild", &options.fleet).await?;
    age_ledgers(&cluster, &fleet, &options.aging).await?;
    let stores = cluster.get_processes()?.list_nodes(Role::Store);
    let duration = options.interval * (stores.len() as u32 + 1);
    let script = async {
        let (mut wiped_at, mut periods_s) = (Instant::now(), Vec::new());
        for node in stores {
            sleep_until(wiped_at + options.interval).await;
            wiped_at = Instant::now();
            let sample = fleet.monitor.take_sample().await?;
            let wiped_at_s = fleet.record_event("wipe");
            cluster.get_processes()?.kill_node(&node.name)?;
            let data_directory = node.data_dir.context("a store node has no data directory")?;
            tokio::fs::remove_dir_all(&data_directory).await?;
            tokio::fs::create_dir(&data_directory).await?;

            let started_at_s = fleet.get_time_s();
            cluster.get_processes()?.start_node(&node.name)?;
            cluster.get_processes()?.wait_until_ready().await?;
            let ready_at_s = fleet.record_event("ready");
            println!(
                "{} was rebuilt in {:.2} s, with {:.0} MiB in the hot tier and {:.0} MiB in bulk storage",
                node.name,
                ready_at_s - started_at_s,
                sample.usage.hot_bytes as f64 / BYTES_PER_MIB,
                sample.bulk.stored_bytes as f64 / BYTES_PER_MIB,
            );
            periods_s.push((node.name, wiped_at_s..ready_at_s));
            ensure!(wiped_at.elapsed() < options.interval, "the rebuild outlasted --interval {:?}", options.interval);
        }
        Ok(periods_s)
    };
    for (name, period_s) in fleet.run_load(duration, script).await? {
        fleet.print_latency(&format!("while {name} was rebuilt"), period_s, |_| true);
    }
    // Every replica that the audit reads is now a rebuilt one, and empty caches make it read them.
    cluster.restart_servers().await?;
    fleet.finish().await.map(drop)
}
