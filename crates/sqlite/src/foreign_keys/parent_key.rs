//! Finds the columns that a foreign key refers to, and the index through which SQLite enforces it.
//!
//! The rules are those of `sqlite3FkLocateIndex`. Without such an index SQLite refuses each statement that would have
//! to check the key, with "foreign key mismatch" or "no such table".

use rusqlite::Connection;

use super::schema::ForeignKey;
use crate::sandbox::{get_lossy_text, quote_identifier};

/// The columns are in the order of the child's.
#[derive(PartialEq)]
pub(super) enum ParentKey {
    /// The parent table or a column of the key does not exist.
    Missing,
    Unindexed(Vec<String>),
    Indexed(Vec<IndexedColumn>),
}

impl ParentKey {
    pub fn list_names(&self) -> Vec<String> {
        match self {
            Self::Missing => Vec::new(),
            Self::Unindexed(names) => names.clone(),
            Self::Indexed(columns) => columns.iter().map(|column| column.name.clone()).collect(),
        }
    }
}

#[derive(PartialEq)]
pub(super) struct IndexedColumn {
    pub name: String,
    pub collation: String,
}

impl IndexedColumn {
    /// The column of the table `parent`, with the collation of its index.
    pub fn build_operand(&self) -> String {
        format!("parent.{} COLLATE {}", quote_identifier(&self.name), quote_identifier(&self.collation))
    }
}

/// The parent table of `key` must exist.
pub(super) fn resolve_parent_key(connection: &Connection, key: &ForeignKey) -> rusqlite::Result<ParentKey> {
    let mut columns: Vec<(i64, String)> = Vec::new();
    connection.pragma(Some("main"), "table_xinfo", &key.parent, |row| {
        columns.push((row.get("pk")?, get_lossy_text(row, "name")?.to_ascii_lowercase()));
        Ok(())
    })?;
    columns.sort();
    let primary_key: Vec<_> = columns.iter().filter(|column| column.0 > 0).map(|column| column.1.clone()).collect();
    let is_implicit = key.parent_columns.is_empty();
    let names = if is_implicit { &primary_key } else { &key.parent_columns };

    let (mut unique_indexes, mut has_primary_index) = (Vec::new(), false);
    connection.pragma(Some("main"), "index_list", &key.parent, |row| {
        let is_primary = get_lossy_text(row, "origin")? == "pk";
        has_primary_index |= is_primary;
        if row.get("unique")? && !row.get::<_, bool>("partial")? && (is_primary || !is_implicit) {
            unique_indexes.push(get_lossy_text(row, "name")?);
        }
        Ok(())
    })?;
    // A primary key without an index is the rowid.
    if !has_primary_index && key.child_columns.len() == 1 && primary_key.len() == 1 && *names == primary_key {
        return Ok(ParentKey::Indexed(vec![IndexedColumn { name: names[0].clone(), collation: "BINARY".to_owned() }]));
    }
    for index in unique_indexes {
        let Some(mut indexed_columns) = read_index_columns(connection, &index)? else { continue };
        if indexed_columns.len() != key.child_columns.len() {
            continue;
        }
        if !is_implicit {
            indexed_columns.sort_by_key(|column| names.iter().position(|name| *name == column.name));
            if !indexed_columns.iter().map(|column| &column.name).eq(names)
                || !has_default_collations(connection, &key.parent, &indexed_columns)?
            {
                continue;
            }
        }
        return Ok(ParentKey::Indexed(indexed_columns));
    }
    let has_columns = names.iter().all(|name| columns.iter().any(|column| column.1 == *name));
    Ok(match has_columns && names.len() == key.child_columns.len() {
        true => ParentKey::Unindexed(names.clone()),
        false => ParentKey::Missing,
    })
}

/// Returns `None` if `index` has an expression.
pub(super) fn read_index_columns(connection: &Connection, index: &str) -> rusqlite::Result<Option<Vec<IndexedColumn>>> {
    let mut columns = Vec::new();
    connection.pragma(Some("main"), "index_xinfo", index, |row| {
        if row.get("key")? {
            let collation = get_lossy_text(row, "coll")?;
            let name = get_lossy_text(row, "name").ok();
            columns.push(name.map(|name| IndexedColumn { name: name.to_ascii_lowercase(), collation }));
        }
        Ok(())
    })?;
    Ok(columns.into_iter().collect())
}

fn has_default_collations(connection: &Connection, table: &str, columns: &[IndexedColumn]) -> rusqlite::Result<bool> {
    for column in columns {
        if !read_column_collation(connection, table, &column.name)?.eq_ignore_ascii_case(&column.collation) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn read_column_collation(connection: &Connection, table: &str, column: &str) -> rusqlite::Result<String> {
    let (_, collation, ..) = connection.column_metadata(Some("main"), table, column)?;
    Ok(collation.as_deref().unwrap_or(c"BINARY").to_string_lossy().into_owned())
}
