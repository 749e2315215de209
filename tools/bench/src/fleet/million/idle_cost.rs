//! What an idle ledger costs: its bytes in the hot tier, and the traffic of a backup whose bases are frequent.

use std::time::{Duration, Instant};

use anyhow::ensure;
use quirelog_client::Client;
use quirelog_process::parse_duration;

use super::idle_ledgers::IdleLedgers;
use crate::fleet::cluster::FleetCluster;

const SAMPLED_LEDGER_COUNT: u64 = 1_000;
/// A shard starts a base after a quarter of the retention.
const BASES_PER_RETENTION: u32 = 4;
const BACKUP_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(next_help_heading = "Idle ledgers")]
pub struct IdleOptions {
    /// Time between two bases of the backup in the phase `idle`, which reports the traffic of each such period
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "30s")]
    base_interval: Duration,
    /// Number of those periods. The traffic falls to its minimum once each ledger has an image object
    #[arg(long, value_name = "COUNT", default_value_t = 16)]
    idle_periods: u32,
}

/// Returns once the backup has a complete base.
pub async fn start_backup(cluster: &FleetCluster, retention: Duration) -> anyhow::Result<()> {
    let started_at = Instant::now();
    cluster.client.set_backup_retention(retention).await?;
    while !retention.is_zero() && cluster.client.get_cluster().await?["backup"]["state"] != "on" {
        ensure!(started_at.elapsed() < BACKUP_TIMEOUT, "the backup has no base after {BACKUP_TIMEOUT:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    eprintln!("the backup has a retention of {retention:?} after {:.0?}", started_at.elapsed());
    Ok(())
}

pub async fn measure_idle_cost(
    cluster: &FleetCluster,
    ledgers: &IdleLedgers,
    options: &IdleOptions,
) -> anyhow::Result<()> {
    start_backup(cluster, options.base_interval * BASES_PER_RETENTION).await?;
    let (count, mut earlier) = (ledgers.count as f64, cluster.bulk.get_stats().await?);
    for period in 1..=options.idle_periods {
        tokio::time::sleep(options.base_interval).await;
        let later = cluster.bulk.get_stats().await?;
        let (put_count, put_bytes) = (later.put_count - earlier.put_count, later.put_bytes - earlier.put_bytes);
        println!(
            "idle period {period}: {put_count} PUTs and {} GETs; for each idle ledger {:.4} PUTs, {:.1} bytes written and {:.1} read",
            later.get_count - earlier.get_count,
            put_count as f64 / count,
            put_bytes as f64 / count,
            (later.get_bytes - earlier.get_bytes) as f64 / count,
        );
        earlier = later;
    }
    let read_hot_bytes = |client: Client, id, _| async move { Ok(client.session(id).get_status().await?.hot_bytes) };
    let sizes =
        ledgers.visit_ledgers("reading hot bytes", ledgers.count.min(SAMPLED_LEDGER_COUNT), read_hot_bytes).await?;
    println!(
        "records and packs of an idle ledger in the hot tier: {:.0} bytes on average, {} at most",
        sizes.iter().sum::<u64>() as f64 / sizes.len() as f64,
        sizes.iter().max().unwrap_or(&0)
    );
    Ok(())
}
