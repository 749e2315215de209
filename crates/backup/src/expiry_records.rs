//! The record in the bucket of the position before which a shard's history has expired.
//!
//! It lets a verification tell expired objects from lost ones while their catalog cannot be deleted. It is written after
//! the shard has expired that history, so it may lag, but never covers a retained state.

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
        let prefix = self.layout.get_expiry_prefix();
        let objects = self.bucket.list_objects(&prefix, prefix.clone(), |_| true).await?;
        let paths = objects.into_iter().map(|object| object.location);
        Ok(paths.filter_map(|path| parse_last_number(&path).map(|position| (path, position))).collect())
    }

    /// As `list_bases`, without those that a record shows to have expired.
    pub(crate) async fn list_retained_bases(&self) -> Result<Vec<BaseKey>> {
        let mut bases = self.list_bases().await?;
        let expired_position = self.list_expiry_records().await?.last().map_or(0, |(_, position)| *position);
        bases.retain(|base| base.position >= expired_position);
        Ok(bases)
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
