//! The authorizer, progress handler, and commit, rollback and update hooks. They are installed once per connection,
//! because installing an authorizer expires every prepared statement; the context tells them who is running. The trace
//! callback is installed for each step, because user code can replace it.

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};

use rusqlite::ffi;

use super::check_result_code;
use super::handle::{
    Handle, expire_statements, get_status, is_option_enabled, is_writable_blob_handle, set_foreign_key_enforcement,
};
use crate::context::Context;
use crate::failure_mode::FailureMode;
use crate::sandbox::{Sandbox, is_reserved_name};

/// Virtual machine instructions between two reads of the clock: roughly 20 us.
const PROGRESS_INTERVAL: c_int = 1000;

/// The user data of the authorizer and the update hook.
struct Authorizer {
    database: *mut ffi::sqlite3,
    context: *const Context,
}

/// # Safety
/// `database` must be open, and `context` must outlive it.
pub(super) unsafe fn install_hooks(database: *mut ffi::sqlite3, context: *const Context) -> rusqlite::Result<()> {
    let authorizer = Box::into_raw(Box::new(Authorizer { database, context })).cast::<c_void>();
    let context = context.cast_mut().cast::<c_void>();
    // SAFETY: guaranteed by the caller.
    unsafe {
        ffi::sqlite3_progress_handler(database, PROGRESS_INTERVAL, Some(check_progress), context);
        ffi::sqlite3_commit_hook(database, Some(veto_commit), context);
        ffi::sqlite3_rollback_hook(database, Some(record_rollback), context);
        ffi::sqlite3_update_hook(database, Some(record_row), authorizer);
        let name = c"quirelog_authorizer".as_ptr();
        check_result_code(ffi::sqlite3_set_clientdata(database, name, authorizer, Some(free_authorizer)))?;
        check_result_code(ffi::sqlite3_set_authorizer(database, Some(authorize_action), authorizer))
    }
}

/// # Safety
/// `database` must be the open connection of `handle`, which must be valid whenever a statement runs under this callback.
pub(super) unsafe fn install_trace_callback(database: *mut ffi::sqlite3, handle: *const Handle) {
    let events = ffi::SQLITE_TRACE_STMT | ffi::SQLITE_TRACE_ROW;
    // SAFETY: guaranteed by the caller.
    unsafe { ffi::sqlite3_trace_v2(database, events, Some(observe_trace_event), handle.cast_mut().cast()) };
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
    let (statement, text) = (statement.cast::<ffi::sqlite3_stmt>(), text.cast_const().cast::<c_char>());
    if event == ffi::SQLITE_TRACE_ROW {
        // A blob handle returns a row when it is opened. FTS5 opens its own to set an option, within the user's statement.
        // SAFETY: the statement is running.
        if unsafe { is_writable_blob_handle(statement) } && !handle.is_in_nested_statement() {
            sandbox.record_violation(sandbox.blob_handles.check_new_handle(handle.get_engine_connection()));
            sandbox.enforcement.borrow_mut().observe_blob_handle();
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
    }
    if sandbox.should_track_writes() {
        // SAFETY: these are the arguments of a `SQLITE_TRACE_STMT` event.
        unsafe { record_statement(sandbox, statement, text) };
    }
    0
}

/// # Safety
/// `database` must be open.
unsafe fn count_failed_statement(database: *mut ffi::sqlite3, context: &Context) {
    if context.sandbox.is_active.get() && context.failed_statements.count_statement() {
        // SAFETY: guaranteed by the caller.
        unsafe { expire_statements(database) };
    }
}

/// Takes the start of a statement, a trigger, a trigger's statement or a foreign key action.
///
/// # Safety
/// `statement` must be running, and `text` must be the C string that SQLite traces for it.
unsafe fn record_statement(sandbox: &Sandbox, statement: *mut ffi::sqlite3_stmt, text: *const c_char) {
    // SAFETY: the statement is running, and this only reads a counter.
    let get_counter = |counter| unsafe { ffi::sqlite3_stmt_status(statement, counter, 0) };
    // SAFETY: `text` is a C string that is valid during this call.
    let get_text = || unsafe { CStr::from_ptr(text) }.to_bytes();
    // This counter tells two runs apart, because SQLite adds to it only when the statement returns. After DDL, a run can
    // also return to be compiled again, so consecutive runs then count as one.
    let instruction_count =
        if sandbox.has_compiled_ddl.get() { 0 } else { get_counter(ffi::SQLITE_STMTSTATUS_VM_STEP) };
    let identity = (statement.addr(), instruction_count);
    let mut tracker = sandbox.write_tracker.borrow_mut();
    // SAFETY: the statement is running.
    if text == unsafe { ffi::sqlite3_sql(statement) } {
        // A foreign key action repeats the text of its statement. A new statement can reuse the address of the last.
        if tracker.current_statement != Some(identity) || get_counter(ffi::SQLITE_STMTSTATUS_RUN) == 0 {
            let has_compiled_ddl = sandbox.has_compiled_ddl.get();
            tracker.start_statement(identity, get_text(), has_compiled_ddl);
            // SAFETY: the statement is running, and this only reads two counters.
            let status = unsafe { get_status(ffi::sqlite3_db_handle(statement), ffi::SQLITE_DBSTATUS_DEFERRED_FKS) };
            sandbox.miscounted_keys.borrow_mut().start_statement(get_text(), has_compiled_ddl, status != 0);
        } else {
            tracker.record_foreign_key_action();
        }
    } else if tracker.current_statement.is_some_and(|(address, _)| address == statement.addr()) {
        tracker.observe_trigger_comment(get_text());
    } else if get_text().starts_with(b"-- -- ") {
        // A virtual table's own statement has fired a trigger.
        tracker.record_unknown_writes();
    }
}

unsafe extern "C" fn record_row(
    authorizer: *mut c_void,
    action: c_int,
    _: *const c_char,
    table: *const c_char,
    rowid: i64,
) {
    // SAFETY: `install_hooks` registered a live authorizer and context.
    let (database, sandbox) = unsafe {
        let authorizer = &*authorizer.cast::<Authorizer>();
        (authorizer.database, &(*authorizer.context).sandbox)
    };
    if !sandbox.is_active.get() {
        return;
    }
    // SAFETY: `table` is a C string that is valid during this call.
    let get_table = || unsafe { CStr::from_ptr(table) }.to_bytes();
    if sandbox.should_track_writes() {
        sandbox.write_tracker.borrow_mut().observe_row(action, get_table(), rowid);
    }
    if sandbox.may_defer_violations() || sandbox.may_miscount_keys() {
        let mut row_log = sandbox.row_log.borrow_mut();
        row_log.observe_row(action, get_table(), rowid);
        // SAFETY: the connection is open, and this only reads two counters.
        row_log.had_violations |= unsafe { get_status(database, ffi::SQLITE_DBSTATUS_DEFERRED_FKS) } != 0;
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

unsafe extern "C" fn authorize_action(
    authorizer: *mut c_void,
    action: c_int,
    first: *const c_char,
    second: *const c_char,
    third: *const c_char,
    trigger_name: *const c_char,
) -> c_int {
    // SAFETY: `install_hooks` registered a live authorizer and context.
    let (database, context) = unsafe {
        let authorizer = &*authorizer.cast::<Authorizer>();
        (authorizer.database, &*authorizer.context)
    };
    // SAFETY: each argument is null or a C string that is valid during this call.
    let [first, second, third] =
        [first, second, third].map(|text| (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }));
    let [first, second, third] = [first, second, third].map(|text| text.map(CStr::to_string_lossy));
    // A series of short unprepared statements never reaches the progress handler, so each also checks the clock here.
    let starts_statement = !matches!(action, ffi::SQLITE_READ | ffi::SQLITE_FUNCTION);
    let (sandbox, first, second) = (&context.sandbox, first.as_deref().unwrap_or_default(), second.as_deref());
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
    if sandbox.is_active.get() {
        // SAFETY: `trigger_name` is null or a C string that is valid during this call.
        let trigger = (!trigger_name.is_null()).then(|| unsafe { CStr::from_ptr(trigger_name) }.to_bytes());
        sandbox.write_tracker.borrow_mut().observe_action(action, first, second, trigger);
        sandbox.miscounted_keys.borrow_mut().observe_action(action, first, second, trigger.is_some());
        // SAFETY: the connection is open, and this only reads two counters.
        let has_violations = || unsafe { get_status(database, ffi::SQLITE_DBSTATUS_DEFERRED_FKS) } != 0;
        // `sqlite3_db_config` does not call the authorizer, but it expires all statements, so each later one does.
        if starts_statement {
            // SAFETY: the connection is open, and each option below is a flag.
            let is_enabled = |option| unsafe { is_option_enabled(database, option) };
            // SQLite itself turns defensive mode off during the savepoint of a virtual table.
            if is_enabled(ffi::SQLITE_DBCONFIG_WRITABLE_SCHEMA) && !is_enabled(ffi::SQLITE_DBCONFIG_DEFENSIVE) {
                sandbox.denial_reason.set(Some("SQLITE_DBCONFIG_WRITABLE_SCHEMA is not allowed".to_owned()));
                return ffi::SQLITE_DENY;
            }
            sandbox
                .enforcement
                .borrow_mut()
                .observe_setting(is_enabled(ffi::SQLITE_DBCONFIG_ENABLE_FKEY), has_violations);
        }
        if let Some(is_enabled) =
            sandbox.enforcement.borrow_mut().observe_action(action, first, second, third.as_deref(), has_violations)
        {
            // SAFETY: the connection is open. This sets a flag and expires statements, as a flag pragma does while it
            // is compiled.
            unsafe { set_foreign_key_enforcement(database, is_enabled) };
        }
    }
    ffi::SQLITE_OK
}
