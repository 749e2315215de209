//! Everything that touches SQLite's C interface. The callbacks here only translate; the decisions are in safe code.

mod allocation_check;
mod allocator;
mod call;
mod column_names;
mod counters;
mod excerpt_functions;
mod handle;
mod hooks;
mod long_patterns;
mod object_lookup;
mod parsed_schema;
mod random;
mod row_change;
mod row_estimate;
mod stack;
mod statement_log;
mod text_functions;
mod vfs;

use std::ffi::{CStr, c_int};

use rusqlite::ffi;

pub(crate) use allocation_check::{postpone_allocation_check, run_with_allocation_check};
pub use allocator::{initialize_sqlite, release_free_memory};
pub(crate) use column_names::mark_non_utf8_schema;
pub use column_names::{list_column_types, visit_column_names};
pub(crate) use counters::find_context;
pub use counters::{forget_initial_counters, get_last_insert_rowid, has_deferred_violations};
pub(crate) use handle::Handle;
pub(crate) use long_patterns::take_long_pattern_flag;
pub(crate) use object_lookup::ObjectLookups;
pub use object_lookup::has_schema_object;
pub(crate) use parsed_schema::{ParsedObject, list_parsed_objects};
pub(crate) use row_change::{Column, Operation, OwnedValue, RowChange};
pub(crate) use row_estimate::run_with_default_row_estimate;
pub(crate) use stack::run_on_sql_stack;
pub use statement_log::record_statements;

type ScalarFunction = unsafe extern "C" fn(*mut ffi::sqlite3_context, c_int, *mut *mut ffi::sqlite3_value);

/// Adds or replaces a SQL function that schemas and triggers may call too.
///
/// # Safety
/// `database` must be open. `user_data` must be what `function` expects, and outlive `database`.
unsafe fn create_function<T>(
    database: *mut ffi::sqlite3,
    name: &CStr,
    argument_count: c_int,
    extra_flags: c_int,
    user_data: *const T,
    function: ScalarFunction,
) -> rusqlite::Result<()> {
    let (flags, user_data) = (ffi::SQLITE_UTF8 | ffi::SQLITE_INNOCUOUS | extra_flags, user_data.cast_mut().cast());
    // SAFETY: guaranteed by the caller; SQLite copies `name`.
    check_result_code(unsafe {
        ffi::sqlite3_create_function_v2(
            database,
            name.as_ptr(),
            argument_count,
            flags,
            user_data,
            Some(function),
            None,
            None,
            None,
        )
    })
}

fn check_result_code(code: c_int) -> rusqlite::Result<()> {
    match code {
        ffi::SQLITE_OK => Ok(()),
        _ => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}
