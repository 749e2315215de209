//! Gives a serving process that restarts its former slots, since its disk holds the local copies of their sessions.
//!
//! Only the leader remembers them, so after an election a returning process gets any slots, as a new one does.

use std::collections::BTreeMap;
use std::sync::Arc;

use quirelog_format::{SLOT_COUNT, SlotId};
use quirelog_protocol::control::{ClusterMap, ServerId, SlotMove};

use super::ControlMachine;
use super::slots::{is_accepting_slots, iterate_assignments, plan_count_moves};

/// Long enough for a machine to reboot. By then the new owners have the better copies.
const RETURN_TIMEOUT_MS: u64 = 15 * 60_000;

struct FormerOwner {
    name: Arc<str>,
    left_at_ms: u64,
}

#[derive(Default)]
pub struct FormerOwners {
    previous_map: Option<Arc<ClusterMap>>,
    /// For the slots that moved because their owner stopped. A later owner that stops too does not replace the first.
    owners: BTreeMap<SlotId, FormerOwner>,
}

impl FormerOwners {
    /// Call at every tick.
    pub fn observe_map(&mut self, now_ms: u64, map: &Arc<ClusterMap>) {
        let previous_map = self.previous_map.replace(map.clone());
        let Some(previous_map) = previous_map.filter(|previous| previous.version != map.version) else { return };
        let stopped_servers = previous_map.servers.iter().filter(|(server, _)| !is_accepting_slots(map, **server));
        let names: BTreeMap<ServerId, Arc<str>> =
            stopped_servers.map(|(&server, info)| (server, info.name.as_str().into())).collect();
        for (slot, server) in iterate_assignments(&previous_map) {
            if let Some(name) = server.and_then(|server| names.get(&server)) {
                self.owners.entry(slot).or_insert_with(|| FormerOwner { name: name.clone(), left_at_ms: now_ms });
            }
        }
    }

    /// Plans at most `max_moves_per_server` moves to each server: the returns, or else moves that balance the counts
    /// with slots whose former owner is still absent.
    pub fn plan_moves(&mut self, now_ms: u64, machine: &ControlMachine, max_moves_per_server: usize) -> Vec<SlotMove> {
        let map = &machine.map;
        let accepting_servers = map.servers.iter().filter(|(_, info)| !info.is_draining);
        let servers: BTreeMap<&str, ServerId> =
            accepting_servers.map(|(&server, info)| (info.name.as_str(), server)).collect();
        let share = usize::from(SLOT_COUNT).div_ceil(servers.len().max(1));
        let (mut moves, mut counts) = (Vec::new(), BTreeMap::<ServerId, (usize, usize)>::new());
        self.owners.retain(|&slot, former| {
            if now_ms >= former.left_at_ms + RETURN_TIMEOUT_MS || machine.pinned_slots.contains_key(&slot) {
                return false;
            }
            let (source, target) = (map.slots[usize::from(slot.0)].server, servers.get(&*former.name));
            let (Some(source), Some(&target)) = (source, target) else { return true };
            let (slot_count, move_count) = counts.entry(target).or_default();
            *slot_count += 1;
            // The cluster may have grown meanwhile.
            if *slot_count > share {
                return false;
            }
            if source != target && (machine.is_starting || *move_count < max_moves_per_server) {
                *move_count += 1;
                moves.push(SlotMove { slot, source, target });
            }
            // While the cluster starts, each server that joins takes arbitrary slots.
            source != target || machine.is_starting
        });
        if moves.is_empty() && !self.owners.is_empty() {
            let is_movable = |slot| self.owners.get(&slot).is_some_and(|former| !servers.contains_key(&*former.name));
            return plan_count_moves(map, is_movable, max_moves_per_server);
        }
        moves
    }
}
