//! Makes `changes()` and `total_changes()` start at 0 for each step on a shared connection.
//!
//! SQLite has no setter for either. `changes()` is reset by a DELETE of no rows, from a virtual table so that it works
//! on any schema. The SQL function `total_changes()` is replaced by one that subtracts the value at the step's start.

use std::ffi::{c_char, c_int, c_void};

use rusqlite::ffi::{self, sqlite3_vtab};

use super::{check_result_code, create_function};
use crate::context::Context;

pub(crate) const RESET_CHANGES_SQL: &str = "DELETE FROM _quirelog_no_rows WHERE 0";

/// An eponymous-only module: it exists in every database without a row in `sqlite_schema`. It cannot be scanned.
static NO_ROWS_MODULE: ffi::sqlite3_module = ffi::sqlite3_module {
    iVersion: 1,
    xConnect: Some(connect_table),
    xBestIndex: Some(accept_plan),
    xDisconnect: Some(disconnect_table),
    xOpen: Some(refuse_scan),
    xUpdate: Some(refuse_update),
    // SAFETY: the remaining fields are optional function pointers, for which zero is `None`.
    ..unsafe { std::mem::zeroed() }
};

/// # Safety
/// `database` must be open, and `context` must outlive it.
pub(super) unsafe fn install_counters(database: *mut ffi::sqlite3, context: *const Context) -> rusqlite::Result<()> {
    // SAFETY: guaranteed by the caller; the module is static.
    unsafe {
        check_result_code(ffi::sqlite3_create_module_v2(
            database,
            c"_quirelog_no_rows".as_ptr(),
            &raw const NO_ROWS_MODULE,
            std::ptr::null_mut(),
            None,
        ))?;
        create_function(database, c"total_changes", 0, 0, context, get_total_changes)
    }
}

unsafe extern "C" fn get_total_changes(call: *mut ffi::sqlite3_context, _: c_int, _: *mut *mut ffi::sqlite3_value) {
    // SAFETY: `call` is valid during this call, and its user data is the live context.
    unsafe {
        let context = &*ffi::sqlite3_user_data(call).cast::<Context>();
        let total = ffi::sqlite3_total_changes64(ffi::sqlite3_context_db_handle(call));
        ffi::sqlite3_result_int64(call, total - context.total_changes_at_start.get() as i64);
    }
}

unsafe extern "C" fn connect_table(
    database: *mut ffi::sqlite3,
    _: *mut c_void,
    _: c_int,
    _: *const *const c_char,
    table: *mut *mut sqlite3_vtab,
    _: *mut *mut c_char,
) -> c_int {
    // SAFETY: SQLite passes valid pointers, and expects a zeroed `sqlite3_vtab`, which `disconnect_table` frees.
    unsafe {
        let code = ffi::sqlite3_declare_vtab(database, c"CREATE TABLE x(value)".as_ptr());
        if code == ffi::SQLITE_OK {
            *table = Box::into_raw(Box::new(std::mem::zeroed()));
        }
        code
    }
}

unsafe extern "C" fn disconnect_table(table: *mut sqlite3_vtab) -> c_int {
    // SAFETY: `table` is the box from `connect_table`, and SQLite disconnects it once.
    drop(unsafe { Box::from_raw(table) });
    ffi::SQLITE_OK
}

extern "C" fn accept_plan(_: *mut sqlite3_vtab, _: *mut ffi::sqlite3_index_info) -> c_int {
    ffi::SQLITE_OK
}

extern "C" fn refuse_scan(_: *mut sqlite3_vtab, _: *mut *mut ffi::sqlite3_vtab_cursor) -> c_int {
    ffi::SQLITE_AUTH
}

extern "C" fn refuse_update(_: *mut sqlite3_vtab, _: c_int, _: *mut *mut ffi::sqlite3_value, _: *mut i64) -> c_int {
    ffi::SQLITE_AUTH
}
