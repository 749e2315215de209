//! The end of a restore. It takes effect with the first shard's `Finish`, which is sent only once every shard is complete. So
//! whoever sees one finished shard may finish the others.

use futures::future::try_join_all;
use quirelog_format::ShardId;
use quirelog_protocol::Store;
use quirelog_protocol::shard::{ArchiveCommand, ArchiveStatus, RestoreCommand, RestoreStage};

use crate::{Result, submit_command};

/// Whether the cluster awaits a restore, or one has begun and not ended. `statuses` has `None` for a shard that did not
/// answer.
pub fn is_restore_incomplete(statuses: &[Option<ArchiveStatus>]) -> bool {
    statuses.iter().flatten().any(|status| status.restore_stage.is_incomplete() && !is_ending(status, statuses))
}

fn is_ending(status: &ArchiveStatus, statuses: &[Option<ArchiveStatus>]) -> bool {
    let RestoreStage::Restoring(point) = status.restore_stage else { return false };
    statuses.iter().flatten().any(|other| other.restore_stage == RestoreStage::Paused(point))
}

/// Finishes the remaining shards of a restore that has ended. `statuses` is by `ShardId`.
pub async fn finish_remaining_shards(store: &dyn Store, statuses: &[Option<ArchiveStatus>]) -> Result<()> {
    let shards = (0..).zip(statuses).filter(|(_, status)| status.as_ref().is_some_and(|one| is_ending(one, statuses)));
    let finish = |(shard, _)| submit_command(store, ShardId(shard), ArchiveCommand::Restore(RestoreCommand::Finish));
    try_join_all(shards.map(finish).collect::<Vec<_>>()).await.map(drop)
}
