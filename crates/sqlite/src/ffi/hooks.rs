//! The authorizer, progress handler, commit hook and rollback hook. They are installed once per connection, because
//! installing an authorizer expires every prepared statement; the context tells them who is running.

use std::ffi::{CStr, c_char, c_int, c_void};

use rusqlite::ffi;

use super::check_result_code;
use crate::context::Context;

/// Virtual machine instructions between two reads of the clock: roughly 20 us.
const PROGRESS_INTERVAL: c_int = 1000;

/// # Safety
/// `database` must be open, and `context` must outlive it.
pub(super) unsafe fn install_hooks(database: *mut ffi::sqlite3, context: *const Context) -> rusqlite::Result<()> {
    let context = context.cast_mut().cast::<c_void>();
    // SAFETY: guaranteed by the caller.
    unsafe {
        ffi::sqlite3_progress_handler(database, PROGRESS_INTERVAL, Some(check_progress), context);
        ffi::sqlite3_commit_hook(database, Some(veto_commit), context);
        ffi::sqlite3_rollback_hook(database, Some(record_rollback), context);
        check_result_code(ffi::sqlite3_set_authorizer(database, Some(authorize_action), context))
    }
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
    context: *mut c_void,
    action: c_int,
    first: *const c_char,
    second: *const c_char,
    _database_name: *const c_char,
    _trigger_name: *const c_char,
) -> c_int {
    // SAFETY: `install_hooks` registered a live context.
    let context = unsafe { &*context.cast::<Context>() };
    // SAFETY: each argument is null or a C string that is valid during this call.
    let [first, second] = [first, second].map(|text| (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }));
    let [first, second] = [first, second].map(|text| text.map(CStr::to_string_lossy));
    // A series of short unprepared statements never reaches the progress handler, so each also checks the clock here.
    let starts_statement = !matches!(action, ffi::SQLITE_READ | ffi::SQLITE_FUNCTION);
    let is_allowed = !(starts_statement && context.should_interrupt())
        && context.sandbox.authorize(action, first.as_deref().unwrap_or_default(), second.as_deref());
    if is_allowed { ffi::SQLITE_OK } else { ffi::SQLITE_DENY }
}
