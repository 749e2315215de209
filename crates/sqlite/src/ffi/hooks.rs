//! The authorizer, progress handler, commit hook and rollback hook. They are installed once per connection, because
//! installing an authorizer expires every prepared statement; the context tells them who is running.

use std::ffi::{CStr, c_char, c_int, c_void};

use rusqlite::ffi;

use super::check_result_code;
use super::handle::{get_status, set_foreign_key_enforcement};
use crate::context::Context;
use crate::sandbox::is_reserved_name;

/// Virtual machine instructions between two reads of the clock: roughly 20 us.
const PROGRESS_INTERVAL: c_int = 1000;

/// The authorizer's user data.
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
        let name = c"quirelog_authorizer".as_ptr();
        check_result_code(ffi::sqlite3_set_clientdata(database, name, authorizer, Some(free_authorizer)))?;
        check_result_code(ffi::sqlite3_set_authorizer(database, Some(authorize_action), authorizer))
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
    (!unsafe { &*context.cast::<Context>() }.may_commit.get()).into()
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
    if (starts_statement && context.should_interrupt()) || !sandbox.authorize(action, first, second, is_restricted) {
        return ffi::SQLITE_DENY;
    }
    if !trigger_name.is_null() {
        sandbox.observe_trigger_action(action, first);
    }
    // Statistics from the time when an engine table was small would make SQLite scan it ever after.
    if action == ffi::SQLITE_ANALYZE && is_reserved_name(first) {
        return ffi::SQLITE_IGNORE;
    }
    if sandbox.is_active.get() {
        // SAFETY: the connection is open, and this only reads two counters.
        let has_violations = || unsafe { get_status(database, ffi::SQLITE_DBSTATUS_DEFERRED_FKS) } != 0;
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
