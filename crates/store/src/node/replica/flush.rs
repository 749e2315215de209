//! Write-back of the applied state, and log truncation.
//!
//! The log is the durable copy. An entry leaves it only after a completed flush covers the entry.

use std::collections::VecDeque;

use quirelog_protocol::control::NodeId;
use raft::ProgressState;

use super::Replica;
use crate::node::config::DISK_STALL_TICKS;
use crate::node::context::Context;
use crate::node::job::{JobKind, Outcome};
use crate::node::log::get_entry_bytes;
use crate::node::record::AppliedRecord;
use crate::node::state_view::{StateView, create_flush_batch, write_flush_batch};
use crate::storage::{DiskError, Entry};

/// A replica stops accepting entries once this many times `flush_bytes` wait for a flush.
const FLUSH_BACKLOG_FACTOR: usize = 4;
/// A leader keeps up to this many times `retention_bytes` for a follower that is catching up, or the size of its state
/// if that is larger, since the alternative is a snapshot of that size.
const CATCH_UP_RETENTION_FACTOR: usize = 8;

pub struct FlushState {
    unflushed_bytes: usize,
    /// The next flush starts at this percentage of its size or time threshold. It is random, because replicas see the
    /// same entries and would otherwise all load their disks at once, leaving no quorum with a fast fsync.
    threshold_percent: u64,
    /// The tick at which the unflushed entries began to accumulate.
    clean_tick: u64,
    /// The applied index and the tick at the start of the running flush.
    running: Option<(u64, u64)>,
    /// Whether the next flush is due at once, even without new entries.
    is_requested: bool,
    pub completed_count: u64,
    /// The applied entries, oldest first, in the units in which the log is truncated. Each flush ends one.
    segments: VecDeque<Segment>,
    /// The entries after the last segment.
    open_segment_bytes: usize,
    /// The log is to be truncated up to this index regardless of retention.
    reclaimed_index: u64,
    /// Likewise, and even if a follower needs the entries.
    damaged_index: u64,
}

struct Segment {
    last_index: u64,
    size_bytes: usize,
    tick: u64,
}

impl FlushState {
    pub fn new(context: &mut Context, flushed_index: u64) -> Self {
        let (tick, threshold_percent) = (context.tick, pick_threshold_percent(context));
        let segments = [Segment { last_index: flushed_index, size_bytes: 0, tick }].into();
        Self {
            unflushed_bytes: 0,
            threshold_percent,
            clean_tick: tick,
            running: None,
            is_requested: false,
            completed_count: 0,
            segments,
            open_segment_bytes: 0,
            reclaimed_index: 0,
            damaged_index: 0,
        }
    }

    pub fn request_flush(&mut self) {
        self.is_requested = true;
    }

    /// `completed_count` after the next flush that has yet to start.
    pub fn predict_next_flush_count(&self) -> u64 {
        self.completed_count + u64::from(self.running.is_some()) + 1
    }

    pub fn get_running_index(&self) -> Option<u64> {
        self.running.map(|(index, _)| index)
    }

    pub fn is_running_or_requested(&self) -> bool {
        self.running.is_some() || self.is_requested
    }

    /// The size of the entries after `index` that the log retains, in whole segments.
    pub fn count_bytes_after(&self, index: u64) -> usize {
        let segments = self.segments.iter().rev().take_while(|segment| segment.last_index > index);
        segments.map(|segment| segment.size_bytes).sum()
    }

    pub fn count_entry(&mut self, context: &Context, entry: &Entry) {
        self.unflushed_bytes += get_entry_bytes(entry);
        self.open_segment_bytes += get_entry_bytes(entry);
        if self.open_segment_bytes >= context.config.flush_bytes {
            self.end_segment(context, entry.index);
        }
    }

    fn end_segment(&mut self, context: &Context, last_index: u64) {
        let size_bytes = std::mem::take(&mut self.open_segment_bytes);
        self.segments.push_back(Segment { last_index, size_bytes, tick: context.tick });
    }
}

fn pick_threshold_percent(context: &mut Context) -> u64 {
    70 + context.generate_random() % 31
}

impl Replica {
    pub(super) fn is_flush_overdue(&self, context: &Context) -> bool {
        self.flush.running.is_some() && self.flush.unflushed_bytes > FLUSH_BACKLOG_FACTOR * context.flush_bytes
    }

    /// Whether the replica accepts no entries because of a flush that takes far too long.
    pub fn is_flush_stalled(&self, context: &Context) -> bool {
        let has_timed_out = |(_, start_tick)| context.tick - start_tick >= DISK_STALL_TICKS;
        self.is_flush_overdue(context) && self.flush.running.is_some_and(has_timed_out)
    }

    /// Flushes and truncates soon, because this group's oldest entries keep a shared log file alive.
    pub fn request_truncation(&mut self) {
        self.flush.reclaimed_index = self.applied.index;
    }

    /// Only applied entries are read from the log, so a flush covers the damaged one, and the follower that needs it
    /// gets a snapshot instead.
    pub(super) fn truncate_damaged_log(&mut self, first_index: u64, error: &DiskError) {
        if first_index > self.flush.damaged_index {
            tracing::error!(group = %self.group, %error, "truncating the log after the next flush");
            metrics::counter!("quirelog_store_corrupt_values_total").increment(1);
        }
        self.flush.damaged_index = self.applied.index;
        self.request_truncation();
    }

    pub(super) fn start_flush_if_due(&mut self, context: &mut Context) {
        if self.flush.unflushed_bytes == 0 {
            self.flush.clean_tick = context.tick;
        }
        let is_clean = self.flush.unflushed_bytes == 0 && !self.flush.is_requested;
        if is_clean || self.flush.running.is_some() || self.is_installing() {
            return;
        }
        let log = self.raft.store();
        let scale_threshold = |threshold: u64| threshold.saturating_mul(self.flush.threshold_percent) / 100;
        let is_due = self.flush.unflushed_bytes as u64 >= scale_threshold(context.flush_bytes as u64)
            || context.tick - self.flush.clean_tick >= scale_threshold(context.config.flush_ticks)
            || self.flush.reclaimed_index > log.flushed.position.index
            || log.is_flush_requested.take()
            || self.flush.is_requested;
        let Some((machine, view)) = self.state.as_mut().filter(|_| is_due) else { return };
        let applied = AppliedRecord { position: self.applied, membership: log.membership.clone() };
        let changes = create_flush_batch(machine.flush(), &applied);
        view.running_flush = Some(changes.clone());
        self.flush.end_segment(context, self.applied.index);
        self.flush.running = Some((self.applied.index, context.tick));
        (self.flush.unflushed_bytes, self.flush.is_requested) = (0, false);
        self.flush.threshold_percent = pick_threshold_percent(context);
        self.flush.clean_tick = context.tick;
        let group = self.group;
        self.spawn_job(context, JobKind::Write, move |disks| {
            match write_flush_batch(&*disks.applied, group, &changes) {
                result @ (Ok(()) | Err(DiskError::Corrupt(_))) => Ok(Outcome::Flushed(applied, result)),
                Err(error) => Err(error),
            }
        });
    }

    pub(super) fn finish_flush(&mut self, context: &mut Context, applied: AppliedRecord) {
        // The install that follows this flush may already have replaced the map.
        let is_installing = self.is_installing();
        let Some((_, view)) = self.state.as_mut().filter(|_| !is_installing) else { return };
        let previous_view = std::mem::replace(view, StateView::new(context.applied.open_view(self.group)));
        self.drop_in_job(context, previous_view);
        self.raft.mut_store().flushed = applied;
        self.flush.running = None;
        self.flush.completed_count += 1;
    }

    pub(super) fn maintain_storage(&mut self, context: &mut Context) {
        if let Some((_, view)) = self.state.as_mut().filter(|_| self.flush.running.is_none()) {
            // A storage may keep whatever an old view can read.
            view.flushed = context.applied.open_view(self.group);
        }
        let flushed_index = self.raft.store().flushed.position.index;
        let needed_index = self.find_catch_up_index(context);
        let retention_bytes = context.config.retention_bytes;
        let mut retained_bytes: usize = self.flush.segments.iter().map(|segment| segment.size_bytes).sum();
        let usage = if needed_index < flushed_index { self.get_usage() } else { None };
        let state_bytes = usage.map_or(0, |usage| usage.hot_bytes);
        let catch_up_bytes = (CATCH_UP_RETENTION_FACTOR * retention_bytes).max(state_bytes as usize);
        let mut truncation_index = 0;
        while let Some(segment) = self.flush.segments.front().filter(|segment| segment.last_index <= flushed_index) {
            retained_bytes -= segment.size_bytes;
            let is_expired = if segment.last_index > needed_index.max(self.flush.damaged_index) {
                retained_bytes > catch_up_bytes
            } else {
                retained_bytes >= retention_bytes
                    || context.tick - segment.tick >= context.config.retention_ticks
                    || segment.last_index <= self.flush.reclaimed_index
            };
            if !is_expired {
                break;
            }
            truncation_index = segment.last_index;
            self.flush.segments.pop_front();
        }
        if truncation_index > self.raft.store().record.get_base().index {
            let record = &mut self.raft.mut_store().record;
            record.commit_index = record.commit_index.max(truncation_index);
            context.write_log(self.raft.mut_store().truncate(truncation_index));
        }
        self.buffer.release_entries(self.raft.store().record.get_base().index);
    }

    /// The lowest index after which a connected follower, or the receiver of a snapshot, needs entries.
    fn find_catch_up_index(&self, context: &Context) -> u64 {
        let is_served = |id: u64| self.is_follower_connected(context, id) || self.is_uploading(context, NodeId(id));
        let followers = self.raft.raft.prs().iter().filter(|(id, _)| self.is_leader() && is_served(**id));
        let base_index = self.raft.store().record.get_base().index;
        let indexes = followers.map(|(_, progress)| match progress.state {
            ProgressState::Replicate => progress.matched,
            ProgressState::Probe => progress.next_idx - 1,
            ProgressState::Snapshot => progress.pending_snapshot,
        });
        indexes.filter(|&index| index >= base_index).min().unwrap_or(u64::MAX)
    }
}
