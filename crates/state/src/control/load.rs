//! Rebalancing by reported load. A busy slot is swapped with an idle one, so slot counts stay balanced. Load is busy
//! time rather than steps, so a slow machine, or one with expensive SQL, sheds slots too. The time that a
//! machine loses to its host or its network stack is not the workers', so load is also weighted by the heartbeats' round trips.
//!
//! A move costs its sessions a cold open, so there is hysteresis: a server sheds slots only after several consecutive
//! rounds well above its fair load, it stops once near that, and a slot that moved stays for a while. The fair load is
//! the mean, or the server's busiest slot if that is more: no move gets below it, and trying would never end.

use std::collections::BTreeMap;

use quirelog_format::{SLOT_COUNT, SlotId};
use quirelog_protocol::control::{ServerId, SlotMove};
use quirelog_protocol::heartbeat::FULL_LOAD;

use super::ControlMachine;
use super::slots::group_slots_by_server;

const OVERLOAD_PERCENT: u64 = 120;
const SETTLED_PERCENT: u64 = 110;
const OVERLOAD_ROUND_COUNT: u32 = 10;
/// A round counts several times for a server this far above its fair load.
const SEVERE_PERCENT: u64 = 150;
const SEVERE_ROUND_WEIGHT: u32 = 3;
const COOLDOWN_ROUND_COUNT: u64 = 120;
const MAX_SWAPS_PER_SERVER: usize = 4;
/// A slot's load is a moving sum that loses this fraction each round, so it is about this many rounds of load.
const DECAY_DIVISOR: u64 = 8;
/// Below this load, a server has capacity to spare whatever the mean is.
const MIN_OVERLOAD: u64 = FULL_LOAD as u64 * 2 / 5;

pub struct LoadBalancer {
    round: u64,
    /// By `SlotId`.
    slot_loads: Vec<u64>,
    /// By `SlotId`: the part of `slot_loads` from this round.
    recent_loads: Vec<u64>,
    /// By `SlotId`: the first round in which the slot may move again.
    cooldown_rounds: Vec<u64>,
    overloaded_round_counts: BTreeMap<ServerId, u32>,
}

impl LoadBalancer {
    pub fn new() -> Self {
        let zeros = vec![0; usize::from(SLOT_COUNT)];
        Self {
            round: 0,
            slot_loads: zeros.clone(),
            recent_loads: zeros.clone(),
            cooldown_rounds: zeros,
            overloaded_round_counts: BTreeMap::new(),
        }
    }

    pub fn record_load(&mut self, load: &[(SlotId, u32)], weight_percent: u64) {
        for &(slot, reported_load) in load {
            if let Some(slot_load) = self.slot_loads.get_mut(usize::from(slot.0)) {
                let load = u64::from(reported_load) * weight_percent / 100;
                *slot_load += load;
                self.recent_loads[usize::from(slot.0)] += load;
            }
        }
    }

    /// Ends a round. Loads decay whether or not it planned moves.
    pub fn finish_round(&mut self) {
        self.round += 1;
        self.recent_loads.fill(0);
        self.slot_loads.iter_mut().for_each(|load| *load -= load.div_ceil(DECAY_DIVISOR));
    }

    pub fn plan_moves(&mut self, machine: &ControlMachine) -> Vec<SlotMove> {
        let groups = group_slots_by_server(&machine.map);
        let sum_load = |slots: &Vec<SlotId>| slots.iter().map(|&slot| self.get_load(slot)).sum::<u64>();
        let mut loads: BTreeMap<ServerId, u64> =
            groups.iter().map(|(&server, slots)| (server, sum_load(slots))).collect();
        let mean_load = loads.values().sum::<u64>() / loads.len().max(1) as u64;
        let find_fair_load = |slots: &[SlotId]| slots.iter().map(|&slot| self.get_load(slot)).fold(mean_load, u64::max);
        let fair_loads: BTreeMap<_, _> =
            groups.iter().map(|(&server, slots)| (server, find_fair_load(slots))).collect();
        let is_above = |server: ServerId, load: u64, percent: u64| {
            load >= MIN_OVERLOAD * DECAY_DIVISOR && load * 100 > fair_loads[&server] * percent
        };

        // Of the last round alone, so that the decay of a spike does not count as severe.
        let sum_recent_load =
            |slots: &Vec<SlotId>| slots.iter().map(|slot| self.recent_loads[usize::from(slot.0)]).sum();
        let recent_loads: BTreeMap<ServerId, u64> =
            groups.iter().map(|(&server, slots)| (server, sum_recent_load(slots))).collect();
        let count_overloaded_rounds = |(&server, &load): (&ServerId, &u64)| {
            let round_count = self.overloaded_round_counts.get(&server).copied().unwrap_or(0);
            let percent = if round_count >= OVERLOAD_ROUND_COUNT { SETTLED_PERCENT } else { OVERLOAD_PERCENT };
            let weight = if is_above(server, recent_loads[&server] * DECAY_DIVISOR, SEVERE_PERCENT) {
                SEVERE_ROUND_WEIGHT
            } else {
                1
            };
            is_above(server, load, percent).then_some((server, round_count.saturating_add(weight)))
        };
        self.overloaded_round_counts = loads.iter().filter_map(count_overloaded_rounds).collect();

        let mut moves = Vec::new();
        for (source, round_count) in self.overloaded_round_counts.clone() {
            for _ in 0..MAX_SWAPS_PER_SERVER {
                if round_count < OVERLOAD_ROUND_COUNT || !is_above(source, loads[&source], SETTLED_PERCENT) {
                    break;
                }
                let Some(swap) = self.plan_swap(machine, &groups, &mut loads, source) else { break };
                moves.extend(swap);
            }
        }
        moves
    }

    fn plan_swap(
        &mut self,
        machine: &ControlMachine,
        groups: &BTreeMap<ServerId, Vec<SlotId>>,
        loads: &mut BTreeMap<ServerId, u64>,
        source: ServerId,
    ) -> Option<[SlotMove; 2]> {
        let (&target, &target_load) = loads.iter().min_by_key(|(_, load)| **load)?;
        let gap = loads[&source] - target_load;
        let iterate_movable = |server| {
            groups[&server].iter().copied().filter(|slot| {
                self.cooldown_rounds[usize::from(slot.0)] <= self.round && !machine.pinned_slots.contains_key(slot)
            })
        };
        // A slot with over half the gap would only move the overload to the target.
        let busy_slot = iterate_movable(source)
            .filter(|&slot| self.get_load(slot) <= gap / 2)
            .max_by_key(|&slot| self.get_load(slot))?;
        let idle_slot = iterate_movable(target).min_by_key(|&slot| self.get_load(slot))?;
        let moved_load = self.get_load(busy_slot).checked_sub(self.get_load(idle_slot)).filter(|&load| load > 0)?;

        *loads.get_mut(&source)? -= moved_load;
        *loads.get_mut(&target)? += moved_load;
        for slot in [busy_slot, idle_slot] {
            self.cooldown_rounds[usize::from(slot.0)] = self.round + COOLDOWN_ROUND_COUNT;
        }
        Some([
            SlotMove { slot: busy_slot, source, target },
            SlotMove { slot: idle_slot, source: target, target: source },
        ])
    }

    pub fn get_load(&self, slot: SlotId) -> u64 {
        self.slot_loads[usize::from(slot.0)]
    }
}
