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
    /// One for each statement.
    pub results: Vec<StatementResult>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct StatementResult {
    pub columns: Vec<String>,
    #[schemars(with = "Vec<Vec<SqlValue>>")]
    pub rows: Vec<Vec<serde_json::Value>>,
    /// The rows that an INSERT, UPDATE or DELETE has changed.
    pub changes: u64,
}
