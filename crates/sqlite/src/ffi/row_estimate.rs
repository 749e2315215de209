//! Keeps the statistics of `ANALYZE` from turning the engine's lookups by rowid into scans.

use std::ffi::{CString, c_char, c_int};

use rusqlite::{Connection, ffi};

/// What SQLite assumes without statistics: ten times the binary logarithm of about a million rows.
const DEFAULT_ESTIMATE: c_int = 200;

unsafe extern "C" {
    /// Defined in `sqlite.c`.
    fn quirelog_replace_row_estimate(database: *mut ffi::sqlite3, name: *const c_char, estimate: c_int) -> c_int;
}

/// Runs `lookup` as if `table` had never been analyzed. SQLite scans a table that had up to five rows then.
pub(crate) fn run_with_default_row_estimate<T>(connection: &Connection, table: &str, lookup: impl FnOnce() -> T) -> T {
    let name = CString::new(table).unwrap_or_default();
    // SAFETY: the connection is open, and `name` is a C string.
    let replace_estimate =
        |estimate| unsafe { quirelog_replace_row_estimate(connection.handle(), name.as_ptr(), estimate) };
    let previous_estimate = replace_estimate(DEFAULT_ESTIMATE);
    let value = lookup();
    if previous_estimate >= 0 {
        replace_estimate(previous_estimate);
    }
    value
}
