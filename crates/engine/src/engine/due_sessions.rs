//! Opens the sessions of this process's slots whose wake time has passed, or that need maintenance.
//!
//! A shard's notice says when the first of them is due, and only then is the shard asked for its list. Without a notice, as
//! while the control group is down, the shard is polled. A closed session is opened at its wake time, and not with all others
//! of a poll interval, because requests would wait behind each such burst.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use quirelog_format::{SessionId, ShardId, get_generation};
use quirelog_protocol::heartbeat::ShardNotice;
use quirelog_protocol::shard::{DueSession, Query, Reply, ShardSequence};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use super::Engine;
use crate::error::{Error, Result};

/// Below the time for which an executor awaits a deadline in memory, so a poll sees every other deadline in advance.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MIN_DUE_LIMIT: u32 = 1_024;
const MAX_DUE_LIMIT: u32 = 65_536;
/// Sessions of all shards that are being opened for a wake-up.
const WAKE_CONCURRENCY: usize = 128;
/// Above this percentage of `max_open_sessions`, a wake-up opens no session that has bulk packs.
const MAX_BULK_WAKE_PERCENT: usize = 150;
/// Above this percentage it opens none. Requests are refused at 200.
const MAX_HOT_WAKE_PERCENT: usize = 175;
/// Sessions of one shard that are being opened for maintenance.
const MAINTENANCE_OPEN_CONCURRENCY: usize = 4;
/// After this, the rest of a shard's list of sessions that need maintenance is replaced with a newer list.
const MAINTENANCE_LIST_VALIDITY: Duration = Duration::from_secs(1);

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
            let (due_sessions, _) = list_due_sessions(self, shard, self.clock.now_ms()).await?;
            wake_sessions(self, &due_sessions, 0, &mut BTreeSet::new()).await;
        }
        Ok(())
    }
}

/// The result of the last listing.
struct Listing {
    /// Nothing is due before this time, within the idle period and for the slots of the listing.
    next_due_ms: u64,
    idle_period: u64,
    assignment_version: u64,
    sequence: ShardSequence,
}

impl Listing {
    /// A notice of another generation may come from nodes that a forced recovery has replaced.
    fn is_continued_by(&self, notice: &ShardNotice) -> bool {
        get_generation(notice.sequence.0) == get_generation(self.sequence.0)
    }
}

/// The shards share `started_at`, so that queries to one store node share their packets.
pub async fn watch_due_sessions(engine: Arc<Engine>, shard: ShardId, started_at: Instant) {
    // Maintenance waits for its turn, so it has a task of its own and never delays a wake-up.
    let mut maintenance = JoinSet::new();
    let idle_interval_ms = IDLE_POLL_INTERVAL.as_millis() as u64;
    let mut ticks = interval_at(started_at + engine.config.due_poll_interval, engine.config.due_poll_interval);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut last_listing, mut closed_ids, mut bulk_ids) = (None::<Listing>, BTreeSet::new(), BTreeSet::new());
    loop {
        let idle_period = (ticks.tick().await - started_at).as_millis() as u64 / idle_interval_ms;
        let (now_ms, assignment_version) =
            (engine.clock.now_ms(), engine.membership.get_routes().get_newest_assignment_version(shard));
        let next_tick_ms = now_ms + engine.config.due_poll_interval.as_millis() as u64;
        let mut until_ms = now_ms + 2 * idle_interval_ms;
        let is_listing_due = last_listing.as_ref().is_none_or(|listing| {
            let notice = engine.membership.notices.find_notice(shard).filter(|notice| listing.is_continued_by(notice));
            notice.inspect(|notice| engine.membership.observe_sequence(shard, notice.sequence));
            match notice.filter(|notice| notice.map_version >= assignment_version) {
                Some(notice) => {
                    // Later notices announce the later sessions, which the shard would otherwise list on each poll.
                    until_ms = next_tick_ms;
                    notice.due_at_ms.is_some_and(|due_at_ms| due_at_ms <= next_tick_ms)
                }
                None => {
                    next_tick_ms >= listing.next_due_ms
                        || (listing.idle_period, listing.assignment_version) != (idle_period, assignment_version)
                }
            }
        });
        if !is_listing_due {
            continue;
        }
        let (due_sessions, sequence) = match list_due_sessions(&engine, shard, until_ms).await {
            Ok(reply) => reply,
            Err(error) => {
                tracing::debug!(%shard, %error, "cannot list due sessions");
                continue;
            }
        };
        let get_due_time_ms = |due: &DueSession| if due.needs_maintenance { Some(now_ms) } else { due.wake_at_ms };
        let next_due_ms = due_sessions.iter().filter_map(get_due_time_ms).min().unwrap_or(until_ms);
        last_listing = Some(Listing { next_due_ms, idle_period, assignment_version, sequence });
        maintenance.try_join_next();
        let maintained_ids = select_maintained_sessions(&engine, &due_sessions, &mut closed_ids);
        if maintenance.is_empty() && !maintained_ids.is_empty() {
            maintenance.spawn(request_maintenance(engine.clone(), shard, maintained_ids));
        }
        wake_sessions(&engine, &due_sessions, next_tick_ms, &mut bulk_ids).await;
    }
}

/// A process without slots asks too, because it needs the shard's sequence for the requests that it forwards.
async fn list_due_sessions(engine: &Engine, shard: ShardId, until_ms: u64) -> Result<(Vec<DueSession>, ShardSequence)> {
    let slots = engine.list_owned_slots(shard);
    // A session with a running workflow stays due, so a full page may hide the sessions that need a wake-up.
    let mut limit = MIN_DUE_LIMIT;
    loop {
        metrics::counter!("quirelog_due_listings_total").increment(1);
        let query = Query::ListDue { slots: slots.clone(), until_ms, limit };
        let Reply::Due { sessions: due_sessions, sequence } = engine.store.query(shard, query).await? else {
            return Err(Error::from_unexpected_reply("ListDue"));
        };
        engine.membership.observe_sequence(shard, sequence);
        let is_waking = |due: &&DueSession| due.wake_at_ms.is_some_and(|wake_at_ms| wake_at_ms <= until_ms);
        if due_sessions.iter().filter(is_waking).count() < limit as usize || limit >= MAX_DUE_LIMIT {
            return Ok((due_sessions, sequence));
        }
        limit *= 4;
    }
}

/// Wakes the sessions that are due, and the closed ones that become due up to `until_ms`. `bulk_ids` are those with bulk
/// packs that the previous call left closed, so the shard is asked about each only once.
async fn wake_sessions(
    engine: &Arc<Engine>,
    due_sessions: &[DueSession],
    until_ms: u64,
    bulk_ids: &mut BTreeSet<SessionId>,
) {
    let (previous_bulk_ids, bulk_ids) = (&std::mem::take(bulk_ids), &Mutex::new(bulk_ids));
    let wake_ups = stream::iter(due_sessions).for_each_concurrent(WAKE_CONCURRENCY, |due| async move {
        let Some(wake_at_ms) = due.wake_at_ms else { return };
        if let delay_ms @ 1.. = wake_at_ms.saturating_sub(engine.clock.now_ms()) {
            // The workflows of an open session mostly await such a deadline in memory.
            if wake_at_ms > until_ms || engine.sessions.contains(&due.session) {
                return;
            }
            sleep(Duration::from_millis(delay_ms).min(engine.config.due_poll_interval)).await;
        }
        let _permit = engine.pacing.wake_permits.acquire().await;
        // A due session stays open while it waits for bulk storage, so such sessions leave a part of the table to hot ones,
        // and all leave a part to requests.
        let exceeds_percent =
            |percent| engine.sessions.count_sessions() > engine.config.max_open_sessions * percent / 100;
        let was_open = engine.sessions.contains(&due.session);
        if !was_open && exceeds_percent(MAX_BULK_WAKE_PERCENT) {
            let has_bulk_packs = match previous_bulk_ids.contains(&due.session) {
                true => Some(true),
                false if exceeds_percent(MAX_HOT_WAKE_PERCENT) => None,
                false => check_bulk_packs(engine, &due.session).await,
            };
            if has_bulk_packs == Some(true) {
                bulk_ids.lock().insert(due.session.clone());
            }
            if has_bulk_packs != Some(false) || exceeds_percent(MAX_HOT_WAKE_PERCENT) {
                return;
            }
        }
        match engine.open_unmarked_session(&due.session, false).await {
            Ok(session) if was_open => {
                if session.is_marked_used() {
                    engine.sessions.mark_used(&session);
                }
                engine.wake_if_due(&session);
            }
            // The open has woken it.
            Ok(_) => {}
            Err(error) => tracing::debug!(session = %due.session, %error, "cannot open a due session"),
        }
    });
    wake_ups.await;
}

/// Returns whether a pack of the closed session `id` is only in bulk storage, or `None` if its shard does not answer.
async fn check_bulk_packs(engine: &Engine, id: &SessionId) -> Option<bool> {
    match engine.store.query(engine.find_shard(id), Query::GetSession(id.clone())).await {
        Ok(Reply::Status(status)) => Some(status.manifest.packs.iter().any(|pack| pack.tier.has_object())),
        _ => None,
    }
}

/// A shard lists every open, offloaded session that has committed, for its return to the hot tier. One that is open only for
/// its timers is left out. It may have been closed since the listing, so a closed session must also be in `closed_ids`, the
/// closed ones of the previous listing.
fn select_maintained_sessions(
    engine: &Engine,
    due_sessions: &[DueSession],
    closed_ids: &mut BTreeSet<SessionId>,
) -> Vec<SessionId> {
    let previous_closed_ids = std::mem::take(closed_ids);
    let is_selected = |id: &&SessionId| match engine.sessions.find(id, 0) {
        Some(session) => !session.is_open_only_for_timers(),
        None if engine.closing_ids.lock().contains(*id) => false,
        None => {
            closed_ids.insert((*id).clone());
            previous_closed_ids.contains(*id)
        }
    };
    due_sessions
        .iter()
        .filter(|due| due.needs_maintenance)
        .map(|due| &due.session)
        .filter(is_selected)
        .cloned()
        .collect()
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
