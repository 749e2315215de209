//! Repairs the damaged values of a loaded replica, which keeps its role in Raft meanwhile.
//!
//! A failed read, also of the background scrub, starts a scrub, which lists every damaged key. The state machine
//! rewrites what memory holds, and the replica asks the other members for the rest. Only replies that need a missing value
//! fail. A value is lost once every other member has answered without it. Until then a leader sends no snapshot, which
//! could overwrite the last copy.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use metrics::counter;
use quirelog_format::SessionId;
use quirelog_protocol::control::NodeId;
use quirelog_protocol::shard::{ArchiveQuery, Query, Rejection};
use quirelog_state::{Answer, CopyRead, MissingValue, ShardMachine, StorageError, is_value_intact};
use raft::ProgressState;
use serde::Serialize;

use super::Replica;
use crate::node::context::Context;
use crate::node::job::{JobKind, Outcome};
use crate::node::machine::Machine;
use crate::node::message::{Copies, GroupMessage};
use crate::node::record::APPLIED_RECORD_KEY;
use crate::node::state_view::StateView;
use crate::storage::{DiskError, DiskResult};

const MAX_REQUESTED_VALUE_COUNT: usize = 64;
const MAX_LISTED_SESSION_COUNT: usize = 100;

pub struct Repair {
    scrub: Scrub,
    /// A state at this index holds every missing value, unless the value is damaged there too.
    min_index: u64,
    /// For each missing key, the members that have no copy and will not get one from the log.
    absences: BTreeMap<Vec<u8>, BTreeSet<NodeId>>,
    last_requested_key: Vec<u8>,
    /// Every restored value is stored once this many flushes have completed.
    restoring_flush_count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Scrub {
    Idle,
    Due,
    Running,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct RepairStatus {
    /// Damaged values that another member may still supply.
    pub missing_value_count: u64,
    /// Damaged values of which no member has a copy.
    pub lost_value_count: u64,
    /// The first sessions that have a lost value.
    pub corrupt_sessions: BTreeSet<SessionId>,
}

impl Repair {
    pub fn new(applied_index: u64) -> Self {
        Self {
            scrub: Scrub::Idle,
            min_index: applied_index,
            absences: BTreeMap::new(),
            last_requested_key: Vec::new(),
            restoring_flush_count: 0,
        }
    }
}

impl Replica {
    fn get_shard(&self) -> Option<&ShardMachine> {
        let Some((Machine::Shard(machine), _)) = &self.state else { return None };
        Some(machine)
    }

    fn list_other_members(&self) -> impl Iterator<Item = NodeId> {
        self.raft.store().membership.list_nodes().filter(|&member| member != self.get_node())
    }

    fn is_lost(&self, key: &[u8]) -> bool {
        let absences = self.repair.absences.get(key);
        self.list_other_members().all(|member| absences.is_some_and(|members| members.contains(&member)))
    }

    pub(super) fn get_repair_status(&self) -> RepairStatus {
        let mut status = RepairStatus::default();
        for (value, session) in self.get_shard().into_iter().flat_map(ShardMachine::list_missing_values) {
            if !self.is_lost(&value.get_key()) {
                status.missing_value_count += 1;
                continue;
            }
            status.lost_value_count += 1;
            if status.corrupt_sessions.len() < MAX_LISTED_SESSION_COUNT {
                status.corrupt_sessions.insert(session.clone());
            }
        }
        status
    }

    pub(super) fn may_send_snapshot(&self) -> bool {
        self.flush.completed_count >= self.repair.restoring_flush_count
            && self.get_repair_status().missing_value_count == 0
    }

    /// Schedules a scrub if `result` of a read of the applied state is `Corrupt`. Returns any other error.
    pub(super) fn check_read<T>(&mut self, result: DiskResult<T>) -> DiskResult<Option<T>> {
        let Err(error @ DiskError::Corrupt(_)) = &result else { return result.map(Some) };
        self.schedule_scrub(error);
        Ok(None)
    }

    pub fn schedule_scrub(&mut self, error: &DiskError) {
        if self.repair.scrub == Scrub::Idle && self.state.is_some() {
            tracing::error!(group = %self.group, %error, "checking every stored value of the replica");
            self.repair.scrub = Scrub::Due;
        }
    }

    /// Earlier repairs must be in the scrubbed view, or a restored value would be discarded again.
    pub(super) fn start_scrub_if_due(&mut self, context: &mut Context) {
        if self.repair.scrub != Scrub::Due || self.flush.is_running_or_requested() || self.is_installing() {
            return;
        }
        self.repair.scrub = Scrub::Running;
        let view = context.applied.open_view(self.group);
        self.spawn_job(context, JobKind::Read, move |_| {
            let is_intact = |key: &[u8], value: &[u8]| key == APPLIED_RECORD_KEY || is_value_intact(key, value);
            view.find_damaged_keys(&is_intact).map(Outcome::Scrubbed)
        });
    }

    pub(super) fn finish_scrub(&mut self, keys: Vec<Bytes>) {
        let restoring_flush_count = self.repair.restoring_flush_count;
        self.repair = Repair { restoring_flush_count, ..Repair::new(self.applied.index) };
        // Even without keys: the write replaces the files whose damage the storage has corrected.
        self.flush.request_flush();
        let Some((machine, _)) = self.state.as_mut().filter(|_| !keys.is_empty()) else { return };
        tracing::error!(group = %self.group, value_count = keys.len(), "replacing damaged values");
        counter!("quirelog_store_corrupt_values_total").increment(keys.len() as u64);
        keys.iter().for_each(|key| machine.discard_value(key));
    }

    /// Asks one member per call, so that a link carries at most one message of copies per heartbeat.
    pub(super) fn request_missing_values(&mut self, context: &mut Context) {
        let Some(machine) = self.get_shard() else { return };
        let is_unrequested = |value: &MissingValue| value.get_key() > self.repair.last_requested_key;
        let values = machine.list_missing_values().map(|(value, _)| value).filter(is_unrequested);
        let events = machine.list_missing_events().filter(is_unrequested).take(MAX_REQUESTED_VALUE_COUNT);
        let mut values: Vec<_> = values.take(MAX_REQUESTED_VALUE_COUNT).chain(events).collect();
        values.sort_by_cached_key(MissingValue::get_key);
        values.truncate(MAX_REQUESTED_VALUE_COUNT);
        let last_key = values.get(MAX_REQUESTED_VALUE_COUNT - 1).map(MissingValue::get_key);
        self.repair.last_requested_key = last_key.unwrap_or_default();
        if values.is_empty() {
            return;
        }
        let members: Vec<_> = self.list_other_members().collect();
        if let Some(index) = (context.generate_random() as usize).checked_rem(members.len()) {
            let request = GroupMessage::CopyRequest { min_index: self.repair.min_index, values };
            context.send(members[index], self.group, request);
        }
    }

    /// Except for the backup's queue this reads only storage, so a replica that cannot be loaded supplies copies too.
    pub(super) fn read_copies(&mut self, context: &mut Context, to: NodeId, min_index: u64, values: Vec<MissingValue>) {
        let flushed_index = self.raft.store().flushed.position.index;
        if self.is_installing() {
            return;
        } else if flushed_index < min_index.min(self.applied.index) {
            return self.flush.request_flush();
        }
        // A running flush may already be in the view.
        let state_index = (flushed_index >= min_index).then(|| self.flush.get_running_index().unwrap_or(flushed_index));
        let (max_bytes, is_loaded) = (context.config.max_message_bytes, self.state.is_some());
        // Without a scrub, a damaged value would hide the session's intact ones. Each also has a checksum of its own.
        let view = context.applied.open_view(self.group);
        let view = StateView::new(if is_loaded { view } else { view.open_unverified() });
        let reads: Vec<_> = values.into_iter().map(|value| CopyRead::new(value, self.get_shard())).collect();
        self.spawn_job(context, JobKind::Read, move |_| {
            let (mut copies, mut size_bytes, mut result) = (Vec::new(), 0, Ok(()));
            for read in reads {
                let key = read.get_key();
                match read.resolve(&view) {
                    Ok(copy) => {
                        size_bytes += copy.as_ref().map_or(0, Bytes::len);
                        copies.push((key, copy));
                    }
                    Err(StorageError::Corrupt(_)) if !is_loaded => copies.push((key, None)),
                    Err(error) => result = Err(error.into()),
                }
                if size_bytes >= max_bytes {
                    break;
                }
            }
            Ok(Outcome::CopiesRead { to, copies: Copies { state_index, values: copies }, result })
        });
    }

    pub(super) fn restore_values(&mut self, from: NodeId, copies: Copies) {
        let progress = self.raft.raft.prs().get(from.0).filter(|_| self.is_leader());
        // A state that is ahead of this one may lack a value only because an entry that is not applied here freed it.
        let is_final = copies.state_index.is_some_and(|index| index <= self.applied.index)
            || progress.is_some_and(|progress| progress.state == ProgressState::Snapshot);
        for (key, copy) in copies.values {
            let was_lost = self.is_lost(&key);
            let Some((Machine::Shard(machine), _)) = &mut self.state else { return };
            if let Some(copy) = copy {
                self.repair.absences.remove(&key);
                if machine.restore_value(&key, copy) {
                    counter!("quirelog_store_restored_values_total").increment(1);
                    self.flush.request_flush();
                    self.repair.restoring_flush_count = self.flush.predict_next_flush_count();
                }
            } else if is_final && machine.is_missing(&key) {
                self.repair.absences.entry(key.clone()).or_default().insert(from);
                if !was_lost && self.is_lost(&key) {
                    tracing::error!(group = %self.group, "no replica has a copy of a damaged value; see /status");
                }
            }
        }
    }

    /// Whether `query` reads queued events of which no member has a copy.
    pub(super) fn reads_lost_events(&self, query: &Query) -> bool {
        let &Query::Archive(ArchiveQuery::ReadEvents { position }) = query else { return false };
        self.get_shard().and_then(|machine| machine.find_missing_events(position)).is_some_and(|key| self.is_lost(&key))
    }

    /// The rejection of an `answer` that needs a missing value.
    pub(super) fn find_missing_read(&self, answer: &Answer) -> Option<Rejection> {
        let key = self.get_shard()?.find_missing_key(answer)?;
        Some(if self.is_lost(&key) { Rejection::ValueLost } else { Rejection::ValueMissing })
    }
}
