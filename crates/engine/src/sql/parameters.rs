//! Binds the values of a request to the parameters of a statement. A missing or unused value is an error, never NULL.

use std::collections::{BTreeMap, BTreeSet};

use quirelog_api::sql::{Parameters, SqlValue};
use rusqlite::Statement;

use crate::error::{Error, ErrorCode, Result};

/// Encloses the index of a parameter in `find_unused_index`.
const MARKER: char = '\u{1}';

/// Which value of an array a parameter such as `$2` gets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ArrayBinding {
    ByNumber,
    /// In the order of first appearance, as releases up to 0.3.0 did. Only for statements that one of those has stored.
    ByIndex,
}

pub(super) fn bind_parameters(
    sql: &str,
    parameters: &Parameters<'_>,
    binding: ArrayBinding,
    prepared: &mut Statement<'_>,
) -> Result<()> {
    match parameters {
        Parameters::Positional(values) => bind_array(sql, values, binding, prepared),
        Parameters::Named(values) => bind_object(values, prepared),
    }
}

fn bind_array(sql: &str, values: &[SqlValue<'_>], binding: ArrayBinding, prepared: &mut Statement<'_>) -> Result<()> {
    let (parameter_count, value_count) = (prepared.parameter_count(), values.len());
    if value_count != parameter_count {
        return Err(create_error(format!("expected {parameter_count} params, but got {value_count}")));
    }
    if binding == ArrayBinding::ByIndex {
        return Ok((1..).zip(values).try_for_each(|(index, value)| prepared.raw_bind_parameter(index, value))?);
    }
    let (mut has_unnamed_index, mut has_explicit_index, mut has_other_number) = (false, false, false);
    for (index, value) in (1..).zip(values) {
        let name = prepared.parameter_name(index);
        // SQLite takes PostgreSQL's `$2::int` for one name, and casts nothing.
        if let Some(name) =
            name.filter(|name| name.split_once("::").is_some_and(|(start, _)| parse_number(start).is_some()))
        {
            return Err(create_error(format!(
                "parameter {name} has a cast that SQLite lacks; use CAST(value AS type)"
            )));
        }
        has_unnamed_index |= name.is_none();
        has_explicit_index |= name.is_some_and(|name| name.starts_with('?'));
        has_other_number |= name.and_then(parse_number).is_some_and(|number| number != index);
        prepared.raw_bind_parameter(index, value)?;
    }
    if has_other_number {
        return bind_by_number(sql, values, prepared);
    }
    if has_unnamed_index && has_explicit_index {
        if let Some(index) = find_unused_index(prepared)? {
            return Err(create_error(format!("the statement has no parameter for value {index} of params")));
        }
        (1..).zip(values).try_for_each(|(index, value)| prepared.raw_bind_parameter(index, value))?;
    }
    Ok(())
}

/// For SQLite, `$2` is a name, whose index depends on where it first appears.
fn bind_by_number(sql: &str, values: &[SqlValue<'_>], prepared: &mut Statement<'_>) -> Result<()> {
    if has_question_mark_parameter(sql, prepared)? {
        return Err(create_error("the statement mixes ? with numbered parameters; use one style".to_owned()));
    }
    let mut unused_numbers: BTreeSet<_> = (1..=values.len()).collect();
    for index in 1..=values.len() {
        let name = prepared.parameter_name(index).unwrap_or("?");
        let Some(number) = parse_number(name) else {
            return Err(create_error(format!("the statement mixes {name} with numbered parameters; use one style")));
        };
        if !unused_numbers.remove(&number) {
            return Err(create_error(format!(
                "parameter {name} does not fit the numbers 1 to {} of params",
                values.len()
            )));
        }
        prepared.raw_bind_parameter(index, &values[number - 1])?;
    }
    Ok(())
}

/// A `?1` that follows `$2` shares its index and has no name. Only literals and comments keep a `?` in the expanded text.
fn has_question_mark_parameter(sql: &str, prepared: &mut Statement<'_>) -> Result<bool> {
    if !sql.contains('?') {
        return Ok(false);
    }
    prepared.clear_bindings();
    // The expanded text omits the comments after the statement's semicolon.
    let expanded_sql = expand_sql(prepared)?;
    let mut segments = expanded_sql.split_inclusive(';').zip(sql.split_inclusive(';'));
    Ok(segments.any(|(expanded, original)| expanded.matches('?').count() < original.matches('?').count()))
}

fn expand_sql(prepared: &Statement<'_>) -> Result<String> {
    prepared.expanded_sql().ok_or_else(|| Error::limit_exceeded("the statement is too long"))
}

/// Returns the digits that follow the one-byte prefix of `name`.
fn parse_number(name: &str) -> Option<usize> {
    name.get(1..)?.parse().ok()
}

/// SQLite reports no name both for `?` and for an index that `?N` skips. Only the first shows in the expanded text.
fn find_unused_index(prepared: &mut Statement<'_>) -> Result<Option<usize>> {
    let indexes = 1..=prepared.parameter_count();
    indexes.clone().try_for_each(|index| prepared.raw_bind_parameter(index, format!("{MARKER}{index}{MARKER}")))?;
    let sql = expand_sql(prepared)?;
    let used_indexes: BTreeSet<usize> = sql.split(MARKER).filter_map(|text| text.parse().ok()).collect();
    Ok(indexes.into_iter().find(|index| !used_indexes.contains(index)))
}

fn bind_object(values: &BTreeMap<String, SqlValue<'_>>, prepared: &mut Statement<'_>) -> Result<()> {
    let mut unused_names: BTreeSet<_> = values.keys().collect();
    for index in 1..=prepared.parameter_count() {
        let name = prepared.parameter_name(index);
        let name = name.ok_or_else(|| create_error(format!("parameter {index} has no name to bind by")))?;
        // The client may leave out the one-byte prefix (`:`, `@`, `$` or `?`).
        let entry = values.get_key_value(name).or_else(|| values.get_key_value(&name[1..]));
        let (key, value) = entry.ok_or_else(|| create_error(format!("params has no value for {name}")))?;
        unused_names.remove(key);
        prepared.raw_bind_parameter(index, value)?;
    }
    unused_names
        .first()
        .map_or(Ok(()), |name| Err(create_error(format!("the statement has no parameter named {name:?}"))))
}

fn create_error(detail: String) -> Error {
    Error::new(ErrorCode::SqlError, detail)
}
