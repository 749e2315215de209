//! What a commit tells the shard about its session's workflows.

use serde::{Deserialize, Serialize};

/// What the shard indexes about a session's workflows, so that nobody has to open the database to find them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredSummary", into = "StoredSummary")]
pub struct WorkflowSummary {
    /// Unix time at which the session's owner must next open it, or `None` if only a client can create work.
    pub wake_at_ms: Option<u64>,
    /// With `AWAITS_WORKER_FLAG`. Read it with `get_paused_count`.
    pub paused_count: u32,
    pub failed_count: u32,
    pub listing: ListingVersion,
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

/// Tells the shard whether its index of a session's workflows is current. The default is that of a session without any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListingVersion {
    /// Changes with every commit that may change a listing, except as `short_run_names` describes.
    pub revision: u32,
    /// The hashed names of the workflows that have started and completed in one record since `revision` changed.
    pub short_run_names: u32,
}

impl ListingVersion {
    /// That of every summary that a release up to 0.3.0 wrote.
    pub const RELEASED: Self = Self { revision: u32::MAX, short_run_names: 0 };

    pub fn advance(self) -> Self {
        Self { revision: if self.revision < u32::MAX - 1 { self.revision + 1 } else { 1 }, short_run_names: 0 }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "WorkflowSummary")]
struct StoredSummary {
    wake_at_ms: StoredSchedule,
    paused_count: u32,
    failed_count: u32,
}

/// A wake time and a `ListingVersion`. The first two variants have the encoding of the released `Option<u64>`.
#[doc(hidden)]
#[derive(Serialize, Deserialize)]
pub enum StoredSchedule {
    ReleasedNone,
    ReleasedSome(u64),
    Empty,
    Listed(Option<u64>, ListingVersion),
}

impl From<StoredSummary> for WorkflowSummary {
    fn from(StoredSummary { wake_at_ms, paused_count, failed_count }: StoredSummary) -> Self {
        let (wake_at_ms, listing) = match wake_at_ms {
            StoredSchedule::ReleasedNone => (None, ListingVersion::RELEASED),
            StoredSchedule::ReleasedSome(wake_at_ms) => (Some(wake_at_ms), ListingVersion::RELEASED),
            StoredSchedule::Empty => Default::default(),
            StoredSchedule::Listed(wake_at_ms, listing) => (wake_at_ms, listing),
        };
        Self { wake_at_ms, paused_count, failed_count, listing }
    }
}

impl From<WorkflowSummary> for StoredSummary {
    fn from(WorkflowSummary { wake_at_ms, paused_count, failed_count, listing }: WorkflowSummary) -> Self {
        let wake_at_ms = match (wake_at_ms, listing) {
            (None, ListingVersion::RELEASED) => StoredSchedule::ReleasedNone,
            (Some(wake_at_ms), ListingVersion::RELEASED) => StoredSchedule::ReleasedSome(wake_at_ms),
            (None, ListingVersion { revision: 0, short_run_names: 0 }) => StoredSchedule::Empty,
            _ => StoredSchedule::Listed(wake_at_ms, listing),
        };
        Self { wake_at_ms, paused_count, failed_count }
    }
}
