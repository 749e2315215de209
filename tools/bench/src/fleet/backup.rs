//! What the backup costs under the fleet workload, and a restore after the loss of every store node.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use quirelog_client::{Client, Statement};
use quirelog_dev::{DevOptions, LocalCluster, Role, find_quirelog_binary};
use quirelog_process::parse_duration;
use serde_json::Value;
use tokio::time::sleep;

use super::cluster::{BYTES_PER_MIB, FleetCluster, format_bulk_traffic};
use super::run::{Fleet, FleetOptions};
use crate::cpu::CpuSample;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const VERIFY_CONCURRENCY: usize = 16;

#[derive(clap::Args)]
pub struct BackupOptions {
    #[command(flatten)]
    fleet: FleetOptions,
    /// Duration of the load before the measurement
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "30s")]
    warm_up: Duration,
    /// Duration of the measurement
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "2m")]
    duration: Duration,
    /// Afterwards, kill every node and restore the backup into a new cluster, which has no TLS
    #[arg(long, requires = "backup_retention", conflicts_with = "urls")]
    restore: bool,
}

pub async fn run_scenario(options: BackupOptions) -> anyhow::Result<()> {
    let (mut cluster, fleet) = Fleet::create("backup", &options.fleet).await?;
    let measured_from_s = fleet.get_time_s() + options.warm_up.as_secs_f64();
    let script = async {
        sleep(options.warm_up).await;
        let read_totals = async || {
            let backup_totals =
                fleet.monitor.sum_metrics(["quirelog_backup_bytes_total", "quirelog_backup_requests_total"]);
            anyhow::Ok((
                CpuSample::take(cluster.base.list_processes()),
                backup_totals.await?,
                cluster.bulk.get_stats().await?,
            ))
        };
        let (before, started_at, mut max_age_ms) = (read_totals().await?, Instant::now(), 0);
        while started_at.elapsed() < options.duration {
            max_age_ms =
                max_age_ms.max(fleet.monitor.client.get_cluster().await?["backup"]["age_ms"].as_u64().unwrap_or(0));
            sleep(SAMPLE_INTERVAL).await;
        }
        Ok((before, read_totals().await?, max_age_ms))
    };
    let (before, after, max_age_ms) = fleet.run_load(options.warm_up + options.duration, script).await?;
    let (duration_s, step_count) =
        (options.duration.as_secs_f64(), options.fleet.rate * options.duration.as_secs_f64());
    fleet.print_latency("under load", measured_from_s.., |_| true);
    let cpu_seconds = after.0.compute_seconds_since(&before.0);
    let cpu_us: Vec<_> =
        cpu_seconds.iter().map(|(role, seconds)| format!("{role} {:.0}", 1e6 * seconds / step_count)).collect();
    println!("us of CPU per step: {}", cpu_us.join(", "));
    println!("{}", format_bulk_traffic(&before.2, &after.2, step_count));
    println!(
        "backup: {:.0} bytes per step in {:.1} requests/s; at most {max_age_ms} ms old; {}",
        (after.1[0] - before.1[0]) / step_count,
        (after.1[1] - before.1[1]) / duration_s,
        fleet.monitor.client.get_cluster().await?["backup"],
    );
    fleet.finish().await?;
    if options.restore { restore_cluster(&mut cluster, &fleet, &options.fleet).await } else { Ok(()) }
}

/// Times a restore from the moment of the loss, the creation of the new cluster included.
async fn restore_cluster(source: &mut FleetCluster, fleet: &Fleet, options: &FleetOptions) -> anyhow::Result<()> {
    let (common, endpoint) = (&options.cluster.common, source.bulk.0.clone());
    let status = source.client.get_cluster().await?;
    let (lost_at, started_at) = (Timestamp::now(), Instant::now());
    for node in [source.list_local_nodes(Role::Store), source.list_local_nodes(Role::Server)].concat() {
        source.get_processes()?.kill_node(&node.name)?;
        node.data_dir.or(node.cache_dir).map(std::fs::remove_dir_all).transpose()?;
    }
    let directory = common.create_data_directory()?;
    let target_options = DevOptions {
        shard_count: Some(common.shards),
        hot_budget: Some(u64::MAX / 1024),
        bulk_endpoint: Some(endpoint.clone()),
        server_arguments: [&common.server_arguments[..], &["--bulk-anonymous".into()]].concat(),
        ..DevOptions::new(directory.path())
    };
    let binary = common.binary.clone().map_or_else(find_quirelog_binary, Ok)?;
    let target = LocalCluster::start(&target_options, &binary).await?;
    let servers = target.list_nodes(Role::Server);
    let stores = servers[0].command.iter().find(|argument| argument.starts_with("--stores=")).context("no --stores")?;
    let arguments = ["backup", "restore", "--json", "--bulk-anonymous", "--bulk-endpoint", &endpoint, stores];
    let output = tokio::process::Command::new(binary).args(arguments).output().await?;
    ensure!(output.status.success(), "the restore failed: {}", String::from_utf8_lossy(&output.stderr));
    let (result, restore_s): (Value, _) = (serde_json::from_slice(&output.stdout)?, started_at.elapsed().as_secs_f64());
    let client = Client::new(servers.iter().map(|node| &node.url))?;
    let largest = fleet.ledgers.iter().max_by_key(|ledger| ledger.file.size_bytes).context("the fleet is empty")?;
    client.session(&largest.session_id).transact(&[Statement::new("CREATE TABLE restored (id)")]).await?;
    let get_mib = |value: &Value| value.as_f64().unwrap_or(0.0) / BYTES_PER_MIB;
    println!(
        "restored {} sessions in {restore_s:.1} s, with {:.0} MiB hot ({:.0} in the source) and {:.0} MiB bulk; first commit \
         after {:.1} s; the state is from {:.1} s before the loss",
        result["session_count"],
        get_mib(&result["hot_bytes"]),
        get_mib(&status["hot_bytes"]),
        get_mib(&status["bulk_bytes"]),
        started_at.elapsed().as_secs_f64(),
        lost_at.duration_since(result["at"].as_str().context("the result has no time")?.parse()?).as_secs_f64(),
    );
    let checks = stream::iter(fleet.ledgers.iter()).map(async |ledger| {
        let verification = client.session(&ledger.session_id).verify().await?;
        ensure!(verification.ok, "restored ledger {}: {:?}", ledger.session_id, verification.problems);
        Ok(())
    });
    checks.buffer_unordered(VERIFY_CONCURRENCY).try_collect::<()>().await?;
    println!("every page of the {} restored ledgers matches its checksum", fleet.ledgers.len());
    Ok(())
}
