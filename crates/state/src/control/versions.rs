//! The cluster version: how it is stored, and the leader's check that every member supports a higher one.
//!
//! A node may still be rolled back between that check and the commit. It then stops at the new map or at the first command
//! that it cannot decode, so the race costs a node and never diverges a replica.

use std::collections::BTreeMap;
use std::sync::Arc;

use quirelog_protocol::control::{
    ClusterMap, ClusterSettings, ControlCommand, NodeId, ReplicaCount, ServerId, ServerInfo, ServerProfile,
    SlotAssignment, StoreInfo,
};
use quirelog_protocol::migration_catalog::MigrationCatalog;
use quirelog_protocol::worker_workflows::WorkerWorkflows;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A node that has been silent for longer may have been replaced by an older release.
const REPORT_TIMEOUT_MS: u64 = 2_000;

/// The map as directory version 4 stored it. Its later fields have keys of their own.
#[derive(Serialize, Deserialize)]
#[serde(remote = "ClusterMap")]
struct StoredMap {
    version: u64,
    settings: ClusterSettings,
    stores: BTreeMap<NodeId, StoreInfo>,
    control_replicas: Vec<NodeId>,
    shard_replicas: Vec<Vec<NodeId>>,
    servers: BTreeMap<ServerId, ServerInfo>,
    slots: Vec<SlotAssignment>,
    #[serde(skip)]
    cluster_version: u32,
    #[serde(skip)]
    migrations: Arc<MigrationCatalog>,
    #[serde(skip)]
    worker_workflows: Arc<WorkerWorkflows>,
    #[serde(skip)]
    server_profiles: BTreeMap<ServerId, ServerProfile>,
    #[serde(skip)]
    replica_count: ReplicaCount,
}

pub(super) fn serialize_map<S: Serializer>(map: &Arc<ClusterMap>, serializer: S) -> Result<S::Ok, S::Error> {
    StoredMap::serialize(map, serializer)
}

pub(super) fn deserialize_map<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<ClusterMap>, D::Error> {
    StoredMap::deserialize(deserializer).map(Arc::new)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Member {
    Store(NodeId),
    Server(ServerId),
}

/// The newest protocol version of each member, and when the leader last heard it. Times are from a monotonic clock.
#[derive(Default)]
pub struct MemberVersions(BTreeMap<Member, (u32, u64)>);

impl MemberVersions {
    pub fn record_report(&mut self, now_ms: u64, member: Member, protocol_version: u32) {
        if self.0.insert(member, (protocol_version, now_ms)).is_none() {
            self.0.retain(|_, (_, heard_at_ms)| now_ms < *heard_at_ms + REPORT_TIMEOUT_MS);
        }
    }

    /// Returns what the leader proposes for `command`: that command, or its refusal.
    pub fn review_command(&self, now_ms: u64, map: &ClusterMap, command: ControlCommand) -> ControlCommand {
        match command {
            ControlCommand::Sequenced { subject, sequence, command } => {
                let command = Box::new(self.review_command(now_ms, map, *command));
                ControlCommand::Sequenced { subject, sequence, command }
            }
            ControlCommand::SetClusterVersion(version) if version > map.cluster_version => {
                self.explain_refusal(now_ms, map, version).map_or(command, ControlCommand::Refuse)
            }
            command => command,
        }
    }

    /// `None` if every member supports `version`.
    fn explain_refusal(&self, now_ms: u64, map: &ClusterMap, version: u32) -> Option<String> {
        let stores = map.stores.iter().map(|(&node, info)| (Member::Store(node), &info.name));
        let servers = map.servers.iter().map(|(&server, info)| (Member::Server(server), &info.name));
        let describe_obstacle = |(member, name)| match self
            .0
            .get(&member)
            .filter(|(_, heard_at_ms)| now_ms < heard_at_ms + REPORT_TIMEOUT_MS)
        {
            None => Some(format!("{name} has not reported its version within {REPORT_TIMEOUT_MS} ms")),
            Some(&(max_version, _)) => {
                (max_version < version).then(|| format!("{name} supports at most version {max_version}"))
            }
        };
        let obstacles: Vec<_> = stores.chain(servers).filter_map(describe_obstacle).collect();
        (!obstacles.is_empty())
            .then(|| format!("cannot set the cluster version to {version}: {}", obstacles.join("; ")))
    }
}
