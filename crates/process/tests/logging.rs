//! Logging while standard error cannot be written.

use std::fs::File;
use std::process::Command;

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
        .arg("--nocapture")
        .env(CHILD_VARIABLE, "1")
        .stderr(File::options().write(true).open("/dev/full").unwrap())
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
}
