//! The serving process without its listener: membership, open sessions and background work.

mod background;
mod config;
mod delete_times;
mod due_sessions;
mod heartbeat;
mod incarnation;
mod load_meter;
mod membership;
mod notices;
mod offload;
mod refusals;
mod session_table;
mod snapshot_claims;
mod supervision;
mod visit;
mod wake_prefetch;
mod woken_sessions;

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::Context;
pub use config::{EngineConfig, Limits};
use futures::StreamExt;
pub(crate) use heartbeat::HEARTBEAT_INTERVAL;
pub use incarnation::BoundSession;
pub(crate) use membership::{CONTROL_SILENCE_TIMEOUT, Membership, Routes};
use parking_lot::Mutex;
use quirelog_backup::Bucket;
use quirelog_format::{SLOT_COUNT, SessionId, ShardId, SlotId};
use quirelog_pages::Pages;
use quirelog_pages::bulk::{BulkGate, BulkStore};
use quirelog_protocol::Store;
use quirelog_protocol::control::{ServerInfo, ServerProfile};
use quirelog_sqlite::ConnectionPool;
use session_table::SessionTable;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::backup::Backup;
use crate::bucket_verification::BucketVerifier;
use crate::clock::Clock;
use crate::cluster_metadata::ClusterMetadata;
use crate::crash_monitor::CrashMonitor;
use crate::error::{Error, ErrorCode, Result};
use crate::rollback_detection::RollbackDetector;
use crate::session::{Session, TransactionResources};

/// Bounds each stage of a graceful stop, since the store may be stopping too.
const STOP_STAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long an open may wait behind failing opens of the same session.
const OPEN_QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs the work that a session's summary has scheduled.
pub trait SessionWaker: Send + Sync {
    /// Called whenever the wake time of `session` has passed. It must not block, and a repeated call must be harmless.
    fn wake_session(self: Arc<Self>, session: &Arc<Session>);
}

pub struct Engine {
    pub config: EngineConfig,
    pub clock: Arc<dyn Clock>,
    pub store: Arc<dyn Store>,
    pub pages: Pages,
    pub membership: Membership,
    pub bucket_verifier: Arc<BucketVerifier>,
    pub rollback_detector: RollbackDetector,
    pub resources: Arc<TransactionResources>,
    /// Has a token for each workflow whose external calls are in progress. It is closed once no further one may start.
    pub attempt_tracker: TaskTracker,
    pub(crate) backup: Backup,
    waker: OnceLock<Weak<dyn SessionWaker>>,
    pub(crate) sessions: SessionTable,
    pacing: due_sessions::Pacing,
    /// The sessions that have left `sessions` after a wake-up, until their shards have closed them too.
    closing_ids: Mutex<BTreeSet<SessionId>>,
    pub(crate) stopped: CancellationToken,
}

impl Engine {
    /// Reads the cluster map and checks bulk storage. The process owns no slot until `start`.
    pub async fn connect(
        store: Arc<dyn Store>,
        bulk: Arc<dyn BulkStore>,
        clock: Arc<dyn Clock>,
        mut config: EngineConfig,
    ) -> anyhow::Result<Arc<Self>> {
        let info = ServerInfo { name: config.name.clone(), url: config.url.clone(), is_draining: false };
        let membership = Membership::connect(
            &*store,
            info,
            ServerProfile { zone: config.zone.clone(), code_hash: config.code_hash },
        )
        .await;
        let settings = membership.get_routes().map.settings;
        let gate = BulkGate::default();
        let bucket_verifier = Arc::new(BucketVerifier::new(
            store.clone(),
            ClusterMetadata::new(bulk.clone(), settings.cluster_id),
            gate.clone(),
            membership.server,
            settings.shard_count,
            config.bulk_location.clone(),
        ));
        let rollback_detector = RollbackDetector::new(bucket_verifier.clone(), config.receipt_directory.clone());
        rollback_detector.start().await?;
        let store = bucket_verifier.create_fenced_store(store);
        config.pages.read.bulk.gate = gate;
        let bucket = Bucket::with_config(bulk.clone(), config.pages.read.bulk.clone());
        let bucket = bucket.limit_state_memory(config.pages.tail_memory_bytes);
        let backup = Backup::new(store.clone(), bucket, settings.shard_count);
        let pages = Pages::new(store.clone(), bulk, settings, membership.server, config.pages.clone())
            .context("cannot create the page cache")?;
        let pool = ConnectionPool::new(config.pool.clone());
        let resources =
            TransactionResources::new(pool, config.limits.clone(), clock.clone(), membership.routes.clone());
        let engine = Arc::new(Self {
            config,
            clock,
            store,
            pages,
            membership,
            bucket_verifier,
            rollback_detector,
            resources: Arc::new(resources),
            attempt_tracker: TaskTracker::new(),
            backup,
            waker: OnceLock::new(),
            sessions: SessionTable::new(),
            pacing: due_sessions::Pacing::new(),
            closing_ids: Mutex::default(),
            stopped: CancellationToken::new(),
        });
        Ok(engine)
    }

    /// Starts the background tasks, and returns once the process has joined the cluster or found the control group down. On a current-thread runtime,
    /// long steps block the thread. The tasks run until `stop` or `abort`.
    pub async fn start(self: &Arc<Self>, waker: Weak<dyn SessionWaker>) {
        assert!(self.waker.set(waker).is_ok(), "an engine starts once");
        if let Some(build_id) = self.config.build_id.clone() {
            self.resources.crash_monitor.get_or_init(|| CrashMonitor::start(self, build_id));
        }
        self.spawn_tasks();
        self.membership.wait_until_registered().await;
    }

    /// Returns a session of a slot that this process owns. Without `create`, an absent session is `not_found`.
    pub async fn open_session(self: &Arc<Self>, id: &SessionId, create: bool) -> Result<Arc<Session>> {
        self.open_unmarked_session(id, create).await.inspect(|session| self.sessions.mark_used(session))
    }

    /// As `open_session`, but it does not count as a use that keeps the session open.
    async fn open_unmarked_session(self: &Arc<Self>, id: &SessionId, create: bool) -> Result<Arc<Session>> {
        let version = self.require_assignment(id)?;
        if let Some(session) = self.sessions.find(id, version) {
            return Ok(session);
        }
        if self.stopped.is_cancelled() {
            return Err(Error::unavailable("this process has stopped"));
        }
        // Eviction keeps the table near its capacity, unless that many sessions are in use.
        if self.sessions.count_sessions() >= 2 * self.config.max_open_sessions {
            return Err(Error::new(ErrorCode::Overloaded, "too many sessions are open in this process"));
        }
        let queued_at = Instant::now();
        let open = async {
            // Opens of one session run in turn. Without this, each waiter would add a store timeout to those behind it.
            if queued_at.elapsed() >= OPEN_QUEUE_TIMEOUT {
                let detail = format!("earlier opens of the session failed for {OPEN_QUEUE_TIMEOUT:?}");
                return Err(Error::unavailable(detail));
            }
            let shard = self.find_shard(id);
            self.rollback_detector.check_shard(shard)?;
            self.bucket_verifier.wait_for_location(version).await?;
            if !create {
                // An absent session has no epoch whose generation could be checked.
                self.rollback_detector.wait_for_current_history(shard).await?;
            }
            let owned = self.pages.open_session(id.clone(), version, create).await.map_err(|error| match error {
                quirelog_pages::Error::NotFound => Error::session_not_found(id),
                quirelog_pages::Error::StoreUnavailable(_) => Error::ownership_lost(error.to_string()),
                quirelog_pages::Error::Restoring => {
                    Error { is_awaiting_restore: true, ..Error::ownership_lost(error.to_string()) }
                }
                error => error.into(),
            })?;
            self.rollback_detector.wait_for_generation(shard, owned.epoch()).await?;
            let restore_time_ms =
                self.rollback_detector.find_restore_time_ms(shard, owned.epoch(), self.clock.now_ms());
            Ok(Session::new(owned, &self.resources, version, restore_time_ms))
        };
        // Opens are rare, and their future would enlarge that of every step.
        let session = Box::pin(self.sessions.find_or_open(id, version, open)).await?;
        if self.require_assignment(id) != Ok(session.assignment_version) {
            session.abandon();
            return Err(Error::ownership_lost("the slot's assignment changed while the session was opened"));
        }
        self.wake_if_due(&session);
        Ok(session)
    }

    /// Closes `session` at once unless another caller holds it. For a session that was opened for one visit.
    pub async fn close_if_unused(&self, session: Arc<Session>) {
        let slot = session.id().slot().0;
        let is_unused = |open: &Arc<Session>| Arc::ptr_eq(open, &session) && Arc::strong_count(open) == 2;
        if !self.sessions.remove_where(slot..slot + 1, is_unused).is_empty() {
            session.close().await;
        }
    }

    /// Hands the slots to the other processes, if there are any. External calls in progress end first, since the next
    /// owner would repeat them.
    pub async fn drain(&self) {
        self.attempt_tracker.close();
        let drain_timeout = self.config.drain_timeout;
        if timeout(drain_timeout, self.attempt_tracker.wait()).await.is_err() {
            let workflow_count = self.attempt_tracker.len();
            tracing::warn!(workflow_count, ?drain_timeout, "abandoning external calls, which the next owner repeats");
        }
        self.membership.start_draining();
        let server = self.membership.server;
        let handover = self.membership.wait_for_routes(|routes| {
            let has_successor = routes.map.servers.iter().any(|(id, info)| *id != server && !info.is_draining);
            !has_successor || routes.map.slots.iter().all(|slot| slot.server != Some(server))
        });
        if timeout(STOP_STAGE_TIMEOUT, handover).await.is_err() {
            tracing::warn!("slots were not handed over within {STOP_STAGE_TIMEOUT:?}");
        }
    }

    /// Closes every session and leaves the cluster.
    pub async fn stop(&self) {
        self.stopped.cancel();
        let sessions = futures::stream::iter(self.sessions.remove_where(0..SLOT_COUNT, |_| true));
        let leave = async {
            sessions.for_each_concurrent(1_024, |session| async move { session.close().await }).await;
            self.membership.leave(&*self.store).await;
        };
        if timeout(STOP_STAGE_TIMEOUT, leave).await.is_err() {
            tracing::warn!("the store did not confirm the stop within {STOP_STAGE_TIMEOUT:?}");
        }
        self.rollback_detector.publish_final_tokens().await;
    }

    /// Stops as a crash would: closes every session locally and ends the background tasks.
    pub fn abort(&self) {
        self.stopped.cancel();
        self.sessions.remove_where(0..SLOT_COUNT, |_| true).iter().for_each(|session| session.abandon());
    }

    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.membership.get_routes().map.settings.shard_count).map(ShardId)
    }

    pub fn list_owned_slots(&self, shard: ShardId) -> Vec<SlotId> {
        let map = self.membership.get_routes().map.clone();
        let shard_slots = (shard.0..SLOT_COUNT).step_by(map.settings.shard_count.into());
        shard_slots
            .filter(|slot| map.slots[usize::from(*slot)].server == Some(self.membership.server))
            .map(SlotId)
            .collect()
    }

    pub fn find_shard(&self, session: &SessionId) -> ShardId {
        session.slot().shard(self.membership.get_routes().map.settings.shard_count)
    }

    pub fn is_owner(&self, id: &SessionId) -> bool {
        !self.stopped.is_cancelled() && self.require_assignment(id).is_ok()
    }

    /// Returns the version of the assignment that gives this process the slot of `id`.
    fn require_assignment(&self, id: &SessionId) -> Result<u64> {
        let assignment = self.membership.get_routes().get_assignment(id);
        if assignment.server != Some(self.membership.server) {
            return Err(Error::ownership_lost("this process does not own the session's slot"));
        }
        Ok(assignment.version)
    }

    fn wake_if_due(&self, session: &Arc<Session>) {
        if session.summary().wake_at_ms.is_some_and(|wake_at_ms| wake_at_ms <= self.clock.now_ms())
            && let Some(waker) = self.waker.get().and_then(Weak::upgrade)
        {
            waker.wake_session(session);
        }
    }

    fn spawn_tasks(self: &Arc<Self>) {
        let runtime = Handle::current();
        let (heartbeat_runtime, heartbeat_store) =
            self.config.heartbeat_channel.clone().unwrap_or_else(|| (runtime.clone(), self.store.clone()));
        let worker_metrics = runtime.metrics();
        let stall_meter = Arc::new(heartbeat::StallMeter::default());
        let worker_stall_meter = stall_meter.clone();
        self.spawn_task(&runtime, |_| async move { worker_stall_meter.record_progress().await });
        self.spawn_task(&heartbeat_runtime, |engine| async move {
            let load_meter = load_meter::LoadMeter::new(worker_metrics, &engine.resources.step_counts);
            let imports = &engine.resources.import_tracker;
            heartbeat::send_heartbeats(&engine.membership, &*heartbeat_store, load_meter, &stall_meter, imports).await
        });
        self.spawn_task(&runtime, |engine| async move { engine.membership.watch_map(&*engine.store).await });
        self.spawn_task(&runtime, |engine| async move {
            engine.rollback_detector.watch_bucket(&engine.membership, &*engine.clock).await
        });
        self.spawn_task(&runtime, |engine| async move {
            engine.bucket_verifier.run_background_checks(&engine.membership).await
        });
        self.spawn_task(&runtime, |engine| async move {
            engine.rollback_detector.report_marker_progress(&engine.membership).await
        });
        self.spawn_task(
            &runtime,
            |engine| async move { engine.rollback_detector.publish_tokens_of_silent_shards().await },
        );
        self.spawn_task(&runtime, |engine| async move { engine.rollback_detector.watch_startup_verifications().await });
        self.spawn_task(
            &runtime,
            |engine| async move { engine.rollback_detector.remove_tokens(&engine.membership).await },
        );
        self.spawn_task(&runtime, background::close_unused_sessions);
        self.spawn_task(&runtime, offload::offload_idle_sessions);
        self.spawn_task(&runtime, wake_prefetch::prefetch_waking_sessions);
        self.spawn_backup_tasks(&runtime);
        quirelog_allocator::start_release_thread(background::MEMORY_RELEASE_INTERVAL);
        let started_at = Instant::now();
        for shard in self.list_shards() {
            self.spawn_task(&runtime, |engine| due_sessions::watch_due_sessions(engine, shard, started_at));
            self.spawn_task(&runtime, |engine| delete_times::date_upgraded_tombstones(engine, shard));
            self.spawn_task(&runtime, |engine| background::collect_garbage(engine, shard));
            self.spawn_task(&runtime, |engine| async move {
                engine.rollback_detector.watch_shard(shard, || engine.membership.notices.find_notice(shard)).await
            });
        }
    }

    /// Runs a background task until the engine stops. If it panics before that, the process aborts.
    pub fn spawn_task<F>(self: &Arc<Self>, runtime: &Handle, create_task: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        runtime.spawn(supervision::run_essential_task(create_task(self.clone()), self.stopped.clone()));
    }
}
