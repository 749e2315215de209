//! The comparison of a shard's replicas. See docs/upgrades.md.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::control::NodeId;

/// The hash of each replica's state at one log index.
pub type StateHashes = BTreeMap<NodeId, u64>;

/// Proposed by the shard's leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ComparisonCommand {
    /// Changes nothing in an upgraded shard. Each replica replies `StateHash` to itself, and reports that to the leader.
    ComputeHash,
    /// Stops the shard because these hashes differ, or resumes it if there are none. Replies `Done`.
    SetDivergence(StateHashes),
}
