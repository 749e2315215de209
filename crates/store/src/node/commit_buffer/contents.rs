//! What a commit buffer holds in memory: its batches in the order of its log, and their records by epoch.
//!
//! A record is *live* from its insertion until it is applied, its epoch ends or it expires. A batch stays while it has a
//! live record. Where all of them are live, it is proposed and reported as it arrived, without a pass over its bytes.

use std::collections::{BTreeMap, hash_map};

use quirelog_format::{CommitRecord, DatabaseState, Lsn};
use quirelog_protocol::shard::{Ownership, RecordId, get_record_charge};
use quirelog_state::{EpochStatus, ShardMachine};
use rustc_hash::FxHashMap;

use super::batch::{BatchId, RecordBatch, split_records};
use super::chain::{BufferedRecord, Chain};

/// A sweep checks this many batches at a time, or as many as cover the buffer in `SWEEP_CALL_COUNT` calls.
const MIN_SWEPT_BATCH_COUNT: usize = 16;
const SWEEP_CALL_COUNT: usize = 25;

/// The batches of which a leader has proposed or applied every record, in ascending order.
pub type BufferSummary = Vec<BatchId>;

#[derive(Clone, Copy, Default)]
pub struct Arrival {
    /// The sequence number of the batch's write. Until that is durable its records count toward the buffer's size, which
    /// bounds the queue of a stalled disk.
    pub write_sequence: u64,
    pub tick: u64,
}

struct BufferedBatch {
    batch: RecordBatch,
    arrival: Arrival,
    record_ids: Vec<RecordId>,
    live_count: usize,
    /// Whether this leader has proposed or applied each of `record_ids`, or the end of its epoch.
    is_proposed: bool,
}

impl BufferedBatch {
    fn is_whole(&self) -> bool {
        self.live_count == self.record_ids.len()
    }
}

/// The batches and their totals, apart from the chains so that both can be borrowed.
#[derive(Default)]
struct Batches {
    by_log_index: BTreeMap<u64, BufferedBatch>,
    log_indexes: FxHashMap<BatchId, u64>,
    /// The charge of the live records.
    size_bytes: u64,
}

impl Batches {
    fn release_record(&mut self, BufferedRecord { record, log_index }: BufferedRecord) {
        self.size_bytes -= get_record_charge(&record);
        let buffered = self.by_log_index.get_mut(&log_index).expect("a live record keeps its batch");
        buffered.live_count -= 1;
        if buffered.live_count == 0 {
            if self.log_indexes.get(&buffered.batch.id) == Some(&log_index) {
                self.log_indexes.remove(&buffered.batch.id);
            }
            self.by_log_index.remove(&log_index);
        }
    }
}

#[derive(Default)]
pub struct BufferContents {
    chains: Chains,
    batches: Batches,
    /// No proposal has visited the batches from this log index on.
    unvisited_index: u64,
    /// The running sweep has yet to check the batches before this log index. It descends, so new batches do not prolong it.
    sweep_end_index: Option<u64>,
}

type Chains = FxHashMap<Ownership, Chain>;

impl BufferContents {
    pub fn get_size_bytes(&self) -> u64 {
        self.batches.size_bytes
    }

    pub fn get_first_log_index(&self) -> Option<u64> {
        self.batches.by_log_index.keys().next().copied()
    }

    /// Also returns its log index.
    pub fn find_batch(&self, id: BatchId) -> Option<(u64, &RecordBatch)> {
        let log_index = *self.batches.log_indexes.get(&id)?;
        Some((log_index, &self.batches.by_log_index[&log_index].batch))
    }

    /// `None` unless the record is live.
    pub fn find_arrival(&self, id: RecordId) -> Option<Arrival> {
        let buffered = self.chains.get(&id.ownership)?.find_record(id.lsn)?;
        Some(self.batches.by_log_index[&buffered.log_index].arrival)
    }

    /// `records` are those of `batch`. One whose id is live already stays as it was.
    pub fn add_batch(&mut self, log_index: u64, batch: RecordBatch, records: Vec<CommitRecord>, arrival: Arrival) {
        let (record_ids, mut live_count) = (records.iter().map(RecordId::from).collect(), 0);
        for record in records {
            let (ownership, charge_bytes) = (RecordId::from(&record).ownership, get_record_charge(&record));
            if self.chains.entry(ownership).or_default().insert_record(BufferedRecord { record, log_index }) {
                self.batches.size_bytes += charge_bytes;
                live_count += 1;
            }
        }
        if live_count > 0 {
            self.batches.log_indexes.insert(batch.id, log_index);
            let buffered = BufferedBatch { batch, arrival, record_ids, live_count, is_proposed: false };
            self.batches.by_log_index.insert(log_index, buffered);
        }
    }

    /// The last LSN that `applied_state` and the buffered records of its epoch reach without a gap.
    pub fn find_complete_lsn(&mut self, ownership: Ownership, applied_state: DatabaseState) -> Lsn {
        let Some(chain) = self.chains.get_mut(&ownership) else { return applied_state.lsn };
        chain.advance(applied_state);
        chain.complete_state.lsn
    }

    /// Call it after `machine` has applied records of `ownerships`, while their sessions are in the CPU's caches.
    pub fn drop_applied_records(&mut self, machine: &ShardMachine, ownerships: &[Ownership]) {
        for &ownership in ownerships {
            let hash_map::Entry::Occupied(mut entry) = self.chains.entry(ownership) else { continue };
            let applied_records = entry.get_mut().remove_applied_records(machine.get_epoch_status(ownership));
            applied_records.for_each(|buffered| self.batches.release_record(buffered));
            if entry.get().is_empty() {
                entry.remove();
            }
        }
    }

    /// Drops what `machine` has applied or would refuse, and the records after a gap whose batch `has_expired`. Nearly all
    /// records leave with `drop_applied_records`, so one call checks only a part of a large buffer.
    pub(super) fn drop_dead_records(&mut self, machine: &ShardMachine, has_expired: impl Fn(Arrival) -> bool) {
        for ownership in self.advance_sweep() {
            let hash_map::Entry::Occupied(mut entry) = self.chains.entry(ownership) else { continue };
            let chain = entry.get_mut();
            let applied_records = chain.remove_applied_records(machine.get_epoch_status(ownership));
            applied_records.for_each(|buffered| self.batches.release_record(buffered));
            let batches = &self.batches.by_log_index;
            for buffered in chain.remove_records_after_gap(|record| has_expired(batches[&record.log_index].arrival)) {
                self.batches.release_record(buffered);
            }
            if chain.is_empty() {
                entry.remove();
            }
        }
        // The table of a backlog must not outlast it.
        self.chains.shrink_to(4 * self.chains.len() + 1024);
    }

    /// Returns the distinct epochs of the sweep's next batches.
    fn advance_sweep(&mut self) -> Vec<Ownership> {
        let batch_count = self.batches.by_log_index.len().div_ceil(SWEEP_CALL_COUNT).max(MIN_SWEPT_BATCH_COUNT);
        let mut batches = self.batches.by_log_index.range(..self.sweep_end_index.unwrap_or(u64::MAX)).rev();
        let record_ids = batches.by_ref().take(batch_count).flat_map(|(_, buffered)| &buffered.record_ids);
        let mut ownerships: Vec<_> = record_ids.map(|id| id.ownership).collect();
        self.sweep_end_index = batches.next().map(|(log_index, _)| log_index + 1);
        ownerships.sort_unstable();
        ownerships.dedup();
        ownerships
    }

    /// The size of the batches that no proposal has visited, among the writes up to `max_sequence`.
    pub fn count_unvisited_bytes(&self, max_sequence: u64) -> usize {
        let batches = self.batches.by_log_index.range(self.unvisited_index..).map(|(_, buffered)| buffered);
        let written_batches = batches.take_while(|buffered| buffered.arrival.write_sequence <= max_sequence);
        written_batches.map(|buffered| buffered.batch.get_size_bytes()).sum()
    }

    /// Returns the records that `machine` will accept in this order and that this leader has not proposed yet: those of
    /// the writes up to `max_sequence`, with their predecessors.
    pub fn take_proposals(&mut self, machine: &ShardMachine, max_sequence: u64) -> Vec<RecordBatch> {
        let mut proposals = Vec::new();
        let batches = self.batches.by_log_index.iter_mut();
        let written_batches = batches.take_while(|(_, buffered)| buffered.arrival.write_sequence <= max_sequence);
        for (log_index, buffered) in written_batches.filter(|(_, buffered)| !buffered.is_proposed) {
            self.unvisited_index = self.unvisited_index.max(log_index + 1);
            if buffered.is_whole() && propose_all_records(&mut self.chains, machine, &buffered.record_ids) {
                buffered.is_proposed = true;
                proposals.push(buffered.batch.clone());
            } else {
                let records;
                (records, buffered.is_proposed) =
                    propose_complete_records(&mut self.chains, machine, &buffered.record_ids);
                proposals.extend(split_records(&records).map(RecordBatch::encode));
            }
        }
        proposals
    }

    /// The proposals of an earlier term may have been dropped.
    pub fn reset_proposals(&mut self) {
        self.chains.values_mut().for_each(|chain| chain.proposed_lsn = Lsn(0));
        self.batches.by_log_index.values_mut().for_each(|buffered| buffered.is_proposed = false);
        self.unvisited_index = 0;
    }

    pub fn create_summary(&self) -> BufferSummary {
        let proposed_batches = self.batches.by_log_index.values().filter(|buffered| buffered.is_proposed);
        let mut summary: Vec<_> = proposed_batches.map(|buffered| buffered.batch.id).collect();
        summary.sort_unstable();
        summary
    }

    /// The live records of each batch after the log index `cursor` that `summary` lacks, with its log index.
    pub fn list_batches_beyond(
        &self,
        cursor: Option<u64>,
        summary: &BufferSummary,
    ) -> impl Iterator<Item = (u64, RecordBatch)> {
        let batches = self.batches.by_log_index.range(cursor.map_or(0, |log_index| log_index + 1)..);
        batches.filter(|(_, buffered)| summary.binary_search(&buffered.batch.id).is_err()).map(
            |(&log_index, buffered)| {
                if buffered.is_whole() {
                    return (log_index, buffered.batch.clone());
                }
                let records =
                    buffered.record_ids.iter().filter_map(|id| self.chains.get(&id.ownership)?.find_record(id.lsn));
                let live_records: Vec<_> = records
                    .filter(|record| record.log_index == log_index)
                    .map(|buffered| buffered.record.clone())
                    .collect();
                (log_index, RecordBatch::encode(&live_records))
            },
        )
    }

    /// The live records, in ascending order of their ids.
    pub fn list_records(&self) -> Vec<&CommitRecord> {
        let mut records: Vec<_> = self.chains.values().flat_map(|chain| chain.list_records_after(Lsn(0))).collect();
        records.sort_unstable_by_key(|record| RecordId::from(*record));
        records
    }
}

/// Marks `record_ids`, which are live, as proposed if each is the next of its epoch. Otherwise marks none.
fn propose_all_records(chains: &mut Chains, machine: &ShardMachine, record_ids: &[RecordId]) -> bool {
    let failed_index = record_ids.iter().position(|id| {
        let EpochStatus::Current { state, .. } = machine.get_epoch_status(id.ownership) else { return true };
        let chain = chains.get_mut(&id.ownership).expect("the record is live");
        chain.advance(state);
        !chain.propose_next_record(id.lsn)
    });
    for id in record_ids[..failed_index.unwrap_or(0)].iter().rev() {
        chains.get_mut(&id.ownership).expect("the record is live").proposed_lsn = Lsn(id.lsn.0 - 1);
    }
    failed_index.is_none()
}

/// Marks and returns the unproposed records up to each of `record_ids` that follow no gap. Also returns whether that
/// leaves none of `record_ids` to propose.
fn propose_complete_records(
    chains: &mut Chains,
    machine: &ShardMachine,
    record_ids: &[RecordId],
) -> (Vec<CommitRecord>, bool) {
    let (mut records, mut is_complete) = (Vec::new(), true);
    for id in record_ids {
        is_complete &= match (machine.get_epoch_status(id.ownership), chains.get_mut(&id.ownership)) {
            (EpochStatus::Current { state, .. }, Some(chain)) => {
                chain.advance(state);
                records.extend(chain.propose_records_up_to(id.lsn).cloned());
                id.lsn <= chain.proposed_lsn
            }
            (EpochStatus::Current { state, .. }, None) => id.lsn <= state.lsn,
            (EpochStatus::Ended, _) => true,
            (EpochStatus::Unknown, _) => false,
        };
    }
    (records, is_complete)
}

#[cfg(test)]
mod tests {
    use quirelog_format::{ClusterId, Epoch, SessionUid, ShardId};
    use quirelog_protocol::control::ClusterSettings;

    use super::*;

    /// The record lacks its predecessor, and its session is unknown, so only its expiry removes it.
    fn add_record(contents: &mut BufferContents, log_index: u64) {
        let record = CommitRecord {
            uid: SessionUid(log_index),
            epoch: Epoch(1),
            previous_checksum: Default::default(),
            state: DatabaseState { lsn: Lsn(2), ..Default::default() },
            summary: Default::default(),
            deltas: vec![1].into(),
        };
        let (records, arrival) = (vec![record], Arrival { write_sequence: log_index, tick: 0 });
        contents.add_batch(log_index, RecordBatch::encode(&records), records, arrival);
    }

    #[test]
    fn sweep_checks_a_part_of_a_large_buffer_and_reaches_every_record_while_new_ones_arrive() {
        const BATCH_COUNT: u64 = 5_000;
        let settings = ClusterSettings {
            cluster_id: ClusterId(1),
            shard_count: 1,
            hot_budget_bytes: 1 << 30,
            promotion_threshold_bytes: 1 << 20,
        };
        let (machine, mut contents) = (ShardMachine::create(ShardId(0), settings), BufferContents::default());
        let mut log_indexes = 1..;
        log_indexes.by_ref().take(BATCH_COUNT as usize).for_each(|log_index| add_record(&mut contents, log_index));
        let has_expired = |log_index: u64| log_index <= BATCH_COUNT && log_index.is_multiple_of(7);
        for _ in 0..SWEEP_CALL_COUNT {
            let (batch_count, checked_count) = (contents.batches.by_log_index.len(), std::cell::Cell::new(0));
            contents.drop_dead_records(&machine, |arrival| {
                checked_count.set(checked_count.get() + 1);
                has_expired(arrival.write_sequence)
            });
            assert!(checked_count.get() <= batch_count.div_ceil(SWEEP_CALL_COUNT), "{checked_count:?}");
            log_indexes.by_ref().take(500).for_each(|log_index| add_record(&mut contents, log_index));
        }
        let expected_uids = (1..log_indexes.start).filter(|&log_index| !has_expired(log_index)).map(SessionUid);
        assert!(contents.list_records().into_iter().map(|record| record.uid).eq(expected_uids));
    }
}
