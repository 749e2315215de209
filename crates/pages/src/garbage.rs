//! Deletes the objects of dead packs.
//!
//! Only the shard declares a pack dead, once all of its replicas agree. That is final and no key is used twice, so any
//! process may delete such an object, at any later time and any number of times. Nothing here depends on a clock or on a
//! complete listing.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use object_store::path::Path;
use quirelog_format::{ObjectKey, PackId, ShardId};
use quirelog_protocol::StoreError;
use quirelog_protocol::shard::{Command, GarbageObject, PackStatus, Query, Rejection, Reply};

use crate::bulk::DeleteError;
use crate::read::{PackError, PackStore};

const GARBAGE_BATCH_SIZE: u32 = 256;
/// Bounds one call while other processes keep producing garbage.
const MAX_GARBAGE_BATCHES: u32 = 4096;
const MAX_CONCURRENT_DELETES: usize = 16;
/// After this many failures in a row, none of them a denial, bulk storage counts as down and the call ends.
const MAX_CONSECUTIVE_FAILURE_COUNT: usize = MAX_CONCURRENT_DELETES;
/// Bounds the reply to `ListGarbage`, which repeats the objects that could not be deleted.
const MAX_FAILED_PACK_COUNT: usize = 65_536;
const LAG_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_LAG_RETRY_COUNT: u32 = 100;

/// The results of the deletions of one call. An object that cannot be deleted does not keep the others.
#[derive(Default)]
struct Deletions {
    deleted_count: u64,
    failed_packs: BTreeSet<PackId>,
    consecutive_failure_count: usize,
    first_error: Option<PackError>,
}

impl Deletions {
    fn is_bulk_storage_down(&self) -> bool {
        self.consecutive_failure_count >= MAX_CONSECUTIVE_FAILURE_COUNT
    }

    fn into_result(self) -> Result<u64, PackError> {
        self.first_error.map_or(Ok(self.deleted_count), Err)
    }
}

impl PackStore {
    /// Empties the garbage list of `shard`, and returns the number of objects deleted.
    pub async fn collect_garbage(&self, shard: ShardId) -> Result<u64, PackError> {
        let mut deletions = Deletions::default();
        for _ in 0..MAX_GARBAGE_BATCHES {
            let limit = GARBAGE_BATCH_SIZE + deletions.failed_packs.len() as u32;
            let mut objects = self.list_garbage(shard, limit).await?;
            objects.retain(|object| !deletions.failed_packs.contains(&object.pack));
            if objects.is_empty() {
                break;
            }
            quirelog_faults::reach("cleanup.listed");
            let keys = objects.iter().map(|object| self.get_object_key(object.uid, object.pack)).collect();
            let packs = self.delete_objects(keys, "garbage", &mut deletions).await;
            if !packs.is_empty() {
                quirelog_faults::reach("cleanup.deleted");
                match self.0.store.submit(shard, Command::ForgetGarbage(packs)).await {
                    Ok(Reply::Done) => {}
                    other => return Err(describe_store_failure("ForgetGarbage", other)),
                }
            }
            if deletions.is_bulk_storage_down() || deletions.failed_packs.len() >= MAX_FAILED_PACK_COUNT {
                break;
            }
        }
        deletions.into_result()
    }

    /// Waits briefly for a replica that has yet to sync the latest releases. A later call gets what it still lacks.
    async fn list_garbage(&self, shard: ShardId, limit: u32) -> Result<Vec<GarbageObject>, PackError> {
        for _ in 0..MAX_LAG_RETRY_COUNT {
            match self.0.store.query(shard, Query::ListGarbage { limit }).await {
                Ok(Reply::Garbage(objects)) => return Ok(objects),
                Err(StoreError::Rejected(Rejection::ReplicaLagging)) => tokio::time::sleep(LAG_RETRY_DELAY).await,
                other => return Err(describe_store_failure("ListGarbage", other)),
            }
        }
        Ok(Vec::new())
    }

    /// Lists the objects of `shard` and deletes those of dead packs, which a PUT that arrived after the garbage
    /// collector's DELETE leaves behind. Returns the number deleted. Keys that this cluster did not write stay.
    ///
    /// It also aborts the multipart uploads of dead packs, which a killed process leaves behind.
    pub async fn sweep_objects(&self, shard: ShardId) -> Result<u64, PackError> {
        let prefix = Path::from(ObjectKey::format_shard_prefix(self.0.cluster, shard));
        let (mut after, mut deletions) = (prefix.clone(), Deletions::default());
        while !deletions.is_bulk_storage_down() {
            let paths = self.0.bulk.list_objects(&prefix, &after).await?;
            let Some(last) = paths.iter().max().filter(|last| **last > after) else { break };
            after = last.clone();
            let dead = self.select_dead_packs(shard, paths.into_iter().map(|path| (path, ())).collect()).await?;
            quirelog_faults::reach("sweep.checked");
            self.delete_objects(dead.into_iter().map(|(key, ())| key).collect(), "sweep", &mut deletions).await;
        }
        for (key, id) in self.select_dead_packs(shard, self.0.bulk.list_uploads(&prefix).await?).await? {
            if let Err(error) = self.0.bulk.abort_upload(key, &id).await {
                deletions.first_error.get_or_insert(error);
            }
        }
        deletions.into_result()
    }

    /// Keeps the entries whose paths are the keys of dead packs of `shard`.
    async fn select_dead_packs<T>(
        &self,
        shard: ShardId,
        entries: Vec<(Path, T)>,
    ) -> Result<Vec<(ObjectKey, T)>, PackError> {
        let entries: Vec<(ObjectKey, T)> = (entries.into_iter())
            .filter_map(|(path, value)| Some((path.as_ref().parse::<ObjectKey>().ok()?, value)))
            .filter(|(key, _)| key.cluster == self.0.cluster && key.pack.shard() == shard)
            .collect();
        if entries.is_empty() {
            return Ok(entries);
        }
        let query = Query::GetPackStatuses(entries.iter().map(|(key, _)| key.pack).collect());
        let statuses = match self.0.store.query(shard, query).await {
            Ok(Reply::PackStatuses(statuses)) if statuses.len() == entries.len() => statuses,
            other => return Err(describe_store_failure("GetPackStatuses", other)),
        };
        let dead = entries.into_iter().zip(statuses).filter(|(_, status)| *status == PackStatus::Dead);
        Ok(dead.map(|(entry, _)| entry).collect())
    }

    /// Returns the packs whose objects were deleted.
    async fn delete_objects(
        &self,
        keys: Vec<ObjectKey>,
        source: &'static str,
        deletions: &mut Deletions,
    ) -> Vec<PackId> {
        let requests = stream::iter(keys).map(|key| async move { (key.pack, self.0.bulk.delete_object(key).await) });
        let (mut results, mut packs) = (requests.buffer_unordered(MAX_CONCURRENT_DELETES), Vec::new());
        while !deletions.is_bulk_storage_down()
            && let Some((pack, result)) = results.next().await
        {
            match result {
                Ok(()) => {
                    packs.push(pack);
                    deletions.consecutive_failure_count = 0;
                }
                Err(DeleteError { cause, is_denied }) => {
                    deletions.failed_packs.insert(pack);
                    deletions.consecutive_failure_count += usize::from(!is_denied);
                    deletions.first_error.get_or_insert(cause);
                }
            }
        }
        deletions.deleted_count += packs.len() as u64;
        metrics::counter!("quirelog_deleted_objects_total", "source" => source).increment(packs.len() as u64);
        packs
    }
}

fn describe_store_failure(request: &str, result: Result<Reply, StoreError>) -> PackError {
    PackError::StoreUnavailable(match result {
        Ok(_) => format!("{request} got a reply of another kind"),
        Err(error) => format!("{request} failed: {error}"),
    })
}
