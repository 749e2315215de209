//! Work that does not depend on traffic: wake-ups, maintenance, garbage collection and eviction of sessions.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use quirelog_format::{PageSource, SLOT_COUNT, SessionId, ShardId, SlotId};
use quirelog_protocol::shard::{DueSession, Query, Reply};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, timeout};

use super::Engine;
use crate::error::{Error, Result};
use crate::session::Session;

/// Below the time for which an executor awaits a deadline in memory, so a poll sees every other deadline in advance.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MIN_DUE_LIMIT: u32 = 1_024;
const MAX_DUE_LIMIT: u32 = 65_536;
/// Sessions of all shards that are being opened for a wake-up.
const WAKE_CONCURRENCY: usize = 128;
/// Sessions of one shard that are being opened for maintenance.
const MAINTENANCE_OPEN_CONCURRENCY: usize = 4;
/// After this, the rest of a shard's list of sessions that need maintenance is replaced with a newer list.
const MAINTENANCE_LIST_VALIDITY: Duration = Duration::from_secs(1);

/// Slots scanned between two yields. A scan takes about 1 us per open session, and the steps on its thread wait.
const SCANNED_SLOT_COUNT: u16 = 128;
const EVICTION_TICK: Duration = Duration::from_secs(2);
/// An idle session's memory is freed after this, and its next request pays one commit for a new epoch.
const MAX_IDLE_TICKS: u64 = 30;
/// For a session that a failed first write left at LSN 0.
const MAX_IDLE_TICKS_IF_ABSENT: u64 = 2;
/// Free memory is returned to the system once half of the open sessions, with databases of this size, close together.
const MIN_RELEASED_BYTES: u64 = 16 << 20;
const WORKER_HOLD_TIME: Duration = Duration::from_millis(5);
pub const MEMORY_RELEASE_INTERVAL: Duration = Duration::from_secs(2);

pub struct Pacing {
    wake_permits: Semaphore,
}

impl Pacing {
    pub fn new() -> Self {
        Self { wake_permits: Semaphore::new(WAKE_CONCURRENCY) }
    }
}

impl Engine {
    /// Opens and wakes the sessions that are due now. A background task does the same periodically.
    pub async fn wake_due_sessions(self: &Arc<Self>) -> Result<()> {
        for shard in self.list_shards() {
            wake_sessions(self, &list_due_sessions(self, shard, self.clock.now_ms()).await?).await;
        }
        Ok(())
    }
}

/// Every serving process polls every shard, so a poll looks ahead, and ticks with nothing due are skipped. The shards
/// share `started_at`, so that polls of one store node share their packets.
pub async fn poll_due_sessions(engine: Arc<Engine>, shard: ShardId, started_at: Instant) {
    // Maintenance waits for its turn, so it has a task of its own and never delays a wake-up.
    let mut maintenance = JoinSet::new();
    let idle_interval_ms = IDLE_POLL_INTERVAL.as_millis() as u64;
    let mut ticks = interval_at(started_at + engine.config.due_poll_interval, engine.config.due_poll_interval);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    // Nothing is due before `next_due_ms`, within the idle period and under the map version of the last poll.
    let (mut next_due_ms, mut polled_period_and_version) = (0, (0, 0));
    loop {
        let period = (ticks.tick().await - started_at).as_millis() as u64 / idle_interval_ms;
        let (now_ms, map_version) = (engine.clock.now_ms(), engine.membership.get_routes().map.version);
        if now_ms < next_due_ms && polled_period_and_version == (period, map_version) {
            continue;
        }
        let until_ms = now_ms + 2 * idle_interval_ms;
        let due_sessions = match list_due_sessions(&engine, shard, until_ms).await {
            Ok(due_sessions) => due_sessions,
            Err(error) => {
                tracing::debug!(%shard, %error, "cannot list due sessions");
                continue;
            }
        };
        let get_due_time_ms = |due: &DueSession| if due.needs_maintenance { Some(now_ms) } else { due.wake_at_ms };
        next_due_ms = due_sessions.iter().filter_map(get_due_time_ms).min().unwrap_or(until_ms);
        polled_period_and_version = (period, map_version);
        maintenance.try_join_next();
        let maintained_ids: Vec<_> =
            due_sessions.iter().filter(|due| due.needs_maintenance).map(|due| due.session.clone()).collect();
        if maintenance.is_empty() && !maintained_ids.is_empty() {
            maintenance.spawn(request_maintenance(engine.clone(), shard, maintained_ids));
        }
        wake_sessions(&engine, &due_sessions).await;
    }
}

/// A process without slots asks too, because it needs the shard's sequence for the requests that it forwards.
async fn list_due_sessions(engine: &Engine, shard: ShardId, until_ms: u64) -> Result<Vec<DueSession>> {
    let map = engine.membership.get_routes().map.clone();
    let shard_slots = (shard.0..SLOT_COUNT).step_by(map.settings.shard_count.into());
    let is_owned = |slot: &u16| map.slots[usize::from(*slot)].server == Some(engine.membership.server);
    let slots: Vec<_> = shard_slots.filter(is_owned).map(SlotId).collect();
    // A session with a running workflow stays due, so a full page may hide the sessions that need a wake-up.
    let mut limit = MIN_DUE_LIMIT;
    loop {
        let query = Query::ListDue { slots: slots.clone(), until_ms, limit };
        let Reply::Due { sessions: due_sessions, sequence } = engine.store.query(shard, query).await? else {
            return Err(Error::from_unexpected_reply("ListDue"));
        };
        engine.membership.observe_sequence(shard, sequence);
        if due_sessions.len() < limit as usize || limit >= MAX_DUE_LIMIT {
            return Ok(due_sessions);
        }
        limit *= 4;
    }
}

async fn wake_sessions(engine: &Arc<Engine>, due_sessions: &[DueSession]) {
    let now_ms = engine.clock.now_ms();
    let wake_ups = stream::iter(due_sessions).for_each_concurrent(WAKE_CONCURRENCY, |due| async move {
        if due.wake_at_ms.is_none_or(|wake_at_ms| wake_at_ms > now_ms) {
            return;
        }
        let _permit = engine.pacing.wake_permits.acquire().await;
        match engine.open_session(&due.session, false).await {
            Ok(session) => engine.wake_if_due(&session),
            Err(error) => tracing::debug!(session = %due.session, %error, "cannot open a due session"),
        }
    });
    wake_ups.await;
}

/// Passes the shard's list to the page layer's scheduler, no faster than that starts the jobs.
async fn request_maintenance(engine: Arc<Engine>, shard: ShardId, ids: Vec<SessionId>) {
    let engine = &engine;
    let ids = stream::iter(ids).take_until(sleep(MAINTENANCE_LIST_VALIDITY));
    let requests = ids.for_each_concurrent(MAINTENANCE_OPEN_CONCURRENCY, |id| async move {
        let request = async {
            let session = engine.open_session(&id, false).await?;
            if !session.pages().is_maintenance_requested() {
                session.pages().request_maintenance().await?;
                engine.pages.wait_for_maintenance_queue(shard).await;
            }
            Ok::<_, Error>(())
        };
        if let Err(error) = request.await {
            tracing::debug!(session = %id, %error, "cannot request maintenance; the shard lists the session again");
        }
    });
    requests.await;
}

/// The owner of a shard's first slot deletes its dead objects. A second collector during a handover is harmless.
pub async fn collect_garbage(engine: Arc<Engine>, shard: ShardId) {
    // The random start keeps the shards from listing the bucket at the same time.
    let mut next_sweep_at = Instant::now() + engine.config.sweep_interval.mul_f64(quirelog_random::draw_value());
    loop {
        sleep(engine.config.garbage_collection_interval).await;
        if engine.membership.get_routes().map.slots[usize::from(shard.0)].server != Some(engine.membership.server) {
            continue;
        }
        if let Err(error) = engine.pages.pack_store().collect_garbage(shard).await {
            tracing::warn!(%shard, %error, "garbage collection failed");
        }
        if Instant::now() >= next_sweep_at {
            if let Err(error) = engine.pages.pack_store().sweep_objects(shard).await {
                tracing::warn!(%shard, %error, "sweep of bulk storage failed");
            }
            next_sweep_at = Instant::now() + engine.config.sweep_interval;
        }
    }
}

/// Closes the sessions of lost slots at once, and idle sessions after a time that shrinks while the table is full.
pub async fn close_unused_sessions(engine: Arc<Engine>) {
    let mut next_tick_at = Instant::now();
    let (mut tick, mut max_idle_ticks) = (0, MAX_IDLE_TICKS);
    loop {
        if Instant::now() >= next_tick_at {
            next_tick_at = Instant::now() + EVICTION_TICK;
            tick = engine.sessions.advance_tick();
            let is_full = engine.sessions.count_sessions() > engine.config.max_open_sessions;
            max_idle_ticks = if is_full { max_idle_ticks / 4 } else { (max_idle_ticks + 1).min(MAX_IDLE_TICKS) };
        }
        let routes = engine.membership.get_routes().clone();
        engine.pages.pack_store().set_server_count(routes.map.servers.len());
        let is_idle = |session: &Arc<Session>| {
            let idle_ticks = tick.saturating_sub(session.last_used_tick.load(Ordering::Relaxed));
            Arc::strong_count(session) == 1
                && (idle_ticks > max_idle_ticks || (idle_ticks > MAX_IDLE_TICKS_IF_ABSENT && !session.exists()))
        };
        let is_lost = |session: &Session| routes.get_assignment(session.id()).version > session.assignment_version;
        let is_unused = |session: &Arc<Session>| session.is_closed() || is_lost(session) || is_idle(session);
        let mut unused_sessions = Vec::new();
        for first_slot in (0..SLOT_COUNT).step_by(SCANNED_SLOT_COUNT.into()) {
            for session in engine.sessions.remove_where(first_slot..first_slot + SCANNED_SLOT_COUNT, is_unused) {
                session.abandon();
                unused_sessions.push(session);
            }
            tokio::task::yield_now().await;
        }
        if !unused_sessions.is_empty() {
            tokio::spawn(close_sessions(engine.clone(), unused_sessions));
        }
        metrics::gauge!("quirelog_open_sessions").set(engine.sessions.count_sessions() as f64);
        metrics::gauge!("quirelog_tail_memory_bytes").set(engine.pages.get_tail_memory_bytes() as f64);
        metrics::gauge!("quirelog_memory_cache_bytes").set(engine.pages.pack_store().get_memory_cache_bytes() as f64);
        let map_change = engine.membership.wait_for_routes(|newer| newer.map.version > routes.map.version);
        let _ = timeout(EVICTION_TICK, map_change).await;
    }
}

/// The pages are freed on a blocking thread. A worker would adopt the allocator's pages that it had filled, and keep
/// them for as long as it is idle. See journal/workflow-eviction.md.
async fn close_sessions(engine: Arc<Engine>, sessions: Vec<Arc<Session>>) {
    let views: Vec<_> = sessions.iter().map(|session| session.pages().find_resident_view()).collect();
    let closes: FuturesUnordered<_> = sessions.iter().map(|session| session.close()).collect();
    closes.count().await;
    // A process that stays busy reuses the memory.
    let closed_bytes: u64 = views.iter().flatten().map(|view| view.state().size_bytes()).sum();
    let should_release_memory =
        closed_bytes >= MIN_RELEASED_BYTES && sessions.len() >= engine.sessions.count_sessions();
    if !crate::task::can_block() {
        return;
    }
    tokio::task::spawn_blocking(move || {
        drop((views, sessions));
        if should_release_memory {
            release_worker_memory(&Handle::current());
        }
    });
}

/// A thread can release only the allocator's pages that it owns, and no task can choose its thread. Each of these
/// tasks occupies its worker for long enough that the others are taken by different ones.
fn release_worker_memory(runtime: &Handle) {
    for _ in 0..runtime.metrics().num_workers() {
        runtime.spawn(async {
            quirelog_sqlite::release_free_memory();
            std::thread::sleep(WORKER_HOLD_TIME);
        });
    }
}
