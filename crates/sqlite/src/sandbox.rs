//! What user SQL may do. `docs/sql.md` states the same rules for users.
//!
//! The authorizer sees each action when a statement is compiled, including the actions of triggers, views and foreign
//! keys. It is not told the new name in a rename or the parent of a foreign key, so the schema is checked after DDL.

mod blob_handles;
mod replaced_rows;
mod savepoints;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ffi::c_int;
use std::sync::LazyLock;

pub(crate) use replaced_rows::{ReplacedRows, check_indexes, create_replace_error};
use rusqlite::{Connection, ErrorCode, Row, ffi};

use crate::error::create_sql_error;
use crate::exact_functions::install_exact_functions;
use crate::schema::is_statistics_table;
use crate::step_check::StepObserver;

const RESERVED_PREFIX: &str = "_quirelog_";
/// `RESERVED_PREFIX` as the right-hand side of LIKE, which ignores letter case as SQLite's name lookup does.
const RESERVED_PATTERN: &str = r"'\_quirelog\_%' ESCAPE '\'";

/// Pragmas that change the connection. They last one step, because the connection is closed after it.
const CONNECTION_PRAGMAS: &[&str] = &["defer_foreign_keys", "foreign_keys", "legacy_alter_table", "recursive_triggers"];

/// Pragmas that report on the database or change only its contents.
const UNRESTRICTED_PRAGMAS: &[&str] = &[
    "application_id",
    "foreign_key_check",
    "foreign_key_list",
    "incremental_vacuum",
    "index_info",
    "index_list",
    "index_xinfo",
    "integrity_check",
    "optimize",
    "quick_check",
    "table_info",
    "table_list",
    "table_xinfo",
    "user_version",
];

const READ_ONLY_PRAGMAS: &[&str] = &[
    "auto_vacuum",
    "collation_list",
    "compile_options",
    "data_version",
    "database_list",
    "encoding",
    "freelist_count",
    "function_list",
    "journal_mode",
    "module_list",
    "page_count",
    "page_size",
    "pragma_list",
    "read_uncommitted",
    "schema_version",
];

/// The functions of a new connection, less the two that load native code. A function that one step registered on a
/// shared connection is not among them, so no other step can call it.
static ALLOWED_FUNCTIONS: LazyLock<BTreeSet<String>> = LazyLock::new(|| {
    let list_functions = || {
        let connection = Connection::open_in_memory()?;
        install_exact_functions(&connection)?;
        connection
            .prepare(
                "SELECT lower(name) FROM pragma_function_list WHERE name NOT IN ('load_extension', 'fts3_tokenizer')",
            )?
            .query_map([], |row| row.get(0))?
            .collect::<rusqlite::Result<_>>()
    };
    list_functions().expect("an in-memory SQLite connection lists its functions")
});

/// Loads the function list now, so that it is never built inside a callback or a memory budget.
pub(crate) fn initialize_sandbox() {
    LazyLock::force(&ALLOWED_FUNCTIONS);
}

#[derive(Default)]
pub(crate) struct Sandbox {
    /// Set while user code runs, and while virtual tables flush. Otherwise only triggers and views are restricted.
    pub is_active: Cell<bool>,
    /// Set once this connection has compiled a statement that changes a schema, TEMP included. It is never cleared:
    /// such a connection does not return to the pool, so the statement cannot run unnoticed from a cache.
    pub has_compiled_ddl: Cell<bool>,
    /// Set while the engine updates `sqlite_schema` itself. No user code runs meanwhile.
    pub is_rewriting_schema: Cell<bool>,
    /// Set once it has compiled an assignment to one of `CONNECTION_PRAGMAS`, which applies even if it never runs.
    pub has_set_pragma: Cell<bool>,
    /// Set once user code has registered a function, a collation or a module, which no other step may find.
    pub has_registered_code: Cell<bool>,
    /// The tables that the triggers compiled since the last `check_trigger_targets` write.
    trigger_targets: RefCell<BTreeSet<String>>,
    pub denial_reason: Cell<Option<String>>,
    /// The first forbidden operation of this step that SQLite could not be made to deny. It fails the step.
    pub violation: RefCell<Option<rusqlite::Error>>,
    pub blob_handles: blob_handles::BlobHandles,
    pub savepoint_names: savepoints::SavepointNames,
    pub observer: StepObserver,
}

impl Sandbox {
    pub fn record_violation(&self, result: rusqlite::Result<()>) {
        if let Err(error) = result {
            self.violation.borrow_mut().get_or_insert(error);
        }
    }

    /// `action`, `first` and `second` are the arguments of SQLite's authorizer callback.
    pub fn authorize(&self, action: c_int, first: &str, second: Option<&str>, is_restricted: bool) -> bool {
        if is_schema_change(action, first) {
            self.has_compiled_ddl.set(true);
        }
        if action == ffi::SQLITE_PRAGMA
            && second.is_some()
            && CONNECTION_PRAGMAS.contains(&&*first.to_ascii_lowercase())
        {
            self.has_set_pragma.set(true);
        }
        let reason = is_restricted.then(|| find_denial_reason(action, first, second)).flatten();
        let is_allowed = reason.is_none();
        if !is_allowed {
            self.denial_reason.set(reason);
        } else if is_restricted && (action, first) == (ffi::SQLITE_SAVEPOINT, "BEGIN") {
            self.savepoint_names.add_name(second.unwrap_or_default());
        }
        is_allowed
    }

    /// The authorizer knows a function only by its name, so user code may register none under an allowed name.
    pub fn authorize_registration(&self, function_name: Option<&str>) -> bool {
        let is_user_code = self.is_active.get();
        self.has_registered_code.set(self.has_registered_code.get() || is_user_code);
        !is_user_code || function_name.is_none_or(|name| check_function(name).is_some())
    }

    /// Takes the authorizer's arguments for an action of a trigger.
    pub fn observe_trigger_action(&self, action: c_int, table: &str) {
        if matches!(action, ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE) {
            self.trigger_targets.borrow_mut().insert(table.to_owned());
        }
    }

    /// Fails if a trigger writes a shadow table. SQLite allows that if a virtual table's own statement fires it.
    pub fn check_trigger_targets(&self, connection: &Connection) -> rusqlite::Result<()> {
        let result = self.trigger_targets.take().into_iter().try_for_each(|table| {
            connection.pragma(None, "table_list", &table, |row| match row.get_ref("type")?.as_str()? {
                "shadow" => Err(create_sql_error(ffi::SQLITE_ERROR, format!("table {table} may not be modified"))),
                _ => Ok(()),
            })
        });
        // The virtual table has cached that statement, so the connection must not be reused.
        result.inspect_err(|_| self.has_compiled_ddl.set(true))
    }
}

/// `CREATE TABLE IF NOT EXISTS` reports its action even if the table exists, so a new table or view is recognized by
/// the update of its schema row instead.
fn is_schema_change(action: c_int, first: &str) -> bool {
    match action {
        // Statistics are part of the schema fingerprint.
        ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE if is_statistics_table(first) => true,
        ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE => matches!(first, "sqlite_master" | "sqlite_temp_master"),
        ffi::SQLITE_CREATE_TABLE | ffi::SQLITE_CREATE_VIEW => false,
        ffi::SQLITE_ANALYZE => true,
        // It moves pages as DDL does in an auto-vacuum database.
        ffi::SQLITE_PRAGMA => first.eq_ignore_ascii_case("incremental_vacuum"),
        _ => is_ddl_action(action),
    }
}

fn is_ddl_action(action: c_int) -> bool {
    matches!(
        action,
        ffi::SQLITE_CREATE_INDEX..=ffi::SQLITE_CREATE_VIEW
            | ffi::SQLITE_DROP_INDEX..=ffi::SQLITE_DROP_VIEW
            | ffi::SQLITE_ALTER_TABLE
            | ffi::SQLITE_CREATE_VTABLE
            | ffi::SQLITE_DROP_VTABLE
    )
}

fn find_denial_reason(action: c_int, first: &str, second: Option<&str>) -> Option<String> {
    let second_name = second.unwrap_or_default();
    match action {
        ffi::SQLITE_READ | ffi::SQLITE_SELECT | ffi::SQLITE_RECURSIVE | ffi::SQLITE_ANALYZE | ffi::SQLITE_REINDEX => {
            None
        }
        ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE => check_name(first),
        ffi::SQLITE_SAVEPOINT => check_name(second_name),
        ffi::SQLITE_FUNCTION => check_function(second_name),
        ffi::SQLITE_PRAGMA => check_pragma(&first.to_ascii_lowercase(), second),
        ffi::SQLITE_TRANSACTION => Some(format!(
            "{first} is not allowed: a step is one transaction; remove BEGIN and COMMIT, and put the statements that must \
             commit together in one request or closure"
        )),
        ffi::SQLITE_ATTACH | ffi::SQLITE_DETACH => Some("ATTACH, DETACH and VACUUM are not allowed".to_owned()),
        _ if is_ddl_action(action) => check_name(first).or_else(|| check_name(second_name)),
        _ => Some(format!("authorizer action {action} is not allowed")),
    }
}

pub(crate) fn is_reserved_name(name: &str) -> bool {
    name.get(..RESERVED_PREFIX.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(RESERVED_PREFIX))
}

fn check_name(name: &str) -> Option<String> {
    is_reserved_name(name).then(|| format!("{name} is reserved: names that start with {RESERVED_PREFIX} are read-only"))
}

fn check_function(name: &str) -> Option<String> {
    // SQLite reports a function in a column default as it was typed.
    let name = name.to_ascii_lowercase();
    // ALTER TABLE calls internal functions with this prefix, which the function list leaves out.
    let is_allowed = ALLOWED_FUNCTIONS.contains(&name) || name.starts_with("sqlite_");
    (!is_allowed).then(|| format!("function {name} is not allowed"))
}

fn check_pragma(name: &str, value: Option<&str>) -> Option<String> {
    match value {
        Some(value) if name == "foreign_keys" && parse_boolean(value).is_none() => {
            Some(format!("PRAGMA foreign_keys cannot be set to {value}; use ON or OFF"))
        }
        _ if UNRESTRICTED_PRAGMAS.contains(&name) || CONNECTION_PRAGMAS.contains(&name) => None,
        _ if !READ_ONLY_PRAGMAS.contains(&name) => Some(format!("PRAGMA {name} is not allowed; remove the statement")),
        None => None,
        Some(value) => Some(format!("PRAGMA {name} cannot be set to {value}; remove the statement")),
    }
}

/// The spellings that SQLite documents. It reads any other word as false.
pub(crate) fn parse_boolean(value: &str) -> Option<bool> {
    match &*value.to_ascii_lowercase() {
        "on" | "1" | "true" | "yes" => Some(true),
        "off" | "0" | "false" | "no" => Some(false),
        _ => None,
    }
}

pub(crate) fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Reads text from the schema, which an imported file may hold in any encoding.
pub(crate) fn get_lossy_text(row: &Row<'_>, column: &str) -> rusqlite::Result<String> {
    Ok(String::from_utf8_lossy(row.get_ref(column)?.as_bytes()?).into_owned())
}

/// The number of objects with a reserved name in `schema`. User SQL cannot create or drop one, so a higher count after
/// it reveals a rename.
pub(crate) fn count_reserved_objects(connection: &Connection, schema: &str) -> rusqlite::Result<i64> {
    let sql = format!("SELECT count(*) FROM {schema}.sqlite_schema WHERE name LIKE {RESERVED_PATTERN}");
    connection.query_row(&sql, [], |row| row.get(0))
}

/// Fails if user DDL renamed an object to a reserved name, or made a user object depend on an engine table.
pub(crate) fn check_user_schema(connection: &Connection, expected_reserved_count: i64) -> rusqlite::Result<()> {
    if count_reserved_objects(connection, "main")? != expected_reserved_count
        || count_reserved_objects(connection, "temp")? != 0
    {
        let message = format!("cannot rename a table to a name that starts with {RESERVED_PREFIX}");
        return Err(create_sql_error(ffi::SQLITE_AUTH, message));
    }
    check_engine_table_dependents(connection)?;
    check_schema_loads(connection)
}

/// Fails if the next connection could not read the schema. That happens if a virtual table precedes a trigger on a table
/// that has the name of one of its shadow tables.
fn check_schema_loads(connection: &Connection) -> rusqlite::Result<()> {
    let sql = "SELECT 1 FROM main.sqlite_schema WHERE lower(type) = 'table' AND sql NOT LIKE 'CREATE TABLE%'";
    if !connection.prepare(sql)?.exists([])? {
        return Ok(());
    }
    connection.execute_batch("PRAGMA writable_schema = RESET")?;
    connection.prepare(sql).map(drop).map_err(|error| match error.sqlite_error_code() {
        Some(ErrorCode::DatabaseCorrupt) => {
            let remedy = "give the table a name that does not start with the name of a virtual table";
            create_sql_error(ffi::SQLITE_ERROR, format!("SQLite could not read the step's schema: {error}; {remedy}"))
        }
        _ => error,
    })
}

/// Fails if an engine write could fire a user's trigger or be blocked by a user's foreign key.
pub(crate) fn check_engine_table_dependents(connection: &Connection) -> rusqlite::Result<()> {
    let mut statement = connection.prepare(&format!(
        "SELECT lower(type) AS type, name, tbl_name FROM main.sqlite_schema WHERE instr(lower(sql), '{RESERVED_PREFIX}')"
    ))?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let (kind, name) = (get_lossy_text(row, "type")?, get_lossy_text(row, "name")?);
        let check_dependency = |parent: &str| {
            if is_reserved_name(parent) {
                return Err(create_sql_error(
                    ffi::SQLITE_AUTH,
                    format!("{kind} {name} depends on engine table {parent}"),
                ));
            }
            Ok(())
        };
        if kind == "trigger" {
            check_dependency(&get_lossy_text(row, "tbl_name")?)?;
        } else if kind == "table" && !is_reserved_name(&name) {
            connection.pragma(Some("main"), "foreign_key_list", &name, |key| {
                check_dependency(&get_lossy_text(key, "table")?)
            })?;
        }
    }
    Ok(())
}
