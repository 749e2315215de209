//! The archived states whose messages are compared after shards have lost steps, in a restore in place or a forced recovery.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use quirelog_format::ShardId;
use quirelog_protocol::Store;
use quirelog_protocol::shard::{ArchiveQuery, Query, Reply, RestoreStage};
use tokio::time::{Instant, sleep};

use crate::interval::Loss;
use crate::{Error, RestorePlan, Result, SessionStates, ShardArchive, fetch_status};

const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct SettlementStates {
    /// The state from which each session of a restored or recovered shard continues.
    pub restored: Vec<SessionStates>,
    /// Every surviving state since a cut that precedes all lost steps. A restored or recovered shard is in both lists.
    pub later: Vec<SessionStates>,
    /// For each shard, the generation before which all its lost steps have been settled.
    pub first_lost_generations: BTreeMap<ShardId, u64>,
}

impl SettlementStates {
    /// `archives` are those of all shards. `plan` is that of `restored_shards`, unless its cut has expired. It waits until the
    /// bucket has a cut that follows this call.
    pub async fn read(
        store: &dyn Store,
        archives: &[ShardArchive],
        restored_shards: &[ShardId],
        plan: Option<&RestorePlan>,
    ) -> Result<Self> {
        let statuses = try_join_all(archives.iter().map(|archive| fetch_status(store, archive.layout.shard))).await?;
        let unsettled_numbers = match plan {
            Some(plan) => BTreeMap::from_iter(plan.list_unsettled_shards().await?),
            None => BTreeMap::new(),
        };
        let (mut states, mut losses) = (Self::default(), BTreeMap::new());
        for (archive, status) in archives.iter().zip(&statuses) {
            let (shard, generation) = (archive.layout.shard, status.generation);
            let is_restore = restored_shards.contains(&shard);
            match status.restore_stage {
                RestoreStage::Paused(point)
                    if is_restore || status.restore_stage.get_recovery_cut_number().is_some() =>
                {
                    let (cut_number, plan) = (point.cut.number, plan.filter(|_| is_restore));
                    let first_unsettled_number = unsettled_numbers.get(&shard).copied().unwrap_or(cut_number);
                    let plan = plan.map(|plan| plan.get_shard_plan(shard));
                    losses.insert(shard, Loss { generation, cut_number, first_unsettled_number, is_restore, plan });
                }
                _ if is_restore => return Err(Error::Refused(format!("shard {shard} no longer awaits its release"))),
                RestoreStage::Running => drop(states.first_lost_generations.insert(shard, generation)),
                _ => {}
            }
        }
        // A survivor that had archived no cut must not keep the other shards from being read.
        let numbers =
            losses.values().map(|loss| loss.first_unsettled_number).chain(plan.map(|plan| plan.point.cut.number));
        let first_number = numbers.filter(|number| *number > 0).min().unwrap_or_default();
        let last_number = statuses.iter().map(|status| status.announced.number + 1).max().unwrap_or_default();
        for archive in archives.iter().cloned() {
            let shard = archive.layout.shard;
            let Some(&loss) = losses.get(&shard) else {
                wait_for_archived_cut(store, shard, last_number).await?;
                states.later.push(SessionStates::read_interval(archive, first_number, last_number).await?);
                continue;
            };
            // A release that has failed may have delivered messages whose senders were lost afterwards.
            let has_messages = archive.has_settlement(loss.generation).await?;
            // A survivor's queue precedes the cut too.
            if has_messages || !loss.is_restore || archive.repeats_restore(loss).await? {
                wait_for_archived_cut(store, shard, last_number).await?;
            }
            let (first_number, last_number) = (first_number.min(loss.cut_number), has_messages.then_some(last_number));
            let around_loss = SessionStates::read_around_loss(archive, first_number, last_number, loss).await?;
            states.restored.push(around_loss.restored);
            states.later.push(around_loss.changed);
            states.first_lost_generations.insert(shard, around_loss.first_lost_generation);
        }
        Ok(states)
    }
}

impl ShardArchive {
    /// Whether an earlier generation was restored to the cut of `loss` too, so that a forced recovery may have begun the present one.
    async fn repeats_restore(&self, loss: Loss<'_>) -> Result<bool> {
        for generation in 1..loss.generation {
            if self
                .read_intact_restore_record(generation)
                .await?
                .is_some_and(|record| record.cut_number == loss.cut_number)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

async fn wait_for_archived_cut(store: &dyn Store, shard: ShardId, number: u64) -> Result<()> {
    let deadline = Instant::now() + ARCHIVE_TIMEOUT;
    let wait_for_next_poll = async || {
        sleep(POLL_INTERVAL).await;
        (Instant::now() < deadline).then_some(()).ok_or_else(|| {
            Error::Refused(format!(
                "the backup of shard {shard} has not caught up within {ARCHIVE_TIMEOUT:?}; it needs a serving process and the bucket"
            ))
        })
    };
    loop {
        match store.query(shard, Query::Archive(ArchiveQuery::GetCuts)).await? {
            Reply::Cuts { marked, .. } if marked.number >= number => break,
            Reply::Cuts { .. } => wait_for_next_poll().await?,
            _ => return Err(Error::from_unexpected_reply("GetCuts")),
        }
    }
    let end_position = fetch_status(store, shard).await?.end_position;
    while fetch_status(store, shard).await?.start_position < end_position {
        wait_for_next_poll().await?;
    }
    Ok(())
}
