//! Keeps all serving processes on one copy of the cluster's objects.
//!
//! A copy has the cluster's marker too, so the control group records which location is in use. A process with another one
//! moves the cluster there only if the copy lacks no object, and every other member has written a move request to it. The
//! location thus never moves while one of its users stays a member, and a process checks it again before it uses a newly
//! assigned slot. A former member that cannot reach the control group is stopped by a fence in each shard.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use object_store::path::Path;
use quirelog_format::get_generation;
use quirelog_pages::bulk::BulkLocation;
use quirelog_protocol::Store;
use quirelog_protocol::control::{
    ClusterMap, ControlCommand, ControlReply, ControlRequest, RecordedLocation, ServerId, ServerInfo,
};
use quirelog_protocol::shard::LocationVersion;
use quirelog_protocol::version::VersionRange;
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::fenced_store::FencedStore;
use super::identity::describe_store_failure;
use super::marker::{BucketError, Marker};
use super::{MIN_CHECK_VERSION, RollbackDetector};
use crate::engine::HEARTBEAT_INTERVAL;
use crate::engine::Membership;
use crate::error::{Error, Result};

/// For stopped processes to leave the map, or for a running one to find this process's endpoint in the marker. An attempt
/// takes 1 s plus its requests to the bucket, so a slow bucket extends the wait.
const MAX_MEMBER_ATTEMPT_COUNT: u32 = 10;
/// A process that pauses for a second leaves the map and then rejoins, so a move needs this many attempts in a row without one.
const MIN_ABSENT_ATTEMPT_COUNT: u32 = 5;
/// They last longer than the silence after which the control group removes a process.
const EXPIRY_HEARTBEAT_COUNT: u32 = 10;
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

/// The attempts of one wait for the other users of the recorded location.
#[derive(Default)]
struct MemberAttempts {
    /// Those that found one.
    present_count: u32,
    /// Those that have found none since.
    absent_count: u32,
    /// The move requests that exist. An error ends the wait, so no attempt repeats the request for one of them.
    request_paths: BTreeSet<Path>,
}

fn includes_location(recorded: &RecordedLocation, own: &BulkLocation) -> bool {
    recorded.path == own.path && recorded.endpoint_hashes.contains(&own.endpoint_hash)
}

impl RollbackDetector {
    /// The store for all commands that report a change of objects.
    pub fn create_fenced_store(&self, membership: &Membership) -> Arc<dyn Store> {
        let (confirmed_version, routes) = (self.confirmed_version.clone(), membership.routes.clone());
        Arc::new(FencedStore { store: self.store.clone(), confirmed_version, routes })
    }

    pub async fn watch_location(&self, membership: &Membership) {
        futures::join!(
            self.read_location_after_changes(membership),
            self.confirm_writes(membership),
            self.finish_replacement_check()
        );
    }

    /// A process that was paused through a move may finish an upload before it gets the new map. The gate withholds that
    /// result until the control group has answered again. Writes continue while that group is down, since nothing moves then.
    async fn confirm_writes(&self, membership: &Membership) {
        if self.location.is_none() {
            return;
        }
        membership.wait_for_routes(|routes| routes.map.cluster_version >= MIN_CHECK_VERSION).await;
        loop {
            let started_at = Instant::now();
            let confirm = async {
                // After a forced recovery that lowered the cluster version, store nodes may be unable to decode the request.
                if membership.get_routes().map.cluster_version < MIN_CHECK_VERSION {
                    return Ok(());
                }
                self.call_location(ControlRequest::GetLocation).await.map(drop)
            };
            let deadline = match timeout(CONFIRMATION_TIMEOUT, confirm).await {
                Ok(Ok(())) => started_at,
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
            if map.cluster_version < MIN_CHECK_VERSION {
                self.publish_location(None, map.version);
            } else if !self
                .call_location(ControlRequest::GetLocation)
                .await
                .is_ok_and(|(_, version)| version >= map.version)
            {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Waits until the gate reflects the location as of `map_version`.
    pub async fn wait_for_location(&self, map_version: u64) -> Result<()> {
        let mut receiver = self.location_status.subscribe();
        let check = receiver.wait_for(|status| self.location.is_none() || status.map_version >= map_version);
        let result = timeout(CHECK_TIMEOUT, check).await.map(drop);
        result.map_err(|_| Error::unavailable("the control group has not confirmed the location of the bucket"))
    }

    /// Does nothing while the control group names another location.
    pub(super) fn open_gate(&self) {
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
            if map.cluster_version < MIN_CHECK_VERSION {
                return self.check_marker_path(own, marker.clone()).await;
            }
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
                None => (create_location(0), None),
                Some(recorded) if is_current(recorded) => return self.check_marker_progress(recorded, marker).await,
                Some(recorded) if includes_location(recorded, own) => (update_location(recorded), None),
                Some(recorded) => {
                    let can_move = recorded.path == own.path || !self.status.borrow().has_read_marker;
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

    /// Before `MIN_CHECK_VERSION`, only the marker records the path. The previous release leaves it out when it writes one.
    async fn check_marker_path(&self, own: &BulkLocation, mut marker: Marker) -> Result<(), BucketError> {
        let mut attempts = MemberAttempts::default();
        while !self.status.borrow().has_read_marker {
            let Some(path) = marker.path.clone().filter(|path| *path != own.path) else { break };
            // The hash takes the place of `move_count` in the names of objects.
            let move_count = xxh3_64(path.as_bytes());
            let recorded = RecordedLocation { path, move_count, ..RecordedLocation::default() };
            let map = self.fetch_map().await?;
            if !self.attempt_move(own, &map, &recorded, true, &mut attempts).await? {
                marker = self.load_marker().await?;
                continue;
            }
            let missing_objects =
                self.list_objects_missing_for_move(&recorded, &marker, get_generation(map.version), None).await?;
            // A process that has made the move meanwhile may have added objects.
            marker = self.load_marker().await?;
            if marker.path.as_ref() == Some(&recorded.path) {
                self.check_missing_objects(&recorded, &missing_objects, &format!("{move_count:016x}")).await?;
                marker.path = Some(own.path.clone());
                self.bucket.write_marker(&marker).await?;
            }
        }
        Ok(())
    }

    /// Copies the receipts of each marker that this process has written to the control group, for `check_marker_progress`.
    pub async fn record_marker_progress(&self, membership: &Membership) {
        let mut status = self.status.subscribe();
        while self.location.is_some() {
            status.changed().await.expect("self holds the sender");
            if !self.is_designated_writer(&membership.get_routes().map) || self.gate.check().is_err() {
                continue;
            }
            let marker = status.borrow_and_update().marker.clone();
            let (Ok(marker), Some(expected)) = (marker, self.find_own_location()) else { continue };
            let mut location = expected.clone();
            location.marker_receipts.resize(marker.shards.len(), Default::default());
            for (receipt, record) in location.marker_receipts.iter_mut().zip(&marker.shards) {
                *receipt = record.receipt.max(*receipt);
            }
            if location != expected {
                let command = ControlCommand::RecordLocation { expected: Some(expected), location, map_version: None };
                // After a failure, the next change of the status repeats it.
                let _ = self.call_location(ControlRequest::Change(command)).await;
            }
        }
    }

    pub(super) fn find_own_location(&self) -> Option<RecordedLocation> {
        let status = self.location_status.borrow();
        status.recorded.clone().filter(|_| !self.is_other_location(&status))
    }

    /// Returns whether the cluster may move from `recorded` to `own` at the version of `map`. If not, it has waited for the
    /// next attempt.
    async fn attempt_move(
        &self,
        own: &BulkLocation,
        map: &ClusterMap,
        recorded: &RecordedLocation,
        can_move: bool,
        attempts: &mut MemberAttempts,
    ) -> Result<bool, BucketError> {
        let own_path = self.bucket.get_move_request_path(recorded, self.server);
        if can_move && map.servers.contains_key(&self.server) && attempts.request_paths.insert(own_path) {
            self.bucket.write_move_request(recorded, self.server).await?;
        }
        let other_user = self.find_other_user(map, recorded, &mut attempts.request_paths).await?;
        if can_move && other_user.is_none() {
            attempts.absent_count += 1;
            if attempts.absent_count > MIN_ABSENT_ATTEMPT_COUNT {
                return Ok(true);
            }
        } else {
            (attempts.present_count, attempts.absent_count) = (attempts.present_count + 1, 0);
            if attempts.present_count > MAX_MEMBER_ATTEMPT_COUNT {
                return Err(self.reject_copy(recorded, other_user, can_move));
            }
            if recorded.path == own.path {
                self.announce_endpoint((recorded.move_count, own.endpoint_hash)).await?;
            }
        }
        self.expire_silent_members().await;
        Ok(false)
    }

    /// Returns a member that may use `recorded`. One that started during an outage is a member whatever its location is.
    async fn find_other_user<'a>(
        &self,
        map: &'a ClusterMap,
        recorded: &RecordedLocation,
        request_paths: &mut BTreeSet<Path>,
    ) -> Result<Option<&'a ServerInfo>, BucketError> {
        for (server, info) in map.servers.iter().filter(|(server, _)| **server != self.server) {
            let path = self.bucket.get_move_request_path(recorded, *server);
            if !request_paths.contains(&path) && !self.bucket.has_object(&path).await? {
                return Ok(Some(info));
            }
            request_paths.insert(path);
        }
        Ok(None)
    }

    /// A starting process exits. A running one with `can_move` tries again, because `other_user` may only be late to reach
    /// the bucket. It loses its slots meanwhile if other processes can use theirs.
    fn reject_copy(&self, recorded: &RecordedLocation, other_user: Option<&ServerInfo>, can_move: bool) -> BucketError {
        let (name, path) = (other_user.map_or("another process", |info| &info.name), &recorded.path);
        if can_move && self.has_started.load(Ordering::Relaxed) {
            let error = BucketError::Unavailable(format!("{name} may still use the recorded location, {path}"));
            tracing::warn!(%error, "cannot move the cluster's location yet");
            return error;
        }
        self.refuse_bucket(format!(
            "this is a copy of the objects that {name} uses in {path}; to move them, stop all serving processes and then \
             copy them again"
        ))
    }

    /// The control group removes a silent process only while it hears some other. A draining one is never registered.
    async fn expire_silent_members(&self) {
        let server = ServerId(quirelog_random::draw_value());
        for _ in 0..EXPIRY_HEARTBEAT_COUNT {
            let info = ServerInfo { name: String::new(), url: String::new(), is_draining: true };
            let (load, health, protocol_version) = (Vec::new(), Default::default(), VersionRange::get_supported().max);
            drop(self.store.call_control(ControlRequest::Heartbeat { server, info, load, health, protocol_version }));
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    async fn announce_endpoint(&self, endpoint: (u64, u64)) -> Result<(), BucketError> {
        let mut marker = self.load_marker().await?;
        if marker.new_endpoints.insert(endpoint) { self.bucket.write_marker(&marker).await } else { Ok(()) }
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
