//! How the binary ends.

use std::process::Command;

/// The dynamic loader of glibc logs each constructor and destructor that it calls.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[test]
fn command_exits_without_running_the_destructors_of_libraries() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quirelog"));
    let output = command.args(["session", "import", "a", "/missing/file"]).env("LD_DEBUG", "files").output().unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{log}");
    assert!(log.contains("calling init") && log.contains("error: "), "{log}");
    assert!(!log.contains("calling fini"), "a destructor ran");
}
