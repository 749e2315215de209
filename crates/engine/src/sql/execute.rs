//! Runs statements and writes their results straight into a JSON buffer.

use std::sync::LazyLock;

use memchr::memmem::Finder;
use quirelog_api::sql::{StatementDescription, StatementMode};
use quirelog_sqlite::{
    forget_initial_counters, get_last_insert_rowid, has_deferred_violations, list_column_types,
    reserve_transaction_memory, visit_column_names,
};
use rusqlite::Connection;
use rusqlite::types::ValueRef;

use super::Statement;
use super::adjacent_drops::AdjacentDrops;
use super::introspection::hide_engine_objects;
use super::parameters::{ArrayBinding, bind_parameters};
use super::text::{find_preparation_error, is_cacheable, is_row_change, prepare_single_statement};
use super::value::{get_min_json_size, write_json, write_value};
use crate::error::{Error, ErrorCode, Result};

/// How the result of a statement without columns starts. It makes up nearly all of a typical reply.
const EMPTY_RESULT_PREFIX: &str = r#"{"columns":[],"rows":[],"changes":"#;
/// Stands for `EMPTY_RESULT_PREFIX` in the journal. JSON text never holds a raw control character.
const EMPTY_RESULT_MARKER: &str = "\u{1}";
/// Room for a number, or for the punctuation around any value.
const SCALAR_BYTES: usize = 64;

/// Runs `statements` in order and appends the JSON list of their results to `output`.
pub fn execute_statements(
    connection: &Connection,
    statements: &[Statement<'_>],
    max_result_bytes: usize,
    output: &mut Vec<u8>,
) -> Result<()> {
    execute_statements_with_binding(connection, statements, ArrayBinding::ByNumber, max_result_bytes, output)
}

pub fn execute_statements_with_binding(
    connection: &Connection,
    statements: &[Statement<'_>],
    binding: ArrayBinding,
    max_result_bytes: usize,
    output: &mut Vec<u8>,
) -> Result<()> {
    execute_statements_with_observer(connection, statements, binding, max_result_bytes, output, |_| {})
}

/// As `execute_statements`. If a driver's statements end with a violation of a deferred foreign key, it returns the index
/// of the one since which they have had one.
pub(crate) fn execute_and_locate_violation(
    connection: &Connection,
    statements: &[Statement<'_>],
    max_result_bytes: usize,
    output: &mut Vec<u8>,
) -> Result<Option<usize>> {
    let mut violation_index = None;
    let observe_statement = |index: usize| {
        let has_violation = statements[index].mode.is_some() && has_deferred_violations(connection);
        violation_index = has_violation.then(|| violation_index.unwrap_or(index));
    };
    let binding = ArrayBinding::ByNumber;
    execute_statements_with_observer(connection, statements, binding, max_result_bytes, output, observe_statement)?;
    Ok(violation_index)
}

/// Calls `observe_statement` with the index of each statement that has succeeded.
fn execute_statements_with_observer(
    connection: &Connection,
    statements: &[Statement<'_>],
    binding: ArrayBinding,
    max_result_bytes: usize,
    output: &mut Vec<u8>,
    mut observe_statement: impl FnMut(usize),
) -> Result<()> {
    output.push(b'[');
    let mut drops = AdjacentDrops::default();
    for (index, statement) in statements.iter().enumerate() {
        let executed = statements[index..].iter().take_while(|next| next.mode != Some(StatementMode::Describe));
        drops.start_statement(connection, executed.map(|next| &*next.sql));
        if index > 0 {
            output.push(b',');
        }
        execute_statement(connection, statement, binding, max_result_bytes, output)
            .map_err(|error| add_statement_index(error, index))?;
        observe_statement(index);
    }
    output.push(b']');
    Ok(())
}

pub(crate) fn add_statement_index(error: Error, index: usize) -> Error {
    Error { detail: format!("statement {index}: {}", error.detail), statement_index: Some(index), ..error }
}

/// Converts a JSON list of results to the form that the journal stores.
pub fn shorten_results(results: &[u8]) -> Vec<u8> {
    static FINDER: LazyLock<Finder> = LazyLock::new(|| Finder::new(EMPTY_RESULT_PREFIX));
    let mut stored = Vec::with_capacity(results.len());
    let mut offset = 0;
    for prefix_offset in FINDER.find_iter(results) {
        stored.extend_from_slice(&results[offset..prefix_offset]);
        stored.extend_from_slice(EMPTY_RESULT_MARKER.as_bytes());
        offset = prefix_offset + EMPTY_RESULT_PREFIX.len();
    }
    stored.extend_from_slice(&results[offset..]);
    stored
}

/// The inverse of `shorten_results`.
pub fn restore_results(stored: &[u8]) -> Vec<u8> {
    String::from_utf8_lossy(stored).replace(EMPTY_RESULT_MARKER, EMPTY_RESULT_PREFIX).into_bytes()
}

pub(crate) fn execute_statement(
    connection: &Connection,
    statement: &Statement<'_>,
    binding: ArrayBinding,
    max_result_bytes: usize,
    output: &mut Vec<u8>,
) -> Result<()> {
    // SQLite would silently ignore everything after the NUL, such as a WHERE clause.
    if statement.sql.contains('\0') {
        return Err(Error::new(ErrorCode::SqlError, "sql holds a NUL character"));
    }
    let sql = match statement.mode {
        None => statement.sql.as_ref().into(),
        Some(StatementMode::Driver) => {
            forget_initial_counters(connection);
            hide_engine_objects(&statement.sql)
        }
        Some(StatementMode::Describe) => {
            return describe_statement(connection, &statement.sql, max_result_bytes, output);
        }
    };
    let (mut cached, mut uncached);
    let prepared = if is_cacheable(&sql) {
        cached = connection.prepare_cached(&sql).map_err(|error| find_preparation_error(connection, &sql, error))?;
        &mut *cached
    } else {
        uncached = prepare_single_statement(connection, &sql)?;
        &mut uncached
    };
    bind_parameters(&sql, &statement.params, binding, prepared)?;
    let previous_total_changes = connection.total_changes();

    // Columns are read after the first step, because that step recompiles a cached statement whose schema changed.
    let mut column_count = None;
    let mut rows = prepared.raw_query();
    while let Some(row) = rows.next()? {
        let column_count = match column_count {
            Some(column_count) => {
                output.push(b',');
                column_count
            }
            None => *column_count.insert(write_columns(connection, row.as_ref(), max_result_bytes, output)?),
        };
        output.push(b'[');
        for column_index in 0..column_count {
            if column_index > 0 {
                output.push(b',');
            }
            let value = row.get_ref(column_index)?;
            reserve_output(output, get_min_json_size(value), max_result_bytes)?;
            write_value(value, column_index, output)?;
            check_result_size(output.len(), max_result_bytes)?;
        }
        output.push(b']');
    }
    drop(rows);
    if column_count.is_none() {
        write_columns(connection, prepared, max_result_bytes, output)?;
    }

    // `changes` keeps the count of the last INSERT, UPDATE or DELETE across other statements, and a virtual table runs
    // those by itself during any statement.
    let has_changed_rows =
        connection.total_changes() != previous_total_changes && !prepared.readonly() && is_row_change(&statement.sql);
    let changes = if has_changed_rows { connection.changes() } else { 0 };
    if let Some(expected) = statement.expect_changes.filter(|&expected| expected != changes) {
        let detail = format!("expect_changes is {expected}, but the statement changed {changes} rows");
        return Err(Error::new(ErrorCode::PreconditionFailed, detail));
    }
    output.extend_from_slice(br#"],"changes":"#);
    write_json(&changes, output);
    if statement.mode.is_some() {
        write_column_types(connection, prepared, max_result_bytes, output)?;
        output.extend_from_slice(br#","last_insert_rowid":"#);
        write_json(&get_last_insert_rowid(connection), output);
    }
    output.push(b'}');
    check_result_size(output.len(), max_result_bytes)
}

fn describe_statement(connection: &Connection, sql: &str, max_result_bytes: usize, output: &mut Vec<u8>) -> Result<()> {
    // A cached statement has the columns of the schema that it last ran on.
    let prepared = prepare_single_statement(connection, sql)?;
    write_columns(connection, &prepared, max_result_bytes, output)?;
    output.extend_from_slice(br#"],"changes":0"#);
    write_column_types(connection, &prepared, max_result_bytes, output)?;
    let description = StatementDescription {
        parameters: (1..=prepared.parameter_count())
            .map(|index| prepared.parameter_name(index).map(From::from))
            .collect(),
        is_explain: prepared.is_explain() != 0,
        is_read_only: prepared.readonly(),
    };
    output.extend_from_slice(br#","description":"#);
    write_json(&description, output);
    output.push(b'}');
    check_result_size(output.len(), max_result_bytes)
}

fn write_column_types(
    connection: &Connection,
    prepared: &rusqlite::Statement<'_>,
    max_result_bytes: usize,
    output: &mut Vec<u8>,
) -> Result<()> {
    output.extend_from_slice(br#","column_types":["#);
    for (index, column_type) in list_column_types(connection, prepared).enumerate() {
        if index > 0 {
            output.push(b',');
        }
        reserve_output(output, column_type.as_ref().map_or(0, String::len), max_result_bytes)?;
        write_json(&column_type, output);
    }
    output.push(b']');
    Ok(())
}

/// Writes a result up to its first row, and returns the number of columns.
fn write_columns(
    connection: &Connection,
    prepared: &rusqlite::Statement<'_>,
    max_result_bytes: usize,
    output: &mut Vec<u8>,
) -> Result<usize> {
    output.extend_from_slice(br#"{"columns":["#);
    let (first_name_offset, mut result) = (output.len(), Ok(()));
    visit_column_names(connection, prepared, |name| {
        if result.is_ok() {
            result = reserve_output(output, get_min_json_size(ValueRef::Text(name.as_bytes())), max_result_bytes);
        }
        if result.is_ok() {
            if output.len() > first_name_offset {
                output.push(b',');
            }
            write_json(&name, output);
        }
    });
    output.extend_from_slice(br#"],"rows":["#);
    result.map(|()| prepared.column_count())
}

/// Grows `output` ahead of a value, so that the limits are checked before the memory is taken.
fn reserve_output(output: &mut Vec<u8>, value_bytes: usize, max_result_bytes: usize) -> Result<()> {
    let needed_bytes = output.len() + value_bytes + SCALAR_BYTES;
    if needed_bytes > output.capacity() {
        check_result_size(output.len() + value_bytes, max_result_bytes)?;
        let capacity = (2 * output.capacity()).min(max_result_bytes + SCALAR_BYTES).max(needed_bytes);
        reserve_transaction_memory(capacity - output.capacity())
            .map_err(|limit| Error::limit_exceeded(limit.to_string()))?;
        output.reserve_exact(capacity - output.len());
    }
    Ok(())
}

fn check_result_size(size_bytes: usize, max_result_bytes: usize) -> Result<()> {
    if size_bytes > max_result_bytes {
        return Err(Error::limit_exceeded(format!("results exceed the limit of {max_result_bytes} bytes")));
    }
    Ok(())
}
