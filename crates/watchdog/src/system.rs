//! The system calls on other threads that `rustix` lacks.

use std::io;
use std::time::Duration;

use rustix::process::Pid;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Policy {
    Normal = libc::SCHED_OTHER as isize,
    /// Any waking thread of the normal policy preempts it at once.
    Idle = libc::SCHED_IDLE as isize,
}

/// Returns `None` for any other policy.
pub fn get_policy(thread_id: Pid) -> Option<Policy> {
    // SAFETY: it takes no pointer.
    let policy = unsafe { libc::sched_getscheduler(thread_id.as_raw_pid()) };
    [Policy::Normal, Policy::Idle].into_iter().find(|known| *known as libc::c_int == policy)
}

pub fn set_policy(thread_id: Pid, policy: Policy) -> io::Result<()> {
    // SAFETY: the parameters are integers, which both policies require to be zero, and the pointer is valid.
    match unsafe { libc::sched_setscheduler(thread_id.as_raw_pid(), policy as libc::c_int, &std::mem::zeroed()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// The CPU time of one thread, which any thread can read.
pub struct CpuClock(Option<libc::clockid_t>);

impl CpuClock {
    pub fn for_current_thread() -> Self {
        let mut clock_id = 0;
        // SAFETY: the calling thread is live, and the pointer is valid.
        Self((unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut clock_id) } == 0).then_some(clock_id))
    }

    pub fn read_time(&self) -> Option<Duration> {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the pointer is valid. The clock of a thread that has exited gives an error.
        let is_read = unsafe { libc::clock_gettime(self.0?, &raw mut time) } == 0;
        is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }
}
