//! Its own test binary, because it stops a whole process.

use std::process::{Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;
use quirelog_faults::{Action, arm_points, reach};

const CHILD_VARIABLE: &str = "QUIRELOG_TEST_PAUSED_CHILD";
const CHILD_COUNT: usize = 20;
const MARKER: &str = "past the fault point";

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no fault points")]
fn paused_thread_does_not_run_past_its_fault_point() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        arm_points([("test.point".to_owned(), Action::Pause)].into());
        // Linux offers a process's signal to the main thread first.
        let thread = std::thread::spawn(|| {
            reach("test.point");
            println!("{MARKER}");
        });
        return thread.join().unwrap();
    }
    for index in 0..CHILD_COUNT {
        let mut command = Command::new(std::env::current_exe().unwrap());
        let mut child = command.arg("--nocapture").env(CHILD_VARIABLE, "1").stdout(Stdio::piped()).spawn().unwrap();
        let pid = Pid::from_raw(child.id() as i32);
        assert_eq!(waitpid(pid, Some(WaitPidFlag::WUNTRACED)), Ok(WaitStatus::Stopped(pid, Signal::SIGSTOP)));
        let is_resumed = index == 0;
        kill(pid, if is_resumed { Signal::SIGCONT } else { Signal::SIGKILL }).unwrap();
        let output = std::io::read_to_string(child.stdout.take().unwrap()).unwrap();
        child.wait().unwrap();
        assert_eq!(output.contains(MARKER), is_resumed, "{output}");
    }
}
