//! Detects a diverged replica even if it never leads, from samples of each store node's status.

use std::collections::BTreeMap;

use quirelog_protocol::shard::ShardUsage;
use quirelog_store::node::NodeStatus;
use quirelog_store::storage::GroupId;

use crate::Check;
use crate::environment::World;

#[derive(Default)]
pub struct ReplicaChecker {
    /// The first sample at each applied index.
    usages: BTreeMap<(GroupId, u64), ShardUsage>,
}

impl ReplicaChecker {
    pub fn check_status(&mut self, world: &World, status: NodeStatus) {
        for replica in status.replicas {
            let (group, index, Some(usage)) = (replica.group, replica.applied_index, replica.usage) else { continue };
            let expected = *self.usages.entry((group, index)).or_insert(usage);
            if usage != expected {
                let detail = format!("{group} has {usage:?} at index {index}, expected {expected:?}");
                world.record_violation(Check::ReplicaAgreement, detail);
            }
        }
    }
}
