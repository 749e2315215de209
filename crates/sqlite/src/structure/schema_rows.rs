//! Compares the rows of `sqlite_schema` with the objects that SQLite has parsed from them.
//!
//! SQLite reads `type`, `name` and `tbl_name` as C strings and ignores their letter case, but a `DROP` deletes rows by exact
//! comparison. The checks here therefore decide from the parsed schema, and the rows are rewritten to agree with it.

use std::collections::HashMap;

use rusqlite::config::DbConfig;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Params, ffi, params_from_iter};

use crate::error::create_sql_error;
use crate::ffi::{Handle, ParsedObject, list_parsed_objects};
use crate::sandbox::is_reserved_name;

/// The engine's only view is this text and a number.
const VERSION_VIEW_PREFIX: &str = "CREATE VIEW _quirelog_version(version) AS SELECT ";

struct SchemaRow {
    rowid: i64,
    object: ParsedObject,
    /// Whether the row has exactly the values of `object`.
    is_canonical: bool,
}

/// A schema in which rows and parsed objects correspond one to one, apart from copies of a view's row.
pub(crate) struct SchemaRows {
    rows: Vec<SchemaRow>,
    foreign_keys: Vec<ParsedObject>,
}

impl SchemaRows {
    /// Fails if a row defines no object of its own, as a duplicate does, or if an object has no row.
    pub fn read(connection: &Connection) -> rusqlite::Result<Self> {
        // SQLite takes a row without SQL for an automatic index, whatever its type.
        let mut listing = connection.prepare(
            "SELECT rowid, iif(length(CAST(sql AS TEXT)), CAST(type AS TEXT), 'index'), CAST(name AS TEXT), rootpage != 0 \
             FROM main.sqlite_schema NOT INDEXED",
        )?;
        // In UTF-16, text may differ from what its UTF-8 form converts back to.
        let mut comparison = connection.prepare(
            "SELECT 1 FROM main.sqlite_schema WHERE (type, name, tbl_name, rootpage, rowid) = (?, ?, ?, ?, ?)",
        )?;
        let keys = listing.query_map([], |row| {
            let get_bytes = |index| Ok::<_, rusqlite::Error>(row.get_ref(index)?.as_bytes()?);
            Ok((row.get(0)?, create_object_key(get_bytes(1)?, get_bytes(2)?), row.get(3)?))
        })?;
        let keys: Vec<(i64, _, bool)> = keys.collect::<rusqlite::Result<_>>()?;
        let (foreign_keys, objects): (Vec<_>, Vec<_>) =
            list_parsed_objects(connection).into_iter().partition(|object| object.kind == b"foreign key");
        let mut objects_by_key = HashMap::new();
        for object in objects {
            // SQLite accepts such an index while it loads a schema, and would answer every query of the schema from it.
            if object.table_name.eq_ignore_ascii_case(b"sqlite_master") {
                return Err(report_object(&object, "is attached to sqlite_schema"));
            }
            if let Some(other) = objects_by_key.insert(create_object_key(&object.kind, &object.name), object) {
                return Err(report_object(&other, "is defined twice"));
            }
        }
        let (mut rows, mut view_indexes) = (Vec::<SchemaRow>::new(), HashMap::<_, usize>::new());
        for (rowid, key, has_root_page) in keys {
            // SQLite skips a second `CREATE VIEW IF NOT EXISTS`, and a `DROP` deletes both rows if they are canonical.
            if let Some(&index) = view_indexes.get(&key)
                && comparison.exists(bind_row(&rows[index].object, rowid))?
            {
                continue;
            }
            // SQLite ignores the root page of a trigger, which `rewrite_rows` clears.
            let is_consistent =
                |object: &ParsedObject| object.root_page != 0 || !has_root_page || object.kind == b"trigger";
            let Some(object) = objects_by_key.remove(&key).filter(is_consistent) else {
                let message = format!(
                    "schema row {:?} is a duplicate, or its type or root page contradicts its SQL",
                    convert_text(&key.1)
                );
                return Err(create_sql_error(ffi::SQLITE_CORRUPT, message));
            };
            let is_canonical = comparison.exists(bind_row(&object, rowid))?;
            if object.kind == b"view" && !is_reserved_name(&convert_text(&object.name)) {
                view_indexes.insert(key, rows.len());
            }
            rows.push(SchemaRow { rowid, object, is_canonical });
        }
        match objects_by_key.values().min_by_key(|object| &object.name) {
            Some(object) => Err(report_object(object, "has no schema row")),
            None => Ok(Self { rows, foreign_keys }),
        }
    }

    pub fn is_canonical(&self) -> bool {
        self.rows.iter().all(|row| row.is_canonical)
    }

    pub fn list_root_pages(&self) -> Vec<u32> {
        let has_btree = |object: &&ParsedObject| match &*object.kind {
            b"table" if object.is_virtual => object.root_page != 0,
            kind => matches!(kind, b"table" | b"index"),
        };
        self.rows.iter().map(|row| &row.object).filter(has_btree).map(|object| object.root_page).collect()
    }

    /// Fails unless each object that has a reserved name, or is attached to one, is of a kind that the engine creates: an
    /// ordinary table without generated columns, an index on one, or the view of its version.
    pub fn check_engine_objects(&self, connection: &Connection) -> rusqlite::Result<()> {
        let is_reserved = |name: &[u8]| {
            let name = convert_text(name).to_ascii_lowercase();
            is_reserved_name(name.strip_prefix("sqlite_autoindex_").unwrap_or(&name))
        };
        let involves_engine = |object: &ParsedObject| is_reserved(&object.name) || is_reserved(&object.table_name);
        if let Some(key) = self.foreign_keys.iter().find(|key| involves_engine(key)) {
            return Err(report_object(key, "involves an engine table"));
        }
        for SchemaRow { rowid, object, is_canonical } in self.rows.iter().filter(|row| involves_engine(&row.object)) {
            let is_allowed = match &*object.kind {
                b"table" => {
                    is_reserved_name(&convert_text(&object.name))
                        && !object.is_virtual
                        && !has_generated_column(connection, &convert_text(&object.name))?
                }
                b"index" => is_reserved(&object.table_name) && is_reserved(&object.name),
                b"view" => is_version_view(connection, *rowid)?,
                _ => false,
            };
            if !(is_allowed && *is_canonical) {
                return Err(report_object(object, "replaces or is attached to an engine table"));
            }
        }
        Ok(())
    }

    /// Makes every row canonical. It needs a write transaction, and leaves the parsed schema as it is.
    pub fn rewrite_rows(self, handle: &Handle) -> rusqlite::Result<()> {
        if self.is_canonical() {
            return Ok(());
        }
        let connection = handle.get_engine_connection();
        let set_writable = |is_writable: bool| {
            handle.context().sandbox.is_rewriting_schema.set(is_writable);
            connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, !is_writable)?;
            connection.set_db_config(DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA, is_writable)
        };
        let result = set_writable(true).and_then(|_| {
            let mut update = connection.prepare(
                "UPDATE main.sqlite_schema SET (type, name, tbl_name, rootpage) = (?, ?, ?, ?) WHERE rowid = ?",
            )?;
            let mut rows = self.rows.iter().filter(|row| !row.is_canonical);
            rows.try_for_each(|row| update.execute(bind_row(&row.object, row.rowid)).map(drop))
        });
        set_writable(false).and(result)?;
        connection.execute_batch("PRAGMA writable_schema = RESET")?;
        match Self::read(connection)?.rows.iter().find(|row| !row.is_canonical) {
            Some(row) => Err(report_object(&row.object, "has a name that the file's text encoding cannot store")),
            None => Ok(()),
        }
    }
}

/// The type and the name as SQLite compares them: up to the first NUL, in any letter case.
fn create_object_key(kind: &[u8], name: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let normalize = |text: &[u8]| text.iter().take_while(|&&byte| byte != 0).map(u8::to_ascii_lowercase).collect();
    (normalize(kind), normalize(name))
}

fn bind_row(object: &ParsedObject, rowid: i64) -> impl Params {
    let texts = [&object.kind, &object.name, &object.table_name].map(|text| ValueRef::Text(text));
    let integers = [object.root_page.into(), rowid].map(ValueRef::Integer);
    params_from_iter(texts.into_iter().chain(integers))
}

fn has_generated_column(connection: &Connection, table: &str) -> rusqlite::Result<bool> {
    let mut is_found = false;
    connection.pragma(Some("main"), "table_xinfo", table, |row| {
        row.get("hidden").map(|hidden: i64| is_found |= hidden != 0)
    })?;
    Ok(is_found)
}

fn is_version_view(connection: &Connection, rowid: i64) -> rusqlite::Result<bool> {
    connection.query_row("SELECT sql FROM main.sqlite_schema WHERE rowid = ?", [rowid], |row| {
        let version = row.get_ref(0)?.as_str().ok().and_then(|sql| sql.strip_prefix(VERSION_VIEW_PREFIX));
        Ok(version.is_some_and(|version| version.parse::<u32>().is_ok()))
    })
}

fn convert_text(text: &[u8]) -> String {
    String::from_utf8_lossy(text).into_owned()
}

fn report_object(object: &ParsedObject, problem: &str) -> rusqlite::Error {
    let message = format!("{} {:?} {problem}", convert_text(&object.kind), convert_text(&object.name));
    create_sql_error(ffi::SQLITE_CORRUPT, message)
}
