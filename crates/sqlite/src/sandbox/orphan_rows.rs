//! Lists the foreign key violations of an imported file, so that the repair of one cannot hide a new one.
//!
//! SQLite only counts a transaction's violations, and subtracts each one that disappears, however old it is. A count of
//! zero therefore proves that there is no new violation only if all the old ones remain. A database without violations
//! has no list, and costs nothing.
//!
//! A key that SQLite cannot enforce never changes the count. In place of its violations the list has one row without
//! values, so that the step that makes the key enforceable lists them.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};

use rusqlite::types::Null;
use rusqlite::{Connection, ErrorCode, OptionalExtension, ToSql};

use super::enforcement::UncheckedChanges;
use super::foreign_keys::{ForeignKey, Schema};
use super::{get_lossy_text, quote_identifier};

/// The only engine table that a clone keeps. An import always builds its own.
pub const ORPHAN_TABLE: &str = "_quirelog_orphan_rows";

pub(crate) fn has_orphan_table(connection: &Connection) -> rusqlite::Result<bool> {
    connection.table_exists(Some("main"), ORPHAN_TABLE)
}

/// Adds the violations in `source` to the list in `target`, which has the same user tables and no list.
pub(crate) fn record_orphan_rows(source: &Connection, target: &Connection) -> rusqlite::Result<()> {
    record_selected_keys(source, target, |_, _| true)
}

/// `is_selected` takes a key and its description.
fn record_selected_keys(
    source: &Connection,
    target: &Connection,
    is_selected: impl Fn(&ForeignKey, &str) -> bool,
) -> rusqlite::Result<()> {
    let (schema, mut row_count) = (Schema::read(source)?, 0_i64);
    let keys: BTreeMap<_, _> = schema.keys.iter().map(|key| (key.describe(), key)).collect();
    let create_sql = format!(
        "CREATE TABLE IF NOT EXISTS main.{ORPHAN_TABLE} (
            foreign_key TEXT, number INTEGER, child TEXT NOT NULL, locator, key_values TEXT,
            PRIMARY KEY (foreign_key, number)
        ) WITHOUT ROWID"
    );
    let insert_sql = format!("INSERT INTO main.{ORPHAN_TABLE} VALUES (?, ?, ?, ?, ?)");
    for (description, key) in keys.into_iter().filter(|(description, key)| is_selected(key, description)) {
        let mut insert_row = |locator: &dyn ToSql, values: &dyn ToSql| {
            if row_count == 0 {
                target.execute(&create_sql, [])?;
            }
            row_count += 1;
            target.prepare_cached(&insert_sql)?.execute((&description, row_count, &key.child, locator, values))
        };
        if skip_unreadable(schema.is_enforceable(key))? != Some(true) {
            if skip_unreadable(schema.has_references(key))? == Some(true) {
                insert_row(&Null, &Null)?;
            }
            continue;
        }
        let Some(query) = skip_unreadable(schema.build_violation_query(key, &find_locator(source, key)?))? else {
            continue;
        };
        let Some(mut statement) = skip_unreadable(source.prepare(&query))? else { continue };
        let mut rows = statement.query([])?;
        while let Some(row) = skip_unreadable(rows.next())?.flatten() {
            insert_row(&row.get_ref(1)?, &row.get_ref(0)?)?;
        }
    }
    Ok(())
}

/// An import does not check the pages of user tables, and no step can repair a row that it cannot read.
pub(super) fn skip_unreadable<T>(result: rusqlite::Result<T>) -> rusqlite::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.sqlite_error_code(), Some(ErrorCode::DatabaseCorrupt | ErrorCode::Unknown)) => {
            Ok(None)
        }
        Err(rusqlite::Error::SqlInputError { .. }) => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) struct StepChanges<'a> {
    /// The tables that the step may have written, altered, dropped, or dropped an index of.
    pub targets: &'a BTreeSet<String>,
    pub unchecked: Option<&'a UncheckedChanges>,
    pub has_run_ddl: bool,
}

/// The part of the list that a step has made wrong. Keys are identified by their descriptions.
#[derive(Default)]
pub(crate) struct OutdatedKeys {
    /// Listed keys whose rows must be replaced.
    outdated: BTreeSet<String>,
    /// The other listed keys.
    current: BTreeSet<String>,
    /// Listed violations may now belong to a table whose name the authorizer has not seen.
    may_be_renamed: bool,
}

/// Returns `None` if the list is still correct. Reads the rows of a key only if the step has changed one of its tables.
pub(crate) fn find_outdated_keys(
    connection: &Connection,
    changes: &StepChanges,
) -> rusqlite::Result<Option<OutdatedKeys>> {
    let listed_keys = read_listed_keys(connection)?;
    let schema = Schema::read_keys_of(connection, |table| listed_keys.iter().any(|key| key.child == table))?;
    let may_be_renamed = changes.unchecked.is_some_and(|changes| !changes.renamed_tables.is_empty());
    let may_have_moved_rows =
        may_be_renamed || changes.unchecked.is_some_and(|changes| changes.has_disabled_enforcement);
    let mut keys = OutdatedKeys { may_be_renamed, ..OutdatedKeys::default() };
    for ListedKey { description, has_rows, .. } in listed_keys {
        let Some(key) = schema.keys.iter().find(|key| key.describe() == description) else {
            keys.may_be_renamed = true;
            keys.outdated.insert(description);
            continue;
        };
        let is_outdated = if has_rows {
            involves_any(key, changes.targets)
                && !(schema.is_enforceable(key)? && are_orphan_rows_unchanged(connection, &schema, key)?)
        } else {
            // DDL on the parent may have made the key enforceable for a part of the step.
            (may_have_moved_rows && involves_any(key, changes.targets))
                || (changes.has_run_ddl
                    && (changes.targets.contains(&key.parent)
                        || skip_unreadable(schema.is_enforceable(key))? == Some(true)))
        };
        if is_outdated { &mut keys.outdated } else { &mut keys.current }.insert(description);
    }
    Ok((!keys.outdated.is_empty()).then_some(keys))
}

impl OutdatedKeys {
    /// Corrects the list, and drops it with its last row. `targets` is that of `StepChanges`.
    pub fn update_list(&self, connection: &Connection, targets: &BTreeSet<String>) -> rusqlite::Result<()> {
        for description in &self.outdated {
            connection.execute(&format!("DELETE FROM main.{ORPHAN_TABLE} WHERE foreign_key = ?"), [description])?;
        }
        record_selected_keys(connection, connection, |key, description| {
            !self.current.contains(description)
                && (self.may_be_renamed || self.outdated.contains(description) || involves_any(key, targets))
        })?;
        if !connection.prepare(&format!("SELECT 1 FROM main.{ORPHAN_TABLE}"))?.exists([])? {
            connection.execute(&format!("DROP TABLE main.{ORPHAN_TABLE}"), [])?;
        }
        Ok(())
    }
}

fn involves_any(key: &ForeignKey, tables: &BTreeSet<String>) -> bool {
    tables.contains(&key.child) || tables.contains(&key.parent)
}

struct ListedKey {
    description: String,
    child: String,
    /// False if the key was not enforceable.
    has_rows: bool,
}

/// Reads one row of each key.
fn read_listed_keys(connection: &Connection) -> rusqlite::Result<Vec<ListedKey>> {
    let mut statement = connection.prepare_cached(&format!(
        "SELECT foreign_key, child, key_values IS NOT NULL FROM main.{ORPHAN_TABLE}
         WHERE foreign_key > ? ORDER BY foreign_key LIMIT 1"
    ))?;
    let mut keys: Vec<ListedKey> = Vec::new();
    loop {
        let key = statement.query_row([keys.last().map_or("", |key| &key.description)], |row| {
            Ok(ListedKey { description: row.get(0)?, child: row.get(1)?, has_rows: row.get(2)? })
        });
        let Some(key) = key.optional()? else { return Ok(keys) };
        keys.push(key);
    }
}

/// Whether each listed row of `key` is still where it was, and still violates it with the same values.
fn are_orphan_rows_unchanged(connection: &Connection, schema: &Schema, key: &ForeignKey) -> rusqlite::Result<bool> {
    let (hasher, description) = (RandomState::new(), key.describe());
    // The sum does not depend on the order of the rows, and takes no memory.
    let sum_hashes = |query: String| {
        (connection.prepare_cached(&query)?)
            .query_map([&description], |row| Ok(hasher.hash_one(row.get_ref(0)?.as_bytes().unwrap_or_default())))?
            .map(|hash| hash.map(u128::from))
            .sum::<rusqlite::Result<u128>>()
    };
    let (locator, listed_rows) = (find_locator(connection, key)?, format!("main.{ORPHAN_TABLE} WHERE foreign_key = ?"));
    let query = schema.build_violation_query(key, &locator)?;
    Ok(sum_hashes(format!("{query} AND {locator} IN (SELECT locator FROM {listed_rows})"))?
        == sum_hashes(format!("SELECT key_values FROM {listed_rows}"))?)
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
