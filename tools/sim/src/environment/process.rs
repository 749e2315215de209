//! A process is a tokio runtime with its own paused clock. Not running it pauses all of its tasks, and dropping it
//! kills them, wherever production code spawned them.

use std::time::Duration;

use futures::FutureExt;
use tokio::runtime::{Builder, Runtime};

/// A process without input runs this often, so its timers fire up to this late.
const MAX_IDLE_MS: u64 = 20;

pub struct Process {
    runtime: Runtime,
    last_run_ms: u64,
    /// Time that passes on the process's clock before its tasks next run.
    clock_jump_ms: u64,
    paused_until_ms: u64,
}

impl Process {
    pub fn start(time_ms: u64, main: impl Future<Output = ()> + Send + 'static) -> Self {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.expect("a runtime without an I/O driver needs no system resources");
        runtime.spawn(main);
        Self { runtime, last_run_ms: time_ms, clock_jump_ms: 0, paused_until_ms: 0 }
    }

    pub fn pause_until(&mut self, time_ms: u64) {
        self.paused_until_ms = time_ms;
    }

    pub fn jump_clock(&mut self, duration_ms: u64) {
        self.clock_jump_ms += duration_ms;
    }

    /// Drops the tasks, and then polls `blocking_work` once, as a thread that outlives the runtime would.
    pub fn exit(self, blocking_work: impl Future) {
        let handle = self.runtime.handle().clone();
        drop(self);
        let _context = handle.enter();
        crate::panics::tolerate_shutdown_panic(|| _ = blocking_work.now_or_never());
    }

    /// Runs the tasks until all of them wait for input or for a time after `time_ms`.
    pub fn run_until(&mut self, time_ms: u64, has_input: bool) {
        let elapsed_ms = time_ms - self.last_run_ms;
        if time_ms < self.paused_until_ms {
            self.clock_jump_ms += elapsed_ms;
        } else if elapsed_ms >= if has_input { 1 } else { MAX_IDLE_MS } {
            let jump_ms = std::mem::take(&mut self.clock_jump_ms);
            self.runtime.block_on(async {
                if jump_ms > 0 {
                    tokio::time::advance(Duration::from_millis(jump_ms)).await;
                }
                tokio::time::sleep(Duration::from_millis(elapsed_ms)).await;
            });
        } else {
            return;
        }
        self.last_run_ms = time_ms;
    }
}
