//! Checks that a copy of the cluster's objects has all that the shards name, before the cluster uses it.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use object_store::path::Path;
use quirelog_backup::{MAX_LISTING_LAG, ShardArchive, fetch_status};
use quirelog_format::{ObjectKey, ShardId};
use quirelog_protocol::StoreError;
use quirelog_protocol::control::RecordedLocation;
use quirelog_protocol::shard::{BulkObject, Command, LocationVersion, Query, Rejection, Reply};
use tokio::time::sleep;

use super::BucketVerifier;
use super::identity::describe_store_failure;
use crate::cluster_metadata::{BucketError, Marker};

const PAGE_OBJECT_COUNT: u32 = 65_536;

fn describe_error(error: quirelog_backup::Error) -> BucketError {
    BucketError::Unavailable(error.to_string())
}

impl BucketVerifier {
    /// Returns what the copy with `marker` lacks to replace `recorded`. `generation` is that of the map. Each shard
    /// first gets `fence`, so that it names no further object of `recorded` after the comparison.
    pub(super) async fn list_objects_missing_for_move(
        &self,
        recorded: &RecordedLocation,
        marker: &Marker,
        generation: u64,
        fence: Option<LocationVersion>,
    ) -> Result<Vec<String>, BucketError> {
        let check_shard = async |shard: ShardId| {
            let is_exempt = recorded.generation < generation && self.is_copy_of_lost_history(shard, marker).await?;
            if let Some(fence) = fence {
                let reply = self.store.submit(shard, Command::FenceLocation(fence)).await;
                if reply.is_err() {
                    return Err(describe_store_failure("FenceLocation", reply));
                }
            }
            if is_exempt { Ok(Vec::new()) } else { self.list_missing_objects(shard).await }
        };
        Ok(try_join_all(self.list_shards().map(check_shard)).await?.concat())
    }

    /// Whether `marker` names batches that `shard` has lost in a rollback or a forced recovery. Those may have deleted objects that the
    /// recovered state names, as in a rehearsal on an older backup of the disks.
    pub(super) async fn is_copy_of_lost_history(&self, shard: ShardId, marker: &Marker) -> Result<bool, BucketError> {
        let copied = marker.shards[usize::from(shard.0)].receipt;
        match self.store.query(shard, Query::CheckHistory(Default::default())).await {
            Ok(Reply::Receipt(last)) => Ok(copied.sequence > last.sequence),
            Err(StoreError::Rejected(Rejection::RolledBack)) => Ok(true),
            other => Err(describe_store_failure("CheckHistory", other)),
        }
    }

    /// Refuses an earlier copy that has taken the names of `recorded`. A marker that is behind is no proof of one, because
    /// it may have been deleted or overwritten by a late request. Nor is a missing object, which concerns only its session.
    pub(super) async fn check_marker_progress(
        &self,
        recorded: &RecordedLocation,
        marker: &Marker,
    ) -> Result<(), BucketError> {
        let list_stale_shards = |marker: &Marker| -> Vec<ShardId> {
            let pairs = self.list_shards().zip(marker.shards.iter().zip(&recorded.marker_receipts));
            pairs.filter(|(_, (record, receipt))| record.receipt < **receipt).map(|(shard, _)| shard).collect()
        };
        if self.has_verified_marker() || list_stale_shards(marker).is_empty() {
            return Ok(());
        }
        // `marker` may have been read before `recorded`.
        let shards = list_stale_shards(&self.load_marker().await?);
        let missing_objects = try_join_all(shards.into_iter().map(|shard| self.list_missing_objects(shard))).await?;
        let batch_count: u64 = recorded.marker_receipts.iter().map(|receipt| receipt.sequence).sum();
        let decision_id = format!("{}-{batch_count}", recorded.move_count);
        self.check_missing_objects(recorded, &missing_objects.concat(), &decision_id).await
    }

    /// Refuses the bucket unless the operator has accepted `missing_objects`. `decision_id` differs for each occasion, so a
    /// later copy does not inherit that decision.
    pub(super) async fn check_missing_objects(
        &self,
        recorded: &RecordedLocation,
        missing_objects: &[String],
        decision_id: &str,
    ) -> Result<(), BucketError> {
        let Some(example) = missing_objects.first() else { return Ok(()) };
        let path = self.metadata.get_metadata_path(&format!("accept-missing-objects-{decision_id}"));
        if self.metadata.has_object(&path).await? {
            tracing::warn!(count = missing_objects.len(), example, "using a copy that lacks objects");
            return Ok(());
        }
        Err(self.refuse_bucket(format!(
            "this copy of {} lacks at least {} objects, such as {example}; stop all serving processes and copy them \
             again, or, if they are lost for good, create the empty object {path}",
            recorded.path,
            missing_objects.len()
        )))
    }

    /// Another process may add and delete objects during a comparison, so an object must be missing in two.
    pub(super) async fn list_missing_objects(&self, shard: ShardId) -> Result<Vec<String>, BucketError> {
        let mut missing_objects = self.compare_listing(shard).await?;
        if !missing_objects.is_empty() {
            // A listing that lags can have holes among the segments that other processes are uploading.
            sleep(MAX_LISTING_LAG).await;
            let confirmed_objects: BTreeSet<_> = self.compare_listing(shard).await?.into_iter().collect();
            missing_objects.retain(|object| confirmed_objects.contains(object));
        }
        Ok(missing_objects)
    }

    /// Describes each object that `shard` needs and a listing lacks.
    async fn compare_listing(&self, shard: ShardId) -> Result<Vec<String>, BucketError> {
        // Unlike `self.metadata`, it repeats a request that fails.
        let (cluster, bucket) = (self.metadata.cluster, quirelog_backup::Bucket::new(self.metadata.store.clone()));
        let prefix = Path::from(ObjectKey::format_shard_prefix(cluster, shard));
        let listing = bucket.list_objects(&prefix, prefix.clone(), |_| true).await.map_err(describe_error)?;
        let sizes: BTreeMap<_, _> = listing.iter().map(|object| (object.location.clone(), object.size)).collect();
        let status = fetch_status(&*self.store, shard).await.map_err(describe_error)?;
        let mut missing_objects = self.list_missing_packs(shard, &sizes).await?;
        let archive = ShardArchive::new(bucket, cluster, shard);
        let positions = archive.list_missing_segment_ends(&*self.store, &status).await.map_err(describe_error)?;
        missing_objects
            .extend(positions.iter().map(|end| format!("the backup segment of shard {shard} that ends at {end:016x}")));
        Ok(missing_objects)
    }

    async fn list_missing_packs(
        &self,
        shard: ShardId,
        sizes: &BTreeMap<Path, u64>,
    ) -> Result<Vec<String>, BucketError> {
        let (mut missing_keys, mut after) = (Vec::new(), None);
        loop {
            let objects =
                match self.store.query(shard, Query::ListBulkObjects { after, limit: PAGE_OBJECT_COUNT }).await {
                    Ok(Reply::BulkObjects(objects)) => objects,
                    other => return Err(describe_store_failure("ListBulkObjects", other)),
                };
            let Some(last) = objects.last() else { return Ok(missing_keys) };
            after = Some(last.pack);
            for BulkObject { uid, pack, size_bytes } in objects {
                let key = ObjectKey { cluster: self.metadata.cluster, uid, pack }.to_string();
                missing_keys.extend((sizes.get(&Path::from(&*key)) != Some(&size_bytes)).then_some(key));
            }
        }
    }
}
