//! Validates and hashes the statements of a request.

use quirelog_api::sql::{Parameters, StatementList};

use super::value::{extend_hash, extend_hash_with_value};
use crate::error::{Error, Result};

const MAX_STATEMENT_COUNT: usize = 100_000;

pub fn validate_statements(list: &StatementList<'_>) -> Result<()> {
    match list.statements.len() {
        0 => Err(Error::invalid_request("statements must hold at least one statement")),
        1..=MAX_STATEMENT_COUNT => Ok(()),
        count => Err(Error::limit_exceeded(format!("{count} statements exceed the limit of {MAX_STATEMENT_COUNT}"))),
    }
}

/// Hashes the parsed body, so that whitespace, escapes and the order of fields make no difference.
pub fn hash_statements(list: &StatementList<'_>) -> u64 {
    list.statements.iter().fold(0, |hash, statement| {
        let hash = extend_hash(hash, b's', statement.sql.as_bytes());
        match &statement.params {
            Parameters::Positional(values) => values.iter().fold(hash, extend_hash_with_value),
            Parameters::Named(values) => values.iter().fold(hash, |hash, (name, value)| {
                extend_hash_with_value(extend_hash(hash, b'k', name.as_bytes()), value)
            }),
        }
    })
}
