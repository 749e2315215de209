//! Derives the hot budget from the store nodes' disks, unless an operator has set one.
//!
//! Shards have equal shares. The budget rises only to where every node could take half as many replicas again. It falls
//! only if most replicas of a shard no longer fit, or if a change of the nodes gives one more replicas than fit. So other
//! files on a minority of a shard's disks never lower it: the other replicas commit without those.

use std::collections::{BTreeMap, BTreeSet};

use quirelog_protocol::control::{ClusterMap, INITIAL_HOT_BUDGET_BYTES, NodeId};
use quirelog_protocol::disk_usage::DiskUsage;

use super::placement::{estimate_max_hot_bytes, list_healthy_nodes};

/// A smaller budget would refuse steps on a disk that may only be shared with other files for a while.
const MIN_BUDGET_BYTES: u64 = 1 << 30;
/// The budget rises only by more than this fraction, because each change is a new version of the map.
const MIN_INCREASE_DIVISOR: u64 = 16;
/// Below this cluster version, any one disk lowers the budget. Replicas of two releases must derive equal maps.
const QUORUM_LIMIT_VERSION: u32 = 6;

/// The command after which the budget is derived.
#[derive(Clone, Copy)]
pub enum BudgetCause<'a> {
    /// An operator has asked for the automatic budget.
    Request,
    /// Of nodes that have reported before.
    DiskReport,
    /// Any other, with the map that it was applied to.
    Change(&'a ClusterMap),
}

fn count_replicas(map: &ClusterMap, node: NodeId) -> u64 {
    map.shard_replicas.iter().filter(|replicas| replicas.contains(&node)).count() as u64
}

/// For each node with replicas and a report, the budget that fills its disk with `replica_percent` of those replicas.
/// A lost node counts too, because it must hold the replicas that it keeps when it returns.
fn compute_node_budgets(map: &ClusterMap, usage: &DiskUsage, replica_percent: u64) -> BTreeMap<NodeId, u64> {
    let compute_budget_bytes = |&node: &NodeId| {
        let replica_count = count_replicas(map, node);
        let capacity_bytes = *usage.capacity_bytes.get(&node).filter(|_| replica_count > 0)?;
        let share_bytes = estimate_max_hot_bytes(capacity_bytes, (replica_count * replica_percent).div_ceil(100));
        Some((node, share_bytes.saturating_mul(map.settings.shard_count.into()).max(MIN_BUDGET_BYTES)))
    };
    map.stores.keys().filter_map(compute_budget_bytes).collect()
}

/// The highest budget that need not fall.
fn compute_limit_bytes(map: &ClusterMap, cause: BudgetCause, usage: &DiskUsage) -> u64 {
    let node_limits = compute_node_budgets(map, usage, 100);
    let quorum_limits = map.shard_replicas.iter().filter_map(|replicas| {
        let mut limits = Vec::from_iter(replicas.iter().filter_map(|node| node_limits.get(node).copied()));
        limits.sort_unstable();
        limits.get(replicas.len().saturating_sub(1) / 2).copied()
    });
    let is_limiting = |node: NodeId| match cause {
        _ if map.cluster_version < QUORUM_LIMIT_VERSION => true,
        BudgetCause::Request => true,
        BudgetCause::DiskReport => false,
        BudgetCause::Change(previous_map) => count_replicas(map, node) > count_replicas(previous_map, node),
    };
    let single_limits = node_limits.iter().filter(|(node, _)| is_limiting(**node)).map(|(_, &limit)| limit);
    quorum_limits.chain(single_limits).min().unwrap_or(u64::MAX)
}

pub fn derive_hot_budget(map: &mut ClusterMap, cause: BudgetCause, lost_stores: &BTreeSet<NodeId>, usage: &DiskUsage) {
    // A budget that the first reports allow would not fall to the target of a smaller disk that reports later.
    let is_report_pending = |node| count_replicas(map, node) > 0 && !usage.capacity_bytes.contains_key(&node);
    if list_healthy_nodes(map, lost_stores).into_iter().any(is_report_pending) {
        return;
    }
    let Some(target_bytes) = compute_node_budgets(map, usage, 150).into_values().min() else { return };
    let limit_bytes = compute_limit_bytes(map, cause, usage);
    let budget_bytes = &mut map.settings.hot_budget_bytes;
    if *budget_bytes == INITIAL_HOT_BUDGET_BYTES || target_bytes > *budget_bytes + *budget_bytes / MIN_INCREASE_DIVISOR
    {
        *budget_bytes = target_bytes;
    } else if *budget_bytes > limit_bytes {
        *budget_bytes = (limit_bytes - limit_bytes / MIN_INCREASE_DIVISOR).max(target_bytes);
    }
}

#[cfg(test)]
mod tests {
    use quirelog_format::ClusterId;
    use quirelog_protocol::control::{ClusterSettings, StoreInfo};

    use super::*;
    use crate::ControlMachine;

    #[test]
    fn one_disk_lowers_the_budget_only_at_the_version_of_release_0_4_0() {
        let (cluster_id, hot_budget_bytes) = (ClusterId(1), 20 << 30);
        let settings = ClusterSettings { cluster_id, shard_count: 4, hot_budget_bytes, promotion_threshold_bytes: 1 };
        let info = StoreInfo { name: String::new(), address: String::new(), zone: String::new(), is_draining: false };
        let machine = ControlMachine::create(settings, (1..=3).map(|node| (NodeId(node), info.clone())).collect());
        let capacity_bytes = (1..).map(NodeId).zip([0, 64 << 30, 64 << 30]).collect();
        let usage = DiskUsage { capacity_bytes, hot_bytes: BTreeMap::new() };
        for (cluster_version, expected_bytes) in [(5, MIN_BUDGET_BYTES), (6, hot_budget_bytes)] {
            let mut map = ClusterMap { cluster_version, ..ClusterMap::clone(machine.get_map()) };
            derive_hot_budget(&mut map, BudgetCause::DiskReport, &BTreeSet::new(), &usage);
            assert_eq!(map.settings.hot_budget_bytes, expected_bytes);
        }
    }
}
