//! Request and reply bodies. A SQL value is a JSON value; a blob is `{"$base64": "..."}`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::IntoParameter;

/// One SQL statement and its positional parameters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    pub sql: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub params: Vec<Value>,
}

impl Statement {
    pub fn new(sql: impl Into<String>) -> Self {
        Self { sql: sql.into(), params: Vec::new() }
    }

    /// Appends the next parameter. A request with an infinite or NaN float fails with `Error::InvalidArgument`.
    pub fn bind(mut self, value: impl IntoParameter) -> Self {
        self.params.push(value.into_parameter());
        self
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatementResult {
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Value>>,
    pub changes: u64,
}

/// The reply to a transaction or a query.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StepReply {
    pub lsn: u64,
    pub results: Vec<StatementResult>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SessionStatus {
    /// Part of the keys of the session's bulk objects.
    pub uid: String,
    pub owner: Option<String>,
    pub epoch: u64,
    pub lsn: u64,
    pub size_bytes: u64,
    pub hot_bytes: u64,
    pub bulk_bytes: u64,
    /// The part of `bulk_bytes` that is not on the owner's disk. `None` if the owner did not report it.
    pub uncached_bytes: Option<u64>,
}

/// Which serving process owns each slot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlotMap {
    pub map_version: u64,
    pub urls: Vec<String>,
    /// By slot: the owner's index in `urls`. `None` if the request's `known_version` was not below `map_version`.
    pub owners: Option<Vec<Option<usize>>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    pub snapshot_id: String,
    pub lsn: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotList {
    /// Oldest first.
    pub snapshots: Vec<SnapshotStatus>,
    /// The hot bytes that the snapshots together keep beyond the session's current state.
    pub retained_bytes: u64,
    /// While `retained_bytes` is above this, a new snapshot is refused.
    pub retained_limit_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    #[serde(default)]
    pub is_archived: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verification {
    pub lsn: u64,
    pub ok: bool,
    pub problems: Vec<Value>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "WorkflowReply")]
pub struct Workflow {
    pub id: String,
    pub name: String,
    /// `running`, `waiting`, `paused`, `completed`, `failed` or `cancelled`.
    pub status: String,
    /// `Value` holds a number as a 64-bit integer or float. `output_json` has every digit. A part that `Value` cannot hold,
    /// such as `1e400`, is a string with its JSON text.
    pub output: Value,
    /// The output as the workflow wrote it, to parse into a type with decimals or 128-bit integers.
    #[serde(skip)]
    pub output_json: String,
    pub error: Value,
    pub waiting_for: Vec<Wait>,
}

/// An event that a workflow cannot continue without.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    /// `timer`, `signal`, `retry`, `call`, `code`, `migration` or `predecessor`.
    pub kind: String,
    pub name: String,
}

#[derive(Deserialize)]
struct WorkflowReply {
    id: String,
    name: String,
    status: String,
    output: Option<Box<RawValue>>,
    #[serde(default)]
    error: Value,
    #[serde(default)]
    waiting_for: Vec<Wait>,
}

impl From<WorkflowReply> for Workflow {
    fn from(WorkflowReply { id, name, status, output, error, waiting_for }: WorkflowReply) -> Self {
        let output_json = output.as_deref().map_or("null", RawValue::get).to_owned();
        Self { id, name, status, output: parse_output(&output_json, 0), output_json, error, waiting_for }
    }
}

/// `json` is valid, but `Value` rejects a number beyond the range of a float, an unpaired surrogate and deep nesting.
fn parse_output(json: &str, depth: usize) -> Value {
    // Each level parses its text again.
    const MAX_DEPTH: usize = 32;
    let parse_child = |child: &RawValue| parse_output(child.get(), depth + 1);
    if let Ok(value) = serde_json::from_str(json) {
        value
    } else if depth == MAX_DEPTH {
        json.into()
    } else if let Ok(items) = serde_json::from_str::<Vec<&RawValue>>(json) {
        items.into_iter().map(parse_child).collect()
    } else if let Ok(fields) = serde_json::from_str::<BTreeMap<String, &RawValue>>(json) {
        fields.into_iter().map(|(name, child)| (name, parse_child(child))).collect()
    } else {
        json.into()
    }
}

/// What an import does with the journal, idempotency keys and workflows in the export of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EngineState {
    /// Restores them. The workflows resume, and a retried key commits once.
    Keep,
    /// Imports only the user's tables.
    Drop,
}

/// A moment in a session's history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PastPoint {
    Lsn(u64),
    /// In RFC 3339, such as `2030-01-31T12:00:00Z`.
    Time(String),
}

impl PastPoint {
    pub(crate) fn add_to(&self, mut body: Value) -> Value {
        match self {
            Self::Lsn(lsn) => body["lsn"] = (*lsn).into(),
            Self::Time(time) => body["at"] = time.as_str().into(),
        }
        body
    }
}
