//! Finds writable blob handles on the tables that user code may not write.
//!
//! `sqlite3_blob_open` does not call the authorizer, and SQLite traces a handle's statement without the name of its
//! table. But the handle's cursor keeps that table's root page in the cache, so the table is the one whose root page
//! cannot be evicted. The root page of `sqlite_schema` is never evicted, so its rows are compared instead.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use rusqlite::{Connection, ffi};

use super::{get_lossy_text, is_reserved_name, quote_identifier};
use crate::error::create_sql_error;

#[derive(Default)]
pub(crate) struct BlobHandles {
    /// Cleared by a read of the page with this number from the database file.
    expected_page_number: Cell<Option<u32>>,
    /// `None` until the step opens a writable handle.
    last_schema: Cell<Option<SchemaState>>,
}

#[derive(Clone, Copy)]
struct SchemaState {
    version: i64,
    row_hash: u64,
    has_writable_handle: bool,
}

impl BlobHandles {
    pub fn observe_page_read(&self, number: u32) {
        self.expected_page_number.update(|expected| expected.filter(|expected| *expected != number));
    }

    /// Fails if a cursor is open on an engine table or a shadow table. A writable handle must have just been opened.
    pub fn check_new_handle(&self, connection: &Connection) -> rusqlite::Result<()> {
        self.compare_schema(connection, true)?;
        let tables = list_protected_tables(connection)?;
        connection.cache_flush()?;
        connection.release_memory()?;
        for (table, root_page_number) in tables {
            let sql = format!("SELECT 1 FROM main.{} NOT INDEXED", quote_identifier(&table));
            self.expected_page_number.set(Some(root_page_number));
            let result = connection.prepare(&sql).and_then(|mut statement| statement.exists([]));
            let is_cached = self.expected_page_number.take().is_some();
            result?;
            if is_cached {
                let message =
                    format!("a writable blob handle is not allowed on table {table}, or while it is being read");
                return Err(create_sql_error(ffi::SQLITE_AUTH, message));
            }
        }
        Ok(())
    }

    /// Fails if a handle has written `sqlite_schema`. Must precede each statement that may change the schema's version.
    pub fn check_schema(
        &self,
        connection: &Connection,
        has_writable_handle: impl Fn() -> bool,
    ) -> rusqlite::Result<()> {
        self.last_schema.get().map_or(Ok(()), |_| self.compare_schema(connection, has_writable_handle()))
    }

    pub fn finish_step(&self, connection: &Connection) -> rusqlite::Result<()> {
        let result = self.check_schema(connection, || false);
        self.last_schema.take();
        result
    }

    fn compare_schema(&self, connection: &Connection, has_writable_handle: bool) -> rusqlite::Result<()> {
        let version = connection.pragma_query_value(Some("main"), "schema_version", |row| row.get(0))?;
        let mut hasher = DefaultHasher::new();
        let mut statement = connection.prepare("SELECT type, name, tbl_name, sql FROM main.sqlite_schema")?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            for index in 0..4 {
                row.get_ref(index)?.as_bytes().ok().hash(&mut hasher);
            }
        }
        let row_hash = hasher.finish();
        match self.last_schema.replace(Some(SchemaState { version, row_hash, has_writable_handle })) {
            // After DDL, a handle's write could not be told from the statement's.
            Some(last) if last.row_hash != row_hash && (last.version == version || last.has_writable_handle) => {
                let message = "a writable blob handle is not allowed on table sqlite_schema, or while DDL runs";
                Err(create_sql_error(ffi::SQLITE_AUTH, message))
            }
            _ => Ok(()),
        }
    }
}

/// Returns the name and the root page of each engine table and shadow table on which SQLite can open a handle.
fn list_protected_tables(connection: &Connection) -> rusqlite::Result<Vec<(String, u32)>> {
    let mut names = BTreeSet::new();
    connection.pragma_query(Some("main"), "table_list", |row| {
        let (name, kind) = (get_lossy_text(row, "name")?, get_lossy_text(row, "type")?);
        if !row.get::<_, bool>("wr")? && (kind == "shadow" || (kind == "table" && is_reserved_name(&name))) {
            names.insert(name.to_ascii_lowercase());
        }
        Ok(())
    })?;
    let mut tables = connection
        .prepare("SELECT name, rootpage FROM main.sqlite_schema WHERE lower(type) = 'table'")?
        .query_map([], |row| Ok((get_lossy_text(row, "name")?.to_ascii_lowercase(), row.get(1).unwrap_or_default())))?
        .collect::<rusqlite::Result<Vec<_>>>()?;
    tables.retain(|(name, _)| names.contains(name));
    Ok(tables)
}
