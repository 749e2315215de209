//! Logging while standard error cannot be written.

use std::fs::File;
use std::process::Command;
use std::time::{Duration, Instant};

const CHILD_VARIABLE: &str = "IS_LOGGING_CHILD";

/// Runs itself in a child process whose standard error is a full device.
#[test]
fn failed_log_write_does_not_panic() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        quirelog_process::init_logging();
        tracing::error!("a line that cannot be written");
        return;
    }
    let output = Command::new(std::env::current_exe().unwrap())
        .args(["--nocapture", "failed_log_write"])
        .env(CHILD_VARIABLE, "1")
        .stderr(File::options().write(true).open("/dev/full").unwrap())
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
}

/// Runs itself in a child process whose standard output and error are one pipe that nobody reads.
#[test]
fn stalled_log_reader_blocks_neither_logging_nor_the_exit() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        quirelog_process::init_queued_logging();
        (0..50_000).for_each(|index| tracing::error!(index, "a line"));
        quirelog_process::report_exit(Err(anyhow::anyhow!("an error that nobody reads")));
        // The test harness would print its result.
        std::process::exit(0);
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--nocapture", "stalled_log_reader"]).env(CHILD_VARIABLE, "1");
    let (_reader, writer) = std::io::pipe().unwrap();
    let mut child = command.stdout(writer.try_clone().unwrap()).stderr(writer).spawn().unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while child.try_wait().unwrap().is_none() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
    }
    _ = child.kill();
    assert!(child.wait().unwrap().success());
}

/// Runs itself in a child process whose standard error is a file, and which ends without a flush, as at a kill.
#[test]
fn log_file_has_every_line_from_before_a_kill() {
    const LINE_COUNT: usize = 50_000;
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        quirelog_process::init_queued_logging();
        std::thread::scope(|scope| {
            for _ in 0..10 {
                scope.spawn(|| (0..LINE_COUNT / 10).for_each(|index| tracing::error!(index, "a line")));
            }
        });
        std::process::exit(0);
    }
    let log_file = tempfile::NamedTempFile::new().unwrap();
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--nocapture", "log_file_has_every_line"]).env(CHILD_VARIABLE, "1");
    assert!(command.stderr(log_file.reopen().unwrap()).output().unwrap().status.success());
    assert_eq!(std::fs::read_to_string(log_file.path()).unwrap().lines().count(), LINE_COUNT);
}
