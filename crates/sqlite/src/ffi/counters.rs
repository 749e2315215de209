//! `last_insert_rowid()`, `changes()` and `total_changes()` for each step on a shared connection.
//!
//! They start at 0. A driver's connection spans several steps, so there that 0 could be wrong. `forget_initial_counters`
//! replaces it with a sentinel, which SQLite overwrites exactly when it sets the counter, and on which the SQL function fails.

use std::ffi::{CStr, c_int};

use rusqlite::{Connection, ffi};

use super::{check_result_code, create_function};
use crate::context::Context;

const CONTEXT_DATA_NAME: &CStr = c"quirelog_counters";
/// No statement changes this many rows. A row that has it as its rowid causes an error, not a wrong value.
const UNKNOWN_VALUE: i64 = 0x7f3a_91c4_5be2_d867;

unsafe extern "C" {
    /// Defined in `sqlite.c`.
    fn quirelog_set_changes(database: *mut ffi::sqlite3, change_count: i64);
}

/// Replaces SQLite's three functions.
///
/// # Safety
/// `database` must be open, and `context` must outlive it.
pub(super) unsafe fn install_counters(database: *mut ffi::sqlite3, context: *const Context) -> rusqlite::Result<()> {
    // SAFETY: guaranteed by the caller.
    unsafe {
        let data = context.cast_mut().cast();
        check_result_code(ffi::sqlite3_set_clientdata(database, CONTEXT_DATA_NAME.as_ptr(), data, None))?;
        create_function(database, c"last_insert_rowid", 0, 0, context, report_last_insert_rowid)?;
        create_function(database, c"changes", 0, 0, context, report_changes)?;
        create_function(database, c"total_changes", 0, 0, context, report_total_changes)
    }
}

/// Makes all three 0.
///
/// # Safety
/// `database` must be the open connection of `context`.
pub(super) unsafe fn reset_counters(database: *mut ffi::sqlite3, context: &Context) {
    // SAFETY: guaranteed by the caller.
    unsafe {
        ffi::sqlite3_set_last_insert_rowid(database, 0);
        quirelog_set_changes(database, 0);
        context.total_changes_at_start.set(Some(ffi::sqlite3_total_changes64(database)));
    }
}

/// Returns `None` unless `connection` is a pooled one.
pub(crate) fn find_context(connection: &Connection) -> Option<&Context> {
    // SAFETY: the connection is open, and its client data is null or the context from `install_counters`, which outlives it.
    unsafe { ffi::sqlite3_get_clientdata(connection.handle(), CONTEXT_DATA_NAME.as_ptr()).cast::<Context>().as_ref() }
}

/// For the rest of the step on the pooled `connection`, makes each function fail while its value would depend on earlier
/// steps. Only the first call in a step has an effect.
pub fn forget_initial_counters(connection: &Connection) {
    if find_context(connection).and_then(|context| context.total_changes_at_start.take()).is_none() {
        return;
    }
    // SAFETY: the connection is open.
    unsafe {
        let database = connection.handle();
        if ffi::sqlite3_last_insert_rowid(database) == 0 {
            ffi::sqlite3_set_last_insert_rowid(database, UNKNOWN_VALUE);
        }
        if ffi::sqlite3_changes64(database) == 0 {
            quirelog_set_changes(database, UNKNOWN_VALUE);
        }
    }
}

/// Returns `None` where `last_insert_rowid()` fails.
pub fn get_last_insert_rowid(connection: &Connection) -> Option<i64> {
    Some(connection.last_insert_rowid()).filter(|&rowid| rowid != UNKNOWN_VALUE)
}

/// Whether SQLite counts a violation of a deferred foreign key.
pub fn has_deferred_violations(connection: &Connection) -> bool {
    let (mut count, mut max_count) = (0, 0);
    // SAFETY: the connection is open, and both output pointers are valid.
    unsafe {
        let status = ffi::SQLITE_DBSTATUS_DEFERRED_FKS;
        ffi::sqlite3_db_status(connection.handle(), status, &raw mut count, &raw mut max_count, 0);
    }
    count != 0
}

unsafe extern "C" fn report_last_insert_rowid(
    call: *mut ffi::sqlite3_context,
    _: c_int,
    _: *mut *mut ffi::sqlite3_value,
) {
    let message = c"last_insert_rowid() is unknown until this transaction has inserted a rowid; use RETURNING";
    // SAFETY: `call` is valid during this call.
    unsafe { set_result(call, ffi::sqlite3_last_insert_rowid(ffi::sqlite3_context_db_handle(call)), message) }
}

unsafe extern "C" fn report_changes(call: *mut ffi::sqlite3_context, _: c_int, _: *mut *mut ffi::sqlite3_value) {
    let message = c"changes() is unknown until this transaction has run an INSERT, UPDATE or DELETE; use RETURNING";
    // SAFETY: `call` is valid during this call.
    unsafe { set_result(call, ffi::sqlite3_changes64(ffi::sqlite3_context_db_handle(call)), message) }
}

unsafe extern "C" fn report_total_changes(call: *mut ffi::sqlite3_context, _: c_int, _: *mut *mut ffi::sqlite3_value) {
    let message = c"total_changes() is unknown for a driver's connection; add up the row counts of its statements";
    // SAFETY: `call` is valid during this call, and its user data is the live context.
    unsafe {
        let context = &*ffi::sqlite3_user_data(call).cast::<Context>();
        let total = ffi::sqlite3_total_changes64(ffi::sqlite3_context_db_handle(call));
        set_result(call, context.total_changes_at_start.get().map_or(UNKNOWN_VALUE, |start| total - start), message);
    }
}

/// # Safety
/// `call` must be the running call of a SQL function.
unsafe fn set_result(call: *mut ffi::sqlite3_context, value: i64, error_message: &CStr) {
    // SAFETY: guaranteed by the caller; SQLite copies the message.
    unsafe {
        match value {
            UNKNOWN_VALUE => ffi::sqlite3_result_error(call, error_message.as_ptr(), -1),
            value => ffi::sqlite3_result_int64(call, value),
        }
    }
}
