//! Suspends the workers that a busy runtime does not need.
//!
//! tokio spreads any load over all of its workers. Each then sleeps and wakes thousands of times a second, and finds its
//! caches cold, which can double the CPU time of a step. tokio cannot change its number of workers, so a spare one runs
//! a task that blocks. One suspended worker at a time checks the others, and resumes when none of them has been idle for
//! a whole check interval. So a burst or a long poll waits for one or two of those. See journal/serving-cpu.md.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use metrics::gauge;
use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeMetrics};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::pacing::read_process_cpu_time;
use crate::standby::create_closed_pool;

const CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// At most one worker is suspended in this time. A shorter one saves more CPU time, and adds latency.
const SUSPENSION_INTERVAL: Duration = Duration::from_millis(20);
const LOAD_INTERVAL: Duration = Duration::from_millis(200);
/// Suspension starts when the process uses this many CPUs, and ends below half of that. The checks would cost a
/// process with less load more than they save.
const MIN_BUSY_CPU_COUNT: f64 = 0.5;

static SUSPENDED_US: AtomicU64 = AtomicU64::new(0);

struct Suspension {
    is_enabled: AtomicBool,
    /// Held by the suspended worker that checks the others.
    checker_lock: Mutex<()>,
    closed_pool: Handle,
}

/// Runs for ever on the multi-thread runtime that it manages, of which a process may have one.
pub async fn suspend_spare_workers(min_active_count: NonZeroUsize) {
    let metrics = Handle::current().metrics();
    let max_suspended_count = metrics.num_workers().saturating_sub(min_active_count.get());
    let suspension = Arc::new(Suspension {
        is_enabled: AtomicBool::new(false),
        checker_lock: Mutex::new(()),
        closed_pool: create_closed_pool(),
    });
    let mut is_enabled = false;
    loop {
        let (started_at, cpu_time_at_start) = (Instant::now(), read_process_cpu_time());
        while started_at.elapsed() < LOAD_INTERVAL {
            sleep(if is_enabled { SUSPENSION_INTERVAL } else { LOAD_INTERVAL }).await;
            // Each suspended worker has a reference.
            let suspended_count = Arc::strong_count(&suspension) - 1;
            if is_enabled && suspended_count < max_suspended_count && Activity::read(&metrics).has_idle_worker {
                let suspension = suspension.clone();
                tokio::spawn(async move { suspension.suspend_current_worker() });
            }
        }
        let busy_cpu_count = (read_process_cpu_time() - cpu_time_at_start).div_duration_f64(started_at.elapsed());
        is_enabled = busy_cpu_count >= if is_enabled { MIN_BUSY_CPU_COUNT / 2.0 } else { MIN_BUSY_CPU_COUNT };
        suspension.is_enabled.store(is_enabled, Ordering::Relaxed);
        gauge!("quirelog_suspended_workers").set((Arc::strong_count(&suspension) - 1) as f64);
    }
}

/// The sum of the suspensions that have ended. tokio adds each to its worker's busy time, soon after this has.
pub fn get_suspended_time() -> Duration {
    Duration::from_micros(SUSPENDED_US.load(Ordering::Acquire))
}

/// The mean time for which the workers of the current runtime have been busy, without their suspensions. It includes the time
/// in which they were preempted.
pub fn read_mean_busy_time() -> Duration {
    let metrics = Handle::current().metrics();
    let busy_time: Duration = (0..metrics.num_workers()).map(|index| metrics.worker_total_busy_duration(index)).sum();
    busy_time.saturating_sub(get_suspended_time()) / metrics.num_workers() as u32
}

impl Suspension {
    fn suspend_current_worker(&self) {
        let (runtime, started_at) = (Handle::current(), Instant::now());
        let metrics = runtime.metrics();
        // With a closed pool no thread takes the worker over, but all of its tasks can be stolen.
        let _pool_context = self.closed_pool.enter();
        block_in_place(|| {
            // This wakes another worker, which steals them and takes the I/O driver.
            runtime.spawn(async {});
            let _checker = self.checker_lock.lock();
            let mut previous = Activity::read(&metrics);
            while self.is_enabled.load(Ordering::Relaxed) {
                thread::sleep(CHECK_INTERVAL);
                let activity = Activity::read(&metrics);
                if activity == std::mem::replace(&mut previous, activity) && !activity.has_idle_worker {
                    break;
                }
            }
        });
        SUSPENDED_US.fetch_add(started_at.elapsed().as_micros() as u64, Ordering::Release);
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Activity {
    park_unpark_count: u64,
    has_idle_worker: bool,
}

impl Activity {
    fn read(metrics: &RuntimeMetrics) -> Self {
        let counts = (0..metrics.num_workers()).map(|index| metrics.worker_park_unpark_count(index));
        counts.fold(Self::default(), |sum, count| Self {
            park_unpark_count: sum.park_unpark_count + count,
            has_idle_worker: sum.has_idle_worker || count % 2 == 1,
        })
    }
}
