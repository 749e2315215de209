//! Why a transaction produced no result. In every case it changed nothing.

use std::convert::Infallible;
use std::ffi::c_int;
use std::io;
use std::time::Duration;

use quirelog_format::PageReadError;

/// Every variant but `Body` and `RolledBack` takes precedence over the closure's result, even if the closure caught
/// the failed statement's error or converted it to its own.
#[derive(Debug, thiserror::Error)]
pub enum Error<E> {
    /// The closure returned this error.
    #[error(transparent)]
    Body(E),
    /// After `PageReadError::Miss`, fetch the page and run the transaction again.
    #[error(transparent)]
    Page(PageReadError),
    /// Run the transaction again on a blocking thread, without `Limits::inline_budget`.
    #[error("the transaction exceeded its inline budget")]
    InlineBudgetExceeded,
    #[error("the transaction exceeded its execution timeout of {0:?}")]
    Timeout(Duration),
    /// Run the transaction again with `Limits::allows_long_patterns`.
    #[error("the transaction has a long LIKE or GLOB pattern")]
    LongPattern,
    /// See `PageSource::is_cancelled`.
    #[error("the transaction was cancelled")]
    Cancelled,
    #[error(transparent)]
    Limit(LimitExceeded),
    /// A statement rolled back the whole transaction, and the closure returned `Ok` regardless.
    #[error("a statement rolled back the whole transaction (ON CONFLICT ROLLBACK or RAISE(ROLLBACK))")]
    RolledBack,
    /// The imported file is not a usable SQLite database.
    #[error("invalid database file: {0}")]
    InvalidDatabase(String),
    #[error("temporary file I/O failed: {0}")]
    Io(io::Error),
    /// Opening, beginning or committing failed, for example on a malformed schema.
    #[error(transparent)]
    Sqlite(rusqlite::Error),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LimitExceeded {
    #[error("the database would exceed its size limit of {limit_bytes} bytes")]
    DatabaseSize { limit_bytes: u64 },
    #[error("a temporary file would exceed its size limit of {limit_bytes} bytes")]
    TemporaryFileSize { limit_bytes: u64 },
    #[error("the transaction exceeded its memory limit of {limit_bytes} bytes")]
    Memory { limit_bytes: u64 },
    #[error(
        "the SQL exceeded its stack limit of {limit_bytes} bytes: it nests expressions too deeply through views, CTEs, \
         triggers or generated columns, or one call prepares thousands of statements"
    )]
    Stack { limit_bytes: u64 },
    /// Unlike the others, it depends on the load: the transaction may succeed later.
    #[error("the large transactions of this process together reached their memory limit of {limit_bytes} bytes")]
    ProcessMemory { limit_bytes: u64 },
}

/// An error that does not come from the closure.
pub(crate) type Failure = Error<Infallible>;

impl Failure {
    /// Converts it to the error type of any closure.
    pub fn widen<E>(self) -> Error<E> {
        self.replace_body(|never| match never {})
    }
}

impl<E> Error<E> {
    /// Replaces `Body` with the result of `convert`, and keeps every other variant.
    pub(crate) fn replace_body<F>(self, convert: impl FnOnce(E) -> Error<F>) -> Error<F> {
        match self {
            Self::Body(error) => convert(error),
            Self::Page(error) => Error::Page(error),
            Self::InlineBudgetExceeded => Error::InlineBudgetExceeded,
            Self::Timeout(timeout) => Error::Timeout(timeout),
            Self::LongPattern => Error::LongPattern,
            Self::Cancelled => Error::Cancelled,
            Self::Limit(limit) => Error::Limit(limit),
            Self::RolledBack => Error::RolledBack,
            Self::InvalidDatabase(reason) => Error::InvalidDatabase(reason),
            Self::Io(error) => Error::Io(error),
            Self::Sqlite(error) => Error::Sqlite(error),
        }
    }
}

/// Builds an error of the kind that SQLite itself returns.
pub(crate) fn create_sql_error(code: c_int, message: impl Into<String>) -> rusqlite::Error {
    rusqlite::Error::SqliteFailure(rusqlite::ffi::Error::new(code), Some(message.into()))
}
