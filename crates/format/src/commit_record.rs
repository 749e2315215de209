//! The commit record: one step's journal entry and SQL changes, as page deltas.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Checksum, Epoch, Lsn, SessionUid, WorkflowSummary};

/// Identifies the exact contents of a database. The default value is the absent database at LSN 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseState {
    pub lsn: Lsn,
    /// 0 at LSN 0. The first commit sets it, and it never changes afterwards.
    pub page_size: u32,
    pub page_count: u32,
    pub checksum: Checksum,
}

impl DatabaseState {
    pub fn size_bytes(&self) -> u64 {
        u64::from(self.page_size) * u64::from(self.page_count)
    }
}

/// One transaction. `(uid, epoch, state.lsn)` is its identity: an owner never builds two records with the same one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitRecord {
    pub uid: SessionUid,
    pub epoch: Epoch,
    pub previous_checksum: Checksum,
    /// The state after the transaction.
    pub state: DatabaseState,
    pub summary: WorkflowSummary,
    /// Versioned encoding of the page deltas. The shard stores it without decoding it.
    pub deltas: Bytes,
}
