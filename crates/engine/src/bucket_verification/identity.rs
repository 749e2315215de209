//! Decides whether the configured bucket and prefix belong to this cluster, and claims them for a cluster that has no
//! identity yet.
//!
//! A process writes a claim object that is named after a random identity, and then proposes that identity to the
//! control group, which keeps the first. So exactly one location holds the cluster's claim, without a conditional
//! write, even if processes with different options start at once. Only a process that finds the claim writes the marker.

use futures::future::try_join_all;
use quirelog_format::{ClusterIdentity, ObjectKey, ShardId, get_generation};
use quirelog_protocol::StoreError;
use quirelog_protocol::control::{ControlCommand, ControlReply, ControlRequest};
use quirelog_protocol::shard::{KnownHistory, PackStatus, Query, Reply};

use super::BucketVerifier;
use crate::cluster_metadata::{BucketError, Marker};

impl BucketVerifier {
    /// Returns the marker of this cluster, after creating it if necessary.
    pub(crate) async fn load_marker(&self) -> Result<Marker, BucketError> {
        // The marker is read first, so that one which a peer has just written never meets an absent identity.
        let marker = self.metadata.read_marker().await?;
        let identity = self.fetch_identity().await?;
        if let Some(marker) = marker {
            if Some(marker.identity) == identity && marker.shards.len() == usize::from(self.shard_count) {
                return Ok(marker);
            }
            let path = self.metadata.get_marker_path();
            return Err(BucketError::Mismatch(format!(
                "{path} belongs to another cluster with the same id; give each cluster and each rehearsal its own prefix"
            )));
        }
        let identity = match identity {
            Some(identity) => identity,
            None => self.claim_location().await?,
        };
        if !self.metadata.has_claim(identity).await? {
            let path = self.metadata.get_claim_path(identity);
            return Err(BucketError::Mismatch(format!(
                "{path} is absent; use the options of the other serving processes, or create that object, empty, if \
                 it was deleted"
            )));
        }
        let marker = Marker::new(identity, self.shard_count);
        self.metadata.create_marker(&marker).await?;
        Ok(marker)
    }

    /// Returns `None` until the first process of a new cluster has reached the bucket.
    pub(crate) async fn fetch_identity(&self) -> Result<Option<ClusterIdentity>, BucketError> {
        self.record_identity(None).await
    }

    /// Returns the cluster's identity, which becomes `proposal` if there was none.
    async fn record_identity(&self, proposal: Option<ClusterIdentity>) -> Result<Option<ClusterIdentity>, BucketError> {
        if let Some(identity) = self.identity.get() {
            return Ok(Some(*identity));
        }
        match self.store.call_control(ControlRequest::Change(ControlCommand::RecordIdentity(proposal))).await {
            Ok(ControlReply::Identity(identity)) => {
                Ok(identity.map(|identity| *self.identity.get_or_init(|| identity)))
            }
            other => Err(describe_store_failure("RecordIdentity", other)),
        }
    }

    /// Returns the identity of the first claim, which may be that of another process.
    async fn claim_location(&self) -> Result<ClusterIdentity, BucketError> {
        let check = self.check_existing_objects().await;
        // A peer may have claimed a location and stored packs during the check.
        if let Some(identity) = self.fetch_identity().await? {
            return Ok(identity);
        }
        check?;
        let proposal = ClusterIdentity(self.server.0);
        self.metadata.write_claim(proposal).await?;
        Ok(self.record_identity(Some(proposal)).await?.unwrap_or(proposal))
    }

    /// A cluster of an earlier release has packs but no marker. So the location must hold packs if this cluster has
    /// any, and none that it never allocated.
    async fn check_existing_objects(&self) -> Result<(), BucketError> {
        let packs = self.metadata.sample_packs().await?;
        let object_counts =
            try_join_all(self.list_shards().map(|shard| self.check_shard_objects(shard, &packs))).await?;
        match object_counts.into_iter().sum::<u64>() {
            object_count @ 1.. if packs.is_empty() => {
                Err(BucketError::Mismatch(format!("the cluster has {object_count} bulk objects, but none is there")))
            }
            _ => Ok(()),
        }
    }

    /// Returns the number of bulk objects that `shard` has.
    async fn check_shard_objects(&self, shard: ShardId, packs: &[ObjectKey]) -> Result<u64, BucketError> {
        let keys: Vec<_> = packs.iter().filter(|key| key.pack.shard() == shard).collect();
        let queries = [
            Query::CheckHistory(KnownHistory::default()),
            Query::GetPackStatuses(keys.iter().map(|key| key.pack).collect()),
            Query::GetUsage,
        ];
        let replies = try_join_all(queries.map(|query| self.store.query(shard, query))).await;
        let Ok([Reply::Receipt(receipt), Reply::PackStatuses(statuses), Reply::Usage(usage)]) = replies.as_deref()
        else {
            return Err(describe_store_failure("a query of the shard's packs", replies));
        };
        // A shard does not know the packs that it lost in a forced recovery.
        let is_foreign = |(key, status): &(&ObjectKey, &PackStatus)| {
            **status == PackStatus::Unallocated && get_generation(key.pack.sequence()) >= receipt.generation
        };
        match keys.into_iter().zip(statuses).find(is_foreign) {
            Some((key, _)) => Err(BucketError::Mismatch(format!(
                "{key} belongs to another cluster with the same id, or to a later state of this one"
            ))),
            None => Ok(usage.bulk_object_count),
        }
    }
}

pub(super) fn describe_store_failure<T>(request: &str, result: Result<T, StoreError>) -> BucketError {
    BucketError::Unavailable(match result {
        Ok(_) => format!("{request} got a reply of another kind"),
        Err(error) => format!("{request} failed: {error}"),
    })
}
