//! Runs synchronous code of unknown duration on tokio's workers, without letting it delay their other tasks.
//!
//! Such code runs in a *section*. A short section costs no context switch. A watchdog thread acts on one that lasts:
//!
//! 1. After 5 to 10 ms, a standby thread takes over the worker's queue and its share of the I/O driver. After a long
//!    section, that takes 1 to 2 ms for a while.
//! 2. From then on, the section gets only the CPU time that the rest of the process leaves. It pauses in
//!    [`pause_if_due`], or else wherever a signal finds it.
//! 3. After the timeout of [`run_with_hang_timeout`], a listener is told. It is also told if the section ends the process.
//!
//! A section still suspends the other futures of its own task. On a current-thread runtime nothing is watched, so a
//! simulation repeats. Tasks of a watched runtime must call [`run_blocking`] instead of `block_in_place`: a standby
//! serves one worker, and `block_in_place` can move a thread to another. See journal/stuck-workers.md.

#[allow(unsafe_code)]
mod crash;
mod hang;
mod monitor;
mod pacing;
mod section;
mod standby;
mod suspension;
#[allow(unsafe_code)]
mod thread_control;

pub use crash::{CRASH_REPORT_TIMEOUT, CrashListener, SectionCrashListener, watch_crashes};
pub use hang::HangListener;
pub use section::{
    exclude_from_hang_timeout, extend_hang_timeout, pause_if_due, run_blocking, run_watched, run_with_hang_timeout,
};
pub use suspension::{get_suspended_time, read_mean_busy_time, suspend_spare_workers};
