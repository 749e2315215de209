//! SQLite's callbacks. The authorizer, progress handler, and commit and rollback hooks are installed once per connection,
//! because installing an authorizer expires every prepared statement; the context tells them who is running. The trace
//! callback is installed for each step, because user code can replace it. The pre-update hook is installed only while
//! user code runs.

use std::cell::Cell;
use std::ffi::{CStr, CString, c_char, c_int, c_uint, c_void};

use rusqlite::ffi;

use super::check_result_code;
use super::handle::{
    Handle, expire_statements, is_option_enabled, is_writable_blob_handle, set_foreign_key_enforcement,
};
use super::row_change::RowChange;
use crate::context::Context;
use crate::failure_mode::FailureMode;
use crate::sandbox::is_reserved_name;
use crate::step_check::StatementRun;

/// Virtual machine instructions between two reads of the clock: roughly 20 us.
const PROGRESS_INTERVAL: c_int = 1000;

const AUTHORIZER_DATA_NAME: &CStr = c"quirelog_authorizer";

/// What `sqlite.c` reports to the authorizer before a function, a collation or a module is registered.
const REGISTRATION_ACTION: c_int = 1000;

unsafe extern "C" {
    /// Defined in `sqlite.c`.
    fn quirelog_fail_statement(statement: *mut ffi::sqlite3_stmt, code: c_int, message: *const c_char) -> c_int;
    /// Defined in `sqlite.c`.
    fn quirelog_is_droppable_table(database: *mut ffi::sqlite3, name: *const c_char) -> c_int;
}

/// The user data of the authorizer.
struct Authorizer {
    database: *mut ffi::sqlite3,
    context: *const Context,
    /// The user data of the trace callback, while it is installed.
    traced_handle: Cell<*const Handle>,
}

/// # Safety
/// `database` must be open, and `context` must outlive it.
pub(super) unsafe fn install_hooks(database: *mut ffi::sqlite3, context: *const Context) -> rusqlite::Result<()> {
    let authorizer =
        Box::into_raw(Box::new(Authorizer { database, context, traced_handle: Cell::default() })).cast::<c_void>();
    let context = context.cast_mut().cast::<c_void>();
    // SAFETY: guaranteed by the caller.
    unsafe {
        ffi::sqlite3_progress_handler(database, PROGRESS_INTERVAL, Some(check_progress), context);
        ffi::sqlite3_commit_hook(database, Some(veto_commit), context);
        ffi::sqlite3_rollback_hook(database, Some(record_rollback), context);
        let name = AUTHORIZER_DATA_NAME.as_ptr();
        check_result_code(ffi::sqlite3_set_clientdata(database, name, authorizer, Some(free_authorizer)))?;
        check_result_code(ffi::sqlite3_set_authorizer(database, Some(authorize_action), authorizer))
    }
}

/// # Safety
/// `database` must be the open connection of `handle`, which must be valid whenever a statement runs under this callback.
pub(super) unsafe fn install_trace_callback(database: *mut ffi::sqlite3, handle: *const Handle) {
    // SAFETY: guaranteed by the caller.
    unsafe {
        get_authorizer(database).traced_handle.set(handle);
        // Tracing the ends of statements reads the clock, and is needed only after DDL.
        let end_event = if (*handle).context().sandbox.has_compiled_ddl.get() { ffi::SQLITE_TRACE_PROFILE } else { 0 };
        let events = ffi::SQLITE_TRACE_STMT | ffi::SQLITE_TRACE_ROW | end_event;
        ffi::sqlite3_trace_v2(database, events, Some(observe_trace_event), handle.cast_mut().cast());
    }
}

/// # Safety
/// `database` must be open.
pub(super) unsafe fn remove_trace_callback(database: *mut ffi::sqlite3) {
    // SAFETY: guaranteed by the caller.
    unsafe {
        get_authorizer(database).traced_handle.take();
        ffi::sqlite3_trace_v2(database, 0, None, std::ptr::null_mut());
    }
}

/// # Safety
/// `database` must be open for as long as the result is used.
unsafe fn get_authorizer<'a>(database: *mut ffi::sqlite3) -> &'a Authorizer {
    // SAFETY: `install_hooks` registered it, and it lives until the connection closes.
    unsafe { &*ffi::sqlite3_get_clientdata(database, AUTHORIZER_DATA_NAME.as_ptr()).cast() }
}

unsafe extern "C" fn observe_trace_event(
    event: c_uint,
    handle: *mut c_void,
    statement: *mut c_void,
    text: *mut c_void,
) -> c_int {
    // SAFETY: `install_trace_callback` registered a live handle.
    let handle = unsafe { &*handle.cast::<Handle>() };
    let sandbox = &handle.context().sandbox;
    if !sandbox.is_active.get() {
        return 0;
    }
    // The authorizer may have removed it to compile a DELETE.
    handle.set_row_hook(true);
    let (statement, text) = (statement.cast::<ffi::sqlite3_stmt>(), text.cast_const().cast::<c_char>());
    if event == ffi::SQLITE_TRACE_PROFILE {
        // SAFETY: the statement is live.
        let may_be_rollback =
            unsafe { ffi::sqlite3_stmt_readonly(statement) != 0 && ffi::sqlite3_column_count(statement) == 0 };
        if may_be_rollback {
            sandbox.is_active.set(false);
            handle.discard_outdated_schema();
            sandbox.is_active.set(true);
        }
        // The statement may have made SQLite read the schema again.
        handle.unmark_external_content_tables();
        return 0;
    }
    if event == ffi::SQLITE_TRACE_ROW {
        // A blob handle returns a row when it is opened. FTS5 opens its own to set an option, within the user's statement.
        // SAFETY: the statement is running.
        if unsafe { is_writable_blob_handle(statement) } && !handle.is_in_nested_statement() {
            sandbox.record_violation(sandbox.blob_handles.check_new_handle(handle.get_engine_connection()));
        }
        return 0;
    }
    // SQLite could not allocate the text of a nested statement, and fails it.
    if text.is_null() {
        return 0;
    }
    // A trigger and a nested statement have another text. SQLite itself turns defensive mode off for some of those.
    // SAFETY: the statement is running.
    if text == unsafe { ffi::sqlite3_sql(statement) } {
        // SAFETY: the statement is running.
        unsafe { super::statement_log::add_statement(statement) };
        if handle.context().has_failed() {
            // SAFETY: the statement is running.
            unsafe { count_failed_statement(ffi::sqlite3_db_handle(statement), handle.context()) };
        }
        sandbox.record_violation(handle.restore_required_options());
        if sandbox.has_compiled_ddl.get() {
            sandbox.record_violation(
                sandbox.blob_handles.check_schema(handle.get_engine_connection(), || handle.has_writable_blob_handle()),
            );
        }
        // SAFETY: the statement is running, and `text` is a C string that is valid during this call.
        let (run, get_sql) = unsafe { (identify_run(statement), || CStr::from_ptr(text).to_bytes()) };
        if let Err(error) = sandbox.observer.observe_run(handle, run, get_sql) {
            // SAFETY: this is the statement's trace callback.
            if !unsafe { fail_statement(statement, &error) } {
                sandbox.record_violation(Err(error));
            }
        }
    }
    0
}

/// Makes `statement` fail with `error` before it has any effect. Returns false if it has already begun.
///
/// # Safety
/// This must be called from the `SQLITE_TRACE_STMT` callback of `statement`.
unsafe fn fail_statement(statement: *mut ffi::sqlite3_stmt, error: &rusqlite::Error) -> bool {
    let code = error.sqlite_error().map_or(ffi::SQLITE_ERROR, |error| error.extended_code.get());
    let message = CString::new(error.to_string()).unwrap_or_default();
    // SAFETY: guaranteed by the caller; the message is copied.
    unsafe { quirelog_fail_statement(statement, code, message.as_ptr()) != 0 }
}

/// # Safety
/// `database` must be open.
unsafe fn count_failed_statement(database: *mut ffi::sqlite3, context: &Context) {
    if context.sandbox.is_active.get() && context.failed_statements.count_statement() {
        // SAFETY: guaranteed by the caller.
        unsafe { expire_statements(database) };
    }
}

/// # Safety
/// `statement` must be running.
unsafe fn identify_run(statement: *mut ffi::sqlite3_stmt) -> StatementRun {
    // SAFETY: the statement is running, and this only reads a counter.
    let get_counter = |counter| unsafe { ffi::sqlite3_stmt_status(statement, counter, 0) };
    StatementRun {
        address: statement.addr(),
        instruction_count: get_counter(ffi::SQLITE_STMTSTATUS_VM_STEP),
        compilation_count: get_counter(ffi::SQLITE_STMTSTATUS_REPREPARE),
        has_started: get_counter(ffi::SQLITE_STMTSTATUS_RUN) > 0,
    }
}

/// # Safety
/// `database` must be open, and `context` must be its context.
pub(super) unsafe fn set_row_hook(database: *mut ffi::sqlite3, context: &Context, is_enabled: bool) {
    let context = std::ptr::from_ref(context).cast_mut().cast();
    // SAFETY: guaranteed by the caller; the context outlives the connection.
    unsafe { ffi::sqlite3_preupdate_hook(database, is_enabled.then_some(observe_row_change), context) };
}

unsafe extern "C" fn observe_row_change(
    context: *mut c_void,
    database: *mut ffi::sqlite3,
    action: c_int,
    schema: *const c_char,
    table: *const c_char,
    old_rowid: i64,
    new_rowid: i64,
) {
    // SAFETY: `install_hooks` registered a live context.
    let sandbox = &unsafe { &*context.cast::<Context>() }.sandbox;
    // SAFETY: `schema` is a C string that is valid during this call.
    if sandbox.is_active.get() && unsafe { CStr::from_ptr(schema) } == c"main" {
        // SAFETY: these are the hook's arguments.
        let change = unsafe { RowChange::new(database, action, CStr::from_ptr(table), [old_rowid, new_rowid]) };
        sandbox.observer.observe_change(&change, sandbox.has_compiled_ddl.get());
    }
}

unsafe extern "C" fn free_authorizer(authorizer: *mut c_void) {
    // SAFETY: this is the box from `install_hooks`, and SQLite calls this once, when the connection closes.
    drop(unsafe { Box::from_raw(authorizer.cast::<Authorizer>()) });
}

unsafe extern "C" fn check_progress(context: *mut c_void) -> c_int {
    // SAFETY: `install_hooks` registered a live context.
    unsafe { &*context.cast::<Context>() }.should_interrupt().into()
}

unsafe extern "C" fn veto_commit(context: *mut c_void) -> c_int {
    // SAFETY: `install_hooks` registered a live context.
    let context = unsafe { &*context.cast::<Context>() };
    (!context.may_commit.get() && context.get_failure_mode() == FailureMode::Fail).into()
}

unsafe extern "C" fn record_rollback(context: *mut c_void) {
    // SAFETY: `install_hooks` registered a live context.
    unsafe { &*context.cast::<Context>() }.is_rolled_back.set(true);
}

#[unsafe(export_name = "quirelog_authorize_action")]
unsafe extern "C" fn authorize_action(
    authorizer: *mut c_void,
    action: c_int,
    first: *const c_char,
    second: *const c_char,
    third: *const c_char,
    trigger_name: *const c_char,
) -> c_int {
    // SAFETY: `install_hooks` registered a live authorizer and context.
    let (database, context, traced_handle) = unsafe {
        let authorizer = &*authorizer.cast::<Authorizer>();
        (authorizer.database, &*authorizer.context, authorizer.traced_handle.get())
    };
    if action == REGISTRATION_ACTION {
        // SAFETY: for this action `first` is null or a C string.
        let function_name = (!first.is_null()).then(|| unsafe { CStr::from_ptr(first) }.to_string_lossy());
        let is_allowed = context.sandbox.authorize_registration(function_name.as_deref());
        return if is_allowed { ffi::SQLITE_OK } else { ffi::SQLITE_DENY };
    }
    // SAFETY: the connection is open, and for this action `first` is a C string.
    let is_failing_drop =
        action == ffi::SQLITE_DROP_TABLE && unsafe { quirelog_is_droppable_table(database, first) } == 0;
    // SAFETY: each argument is null or a C string that is valid during this call.
    let [first, second, third] =
        [first, second, third].map(|text| (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }));
    let [first, second, third] = [first, second, third].map(|text| text.map(CStr::to_string_lossy));
    // A series of short unprepared statements never reaches the progress handler, so each also checks the clock here.
    let starts_statement = !matches!(action, ffi::SQLITE_READ | ffi::SQLITE_FUNCTION);
    let (sandbox, first, second) = (&context.sandbox, first.as_deref().unwrap_or_default(), second.as_deref());
    if let Some(is_allowed) = sandbox.observer.authorize_probe(action, first) {
        return if is_allowed { ffi::SQLITE_OK } else { ffi::SQLITE_DENY };
    }
    // The engine has no triggers, so a trigger's action is a user's even if an engine statement fires it. The engine's
    // COMMIT runs in the sandbox, because virtual tables then run statements of their own.
    let is_engine_commit = action == ffi::SQLITE_TRANSACTION && context.may_commit.get();
    let is_restricted = (sandbox.is_active.get() && !is_engine_commit) || !trigger_name.is_null();
    let failure_mode = context.get_failure_mode();
    if starts_statement && context.should_interrupt() && failure_mode == FailureMode::Fail {
        // SAFETY: the connection is open.
        unsafe { count_failed_statement(database, context) };
        return ffi::SQLITE_DENY;
    }
    if !sandbox.authorize(action, first, second, is_restricted) {
        return ffi::SQLITE_DENY;
    }
    // From now on the callback needs the ends of statements too.
    if starts_statement && sandbox.has_compiled_ddl.get() && !traced_handle.is_null() {
        // SAFETY: the connection is open, and `remove_trace_callback` clears the handle before it can move.
        unsafe { install_trace_callback(database, traced_handle) };
    }
    if failure_mode == FailureMode::Skip
        && matches!(action, ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_READ)
        && !first.starts_with("sqlite_")
    {
        return ffi::SQLITE_IGNORE;
    }
    if !trigger_name.is_null() {
        sandbox.observe_trigger_action(action, first);
    }
    // Statistics from the time when an engine table was small would make SQLite scan it ever after.
    if action == ffi::SQLITE_ANALYZE && is_reserved_name(first) {
        return ffi::SQLITE_IGNORE;
    }
    // Enforcement is off until a DROP TABLE has compiled, so after one that fails it would be off for the next statement.
    if sandbox.is_active.get() && !is_failing_drop {
        // SQLite empties a table page by page only if it compiles the DELETE without the hook, just after this call. The
        // trace callback installs the hook again, but after DDL SQLite may not call that for a statement.
        if starts_statement && !traced_handle.is_null() {
            let may_truncate = action == ffi::SQLITE_DELETE
                && !sandbox.has_compiled_ddl.get()
                && sandbox.observer.may_ignore_deletes(first);
            // SAFETY: the connection is open, and this is its context.
            unsafe { set_row_hook(database, context, !may_truncate) };
        }
        let mut enforcement = sandbox.observer.enforcement.borrow_mut();
        // `sqlite3_db_config` does not call the authorizer, but it expires all statements, so each later one does.
        if starts_statement {
            // SAFETY: the connection is open, and each option below is a flag.
            let is_enabled = |option| unsafe { is_option_enabled(database, option) };
            // SQLite itself turns defensive mode off during the savepoint of a virtual table.
            if is_enabled(ffi::SQLITE_DBCONFIG_WRITABLE_SCHEMA)
                && !is_enabled(ffi::SQLITE_DBCONFIG_DEFENSIVE)
                && !sandbox.is_rewriting_schema.get()
            {
                sandbox.denial_reason.set(Some("SQLITE_DBCONFIG_WRITABLE_SCHEMA is not allowed".to_owned()));
                return ffi::SQLITE_DENY;
            }
            enforcement.observe_setting(is_enabled(ffi::SQLITE_DBCONFIG_ENABLE_FKEY));
        }
        let may_be_rebuild = sandbox.has_compiled_ddl.get() || enforcement.changes.has_disabled_enforcement;
        sandbox.observer.row_sources.borrow_mut().observe_action(action, first, third.as_deref(), may_be_rebuild);
        if let Some(is_enabled) = enforcement.observe_action(action, first, second, third.as_deref()) {
            // SAFETY: the connection is open. This sets a flag and expires statements, as a flag pragma does while it
            // is compiled.
            unsafe { set_foreign_key_enforcement(database, is_enabled) };
        }
    }
    ffi::SQLITE_OK
}
