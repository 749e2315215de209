//! Cuts: the points at which a restore takes all shards.
//!
//! A shard first announces a cut and then marks it, after every commit that was acknowledged before the announcement.
//! So a durable commit precedes the mark of every cut that its shard has yet to announce. Before an effect of that commit
//! is written to another shard, [`CutClock::order_shards`] has that shard mark what the first has announced. No cut can
//! then hold the effect without its cause, whatever the clocks say.
//!
//! The creator of a cut then confirms each mark with a time that it reads after the reply. See `confirmations`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use quirelog_faults::{Defect, has_defect};
use quirelog_format::ShardId;
use quirelog_protocol::Store;
use quirelog_protocol::shard::{ArchiveCommand, ArchiveQuery, ArchiveStatus, Cut, Query, Reply};
use tokio::time::timeout;

use crate::{Error, Result, fetch_status, submit_command};

/// A shard without a leader must not keep the others from their cuts.
const SHARD_TIMEOUT: Duration = Duration::from_secs(1);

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
    pub async fn order_shards(&self, cause: ShardId, effect: ShardId) -> Result<()> {
        if has_defect(Defect::NoCutOrder) {
            return Ok(());
        }
        let cut = self.fetch_announced_cut(cause).await?;
        let is_marked = || self.marked_numbers[usize::from(effect.0)].load(Ordering::Relaxed) >= cut.number;
        if !is_marked() && effect != cause {
            self.fetch_announced_cut(effect).await?;
        }
        if is_marked() { Ok(()) } else { self.mark_cut(effect, cut).await }
    }

    /// Returns each shard's status, if it answers in time.
    pub async fn fetch_statuses(&self) -> Vec<Option<ArchiveStatus>> {
        let shards = (0..self.marked_numbers.len() as u16).map(ShardId);
        let statuses = join_all(shards.map(|shard| timeout(SHARD_TIMEOUT, fetch_status(&*self.store, shard)))).await;
        statuses.into_iter().map(|status| status.ok()?.ok()).collect()
    }

    /// Marks a new cut in the shards that have a status, unless the backup is off in all of them. `time_ms` is a
    /// recent result of `read_time_ms`.
    pub async fn create_cut<F: Future<Output = u64> + Send>(
        self: &Arc<Self>,
        statuses: &[Option<ArchiveStatus>],
        time_ms: u64,
        read_time_ms: impl Fn() -> F + Clone + Send + 'static,
    ) {
        if statuses.iter().flatten().all(|status| status.retention_ms == 0) {
            return;
        }
        // The time keeps numbers apart from those of a history that a forced recovery lost.
        let number = statuses.iter().flatten().map(|status| status.announced.number + 1).fold(time_ms, u64::max);
        let shards = (0..).map(ShardId).zip(statuses).filter(|(_, status)| status.is_some());
        // A slow shard gets its mark and its confirmation after the timeout. One that misses them has them with the next cut.
        let spawn_mark = |shard| {
            let (clock, read_time_ms) = (self.clone(), read_time_ms.clone());
            tokio::spawn(async move {
                clock.mark_cut(shard, Cut { number, time_ms }).await?;
                // The reading is rounded down.
                let confirmation = Cut { number, time_ms: read_time_ms().await + 1 };
                submit_command(&*clock.store, shard, ArchiveCommand::ConfirmCut(confirmation)).await
            })
        };
        join_all(shards.map(|(shard, _)| timeout(SHARD_TIMEOUT, spawn_mark(shard)))).await;
    }

    async fn fetch_announced_cut(&self, shard: ShardId) -> Result<Cut> {
        let Reply::Cuts { announced, marked } = self.store.query(shard, Query::Archive(ArchiveQuery::GetCuts)).await?
        else {
            return Err(Error::from_unexpected_reply("GetCuts"));
        };
        self.observe_mark(shard, marked);
        Ok(announced)
    }

    async fn mark_cut(&self, shard: ShardId, cut: Cut) -> Result<()> {
        submit_command(&*self.store, shard, ArchiveCommand::AnnounceCut(cut)).await?;
        quirelog_faults::reach("cut.announced");
        submit_command(&*self.store, shard, ArchiveCommand::MarkCut(cut)).await?;
        self.observe_mark(shard, cut);
        Ok(())
    }

    fn observe_mark(&self, shard: ShardId, cut: Cut) {
        self.marked_numbers[usize::from(shard.0)].fetch_max(cut.number, Ordering::Relaxed);
    }
}
