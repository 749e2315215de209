//! Snapshots: pinned states of a session, current or past.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SnapshotOptions {
    /// A past time in RFC 3339, for a state from the backup.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at: Option<String>,
    /// A past LSN, instead of `at`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lsn: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ttl_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Snapshot {
    pub snapshot_id: String,
    pub lsn: u64,
    /// If `at` selected the state: the time of its last journal entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub committed_at: Option<String>,
    /// If `at` selected the state: the time of the first journal entry that it omits, unless the backup has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_committed_at: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SnapshotList {
    /// Oldest first.
    pub snapshots: Vec<SnapshotStatus>,
    /// The hot bytes that the snapshots together keep beyond the session's current state.
    pub retained_bytes: u64,
    /// While `retained_bytes` is above this, a new snapshot is refused.
    pub retained_limit_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SnapshotStatus {
    pub snapshot_id: String,
    pub lsn: u64,
    pub ttl_ms: u64,
    /// The sum of `hot_bytes` and `bulk_bytes`. It includes what the snapshot shares with other states.
    pub pinned_bytes: u64,
    pub hot_bytes: u64,
    pub bulk_bytes: u64,
    pub is_session_deleted: bool,
    /// Whether it is a past state in the backup, which pins no bytes of its own.
    pub is_archived: bool,
}
