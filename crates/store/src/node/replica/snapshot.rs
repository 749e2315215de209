//! Streams a leader's flushed state to a replica that its log cannot reach.
//!
//! The receiver pulls one chunk at a time into a staged map, and installs it atomically. It then rebuilds its Raft
//! state exactly as it would after a crash at that point.

use std::sync::Arc;

use bytes::Bytes;
use metrics::counter;
use quirelog_protocol::control::NodeId;
use raft::eraftpb::{Message, MessageType};
use raft::{ProgressState, SnapshotStatus};

use super::{Replica, read_unapplied_entries};
use crate::node::config::to_ticks;
use crate::node::context::Context;
use crate::node::job::{JobKind, Outcome};
use crate::node::machine::LoadedState;
use crate::node::message::{GroupMessage, SnapshotId};
use crate::node::record::{LogRecord, Loss};
use crate::node::snapshot_intake::{DownloadPermit, Refusal};
use crate::storage::{AppliedView, DiskError, DiskResult, Disks, Entry, GroupId};

const NO_SPACE_METRIC: &str = "quirelog_store_snapshots_without_space_total";
const RETRY_TICKS: u64 = to_ticks(1_000);
pub const TRANSFER_TIMEOUT_TICKS: u64 = to_ticks(10_000);

pub struct Upload {
    snapshot: SnapshotId,
    view: Arc<dyn AppliedView>,
    last_request_tick: u64,
    /// The key after which the last requested chunk starts.
    requested_key: Option<Bytes>,
    /// The last tick at which the receiver requested a chunk other than the previous one.
    progress_tick: Option<u64>,
}

pub struct Download {
    leader: NodeId,
    snapshot: SnapshotId,
    last_key: Option<Bytes>,
    stage: Stage,
    /// The control group needs none: it is small, and every repair depends on it.
    permit: Option<DownloadPermit>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Requesting {
        since_tick: u64,
    },
    Staging,
    /// Waits for the rate limit before it requests the next chunk.
    Throttled,
    Installing,
}

impl Replica {
    /// While this holds, the replica neither applies entries nor takes part in Raft.
    pub(super) fn is_installing(&self) -> bool {
        self.download.as_ref().is_some_and(|download| download.stage == Stage::Installing)
    }

    /// Whether a snapshot for `to` has made progress recently.
    pub(super) fn is_uploading(&self, context: &Context, to: NodeId) -> bool {
        let progress_tick = self.leadership.as_ref().and_then(|leadership| leadership.uploads.get(&to)?.progress_tick);
        progress_tick.is_some_and(|tick| context.tick - tick < TRANSFER_TIMEOUT_TICKS)
    }

    pub(super) fn offer_snapshot(&mut self, context: &mut Context, message: &Message) {
        if !self.may_send_snapshot() {
            let cause = "a value is damaged, and not every other member has answered whether it has a copy";
            return tracing::warn!(group = %self.group, to = message.to, cause, "delaying a snapshot");
        }
        let requires_empty_replica = self.differs_from(NodeId(message.to));
        let size_bytes = self.get_usage().map_or(0, |usage| usage.hot_bytes);
        let Some(leadership) = self.leadership.as_mut().filter(|leadership| leadership.term == message.term) else {
            return;
        };
        // A flush may have completed since raft-rs chose the index. Its newer state serves equally well.
        let index = self.raft.store().flushed.position.index;
        let snapshot = SnapshotId {
            term: message.term,
            index,
            flush_count: self.flush.completed_count,
            requires_empty_replica,
            size_bytes,
        };
        let (_, view) = self.state.as_ref().expect("a leader has a state machine");
        let upload = Upload {
            snapshot,
            view: view.flushed.clone(),
            last_request_tick: context.tick,
            requested_key: None,
            progress_tick: None,
        };
        leadership.uploads.insert(NodeId(message.to), upload);
        context.send(NodeId(message.to), self.group, GroupMessage::SnapshotOffer(snapshot));
    }

    pub(super) fn expire_uploads(&mut self, context: &mut Context) {
        let Some(leadership) = &mut self.leadership else { return };
        let ended_uploads = leadership.uploads.extract_if(.., |&to, upload| {
            let is_needed = self.raft.raft.prs().get(to.0).is_some_and(|peer| peer.state == ProgressState::Snapshot);
            let idle_ticks = context.tick - upload.last_request_tick;
            if is_needed && idle_ticks >= TRANSFER_TIMEOUT_TICKS {
                return true;
            }
            if is_needed && idle_ticks >= RETRY_TICKS {
                context.send(to, self.group, GroupMessage::SnapshotOffer(upload.snapshot));
            }
            !is_needed
        });
        let ended_uploads: Vec<_> = ended_uploads.collect();
        // raft-rs asks again for a snapshot that was delayed, aborted or timed out, and gets the newest flush.
        let peers = self.raft.raft.prs().iter().filter(|(_, peer)| peer.state == ProgressState::Snapshot);
        let waiting_ids: Vec<_> =
            peers.map(|(&id, _)| id).filter(|&id| !leadership.uploads.contains_key(&NodeId(id))).collect();
        if !ended_uploads.is_empty() {
            self.drop_in_job(context, ended_uploads);
        }
        if !waiting_ids.is_empty() && self.may_send_snapshot() {
            waiting_ids.into_iter().for_each(|id| self.raft.report_snapshot(id, SnapshotStatus::Failure));
        }
    }

    pub(super) fn abort_upload(&mut self, to: NodeId) {
        if let Some(leadership) = &mut self.leadership {
            leadership.uploads.remove(&to);
        }
    }

    pub(super) fn read_chunk(&mut self, context: &mut Context, to: NodeId, snapshot: SnapshotId, after: Option<Bytes>) {
        let upload = self.leadership.as_mut().and_then(|leadership| leadership.uploads.get_mut(&to));
        let Some(upload) = upload.filter(|upload| upload.snapshot == snapshot) else { return };
        upload.last_request_tick = context.tick;
        if upload.requested_key != after || upload.progress_tick.is_none() {
            (upload.requested_key, upload.progress_tick) = (after.clone(), Some(context.tick));
        }
        let (view, max_bytes) = (upload.view.clone(), context.config.max_message_bytes);
        self.spawn_job(context, JobKind::Read, move |_| {
            let pairs = view.scan(&[], after.as_deref(), max_bytes);
            Ok(Outcome::ChunkRead { to, chunk: pairs.map(|pairs| GroupMessage::Chunk { snapshot, after, pairs }) })
        });
    }

    pub(super) fn handle_snapshot_offer(&mut self, context: &mut Context, leader: NodeId, snapshot: SnapshotId) {
        let is_busy = self.download.as_ref().is_some_and(|download| {
            download.snapshot == snapshot || !matches!(download.stage, Stage::Requesting { .. } | Stage::Throttled)
        });
        // The retained log could not continue an older snapshot. The leader offers a newer one after a timeout.
        let retained_log = self.raft.store().record.retained_log.as_ref();
        let is_too_old = retained_log.is_some_and(|log| snapshot.index < log.get_base_index());
        if is_busy || is_too_old || self.get_vote_floor().is_none() || snapshot.term < self.raft.raft.term {
            return;
        }
        if snapshot.index <= self.raft.raft.raft_log.committed {
            return self.report_commit_index(context, leader, snapshot.term);
        }
        if snapshot.requires_empty_replica && self.state.is_some() {
            return;
        }
        // The leader repeats an offer that is ignored. A download that this one replaces keeps its turn.
        let permit = match self.download.take() {
            Some(download) => download.permit,
            None if self.group == GroupId::CONTROL => None,
            None => match context.snapshot_intake.admit_download(snapshot.size_bytes) {
                Ok(permit) => Some(permit),
                Err(Refusal::NoSpace) => return counter!(NO_SPACE_METRIC).increment(1),
                Err(Refusal::Busy) => return,
            },
        };
        tracing::info!(group = %self.group, leader = leader.0, index = snapshot.index, "receiving a snapshot");
        self.download = Some(Download { leader, snapshot, last_key: None, stage: Stage::Staging, permit });
        let group = self.group;
        self.spawn_job(context, JobKind::Write, move |disks| {
            disks.applied.begin_staging(group).map(|()| Outcome::ChunkStaged)
        });
    }

    /// raft-rs answers an append below the commit index by acknowledging the commit index.
    fn report_commit_index(&mut self, context: &mut Context, leader: NodeId, term: u64) {
        let (from, to) = (leader.0, self.get_node().0);
        self.step_raft(context, Message { msg_type: MessageType::MsgAppend, from, to, term, ..Default::default() });
    }

    pub(super) fn request_next_chunk(&mut self, context: &mut Context) {
        let Some(download) = &mut self.download else { return };
        if download.permit.is_some() && !context.snapshot_intake.has_space(0) {
            tracing::warn!(group = %self.group, "discarding a snapshot, because the disk is nearly full");
            counter!(NO_SPACE_METRIC).increment(1);
            return self.discard_download(context);
        }
        if download.permit.is_some() && !context.snapshot_intake.may_request_chunk(&context.config) {
            return download.stage = Stage::Throttled;
        }
        download.stage = Stage::Requesting { since_tick: context.tick };
        self.send_chunk_request(context);
    }

    fn send_chunk_request(&self, context: &mut Context) {
        let Some(Download { leader, snapshot, last_key, .. }) = &self.download else { return };
        context.send(*leader, self.group, GroupMessage::ChunkRequest { snapshot: *snapshot, after: last_key.clone() });
    }

    pub(super) fn tick_download(&mut self, context: &mut Context) {
        let since_tick = match self.download.as_ref().map(|download| download.stage) {
            Some(Stage::Requesting { since_tick }) => since_tick,
            Some(Stage::Throttled) => return self.request_next_chunk(context),
            _ => return,
        };
        let idle_ticks = context.tick - since_tick;
        if idle_ticks > TRANSFER_TIMEOUT_TICKS {
            self.discard_download(context);
        } else if idle_ticks.is_multiple_of(RETRY_TICKS) {
            self.send_chunk_request(context);
        }
    }

    fn discard_download(&mut self, context: &mut Context) {
        self.download = None;
        let group = self.group;
        self.spawn_job(context, JobKind::Write, move |disks| {
            disks.applied.begin_staging(group).map(|()| Outcome::Done)
        });
    }

    pub(super) fn stage_chunk(
        &mut self,
        context: &mut Context,
        snapshot: SnapshotId,
        after: Option<Bytes>,
        pairs: Vec<(Bytes, Bytes)>,
    ) {
        let (group, is_leader) = (self.group, self.is_leader());
        let Some(download) = self.download.as_mut().filter(|download| {
            download.snapshot == snapshot
                && download.last_key == after
                && matches!(download.stage, Stage::Requesting { .. })
        }) else {
            return;
        };
        if let Some((last_key, _)) = pairs.last() {
            (download.last_key, download.stage) = (Some(last_key.clone()), Stage::Staging);
            if let Some(permit) = &download.permit {
                let size_bytes = pairs.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum();
                context.snapshot_intake.record_chunk(permit, size_bytes);
            }
            self.spawn_job(context, JobKind::Write, move |disks| {
                disks.applied.stage(group, &pairs).map(|()| Outcome::ChunkStaged)
            });
        } else if snapshot.index > self.raft.raft.raft_log.committed && !is_leader {
            download.stage = Stage::Installing;
            let record = self.raft.store().record.clone();
            self.spawn_job(context, JobKind::Write, move |disks| install_snapshot(disks, group, record));
        }
    }

    pub(super) fn finish_install(
        &mut self,
        context: &mut Context,
        state: LoadedState,
        retained_entries: Option<Vec<Entry>>,
    ) {
        let Download { leader, snapshot, .. } = self.download.take().expect("an install ends a download");
        let (log, position) = (self.raft.store(), state.applied.position);
        assert_eq!(position.index, snapshot.index, "the snapshot of {} has the offered index", self.group);
        let mut record = log.record.clone();
        if record.retained_log.is_some() && retained_entries.is_none() {
            record.record_loss(Loss::DamagedLog);
        }
        let unapplied_entries = if let Some(entries) = retained_entries {
            record.resume_log();
            entries
        } else if log.record.find_term(position.index) == Some(position.term) {
            log.list_entries_after(position.index).cloned().collect()
        } else {
            Vec::new()
        };
        (record.is_discarded, record.retained_log) = (false, None);
        let (buffer, replaced_state) = (self.take_buffer(context), self.state.take());
        self.drop_in_job(context, replaced_state);
        *self = Self::create(context, self.group, record, buffer, state, unapplied_entries, true);
        counter!("quirelog_store_snapshots_installed_total").increment(1);
        self.report_commit_index(context, leader, snapshot.term);
    }
}

fn install_snapshot(disks: &Disks, group: GroupId, mut record: LogRecord) -> DiskResult<Outcome> {
    disks.applied.install_staged(group)?;
    let state = Box::new(LoadedState::load(disks, group)?);
    if record.retained_log.is_none() {
        return Ok(Outcome::Installed { state, retained_entries: None });
    }
    record.resume_log();
    let retained_entries = match read_unapplied_entries(disks, group, &record, state.applied.position) {
        Err(DiskError::Corrupt(_)) => None,
        entries => Some(entries?),
    };
    Ok(Outcome::Installed { state, retained_entries })
}
