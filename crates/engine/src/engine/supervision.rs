//! What happens when a background task of the engine panics.

use std::io::Write;
use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use tokio_util::sync::CancellationToken;

/// Runs `task` until `stopped` is cancelled, and aborts the process if it panics before that. Without one of these tasks
/// the process would keep its slots but not serve them. After an exit they move.
pub async fn run_essential_task(task: impl Future<Output = ()>, stopped: CancellationToken) {
    let Err(panic) = AssertUnwindSafe(stopped.run_until_cancelled(task)).catch_unwind().await else { return };
    // A task that was in a blocking section when the runtime shut down panics at its next timer.
    if stopped.is_cancelled() {
        return;
    }
    // A test harness captures the panic's own message, and loses it in an abort.
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    _ = writeln!(std::io::stderr(), "error: a background task panicked: {}", message.unwrap_or_default());
    std::process::abort();
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    const CHILD_VARIABLE: &str = "IS_SUPERVISION_CHILD";
    const SIGABRT: i32 = 6;

    /// Runs itself in a child process, with core dumps disabled.
    #[tokio::test]
    async fn panic_before_the_engine_has_stopped_aborts_the_process() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            return run_essential_task(async { panic!("injected failure") }, CancellationToken::new()).await;
        }
        let mut command = Command::new("sh");
        command.args(["-c", r#"ulimit -c 0 && exec "$0" "$1""#]).arg(std::env::current_exe().unwrap());
        command.arg("panic_before_the_engine_has_stopped_aborts_the_process").env(CHILD_VARIABLE, "1");
        let output = command.output().unwrap();
        assert_eq!(output.status.signal(), Some(SIGABRT), "{output:?}");
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(stderr.contains("a background task panicked: injected failure"), "{output:?}");
    }

    #[tokio::test]
    async fn panic_after_the_engine_has_stopped_does_not_abort_the_process() {
        let stopped = CancellationToken::new();
        let task = async {
            stopped.cancel();
            panic!("the runtime is shutting down");
        };
        run_essential_task(task, stopped.clone()).await;
        assert!(stopped.is_cancelled(), "the task did not run");
    }
}
