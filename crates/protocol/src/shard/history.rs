//! Evidence of what a shard has acknowledged, by which it learns that it was rolled back.
//!
//! A log index or a term is no such evidence: a shard that was restored from a backup reaches the same ones again.

use quirelog_format::{CommitRecord, Lsn};
use serde::{Deserialize, Serialize};

use super::Ownership;

/// One run of a store client. A collision can only hide a rollback, never report a false one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriterId([u8; 4]);

impl WriterId {
    pub fn from_random(random: u64) -> Self {
        Self((random as u32).to_le_bytes())
    }
}

/// States that the shard's batch number `sequence` came from `writer`. Of two receipts of one history, the greater
/// implies the other. Every history includes the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Receipt {
    /// The number of forced recoveries of the shard. Each one voids the earlier receipts.
    pub generation: u64,
    pub sequence: u64,
    pub writer: WriterId,
}

/// The receipts that a shard's history must include.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownHistory {
    /// The greatest that the sender got for its own commands.
    pub acknowledged: Receipt,
    /// From the marker object in bulk storage.
    pub recorded: Receipt,
    /// The last record that a quorum acknowledged to the sender directly, which yields no receipt.
    pub buffered: Option<RecordId>,
}

/// What a shard's leader knows about the doubts that only the bucket can settle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStatus {
    /// Set while the leader holds all requests and awaits a `Query::ReportBucketCheck` with this id.
    pub hold_id: Option<u64>,
    /// Whether the sender of `Query::OfferBucketCheck` should make that check. Few are selected, however many offer it.
    pub is_selected: bool,
    /// A voter that does not answer may be the survivor of a forced recovery, which has replaced this group.
    pub has_absent_voter: bool,
    /// The highest generation in a marker that a process has read and presented to this leader.
    pub recorded_generation: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordId {
    pub ownership: Ownership,
    pub lsn: Lsn,
}

impl From<&CommitRecord> for RecordId {
    fn from(record: &CommitRecord) -> Self {
        Self { ownership: Ownership { uid: record.uid, epoch: record.epoch }, lsn: record.state.lsn }
    }
}
