//! The buffered records of one epoch.

use std::collections::VecDeque;

use quirelog_format::{CommitRecord, DatabaseState, Lsn};
use quirelog_protocol::shard::get_record_charge;
use quirelog_state::{EpochStatus, validate_record};

use super::references::RecordLocation;

pub struct BufferedRecord {
    pub record: CommitRecord,
    pub location: RecordLocation,
    /// The sequence number of its write. Until it is durable the record counts toward the buffer's size, which
    /// bounds the queue of a stalled disk.
    pub write_sequence: u64,
    pub received_tick: u64,
}

#[derive(Default)]
pub struct Chain {
    /// In ascending order of their LSNs, which are distinct.
    records: VecDeque<BufferedRecord>,
    /// The last state that the applied state and the records lead to without a gap.
    pub complete_state: DatabaseState,
    /// The last LSN that this replica has proposed in its current term as the leader.
    pub proposed_lsn: Lsn,
}

impl Chain {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn has_unproposed_record(&self) -> bool {
        self.records.back().is_some_and(|buffered| buffered.record.state.lsn > self.proposed_lsn)
    }

    fn search_lsn(&self, lsn: Lsn) -> Result<usize, usize> {
        self.records.binary_search_by_key(&lsn, |buffered| buffered.record.state.lsn)
    }

    pub fn find_record(&self, lsn: Lsn) -> Option<&BufferedRecord> {
        self.search_lsn(lsn).ok().map(|index| &self.records[index])
    }

    pub fn find_first_log_index(&self) -> Option<u64> {
        self.records.iter().map(|buffered| buffered.location.log_index).min()
    }

    pub fn list_records_after(&self, lsn: Lsn) -> impl Iterator<Item = &CommitRecord> {
        let index = self.records.partition_point(|buffered| buffered.record.state.lsn <= lsn);
        self.records.range(index..).map(|buffered| &buffered.record)
    }

    /// Returns false, and keeps the earlier record, if there is one at that LSN.
    pub fn insert_record(&mut self, buffered: BufferedRecord) -> bool {
        self.search_lsn(buffered.record.state.lsn).map_err(|index| self.records.insert(index, buffered)).is_err()
    }

    pub fn advance(&mut self, applied_state: DatabaseState) {
        if applied_state.lsn > self.complete_state.lsn {
            self.complete_state = applied_state;
        }
        while let Some(BufferedRecord { record, .. }) = self.find_record(self.complete_state.lsn.next())
            && validate_record(&self.complete_state, record).is_ok()
        {
            self.complete_state = record.state;
        }
    }

    /// Drops all records if the epoch has ended. Returns the charge of the dropped ones.
    pub fn drop_applied_records(&mut self, status: EpochStatus) -> u64 {
        let applied_lsn = match status {
            EpochStatus::Current { state, .. } => {
                self.advance(state);
                state.lsn
            }
            EpochStatus::Unknown => Lsn(0),
            EpochStatus::Ended => Lsn(u64::MAX),
        };
        let dropped =
            std::iter::from_fn(|| self.records.pop_front_if(|buffered| buffered.record.state.lsn <= applied_lsn));
        dropped.map(|buffered| get_record_charge(&buffered.record)).sum()
    }

    /// Drops the records after `complete_state` that have expired, and returns their charge.
    pub fn drop_records_after_gap(&mut self, has_expired: impl Fn(&BufferedRecord) -> bool) -> u64 {
        let mut charge_bytes = 0;
        self.records.retain(|buffered| {
            let is_dropped = buffered.record.state.lsn > self.complete_state.lsn && has_expired(buffered);
            charge_bytes += if is_dropped { get_record_charge(&buffered.record) } else { 0 };
            !is_dropped
        });
        charge_bytes
    }
}
