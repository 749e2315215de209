//! Ends the hold of a shard that may have been restored, by presenting every receipt that the bucket has for it.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use quirelog_format::ShardId;
use quirelog_protocol::shard::{HistoryStatus, KnownHistory, Query, Reply};
use tokio::time::{Instant, sleep, timeout};

use super::evidence::{EXCHANGE_INTERVAL, Evidence, EvidenceObjects};
use super::marker::{Bucket, BucketError};
use super::monitor::SHARD_TIMEOUT;
use super::{MIN_CHECK_VERSION, RollbackDetector};

const MAX_CONCURRENT_READS: usize = 64;
/// A process that keeps replacing its object is running. Within this time it finds the shard silent, and publishes the
/// shard's receipts in an object that it does not replace.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(4);

impl RollbackDetector {
    pub async fn watch_startup_verifications(&self) {
        match self.report_bucket_checks(|| self.wait_for_silent_shards()).await {}
    }

    pub(super) async fn report_bucket_checks<F>(&self, list_shards: impl Fn() -> F) -> Infallible
    where
        F: Future<Output = Vec<ShardId>>,
    {
        loop {
            self.report_bucket_check(list_shards().await).await;
            sleep(EXCHANGE_INTERVAL).await;
        }
    }

    /// The bucket is read after the holds have begun, so it has every receipt that was written before the restore.
    pub(super) async fn report_bucket_check(&self, shards: Vec<ShardId>) {
        let find_hold = async |shard| Some((shard, self.fetch_history_status(shard).await?.hold_id?));
        let holds: Vec<_> = join_all(shards.into_iter().map(find_hold)).await.into_iter().flatten().collect();
        if holds.is_empty() || self.refusal.get().is_some() {
            return;
        }
        let receipts = match self.read_all_receipts().await {
            Ok(receipts) => receipts,
            Err(error) => return tracing::warn!(%error, "shards that may have been restored await the bucket"),
        };
        let reports = holds.into_iter().map(|(shard, hold_id)| {
            let histories = receipts.iter().filter(|(named, _)| *named == shard).map(|(_, known)| *known).collect();
            timeout(SHARD_TIMEOUT, self.store.query(shard, Query::ReportBucketCheck { hold_id, histories }))
        });
        // A shard that misses its report names its hold again.
        join_all(reports).await;
    }

    /// Returns `None` if the leader does not answer in time. Before `MIN_CHECK_VERSION` it reports no doubt.
    pub(super) async fn fetch_history_status(&self, shard: ShardId) -> Option<HistoryStatus> {
        if self.fetch_map().await.ok()?.cluster_version < MIN_CHECK_VERSION {
            return Some(HistoryStatus { recorded_generation: Some(u64::MAX), ..HistoryStatus::default() });
        }
        match timeout(SHARD_TIMEOUT, self.store.query(shard, Query::GetHistoryStatus)).await {
            Ok(Ok(Reply::HistoryStatus(status))) => Some(status),
            _ => None,
        }
    }

    async fn read_all_evidence(&self) -> Result<Vec<Evidence>, BucketError> {
        let mut objects = self.hold_evidence.lock().await;
        read_current_evidence(&self.bucket, &mut objects).await?;
        Ok(objects.values().cloned().collect())
    }

    /// Fails unless every object can be read.
    async fn read_all_receipts(&self) -> Result<Vec<(ShardId, KnownHistory)>, BucketError> {
        // The first claim of a bucket needs the shards, and nothing is written before it.
        if self.bucket.read_marker().await?.is_none() && self.record_identity(None).await?.is_none() {
            return Ok(Vec::new());
        }
        let objects = self.read_all_evidence().await?;
        // The marker implies each object that the cleanup deleted meanwhile, so it is read last.
        let marker = self.load_marker().await?;
        let objects = objects.into_iter().filter(|evidence| evidence.identity == marker.identity);
        let recorded_histories =
            marker.shards.iter().map(|record| KnownHistory { recorded: record.receipt, ..KnownHistory::default() });
        Ok(self.list_shards().zip(recorded_histories).chain(objects.flat_map(|evidence| evidence.shards)).collect())
    }
}

/// Lists again if a listed object is absent, because its process may have replaced it with one that the listing lacks.
async fn read_current_evidence(bucket: &Bucket, objects: &mut EvidenceObjects) -> Result<(), BucketError> {
    let mut is_complete = Ok(read_listed_evidence(bucket, objects).await?);
    let deadline = Instant::now() + REPLACEMENT_TIMEOUT;
    let mut is_last_listing = false;
    while is_complete != Ok(true) && !is_last_listing {
        sleep(EXCHANGE_INTERVAL).await;
        is_last_listing = Instant::now() >= deadline;
        is_complete = read_listed_evidence(bucket, objects).await;
    }
    is_complete.map(drop)
}

/// Returns whether every listed object still existed.
///
/// An object never changes, so only those that no earlier call has read are requested. Otherwise a bucket that fails a
/// share of its requests would fail nearly every call.
async fn read_listed_evidence(bucket: &Bucket, objects: &mut EvidenceObjects) -> Result<bool, BucketError> {
    let paths = bucket.list_evidence().await?;
    objects.retain(|path, _| paths.contains(path));
    let new_paths: Vec<_> = paths.into_iter().filter(|path| !objects.contains_key(path)).collect();
    let read_object = async |path| (bucket.read_object::<Evidence>(&path).await, path);
    let mut reads = stream::iter(new_paths).map(read_object).buffer_unordered(MAX_CONCURRENT_READS);
    let (mut is_complete, mut last_error) = (true, None);
    while let Some((result, path)) = reads.next().await {
        match result {
            Ok(Some(evidence)) => drop(objects.insert(path, evidence)),
            Ok(None) => is_complete = false,
            Err(error) => last_error = Some(error),
        }
    }
    last_error.map_or(Ok(is_complete), Err)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use quirelog_format::{ClusterId, ClusterIdentity};

    use super::*;

    /// Returns the number of objects that a hold reads if the only one is replaced during each of its first
    /// `replacement_count` reads.
    async fn count_read_objects(replacement_count: u64) -> usize {
        let config = ThrottleConfig { wait_get_per_call: 2 * REPLACEMENT_TIMEOUT, ..Default::default() };
        let bucket = Bucket { store: Arc::new(ThrottledStore::new(InMemory::new(), config)), cluster: ClusterId(7) };
        let evidence = Evidence { identity: ClusterIdentity(1), shards: Vec::new() };
        let mut path = bucket.write_indexed_evidence(&evidence, 0).await.unwrap();
        let replace_objects = async {
            for index in 1..=replacement_count {
                sleep(REPLACEMENT_TIMEOUT).await;
                let next_path = bucket.write_indexed_evidence(&evidence, index).await.unwrap();
                bucket.delete_objects(vec![std::mem::replace(&mut path, next_path)]).await.unwrap();
            }
            std::future::pending::<Infallible>().await
        };
        let mut objects = EvidenceObjects::new();
        let read = timeout(100 * REPLACEMENT_TIMEOUT, read_current_evidence(&bucket, &mut objects));
        tokio::select! {
            biased;
            result = read => result.unwrap().unwrap(),
            never = replace_objects => match never {},
        }
        objects.len()
    }

    #[tokio::test(start_paused = true)]
    async fn hold_reads_the_successor_of_a_replaced_object() {
        assert_eq!(count_read_objects(1).await, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn hold_ends_during_continuous_replacements() {
        count_read_objects(u64::MAX).await;
    }
}
