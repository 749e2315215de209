//! Splits an uploaded SQLite file into pages as it arrives, and validates the result.

use std::sync::Arc;

use bytes::Bytes;
use quirelog_format::{Page, PageNumber, PageSource, WriteSet};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ffi};

use crate::error::create_sql_error;
use crate::foreign_keys::DROP_ORPHAN_LIST_SQL;
use crate::pool::is_valid_page_size;
use crate::sandbox::{check_engine_table_dependents, count_reserved_objects, get_lossy_text, quote_identifier};
use crate::schema::{HEADER_SIZE_BYTES, decode_integer};
use crate::structure::SchemaRows;
use crate::{ConnectionPool, Error, LimitExceeded, Limits, StructureMark, Transaction};

const MAGIC: &[u8] = b"SQLite format 3\0";

impl ConnectionPool {
    /// Validates the structure and the schema of the imported database `source`, and runs `body` on it as a write transaction, without
    /// triggers or foreign keys. Each check of the schema has the execution timeout of `limits`, also if `body` changes its own.
    pub fn import<T, E>(
        &self,
        source: Arc<dyn PageSource>,
        limits: &Limits,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<(T, Option<WriteSet>), Error<E>> {
        let timeout = limits.execution_timeout;
        let describe_failure = |error| match error {
            Error::Sqlite(error) => Error::InvalidDatabase(error.to_string()),
            Error::Timeout(timeout) => {
                Error::InvalidDatabase(format!("checking it exceeded the execution timeout of {timeout:?}"))
            }
            other => other,
        };
        self.check_structure(source.clone(), limits).map_err(|failure| describe_failure(failure.widen()))?;
        let result = self.create_database().write(source, limits, |transaction| {
            let has_engine_objects = |transaction: &Transaction<'_>| {
                count_reserved_objects(transaction.get_engine_connection(), "main")
                    .map(|count| count > 0)
                    .map_err(Error::Sqlite)
            };
            let check_tables = |transaction: &Transaction<'_>| {
                transaction.inspect_schema(timeout, check_user_tables).map_err(Error::Sqlite)
            };
            let read_rows = |transaction: &Transaction<'_>| SchemaRows::read(transaction.get_engine_connection());
            read_rows(transaction).and_then(|rows| transaction.rewrite_schema_rows(rows)).map_err(Error::Sqlite)?;
            check_engine_table_dependents(transaction.get_engine_connection()).map_err(Error::Sqlite)?;
            let is_export = has_engine_objects(transaction)?;
            if !is_export {
                check_tables(transaction)?;
            }
            set_user_actions_enabled(transaction.get_engine_connection(), false).map_err(Error::Sqlite)?;
            transaction.get_engine_connection().execute_batch(DROP_ORPHAN_LIST_SQL).map_err(Error::Sqlite)?;
            let value = body(transaction).map_err(Error::Body)?;
            read_rows(transaction)
                .and_then(|rows| rows.check_engine_objects(transaction.get_engine_connection()))
                .map_err(Error::Sqlite)?;
            // The export of a session can always be restored with its engine tables.
            if is_export && !has_engine_objects(transaction)? {
                set_user_actions_enabled(transaction.get_engine_connection(), true).map_err(Error::Sqlite)?;
                check_tables(transaction)?;
            }
            Ok(value)
        });
        result.map_err(|error| describe_failure(error.replace_body(|inner| inner)))
    }
}

/// Turns triggers and foreign key actions on or off. Dropping a table deletes its statistics, which a schema can attach
/// them to. The connection is not reused after a change.
pub fn set_user_actions_enabled(connection: &Connection, is_enabled: bool) -> rusqlite::Result<()> {
    [DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY]
        .into_iter()
        .try_for_each(|option| connection.set_db_config(option, is_enabled).map(drop))
}

fn check_user_tables(connection: &Connection) -> rusqlite::Result<()> {
    check_foreign_key_names(connection).and_then(|()| check_tables_are_writable(connection))
}

/// Fails if a foreign key involves a name that is not UTF-8, which the engine's own check of the key could not spell.
fn check_foreign_key_names(connection: &Connection) -> rusqlite::Result<()> {
    let mut statement = connection
        .prepare("SELECT name FROM sqlite_schema WHERE lower(type) = 'table' AND instr(lower(sql), 'references')")?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let (name, mut is_utf8) = (get_lossy_text(row, "name")?, row.get_ref(0)?.as_str().is_ok());
        connection.pragma(Some("main"), "foreign_key_list", &name, |key| {
            for column in ["table", "from", "to"] {
                is_utf8 &= key.get_ref(column)?.as_str_or_null().is_ok();
            }
            Ok(())
        })?;
        if !is_utf8 {
            let message =
                format!("a foreign key of table {name} uses a table or column name that is not UTF-8; rename it");
            return Err(create_sql_error(ffi::SQLITE_ERROR, message));
        }
    }
    Ok(())
}

/// Fails if writing a table needs a collation, function, module or tokenizer that only the file's application has.
fn check_tables_are_writable(connection: &Connection) -> rusqlite::Result<()> {
    const MISSING_EXTENSION_ERRORS: [&str; 5] =
        ["no such collation sequence", "no such function", "unknown function", "no such module", "no such tokenizer"];
    let tables: Vec<_> = connection
        .prepare("SELECT name, rootpage < 2 FROM sqlite_schema WHERE lower(type) = 'table'")?
        .query_map([], |row| Ok((get_lossy_text(row, "name")?, row.get::<_, Option<bool>>(1)? != Some(false))))?
        .collect::<rusqlite::Result<_>>()?;
    for (table, is_virtual) in tables {
        for error in list_write_errors(connection, &table, is_virtual) {
            let cause = match error {
                rusqlite::Error::SqlInputError { msg, .. } => msg,
                error => error.to_string(),
            };
            if MISSING_EXTENSION_ERRORS.iter().any(|text| cause.contains(text)) {
                let remedy = "remove its use from the schema with the application that wrote the file";
                return Err(create_sql_error(
                    ffi::SQLITE_ERROR,
                    format!("table {table} cannot be written: {cause}; {remedy}"),
                ));
            }
        }
    }
    Ok(())
}

/// Returns the errors of compiling an INSERT, an UPDATE and a DELETE, with their defaults, indexes, checks and triggers,
/// and a comparison in the collation of each column.
fn list_write_errors(connection: &Connection, table: &str, is_virtual: bool) -> Vec<rusqlite::Error> {
    let (mut assignments, mut comparisons) = (Vec::new(), Vec::new());
    let listing = connection.pragma(None, "table_info", table, |row| {
        let column = quote_identifier(&get_lossy_text(row, "name")?);
        assignments.push(format!("{column} = NULL"));
        comparisons.push(format!("{column} < 'a'"));
        Ok(())
    });
    let (table, assignments) = (quote_identifier(table), assignments.join(", "));
    let statements = [
        format!("INSERT INTO {table} DEFAULT VALUES"),
        format!("UPDATE {table} SET {assignments}"),
        format!("DELETE FROM {table}"),
        format!("SELECT {} FROM {table}", comparisons.join(", ")),
    ];
    // FTS5 loads its tokenizer only when a statement runs.
    let search_sql = format!("SELECT 1 FROM {table} WHERE {table}.{table} MATCH 'a'");
    let search_error = is_virtual.then(|| connection.query_row(&search_sql, [], |_| Ok(())).err()).flatten();
    listing
        .err()
        .into_iter()
        .chain(search_error)
        .chain(statements.iter().filter_map(|sql| connection.prepare(sql).err()))
        .collect()
}

/// Takes a database file in chunks of any size. A foreign or oversized file is refused as soon as its header is read.
pub struct FileSplitter {
    max_size_bytes: u64,
    received_bytes: u64,
    header: Option<Header>,
    partial_page: Vec<u8>,
    page_count: u32,
}

#[derive(Clone, Copy)]
struct Header {
    page_size: u32,
    /// `None` if SQLite would use the file's size instead. It then repairs the header at the first write.
    page_count: Option<u32>,
}

impl FileSplitter {
    pub fn new(limits: &Limits) -> Self {
        let max_size_bytes = limits.max_database_size_bytes;
        Self { max_size_bytes, received_bytes: 0, header: None, partial_page: Vec::new(), page_count: 0 }
    }

    /// Returns the pages that `chunk` completes. Bytes after the database's last page are ignored.
    pub fn split_chunk<E>(&mut self, mut chunk: &[u8]) -> Result<Vec<Page>, Error<E>> {
        self.received_bytes += chunk.len() as u64;
        self.check_size(self.received_bytes)?;
        let header = match self.header {
            Some(header) => header,
            None => {
                self.fill_partial_page(&mut chunk, HEADER_SIZE_BYTES);
                let Some(bytes) = self.partial_page.first_chunk_mut() else { return Ok(Vec::new()) };
                let header = normalize_header(bytes).map_err(Error::InvalidDatabase)?;
                self.check_size(u64::from(header.page_count.unwrap_or(0)) * u64::from(header.page_size))?;
                *self.header.insert(header)
            }
        };
        let mut pages = Vec::new();
        while self.page_count < header.page_count.unwrap_or(u32::MAX)
            && self.fill_partial_page(&mut chunk, header.page_size as usize)
        {
            self.page_count += 1;
            pages.push(Page::new(PageNumber(self.page_count), Bytes::from(std::mem::take(&mut self.partial_page))));
        }
        Ok(pages)
    }

    /// Call at the end of the file.
    pub fn check_complete<E>(&self) -> Result<(), Error<E>> {
        let size_bytes = self.received_bytes;
        let Some(Header { page_size, page_count }) = self.header else {
            return Err(Error::InvalidDatabase(format!("{size_bytes} bytes are too few for a SQLite header")));
        };
        let page_count = page_count.map_or(size_bytes.div_ceil(page_size.into()), u64::from);
        if page_count > self.page_count.into() {
            let reason = format!("it is truncated: {size_bytes} bytes for {page_count} pages of {page_size} bytes");
            return Err(Error::InvalidDatabase(reason));
        }
        Ok(())
    }

    /// Moves bytes from `chunk` until `partial_page` has `size_bytes`, and returns whether it has.
    fn fill_partial_page(&mut self, chunk: &mut &[u8], size_bytes: usize) -> bool {
        let missing_bytes = size_bytes - self.partial_page.len();
        let (taken, rest) = chunk.split_at(missing_bytes.min(chunk.len()));
        self.partial_page.reserve_exact(missing_bytes);
        self.partial_page.extend_from_slice(taken);
        *chunk = rest;
        taken.len() == missing_bytes
    }

    fn check_size<E>(&self, size_bytes: u64) -> Result<(), Error<E>> {
        if size_bytes > self.max_size_bytes {
            return Err(Error::Limit(LimitExceeded::DatabaseSize { limit_bytes: self.max_size_bytes }));
        }
        Ok(())
    }
}

/// Checks `header`, and switches it from WAL to rollback journal mode.
fn normalize_header(header: &mut [u8; HEADER_SIZE_BYTES]) -> Result<Header, String> {
    if !header.starts_with(MAGIC) {
        return Err("it does not start with \"SQLite format 3\" (another format, compressed or encrypted)".to_owned());
    }
    let page_size = match decode_integer(&header[16..18]) {
        1 => 65536,
        page_size => page_size,
    };
    if !is_valid_page_size(page_size) {
        return Err(format!("page size {page_size} is not a power of two from 512 to 65536"));
    }
    if header[18] > 2 || header[19] > 2 {
        return Err(format!("write version {} or read version {} is above 2", header[18], header[19]));
    }
    let encoding = decode_integer(&header[56..60]);
    if encoding > 3 {
        return Err(format!("text encoding {encoding} is not UTF-8, UTF-16le or UTF-16be"));
    }
    header[19] = 1;
    // Only a file that passes `ConnectionPool::import` becomes a session.
    StructureMark::WellFormed.write(header);
    // SQLite trusts the header's page count only if the change counter matches its copy at offset 92.
    let page_count = decode_integer(&header[28..32]);
    Ok(Header { page_size, page_count: (page_count != 0 && header[24..28] == header[92..96]).then_some(page_count) })
}
