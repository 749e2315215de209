//! The commit record: one step's journal entry and SQL changes, as page deltas.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Checksum, Epoch, Lsn, SessionUid};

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

/// What the shard indexes about a session's workflows, so that nobody has to open the database to find them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkflowSummary {
    /// Unix time at which the session's owner must next open it, or `None` if only a client can create work.
    pub wake_at_ms: Option<u64>,
    /// With `AWAITS_WORKER_FLAG`. Read it with `get_paused_count`.
    pub paused_count: u32,
    pub failed_count: u32,
}

impl WorkflowSummary {
    /// The `wake_at_ms` of a session whose workflows wait for a release. Deadlines are stored as `i64`, so none has this value.
    pub const HELD_WAKE_AT_MS: u64 = u64::MAX;

    /// The bit of `paused_count` that says that a workflow waits for a worker. No database is large enough for a count with it.
    pub const AWAITS_WORKER_FLAG: u32 = 1 << 31;

    pub fn get_paused_count(&self) -> u32 {
        self.paused_count & !Self::AWAITS_WORKER_FLAG
    }

    pub fn awaits_worker(&self) -> bool {
        self.paused_count & Self::AWAITS_WORKER_FLAG != 0
    }

    pub fn is_held(&self) -> bool {
        self.wake_at_ms == Some(Self::HELD_WAKE_AT_MS)
    }

    /// `wake_at_ms`, unless the session is held.
    pub fn get_deadline_ms(&self) -> Option<u64> {
        self.wake_at_ms.filter(|_| !self.is_held())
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
