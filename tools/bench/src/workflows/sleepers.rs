//! The memory of serving processes with many sleeping workflows, beside two controls with the same sessions: one with
//! no workflows, and one with as many that have completed, which separates the cost of sleeping from that of rows.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_client::{Client, Session, Statement};
use quirelog_dev::{LocalCluster, Role};
use quirelog_process::parse_duration;
use serde_json::json;
use uuid::Uuid;

use super::query_value;
use crate::app::{COUNTER_SCHEMA, configure_app};
use crate::cluster::BenchCluster;
use crate::fleet::cluster::{FleetClusterOptions, read_memory_mib};

const CONCURRENT_REQUEST_COUNT: usize = 256;
const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const SLEEP: Duration = Duration::from_secs(35 * 86_400);

#[derive(clap::Args)]
pub struct SleepersOptions {
    #[command(flatten)]
    cluster: FleetClusterOptions,
    /// Number of sessions
    #[arg(long, value_name = "COUNT", default_value_t = 1_000)]
    sessions: usize,
    /// Sleeping workflows in each session
    #[arg(long, value_name = "COUNT", default_value_t = 1_000)]
    workflows: usize,
    /// Time without requests after the last start
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "70s")]
    idle_time: Duration,
}

pub async fn run_sleepers(options: SleepersOptions) -> anyhow::Result<()> {
    for (workflow_count, status, sleep) in
        [(0, "waiting", SLEEP), (options.workflows, "completed", Duration::ZERO), (options.workflows, "waiting", SLEEP)]
    {
        println!("{} {status} workflows in {} sessions", workflow_count * options.sessions, options.sessions);
        measure_memory(&options, workflow_count, status, sleep).await?;
    }
    println!("all checks passed");
    Ok(())
}

fn print_memory(processes: &LocalCluster, label: &str) -> anyhow::Result<()> {
    let servers = processes.list_nodes(Role::Server);
    let sizes_mib = servers.iter().map(|node| read_memory_mib(node, "VmRSS")).collect::<Result<Vec<_>, _>>()?;
    println!("  resident MiB of each serving process {label}: {sizes_mib:.0?}");
    Ok(())
}

async fn measure_memory(
    options: &SleepersOptions,
    workflow_count: usize,
    expected_status: &str,
    sleep: Duration,
) -> anyhow::Result<()> {
    let mut cluster = BenchCluster::start(&options.cluster.common, configure_app).await?;
    let (processes, _) = cluster.local.as_mut().context("this benchmark starts its own cluster; omit --urls")?;
    let client = Client::new(&cluster.urls)?;
    let sessions: Vec<_> = (0..options.sessions).map(|index| client.session(format!("ledger-{index}"))).collect();
    let run_step = async |session: &Session, sql| Ok(session.transact(&[Statement::new(sql)]).await.map(drop)?);
    visit_sessions(&sessions, 1, async |session| run_step(session, COUNTER_SCHEMA).await).await?;
    print_memory(processes, "with empty sessions")?;

    let started_at = Instant::now();
    visit_sessions(&sessions, workflow_count, async |session| {
        Ok(session.start_workflow(&Uuid::new_v4().to_string(), "sleep", json!(sleep.as_secs())).await.map(drop)?)
    })
    .await?;
    print_memory(processes, &format!("after {:.0?} of starts", started_at.elapsed()))?;
    // A start is acknowledged before its workflow has run, and the kill below must not overtake that.
    visit_sessions(&sessions, usize::from(workflow_count > 0), async |session| {
        let sql = "SELECT count(*) FROM _quirelog_workflows WHERE status = 'running'";
        let deadline = Instant::now() + SETTLE_TIMEOUT;
        while query_value(session, sql).await? > 0 {
            ensure!(Instant::now() < deadline, "{} has running workflows after {SETTLE_TIMEOUT:?}", session.id());
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    })
    .await?;
    tokio::time::sleep(options.idle_time).await;
    print_memory(processes, &format!("after {:?} without requests", options.idle_time))?;
    visit_sessions(&sessions, 10, async |session| run_step(session, "UPDATE counter SET value = value + 1").await)
        .await?;
    print_memory(processes, "after ten more steps in each session")?;
    for server in processes.list_nodes(Role::Server) {
        processes.kill_node(&server.name)?;
    }
    processes.start_stopped_nodes()?;
    processes.wait_until_ready().await?;
    tokio::time::sleep(options.idle_time / 7).await;
    print_memory(processes, &format!("{:?} after a restart", options.idle_time / 7))?;

    visit_sessions(&sessions, usize::from(workflow_count > 0), async |session| {
        let sql = format!("SELECT count(*) FROM _quirelog_workflows WHERE status = '{expected_status}'");
        let row_count = query_value(session, &sql).await?;
        ensure!(row_count == workflow_count as i64, "{} has {row_count} {expected_status} workflows", session.id());
        Ok(())
    })
    .await
}

async fn visit_sessions(
    sessions: &[Session],
    round_count: usize,
    send_request: impl AsyncFn(&Session) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let requests = (0..round_count).flat_map(|_| sessions).map(|session| send_request(session));
    stream::iter(requests).buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await
}
