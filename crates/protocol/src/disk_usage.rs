//! What the placement of replicas knows about the store nodes' disks. See journal/repair-within-capacity.md.

use std::collections::BTreeMap;

use quirelog_format::ShardId;
use serde::{Deserialize, Serialize};

use crate::control::NodeId;

/// One store node's measurement.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    /// The free space of the file system that holds the data directory.
    pub available_bytes: u64,
    /// That and the data directory's size, measured together. The node's own writes do not change it.
    pub capacity_bytes: u64,
    /// Of the shards that the node leads.
    pub hot_bytes: BTreeMap<ShardId, u64>,
}

/// The reports of all nodes, as the control group stores them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUsage {
    pub capacity_bytes: BTreeMap<NodeId, u64>,
    pub hot_bytes: BTreeMap<ShardId, u64>,
}

impl DiskUsage {
    /// Whether `node` gets no replica until it has reported. Without any report, as in the logs of earlier releases,
    /// every disk has room.
    pub fn awaits_report(&self, node: NodeId) -> bool {
        !self.capacity_bytes.is_empty() && !self.capacity_bytes.contains_key(&node)
    }
}
