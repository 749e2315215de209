//! Deletes bulk objects of earlier generations that their shard does not know: those of a history that a forced recovery
//! lost, and the copies of an interrupted restore. Neither the garbage collector nor the sweeper deletes them.

use object_store::path::Path;
use quirelog_format::{ClusterId, ObjectKey, SessionUid, ShardId, get_generation};
use quirelog_protocol::Store;
use quirelog_protocol::shard::{PackStatus, Query, Reply};

use crate::{Bucket, Error, Result, fetch_status};

const MAX_PACK_COUNT_PER_QUERY: usize = 1000;

/// Deletes those of the sessions for which `is_purged` returns true.
pub(crate) async fn delete_orphan_packs(
    store: &dyn Store,
    bucket: &Bucket,
    cluster: ClusterId,
    shard: ShardId,
    is_purged: impl Fn(SessionUid) -> bool,
) -> Result<()> {
    let generation = fetch_status(store, shard).await?.generation;
    let is_included = |key: &ObjectKey| get_generation(key.pack.sequence()) < generation && is_purged(key.uid);
    delete_unknown_packs(store, bucket, cluster, shard, generation, is_included).await
}

/// `is_included` must reject the packs of `generation`. It stops if the shard has left that generation.
pub(crate) async fn delete_unknown_packs(
    store: &dyn Store,
    bucket: &Bucket,
    cluster: ClusterId,
    shard: ShardId,
    generation: u64,
    is_included: impl Fn(&ObjectKey) -> bool,
) -> Result<()> {
    let prefix = Path::from(ObjectKey::format_shard_prefix(cluster, shard));
    let objects = bucket.list_objects(&prefix, prefix.clone(), |_| true).await?;
    let keys: Vec<_> = (objects.iter().filter_map(|object| object.location.as_ref().parse::<ObjectKey>().ok()))
        .filter(is_included)
        .collect();
    for keys in keys.chunks(MAX_PACK_COUNT_PER_QUERY) {
        let query = Query::GetPackStatuses(keys.iter().map(|key| key.pack).collect());
        let Reply::PackStatuses(statuses) = store.query(shard, query).await? else {
            return Err(Error::from_unexpected_reply("GetPackStatuses"));
        };
        // A shard that replaces a lost one knows no pack until its restore.
        if fetch_status(store, shard).await?.generation != generation {
            return Err(Error::Refused(format!("shard {shard} has left generation {generation}")));
        }
        for (key, status) in keys.iter().zip(statuses) {
            if status == PackStatus::Unallocated {
                bucket.delete_object(&Path::from(key.to_string())).await?;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use quirelog_format::PackId;
    use quirelog_state::MemoryStore;

    use super::*;

    #[tokio::test]
    async fn sweep_deletes_no_pack_after_the_shard_has_left_its_generation() {
        let (store, bucket) = (MemoryStore::new(MemoryStore::DEFAULT_SETTINGS), Bucket::new(Arc::new(InMemory::new())));
        let (cluster, shard) = (store.get_settings().cluster_id, ShardId(0));
        let key = ObjectKey { cluster, uid: SessionUid::new(shard, 100), pack: PackId::new(shard, 101) };
        let path = Path::from(key.to_string());
        bucket.put_object(&path, vec![0].into()).await.unwrap();
        for _ in 0..2 {
            store.recover_shard(shard, store.copy_shard(shard));
        }

        let result = delete_unknown_packs(&store, &bucket, cluster, shard, 1, |_| true).await;
        assert!(matches!(result, Err(Error::Refused(_))), "{result:?}");
        assert_eq!(bucket.get_object_size(&path).await, Ok(1));
        delete_unknown_packs(&store, &bucket, cluster, shard, 2, |_| true).await.unwrap();
        assert!(matches!(bucket.get_object_size(&path).await, Err(Error::Missing(_))));
    }
}
