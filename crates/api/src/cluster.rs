//! The cluster: its nodes, its use of both tiers, its slot map, and an operator's changes.

use std::num::NonZeroU64;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::backup::BackupStatus;

/// The members and settings that the control group has recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ClusterDescription {
    pub cluster_id: String,
    pub map_version: u64,
    pub cluster_version: u32,
    pub shard_count: u16,
    /// Of each shard, if there are as many store nodes.
    pub replica_count: usize,
    pub hot_budget_bytes: u64,
    pub promotion_threshold_bytes: u64,
    /// The serving processes and then the store nodes, each by name.
    pub nodes: Vec<Node>,
}

/// The sums cover only the shards that answered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ClusterStatus {
    #[serde(flatten)]
    pub description: ClusterDescription,
    pub session_count: u64,
    pub hot_bytes: u64,
    pub enforced_hot_budget_bytes: u64,
    pub bulk_bytes: u64,
    pub bulk_object_count: u64,
    pub garbage_object_count: u64,
    pub promotion_backlog_bytes: u64,
    pub backup: BackupStatus,
    pub shards: Vec<ShardStatus>,
    pub unavailable_shards: Vec<u16>,
    /// The control group and then the shards, according to the store nodes that answered.
    pub groups: Vec<GroupStatus>,
}

/// Store nodes are given by name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GroupStatus {
    /// Null for the control group.
    pub shard: Option<u16>,
    pub leader: Option<String>,
    pub voters: Vec<String>,
    /// Whether the group has a leader, and no replica is being added or removed.
    pub is_placed: bool,
    /// Why the group has no leader, or opens no session.
    pub wait_cause: Option<String>,
    /// The silent nodes whose return, on any disk, may end that wait.
    pub awaited_nodes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BucketCheckReply {
    /// The shards that still do not answer.
    pub unavailable_shards: Vec<u16>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ShardStatus {
    pub shard: u16,
    pub hot_bytes: u64,
    pub hot_budget_bytes: u64,
    pub enforced_hot_budget_bytes: u64,
    pub promotion_backlog_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "role", rename_all = "snake_case")]
pub enum Node {
    Server(ServerNode),
    Store(StoreNode),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ServerNode {
    pub name: String,
    pub url: String,
    /// Empty if the process has none.
    #[serde(default)]
    pub zone: String,
    pub is_draining: bool,
    pub slot_count: usize,
    /// Only in the cluster's status.
    #[serde(flatten)]
    pub probe: Option<ServerProbe>,
}

/// What a serving process runs. The fields are null unless it `is_alive`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ServerProbe {
    pub is_alive: bool,
    /// Of Quirelog.
    pub version: Option<String>,
    pub application_version: Option<String>,
    pub build_id: Option<String>,
    /// Its last migration.
    pub schema_version: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StoreNode {
    pub name: String,
    pub id: u64,
    pub address: String,
    pub zone: String,
    pub is_draining: bool,
    /// Of shards.
    pub replica_count: usize,
    pub has_control_replica: bool,
    /// Only in the cluster's status.
    #[serde(flatten)]
    pub probe: Option<StoreProbe>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StoreProbe {
    pub is_alive: bool,
    /// Of Quirelog. Null unless the node `is_alive`.
    pub version: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StoreStatus {
    pub name: String,
    /// The replicas that the node itself reports.
    pub held_replica_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewStore {
    pub id: NonZeroU64,
    pub address: String,
    #[serde(default)]
    pub zone: String,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct HotBudget {
    /// With `null`, the budget follows the store nodes' disks.
    #[serde(deserialize_with = "Option::deserialize")]
    pub hot_budget_bytes: Option<NonZeroU64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Replication {
    /// Of each shard: 3 or 5.
    pub replica_count: u8,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ClusterVersion {
    pub cluster_version: u32,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct SlotMapOptions {
    /// The `map_version` of the caller's last reply.
    pub known_version: Option<u64>,
}

/// Which serving process owns each slot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SlotMap {
    pub map_version: u64,
    /// Of every serving process in the cluster.
    pub urls: Vec<String>,
    /// By slot: the owner's index in `urls`. Absent unless `map_version` is above `known_version`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub owners: Option<Vec<Option<usize>>>,
    /// By shard, which is the slot modulo their count: a recent value for `Quirelog-Bound-Sequence`.
    #[serde(default)]
    pub sequences: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SequenceReply {
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct HealthReply {
    /// Always `ok`.
    pub status: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ReadinessReply {
    /// `ready`, or `degraded` if the process can serve only some shards, or lacks the control group.
    pub status: String,
    /// The shards that have not answered this process for 3 s.
    pub unavailable_shards: Vec<u16>,
    /// Without it, the slots of a process that fails do not move.
    pub is_control_group_available: bool,
}
