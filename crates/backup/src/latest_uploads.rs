//! The records of a shard's newest segment and catalog, and of the last segment before each gap, whose loss no later object shows.
//!
//! A record is written after its object and before the shard learns of the upload. A late PUT can set it back, but it
//! never names an object that was not stored.

use object_store::path::Path;

use crate::layout::{SegmentKey, parse_base_key, parse_segment_key};
use crate::{Error, Result, RotatingRecord, ShardArchive};

pub(crate) const SEGMENT_RECORD_NAME: &str = "latest-segment";
pub(crate) const CATALOG_RECORD_NAME: &str = "latest-catalog";

impl ShardArchive {
    /// Its line is the last part of the uploaded key.
    pub(crate) fn open_upload_record(&self, record_name: &str) -> RotatingRecord {
        RotatingRecord::new(self.bucket.clone(), self.layout.get_upload_record_path(record_name))
    }

    /// Returns `None` for a backup of a release that wrote no record.
    async fn read_upload_record(&self, record_name: &str) -> Result<Option<Path>> {
        Ok(self.open_upload_record(record_name).read_line().await?.map(Path::from))
    }

    /// Returns a problem if the recorded segment is neither listed nor expired.
    pub(crate) async fn check_latest_segment(&self) -> Result<Option<String>> {
        let Some(key) = self.read_latest_segment_key().await? else { return Ok(None) };
        self.check_recorded_segment(key).await
    }

    async fn read_latest_segment_key(&self) -> Result<Option<SegmentKey>> {
        Ok(self.read_upload_record(SEGMENT_RECORD_NAME).await?.as_ref().and_then(parse_segment_key))
    }

    /// Keeps the name of the latest segment if a gap lies between it and the base at `base_position`.
    pub(crate) async fn write_gap_record(&self, base_position: u64) -> Result<()> {
        let Some(key) = self.read_latest_segment_key().await?.filter(|key| key.end < base_position) else {
            return Ok(());
        };
        self.bucket.put_object(&self.layout.get_gap_path(key), format!("{:016x}\n", key.end).into()).await.map(drop)
    }

    /// Returns the last segment before each gap.
    pub(crate) async fn list_gap_records(&self) -> Result<Vec<SegmentKey>> {
        let prefix = self.layout.get_gap_prefix();
        let objects = self.bucket.list_objects(&prefix, prefix.clone(), |_| true).await?;
        Ok(objects.iter().filter_map(|object| parse_segment_key(&object.location)).collect())
    }

    pub(crate) async fn check_recorded_segment(&self, key: SegmentKey) -> Result<Option<String>> {
        let is_listed = self.list_segments(key.start..key.start + 1).await?.iter().any(|(other, _)| *other >= key);
        let is_lost = !is_listed && !self.has_expired(key.start).await?;
        Ok(is_lost.then(|| format!("the segment {} is missing", self.layout.get_segment_path(key))))
    }

    /// Whether the bucket has a catalog at or after `position`. The record covers a listing that lags.
    pub(crate) async fn has_base_from(&self, position: u64) -> Result<bool> {
        if self.list_bases().await?.last().is_some_and(|base| base.position >= position) {
            return Ok(true);
        }
        let base = self.read_upload_record(CATALOG_RECORD_NAME).await?.as_ref().and_then(parse_base_key);
        let Some(base) = base.filter(|base| base.position >= position) else { return Ok(false) };
        match self.bucket.get_object_size(&self.layout.get_base_path(base)).await {
            Err(Error::Missing(_)) => Ok(false),
            result => result.map(|_| true),
        }
    }

    pub(crate) async fn read_latest_base_position(&self) -> Result<Option<u64>> {
        let name = self.read_upload_record(CATALOG_RECORD_NAME).await?;
        Ok(name.as_ref().and_then(parse_base_key).map(|base| base.position))
    }
}
