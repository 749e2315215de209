//! The bucket's part in the operator's commands for a forced recovery and for the restore of a shard.
//! They need neither a store node nor a serving process.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use quirelog_backup::{Bucket, ShardArchive};
use quirelog_format::{ClusterId, ClusterIdentity, ShardId};
use quirelog_pages::bulk::BulkStore;
use quirelog_protocol::shard::{Receipt, ShardFounding};
use quirelog_random::Backoff;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster_metadata::{ClusterMetadata, Marker};

const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(20);
const OPEN_TIMEOUT: Duration = Duration::from_secs(60);
const OPEN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// One bucket and prefix, with the marker that it had when it was opened.
pub struct RecoveryBucket {
    metadata: ClusterMetadata,
    bucket: Bucket,
    marker: Option<Marker>,
}

async fn read_marker(metadata: &ClusterMetadata) -> anyhow::Result<Option<Marker>> {
    let (mut backoff, deadline) = (Backoff::new(FIRST_RETRY_DELAY, MAX_RETRY_DELAY), Instant::now() + RETRY_TIMEOUT);
    loop {
        match metadata.read_marker().await {
            Err(_) if Instant::now() < deadline => sleep(backoff.draw_delay()).await,
            result => return Ok(result?),
        }
    }
}

impl RecoveryBucket {
    pub async fn open(bulk: Arc<dyn BulkStore>, cluster: ClusterId) -> anyhow::Result<Self> {
        let metadata = ClusterMetadata::new(bulk.clone(), cluster);
        let marker = read_marker(&metadata).await?;
        Ok(Self { marker, metadata, bucket: Bucket::new(bulk) })
    }

    /// By `ShardId`: the highest generation that has opened a session or written an object. Empty if there is no marker.
    pub fn list_used_generations(&self) -> Vec<u64> {
        self.marker.iter().flat_map(|marker| &marker.shards).map(|record| record.receipt.generation).collect()
    }

    /// Fails unless the objects are those of the cluster with `identity`.
    pub async fn check_identity(&self, identity: ClusterIdentity) -> anyhow::Result<()> {
        let is_own = match &self.marker {
            Some(marker) => marker.identity == identity,
            None => self.metadata.has_claim(identity).await?,
        };
        ensure!(
            is_own,
            "the bucket and prefix do not belong to the cluster of this data directory: {} is absent or names another cluster. \
             If all objects are lost for good, create the empty object {}",
            self.metadata.get_marker_path(),
            self.metadata.get_claim_path(identity)
        );
        Ok(())
    }

    /// Fails if the operator has discarded the generation of one of `replicas`.
    pub async fn check_generations(&self, replicas: &[(ShardId, u64)]) -> anyhow::Result<()> {
        let check_replica = async |&(shard, generation): &(ShardId, u64)| {
            ensure!(
                !self.open_archive(shard).is_generation_discarded(generation).await?,
                "generation {generation} of shard {shard}, which this data directory holds, was given up with `backup \
                 discard-lost-history`, so its objects may be deleted; recover from newer disks, or restore the backup"
            );
            Ok(())
        };
        try_join_all(replicas.iter().map(check_replica)).await.map(drop)
    }

    /// Keeps `discard_lost_history` from giving up the generations of `replicas` before their recovery has started. Fails
    /// if it has done so since `check_generations`.
    pub async fn reserve_generations(&self, replicas: &[(ShardId, u64)]) -> anyhow::Result<()> {
        let used_generations = self.list_used_generations();
        let reserve = async |&(shard, generation): &(ShardId, u64)| match used_generations.get(usize::from(shard.0)) {
            Some(&used) if generation < used => self.open_archive(shard).reserve_earlier_generations(used).await,
            _ => Ok(()),
        };
        try_join_all(replicas.iter().map(reserve)).await.context("cannot reserve the objects of the lost history")?;
        self.check_generations(replicas).await.context("`discard-lost-history` ran at the same time; repeat it")
    }

    /// Gives this copy, which is at `path`, an identity of its own, so that a cluster with that identity and the original
    /// refuse each other's prefix. Every survivor gets the same result. The other arguments are from the survivor's control
    /// replica, if it has them.
    pub async fn claim_for_rehearsal(
        &self,
        path: &str,
        original_identity: Option<ClusterIdentity>,
        original_path: Option<&str>,
    ) -> anyhow::Result<ClusterIdentity> {
        let advice = "copy the original's objects to another prefix";
        let stored = self.marker.as_ref().with_context(|| format!("{path} has no marker of this cluster; {advice}"))?;
        let used_paths = [stored.path.as_deref(), original_path];
        ensure!(!used_paths.contains(&Some(path)), "a cluster has used {path}, so it is no fresh copy; {advice}");
        if stored.rehearsal_path.as_deref() == Some(path) {
            return Ok(stored.identity);
        }
        ensure!(
            used_paths.iter().any(Option::is_some),
            "neither the marker nor the data directory records the original's prefix, so {path} may be that; rehearse with \
             `backup restore` instead"
        );
        if let Some(identity) = original_identity {
            self.check_identity(identity).await?;
        }
        let mut marker = stored.clone();
        marker.rehearsal_path = Some(path.to_owned());
        marker.identity = ClusterIdentity(xxh3_64(&serde_json::to_vec(&marker)?));
        self.metadata.write_claim(marker.identity).await?;
        Ok(self.metadata.update_marker(stored, marker).await?.identity)
    }

    /// Records and returns a generation of `shard` above `used_generation` and the marker's. A serving process that reads it
    /// refuses the shard's earlier replicas, and need not close its gate when the new generation starts.
    ///
    /// Fails if the marker's generation has changed since `open`: a second raise would fence the replica of a concurrent command.
    pub async fn raise_generation(&self, shard: ShardId, used_generation: u64) -> anyhow::Result<u64> {
        let stored = self.fetch_marker().await?;
        let mut marker = stored.clone();
        let receipt = &mut marker.shards[usize::from(shard.0)].receipt;
        let opened_generation =
            self.marker.as_ref().map(|marker| marker.shards[usize::from(shard.0)].receipt.generation);
        ensure!(
            opened_generation == Some(receipt.generation),
            "another command has begun generation {} of shard {shard}; run one command at a time",
            receipt.generation
        );
        let generation = receipt.generation.max(used_generation) + 1;
        ensure!(
            generation <= ShardFounding::MAX_GENERATION,
            "shard {shard} has used all {} generations; restore the cluster instead",
            ShardFounding::MAX_GENERATION
        );
        *receipt = Receipt { generation, ..Receipt::default() };
        self.metadata.update_marker(&stored, marker).await?;
        Ok(generation)
    }

    /// Returns once every serving process that reaches the bucket has had the time to learn of `generations`.
    pub async fn wait_for_open_generations(&self, generations: &BTreeMap<ShardId, u64>) -> anyhow::Result<()> {
        let deadline = Instant::now() + OPEN_TIMEOUT;
        loop {
            let records = self.fetch_marker().await?.shards;
            if generations
                .iter()
                .all(|(shard, generation)| records[usize::from(shard.0)].open_generation >= *generation)
            {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "no serving process has opened the new generation within {OPEN_TIMEOUT:?}"
            );
            sleep(OPEN_POLL_INTERVAL).await;
        }
    }

    async fn fetch_marker(&self) -> anyhow::Result<Marker> {
        let marker = read_marker(&self.metadata).await?;
        marker.with_context(|| {
            format!("{} is absent; a serving process writes it again", self.metadata.get_marker_path())
        })
    }

    /// Gives up every history that precedes a shard's current generation. Returns the number of shards that have one.
    pub async fn discard_lost_history(&self) -> anyhow::Result<usize> {
        ensure!(
            self.marker.is_some(),
            "{} is absent; check the cluster id and the prefix",
            self.metadata.get_marker_path()
        );
        let shards = (0..).map(ShardId).zip(self.list_used_generations()).filter(|(_, generation)| *generation > 0);
        let reservations =
            shards.clone().map(async |(shard, generation)| self.open_archive(shard).find_reservation(generation).await);
        let paths = Vec::from_iter(try_join_all(reservations).await?.iter().flatten().map(ToString::to_string));
        ensure!(
            paths.is_empty(),
            "`recover-store` has requested a recovery from the lost history, which has not served yet. Finish it, or cancel it by \
             deleting recovery.json on its nodes and then the objects {}",
            paths.join(", ")
        );
        let discard =
            async |(shard, generation)| self.open_archive(shard).discard_earlier_generations(generation).await;
        Ok(try_join_all(shards.map(discard)).await?.len())
    }

    fn open_archive(&self, shard: ShardId) -> ShardArchive {
        ShardArchive::new(self.bucket.clone(), self.metadata.cluster, shard)
    }
}
