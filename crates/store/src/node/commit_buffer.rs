//! The commit records that a replica has received from their owners and has not yet applied from the Raft log.
//!
//! The buffer is stored as a log of its own beside the group's Raft log, and shares its fsyncs. A record leaves it once
//! the replica has applied it or the end of its epoch. A record that lacks its predecessor was never acknowledged, so
//! it may also expire. Its bytes stay on disk for as long as the Raft log refers to them; see `references`.

mod chain;
mod references;

use std::collections::BTreeMap;
use std::collections::btree_map;

use quirelog_faults::{Defect, has_defect};
use quirelog_format::{CommitRecord, DatabaseState, Lsn};
use quirelog_protocol::codec::encode_message;
use quirelog_protocol::shard::{BufferId, Ownership, RecordId, get_record_charge};
use quirelog_state::{EpochStatus, ShardMachine};
use serde::{Deserialize, Serialize};

use self::chain::{BufferedRecord, Chain};
pub use self::references::read_whole_entries;
use self::references::{RecordLocation, ReferencePins, read_buffer_entry, replace_records};
use super::config::to_ticks;
use super::context::Context;
use super::record::{LogPosition, decode_record, encode_record};
use crate::storage::{DiskError, DiskResult, Disks, Entry, GroupId, LogWrite};

/// How long a record may wait for its predecessor, and how long an idle buffer keeps dead entries on disk.
const EXPIRY_TICKS: u64 = to_ticks(1_000);

/// The last LSN up to which a buffer holds every record of each epoch, in ascending order of the epochs.
pub type BufferSummary = Vec<(Ownership, Lsn)>;

/// Rewritten with every change to the buffer's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct BufferRecord {
    id: BufferId,
    /// The entries from here to `first_index` have left the buffer, but a Raft entry may refer to them.
    retained_index: u64,
    first_index: u64,
    next_index: u64,
}

pub struct CommitBuffer {
    /// The replica may once have applied its log up to here, and votes only when it has done so again.
    pub replay_position: LogPosition,
    log: GroupId,
    record: BufferRecord,
    /// `record` as of the last write.
    stored_record: Option<BufferRecord>,
    pins: ReferencePins,
    chains: BTreeMap<Ownership, Chain>,
    size_bytes: u64,
    /// The bytes inserted since the last call of `take_proposals`.
    unproposed_bytes: u64,
    /// The sequence number of the last log write, and its tick.
    write_sequence: u64,
    write_tick: u64,
}

impl CommitBuffer {
    pub fn create(context: &mut Context, group: GroupId) -> Self {
        let id = BufferId(context.generate_random());
        Self::from_record(group, BufferRecord { id, retained_index: 1, first_index: 1, next_index: 1 })
    }

    fn from_record(group: GroupId, record: BufferRecord) -> Self {
        Self {
            replay_position: LogPosition::default(),
            log: group.get_buffer_log(),
            record,
            stored_record: None,
            pins: ReferencePins::default(),
            chains: BTreeMap::new(),
            size_bytes: 0,
            unproposed_bytes: 0,
            write_sequence: 0,
            write_tick: 0,
        }
    }

    /// Also returns whether every stored record was readable. The Raft log ends at `last_raft_index`. Blocks on `disks`.
    pub fn load(disks: &Disks, group: GroupId, last_raft_index: u64) -> DiskResult<Option<(Self, bool)>> {
        let Some(bytes) = disks.log.read_record(group.get_buffer_log())? else { return Ok(None) };
        let (mut buffer, mut is_intact) = (Self::from_record(group, decode_record(&bytes)?), true);
        buffer.stored_record = Some(buffer.record);
        buffer.pins.add_pin(last_raft_index, buffer.record.retained_index);
        for index in buffer.record.first_index..buffer.record.next_index {
            match read_buffer_entry(&*disks.log, group, index) {
                Ok(records) => buffer.add_records(records, index, 0),
                Err(DiskError::Corrupt(reason)) => {
                    tracing::error!(%group, index, reason, "cannot read an entry of the commit buffer");
                    is_intact = false;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(Some((buffer, is_intact)))
    }

    /// Call it after `load`. Recovery can revive truncated entries, which every erasure would then copy.
    pub fn truncate_recovered_entries(&mut self, context: &mut Context) {
        self.stored_record = Some(BufferRecord { retained_index: 0, ..self.record });
        self.write_log(context, Vec::new());
    }

    pub fn get_id(&self) -> BufferId {
        self.record.id
    }

    pub fn is_stored(&self) -> bool {
        self.stored_record.is_some()
    }

    /// Ends the buffer's membership in every ensemble so far. It keeps the records that it still has.
    pub fn replace_id(&mut self, context: &mut Context, has_lost_data: bool) {
        if !has_defect(Defect::KeepBufferId) {
            let random = context.generate_random();
            self.record.id = if has_lost_data { BufferId(random) } else { self.record.id.to_successor(random) };
        }
        if self.log != GroupId::CONTROL.get_buffer_log() {
            self.write_log(context, Vec::new());
        }
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn get_unproposed_bytes(&self) -> u64 {
        self.unproposed_bytes
    }

    /// Everything that the buffer holds is durable once the log write with this sequence number is.
    pub fn get_write_sequence(&self) -> u64 {
        self.write_sequence
    }

    pub fn insert_records(&mut self, context: &mut Context, mut records: Vec<CommitRecord>) {
        records.retain(|record| {
            self.chains
                .get(&RecordId::from(record).ownership)
                .is_none_or(|chain| chain.find_record(record.state.lsn).is_none())
        });
        if records.is_empty() {
            return;
        }
        let index = self.record.next_index;
        self.record.next_index += 1;
        self.write_log(context, vec![Entry { index, data: encode_message(&records).into(), ..Default::default() }]);
        self.add_records(records, index, context.tick);
    }

    fn add_records(&mut self, records: Vec<CommitRecord>, log_index: u64, received_tick: u64) {
        for (record_index, record) in records.into_iter().enumerate() {
            let chain = self.chains.entry(RecordId::from(&record).ownership).or_default();
            let (charge_bytes, location) = (get_record_charge(&record), RecordLocation { log_index, record_index });
            if chain.insert_record(BufferedRecord {
                record,
                location,
                write_sequence: self.write_sequence,
                received_tick,
            }) {
                self.size_bytes += charge_bytes;
                self.unproposed_bytes += charge_bytes;
            }
        }
    }

    /// Prepares Raft `entries` for the disk: a record that this buffer holds is not written again.
    pub fn replace_buffered_records(&mut self, entries: &mut [Entry]) {
        let find_location = |record: &CommitRecord| {
            let buffered = self.chains.get(&RecordId::from(record).ownership)?.find_record(record.state.lsn)?;
            (buffered.record == *record).then_some(buffered.location)
        };
        for entry in entries {
            if !self.chains.is_empty() && replace_records(entry, find_location) {
                self.pins.add_pin(entry.index, self.record.first_index);
            }
        }
    }

    /// Call it after queueing the write that removes the Raft entries up to `truncated_index`.
    pub fn release_entries(&mut self, truncated_index: u64) {
        self.pins.release_pins(truncated_index);
    }

    fn write_log(&mut self, context: &mut Context, entries: Vec<Entry>) {
        let previous = self.stored_record.replace(self.record);
        let truncate_before = Some(self.record.retained_index)
            .filter(|&index| previous.is_some_and(|previous| index > previous.retained_index));
        let (record, clear) = (encode_record(&self.record), previous.is_none());
        self.write_sequence = context.write_log(LogWrite { group: self.log, clear, entries, truncate_before, record });
        self.write_tick = context.tick;
    }

    /// The last LSN that `applied_state` and the buffered records of its epoch reach without a gap.
    pub fn find_complete_lsn(&mut self, ownership: Ownership, applied_state: DatabaseState) -> Lsn {
        let Some(chain) = self.chains.get_mut(&ownership) else { return applied_state.lsn };
        chain.advance(applied_state);
        chain.complete_state.lsn
    }

    /// Call it after `machine` has applied records of `ownerships`, while their sessions are in the CPU's caches. Every
    /// proposal and collection visits the whole buffer, so it must hold little more than the unapplied records.
    pub fn drop_applied_records(&mut self, machine: &ShardMachine, ownerships: &[Ownership]) {
        for &ownership in ownerships {
            let btree_map::Entry::Occupied(mut entry) = self.chains.entry(ownership) else { continue };
            self.size_bytes -= entry.get_mut().drop_applied_records(machine.get_epoch_status(ownership));
            if entry.get().is_empty() {
                entry.remove();
            }
        }
    }

    /// Drops what `machine` has applied or would refuse. `may_expire` is false while the replica has applied less than
    /// it once had, when an acknowledged record can seem to lack its predecessor.
    pub fn prune(&mut self, context: &mut Context, machine: &ShardMachine, may_expire: bool) {
        let has_expired = |buffered: &BufferedRecord| {
            may_expire
                && buffered.write_sequence <= context.persisted_sequence
                && context.tick - buffered.received_tick >= EXPIRY_TICKS
        };
        self.chains.retain(|&ownership, chain| {
            self.size_bytes -= chain.drop_applied_records(machine.get_epoch_status(ownership));
            self.size_bytes -= chain.drop_records_after_gap(has_expired);
            !chain.is_empty()
        });
        let first_index =
            self.chains.values().filter_map(Chain::find_first_log_index).min().unwrap_or(self.record.next_index);
        self.record.first_index = first_index;
        self.record.retained_index = self.pins.get_first_buffer_index().unwrap_or(first_index);
        let has_changed = self.stored_record.is_some_and(|stored_record| stored_record != self.record);
        if has_changed && context.tick - self.write_tick >= EXPIRY_TICKS {
            self.write_log(context, Vec::new());
        }
    }

    /// Returns the records that `machine` will accept in this order, and that this leader has not proposed yet.
    pub fn take_proposals(&mut self, machine: &ShardMachine) -> Vec<CommitRecord> {
        self.unproposed_bytes = 0;
        let mut proposals = Vec::new();
        for (&ownership, chain) in self.chains.iter_mut().filter(|(_, chain)| chain.has_unproposed_record()) {
            let EpochStatus::Current { state, .. } = machine.get_epoch_status(ownership) else { continue };
            chain.advance(state);
            let records = chain.list_records_after(chain.proposed_lsn.max(state.lsn));
            proposals.extend(records.take_while(|record| record.state.lsn <= chain.complete_state.lsn).cloned());
            chain.proposed_lsn = chain.complete_state.lsn;
        }
        proposals
    }

    /// For a forced recovery: the records of `buffer` and of other replicas that `machine` will accept, in order.
    pub fn merge_proposals(
        buffer: Option<Self>,
        group: GroupId,
        other_records: Vec<CommitRecord>,
        machine: &ShardMachine,
    ) -> Vec<CommitRecord> {
        let empty_record = BufferRecord { id: BufferId(0), retained_index: 1, first_index: 1, next_index: 1 };
        let mut buffer = buffer.unwrap_or_else(|| Self::from_record(group, empty_record));
        buffer.add_records(other_records, buffer.record.next_index, 0);
        buffer.take_proposals(machine)
    }

    /// The proposals of an earlier term may have been dropped.
    pub fn reset_proposals(&mut self) {
        self.chains.values_mut().for_each(|chain| chain.proposed_lsn = Lsn(0));
    }

    pub fn create_summary(&self) -> BufferSummary {
        self.chains.iter().map(|(&ownership, chain)| (ownership, chain.complete_state.lsn)).collect()
    }

    /// The records after `cursor` that neither `summary` nor `machine` covers, in ascending order.
    pub fn list_records_beyond(
        &self,
        cursor: Option<RecordId>,
        summary: &BufferSummary,
        machine: Option<&ShardMachine>,
    ) -> impl Iterator<Item = &CommitRecord> {
        let chains = self.chains.iter().filter_map(move |(ownership, chain)| {
            let applied_lsn = match machine.map(|machine| machine.get_epoch_status(*ownership)) {
                Some(EpochStatus::Ended) => return None,
                Some(EpochStatus::Current { state, .. }) => state.lsn,
                Some(EpochStatus::Unknown) | None => Lsn(0),
            };
            let index = summary.binary_search_by_key(ownership, |(ownership, _)| *ownership);
            Some(chain.list_records_after(index.map_or(Lsn(0), |index| summary[index].1).max(applied_lsn)))
        });
        chains.flatten().skip_while(move |record| Some(RecordId::from(*record)) <= cursor)
    }
}
