//! The archived states whose messages are compared after shards have lost steps, in a restore in place or a forced recovery.

use std::time::Duration;

use futures::future::try_join_all;
use quirelog_format::ShardId;
use quirelog_protocol::Store;
use quirelog_protocol::shard::{ArchiveQuery, Query, Reply};
use tokio::time::{Instant, sleep};

use crate::{Error, RestorePlan, Result, SessionStates, ShardArchive, fetch_status};

const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct SettlementStates {
    /// The state from which each session of a restored or recovered shard continues.
    pub restored: Vec<SessionStates>,
    /// Every surviving state since a cut that precedes all lost steps. A recovered shard is in both lists.
    pub later: Vec<SessionStates>,
}

impl SettlementStates {
    /// `archives` are those of all shards that `plan` does not restore. It waits until the bucket has a cut that follows this call.
    pub async fn read(store: &dyn Store, plan: Option<&RestorePlan>, archives: &[ShardArchive]) -> Result<Self> {
        let shards = || archives.iter().map(|archive| archive.layout.shard);
        let statuses = try_join_all(shards().map(|shard| fetch_status(store, shard))).await?;
        let recovery_numbers = statuses.iter().filter_map(|status| status.restore_stage.get_recovery_cut_number());
        // A survivor that had archived no cut must not keep the other shards from being read.
        let (mut states, mut numbers) =
            (Self::default(), Vec::from_iter(recovery_numbers.filter(|number| *number > 0)));
        if let Some(plan) = plan {
            numbers.extend(plan.list_unsettled_shards().await?.into_iter().map(|(_, number)| number));
            numbers.push(plan.point.cut.number);
            states.restored.extend(plan.shards.iter().map(SessionStates::from_plan));
        }
        let first_number = numbers.into_iter().min().unwrap_or_default();
        let last_number = statuses.iter().map(|status| status.announced.number + 1).max().unwrap_or_default();
        try_join_all(shards().map(|shard| wait_for_archived_cut(store, shard, last_number))).await?;
        for (archive, status) in archives.iter().cloned().zip(statuses) {
            if let Some(number) = status.restore_stage.get_recovery_cut_number() {
                let (restored, later) =
                    SessionStates::read_recovered(archive, first_number.min(number), number, status.generation).await?;
                states.restored.push(restored);
                states.later.push(later);
            } else {
                states.later.push(SessionStates::read_interval(archive, first_number, last_number).await?);
            }
        }
        Ok(states)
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
