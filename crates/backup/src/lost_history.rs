//! Deletes the bulk objects of the histories that forced recoveries have lost, once the operator has discarded them.
//!
//! Until then a disk of such a history may still be recovered, and nothing in the shard or the bucket shows whether one exists.
//! The operator's decision is one empty object for each discarded generation, so no later write can undo it.

use object_store::path::Path;
use quirelog_format::{ObjectKey, get_generation};
use quirelog_protocol::StoreError;
use quirelog_protocol::shard::{ArchiveQuery, ArchiveStatus, Query, Rejection, Reply, get_first_position};

use crate::orphans::delete_unknown_packs;
use crate::{Archiver, Error, Result, ShardArchive};

impl ShardArchive {
    pub(crate) fn get_record_path(&self, kind: &str, generation: u64) -> Path {
        let cluster_prefix = ObjectKey::format_cluster_prefix(self.layout.cluster);
        Path::from(format!("{cluster_prefix}/meta/{kind}-{:04x}-{generation:02x}", self.layout.shard.0))
    }

    fn get_discard_path(&self, generation: u64) -> Path {
        self.get_record_path("discarded", generation)
    }

    fn get_reservation_path(&self, current_generation: u64) -> Path {
        self.get_record_path("reserved", current_generation)
    }

    /// Records that a forced recovery from a generation before `current_generation` is requested. That recovery raises the
    /// current generation, which ends the reservation.
    pub async fn reserve_earlier_generations(&self, current_generation: u64) -> Result<()> {
        self.bucket.put_object(&self.get_reservation_path(current_generation), "".into()).await.map(drop)
    }

    /// Returns the object that `reserve_earlier_generations` has written, if it exists.
    pub async fn find_reservation(&self, current_generation: u64) -> Result<Option<Path>> {
        let path = self.get_reservation_path(current_generation);
        Ok(self.has_record(&path).await?.then_some(path))
    }

    /// Discards the generations before `current_generation`. The last record permits the sweep, so it follows the others.
    pub async fn discard_earlier_generations(&self, current_generation: u64) -> Result<()> {
        for generation in 0..current_generation {
            self.bucket.put_object(&self.get_discard_path(generation), "".into()).await?;
        }
        Ok(())
    }

    pub async fn is_generation_discarded(&self, generation: u64) -> Result<bool> {
        self.has_record(&self.get_discard_path(generation)).await
    }

    async fn has_record(&self, path: &Path) -> Result<bool> {
        match self.bucket.get_object_size(path).await {
            Err(Error::Missing(_)) => Ok(false),
            result => result.map(|_| true),
        }
    }
}

impl Archiver {
    /// A lost history can name the packs of any generation before its own, so this waits until all of them have expired from the
    /// backup, and have no snapshot. Until they are discarded, it deletes only the objects of `read_deleted_uids`. For a purge
    /// it deletes no others.
    pub(crate) async fn sweep_discarded_history(&self, status: &ArchiveStatus, is_for_purge: bool) -> Result<()> {
        let Some(previous_generation) = status.generation.checked_sub(1) else { return Ok(()) };
        let lost_end_position = get_first_position(status.generation) - 1;
        // A restore copies a session's packs before the shard knows them.
        if status.restore_stage.is_incomplete() || status.expired_position < lost_end_position {
            return Ok(());
        }
        // `recover-store` reserves and then looks for the discard. This reads them in the opposite order, so one sees the other.
        let is_discarded = !is_for_purge
            && self.archive.is_generation_discarded(previous_generation).await?
            && self.archive.find_reservation(status.generation).await?.is_none();
        let deleted_uids = self.archive.read_deleted_uids(status.generation).await?;
        if !is_discarded && deleted_uids.is_empty() {
            return Ok(());
        }
        for pin in self.fetch_retention().await?.detached_pins {
            match self.store.query(self.shard, Query::Archive(ArchiveQuery::GetHold(pin))).await {
                Ok(Reply::RetentionLease(lease)) if lease.base_position < lost_end_position => return Ok(()),
                Ok(Reply::RetentionLease(_)) | Err(StoreError::Rejected(Rejection::PinExpired)) => {}
                Ok(_) => return Err(Error::from_unexpected_reply("GetHold")),
                Err(error) => return Err(error.into()),
            }
        }
        let is_included = |key: &ObjectKey| {
            get_generation(key.pack.sequence()) < status.generation && (is_discarded || deleted_uids.contains(&key.uid))
        };
        let ShardArchive { bucket, layout, .. } = &self.archive;
        delete_unknown_packs(&*self.store, bucket, layout.cluster, self.shard, status.generation, is_included).await
    }
}
