//! Validates, hashes and binds the statements of a request.

use quirelog_api::sql::{Parameters, Statement, StatementList};

use super::value::{extend_hash, extend_hash_with_value};
use crate::error::{Error, ErrorCode, Result};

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

/// Binds every parameter of `prepared`. A missing or unused value is an error, never NULL.
pub(super) fn bind_parameters(statement: &Statement<'_>, prepared: &mut rusqlite::Statement<'_>) -> Result<()> {
    let reject = |detail: String| Error::new(ErrorCode::SqlError, detail);
    let parameter_count = prepared.parameter_count();
    match &statement.params {
        Parameters::Positional(values) => {
            if values.len() != parameter_count {
                let value_count = values.len();
                return Err(reject(format!("expected {parameter_count} params, but got {value_count}")));
            }
            for (index, value) in values.iter().enumerate() {
                prepared.raw_bind_parameter(index + 1, value)?;
            }
        }
        Parameters::Named(values) => {
            let mut unused_names: std::collections::BTreeSet<_> = values.keys().collect();
            for index in 1..=parameter_count {
                let name = prepared.parameter_name(index);
                let name = name.ok_or_else(|| reject(format!("parameter {index} has no name to bind by")))?;
                // The client may leave out the one-byte prefix (`:`, `@`, `$` or `?`).
                let entry = values.get_key_value(name).or_else(|| values.get_key_value(&name[1..]));
                let (key, value) = entry.ok_or_else(|| reject(format!("params has no value for {name}")))?;
                unused_names.remove(key);
                prepared.raw_bind_parameter(index, value)?;
            }
            if let Some(name) = unused_names.first() {
                return Err(reject(format!("the statement has no parameter named {name:?}")));
            }
        }
    }
    Ok(())
}
