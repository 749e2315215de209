//! Whether the schema has one of the engine's objects, which most steps ask.
//!
//! `sqlite_schema` has no index, so the query reads all its pages. A pooled connection serves only databases in which it has
//! the same rows, so the connection keeps the answer.

use std::cell::Cell;

use rusqlite::Connection;

use super::counters::find_context;

const CACHED_NAME_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct ObjectLookups([Cell<Option<(&'static str, bool)>>; CACHED_NAME_COUNT]);

/// Whether `main.sqlite_schema` has a row with exactly this `name`. `connection` need not be a pooled one.
pub fn has_schema_object(connection: &Connection, name: &'static str) -> rusqlite::Result<bool> {
    // DDL has changed the rows, or a blob handle may have.
    let context = find_context(connection).filter(|context| {
        !context.sandbox.has_compiled_ddl.get() && !context.sandbox.is_active.get() && !context.is_rolled_back.get()
    });
    let entry = context.and_then(|context| {
        context.object_lookups.0.iter().find(|entry| entry.get().is_none_or(|(cached_name, _)| cached_name == name))
    });
    if let Some((_, exists)) = entry.and_then(Cell::get) {
        return Ok(exists);
    }
    let exists = connection.prepare_cached("SELECT 1 FROM main.sqlite_schema WHERE name = ?1")?.exists([name])?;
    if let Some(entry) = entry.filter(|_| context.is_some_and(|context| !context.has_failed())) {
        entry.set(Some((name, exists)));
    }
    Ok(exists)
}
