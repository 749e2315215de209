//! Measures three store processes on loopback under closed-loop commits of 1.5 KiB, without SQL or checkpoints.
//!
//! `cargo run --release -p quirelog-store --example commit_benchmark -- --sessions 2000`

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use clap::Parser;
use quirelog_format::{Checksum, CommitRecord, DatabaseState, Lsn, SessionId};
use quirelog_protocol::control::{NodeId, ServerId};
use quirelog_protocol::net::{TcpTransport, TlsOptions};
use quirelog_protocol::shard::{Command, OpenRequest, Query, Reply};
use quirelog_protocol::{Store, StoreClient, StoreClientConfig};
use quirelog_store::{FoundingMember, InitOptions, StoreOptions, initialize_store, run_store_node};
use tokio::process::Child;
use tokio::task::JoinSet;

const SHARD_COUNT: u16 = 16;
const CLIENT_COUNT: usize = 4;
const RECORD_BYTES: usize = 1536;
const WARM_UP: Duration = Duration::from_secs(2);
/// The unit of the CPU times in `/proc`.
const CLOCK_TICK_US: u64 = 10_000;

#[derive(Parser)]
struct Options {
    /// Each session has one commit in flight.
    #[arg(long, default_value_t = 256)]
    sessions: usize,
    #[arg(long, default_value_t = 4)]
    seconds: u64,
    /// The size of each store node's tokio runtime.
    #[arg(long, default_value_t = 4)]
    worker_threads: usize,
    /// Passed to each store node.
    #[arg(last = true)]
    store_arguments: Vec<String>,
}

#[derive(Parser)]
struct ChildOptions {
    #[command(flatten)]
    store: StoreOptions,
}

fn start_store(directory: &Path, members: &[FoundingMember], index: usize, options: &Options) -> anyhow::Result<Child> {
    let (node_id, data_dir) = (members[index].node.0, directory.join(format!("data-{index}")));
    initialize_store(InitOptions {
        backup_retention: std::time::Duration::ZERO,
        await_restore: false,
        data_dir: data_dir.clone(),
        node_id,
        cluster_id: None,
        members: members.to_vec(),
        shard_count: SHARD_COUNT,
        hot_budget_bytes: 1 << 40,
        promotion_threshold_bytes: 1 << 30,
    })?;
    let mut command = tokio::process::Command::new(std::env::current_exe()?);
    command.arg("store").arg(format!("--node-id={node_id}")).arg("--data-dir").arg(data_dir);
    command.arg("--runtime-dir").arg(directory.join(format!("runtime-{index}")));
    command.args(["--listen", &members[index].address, "--http-listen=127.0.0.1:0"]).args(&options.store_arguments);
    command.env("TOKIO_WORKER_THREADS", options.worker_threads.to_string());
    Ok(command.kill_on_drop(true).spawn()?)
}

fn read_cpu_us(stores: &[Child]) -> anyhow::Result<u64> {
    let mut tick_count = 0;
    for store in stores {
        let statistics = std::fs::read_to_string(format!("/proc/{}/stat", store.id().context("a store stopped")?))?;
        tick_count += statistics.split(' ').skip(13).take(2).map(str::parse::<u64>).sum::<Result<u64, _>>()?;
    }
    Ok(tick_count * CLOCK_TICK_US)
}

/// Returns the latency of each commit, after checking that the shard has exactly those commits.
async fn run_session(client: StoreClient, index: usize, start: Instant, end: Instant) -> anyhow::Result<Vec<Duration>> {
    let session = SessionId::new(&format!("ledger-{index}"))?;
    let shard = session.slot().shard(SHARD_COUNT);
    let open = OpenRequest {
        session: session.clone(),
        server: ServerId(1),
        assignment_version: 1,
        create: true,
        preload_bytes: 0,
    };
    let Reply::Opened { epoch, image } = client.submit(shard, Command::Open(open)).await? else {
        bail!("expected Opened")
    };
    let deltas: Bytes = std::iter::repeat_with(rand::random::<u8>).take(RECORD_BYTES).collect();
    let (mut state, mut latencies) = (DatabaseState::default(), Vec::new());
    tokio::time::sleep_until(start.into()).await;
    while Instant::now() < end {
        let (send_time, previous_checksum, lsn) = (Instant::now(), state.checksum, state.lsn.0 + 1);
        state = DatabaseState { lsn: Lsn(lsn), page_size: 4096, page_count: 1, checksum: Checksum(lsn) };
        let (uid, summary, deltas) = (image.uid, image.summary, deltas.clone());
        client
            .submit(shard, Command::Commit(CommitRecord { uid, epoch, previous_checksum, state, summary, deltas }))
            .await?;
        latencies.push(send_time.elapsed());
    }
    let reply = client.query(shard, Query::GetSession(session)).await?;
    ensure!(matches!(&reply, Reply::Status(status) if status.state == state), "expected {state:?}, got {reply:?}");
    Ok(latencies)
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    if std::env::args().nth(1).as_deref() == Some("store") {
        quirelog_process::init_logging();
        return run_store_node(ChildOptions::parse_from(std::env::args().skip(1)).store).await;
    }
    let (options, directory) = (Options::parse(), tempfile::tempdir()?);
    let mut members = Vec::new();
    for node in (1..=3).map(NodeId) {
        let address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
        members.push(FoundingMember { node, address, zone: String::new() });
    }
    let stores: Vec<_> =
        (0..3).map(|index| start_store(directory.path(), &members, index, &options)).collect::<Result<_, _>>()?;
    let config = StoreClientConfig::new(members.into_iter().map(|member| member.address).collect());
    let transport = Arc::new(TcpTransport::new(&TlsOptions::default())?);
    let clients = (0..CLIENT_COUNT).map(|_| StoreClient::connect(transport.clone(), config.clone()));
    let clients = futures::future::try_join_all(clients).await?;

    let start = Instant::now() + WARM_UP;
    let end = start + Duration::from_secs(options.seconds);
    let sessions: JoinSet<_> = (0..options.sessions)
        .map(|index| run_session(clients[index % CLIENT_COUNT].clone(), index, start, end))
        .collect();
    tokio::time::sleep_until(start.into()).await;
    let start_cpu_us = read_cpu_us(&stores)?;
    let mut latencies = sessions.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
    let cpu_us = read_cpu_us(&stores)? - start_cpu_us;
    latencies.sort();
    let commit_count = latencies.len();
    ensure!(commit_count > 0, "no session was open before the end");
    println!(
        "{} commits/s, p50 {:.1?}, p99 {:.1?}, max {:.1?}, {:.1} us of store CPU per commit",
        commit_count as u64 / options.seconds,
        latencies[commit_count / 2],
        latencies[commit_count * 99 / 100],
        latencies[commit_count - 1],
        cpu_us as f64 / commit_count as f64,
    );
    Ok(())
}
