//! Assigning slots to servers by count. Every server gets slots of every shard, so that its failure, or a shard's,
//! touches the others evenly.

use std::collections::{BTreeMap, BTreeSet};

use quirelog_format::{SLOT_COUNT, SlotId};
use quirelog_protocol::control::{ClusterMap, ServerId, SlotAssignment, SlotMove};

pub fn is_accepting_slots(map: &ClusterMap, server: ServerId) -> bool {
    map.servers.get(&server).is_some_and(|info| !info.is_draining)
}

/// `map.version` is already the version that the change will have.
pub fn assign_slot(map: &mut ClusterMap, slot: SlotId, server: Option<ServerId>) {
    let assignment = &mut map.slots[usize::from(slot.0)];
    if assignment.server != server {
        *assignment = SlotAssignment { server, version: map.version };
    }
}

pub fn iterate_assignments(map: &ClusterMap) -> impl Iterator<Item = (SlotId, Option<ServerId>)> {
    (0..SLOT_COUNT).map(SlotId).zip(map.slots.iter().map(|assignment| assignment.server))
}

/// Returns the slots of each server that accepts slots.
pub fn group_slots_by_server(map: &ClusterMap) -> BTreeMap<ServerId, Vec<SlotId>> {
    let accepting_servers = map.servers.iter().filter(|(_, info)| !info.is_draining);
    let mut groups: BTreeMap<_, _> = accepting_servers.map(|(&server, _)| (server, Vec::new())).collect();
    for (slot, server) in iterate_assignments(map) {
        if let Some(slots) = server.and_then(|server| groups.get_mut(&server)) {
            slots.push(slot);
        }
    }
    groups
}

/// Returns the processes of each zone that loses several and at least half of its processes with `removed`. The rest may
/// be about to fail too.
pub fn list_servers_of_failing_zones(map: &ClusterMap, removed: &[ServerId]) -> BTreeSet<ServerId> {
    let mut zones = BTreeMap::<&str, Vec<ServerId>>::new();
    map.servers.keys().for_each(|&server| zones.entry(map.get_server_zone(server)).or_default().push(server));
    let is_failing = |servers: &Vec<ServerId>| {
        servers.iter().filter(|server| removed.contains(server)).count() >= servers.len().div_ceil(2).max(2)
    };
    zones.into_values().filter(is_failing).flatten().collect()
}

/// Distributes the slots of absent and draining servers round-robin. Filling the emptiest server first would send all
/// the cold opens to one that has just joined. `avoided_servers` get slots only if no other server can.
pub fn reassign_orphaned_slots(map: &mut ClusterMap, avoided_servers: &BTreeSet<ServerId>) {
    let groups = group_slots_by_server(map);
    let mut targets: Vec<ServerId> = groups.keys().copied().collect();
    if targets.iter().any(|server| !avoided_servers.contains(server)) {
        targets.retain(|server| !avoided_servers.contains(server));
    }
    targets.sort_by_key(|server| groups[server].len());
    // With no other server, a draining one keeps serving until it is removed.
    let is_kept =
        |server| if targets.is_empty() { map.servers.contains_key(&server) } else { groups.contains_key(&server) };
    let mut orphaned_slots: Vec<SlotId> =
        iterate_assignments(map).filter(|(_, server)| !server.is_some_and(is_kept)).map(|(slot, _)| slot).collect();
    orphaned_slots.sort_by_key(|slot| slot.shard(map.settings.shard_count));
    let mut next_targets = targets.iter().copied().cycle();
    for slot in orphaned_slots {
        assign_slot(map, slot, next_targets.next());
    }
}

struct ServerSlots {
    server: ServerId,
    slot_count: usize,
    received_count: usize,
    /// By `ShardId`: the number of slots, and those that may move.
    shards: Vec<(usize, Vec<SlotId>)>,
}

/// Plans moves that bring slot counts within one of each other, or give a server `max_moves_per_server` slots.
pub fn plan_count_moves(
    map: &ClusterMap,
    is_movable: impl Fn(SlotId) -> bool,
    max_moves_per_server: usize,
) -> Vec<SlotMove> {
    let shard_count = map.settings.shard_count;
    let split_by_shard = |(server, slots): (ServerId, Vec<SlotId>)| {
        let mut shards = vec![(0, Vec::new()); usize::from(shard_count)];
        for &slot in &slots {
            let (slot_count, movable_slots) = &mut shards[usize::from(slot.shard(shard_count).0)];
            *slot_count += 1;
            movable_slots.extend(is_movable(slot).then_some(slot));
        }
        ServerSlots { server, slot_count: slots.len(), received_count: 0, shards }
    };
    let mut servers: Vec<ServerSlots> = group_slots_by_server(map).into_iter().map(split_by_shard).collect();
    std::iter::from_fn(|| plan_next_move(&mut servers, max_moves_per_server)).collect()
}

fn plan_next_move(servers: &mut [ServerSlots], max_received_count: usize) -> Option<SlotMove> {
    let indexes = 0..servers.len();
    let has_movable_slot = |&index: &usize| servers[index].shards.iter().any(|(_, slots)| !slots.is_empty());
    let source_index = indexes.clone().filter(has_movable_slot).max_by_key(|&index| servers[index].slot_count)?;
    let target_index = indexes.min_by_key(|&index| servers[index].slot_count)?;
    let [source, target] = servers.get_disjoint_mut([source_index, target_index]).ok()?;
    if target.received_count >= max_received_count || source.slot_count <= target.slot_count + 1 {
        return None;
    }
    let (source_shard, target_shard) = (source.shards.iter_mut().zip(&mut target.shards))
        .filter(|(source_shard, _)| !source_shard.1.is_empty())
        .max_by_key(|(source_shard, target_shard)| source_shard.0 as isize - target_shard.0 as isize)?;
    let slot = source_shard.1.pop()?;
    source_shard.0 -= 1;
    source.slot_count -= 1;
    target_shard.0 += 1;
    target.slot_count += 1;
    target.received_count += 1;
    Some(SlotMove { slot, source: source.server, target: target.server })
}
