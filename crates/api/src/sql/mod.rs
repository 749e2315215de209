//! Transactions and queries. A SQL value is a JSON scalar, or `{"$base64": "..."}` for a blob.

mod statement;
mod value;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
pub use statement::{Parameters, Statement, StatementList};
pub use value::{EncodedBlob, SqlValue};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MigrationOptions {
    /// With `false`, the statements run on the schema as it is, for example to repair the data that fails a migration.
    pub migrate: Option<bool>,
}

/// The reply to a transaction or a query.
// The engine writes this text directly from SQLite's rows, and stores `results` in the journal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct StepReply {
    pub lsn: u64,
    /// Changes whenever the id's LSNs can repeat: at a delete, a restore of the cluster or a forced recovery. Absent if it is 0.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub timeline: u64,
    /// One for each statement.
    pub results: Vec<StatementResult>,
}

impl StepReply {
    pub fn get_version(&self) -> SessionVersion {
        SessionVersion { timeline: self.timeline, lsn: self.lsn }
    }
}

/// Identifies one state of a session id. An LSN alone does not, since a later timeline uses it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SessionVersion {
    pub timeline: u64,
    pub lsn: u64,
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct StatementResult {
    pub columns: Vec<String>,
    #[schemars(with = "Vec<Vec<SqlValue>>")]
    pub rows: Vec<Vec<serde_json::Value>>,
    /// The rows that an INSERT, UPDATE or DELETE has changed.
    pub changes: u64,
}
