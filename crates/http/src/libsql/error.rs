//! Errors in Hrana's form, whose codes are the names of SQLite's result codes.

use quirelog_engine::error::{Error, ErrorCode, Outcome};
use serde::{Deserialize, Serialize};

/// An aborted transaction repeats its cause for each statement.
const MAX_CAUSE_LENGTH: usize = 400;
const ABORT_MESSAGE: &str = "the transaction has ended, and needs a ROLLBACK";
const MAX_CODE_BYTES: usize = 40;

/// By result code.
#[rustfmt::skip]
const PRIMARY_NAMES: [&str; 27] = [
    "OK", "ERROR", "INTERNAL", "PERM", "ABORT", "BUSY", "LOCKED", "NOMEM", "READONLY", "INTERRUPT", "IOERR", "CORRUPT",
    "NOTFOUND", "FULL", "CANTOPEN", "PROTOCOL", "EMPTY", "SCHEMA", "TOOBIG", "CONSTRAINT", "MISMATCH", "MISUSE", "NOLFS",
    "AUTH", "FORMAT", "RANGE", "NOTADB",
];
/// By the second byte of an extended result code, from 1.
#[rustfmt::skip]
const CONSTRAINT_NAMES: [&str; 12] = [
    "CHECK", "COMMITHOOK", "FOREIGNKEY", "FUNCTION", "NOTNULL", "PRIMARYKEY", "TRIGGER", "UNIQUE", "VTAB", "ROWID", "PINNED",
    "DATATYPE",
];

#[derive(Clone, Serialize, Deserialize)]
pub struct HranaError {
    pub message: String,
    code: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    extended_code: Option<String>,
}

impl HranaError {
    pub fn from_message(message: impl Into<String>) -> Self {
        Self { message: message.into(), code: "SQLITE_ERROR".into(), extended_code: None }
    }

    /// For a request that may have committed something, if its outcome is unknown.
    pub fn from_write_error(error: Error) -> Self {
        if error.outcome == Outcome::NotCommitted || is_lost_transaction(&error) {
            return error.into();
        }
        let message = format!("the write may or may not have committed: {}", error.detail);
        Self { message, code: "OUTCOME_UNKNOWN".into(), extended_code: None }
    }

    /// For a script of which an earlier part has committed. `SQLITE_BUSY` would tell the client to run it again.
    pub fn add_partial_commit(&self) -> Self {
        if self.code != "SQLITE_BUSY" {
            return self.clone();
        }
        let message = format!("an earlier part of the script has committed, and the rest has not: {}", self.message);
        Self { message, code: "OUTCOME_UNKNOWN".into(), extended_code: None }
    }

    /// Returns the error of the later statements of the transaction that this one has ended.
    pub fn convert_to_abort(&self) -> Self {
        let message = format!("{ABORT_MESSAGE}: {:.MAX_CAUSE_LENGTH$}", self.message);
        Self { message, ..self.remove_cause() }
    }

    /// As `convert_to_abort`, with a short message.
    pub fn remove_cause(&self) -> Self {
        Self { message: ABORT_MESSAGE.into(), code: self.code.clone(), extended_code: self.extended_code.clone() }
    }

    /// Whether it is no larger than a result of `convert_to_abort`.
    pub fn is_valid_abort(&self) -> bool {
        let is_code = |code: &String| {
            code.len() <= MAX_CODE_BYTES && code.bytes().all(|byte| byte.is_ascii_uppercase() || byte == b'_')
        };
        self.message.chars().count() <= ABORT_MESSAGE.len() + ": ".len() + MAX_CAUSE_LENGTH
            && self.extended_code.iter().chain([&self.code]).all(is_code)
    }
}

/// For a request that has committed nothing.
impl From<Error> for HranaError {
    fn from(error: Error) -> Self {
        let sqlite_code = error.sqlite_code.and_then(|code| usize::try_from(code).ok());
        let code = match sqlite_code.and_then(|code| PRIMARY_NAMES.get(code & 0xff)) {
            Some(name) => format!("SQLITE_{name}"),
            None if error.code == ErrorCode::SqlError => "SQLITE_ERROR".into(),
            None if error.is_retryable() || is_lost_transaction(&error) => "SQLITE_BUSY".into(),
            None => serde_json::json!(error.code).as_str().unwrap_or_default().to_ascii_uppercase(),
        };
        let constraint =
            sqlite_code.filter(|_| code == "SQLITE_CONSTRAINT").and_then(|code| (code >> 8).checked_sub(1));
        let extended_code =
            constraint.and_then(|index| CONSTRAINT_NAMES.get(index)).map(|name| format!("{code}_{name}"));
        // The index counts the statements of a request that the client has not seen.
        let detail = error.statement_index.and_then(|index| error.detail.strip_prefix(&format!("statement {index}: ")));
        Self { message: detail.unwrap_or(&error.detail).to_owned(), code, extended_code }
    }
}

/// Whether the transaction did not commit, and may succeed if it runs again.
fn is_lost_transaction(error: &Error) -> bool {
    matches!(error.code, ErrorCode::TransactionConflict | ErrorCode::TransactionLost)
}
