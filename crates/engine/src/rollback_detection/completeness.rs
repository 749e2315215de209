//! Checks that a copy of the cluster's objects has all that the shards name, before the cluster uses it.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use object_store::path::Path;
use quirelog_backup::{MAX_LISTING_LAG, ShardArchive, fetch_status};
use quirelog_format::{ObjectKey, PackId, ShardId, Tier, get_generation};
use quirelog_protocol::control::RecordedLocation;
use quirelog_protocol::shard::{
    ArchiveStatus, BulkObject, Command, LocationVersion, PackStatus, Query, Reply, SessionFilter,
};
use tokio::time::sleep;

use super::identity::describe_store_failure;
use super::marker::{BucketError, Marker};
use super::{MIN_CHECK_VERSION, RollbackDetector};

const PAGE_OBJECT_COUNT: u32 = 65_536;
const PAGE_SESSION_COUNT: u32 = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ComparisonScope {
    /// Before `MIN_CHECK_VERSION` it compares total sizes, so no other process may add objects.
    All,
    /// Before `MIN_CHECK_VERSION` it omits the packs that no current manifest names.
    Named,
    /// The last backup segment, and the named packs of the shard's generation that are newer than every listed one. After
    /// a use of the bucket before its check, the packs and segments that are newer than every one from before that use.
    Newest,
}

fn describe_error(error: quirelog_backup::Error) -> BucketError {
    BucketError::Unavailable(error.to_string())
}

fn describe_last_segment(shard: ShardId) -> String {
    format!("the last backup segment of shard {shard}")
}

impl RollbackDetector {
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
            if is_exempt { Ok(Vec::new()) } else { self.list_missing_objects(shard, ComparisonScope::All).await }
        };
        Ok(try_join_all(self.list_shards().map(check_shard)).await?.concat())
    }

    /// Whether `marker` names batches that a forced recovery of `shard` has lost. Those may have deleted objects that the
    /// recovered state names, as in a rehearsal on an older backup of the disks.
    pub(super) async fn is_copy_of_lost_history(&self, shard: ShardId, marker: &Marker) -> Result<bool, BucketError> {
        let copied = marker.shards[usize::from(shard.0)].receipt;
        match self.store.query(shard, Query::CheckHistory(Default::default())).await {
            Ok(Reply::Receipt(last)) => Ok(copied.sequence > last.sequence),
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
        if self.status.borrow().has_read_marker || list_stale_shards(marker).is_empty() {
            return Ok(());
        }
        // `marker` may have been read before `recorded`.
        let shards = list_stale_shards(&self.load_marker().await?);
        let missing_objects =
            try_join_all(shards.into_iter().map(|shard| self.list_missing_objects(shard, ComparisonScope::All)))
                .await?;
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
        let path = self.bucket.get_metadata_path(&format!("accept-missing-objects-{decision_id}"));
        if self.bucket.has_object(&path).await? {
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
    pub(super) async fn list_missing_objects(
        &self,
        shard: ShardId,
        scope: ComparisonScope,
    ) -> Result<Vec<String>, BucketError> {
        let mut missing_objects = self.compare_listing(shard, scope).await?;
        if !missing_objects.is_empty() {
            // A listing that lags can have holes among the segments that other processes are uploading.
            if scope == ComparisonScope::Named
                || (scope == ComparisonScope::Newest && self.read_unchecked_since_seconds().await?.is_some())
            {
                sleep(MAX_LISTING_LAG).await;
            }
            let confirmed_objects: BTreeSet<_> = self.compare_listing(shard, scope).await?.into_iter().collect();
            missing_objects.retain(|object| confirmed_objects.contains(object));
        }
        // The shard does not know the segment's key, so no HEAD can tell its absence from a listing that lags.
        if missing_objects == [describe_last_segment(shard)] {
            let status = fetch_status(&*self.store, shard).await.map_err(describe_error)?;
            let bucket = quirelog_backup::Bucket::new(self.bucket.store.clone());
            let archive = ShardArchive::new(bucket, self.bucket.cluster, shard);
            if archive.wait_for_segment(status.start_position).await.map_err(describe_error)? {
                missing_objects.clear();
            }
        }
        Ok(missing_objects)
    }

    /// Describes each object that `shard` needs and a listing lacks.
    async fn compare_listing(&self, shard: ShardId, scope: ComparisonScope) -> Result<Vec<String>, BucketError> {
        // Unlike `self.bucket`, it repeats a request that fails.
        let (cluster, bucket) = (self.bucket.cluster, quirelog_backup::Bucket::new(self.bucket.store.clone()));
        let prefix = Path::from(ObjectKey::format_shard_prefix(cluster, shard));
        let listing = bucket.list_objects(&prefix, prefix.clone(), |_| true).await.map_err(describe_error)?;
        let sizes: BTreeMap<_, _> = listing.iter().map(|object| (object.location.clone(), object.size)).collect();
        let status = fetch_status(&*self.store, shard).await.map_err(describe_error)?;
        let mut missing_objects =
            if self.fetch_map().await?.cluster_version >= MIN_CHECK_VERSION && scope != ComparisonScope::Newest {
                self.list_missing_packs(shard, &sizes).await?
            } else if self.has_all_pack_bytes(shard, &sizes, &status).await? {
                Vec::new()
            } else if scope == ComparisonScope::All {
                vec![format!("a pack of shard {shard}")]
            } else {
                let end_seconds = self.read_unchecked_since_seconds().await?.unwrap_or(i64::MAX);
                let earlier_objects = listing.iter().filter(|object| object.last_modified.timestamp() < end_seconds);
                let last_pack = earlier_objects
                    .filter_map(|object| Some(object.location.as_ref().parse::<ObjectKey>().ok()?.pack))
                    .max();
                let is_included = |pack: PackId| {
                    scope == ComparisonScope::Named
                        || (Some(pack) > last_pack && get_generation(pack.sequence()) == status.generation)
                };
                self.list_missing_manifest_packs(shard, &sizes, is_included).await?
            };
        let archive = ShardArchive::new(bucket, cluster, shard);
        let mut positions = archive.list_missing_segment_ends(&*self.store, &status).await.map_err(describe_error)?;
        if scope == ComparisonScope::Newest {
            // Its position changes between two comparisons if the original is in use.
            let is_missing = positions.contains(&status.start_position);
            missing_objects.extend(is_missing.then(|| describe_last_segment(shard)));
            if positions.is_empty() {
                return Ok(missing_objects);
            }
            let Some(end_seconds) = self.read_unchecked_since_seconds().await? else { return Ok(missing_objects) };
            let checked_position = archive.find_end_position_before(end_seconds).await.map_err(describe_error)?;
            positions.retain(|position| *position > checked_position);
        }
        missing_objects
            .extend(positions.iter().map(|end| format!("the backup segment of shard {shard} that ends at {end:016x}")));
        Ok(missing_objects)
    }

    async fn list_missing_manifest_packs(
        &self,
        shard: ShardId,
        sizes: &BTreeMap<Path, u64>,
        is_included: impl Fn(PackId) -> bool,
    ) -> Result<Vec<String>, BucketError> {
        let (mut missing_keys, mut after) = (Vec::new(), None);
        loop {
            let query = Query::ListSessions {
                prefix: String::new(),
                after,
                filter: SessionFilter::All,
                limit: PAGE_SESSION_COUNT,
            };
            let sessions = match self.store.query(shard, query).await {
                Ok(Reply::Sessions(sessions)) => sessions,
                other => return Err(describe_store_failure("ListSessions", other)),
            };
            let Some(last) = sessions.last() else { return Ok(missing_keys) };
            after = Some(last.session.clone());
            for session in &sessions {
                for info in session.manifest.packs.iter().filter(|info| info.tier == Tier::Bulk && is_included(info.id))
                {
                    let key = ObjectKey { cluster: self.bucket.cluster, uid: session.uid, pack: info.id }.to_string();
                    let path = Path::from(&*key);
                    let is_missing = match sizes.get(&path) {
                        Some(size_bytes) => *size_bytes != info.size_bytes,
                        // The listing may lag. One absent pack refuses the copy, so the others need no HEAD.
                        None => !missing_keys.is_empty() || !self.bucket.has_object(&path).await?,
                    };
                    missing_keys.extend(is_missing.then_some(key));
                }
            }
        }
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
                let key = ObjectKey { cluster: self.bucket.cluster, uid, pack }.to_string();
                missing_keys.extend((sizes.get(&Path::from(&*key)) != Some(&size_bytes)).then_some(key));
            }
        }
    }

    /// Before `MIN_CHECK_VERSION` a shard cannot list its packs, but it reports their total size.
    async fn has_all_pack_bytes(
        &self,
        shard: ShardId,
        sizes: &BTreeMap<Path, u64>,
        status: &ArchiveStatus,
    ) -> Result<bool, BucketError> {
        let parse_entry = |(path, size): (&Path, &u64)| Some((path.as_ref().parse::<ObjectKey>().ok()?.pack, *size));
        let packs: Vec<_> = sizes.iter().filter_map(parse_entry).collect();
        let mut listed_bytes = 0;
        for page in packs.chunks(PAGE_OBJECT_COUNT as usize) {
            let query = Query::GetPackStatuses(page.iter().map(|(pack, _)| *pack).collect());
            let statuses = match self.store.query(shard, query).await {
                Ok(Reply::PackStatuses(statuses)) => statuses,
                other => return Err(describe_store_failure("GetPackStatuses", other)),
            };
            let needed_packs = page
                .iter()
                .zip(statuses)
                .filter(|(_, status)| matches!(status, PackStatus::Live | PackStatus::Retained));
            listed_bytes += needed_packs.map(|((_, size), _)| size).sum::<u64>();
        }
        match self.store.query(shard, Query::GetUsage).await {
            Ok(Reply::Usage(usage)) => Ok(listed_bytes >= usage.bulk_bytes + status.retained_bytes),
            other => Err(describe_store_failure("GetUsage", other)),
        }
    }
}
