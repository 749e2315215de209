//! Keeps the threads of long computations from taking CPU time that the workers need.
//!
//! A demoted thread may be a worker later, so every change must be reversible. The idle scheduling policy is, if the
//! process has `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20. Without that, and under a CPU quota, which ignores priorities,
//! demoted threads share half of the CPUs. journal/isolation-latency.md compares the two.

use std::num::NonZero;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

use crate::system::{Policy, get_policy, set_policy};

/// The CPU time that a section gets at normal priority, at first and after each starvation.
const QUANTUM: Duration = Duration::from_millis(2);
/// For each demoted thread, so that on saturated CPUs they get about a tenth of one together.
const STARVATION_TIMEOUT: Duration = Duration::from_millis(25);
/// A section waits at most this multiple of the CPU time that it has used, so a short one passes many long ones.
const MAX_SLOWDOWN_FACTOR: u32 = 10;

static DEMOTED_THREAD_COUNT: AtomicU32 = AtomicU32::new(0);
static CAN_RESTORE_POLICY: LazyLock<bool> = LazyLock::new(|| {
    let probe = || [Policy::Idle, Policy::Normal].into_iter().all(|policy| set_policy(gettid(), policy).is_ok());
    get_policy(getpid()) == Some(Policy::Normal) && std::thread::spawn(probe).join().unwrap_or(false)
});
/// Follows a cgroup's CPU quota.
static CPU_COUNT: LazyLock<u32> = LazyLock::new(|| std::thread::available_parallelism().map_or(1, NonZero::get) as u32);

/// The priority of one section. Dropping it restores the thread.
pub struct Demotion {
    thread_id: Pid,
    initial_cpu_time: Duration,
    quantum_started_at_cpu_time: Duration,
    quantum_duration: Duration,
    is_idle: bool,
    is_confined: bool,
}

impl Demotion {
    pub fn new(thread_id: Pid, cpu_time: Duration) -> Self {
        Self {
            thread_id,
            initial_cpu_time: cpu_time,
            quantum_started_at_cpu_time: cpu_time,
            quantum_duration: Duration::ZERO,
            is_idle: false,
            is_confined: false,
        }
    }

    /// Returns whether the section has just used up its first quantum. Only CPU time counts, so a thread that the kernel
    /// has preempted, or that waits for storage, keeps its priority.
    pub fn count_tick(&mut self, tick: Duration, cpu_time: Duration) -> bool {
        self.quantum_duration += tick;
        if cpu_time >= self.quantum_started_at_cpu_time + QUANTUM {
            let is_first_quantum = self.quantum_started_at_cpu_time == self.initial_cpu_time;
            (self.quantum_started_at_cpu_time, self.quantum_duration) = (cpu_time, Duration::ZERO);
            self.set_idle(*CAN_RESTORE_POLICY);
            if is_first_quantum {
                self.is_confined = confine_thread(self.thread_id).unwrap_or(false);
            }
            return is_first_quantum;
        }
        let timeout = STARVATION_TIMEOUT * DEMOTED_THREAD_COUNT.load(Ordering::Relaxed);
        if self.quantum_duration > timeout.min(cpu_time.saturating_sub(self.initial_cpu_time) * MAX_SLOWDOWN_FACTOR) {
            self.set_idle(false);
        }
        false
    }

    fn set_idle(&mut self, is_idle: bool) {
        if self.is_idle == is_idle {
            return;
        }
        self.is_idle = is_idle;
        let result = if is_idle {
            DEMOTED_THREAD_COUNT.fetch_add(1, Ordering::Relaxed);
            set_policy(self.thread_id, Policy::Idle)
        } else {
            DEMOTED_THREAD_COUNT.fetch_sub(1, Ordering::Relaxed);
            set_policy(self.thread_id, Policy::Normal)
        };
        if let Err(error) = result {
            tracing::warn!(%error, "cannot change a thread's scheduling policy");
        }
    }
}

impl Drop for Demotion {
    fn drop(&mut self) {
        self.set_idle(false);
        if self.is_confined {
            restore_affinity(self.thread_id);
        }
    }
}

/// Undoes what the calling thread has inherited from a demoted one. Pass it to `Builder::on_thread_start` of each runtime
/// on which a section can start a blocking task.
pub fn reset_thread_priority() {
    if get_policy(gettid()) == Some(Policy::Idle) && *CAN_RESTORE_POLICY {
        _ = set_policy(gettid(), Policy::Normal);
    }
    restore_affinity(gettid());
}

/// Returns false if the idle policy alone protects the workers.
fn confine_thread(thread_id: Pid) -> rustix::io::Result<bool> {
    let process_cpus = sched_getaffinity(Some(getpid()))?;
    if *CAN_RESTORE_POLICY && *CPU_COUNT >= process_cpus.count() {
        return Ok(false);
    }
    let indexes: Vec<_> = (0..CpuSet::MAX_CPU).filter(|index| process_cpus.is_set(*index)).collect();
    // The processes of one machine choose different CPUs.
    let offset = getpid().as_raw_pid() as usize % indexes.len();
    let mut cpus = CpuSet::new();
    indexes.iter().cycle().skip(offset).take((*CPU_COUNT as usize / 2).max(1)).for_each(|index| cpus.set(*index));
    sched_setaffinity(Some(thread_id), &cpus).map(|()| true)
}

/// The main thread runs no section, so it has the process's CPUs.
fn restore_affinity(thread_id: Pid) {
    if let Err(error) = sched_getaffinity(Some(getpid())).and_then(|cpus| sched_setaffinity(Some(thread_id), &cpus)) {
        tracing::warn!(%error, "cannot restore a thread's CPU affinity");
    }
}
