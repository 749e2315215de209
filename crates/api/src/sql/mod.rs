//! Transactions and queries. A SQL value is a JSON scalar, or `{"$base64": "..."}` for a blob.

mod statement;
pub mod text;
mod value;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
pub use statement::{Parameters, Statement, StatementList, StatementMode};
pub use value::{EncodedBlob, SqlValue};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MigrationOptions {
    /// With `false`, the statements run on the schema as it is, for example to repair the data that fails a migration.
    pub migrate: Option<bool>,
    /// With `false`, a session that a query has to open is closed again, as a pass over many sessions needs.
    pub keep_open: Option<bool>,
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

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct StatementResult {
    pub columns: Vec<String>,
    #[schemars(with = "Vec<Vec<SqlValue>>")]
    pub rows: Vec<Vec<serde_json::Value>>,
    /// The rows that an INSERT, UPDATE or DELETE has changed.
    pub changes: u64,
    /// Only for a statement with a `mode`: the declared type of each column, or null for an expression.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub column_types: Option<Vec<Option<String>>>,
    /// Only for the mode `driver`: the value of `last_insert_rowid()` after the statement, if the transaction has inserted a rowid.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_insert_rowid: Option<i64>,
    /// Only for the mode `describe`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub description: Option<StatementDescription>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StatementDescription {
    /// The name of each parameter with its prefix, or null for a `?`.
    pub parameters: Vec<Option<String>>,
    pub is_explain: bool,
    pub is_read_only: bool,
}
