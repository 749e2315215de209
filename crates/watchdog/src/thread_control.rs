//! Reads another thread's CPU time, and pauses it with a signal whose handler sleeps.
//!
//! The signal is `SIGURG`, which is ignored by default and which Go's runtime uses for the same purpose. If the
//! application has its own handler for it, no thread is paused.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use std::{mem, ptr};

use rustix::process::{Pid, getpid};

const MIN_TIME_SLICE_NS: u64 = 100_000;

thread_local! {
    /// The thread's `ThreadControl::pause_us`. It has no destructor, so the signal handler may read it.
    static PAUSE_US: std::cell::Cell<*const AtomicU32> = const { std::cell::Cell::new(ptr::null()) };
}

static HAS_HANDLER: LazyLock<bool> = LazyLock::new(|| {
    // SAFETY: zeros are a valid `sigaction` with an empty mask, and the handler is async-signal-safe.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(libc::SIGURG, ptr::null(), &raw mut action);
        if ![libc::SIG_DFL, libc::SIG_IGN].contains(&action.sa_sigaction) {
            return false;
        }
        (action.sa_sigaction, action.sa_flags) = (handle_signal as extern "C" fn(_) as usize, libc::SA_RESTART);
        libc::sigaction(libc::SIGURG, &raw const action, ptr::null_mut()) == 0
    }
});

pub struct ThreadControl {
    pub id: Pid,
    clock_id: Option<libc::clockid_t>,
    /// The pause that the next signal starts.
    pause_us: Arc<AtomicU32>,
}

/// Keeps the pointer in `PAUSE_US` valid.
struct Registration(Arc<AtomicU32>);

impl Drop for Registration {
    fn drop(&mut self) {
        PAUSE_US.set(ptr::null());
        std::sync::atomic::compiler_fence(Ordering::SeqCst);
    }
}

thread_local!(static REGISTRATION: Registration = {
    let pause_us = Arc::default();
    PAUSE_US.set(Arc::as_ptr(&pause_us));
    Registration(pause_us)
});

impl ThreadControl {
    pub fn for_current_thread() -> Self {
        let mut clock_id = 0;
        // SAFETY: the calling thread is live, and the pointer is valid.
        let has_clock = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut clock_id) } == 0;
        let pause_us = REGISTRATION.with(|registration| registration.0.clone());
        Self { id: rustix::thread::gettid(), clock_id: has_clock.then_some(clock_id), pause_us }
    }

    pub fn read_cpu_time(&self) -> Option<Duration> {
        // SAFETY: zeros are a valid `timespec`, and the clock of a thread that has exited gives an error.
        unsafe {
            let mut time: libc::timespec = mem::zeroed();
            let is_read = libc::clock_gettime(self.clock_id?, &raw mut time) == 0;
            is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
        }
    }

    /// The thread keeps its locks meanwhile, so `duration` must be short.
    pub fn pause_thread(&self, duration: Duration) {
        if *HAS_HANDLER {
            self.pause_us.store(duration.as_micros() as u32, Ordering::Relaxed);
            // SAFETY: it takes no pointer, and reaches only a thread of this process.
            unsafe { libc::syscall(libc::SYS_tgkill, getpid().as_raw_pid(), self.id.as_raw_pid(), libc::SIGURG) };
        }
    }

    /// Makes a signal that is still on its way have no effect.
    pub fn cancel_pause(&self) {
        self.pause_us.store(0, Ordering::Relaxed);
    }
}

/// Lets the calling thread preempt others as soon as it wakes. Linux before 6.12 ignores it.
pub fn request_short_time_slices() {
    // SAFETY: zeros are a valid `sched_attr`, and both calls get its size.
    unsafe {
        let (mut attributes, size_bytes) = (mem::zeroed::<libc::sched_attr>(), size_of::<libc::sched_attr>());
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_bytes, 0) == 0 {
            attributes.sched_runtime = MIN_TIME_SLICE_NS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

extern "C" fn handle_signal(_: libc::c_int) {
    // SAFETY: the pointer is null or kept valid by `Registration`.
    if let Some(pause_us) = unsafe { PAUSE_US.get().as_ref() } {
        let pause = Duration::from_micros(pause_us.swap(0, Ordering::Relaxed).into());
        // This is one system call, which leaves `errno` as it is.
        _ = pause.try_into().map(|pause| rustix::thread::nanosleep(&pause));
    }
}
