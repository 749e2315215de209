//! The engine's error type, which is also the body of every HTTP error reply.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    SqlError,
    InvalidDatabase,
    NotFound,
    MethodNotAllowed,
    AlreadyExists,
    IdempotencyConflict,
    SnapshotExpired,
    LimitExceeded,
    StepTimeout,
    Overloaded,
    HotTierFull,
    BulkUnavailable,
    Unavailable,
    CorruptData,
}

/// What is known about a write that failed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    #[default]
    NotCommitted,
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Deserialize)]
#[error("{detail}")]
pub struct Error {
    pub code: ErrorCode,
    pub detail: String,
    #[serde(default)]
    pub outcome: Outcome,
    /// For an error in a list of statements, the index of the one that failed.
    pub statement_index: Option<usize>,
    /// The session's epoch ended, or this process does not own its slot. The request can be routed again at once.
    #[serde(default)]
    pub is_ownership_lost: bool,
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    pub fn new(code: ErrorCode, detail: impl Into<String>) -> Self {
        let outcome = Outcome::NotCommitted;
        Self { code, detail: detail.into(), outcome, statement_index: None, is_ownership_lost: false }
    }

    pub fn invalid_request(detail: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidRequest, detail)
    }

    pub fn not_found(detail: impl Into<String>) -> Self {
        Self::new(ErrorCode::NotFound, detail)
    }

    pub fn limit_exceeded(detail: impl Into<String>) -> Self {
        Self::new(ErrorCode::LimitExceeded, detail)
    }

    pub fn unavailable(detail: impl Into<String>) -> Self {
        Self::new(ErrorCode::Unavailable, detail)
    }

    pub fn ownership_lost(detail: impl Into<String>) -> Self {
        Self { is_ownership_lost: true, ..Self::unavailable(detail) }
    }

    pub fn with_outcome(self, outcome: Outcome) -> Self {
        Self { outcome, ..self }
    }

    /// Whether the same request may succeed later.
    pub fn is_retryable(&self) -> bool {
        use ErrorCode::*;
        matches!(self.code, Overloaded | HotTierFull | BulkUnavailable | Unavailable)
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        let code = match error.sqlite_error_code() {
            Some(rusqlite::ErrorCode::TooBig | rusqlite::ErrorCode::DiskFull) => ErrorCode::LimitExceeded,
            Some(rusqlite::ErrorCode::DatabaseCorrupt) => ErrorCode::CorruptData,
            _ => ErrorCode::SqlError,
        };
        match error {
            // The default text repeats the whole statement.
            rusqlite::Error::SqlInputError { msg, .. } => Self::new(code, msg),
            error => Self::new(code, error.to_string()),
        }
    }
}
