//! It stops its whole process, so it shares that with no other test.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quirelog_watchdog::{HangListener, run_with_hang_timeout};

struct HasHung(AtomicBool);

impl HangListener for HasHung {
    fn create_crash_listener(&self) -> Option<Arc<dyn quirelog_watchdog::SectionCrashListener>> {
        None
    }

    fn report_hang(self: Arc<Self>, _: Duration) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn pause_of_the_process_is_no_hang() {
    let has_hung = Arc::new(HasHung(AtomicBool::new(false)));
    // The watchdog samples the waiting thread before and after the pause.
    let script = "sleep 0.2; kill -STOP $PPID; sleep 3; kill -CONT $PPID; sleep 0.2";
    let pause_process = || Command::new("sh").args(["-c", script]).status();
    assert!(run_with_hang_timeout(Duration::from_secs(2), has_hung.clone(), pause_process).unwrap().success());
    assert!(!has_hung.0.load(Ordering::Relaxed));
}
