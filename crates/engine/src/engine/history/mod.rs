//! Ties this process to one cluster and one history.
//!
//! The shards themselves refuse requests once they lack a receipt. This module carries receipts through the marker
//! object to processes that were not there to get them, reports a refusal, and keeps the process out of a bucket that
//! is not the cluster's. Small sessions never depend on the bucket: while it is unreachable, the marker is ignored.

mod evidence;
mod identity;
mod marker;
mod monitor;

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use quirelog_format::{ClusterIdentity, Epoch, ShardId, get_generation};
use quirelog_pages::bulk::{BulkGate, BulkStore};
use quirelog_protocol::Store;
use quirelog_protocol::control::{ClusterSettings, ServerId};
use quirelog_protocol::shard::{Receipt, Rejection};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::evidence::EvidenceObjects;
use self::marker::{Bucket, BucketError, Marker};
use crate::error::{Error, Result};

/// How long a starting process waits for the bucket before it serves small sessions without it.
const START_TIMEOUT: Duration = Duration::from_secs(3);
const START_RETRY_DELAY: Duration = Duration::from_millis(100);
const GENERATION_TIMEOUT: Duration = Duration::from_secs(15);

pub struct History {
    store: Arc<dyn Store>,
    bucket: Bucket,
    gate: BulkGate,
    server: ServerId,
    shard_count: u16,
    identity: OnceLock<ClusterIdentity>,
    status: watch::Sender<Status>,
    /// The shards whose poll is overdue.
    silent_shards: watch::Sender<BTreeSet<ShardId>>,
    /// As of the last listing.
    evidence: watch::Sender<EvidenceObjects>,
}

struct Status {
    /// By `ShardId`.
    shards: Vec<ShardStatus>,
    /// The result of the last check of the bucket.
    marker: Result<Marker, BucketError>,
}

#[derive(Clone, Copy, Default)]
struct ShardStatus {
    generation: u64,
    is_rolled_back: bool,
}

/// For a process other than a serving process that writes the cluster's objects. Claims the location if the cluster has
/// none, and fails unless it is known to be the cluster's.
pub async fn claim_bucket(
    store: Arc<dyn Store>,
    bulk: Arc<dyn BulkStore>,
    settings: ClusterSettings,
) -> anyhow::Result<()> {
    let server = ServerId(quirelog_random::draw_value());
    let history = History::start(store, bulk, BulkGate::default(), settings, server).await?;
    if history.status.borrow().marker.is_err() {
        history.load_marker().await?;
    }
    Ok(())
}

impl History {
    /// Checks the bucket once, and fails if it is not the cluster's. `gate` is closed until a check has passed.
    pub async fn start(
        store: Arc<dyn Store>,
        bulk: Arc<dyn BulkStore>,
        gate: BulkGate,
        settings: ClusterSettings,
        server: ServerId,
    ) -> anyhow::Result<Self> {
        let ClusterSettings { cluster_id: cluster, shard_count, .. } = settings;
        let mut marker = Err(BucketError::Unavailable(format!("no response within {START_TIMEOUT:?}")));
        let status = Status { shards: vec![ShardStatus::default(); shard_count.into()], marker: marker.clone() };
        let (bucket, status) = (Bucket { store: bulk, cluster }, watch::Sender::new(status));
        let (identity, silent_shards, evidence) = Default::default();
        let history = Self { store, bucket, gate, server, shard_count, identity, status, silent_shards, evidence };
        // A wait for the control group must not count as an outage of the bucket.
        while let Err(error) = history.record_identity(None).await {
            tracing::warn!(%error, "waiting for the control group");
            sleep(START_RETRY_DELAY).await;
        }
        // Nor must one for the shards, which the first claim of a bucket asks, and which hold requests after a reboot.
        if history.identity.get().is_none() {
            join_all(history.list_shards().map(|shard| history.poll_shard(shard))).await;
        }
        let check_bucket = async {
            loop {
                marker = history.read_current_marker().await;
                let Err(BucketError::Unavailable(_)) = marker else { return };
                sleep(START_RETRY_DELAY).await;
            }
        };
        let _ = timeout(START_TIMEOUT, check_bucket).await;
        match &marker {
            Ok(_) => {}
            Err(error @ BucketError::Mismatch(_)) => return Err(error.clone().into()),
            Err(error @ BucketError::Unavailable(_)) => {
                tracing::warn!(%error, "starting without bulk storage");
                history.gate.close(error.to_string());
            }
        }
        history.publish_marker(marker);
        Ok(history)
    }

    /// `None` until the first process of a new cluster has reached the bucket.
    pub fn get_identity(&self) -> Option<ClusterIdentity> {
        self.identity.get().copied()
    }

    /// Returns why this process should get no requests, if there is a reason.
    pub fn check_readiness(&self) -> Result<()> {
        if let Err(error @ BucketError::Mismatch(_)) = &self.status.borrow().marker {
            return Err(Error::unavailable(error.to_string()));
        }
        self.list_shards().try_for_each(|shard| self.check_shard(shard))
    }

    /// Fails if `shard` was rolled back when it last answered.
    pub fn check_shard(&self, shard: ShardId) -> Result<()> {
        if self.status.borrow().shards[usize::from(shard.0)].is_rolled_back {
            return Err(Error::unavailable(format!("shard {shard}: {}", Rejection::RolledBack)));
        }
        Ok(())
    }

    /// After a forced recovery of `shard`, waits until the marker has fenced the history before `epoch`.
    pub async fn wait_for_generation(&self, shard: ShardId, epoch: Epoch) -> Result<()> {
        let is_open = |status: &Status| match &status.marker {
            Ok(marker) => marker.shards[usize::from(shard.0)].open_generation >= get_generation(epoch.0),
            Err(_) => true,
        };
        let mut status = self.status.subscribe();
        timeout(GENERATION_TIMEOUT, status.wait_for(is_open)).await.map(drop).map_err(|_| {
            Error::unavailable(format!("the forced recovery of shard {shard} is not yet recorded in the bucket"))
        })
    }

    /// Reads the marker, makes every later request to a shard carry its receipt, and opens or closes the gate.
    async fn read_current_marker(&self) -> Result<Marker, BucketError> {
        let marker = self.load_marker().await;
        match &marker {
            Ok(marker) => {
                for (shard, record) in self.list_shards().zip(&marker.shards) {
                    self.store.require_receipt(shard, record.receipt);
                }
                self.gate.open();
            }
            Err(error @ BucketError::Mismatch(_)) => self.gate.close(error.to_string()),
            Err(BucketError::Unavailable(_)) => {}
        }
        marker
    }

    fn publish_marker(&self, marker: Result<Marker, BucketError>) {
        let is_mismatch = matches!(marker, Err(BucketError::Mismatch(_)));
        metrics::gauge!("quirelog_bucket_mismatch").set(u8::from(is_mismatch));
        metrics::counter!("quirelog_marker_failures_total").increment(marker.is_err().into());
        self.status.send_modify(|status| {
            match &marker {
                Err(error) if is_mismatch && status.marker != marker => tracing::error!(%error, "refusing the bucket"),
                Err(error) if status.marker.is_ok() => tracing::warn!(%error, "cannot use the marker object"),
                _ => {}
            }
            status.marker = marker;
        });
    }

    /// `receipt` is `None` if the shard was rolled back.
    fn publish_shard(&self, shard: ShardId, receipt: Option<Receipt>) {
        self.status.send_modify(|status| {
            let current = &mut status.shards[usize::from(shard.0)];
            if receipt.is_none() && !current.is_rolled_back {
                tracing::error!(%shard, "{}", Rejection::RolledBack);
            }
            let generation = receipt.unwrap_or_default().generation;
            *current = ShardStatus { generation, is_rolled_back: receipt.is_none() };
            let rolled_back_count = status.shards.iter().filter(|shard| shard.is_rolled_back).count();
            metrics::gauge!("quirelog_rolled_back_shards").set(rolled_back_count as f64);
        });
    }

    fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shard_count).map(ShardId)
    }
}
