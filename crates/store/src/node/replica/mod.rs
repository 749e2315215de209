//! One node's replica of one group: a raft-rs state machine, its log, and the applied state.
//!
//! A message that promises something about the log is sent only after that log write is durable. A leader's appends
//! promise nothing, so they travel in parallel with its own fsync.

mod bucket_checks;
mod collection;
mod comparison;
mod control;
mod diagnosis;
mod election;
mod ensemble;
mod fencing;
mod flush;
mod founding;
mod garbage;
mod lifecycle;
mod map_history;
mod omitted_batches;
mod peer_heartbeat;
mod peer_latency;
mod placement;
mod repair;
mod replication;
mod requests;
mod restart;
mod snapshot;
mod transfer;
mod upgrade;
mod voting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use quirelog_protocol::control::NodeId;
use quirelog_protocol::envelope;
use quirelog_protocol::replica_summary::ReplicaSummary;
use quirelog_protocol::shard::ShardUsage;
use raft::{RawNode, StateRole};
use serde::Serialize;

pub(super) use self::collection::HeldRequest;
pub(super) use self::comparison::StateHash;
use self::flush::FlushState;
use self::founding::Founding;
pub(super) use self::lifecycle::read_readable_entries;
use self::lifecycle::read_unapplied_entries;
use self::peer_heartbeat::PeerHeartbeatState;
pub use self::peer_heartbeat::RestrictionStatus;
pub(super) use self::peer_latency::LatencyProbe;
use self::repair::{Repair, RepairStatus};
use self::requests::Leadership;
use self::snapshot::Download;
use self::transfer::TransferHistory;
use super::commit_buffer::CommitBuffer;
use super::context::Context;
use super::deferred_votes::DeferredVotes;
use super::election_backoff::ElectionBackoff;
use super::held_appends::HeldAppends;
use super::job::{Completion, Job, JobKind, Outcome};
use super::log::GroupLog;
use super::machine::Machine;
use super::message::{CollectionRequest, GroupMessage, MemberMessage};
use super::record::{LogPosition, Loss, Membership};
use super::state_view::StateView;
use super::verification::{Reports, has_lost_majority};
use crate::storage::{DiskError, DiskResult, Disks, GroupId};

pub struct Replica {
    group: GroupId,
    /// Random, and replaced with the replica's data. Job results and reports for another generation are ignored.
    generation: u64,
    raft: RawNode<GroupLog>,
    /// `None` until a snapshot arrives.
    state: Option<(Machine, StateView)>,
    /// Why the stored state or log could not be loaded. Both stay on disk until a snapshot is installed.
    load_error: Option<DiskError>,
    applied: LogPosition,
    /// The sequence number of the last log write, and of the last one that changed the term or vote.
    write_sequence: u64,
    term_write_sequence: u64,
    /// Likewise, of the last one that changed an incarnation.
    record_write_sequence: u64,
    /// The log sequence number that each unpersisted `Ready` waits for, its own number, and the size of its entries.
    unpersisted_readies: VecDeque<(u64, u64, usize)>,
    /// The sum of those sizes.
    unpersisted_bytes: usize,
    /// The highest index that this generation has acknowledged, and the term in which it did.
    acknowledged: LogPosition,
    /// First indexes of the log reads in progress.
    log_reads: BTreeSet<u64>,
    last_log_read_tick: u64,
    /// The number of replies that wait for disk reads.
    reply_read_count: usize,
    reports: Reports,
    /// The tick of the last Raft message from each node.
    last_contact_ticks: BTreeMap<NodeId, u64>,
    /// The tick of the last admitted [`MemberMessage`] from each node.
    last_message_ticks: BTreeMap<NodeId, u64>,
    election_timeout_ticks: u64,
    election_backoff: ElectionBackoff,
    leaderless_ticks: u64,
    presence: PeerHeartbeatState,
    flush: FlushState,
    repair: Repair,
    download: Option<Download>,
    /// While it is present, the replica handles no message.
    founding: Option<Founding>,
    leadership: Option<Box<Leadership>>,
    transfers: TransferHistory,
    buffer: CommitBuffer,
    deferred_votes: DeferredVotes,
    held_appends: HeldAppends,
    /// The last request from a leader that this replica has not answered yet.
    collection_request: Option<(NodeId, CollectionRequest)>,
    /// The last one since the replica was loaded.
    state_hash: Option<StateHash>,
}

#[derive(Clone, Debug, Serialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub term: u64,
    pub leader: Option<NodeId>,
    pub no_leader_cause: Option<String>,
    /// Why this leader has been unable to collect the acknowledged records. No session opens or ends until it can.
    pub stalled_collection_cause: Option<String>,
    /// The silent voters whose return, on any disk, may end the wait for a leader or a collection.
    pub awaited_nodes: Vec<NodeId>,
    /// Names the replicas whose states differ, while the shard is stopped for that.
    pub divergence: Option<String>,
    pub needs_upgrade: bool,
    pub load_error: Option<String>,
    /// Why the replica counts as lost, until it has caught up.
    pub loss: Option<Loss>,
    /// Whether the group refuses to elect a leader, because acknowledged entries may be on no disk.
    pub has_lost_majority: bool,
    /// Present while the replica forms a quorum only with its partners; see `restriction`.
    pub restriction: Option<RestrictionStatus>,
    #[serde(flatten)]
    pub repair: RepairStatus,
    pub membership: Membership,
    /// The replicas that acknowledge direct commits. Empty if commits go through the leader.
    pub ensemble: Vec<NodeId>,
    /// The bytes of directly received commit records that the replica has not yet applied from the log.
    pub buffered_bytes: u64,
    /// Whether the replica may vote without restriction; see `verification`.
    pub is_caught_up: bool,
    pub first_index: u64,
    pub last_index: u64,
    pub commit_index: u64,
    pub applied_index: u64,
    pub flushed_index: u64,
    /// `None` for the control group.
    pub usage: Option<ShardUsage>,
}

impl ReplicaStatus {
    /// `node` holds the replica.
    pub fn into_summary(self, node: NodeId) -> ReplicaSummary {
        ReplicaSummary {
            group: self.group.to_shard().map_or(envelope::GroupId::Control, envelope::GroupId::Shard),
            term: self.term,
            is_leader: self.leader == Some(node),
            voters: self.membership.voters,
            learners: self.membership.learners,
            wait_cause: self.no_leader_cause.or(self.stalled_collection_cause),
            awaited_nodes: self.awaited_nodes,
        }
    }
}

impl Replica {
    pub fn get_status(&self, context: &Context) -> ReplicaStatus {
        let log = self.raft.store();
        ReplicaStatus {
            group: self.group,
            term: self.raft.raft.term,
            leader: self.get_leader(),
            no_leader_cause: self.explain_missing_leader(),
            stalled_collection_cause: self.explain_stalled_collection(),
            awaited_nodes: self.list_awaited_nodes(context),
            divergence: self.explain_divergence(),
            needs_upgrade: self.needs_upgrade(),
            load_error: self.load_error.as_ref().map(DiskError::to_string),
            loss: log.record.loss,
            has_lost_majority: self.get_leader().is_none() && has_lost_majority(&self.list_reports()),
            restriction: self.get_restriction_status(),
            repair: self.get_repair_status(),
            membership: log.membership.clone(),
            ensemble: self.get_ensemble().iter().flat_map(|ensemble| ensemble.members.keys()).copied().collect(),
            buffered_bytes: self.buffer.contents.get_size_bytes(),
            is_caught_up: self.is_caught_up(),
            first_index: log.record.get_base().index + 1,
            last_index: log.record.last_index,
            commit_index: self.raft.raft.raft_log.committed,
            applied_index: self.applied.index,
            flushed_index: log.flushed.position.index,
            usage: self.get_usage(),
        }
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        Some(NodeId(self.raft.raft.leader_id)).filter(|leader| leader.0 != raft::INVALID_ID)
    }

    fn get_node(&self) -> NodeId {
        NodeId(self.raft.raft.id)
    }

    fn has_data(&self) -> bool {
        self.state.is_some() || self.load_error.is_some()
    }

    /// Whether the group serves no request, because it awaits its upgrade or its replicas differ.
    fn is_stopped(&self) -> bool {
        self.needs_upgrade() || self.get_divergence().is_some()
    }

    fn is_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    pub fn handle_message(&mut self, context: &mut Context, from: NodeId, message: GroupMessage) {
        if self.founding.is_some() {
            return;
        }
        if message.is_append() {
            self.held_appends.push_append(from, message);
            self.deliver_held_appends(context);
        } else {
            self.deliver_message(context, from, message);
        }
    }

    fn deliver_message(&mut self, context: &mut Context, from: NodeId, message: GroupMessage) {
        match message {
            // A former member may take every current one for a fenced process.
            GroupMessage::Member { message: MemberMessage::Report { generation, report }, .. }
                if generation == self.generation && self.is_removed_by(context, &report.membership) =>
            {
                self.remove_data(context, report.membership);
            }
            GroupMessage::Member { sender, recipient, others, mut message } => {
                let standing = self.get_standing(from, &message);
                if self.admit_message(context, from, standing, [sender, recipient], &message) {
                    if let MemberMessage::Report { report, .. } = &mut message {
                        report.incarnations.limit_evidence(standing, from, self.get_node());
                    }
                    self.learn_other_incarnations(context, standing, others);
                    self.handle_member_message(context, from, message);
                } else if let MemberMessage::ReportRequest { generation } = message {
                    // The answer names the incarnation that the sender has to exceed.
                    self.send_report(context, from, generation);
                }
            }
            GroupMessage::SnapshotOffer(snapshot) => self.handle_snapshot_offer(context, from, snapshot),
            GroupMessage::ChunkRequest { snapshot, after } => self.read_chunk(context, from, snapshot, after),
            GroupMessage::Chunk { snapshot, after, pairs } => self.stage_chunk(context, snapshot, after, pairs),
            GroupMessage::CopyRequest { min_index, values } => self.read_copies(context, from, min_index, values),
            GroupMessage::Copies(copies) => self.restore_values(from, copies),
            GroupMessage::BatchRequest { index, ids } => self.send_omitted_batches(context, from, index, &ids),
            GroupMessage::Relayed { origin, target, message } if target == self.get_node() => {
                self.deliver_message(context, origin, *message);
            }
            message @ GroupMessage::Relayed { target, .. } => context.send(target, self.group, message),
            GroupMessage::Batches(batches) => self.handle_omitted_batches(from, &batches),
        }
    }

    fn handle_member_message(&mut self, context: &mut Context, from: NodeId, message: MemberMessage) {
        match message {
            MemberMessage::Raft(message) => self.handle_raft_message(context, from, message),
            MemberMessage::ResetProgress { term } => self.reset_progress(from, term),
            MemberMessage::ReportRequest { generation } => self.send_report(context, from, generation),
            MemberMessage::Report { generation, report } if generation == self.generation => {
                self.handle_report(context, from, *report);
            }
            MemberMessage::Report { .. } => {}
            MemberMessage::CollectionRequest(request) => self.collection_request = Some((from, request)),
            MemberMessage::BufferReport(report) => self.handle_buffer_report(context, from, report),
            MemberMessage::PeerHeartbeat(presence) => self.handle_peer_heartbeat(context, from, presence),
            MemberMessage::OwnHistoryConfirmed => self.record_confirmed_member(context, from, false),
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        if self.founding.is_some() {
            return self.advance_founding(context);
        }
        self.tick_download(context);
        if self.is_installing() {
            return;
        }
        if self.get_leader().is_some() {
            self.election_backoff = ElectionBackoff::default();
        }
        if self.is_leader() {
            self.raft.tick();
        } else {
            self.tick_election(context);
        }
        self.update_leadership(context);
        self.advance_upgrade(context);
        self.advance_confirmation(context);
        self.warn_of_missing_leader(context);
        self.warn_of_stalled_collection();
        self.sample_lags(context);
        self.supervise_cluster(context);
        if context.is_heartbeat_tick() {
            self.raft.ping();
            self.exchange_peer_heartbeat(context);
            self.supervise_shard(context);
            self.compare_replicas(context);
            self.expire_uploads(context);
            self.reconcile_placement(context);
            self.request_reports(context);
            self.request_missing_values(context);
            self.maintain_storage(context);
        }
        self.send_shard_report(context);
        self.prune_buffer(context);
        self.close_epochs_of_removed_servers(context);
        self.tick_collector(context);
    }

    /// An error is fatal to the node.
    pub fn handle_completion(&mut self, context: &mut Context, completion: Completion) -> DiskResult<()> {
        if completion.generation != self.generation {
            return match completion.result {
                Err(error @ DiskError::Io(_)) => Err(error),
                _ => Ok(()),
            };
        }
        let result = completion.result.and_then(|outcome| self.handle_outcome(context, outcome));
        result.or_else(|error| self.handle_disk_error(context, error))
    }

    fn handle_outcome(&mut self, context: &mut Context, outcome: Outcome) -> DiskResult<()> {
        match outcome {
            Outcome::Done => {}
            Outcome::Responded { unsent_pins, result } => {
                self.reply_read_count -= 1;
                self.release_pins(unsent_pins);
                self.check_read(result)?;
            }
            Outcome::Flushed(applied, result) => {
                self.check_read(result)?;
                self.finish_flush(context, applied);
            }
            Outcome::EntriesRead { first_index, continuation, entries } => {
                self.finish_log_read(first_index, continuation, entries)?;
            }
            Outcome::ChunkRead { to, chunk } => match self.check_read(chunk)? {
                Some(chunk) => context.send(to, self.group, chunk),
                None => self.abort_upload(to),
            },
            Outcome::ChunkStaged => self.request_next_chunk(context),
            Outcome::Installed { state, retained_entries } => self.finish_install(context, *state, retained_entries),
            Outcome::Founded(state) => self.finish_founding(context, *state),
            Outcome::Scrubbed(keys) => self.finish_scrub(keys),
            Outcome::CopiesRead { to, copies, result } => {
                self.check_read(result)?;
                context.send(to, self.group, GroupMessage::Copies(copies));
            }
        }
        Ok(())
    }

    /// Turns everything that the inputs since the last call have caused into outputs. An error is fatal to the node.
    pub fn advance(&mut self, context: &mut Context) -> DiskResult<()> {
        self.request_omitted_batches(context);
        self.process_readies(context).or_else(|error| self.handle_disk_error(context, error))
    }

    /// For a value that may hold the last view of a map. Freeing tens of thousands of values, and deleting files, would
    /// stall every group of the partition.
    fn drop_in_job(&self, context: &mut Context, value: impl Send + 'static) {
        self.spawn_job(context, JobKind::Read, move |_| {
            drop(value);
            Ok(Outcome::Done)
        });
    }

    fn spawn_job(
        &self,
        context: &mut Context,
        kind: JobKind,
        work: impl FnOnce(&Disks) -> DiskResult<Outcome> + Send + 'static,
    ) {
        context.outputs.jobs.push(Job { group: self.group, kind, generation: self.generation, work: Box::new(work) });
    }
}
