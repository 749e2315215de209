//! `randomblob` from a generator of the calling thread.
//!
//! SQLite's own holds a process-wide mutex for the whole blob, and every write transaction takes that mutex for its
//! journal header. Large blobs of one session would then stall the async workers that run the steps of all others.

use std::ffi::c_int;

use rusqlite::ffi;

use super::create_function;

/// # Safety
/// `database` must be open.
pub(super) unsafe fn install_random_blob(database: *mut ffi::sqlite3) -> rusqlite::Result<()> {
    // SAFETY: guaranteed by the caller; `generate_blob` reads no user data.
    unsafe { create_function(database, c"randomblob", 1, 0, std::ptr::null::<()>(), generate_blob) }
}

unsafe extern "C" fn generate_blob(call: *mut ffi::sqlite3_context, _: c_int, arguments: *mut *mut ffi::sqlite3_value) {
    // SAFETY: `call` and its one argument are valid during this call. `blob` has `size_bytes` bytes, which are
    // initialized before the slice exists, and SQLite takes ownership of it.
    unsafe {
        let size_bytes = ffi::sqlite3_value_int64(*arguments).max(1);
        if size_bytes > ffi::sqlite3_limit(ffi::sqlite3_context_db_handle(call), ffi::SQLITE_LIMIT_LENGTH, -1).into() {
            return ffi::sqlite3_result_error_toobig(call);
        }
        // SQLite's allocator charges the transaction's memory budget.
        let blob = ffi::sqlite3_malloc64(size_bytes as u64);
        if blob.is_null() {
            return ffi::sqlite3_result_error_nomem(call);
        }
        blob.cast::<u8>().write_bytes(0, size_bytes as usize);
        rand::fill(std::slice::from_raw_parts_mut(blob.cast::<u8>(), size_bytes as usize));
        ffi::sqlite3_result_blob64(call, blob, size_bytes as u64, Some(ffi::sqlite3_free));
    }
}
