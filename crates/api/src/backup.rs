//! The cluster's backup.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupSettings {
    /// 0 turns the backup off and deletes it.
    pub retention_ms: u64,
    /// Also writes a new base at once, and deletes all earlier history when that is complete.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub discard_history: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum BackupState {
    /// In at least one shard.
    Off,
    /// A shard is writing its first base, or a new one after a gap. Until it has finished, `age_ms` grows.
    WritingBase,
    On,
    Restoring,
    /// A shard did not answer, so the times and `pending_purge_count` are null, and the other fields cover only the rest.
    Unknown,
}

/// Times to which the cluster cannot be restored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Gap {
    pub from: String,
    pub to: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BackupStatus {
    pub state: BackupState,
    pub retention_ms: u64,
    /// How much a restore would lose now. Without a complete backup, the time since it was turned on.
    pub age_ms: Option<u64>,
    /// The first and last time to which the cluster can be restored.
    pub earliest_at: Option<String>,
    pub latest_at: Option<String>,
    pub gaps: Vec<Gap>,
    /// The changes that the store nodes hold and the bucket does not.
    pub queued_bytes: u64,
    /// The bulk objects that only the backup keeps.
    pub retained_bulk_bytes: u64,
    /// The purges whose data is still in the bucket, and the shards whose discarded history is. It is null while a shard
    /// does not answer.
    pub pending_purge_count: Option<usize>,
    pub are_workflows_paused: bool,
}
