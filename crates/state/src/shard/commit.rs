//! Appending a commit record: the step path. It serializes nothing and, as a rule, updates no index.

use quirelog_faults::{Defect, has_defect};
use quirelog_format::{CommitRecord, DatabaseState};
use quirelog_protocol::shard::{MAX_BLOB_BYTES, Ownership, Rejection, get_record_charge};

use super::index::SessionIndex;
use super::session::SessionRecord;
use super::tail::UnflushedSegments;
use super::{ShardMachine, ensure_valid};

impl ShardMachine {
    /// With `may_overdraw`, the record is accepted even if it exceeds its credit and the free room.
    pub(super) fn commit_record(&mut self, record: CommitRecord, may_overdraw: bool) -> Result<(), Rejection> {
        let (lsn, charged_bytes) = (record.state.lsn, self.get_charged_bytes());
        let owned_session = self
            .sessions
            .get(&record.uid)
            .filter(|session| session.epoch == record.epoch || has_defect(Defect::NoEpochCheckOnCommit))
            .and_then(|session| Some((session.owner?, session)));
        let Some((owner, session)) = owned_session else {
            let ownership = Ownership { uid: record.uid, epoch: record.epoch };
            return match self.find_ended_epoch(ownership) {
                Some(ended) if ended.base_lsn < lsn && lsn <= ended.last_lsn => Ok(()),
                _ => Err(self.report_fenced(ownership)),
            };
        };

        let expected_lsn = session.state.lsn.next();
        if lsn > expected_lsn {
            return Err(Rejection::OutOfOrder { expected_lsn });
        }
        if lsn < expected_lsn {
            let is_copy = lsn > owner.base_lsn && session.tail.matches_state(&record.state) != Some(false);
            ensure_valid!(is_copy, "another record was accepted at LSN {lsn}");
            return Ok(());
        }
        validate_record(&session.state, &record)?;

        let charge_bytes = get_record_charge(&record);
        let budget = &mut self.header.budget;
        let account = (owner.server, budget.get_class(&record.state));
        if !may_overdraw {
            budget.check_credit(charged_bytes, account, charge_bytes)?;
        }
        budget.spend_credit(account, charge_bytes);

        let record = self.archive.record_commit(&session.id, record);
        self.append_record(record);
        Ok(())
    }

    /// `record` follows the state of its session.
    pub(super) fn append_record(&mut self, record: CommitRecord) {
        let uid = record.uid;
        self.sessions
            .change_entry(&uid, |session| session.append_record(record, &mut self.index, &mut self.unflushed.segments));
    }
}

impl SessionRecord {
    /// Returns the difference to the session's hash.
    fn append_record(
        &mut self,
        record: CommitRecord,
        index: &mut SessionIndex,
        unflushed: &mut UnflushedSegments,
    ) -> u64 {
        let hash_before = self.compute_last_state_hash();
        let (entry_before, charge_bytes) = (self.get_index_entry(), get_record_charge(&record));
        self.state = record.state;
        self.summary = record.summary;
        self.bytes.hot += charge_bytes;
        self.bytes.tail += charge_bytes;
        let entry_hash = self.tail.append_record(record, unflushed);
        index.replace_entry(self, &entry_before, &self.get_index_entry());
        self.compute_last_state_hash().wrapping_sub(hash_before).wrapping_add(entry_hash)
    }
}

/// Whether `record` follows `current`.
pub fn validate_record(current: &DatabaseState, record: &CommitRecord) -> Result<(), Rejection> {
    let lsn = record.state.lsn;
    ensure_valid!(
        record.previous_checksum == current.checksum,
        "previous_checksum of LSN {lsn} is {:?}, expected {:?}",
        record.previous_checksum,
        current.checksum
    );
    ensure_valid!(record.deltas.len() <= MAX_BLOB_BYTES, "deltas of LSN {lsn} exceed {MAX_BLOB_BYTES} bytes");
    validate_next_state(current, &record.state)
}

pub fn validate_next_state(current: &DatabaseState, next: &DatabaseState) -> Result<(), Rejection> {
    ensure_valid!(next.lsn == current.lsn.next(), "LSN {} does not follow LSN {}", next.lsn, current.lsn);
    ensure_valid!(
        next.page_size > 0 && (current.page_size == 0 || next.page_size == current.page_size),
        "page_size {} is not valid after page_size {}",
        next.page_size,
        current.page_size
    );
    Ok(())
}
