//! Encodes the records of a busy session in another task, while its next steps run.
//!
//! A commit in a group updates the snapshot at once, and reserves credit for the largest record that its pages can give.
//! Records are still sent in LSN order: whatever sends one, or reads `State::tail_bytes` for a snapshot, first calls
//! `flush_unencoded_records`.

use std::sync::Arc;

use bytes::Bytes;
use quirelog_format::{CommitRecord, PageWrite, encode_deltas};
use quirelog_protocol::shard::get_record_charge;

use super::commit::count_commit;
use super::{PageSession, State};
use crate::credit::CreditReservation;
use crate::maintenance::dispatch_after_commit;

/// With these two, the replaced pages that a session keeps for its encoder are at most 8 MiB.
const MAX_UNENCODED_COUNT: usize = 64;
const MAX_WRITE_SET_BYTES: u64 = 128 << 10;
const PAGE_OVERHEAD_BYTES: u64 = 64;

pub(super) struct UnencodedRecord {
    /// Without its `deltas`.
    pub record: CommitRecord,
    pub writes: Arc<[PageWrite]>,
    pub reservation: CreditReservation,
}

/// The records of the commits during its lifetime are sent after it is dropped, so it must not be held across an await.
pub struct CommitGroup(Arc<PageSession>);

impl Drop for CommitGroup {
    fn drop(&mut self) {
        let pipeline = &mut self.0.state.lock().pipeline;
        pipeline.is_grouping = false;
        if !pipeline.unencoded_records.is_empty() && !std::mem::replace(&mut pipeline.is_encoding, true) {
            let session = self.0.clone();
            tokio::spawn(async move { session.encode_records() });
        }
    }
}

impl PageSession {
    pub(super) fn begin_commit_group(self: &Arc<Self>) -> CommitGroup {
        self.state.lock().pipeline.is_grouping = true;
        CommitGroup(self.clone())
    }

    /// Returns `None` if the commit must encode its record itself. `record` has no `deltas` yet.
    pub(super) fn reserve_group_commit(&self, record: &CommitRecord, page_count: usize) -> Option<CreditReservation> {
        let size_bytes = page_count as u64 * (u64::from(record.state.page_size) + PAGE_OVERHEAD_BYTES);
        let has_capacity = {
            let pipeline = &self.state.lock().pipeline;
            pipeline.is_grouping && pipeline.unencoded_records.len() < MAX_UNENCODED_COUNT
        };
        let account = self.get_account(&record.state);
        (has_capacity && size_bytes <= MAX_WRITE_SET_BYTES && !account.upload_pacer.is_throttled())
            .then(|| account.try_reserve(get_record_charge(record) + size_bytes))?
    }

    fn encode_records(self: &Arc<Self>) {
        let mut state = self.state.lock();
        while let Some(first) = state.pipeline.unencoded_records.front() {
            let (lsn, writes) = (first.record.state.lsn, first.writes.clone());
            drop(state);
            let deltas = encode_deltas(&writes);
            state = self.state.lock();
            // A flush may have sent it meanwhile.
            if let Some(first) = state.pipeline.unencoded_records.pop_front_if(|first| first.record.state.lsn == lsn) {
                self.send_encoded_record(&mut state, first, deltas);
            }
            // Freeing the replaced pages must not hold the mutex.
            parking_lot::MutexGuard::unlocked(&mut state, || drop(writes));
        }
        state.pipeline.is_encoding = false;
        if state.check_not_lost().is_ok() {
            dispatch_after_commit(self, &mut state);
        }
    }

    pub fn flush_unencoded_records(self: &Arc<Self>, state: &mut State) {
        while let Some(first) = state.pipeline.unencoded_records.pop_front() {
            let deltas = encode_deltas(&first.writes);
            self.send_encoded_record(state, first, deltas);
        }
    }

    fn send_encoded_record(self: &Arc<Self>, state: &mut State, unencoded: UnencodedRecord, deltas: Bytes) {
        let record = CommitRecord { deltas, ..unencoded.record };
        let charge_bytes = get_record_charge(&record);
        state.tail_bytes += charge_bytes;
        self.append_record(&mut state.pipeline, record);
        unencoded.reservation.settle(charge_bytes);
        count_commit(charge_bytes);
    }
}
