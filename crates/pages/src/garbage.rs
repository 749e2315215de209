//! Deletes the objects of dead packs.
//!
//! Only the shard declares a pack dead, once all of its replicas agree. That is final and no key is used twice, so any
//! process may delete such an object, at any later time and any number of times. Nothing here depends on a clock or on a
//! complete listing.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use quirelog_format::{ObjectKey, ShardId};
use quirelog_protocol::StoreError;
use quirelog_protocol::shard::{Command, GarbageObject, PackStatus, Query, Rejection, Reply};

use crate::read::{PackError, PackStore};

const GARBAGE_BATCH_SIZE: u32 = 256;
/// Bounds one call while other processes keep producing garbage.
const MAX_GARBAGE_BATCHES: u32 = 4096;
const MAX_CONCURRENT_DELETES: usize = 16;
const LAG_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_LAG_RETRY_COUNT: u32 = 100;

impl PackStore {
    /// Empties the garbage list of `shard`, and returns the number of objects deleted.
    pub async fn collect_garbage(&self, shard: ShardId) -> Result<u64, PackError> {
        let mut deleted_count = 0;
        for _ in 0..MAX_GARBAGE_BATCHES {
            let objects = self.list_garbage(shard).await?;
            if objects.is_empty() {
                break;
            }
            quirelog_faults::reach("cleanup.listed");
            let keys = objects.iter().map(|object| self.get_object_key(object.uid, object.pack)).collect();
            deleted_count += self.delete_objects(keys, "garbage").await?;
            quirelog_faults::reach("cleanup.deleted");
            let packs = objects.iter().map(|object| object.pack).collect();
            match self.0.store.submit(shard, Command::ForgetGarbage(packs)).await {
                Ok(Reply::Done) => {}
                other => return Err(describe_store_failure("ForgetGarbage", other)),
            }
        }
        Ok(deleted_count)
    }

    /// Waits briefly for a replica that has yet to sync the latest releases. A later call gets what it still lacks.
    async fn list_garbage(&self, shard: ShardId) -> Result<Vec<GarbageObject>, PackError> {
        for _ in 0..MAX_LAG_RETRY_COUNT {
            match self.0.store.query(shard, Query::ListGarbage { limit: GARBAGE_BATCH_SIZE }).await {
                Ok(Reply::Garbage(objects)) => return Ok(objects),
                Err(StoreError::Rejected(Rejection::ReplicaLagging)) => tokio::time::sleep(LAG_RETRY_DELAY).await,
                other => return Err(describe_store_failure("ListGarbage", other)),
            }
        }
        Ok(Vec::new())
    }

    /// Lists the objects of `shard` and deletes those of dead packs, which a PUT that arrived after the garbage
    /// collector's DELETE leaves behind. Returns the number deleted. Keys that this cluster did not write stay.
    pub async fn sweep_objects(&self, shard: ShardId) -> Result<u64, PackError> {
        let prefix = Path::from(ObjectKey::format_shard_prefix(self.0.cluster, shard));
        let mut after = prefix.clone();
        let mut deleted_count = 0;
        loop {
            let paths = self.0.bulk.list_objects(&prefix, &after).await?;
            let Some(last) = paths.iter().max().filter(|last| **last > after) else { return Ok(deleted_count) };
            after = last.clone();
            let keys: Vec<ObjectKey> = (paths.iter().filter_map(|path| path.as_ref().parse().ok()))
                .filter(|key: &ObjectKey| key.cluster == self.0.cluster && key.pack.shard() == shard)
                .collect();
            let query = Query::GetPackStatuses(keys.iter().map(|key| key.pack).collect());
            let statuses = match self.0.store.query(shard, query).await {
                Ok(Reply::PackStatuses(statuses)) if statuses.len() == keys.len() => statuses,
                other => return Err(describe_store_failure("GetPackStatuses", other)),
            };
            quirelog_faults::reach("sweep.checked");
            let dead = keys.into_iter().zip(statuses).filter(|(_, status)| *status == PackStatus::Dead);
            deleted_count += self.delete_objects(dead.map(|(key, _)| key).collect(), "sweep").await?;
        }
    }

    async fn delete_objects(&self, keys: Vec<ObjectKey>, source: &'static str) -> Result<u64, PackError> {
        let count = keys.len() as u64;
        let deletions = stream::iter(keys).map(|key| self.0.bulk.delete_object(key));
        deletions.buffer_unordered(MAX_CONCURRENT_DELETES).try_collect::<()>().await?;
        metrics::counter!("quirelog_deleted_objects_total", "source" => source).increment(count);
        Ok(count)
    }
}

fn describe_store_failure(request: &str, result: Result<Reply, StoreError>) -> PackError {
    PackError::StoreUnavailable(match result {
        Ok(_) => format!("{request} got a reply of another kind"),
        Err(error) => format!("{request} failed: {error}"),
    })
}
