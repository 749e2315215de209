//! The state machines behind the `Store` interface in one process, without Raft or a disk, for tests.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::{ClusterId, ShardId};
use quirelog_protocol::control::{
    ClusterMap, ClusterSettings, ControlCommand, ControlReply, ControlRequest, NodeId, ServerId, StoreInfo,
};
use quirelog_protocol::shard::{Command, Query, Rejection, Reply};
use quirelog_protocol::{Store, StoreError, StoreFuture};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::{
    Answer, ControlMachine, ControlSupervisor, MemoryStorage, ShardMachine, ShardSupervisor, SupervisorConfig,
};

const WATCH_TIMEOUT: Duration = Duration::from_secs(1);
/// Small, so that tests read both flushed and unflushed data.
const FLUSH_THRESHOLD_BYTES: u64 = 64 << 10;

struct Shard {
    machine: ShardMachine,
    supervisor: ShardSupervisor,
    storage: MemoryStorage,
}

struct Control {
    machine: ControlMachine,
    supervisor: ControlSupervisor,
}

/// Applies each request before the call returns. It has no background task: timeouts run on the tokio clock, and are
/// checked when a request arrives.
pub struct MemoryStore {
    started_at: Instant,
    shards: Vec<Mutex<Shard>>,
    control: Mutex<Control>,
    map: watch::Sender<Arc<ClusterMap>>,
}

impl MemoryStore {
    pub const DEFAULT_SETTINGS: ClusterSettings = ClusterSettings {
        cluster_id: ClusterId(1),
        shard_count: 2,
        hot_budget_bytes: 4 << 30,
        promotion_threshold_bytes: 8 << 20,
    };

    pub fn new(settings: ClusterSettings) -> Self {
        let create_shard = |shard| Shard {
            machine: ShardMachine::create(ShardId(shard), settings),
            supervisor: ShardSupervisor::default(),
            storage: MemoryStorage::default(),
        };
        let store =
            StoreInfo { name: "memory".into(), address: String::new(), zone: String::new(), is_draining: false };
        let machine = ControlMachine::create(settings, BTreeMap::from([(NodeId(1), store)]));
        // A test that stalls or advances its clock must not lose its servers: `disconnect_server` ends them.
        let config =
            SupervisorConfig { server_timeout_ms: u64::MAX, store_timeout_ms: u64::MAX, shards_per_server: None };
        Self {
            started_at: Instant::now(),
            shards: (0..settings.shard_count).map(create_shard).map(Mutex::new).collect(),
            map: watch::Sender::new(machine.get_map().clone()),
            control: Mutex::new(Control { machine, supervisor: ControlSupervisor::new(config) }),
        }
    }

    pub fn get_settings(&self) -> ClusterSettings {
        self.map.borrow().settings
    }

    /// Acts as if the connection that carried the heartbeats of `server` had closed.
    pub fn disconnect_server(&self, server: ServerId) {
        let mut control = self.control.lock();
        control.supervisor.record_disconnect(server);
        self.tick_control(&mut control);
    }

    /// Acts as `--await-restore` at the creation of the cluster.
    pub fn await_restore(&self) {
        self.shards.iter().for_each(|shard| shard.lock().machine.await_restore());
    }

    /// The argument of `recover_shard`.
    pub fn copy_shard(&self, shard: ShardId) -> MemoryStorage {
        let Shard { machine, storage, .. } = &mut *self.shards[usize::from(shard.0)].lock();
        storage.write_changes(machine.flush());
        storage.clone()
    }

    /// Acts as `recover_and_pause_shard`, and as a release of that shard without a settlement.
    pub fn recover_shard(&self, shard: ShardId, storage: MemoryStorage) {
        self.replace_shard(shard, storage, ShardMachine::release_after_recovery);
    }

    /// Acts as a forced recovery from a replica of `shard` that holds only `storage`.
    pub fn recover_and_pause_shard(&self, shard: ShardId, storage: MemoryStorage) {
        self.replace_shard(shard, storage, |_| {});
    }

    fn replace_shard(&self, shard: ShardId, storage: MemoryStorage, finish: fn(&mut ShardMachine)) {
        let mut machine = ShardMachine::load(&storage).ok().flatten().expect("storage is a result of copy_shard");
        machine.recover_from_survivor(0);
        finish(&mut machine);
        *self.shards[usize::from(shard.0)].lock() = Shard { machine, supervisor: ShardSupervisor::default(), storage };
    }

    fn get_now_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }

    fn call_shard(
        &self,
        shard: ShardId,
        call: impl FnOnce(&mut ShardMachine) -> Result<Answer, Rejection>,
    ) -> Result<Reply, StoreError> {
        let shard = self.shards.get(usize::from(shard.0));
        let mut shard = shard.ok_or_else(|| Rejection::Invalid("shard does not exist".into()))?.lock();
        let Shard { machine, supervisor, storage } = &mut *shard;
        let map = self.map.borrow().clone();
        let now_ms = self.get_now_ms();
        for command in supervisor.scan_timeouts(now_ms, machine, Some(&map)) {
            machine.apply(command)?;
        }
        if machine.get_unflushed_bytes() >= FLUSH_THRESHOLD_BYTES {
            storage.write_changes(machine.flush());
        }
        let answer = call(machine)?;
        // Starts the timeout of whatever the call renewed.
        for command in supervisor.scan_timeouts(now_ms, machine, Some(&map)) {
            machine.apply(command)?;
        }
        answer.resolve(storage).map_err(|error| StoreError::Unavailable(error.to_string()))
    }

    fn tick_control(&self, control: &mut Control) {
        for command in control.supervisor.tick(self.get_now_ms(), &control.machine) {
            // The supervisor proposes a rejected command again if it is still needed.
            let _ = self.apply_control(control, command);
        }
    }

    fn apply_control(&self, control: &mut Control, command: ControlCommand) -> Result<ControlReply, Rejection> {
        let reply = control.machine.apply(command)?;
        self.map.send_replace(control.machine.get_map().clone());
        Ok(reply)
    }
}

impl Default for MemoryStore {
    fn default() -> Self {
        Self::new(Self::DEFAULT_SETTINGS)
    }
}

impl Store for MemoryStore {
    fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
        if let Err(rejection) = command.check_cluster_version(|| self.map.borrow().cluster_version) {
            return Box::pin(ready(Err(rejection.into())));
        }
        Box::pin(ready(self.call_shard(shard, |machine| machine.apply(command))))
    }

    fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
        Box::pin(ready(self.call_shard(shard, |machine| machine.query(&query))))
    }

    fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply> {
        let mut control = self.control.lock();
        let result = match request {
            ControlRequest::Heartbeat(heartbeat) => {
                let reply = control.supervisor.record_heartbeat(self.get_now_ms(), heartbeat);
                self.tick_control(&mut control);
                Ok(reply)
            }
            ControlRequest::ReportBucketAccess { server, access } => {
                control.supervisor.record_bucket_access(server, access);
                Ok(ControlReply::Done)
            }
            ControlRequest::Change(command) => self.apply_control(&mut control, command).map_err(StoreError::from),
            ControlRequest::ListTrackingServers(code) => Ok(control.machine.list_tracking_servers(&code)),
            ControlRequest::ListCrashStates => Ok(control.machine.list_crash_states()),
            ControlRequest::ReadReplica => Ok(control.machine.get_replica_state(0)),
            ControlRequest::GetLocation => Ok(control.machine.get_location()),
            ControlRequest::WatchMap { known_version } => {
                let mut receiver = self.map.subscribe();
                return Box::pin(async move {
                    Ok(match timeout(WATCH_TIMEOUT, receiver.wait_for(|map| map.version > known_version)).await {
                        Ok(Ok(map)) => ControlReply::Map(map.clone()),
                        Ok(Err(_)) => return Err(StoreError::Unavailable("the store was dropped".into())),
                        Err(_) => ControlReply::Done,
                    })
                });
            }
        };
        Box::pin(ready(result))
    }

    fn fetch_map_version(&self, _: NodeId, address: String) -> StoreFuture<u64> {
        Box::pin(std::future::ready(Err(StoreError::Unavailable(format!("no store node is at {address}")))))
    }
}
