//! What the fleet workload costs in storage: the bytes that each tier holds, and the I/O per million steps.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_client::SessionStatus;
use quirelog_dev::{Node, Role};
use quirelog_process::parse_duration;
use quirelog_testkit::Stats;

use super::aging::{AgingOptions, age_ledgers};
use super::cluster::{BYTES_PER_MIB, FleetCluster};
use super::run::{Fleet, FleetOptions};

const CONCURRENT_REQUEST_COUNT: usize = 16;

#[derive(clap::Args)]
pub struct StorageCostOptions {
    #[command(flatten)]
    fleet: FleetOptions,
    #[command(flatten)]
    aging: AgingOptions,
    /// Duration of the load before the measurement
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "1m")]
    warm_up: Duration,
    /// Duration of the measurement
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "10m")]
    duration: Duration,
}

pub async fn run_scenario(options: StorageCostOptions) -> anyhow::Result<()> {
    let (cluster, fleet) = Fleet::create("storage-cost", &options.fleet).await?;
    print_stored_bytes("after import", &cluster, &fleet).await?;
    age_ledgers(&cluster, &fleet, &options.aging).await?;
    let script = async {
        tokio::time::sleep(options.warm_up).await;
        let first = IoCounters::read(&cluster, &fleet).await?;
        tokio::time::sleep(options.duration).await;
        Ok((first, IoCounters::read(&cluster, &fleet).await?))
    };
    let (first, last) = fleet.run_load(options.warm_up + options.duration, script).await?;
    fleet.print_latency("measurement", first.time_s..last.time_s, |_| true);
    last.print_cost_since(&first, options.fleet.rate);
    print_stored_bytes("at the end", &cluster, &fleet).await?;
    fleet.finish().await.map(drop)
}

/// Totals since the processes started.
pub struct IoCounters {
    pub time_s: f64,
    commit_count: f64,
    commit_bytes: f64,
    prefetch_bytes: f64,
    store_disk_bytes: u64,
    server_disk_bytes: u64,
    bulk: Stats,
}

impl IoCounters {
    pub async fn read(cluster: &FleetCluster, fleet: &Fleet) -> anyhow::Result<Self> {
        let sum_written_bytes =
            |role| cluster.list_local_nodes(role).iter().map(read_written_bytes).sum::<anyhow::Result<u64>>();
        let prefetch_series = r#"quirelog_bulk_bytes_total{operation="get",priority="prefetch"}"#;
        Ok(Self {
            time_s: fleet.get_time_s(),
            commit_count: fleet.sum_metric("quirelog_commits_total").await?,
            commit_bytes: fleet.sum_metric("quirelog_commit_bytes_total").await?,
            prefetch_bytes: fleet.sum_metric(prefetch_series).await?,
            store_disk_bytes: sum_written_bytes(Role::Store)?,
            server_disk_bytes: sum_written_bytes(Role::Server)?,
            bulk: cluster.bulk.get_stats().await?,
        })
    }

    /// The rate of bulk traffic since `earlier`, without prefetch, which is optional.
    pub fn compute_needed_bytes_per_s(&self, earlier: &Self) -> f64 {
        let get_needed_bytes = |io: &Self| (io.bulk.get_bytes + io.bulk.put_bytes) as f64 - io.prefetch_bytes;
        (get_needed_bytes(self) - get_needed_bytes(earlier)) / (self.time_s - earlier.time_s)
    }

    fn print_cost_since(&self, earlier: &Self, steps_per_s: f64) {
        let step_count = steps_per_s * (self.time_s - earlier.time_s);
        let (commit_count, commit_bytes) =
            (self.commit_count - earlier.commit_count, self.commit_bytes - earlier.commit_bytes);
        println!(
            "mean commit record: {:.0} bytes; {:.2} records and {:.0} record bytes per step",
            commit_bytes / commit_count,
            commit_count / step_count,
            commit_bytes / step_count
        );
        let per_million =
            |get_total: fn(&Self) -> u64| (get_total(self) - get_total(earlier)) as f64 * 1e6 / step_count;
        let mib_per_million = |get_total| per_million(get_total) / BYTES_PER_MIB;
        println!(
            "per million steps: {:.0} MiB written to all store disks and {:.0} MiB to disk caches; {:.0} PUTs of {:.0} \
            MiB; {:.0} GETs of {:.0} MiB, of which {:.0} MiB are prefetch",
            mib_per_million(|io| io.store_disk_bytes),
            mib_per_million(|io| io.server_disk_bytes),
            per_million(|io| io.bulk.put_count),
            mib_per_million(|io| io.bulk.put_bytes),
            per_million(|io| io.bulk.get_count),
            mib_per_million(|io| io.bulk.get_bytes),
            mib_per_million(|io| io.prefetch_bytes as u64),
        );
    }
}

pub async fn print_stored_bytes(label: &str, cluster: &FleetCluster, fleet: &Fleet) -> anyhow::Result<()> {
    let requests = stream::iter(fleet.ledgers.iter()).map(async |ledger| {
        cluster.client.session(&ledger.session_id).get_status().await.map(|status| (ledger.is_large, status))
    });
    let statuses: Vec<_> = requests.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await?;
    let sum_mib = |get_bytes: &dyn Fn(bool, &SessionStatus) -> u64| {
        statuses.iter().map(|(is_large, status)| get_bytes(*is_large, status)).sum::<u64>() as f64 / BYTES_PER_MIB
    };
    let (database_mib, hot_mib) = (sum_mib(&|_, status| status.size_bytes), sum_mib(&|_, status| status.hot_bytes));
    let promoted_mib = sum_mib(&|_, status| if status.bulk_bytes > 0 { status.size_bytes } else { 0 });
    let bulk_mib = cluster.bulk.get_stats().await?.stored_bytes as f64 / BYTES_PER_MIB;
    println!(
        "{label}: {database_mib:.0} MiB of databases; {hot_mib:.0} MiB hot ({:.2}%), of which {:.0} MiB belong to \
        large ledgers; {bulk_mib:.0} MiB in bulk storage, {:.3} times the databases that have bulk packs",
        100.0 * hot_mib / database_mib,
        sum_mib(&|is_large, status| if is_large { status.hot_bytes } else { 0 }),
        bulk_mib / promoted_mib,
    );
    for node in cluster.list_local_nodes(Role::Store) {
        let disk_mib = measure_disk_usage(&node.data_dir.context("a store node has no data directory")?) as f64;
        println!("  {} occupies {:.0} MiB of disk", node.name, disk_mib / BYTES_PER_MIB);
    }
    Ok(())
}

/// Bytes that the process has caused to be written to a block device.
fn read_written_bytes(node: &Node) -> anyhow::Result<u64> {
    let text = std::fs::read_to_string(format!("/proc/{}/io", node.pid.context("node never started")?))?;
    let value = text.lines().find_map(|line| line.strip_prefix("write_bytes: "));
    Ok(value.with_context(|| format!("{} reports no write_bytes", node.name))?.parse()?)
}

/// A file that the node deletes meanwhile counts as empty.
fn measure_disk_usage(path: &Path) -> u64 {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    let own_bytes = path.metadata().map_or(0, |metadata| metadata.blocks() * 512);
    own_bytes + entries.map(|entry| measure_disk_usage(&entry.path())).sum::<u64>()
}
