//! Detects that the shard was rolled back behind something that it acknowledged.
//!
//! The shard numbers the batches that it applies, and keeps each writer's last number. A writer's number rises only
//! through a batch that passes the check, so no traffic of other writers can hide a rollback from it. The first failed
//! check stops the shard for every client, until a forced recovery accepts the loss.

use std::collections::BTreeMap;

use quirelog_faults::{Defect, has_defect};
use quirelog_format::get_generation;
use quirelog_protocol::shard::{KnownHistory, Receipt, Rejection, WriterId};
use serde::{Deserialize, Serialize};

use super::ShardMachine;

const MAX_WRITER_COUNT: usize = 1024;
/// The defects of replication and fencing must show as lost steps, which the check would turn into refusals.
const DISABLING_DEFECTS: [Defect; 7] = [
    Defect::NoHistoryCheck,
    Defect::NoEpochCheckOnCommit,
    Defect::NoEpochCheckOnPublish,
    Defect::VoteFromOldDisk,
    Defect::AcknowledgeBeforeFsync,
    Defect::VoteBeforeFsync,
    Defect::CollectFromLeaderOnly,
];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    last_sequence: u64,
    last_writer: WriterId,
    sequences_by_writer: BTreeMap<WriterId, u64>,
    /// The last sequence of the writer that was evicted last. No receipt up to it can be disproved.
    evicted_sequence: u64,
    /// The evidence of a rollback.
    missing_receipt: Option<Receipt>,
}

impl History {
    fn includes_receipt(&self, receipt: Receipt, generation: u64) -> bool {
        let writer_sequence = self.sequences_by_writer.get(&receipt.writer).unwrap_or(&self.evicted_sequence);
        (receipt.generation, receipt.sequence) <= (generation, *writer_sequence)
    }

    fn append_batch(&mut self, writer: WriterId) {
        self.last_sequence += 1;
        self.last_writer = writer;
        self.sequences_by_writer.insert(writer, self.last_sequence);
        if self.sequences_by_writer.len() > MAX_WRITER_COUNT
            && let Some((&oldest_writer, &sequence)) = self.sequences_by_writer.iter().min_by_key(|entry| entry.1)
        {
            self.sequences_by_writer.remove(&oldest_writer);
            self.evicted_sequence = sequence;
        }
    }
}

impl ShardMachine {
    /// Rises with each forced recovery and each restore.
    pub fn get_generation(&self) -> u64 {
        get_generation(self.header.last_sequence)
    }

    pub(super) fn require_current_history(&self) -> Result<(), Rejection> {
        if self.history.missing_receipt.is_some() { Err(Rejection::RolledBack) } else { Ok(()) }
    }

    /// Returns the receipt of the last batch.
    pub fn check_history(&self, known: KnownHistory) -> Result<Receipt, Rejection> {
        if self.find_missing_receipt(known).is_some() {
            return Err(Rejection::RolledBack);
        }
        let History { last_sequence: sequence, last_writer: writer, .. } = self.history;
        Ok(Receipt { generation: get_generation(self.header.last_sequence), sequence, writer })
    }

    pub(super) fn extend_history(&mut self, writer: WriterId, known: KnownHistory) -> Result<Receipt, Rejection> {
        self.unflushed.has_history = true;
        self.history.missing_receipt = self.find_missing_receipt(known);
        self.require_current_history()?;
        self.history.append_batch(writer);
        self.check_history(KnownHistory::default())
    }

    /// For a forced recovery. Returns the highest generation that the lost history is known to have reached.
    pub(super) fn accept_rollback(&mut self) -> u64 {
        self.unflushed.has_history = true;
        let lost_generation = self.history.missing_receipt.take().map_or(0, |receipt| receipt.generation);
        lost_generation.max(get_generation(self.header.last_sequence))
    }

    fn find_missing_receipt(&self, known: KnownHistory) -> Option<Receipt> {
        let generation = get_generation(self.header.last_sequence);
        let receipts = [known.acknowledged, known.recorded].into_iter();
        let is_enabled = !DISABLING_DEFECTS.into_iter().any(has_defect);
        let is_missing = |receipt: &Receipt| is_enabled && !self.history.includes_receipt(*receipt, generation);
        let missing_record = known.buffered.filter(|record| is_enabled && self.lacks_record(*record));
        let record_receipt = missing_record
            .map(|record| Receipt { generation: get_generation(record.ownership.epoch.0), ..Receipt::default() });
        receipts.filter(is_missing).chain(record_receipt).chain(self.history.missing_receipt).max()
    }
}
