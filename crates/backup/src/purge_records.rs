//! The record of each purge in the bucket.
//!
//! A PUT that arrives late can put a segment back as it was before a purge. So the purge is first stored as a record, which
//! lasts as long as those segments. Lookups and restores obey it, and each sweep erases what it covers again.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use quirelog_format::{SessionId, SessionUid};
use quirelog_protocol::shard::{Purge, get_position_generation, is_survivor_queue_position};
use serde::{Deserialize, Serialize};

use crate::chain::READ_CONCURRENCY;
use crate::layout::parse_last_number;
use crate::segment::{decode_checked, encode_checked};
use crate::{Error, Result, ShardArchive};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PurgeRecord {
    pub purge: Purge,
    /// Set if nobody requested the purge: the time of a cut after the delete, before which the history has expired.
    pub expired_until_ms: Option<u64>,
}

impl PurgeRecord {
    /// Whether it erases the incarnation's events from `position`. A forced recovery can undo a delete, but the events of
    /// the new generation lie above the purge.
    pub fn covers_events(&self, session: &SessionId, uid: SessionUid, position: u64) -> bool {
        // The queue of a survivor has moved above the purges of its generation.
        let is_moved = is_survivor_queue_position(position)
            && get_position_generation(position) == get_position_generation(self.purge.position);
        (position < self.purge.position || is_moved) && self.purge.covers_incarnation(session, uid)
    }
}

impl ShardArchive {
    /// Whether the state of an incarnation that is read from `position` on must not be returned.
    pub async fn is_purged(&self, session: &SessionId, uid: SessionUid, position: u64) -> Result<bool> {
        let records = self.read_purge_records(self.layout.get_purge_path_start(session)).await?;
        Ok(records.iter().any(|record| record.covers_events(session, uid, position)))
    }

    pub(crate) async fn read_all_purge_records(&self) -> Result<Vec<PurgeRecord>> {
        self.read_purge_records(self.layout.get_purge_prefix()).await
    }

    pub(crate) async fn write_purge_record(&self, record: &PurgeRecord) -> Result<()> {
        let path = self.layout.get_purge_path(&record.purge);
        self.bucket.put_object(&path, encode_checked(record, record.purge.position).into()).await.map(drop)
    }

    /// Returns the keys that start with `start`, each with the position of its purge.
    pub(crate) async fn list_purge_records(&self, start: Path) -> Result<Vec<(Path, u64)>> {
        let is_included = |path: &Path| path.as_ref().starts_with(start.as_ref());
        let objects = self.bucket.list_objects(&self.layout.get_purge_prefix(), start.clone(), is_included).await?;
        let paths = objects.into_iter().map(|object| object.location);
        Ok(paths.filter_map(|path| parse_last_number(&path).map(|position| (path, position))).collect())
    }

    async fn read_purge_records(&self, start: Path) -> Result<Vec<PurgeRecord>> {
        let read_record = |(path, position)| async move {
            match self.bucket.read_object(&path, None, 0, |bytes| decode_checked(&bytes, position)).await {
                // It has expired since the listing, after its segments.
                Err(Error::Missing(_)) => Ok(None),
                result => result.map(Some),
            }
        };
        let reads = stream::iter(self.list_purge_records(start).await?).map(read_record).buffered(READ_CONCURRENCY);
        Ok(reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }
}
