//! The leader's side of direct commits: it moves buffered records into the log.
//!
//! A *collection* asks the replicas for the records that the leader lacks. Once their reports cover the ensemble, the
//! leader holds every record that was acknowledged before the collection began, and all that ever will be for an epoch
//! that was sealed, or an ensemble that was closed, by then. It proposes them, and then what was waiting for them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use quirelog_faults::{Defect, has_defect};
use quirelog_format::CommitRecord;
use quirelog_protocol::control::{ClusterMap, NodeId};
use quirelog_protocol::envelope::CommandBatch;
use quirelog_protocol::shard::{Command, EditKind, EnsembleCommand, LeaderCommand, Query, RecordId, WriterId};
use quirelog_state::{DirectCommits, EpochStatus};

use super::Replica;
use super::ensemble::ReportedBuffers;
use crate::node::Responder;
use crate::node::commit_buffer::{RecordBatch, split_by_size};
use crate::node::context::Context;
use crate::node::coverage::{Coverage, ReportProgress};
use crate::node::machine::Machine;
use crate::node::message::{BufferReport, CollectionId, CollectionRequest, MemberMessage};
use crate::node::record_entry::RecordEntry;

/// Buffered records are proposed with every collection, and sooner once there are this many bytes of them. Applying a
/// larger entry would delay the votes of all replicas at once.
const PROPOSAL_BYTES: usize = 64 << 10;

/// A request whose answer may depend on acknowledged records.
pub enum HeldRequest {
    Commands(CommandBatch, Responder),
    Queries(Vec<Query>, Responder),
}

struct Collection {
    sequence: u64,
    /// The leader's applied index and state at the start.
    start_index: u64,
    direct_commits: DirectCommits,
    /// The collector's `tick_count` at the start.
    start_tick: u64,
    coverage: Coverage,
    requests: Vec<HeldRequest>,
    /// Proposed after `requests`, which may renew the pins.
    pin_expiries: BTreeSet<LeaderCommand>,
}

#[derive(Default)]
pub struct Collector {
    /// Of its entries of buffered records.
    writer: WriterId,
    running: Option<Collection>,
    /// They arrived after the running collection began.
    waiting_requests: Vec<HeldRequest>,
    held_command_bytes: usize,
    last_sequence: u64,
    is_due: bool,
    /// The last index of the entries after which replicas vote for less: those that change the ensemble or the seals, or
    /// expire credit. No collection starts before it is applied.
    decision_index: u64,
    /// Proposed at the end of a collection, because an acknowledged record is applied even without its credit.
    due_credit_expiries: BTreeSet<LeaderCommand>,
    /// They became due while commands were held, and follow `waiting_requests`.
    due_pin_expiries: BTreeSet<LeaderCommand>,
    /// Whether a collection has followed the last expiry, so that no buffered record needs the room that it freed.
    is_credit_settled: bool,
    pub(super) buffers: ReportedBuffers,
    pub(super) tick_count: u64,
    /// The commit index that the followers were last sent on purpose.
    announced_index: u64,
    /// The unapplied entries that hold only buffered records, in ascending order.
    record_indexes: VecDeque<u64>,
    /// The applied index at the last check for entries that the followers must learn of at once.
    checked_index: u64,
    /// The cluster map at the last tick.
    map: Option<Arc<ClusterMap>>,
}

impl Collector {
    pub fn new(random: u64) -> Self {
        Self { writer: WriterId::from_random(random), ..Self::default() }
    }

    pub fn count_requests(&self) -> usize {
        self.waiting_requests.len() + self.running.as_ref().map_or(0, |collection| collection.requests.len())
    }

    pub fn get_held_command_bytes(&self) -> usize {
        self.held_command_bytes
    }

    /// The age of the running collection.
    pub fn count_waited_ticks(&self) -> u64 {
        self.running.as_ref().map_or(0, |collection| self.tick_count - collection.start_tick)
    }

    pub fn explain_wait(&self) -> Option<String> {
        Some(self.running.as_ref()?.coverage.explain_gap())
    }

    pub fn hold_request(&mut self, request: HeldRequest) {
        if let HeldRequest::Commands(batch, _) = &request {
            self.held_command_bytes += batch.0.len();
        }
        self.waiting_requests.push(request);
    }
}

impl Replica {
    /// Whether this replica leads, and has yet to apply its predecessors' entries or its own decisions.
    pub(super) fn has_unapplied_decisions(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| {
            !self.raft.raft.apply_to_current_term() || self.applied.index < leadership.collector.decision_index
        })
    }

    /// Whether the leader's log may lack an acknowledged record.
    fn may_lack_records(&self) -> bool {
        let (Some(_), Some(machine)) = (&self.leadership, self.get_shard_machine()) else { return false };
        machine.get_direct_commits().ensemble.is_some() || self.has_unapplied_decisions()
    }

    /// Returns whether `commands` must wait for a collection. If not, the records that they name are proposed first.
    pub(super) fn prepare_commands(&mut self, commands: &[Command]) -> bool {
        let is_credit_settled =
            self.leadership.as_ref().is_some_and(|leadership| leadership.collector.is_credit_settled);
        let (mut depends_on_commits, mut named_records) = (false, Vec::new());
        for command in commands {
            // Every other command that takes room in the budget always waits.
            depends_on_commits |= match command {
                Command::Stage { .. } => !is_credit_settled,
                // These replace nothing after the record that they name, and are far too frequent for a collection each.
                Command::Edit(edit) if matches!(edit.kind, EditKind::Checkpoint(_) | EditKind::Merge) => {
                    !is_credit_settled
                }
                command => command.depends_on_commits(),
            };
            named_records.extend(match command {
                Command::ExtendHistory { known, .. } => known.buffered,
                Command::Edit(edit) if let EditKind::Checkpoint(state) = edit.kind => {
                    Some(RecordId { ownership: edit.ownership, lsn: state.lsn })
                }
                _ => None,
            });
        }
        self.prepare_request(depends_on_commits, named_records).is_none()
    }

    /// Removes the expiries of credit from `commands` if they must wait for a collection.
    pub(super) fn defer_credit_expiries(&mut self, commands: &mut Vec<Command>) {
        let may_lack_records = self.may_lack_records();
        let Some(leadership) = self.leadership.as_mut().filter(|_| may_lack_records) else { return };
        commands.retain(|command| {
            let Command::Leader(expiry @ LeaderCommand::ExpireCredit { .. }) = command else { return true };
            leadership.collector.due_credit_expiries.insert(*expiry);
            false
        });
    }

    /// Removes the expiries of pins from `commands` if they could overtake a renewal that waits for a collection.
    pub(super) fn defer_pin_expiries(&mut self, commands: &mut Vec<Command>) {
        let leadership = self.leadership.as_mut().filter(|leadership| leadership.collector.held_command_bytes > 0);
        let Some(leadership) = leadership else { return };
        commands.retain(|command| {
            let Command::Leader(expiry @ LeaderCommand::ExpirePin { .. }) = command else { return true };
            leadership.collector.due_pin_expiries.insert(*expiry);
            false
        });
    }

    /// Returns the index that `queries` must see, or `None` if they must wait for a collection.
    pub(super) fn prepare_queries(&mut self, queries: &[Query]) -> Option<u64> {
        let named_records = queries.iter().filter_map(|query| query.get_known_history()?.buffered);
        self.prepare_request(queries.iter().any(Query::depends_on_commits), named_records.collect())
    }

    /// `named_records` are acknowledged and must be applied first. The shard takes the absence of the sender's last one
    /// for a rollback.
    fn prepare_request(&mut self, depends_on_commits: bool, mut named_records: Vec<RecordId>) -> Option<u64> {
        if !self.may_lack_records() {
            return Some(0);
        }
        if depends_on_commits && !has_defect(Defect::SkipCollection) {
            return None;
        }
        named_records.retain(|record| self.get_shard_machine().is_some_and(|machine| machine.lacks_record(*record)));
        let mut max_sequence = None;
        for record in named_records {
            let arrival = self.holds_record(record).then(|| self.buffer.contents.find_arrival(record))??;
            max_sequence = max_sequence.max(Some(arrival.write_sequence));
        }
        Some(max_sequence.map_or(0, |max_sequence| {
            self.propose_buffered_records(max_sequence);
            self.predict_last_index()
        }))
    }

    pub(super) fn tick_collector(&mut self, context: &mut Context) {
        let Some(leadership) = self.leadership.as_mut().filter(|_| self.group.to_shard().is_some()) else { return };
        leadership.collector.tick_count += 1;
        if context.is_heartbeat_tick() {
            // A periodic collection finds the records that never reached the leader, and replaced buffers.
            leadership.collector.is_due = true;
            self.request_buffer_reports(context, None);
            self.reconcile_ensemble(context);
            self.propose_buffered_records(u64::MAX);
        }
    }

    /// Seals all epochs of a removed serving process at once. Otherwise each open by a successor would seal one, and wait.
    pub(super) fn close_epochs_of_removed_servers(&mut self, context: &Context) {
        let (Some(leadership), Some((Machine::Shard(machine), _))) = (&mut self.leadership, &self.state) else {
            return;
        };
        let previous_map = std::mem::replace(&mut leadership.collector.map, context.map.clone());
        let (Some(previous_map), Some(map)) = (previous_map, &context.map) else { return };
        if previous_map.version == map.version || machine.get_direct_commits().ensemble.is_none() {
            return;
        }
        let servers = previous_map.servers.keys().copied();
        let removed_servers: Vec<_> = servers.filter(|server| !map.servers.contains_key(server)).collect();
        if !removed_servers.is_empty() {
            let commands: Vec<_> = machine.list_epochs_of(&removed_servers).into_iter().map(Command::Close).collect();
            if !commands.is_empty() {
                leadership.queue_entry(CommandBatch::encode(&commands).0, None);
            }
        }
    }

    /// Proposes buffered records, and starts or finishes a collection, where that is due.
    pub(super) fn advance_collector(&mut self, context: &mut Context) {
        self.announce_urgent_entries();
        if self.leadership.is_none() || self.group.to_shard().is_none() {
            return;
        }
        // A batch that has been here for a whole fsync has most likely reached the followers too.
        if self.buffer.contents.count_unvisited_bytes(context.persisted_sequence) >= PROPOSAL_BYTES {
            self.propose_buffered_records(context.persisted_sequence);
        }
        self.finish_collection_if_covered(context);
        self.start_collection_if_due(context);
        self.finish_collection_if_covered(context);
    }

    /// Followers vote by their applied state, so they must not wait for the next append to learn of an open or a seal.
    /// Nor must a shard's leader wait for it to learn from its control replica that a serving process was removed.
    /// Buffered records can wait, because the followers hold them already.
    fn announce_urgent_entries(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        let (collector, applied_index) = (&mut leadership.collector, self.applied.index);
        let entry_count = applied_index - std::mem::replace(&mut collector.checked_index, applied_index);
        let record_entries =
            std::iter::from_fn(|| collector.record_indexes.pop_front_if(|index| *index <= applied_index));
        if (record_entries.count() as u64) < entry_count {
            self.announce_commit_index();
        }
    }

    fn announce_commit_index(&mut self) {
        let is_urgent = self.get_ensemble().is_some() || self.group.to_shard().is_none();
        if let Some(leadership) = self.leadership.as_mut().filter(|_| is_urgent)
            && std::mem::replace(&mut leadership.collector.announced_index, self.applied.index) < self.applied.index
        {
            self.raft.raft.bcast_append();
        }
    }

    /// Proposes the records of the buffer's writes up to `max_sequence`.
    fn propose_buffered_records(&mut self, max_sequence: u64) {
        let mut index = self.predict_last_index();
        let (Some(leadership), Some((Machine::Shard(machine), _))) = (&mut self.leadership, &self.state) else {
            return;
        };
        let batches = self.buffer.contents.take_proposals(machine, max_sequence);
        for batches in split_by_size(&batches, RecordBatch::get_size_bytes) {
            leadership.queue_entry(RecordEntry::new(leadership.collector.writer, batches).encode(), None);
            index += 1;
            leadership.collector.record_indexes.push_back(index);
        }
    }

    fn start_collection_if_due(&mut self, context: &mut Context) {
        let (node, has_unapplied_decisions) = (self.get_node(), self.has_unapplied_decisions());
        let (Some(leadership), Some((Machine::Shard(machine), _))) = (&mut self.leadership, &self.state) else {
            return;
        };
        let (collector, direct_commits) = (&mut leadership.collector, machine.get_direct_commits());
        let is_due = collector.is_due
            || !collector.waiting_requests.is_empty()
            || !direct_commits.seals.is_empty()
            || direct_commits.is_closing;
        if !is_due || has_unapplied_decisions || collector.running.is_some() {
            return;
        }
        collector.is_due = false;
        collector.last_sequence += 1;
        let mut coverage = Coverage::new(direct_commits.ensemble.clone());
        coverage.record_progress(node, ReportProgress { buffer: self.buffer.get_id(), cursor: None });
        collector.running = Some(Collection {
            sequence: collector.last_sequence,
            start_index: self.applied.index,
            direct_commits: direct_commits.clone(),
            start_tick: collector.tick_count,
            coverage,
            requests: std::mem::take(&mut collector.waiting_requests),
            pin_expiries: std::mem::take(&mut collector.due_pin_expiries),
        });
        metrics::counter!("quirelog_store_collections_total").increment(1);
        // A member answers only once it has applied as much as the leader.
        self.announce_commit_index();
        self.propose_buffered_records(u64::MAX);
        self.request_buffer_reports(context, None);
    }

    /// Asks each replica whose report the running collection still needs, or `only_node` alone.
    fn request_buffer_reports(&mut self, context: &mut Context, only_node: Option<NodeId>) {
        let Some(leadership) = &self.leadership else { return };
        let Some(collection) = &leadership.collector.running else { return };
        let summary = self.buffer.contents.create_summary();
        let voters = self.raft.store().membership.voters.iter().copied();
        let recipients = voters.filter(|&node| node != self.get_node() && only_node.is_none_or(|only| only == node));
        for node in recipients.filter(|&node| collection.coverage.needs_report(node)) {
            let request = CollectionRequest {
                id: CollectionId { term: leadership.term, sequence: collection.sequence },
                start_index: collection.start_index,
                member_buffer: collection.coverage.get_member_buffer(node),
                summary: summary.clone(),
                progress: collection.coverage.get_progress(node),
            };
            self.send_to_member(context, 0, node, MemberMessage::CollectionRequest(request));
        }
    }

    /// A member answers once it has applied what the leader had, seals included. Any other replica answers at once,
    /// since it votes on nothing in this ensemble.
    pub(super) fn answer_collection_if_ready(&mut self, context: &mut Context) {
        let is_ready = |(_, request): &mut (NodeId, CollectionRequest)| {
            self.applied.index >= request.start_index || request.member_buffer != Some(self.buffer.get_id())
        };
        let Some((leader, request)) = self.collection_request.take_if(is_ready) else { return };
        let (batches, cursor) = self.list_requested_batches(&request, context.config.max_message_bytes);
        let report = BufferReport {
            id: request.id,
            progress: ReportProgress { buffer: self.buffer.get_id(), cursor },
            is_current: self.applied.index >= request.start_index && self.is_caught_up(),
            batches,
        };
        self.send_to_member(context, 0, leader, MemberMessage::BufferReport(report));
    }

    /// Returns about `max_bytes` of batches, and a cursor if more follow. A node outside the ensemble reports
    /// none: the log holds all that it acknowledged, and while it lags its buffer is full of what the leader has applied.
    fn list_requested_batches(
        &self,
        request: &CollectionRequest,
        max_bytes: usize,
    ) -> (Vec<CommandBatch>, Option<u64>) {
        if request.member_buffer.is_none() {
            return (Vec::new(), None);
        }
        let progress = request.progress.filter(|progress| progress.buffer == self.buffer.get_id());
        let mut cursor = progress.and_then(|progress| progress.cursor);
        let mut remaining = self.buffer.contents.list_batches_beyond(cursor, &request.summary).peekable();
        let (mut batches, mut size_bytes) = (Vec::new(), 0);
        while let Some((log_index, batch)) = remaining.next_if(|_| size_bytes < max_bytes) {
            size_bytes += batch.get_size_bytes();
            cursor = Some(log_index);
            batches.push(batch.commands);
        }
        (batches, remaining.peek().and(cursor))
    }

    /// Keeps the batch as it is where it can, since the followers know it by its bytes.
    fn insert_reported_batch(&mut self, context: &mut Context, batch: &CommandBatch, mut records: Vec<CommitRecord>) {
        let record_count = records.len();
        records.retain(|record| {
            match self.get_shard_machine().map(|machine| machine.get_epoch_status(RecordId::from(record).ownership)) {
                Some(EpochStatus::Current { state, .. }) => record.state.lsn > state.lsn,
                Some(EpochStatus::Ended) => false,
                Some(EpochStatus::Unknown) | None => true,
            }
        });
        self.buffer.insert_records(context, records, batch, record_count);
    }

    /// A late report no longer counts, but its records are as good as any.
    pub(super) fn handle_buffer_report(&mut self, context: &mut Context, from: NodeId, report: BufferReport) {
        let Some(leadership) = self.leadership.as_mut().filter(|leadership| leadership.term == report.id.term) else {
            return;
        };
        let Ok(batch_records) = report.batches.iter().map(CommandBatch::decode_commits).collect::<Result<Vec<_>, _>>()
        else {
            return tracing::warn!(group = %self.group, peer = from.0, "ignored a buffer report that cannot be decoded");
        };
        let (collector, buffer) = (&mut leadership.collector, report.progress.buffer);
        collector.buffers.record_buffer(from, buffer, report.is_current, context.tick);
        let collection = collector.running.as_mut().filter(|running| running.sequence == report.id.sequence);
        let has_more = collection.is_some_and(|collection| collection.coverage.record_progress(from, report.progress));
        for (batch, records) in report.batches.iter().zip(batch_records) {
            self.insert_reported_batch(context, batch, records);
        }
        if has_more {
            self.request_buffer_reports(context, Some(from));
        }
        // Until the ensemble is replaced, it survives the loss of no other member.
        let member_buffer = self.get_ensemble().and_then(|ensemble| ensemble.members.get(&from));
        if member_buffer.is_some_and(|member_buffer| *member_buffer != buffer) {
            self.reconcile_ensemble(context);
        }
    }

    fn finish_collection_if_covered(&mut self, context: &mut Context) {
        let running = self.leadership.as_ref().and_then(|leadership| leadership.collector.running.as_ref());
        let is_covered = running.is_some_and(|collection| {
            collection.coverage.is_complete(|node| self.is_member_absent(context, node))
                || has_defect(Defect::CollectFromLeaderOnly)
        });
        let Some(leadership) = &mut self.leadership else { return };
        let Some(Collection { direct_commits, requests, pin_expiries, .. }) =
            leadership.collector.running.take_if(|_| is_covered)
        else {
            return;
        };
        self.propose_buffered_records(u64::MAX);
        let mut decisions: Vec<_> = direct_commits.seals.into_keys().map(EnsembleCommand::EndSealedEpoch).collect();
        if direct_commits.is_closing {
            decisions.push(self.create_ensemble_replacement(context));
        }
        self.propose_decisions(decisions.into_iter().map(Command::Ensemble).collect());
        let min_index = self.predict_last_index();
        let Some(leadership) = &mut self.leadership else { return };
        for request in requests {
            match request {
                HeldRequest::Commands(batch, responder) => {
                    leadership.collector.held_command_bytes -= batch.0.len();
                    leadership.queue_entry(batch.0, Some(responder));
                }
                HeldRequest::Queries(queries, responder) => leadership.queue_read(queries, responder, min_index),
            }
        }
        if !pin_expiries.is_empty() {
            let commands: Vec<_> = pin_expiries.into_iter().map(Command::Leader).collect();
            leadership.queue_entry(CommandBatch::encode(&commands).0, None);
        }
        let expiries = std::mem::take(&mut leadership.collector.due_credit_expiries);
        leadership.collector.is_credit_settled = expiries.is_empty();
        self.propose_decisions(expiries.into_iter().map(Command::Leader).collect());
    }

    pub(super) fn propose_decisions(&mut self, decisions: Vec<Command>) {
        let index = self.predict_last_index() + 1;
        let Some(leadership) = self.leadership.as_mut().filter(|_| !decisions.is_empty()) else { return };
        leadership.queue_entry(CommandBatch::encode(&decisions).0, None);
        leadership.collector.decision_index = index;
    }
}
