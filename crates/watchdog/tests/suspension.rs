//! In a process of its own, because suspension follows the CPU time of the whole process.

use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Barrier, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use quirelog_watchdog::{get_suspended_time, suspend_spare_workers};
use tokio::runtime::{Builder, Runtime};

const WORKER_COUNT: usize = 3;
const BUSY_THREAD_COUNT: usize = 4;
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// A suspended worker is not parked. Neither is a running one, so the count must hold for many samples.
fn wait_for_parked_count(runtime: &Runtime, expected_count: usize) {
    let (metrics, started_at, mut sample_count) = (runtime.metrics(), Instant::now(), 0);
    while sample_count < 10 {
        assert!(started_at.elapsed() < TEST_TIMEOUT, "the parked workers never numbered {expected_count}");
        let parked_workers = (0..WORKER_COUNT).filter(|&index| metrics.worker_park_unpark_count(index) % 2 == 1);
        sample_count = if parked_workers.count() == expected_count { sample_count + 1 } else { 0 };
        thread::sleep(Duration::from_millis(1));
    }
}

fn block_all_workers_at_once(runtime: &Runtime) {
    let (barrier, (sender, receiver)) = (Arc::new(Barrier::new(WORKER_COUNT)), mpsc::channel());
    for _ in 0..WORKER_COUNT {
        let (barrier, sender) = (barrier.clone(), sender.clone());
        runtime.spawn(async move { sender.send(barrier.wait()) });
    }
    for _ in 0..WORKER_COUNT {
        receiver.recv_timeout(TEST_TIMEOUT).expect("every worker resumes");
    }
}

#[test]
fn spare_workers_of_a_busy_process_are_suspended_until_the_others_fall_behind_or_the_load_ends() {
    static IS_BUSY: AtomicBool = AtomicBool::new(true);
    for _ in 0..BUSY_THREAD_COUNT {
        thread::spawn(|| {
            while IS_BUSY.load(Ordering::Relaxed) {
                std::hint::spin_loop();
            }
        });
    }
    let runtime = Builder::new_multi_thread().worker_threads(WORKER_COUNT).enable_time().build().unwrap();
    runtime.spawn(suspend_spare_workers(NonZeroUsize::MIN));
    for _ in 0..3 {
        wait_for_parked_count(&runtime, 1);
        block_all_workers_at_once(&runtime);
    }
    assert!(get_suspended_time() > Duration::ZERO);

    wait_for_parked_count(&runtime, 1);
    IS_BUSY.store(false, Ordering::Relaxed);
    wait_for_parked_count(&runtime, WORKER_COUNT);
}
