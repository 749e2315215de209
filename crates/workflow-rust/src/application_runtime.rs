//! The runtime of `run` closures.
//!
//! A closure may borrow from its workflow, so the workflow's task polls it. What it spawns, and its timers and sockets,
//! belong to this runtime, where they cannot occupy the engine's workers or blocking threads.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::LazyLock;
use std::time::Duration;

use quirelog_engine::task::can_block;
use quirelog_watchdog::extend_hang_timeout;
use tokio::runtime::{Builder, Runtime};

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().thread_name("application").enable_all().build();
    runtime.expect("cannot start the runtime for external calls")
});

/// Runs `code`, which is part of an attempt. It may block for `timeout` before its workflow counts as hung.
pub fn run_attempt_code<T>(timeout: Duration, code: impl FnOnce() -> T) -> T {
    // A current-thread runtime keeps everything, so that the order repeats.
    let _runtime_context = can_block().then(|| RUNTIME.enter());
    extend_hang_timeout(timeout, code)
}

pub async fn run_attempt<F: Future>(timeout: Duration, attempt: F) -> F::Output {
    let mut attempt = pin!(attempt);
    poll_fn(|context| run_attempt_code(timeout, || attempt.as_mut().poll(context))).await
}
