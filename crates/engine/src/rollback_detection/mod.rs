//! Ties this process to one cluster and one history.
//!
//! The shards themselves refuse requests once they lack a receipt. This module carries receipts through the marker
//! object to processes that were not there to get them, reports a refusal, and keeps the process out of a bucket that
//! is not the cluster's. Small sessions depend on the bucket only while their shard's history is in doubt.

mod access;
mod completeness;
mod evidence;
mod fenced_store;
mod generation;
mod identity;
mod location;
mod marker;
mod monitor;
mod quiet_period;
mod receipt_objects;
mod replacement;
mod startup_verification;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use quirelog_format::{ClusterIdentity, ShardId, get_generation};
use quirelog_pages::bulk::{BulkGate, BulkLocation, BulkStore};
use quirelog_protocol::Store;
use quirelog_protocol::control::{ClusterMap, ClusterSettings, ControlReply, ControlRequest, ServerId};
use quirelog_protocol::shard::{LocationVersion, Receipt, Rejection};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::access::CheckSeries;
use self::evidence::EvidenceObjects;
use self::identity::describe_store_failure;
use self::location::LocationStatus;
use self::marker::{Bucket, BucketError, Marker};
use crate::engine::EngineConfig;
use crate::error::{Error, Result};

/// How long a starting process waits for the bucket before it serves small sessions without it.
const START_TIMEOUT: Duration = Duration::from_secs(3);
const START_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The cluster version from which the store knows of holds, of the location and of access to the bucket.
const MIN_CHECK_VERSION: u32 = 4;

pub struct RollbackDetector {
    store: Arc<dyn Store>,
    bucket: Bucket,
    gate: BulkGate,
    server: ServerId,
    shard_count: u16,
    location: Option<BulkLocation>,
    receipt_directory: Option<PathBuf>,
    identity: OnceLock<ClusterIdentity>,
    refusal: OnceLock<BucketError>,
    has_started: AtomicBool,
    status: watch::Sender<Status>,
    location_status: watch::Sender<LocationStatus>,
    /// The last reply of the control group that allowed `location`. `None` before `MIN_CHECK_VERSION`.
    confirmed_version: Arc<Mutex<Option<LocationVersion>>>,
    /// The shards that `check_replacement` has yet to compare. `None` once it has passed.
    unchecked_shards: Mutex<Option<BTreeSet<ShardId>>>,
    has_recorded_unchecked_use: AtomicBool,
    /// The shards whose poll is overdue.
    silent_shards: watch::Sender<BTreeSet<ShardId>>,
    /// As of the last listing.
    evidence: watch::Sender<EvidenceObjects>,
    /// As of the last listing during a hold. Unlike `evidence`, it is read before the marker has been verified.
    hold_evidence: tokio::sync::Mutex<EvidenceObjects>,
    access_checks: Mutex<Option<CheckSeries>>,
}

struct Status {
    /// By `ShardId`.
    shards: Vec<ShardStatus>,
    /// The result of the last check of the bucket.
    marker: Result<Marker, BucketError>,
    has_read_marker: bool,
}

#[derive(Clone, Copy, Default)]
struct ShardStatus {
    generation: u64,
    /// From the shard's last answer.
    receipt: Option<Receipt>,
    is_rolled_back: bool,
    /// The highest generation in a marker that this process, or an earlier run of it, has read.
    recorded_generation: u64,
    /// The highest generation that the shard's leader has shown to be current, for want of a marker.
    checked_generation: Option<u64>,
}

/// For a process other than a serving process that writes the cluster's objects. Claims the location if the cluster has
/// none, and fails unless it is known to be the cluster's.
pub async fn claim_bucket(
    store: Arc<dyn Store>,
    bulk: Arc<dyn BulkStore>,
    settings: ClusterSettings,
) -> anyhow::Result<()> {
    let detector = RollbackDetector::create_for_tool(store, bulk, settings);
    detector.start().await?;
    if detector.status.borrow().marker.is_err() {
        detector.load_marker().await?;
    }
    Ok(())
}

/// For a process that uses the shards while no serving process may run. Checks the bucket once for each shard that awaits
/// that after a reboot.
pub async fn complete_startup_verification(store: Arc<dyn Store>, bulk: Arc<dyn BulkStore>, settings: ClusterSettings) {
    let detector = RollbackDetector::create_for_tool(store, bulk, settings);
    detector.report_bucket_check(detector.list_shards().collect()).await;
}

impl RollbackDetector {
    pub fn new(
        store: Arc<dyn Store>,
        bulk: Arc<dyn BulkStore>,
        gate: BulkGate,
        settings: ClusterSettings,
        server: ServerId,
        config: &EngineConfig,
    ) -> Self {
        let ClusterSettings { cluster_id: cluster, shard_count, .. } = settings;
        let shards = vec![ShardStatus::default(); shard_count.into()];
        let status = Status { shards, marker: Err(create_start_timeout_error()), has_read_marker: false };
        Self {
            store,
            bucket: Bucket { store: bulk, cluster },
            gate,
            server,
            shard_count,
            location: config.bulk_location.clone(),
            receipt_directory: config.receipt_directory.clone(),
            identity: OnceLock::new(),
            refusal: OnceLock::new(),
            has_started: AtomicBool::new(false),
            status: watch::Sender::new(status),
            location_status: Default::default(),
            confirmed_version: Default::default(),
            unchecked_shards: Mutex::new(Some((0..shard_count).map(ShardId).collect())),
            has_recorded_unchecked_use: AtomicBool::new(false),
            silent_shards: Default::default(),
            evidence: Default::default(),
            hold_evidence: Default::default(),
            access_checks: Mutex::default(),
        }
    }

    fn create_for_tool(store: Arc<dyn Store>, bulk: Arc<dyn BulkStore>, settings: ClusterSettings) -> Self {
        let server = ServerId(quirelog_random::draw_value());
        Self::new(store, bulk, BulkGate::default(), settings, server, &EngineConfig::default())
    }

    /// Checks the bucket once, and fails if it is not the cluster's. The gate is closed until a check has passed.
    pub async fn start(&self) -> anyhow::Result<()> {
        self.gate.close("the marker has not been read yet".to_owned());
        self.refuse_unrecorded_uploads();
        // A wait for the control group must not count as an outage of the bucket.
        while let Err(error) = self.record_identity(None).await {
            tracing::warn!(%error, "waiting for the control group");
            sleep(START_RETRY_DELAY).await;
        }
        let marker = tokio::select! {
            biased;
            marker = self.read_first_marker() => marker,
            never = self.report_bucket_checks(|| async { self.list_shards().collect() }) => match never {},
        };
        match &marker {
            Ok(_) => {}
            Err(error @ BucketError::Mismatch(_)) => return Err(error.clone().into()),
            Err(error @ BucketError::Unavailable(_)) => {
                tracing::warn!(%error, "starting without bulk storage");
                self.gate.close(error.to_string());
            }
        }
        self.publish_marker(marker);
        self.check_replacement_at_start().await?;
        self.has_started.store(true, Ordering::Relaxed);
        Ok(())
    }

    async fn read_first_marker(&self) -> Result<Marker, BucketError> {
        let poll_shards = join_all(self.list_shards().map(|shard| self.poll_shard(shard)));
        if self.identity.get().is_none() {
            // The first claim of a bucket asks the shards, which hold requests after a reboot. That is no outage either.
            poll_shards.await;
        } else if self.fetch_map().await.is_ok_and(|map| get_generation(map.version) > 0) {
            // The gate must not open for a generation that the marker lacks.
            let _ = timeout(START_TIMEOUT, poll_shards).await;
        }
        let mut marker = Err(create_start_timeout_error());
        let check_bucket = async {
            loop {
                marker = self.load_marker().await;
                let Err(BucketError::Unavailable(_)) = marker else { return };
                sleep(START_RETRY_DELAY).await;
            }
        };
        let _ = timeout(START_TIMEOUT, check_bucket).await;
        self.accept_marker(marker).await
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

    async fn read_current_marker(&self) -> Result<Marker, BucketError> {
        self.accept_marker(self.load_marker().await).await
    }

    /// Checks the location, makes every later request to a shard carry its receipt, and opens or closes the gate.
    async fn accept_marker(&self, marker: Result<Marker, BucketError>) -> Result<Marker, BucketError> {
        let check = async {
            self.refusal.get().cloned().map_or(Ok(()), Err)?;
            let marker = marker?;
            self.check_location(&marker).await?;
            if self.has_started.load(Ordering::Relaxed) {
                self.record_unchecked_use().await;
                // The background check may have refused the bucket meanwhile.
                self.refusal.get().cloned().map_or(Ok(()), Err)?;
            }
            Ok(marker)
        };
        let marker = check.await;
        match &marker {
            Ok(marker) => {
                for (shard, record) in self.list_shards().zip(&marker.shards) {
                    self.store.require_receipt(shard, record.receipt);
                }
                self.record_generations(marker.shards.iter().map(|record| record.receipt));
                if self.list_unrecorded_shards(marker).is_empty() {
                    self.open_gate();
                } else {
                    self.gate.close("a forced recovery is not yet recorded in the bucket".to_owned());
                }
            }
            Err(error @ BucketError::Mismatch(_)) => self.gate.close(error.to_string()),
            Err(BucketError::Unavailable(_)) => {}
        }
        marker
    }

    /// Keeps this process out of the bucket until it restarts. Returns the first such refusal.
    fn refuse_bucket(&self, reason: String) -> BucketError {
        let error = self.refusal.get_or_init(|| BucketError::Mismatch(reason));
        self.gate.close(error.to_string());
        error.clone()
    }

    /// A store client answers from its own copy.
    async fn fetch_map(&self) -> Result<Arc<ClusterMap>, BucketError> {
        match self.store.call_control(ControlRequest::WatchMap { known_version: 0 }).await {
            Ok(ControlReply::Map(map)) => Ok(map),
            other => Err(describe_store_failure("WatchMap", other)),
        }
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
            status.has_read_marker |= marker.is_ok();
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
            *current = ShardStatus { generation, receipt, is_rolled_back: receipt.is_none(), ..*current };
            let rolled_back_count = status.shards.iter().filter(|shard| shard.is_rolled_back).count();
            metrics::gauge!("quirelog_rolled_back_shards").set(rolled_back_count as f64);
        });
    }

    fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shard_count).map(ShardId)
    }
}

fn create_start_timeout_error() -> BucketError {
    BucketError::Unavailable(format!("no response within {START_TIMEOUT:?}"))
}
