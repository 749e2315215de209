//! Placing replicas on store nodes. In order of priority: replicas are on healthy nodes, in distinct zones, and evenly
//! spread. A replica moves only if that improves one of these, so placement is stable.

use std::collections::{BTreeMap, BTreeSet};

use quirelog_protocol::control::{ClusterMap, NodeId, StoreInfo};

pub const REPLICA_COUNT: usize = 3;

struct Placement<'a> {
    stores: &'a BTreeMap<NodeId, StoreInfo>,
    /// The replicas on each healthy node.
    replica_counts: BTreeMap<NodeId, usize>,
}

pub fn place_replicas(map: &mut ClusterMap, lost_stores: &BTreeSet<NodeId>) {
    let healthy_stores = map.stores.iter().filter(|(node, info)| !info.is_draining && !lost_stores.contains(node));
    let healthy_nodes: Vec<NodeId> = healthy_stores.map(|(&node, _)| node).collect();
    // The control group is tiny, so it does not count toward the balance of shards.
    for groups in [&mut map.shard_replicas[..], std::slice::from_mut(&mut map.control_replicas)] {
        groups.iter_mut().for_each(|replicas| replicas.retain(|node| map.stores.contains_key(node)));
        let mut placement =
            Placement { stores: &map.stores, replica_counts: count_nodes(&healthy_nodes, groups.iter().flatten()) };
        groups.iter_mut().for_each(|replicas| placement.fill_group(replicas));
        while groups.iter_mut().fold(false, |has_moved, replicas| placement.improve_group(replicas) | has_moved) {}
        balance_leaders(groups, &healthy_nodes);
    }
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
    /// The cost of a replica on `node` beside `peers`: the peers in its zone, then the node's other replicas.
    fn get_cost(&self, node: NodeId, peers: &[NodeId], other_replica_count: usize) -> (usize, usize) {
        let zone = &self.stores[&node].zone;
        (peers.iter().filter(|&peer| *peer != node && self.stores[peer].zone == *zone).count(), other_replica_count)
    }

    fn find_cheapest_node(&self, peers: &[NodeId]) -> Option<((usize, usize), NodeId)> {
        let candidates = self.replica_counts.iter().filter(|(node, _)| !peers.contains(node));
        candidates.map(|(&node, &count)| (self.get_cost(node, peers, count), node)).min()
    }

    /// Replaces replicas on unhealthy nodes, then adds missing ones. A replica with no replacement stays.
    fn fill_group(&mut self, replicas: &mut Vec<NodeId>) {
        let (mut filled, mut unhealthy): (Vec<_>, Vec<_>) =
            replicas.iter().partition(|node| self.replica_counts.contains_key(node));
        while filled.len() < REPLICA_COUNT
            && let Some((_, node)) = self.find_cheapest_node(&filled)
        {
            filled.push(node);
            self.replica_counts.entry(node).and_modify(|count| *count += 1);
            unhealthy.pop();
        }
        filled.append(&mut unhealthy);
        *replicas = filled;
    }

    /// Moves the replica that gains most, if any does. Each move lowers the total cost, so repeating this ends.
    fn improve_group(&mut self, replicas: &mut [NodeId]) -> bool {
        let find_move = |(index, &source): (usize, &NodeId)| {
            let peers: Vec<NodeId> = replicas.iter().copied().filter(|&node| node != source).collect();
            let cost = self.get_cost(source, &peers, self.replica_counts.get(&source)? - 1);
            let (target_cost, target) = self.find_cheapest_node(&peers)?;
            (target_cost < cost).then_some((cost, index, target))
        };
        let Some((_, index, target)) = replicas.iter().enumerate().filter_map(find_move).max() else { return false };
        let source = std::mem::replace(&mut replicas[index], target);
        self.replica_counts.entry(source).and_modify(|count| *count -= 1);
        self.replica_counts.entry(target).and_modify(|count| *count += 1);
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
