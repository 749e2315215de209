//! What must be known about a statement's text before, or instead of, handing it to rusqlite.

use rusqlite::fallible_iterator::FallibleIterator;
use rusqlite::{Batch, Connection};

/// rusqlite checks the text after a statement by recursion, one level for each further statement.
const MAX_CACHED_SEMICOLON_COUNT: usize = 16;

/// Whether `prepare_cached` is safe for `sql`. It trims Unicode white space, which SQLite reads as part of a name.
pub(super) fn is_cacheable(sql: &str) -> bool {
    sql.trim().len() == sql.trim_ascii().len()
        && memchr::memchr_iter(b';', sql.as_bytes()).nth(MAX_CACHED_SEMICOLON_COUNT).is_none()
}

/// Like `Connection::prepare`, but stops at the second statement.
pub(super) fn prepare_single_statement<'a>(
    connection: &'a Connection,
    sql: &str,
) -> rusqlite::Result<rusqlite::Statement<'a>> {
    let mut batch = Batch::new(connection, sql);
    let statement = batch.next()?.ok_or(rusqlite::Error::Empty)?;
    match batch.next() {
        Ok(None) => Ok(statement),
        Err(error) if !is_compile_error(&error) => Err(error),
        _ => Err(rusqlite::Error::MultipleStatement),
    }
}

/// `prepare_cached` reports an error in a second statement, such as a table that only the first one creates, as its own.
pub(super) fn find_preparation_error(connection: &Connection, sql: &str, error: rusqlite::Error) -> rusqlite::Error {
    if is_compile_error(&error) && sql.contains(';') {
        return prepare_single_statement(connection, sql).err().unwrap_or(error);
    }
    error
}

/// Whether the text is at fault, and not a page, a limit or the sandbox.
fn is_compile_error(error: &rusqlite::Error) -> bool {
    use rusqlite::Error::{SqlInputError, SqliteFailure};
    matches!(error, SqliteFailure(error, _) | SqlInputError { error, .. } if error.code == rusqlite::ErrorCode::Unknown)
}

/// Whether `sql`, a valid statement that writes, is an INSERT, REPLACE, UPDATE or DELETE.
pub(super) fn is_row_change(mut sql: &str) -> bool {
    loop {
        sql = sql.trim_start_matches(|character: char| character.is_whitespace() || ";\u{feff}".contains(character));
        let comment_end =
            [("--", "\n"), ("/*", "*/")].into_iter().find_map(|(start, end)| sql.strip_prefix(start)?.split_once(end));
        let Some((_, remainder)) = comment_end else { break };
        sql = remainder;
    }
    let starts_with = |keyword: &str| sql.get(..keyword.len()).is_some_and(|start| start.eq_ignore_ascii_case(keyword));
    ["INSERT", "REPLACE", "UPDATE", "DELETE", "WITH"].into_iter().any(starts_with)
}
