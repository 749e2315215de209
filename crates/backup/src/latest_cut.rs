//! Keeps a restore or a verification from taking an older state for the latest, because a segment is lost or the
//! listing omits it.
//!
//! A segment's key cannot be derived without the listing, so the cluster also writes the time of its latest archived cut
//! to a `RotatingRecord`. That record may lag, but is never ahead of the segments that were stored.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use object_store::path::Path;
use quirelog_format::{ClusterId, ObjectKey};
use quirelog_protocol::shard::is_survivor_queue_position;

use crate::layout::{BaseKey, SegmentKey};
use crate::plan::ShardPlan;
use crate::{Bucket, RestorePlan, Result, RotatingRecord};

impl Bucket {
    /// Its line is the time, in milliseconds, of a cut that all shards of `cluster` have archived.
    pub fn open_latest_cut_record(&self, cluster: ClusterId) -> RotatingRecord {
        let path = Path::from(format!("{}/meta/latest-cut", ObjectKey::format_cluster_prefix(cluster)));
        RotatingRecord::new(self.clone(), path)
    }

    /// Returns `None` for a backup of a release that did not write it. Call it before the segments are listed.
    pub async fn read_latest_cut(&self, cluster: ClusterId) -> Result<Option<u64>> {
        Ok(self.open_latest_cut_record(cluster).read_line().await?.and_then(|line| line.parse().ok()))
    }
}

impl RestorePlan {
    /// Returns the evidence, if any, that the backup reached further than this plan for its latest state.
    pub(crate) async fn find_later_history(&self, latest_cut_ms: Option<u64>) -> Result<Option<String>> {
        let holes = try_join_all(self.shards.iter().map(ShardPlan::find_hole)).await?;
        let losses = try_join_all(self.shards.iter().map(|shard| shard.archive.check_latest_segment())).await?;
        Ok(holes
            .into_iter()
            .chain([self.describe_lag(latest_cut_ms)])
            .chain(losses)
            .chain([self.describe_stalled_cut()])
            .flatten()
            .next())
    }

    /// Returns a problem if this plan for the latest state is behind `latest_cut_ms`, from `Bucket::read_latest_cut`.
    pub fn describe_lag(&self, latest_cut_ms: Option<u64>) -> Option<String> {
        let lag_ms = latest_cut_ms?.saturating_sub(self.point.cut.time_ms);
        (lag_ms > 0).then(|| format!("the cluster archived another {lag_ms} ms, which the bucket's listing lacks"))
    }
}

impl ShardPlan {
    async fn find_hole(&self) -> Result<Option<String>> {
        // A base is written before its segments, so this order shows no hole in a live backup.
        let segments = self.archive.list_segments(self.mark.base_position.unwrap_or_default()..u64::MAX).await?;
        Ok(self.describe_holes(&self.archive.list_bases().await?, &segments).into_iter().next())
    }

    /// One line for each of `segments` that follows neither a base nor another segment.
    pub(crate) fn describe_holes(&self, bases: &[BaseKey], segments: &[(SegmentKey, u64)]) -> Vec<String> {
        let starts = bases.iter().map(|base| base.position).chain(segments.iter().map(|(key, _)| key.end));
        let known_starts: BTreeSet<_> = starts.collect();
        let keys = segments
            .iter()
            .map(|(key, _)| *key)
            .filter(|key| !known_starts.contains(&key.start) && !is_survivor_queue_position(key.start));
        let describe_hole =
            |key| format!("the segment or catalog before {} is missing", self.archive.layout.get_segment_path(key));
        keys.map(describe_hole).collect()
    }
}
