//! The timing decisions of the control group's leader: failure detection and gradual rebalancing.

use std::collections::BTreeMap;
use std::num::NonZeroU16;

use quirelog_format::{SLOT_COUNT, SlotId};
use quirelog_protocol::control::{BucketAccess, ControlCommand, ControlReply, NodeId, ServerId};
use quirelog_protocol::heartbeat::{Heartbeat, HeartbeatReply};

use super::ControlMachine;
use super::alignment::plan_alignment_moves;
use super::disk_monitor::DiskMonitor;
use super::load::LoadBalancer;
use super::membership::MembershipMonitor;
use super::returning::FormerOwners;
use super::shard_reports::ShardReports;
use super::slots::plan_count_moves;

/// A longer gap between ticks means that the leader was paused.
pub(super) const MAX_TICK_GAP_MS: u64 = 300;
/// The delay before a command that has not taken effect is proposed again.
pub(super) const RETRY_DELAY_MS: u64 = 500;
/// Startup ends when the number of servers has not changed for this long.
const STARTUP_TIMEOUT_MS: u64 = 5_000;
const REBALANCE_INTERVAL_MS: u64 = 1_000;
/// A server that joins gets its share over this many rounds.
const JOIN_ROUND_COUNT: usize = 10;
const SLOT_PIN_TIMEOUT_MS: u64 = 600_000;

#[derive(Clone, Copy, Debug)]
pub struct SupervisorConfig {
    /// Silence after which a serving process is removed, unless live processes have lately had long delays.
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
        Self { server_timeout_ms: 600, store_timeout_ms: 300_000, shards_per_server: None }
    }
}

/// Create one each time the replica becomes the leader. Times are from a monotonic clock.
pub struct ControlSupervisor {
    config: SupervisorConfig,
    last_tick_ms: Option<u64>,
    servers: MembershipMonitor,
    /// When each store node's silence began, and whether a message began it.
    stores: BTreeMap<NodeId, (u64, bool)>,
    /// When each slot pin, by its map version, was first seen.
    pin_start_times_ms: BTreeMap<u64, u64>,
    /// The number of servers, and when it last changed.
    membership: (usize, u64),
    next_rebalance_ms: u64,
    former_owners: FormerOwners,
    load_balancer: LoadBalancer,
    pub shard_reports: ShardReports,
    pub disk_monitor: DiskMonitor,
    recent_proposals: Vec<(u64, ControlCommand)>,
}

impl ControlSupervisor {
    pub fn new(config: SupervisorConfig) -> Self {
        Self {
            config,
            last_tick_ms: None,
            servers: MembershipMonitor::new(config.server_timeout_ms),
            stores: BTreeMap::new(),
            pin_start_times_ms: BTreeMap::new(),
            membership: (0, 0),
            next_rebalance_ms: 0,
            former_owners: FormerOwners::default(),
            load_balancer: LoadBalancer::new(),
            shard_reports: ShardReports::default(),
            disk_monitor: DiskMonitor::default(),
            recent_proposals: Vec::new(),
        }
    }

    pub fn record_heartbeat(&mut self, now_ms: u64, heartbeat: Heartbeat) -> ControlReply {
        let slowness_percent = self.servers.health_monitor.get_slowness_percent(heartbeat.server);
        self.load_balancer.record_load(&heartbeat.load, slowness_percent);
        let notices = heartbeat.requests_notices.then(|| self.shard_reports.list_notices(now_ms, heartbeat.server));
        let state = self.servers.record_heartbeat(now_ms, heartbeat);
        ControlReply::Heartbeat(HeartbeatReply { state, notices: notices.unwrap_or_default() })
    }

    pub fn record_bucket_access(&mut self, server: ServerId, access: BucketAccess) {
        self.servers.health_monitor.record_bucket_access(server, access);
    }

    /// The connection that carried the last heartbeat of `server` has closed.
    pub fn record_disconnect(&mut self, server: ServerId) {
        self.servers.record_disconnect(server);
    }

    /// Call for any message from store node `node`, and for the leader's own node.
    pub fn record_store_contact(&mut self, now_ms: u64, node: NodeId) {
        self.stores.insert(node, (now_ms, true));
    }

    /// Call at least every 100 ms, and after a disconnect or a heartbeat of a server that the map lacks. Returns
    /// commands to propose.
    pub fn tick(&mut self, now_ms: u64, machine: &ControlMachine) -> Vec<ControlCommand> {
        let gap_ms = self.last_tick_ms.replace(now_ms).map_or(0, |last_tick_ms| now_ms.saturating_sub(last_tick_ms));
        if gap_ms > MAX_TICK_GAP_MS {
            self.stores
                .values_mut()
                .for_each(|(silent_since_ms, _)| *silent_since_ms = now_ms.min(*silent_since_ms + gap_ms));
        }

        let mut commands = self.servers.plan_changes(now_ms, gap_ms, &machine.map);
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
