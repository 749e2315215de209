//! Placing replicas on store nodes. In order of priority: replicas are on healthy nodes, in distinct zones, on disks that
//! can hold them, and evenly spread. A replica moves only if that improves one of these, so placement is stable, and only
//! to a disk with room for it. Sessions are spread by a hash, so equal numbers of replicas mean equal load.
//! The control group is placed last, on the nodes with the fewest replicas of shards.

use std::collections::{BTreeMap, BTreeSet};

use quirelog_format::ShardId;
use quirelog_protocol::control::{ClusterMap, NodeId, ReplicaCount, StoreInfo};
use quirelog_protocol::disk_usage::DiskUsage;

/// The recycled files of a node's log.
const LOG_BYTES: u64 = 1 << 30;
/// A busy shard's retained log and unmerged value files.
const MAX_SHARD_OVERHEAD_BYTES: u64 = 200 << 20;
/// A move fills a disk only this far, so that the next report does not move the replica back.
const MAX_FILL_PERCENT: u64 = 90;
/// The cluster version from which a drain waits for room in the replica's own zone.
const ZONE_KEEPING_DRAIN_VERSION: u32 = 6;

struct Placement<'a> {
    replica_count: usize,
    stores: &'a BTreeMap<NodeId, StoreInfo>,
    usage: &'a DiskUsage,
    /// The draining nodes that still serve their replicas, which can therefore wait for room in a suitable zone.
    live_draining_nodes: BTreeSet<NodeId>,
    /// Of each healthy node.
    loads: BTreeMap<NodeId, NodeLoad>,
}

#[derive(Clone, Copy)]
struct NodeLoad {
    replica_count: usize,
    needed_bytes: u64,
    capacity_bytes: u64,
}

/// The replica's peers in its zone, whether its disk is too small, and the node's other replicas.
type Cost = (usize, bool, usize);

pub fn list_healthy_nodes(map: &ClusterMap, lost_stores: &BTreeSet<NodeId>) -> Vec<NodeId> {
    let healthy_stores = map.stores.iter().filter(|(node, info)| !info.is_draining && !lost_stores.contains(node));
    healthy_stores.map(|(&node, _)| node).collect()
}

/// Fails unless `stores` can hold so many replicas of a group, and survive the loss of a zone if three replicas would.
pub fn check_replica_count<'a>(
    replica_count: ReplicaCount,
    stores: impl IntoIterator<Item = &'a StoreInfo>,
) -> Result<(), String> {
    let mut node_counts = BTreeMap::<&str, usize>::new();
    stores.into_iter().for_each(|info| *node_counts.entry(&info.zone).or_default() += 1);
    let (expected_count, node_count) = (replica_count.get(), node_counts.values().sum::<usize>());
    let spread_count: usize = node_counts.values().map(|&count| count.min(expected_count / 2)).sum();
    match replica_count {
        ReplicaCount::Three => Ok(()),
        _ if node_count < expected_count => {
            Err(format!("{expected_count} replicas need {expected_count} store nodes, and there are {node_count}"))
        }
        _ if node_counts.len() >= 3 && spread_count < expected_count => Err(format!(
            "one zone would hold most of {expected_count} replicas, so that its loss would stop the cluster: the store nodes by \
             zone are {node_counts:?}; add one to a smaller zone"
        )),
        _ => Ok(()),
    }
}

pub fn place_replicas(map: &mut ClusterMap, lost_stores: &BTreeSet<NodeId>, usage: &DiskUsage) {
    let healthy_nodes = list_healthy_nodes(map, lost_stores);
    let draining_stores = map.stores.iter().filter(|(node, info)| {
        info.is_draining && !lost_stores.contains(node) && map.cluster_version >= ZONE_KEEPING_DRAIN_VERSION
    });
    let live_draining_nodes = draining_stores.map(|(&node, _)| node).collect();
    let ClusterMap { stores, shard_replicas, control_replicas, replica_count, .. } = map;
    let create_load = |node: &NodeId| {
        let capacity_bytes = usage.capacity_bytes.get(node).map_or(u64::MAX, |bytes| bytes.saturating_sub(LOG_BYTES));
        (*node, NodeLoad { replica_count: 0, needed_bytes: 0, capacity_bytes })
    };
    let loads = healthy_nodes.iter().map(create_load).collect();
    let mut placement = Placement { replica_count: replica_count.get(), stores, usage, live_draining_nodes, loads };
    let sizes_bytes = (0..shard_replicas.len() as u16).map(|index| estimate_disk_bytes(usage, ShardId(index)));
    placement.place_groups(shard_replicas, &Vec::from_iter(sizes_bytes));
    balance_leaders(shard_replicas, &healthy_nodes);

    // A lost node counts, so that a failure does not shrink the group.
    let has_five_nodes =
        check_replica_count(ReplicaCount::Five, stores.values().filter(|info| !info.is_draining)).is_ok();
    if has_five_nodes {
        placement.replica_count = ReplicaCount::Five.get();
    }
    // The control group is tiny, so it needs no room.
    let no_usage = DiskUsage::default();
    placement.usage = &no_usage;
    placement.loads.values_mut().for_each(|load| load.capacity_bytes = u64::MAX);
    placement.place_groups(std::slice::from_mut(control_replicas), &[0]);
}

/// Value files take up to twice their live bytes. It is never 0, so that each move off a full disk is progress.
fn estimate_disk_bytes(usage: &DiskUsage, shard: ShardId) -> u64 {
    let hot_bytes = usage.hot_bytes.get(&shard).copied().unwrap_or(0);
    2 * hot_bytes + hot_bytes.min(MAX_SHARD_OVERHEAD_BYTES) + 1
}

/// The inverse of `estimate_disk_bytes`: the hot bytes of each of `replica_count` replicas that fill a disk.
pub fn estimate_max_hot_bytes(capacity_bytes: u64, replica_count: u64) -> u64 {
    let disk_bytes = capacity_bytes.saturating_sub(LOG_BYTES) / replica_count;
    (disk_bytes / 3).max(disk_bytes.saturating_sub(MAX_SHARD_OVERHEAD_BYTES) / 2)
}

/// Returns how often each of `nodes` is among `occurrences`.
fn count_nodes<'a>(nodes: &[NodeId], occurrences: impl Iterator<Item = &'a NodeId>) -> BTreeMap<NodeId, usize> {
    let mut counts: BTreeMap<NodeId, usize> = nodes.iter().map(|&node| (node, 0)).collect();
    for node in occurrences {
        counts.entry(*node).and_modify(|count| *count += 1);
    }
    counts
}

impl Placement<'_> {
    fn place_groups(&mut self, groups: &mut [Vec<NodeId>], sizes_bytes: &[u64]) {
        for (replicas, &size_bytes) in groups.iter_mut().zip(sizes_bytes) {
            replicas.retain(|node| self.stores.contains_key(node));
            replicas.iter().for_each(|&node| self.add_replica(node, size_bytes));
        }
        for (replicas, &size_bytes) in groups.iter_mut().zip(sizes_bytes) {
            self.shrink_group(replicas, size_bytes);
        }
        // A move can make room for a replica that had none.
        let mut has_moved = true;
        while std::mem::take(&mut has_moved) {
            for (replicas, &size_bytes) in groups.iter_mut().zip(sizes_bytes) {
                self.fill_group(replicas, size_bytes);
            }
            for (replicas, &size_bytes) in groups.iter_mut().zip(sizes_bytes) {
                has_moved |= self.improve_group(replicas, size_bytes);
            }
        }
    }

    fn remove_replica(&mut self, node: NodeId, size_bytes: u64) {
        if let Some(load) = self.loads.get_mut(&node) {
            (load.replica_count, load.needed_bytes) = (load.replica_count - 1, load.needed_bytes - size_bytes);
        }
    }

    /// `None` on an unhealthy node.
    fn compute_cost(&self, node: NodeId, replicas: &[NodeId]) -> Option<Cost> {
        let load = self.loads.get(&node)?;
        Some((
            self.count_zone_peers(node, replicas) - 1,
            load.needed_bytes > load.capacity_bytes,
            load.replica_count - 1,
        ))
    }

    /// Removes surplus replicas: those on unhealthy nodes, and then the most costly.
    fn shrink_group(&mut self, replicas: &mut Vec<NodeId>, size_bytes: u64) {
        while replicas.len() > self.replica_count {
            let costs = replicas.iter().map(|&node| self.compute_cost(node, replicas));
            let (_, index) = costs.map(|cost| (cost.is_none(), cost)).zip(0..).max().expect("the group has replicas");
            self.remove_replica(replicas.remove(index), size_bytes);
        }
    }

    fn add_replica(&mut self, node: NodeId, size_bytes: u64) {
        if let Some(load) = self.loads.get_mut(&node) {
            (load.replica_count, load.needed_bytes) = (load.replica_count + 1, load.needed_bytes + size_bytes);
        }
    }

    fn count_zone_peers(&self, node: NodeId, peers: &[NodeId]) -> usize {
        let zone = &self.stores[&node].zone;
        peers.iter().filter(|&peer| self.stores[peer].zone == *zone).count()
    }

    fn find_cheapest_node(&self, peers: &[NodeId], size_bytes: u64) -> Option<(Cost, NodeId)> {
        let has_room = |load: &NodeLoad| load.needed_bytes + size_bytes <= load.capacity_bytes / 100 * MAX_FILL_PERCENT;
        let candidates = self
            .loads
            .iter()
            .filter(|(node, load)| !peers.contains(node) && !self.usage.awaits_report(**node) && has_room(load));
        candidates.map(|(&node, load)| ((self.count_zone_peers(node, peers), false, load.replica_count), node)).min()
    }

    /// Whether `source` drains, and the move to `target` would put more of the group into one zone only for lack of room.
    fn should_await_room(&self, source: NodeId, target: NodeId, peers: &[NodeId]) -> bool {
        let is_better = |node: NodeId| self.count_zone_peers(node, peers) < self.count_zone_peers(target, peers);
        self.live_draining_nodes.contains(&source)
            && is_better(source)
            && self.loads.keys().any(|&node| !peers.contains(&node) && is_better(node))
    }

    /// Adds missing replicas, then replaces those on unhealthy nodes. A replica with no replacement stays.
    fn fill_group(&mut self, replicas: &mut Vec<NodeId>, size_bytes: u64) {
        let (mut filled, mut unhealthy): (Vec<_>, Vec<_>) =
            replicas.iter().partition(|node| self.loads.contains_key(node));
        while filled.len() < self.replica_count
            && let Some((_, node)) = self.find_cheapest_node(&filled, size_bytes)
        {
            if filled.len() + unhealthy.len() >= self.replica_count.min(self.loads.len()) && !unhealthy.is_empty() {
                let index = unhealthy.iter().rposition(|&source| !self.should_await_room(source, node, &filled));
                let Some(index) = index else { break };
                unhealthy.remove(index);
            }
            filled.push(node);
            self.add_replica(node, size_bytes);
        }
        filled.append(&mut unhealthy);
        *replicas = filled;
    }

    /// Moves the replica that gains most, if any does. Each move lowers the total cost, so repeating this ends.
    fn improve_group(&mut self, replicas: &mut [NodeId], size_bytes: u64) -> bool {
        let find_move = |(index, &source): (usize, &NodeId)| {
            let peers: Vec<NodeId> = replicas.iter().copied().filter(|&node| node != source).collect();
            let cost = self.compute_cost(source, replicas)?;
            let (target_cost, target) = self.find_cheapest_node(&peers, size_bytes)?;
            (target_cost < cost).then_some((cost, index, target))
        };
        let Some((_, index, target)) = replicas.iter().enumerate().filter_map(find_move).max() else { return false };
        let source = std::mem::replace(&mut replicas[index], target);
        self.remove_replica(source, size_bytes);
        self.add_replica(target, size_bytes);
        true
    }
}

/// Reorders groups so that no leadership can move to a replica whose node leads at least two fewer groups.
fn balance_leaders(groups: &mut [Vec<NodeId>], healthy_nodes: &[NodeId]) {
    let mut leader_counts = count_nodes(healthy_nodes, groups.iter().filter_map(|replicas| replicas.first()));
    let mut move_leader = |replicas: &mut Vec<NodeId>| {
        let counts = replicas.iter().enumerate().filter_map(|(index, node)| Some((*leader_counts.get(node)?, index)));
        let (lowest_count, index) = counts.min()?;
        *leader_counts.get_mut(&replicas[0]).filter(|count| **count > lowest_count + 1)? -= 1;
        replicas.swap(0, index);
        leader_counts.insert(replicas[0], lowest_count + 1)
    };
    while groups.iter_mut().filter_map(&mut move_leader).count() > 0 {}
}
