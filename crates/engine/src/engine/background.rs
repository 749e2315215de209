//! Work that does not depend on traffic: garbage collection and eviction of sessions.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use quirelog_format::{PageSource, SLOT_COUNT, ShardId, get_generation};
use quirelog_pages::View;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};

use super::Engine;
use crate::session::Session;

/// Slots scanned between two yields. A scan takes about 1 us per open session, and the steps on its thread wait.
const SCANNED_SLOT_COUNT: u16 = 128;
const EVICTION_TICK: Duration = Duration::from_secs(2);
/// An idle session's memory is freed after this, and its next request pays one commit for a new epoch.
pub(super) const MAX_IDLE_TIME: Duration = Duration::from_secs(60);
const MAX_IDLE_TICKS: u64 = MAX_IDLE_TIME.as_secs() / EVICTION_TICK.as_secs();
/// For a session that a failed first write left at LSN 0.
const MAX_IDLE_TICKS_IF_ABSENT: u64 = 2;
/// Free memory is returned to the system once half of the open sessions, with databases of this size, close together.
const MIN_RELEASED_BYTES: u64 = 16 << 20;
const CLOSE_BATCH_TIMEOUT: Duration = Duration::from_secs(5);
const WORKER_HOLD_TIME: Duration = Duration::from_millis(5);
pub const MEMORY_RELEASE_INTERVAL: Duration = Duration::from_secs(2);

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
            if Arc::strong_count(session) > 1 {
                return false;
            }
            if engine.is_wake_finished(session) {
                engine.closing_ids.lock().insert(session.id().clone());
                return true;
            }
            if !session.is_marked_used() {
                session.mark_used(tick);
            }
            let idle_ticks = tick.saturating_sub(session.last_used_tick.load(Ordering::Relaxed));
            idle_ticks > max_idle_ticks || (idle_ticks > MAX_IDLE_TICKS_IF_ABSENT && !session.exists())
        };
        let is_lost = |session: &Session| routes.get_assignment(session.id()).version > session.assignment_version;
        // The restore of a shard moves no slot, and a session that waits for nothing would not learn that its state is lost.
        let is_replaced = |session: &Session| {
            get_generation(session.pages().epoch().0)
                < get_generation(engine.membership.get_known_sequence(session.id()).0)
        };
        let is_unused = |session: &Arc<Session>| {
            session.is_closed() || is_lost(session) || is_replaced(session) || is_idle(session)
        };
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

async fn close_sessions(engine: Arc<Engine>, sessions: Vec<Arc<Session>>) {
    let close_session = |session: Arc<Session>| {
        let (view, closing_ids) = (session.pages().find_resident_view(), &engine.closing_ids);
        async move {
            session.close().await;
            closing_ids.lock().remove(session.id());
            (view, session)
        }
    };
    let closes = sessions.into_iter().map(close_session).collect();
    handle_in_batches(closes, |closed| free_sessions(&engine, closed.into_iter().unzip())).await;
}

/// Calls `handle_batch` once, unless some of `futures` take longer than `CLOSE_BATCH_TIMEOUT`. A close waits for the session's
/// lock, which a hung transaction keeps for good.
async fn handle_in_batches<F: Future>(mut futures: FuturesUnordered<F>, mut handle_batch: impl FnMut(Vec<F::Output>)) {
    while let Some(output) = futures.next().await {
        let mut batch = vec![output];
        let outputs = futures.by_ref().take_until(sleep(CLOSE_BATCH_TIMEOUT));
        batch.extend(outputs.collect::<Vec<_>>().await);
        handle_batch(batch);
    }
}

/// The pages are freed on a blocking thread. A worker would adopt the allocator's pages that it had filled, and keep
/// them for as long as it is idle. See journal/workflow-eviction.md.
fn free_sessions(engine: &Engine, (views, sessions): (Vec<Option<View>>, Vec<Arc<Session>>)) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn close_that_hangs_keeps_no_other_session_in_memory() {
        let closes = [0, 1, 60, 1_000_000].map(|duration_s| async move {
            sleep(Duration::from_secs(duration_s)).await;
            duration_s
        });
        let mut batches = Vec::new();
        let handling = handle_in_batches(closes.into_iter().collect(), |batch| batches.push(batch));
        assert!(timeout(Duration::from_secs(3_600), handling).await.is_err());
        assert_eq!(batches, [vec![0, 1], vec![60]]);
    }
}
