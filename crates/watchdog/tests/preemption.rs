//! In a process of its own, because a stuck section of another test would shorten the watchdog's tick.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use quirelog_watchdog::run_watched;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

/// Several ticks of the watchdog.
const SECTION_DURATION: Duration = Duration::from_millis(30);
/// Far below a tick.
const MAX_SECTION_CPU_TIME: Duration = Duration::from_micros(500);
const SECTION_COUNT: u32 = 20;

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Stays runnable, and leaves the CPU to another thread.
fn yield_cpu() {
    let (started_at, initial_cpu_time) = (Instant::now(), read_thread_cpu_time());
    while started_at.elapsed() < SECTION_DURATION && read_thread_cpu_time() - initial_cpu_time < MAX_SECTION_CPU_TIME {
        thread::yield_now();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn worker_that_waits_for_a_cpu_stays_on_its_thread() {
    let count_moves = async {
        // The watchdog's thread starts here, so it does not inherit the affinity.
        run_watched(|| ());
        let mut cpus = CpuSet::new();
        cpus.set(sched_getcpu());
        let is_done = Arc::new(AtomicBool::new(false));
        let should_stop = is_done.clone();
        let competitor = thread::spawn(move || {
            sched_setaffinity(None, &cpus).unwrap();
            while !should_stop.load(Ordering::Relaxed) {}
        });
        let mut move_count = 0;
        for _ in 0..SECTION_COUNT {
            sched_setaffinity(None, &cpus).unwrap();
            let thread_id = thread::current().id();
            run_watched(yield_cpu);
            tokio::task::yield_now().await;
            move_count += u32::from(thread::current().id() != thread_id);
        }
        is_done.store(true, Ordering::Relaxed);
        competitor.join().unwrap();
        move_count
    };
    // A virtual machine may count stolen time as the thread's.
    let move_count = tokio::spawn(count_moves).await.unwrap();
    assert!(move_count <= SECTION_COUNT / 4, "the worker moved in {move_count} of {SECTION_COUNT} sections");
}
