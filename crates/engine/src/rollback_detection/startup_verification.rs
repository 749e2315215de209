//! Completes the startup verification of a shard that may have been restored, by presenting every receipt that the bucket has for it.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use quirelog_format::ShardId;
use quirelog_protocol::shard::{HistoryStatus, KnownHistory, Query, Reply};
use tokio::time::{Instant, sleep, timeout};

use super::RollbackDetector;
use super::monitor::SHARD_TIMEOUT;
use super::token_exchange::EXCHANGE_INTERVAL;
use crate::cluster_metadata::{BucketError, ClusterMetadata, TokenSet, TokenSets};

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
            // Without the jitter, the offers of a process that cannot read the bucket could win every selection.
            sleep(EXCHANGE_INTERVAL.mul_f64(0.5 + quirelog_random::draw_value::<f64>())).await;
        }
    }

    /// The bucket is read after the verifications have begun, so it has every receipt that was written before the restore.
    async fn report_bucket_check(&self, shards: Vec<ShardId>) {
        if self.verifier.check_mismatch().is_err() {
            return;
        }
        let statuses =
            join_all(shards.iter().map(|&shard| self.query_history_status(shard, Query::OfferBucketCheck))).await;
        if !statuses.iter().flatten().any(|status| status.is_selected) {
            return;
        }
        // One read serves the shards that have selected other processes too.
        let verifications =
            shards.into_iter().zip(statuses).filter_map(|(shard, status)| Some((shard, status?.hold_id?)));
        let receipts = match self.read_all_receipts().await {
            Ok(receipts) => receipts,
            Err(error) => return tracing::warn!(%error, "shards that may have been restored await the bucket"),
        };
        let reports = verifications.map(|(shard, hold_id)| {
            let histories = receipts.iter().filter(|(named, _)| *named == shard).map(|(_, known)| *known).collect();
            timeout(SHARD_TIMEOUT, self.store.query(shard, Query::ReportBucketCheck { hold_id, histories }))
        });
        // A shard that misses its report names its verification again.
        join_all(reports).await;
    }

    /// Returns `None` if the leader does not answer in time.
    pub(super) async fn fetch_history_status(&self, shard: ShardId) -> Option<HistoryStatus> {
        self.query_history_status(shard, Query::GetHistoryStatus).await
    }

    async fn query_history_status(&self, shard: ShardId, query: Query) -> Option<HistoryStatus> {
        match timeout(SHARD_TIMEOUT, self.store.query(shard, query)).await {
            Ok(Ok(Reply::HistoryStatus(status))) => Some(status),
            _ => None,
        }
    }

    /// An object that cannot be read is tried again in the next call.
    pub(super) async fn read_available_tokens(&self) -> TokenSets {
        let mut objects = self.token_sets.lock().await;
        if let Err(error) = read_listed_tokens(&self.metadata, &mut objects).await {
            tracing::debug!(%error, "cannot read the receipts of the other processes");
        }
        objects.clone()
    }

    async fn read_all_tokens(&self) -> Result<Vec<TokenSet>, BucketError> {
        let mut objects = self.token_sets.lock().await;
        read_current_tokens(&self.metadata, &mut objects).await?;
        Ok(objects.values().cloned().collect())
    }

    /// Fails unless every object can be read.
    async fn read_all_receipts(&self) -> Result<Vec<(ShardId, KnownHistory)>, BucketError> {
        // The first claim of a bucket needs the shards, and nothing is written before it.
        if self.metadata.read_marker().await?.is_none() && self.verifier.fetch_identity().await?.is_none() {
            return Ok(Vec::new());
        }
        let objects = self.read_all_tokens().await?;
        // The marker implies each object that the cleanup deleted meanwhile, so it is read last.
        let marker = self.verifier.load_marker().await?;
        let objects = objects.into_iter().filter(|tokens| tokens.identity == marker.identity);
        let recorded_histories =
            marker.shards.iter().map(|record| KnownHistory { recorded: record.receipt, ..KnownHistory::default() });
        Ok(self.list_shards().zip(recorded_histories).chain(objects.flat_map(|tokens| tokens.shards)).collect())
    }
}

/// Lists again if a listed object is absent, because its process may have replaced it with one that the listing lacks.
async fn read_current_tokens(metadata: &ClusterMetadata, objects: &mut TokenSets) -> Result<(), BucketError> {
    let mut is_complete = Ok(read_listed_tokens(metadata, objects).await?);
    let deadline = Instant::now() + REPLACEMENT_TIMEOUT;
    let mut is_last_listing = false;
    while is_complete != Ok(true) && !is_last_listing {
        sleep(EXCHANGE_INTERVAL).await;
        is_last_listing = Instant::now() >= deadline;
        is_complete = read_listed_tokens(metadata, objects).await;
    }
    is_complete.map(drop)
}

/// Returns whether every listed object still existed.
///
/// An object never changes, so only those that no earlier call has read are requested. Otherwise a bucket that fails a
/// share of its requests would fail nearly every call.
async fn read_listed_tokens(metadata: &ClusterMetadata, objects: &mut TokenSets) -> Result<bool, BucketError> {
    let paths = metadata.list_token_sets().await?;
    objects.retain(|path, _| paths.contains(path));
    let new_paths: Vec<_> = paths.into_iter().filter(|path| !objects.contains_key(path)).collect();
    let read_object = async |path| (metadata.read_token_set(&path).await, path);
    let mut reads = stream::iter(new_paths).map(read_object).buffer_unordered(MAX_CONCURRENT_READS);
    let (mut is_complete, mut last_error) = (true, None);
    while let Some((result, path)) = reads.next().await {
        match result {
            Ok(Some(tokens)) => drop(objects.insert(path, tokens)),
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

    /// Returns the number of objects that a verification reads if the only one is replaced during each of its first
    /// `replacement_count` reads.
    async fn count_read_objects(replacement_count: u64) -> usize {
        let config = ThrottleConfig { wait_get_per_call: 2 * REPLACEMENT_TIMEOUT, ..Default::default() };
        let metadata = ClusterMetadata::new(Arc::new(ThrottledStore::new(InMemory::new(), config)), ClusterId(7));
        let tokens = TokenSet { identity: ClusterIdentity(1), shards: Vec::new() };
        let mut path = metadata.write_indexed_token_set(&tokens, 0).await.unwrap();
        let replace_objects = async {
            for index in 1..=replacement_count {
                sleep(REPLACEMENT_TIMEOUT).await;
                let next_path = metadata.write_indexed_token_set(&tokens, index).await.unwrap();
                metadata.delete_objects(vec![std::mem::replace(&mut path, next_path)]).await.unwrap();
            }
            std::future::pending::<Infallible>().await
        };
        let mut objects = TokenSets::new();
        let read = timeout(100 * REPLACEMENT_TIMEOUT, read_current_tokens(&metadata, &mut objects));
        tokio::select! {
            biased;
            result = read => result.unwrap().unwrap(),
            never = replace_objects => match never {},
        }
        objects.len()
    }

    #[tokio::test(start_paused = true)]
    async fn verification_reads_the_successor_of_a_replaced_object() {
        assert_eq!(count_read_objects(1).await, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn verification_ends_during_continuous_replacements() {
        count_read_objects(u64::MAX).await;
    }
}
