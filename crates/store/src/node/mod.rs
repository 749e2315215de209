//! The core of a store node. After `open` it does no I/O and reads no clock: [`Input`]s go in, [`Outputs`] come out,
//! and the same inputs give the same outputs.

pub mod census;
mod commit_buffer;
mod config;
mod context;
mod coverage;
mod deferred_votes;
mod discovery;
mod election_backoff;
mod held_appends;
mod incarnation;
mod job;
mod lineages;
mod log;
mod machine;
mod message;
mod partition_table;
mod record;
mod record_entry;
pub mod recovery;
mod replica;
mod restriction;
mod snapshot_intake;
mod state_view;
mod verification;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quirelog_protocol::control::{ClusterMap, ControlRequest, NodeId};
use quirelog_protocol::disk_usage::DiskReport;
use quirelog_protocol::envelope::{self, RequestBody, ResponseBody};
use quirelog_protocol::net::ConnectionId;
use quirelog_protocol::shard::ShardFounding;
use quirelog_protocol::version::VersionRange;
use serde::Serialize;

pub use self::config::{NodeConfig, TICK_MS};
use self::context::Context;
pub use self::context::Outputs;
use self::deferred_votes::{VoteRequest, VoteSubject};
use self::discovery::Discovery;
pub use self::job::{Completion, Job, JobKind};
pub use self::machine::{format_disks, format_disks_with_backup};
pub use self::message::{GroupMessage, MemberMessage, PeerMessage};
pub use self::partition_table::PartitionTable;
pub use self::record::{APPLIED_RECORD_KEY, Loss};
pub use self::recovery::{RecoveryInput, RecoveryOutcome, force_recovery};
use self::replica::{HeldRequest, Replica};
pub use self::replica::{ReplicaStatus, RestrictionStatus};
pub use self::writer::LogWriter;
use crate::storage::{DiskError, DiskResult, Disks, GroupId, LogWrite};

/// Answers one request. Dropping it must tell the client to resend.
pub type Responder = Box<dyn FnOnce(ResponseBody) + Send>;

pub enum Input {
    Request {
        connection: ConnectionId,
        body: RequestBody,
        responder: Responder,
    },
    ClientClosed(ConnectionId),
    Messages {
        from: NodeId,
        messages: Vec<PeerMessage>,
    },
    /// A seed address turned out to be this node's.
    PeerFound {
        node: NodeId,
        address: String,
    },
    PeerClosed(NodeId),
    Tick,
    /// The share of this machine's packets that were lost lately.
    PacketLoss {
        permille: u64,
    },
    /// Of this node.
    DiskReport(DiskReport),
    /// The process is about to stop; see [`NodeStatus::is_prepared_to_stop`].
    PrepareStop,
    /// The log writes up to this sequence number are durable.
    Persisted(u64),
    Completed(Completion),
    /// Another partition's [`Outputs::map`].
    Map(Arc<ClusterMap>),
    /// A result of [`LogStorage::reclaim_space`](crate::storage::LogStorage::reclaim_space).
    Truncate(GroupId),
    /// A result of [`AppliedStorage::scrub_next_range`](crate::storage::AppliedStorage::scrub_next_range).
    Damaged(GroupId, DiskError),
}

/// The group that `request` is for.
pub fn get_request_group(request: &RequestBody) -> GroupId {
    match request {
        RequestBody::Commands { shard, .. }
        | RequestBody::Queries { shard, .. }
        | RequestBody::VoteOnCommits { shard, .. }
        | RequestBody::VoteOnEpochs { shard, .. }
        | RequestBody::CheckShardAbsent(shard)
        | RequestBody::FoundShard(ShardFounding { shard, .. })
        | RequestBody::ProbeLeader(envelope::GroupId::Shard(shard)) => GroupId::from(*shard),
        _ => GroupId::CONTROL,
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct NodeStatus {
    /// Whether every replica that the map places here is a caught-up voter with a leader, and awaits no copy
    /// of a value, no overdue commit buffer and no stalled disk.
    pub is_ready: bool,
    /// Whether, after [`Input::PrepareStop`], a restart without the witness would need only the nodes that answer now.
    #[serde(skip)]
    pub is_prepared_to_stop: bool,
    pub applied_command_count: u64,
    pub replicas: Vec<ReplicaStatus>,
}

/// One partition of a store node: the replicas of the groups that [`NodeConfig::partitions`] assigns to it.
pub struct Node {
    partition: usize,
    context: Context,
    replicas: BTreeMap<GroupId, Replica>,
    /// The replicas that had an input since the last `take_outputs`.
    changed_groups: BTreeSet<GroupId>,
    discovery: Discovery,
}

impl Node {
    /// Loads the partition's replicas, after [`LogWriter::open`]. Blocks on `disks`.
    pub fn open(config: NodeConfig, partition: usize, disks: &Disks) -> DiskResult<Self> {
        let records = writer::read_log_records(disks)?;
        let discovery = Discovery::new(records.is_empty());
        let mut context = Context::new(config, partition, disks.applied.clone());
        let mut replicas = BTreeMap::new();
        for (group, record) in records {
            if context.config.partitions.assign_partition(group) == partition {
                replicas.insert(group, Replica::open(&mut context, disks, group, record)?);
            }
        }
        Ok(Self { partition, context, changed_groups: replicas.keys().copied().collect(), replicas, discovery })
    }

    /// After an error the node must stop.
    pub fn handle_input(&mut self, input: Input) -> DiskResult<()> {
        let context = &mut self.context;
        match input {
            Input::Request { connection, body, responder } => self.handle_request(connection, body, responder),
            Input::ClientClosed(connection) => {
                self.update_replica(GroupId::CONTROL, |replica, context| {
                    replica.handle_client_closed(context, connection)
                });
            }
            Input::Messages { from, messages } => {
                messages.into_iter().for_each(|message| self.handle_message(from, message))
            }
            Input::PeerFound { node, address } => {
                context.seed_nodes.push(node);
                self.discovery.record_address(context, node, address);
            }
            Input::PeerClosed(peer) => {
                self.update_replicas(|replica, context| replica.handle_peer_closed(context, peer))
            }
            Input::PacketLoss { permille } => context.loss_permille = permille,
            Input::DiskReport(report) => self.publish_disk_report(report),
            Input::Tick => self.handle_tick(),
            Input::PrepareStop => {
                context.stop_tick.get_or_insert(context.tick);
                self.update_replicas(Replica::exchange_peer_heartbeat);
            }
            Input::Persisted(sequence) => {
                context.release_messages(sequence);
                self.update_replicas(|replica, context| replica.handle_persisted(context));
            }
            Input::Completed(completion) => {
                let group = completion.group;
                self.update_replica(group, |replica, context| replica.handle_completion(context, completion))
                    .transpose()?;
            }
            Input::Map(map) => context.update_map(map),
            Input::Truncate(group) => drop(self.update_replica(group, |replica, _| replica.request_truncation())),
            Input::Damaged(group, error) => {
                self.update_replica(group, |replica, _| replica.schedule_scrub(&error));
            }
        }
        Ok(())
    }

    /// The log writes that the inputs so far have queued, and their last sequence number. They are the records of votes,
    /// so a driver that takes them before `take_outputs` lets their fsync run while that applies entries.
    pub fn take_log_writes(&mut self) -> (Vec<LogWrite>, u64) {
        (std::mem::take(&mut self.context.outputs.log_writes), self.context.outputs.log_sequence)
    }

    /// Whether [`Input::Persisted`] has released a vote since the last `take_outputs`.
    pub fn has_released_votes(&self) -> bool {
        self.context.outputs.has_released_votes
    }

    /// Call it after each batch of inputs. After an error the node must stop.
    pub fn take_outputs(&mut self) -> DiskResult<Outputs> {
        while let Some(group) = self.changed_groups.pop_first() {
            self.replicas.get_mut(&group).expect("replicas are never removed").advance(&mut self.context)?;
        }
        Ok(std::mem::take(&mut self.context.outputs))
    }

    pub fn get_status(&self) -> NodeStatus {
        let Context { config, map, applied_command_count, .. } = &self.context;
        let is_replica_ready = |replica: &Replica| {
            let status = replica.get_status(&self.context);
            status.is_caught_up
                && !status.needs_upgrade
                && status.divergence.is_none()
                && replica.is_in_ensemble()
                && !replica.is_excluded_by_others(&self.context)
                && status.leader.is_some()
                && status.stalled_collection_cause.is_none()
                && status.membership.voters.contains(&config.node)
                && status.repair.missing_value_count == 0
                && !replica.is_flush_stalled(&self.context)
                && !self.context.is_log_stalled()
        };
        let is_ready = map.as_ref().is_some_and(|map| {
            let mut groups = (0..=u32::from(map.settings.shard_count)).map(GroupId).filter(|&group| {
                config.partitions.get_partition(group) == self.partition
                    && self.context.get_placement(group).contains(&config.node)
            });
            // A founding member has a default name until its first announcement is committed.
            map.stores.get(&config.node).is_some_and(|info| info.name == config.info.name && !info.address.is_empty())
                && groups.all(|group| self.replicas.get(&group).is_some_and(is_replica_ready))
        });
        let replicas = self
            .replicas
            .values()
            .map(|replica| replica.get_status(&self.context))
            .filter(|status| status.applied_index > 0 || status.load_error.is_some());
        let is_prepared_to_stop = self.context.stop_tick.is_some()
            && self.replicas.values().all(|replica| replica.is_prepared_to_stop(&self.context));
        NodeStatus {
            is_ready,
            is_prepared_to_stop,
            applied_command_count: *applied_command_count,
            replicas: replicas.collect(),
        }
    }

    fn update_replica<T>(&mut self, group: GroupId, update: impl FnOnce(&mut Replica, &mut Context) -> T) -> Option<T> {
        let replica = self.replicas.get_mut(&group)?;
        self.changed_groups.insert(group);
        Some(update(replica, &mut self.context))
    }

    fn update_replicas(&mut self, update: impl Fn(&mut Replica, &mut Context)) {
        self.replicas.values_mut().for_each(|replica| update(replica, &mut self.context));
        self.changed_groups.extend(self.replicas.keys());
    }

    fn handle_request(&mut self, connection: ConnectionId, body: RequestBody, responder: Responder) {
        if body == RequestBody::GetVersion {
            return responder(ResponseBody::Version(env!("CARGO_PKG_VERSION").to_owned()));
        }
        if body == RequestBody::GetMap {
            let failure = || {
                ResponseBody::Failed("the store node has not received the cluster map with its address yet".to_owned())
            };
            if self.context.map.as_ref().is_some_and(|map| map.needs_upgrade()) {
                let message =
                    "the store node is upgrading the cluster, which needs a majority of each group's replicas";
                return responder(ResponseBody::Failed(message.to_owned()));
            }
            // A map with another address would send a new client to another node, which may be this disk's original.
            let NodeConfig { node, info, .. } = &self.context.config;
            let is_current = |map: &Arc<ClusterMap>| map.stores.get(node).is_none_or(|own| own.address == info.address);
            return responder(self.context.map.clone().filter(is_current).map_or_else(failure, ResponseBody::Map));
        }
        let group = get_request_group(&body);
        if let RequestBody::CheckShardAbsent(_) = body {
            let result = self.replicas.get(&group).map_or(Ok(()), Replica::check_absence);
            return responder(result.map_or_else(ResponseBody::Failed, |()| ResponseBody::Done));
        }
        if let RequestBody::FoundShard(founding) = body {
            self.replicas.entry(group).or_insert_with(|| Replica::create_empty(&mut self.context, group));
            self.update_replica(group, |replica, context| replica.begin_founding(context, founding, responder));
            return;
        }
        self.update_replica(group, |replica, context| {
            let is_for_leader = !matches!(
                body,
                RequestBody::VoteOnCommits { .. }
                    | RequestBody::VoteOnEpochs { .. }
                    | RequestBody::Control(ControlRequest::ReadReplica)
            );
            let responder = if is_for_leader { replica.admit_request(context, responder) } else { Some(responder) };
            let Some(responder) = responder else { return };
            match body {
                RequestBody::Commands { batch, .. } => {
                    replica.handle_shard_request(context, HeldRequest::Commands(batch, responder))
                }
                RequestBody::Queries { queries, .. } => {
                    replica.handle_shard_request(context, HeldRequest::Queries(queries, responder))
                }
                RequestBody::VoteOnCommits { server, known, batch, .. } => {
                    let subject = VoteSubject::Commits { server, batch };
                    replica.handle_vote_request(context, VoteRequest { known, subject, responder })
                }
                RequestBody::VoteOnEpochs { known, ownerships, .. } => {
                    let subject = VoteSubject::Epochs(ownerships);
                    replica.handle_vote_request(context, VoteRequest { known, subject, responder })
                }
                RequestBody::Control(request) => {
                    replica.handle_control_request(context, connection, request, responder)
                }
                RequestBody::ProbeLeader(_)
                | RequestBody::GetMap
                | RequestBody::Ping
                | RequestBody::GetVersion
                | RequestBody::Relay(_)
                | RequestBody::Recovery(_)
                | RequestBody::GetFoundingOptions
                | RequestBody::CheckShardAbsent(_)
                | RequestBody::FoundShard(_)
                | RequestBody::ListReplicas => responder(ResponseBody::Done),
            }
        });
    }

    fn handle_message(&mut self, from: NodeId, message: PeerMessage) {
        let context = &mut self.context;
        match message {
            PeerMessage::Announcement { info, map_version, is_joining, protocol_version } => {
                if !self.discovery.admit_announcement(context, from, &info.address) {
                    return;
                }
                self.discovery.share_map(context, from, map_version);
                self.update_replica(GroupId::CONTROL, |replica, context| {
                    replica.handle_announcement(context, from, info, is_joining, protocol_version);
                });
            }
            PeerMessage::Map(map) => context.update_map(map),
            PeerMessage::DiskReport(report) => {
                self.update_replica(GroupId::CONTROL, |replica, _| replica.handle_disk_report(from, &report));
            }
            PeerMessage::ShardReport(report) => {
                self.update_replica(GroupId::CONTROL, |replica, context| replica.handle_shard_report(context, report));
            }
            PeerMessage::Group(group, message) => {
                self.replicas.entry(group).or_insert_with(|| Replica::create_empty(context, group));
                self.update_replica(group, |replica, context| replica.handle_message(context, from, message));
            }
        }
    }

    fn publish_disk_report(&mut self, report: DiskReport) {
        if self.partition == 0 {
            for node in self.context.get_placement(GroupId::CONTROL).to_vec() {
                if node != self.context.config.node {
                    self.context.send_to_node(node, PeerMessage::DiskReport(report.clone()));
                }
            }
            self.handle_message(self.context.config.node, PeerMessage::DiskReport(report.clone()));
        }
        self.context.snapshot_intake.disk = Some(report);
    }

    fn handle_tick(&mut self) {
        // Before the clock advances, so that the first tick already announces the node.
        if self.partition == 0 && self.context.is_heartbeat_tick() {
            self.discovery.announce_node(&mut self.context);
            self.update_replica(GroupId::CONTROL, |replica, context| {
                replica.handle_announcement(
                    context,
                    context.config.node,
                    context.config.info.clone(),
                    false,
                    VersionRange::get_supported().max,
                );
            });
        }
        self.context.tick += 1;
        self.context.snapshot_intake.handle_tick(&self.context.config);
        self.update_replicas(Replica::handle_tick);
    }
}
