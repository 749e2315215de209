//! The state of each Raft group, from the summaries of its replicas.

use std::collections::{BTreeMap, BTreeSet};

use quirelog_api::cluster::GroupStatus;
use quirelog_format::ShardId;
use quirelog_protocol::control::{ClusterMap, NodeId};
use quirelog_protocol::envelope::GroupId;
use quirelog_protocol::replica_summary::ReplicaSummary;

/// `summaries` has the store nodes that answered.
pub(crate) fn describe_groups(map: &ClusterMap, summaries: &BTreeMap<NodeId, Vec<ReplicaSummary>>) -> Vec<GroupStatus> {
    let mut replicas_by_group = BTreeMap::<GroupId, Vec<_>>::new();
    for (&node, replica) in
        summaries.iter().flat_map(|(node, replicas)| replicas.iter().map(move |replica| (node, replica)))
    {
        replicas_by_group.entry(replica.group).or_default().push((node, replica));
    }
    let shards = (0..).map(|index| GroupId::Shard(ShardId(index))).zip(&map.shard_replicas);
    let describe = |(group, placement): (GroupId, &Vec<NodeId>)| {
        describe_group(map, group, placement, &replicas_by_group.remove(&group).unwrap_or_default())
    };
    [(GroupId::Control, &map.control_replicas)].into_iter().chain(shards).map(describe).collect()
}

fn describe_group(
    map: &ClusterMap,
    group: GroupId,
    placement: &[NodeId],
    replicas: &[(NodeId, &ReplicaSummary)],
) -> GroupStatus {
    let get_name =
        |node: &NodeId| map.stores.get(node).map_or_else(|| format!("node {}", node.0), |info| info.name.clone());
    let newest = replicas.iter().max_by_key(|(_, replica)| (replica.term, replica.is_leader));
    let leader = newest.filter(|(_, replica)| replica.is_leader);
    // A follower that is cut off waits too, but the group does not.
    let waiting_replicas = leader.map_or(replicas, std::slice::from_ref).iter().map(|(_, replica)| replica);
    let mut awaited_nodes: BTreeSet<_> = waiting_replicas.clone().flat_map(|replica| &replica.awaited_nodes).collect();
    let mut wait_cause = waiting_replicas.filter_map(|replica| replica.wait_cause.clone()).max();
    if replicas.is_empty() {
        (awaited_nodes, wait_cause) = (placement.iter().collect(), Some("none of its replicas answers".to_owned()));
    }
    let voters = newest.map_or(placement, |(_, replica)| &replica.voters);
    let has_learners = newest.is_some_and(|(_, replica)| !replica.learners.is_empty());
    GroupStatus {
        shard: if let GroupId::Shard(shard) = group { Some(shard.0) } else { None },
        leader: leader.map(|(node, _)| get_name(node)),
        voters: voters.iter().map(get_name).collect(),
        is_placed: leader.is_some() && !has_learners && BTreeSet::from_iter(voters) == BTreeSet::from_iter(placement),
        awaited_nodes: awaited_nodes.into_iter().map(get_name).collect(),
        wait_cause,
    }
}
