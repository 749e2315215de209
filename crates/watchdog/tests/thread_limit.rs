//! A process that cannot start a standby's thread.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use rustix::process::{Resource, Rlimit, Uid, geteuid, setrlimit};

const CHILD_VARIABLE: &str = "IS_THREAD_LIMIT_CHILD";
const UNPRIVILEGED_USER_ID: u32 = 65_534;

/// Runs itself in a child process. A process that went on would have lost the worker for good.
#[test]
fn failed_spawn_of_a_standby_ends_the_process() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).build().unwrap();
        // Starts the watchdog's own thread.
        runtime.block_on(async { quirelog_watchdog::run_watched(|| ()) });
        let task = runtime.spawn(async {
            // The limit does not apply to root.
            if geteuid().is_root() {
                rustix::thread::set_thread_uid(Uid::from_raw(UNPRIVILEGED_USER_ID)).unwrap();
            }
            for resource in [Resource::Nproc, Resource::Core] {
                setrlimit(resource, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            }
            quirelog_watchdog::run_watched(|| ());
        });
        _ = runtime.block_on(task);
        return runtime.shutdown_background();
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    let output = command.arg("--nocapture").env(CHILD_VARIABLE, "1").output().unwrap();
    assert_eq!(output.status.signal(), Some(libc::SIGABRT), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("limit on threads"), "{output:?}");
}
