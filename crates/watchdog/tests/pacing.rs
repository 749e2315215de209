//! It has its own process, because it restricts that to one CPU before the watchdog starts.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use quirelog_watchdog::run_watched;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

fn count_sleeps() -> u64 {
    let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
    status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:")).unwrap().trim().parse().unwrap()
}

#[test]
fn section_that_never_yields_is_paused_while_the_process_needs_the_cpu() {
    let mut cpus = CpuSet::new();
    cpus.set(sched_getcpu());
    sched_setaffinity(None, &cpus).unwrap();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).build().unwrap();
    let (_context, is_finished, deadline) = (runtime.enter(), AtomicBool::new(false), Instant::now() + TEST_TIMEOUT);
    let sleep_count = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                std::hint::spin_loop()
            }
        });
        let initial_count = count_sleeps();
        run_watched(|| while count_sleeps() < initial_count + 50 && Instant::now() < deadline {});
        is_finished.store(true, Ordering::Relaxed);
        count_sleeps() - initial_count
    });
    assert!(sleep_count >= 50, "the section was paused {sleep_count} times");
}
