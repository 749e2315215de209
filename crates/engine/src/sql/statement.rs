//! Validates and hashes the statements of a request.

use quirelog_api::sql::{Parameters, Statement, StatementList};

use super::value::{extend_hash, extend_hash_with_value};
use crate::error::{Error, Result};

const MAX_STATEMENT_COUNT: usize = 100_000;

pub fn validate_statements(list: &StatementList<'_>) -> Result<()> {
    if list.if_lsn == Some(0) {
        return Err(Error::invalid_request("if_lsn is 0, but a session's first step has LSN 1"));
    }
    if list.if_timeline.is_some() && list.if_lsn.is_none() {
        return Err(Error::invalid_request("if_timeline needs if_lsn"));
    }
    if list.statements.is_empty() && list.workflows.is_empty() {
        return Err(Error::invalid_request("statements must hold at least one statement"));
    }
    check_statement_count(list.statements.len())
}

pub fn check_statement_count(count: usize) -> Result<()> {
    if count > MAX_STATEMENT_COUNT {
        return Err(Error::limit_exceeded(format!("{count} statements exceed the limit of {MAX_STATEMENT_COUNT}")));
    }
    Ok(())
}

/// Hashes the parsed body, so that whitespace, escapes and the order of fields make no difference. The journal stores
/// the hash, so a field that a later release adds may count only when it is present.
pub fn hash_statements(list: &StatementList<'_>) -> u64 {
    let hash = extend_if_present(0, b'l', list.if_lsn);
    let hash = extend_if_present(hash, b'm', list.if_timeline.filter(|&timeline| timeline != 0));
    extend_hash_with_statements(hash, &list.statements)
}

pub fn extend_hash_with_statements(hash: u64, statements: &[Statement<'_>]) -> u64 {
    statements.iter().fold(hash, |hash, statement| {
        let hash = extend_hash(hash, b's', statement.sql.as_bytes());
        let hash = extend_if_present(hash, b'c', statement.expect_changes);
        let hash = extend_if_present(hash, b'o', statement.mode.map(|mode| mode as u64));
        match &statement.params {
            Parameters::Positional(values) => values.iter().fold(hash, extend_hash_with_value),
            Parameters::Named(values) => values.iter().fold(hash, |hash, (name, value)| {
                extend_hash_with_value(extend_hash(hash, b'k', name.as_bytes()), value)
            }),
        }
    })
}

fn extend_if_present(hash: u64, tag: u8, field: Option<u64>) -> u64 {
    field.map_or(hash, |value| extend_hash(hash, tag, &value.to_le_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_without_preconditions_has_the_hash_that_release_0_3_0_stored() {
        let json = r#"{"statements": [
            {"sql": "CREATE TABLE t(v)"},
            {"sql": "SELECT ?,?,?,?,?", "params": [null, 1, 1.5, "å", {"$base64": "AP8="}]},
            {"sql": "SELECT :a", "params": {"a": true}, "expect_changes": null}], "if_lsn": null}"#;
        assert_eq!(hash_statements(&serde_json::from_str(json).unwrap()), 75_088_863_404_682_175);
    }
}
