//! Returns free memory to the operating system from a thread of its own.
//!
//! mimalloc otherwise does that inside an arbitrary allocation, which then takes 10 to 20 ms.
//! journal/store-tail-latency.md has the measurements.

use std::ffi::c_long;
use std::sync::Once;
use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_generic_collect, mi_option_purge_delay, mi_option_set};

use crate::release_unused_blocks;

/// mimalloc's maximum, and 100 times its default.
const ALLOCATIONS_PER_COLLECTION: c_long = 1_000_000;

/// Starts the thread on the first call. A shorter `interval` lowers resident memory and causes more page faults.
///
/// # Panics
/// If the operating system cannot create a thread.
pub fn start_release_thread(interval: Duration) {
    static START: Once = Once::new();
    let release_periodically = move || {
        loop {
            std::thread::sleep(interval);
            release_unused_blocks();
            // SAFETY: any thread may call it at any time.
            unsafe { mi_collect(true) };
        }
    };
    START.call_once(|| {
        // An allocating thread purges a range only after four times this delay, so the release thread comes first.
        // SAFETY: the option is an integer that mimalloc reads on each use.
        unsafe { mi_option_set(mi_option_purge_delay, interval.as_millis() as c_long) };
        let builder = std::thread::Builder::new().name("release-memory".to_owned());
        builder.spawn(release_periodically).expect("a thread can be created at startup");
    });
}

/// Makes a thread take back the blocks that other threads freed as it needs them, and only rarely all at once. It suits
/// a process that keeps allocating the same sizes, since the blocks of a size that falls out of use stay resident longer.
pub fn defer_heap_collection() {
    // SAFETY: the option is an integer that mimalloc reads on each use, and every value in its range is valid.
    unsafe { mi_option_set(mi_option_generic_collect, ALLOCATIONS_PER_COLLECTION) };
}
