//! Offloads the sessions that a shard lists as its coldest, until it is at most half full.
//!
//! Closed sessions go first. An open one goes only if those do not suffice, and only after a time without a commit, which
//! shrinks as the shard fills. Open sessions are likely to be used again, so no more of them go than bring the shard back below
//! the use from which they may.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use quirelog_format::{Lsn, SessionId, ShardId};
use quirelog_protocol::shard::{ColdestSessions, OFFLOAD_USE_PERCENT, OpenSession, Query, Reply, ShardUsage};
use quirelog_random::Backoff;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use super::Engine;
use crate::error::{Error, Result};

/// Time between two listings of a shard that is below the first use, and of one that is above it.
const SLOW_LISTING: (u64, Duration) = (OFFLOAD_USE_PERCENT - 5, Duration::from_secs(15));
const LISTING_INTERVAL: Duration = Duration::from_secs(2);
/// The same while open sessions are candidates, and the time between two checks of the use that credit reports.
const URGENT_INTERVAL: Duration = Duration::from_millis(250);
/// From each use of a shard, how long an open session must have been without a commit.
const MIN_IDLE_TIMES: [(u64, Duration); 2] = [(70, URGENT_INTERVAL), (60, Duration::from_secs(10))];
const LISTING_LIMIT: u32 = 64;
/// Offloads that run at once in a process. From `URGENT_USE_PERCENT` each counts as a quarter.
const CONCURRENCY: u32 = 4;
const URGENT_FACTOR: u32 = 4;
const URGENT_USE_PERCENT: u64 = 55;
const FAILURE_DELAYS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(10));

pub async fn offload_idle_sessions(engine: Arc<Engine>) {
    if !engine.config.offloads_idle_sessions {
        return;
    }
    let permits = Semaphore::new((CONCURRENCY * URGENT_FACTOR) as usize);
    let offloaders: Vec<_> = (engine.list_shards())
        .map(|shard| ShardOffloader { engine: &engine, shard, permits: &permits, has_filled: Notify::new() })
        .collect();
    let watch_usage = async {
        let mut last_hot_bytes = vec![[0; 2]; offloaders.len()];
        loop {
            sleep(URGENT_INTERVAL).await;
            for (offloader, last_hot_bytes) in offloaders.iter().zip(&mut last_hot_bytes) {
                let usages = engine.pages.get_known_usage(offloader.shard);
                let has_grown = |(usage, last_bytes): (&ShardUsage, u64)| {
                    usage.hot_bytes > last_bytes.max(usage.share_bytes / 100 * URGENT_USE_PERCENT)
                };
                if usages.iter().zip(*last_hot_bytes).any(has_grown) {
                    offloader.has_filled.notify_one();
                }
                *last_hot_bytes = usages.map(|usage| usage.hot_bytes);
            }
        }
    };
    tokio::join!(watch_usage, futures::future::join_all(offloaders.iter().map(ShardOffloader::run)));
}

struct ShardOffloader<'a> {
    engine: &'a Arc<Engine>,
    shard: ShardId,
    permits: &'a Semaphore,
    /// Ends the wait for the next listing.
    has_filled: Notify,
}

/// The open sessions of the last listing, each with its LSN and the time of the first listing that had that LSN.
#[derive(Default)]
struct IdleTimes(BTreeMap<SessionId, (Lsn, Instant)>);

impl IdleTimes {
    /// Returns the sessions of `open` that free this process's part of the excess, those idle the longest first.
    fn select_idle_sessions(&mut self, open: &[OpenSession], use_percent: u64, share_bytes: u64) -> Vec<SessionId> {
        let now = Instant::now();
        let note_session = |session: &OpenSession| {
            let previous = self.0.get(&session.id).copied().filter(|(previous_lsn, _)| *previous_lsn == session.lsn);
            (session.id.clone(), previous.unwrap_or((session.lsn, now)))
        };
        self.0 = open.iter().map(note_session).collect();
        let mut sessions: Vec<_> = open.iter().map(|session| (now - self.0[&session.id].1, session)).collect();
        sessions.sort_by_key(|(idle_time, _)| Reverse(*idle_time));
        let mut freed_bytes = 0;
        let is_needed = |&(idle_time, session): &(Duration, &OpenSession)| {
            // `use_percent` is rounded down.
            let get_excess_bytes = |percent| (use_percent + 1).saturating_sub(percent) * share_bytes.div_ceil(100);
            let is_needed = (MIN_IDLE_TIMES.into_iter())
                .any(|(percent, min_idle_time)| idle_time >= min_idle_time && freed_bytes < get_excess_bytes(percent));
            freed_bytes += session.offloadable_bytes;
            is_needed
        };
        let selected = sessions.into_iter().take_while(is_needed).take(LISTING_LIMIT as usize);
        selected.map(|(_, session)| session.id.clone()).collect()
    }
}

impl ShardOffloader<'_> {
    async fn run(&self) {
        let create_backoff = || Backoff::new(FAILURE_DELAYS.0, FAILURE_DELAYS.1);
        let (mut idle_times, mut backoff, mut delay) = (IdleTimes::default(), create_backoff(), LISTING_INTERVAL);
        loop {
            timeout(delay, self.has_filled.notified()).await.ok();
            delay = match self.offload_listed_sessions(&mut idle_times).await {
                Ok(delay) => {
                    backoff = create_backoff();
                    delay
                }
                Err(error) => {
                    tracing::debug!(shard = %self.shard, %error, "cannot offload sessions");
                    sleep(backoff.draw_delay()).await;
                    Duration::ZERO
                }
            };
        }
    }

    /// Returns the time until the next listing. It fails if every offload does.
    async fn offload_listed_sessions(&self, idle_times: &mut IdleTimes) -> Result<Duration> {
        let (server, slots) = (self.engine.membership.server, self.engine.list_owned_slots(self.shard));
        if slots.is_empty() {
            return Ok(LISTING_INTERVAL);
        }
        let reply = self.engine.store.query(self.shard, Query::ListColdest { server, slots, limit: LISTING_LIMIT });
        let Reply::Coldest(ColdestSessions { use_percent, mut closed, open, server_share_bytes }) = reply.await? else {
            return Err(Error::from_unexpected_reply("ListColdest"));
        };
        let has_open_candidates = !open.is_empty() && use_percent >= MIN_IDLE_TIMES[0].0;
        closed.extend(idle_times.select_idle_sessions(&open, use_percent, server_share_bytes));
        let permit_count = if use_percent >= URGENT_USE_PERCENT { 1 } else { URGENT_FACTOR };
        let offloads = stream::iter(closed).map(|id| async move {
            let _permits = self.permits.acquire_many(permit_count).await;
            // The jobs run in tasks of their own, but an open decodes the session's packs.
            tokio::spawn(offload_session(self.engine.clone(), id))
                .await
                .map_err(|error| Error::unavailable(error.to_string()))?
        });
        let results: Vec<_> = offloads.buffer_unordered((CONCURRENCY * URGENT_FACTOR) as usize).collect().await;
        match results.into_iter().reduce(Result::or) {
            Some(result) => result.map(|()| Duration::ZERO),
            None if has_open_candidates => Ok(URGENT_INTERVAL),
            None if use_percent < SLOW_LISTING.0 => Ok(SLOW_LISTING.1),
            None => Ok(LISTING_INTERVAL),
        }
    }
}

async fn offload_session(engine: Arc<Engine>, id: SessionId) -> Result<()> {
    let session = engine.open_session(&id, false).await?;
    let result = session.pages().offload().await;
    engine.close_if_unused(session).await;
    Ok(result?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn open_sessions_are_selected_only_until_they_free_the_excess() {
        let create_session = |index| OpenSession {
            id: SessionId::new(&format!("s{index}")).unwrap(),
            lsn: Lsn(1),
            offloadable_bytes: 10,
        };
        let (open, mut idle_times) = (Vec::from_iter((0..100).map(create_session)), IdleTimes::default());
        let mut count_selected = |use_percent| idle_times.select_idle_sessions(&open, use_percent, 1_000).len();
        assert_eq!(count_selected(90), 0);
        sleep(URGENT_INTERVAL).await;
        assert_eq!([69, 70, 74].map(&mut count_selected), [0, 1, 5]);
        sleep(Duration::from_secs(10)).await;
        assert_eq!([59, 60, 74].map(&mut count_selected), [0, 1, 15]);
    }
}
