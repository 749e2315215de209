//! One SQLite connection with its VFS, hooks and context, behind a safe interface.
//!
//! User and engine code get separate `rusqlite::Connection` values over the same C handle. SQLite authorizes a
//! statement only when it is prepared, so they must not share a statement cache. Neither value owns the handle, so an
//! interrupt handle that user code keeps cannot reach a later transaction.

use std::ffi::{CStr, c_int};
use std::ptr;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags, ffi};

use super::check_result_code;
use super::counters::{install_counters, reset_counters};
use super::excerpt_functions::install_excerpt_functions;
use super::hooks::{install_hooks, install_trace_callback, remove_trace_callback, set_row_hook};
use super::random::install_random_functions;
use super::text_functions::{install_pattern_functions, install_text_functions};
use super::vfs::Vfs;
use crate::context::Context;
use crate::error::create_sql_error;
use crate::exact_functions::install_exact_functions;

const STATEMENT_CACHE_CAPACITY: usize = 128;
/// Enough for the cursors and registers of a typical statement, which then stay in the CPU's cache. SQLite's default was a
/// third of an idle connection.
const LOOKASIDE_SLOT_BYTES: c_int = 640;
const LOOKASIDE_SLOT_COUNT: c_int = 12;
/// With the other value, SQL could write a shadow table, or would see an empty database and overwrite it.
const REQUIRED_OPTIONS: [(DbConfig, bool); 2] =
    [(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true), (DbConfig::SQLITE_DBCONFIG_RESET_DATABASE, false)];

unsafe extern "C" {
    /// Defined in `sqlite.c`.
    fn quirelog_unmark_external_content_tables(database: *mut ffi::sqlite3);
    /// Defined in `sqlite.c`.
    fn quirelog_skip_change_counter(database: *mut ffi::sqlite3);
    /// Defined in `sqlite.c`.
    fn quirelog_has_running_statement(database: *mut ffi::sqlite3) -> c_int;
}

pub(crate) struct Handle {
    // Fields drop in this order, and cached statements must be finalized before the owner closes the connection.
    user: Connection,
    engine: Connection,
    owner: Owner,
}

struct Owner {
    connection: Option<Connection>,
    vfs: Option<Vfs>,
    raw: *mut ffi::sqlite3,
    /// A statement that is never run. SQLite expires it when a setting that affects compilation changes.
    sentinel: *mut ffi::sqlite3_stmt,
    context: *mut Context,
}

// SAFETY: the handle owns everything that its pointers reach, `Context` is `Send`, and a SQLite connection may move
// between threads while one thread at a time uses it.
unsafe impl Send for Owner where Context: Send {}

impl Handle {
    /// `context` must have a running transaction, because opening reads the database header. Errors that the VFS
    /// recorded in it take precedence over SQLite's.
    pub fn open(context: Context) -> Result<Self, crate::error::Failure> {
        let (raw, sentinel) = (ptr::null_mut(), ptr::null_mut());
        let mut owner = Owner { connection: None, vfs: None, raw, sentinel, context: Box::into_raw(Box::new(context)) };
        let result = owner.connect();
        let (user, engine) = owner.context().resolve_result(result)?;
        Ok(Self { user, engine, owner })
    }

    pub fn context(&self) -> &Context {
        self.owner.context()
    }

    pub fn get_application_connection(&self) -> &Connection {
        &self.user
    }

    pub fn get_engine_connection(&self) -> &Connection {
        &self.engine
    }

    /// Records the current settings as the reference for `have_settings_changed`. It first replaces FTS5's functions,
    /// which takes a statement that reads the schema, so `open` cannot.
    pub fn record_settings(&mut self) -> rusqlite::Result<()> {
        // SAFETY: the connection is open, and the owner frees the context after it.
        unsafe { install_excerpt_functions(self.owner.raw, self.owner.context) }?;
        let Owner { raw, sentinel, .. } = &mut self.owner;
        assert!(sentinel.is_null(), "record_settings was called twice");
        // SAFETY: the connection is open, and the owner finalizes the statement.
        check_result_code(unsafe { ffi::sqlite3_prepare_v2(*raw, c"SELECT 1".as_ptr(), -1, sentinel, ptr::null_mut()) })
    }

    /// True after a flag pragma, `sqlite3_db_config`, ANALYZE, a replaced function, or a rolled-back schema change.
    pub fn have_settings_changed(&self) -> bool {
        // SAFETY: the statement is live or null, and null counts as expired.
        unsafe { ffi::sqlite3_expired(self.owner.sentinel) != 0 }
    }

    /// Drops all cached pages. It has an effect only outside a transaction.
    pub fn reset_page_cache(&self) {
        // SAFETY: the connection is open, and this operation takes no argument.
        unsafe {
            ffi::sqlite3_file_control(self.owner.raw, ptr::null(), ffi::SQLITE_FCNTL_RESET_CACHE, ptr::null_mut())
        };
    }

    pub fn get_page_cache_size_bytes(&self) -> c_int {
        self.get_status(ffi::SQLITE_DBSTATUS_CACHE_USED)
    }

    pub fn has_deferred_violations(&self) -> bool {
        super::has_deferred_violations(self.get_engine_connection())
    }

    /// Whether the last statement failed because an index lacked the entry of a row.
    pub fn has_missed_index_entry(&self) -> bool {
        // SAFETY: the connection is open.
        unsafe { ffi::sqlite3_extended_errcode(self.owner.raw) == ffi::SQLITE_CORRUPT_INDEX }
    }

    fn get_status(&self, parameter: c_int) -> c_int {
        let (mut current, mut highest) = (0, 0);
        // SAFETY: the connection is open, and both output pointers are valid.
        unsafe { ffi::sqlite3_db_status(self.owner.raw, parameter, &raw mut current, &raw mut highest, 0) };
        current
    }

    /// Enables enforcement, and expires the statements that were compiled without it.
    pub fn restore_foreign_keys(&self) {
        for is_enabled in [false, true] {
            // SAFETY: the connection is open.
            unsafe { set_foreign_key_enforcement(self.owner.raw, is_enabled) };
        }
    }

    /// Installs the interruptible LIKE and GLOB. That counts as a change of settings.
    pub fn replace_pattern_functions(&self) -> rusqlite::Result<()> {
        // SAFETY: the connection is open, and the owner frees the context after it.
        unsafe { install_pattern_functions(self.owner.raw, self.owner.context) }
    }

    /// After a failed ALTER TABLE, `ROLLBACK TO` can keep the schema that it undoes. SQLite would notice that only when the
    /// next statement runs, after the trace callback has seen it.
    pub fn discard_outdated_schema(&self) {
        let sql = c"SELECT 1 FROM main.sqlite_schema WHERE 0";
        // SAFETY: the connection is open. An error recurs in the next statement.
        unsafe { ffi::sqlite3_exec(self.owner.raw, sql.as_ptr(), None, ptr::null_mut(), ptr::null_mut()) };
    }

    /// Makes a user's table writable that is named like a shadow table which its FTS table does not have. It lasts until
    /// SQLite reads the schema again.
    pub fn unmark_external_content_tables(&self) {
        // SAFETY: the connection is open.
        unsafe { quirelog_unmark_external_content_tables(self.owner.raw) };
    }

    /// Keeps the next commit from writing page 1 only to increment the change counter.
    pub fn skip_change_counter(&self) {
        // SAFETY: `raw` is open, so it has a main database.
        unsafe { quirelog_skip_change_counter(self.owner.raw) };
    }

    pub fn has_running_statement(&self) -> bool {
        // SAFETY: the connection is open.
        unsafe { quirelog_has_running_statement(self.owner.raw) != 0 }
    }

    /// Runs `code`, in which the engine may attach a database, as `VACUUM` does.
    pub fn run_with_registered_vfs<T>(&self, code: impl FnOnce() -> rusqlite::Result<T>) -> rusqlite::Result<T> {
        self.owner.vfs.as_ref().expect("an open connection has a VFS").run_registered(code)
    }

    pub fn has_written(&self) -> bool {
        // SAFETY: the connection is open, and a null name selects all schemas.
        unsafe { ffi::sqlite3_txn_state(self.owner.raw, ptr::null()) == ffi::SQLITE_TXN_WRITE }
    }

    /// As `has_written`, without the TEMP database.
    pub fn has_written_main(&self) -> bool {
        // SAFETY: the connection is open, and the name is a C string.
        unsafe { ffi::sqlite3_txn_state(self.owner.raw, c"main".as_ptr()) == ffi::SQLITE_TXN_WRITE }
    }

    pub fn has_writable_blob_handle(&self) -> bool {
        // SAFETY: the connection is open, and each statement in its list is live.
        unsafe {
            let get_next = |raw| Some(ffi::sqlite3_next_stmt(self.owner.raw, raw)).filter(|next| !next.is_null());
            std::iter::successors(get_next(ptr::null_mut()), |raw| get_next(*raw))
                .any(|raw| is_writable_blob_handle(raw))
        }
    }

    /// In a callback, whether its statement was started by the step of another, as those of a virtual table are. A
    /// statement that is only unfinished does not count.
    pub fn is_in_nested_statement(&self) -> bool {
        // SQLite shows its nesting depth only by turning the expanded text of every statement into a comment.
        // SAFETY: the statement is live or null, and the result is null or a C string that the caller must free.
        unsafe {
            let text = ffi::sqlite3_expanded_sql(self.owner.sentinel);
            let is_nested = !text.is_null() && CStr::from_ptr(text).to_bytes().starts_with(b"--");
            ffi::sqlite3_free(text.cast());
            is_nested
        }
    }

    pub fn reset_counters(&self) {
        // SAFETY: the connection is open, and this is its context.
        unsafe { reset_counters(self.owner.raw, self.context()) };
    }

    /// SQLite lowers `size_bytes` to its compile-time maximum.
    pub fn set_max_value_size(&self, size_bytes: u32) {
        let size_bytes = c_int::try_from(size_bytes).unwrap_or(c_int::MAX);
        // SAFETY: the connection is open.
        unsafe { ffi::sqlite3_limit(self.owner.raw, ffi::SQLITE_LIMIT_LENGTH, size_bytes) };
    }

    /// Reports statements and blob handles to the sandbox, until user code installs a trace callback of its own. The
    /// handle must not move before `remove_trace_callbacks`.
    pub fn install_trace_callback(&self) {
        // SAFETY: the connection is open, and the transaction that borrows `self` removes the callback or closes it.
        unsafe { install_trace_callback(self.owner.raw, self) };
    }

    /// Turns the reporting of changed rows to the sandbox on or off.
    pub fn set_row_hook(&self, is_enabled: bool) {
        // SAFETY: the connection is open, and this is its context.
        unsafe { set_row_hook(self.owner.raw, self.context(), is_enabled) };
    }

    /// Fails if user code has changed one of `REQUIRED_OPTIONS`, and restores it.
    pub fn restore_required_options(&self) -> rusqlite::Result<()> {
        let mut result = Ok(());
        for (option, expected) in REQUIRED_OPTIONS {
            // SAFETY: the connection is open, and the option is a flag. rusqlite's methods would panic if a virtual table
            // started this check during a `prepare` of the engine.
            if unsafe { is_option_enabled(self.owner.raw, option as c_int) } != expected {
                // SAFETY: as above.
                unsafe { set_option(self.owner.raw, option as c_int, expected) };
                result = Err(create_sql_error(ffi::SQLITE_AUTH, format!("{option:?} cannot be set to {}", !expected)));
            }
        }
        result
    }

    /// Removes the sandbox's callback, or one that unsafe user code has installed in its place.
    pub fn remove_trace_callbacks(&self) {
        // SAFETY: the connection is open.
        unsafe { remove_trace_callback(self.owner.raw) };
    }
}

/// # Safety
/// `database` must be open, and `option` must be a `SQLITE_DBCONFIG_*` flag.
pub(super) unsafe fn is_option_enabled(database: *mut ffi::sqlite3, option: c_int) -> bool {
    let (no_change, mut value): (c_int, c_int) = (-1, 0);
    // SAFETY: guaranteed by the caller; a flag takes an integer and a pointer.
    unsafe { ffi::sqlite3_db_config(database, option, no_change, &raw mut value) };
    value != 0
}

/// A blob handle is a running statement without text.
///
/// # Safety
/// `statement` must be live.
pub(super) unsafe fn is_writable_blob_handle(statement: *mut ffi::sqlite3_stmt) -> bool {
    // SAFETY: guaranteed by the caller.
    unsafe {
        ffi::sqlite3_sql(statement).is_null()
            && ffi::sqlite3_stmt_busy(statement) != 0
            && ffi::sqlite3_stmt_readonly(statement) == 0
    }
}

/// Unlike `PRAGMA foreign_keys`, it also works inside a transaction.
///
/// # Safety
/// `database` must be open.
pub(super) unsafe fn set_foreign_key_enforcement(database: *mut ffi::sqlite3, is_enabled: bool) {
    // SAFETY: guaranteed by the caller.
    unsafe { set_option(database, ffi::SQLITE_DBCONFIG_ENABLE_FKEY, is_enabled) };
}

/// Makes each prepared statement pass the authorizer again. That counts as a change of settings.
///
/// # Safety
/// `database` must be open.
pub(super) unsafe fn expire_statements(database: *mut ffi::sqlite3) {
    for is_enabled in [true, false] {
        // SAFETY: guaranteed by the caller. The flag affects only EXPLAIN QUERY PLAN.
        unsafe { set_option(database, ffi::SQLITE_DBCONFIG_TRIGGER_EQP, is_enabled) };
    }
}

/// # Safety
/// `database` must be open, and `option` must be a `SQLITE_DBCONFIG_*` flag.
unsafe fn set_option(database: *mut ffi::sqlite3, option: c_int, is_enabled: bool) {
    // SAFETY: guaranteed by the caller; a flag takes an integer and a nullable pointer.
    unsafe { ffi::sqlite3_db_config(database, option, c_int::from(is_enabled), ptr::null_mut::<c_int>()) };
}

impl Owner {
    fn context(&self) -> &Context {
        // SAFETY: the box lives until `drop`, and is only ever accessed through shared references.
        unsafe { &*self.context }
    }

    fn connect(&mut self) -> rusqlite::Result<(Connection, Connection)> {
        // SAFETY: `drop` frees the context and the VFS only after the connection has closed. The two non-owning
        // connections drop before the owner.
        unsafe {
            let vfs = self.vfs.insert(Vfs::new(self.context)?);
            let flags = OpenFlags::SQLITE_OPEN_READ_WRITE
                | OpenFlags::SQLITE_OPEN_NO_MUTEX
                | OpenFlags::SQLITE_OPEN_PRIVATE_CACHE;
            let connection =
                vfs.run_registered(|| Connection::open_with_flags_and_vfs("quirelog", flags, vfs.name()))?;
            let connection = self.connection.insert(connection);
            self.raw = connection.handle();
            connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true)?;
            let (option, no_buffer) = (ffi::SQLITE_DBCONFIG_LOOKASIDE, ptr::null_mut::<u8>());
            check_result_code(ffi::sqlite3_db_config(
                self.raw,
                option,
                no_buffer,
                LOOKASIDE_SLOT_BYTES,
                LOOKASIDE_SLOT_COUNT,
            ))?;
            (*self.context).database.store(self.raw, std::sync::atomic::Ordering::Relaxed);
            install_hooks(self.raw, self.context)?;
            install_counters(self.raw, self.context)?;
            install_random_functions(self.raw, self.context)?;
            install_text_functions(self.raw, self.context)?;
            install_exact_functions(connection)?;
            let (user, engine) = (Connection::from_handle(self.raw)?, Connection::from_handle(self.raw)?);
            user.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
            engine.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
            Ok((user, engine))
        }
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        // SAFETY: the statement is live or null.
        unsafe { ffi::sqlite3_finalize(self.sentinel) };
        if let Some(Err((connection, error))) = self.connection.take().map(Connection::close) {
            // User code leaked a statement. The open connection still points to the VFS and the context.
            tracing::warn!(%error, "leaking a SQLite connection that cannot be closed");
            self.context().detach_source();
            std::mem::forget((connection, self.vfs.take()));
            return;
        }
        self.vfs = None;
        // SAFETY: this is the box from `Handle::open`, and nothing points to it any more.
        drop(unsafe { Box::from_raw(self.context) });
    }
}
