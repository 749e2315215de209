//! Cuts: the points at which a restore takes all shards.
//!
//! A shard first announces a cut and then marks it, after every commit that was acknowledged before the announcement.
//! So a durable commit precedes the mark of every cut that its shard has yet to announce. Before an effect of that commit
//! is written to another shard, [`CutClock::order_shards`] has that shard mark what the first has announced. No cut can
//! then hold the effect without its cause, whatever the clocks say.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use quirelog_faults::{Defect, has_defect};
use quirelog_format::ShardId;
use quirelog_protocol::Store;
use quirelog_protocol::shard::{ArchiveCommand, ArchiveQuery, ArchiveStatus, Cut, Query, Reply};
use tokio::time::{Instant, sleep, timeout};

use crate::cut_times::MAX_CUT_DISTANCE_MS;
use crate::{Error, Result, fetch_status, submit_command};

/// A shard without a leader must not keep the others from their cuts.
const SHARD_TIMEOUT: Duration = Duration::from_secs(1);
const MARK_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct CutClock {
    store: Arc<dyn Store>,
    /// By `ShardId`: the number of a cut that the shard is known to have marked.
    marked_numbers: Vec<AtomicU64>,
}

impl CutClock {
    pub fn new(store: Arc<dyn Store>, shard_count: u16) -> Self {
        Self { store, marked_numbers: (0..shard_count).map(|_| AtomicU64::new(0)).collect() }
    }

    /// Afterwards, a cut that holds a new commit of `effect` holds all commits of `cause` that were durable before.
    /// `read_time_ms` returns the time for a new cut.
    pub async fn order_shards<F: Future<Output = u64>>(
        &self,
        cause: ShardId,
        effect: ShardId,
        read_time_ms: impl Fn() -> F,
    ) -> Result<()> {
        if has_defect(Defect::NoCutOrder) {
            return Ok(());
        }
        let cut = self.fetch_announced_cut(cause).await?;
        let is_marked = || self.marked_numbers[usize::from(effect.0)].load(Ordering::Relaxed) >= cut.number;
        if !is_marked() && effect != cause {
            self.fetch_announced_cut(effect).await?;
        }
        // A mark includes the commits up to now, so it must not have the time of a cut that was announced before an outage.
        // The clock of this process may be fast, so the cut's creator first gets `SHARD_TIMEOUT` to mark it or the next one.
        let deadline = Instant::now() + SHARD_TIMEOUT;
        while !is_marked() {
            let time_ms = read_time_ms().await;
            if time_ms.saturating_sub(cut.time_ms) <= MAX_CUT_DISTANCE_MS {
                return self.mark_cut(effect, cut).await;
            }
            if Instant::now() >= deadline {
                // With a new number, two shards would keep marking each other's cuts while the backup is off.
                return self.mark_cut(effect, Cut { time_ms, ..cut }).await;
            }
            sleep(MARK_POLL_INTERVAL).await;
            self.fetch_announced_cut(effect).await?;
        }
        Ok(())
    }

    /// Returns each shard's status, if it answers in time.
    pub async fn fetch_statuses(&self) -> Vec<Option<ArchiveStatus>> {
        let shards = (0..self.marked_numbers.len() as u16).map(ShardId);
        let statuses = join_all(shards.map(|shard| timeout(SHARD_TIMEOUT, fetch_status(&*self.store, shard)))).await;
        statuses.into_iter().map(|status| status.ok()?.ok()).collect()
    }

    /// Marks a new cut in the shards that have a status, unless the backup is off in all of them.
    pub async fn create_cut(&self, statuses: &[Option<ArchiveStatus>], time_ms: u64) {
        if statuses.iter().flatten().all(|status| status.retention_ms == 0) {
            return;
        }
        // The time keeps numbers apart from those of a history that a forced recovery lost.
        let number = statuses.iter().flatten().map(|status| status.announced.number + 1).fold(time_ms, u64::max);
        let shards = (0..).map(ShardId).zip(statuses).filter(|(_, status)| status.is_some());
        // A shard that misses this cut has it at its next mark.
        join_all(shards.map(|(shard, _)| timeout(SHARD_TIMEOUT, self.mark_cut(shard, Cut { number, time_ms })))).await;
    }

    async fn fetch_announced_cut(&self, shard: ShardId) -> Result<Cut> {
        let Reply::Cuts { announced, marked } = self.store.query(shard, Query::Archive(ArchiveQuery::GetCuts)).await?
        else {
            return Err(Error::from_unexpected_reply("GetCuts"));
        };
        self.observe_mark(shard, marked);
        Ok(announced)
    }

    async fn mark_cut(&self, shard: ShardId, mut cut: Cut) -> Result<()> {
        let started_at = Instant::now();
        submit_command(&*self.store, shard, ArchiveCommand::AnnounceCut(cut)).await?;
        quirelog_faults::reach("cut.announced");
        // The process was paused, or the shard had no leader. An even increment keeps the parity of `time_ms`.
        let delay_ms = started_at.elapsed().as_millis() as u64;
        if delay_ms > MAX_CUT_DISTANCE_MS {
            cut.time_ms += delay_ms.next_multiple_of(2);
        }
        submit_command(&*self.store, shard, ArchiveCommand::MarkCut(cut)).await?;
        self.observe_mark(shard, cut);
        Ok(())
    }

    fn observe_mark(&self, shard: ShardId, cut: Cut) {
        self.marked_numbers[usize::from(shard.0)].fetch_max(cut.number, Ordering::Relaxed);
    }
}
