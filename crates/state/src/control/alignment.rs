//! Concentrates each server's slots in a few shards, so that its commits share batches.
//!
//! It is a soft preference: two servers exchange only slots that `is_movable` accepts, and the slots of a dead server
//! still go to all survivors.

use std::cmp::Reverse;

use quirelog_format::SlotId;
use quirelog_protocol::control::{ClusterMap, SlotMove};

use super::slots::group_slots_by_server;

/// Plans exchanges that move slots to servers whose home is the slot's group of `shards_per_server` shards.
pub fn plan_alignment_moves(
    map: &ClusterMap,
    shards_per_server: u16,
    is_movable: impl Fn(SlotId) -> bool,
) -> Vec<SlotMove> {
    let shard_count = map.settings.shard_count;
    let group_count = usize::from(shard_count.div_ceil(shards_per_server));
    let get_group = |slot: SlotId| usize::from(slot.shard(shard_count).0 / shards_per_server);
    let servers: Vec<_> = group_slots_by_server(map).into_iter().collect();

    // A server's home is the group of which it holds the most slots, unless that group has its share of servers.
    let mut candidates = Vec::new();
    for (index, (_, slots)) in servers.iter().enumerate() {
        let mut slot_counts = vec![0; group_count];
        slots.iter().for_each(|&slot| slot_counts[get_group(slot)] += 1);
        candidates.extend((0..).zip(slot_counts).map(|(group, slot_count)| (Reverse(slot_count), index, group)));
    }
    candidates.sort_unstable();
    let (mut homes, mut server_counts) = (vec![None; servers.len()], vec![0; group_count]);
    for (_, index, group) in candidates {
        if homes[index].is_none() && server_counts[group] < servers.len().div_ceil(group_count) {
            homes[index] = Some(group);
            server_counts[group] += 1;
        }
    }

    // By the owner's home, then by the slot's group.
    let mut foreign_slots = vec![vec![Vec::new(); group_count]; group_count];
    let mut moves = Vec::new();
    for (&(server, ref slots), home) in servers.iter().zip(homes.into_iter().flatten()) {
        for &slot in slots.iter().filter(|&&slot| get_group(slot) != home && is_movable(slot)) {
            match foreign_slots[get_group(slot)][home].pop() {
                Some((other_server, other_slot)) => moves.extend([
                    SlotMove { slot, source: server, target: other_server },
                    SlotMove { slot: other_slot, source: other_server, target: server },
                ]),
                None => foreign_slots[home][get_group(slot)].push((server, slot)),
            }
        }
    }
    moves
}
