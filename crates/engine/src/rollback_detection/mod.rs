//! Ties this process to one history of each shard.
//!
//! A shard refuses requests once it lacks a consistency token, which is a `Receipt` or a `KnownHistory`. This module carries the
//! tokens through the bucket to processes that were not there to get them, and reports such a refusal. Small sessions depend on
//! the bucket only while their shard's history is unverified.

mod availability;
mod generation;
mod monitor;
mod poll_schedule;
mod startup_verification;
mod token_exchange;
mod token_objects;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Once};
use std::time::Duration;

use futures::future::join_all;
use quirelog_format::{ShardId, get_generation};
use quirelog_pages::bulk::{BulkGate, BulkLocation, BulkStore};
use quirelog_protocol::Store;
use quirelog_protocol::control::{ClusterSettings, ServerId};
use quirelog_protocol::shard::{Receipt, Rejection};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::bucket_verification::BucketVerifier;
use crate::cluster_metadata::{BucketError, ClusterMetadata, Marker, ShardRecord, TokenSets};
use crate::engine::CONTROL_SILENCE_TIMEOUT;
use crate::error::{Error, Result};

/// How long a starting process waits for the bucket before it serves small sessions without it.
const START_TIMEOUT: Duration = Duration::from_secs(3);
const START_RETRY_DELAY: Duration = Duration::from_millis(100);
/// After this time the process starts, and the verifier repeats its check for a copy in the background.
const COPY_CHECK_TIMEOUT: Duration = Duration::from_secs(15);

pub struct RollbackDetector {
    store: Arc<dyn Store>,
    metadata: Arc<ClusterMetadata>,
    verifier: Arc<BucketVerifier>,
    receipt_directory: Option<PathBuf>,
    receipt_file_attachment: Once,
    status: watch::Sender<Status>,
    /// The shards whose poll is overdue.
    silent_shards: watch::Sender<BTreeSet<ShardId>>,
    /// Notified when a silent shard answers again.
    shard_returned: Notify,
    /// As of the last listing. They are read before the marker is verified, so they may be another cluster's.
    token_sets: tokio::sync::Mutex<TokenSets>,
}

struct Status {
    /// By `ShardId`.
    shards: Vec<ShardStatus>,
    /// The result of the last check of the bucket.
    marker: Result<Marker, BucketError>,
    /// Whether `marker` has ever been `Ok`.
    has_read_marker: bool,
}

#[derive(Clone, Copy, Default)]
struct ShardStatus {
    generation: u64,
    /// From the shard's last answer.
    receipt: Option<Receipt>,
    is_rolled_back: bool,
    /// The start of the first poll since the last answer.
    unanswered_since: Option<Instant>,
    /// The highest generation in a marker that this process, or an earlier run of it, has read.
    recorded_generation: u64,
    /// The highest generation that the shard's leader has shown to be current, for want of a marker.
    checked_generation: Option<u64>,
    /// From the last marker that this process could read.
    marker_record: ShardRecord,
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
        detector.verifier.load_marker().await?;
    }
    Ok(())
}

/// For a process that uses the shards while no serving process may run. Checks the bucket for the shards that await that
/// after a reboot, until each has answered a poll or failed it.
pub async fn complete_startup_verification(store: Arc<dyn Store>, bulk: Arc<dyn BulkStore>, settings: ClusterSettings) {
    let detector = RollbackDetector::create_for_tool(store, bulk, settings);
    tokio::select! {
        biased;
        _ = join_all(detector.list_shards().map(|shard| detector.poll_shard(shard))) => {}
        never = detector.report_bucket_checks(|| async { detector.list_shards().collect() }) => match never {},
    }
}

impl RollbackDetector {
    pub(crate) fn new(verifier: Arc<BucketVerifier>, receipt_directory: Option<PathBuf>) -> Self {
        let shards = verifier.list_shards().map(|_| ShardStatus::default()).collect();
        Self {
            store: verifier.store.clone(),
            metadata: verifier.metadata.clone(),
            verifier,
            receipt_directory,
            receipt_file_attachment: Once::new(),
            status: watch::Sender::new(Status {
                shards,
                marker: Err(create_start_timeout_error()),
                has_read_marker: false,
            }),
            silent_shards: Default::default(),
            token_sets: Default::default(),
            shard_returned: Notify::new(),
        }
    }

    fn create_for_tool(store: Arc<dyn Store>, bulk: Arc<dyn BulkStore>, settings: ClusterSettings) -> Self {
        let (metadata, server) =
            (ClusterMetadata::new(bulk, settings.cluster_id), ServerId(quirelog_random::draw_value()));
        let verifier = BucketVerifier::new(store, metadata, BulkGate::default(), server, settings.shard_count, None);
        Self::new(Arc::new(verifier), None)
    }

    /// Checks the bucket once, and fails if it is not the cluster's. The gate is closed until a check has passed.
    pub async fn start(&self) -> anyhow::Result<()> {
        self.verifier.gate.close("the marker has not been read yet".to_owned());
        // A wait for the control group must not count as an outage of the bucket.
        while !matches!(timeout(CONTROL_SILENCE_TIMEOUT, self.verifier.fetch_identity()).await, Ok(Ok(_))) {
            match self.verifier.adopt_replica_state().await {
                Ok(()) => {
                    tracing::warn!("the control group has no leader; starting from the state of one of its replicas")
                }
                Err(error) => {
                    tracing::warn!(%error, "waiting for the control group");
                    sleep(START_RETRY_DELAY).await;
                }
            }
        }
        self.attach_receipt_file();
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
                self.verifier.gate.close(error.to_string());
            }
        }
        self.publish_marker(marker);
        self.check_for_copy_at_start().await?;
        self.verifier.finish_start();
        Ok(())
    }

    /// Fails only for an incomplete copy. A shard or a bucket that is down must not prevent the start.
    async fn check_for_copy_at_start(&self) -> Result<(), BucketError> {
        // A shard in its startup verification needs the published tokens meanwhile.
        let watch_shards = join_all(self.list_shards().map(|shard| self.watch_shard(shard, || None)));
        let result = tokio::select! {
            biased;
            result = timeout(COPY_CHECK_TIMEOUT, self.verifier.check_for_copy()) => result,
            _ = async { futures::join!(watch_shards, self.publish_tokens_of_silent_shards(), self.watch_startup_verifications()) } => Ok(Ok(())),
        };
        self.silent_shards.send_modify(|shards| shards.clear());
        match result {
            Ok(Err(error @ BucketError::Mismatch(_))) => Err(error),
            _ => Ok(()),
        }
    }

    /// Does nothing before the cluster's identity is known, and after the first call that follows. The file's name keeps apart
    /// the receipts of clusters with the same id.
    fn attach_receipt_file(&self) {
        let (Some(directory), Some(identity)) = (&self.receipt_directory, self.verifier.get_identity()) else { return };
        self.receipt_file_attachment.call_once(|| {
            let location_hash = self.verifier.location.as_ref().map_or(0, BulkLocation::compute_hash);
            let path = directory.join(format!("receipts-{:016x}-{location_hash:016x}", identity.0));
            match self.store.attach_receipt_file(&path, self.create_publisher(identity)) {
                Ok(receipts) => self.record_generations(receipts),
                Err(error) => {
                    tracing::warn!(path = %path.display(), %error, "cannot start the thread of the receipt file");
                    metrics::counter!("quirelog_receipt_file_failures_total").increment(1);
                }
            }
        });
    }

    async fn read_first_marker(&self) -> Result<Marker, BucketError> {
        let poll_shards = join_all(self.list_shards().map(|shard| self.poll_shard(shard)));
        if self.verifier.get_identity().is_none() {
            // The first claim of a bucket asks the shards, which hold requests after a reboot. That is no outage either.
            poll_shards.await;
        } else if self.verifier.fetch_map().await.is_ok_and(|map| get_generation(map.version) > 0) {
            // The gate must not open for a generation that the marker lacks.
            let _ = timeout(START_TIMEOUT, poll_shards).await;
        }
        let mut marker = Err(create_start_timeout_error());
        let check_bucket = async {
            loop {
                marker = self.verifier.load_marker().await;
                let Err(BucketError::Unavailable(_)) = marker else { return };
                sleep(START_RETRY_DELAY).await;
            }
        };
        let _ = timeout(START_TIMEOUT, check_bucket).await;
        self.accept_marker(marker).await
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
        self.accept_marker(self.verifier.load_marker().await).await
    }

    /// Checks the location, makes every later request to a shard carry its receipt, and opens or closes the gate.
    async fn accept_marker(&self, marker: Result<Marker, BucketError>) -> Result<Marker, BucketError> {
        self.attach_receipt_file();
        let marker = self.verifier.verify_marker(marker).await?;
        for (shard, record) in self.list_shards().zip(&marker.shards) {
            self.store.require_receipt(shard, record.receipt);
        }
        self.record_generations(marker.shards.iter().map(|record| record.receipt));
        if self.has_unrecorded_generation(&marker) {
            self.verifier.gate.close("a forced recovery is not yet recorded in the bucket".to_owned());
        } else {
            self.verifier.open_gate();
        }
        Ok(marker)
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
            for (shard, record) in status.shards.iter_mut().zip(marker.iter().flat_map(|marker| &marker.shards)) {
                shard.marker_record = *record;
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
            *current = ShardStatus {
                generation,
                receipt,
                is_rolled_back: receipt.is_none(),
                unanswered_since: None,
                ..*current
            };
            let rolled_back_count = status.shards.iter().filter(|shard| shard.is_rolled_back).count();
            metrics::gauge!("quirelog_rolled_back_shards").set(rolled_back_count as f64);
        });
    }

    fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        self.verifier.list_shards()
    }
}

fn create_start_timeout_error() -> BucketError {
    BucketError::Unavailable(format!("no response within {START_TIMEOUT:?}"))
}
