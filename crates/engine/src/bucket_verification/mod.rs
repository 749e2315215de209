//! Keeps this process out of a bucket and prefix that are not the cluster's: those of another cluster, a second copy, or a
//! copy that lacks objects. It also reports whether this process can reach them.

mod access;
mod completeness;
mod copy_detection;
mod fenced_store;
mod identity;
mod location;
mod moves;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use quirelog_format::{ClusterIdentity, ShardId};
use quirelog_pages::bulk::{BulkGate, BulkLocation};
use quirelog_protocol::Store;
use quirelog_protocol::control::{ClusterMap, ControlReply, ControlRequest, ServerId};
use quirelog_protocol::shard::LocationVersion;
use tokio::sync::watch;

use self::access::CheckSeries;
use self::identity::describe_store_failure;
use self::location::LocationStatus;
use crate::cluster_metadata::{BucketError, ClusterMetadata, Marker};
use crate::engine::Membership;

pub struct BucketVerifier {
    pub(crate) store: Arc<dyn Store>,
    pub(crate) metadata: Arc<ClusterMetadata>,
    pub(crate) gate: BulkGate,
    pub(crate) server: ServerId,
    shard_count: u16,
    /// `None` for a bulk store that cannot move, and for a tool.
    pub(crate) location: Option<BulkLocation>,
    identity: OnceLock<ClusterIdentity>,
    /// Set by `refuse_bucket`.
    mismatch: OnceLock<BucketError>,
    has_started: AtomicBool,
    /// The last one that `verify_marker` has accepted.
    verified_marker: Mutex<Option<Marker>>,
    location_status: watch::Sender<LocationStatus>,
    /// The last reply of the control group that allowed `location`.
    confirmed_version: Arc<Mutex<Option<LocationVersion>>>,
    has_passed_copy_check: AtomicBool,
    access_checks: Mutex<Option<CheckSeries>>,
}

impl BucketVerifier {
    pub(crate) fn new(
        store: Arc<dyn Store>,
        metadata: ClusterMetadata,
        gate: BulkGate,
        server: ServerId,
        shard_count: u16,
        location: Option<BulkLocation>,
    ) -> Self {
        Self {
            store,
            metadata: Arc::new(metadata),
            gate,
            server,
            shard_count,
            location,
            identity: OnceLock::new(),
            mismatch: OnceLock::new(),
            has_started: AtomicBool::new(false),
            verified_marker: Mutex::default(),
            location_status: Default::default(),
            confirmed_version: Default::default(),
            has_passed_copy_check: AtomicBool::new(false),
            access_checks: Mutex::default(),
        }
    }

    /// `None` until the first process of a new cluster has reached the bucket.
    pub fn get_identity(&self) -> Option<ClusterIdentity> {
        self.identity.get().copied()
    }

    /// From now on the process serves, so it keeps trying a move that a starting process would give up.
    pub(crate) fn finish_start(&self) {
        self.has_started.store(true, Ordering::Relaxed);
    }

    pub(crate) async fn run_background_checks(&self, membership: &Membership) {
        futures::join!(self.watch_location(membership), self.finish_copy_check(), self.report_access());
    }

    /// Checks the location in which `load_marker` has returned `marker`, and closes the gate on a mismatch. The caller opens it.
    pub(crate) async fn verify_marker(&self, marker: Result<Marker, BucketError>) -> Result<Marker, BucketError> {
        let verify = async {
            self.check_mismatch()?;
            let marker = marker?;
            self.check_location(&marker).await?;
            // `check_for_copy` may have refused the bucket meanwhile.
            self.check_mismatch().map(|()| marker)
        };
        let result = verify.await;
        match &result {
            Ok(marker) => *self.verified_marker.lock() = Some(marker.clone()),
            Err(error @ BucketError::Mismatch(_)) => self.gate.close(error.to_string()),
            Err(BucketError::Unavailable(_)) => {}
        }
        result
    }

    pub(crate) fn has_verified_marker(&self) -> bool {
        self.verified_marker.lock().is_some()
    }

    /// Fails once the bucket has been refused for the lifetime of this process.
    pub(crate) fn check_mismatch(&self) -> Result<(), BucketError> {
        self.mismatch.get().cloned().map_or(Ok(()), Err)
    }

    /// Keeps this process out of the bucket until it restarts. Returns the first such error.
    fn refuse_bucket(&self, reason: String) -> BucketError {
        let error = self.mismatch.get_or_init(|| BucketError::Mismatch(reason));
        self.gate.close(error.to_string());
        error.clone()
    }

    /// A store client answers from its own copy.
    pub(crate) async fn fetch_map(&self) -> Result<Arc<ClusterMap>, BucketError> {
        match self.store.call_control(ControlRequest::WatchMap { known_version: 0 }).await {
            Ok(ControlReply::Map(map)) => Ok(map),
            other => Err(describe_store_failure("WatchMap", other)),
        }
    }

    pub(crate) fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shard_count).map(ShardId)
    }
}
