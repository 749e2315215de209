//! The timing decisions of the control group's leader: failure detection and gradual rebalancing.
//!
//! Silence is measured only over time in which this leader was running. A new leader, or one that was paused, has
//! heard nothing for reasons of its own, so it gives everyone a full timeout. So does one that hears no server at all:
//! it may be the one that is cut off, and there would be no server to give the slots to.

use std::collections::BTreeMap;
use std::num::NonZeroU16;

use quirelog_format::{SLOT_COUNT, SlotId};
use quirelog_protocol::control::{
    BucketAccess, ControlCommand, ControlReply, NodeId, ServerHealth, ServerId, ServerInfo,
};

use super::ControlMachine;
use super::alignment::plan_alignment_moves;
use super::disk_monitor::DiskMonitor;
use super::health::HealthMonitor;
use super::load::LoadBalancer;
use super::returning::FormerOwners;
use super::slots::plan_count_moves;

/// A longer gap between ticks means that the leader was paused.
const MAX_TICK_GAP_MS: u64 = 300;
/// The delay before a command that has not taken effect is proposed again.
const RETRY_DELAY_MS: u64 = 500;
/// Startup ends when the number of servers has not changed for this long.
const STARTUP_TIMEOUT_MS: u64 = 5_000;
const REBALANCE_INTERVAL_MS: u64 = 1_000;
/// A server that joins gets its share over this many rounds.
const JOIN_ROUND_COUNT: usize = 10;
const SLOT_PIN_TIMEOUT_MS: u64 = 600_000;

#[derive(Clone, Copy, Debug)]
pub struct SupervisorConfig {
    /// Silence after which a serving process is removed. A stall of its workers may last twice as long.
    pub server_timeout_ms: u64,
    /// Silence after which a store node's replicas are placed elsewhere.
    pub store_timeout_ms: u64,
    /// Concentrates each serving process's slots in this many shards, which halves the median latency of a large
    /// cluster near its capacity. It is off by default because the sessions of a failed process then all open on those
    /// shards. Turn it on if throughput matters more than failover. See journal/scaling-out.md.
    pub shards_per_server: Option<NonZeroU16>,
}

impl Default for SupervisorConfig {
    fn default() -> Self {
        Self { server_timeout_ms: 800, store_timeout_ms: 300_000, shards_per_server: None }
    }
}

struct ServerContact {
    heard_at_ms: u64,
    /// From the last heartbeat.
    info: Option<ServerInfo>,
    is_disconnected: bool,
}

/// Create one each time the replica becomes the leader. Times are from a monotonic clock.
pub struct ControlSupervisor {
    config: SupervisorConfig,
    last_tick_ms: Option<u64>,
    last_heartbeat_ms: u64,
    servers: BTreeMap<ServerId, ServerContact>,
    /// The last drained process of each name. One that was silent meanwhile does not know of its drain.
    drained_servers: BTreeMap<String, ServerId>,
    /// When each store node's silence began, and whether a message began it.
    stores: BTreeMap<NodeId, (u64, bool)>,
    /// When each slot pin, by its map version, was first seen.
    pin_start_times_ms: BTreeMap<u64, u64>,
    /// The number of servers, and when it last changed.
    membership: (usize, u64),
    next_rebalance_ms: u64,
    former_owners: FormerOwners,
    load_balancer: LoadBalancer,
    health_monitor: HealthMonitor,
    pub disk_monitor: DiskMonitor,
    recent_proposals: Vec<(u64, ControlCommand)>,
}

impl ControlSupervisor {
    pub fn new(config: SupervisorConfig) -> Self {
        Self {
            config,
            last_tick_ms: None,
            last_heartbeat_ms: 0,
            servers: BTreeMap::new(),
            drained_servers: BTreeMap::new(),
            stores: BTreeMap::new(),
            pin_start_times_ms: BTreeMap::new(),
            membership: (0, 0),
            next_rebalance_ms: 0,
            former_owners: FormerOwners::default(),
            load_balancer: LoadBalancer::new(),
            health_monitor: HealthMonitor::new(config.server_timeout_ms.saturating_mul(2)),
            disk_monitor: DiskMonitor::default(),
            recent_proposals: Vec::new(),
        }
    }

    pub fn record_heartbeat(
        &mut self,
        now_ms: u64,
        server: ServerId,
        info: ServerInfo,
        load: &[(SlotId, u32)],
        health: ServerHealth,
    ) -> ControlReply {
        self.last_heartbeat_ms = now_ms;
        self.servers.insert(server, ServerContact { heard_at_ms: now_ms, info: Some(info), is_disconnected: false });
        self.load_balancer.record_load(load);
        self.health_monitor.record_health(server, health);
        ControlReply::Heartbeat { is_suspected: self.health_monitor.is_suspected(server) }
    }

    pub fn record_bucket_access(&mut self, server: ServerId, access: BucketAccess) {
        self.health_monitor.record_bucket_access(server, access);
    }

    /// The connection that carried the last heartbeat of `server` has closed.
    pub fn record_disconnect(&mut self, server: ServerId) {
        self.servers.entry(server).or_insert(ServerContact::new(0)).is_disconnected = true;
    }

    /// Call for any message from store node `node`, and for the leader's own node.
    pub fn record_store_contact(&mut self, now_ms: u64, node: NodeId) {
        self.stores.insert(node, (now_ms, true));
    }

    /// Call at least every 100 ms, and after a disconnect or a heartbeat of a server that the map lacks. Returns
    /// commands to propose.
    pub fn tick(&mut self, now_ms: u64, machine: &ControlMachine) -> Vec<ControlCommand> {
        let gap_ms = self.last_tick_ms.replace(now_ms).map_or(0, |last_tick_ms| now_ms.saturating_sub(last_tick_ms));
        if gap_ms.max(now_ms.saturating_sub(self.last_heartbeat_ms)) > MAX_TICK_GAP_MS {
            self.servers.values_mut().for_each(|contact| contact.heard_at_ms = now_ms);
        }
        if gap_ms > MAX_TICK_GAP_MS {
            self.stores
                .values_mut()
                .for_each(|(silent_since_ms, _)| *silent_since_ms = now_ms.min(*silent_since_ms + gap_ms));
        }

        let mut commands = Vec::new();
        self.check_servers(now_ms, machine, &mut commands);
        commands.extend(self.disk_monitor.plan_update(now_ms, machine));
        self.check_stores(now_ms, machine, &mut commands);
        self.check_slot_pins(now_ms, machine, &mut commands);
        self.rebalance_slots(now_ms, machine, &mut commands);

        // A proposal is forgotten once it is no longer needed, so the same one can follow at once if it is again.
        self.recent_proposals
            .retain(|(proposed_at_ms, command)| now_ms < proposed_at_ms + RETRY_DELAY_MS && commands.contains(command));
        commands.retain(|command| self.recent_proposals.iter().all(|(_, proposed)| proposed != command));
        self.recent_proposals.extend(commands.iter().map(|command| (now_ms, command.clone())));
        commands
    }

    fn check_servers(&mut self, now_ms: u64, machine: &ControlMachine, commands: &mut Vec<ControlCommand>) {
        let members = &machine.map.servers;
        for (&server, info) in members {
            if info.is_draining {
                self.drained_servers.insert(info.name.clone(), server);
            }
            self.servers.entry(server).or_insert(ServerContact::new(now_ms));
        }
        let timeout_ms = self.config.server_timeout_ms;
        let is_alive = |contact: &ServerContact| {
            !contact.is_disconnected && now_ms.saturating_sub(contact.heard_at_ms) < timeout_ms
        };
        // A drained process takes no slots, even if the map lacks it or it has missed its drain, so it is nobody's peer.
        let is_peer = |server: &ServerId, contact: &ServerContact| {
            let is_drained =
                |info: &ServerInfo| info.is_draining || self.drained_servers.get(&info.name) == Some(server);
            is_alive(contact) && !contact.info.as_ref().is_some_and(is_drained)
        };
        let live_servers =
            self.servers.iter().filter(|(server, contact)| is_peer(server, contact)).map(|(&server, _)| server);
        self.health_monitor.update_exclusions(now_ms, &machine.map, live_servers);
        self.servers.retain(|&server, contact| {
            let is_alive = is_alive(contact);
            let may_serve = is_alive && !self.health_monitor.is_excluded(server);
            let member = members.get(&server);
            match (member, &contact.info) {
                (Some(_), _) if !may_serve => commands.push(ControlCommand::RemoveServer(server)),
                (Some(member), Some(info)) if info.is_draining && !member.is_draining => {
                    commands.push(ControlCommand::DrainServer(server));
                }
                (None, Some(info)) if self.drained_servers.get(&info.name) == Some(&server) => {}
                // Waiting for a namesake to go keeps two live processes from replacing each other in turn.
                (None, Some(info))
                    if may_serve && !info.is_draining && members.values().all(|member| member.name != info.name) =>
                {
                    commands.push(ControlCommand::AddServer { server, info: info.clone() });
                }
                _ => {}
            }
            // Only a later heartbeat may register a member again after its removal.
            if member.is_some() {
                contact.info.take_if(|info| !info.is_draining);
            }
            is_alive || member.is_some()
        });
    }

    fn check_stores(&mut self, now_ms: u64, machine: &ControlMachine, commands: &mut Vec<ControlCommand>) {
        self.stores.retain(|node, _| machine.map.stores.contains_key(node));
        for &node in machine.map.stores.keys() {
            let (silent_since_ms, was_heard) = *self.stores.entry(node).or_insert((now_ms, false));
            let is_lost = now_ms.saturating_sub(silent_since_ms) >= self.config.store_timeout_ms;
            if is_lost != machine.lost_stores.contains(&node) && (is_lost || was_heard) {
                commands.push(ControlCommand::SetStoreLost { node, is_lost });
            }
        }
    }

    fn check_slot_pins(&mut self, now_ms: u64, machine: &ControlMachine, commands: &mut Vec<ControlCommand>) {
        let check_pin = |(&slot, &version): (&SlotId, &u64)| {
            let start_time_ms = self.pin_start_times_ms.get(&version).copied().unwrap_or(now_ms);
            if now_ms >= start_time_ms + SLOT_PIN_TIMEOUT_MS {
                commands.push(ControlCommand::UnpinSlot { slot, version });
            }
            (version, start_time_ms)
        };
        self.pin_start_times_ms = machine.pinned_slots.iter().map(check_pin).collect();
    }

    fn rebalance_slots(&mut self, now_ms: u64, machine: &ControlMachine, commands: &mut Vec<ControlCommand>) {
        self.former_owners.observe_map(now_ms, &machine.map);
        let server_count = machine.map.servers.values().filter(|info| !info.is_draining).count();
        if server_count != self.membership.0 {
            self.membership = (server_count, now_ms);
            // Lets the cold opens of a failover finish before more slots move. While the cluster starts, slots return to
            // their former owners before sessions open elsewhere.
            self.next_rebalance_ms = now_ms + if machine.is_starting { 0 } else { REBALANCE_INTERVAL_MS };
        }
        if server_count == 0 {
            return;
        }
        if machine.is_starting && now_ms >= self.membership.1 + STARTUP_TIMEOUT_MS {
            commands.push(ControlCommand::FinishStartup);
        }
        if now_ms < self.next_rebalance_ms {
            return;
        }
        self.next_rebalance_ms = now_ms + REBALANCE_INTERVAL_MS;
        let max_moves_per_server = usize::from(SLOT_COUNT).div_ceil(server_count * JOIN_ROUND_COUNT);
        let mut moves = self.former_owners.plan_moves(now_ms, machine, max_moves_per_server);
        if moves.is_empty() {
            let is_movable = |slot| !machine.pinned_slots.contains_key(&slot);
            moves = plan_count_moves(&machine.map, is_movable, max_moves_per_server);
        }
        if moves.is_empty() {
            moves = self.load_balancer.plan_moves(machine);
        }
        if let Some(shards_per_server) = self.config.shards_per_server.filter(|_| moves.is_empty()) {
            let is_movable = |slot| self.load_balancer.get_load(slot) == 0 && !machine.pinned_slots.contains_key(&slot);
            moves = plan_alignment_moves(&machine.map, shards_per_server.get(), is_movable);
        }
        self.load_balancer.finish_round();
        if !moves.is_empty() {
            commands.push(ControlCommand::RebalanceSlots(moves));
        }
    }
}

impl ServerContact {
    fn new(heard_at_ms: u64) -> Self {
        Self { heard_at_ms, info: None, is_disconnected: false }
    }
}
