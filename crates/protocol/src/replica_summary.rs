//! What a store node tells the operator's tools about one of its replicas.

use serde::{Deserialize, Serialize};

use crate::control::NodeId;
use crate::envelope::GroupId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSummary {
    pub group: GroupId,
    pub term: u64,
    pub is_leader: bool,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// Why the replica knows no leader, or leads and cannot collect the acknowledged records.
    pub wait_cause: Option<String>,
    /// The silent voters whose return, on any disk, may end that wait.
    pub awaited_nodes: Vec<NodeId>,
}
