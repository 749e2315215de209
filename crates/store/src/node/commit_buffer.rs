//! The commit records that a replica has received from their owners and has not yet applied from the Raft log.
//!
//! The buffer is stored as a log of its own beside the group's Raft log, and shares its fsyncs. Each entry is one batch,
//! as a rule the bytes of a request. A record leaves the buffer once the replica has applied it or the end of its epoch.
//! A record that lacks its predecessor was never acknowledged, so it may also expire. A batch stays on disk for as long
//! as the Raft log refers to it; see `references`.

mod batch;
mod chain;
mod contents;
mod references;
mod released_formats;

use quirelog_faults::{Defect, has_defect};
use quirelog_format::CommitRecord;
use quirelog_protocol::envelope::CommandBatch;
use quirelog_protocol::shard::BufferId;
use quirelog_state::ShardMachine;
use serde::{Deserialize, Serialize};

pub use self::batch::{BatchId, RecordBatch, split_by_size};
use self::batch::{FULL_BATCH_BYTES, split_records};
pub use self::contents::BufferSummary;
use self::contents::{Arrival, BufferContents};
pub use self::references::read_whole_entries;
use self::references::{ReferencePins, create_buffer_entry, read_buffer_entry, replace_stored_batches};
use super::config::to_ticks;
use super::context::Context;
use super::record::{LogPosition, decode_record, encode_record};
use crate::storage::{DiskError, DiskResult, Disks, Entry, GroupId, LogWrite};

/// How long a record may wait for its predecessor, and how long an idle buffer keeps dead entries on disk.
const EXPIRY_TICKS: u64 = to_ticks(1_000);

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
    pub contents: BufferContents,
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
            contents: BufferContents::default(),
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
        let mut batches = Vec::new();
        for index in buffer.record.first_index..buffer.record.next_index {
            match read_buffer_entry(&*disks.log, group, index) {
                Ok((batch, records)) => batches.push((index, batch, records)),
                Err(DiskError::Corrupt(reason)) => {
                    tracing::error!(%group, index, reason, "cannot read an entry of the commit buffer");
                    is_intact = false;
                }
                Err(error) => return Err(error),
            }
        }
        // A record that expired and arrived again is stored twice. It must keep the log index of its last copy, because the
        // cursor of a collection outlasts a restart.
        for (index, batch, records) in batches.into_iter().rev() {
            buffer.contents.add_batch(index, batch, records, Arrival::default());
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

    /// Everything that the buffer holds is durable once the log write with this sequence number is.
    pub fn get_write_sequence(&self) -> u64 {
        self.write_sequence
    }

    /// Stores `records`, which are some of the `request_record_count` records of `request`, unless it holds them already.
    pub fn insert_records(
        &mut self,
        context: &mut Context,
        mut records: Vec<CommitRecord>,
        request: &CommandBatch,
        request_record_count: usize,
    ) {
        records.retain(|record| self.contents.find_arrival(record.into()).is_none());
        if let Some(first_record) = records.first()
            && records.len() == request_record_count
            && request.0.len() <= FULL_BATCH_BYTES
        {
            return self.append_batch(context, RecordBatch::new(first_record, request.clone()), records);
        }
        for records in split_records(&records) {
            self.append_batch(context, RecordBatch::encode(records), records.to_vec());
        }
    }

    fn append_batch(&mut self, context: &mut Context, batch: RecordBatch, records: Vec<CommitRecord>) {
        let index = self.record.next_index;
        self.record.next_index += 1;
        self.write_log(context, vec![create_buffer_entry(index, &batch)]);
        let arrival = Arrival { write_sequence: self.write_sequence, tick: context.tick };
        self.contents.add_batch(index, batch, records, arrival);
    }

    /// Prepares Raft `entries` for the disk: a batch that this buffer holds is not written again.
    pub fn replace_buffered_batches(&mut self, entries: &mut [Entry]) {
        for entry in entries {
            if replace_stored_batches(entry, |id| Some(self.contents.find_batch(id)?.0)) {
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

    /// Drops what `machine` has applied or would refuse. `may_expire` is false while the replica has applied less than
    /// it once had, when an acknowledged record can seem to lack its predecessor.
    pub fn prune(&mut self, context: &mut Context, machine: &ShardMachine, may_expire: bool) {
        self.contents.drop_dead_records(machine, |Arrival { write_sequence, tick }| {
            may_expire && write_sequence <= context.persisted_sequence && context.tick - tick >= EXPIRY_TICKS
        });
        let first_index = self.contents.get_first_log_index().unwrap_or(self.record.next_index);
        self.record.first_index = first_index;
        self.record.retained_index = self.pins.get_first_buffer_index().unwrap_or(first_index);
        let has_changed = self.stored_record.is_some_and(|stored_record| stored_record != self.record);
        if has_changed && context.tick - self.write_tick >= EXPIRY_TICKS {
            self.write_log(context, Vec::new());
        }
    }

    /// For a forced recovery: the records of `buffer` and of other replicas that `machine` will accept, in order.
    pub fn merge_proposals(
        buffer: Option<Self>,
        other_records: Vec<CommitRecord>,
        machine: &ShardMachine,
    ) -> Vec<CommitRecord> {
        let (mut contents, next_index) =
            buffer.map_or_else(Default::default, |buffer| (buffer.contents, buffer.record.next_index));
        for (index, records) in (next_index..).zip(split_records(&other_records)) {
            contents.add_batch(index, RecordBatch::encode(records), records.to_vec(), Arrival::default());
        }
        let proposals = contents.take_proposals(machine, u64::MAX).into_iter();
        proposals.flat_map(|batch| batch.commands.decode_commits().expect("a batch holds only commits")).collect()
    }
}
