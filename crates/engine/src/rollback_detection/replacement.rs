//! Looks for a copy that `check_location` cannot tell from the original by its names.
//!
//! The claim is written once, so another modification time means that the objects were copied. Before `MIN_CHECK_VERSION`
//! nothing records the endpoint or the end of a location's use, so a shard's newest objects must be present too. Any other
//! absent object concerns only its session. A process that uses the bucket before that check has ended first writes a
//! record, so that no check takes its uploads for those newest objects.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};
use quirelog_format::ShardId;
use quirelog_protocol::control::RecordedLocation;
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::completeness::ComparisonScope;
use super::marker::BucketError;
use super::{MIN_CHECK_VERSION, RollbackDetector, START_TIMEOUT};
use crate::engine::Membership;

/// After this time the process starts, and repeats the check in the background. `wait_for_segment` can take 5 s of it.
const START_CHECK_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_secs(2);
const CHECK_POLL_INTERVAL: Duration = Duration::from_millis(250);
const UNCHECKED_RECORD_NAME: &str = "unchecked-since";
/// A late PUT can advance the time of the record. Each object in this directory is written once, so its time cannot change.
const UNCHECKED_ATTEMPT_DIRECTORY: &str = "unchecked-since-attempts";

impl RollbackDetector {
    /// Fails only for an incomplete copy. A shard or a bucket that is down must not prevent the start.
    pub(super) async fn check_replacement_at_start(&self) -> Result<(), BucketError> {
        // A shard that holds its requests after a reboot needs the published receipts meanwhile.
        let watch_shards = join_all(self.list_shards().map(|shard| self.watch_shard(shard)));
        let result = tokio::select! {
            biased;
            result = timeout(START_CHECK_TIMEOUT, self.check_replacement()) => result,
            _ = async { futures::join!(watch_shards, self.exchange_evidence(), self.watch_startup_verifications()) } => Ok(Ok(())),
        };
        self.silent_shards.send_modify(|shards| shards.clear());
        if let Ok(Err(error @ BucketError::Mismatch(_))) = result {
            return Err(error);
        }
        if self.gate.check().is_ok() {
            self.record_unchecked_use().await;
        }
        Ok(())
    }

    /// Refuses the uploads of packs until the check has passed or `record_unchecked_use` has succeeded.
    pub(super) fn refuse_unrecorded_uploads(&self) {
        let reason =
            format!("the check for a stale copy is pending, and meta/{UNCHECKED_RECORD_NAME} is not written yet");
        self.gate.set_upload_refusal(self.location.is_some().then_some(reason));
    }

    /// Call it before this process can upload. A failure must not prevent reads, so the next read of the marker repeats it.
    pub(super) async fn record_unchecked_use(&self) {
        let is_pending = self.location.is_some() && self.unchecked_shards.lock().is_some();
        if !is_pending || self.has_recorded_unchecked_use.load(Ordering::Relaxed) {
            return;
        }
        let write_record = async {
            // An existing record keeps its time, which precedes the uploads of an earlier process.
            if self.fetch_map().await?.cluster_version < MIN_CHECK_VERSION
                && self.find_unchecked_record().await?.is_none()
            {
                let attempt_name =
                    format!("{UNCHECKED_ATTEMPT_DIRECTORY}/{:016x}", quirelog_random::draw_value::<u64>());
                for path in [&attempt_name, UNCHECKED_RECORD_NAME].map(|name| self.bucket.get_metadata_path(name)) {
                    let reply = send_request(&path, self.bucket.store.put(&path, "\n".into())).await?;
                    reply.ok_or_else(|| BucketError::Unavailable(format!("the upload of {path} returned NotFound")))?;
                }
            }
            Ok::<_, BucketError>(())
        };
        match write_record.await {
            Ok(()) => {
                self.has_recorded_unchecked_use.store(true, Ordering::Relaxed);
                self.gate.set_upload_refusal(None);
            }
            Err(error) => tracing::warn!(%error, "cannot record that the bucket is used before its check"),
        }
    }

    /// Returns the time, by the bucket's clock, from which objects may have been uploaded to a stale copy. Call it after
    /// the listing to which it applies.
    pub(super) async fn read_unchecked_since_seconds(&self) -> Result<Option<i64>, BucketError> {
        let Some(record) = self.find_unchecked_record().await? else { return Ok(None) };
        let attempts = self.list_unchecked_attempts().await?;
        Ok(attempts.iter().chain([&record]).map(|object| object.last_modified.timestamp()).min())
    }

    async fn find_unchecked_record(&self) -> Result<Option<ObjectMeta>, BucketError> {
        let path = self.bucket.get_metadata_path(UNCHECKED_RECORD_NAME);
        send_request(&path, self.bucket.store.head(&path)).await
    }

    async fn list_unchecked_attempts(&self) -> Result<Vec<ObjectMeta>, BucketError> {
        let prefix = self.bucket.get_metadata_path(UNCHECKED_ATTEMPT_DIRECTORY);
        Ok(send_request(&prefix, self.bucket.store.list(Some(&prefix)).try_collect()).await?.unwrap_or_default())
    }

    async fn delete_unchecked_record(&self) -> Result<(), BucketError> {
        if let Some(record) = self.find_unchecked_record().await? {
            for object in self.list_unchecked_attempts().await?.into_iter().chain([record]) {
                send_request(&object.location, self.bucket.store.delete(&object.location)).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn finish_replacement_check(&self) {
        while let Err(error @ BucketError::Unavailable(_)) = self.check_replacement().await {
            tracing::debug!(%error, "cannot check whether a copy has replaced the objects");
            sleep(RETRY_DELAY).await;
        }
    }

    /// A segment that is uploaded to a stale copy is missing from the original. A check that keeps failing must not stop
    /// the backup, so the wait ends once the gate has been open for `START_CHECK_TIMEOUT` and the unchecked use is recorded.
    pub async fn wait_for_replacement_check(&self, shard: ShardId, membership: &Membership) {
        let is_pending = || {
            self.location.is_some()
                && membership.get_routes().map.cluster_version < MIN_CHECK_VERSION
                && self.unchecked_shards.lock().as_ref().is_some_and(|shards| shards.contains(&shard))
        };
        let mut open_duration = Duration::ZERO;
        while is_pending()
            && (open_duration < START_CHECK_TIMEOUT || !self.has_recorded_unchecked_use.load(Ordering::Relaxed))
        {
            sleep(CHECK_POLL_INTERVAL).await;
            if self.gate.check().is_ok() {
                open_duration += CHECK_POLL_INTERVAL;
            }
        }
    }

    async fn check_replacement(&self) -> Result<(), BucketError> {
        let shards = self.unchecked_shards.lock().clone();
        let (Some(own), Some(shards)) = (&self.location, shards) else { return Ok(()) };
        let marker = self.status.borrow().marker.clone()?;
        let recorded = self.find_own_location();
        let recorded = recorded.unwrap_or_else(|| RecordedLocation { path: own.path.clone(), ..Default::default() });
        // A move has checked its copy, so it starts a new record.
        let name = format!("copy-time-{}-{:016x}", recorded.move_count, xxh3_64(own.path.as_bytes()));
        let record_path = self.bucket.get_metadata_path(&name);
        let claim_path = self.bucket.get_claim_path(marker.identity);
        let (claim, record) = futures::try_join!(
            send_request(&claim_path, self.bucket.store.head(&claim_path)),
            send_request(&record_path, async { self.bucket.store.get(&record_path).await?.bytes().await }),
        )?;
        let claim_time = claim.map(|claim| claim.last_modified.timestamp().to_string());
        let new_time = claim_time.filter(|time| record.as_deref() != Some(time.as_bytes()));
        let copy_time = new_time.as_ref().filter(|_| record.is_some());

        let select_scope = async || -> Result<_, BucketError> {
            Ok(if copy_time.is_some() {
                Some(ComparisonScope::Named)
            } else if self.fetch_map().await?.cluster_version < MIN_CHECK_VERSION {
                Some(ComparisonScope::Newest)
            } else if record.is_none() && recorded.move_count == 0 {
                // No check has passed here, and at this version no upload waits for one, so the newest objects prove nothing.
                Some(ComparisonScope::Named)
            } else {
                self.read_unchecked_since_seconds().await?.map(|_| ComparisonScope::Newest)
            })
        };
        if let Some(scope) = select_scope().await? {
            let check_shard = async |shard: ShardId| {
                if self.check_shard(shard).is_ok() && !self.is_copy_of_lost_history(shard, &marker).await? {
                    let had_record = self.has_recorded_unchecked_use.load(Ordering::Relaxed);
                    let missing_objects = self.list_missing_objects(shard, scope).await?;
                    if !missing_objects.is_empty() {
                        return Ok(missing_objects);
                    }
                    if had_record != self.has_recorded_unchecked_use.load(Ordering::Relaxed) {
                        return Err(BucketError::Unavailable(format!(
                            "uploads began during the check of shard {shard}"
                        )));
                    }
                }
                self.unchecked_shards.lock().iter_mut().for_each(|shards| _ = shards.remove(&shard));
                Ok(Vec::new())
            };
            let results: Vec<Result<_, BucketError>> = join_all(shards.into_iter().map(check_shard)).await;
            let missing_objects: Vec<_> = results.iter().flatten().flatten().cloned().collect();
            // The key of a pack sorts after the description of a segment, which the next upload makes obsolete.
            let object_hash = missing_objects.iter().max().map_or(0, |object| xxh3_64(object.as_bytes()));
            let decision_id = copy_time.cloned().unwrap_or_else(|| format!("{object_hash:016x}"));
            self.check_missing_objects(&recorded, &missing_objects, &decision_id).await?;
            results.into_iter().try_for_each(|result| result.map(drop))?;
            // A record that stays only makes the next check require more objects.
            if let Err(error) = self.delete_unchecked_record().await {
                tracing::warn!(%error, "cannot delete the record of the bucket's use before its check");
            }
        }
        if let Some(time) = new_time {
            send_request(&record_path, self.bucket.store.put(&record_path, time.into())).await?;
        }
        *self.unchecked_shards.lock() = None;
        self.gate.set_upload_refusal(None);
        Ok(())
    }
}

/// Returns `None` if the object at `path` is absent.
async fn send_request<T>(
    path: &Path,
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<Option<T>, BucketError> {
    match timeout(START_TIMEOUT, request).await {
        Ok(Err(object_store::Error::NotFound { .. })) => Ok(None),
        Ok(result) => result.map(Some).map_err(|error| BucketError::Unavailable(error.to_string())),
        Err(_) => Err(BucketError::Unavailable(format!("no response for {path} within {START_TIMEOUT:?}"))),
    }
}
