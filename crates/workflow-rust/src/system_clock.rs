//! Shows workflow code the time of its last event in place of the system clock, so that a replay reads the same value.
//!
//! `SystemTime::now`, and so `jiff`, `chrono` and `time`, call the C function `clock_gettime`. The linker prefers this module's
//! definition to the C library's. See journal/closures-and-replay.md.

use std::cell::Cell;
use std::thread::LocalKey;

type TimeKey = LocalKey<Cell<Option<u64>>>;

thread_local! {
    /// It has no destructor and no lazy initialization, so a signal handler may read it.
    static RECORDED_TIME_MS: Cell<Option<u64>> = const { Cell::new(None) };
    static FROZEN_STEP_TIME_MS: Cell<Option<u64>> = const { Cell::new(None) };
}

/// With `None`, `code` reads the real clock.
pub fn run_at_time<T>(time_ms: Option<u64>, code: impl FnOnce() -> T) -> T {
    run_with_value(&RECORDED_TIME_MS, time_ms, code)
}

/// `code` reads the real clock, unless this is within `freeze_step_time`.
pub fn run_at_step_time<T>(code: impl FnOnce() -> T) -> T {
    run_at_time(FROZEN_STEP_TIME_MS.get(), code)
}

/// The closures of steps read `time_ms` during `code`, so that a test engine can compare several calls of one.
pub fn freeze_step_time<T>(time_ms: u64, code: impl FnOnce() -> T) -> T {
    run_with_value(&FROZEN_STEP_TIME_MS, Some(time_ms), code)
}

fn run_with_value<T>(key: &'static TimeKey, time_ms: Option<u64>, code: impl FnOnce() -> T) -> T {
    struct RestoreGuard(&'static TimeKey, Option<u64>);
    impl Drop for RestoreGuard {
        fn drop(&mut self) {
            self.0.set(self.1);
        }
    }
    let _guard = RestoreGuard(key, key.replace(time_ms));
    code()
}

#[cfg(all(target_os = "linux", target_pointer_width = "64"))]
#[allow(unsafe_code)]
mod interposer {
    use libc::{CLOCK_REALTIME, CLOCK_REALTIME_COARSE, c_int, clockid_t, timespec};

    /// # Safety
    ///
    /// `time` must be valid for a write, as the C function requires.
    #[unsafe(no_mangle)]
    unsafe extern "C" fn clock_gettime(clock_id: clockid_t, time: *mut timespec) -> c_int {
        if matches!(clock_id, CLOCK_REALTIME | CLOCK_REALTIME_COARSE)
            && let Some(time_ms) = super::RECORDED_TIME_MS.get()
        {
            let (tv_sec, tv_nsec) = ((time_ms / 1_000) as i64, (time_ms % 1_000 * 1_000_000) as i64);
            // SAFETY: the caller's contract.
            unsafe { time.write(timespec { tv_sec, tv_nsec }) };
            return 0;
        }
        // SAFETY: the same contract.
        unsafe { read_real_clock(clock_id, time) }
    }

    /// Calls the next definition, which is the C library's or that of a preloaded library such as libfaketime.
    #[cfg(not(target_feature = "crt-static"))]
    unsafe fn read_real_clock(clock_id: clockid_t, time: *mut timespec) -> c_int {
        use std::ffi::c_void;
        use std::sync::atomic::{AtomicPtr, Ordering};

        type ClockFunction = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;
        // A lock could deadlock in a signal handler, and all threads find the same address.
        static ADDRESS: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
        let mut address = ADDRESS.load(Ordering::Relaxed);
        if address.is_null() {
            // SAFETY: the name is a C string.
            address = unsafe { libc::dlsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr()) };
            assert!(!address.is_null(), "the C library has no clock_gettime");
            ADDRESS.store(address, Ordering::Relaxed);
        }
        // SAFETY: POSIX gives that symbol this signature.
        unsafe { std::mem::transmute::<*mut c_void, ClockFunction>(address)(clock_id, time) }
    }

    /// A static binary has no next definition. glibc and musl both define the public name as a weak alias of this one.
    #[cfg(target_feature = "crt-static")]
    unsafe fn read_real_clock(clock_id: clockid_t, time: *mut timespec) -> c_int {
        unsafe extern "C" {
            fn __clock_gettime(clock_id: clockid_t, time: *mut timespec) -> c_int;
        }
        // SAFETY: the caller's contract.
        unsafe { __clock_gettime(clock_id, time) }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;

    #[test]
    fn only_code_with_a_recorded_time_reads_it() {
        let recorded_time = SystemTime::UNIX_EPOCH + Duration::from_millis(1_234);
        assert_eq!(run_at_time(Some(1_234), SystemTime::now), recorded_time);
        assert!(run_at_time(Some(1_234), || run_at_time(None, SystemTime::now)) > recorded_time);
        assert!(SystemTime::now() > recorded_time);
    }
}
