//! Checks that a copy of a shard's archive has every segment that the shard no longer queues.

use std::collections::BTreeSet;
use std::time::Duration;

use quirelog_protocol::shard::{ArchiveQuery, ArchiveStatus, Query, Rejection, Reply, is_survivor_queue_position};
use quirelog_protocol::{Store, StoreError};

use crate::segment::take_event;
use crate::{Error, Result, ShardArchive};

pub const MAX_LISTING_LAG: Duration = Duration::from_secs(5);

impl ShardArchive {
    /// Returns the positions at which an absent segment ends. It reads no object.
    pub async fn list_missing_segment_ends(&self, store: &dyn Store, status: &ArchiveStatus) -> Result<BTreeSet<u64>> {
        if status.ranges_ms.is_empty() {
            return Ok(BTreeSet::new());
        }
        let segments = self.list_segments(status.expired_position..status.start_position).await?;
        let base_positions = self.list_bases().await?.into_iter().map(|base| base.position);
        let reached_positions: BTreeSet<_> = segments.iter().map(|(key, _)| key.end).chain(base_positions).collect();
        // A gap discards the queue, so its start then follows no segment.
        let queue_start = Some(status.start_position).filter(|_| !status.lacks_base);
        let starts = segments
            .iter()
            .map(|(key, _)| key.start)
            .chain(queue_start)
            .filter(|start| !is_survivor_queue_position(*start));
        let mut ends: BTreeSet<_> =
            starts.filter(|start| *start > status.expired_position && !reached_positions.contains(start)).collect();
        // The base after a gap can be complete before its first segment is uploaded.
        if ends.contains(&status.start_position) && self.may_follow_gap(store, status.start_position).await? {
            ends.remove(&status.start_position);
        }
        Ok(ends)
    }

    /// Whether the queue has a base at `position`. A queue that has moved on proves no gap, because an archiver that uses
    /// another copy moves it too. The caller's second comparison then has a later position.
    async fn may_follow_gap(&self, store: &dyn Store, position: u64) -> Result<bool> {
        match store.query(self.layout.shard, Query::Archive(ArchiveQuery::ReadEvents { position })).await {
            Ok(Reply::Blob(mut bytes)) => Ok(take_event(&mut bytes).is_ok_and(|(event, _)| event.is_base())),
            Ok(_) => Err(Error::from_unexpected_reply("ReadEvents")),
            Err(StoreError::Rejected(Rejection::NotFound)) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}
