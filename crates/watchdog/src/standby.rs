//! A parked thread that can take over one tokio worker.
//!
//! `block_in_place` puts the worker's state where another thread can take it, spawns that thread on the blocking pool of
//! the *current* runtime handle, and takes the state back afterwards if it is still there. Entering another runtime's
//! handle redirects only the spawn. A standby's pool parks the thread before it runs. A closed pool drops the spawn, so
//! while a standby is parked, `block_in_place` wakes no thread.
//!
//! If tokio stopped using the current handle, every section would move its worker: slower, but still correct.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

/// Holds a pool of one thread until that thread exits or its standby is dropped.
#[derive(Default)]
struct PoolSlot(Mutex<Option<Runtime>>);

impl PoolSlot {
    /// Detaches the thread. The thread calls this too, so it cannot exit during another's call, which can crash in glibc:
    /// see journal/bug-crash-at-exit.md.
    fn shut_down(&self) {
        let mut pool = self.0.lock();
        pool.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

pub struct Standby {
    pool: Arc<PoolSlot>,
    start_signal: Arc<OnceLock<()>>,
}

impl Standby {
    /// Returns the handle to enter for one `block_in_place`, which creates the standby's thread.
    pub fn create() -> (Self, Handle) {
        let start_signal = Arc::new(OnceLock::new());
        let slot = Arc::<PoolSlot>::default();
        let (thread_signal, thread_slot) = (start_signal.clone(), slot.clone());
        let pool = build_pool(
            Builder::new_current_thread()
                .thread_keep_alive(Duration::ZERO)
                .on_thread_start(move || *thread_signal.wait())
                .on_thread_stop(move || thread_slot.shut_down()),
        );
        let handle = pool.handle().clone();
        *slot.0.lock() = Some(pool);
        (Self { pool: slot, start_signal }, handle)
    }

    /// Lets the thread take the worker, or exit if the worker is in no section. Returns false if it was started before.
    pub fn start(&self) -> bool {
        self.start_signal.set(()).is_ok()
    }

    pub fn is_started(&self) -> bool {
        self.start_signal.get().is_some()
    }
}

impl Drop for Standby {
    /// A thread that has become a worker keeps running.
    fn drop(&mut self) {
        self.pool.shut_down();
        self.start();
    }
}

/// Returns the handle of a pool that drops whatever is spawned on it.
pub fn create_closed_pool() -> Handle {
    let pool = build_pool(&mut Builder::new_current_thread());
    let handle = pool.handle().clone();
    pool.shutdown_background();
    handle
}

fn build_pool(builder: &mut Builder) -> Runtime {
    builder.build().expect("a runtime without drivers needs no resource that can run out")
}
