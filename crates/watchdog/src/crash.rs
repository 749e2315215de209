//! Tells a listener that the process is about to end, and whose section ends it. See journal/crash-attribution.md.
//!
//! A signal handler may do almost nothing, least of all on an overflowed stack. So it wakes a reporter thread and
//! sleeps. Afterwards it restores the previous handlers, and the process ends as it would have.

use std::io::{PipeReader, PipeWriter, Read};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use std::{io, mem, ptr};

use libc::c_int;
use parking_lot::Mutex;

use crate::monitor::find_listener;

/// How long the end of the process is delayed at most. The failed thread may hold a lock that the listener needs.
pub const CRASH_REPORT_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// In place of a signal's number.
const EXIT_CALL: c_int = 0;
const FATAL_SIGNALS: [(c_int, &str); 6] = [
    (libc::SIGSEGV, "SIGSEGV, a stack overflow or an invalid memory access"),
    (libc::SIGABRT, "SIGABRT, a call of abort, a failed allocation or a panic that cannot unwind"),
    (libc::SIGBUS, "SIGBUS"),
    (libc::SIGILL, "SIGILL"),
    (libc::SIGFPE, "SIGFPE"),
    (libc::SIGTRAP, "SIGTRAP"),
];

pub trait CrashListener: Send + Sync {
    /// Called on the reporter thread. The process ends once it returns, or after `CRASH_REPORT_TIMEOUT`.
    fn report_crash(&self, cause: &str);
}

pub trait SectionCrashListener: CrashListener {
    /// Called on the watchdog's thread, once, if the process has grown a lot during the listener's section. The kernel
    /// gives no notice of a kill for lack of memory. The result is dropped when the section ends.
    fn report_memory_growth(&self) -> Box<dyn Send>;
}

struct Handlers {
    process_id: libc::pid_t,
    reporter: PipeWriter,
    previous_actions: [libc::sigaction; FATAL_SIGNALS.len()],
}

static HANDLERS: OnceLock<Handlers> = OnceLock::new();
static IS_REPORTED: AtomicBool = AtomicBool::new(false);
static FALLBACK_LISTENERS: Mutex<Vec<Weak<dyn CrashListener>>> = Mutex::new(Vec::new());

/// From now on, a fatal signal or a call of `exit` is reported to the listener of the failing thread's section, or
/// else to `fallback`.
pub fn watch_crashes(fallback: Weak<dyn CrashListener>) -> io::Result<()> {
    let mut listeners = FALLBACK_LISTENERS.lock();
    listeners.retain(|listener| listener.strong_count() > 0);
    listeners.push(fallback);
    if HANDLERS.get().is_some() {
        return Ok(());
    }
    let (reader, reporter) = io::pipe()?;
    std::thread::Builder::new().name("crash-reporter".into()).spawn(move || report_crash(reader))?;
    // SAFETY: zeros are a valid `sigaction` with an empty mask, the pointers are valid for the calls, and the handlers
    // are async-signal-safe.
    unsafe {
        let previous_actions = FATAL_SIGNALS.map(|(signal, _)| {
            let mut action = mem::zeroed();
            libc::sigaction(signal, ptr::null(), &raw mut action);
            action
        });
        _ = HANDLERS.set(Handlers { process_id: libc::getpid(), reporter, previous_actions });
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = handle_signal as extern "C" fn(_, _, _) as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        for (signal, _) in FATAL_SIGNALS {
            libc::sigaction(signal, &raw const action, ptr::null_mut());
        }
        libc::atexit(handle_exit);
    }
    Ok(())
}

fn report_crash(mut reader: PipeReader) {
    let mut message = [[0; size_of::<c_int>()]; 2];
    if reader.read_exact(message.as_flattened_mut()).is_ok() {
        let [thread_id, signal] = message.map(c_int::from_ne_bytes);
        let cause =
            FATAL_SIGNALS.iter().find(|(number, _)| *number == signal).map_or("a call of exit", |entry| entry.1);
        let listeners: Vec<Arc<dyn CrashListener>> = match find_listener(thread_id) {
            Some(listener) => vec![listener as _],
            None => FALLBACK_LISTENERS.lock().iter().filter_map(Weak::upgrade).collect(),
        };
        listeners.iter().for_each(|listener| listener.report_crash(cause));
    }
    IS_REPORTED.store(true, Ordering::Release);
    // A later write to a closed pipe would raise SIGPIPE.
    mem::forget(reader);
}

/// Async-signal-safe.
fn wait_for_report(handlers: &Handlers, signal: c_int) {
    // SAFETY: the buffer is valid for its length, which is below `PIPE_BUF`, so concurrent messages do not interleave.
    unsafe {
        // The child of a fork has no reporter thread, and its end is not that of the process.
        if libc::getpid() != handlers.process_id {
            return;
        }
        let message = [rustix::thread::gettid().as_raw_pid(), signal];
        libc::write(handlers.reporter.as_raw_fd(), message.as_ptr().cast(), size_of_val(&message));
    }
    for _ in 0..CRASH_REPORT_TIMEOUT.as_millis() / POLL_INTERVAL.as_millis() {
        if IS_REPORTED.load(Ordering::Acquire) {
            break;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

extern "C" fn handle_exit() {
    if let Some(handlers) = HANDLERS.get() {
        wait_for_report(handlers, EXIT_CALL);
    }
}

extern "C" fn handle_signal(signal: c_int, info: *mut libc::siginfo_t, _: *mut libc::c_void) {
    let Some(handlers) = HANDLERS.get() else { return };
    // SAFETY: the kernel passes a valid `info`, which has a sender if its code is not positive.
    unsafe {
        let is_fault = (*info).si_code > 0;
        // A signal from another process says nothing about the thread that happens to take it.
        if is_fault || (*info).si_pid() == handlers.process_id {
            wait_for_report(handlers, signal);
        }
        for ((signal, _), action) in FATAL_SIGNALS.iter().zip(&handlers.previous_actions) {
            libc::sigaction(*signal, action, ptr::null_mut());
        }
        // A fault recurs when its instruction runs again. A trap and a signal that was sent do not.
        if !is_fault || signal == libc::SIGTRAP {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
}
