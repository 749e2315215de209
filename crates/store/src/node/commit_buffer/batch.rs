//! The unit in which commit records are stored, proposed and collected: the bytes of one request of their owner.
//!
//! An owner sends the same bytes to every replica, so replicas can name a batch to each other instead of sending it.

use quirelog_faults::{Defect, has_defect};
use quirelog_format::CommitRecord;
use quirelog_protocol::envelope::CommandBatch;
use quirelog_protocol::shard::{Command, RecordId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A batch of this size takes no further record, so that a Raft entry of whole batches fits in a frame.
pub const FULL_BATCH_BYTES: usize = 1 << 20;

/// Identifies the bytes of a batch on any replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId {
    first_record: RecordId,
    /// Replicas that admit different records of one request store different batches with the same first record.
    hash: [u8; 8],
}

#[derive(Clone, Debug)]
pub struct RecordBatch {
    pub id: BatchId,
    /// At least one `Command::Commit`, and no other command.
    pub commands: CommandBatch,
}

impl RecordBatch {
    /// `first_record` is the first of `commands`.
    pub fn new(first_record: &CommitRecord, commands: CommandBatch) -> Self {
        let hash = if has_defect(Defect::IdentifyBatchByFirstRecord) { 0 } else { xxh3_64(&commands.0) };
        Self { id: BatchId { first_record: first_record.into(), hash: hash.to_le_bytes() }, commands }
    }

    /// `records` is not empty.
    pub fn encode(records: &[CommitRecord]) -> Self {
        let commands: Vec<_> = records.iter().cloned().map(Command::Commit).collect();
        Self::new(&records[0], CommandBatch::encode(&commands))
    }

    pub fn get_size_bytes(&self) -> usize {
        self.commands.0.len()
    }
}

/// Divides `items` into runs that end once they hold [`FULL_BATCH_BYTES`].
pub fn split_by_size<T>(items: &[T], get_size_bytes: impl Fn(&T) -> usize) -> impl Iterator<Item = &[T]> {
    let mut size_bytes = 0;
    items.split_inclusive(move |item| {
        size_bytes += get_size_bytes(item);
        let is_full = size_bytes >= FULL_BATCH_BYTES;
        size_bytes *= usize::from(!is_full);
        is_full
    })
}

pub fn split_records(records: &[CommitRecord]) -> impl Iterator<Item = &[CommitRecord]> {
    split_by_size(records, |record| record.deltas.len())
}
