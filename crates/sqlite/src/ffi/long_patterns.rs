//! Notices that a transaction needs the interruptible LIKE and GLOB.
//!
//! The planner uses an index only for SQLite's own, which take up to the product of their arguments' sizes. So a
//! connection keeps those, for short patterns. SQLite's log reports a longer one even if a closure ignores the error.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};

use rusqlite::ffi;

pub(super) const MAX_BUILT_IN_PATTERN_BYTES: c_int = 256;
pub(super) const LONG_PATTERN_MESSAGE: &str = "LIKE or GLOB pattern too complex";

thread_local!(static HAS_LONG_PATTERN: Cell<bool> = const { Cell::new(false) });

/// Whether a statement on this thread has failed on a long pattern since the last call.
pub(crate) fn take_long_pattern_flag() -> bool {
    HAS_LONG_PATTERN.take()
}

/// The callback of `SQLITE_CONFIG_LOG`.
pub(super) unsafe extern "C" fn observe_log(_: *mut c_void, code: c_int, message: *const c_char) {
    // SAFETY: SQLite passes a C string that is valid during this call.
    let message = unsafe { CStr::from_ptr(message) };
    if code == ffi::SQLITE_ERROR && message.to_string_lossy().contains(LONG_PATTERN_MESSAGE) {
        HAS_LONG_PATTERN.set(true);
    }
}
