//! `random` and `randomblob` from the connection's `RandomSource`.
//!
//! SQLite's generator cannot repeat its values for one connection. It also holds a process-wide mutex for a whole blob, and
//! every write transaction takes that mutex for its journal header. Large blobs of one session would then stall the async
//! workers that run the steps of all others.

use std::ffi::c_int;

use rusqlite::ffi;

use super::create_function;
use crate::context::Context;

/// # Safety
/// `database` must be open, and `context` must outlive it.
pub(super) unsafe fn install_random_functions(
    database: *mut ffi::sqlite3,
    context: *const Context,
) -> rusqlite::Result<()> {
    // SAFETY: guaranteed by the caller.
    unsafe {
        create_function(database, c"random", 0, 0, context, generate_integer)?;
        create_function(database, c"randomblob", 1, 0, context, generate_blob)
    }
}

unsafe extern "C" fn generate_integer(call: *mut ffi::sqlite3_context, _: c_int, _: *mut *mut ffi::sqlite3_value) {
    // SAFETY: `call` is valid during this call, and its user data is the live context.
    unsafe {
        let mut bytes = [0; 8];
        (*ffi::sqlite3_user_data(call).cast::<Context>()).random.fill_bytes(&mut bytes);
        // As in SQLite, `abs(random())` never overflows.
        ffi::sqlite3_result_int64(call, i64::from_le_bytes(bytes).max(-i64::MAX));
    }
}

unsafe extern "C" fn generate_blob(call: *mut ffi::sqlite3_context, _: c_int, arguments: *mut *mut ffi::sqlite3_value) {
    // SAFETY: `call` and its one argument are valid during this call, and its user data is the live context. `blob` has
    // `size_bytes` bytes, which are initialized before the slice exists, and SQLite takes ownership of it.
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
        let context = &*ffi::sqlite3_user_data(call).cast::<Context>();
        context.random.fill_bytes(std::slice::from_raw_parts_mut(blob.cast::<u8>(), size_bytes as usize));
        ffi::sqlite3_result_blob64(call, blob, size_bytes as u64, Some(ffi::sqlite3_free));
    }
}
