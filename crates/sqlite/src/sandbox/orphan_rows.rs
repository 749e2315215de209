//! Lists the foreign key violations of an imported file, so that the repair of one cannot hide a new one.
//!
//! SQLite only counts a transaction's violations, and subtracts each one that disappears, however old it is. A count of
//! zero therefore proves that there is no new violation only if all the old ones remain. A database without violations
//! has no list, and costs nothing.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::types::ValueRef;
use rusqlite::{Connection, ErrorCode};

use super::foreign_keys::{ForeignKey, Schema};
use super::{get_lossy_text, quote_identifier};

/// The only engine table that a clone keeps. An import always builds its own.
pub const ORPHAN_TABLE: &str = "_quirelog_orphan_rows";

pub(crate) fn has_orphan_table(connection: &Connection) -> rusqlite::Result<bool> {
    connection.table_exists(Some("main"), ORPHAN_TABLE)
}

/// Replaces the list in `target` with the violations in `source`, which has the same user tables.
pub(crate) fn record_orphan_rows(source: &Connection, target: &Connection) -> rusqlite::Result<()> {
    let (schema, mut row_count) = (Schema::read(source)?, 0);
    if has_orphan_table(target)? {
        target.execute(&format!("DELETE FROM main.{ORPHAN_TABLE}"), [])?;
    }
    let keys: BTreeMap<_, _> = schema.keys.iter().map(|key| (key.describe(), key)).collect();
    let create_sql = format!(
        "CREATE TABLE IF NOT EXISTS main.{ORPHAN_TABLE} (
            child TEXT NOT NULL, foreign_key TEXT NOT NULL, locator, key_values TEXT NOT NULL
        )"
    );
    let insert_sql = format!("INSERT INTO main.{ORPHAN_TABLE} VALUES (?, ?, ?, ?)");
    for (description, key) in keys {
        let Some(query) = skip_unreadable(schema.build_violation_query(key, &find_locator(source, key)?))? else {
            continue;
        };
        let Some(mut statement) = skip_unreadable(source.prepare(&query))? else { continue };
        let mut rows = statement.query([])?;
        while let Some(row) = skip_unreadable(rows.next())?.flatten() {
            if row_count == 0 {
                target.execute(&create_sql, [])?;
            }
            let parameters = (&key.child, &description, row.get_ref(1)?, row.get_ref(0)?);
            row_count += target.prepare_cached(&insert_sql)?.execute(parameters)?;
        }
    }
    if row_count == 0 && has_orphan_table(target)? {
        target.execute(&format!("DROP TABLE main.{ORPHAN_TABLE}"), [])?;
    }
    Ok(())
}

/// An import does not check the pages of user tables, and no step can repair a row that it cannot read.
fn skip_unreadable<T>(result: rusqlite::Result<T>) -> rusqlite::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.sqlite_error_code(), Some(ErrorCode::DatabaseCorrupt | ErrorCode::Unknown)) => {
            Ok(None)
        }
        Err(rusqlite::Error::SqlInputError { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// Whether each listed row is still where it was, and still violates its key with the same values.
pub(crate) fn are_orphan_rows_unchanged(connection: &Connection) -> rusqlite::Result<bool> {
    let (mut children, mut expected_values) = (BTreeSet::new(), BTreeMap::<String, Vec<Vec<u8>>>::new());
    let mut statement =
        connection.prepare_cached(&format!("SELECT child, foreign_key, key_values FROM main.{ORPHAN_TABLE}"))?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        children.insert(row.get::<_, String>(0)?);
        expected_values.entry(row.get(1)?).or_default().push(copy_bytes(row.get_ref(2)?));
    }
    let schema = Schema::read_keys_of(connection, |table| children.contains(table))?;
    for (description, mut expected) in expected_values {
        let Some(key) = schema.keys.iter().find(|key| key.describe() == description) else { return Ok(false) };
        let locator = find_locator(connection, key)?;
        let query = schema.build_violation_query(key, &locator)?;
        let query = format!("{query} AND {locator} IN (SELECT locator FROM main.{ORPHAN_TABLE} WHERE foreign_key = ?)");
        let mut actual: Vec<_> = (connection.prepare_cached(&query)?)
            .query_map([description], |row| row.get_ref(0).map(copy_bytes))?
            .collect::<rusqlite::Result<_>>()?;
        actual.sort();
        expected.sort();
        if actual != expected {
            return Ok(false);
        }
    }
    Ok(true)
}

fn copy_bytes(value: ValueRef<'_>) -> Vec<u8> {
    value.as_bytes().unwrap_or_default().to_vec()
}

/// Returns the expression by which the child table's B-tree finds a row.
fn find_locator(connection: &Connection, key: &ForeignKey) -> rusqlite::Result<String> {
    // `index_info` reports a WITHOUT ROWID table's primary key, and nothing for another table.
    let mut first_column = None;
    connection.pragma(Some("main"), "index_info", &key.child, |row| {
        first_column.get_or_insert(get_lossy_text(row, "name")?);
        Ok(())
    })?;
    Ok(format!("child.{}", first_column.as_deref().map_or("_rowid_".into(), quote_identifier)))
}
