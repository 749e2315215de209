//! Building a replica from its stored parts, and discarding its data.
//!
//! The log and the applied state are written independently, so after a crash either may be ahead of the other. A
//! replica that cannot be loaded acts as an empty one, but keeps both until it has installed a leader's snapshot.

use metrics::counter;
use raft::RawNode;

use super::Replica;
use super::flush::FlushState;
use super::peer_heartbeat::PeerHeartbeatState;
use super::repair::Repair;
use crate::node::commit_buffer::{CommitBuffer, read_whole_entries};
use crate::node::context::Context;
use crate::node::job::{JobKind, Outcome};
use crate::node::log::GroupLog;
use crate::node::machine::LoadedState;
use crate::node::record::{APPLIED_RECORD_KEY, LogPosition, LogRecord, Loss, Membership};
use crate::node::state_view::StateView;
use crate::storage::{DiskError, DiskResult, Disks, Entry, GroupId, LogWrite};

/// Unacknowledged append messages per follower. Beyond this, entries are batched into fewer messages.
const MAX_INFLIGHT_MESSAGE_COUNT: usize = 64;
const MAX_APPLY_BYTES_PER_READY: u64 = 4 << 20;

impl Replica {
    /// Loads a replica at start. Blocks on `disks`.
    pub fn open(context: &mut Context, disks: &Disks, group: GroupId, mut record: LogRecord) -> DiskResult<Self> {
        if record.is_discarded {
            let buffer = CommitBuffer::create(context, group);
            let replica = Self::create(context, group, record, buffer, LoadedState::default(), Vec::new(), false);
            // The process may have stopped between the two writes of `remove_data`.
            if !has_empty_map(disks, group) {
                replica.delete_applied_state(context);
            }
            return Ok(replica);
        }
        record.resume_log();
        let mut buffer = match CommitBuffer::load(disks, group, record.last_index)? {
            Some((mut buffer, is_intact)) => {
                buffer.truncate_recovered_entries(context);
                if !is_intact {
                    buffer.replace_id(context, true);
                }
                buffer
            }
            None => CommitBuffer::create(context, group),
        };
        buffer.replay_position = record.get_last_position();
        let result = LoadedState::load(disks, group).and_then(|state| {
            record.update_membership(&state.applied.membership);
            Ok((read_unapplied_entries(disks, group, &record, state.applied.position)?, state))
        });
        match result {
            Ok((entries, state)) => Ok(Self::create(context, group, record, buffer, state, entries, true)),
            Err(error) => Self::create_unloaded(context, group, record, buffer, error),
        }
    }

    /// Returns `error`, which stops the node, unless it is `Corrupt` and the group has another voter.
    fn create_unloaded(
        context: &mut Context,
        group: GroupId,
        mut record: LogRecord,
        buffer: CommitBuffer,
        error: DiskError,
    ) -> DiskResult<Self> {
        if record.known_membership.voters == [context.config.node] || !matches!(error, DiskError::Corrupt(_)) {
            return Err(error);
        }
        tracing::error!(%group, %error, "cannot load the replica; keeping its files until a leader sends a snapshot");
        counter!("quirelog_store_corrupt_replicas_total").increment(1);
        record.vote_floor = None;
        record.retain_log();
        context.write_log(record.to_write(group));
        let replica = Self::create(context, group, record, buffer, LoadedState::default(), Vec::new(), false);
        Ok(Self { load_error: Some(error), ..replica })
    }

    pub fn create_empty(context: &mut Context, group: GroupId) -> Self {
        let (record, buffer) = (LogRecord::create_lost(Loss::Empty), CommitBuffer::create(context, group));
        Self::create(context, group, record, buffer, LoadedState::default(), Vec::new(), false)
    }

    /// `unapplied_entries` are the entries of `record` after `state`, if the log contains that position. Otherwise the
    /// log restarts there. `is_stored` is whether the result is to be written to the log.
    pub(super) fn create(
        context: &mut Context,
        group: GroupId,
        mut record: LogRecord,
        mut buffer: CommitBuffer,
        state: LoadedState,
        unapplied_entries: Vec<Entry>,
        is_stored: bool,
    ) -> Self {
        let applied = state.applied.position;
        let clear = !is_stored || record.find_term(applied.index) != Some(applied.term);
        if clear {
            record.reset_log(applied);
        }
        record.commit_index = record.commit_index.max(applied.index);
        record.update_membership(&state.applied.membership);
        if record.term < applied.term {
            (record.term, record.vote) = (applied.term, context.config.node.0);
        }
        if record.vote_floor.is_none() {
            if record.is_discarded {
                record.incarnations.forget_other_nodes(context.config.node);
            }
            record.begin_incarnation(context);
            record.is_history_unconfirmed = true;
        }
        // A forced recovery voids all receipts and skips all map versions.
        record.is_history_unconfirmed &= !record.is_loss_accepted;
        if record.vote_floor.is_none() || !buffer.is_stored() {
            buffer.replace_id(context, record.loss.is_some());
        }
        // Recovery can revive truncated entries, which every erasure would then copy.
        let truncate_before = Some(record.get_base().index + 1);
        let write_sequence = if is_stored {
            context.write_log(LogWrite { clear, truncate_before, ..record.to_write(group) })
        } else {
            0
        };
        let config = raft::Config {
            id: context.config.node.0,
            applied: applied.index,
            election_tick: context.config.election_ticks as usize,
            // Heartbeats are sent by `ping`, on ticks that all groups share.
            heartbeat_tick: context.config.election_ticks as usize - 1,
            max_size_per_msg: context.config.max_message_bytes as u64,
            max_inflight_msgs: MAX_INFLIGHT_MESSAGE_COUNT,
            max_committed_size_per_ready: MAX_APPLY_BYTES_PER_READY,
            check_quorum: true,
            pre_vote: true,
            // `announce_commit_index` tells the followers where they cannot wait for the next append or heartbeat.
            skip_bcast_commit: true,
            ..Default::default()
        };
        let log = GroupLog::new(group, record, state.applied, unapplied_entries);
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut replica = Self {
            group,
            generation: context.generate_random(),
            raft: RawNode::new(&config, log, &logger).expect("the Raft configuration is valid"),
            state: state.contents.map(|(machine, view)| (machine, StateView::new(view))),
            load_error: None,
            applied,
            write_sequence,
            term_write_sequence: write_sequence,
            record_write_sequence: write_sequence,
            unpersisted_readies: Default::default(),
            unpersisted_bytes: 0,
            acknowledged: LogPosition::default(),
            log_reads: Default::default(),
            last_log_read_tick: 0,
            reply_read_count: 0,
            reports: Default::default(),
            last_contact_ticks: Default::default(),
            last_message_ticks: Default::default(),
            election_timeout_ticks: context.config.election_ticks,
            election_backoff: Default::default(),
            leaderless_ticks: 0,
            presence: PeerHeartbeatState::new(context),
            flush: FlushState::new(context, applied.index),
            repair: Repair::new(applied.index),
            download: None,
            founding: None,
            leadership: None,
            transfers: Default::default(),
            buffer,
            deferred_votes: Default::default(),
            held_appends: Default::default(),
            collection_request: None,
            state_hash: None,
        };
        state.damage.inspect(|error| replica.schedule_scrub(error));
        replica.publish_map(context);
        replica.schedule_campaign(context);
        replica
    }

    /// Handles an error that `repair` cannot, such as an installed snapshot that does not load.
    pub(super) fn handle_disk_error(&mut self, context: &mut Context, error: DiskError) -> DiskResult<()> {
        let buffer = self.take_buffer(context);
        *self = Self::create_unloaded(context, self.group, self.raft.store().record.clone(), buffer, error)?;
        Ok(())
    }

    /// For the replica that replaces this one.
    pub(super) fn take_buffer(&mut self, context: &mut Context) -> CommitBuffer {
        self.buffer.replay_position = self.buffer.replay_position.max(self.applied);
        std::mem::replace(&mut self.buffer, CommitBuffer::create(context, self.group))
    }

    /// Deletes a replica that `membership` no longer lists.
    pub(super) fn remove_data(&mut self, context: &mut Context, membership: Membership) {
        tracing::info!(group = %self.group, "deleting the replica, which has moved to another node");
        let (index, term) = self.raft.raft.raft_log.commit_info();
        let (group, mut record) = (self.group, self.raft.store().record.clone());
        record.discarded_position = record.discarded_position.max(LogPosition { term, index });
        record.discard_replica(&membership);
        context.write_log(LogWrite { clear: true, ..record.to_write(group) });
        let buffer = CommitBuffer::create(context, group);
        *self = Self::create(context, group, record, buffer, LoadedState::default(), Vec::new(), false);
        self.delete_applied_state(context);
    }

    fn delete_applied_state(&self, context: &mut Context) {
        let group = self.group;
        self.spawn_job(context, JobKind::Write, move |disks| {
            disks.applied.begin_staging(group)?;
            disks.applied.install_staged(group).map(|()| Outcome::Done)
        });
    }
}

/// An unreadable map is not among the listed groups.
fn has_empty_map(disks: &Disks, group: GroupId) -> bool {
    disks.applied.list_groups().contains(&group)
        && matches!(disks.applied.open_view(group).get(&APPLIED_RECORD_KEY), Ok(None))
}

pub fn read_unapplied_entries(
    disks: &Disks,
    group: GroupId,
    record: &LogRecord,
    applied: LogPosition,
) -> DiskResult<Vec<Entry>> {
    let (entries, damage) = read_readable_entries(disks, group, record, applied)?;
    damage.map_or(Ok(entries), |reason| Err(DiskError::Corrupt(reason)))
}

/// The entries after `applied` up to the first damaged one, and what is wrong with that one.
pub fn read_readable_entries(
    disks: &Disks,
    group: GroupId,
    record: &LogRecord,
    applied: LogPosition,
) -> DiskResult<(Vec<Entry>, Option<String>)> {
    let (base_index, mut entries) = (record.get_base().index, Vec::new());
    if applied.index < base_index {
        let reason = format!("the log starts after index {base_index}, but the applied index is {}", applied.index);
        return Ok((entries, Some(reason)));
    }
    if record.find_term(applied.index) != Some(applied.term) {
        return Ok((entries, None));
    }
    let (mut next_index, mut max_bytes) = (applied.index + 1, usize::MAX);
    while next_index <= record.last_index {
        let batch = match read_whole_entries(&*disks.log, group, next_index..record.last_index + 1, max_bytes) {
            // Reads one entry at a time from here on, to find the damaged one.
            Err(DiskError::Corrupt(_)) if max_bytes > 1 => {
                max_bytes = 1;
                continue;
            }
            Err(DiskError::Corrupt(reason)) => return Ok((entries, Some(reason))),
            result => result?,
        };
        for entry in batch {
            if entry.index != next_index || record.find_term(next_index) != Some(entry.term) {
                let found = LogPosition { term: entry.term, index: entry.index };
                return Ok((entries, Some(format!("the log holds {found} at index {next_index}"))));
            }
            entries.push(entry);
            next_index += 1;
        }
    }
    Ok((entries, None))
}
