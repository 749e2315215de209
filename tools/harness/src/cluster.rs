//! The local cluster that a fault run controls, and the checks of its processes and bucket.

use std::time::{Duration, Instant};

use quirelog_client::ClientOptions;
use quirelog_testkit::{Role, TestCluster};

use crate::check::check_bulk_stats;
use crate::report::{Report, Rule};
use crate::servers::Servers;

/// Small, so that ledgers are promoted every few steps.
const PROMOTION_THRESHOLD_BYTES: u64 = 256 << 10;
/// A pin whose reader died keeps its objects for a minute.
const EMPTY_BUCKET_TIMEOUT: Duration = Duration::from_secs(150);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default, clap::Args)]
pub struct ClusterOptions {
    /// Disable one safety rule in every node, such as no_epoch_check_on_read, to show that the check fails
    #[arg(long, value_name = "NAME")]
    pub defect: Option<String>,
    /// Do not wait, for up to a minute, until the pins of killed processes expire and the bucket is empty
    #[arg(long)]
    pub skip_empty_bucket_check: bool,
}

/// Starts three serving processes, three store nodes and the S3 emulator, from the `quirelog` binary beside this program.
pub async fn start_cluster<'a>(
    options: &ClusterOptions,
    report: &'a Report,
) -> anyhow::Result<(TestCluster, Servers<'a>)> {
    let cluster = TestCluster::start(|dev_options| {
        dev_options.shard_count = Some(2);
        dev_options.promotion_threshold = Some(PROMOTION_THRESHOLD_BYTES);
        // Small caches make reads reach the tiers, where a missing pack shows.
        dev_options.server_arguments =
            ["--sweep-interval=2s", "--memory-cache=4MiB", "--disk-cache=16MiB"].map(String::from).into();
        dev_options.wrapper.extend(options.defect.iter().map(|name| format!("QUIRELOG_DEFECT={name}")));
    })
    .await?;
    let urls: Vec<_> = cluster.list_nodes(Role::Server).into_iter().map(|node| node.url).collect();
    let client_options = ClientOptions { retry_timeout: Duration::from_secs(120), ..ClientOptions::default() };
    Ok((cluster, Servers::new(&urls, client_options, report)?))
}

/// Reports the nodes that exited without being killed.
pub fn check_processes(cluster: &mut TestCluster, report: &Report) -> anyhow::Result<()> {
    for (name, status) in cluster.take_exited_nodes() {
        eprintln!("--- {name}\n{}", cluster.find_node(&name)?.read_log_tail());
        report.add_violation(Rule::Liveness, format!("{name} exited ({status})"));
    }
    Ok(())
}

/// To be called once every session is deleted. After a violation, it prints the end of each node's log.
pub async fn finish_cluster(mut cluster: TestCluster, options: &ClusterOptions, report: &Report) -> anyhow::Result<()> {
    let bulk_probe = cluster.get_bulk_probe()?;
    let started_at = Instant::now();
    let mut stats = bulk_probe.get_stats().await?;
    while stats.object_count > 0 && report.has_passed() && !options.skip_empty_bucket_check {
        if started_at.elapsed() > EMPTY_BUCKET_TIMEOUT {
            report.add_violation(Rule::BulkObjects, format!("{} objects outlive their sessions", stats.object_count));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        stats = bulk_probe.get_stats().await?;
    }
    check_bulk_stats(stats, report);
    check_processes(&mut cluster, report)?;
    if !report.has_passed() {
        cluster.nodes().iter().for_each(|node| eprintln!("--- {}\n{}", node.name, node.read_log_tail()));
    }
    Ok(())
}
