//! Messages of the control group: membership, slot assignment and replica placement.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;
use std::sync::Arc;

use quirelog_format::{ClusterId, ClusterIdentity, SlotId};
use serde::{Deserialize, Serialize};

use crate::crash::{CodeId, CrashCommand, CrashState};
use crate::disk_usage::DiskUsage;
use crate::heartbeat::{Heartbeat, HeartbeatReply};
pub use crate::map_update::MapUpdate;
use crate::migration_catalog::MigrationCatalog;
use crate::shard::Receipt;
use crate::worker_workflows::{WorkerWorkflow, WorkerWorkflows};

/// In place of a hot budget, when a cluster is founded or in `SetHotBudget`: the control group derives it from the disks.
pub const AUTOMATIC_HOT_BUDGET: u64 = 0;
/// That budget until the first store node has reported its disk.
pub const INITIAL_HOT_BUDGET_BYTES: u64 = 64 << 30;

/// A store node. It is also the node's Raft id in every group, and is never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

/// One run of a serving process, chosen at random when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlRequest {
    /// Replies `Map` as soon as the map's version exceeds `known_version`, or `Done` after about a second.
    /// A store node may reply `MapUpdates` instead, which `StoreClient` turns into `Map`.
    WatchMap { known_version: u64 },
    /// Shows that the process is alive, and registers it if the map lacks it. Replies `Heartbeat`. Only a
    /// registration is logged. The leader treats the end of the connection that carried the last heartbeat as the process's death.
    Heartbeat(Heartbeat),
    /// Replies `Map` with the result.
    Change(ControlCommand),
    /// Replies `Location`, from the leader's applied state.
    GetLocation,
    /// Replies `Done`. The leader keeps the last report of each process in memory.
    ReportBucketAccess { server: ServerId, access: BucketAccess },
    /// Replies `CrashStates`, from the leader's applied state.
    ListCrashStates,
    /// Replies `ReplicaState`. Any replica answers, also without a leader, and `StoreClient` returns the newest answer.
    ReadReplica,
    /// Replies `TrackingServers`, from the leader's applied state. It needs `CODE_CLAIM_VERSION`.
    ListTrackingServers(CodeId),
}

/// A serving process's latest checks of the bucket that all had the same result. An age counts from the check's start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketAccess {
    pub has_access: bool,
    pub first_check_age_ms: u64,
    pub last_check_age_ms: u64,
}

/// Also the stored format of a control log entry: only append variants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlCommand {
    /// `ChangeServers` for one process without a profile, as releases up to 0.3.0 logged it.
    AddServer {
        server: ServerId,
        info: ServerInfo,
    },
    /// Spreads the process's slots over the others and assigns it no more.
    DrainServer(ServerId),
    RemoveServer(ServerId),
    /// An operator's move. Rebalancing leaves the slot alone for ten minutes.
    MoveSlot {
        slot: SlotId,
        server_name: String,
    },
    AddStore {
        node: NodeId,
        info: StoreInfo,
    },
    DrainStore(NodeId),
    RemoveStore(NodeId),
    SetHotBudget {
        hot_budget_bytes: u64,
    },
    /// This variant and the next three are proposed by the control group's leader. A move is skipped if its source no longer
    /// has the slot, its target takes no slots, or the slot is pinned.
    RebalanceSlots(Vec<SlotMove>),
    /// Ends the effect of the `MoveSlot` that produced map version `version`.
    UnpinSlot {
        slot: SlotId,
        version: u64,
    },
    /// From now on, a process that joins gets its slots gradually.
    FinishStartup,
    /// A lost store node's replicas are placed on other nodes.
    SetStoreLost {
        node: NodeId,
        is_lost: bool,
    },
    /// From a serving process: sets the cluster's identity if it has none. Replies `Identity`, so `None` reads it.
    RecordIdentity(Option<ClusterIdentity>),
    /// From the leader, if a restore may have lost versions of the map: raises that of the map and of every assigned slot.
    SkipVersions {
        min_version: u64,
    },
    /// Never lowers it. The leader proposes a higher one only if every member supports it.
    SetClusterVersion(u32),
    /// Raises the map's version, which the caller then uses as the sequence of one change.
    AllocateSequence,
    /// Applies `command` once, unless a change of `subject` with a higher sequence was applied.
    Sequenced {
        subject: ChangeSubject,
        sequence: u64,
        command: Box<ControlCommand>,
    },
    /// Stores `location` if the stored one is `expected` and, with `map_version`, if the map
    /// still has that version. Replies `Location` in any case.
    RecordLocation {
        expected: Option<RecordedLocation>,
        location: RecordedLocation,
        map_version: Option<u64>,
    },
    /// From a serving process. Replies `Done`.
    Crash(CrashCommand),
    /// Rejected with this reason. The leader logs it in place of a sequenced change that it refuses itself, so that a late
    /// copy of the change is refused too.
    Refuse(String),
    /// Replaces the catalog if that still has the `revision` of this one, and gives it a new revision.
    SetMigrations(Arc<MigrationCatalog>),
    /// A worker runs these workflows at `now_ms`.
    RenewWorkerWorkflows {
        workflows: Vec<WorkerWorkflow>,
        now_ms: u64,
    },
    /// From the leader. Replaces the stored entries that it has, and places the replicas again.
    RecordDiskUsage(DiskUsage),
    /// From the leader. An added process replaces any earlier run with the same name.
    ChangeServers {
        removed: Vec<ServerId>,
        added: Vec<NewServer>,
    },
    SetReplicaCount(ReplicaCount),
}

/// The one copy of the cluster's objects that serving processes may use.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedLocation {
    /// The bucket and the prefix.
    pub path: String,
    /// The hash of each endpoint that is known to lead to that copy.
    pub endpoint_hashes: BTreeSet<u64>,
    pub move_count: u64,
    /// The generation of the map when a process last confirmed this location.
    pub generation: u64,
    /// By `ShardId`: the greatest receipt that the marker in this location has had. An earlier copy has a lower one.
    pub marker_receipts: Vec<Receipt>,
}

/// What an operator's change concerns. Nodes go by name, which outlasts a restart and a replacement.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ChangeSubject {
    HotBudget,
    Slot(SlotId),
    Store(String),
    Server(String),
    ClusterVersion,
    ReplicaCount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotMove {
    pub slot: SlotId,
    pub source: ServerId,
    pub target: ServerId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlReply {
    Done,
    Map(Arc<ClusterMap>),
    /// Consecutive, starting at the watcher's `known_version`.
    MapUpdates(Vec<Arc<MapUpdate>>),
    Identity(Option<ClusterIdentity>),
    Heartbeat(HeartbeatReply),
    /// The location as of `map_version`.
    Location {
        location: Option<RecordedLocation>,
        map_version: u64,
    },
    CrashStates {
        states: Vec<(CodeId, CrashState)>,
        /// Whether the last process to be lost reported a crash without naming the code.
        has_unattributed_crash: bool,
    },
    ReplicaState(ControlReplicaState),
    /// The processes whose loss would count against a piece of code, as of `map_version`.
    TrackingServers {
        servers: Vec<ServerId>,
        map_version: u64,
    },
}

/// What a serving process needs to start, as one replica of the control group has applied it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlReplicaState {
    pub log_index: u64,
    pub map_version: u64,
    pub identity: Option<ClusterIdentity>,
    pub location: Option<RecordedLocation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub version: u64,
    pub settings: ClusterSettings,
    pub stores: BTreeMap<NodeId, StoreInfo>,
    /// The intended replicas of the control group.
    pub control_replicas: Vec<NodeId>,
    /// The intended replicas of each shard, by `ShardId`. The first is the preferred leader.
    pub shard_replicas: Vec<Vec<NodeId>>,
    pub servers: BTreeMap<ServerId, ServerInfo>,
    /// By `SlotId`.
    pub slots: Vec<SlotAssignment>,
    /// The protocol version whose commands, messages and stored formats nodes may use. It only rises.
    pub cluster_version: u32,
    pub migrations: Arc<MigrationCatalog>,
    pub worker_workflows: Arc<WorkerWorkflows>,
    /// Of the processes in `servers`, except those that a release up to 0.3.0 registered.
    pub server_profiles: BTreeMap<ServerId, ServerProfile>,
    pub replica_count: ReplicaCount,
}

impl ClusterMap {
    /// Empty if the process has none.
    pub fn get_server_zone(&self, server: ServerId) -> &str {
        self.server_profiles.get(&server).map_or("", |profile| &profile.zone)
    }
}

/// How many replicas each shard gets, if there are as many store nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReplicaCount {
    #[default]
    Three,
    Five,
}

impl ReplicaCount {
    pub const fn get(self) -> usize {
        match self {
            Self::Three => 3,
            Self::Five => 5,
        }
    }
}

impl FromStr for ReplicaCount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "3" => Ok(Self::Three),
            "5" => Ok(Self::Five),
            _ => Err(format!("the replica count must be 3 or 5, not {text}")),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSettings {
    pub cluster_id: ClusterId,
    pub shard_count: u16,
    /// For the whole cluster, counting one replica. Each shard gets an equal share.
    pub hot_budget_bytes: u64,
    pub promotion_threshold_bytes: u64,
}

impl ClusterSettings {
    pub fn with_initial_budget(self) -> Self {
        match self.hot_budget_bytes {
            AUTOMATIC_HOT_BUDGET => Self { hot_budget_bytes: INITIAL_HOT_BUDGET_BYTES, ..self },
            _ => self,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreInfo {
    pub name: String,
    /// `host:port` of the store protocol. It is empty from a forced recovery until the node has announced it.
    pub address: String,
    pub zone: String,
    pub is_draining: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerInfo {
    pub name: String,
    /// Base URL of the HTTP API.
    pub url: String,
    pub is_draining: bool,
}

/// What never changes in one run of a serving process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerProfile {
    /// The failure domain, or empty.
    pub zone: String,
    /// Equal for processes with the same release, workflows and migrations.
    pub code_hash: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewServer {
    pub server: ServerId,
    pub info: ServerInfo,
    pub profile: ServerProfile,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotAssignment {
    /// `None` while no serving process is alive.
    pub server: Option<ServerId>,
    /// The map version at which `server` last changed, or that of a later `SkipVersions`.
    pub version: u64,
}
