//! Fetches offloaded sessions into the disk cache ahead of their timers, without opening them.
//!
//! When many timers are due at once, this spreads their downloads over the minutes before. A session that it misses only
//! wakes more slowly.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use quirelog_format::{SessionUid, ShardId, SlotId};
use quirelog_protocol::shard::{Query, Reply, WakingSession};
use tokio::time::sleep;

use super::Engine;
use crate::error::{Error, Result};

const HORIZON_MS: u64 = 600_000;
const LISTING_INTERVAL: Duration = Duration::from_secs(30);
const FIRST_LISTING_DELAY: Duration = Duration::from_secs(2);
const LISTING_LIMIT: u32 = 64;
/// At 50 ms each, 100 sessions a second, or six times what a process of 60 needs for 600,000 timers.
const CONCURRENCY: usize = 6;

/// What has been fetched of one shard.
#[derive(Default)]
struct Progress {
    slots: Vec<SlotId>,
    /// The wake time and uid of the last listed session.
    last_entry: (u64, SessionUid),
}

pub async fn prefetch_waking_sessions(engine: Arc<Engine>) {
    if engine.config.pages.read.disk_cache.is_none() {
        return;
    }
    let mut shards: Vec<_> = engine.list_shards().map(|shard| (shard, Progress::default())).collect();
    sleep(FIRST_LISTING_DELAY).await;
    loop {
        // The shards take turns, so that the earliest timers of each go first.
        let mut has_more = false;
        for (shard, progress) in &mut shards {
            match prefetch_next_sessions(&engine, *shard, progress).await {
                Ok(session_count) => has_more |= session_count == LISTING_LIMIT as usize,
                Err(error) => tracing::debug!(%shard, %error, "cannot list the sessions that wake soon"),
            }
        }
        if !has_more {
            sleep(LISTING_INTERVAL).await;
        }
    }
}

/// Returns the number of listed sessions.
async fn prefetch_next_sessions(engine: &Engine, shard: ShardId, progress: &mut Progress) -> Result<usize> {
    let (slots, now_ms) = (engine.list_owned_slots(shard), engine.clock.now_ms());
    if slots != progress.slots {
        *progress = Progress { slots: slots.clone(), ..Progress::default() };
    }
    if slots.is_empty() {
        return Ok(0);
    }
    let after = progress.last_entry.max((now_ms, SessionUid::default()));
    let query = Query::ListWaking { slots, after, until_ms: now_ms + HORIZON_MS, limit: LISTING_LIMIT };
    let Reply::Waking(sessions) = engine.store.query(shard, query).await? else {
        return Err(Error::from_unexpected_reply("ListWaking"));
    };
    progress.last_entry = sessions.last().map_or(after, |session| (session.wake_at_ms, session.uid));
    let prefetch = async |WakingSession { uid, manifest, .. }: &WakingSession| match engine
        .pages
        .pack_store()
        .prefetch_cold_packs(*uid, manifest)
        .await
    {
        Ok(()) => metrics::counter!("quirelog_wake_prefetches_total").increment(1),
        Err(error) => tracing::debug!(%uid, %error, "cannot prefetch a session"),
    };
    let prefetches: Vec<_> = sessions.iter().map(prefetch).collect();
    Ok(stream::iter(prefetches).buffer_unordered(CONCURRENCY).count().await)
}
