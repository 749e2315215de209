//! Carries a process's consistency tokens through the bucket when it cannot present them to a shard itself.
//!
//! A shard that may have been restored holds all requests for a few seconds, so to every process it is *silent*, as is one
//! that the process cannot reach. While a shard is silent, a process publishes what it knows of that shard. A process
//! that stops publishes what it knows of every shard. Only two kinds of process read those objects: the owner of slot 0, and
//! one that a shard has selected for its `startup_verification`.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use object_store::path::Path;
use quirelog_format::{ClusterIdentity, ShardId};
use quirelog_protocol::ReceiptPublisher;
use quirelog_protocol::shard::{KnownHistory, Query, Receipt};
use tokio::time::{sleep, timeout};

use super::token_objects::TokenObjects;
use super::{RollbackDetector, Status};
use crate::cluster_metadata::{BucketError, TokenSet};

pub(super) const EXCHANGE_INTERVAL: Duration = Duration::from_millis(500);
/// A stop must not wait long for a bucket that is down.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);

impl RollbackDetector {
    /// Uses the bucket only while a shard is silent.
    pub async fn publish_tokens_of_silent_shards(&self) {
        let mut published_shards = Vec::new();
        loop {
            let mut shards = self.collect_tokens(self.wait_for_silent_shards().await);
            shards.retain(|entry| !published_shards.contains(entry));
            if self.publish_tokens(shards.clone()).await.is_ok() {
                published_shards.retain(|(published, _)| shards.iter().all(|(shard, _)| shard != published));
                published_shards.extend(shards);
            }
            sleep(EXCHANGE_INTERVAL).await;
        }
    }

    /// Call it after the process's last acknowledgement.
    pub async fn publish_final_tokens(&self) {
        let publication = self.publish_tokens(self.collect_tokens(self.list_shards()));
        if !matches!(timeout(STOP_TIMEOUT, publication).await, Ok(Ok(()))) {
            tracing::warn!("cannot write this process's receipts to the bucket within {STOP_TIMEOUT:?}");
        }
    }

    /// For the receipts that the receipt file cannot take in time.
    pub(super) fn create_publisher(&self, identity: ClusterIdentity) -> ReceiptPublisher {
        let objects = TokenObjects::new(self.metadata.clone());
        let (gate, status) = (self.verifier.gate.clone(), self.status.subscribe());
        Box::new(move |histories| {
            if gate.check().is_err() {
                return Box::pin(std::future::ready(false));
            }
            let shards = select_tokens((0..).map(ShardId).zip(histories.iter().copied()), &status.borrow());
            Box::pin(objects.publish_tokens(TokenSet { identity, shards }))
        })
    }

    /// Returns the objects whose receipts the shards include. The shards' next receipts imply those.
    pub(super) async fn find_included_tokens(&self) -> Result<Vec<Path>, BucketError> {
        let identity = self.get_verified_identity()?;
        let objects = self.read_available_tokens().await.into_iter().filter(|(_, tokens)| tokens.identity == identity);
        let checks = objects.map(async |(path, tokens)| {
            let check_shard = |(shard, known)| self.store.query(shard, Query::CheckHistory(known));
            try_join_all(tokens.shards.into_iter().map(check_shard)).await.ok().map(|_| path)
        });
        Ok(join_all(checks).await.into_iter().flatten().collect())
    }

    pub(super) async fn wait_for_silent_shards(&self) -> Vec<ShardId> {
        let mut receiver = self.silent_shards.subscribe();
        let shards = receiver.wait_for(|shards| !shards.is_empty()).await.expect("self holds the sender");
        shards.iter().copied().collect()
    }

    fn collect_tokens(&self, shards: impl IntoIterator<Item = ShardId>) -> Vec<(ShardId, KnownHistory)> {
        let histories = shards.into_iter().map(|shard| (shard, self.store.get_known_history(shard)));
        select_tokens(histories, &self.status.borrow())
    }

    async fn publish_tokens(&self, shards: Vec<(ShardId, KnownHistory)>) -> Result<(), BucketError> {
        if shards.is_empty() {
            return Ok(());
        }
        let tokens = TokenSet { identity: self.get_verified_identity()?, shards };
        self.metadata.write_token_set(&tokens).await
    }

    /// Fails unless the bucket is known to be the cluster's.
    fn get_verified_identity(&self) -> Result<ClusterIdentity, BucketError> {
        let identity = self.verifier.get_identity().filter(|_| self.verifier.gate.check().is_ok());
        identity.ok_or_else(|| BucketError::Unavailable("the marker has not been verified".to_owned()))
    }
}

/// Leaves out the receipts from the marker, and those of a generation that it lacks, which no process may use yet.
fn select_tokens(
    histories: impl Iterator<Item = (ShardId, KnownHistory)>,
    status: &Status,
) -> Vec<(ShardId, KnownHistory)> {
    let histories = histories.map(|(shard, known)| (shard, KnownHistory { recorded: Receipt::default(), ..known }));
    let is_recorded = |shard: ShardId, known: &KnownHistory| {
        known.acknowledged.generation <= status.shards[usize::from(shard.0)].recorded_generation
    };
    histories.filter(|(shard, known)| *known != KnownHistory::default() && is_recorded(*shard, known)).collect()
}
