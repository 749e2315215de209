//! The records in the bucket with which a verification tells expired objects from lost ones.
//!
//! An expiry record has the position before which the shard retains no cut. It is written after the expiry, so it may lag,
//! and a full bucket refuses it. From cluster version 4, each retained base also has a retention record. That is deleted
//! before the expiry, which a full bucket allows.

use object_store::path::Path;

use crate::layout::{BaseKey, parse_last_number};
use crate::{Result, ShardArchive};

impl ShardArchive {
    pub(crate) async fn write_expiry_record(&self, position: u64) -> Result<()> {
        self.bucket
            .put_object(&self.layout.get_expiry_path(position), format!("{position:016x}\n").into())
            .await
            .map(drop)
    }

    /// Returns each key with its position, oldest first.
    pub(crate) async fn list_expiry_records(&self) -> Result<Vec<(Path, u64)>> {
        self.list_position_records(self.layout.get_expiry_prefix()).await
    }

    /// Returns each key with the position of its base, oldest first.
    pub(crate) async fn list_retention_records(&self) -> Result<Vec<(Path, u64)>> {
        self.list_position_records(self.layout.get_retention_prefix()).await
    }

    /// `positions` must be in ascending order, because the history before the first record counts as expired.
    pub(crate) async fn write_retention_records(&self, positions: &[u64]) -> Result<()> {
        let records = self.list_retention_records().await?;
        for position in positions {
            if records.binary_search_by_key(position, |(_, other)| *other).is_err() {
                let path = self.layout.get_retention_path(*position);
                self.bucket.put_object(&path, format!("{position:016x}\n").into()).await?;
            }
        }
        Ok(())
    }

    /// Returns the position before which the history has expired, and those of the bases that are recorded as retained.
    pub(crate) async fn read_retained_positions(&self) -> Result<(u64, Vec<u64>)> {
        let records = self.list_retention_records().await?;
        let recorded_position = self.list_expiry_records().await?.last().map_or(0, |(_, position)| *position);
        let expired_position = records.first().map_or(0, |(_, position)| *position).max(recorded_position);
        let positions = records.into_iter().map(|(_, position)| position);
        Ok((expired_position, positions.filter(|position| *position >= expired_position).collect()))
    }

    async fn list_position_records(&self, prefix: Path) -> Result<Vec<(Path, u64)>> {
        let objects = self.bucket.list_objects(&prefix, prefix.clone(), |_| true).await?;
        let paths = objects.into_iter().map(|object| object.location);
        Ok(paths.filter_map(|path| parse_last_number(&path).map(|position| (path, position))).collect())
    }

    /// As `list_bases`, without those that a record shows to have expired.
    pub(crate) async fn list_retained_bases(&self) -> Result<Vec<BaseKey>> {
        let mut bases = self.list_bases().await?;
        let (expired_position, _) = self.read_retained_positions().await?;
        bases.retain(|base| base.position >= expired_position);
        Ok(bases)
    }

    /// Whether the period with `position` has expired. That is recorded, or its catalog deleted, before its segments are.
    pub(crate) async fn has_expired(&self, position: u64) -> Result<bool> {
        if position < self.read_retained_positions().await?.0 {
            return Ok(true);
        }
        match self.list_bases().await?.first() {
            Some(base) => Ok(base.position > position),
            // A backup that was turned off loses its expiry record after its last segment.
            None => Ok(self.list_segments(0..position.saturating_add(1)).await?.is_empty()),
        }
    }

    /// Returns the position of the newest record, which is that of the oldest retained base, if it has a segment but no catalog.
    pub(crate) async fn find_retained_base_without_catalog(&self) -> Result<Option<u64>> {
        let Some((_, position)) = self.list_expiry_records().await?.pop() else { return Ok(None) };
        if self.list_bases().await?.iter().any(|base| base.position == position) {
            return Ok(None);
        }
        Ok(self.list_segments(position..position.saturating_add(1)).await?.first().map(|(key, _)| key.start))
    }
}
