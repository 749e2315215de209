//! Lists the statements that application code runs, for the checks of a test engine.

use std::cell::{Cell, RefCell};
use std::ffi::CStr;

use rusqlite::ffi;

thread_local! {
    /// Each statement reads it, so it has no destructor.
    static IS_RECORDING: Cell<bool> = const { Cell::new(false) };
    static STATEMENTS: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

/// Returns the value of `code`, and the text of each statement that it ran as application SQL, with its parameters filled in.
pub fn record_statements<T>(code: impl FnOnce() -> T) -> (T, Vec<String>) {
    struct StopGuard;
    impl Drop for StopGuard {
        fn drop(&mut self) {
            IS_RECORDING.set(false);
        }
    }
    STATEMENTS.take();
    IS_RECORDING.set(true);
    let _guard = StopGuard;
    (code(), STATEMENTS.take())
}

/// # Safety
/// `statement` must be running.
#[inline]
pub(super) unsafe fn add_statement(statement: *mut ffi::sqlite3_stmt) {
    if !IS_RECORDING.get() {
        return;
    }
    // SAFETY: the statement is running. The result is null if it exceeds a limit, and otherwise a C string that the caller frees.
    unsafe {
        let text = ffi::sqlite3_expanded_sql(statement);
        if !text.is_null() {
            STATEMENTS
                .with_borrow_mut(|statements| statements.push(CStr::from_ptr(text).to_string_lossy().into_owned()));
            ffi::sqlite3_free(text.cast());
        }
    }
}
