//! The calling thread's side of a section.

use std::cell::Cell;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::runtime::{Handle, RuntimeFlavor};

use crate::hang::{HangListener, HangTimer};
use crate::monitor::WatchedThread;
use crate::standby::{Standby, create_closed_pool};

thread_local! {
    static IS_IN_SECTION: Cell<bool> = const { Cell::new(false) };
    static THREAD: Arc<WatchedThread> = WatchedThread::register_current();
    /// One for each thread, because a spawn takes the pool's lock.
    static CLOSED_POOL: Handle = create_closed_pool();
}

/// Runs `code`, which is expected to be short, in a section. Sections may be nested.
pub fn run_watched<T>(code: impl FnOnce() -> T) -> T {
    if IS_IN_SECTION.get() {
        return code();
    }
    let runtime = Handle::try_current().ok().filter(|runtime| runtime.runtime_flavor() == RuntimeFlavor::MultiThread);
    let Some(runtime) = runtime else { return code() };
    let has_started = Cell::new(false);
    let _spawn_check = OnDrop(|| {
        // tokio panics with the worker's state set aside, and no thread would run that worker again.
        if !has_started.get() {
            _ = writeln!(std::io::stderr(), "error: cannot start a thread; raise the process's limit on threads");
            std::process::abort();
        }
    });
    THREAD.with(|thread| {
        let pool = choose_pool(thread);
        let _pool_context = pool.enter();
        tokio::task::block_in_place(|| {
            has_started.set(true);
            let _runtime_context = runtime.enter();
            IS_IN_SECTION.set(true);
            thread.enter_section();
            let _exit = OnDrop(|| {
                thread.leave_section();
                IS_IN_SECTION.set(false);
            });
            code()
        })
    })
}

/// Runs `code`, which is expected to be long, in a section whose worker is replaced at once. It may call `block_on`.
pub fn run_blocking<T>(code: impl FnOnce() -> T) -> T {
    run_watched(|| {
        if IS_IN_SECTION.get() {
            THREAD.with(|thread| thread.state.lock().standby.as_ref().map(Standby::start));
        }
        code()
    })
}

/// Sleeps if the enclosing section has had its share of the CPUs. Long computations call it every few microseconds, where
/// they hold no shared lock. The watchdog pauses those that do not, at any point.
pub fn pause_if_due() {
    if IS_IN_SECTION.get()
        && let Some(pause) = THREAD.with(|thread| thread.take_pause())
    {
        std::thread::sleep(pause);
    }
}

/// Runs `code` in a section, and tells `listener` if it computes or sleeps for longer than `timeout`.
pub fn run_with_hang_timeout<T>(timeout: Duration, listener: Arc<dyn HangListener>, code: impl FnOnce() -> T) -> T {
    run_watched(|| run_with_timer(|_| Some(HangTimer::new(listener, timeout)), code))
}

/// Suspends the enclosing hang timeout, and gives `code` a new one of the same length or of `min_timeout`.
pub fn extend_hang_timeout<T>(min_timeout: Duration, code: impl FnOnce() -> T) -> T {
    run_with_timer(
        |outer| outer.map(|outer| HangTimer::new(outer.listener.clone(), outer.timeout.max(min_timeout))),
        code,
    )
}

/// Runs `code`, which waits for the engine, without counting its time toward the enclosing hang timeout.
pub fn exclude_from_hang_timeout<T>(code: impl FnOnce() -> T) -> T {
    if !IS_IN_SECTION.get() {
        return code();
    }
    THREAD.with(|thread| {
        thread.is_excluded.store(true, Ordering::Relaxed);
        let _end = OnDrop(|| thread.is_excluded.store(false, Ordering::Relaxed));
        code()
    })
}

fn run_with_timer<T>(
    create_timer: impl FnOnce(Option<&HangTimer>) -> Option<HangTimer>,
    code: impl FnOnce() -> T,
) -> T {
    if !IS_IN_SECTION.get() {
        return code();
    }
    THREAD.with(|thread| {
        let mut state = thread.state.lock();
        let mut outer_timer = state.hang_timer.take();
        state.hang_timer = create_timer(outer_timer.as_ref());
        drop(state);
        let _end = OnDrop(|| thread.state.lock().hang_timer = outer_timer.take());
        code()
    })
}

/// Returns the pool for the thread that `block_in_place` spawns: a new standby's, unless `thread` has a parked one.
fn choose_pool(thread: &WatchedThread) -> Handle {
    let mut state = thread.state.lock();
    if state.standby.as_ref().is_some_and(|standby| !standby.is_started()) {
        return CLOSED_POOL.with(Handle::clone);
    }
    let (standby, pool) = Standby::create();
    state.standby = Some(standby);
    pool
}

struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        (self.0)();
    }
}
