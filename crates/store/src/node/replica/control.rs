//! What the control group's leader does beyond replication: it feeds the supervisor and answers map watches. The
//! shards' leaders send it their reports.

use std::collections::BTreeMap;

use quirelog_protocol::codec::encode_message;
use quirelog_protocol::control::{
    ClusterMap, ControlCommand, ControlReply, ControlRequest, NodeId, ServerId, StoreInfo,
};
use quirelog_protocol::disk_usage::DiskReport;
use quirelog_protocol::envelope::ResponseBody;
use quirelog_protocol::heartbeat::{Heartbeat, NOTICE_INTERVAL_MS, ShardReport};
use quirelog_protocol::net::ConnectionId;
use quirelog_protocol::shard::Rejection;
use quirelog_state::{ControlMachine, ControlSupervisor, Member, MemberVersions, SupervisorConfig};

use super::Replica;
use super::map_history::MapHistory;
use crate::node::Responder;
use crate::node::config::to_ticks;
use crate::node::context::Context;
use crate::node::machine::Machine;
use crate::node::message::PeerMessage;
use crate::storage::GroupId;

const WATCH_TIMEOUT_TICKS: u64 = to_ticks(1_000);

pub struct ControlLeadership {
    supervisor: ControlSupervisor,
    /// The connection that carried each server's last heartbeat.
    connections: BTreeMap<ServerId, ConnectionId>,
    watches: Vec<Watch>,
    map_history: MapHistory,
    member_versions: MemberVersions,
}

struct Watch {
    known_version: u64,
    deadline_tick: u64,
    responder: Responder,
}

impl ControlLeadership {
    pub fn new(config: SupervisorConfig) -> Self {
        let (connections, watches, map_history, member_versions) = Default::default();
        Self { supervisor: ControlSupervisor::new(config), connections, watches, map_history, member_versions }
    }
}

impl Replica {
    fn get_control(&mut self) -> Option<(&mut ControlLeadership, &ControlMachine)> {
        let Some((Machine::Control(machine), _)) = &self.state else { return None };
        Some((self.leadership.as_mut()?.control.as_mut()?, machine))
    }

    pub fn handle_control_request(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        request: ControlRequest,
        responder: Responder,
    ) {
        if let (ControlRequest::ReadReplica, Some((Machine::Control(machine), _))) = (&request, &self.state) {
            return responder(ResponseBody::Control(Ok(machine.get_replica_state(self.applied.index))));
        }
        if let ControlRequest::WatchMap { known_version } = request {
            self.check_watched_version(context, known_version);
        }
        let Some((control, machine)) = self.get_control() else { return };
        match request {
            ControlRequest::WatchMap { known_version } if machine.get_map().version > known_version => {
                responder(ResponseBody::Control(Ok(control.map_history.build_reply(machine.get_map(), known_version))));
            }
            ControlRequest::WatchMap { known_version } if control.watches.len() < context.config.max_request_count => {
                control.watches.push(Watch {
                    known_version,
                    deadline_tick: context.tick + WATCH_TIMEOUT_TICKS,
                    responder,
                });
            }
            ControlRequest::WatchMap { .. } | ControlRequest::ReadReplica => {}
            ControlRequest::ListCrashStates => responder(ResponseBody::Control(Ok(machine.list_crash_states()))),
            ControlRequest::ListTrackingServers(code) => {
                responder(ResponseBody::Control(Ok(machine.list_tracking_servers(&code))));
            }
            ControlRequest::GetLocation => responder(ResponseBody::Control(Ok(machine.get_location()))),
            ControlRequest::Heartbeat(Heartbeat { protocol_version, .. })
                if protocol_version < machine.get_map().cluster_version =>
            {
                let detail = format!("protocol version {protocol_version} is below the cluster version");
                responder(ResponseBody::Control(Err(Rejection::Invalid(detail))));
            }
            ControlRequest::Heartbeat(heartbeat @ Heartbeat { server, protocol_version, .. }) => {
                control.member_versions.record_report(context.get_now_ms(), Member::Server(server), protocol_version);
                let reply = control.supervisor.record_heartbeat(context.get_now_ms(), heartbeat);
                control.connections.insert(server, connection);
                responder(ResponseBody::Control(Ok(reply)));
            }
            ControlRequest::ReportBucketAccess { server, access } => {
                control.supervisor.record_bucket_access(server, access);
                responder(ResponseBody::Control(Ok(ControlReply::Done)));
            }
            ControlRequest::Change(command) => {
                let command = control.member_versions.review_command(context.get_now_ms(), machine.get_map(), command);
                self.propose_entry(context, encode_message(&command).into(), responder);
            }
        }
    }

    pub fn handle_client_closed(&mut self, context: &Context, connection: ConnectionId) {
        let Some((control, _)) = self.get_control() else { return };
        let mut has_lost_server = false;
        for (server, _) in control.connections.extract_if(.., |_, last_connection| *last_connection == connection) {
            control.supervisor.record_disconnect(server);
            has_lost_server = true;
        }
        if has_lost_server {
            self.supervise_cluster(context);
        }
    }

    /// Counts as a sign of life of `node`, and keeps its entry in the map up to date.
    pub fn handle_announcement(
        &mut self,
        context: &Context,
        node: NodeId,
        mut info: StoreInfo,
        is_joining: bool,
        protocol_version: u32,
    ) {
        let is_current = self.raft.raft.apply_to_current_term();
        let Some((control, machine)) = self.get_control() else { return };
        control.supervisor.record_store_contact(context.get_now_ms(), node);
        control.member_versions.record_report(context.get_now_ms(), Member::Store(node), protocol_version);
        // A member without its replicas would be ready at once.
        let may_join = is_joining && !machine.get_disk_usage().awaits_report(node);
        let needs_update = machine.get_map().stores.get(&node).map_or(may_join, |listed_info| {
            info.is_draining = listed_info.is_draining;
            if info.zone.is_empty() {
                info.zone.clone_from(&listed_info.zone);
            }
            info != *listed_info
        });
        // The map that this decision rests on must not be about to change, or it could undo a drain or a removal.
        if needs_update && is_current && self.leadership.as_ref().is_some_and(|leadership| leadership.is_idle()) {
            self.queue_control_commands(vec![ControlCommand::AddStore { node, info }]);
        }
    }

    pub fn handle_disk_report(&mut self, node: NodeId, report: &DiskReport) {
        if let Some((control, _)) = self.get_control() {
            control.supervisor.disk_monitor.record_report(node, report);
        }
    }

    /// Called on every tick. Without a report, the serving processes poll the shard, as a hold or a rollback requires.
    pub(super) fn send_shard_report(&self, context: &mut Context) {
        let is_due = context.tick.is_multiple_of(to_ticks(NOTICE_INTERVAL_MS)) && self.leadership.is_some();
        if !is_due || !self.raft.raft.apply_to_current_term() || self.is_history_in_doubt() || self.is_stopped() {
            return;
        }
        let (Some(machine), Some(map)) = (self.get_shard_machine(), &context.map) else { return };
        let Some(report) = machine.create_report(self.raft.raft.term, map) else { return };
        for node in context.get_placement(GroupId::CONTROL).to_vec() {
            context.send_to_node(node, PeerMessage::ShardReport(report.clone()));
        }
    }

    pub fn handle_shard_report(&mut self, context: &Context, report: ShardReport) {
        if let Some((control, _)) = self.get_control() {
            control.supervisor.shard_reports.record_report(context.get_now_ms(), report);
        }
    }

    pub(super) fn supervise_cluster(&mut self, context: &Context) {
        self.answer_watches(context);
        if self.raft.raft.apply_to_current_term()
            && !self.needs_upgrade()
            && let Some((control, machine)) = self.get_control()
        {
            let commands = control.supervisor.tick(context.get_now_ms(), machine);
            commands.iter().for_each(|command| log_removals(machine.get_map(), command));
            self.queue_control_commands(commands);
        }
    }

    pub(super) fn queue_control_commands(&mut self, commands: Vec<ControlCommand>) {
        let Some(leadership) = &mut self.leadership else { return };
        for command in commands {
            leadership.queue_entry(encode_message(&command).into(), None);
        }
    }

    /// Shares the applied map with the rest of the node and with watchers.
    pub(super) fn publish_map(&mut self, context: &mut Context) {
        if let Some((Machine::Control(machine), _)) = &self.state {
            context.update_map(machine.get_map().clone());
            self.answer_watches(context);
        }
    }

    fn answer_watches(&mut self, context: &Context) {
        let Some((control, machine)) = self.get_control() else { return };
        let map = machine.get_map();
        control.map_history.record_map(map);
        let is_due = |watch: &mut Watch| map.version > watch.known_version || context.tick >= watch.deadline_tick;
        for watch in control.watches.extract_if(.., is_due) {
            (watch.responder)(ResponseBody::Control(Ok(control.map_history.build_reply(map, watch.known_version))));
        }
    }
}

fn log_removals(map: &ClusterMap, command: &ControlCommand) {
    if let ControlCommand::ChangeServers { removed, .. } = command
        && !removed.is_empty()
    {
        let names: Vec<_> = removed.iter().map(|server| &map.servers[server].name).collect();
        tracing::info!(?names, "removing serving processes");
    }
}
