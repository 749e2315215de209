use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Barrier, OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use quirelog_watchdog::{
    HangListener, exclude_from_hang_timeout, extend_hang_timeout, run_blocking, run_watched, run_with_hang_timeout,
};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

const HANG_TIMEOUT: Duration = Duration::from_millis(100);
/// Ends a test whose worker is not replaced.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Hang(OnceLock<Duration>);

impl HangListener for Hang {
    fn create_crash_listener(&self) -> Option<Arc<dyn quirelog_watchdog::SectionCrashListener>> {
        None
    }

    fn report_hang(self: Arc<Self>, timeout: Duration) {
        self.0.set(timeout).unwrap();
    }
}

/// Returns once a sleep that starts now has been reported as a hang.
fn wait_for_other_hang() {
    let (runtime, hang) = (Handle::current(), Arc::new(Hang::default()));
    let sleep_until_reported = move || {
        let _context = runtime.enter();
        run_with_hang_timeout(2 * HANG_TIMEOUT, hang.clone(), || *hang.0.wait());
    };
    thread::spawn(sleep_until_reported).join().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn blocked_worker_is_replaced_with_its_timers_and_the_task_that_it_woke_last() {
    let task = tokio::spawn(async {
        for _ in 0..20 {
            let (sender, receiver) = mpsc::channel();
            // This task enters the worker's LIFO slot, from which no other worker could steal it.
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(1)).await;
                sender.send(()).unwrap();
            });
            run_watched(|| receiver.recv_timeout(TEST_TIMEOUT)).unwrap();
            tokio::task::yield_now().await;
        }
    });
    task.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn spinning_worker_is_replaced() {
    let task = tokio::spawn(async {
        let has_run = Arc::new(AtomicBool::new(false));
        let (flag, started_at) = (has_run.clone(), Instant::now());
        tokio::spawn(async move { flag.store(true, Ordering::Relaxed) });
        run_watched(|| while !has_run.load(Ordering::Relaxed) && started_at.elapsed() < TEST_TIMEOUT {});
        has_run.load(Ordering::Relaxed)
    });
    assert!(task.await.unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_sections_than_workers_block_at_once() {
    let barrier = Arc::new(Barrier::new(50));
    for _ in 0..5 {
        let mut tasks = tokio::task::JoinSet::new();
        for index in 0..50 {
            let barrier = barrier.clone();
            tasks.spawn(async move {
                run_watched(|| ());
                if index % 2 == 0 { run_watched(|| barrier.wait()) } else { run_blocking(|| barrier.wait()) }
            });
        }
        assert_eq!(tasks.join_all().await.iter().filter(|result| result.is_leader()).count(), 1);
    }
}

/// It fails if tokio stops spawning the replacement on the current handle.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn short_sections_leave_the_worker_on_its_thread() {
    let count_moves = async {
        let mut move_count = 0;
        for _ in 0..1_000 {
            let thread_id = thread::current().id();
            // Long enough for a thread that was woken to take the worker.
            run_watched(|| (0..20_000).map(std::hint::black_box).sum::<u64>());
            tokio::task::yield_now().await;
            move_count += u32::from(thread::current().id() != thread_id);
        }
        move_count
    };
    // A section that waits for a page, or whose virtual CPU is stolen, is replaced too.
    let move_count = tokio::spawn(count_moves).await.unwrap();
    assert!(move_count < 100, "the worker moved {move_count} times");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn section_spawns_on_the_calling_runtime_and_survives_a_panic() {
    assert!(tokio::spawn(async { run_watched(|| panic!("in a section")) }).await.unwrap_err().is_panic());
    let task = tokio::spawn(async { run_blocking(|| Handle::current().block_on(tokio::spawn(async { 7 }))) });
    assert_eq!(task.await.unwrap().unwrap(), 7);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn spinning_is_a_hang() {
    let hang = Arc::new(Hang::default());
    run_with_hang_timeout(HANG_TIMEOUT, hang.clone(), || while hang.0.get().is_none() {});
    assert_eq!(hang.0.get(), Some(&HANG_TIMEOUT));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn excluded_and_extended_time_is_no_hang() {
    let hang = Arc::new(Hang::default());
    run_with_hang_timeout(HANG_TIMEOUT, hang.clone(), || {
        exclude_from_hang_timeout(wait_for_other_hang);
        extend_hang_timeout(TEST_TIMEOUT, wait_for_other_hang);
        assert_eq!(hang.0.get(), None);
        assert_eq!(*hang.0.wait(), HANG_TIMEOUT);
    });
}

#[tokio::test]
async fn current_thread_runtime_runs_nothing_during_a_section() {
    let (has_run, (sender, receiver)) = (Arc::new(AtomicBool::new(false)), oneshot::channel());
    let flag = has_run.clone();
    tokio::spawn(async move { sender.send(flag.swap(true, Ordering::Relaxed)) });
    assert!(!run_blocking(|| has_run.load(Ordering::Relaxed)));
    receiver.await.unwrap();
}
