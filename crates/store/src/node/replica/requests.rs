//! A leader's commands and queries, from arrival to reply.
//!
//! Dropping a [`Leadership`] drops its responders, which tells their clients to resend.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use quirelog_format::PinId;
use quirelog_protocol::control::NodeId;
use quirelog_protocol::envelope::{CommandBatch, ResponseBody};
use quirelog_protocol::shard::{Command, KnownHistory, Query, Rejection, Reply, ShardUsage, WriterId};
use quirelog_state::{Answer, ShardSupervisor, StorageError};
use raft::ReadState;
use raft::eraftpb::{Message, MessageType};

use super::Replica;
use super::collection::{Collector, HeldRequest};
use super::comparison::{Comparison, StateHash};
use super::control::ControlLeadership;
use super::garbage::{ReleaseIndexes, is_deletion_query};
use super::placement::ProgressMonitor;
use super::restart::Confirmation;
use super::snapshot::Upload;
use crate::node::Responder;
use crate::node::context::Context;
use crate::node::job::{JobKind, Outcome};
use crate::node::machine::{EntryResult, Machine};
use crate::node::state_view::StateView;
use crate::storage::{DiskResult, Entry, GroupId};

/// Leaves room for several entries in one peer frame.
const MAX_ENTRY_BYTES: usize = 32 << 20;

/// What a replica holds only while it leads, in `term`.
pub struct Leadership {
    pub(super) term: u64,
    pub(super) uploads: BTreeMap<NodeId, Upload>,
    pub(super) monitor: ProgressMonitor,
    pub(super) control: Option<ControlLeadership>,
    pub(super) collector: Collector,
    pub(super) confirmation: Confirmation,
    pub(super) comparison: Option<Comparison>,
    /// See `HistoryStatus`.
    pub(super) recorded_generation: Option<u64>,
    shard_supervisor: ShardSupervisor,
    release_indexes: ReleaseIndexes,
    /// Not yet in the log.
    queued_entries: Vec<(Bytes, Option<Responder>)>,
    /// In the log but not yet applied, by index.
    proposed_entries: VecDeque<(u64, Option<Responder>)>,
    /// The data of both.
    proposal_bytes: usize,
    /// Queries that wait for a read index to be requested.
    queued_reads: Vec<Read>,
    /// The index that those queries must see, whatever their read index is.
    queued_read_index: u64,
    read_batches: VecDeque<ReadBatch>,
    read_count: usize,
    last_batch_id: u64,
}

type Read = (Vec<Query>, Responder);

struct ReadBatch {
    id: u64,
    min_index: u64,
    /// The commit index at arrival, once a quorum has confirmed the leadership.
    confirmed_index: Option<u64>,
    reads: Vec<Read>,
}

impl Leadership {
    pub(super) fn queue_entry(&mut self, data: Bytes, responder: Option<Responder>) {
        self.proposal_bytes += data.len();
        self.queued_entries.push((data, responder));
    }

    pub(super) fn queue_command(&mut self, command: Command) {
        self.queue_entry(CommandBatch::encode([&command]).0, None);
    }

    pub(super) fn queue_read(&mut self, queries: Vec<Query>, responder: Responder, min_index: u64) {
        self.read_count += 1;
        self.queued_reads.push((queries, responder));
        self.queued_read_index = self.queued_read_index.max(min_index);
    }

    pub(super) fn is_idle(&self) -> bool {
        self.count_requests() == 0
    }

    fn count_requests(&self) -> usize {
        self.queued_entries.len() + self.proposed_entries.len() + self.read_count + self.collector.count_requests()
    }
}

impl Replica {
    /// Creates or drops the leader's state after raft-rs has changed role.
    pub(super) fn update_leadership(&mut self, context: &mut Context) {
        let term = Some(self.raft.raft.term).filter(|_| self.is_leader());
        if self.leadership.as_ref().map(|leadership| leadership.term) == term {
            return;
        }
        self.buffer.contents.reset_proposals();
        if let Some(leadership) = self.leadership.take().filter(|leadership| !leadership.uploads.is_empty()) {
            self.drop_in_job(context, leadership.uploads);
        }
        self.leadership = term.map(|term| {
            tracing::debug!(group = %self.group, term, "became leader");
            metrics::counter!("quirelog_store_elections_won_total").increment(1);
            Box::new(Leadership {
                term,
                uploads: BTreeMap::new(),
                monitor: ProgressMonitor::default(),
                control: (self.group == GroupId::CONTROL).then(|| ControlLeadership::new(context.config.supervisor)),
                collector: Collector::new(context.generate_random()),
                confirmation: Confirmation::default(),
                comparison: None,
                recorded_generation: None,
                shard_supervisor: ShardSupervisor::default(),
                release_indexes: ReleaseIndexes::default(),
                queued_entries: Vec::new(),
                proposed_entries: VecDeque::new(),
                proposal_bytes: 0,
                queued_reads: Vec::new(),
                queued_read_index: 0,
                read_batches: VecDeque::new(),
                read_count: 0,
                last_batch_id: 0,
            })
        });
    }

    /// Returns `responder` if this replica leads, is not stopped and has room for a request. Otherwise answers it.
    pub fn admit_request(&self, context: &Context, responder: Responder) -> Option<Responder> {
        let has_capacity = self.leadership.as_ref().is_some_and(|leadership| {
            leadership.count_requests() + self.reply_read_count < context.config.max_request_count
        });
        if has_capacity && !self.is_stopped() {
            return Some(responder);
        }
        responder(match self.leadership {
            Some(_) => self.explain_divergence().map_or(ResponseBody::Busy, ResponseBody::Failed),
            None => ResponseBody::NotLeader { leader: self.get_leader() },
        });
        None
    }

    /// A replica stops at an entry that it cannot decode, so such a batch must not reach the log.
    pub(super) fn propose_commands(&mut self, context: &Context, batch: CommandBatch, responder: Responder) {
        match batch.decode() {
            Ok(commands) => {
                let Some(responder) = self.admit_entry(context, &batch.0, responder) else { return };
                let is_ordered = commands.iter().any(Command::is_ordered);
                let must_hold = self.prepare_commands(&commands);
                let Some(leadership) = &mut self.leadership else { return };
                if must_hold || (is_ordered && leadership.collector.get_held_command_bytes() > 0) {
                    leadership.collector.hold_request(HeldRequest::Commands(batch, responder));
                } else {
                    leadership.queue_entry(batch.0, Some(responder));
                }
            }
            Err(error) => responder(ResponseBody::Failed(error.to_string())),
        }
    }

    /// `data` becomes one log entry unchanged.
    pub(super) fn propose_entry(&mut self, context: &Context, data: Bytes, responder: Responder) {
        if let (Some(responder), Some(leadership)) = (self.admit_entry(context, &data, responder), &mut self.leadership)
        {
            leadership.queue_entry(data, Some(responder));
        }
    }

    /// Returns `responder` unless it has been answered. An empty entry is never applied, so it is answered here.
    fn admit_entry(&self, context: &Context, data: &Bytes, responder: Responder) -> Option<Responder> {
        let leadership = self.leadership.as_ref()?;
        let proposal_bytes = leadership.proposal_bytes + leadership.collector.get_held_command_bytes();
        if data.is_empty() {
            responder(ResponseBody::Replies(Vec::new()));
        } else if data.len() > MAX_ENTRY_BYTES {
            responder(ResponseBody::Failed(format!(
                "batch has {} bytes, but the limit is {MAX_ENTRY_BYTES}",
                data.len()
            )));
        } else if proposal_bytes >= context.config.max_proposal_bytes {
            responder(ResponseBody::Busy);
        } else {
            return Some(responder);
        }
        None
    }

    pub(super) fn handle_queries(&mut self, context: &mut Context, queries: Vec<Query>, responder: Responder) {
        let Some(machine) = self.get_shard_machine() else { return };
        // A blob never changes, so one that is present needs no proof of leadership.
        if queries.iter().all(|query| matches!(query, Query::ReadBlob { .. }) && machine.query(query).is_ok()) {
            return self.answer_queries(context, &queries, responder);
        }
        match (self.prepare_queries(&queries), &mut self.leadership) {
            (Some(min_index), Some(leadership)) => leadership.queue_read(queries, responder, min_index),
            (None, Some(leadership)) => leadership.collector.hold_request(HeldRequest::Queries(queries, responder)),
            (_, None) => {}
        }
    }

    /// The index of the last entry once the queued ones are in the log. Nothing else enters it before them.
    pub(super) fn predict_last_index(&self) -> u64 {
        let queued_count = self.leadership.as_ref().map_or(0, |leadership| leadership.queued_entries.len());
        self.raft.raft.raft_log.last_index() + queued_count as u64
    }

    /// Hands raft-rs all queued entries as one proposal, and all queued queries as one read index request.
    pub(super) fn submit_requests(&mut self, context: &Context) {
        let is_blocked = self.raft.raft.lead_transferee.is_some()
            || self.is_flush_overdue(context)
            || self.may_be_promoting_third_voter();
        let Some(leadership) = &mut self.leadership else { return };
        if !leadership.queued_entries.is_empty() && !is_blocked {
            let indexes = self.raft.raft.raft_log.last_index() + 1..;
            let entries = leadership.queued_entries.drain(..).zip(indexes).map(|((data, responder), index)| {
                leadership.proposed_entries.push_back((index, responder));
                Entry { data, ..Default::default() }
            });
            let proposal =
                Message { msg_type: MessageType::MsgPropose, entries: entries.collect(), ..Default::default() };
            self.raft.step(proposal).expect("a leader accepts proposals");
        }
        // Until then raft-rs would drop the request.
        if !leadership.queued_reads.is_empty() && self.raft.raft.commit_to_current_term() {
            leadership.last_batch_id += 1;
            let (id, reads) = (leadership.last_batch_id, std::mem::take(&mut leadership.queued_reads));
            leadership.read_batches.push_back(ReadBatch {
                id,
                min_index: leadership.queued_read_index,
                confirmed_index: None,
                reads,
            });
            self.raft.read_index([leadership.term, id].map(u64::to_le_bytes).concat());
        }
    }

    pub(super) fn apply_commands(&mut self, context: &mut Context, entry: &Entry) -> DiskResult<()> {
        let responder = self.leadership.as_mut().and_then(|leadership| {
            let (_, responder) = leadership.proposed_entries.pop_front_if(|(index, _)| *index == entry.index)?;
            leadership.proposal_bytes -= entry.data.len();
            responder
        });
        let (machine, _) = self.state.as_mut().expect("a replica with entries has a state machine");
        match machine.apply_entry(self.group, entry)? {
            EntryResult::Shard { answers, ownerships } => {
                if let Machine::Shard(machine) = machine {
                    self.buffer.contents.drop_applied_records(machine, &ownerships);
                }
                context.applied_command_count += answers.len() as u64;
                if let [Ok(Answer::Ready(Reply::StateHash(hash)))] = answers[..] {
                    self.state_hash = Some(StateHash { index: entry.index, hash });
                }
                if let Some(responder) = responder {
                    self.send_answers(context, answers, responder);
                }
            }
            EntryResult::Control(reply) => {
                if let Some(responder) = responder {
                    responder(ResponseBody::Control(reply));
                }
            }
        }
        Ok(())
    }

    pub(super) fn answer_reads(&mut self, context: &mut Context, read_states: Vec<ReadState>) {
        let Some(leadership) = &mut self.leadership else { return };
        for state in read_states {
            let ([term, id], _) = state.request_ctx.as_chunks() else { continue };
            if u64::from_le_bytes(*term) == leadership.term
                && let Ok(position) =
                    leadership.read_batches.binary_search_by_key(&u64::from_le_bytes(*id), |batch| batch.id)
            {
                leadership.read_batches[position].confirmed_index = Some(state.index);
            }
        }
        let is_ready = |batch: &mut ReadBatch| {
            batch.confirmed_index.is_some_and(|index| index.max(batch.min_index) <= self.applied.index)
        };
        let reads: Vec<_> = std::iter::from_fn(|| leadership.read_batches.pop_front_if(is_ready))
            .flat_map(|batch| batch.reads)
            .collect();
        leadership.read_count -= reads.len();
        for (queries, responder) in reads {
            self.answer_queries(context, &queries, responder);
        }
    }

    fn answer_queries(&mut self, context: &mut Context, queries: &[Query], responder: Responder) {
        let replication = queries.iter().any(is_deletion_query).then(|| self.get_replication(context));
        let (Some(leadership), Some((Machine::Shard(machine), _))) = (&mut self.leadership, &self.state) else {
            return;
        };
        // The evidence enters the log, so that the shard also refuses the processes that lack it.
        let mut known_histories = queries.iter().filter_map(Query::get_known_history);
        if let Some(known) = known_histories.find(|known| machine.check_history(*known).is_err())
            && machine.check_history(KnownHistory::default()).is_ok()
        {
            leadership.queue_command(Command::ExtendHistory { writer: WriterId::default(), known });
        }
        let answer_query = |query| match (machine.query(query)?, &replication) {
            (answer, Some(replication)) => {
                leadership.release_indexes.filter_answer(machine, replication, query, answer)
            }
            (answer, None) => Ok(answer),
        };
        let mut answers: Vec<_> = queries.iter().map(answer_query).collect();
        for (_, answer) in queries.iter().zip(&mut answers).filter(|(query, _)| self.reads_lost_events(query)) {
            *answer = Err(Rejection::NotFound);
        }
        self.send_answers(context, answers, responder);
    }

    fn send_answers(
        &mut self,
        context: &mut Context,
        mut answers: Vec<Result<Answer, Rejection>>,
        responder: Responder,
    ) {
        for result in &mut answers {
            if let Ok(answer) = result
                && let Some(rejection) = self.find_missing_read(answer)
            {
                self.release_pins(answer.get_new_pin());
                *result = Err(rejection);
            }
        }
        let Some((_, view)) = &self.state else { return };
        if !answers.iter().any(|answer| matches!(answer, Ok(Answer::Pending(_)))) {
            resolve_answers(answers, view, responder).expect("ready answers read nothing");
            return;
        }
        let view = view.clone();
        self.reply_read_count += 1;
        self.spawn_job(context, JobKind::Read, move |_| resolve_answers(answers, &view, responder));
    }

    /// No client has learned the ids of `pins`, and each retry would add another until their timeout.
    pub(super) fn release_pins(&mut self, pins: impl IntoIterator<Item = PinId>) {
        let commands: Vec<_> = pins.into_iter().map(Command::Unpin).collect();
        if let Some(leadership) = self.leadership.as_mut().filter(|_| !commands.is_empty()) {
            leadership.queue_entry(CommandBatch::encode(&commands).0, None);
        }
    }

    pub(super) fn supervise_shard(&mut self, context: &Context) {
        // In a stopped shard no client can renew anything, and the cluster version must wait for `advance_upgrade`.
        if !self.raft.raft.apply_to_current_term() || self.is_stopped() {
            return;
        }
        let (Some(leadership), Some((Machine::Shard(machine), _))) = (&mut self.leadership, &self.state) else {
            return;
        };
        let mut commands = leadership.shard_supervisor.tick(context.get_now_ms(), machine, context.map.as_deref());
        self.defer_credit_expiries(&mut commands);
        self.defer_pin_expiries(&mut commands);
        if let Some(leadership) = self.leadership.as_mut().filter(|_| !commands.is_empty()) {
            leadership.queue_entry(CommandBatch::encode(&commands).0, None);
        }
    }

    pub(super) fn get_usage(&self) -> Option<ShardUsage> {
        let Some((Machine::Shard(machine), _)) = &self.state else { return None };
        Some(machine.get_usage())
    }
}

/// A damaged value fails only the replies that need it.
fn resolve_answers(
    answers: Vec<Result<Answer, Rejection>>,
    view: &StateView,
    responder: Responder,
) -> DiskResult<Outcome> {
    let (mut replies, mut unsent_pins, mut result) = (Vec::with_capacity(answers.len()), Vec::new(), Ok(()));
    for answer in answers {
        let new_pin = answer.as_ref().ok().and_then(Answer::get_new_pin);
        replies.push(match answer.map(|answer| answer.resolve(view)) {
            Ok(Ok(reply)) => Ok(reply),
            Ok(Err(error @ StorageError::Corrupt(_))) => {
                unsent_pins.extend(new_pin);
                result = Err(error.into());
                Err(Rejection::ValueMissing)
            }
            Ok(Err(error)) => return Err(error.into()),
            Err(rejection) => Err(rejection),
        });
    }
    responder(ResponseBody::Replies(replies));
    Ok(Outcome::Responded { unsent_pins, result })
}
