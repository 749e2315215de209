//! Process-wide SQLite configuration: mimalloc as its allocator, with a memory budget per transaction.
//!
//! SQLite's own heap limit takes a global mutex on each allocation, and would fail whichever transaction comes next.

use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::Once;

use libmimalloc_sys::{mi_collect, mi_free, mi_malloc, mi_realloc, mi_usable_size};
use rusqlite::ffi;

use super::allocation_check::may_allocate;
use crate::memory_budget::{self, admit_growth};

/// Pages that each page cache allocates in one block and recycles. It covers a typical step.
const PREALLOCATED_PAGE_COUNT: c_int = 32;

/// Configures SQLite for this process. [`ConnectionPool::new`](crate::ConnectionPool::new) calls it. A program that
/// opens a SQLite connection of its own earlier must call it first, or `Limits::max_memory_bytes` is not enforced.
pub fn initialize_sqlite() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let methods = ffi::sqlite3_mem_methods {
            xMalloc: Some(allocate),
            xFree: Some(free),
            xRealloc: Some(reallocate),
            xSize: Some(get_size),
            xRoundup: Some(round_up),
            xInit: Some(initialize),
            xShutdown: None,
            pAppData: ptr::null_mut(),
        };
        let log_callback: unsafe extern "C" fn(_, _, _) = super::long_patterns::observe_log;
        // SAFETY: each option gets the argument types that it documents, and SQLite copies `methods`. Once SQLite is
        // initialized, these options change nothing and return SQLITE_MISUSE.
        let codes = unsafe {
            [
                ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods),
                ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0),
                ffi::sqlite3_config(
                    ffi::SQLITE_CONFIG_PAGECACHE,
                    ptr::null_mut::<c_void>(),
                    0,
                    PREALLOCATED_PAGE_COUNT,
                ),
                ffi::sqlite3_config(ffi::SQLITE_CONFIG_LOG, log_callback, ptr::null_mut::<c_void>()),
                ffi::sqlite3_initialize(),
            ]
        };
        if codes != [ffi::SQLITE_OK; 5] {
            tracing::warn!(
                ?codes,
                "SQLite was used before initialize_sqlite(): the SQL memory and stack limits are not enforced"
            );
        }
    });
}

/// Returns mimalloc's free memory to the operating system: SQLite's, and all of it if mimalloc is the global allocator.
pub fn release_free_memory() {
    // SAFETY: it has no preconditions, and any thread may call it.
    unsafe { mi_collect(true) }
}

fn charge_bytes(size_bytes: c_int) {
    memory_budget::charge_bytes(size_bytes.into());
}

unsafe extern "C" fn allocate(size_bytes: c_int) -> *mut c_void {
    if !may_allocate(size_bytes as usize) || !admit_growth(size_bytes.into()) {
        return ptr::null_mut();
    }
    // SAFETY: SQLite passes a positive multiple of 8, and `get_size` accepts what mimalloc returns, null included.
    unsafe {
        let block = mi_malloc(size_bytes as usize);
        charge_bytes(get_size(block));
        block
    }
}

unsafe extern "C" fn free(block: *mut c_void) {
    // SAFETY: `block` is a live result of `allocate` or `reallocate`.
    unsafe {
        charge_bytes(-get_size(block));
        mi_free(block);
    }
}

unsafe extern "C" fn reallocate(block: *mut c_void, size_bytes: c_int) -> *mut c_void {
    // SAFETY: `block` is a live result of `allocate` or `reallocate`, and stays live if null is returned.
    unsafe {
        let old_size_bytes = get_size(block);
        if !may_allocate(size_bytes as usize) || !admit_growth((size_bytes - old_size_bytes).into()) {
            return ptr::null_mut();
        }
        let new_block = mi_realloc(block, size_bytes as usize);
        if !new_block.is_null() {
            charge_bytes(get_size(new_block) - old_size_bytes);
        }
        new_block
    }
}

unsafe extern "C" fn get_size(block: *mut c_void) -> c_int {
    // SAFETY: `block` is null or a live mimalloc block.
    c_int::try_from(unsafe { mi_usable_size(block) }).unwrap_or(c_int::MAX)
}

extern "C" fn round_up(size_bytes: c_int) -> c_int {
    (size_bytes + 7) & !7
}

extern "C" fn initialize(_: *mut c_void) -> c_int {
    ffi::SQLITE_OK
}
