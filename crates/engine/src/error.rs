//! The engine's error type, which is also the body of every HTTP error reply.

use quirelog_api::error::Problem;
pub use quirelog_api::error::{ErrorCode, Outcome};
use quirelog_format::SessionId;
use quirelog_protocol::StoreError;
use quirelog_protocol::shard::{Rejection, ShardSequence};
use serde::Deserialize;

/// No memory budget counts an error, and SQL can put a value of any size into its message.
const MAX_DETAIL_BYTES: usize = 4 << 10;

/// An error that comes from the store or from another process has the outcome `Unknown` unless its source says otherwise, so
/// a caller must state that it has sent nothing yet: see `mark_not_committed`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Deserialize)]
#[error("{detail}")]
pub struct Error {
    pub code: ErrorCode,
    pub detail: String,
    #[serde(default)]
    pub outcome: Outcome,
    /// For an error in a list of statements, the index of the one that failed.
    pub statement_index: Option<usize>,
    /// SQLite's extended result code, if SQLite raised the error.
    pub sqlite_code: Option<i32>,
    /// The session's epoch ended, or this process does not own its slot. The request can be routed again at once.
    #[serde(default)]
    pub is_ownership_lost: bool,
    /// Set with `is_ownership_lost` if the session did not open because a restore of the cluster has not reached it.
    #[serde(default)]
    pub is_awaiting_restore: bool,
    /// Set with `overloaded` if this process refused a step because commits queue up at its shard.
    #[serde(skip)]
    pub is_shard_congested: bool,
    /// Set with `overloaded` if admission control refused the request, here or at the session's owner.
    #[serde(skip)]
    pub overload_scope: Option<OverloadScope>,
    /// Set if the client bound its request to a sequence that was out of date on arrival. It may send it again with this.
    #[serde(skip)]
    pub current_sequence: Option<ShardSequence>,
}

/// What is saturated, and so which of its requests a client should hold back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OverloadScope {
    Process,
    Shard,
    Session,
}

impl OverloadScope {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Process => "process",
            Self::Shard => "shard",
            Self::Session => "session",
        }
    }

    pub fn parse_name(name: &[u8]) -> Option<Self> {
        [Self::Process, Self::Shard, Self::Session].into_iter().find(|scope| scope.get_name().as_bytes() == name)
    }
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    /// A refusal by this process, before it has sent a command.
    pub fn new(code: ErrorCode, detail: impl Into<String>) -> Self {
        let outcome = Outcome::NotCommitted;
        Self {
            code,
            detail: shorten_detail(detail.into()),
            outcome,
            statement_index: None,
            sqlite_code: None,
            is_ownership_lost: false,
            is_awaiting_restore: false,
            is_shard_congested: false,
            overload_scope: None,
            current_sequence: None,
        }
    }

    /// A refusal by admission control, which has cost little.
    pub fn overloaded(scope: OverloadScope, detail: impl Into<String>) -> Self {
        Self { overload_scope: Some(scope), ..Self::new(ErrorCode::Overloaded, detail) }
    }

    pub fn invalid_request(detail: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidRequest, detail)
    }

    pub fn forbidden(detail: impl Into<String>) -> Self {
        Self::new(ErrorCode::Forbidden, detail)
    }

    pub fn not_found(detail: impl Into<String>) -> Self {
        Self::new(ErrorCode::NotFound, detail)
    }

    pub fn session_not_found(session: &SessionId) -> Self {
        Self::not_found(format!("session {:?} does not exist", session.as_str()))
    }

    pub fn limit_exceeded(detail: impl Into<String>) -> Self {
        Self::new(ErrorCode::LimitExceeded, detail)
    }

    pub fn unavailable(detail: impl Into<String>) -> Self {
        Self::new(ErrorCode::Unavailable, detail)
    }

    /// An invariant of the engine is broken.
    pub fn internal(detail: impl Into<String>) -> Self {
        Self::new(ErrorCode::InternalError, detail)
    }

    pub fn ownership_lost(detail: impl Into<String>) -> Self {
        Self { is_ownership_lost: true, ..Self::unavailable(detail) }
    }

    pub fn with_outcome(self, outcome: Outcome) -> Self {
        Self { outcome, ..self }
    }

    /// For the failure of a lookup or another preparation, which precedes every command that carries the write.
    pub fn mark_not_committed(self) -> Self {
        self.with_outcome(Outcome::NotCommitted)
    }

    /// Only the error of a write states an outcome.
    pub fn to_problem(&self, is_write: bool) -> Problem {
        Problem {
            status: self.code.get_status(),
            code: self.code,
            detail: self.detail.clone(),
            retryable: self.is_retryable(),
            outcome: is_write.then_some(self.outcome),
            statement_index: self.statement_index,
            sqlite_code: self.sqlite_code,
            next_cursor: None,
        }
    }

    /// Whether the same request may succeed later.
    pub fn is_retryable(&self) -> bool {
        use ErrorCode::*;
        matches!(self.code, Overloaded | HotTierFull | BulkUnavailable | Unavailable | InProgress)
    }
}

/// Omits the middle, since the cause may precede or follow a quoted value.
fn shorten_detail(detail: String) -> String {
    if detail.len() <= MAX_DETAIL_BYTES {
        return detail;
    }
    let head_end = detail.floor_char_boundary(MAX_DETAIL_BYTES / 2);
    let tail_start = detail.ceil_char_boundary(detail.len() - MAX_DETAIL_BYTES / 2);
    format!("{}[{} bytes omitted]{}", &detail[..head_end], tail_start - head_end, &detail[tail_start..])
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        let code = match error.sqlite_error_code() {
            Some(rusqlite::ErrorCode::TooBig | rusqlite::ErrorCode::DiskFull) => ErrorCode::LimitExceeded,
            // SQLite reads only pages that passed their checksums, so it was imported or written this way.
            Some(rusqlite::ErrorCode::DatabaseCorrupt) => ErrorCode::InvalidDatabase,
            _ => ErrorCode::SqlError,
        };
        let (detail, sqlite_code) = match error {
            // The default text repeats the whole statement.
            rusqlite::Error::SqlInputError { msg, error, .. } => (msg, Some(error.extended_code.into())),
            error => (error.to_string(), error.sqlite_extended_error_code()),
        };
        Self { sqlite_code, ..Self::new(code, detail) }
    }
}

impl From<quirelog_pages::Error> for Error {
    fn from(error: quirelog_pages::Error) -> Self {
        use quirelog_pages::Error::*;
        let code = match error {
            Fenced => return Self::ownership_lost(error.to_string()),
            NotFound => ErrorCode::NotFound,
            AlreadyExists => ErrorCode::AlreadyExists,
            PinExpired => ErrorCode::SnapshotExpired,
            SnapshotLimit(_) => {
                return Self::limit_exceeded(format!("{error}; release some, which GET /snapshots lists"));
            }
            ShardOverloaded { .. } | PinLimit(_) | MemoryExhausted(_) => ErrorCode::Overloaded,
            HotTierFull => ErrorCode::HotTierFull,
            BulkUnavailable(_) => ErrorCode::BulkUnavailable,
            StoreUnavailable(_) | Restoring => {
                return Self::unavailable(error.to_string()).with_outcome(Outcome::Unknown);
            }
            StaleView | Input(_) | Interrupted => ErrorCode::Unavailable,
            Internal(_) => ErrorCode::InternalError,
            Corrupt(_) => ErrorCode::CorruptData,
        };
        let is_shard_congested = matches!(error, ShardOverloaded { .. });
        let overload_scope = is_shard_congested.then_some(OverloadScope::Shard);
        Self { is_shard_congested, overload_scope, ..Self::new(code, error.to_string()) }
    }
}

impl From<quirelog_pages::CommitError> for Error {
    fn from(error: quirelog_pages::CommitError) -> Self {
        Self::from(error.cause).with_outcome(match error.outcome {
            quirelog_pages::Outcome::NotCommitted => Outcome::NotCommitted,
            quirelog_pages::Outcome::Unknown => Outcome::Unknown,
        })
    }
}

impl From<quirelog_admission::PoolExhausted> for Error {
    fn from(error: quirelog_admission::PoolExhausted) -> Self {
        Self::new(ErrorCode::Overloaded, error.to_string())
    }
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        match error {
            // An earlier copy of the command may have preceded that change.
            StoreError::Rejected(rejection @ Rejection::Superseded) => {
                Self::new(ErrorCode::Superseded, rejection.to_string()).with_outcome(Outcome::Unknown)
            }
            error => quirelog_pages::Error::from(error).into(),
        }
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::unavailable(format!("temporary file I/O failed: {error}"))
    }
}

impl Error {
    pub fn from_unexpected_reply(request_name: &str) -> Self {
        Self::unavailable(format!("the store answered {request_name} with a reply of another type"))
            .with_outcome(Outcome::Unknown)
    }
}

impl From<std::convert::Infallible> for Error {
    fn from(never: std::convert::Infallible) -> Self {
        match never {}
    }
}
