//! The exit helper, in a process that is killed.

#![cfg(target_os = "linux")]

use std::fs;
use std::io::{self, BufRead, BufReader, Read};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

const VICTIM_VARIABLE: &str = "QUIRELOG_TEST_VICTIM";
const MEMORY_KIB: usize = 64 << 10;

fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is not met within 60 s");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// `None` once the process has no memory.
fn read_resident_kib(process_id: &str) -> Option<usize> {
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()
}

fn send_signal(signal: &str, process_id: &str) {
    assert!(Command::new("sh").args(["-c", &format!("kill -{signal} {process_id}")]).status().unwrap().success());
}

#[test]
fn descriptors_of_a_killed_process_close_before_its_memory_is_freed() {
    if std::env::var_os(VICTIM_VARIABLE).is_some() {
        let _memory = std::hint::black_box(vec![1_u8; MEMORY_KIB << 10]);
        eprintln!("{}", quirelog_allocator::start_exit_helper().unwrap());
        return drop(io::stdin().read_to_end(&mut Vec::new()));
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.arg("--nocapture").env(VICTIM_VARIABLE, "1");
    let mut victim = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(victim.stderr.take().unwrap()).lines();
    let helper_id = lines.next().unwrap().unwrap();
    wait_until(|| fs::read_dir(format!("/proc/{helper_id}/fd")).unwrap().count() == 1);

    // A stopped helper keeps the memory, which makes the order observable.
    send_signal("STOP", &helper_id);
    wait_until(|| fs::read_to_string(format!("/proc/{helper_id}/status")).unwrap().contains("(stopped)"));
    victim.kill().unwrap();
    assert!(lines.next().is_none());
    victim.wait().unwrap();
    let resident_kib = read_resident_kib(&helper_id);
    send_signal("CONT", &helper_id);
    assert!(resident_kib >= Some(MEMORY_KIB / 2), "{resident_kib:?}");
    wait_until(|| read_resident_kib(&helper_id).is_none());
}
