//! Errors, and what each says about a write.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    SqlError,
    InvalidDatabase,
    Unauthenticated,
    Forbidden,
    NotFound,
    SessionDeleted,
    MethodNotAllowed,
    AlreadyExists,
    IdempotencyConflict,
    Superseded,
    MigrationFailed,
    MigrationConflict,
    PreconditionFailed,
    TransactionConflict,
    TransactionLost,
    WorkflowEnded,
    SnapshotExpired,
    LimitExceeded,
    StepTimeout,
    Overloaded,
    HotTierFull,
    BulkUnavailable,
    Unavailable,
    InProgress,
    CorruptData,
    InternalError,
}

impl ErrorCode {
    /// The HTTP status code.
    pub fn get_status(self) -> u16 {
        use ErrorCode::*;
        match self {
            InvalidRequest | SqlError | InvalidDatabase => 400,
            Unauthenticated => 401,
            Forbidden => 403,
            NotFound | SessionDeleted => 404,
            MethodNotAllowed => 405,
            AlreadyExists | IdempotencyConflict | Superseded | MigrationFailed | MigrationConflict => 409,
            TransactionConflict | WorkflowEnded => 409,
            SnapshotExpired | TransactionLost => 410,
            PreconditionFailed => 412,
            LimitExceeded => 413,
            StepTimeout => 422,
            Overloaded => 429,
            CorruptData | InternalError => 500,
            HotTierFull | BulkUnavailable | Unavailable | InProgress => 503,
        }
    }
}

/// What is known about a write that failed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    NotCommitted,
    /// It may have committed. Sending it again with the same idempotency key is safe.
    #[default]
    Unknown,
}

/// An error reply. A client reads `code` as a `String`, because a later server may have more codes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(inline)]
pub struct Problem<Code = ErrorCode> {
    /// The HTTP status code.
    #[serde(default)]
    pub status: u16,
    pub code: Code,
    pub detail: String,
    /// Whether the same request may succeed later.
    pub retryable: bool,
    /// Only for a write.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outcome: Option<Outcome>,
    /// For an error in a list of statements, the index of the one that failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub statement_index: Option<usize>,
    /// SQLite's extended result code, if SQLite raised the error.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sqlite_code: Option<i32>,
    /// Where a search continues after the session that it could not read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<Box<str>>,
}
