//! Confines long sections to half of the process's CPUs, so that any number of them leaves the rest to the workers.
//!
//! A lower priority would do more, but an unprivileged thread cannot raise its own again, and it may be a worker later.

use std::num::NonZero;
use std::sync::LazyLock;

use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Follows a cgroup's CPU quota.
static CONFINED_CPU_COUNT: LazyLock<usize> =
    LazyLock::new(|| (std::thread::available_parallelism().map_or(1, NonZero::get) / 2).max(1));

/// Restores the thread's CPUs when it is dropped.
pub struct Confinement {
    thread_id: Pid,
    original_cpus: Box<CpuSet>,
}

impl Confinement {
    pub fn start(thread_id: Pid) -> rustix::io::Result<Self> {
        let original_cpus = Box::new(sched_getaffinity(Some(thread_id))?);
        let indexes: Vec<_> = (0..CpuSet::MAX_CPU).filter(|index| original_cpus.is_set(*index)).collect();
        // The processes of one machine choose different CPUs.
        let offset = getpid().as_raw_pid() as usize % indexes.len();
        let mut cpus = CpuSet::new();
        indexes.iter().cycle().skip(offset).take(*CONFINED_CPU_COUNT).for_each(|index| cpus.set(*index));
        sched_setaffinity(Some(thread_id), &cpus)?;
        Ok(Self { thread_id, original_cpus })
    }
}

impl Drop for Confinement {
    fn drop(&mut self) {
        if let Err(error) = sched_setaffinity(Some(self.thread_id), &self.original_cpus) {
            tracing::warn!(%error, "cannot restore a thread's CPU affinity");
        }
    }
}
