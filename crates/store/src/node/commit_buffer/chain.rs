//! The buffered records of one epoch.

use std::collections::VecDeque;

use quirelog_format::{CommitRecord, DatabaseState, Lsn};
use quirelog_state::{EpochStatus, validate_record};

pub struct BufferedRecord {
    pub record: CommitRecord,
    /// Of its batch, in the buffer's log.
    pub log_index: u64,
}

#[derive(Default)]
pub struct Chain {
    /// In ascending order of their LSNs, which are distinct.
    records: VecDeque<BufferedRecord>,
    /// The last state that the applied state and the records lead to without a gap.
    pub complete_state: DatabaseState,
    /// The last LSN that this replica has applied, or proposed in its current term as the leader.
    pub proposed_lsn: Lsn,
}

impl Chain {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    fn search_lsn(&self, lsn: Lsn) -> Result<usize, usize> {
        self.records.binary_search_by_key(&lsn, |buffered| buffered.record.state.lsn)
    }

    pub fn find_record(&self, lsn: Lsn) -> Option<&BufferedRecord> {
        self.search_lsn(lsn).ok().map(|index| &self.records[index])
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
        self.proposed_lsn = self.proposed_lsn.max(applied_state.lsn);
        while let Some(BufferedRecord { record, .. }) = self.find_record(self.complete_state.lsn.next())
            && validate_record(&self.complete_state, record).is_ok()
        {
            self.complete_state = record.state;
        }
    }

    /// Marks the record at `lsn` as proposed if it is the next one. Call it after `advance`.
    pub fn propose_next_record(&mut self, lsn: Lsn) -> bool {
        let is_next = lsn == self.proposed_lsn.next() && lsn <= self.complete_state.lsn;
        if is_next {
            self.proposed_lsn = lsn;
        }
        is_next
    }

    /// Marks the records up to `lsn` or the first gap as proposed, and returns the newly marked. Call it after `advance`.
    pub fn propose_records_up_to(&mut self, lsn: Lsn) -> impl Iterator<Item = &CommitRecord> {
        let last_lsn = self.proposed_lsn.max(lsn.min(self.complete_state.lsn));
        let previous_lsn = std::mem::replace(&mut self.proposed_lsn, last_lsn);
        self.list_records_after(previous_lsn).take_while(move |record| record.state.lsn <= last_lsn)
    }

    /// Removes all records if the epoch has ended.
    pub fn remove_applied_records(&mut self, status: EpochStatus) -> impl Iterator<Item = BufferedRecord> {
        let applied_lsn = match status {
            EpochStatus::Current { state, .. } => {
                self.advance(state);
                state.lsn
            }
            EpochStatus::Unknown => Lsn(0),
            EpochStatus::Ended => Lsn(u64::MAX),
        };
        std::iter::from_fn(move || self.records.pop_front_if(|buffered| buffered.record.state.lsn <= applied_lsn))
    }

    /// Removes the records after `complete_state` that have expired.
    pub fn remove_records_after_gap(&mut self, has_expired: impl Fn(&BufferedRecord) -> bool) -> Vec<BufferedRecord> {
        let index = self.records.partition_point(|buffered| buffered.record.state.lsn <= self.complete_state.lsn);
        let (expired_records, other_records): (Vec<_>, Vec<_>) = self.records.drain(index..).partition(has_expired);
        self.records.extend(other_records);
        expired_records
    }
}
