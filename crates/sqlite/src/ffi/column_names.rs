//! The names and types of result columns. rusqlite panics on one that is not UTF-8, which the schema of an imported file
//! can hold.

use std::ffi::{CStr, c_char, c_int, c_void};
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
    if statement.column_count() == 0 || !has_non_utf8_schema(connection) {
        return statement.column_names().for_each(visit);
    }
    read_columns(connection, statement, ffi::sqlite3_column_name).for_each(|name| visit(&name.unwrap_or_default()));
}

/// As `visit_column_names`, for the declared types. An expression has none.
pub fn list_column_types<'a>(
    connection: &Connection,
    statement: &'a Statement<'_>,
) -> impl Iterator<Item = Option<String>> + use<'a> {
    read_columns(connection, statement, ffi::sqlite3_column_decltype)
}

fn has_non_utf8_schema(connection: &Connection) -> bool {
    // SAFETY: the connection is open.
    unsafe { !ffi::sqlite3_get_clientdata(connection.handle(), MARKER_NAME.as_ptr()).is_null() }
}

fn read_columns<'a>(
    connection: &Connection,
    statement: &'a Statement<'_>,
    get_text: unsafe extern "C" fn(*mut ffi::sqlite3_stmt, c_int) -> *const c_char,
) -> impl Iterator<Item = Option<String>> + use<'a> {
    let column_count = statement.column_count();
    let raw = (column_count > 0).then(|| find_handle(connection, statement)).flatten();
    // SAFETY: `raw` is the handle of the borrowed `statement`, and each string is copied before the next call on it.
    (0..column_count as c_int).map(move |index| unsafe { copy_text(get_text(raw?, index)) })
}

/// rusqlite hides a statement's handle. So it is found by the address of its first column's name, or else by its text.
fn find_handle(connection: &Connection, statement: &Statement<'_>) -> Option<*mut ffi::sqlite3_stmt> {
    // SAFETY: the connection is open and used by this thread alone, and each statement in its list is live.
    unsafe {
        let list_next = |raw| Some(ffi::sqlite3_next_stmt(connection.handle(), raw)).filter(|next| !next.is_null());
        let mut handles = std::iter::successors(list_next(ptr::null_mut()), |raw| list_next(*raw));
        if !has_non_utf8_schema(connection) {
            let name = statement.column_name(0).ok()?;
            return handles.find(|raw| ffi::sqlite3_column_name(*raw, 0).cast() == name.as_ptr());
        }
        let expected_sql = statement.expanded_sql();
        handles.find(|raw| {
            let text = ffi::sqlite3_expanded_sql(*raw);
            let sql = copy_text(text);
            ffi::sqlite3_free(text.cast());
            sql.is_some() && sql == expected_sql
        })
    }
}

/// # Safety
/// `text` must be null or a C string.
unsafe fn copy_text(text: *const c_char) -> Option<String> {
    // SAFETY: guaranteed by the caller.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_string_lossy().into_owned())
}
