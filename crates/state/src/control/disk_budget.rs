//! Derives the hot budget from the store nodes' disks, unless an operator has set one.
//!
//! Shards have equal shares, so the node with the least room for each of its replicas decides. The budget rises only to
//! where the nodes could take half as many replicas again, and falls only once the current ones no longer fit. So a
//! repair lowers it only if it gives a node more than that.

use std::collections::BTreeSet;

use quirelog_protocol::control::{ClusterMap, INITIAL_HOT_BUDGET_BYTES, NodeId};
use quirelog_protocol::disk_usage::DiskUsage;

use super::placement::{estimate_max_hot_bytes, list_healthy_nodes};

/// A smaller budget would refuse steps on a disk that may only be shared with other files for a while.
const MIN_BUDGET_BYTES: u64 = 1 << 30;
/// The budget rises only by more than this fraction, because each change is a new version of the map.
const MIN_INCREASE_DIVISOR: u64 = 16;

pub fn derive_hot_budget(map: &mut ClusterMap, lost_stores: &BTreeSet<NodeId>, usage: &DiskUsage) {
    let count_replicas = |node| map.shard_replicas.iter().filter(|replicas| replicas.contains(&node)).count() as u64;
    // A budget that the first reports allow would not fall to the target of a smaller disk that reports later.
    let is_report_pending = |node| count_replicas(node) > 0 && !usage.capacity_bytes.contains_key(&node);
    if list_healthy_nodes(map, lost_stores).into_iter().any(is_report_pending) {
        return;
    }
    // The budget that fills the fullest node, with `replica_percent` of its current replicas. A lost node counts too,
    // because it must hold the replicas that it keeps when it returns.
    let compute_budget_bytes = |replica_percent: u64| {
        let compute_share_bytes = |node: NodeId| {
            let replica_count = count_replicas(node);
            let capacity_bytes = *usage.capacity_bytes.get(&node).filter(|_| replica_count > 0)?;
            Some(estimate_max_hot_bytes(capacity_bytes, (replica_count * replica_percent).div_ceil(100)))
        };
        let share_bytes = map.stores.keys().copied().filter_map(compute_share_bytes).min()?;
        Some(share_bytes.saturating_mul(map.settings.shard_count.into()).max(MIN_BUDGET_BYTES))
    };
    let Some((target_bytes, limit_bytes)) = compute_budget_bytes(150).zip(compute_budget_bytes(100)) else { return };
    let budget_bytes = &mut map.settings.hot_budget_bytes;
    if *budget_bytes == INITIAL_HOT_BUDGET_BYTES || target_bytes > *budget_bytes + *budget_bytes / MIN_INCREASE_DIVISOR
    {
        *budget_bytes = target_bytes;
    } else if *budget_bytes > limit_bytes {
        *budget_bytes = (limit_bytes - limit_bytes / MIN_INCREASE_DIVISOR).max(target_bytes);
    }
}
