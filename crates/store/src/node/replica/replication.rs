//! The exchange with raft-rs: messages in; log writes, messages and committed entries out.

use protobuf::Message as _;
use quirelog_faults::{Defect, has_defect};
use quirelog_protocol::control::NodeId;
use raft::eraftpb::{ConfChange, EntryType, Message, MessageType};
use raft::{GetEntriesContext, ProgressState, StateRole};

use super::Replica;
use crate::node::commit_buffer::read_whole_entries;
use crate::node::context::Context;
use crate::node::job::{JobKind, Outcome};
use crate::node::log::get_entry_bytes;
use crate::node::message::{MemberMessage, RaftMessage};
use crate::node::record::{LogPosition, Membership};
use crate::storage::{DiskError, DiskResult, Entry};

/// A follower that is fed from disk has at most this many unacknowledged messages, so that it cannot fill the link.
const MAX_CATCH_UP_MESSAGE_COUNT: usize = 2;

impl Replica {
    pub(super) fn handle_raft_message(&mut self, context: &mut Context, from: NodeId, message: RaftMessage) {
        let Some(mut message) = message.into_message(from, self.get_node()).filter(|_| !self.is_excluded(from)) else {
            return;
        };
        self.last_contact_ticks.insert(from, context.tick);
        let Some(vote_floor) = self.get_vote_floor().filter(|_| !self.is_installing()) else { return };
        if message.msg_type == MessageType::MsgRequestVote {
            self.handle_rival_candidate(context, message.term);
        }
        let is_accepted = match message.msg_type {
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                LogPosition { term: message.log_term, index: message.index } >= vote_floor
            }
            MessageType::MsgTimeoutNow => self.is_caught_up() && !self.is_flush_stalled(context),
            // The leader sends the entries again after the next heartbeat.
            MessageType::MsgAppend => {
                !self.is_flush_overdue(context) && self.unpersisted_bytes < context.config.max_proposal_bytes
            }
            MessageType::MsgHeartbeat => {
                self.check_heartbeat_commit(context, &mut message);
                true
            }
            MessageType::MsgAppendResponse
            | MessageType::MsgHeartbeatResponse
            | MessageType::MsgRequestVoteResponse
            | MessageType::MsgRequestPreVoteResponse => true,
            _ => false,
        };
        if is_accepted {
            self.step_raft(context, message);
        }
    }

    pub(super) fn step_raft(&mut self, context: &mut Context, message: Message) {
        if let Err(error) = self.raft.step(message) {
            tracing::debug!(group = %self.group, %error, "ignored a Raft message");
        }
        self.update_leadership(context);
    }

    /// A heartbeat commits whatever the leader believes this replica has acknowledged. If an earlier generation did,
    /// the entries may be gone, or may be different ones from an old disk.
    fn check_heartbeat_commit(&mut self, context: &mut Context, heartbeat: &mut Message) {
        let is_acknowledged = self.acknowledged.term == heartbeat.term && self.acknowledged.index >= heartbeat.commit;
        if !is_acknowledged && heartbeat.commit > self.raft.raft.raft_log.committed {
            heartbeat.commit = 0;
            self.send_to_member(
                context,
                0,
                NodeId(heartbeat.from),
                MemberMessage::ResetProgress { term: heartbeat.term },
            );
        }
    }

    pub(super) fn reset_progress(&mut self, follower: NodeId, term: u64) {
        if self.is_leader()
            && self.raft.raft.term == term
            && let Some(progress) = self.raft.raft.mut_prs().get_mut(follower.0)
            && progress.matched > 0
        {
            if progress.state != ProgressState::Snapshot {
                progress.become_probe();
            }
            progress.matched = 0;
        }
    }

    /// Tells raft-rs which of its `Ready`s are durable.
    pub fn handle_persisted(&mut self, context: &Context) {
        let is_persisted = |(sequence, ..): &mut (u64, u64, usize)| *sequence <= context.persisted_sequence;
        let readies = std::iter::from_fn(|| self.unpersisted_readies.pop_front_if(is_persisted));
        if let Some((_, number, _)) = readies.inspect(|(.., size_bytes)| self.unpersisted_bytes -= size_bytes).last() {
            self.raft.on_persist_ready(number);
        }
    }

    pub(super) fn process_readies(&mut self, context: &mut Context) -> DiskResult<()> {
        loop {
            self.answer_deferred_votes(context);
            self.update_leadership(context);
            self.advance_collector(context);
            self.submit_requests(context);
            if !self.raft.has_ready() {
                break;
            }
            self.process_ready(context)?;
        }
        self.clear_loss_if_caught_up(context);
        self.answer_collection_if_ready(context);
        self.start_log_reads(context);
        self.start_scrub_if_due(context);
        self.start_flush_if_due(context);
        let followers = self.raft.raft.prs().iter().filter(|_| self.is_leader());
        let replicated_index = followers.map(|(_, progress)| progress.matched).min().unwrap_or(u64::MAX);
        self.raft.mut_store().evict_entries(replicated_index, self.applied.index, context.config.entry_cache_bytes);
        Ok(())
    }

    fn process_ready(&mut self, context: &mut Context) -> DiskResult<()> {
        let mut ready = self.raft.ready();
        let size_bytes = ready.entries().iter().map(get_entry_bytes).sum();
        // A change of the commit index alone is not worth a write: the leader repeats it.
        if ready.must_sync() {
            let hard_state = self.raft.raft.hard_state();
            let log = self.raft.mut_store();
            if log.record.term != hard_state.term {
                self.election_backoff.record_new_term();
            }
            let has_new_vote = (log.record.term, log.record.vote) != (hard_state.term, hard_state.vote);
            (log.record.term, log.record.vote) = (hard_state.term, hard_state.vote);
            log.record.commit_index = hard_state.commit;
            let mut write = log.append(ready.take_entries());
            self.buffer.replace_buffered_batches(&mut write.entries);
            self.write_sequence = context.write_log(write);
            if has_new_vote {
                self.term_write_sequence = self.write_sequence;
            }
        }
        for message in ready.take_messages().into_iter().chain(ready.take_persisted_messages()) {
            self.send_raft_message(context, message);
        }
        let (committed_entries, read_states) = (ready.take_committed_entries(), ready.take_read_states());
        self.unpersisted_readies.push_back((self.write_sequence, ready.number(), size_bytes));
        self.unpersisted_bytes += size_bytes;
        self.raft.advance_append_async(ready);
        if has_defect(Defect::AcknowledgeBeforeFsync) {
            context.release_messages(self.write_sequence);
        }
        self.handle_persisted(context);
        if !committed_entries.is_empty() {
            for entry in &committed_entries {
                self.apply_entry(context, entry)?;
            }
            self.raft.advance_apply_to(self.applied.index);
            self.publish_map(context);
        }
        self.answer_reads(context, read_states);
        Ok(())
    }

    fn send_raft_message(&mut self, context: &mut Context, mut message: Message) {
        let to = NodeId(message.to);
        if matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgHeartbeat) {
            // An acknowledgement may predate its sender's rollback, and reports are not simultaneous, so only the
            // leader's own durable copy guarantees that a vote floor covers a committed entry.
            message.commit = message.commit.min(self.raft.raft.raft_log.persisted);
        }
        let sequence = match message.msg_type {
            MessageType::MsgSnapshot => return self.offer_snapshot(context, &message),
            // A sole voter could never catch up with a learner that holds an entry which it lost in a power loss.
            MessageType::MsgAppend if self.raft.raft.prs().is_singleton() => self.write_sequence,
            // These claim nothing about the sender's log, so a slow disk does not delay them.
            MessageType::MsgHeartbeatResponse => 0,
            MessageType::MsgAppend | MessageType::MsgHeartbeat | MessageType::MsgTimeoutNow => self.term_write_sequence,
            _ => self.write_sequence,
        };
        if message.msg_type == MessageType::MsgAppendResponse && !message.reject {
            self.acknowledged = self.acknowledged.max(LogPosition { term: message.term, index: message.index });
        }
        self.omit_buffered_batches(&mut message);
        self.send_to_member(context, sequence, to, MemberMessage::Raft(message.into()));
    }

    fn apply_entry(&mut self, context: &mut Context, entry: &Entry) -> DiskResult<()> {
        assert_eq!(entry.index, self.applied.index + 1, "{} applies entries in order", self.group);
        if entry.entry_type == EntryType::EntryConfChange {
            let change = ConfChange::parse_from_bytes(&entry.data)
                .map_err(|error| DiskError::Corrupt(format!("membership change at index {}: {error}", entry.index)))?;
            let state = self.raft.apply_conf_change(&change).expect("a leader never removes the last voter");
            let membership = Membership::new(entry.index, &state);
            tracing::debug!(group = %self.group, ?membership, "membership changed");
            let log = self.raft.mut_store();
            log.record.update_membership(&membership);
            log.membership = membership;
            // After a restart with a lower commit index, an election would need a majority of the former voters.
            if log.record.commit_index < entry.index {
                log.record.commit_index = entry.index;
                context.write_log(log.record.to_write(self.group));
            }
            // A replica can be elected with its own removal in its log, and raft-rs would let it go on leading.
            if !self.raft.raft.promotable() && self.raft.raft.state != StateRole::Follower {
                self.raft.raft.become_follower(self.raft.raft.term, raft::INVALID_ID);
            }
        } else if !entry.data.is_empty() {
            self.apply_commands(context, entry)?;
        }
        self.applied = LogPosition { term: entry.term, index: entry.index };
        self.flush.count_entry(context, entry);
        Ok(())
    }

    fn start_log_reads(&mut self, context: &mut Context) {
        for (first_index, continuation) in self.raft.store().requested_reads.take() {
            let has_capacity = self.raft.raft.prs().iter().any(|(_, progress)| {
                progress.next_idx == first_index && progress.ins.count() < MAX_CATCH_UP_MESSAGE_COUNT
            });
            // Lost messages are never acknowledged, and only a further append makes the follower report the gap.
            let is_stalled = context.tick - self.last_log_read_tick >= context.config.heartbeat_ticks;
            if !(has_capacity || is_stalled) || !self.log_reads.insert(first_index) {
                continue;
            }
            self.last_log_read_tick = context.tick;
            let indexes = first_index..self.raft.store().get_first_cached_index();
            let (group, max_bytes) = (self.group, context.config.max_message_bytes);
            self.spawn_job(context, JobKind::Read, move |disks| {
                let entries = read_whole_entries(&*disks.log, group, indexes, max_bytes);
                Ok(Outcome::EntriesRead { first_index, continuation, entries })
            });
        }
    }

    pub(super) fn finish_log_read(
        &mut self,
        first_index: u64,
        continuation: GetEntriesContext,
        entries: DiskResult<Vec<Entry>>,
    ) -> DiskResult<()> {
        self.log_reads.remove(&first_index);
        match entries {
            _ if first_index <= self.raft.store().record.get_base().index => {}
            Err(error @ DiskError::Corrupt(_)) => self.truncate_damaged_log(first_index, &error),
            entries => {
                self.raft.mut_store().fetched_entries = entries?;
                self.raft.on_entries_fetched(continuation);
                self.raft.mut_store().fetched_entries = Vec::new();
            }
        }
        Ok(())
    }
}
