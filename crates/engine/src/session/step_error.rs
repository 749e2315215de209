//! Separates a step's own failures, which may be recorded as its result, from the faults of the engine, which never are.

use quirelog_format::{PageNumber, PageReadError, WorkflowSummary, WriteSet};
use quirelog_pages::BlockingSource;
use quirelog_sqlite::{Error as SqliteError, LimitExceeded};

use crate::error::{Error, ErrorCode, Result};

/// A failure that the step's code or data caused, and that its body could not return: a timeout, a limit, a rollback
/// or a refused commit. Only `classify_result` creates one.
pub struct StepError {
    error: Error,
    is_database_full: bool,
}

impl StepError {
    /// Whether the transaction would have grown the database past its size limit.
    pub fn is_database_full(&self) -> bool {
        self.is_database_full
    }
}

impl From<StepError> for Error {
    fn from(step_error: StepError) -> Self {
        step_error.error
    }
}

/// The error type of a transaction's body. An `Error` that it is built from is never the step's own.
pub trait BodyError: From<Error> + From<StepError> + Send {}

impl<E: From<Error> + From<StepError> + Send> BodyError for E {}

/// Why a transaction must run again.
pub(super) enum Rerun {
    PageMiss(PageNumber),
    InlineBudgetExceeded,
    LongPattern,
}

/// One run: the engine's fault, a reason to run again, or the transaction's own result.
pub(super) type Attempt<T, E> = Result<Result<Result<T, E>, Rerun>>;

/// A run of a write, whose result has the changed pages and the new summary.
pub(super) type WriteAttempt<T, E> = Attempt<(T, Option<WriteSet>, WorkflowSummary), E>;

pub(super) fn classify_result<T, B, E: From<StepError>>(
    result: Result<T, SqliteError<B>>,
    source: Option<&BlockingSource>,
    convert_body_error: impl FnOnce(B) -> E,
) -> Attempt<T, E> {
    let is_database_full = matches!(result, Err(SqliteError::Limit(LimitExceeded::DatabaseSize { .. })));
    let error = match result {
        Ok(value) => return Ok(Ok(Ok(value))),
        Err(SqliteError::Body(error)) => return Ok(Ok(Err(convert_body_error(error)))),
        Err(SqliteError::InlineBudgetExceeded) => return Ok(Err(Rerun::InlineBudgetExceeded)),
        Err(SqliteError::Page(PageReadError::Miss(page))) => return Ok(Err(Rerun::PageMiss(page))),
        Err(SqliteError::Page(error)) => {
            let cause = source.and_then(BlockingSource::take_error);
            return Err(cause.map_or_else(|| Error::unavailable(error.to_string()), Error::from));
        }
        Err(SqliteError::LongPattern) => return Ok(Err(Rerun::LongPattern)),
        Err(SqliteError::Cancelled) => return Err(Error::unavailable("the query was cancelled")),
        Err(SqliteError::Io(error)) => return Err(error.into()),
        Err(SqliteError::Timeout(timeout)) => {
            Error::new(ErrorCode::StepTimeout, format!("the transaction exceeded its execution timeout of {timeout:?}"))
        }
        Err(SqliteError::Limit(limit @ LimitExceeded::ProcessMemory { .. })) => {
            return Err(Error::new(ErrorCode::Overloaded, limit.to_string()));
        }
        Err(SqliteError::Limit(limit)) => Error::limit_exceeded(limit.to_string()),
        Err(SqliteError::RolledBack) => Error::new(ErrorCode::SqlError, "a statement rolled back the transaction"),
        Err(SqliteError::InvalidDatabase(detail)) => Error::new(ErrorCode::InvalidDatabase, detail),
        Err(SqliteError::Sqlite(error)) => error.into(),
    };
    Ok(Ok(Err(StepError { error, is_database_full }.into())))
}
