//! The stack that transactions run on, whichever thread calls them.
//!
//! SQLite limits the depth of one expression, but views, CTEs, triggers and generated columns multiply it, and rusqlite
//! recurses once per statement of a text. All of these allocate as they descend, so the allocator refuses once
//! `MAX_USED_BYTES` are in use. The rest of the stack is for the passes that walk such a tree without allocating.

use std::cell::Cell;
use std::{io, ptr};

use corosensei::stack::{Stack, StackPointer};
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect, munmap};

pub(super) const MAX_USED_BYTES: usize = 4 << 20;
/// Address space. Only the pages that a thread has touched take memory.
const SIZE_BYTES: usize = 64 << 20;
const GUARD_BYTES: usize = 1 << 20;

thread_local! {
    static IDLE_STACK: Cell<Option<SqlStack>> = const { Cell::new(None) };
    /// The lowest address of the stack in use, or 0 outside `run_on_sql_stack`.
    static LOWEST_ADDRESS: Cell<usize> = const { Cell::new(0) };
}

/// Runs `code` on the calling thread's SQL stack. It fails only if that cannot be mapped.
pub(crate) fn run_on_sql_stack<T>(code: impl FnOnce() -> T) -> io::Result<T> {
    let mut stack = IDLE_STACK.take().map_or_else(SqlStack::map, Ok)?;
    let _restore = RestoreAddress(LOWEST_ADDRESS.replace(stack.limit().get()));
    let value = corosensei::on_stack(&mut stack, code);
    IDLE_STACK.set(Some(stack));
    Ok(value)
}

/// Whether the caller is more than `MAX_USED_BYTES` deep in the SQL stack.
#[inline]
pub(super) fn is_stack_exhausted() -> bool {
    let (marker, lowest_address) = (0_u8, LOWEST_ADDRESS.get());
    lowest_address != 0 && (&raw const marker).addr().wrapping_sub(lowest_address) < SIZE_BYTES - MAX_USED_BYTES
}

struct RestoreAddress(usize);

impl Drop for RestoreAddress {
    fn drop(&mut self) {
        LOWEST_ADDRESS.set(self.0);
    }
}

/// The start of a mapping of `SIZE_BYTES`.
struct SqlStack(*mut std::ffi::c_void);

impl SqlStack {
    fn map() -> io::Result<Self> {
        // With `GROWSDOWN` the kernel accounts the mapping as a stack, and not toward `RLIMIT_DATA`.
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE | MapFlags::STACK | MapFlags::GROWSDOWN;
        // SAFETY: the kernel chooses an unused range, and the guard lies within it.
        unsafe {
            let stack = Self(mmap_anonymous(ptr::null_mut(), SIZE_BYTES, ProtFlags::READ | ProtFlags::WRITE, flags)?);
            mprotect(stack.0, GUARD_BYTES, MprotectFlags::empty())?;
            Ok(stack)
        }
    }
}

// SAFETY: both addresses are page-aligned, and the range between them is writable above its guard until the drop.
unsafe impl Stack for SqlStack {
    fn base(&self) -> StackPointer {
        self.limit().saturating_add(SIZE_BYTES)
    }

    fn limit(&self) -> StackPointer {
        StackPointer::new(self.0.expose_provenance()).expect("a mapping does not start at address 0")
    }
}

impl Drop for SqlStack {
    fn drop(&mut self) {
        // SAFETY: this is the mapping from `map`, and no code runs on it any more.
        _ = unsafe { munmap(self.0, SIZE_BYTES) };
    }
}
