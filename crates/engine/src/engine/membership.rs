//! This process's membership of the cluster, and its copy of the cluster map.
//!
//! The map only routes requests. A stale one costs time, never safety, because the shards check epochs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use http::HeaderValue;
use parking_lot::Mutex;
use quirelog_format::{SessionId, ShardId, SlotId};
use quirelog_protocol::Store;
use quirelog_protocol::control::{
    ClusterMap, ControlCommand, ControlReply, ControlRequest, ServerId, ServerInfo, ServerProfile, SlotAssignment,
};
use quirelog_protocol::shard::ShardSequence;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::notices::Notices;

const REGISTRATION_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const REGISTRATION_WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// A group elects a new leader within about two seconds.
pub(crate) const CONTROL_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const MAP_RETRY_DELAY: Duration = Duration::from_millis(50);

/// One version of the cluster map, prepared for routing.
pub struct Routes {
    pub map: Arc<ClusterMap>,
    url_headers: BTreeMap<ServerId, HeaderValue>,
    /// By `ShardId`, of this process's slots.
    newest_assignment_versions: Vec<u64>,
}

impl Routes {
    fn new(map: Arc<ClusterMap>, server: ServerId) -> Self {
        let url_headers = map.servers.iter().filter_map(|(id, info)| Some((*id, info.url.parse().ok()?))).collect();
        let mut newest_assignment_versions = vec![0; usize::from(map.settings.shard_count)];
        for (slot, assignment) in (0..).map(SlotId).zip(&map.slots).filter(|(_, slot)| slot.server == Some(server)) {
            let version = &mut newest_assignment_versions[usize::from(slot.shard(map.settings.shard_count).0)];
            *version = assignment.version.max(*version);
        }
        Self { map, url_headers, newest_assignment_versions }
    }

    /// Rises whenever this process gets a slot of `shard`. It is 0 while the process has none.
    pub fn get_newest_assignment_version(&self, shard: ShardId) -> u64 {
        self.newest_assignment_versions[usize::from(shard.0)]
    }

    /// Whether this process has got a slot since `earlier`.
    pub fn has_gained_slots(&self, earlier: &Self) -> bool {
        self.newest_assignment_versions.iter().any(|&version| version > earlier.map.version)
    }

    pub fn get_assignment(&self, session: &SessionId) -> SlotAssignment {
        self.map.slots[usize::from(session.slot().0)]
    }

    pub fn find_owner(&self, session: &SessionId) -> Option<&ServerInfo> {
        self.map.servers.get(&self.get_assignment(session).server?)
    }

    pub fn find_owner_url(&self, session: &SessionId) -> Option<&HeaderValue> {
        self.url_headers.get(&self.get_assignment(session).server?)
    }
}

pub struct Membership {
    pub server: ServerId,
    info: ServerInfo,
    pub(super) profile: ServerProfile,
    pub notices: Notices,
    is_draining: AtomicBool,
    pub(super) routes: Arc<ArcSwap<Routes>>,
    routes_changed: Notify,
    /// By shard: the highest `ShardSequence` that this process has seen.
    known_sequences: Box<[AtomicU64]>,
    last_control_reply_at: Mutex<Instant>,
    /// Set from a start without the control group until that has registered this process.
    is_unregistered: AtomicBool,
}

impl Membership {
    /// Waits for the first cluster map.
    pub async fn connect(store: &dyn Store, info: ServerInfo, profile: ServerProfile) -> Self {
        let (map, server) = (fetch_newer_map(store, 0).await, ServerId(quirelog_random::draw_value()));
        Self {
            known_sequences: (0..map.settings.shard_count).map(|_| AtomicU64::new(0)).collect(),
            server,
            info,
            profile,
            notices: Notices::default(),
            is_draining: AtomicBool::new(false),
            routes: Arc::new(ArcSwap::from_pointee(Routes::new(map, server))),
            routes_changed: Notify::new(),
            last_control_reply_at: Mutex::new(Instant::now()),
            is_unregistered: AtomicBool::new(false),
        }
    }

    pub fn get_routes(&self) -> Guard<Arc<Routes>> {
        self.routes.load()
    }

    /// Every later delete of `session` has a greater sequence. One from the last second may have, too.
    pub fn get_known_sequence(&self, session: &SessionId) -> ShardSequence {
        let shard = session.slot().shard(self.known_sequences.len() as u16);
        ShardSequence(self.known_sequences[usize::from(shard.0)].load(Ordering::Relaxed))
    }

    /// As `get_known_sequence`, by shard.
    pub fn list_known_sequences(&self) -> Vec<u64> {
        self.known_sequences.iter().map(|sequence| sequence.load(Ordering::Relaxed)).collect()
    }

    pub fn observe_sequence(&self, shard: ShardId, sequence: ShardSequence) {
        self.known_sequences[usize::from(shard.0)].fetch_max(sequence.0, Ordering::Relaxed);
    }

    pub(super) fn record_control_reply(&self) {
        *self.last_control_reply_at.lock() = Instant::now();
    }

    pub fn is_control_group_available(&self) -> bool {
        self.last_control_reply_at.lock().elapsed() <= CONTROL_SILENCE_TIMEOUT
    }

    pub(super) fn get_info(&self) -> ServerInfo {
        ServerInfo { is_draining: self.is_draining.load(Ordering::Relaxed), ..self.info.clone() }
    }

    pub async fn wait_for_routes(&self, mut condition: impl FnMut(&Routes) -> bool) {
        loop {
            let changed = self.routes_changed.notified();
            if condition(&self.get_routes()) {
                return;
            }
            changed.await;
        }
    }

    /// While the control group is down, this returns without a registration. The process then forwards requests, and serves the
    /// slots of its previous run.
    pub async fn wait_until_registered(&self) {
        let is_registered = |routes: &Routes| routes.map.servers.contains_key(&self.server);
        let mut warned_at = Instant::now();
        while timeout(REGISTRATION_CHECK_INTERVAL, self.wait_for_routes(is_registered)).await.is_err() {
            if !self.is_control_group_available() {
                tracing::warn!("starting without the control group, with the slots of this process's previous run");
                self.is_unregistered.store(true, Ordering::SeqCst);
                self.routes.rcu(|current| self.create_routes(current.map.clone()));
                return self.routes_changed.notify_waiters();
            }
            if warned_at.elapsed() >= REGISTRATION_WARNING_INTERVAL {
                warned_at = Instant::now();
                tracing::warn!(name = self.info.name, "not registered yet: a running process may have this name");
            }
        }
    }

    /// An unregistered process stands in for the member with its name and URL, which no longer listens there. Other processes
    /// forward that member's requests to it, and its opens end that member's epochs.
    fn create_routes(&self, mut map: Arc<ClusterMap>) -> Arc<Routes> {
        let previous_run = map.servers.iter().find(|(_, info)| **info == self.info).map(|(&server, _)| server);
        if let Some(previous_run) = previous_run.filter(|_| self.is_unregistered.load(Ordering::SeqCst)) {
            let map = Arc::make_mut(&mut map);
            map.servers.remove(&previous_run);
            map.servers.insert(self.server, self.info.clone());
            map.server_profiles.remove(&previous_run);
            map.server_profiles.insert(self.server, self.profile.clone());
            let slots = map.slots.iter_mut().filter(|slot| slot.server == Some(previous_run));
            slots.for_each(|slot| slot.server = Some(self.server));
        }
        Arc::new(Routes::new(map, self.server))
    }

    /// Returns why this process should get no requests, if there is a reason.
    pub fn check_readiness(&self) -> Result<(), &'static str> {
        let map = &self.get_routes().map;
        let info = map.servers.get(&self.server);
        let awaits_control_group = self.is_unregistered.load(Ordering::SeqCst) && !self.is_control_group_available();
        if info.is_none() && !awaits_control_group {
            Err("this process is not a member of the cluster")
        } else if info.is_some_and(|info| info.is_draining) || self.is_draining.load(Ordering::Relaxed) {
            Err("this process is draining")
        } else if map.slots.iter().any(|slot| slot.server.is_none()) {
            Err("some slots have no owner")
        } else {
            Ok(())
        }
    }

    pub fn start_draining(&self) {
        self.is_draining.store(true, Ordering::Relaxed);
    }

    pub async fn leave(&self, store: &dyn Store) {
        if let Err(error) = store.call_control(ControlRequest::Change(ControlCommand::RemoveServer(self.server))).await
        {
            tracing::warn!(%error, "cannot leave the cluster; the control group will detect the exit");
        }
    }

    /// Adopts `map` if it is newer.
    pub fn update_map(&self, map: Arc<ClusterMap>) {
        // The map forgets a drain if it removes this process as silent.
        if map.servers.get(&self.server).is_some_and(|info| info.is_draining) {
            self.start_draining();
        }
        let previous = self.routes.rcu(|current| {
            if current.map.version < map.version { self.create_routes(map.clone()) } else { current.clone() }
        });
        let is_member = |map: &ClusterMap| map.servers.contains_key(&self.server);
        let is_unregistered = self.is_unregistered.fetch_and(!is_member(&map), Ordering::SeqCst);
        if previous.map.version < map.version && is_member(&previous.map) && !is_member(&map) && !is_unregistered {
            tracing::warn!(
                "the control group removed this process as silent, stalled, slow or without the bucket; it rejoins once it is healthy"
            );
        }
        self.routes_changed.notify_waiters();
    }

    pub async fn watch_map(&self, store: &dyn Store) {
        loop {
            let known_version = self.get_routes().map.version;
            self.update_map(fetch_newer_map(store, known_version).await);
        }
    }
}

async fn fetch_newer_map(store: &dyn Store, known_version: u64) -> Arc<ClusterMap> {
    loop {
        match store.call_control(ControlRequest::WatchMap { known_version }).await {
            Ok(ControlReply::Map(map)) => return map,
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot read the cluster map");
                sleep(MAP_RETRY_DELAY).await;
            }
        }
    }
}
