//! Process-wide SQLite configuration: `Allocator` for its memory, with a budget per transaction.
//!
//! SQLite's own heap limit takes a global mutex on each allocation, and would fail whichever transaction comes next.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::Once;

use libmimalloc_sys::mi_collect;
use quirelog_allocator::{Allocator, compute_block_size};
use rusqlite::ffi;

use super::allocation_check::may_allocate;
use crate::memory_budget::{admit_growth, charge_bytes};

/// A block of preallocated pages would be its connection's own, and so outside the CPU's caches at the start of a step.
const PREALLOCATED_PAGE_COUNT: c_int = 0;
/// Precedes each block and holds its size. `mi_usable_size` would read two more cache lines.
const HEADER_BYTES: usize = size_of::<u64>();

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

/// The layout of the whole block that has `size_bytes` for SQLite.
fn compute_layout(size_bytes: c_int) -> Layout {
    create_layout(compute_block_size(size_bytes as usize + HEADER_BYTES))
}

fn create_layout(block_size_bytes: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and SQLite asks for less than 2 GiB.
    unsafe { Layout::from_size_align_unchecked(block_size_bytes, HEADER_BYTES) }
}

/// Returns the part of `block` that is SQLite's.
///
/// # Safety
/// `block` is live and has `layout`.
unsafe fn write_header(block: *mut u8, layout: Layout) -> *mut c_void {
    // SAFETY: guaranteed by the caller; each layout is larger than the header, and aligned for it.
    unsafe {
        block.cast::<u64>().write(layout.size() as u64);
        block.add(HEADER_BYTES).cast()
    }
}

/// The inverse of `write_header`.
///
/// # Safety
/// `contents` is a live result of `allocate` or `reallocate`.
unsafe fn read_header(contents: *mut c_void) -> (*mut u8, Layout) {
    // SAFETY: guaranteed by the caller.
    unsafe {
        let block = contents.cast::<u8>().sub(HEADER_BYTES);
        (block, create_layout(block.cast::<u64>().read() as usize))
    }
}

unsafe extern "C" fn allocate(size_bytes: c_int) -> *mut c_void {
    if !may_allocate(size_bytes as usize) || !admit_growth(size_bytes.into()) {
        return ptr::null_mut();
    }
    let layout = compute_layout(size_bytes);
    // SAFETY: the layout's size is above zero.
    let block = unsafe { Allocator.alloc(layout) };
    if block.is_null() {
        return ptr::null_mut();
    }
    charge_bytes(layout.size() as i64);
    // SAFETY: the block was just allocated.
    unsafe { write_header(block, layout) }
}

unsafe extern "C" fn free(contents: *mut c_void) {
    // SAFETY: `contents` is a live result of `allocate` or `reallocate`.
    unsafe {
        let (block, layout) = read_header(contents);
        charge_bytes(-(layout.size() as i64));
        Allocator.dealloc(block, layout);
    }
}

unsafe extern "C" fn reallocate(contents: *mut c_void, size_bytes: c_int) -> *mut c_void {
    // SAFETY: `contents` is a live result of `allocate` or `reallocate`, and stays live if null is returned.
    unsafe {
        let ((block, layout), new_layout) = (read_header(contents), compute_layout(size_bytes));
        if !may_allocate(size_bytes as usize) || !admit_growth((size_bytes - get_size(contents)).into()) {
            return ptr::null_mut();
        }
        let new_block = Allocator.realloc(block, layout, new_layout.size());
        if new_block.is_null() {
            return ptr::null_mut();
        }
        charge_bytes(new_layout.size() as i64 - layout.size() as i64);
        write_header(new_block, new_layout)
    }
}

unsafe extern "C" fn get_size(contents: *mut c_void) -> c_int {
    if contents.is_null() {
        return 0;
    }
    // SAFETY: `contents` is a live result of `allocate` or `reallocate`.
    c_int::try_from(unsafe { read_header(contents) }.1.size() - HEADER_BYTES).unwrap_or(c_int::MAX)
}

extern "C" fn round_up(size_bytes: c_int) -> c_int {
    (size_bytes + 7) & !7
}

extern "C" fn initialize(_: *mut c_void) -> c_int {
    ffi::SQLITE_OK
}
