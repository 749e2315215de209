//! Decides when a transaction has used up its execution timeout.
//!
//! Only the thread's CPU time can fail a transaction, so a paused process or a descheduled thread never does. Reading
//! that clock is a system call, while reading the monotonic clock is not. So an inline transaction reads only the
//! monotonic clock and never times out: it moves to a blocking thread. There the CPU clock is read at the start, and
//! again only when enough time has passed for the timeout to have expired.

use std::time::{Duration, Instant};

use quirelog_faults::{Defect, has_defect};
use rustix::time::{ClockId, clock_gettime};

use crate::Limits;
use crate::error::Failure;

/// Valid on the thread that started it.
#[derive(Clone, Copy)]
pub(crate) struct ExecutionTimer {
    /// Moved forward by the time that is known not to count, so the time since then bounds the time that does.
    started_at: Instant,
    /// `None` in an inline transaction.
    cpu_time_at_start: Option<Duration>,
}

impl Default for ExecutionTimer {
    fn default() -> Self {
        Self { started_at: Instant::now(), cpu_time_at_start: None }
    }
}

impl ExecutionTimer {
    pub fn start(limits: &Limits) -> Self {
        Self { cpu_time_at_start: limits.inline_budget.is_none().then(read_thread_cpu_time), ..Self::default() }
    }

    /// Does not count `duration`, in which the thread fetched or decoded a page.
    pub fn exclude_duration(&mut self, duration: Duration) {
        self.started_at += duration;
    }

    pub fn check_limits(&mut self, limits: &Limits) -> Result<(), Failure> {
        let (elapsed, timeout) = (self.started_at.elapsed(), limits.execution_timeout);
        if elapsed <= limits.inline_budget.map_or(timeout, |budget| budget.min(timeout)) {
            return Ok(());
        }
        if elapsed > timeout && has_defect(Defect::WallClockStepTimeout) {
            return Err(Failure::Timeout(timeout));
        }
        let Some(cpu_time_at_start) = self.cpu_time_at_start else { return Err(Failure::InlineBudgetExceeded) };
        let cpu_time = read_thread_cpu_time().saturating_sub(cpu_time_at_start);
        if cpu_time > timeout {
            return Err(Failure::Timeout(timeout));
        }
        self.exclude_duration(elapsed - cpu_time);
        Ok(())
    }
}

fn read_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("a thread's CPU time is not negative")
}
