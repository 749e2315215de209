//! Checks that a copy of the cluster's objects has all that the shards name, before the cluster moves to it.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use object_store::path::Path;
use quirelog_backup::{ShardArchive, fetch_status};
use quirelog_format::{ObjectKey, ShardId};
use quirelog_protocol::control::RecordedLocation;
use quirelog_protocol::shard::{BulkObject, Query, Reply};

use super::History;
use super::identity::describe_store_failure;
use super::marker::BucketError;

const PAGE_OBJECT_COUNT: u32 = 65_536;

impl History {
    /// `recorded` is the location that the copy would replace.
    pub(super) async fn check_completeness(&self, recorded: &RecordedLocation) -> Result<(), BucketError> {
        let missing_objects =
            try_join_all(self.list_shards().map(|shard| self.list_missing_objects(shard))).await?.concat();
        let Some(example) = missing_objects.first() else { return Ok(()) };
        // The name differs for each move, so a later copy does not inherit the operator's decision.
        let path = self.bucket.get_metadata_path(&format!("accept-missing-objects-{}", recorded.move_count + 1));
        if self.bucket.has_object(&path).await? {
            tracing::warn!(count = missing_objects.len(), example, "moving to a copy that lacks objects");
            return Ok(());
        }
        Err(self.refuse_bucket(format!(
            "this copy of {} lacks at least {} objects, such as {example}; stop all serving processes and copy them \
             again, or, if they are lost for good, create the empty object {path}",
            recorded.path,
            missing_objects.len()
        )))
    }

    async fn list_missing_objects(&self, shard: ShardId) -> Result<Vec<String>, BucketError> {
        // Unlike `self.bucket`, it repeats a request that fails.
        let (cluster, bucket) = (self.bucket.cluster, quirelog_backup::Bucket::new(self.bucket.store.clone()));
        let prefix = Path::from(ObjectKey::format_shard_prefix(cluster, shard));
        let listing = bucket.list_objects(&prefix, prefix.clone(), |_| true).await;
        let listing = listing.map_err(|error| BucketError::Unavailable(error.to_string()))?;
        let sizes: BTreeMap<_, _> = listing.into_iter().map(|object| (object.location, object.size)).collect();
        let (mut missing_objects, mut after) = (Vec::new(), None);
        loop {
            let objects =
                match self.store.query(shard, Query::ListBulkObjects { after, limit: PAGE_OBJECT_COUNT }).await {
                    Ok(Reply::BulkObjects(objects)) => objects,
                    other => return Err(describe_store_failure("ListBulkObjects", other)),
                };
            let Some(last) = objects.last() else { break };
            after = Some(last.pack);
            for BulkObject { uid, pack, size_bytes } in objects {
                let key = ObjectKey { cluster, uid, pack }.to_string();
                missing_objects.extend((sizes.get(&Path::from(&*key)) != Some(&size_bytes)).then_some(key));
            }
        }
        let archive = ShardArchive::new(bucket, cluster, shard);
        let check_archive = async { archive.find_missing_segment_end(&fetch_status(&*self.store, shard).await?).await };
        let position = check_archive.await.map_err(|error| BucketError::Unavailable(error.to_string()))?;
        missing_objects
            .extend(position.map(|end| format!("the backup segment of shard {shard} that ends at {end:016x}")));
        Ok(missing_objects)
    }
}
