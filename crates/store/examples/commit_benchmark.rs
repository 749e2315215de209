//! Measures three store processes on loopback under the records and packs of post invoice, without SQL. The load is open
//! loop, in bursts of one millisecond, and ledgers are drawn by Zipf 0.8.
//!
//! `cargo run --release -p quirelog-store --example commit_benchmark -- --rates 100000,100000`

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_format::{
    Checksum, CommitRecord, Compression, DatabaseState, Manifest, PackId, PackInfo, PageNumber, SessionId, ShardId,
    Tier,
};
use quirelog_protocol::control::{NodeId, ServerId};
use quirelog_protocol::net::{TcpTransport, TlsOptions};
use quirelog_protocol::shard::{Command, CreditClass, Edit, EditKind, NewPack, OpenRequest, Ownership, Query, Reply};
use quirelog_protocol::{Store, StoreClient, StoreClientConfig};
use quirelog_store::{FoundingMember, InitOptions, StoreOptions, initialize_store, run_store_node};
use rand::RngExt;
use rand_distr::{Distribution, Zipf};
use tokio::process::Child;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, JoinSet};

const SHARD_COUNT: u16 = 3;
const DELTA_BYTES: usize = 550;
/// A session checkpoints after this many records, at most once a second.
const CHECKPOINT_RECORD_COUNT: u64 = 200;
const PACK_BYTES_PER_RECORD: usize = 260;
/// A checkpoint that would exceed it replaces all packs.
const MAX_PACK_COUNT: usize = 4;
const MAX_PACK_BYTES: usize = 512 << 10;
/// The unit of the CPU times in `/proc`.
const CLOCK_TICK_US: u64 = 10_000;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 50_000)]
    sessions: usize,
    /// Commits per second in each period.
    #[arg(long, value_delimiter = ',', default_value = "100000,100000")]
    rates: Vec<usize>,
    /// Stand-ins for serving processes, each with connections of its own.
    #[arg(long, default_value_t = 3)]
    owners: usize,
    /// Further sessions per second that are opened, get two commits and are closed, as when timers are due.
    #[arg(long, default_value_t = 0)]
    wake_rate: usize,
    /// The length of a period.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// The size of each store node's tokio runtime.
    #[arg(long, default_value_t = 1)]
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
        replica_count: Default::default(),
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

/// The CPU time in microseconds, and the bytes written to disk.
fn read_usage(stores: &[Child]) -> anyhow::Result<[u64; 2]> {
    let (mut tick_count, mut written_bytes) = (0, 0);
    for store in stores {
        let directory = format!("/proc/{}", store.id().context("a store stopped")?);
        let statistics = std::fs::read_to_string(format!("{directory}/stat"))?;
        tick_count += statistics.split(' ').skip(13).take(2).map(str::parse::<u64>).sum::<Result<u64, _>>()?;
        let counters = std::fs::read_to_string(format!("{directory}/io"))?;
        let counter = counters.lines().find_map(|line| line.strip_prefix("write_bytes: "));
        written_bytes += counter.context("write_bytes is missing")?.parse::<u64>()?;
    }
    Ok([tick_count * CLOCK_TICK_US, written_bytes])
}

struct Session {
    id: SessionId,
    shard: ShardId,
    ownership: Ownership,
    state: DatabaseState,
    checkpoint_lsn: u64,
    checkpoint_time: Instant,
    /// The last checkpoint, which returns the manifest.
    checkpoint: JoinHandle<anyhow::Result<Manifest>>,
}

impl Session {
    async fn open(client: &StoreClient, server: ServerId, index: usize) -> anyhow::Result<Self> {
        let id = SessionId::new(&format!("ledger-{}-{index}", server.0))?;
        let shard = id.slot().shard(SHARD_COUNT);
        let open = OpenRequest { session: id.clone(), server, assignment_version: 1, create: true, preload_bytes: 0 };
        let Reply::Opened { epoch, image } = client.submit(shard, Command::Open(open)).await? else {
            bail!("expected Opened")
        };
        let mut session = Self {
            id,
            shard,
            ownership: Ownership { uid: image.uid, epoch },
            state: DatabaseState::default(),
            checkpoint_lsn: 0,
            checkpoint_time: Instant::now(),
            checkpoint: tokio::spawn(async { Ok(image.manifest) }),
        };
        client.submit(shard, session.create_commit(Bytes::new())).await?;
        Ok(session)
    }

    fn create_commit(&mut self, deltas: Bytes) -> Command {
        let (Ownership { uid, epoch }, previous_checksum) = (self.ownership, self.state.checksum);
        let checksum = Checksum(rand::random());
        self.state = DatabaseState { lsn: self.state.lsn.next(), page_size: 4096, page_count: 1, checksum };
        let (state, summary) = (self.state, Default::default());
        Command::Commit(CommitRecord { uid, epoch, previous_checksum, state, summary, deltas })
    }

    fn start_checkpoint_if_due(&mut self, client: &StoreClient, random_bytes: &Bytes) {
        let record_count = self.state.lsn.0 - self.checkpoint_lsn;
        if record_count < CHECKPOINT_RECORD_COUNT || self.checkpoint_time.elapsed() < Duration::from_secs(1) {
            return;
        }
        (self.checkpoint_lsn, self.checkpoint_time) = (self.state.lsn.0, Instant::now());
        let blob = random_bytes.slice(..MAX_PACK_BYTES.min(record_count as usize * PACK_BYTES_PER_RECORD));
        let (client, shard, ownership, state) = (client.clone(), self.shard, self.ownership, self.state);
        let previous = std::mem::replace(&mut self.checkpoint, tokio::spawn(async { Ok(Manifest::default()) }));
        self.checkpoint = tokio::spawn(async move {
            let manifest = previous.await??;
            let Reply::Reserved(ids) = client.submit(shard, Command::Reserve { ownership, count: 1 }).await? else {
                bail!("expected Reserved")
            };
            let add = vec![NewPack::Reserved { info: describe_pack(ids[0], blob.len()), blob: None }];
            client.submit(shard, Command::Stage { ownership, pack: ids[0], blob }).await?;
            let old_packs = manifest.packs.iter().filter(|_| manifest.packs.len() >= MAX_PACK_COUNT);
            let packs: Vec<_> = old_packs.map(|info| info.id).collect();
            let (manifest_version, kind) = (manifest.version, EditKind::Checkpoint(state));
            let edit = Edit { ownership, manifest_version, kind, remove: packs.clone(), add };
            let Reply::Edited(manifest) = client.submit(shard, Command::Edit(edit)).await? else {
                bail!("expected Edited")
            };
            if !packs.is_empty() {
                client.submit(shard, Command::Release { ownership, packs }).await?;
            }
            Ok(*manifest)
        });
    }

    async fn check_state(self, client: &StoreClient) -> anyhow::Result<()> {
        self.checkpoint.await??;
        let reply = client.query(self.shard, Query::GetSession(self.id)).await?;
        let state = self.state;
        ensure!(matches!(&reply, Reply::Status(status) if status.state == state), "expected {state:?}, got {reply:?}");
        Ok(())
    }
}

fn describe_pack(id: PackId, size_bytes: usize) -> PackInfo {
    PackInfo {
        id,
        tier: Tier::Hot,
        is_warm_set: false,
        compression: Compression::Zstd,
        size_bytes: size_bytes as u64,
        index_size_bytes: 16,
        index_hash: 0,
        first_page: PageNumber(1),
        last_page: PageNumber(1),
        page_count: 1,
    }
}

/// Stands for one serving process.
struct Owner {
    client: StoreClient,
    server: ServerId,
    sessions: Vec<Session>,
}

impl Owner {
    async fn open(client: StoreClient, server: ServerId, session_count: usize) -> anyhow::Result<Self> {
        request_credit(client.clone(), server).await?;
        let opens = stream::iter(0..session_count).map(|index| Session::open(&client, server, index));
        let sessions = opens.buffered(1024).try_collect().await?;
        Ok(Self { client, server, sessions })
    }

    /// Also returns the latency of each commit.
    async fn run_period(
        mut self,
        rate: usize,
        wake_rate: usize,
        duration: Duration,
    ) -> anyhow::Result<(Self, Vec<Duration>)> {
        let random_bytes: Bytes = std::iter::repeat_with(rand::random::<u8>).take(MAX_PACK_BYTES).collect();
        let (ranks, start) = (Zipf::new(self.sessions.len() as f64, 0.8)?, Instant::now());
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let (mut wakes, offset_ms) = (JoinSet::new(), rand::random_range(0..1000));
        for elapsed_ms in 0..duration.as_millis() as usize {
            tokio::time::sleep_until((start + Duration::from_millis(elapsed_ms as u64)).into()).await;
            if elapsed_ms % 1000 == 0 {
                tokio::spawn(request_credit(self.client.clone(), self.server));
            }
            let (mut random, send_time, phase_ms) = (rand::rng(), Instant::now(), elapsed_ms + offset_ms);
            for _ in wake_rate * phase_ms / 1000..wake_rate * (phase_ms + 1) / 1000 {
                wakes.spawn(wake_session(self.client.clone(), self.server, random.random::<u64>() as usize));
            }
            for _ in rate * phase_ms / 1000..rate * (phase_ms + 1) / 1000 {
                let session = &mut self.sessions[ranks.sample(&mut random) as usize - 1];
                let deltas = random_bytes.slice(..random.random_range(DELTA_BYTES / 2..DELTA_BYTES * 3 / 2));
                let (reply, sender) =
                    (self.client.submit(session.shard, session.create_commit(deltas)), sender.clone());
                tokio::spawn(async move { sender.send(reply.await.map(|_| send_time.elapsed())) });
                session.start_checkpoint_if_due(&self.client, &random_bytes);
            }
        }
        drop(sender);
        let latencies = stream::poll_fn(|context| receiver.poll_recv(context)).try_collect().await?;
        wakes.join_all().await.into_iter().collect::<anyhow::Result<()>>()?;
        Ok((self, latencies))
    }
}

async fn wake_session(client: StoreClient, server: ServerId, index: usize) -> anyhow::Result<()> {
    let mut session = Session::open(&client, server, index).await?;
    client.submit(session.shard, session.create_commit(Bytes::from_static(&[1; DELTA_BYTES]))).await?;
    client.submit(session.shard, Command::Close(session.ownership)).await?;
    Ok(())
}

async fn request_credit(client: StoreClient, server: ServerId) -> anyhow::Result<()> {
    let (class, minimum_bytes, target_bytes) = (CreditClass::Small, 1 << 30, 1 << 30);
    for shard in (0..SHARD_COUNT).map(ShardId) {
        client
            .submit(shard, Command::RequestCredit { server, class, minimum_bytes, target_bytes, returned_bytes: 0 })
            .await?;
    }
    Ok(())
}

#[global_allocator]
static ALLOCATOR: quirelog_allocator::Allocator = quirelog_allocator::Allocator;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    if std::env::args().nth(1).as_deref() == Some("store") {
        quirelog_process::init_logging();
        return run_store_node(ChildOptions::parse_from(std::env::args().skip(1)).store).await;
    }
    let (options, directory) = (Options::parse(), tempfile::tempdir()?);
    let metrics = quirelog_process::install_metrics();
    let mut members = Vec::new();
    for node in (1..=3).map(NodeId) {
        let address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
        members.push(FoundingMember { node, address, zone: String::new() });
    }
    let stores: Vec<_> =
        (0..3).map(|index| start_store(directory.path(), &members, index, &options)).collect::<Result<_, _>>()?;
    let config = StoreClientConfig::new(members.into_iter().map(|member| member.address).collect());
    let transport = Arc::new(TcpTransport::new(&TlsOptions::default())?);
    let mut owners = Vec::new();
    for server in (1..=options.owners as u64).map(ServerId) {
        let client = StoreClient::connect(transport.clone(), config.clone()).await?;
        owners.push(Owner::open(client, server, options.sessions / options.owners).await?);
    }
    for rate in options.rates {
        let (initial_usage, mut latencies) = (read_usage(&stores)?, Vec::new());
        let (wake_rate, duration) = (options.wake_rate / options.owners, Duration::from_secs(options.seconds));
        let run_period = |owner: Owner| owner.run_period(rate / options.owners, wake_rate, duration);
        for task in owners.drain(..).map(|owner| tokio::spawn(run_period(owner))).collect::<Vec<_>>() {
            let (owner, owner_latencies) = task.await??;
            owners.push(owner);
            latencies.extend(owner_latencies);
        }
        ensure!(!latencies.is_empty(), "rate {rate} is too low for {} owners", options.owners);
        latencies.sort();
        let usage = read_usage(&stores)?;
        let [cpu_us, written_bytes] =
            [0, 1].map(|index| (usage[index] - initial_usage[index]) as f64 / latencies.len() as f64);
        let [p50, p90, p99, p999] = [500, 900, 990, 999].map(|permille| latencies[latencies.len() * permille / 1000]);
        println!(
            "{rate} commits/s: p50 {p50:.2?}, p90 {p90:.2?}, p99 {p99:.2?}, p99.9 {p999:.1?}; \
             per commit {cpu_us:.1} us of store CPU, {written_bytes:.0} bytes written"
        );
    }
    for line in metrics.render().lines().filter(|line| line.starts_with("quirelog_store_client_quorum")) {
        println!("{line}");
    }
    for Owner { client, sessions, .. } in owners {
        let checks = stream::iter(sessions).map(|session| session.check_state(&client));
        checks.buffer_unordered(1024).try_collect::<()>().await?;
    }
    println!("every session has its acknowledged state");
    Ok(())
}
