//! Result column names that are not UTF-8, on which `rusqlite::Statement::column_names` panics. Only the schema of an
//! imported file can hold one.

use std::ffi::{CStr, c_void};
use std::ptr;

use rusqlite::{Connection, Statement, ffi};

const MARKER_NAME: &CStr = c"quirelog_non_utf8_schema";

/// Makes `visit_column_names` take its slow path on `connection`.
pub(crate) fn mark_non_utf8_schema(connection: &Connection) -> rusqlite::Result<()> {
    // SAFETY: the connection is open, and the value is only ever compared with null.
    super::check_result_code(unsafe {
        ffi::sqlite3_set_clientdata(connection.handle(), MARKER_NAME.as_ptr(), ptr::dangling_mut::<c_void>(), None)
    })
}

/// Calls `visit` with each result column name of `statement`, which belongs to the pooled `connection`. Bytes that are
/// not UTF-8 become U+FFFD.
pub fn visit_column_names(connection: &Connection, statement: &Statement<'_>, mut visit: impl FnMut(&str)) {
    // SAFETY: the connection is open and used by this thread alone. Each statement in its list is live, and each
    // string is copied before the next call on its statement.
    unsafe {
        let database = connection.handle();
        if statement.column_count() == 0 || ffi::sqlite3_get_clientdata(database, MARKER_NAME.as_ptr()).is_null() {
            return statement.column_names().for_each(visit);
        }
        // rusqlite hides a statement's handle, so it is found by its text.
        let expected_sql = statement.expanded_sql();
        let list_next = |raw| Some(ffi::sqlite3_next_stmt(database, raw)).filter(|next| !next.is_null());
        let raw = std::iter::successors(list_next(ptr::null_mut()), |raw| list_next(*raw)).find(|raw| {
            let text = ffi::sqlite3_expanded_sql(*raw);
            let sql = (!text.is_null()).then(|| CStr::from_ptr(text).to_string_lossy().into_owned());
            ffi::sqlite3_free(text.cast());
            sql.is_some() && sql == expected_sql
        });
        let names: Vec<_> = (0..statement.column_count() as i32)
            .map(|index| raw.map(|raw| ffi::sqlite3_column_name(raw, index)).filter(|name| !name.is_null()))
            .map(|name| name.map(|name| CStr::from_ptr(name).to_string_lossy().into_owned()).unwrap_or_default())
            .collect();
        names.iter().for_each(|name| visit(name));
    }
}
