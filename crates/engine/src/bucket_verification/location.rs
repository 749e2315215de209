//! Keeps all serving processes on one copy of the cluster's objects.
//!
//! A copy has the cluster's marker too, so the control group records which location is in use. A process with another one
//! moves the cluster there only if the copy lacks no object, and every other member has written a move request to it. The
//! location thus never moves while one of its users stays a member, and a process checks it again before it uses a newly
//! assigned slot. A former member that cannot reach the control group is stopped by a fence in each shard.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use quirelog_format::get_generation;
use quirelog_pages::bulk::BulkLocation;
use quirelog_protocol::Store;
use quirelog_protocol::control::{ControlCommand, ControlReply, ControlRequest, RecordedLocation};
use quirelog_protocol::shard::LocationVersion;
use tokio::time::{Instant, sleep, timeout};

use super::BucketVerifier;
use super::fenced_store::FencedStore;
use super::identity::describe_store_failure;
use super::moves::MemberAttempts;
use crate::cluster_metadata::{BucketError, Marker};
use crate::engine::Membership;
use crate::error::{Error, Result};

const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// A confirmation lasts for two of these, which is far less than the absence that precedes a move.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(500);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// The control group's newest answer.
#[derive(Default)]
pub(super) struct LocationStatus {
    recorded: Option<RecordedLocation>,
    map_version: u64,
}

fn includes_location(recorded: &RecordedLocation, own: &BulkLocation) -> bool {
    recorded.path == own.path && recorded.endpoint_hashes.contains(&own.endpoint_hash)
}

impl BucketVerifier {
    /// Wraps `store` for all commands that report a change of objects.
    pub(crate) fn create_fenced_store(&self, store: Arc<dyn Store>) -> Arc<dyn Store> {
        Arc::new(FencedStore { store, confirmed_version: self.confirmed_version.clone() })
    }

    pub(super) async fn watch_location(&self, membership: &Membership) {
        futures::join!(self.read_location_after_changes(membership), self.confirm_writes());
    }

    /// A process that was paused through a move may finish an upload before it gets the new map. The gate withholds that
    /// result until the control group has answered again. Writes continue while that group is down, since nothing moves then.
    async fn confirm_writes(&self) {
        if self.location.is_none() {
            return;
        }
        loop {
            let started_at = Instant::now();
            let confirm = self.call_location(ControlRequest::GetLocation);
            let deadline = match timeout(CONFIRMATION_TIMEOUT, confirm).await {
                Ok(Ok(_)) => started_at,
                // After a pause, the request has not had its time.
                _ if started_at.elapsed() > 2 * CONFIRMATION_TIMEOUT => continue,
                _ => Instant::now() + CONFIRMATION_TIMEOUT,
            };
            self.gate.confirm_until(deadline + 2 * CONFIRMATION_INTERVAL);
            sleep(CONFIRMATION_INTERVAL).await;
        }
    }

    async fn read_location_after_changes(&self, membership: &Membership) {
        while self.location.is_some() {
            let checked_version = self.location_status.borrow().map_version;
            membership.wait_for_routes(|routes| routes.map.version > checked_version).await;
            let map = membership.get_routes().map.clone();
            if !self.call_location(ControlRequest::GetLocation).await.is_ok_and(|(_, version)| version >= map.version) {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Waits until the gate reflects the location as of `map_version`.
    pub(crate) async fn wait_for_location(&self, map_version: u64) -> Result<()> {
        let mut receiver = self.location_status.subscribe();
        let check = receiver.wait_for(|status| self.location.is_none() || status.map_version >= map_version);
        let result = timeout(CHECK_TIMEOUT, check).await.map(drop);
        result.map_err(|_| Error::unavailable("the control group has not confirmed the location of the bucket"))
    }

    /// For a start while the control group has no leader. This process is then like a member that has been cut off since that
    /// state. A claim or a move needs the leader, so this fails unless the state already names this process's location.
    pub(crate) async fn adopt_replica_state(&self) -> Result<(), BucketError> {
        let state = match self.store.call_control(ControlRequest::ReadReplica).await {
            Ok(ControlReply::ReplicaState(state)) => state,
            other => return Err(describe_store_failure("ReadReplica", other)),
        };
        let generation = get_generation(self.fetch_map().await?.version);
        let has_own_location = self.location.as_ref().is_none_or(|own| {
            state
                .location
                .as_ref()
                .is_some_and(|recorded| includes_location(recorded, own) && recorded.generation == generation)
        });
        let identity = state.identity.filter(|_| has_own_location && get_generation(state.map_version) == generation);
        let identity = identity.ok_or_else(|| {
            BucketError::Unavailable(
                "the control group has no leader, and has not recorded this bucket and prefix".to_owned(),
            )
        })?;
        self.identity.get_or_init(|| identity);
        self.record_confirmation(state.location.as_ref(), state.map_version);
        self.publish_location(state.location, state.map_version);
        Ok(())
    }

    /// Does nothing while the control group names another location.
    pub(crate) fn open_gate(&self) {
        let status = self.location_status.borrow();
        if !self.is_other_location(&status) {
            self.gate.open();
        }
    }

    /// Returns once this process may use its location, in which it has read `marker`.
    pub(super) async fn check_location(&self, marker: &Marker) -> Result<(), BucketError> {
        let Some(own) = &self.location else { return Ok(()) };
        let mut attempts = MemberAttempts::default();
        loop {
            let map = self.fetch_map().await?;
            let generation = get_generation(map.version);
            let update_location = |recorded: &RecordedLocation| {
                // Only a process that shares this bucket can have named its endpoint in this marker.
                let new_endpoints =
                    marker.new_endpoints.iter().filter(|(move_count, _)| *move_count == recorded.move_count);
                let endpoint_hashes =
                    new_endpoints.map(|(_, hash)| hash).chain(&recorded.endpoint_hashes).copied().collect();
                RecordedLocation {
                    endpoint_hashes,
                    generation: generation.max(recorded.generation),
                    ..recorded.clone()
                }
            };
            let is_current = |recorded: &RecordedLocation| {
                includes_location(recorded, own) && update_location(recorded) == *recorded
            };
            let known_location = self.location_status.borrow().recorded.clone();
            if let Some(recorded) = known_location.filter(is_current) {
                return self.check_marker_progress(&recorded, marker).await;
            }
            let create_location = |move_count| {
                let endpoint_hashes = BTreeSet::from([own.endpoint_hash]);
                RecordedLocation {
                    path: own.path.clone(),
                    endpoint_hashes,
                    move_count,
                    generation,
                    marker_receipts: Vec::new(),
                }
            };
            let (expected, _) = self.call_location(ControlRequest::GetLocation).await?;
            let (location, map_version) = match &expected {
                None => {
                    // An upgraded cluster can have objects and no recorded location, and this may be a stale copy of them.
                    let location = RecordedLocation { generation: 0, ..create_location(0) };
                    let missing_objects =
                        self.list_objects_missing_for_move(&location, marker, generation, None).await?;
                    self.check_missing_objects(&location, &missing_objects, "0").await?;
                    (create_location(0), None)
                }
                Some(recorded) if is_current(recorded) => return self.check_marker_progress(recorded, marker).await,
                Some(recorded) if includes_location(recorded, own) => (update_location(recorded), None),
                Some(recorded) => {
                    let can_move = recorded.path == own.path || !self.has_verified_marker();
                    if !self.attempt_move(own, &map, recorded, can_move, &mut attempts).await? {
                        continue;
                    }
                    // The move applies only at `map.version`, so any later reply of the control group has its outcome.
                    let fence = LocationVersion { map_version: map.version, move_count: recorded.move_count + 1 };
                    let missing_objects =
                        self.list_objects_missing_for_move(recorded, marker, generation, Some(fence)).await?;
                    self.check_missing_objects(recorded, &missing_objects, &(recorded.move_count + 1).to_string())
                        .await?;
                    tracing::info!(from = recorded.path, to = own.path, "moving the cluster's location");
                    (create_location(recorded.move_count + 1), Some(map.version))
                }
            };
            let command = ControlCommand::RecordLocation { expected, location, map_version };
            self.call_location(ControlRequest::Change(command)).await?;
        }
    }

    /// Copies the receipts of a marker that this process has written to the control group, for `check_marker_progress`.
    pub(crate) async fn record_marker_progress(&self, marker: &Marker) {
        let Some(expected) = self.find_own_location().filter(|_| self.gate.check().is_ok()) else { return };
        let mut location = expected.clone();
        location.marker_receipts.resize(marker.shards.len(), Default::default());
        for (receipt, record) in location.marker_receipts.iter_mut().zip(&marker.shards) {
            *receipt = record.receipt.max(*receipt);
        }
        if location != expected {
            let command = ControlCommand::RecordLocation { expected: Some(expected), location, map_version: None };
            // After a failure, the call for the next marker repeats it.
            let _ = self.call_location(ControlRequest::Change(command)).await;
        }
    }

    pub(super) fn find_own_location(&self) -> Option<RecordedLocation> {
        let status = self.location_status.borrow();
        status.recorded.clone().filter(|_| !self.is_other_location(&status))
    }

    /// Returns the location and the map version of the reply to `request`.
    async fn call_location(&self, request: ControlRequest) -> Result<(Option<RecordedLocation>, u64), BucketError> {
        match self.store.call_control(request).await {
            Ok(ControlReply::Location { location, map_version }) => {
                self.record_confirmation(location.as_ref(), map_version);
                self.publish_location(location.clone(), map_version);
                Ok((location, map_version))
            }
            other => Err(describe_store_failure("a request for the location", other)),
        }
    }

    fn record_confirmation(&self, recorded: Option<&RecordedLocation>, map_version: u64) {
        if recorded.zip(self.location.as_ref()).is_none_or(|(recorded, own)| includes_location(recorded, own)) {
            let move_count = recorded.map_or(0, |recorded| recorded.move_count);
            let mut version = self.confirmed_version.lock();
            *version = Some(LocationVersion { map_version, move_count }).max(*version);
        }
    }

    fn publish_location(&self, recorded: Option<RecordedLocation>, map_version: u64) {
        self.location_status.send_modify(|status| {
            if map_version >= status.map_version {
                *status = LocationStatus { recorded, map_version };
            }
            if self.is_other_location(status) {
                self.gate.close("the cluster uses another bucket, prefix or endpoint than this process".to_owned());
            }
        });
    }

    fn is_other_location(&self, status: &LocationStatus) -> bool {
        status
            .recorded
            .as_ref()
            .zip(self.location.as_ref())
            .is_some_and(|(recorded, own)| !includes_location(recorded, own))
    }
}
