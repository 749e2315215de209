//! Maintenance beside commits, on a shard whose one disk writes both in order of arrival. All times are simulated.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use quirelog_format::ShardId;
use quirelog_pages::{OwnedSession, Pages, PagesConfig};
use quirelog_protocol::codec::encode_message;
use quirelog_protocol::control::{ClusterSettings, ControlReply, ControlRequest, NodeId, ServerId};
use quirelog_protocol::shard::{Command, LeaderCommand, Query, Reply, ShardUsage};
use quirelog_protocol::{Store, StoreFuture};
use quirelog_state::MemoryStore;
use tokio::time::{Instant, sleep, sleep_until};

use crate::fixture::{SHARD, create_id};
use crate::mock_bulk::MockBulk;
use crate::model::Model;

const DISK_BYTES_PER_S: f64 = 50e6;
const ROUND_TRIP: Duration = Duration::from_millis(4);
const SERVER_COUNT: u64 = 4;
const SESSIONS_PER_SERVER: u64 = 80;
const PAGE_COUNT: u32 = 256;
const TICK: Duration = Duration::from_millis(10);
const TICKS_PER_POLL: u32 = 25;

struct SlowDiskStore {
    inner: MemoryStore,
    disk_free_at: Mutex<Instant>,
    max_edit_bytes: Mutex<usize>,
}

impl Store for SlowDiskStore {
    fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
        let size_bytes = encode_message(&command).len();
        if let Command::Edit(_) = command {
            let mut max_edit_bytes = self.max_edit_bytes.lock();
            *max_edit_bytes = size_bytes.max(*max_edit_bytes);
        }
        let mut free_at = self.disk_free_at.lock();
        *free_at = Instant::now().max(*free_at) + Duration::from_secs_f64(size_bytes as f64 / DISK_BYTES_PER_S);
        let reply = self.inner.submit(shard, command);
        sleep_until(*free_at + ROUND_TRIP).then(|()| reply).boxed()
    }

    fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
        self.inner.query(shard, query)
    }

    fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply> {
        self.inner.call_control(request)
    }

    fn fetch_map_version(&self, node: NodeId, address: String) -> StoreFuture<u64> {
        self.inner.fetch_map_version(node, address)
    }
}

struct Fleet {
    store: Arc<SlowDiskStore>,
    /// Idle sessions, whose tails are over half the size of their pages.
    sessions: Vec<(OwnedSession, Model)>,
    /// One for each server.
    busy_sessions: Vec<(OwnedSession, Model)>,
}

impl Fleet {
    async fn create() -> Self {
        let settings = ClusterSettings { shard_count: 1, ..MemoryStore::DEFAULT_SETTINGS };
        let (inner, disk_free_at) = (MemoryStore::new(settings), Instant::now().into());
        let store = Arc::new(SlowDiskStore { inner, disk_free_at, max_edit_bytes: 0.into() });
        let mut config = PagesConfig { min_checkpoint_tail_bytes: u64::MAX, ..PagesConfig::default() };
        config.read.use_blocking_threads = false;
        let (mut sessions, mut busy_sessions) = (Vec::new(), Vec::new());
        for server in 0..SERVER_COUNT {
            let bulk = Arc::new(MockBulk::default());
            let pages = Pages::new(store.clone(), bulk, settings, ServerId(server), config.clone()).unwrap();
            for index in 0..SESSIONS_PER_SERVER {
                let name = format!("idle-{server}-{index}");
                let (session, mut model) =
                    (pages.open_session(create_id(&name), 1, true).await.unwrap(), Model::new(1));
                model.resize(&session, PAGE_COUNT).await;
                session.checkpoint().await.unwrap();
                for _ in 0..5 {
                    model.update_pages(&session, 1..=PAGE_COUNT).await;
                }
                sessions.push((session, model));
            }
            let session = pages.open_session(create_id(&format!("busy-{server}")), 1, true).await.unwrap();
            let mut model = Model::new(2);
            model.resize(&session, 1).await;
            busy_sessions.push((session, model));
        }
        Self { store, sessions, busy_sessions }
    }

    async fn get_usage(&self) -> ShardUsage {
        let Ok(Reply::Usage(usage)) = self.store.query(SHARD, Query::GetUsage).await else { panic!("no usage") };
        usage
    }

    async fn set_use_percent(&self, percent: u64, map_version: u64) {
        let hot_budget_bytes = self.get_usage().await.hot_bytes * 100 / percent;
        let command = Command::Leader(LeaderCommand::SetHotBudget { hot_budget_bytes, map_version });
        self.store.submit(SHARD, command).await.unwrap();
    }

    /// Starts the maintenance of every session that the shard lists, all at once.
    async fn maintain_listed_sessions(&self) {
        let sessions = || self.sessions.iter().chain(&self.busy_sessions).map(|(session, _)| session);
        let slots = sessions().map(|session| session.id().slot()).collect();
        let reply = self.store.query(SHARD, Query::ListDue { slots, until_ms: 0, limit: u32::MAX }).await;
        let Ok(Reply::Due { sessions: listed, .. }) = reply else { panic!("unexpected reply {reply:?}") };
        for due in listed {
            let session = sessions().find(|session| *session.id() == due.session).unwrap().clone();
            tokio::spawn(async move { session.run_maintenance().await });
        }
    }

    /// Commits on each busy session every tick, polls the shard's list, and returns the commits' p99.
    async fn run_load(&mut self, duration: Duration) -> Duration {
        let mut commits = Vec::new();
        for tick in 0..duration.div_duration_f64(TICK) as u32 {
            for (session, model) in &mut self.busy_sessions {
                let started_at = Instant::now();
                let gate = model.start_update(session, [1]).await;
                commits.push(tokio::spawn(gate.map(move |result| result.map(|()| started_at.elapsed()).unwrap())));
            }
            if tick % TICKS_PER_POLL == 0 {
                self.maintain_listed_sessions().await;
                let usage = self.get_usage().await;
                assert!(usage.hot_bytes <= usage.hot_budget_bytes, "{usage:?}");
            }
            sleep(TICK).await;
        }
        let mut latencies = futures::future::try_join_all(commits).await.unwrap();
        latencies.sort_unstable();
        latencies[latencies.len() * 99 / 100]
    }
}

#[tokio::test(start_paused = true)]
async fn budget_cut_is_absorbed_without_doubling_the_commit_latency() {
    let mut fleet = Fleet::create().await;
    let normal_p99 = fleet.run_load(Duration::from_secs(10)).await;
    fleet.set_use_percent(85, 1 << 40).await;
    let p99 = fleet.run_load(Duration::from_secs(10)).await;
    println!("p99 was {normal_p99:?} before the cut and {p99:?} after it");
    assert!(p99 <= 2 * normal_p99, "p99 rose from {normal_p99:?} to {p99:?}");
    let usage = fleet.get_usage().await;
    assert!(usage.hot_bytes * 100 <= usage.share_bytes * 66, "{usage:?}");
}

#[tokio::test(start_paused = true)]
async fn waiting_rewrites_are_dropped_once_the_pressure_is_gone() {
    let fleet = Fleet::create().await;
    let hot_bytes = fleet.get_usage().await.hot_bytes;
    fleet.set_use_percent(85, 1 << 40).await;
    fleet.maintain_listed_sessions().await;
    sleep(TICK).await;
    fleet.set_use_percent(10, 1 << 41).await;
    sleep(Duration::from_secs(60)).await;
    let freed_percent = 100 - fleet.get_usage().await.hot_bytes * 100 / hot_bytes;
    assert!(freed_percent <= 5, "rewrites freed {freed_percent}% of the hot bytes without a need");
}

#[tokio::test(start_paused = true)]
async fn packs_do_not_travel_in_edits() {
    let fleet = Fleet::create().await;
    let (session, model) = &fleet.sessions[0];
    session.checkpoint().await.unwrap();
    model.assert_session_matches(session).await;
    let max_edit_bytes = *fleet.store.max_edit_bytes.lock();
    assert!((1..1024).contains(&max_edit_bytes), "an edit had {max_edit_bytes} bytes");
}
