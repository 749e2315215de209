//! Sessions as a whole: status, listing, journal, import, clone and maintenance.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SessionStatus {
    pub id: String,
    /// Part of the keys of the session's bulk objects.
    pub uid: String,
    /// The name of the serving process that has the session's slot.
    pub owner: Option<String>,
    pub epoch: u64,
    pub lsn: u64,
    pub size_bytes: u64,
    pub hot_bytes: u64,
    pub bulk_bytes: u64,
    /// The part of `bulk_bytes` that is not on the owner's disk. Null if the owner did not report it.
    pub uncached_bytes: Option<u64>,
    pub tail_bytes: u64,
    pub checkpoint_lsn: u64,
    pub hot_pack_count: usize,
    pub bulk_pack_count: usize,
    pub slot: u16,
    pub shard: u16,
    /// The next deadline of its workflows, in RFC 3339.
    pub wake_at: Option<String>,
    pub paused_workflow_count: u64,
    pub failed_workflow_count: u64,
    /// Whether its workflows wait for a release after an import.
    #[serde(default)]
    pub is_held: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SessionListOptions {
    /// The start of the sessions' ids.
    #[serde(default)]
    pub prefix: String,
    #[serde(default)]
    pub cursor: String,
    pub limit: Option<u32>,
    /// Selects the sessions that have a paused or a failed workflow, or that are held.
    pub workflows: Option<StoppedStatus>,
}

/// The statuses of workflows by which the shards index their sessions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum StoppedStatus {
    Paused,
    Failed,
    Held,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SessionPage {
    pub sessions: Vec<SessionStatus>,
    pub next_cursor: Option<String>,
}

/// A committed step in a session's journal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StepEntry {
    pub lsn: i64,
    pub kind: String,
    pub key: Option<String>,
    pub name: Option<String>,
    pub committed_at: String,
    /// The name of the token whose request took the step. Absent without a token, and in the steps of releases up to 0.3.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_name: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StepPage {
    pub entries: Vec<StepEntry>,
    pub next_cursor: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LsnReply {
    pub lsn: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MigrationReply {
    /// The session's last migration. It can be later than the last one that its owner has.
    pub schema_version: u32,
    /// That of the state which has `schema_version`.
    pub lsn: Option<u64>,
    /// The session's epoch at that state.
    pub epoch: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Verification {
    pub lsn: u64,
    /// Whether `problems` is empty.
    pub ok: bool,
    pub problems: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveOptions {
    /// The name of a serving process.
    pub server: String,
}

/// What an import does with the journal, idempotency keys and workflows in the export of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum EngineState {
    /// Restores the journal, the idempotency keys and the workflows, which are held until the session is released.
    Keep,
    /// Imports only the user's tables.
    Drop,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportOptions {
    /// Required if the file is an export that holds idempotency keys, workflows or receipts of messages.
    pub engine_state: Option<EngineState>,
    /// Required with `keep` if the export has unfinished workflows or messages but records no session id. A message that its
    /// source sent after the export then runs again.
    #[serde(default)]
    pub accept_repeats: bool,
}

impl From<EngineState> for ImportOptions {
    fn from(engine_state: EngineState) -> Self {
        Self { engine_state: Some(engine_state), accept_repeats: false }
    }
}

/// It needs `at` or `lsn`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RestoreOptions {
    /// A past time in RFC 3339.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at: Option<String>,
    /// A past LSN, instead of `at`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lsn: Option<u64>,
    /// Also undoes what no release brings back: steps that are older than `--retention`, signals that a workflow consumed before
    /// it continued as new, the retries of called workflows, and a later session with this id that was deleted too.
    pub accept_unlisted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RestoreReply {
    /// Of the restore, which is a step.
    pub lsn: u64,
    /// Of the past state.
    pub restored_lsn: u64,
    /// Of the last state before the restore. A restore to it undoes this one.
    pub replaced_lsn: u64,
    /// The entries of the session's journal that the restore has undone.
    pub undone_step_count: u64,
    /// False if the session has no workflow and no message, so that it needs no release.
    pub is_held: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CloneOptions {
    /// The id of the new session.
    pub target: String,
    /// A past time in RFC 3339, for a state from the backup.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at: Option<String>,
    /// A past LSN, instead of `at`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lsn: Option<u64>,
}
