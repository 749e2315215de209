//! Waits until no member of the cluster uses the recorded location, so that the cluster can move to another.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use object_store::path::Path;
use quirelog_pages::bulk::BulkLocation;
use quirelog_protocol::control::{ClusterMap, ControlRequest, RecordedLocation, ServerId, ServerInfo};
use quirelog_protocol::heartbeat::Heartbeat;
use tokio::time::sleep;

use super::BucketVerifier;
use crate::cluster_metadata::BucketError;
use crate::engine::HEARTBEAT_INTERVAL;

/// For stopped processes to leave the map, or for a running one to find this process's endpoint in the marker. An attempt
/// takes 1 s plus its requests to the bucket, so a slow bucket extends the wait.
const MAX_MEMBER_ATTEMPT_COUNT: u32 = 10;
/// A process that pauses for a second leaves the map and then rejoins, so a move needs this many attempts in a row without one.
const MIN_ABSENT_ATTEMPT_COUNT: u32 = 5;
/// They last longer than the silence after which the control group removes a process.
const EXPIRY_HEARTBEAT_COUNT: u32 = 10;

/// The attempts of one wait for the other users of the recorded location.
#[derive(Default)]
pub(super) struct MemberAttempts {
    /// Those that found one.
    present_count: u32,
    /// Those that have found none since.
    absent_count: u32,
    /// The move requests that exist. An error ends the wait, so no attempt repeats the request for one of them.
    request_paths: BTreeSet<Path>,
}

impl BucketVerifier {
    /// Returns whether the cluster may move from `recorded` to `own` at the version of `map`. If not, it has waited for the
    /// next attempt.
    pub(super) async fn attempt_move(
        &self,
        own: &BulkLocation,
        map: &ClusterMap,
        recorded: &RecordedLocation,
        can_move: bool,
        attempts: &mut MemberAttempts,
    ) -> Result<bool, BucketError> {
        let own_path = self.metadata.get_move_request_path(recorded, self.server);
        if can_move && map.servers.contains_key(&self.server) && attempts.request_paths.insert(own_path) {
            self.metadata.write_move_request(recorded, self.server).await?;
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
            let path = self.metadata.get_move_request_path(recorded, *server);
            if !request_paths.contains(&path) && !self.metadata.has_object(&path).await? {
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
            drop(self.store.call_control(ControlRequest::Heartbeat(Heartbeat::new(server, info))));
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    async fn announce_endpoint(&self, endpoint: (u64, u64)) -> Result<(), BucketError> {
        let stored = self.load_marker().await?;
        let mut marker = stored.clone();
        marker.new_endpoints.insert(endpoint);
        self.metadata.update_marker(&stored, marker).await.map(drop)
    }
}
