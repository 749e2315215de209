//! Stops, by refusing an allocation, the work that never reaches SQLite's progress handler: deep recursion, code
//! generation, and a program without a loop.

use std::cell::Cell;
use std::ptr;

use super::stack::{MAX_USED_BYTES, is_stack_exhausted};
use crate::LimitExceeded;
use crate::context::Context;
use crate::memory_budget::record_exceeded_limit;

/// The allocated bytes after which the timeout and the cancellation are checked, unless something else has done so.
const CHECK_INTERVAL_BYTES: usize = 8 << 20;
/// Added to each allocation's size, so that many small ones count too.
const OVERHEAD_BYTES: usize = 256;

thread_local! {
    static CONTEXT: Cell<*const Context> = const { Cell::new(ptr::null()) };
    static UNCHECKED_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Runs `code`, whose allocations fail once `context` should be interrupted.
pub(crate) fn run_with_allocation_check<T>(context: &Context, code: impl FnOnce() -> T) -> T {
    struct RestoreContext(*const Context);
    impl Drop for RestoreContext {
        fn drop(&mut self) {
            CONTEXT.set(self.0);
        }
    }
    let _restore = RestoreContext(CONTEXT.replace(context));
    postpone_allocation_check();
    code()
}

/// Called by every other check, because a refused allocation costs the connection and an interrupt does not.
pub(crate) fn postpone_allocation_check() {
    UNCHECKED_BYTES.set(0);
}

#[inline]
pub(super) fn may_allocate(size_bytes: usize) -> bool {
    if is_stack_exhausted() {
        record_exceeded_limit(LimitExceeded::Stack { limit_bytes: MAX_USED_BYTES as u64 });
        return false;
    }
    UNCHECKED_BYTES.replace(UNCHECKED_BYTES.get() + size_bytes + OVERHEAD_BYTES) < CHECK_INTERVAL_BYTES
        || !should_refuse()
}

#[cold]
fn should_refuse() -> bool {
    // SAFETY: the pointer is null, or `run_with_allocation_check` still borrows the context.
    let context = unsafe { CONTEXT.get().as_ref() }.filter(|context| context.should_interrupt());
    // SQLite tolerates the failure of some allocations, so the next one is checked again.
    UNCHECKED_BYTES.set(if context.is_some() { CHECK_INTERVAL_BYTES } else { 0 });
    context.inspect(|context| context.has_refused_allocation.set(true)).is_some()
}
