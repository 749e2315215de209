//! Checks that a copy of a shard's archive has every segment that the shard no longer queues.

use std::collections::BTreeSet;

use quirelog_protocol::shard::ArchiveStatus;

use crate::{Result, ShardArchive};

impl ShardArchive {
    /// Returns a position at which an absent segment ends, if there is one. It reads only listings.
    pub async fn find_missing_segment_end(&self, status: &ArchiveStatus) -> Result<Option<u64>> {
        if status.ranges_ms.is_empty() {
            return Ok(None);
        }
        let segments = self.list_segments(status.expired_position..status.start_position).await?;
        let base_positions = self.list_bases().await?.into_iter().map(|base| base.position);
        let reached_positions: BTreeSet<_> = segments.iter().map(|(key, _)| key.end).chain(base_positions).collect();
        // A gap discards the queue, so its start then follows no segment.
        let queue_start = Some(status.start_position).filter(|_| !status.lacks_base);
        let mut starts = segments.iter().map(|(key, _)| key.start).chain(queue_start);
        Ok(starts.find(|start| *start > status.expired_position && !reached_positions.contains(start)))
    }
}
