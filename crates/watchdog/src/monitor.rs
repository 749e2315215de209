//! The watchdog's thread, and what it knows of each thread that runs sections.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::thread::{self, Thread};
use std::time::Duration;

use metrics::{counter, gauge};
use parking_lot::Mutex;
use rustix::process::Pid;

use crate::affinity::Confinement;
use crate::hang::HangTimer;
use crate::standby::Standby;

pub const TICK: Duration = Duration::from_millis(1);
/// The first tick may come at any moment of a section.
const REPLACEMENT_TICK_COUNT: u64 = 2;
const CONFINEMENT_TICK_COUNT: u64 = 50;
/// The watchdog stops ticking after this many ticks without a section.
const IDLE_TICK_COUNT: u32 = 100;
/// While idle it still ends the standbys of threads that have exited.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

static THREADS: Mutex<Vec<Arc<WatchedThread>>> = Mutex::new(Vec::new());
static IS_IDLE: AtomicBool = AtomicBool::new(false);
static WATCHDOG: LazyLock<Thread> = LazyLock::new(|| {
    let handle = thread::Builder::new().name("watchdog".into()).spawn(watch_threads);
    handle.expect("cannot start the watchdog's thread").thread().clone()
});

pub struct WatchedThread {
    id: Pid,
    pub state: Mutex<ThreadState>,
    /// Set while the hang timeout does not run.
    pub is_excluded: AtomicBool,
}

#[derive(Default)]
pub struct ThreadState {
    pub standby: Option<Standby>,
    pub hang_timer: Option<HangTimer>,
    section: Option<Section>,
    has_entered_since_tick: bool,
}

#[derive(Default)]
struct Section {
    tick_count: u64,
    confinement: Option<Confinement>,
    has_hung: bool,
}

impl WatchedThread {
    pub fn register_current() -> Arc<Self> {
        LazyLock::force(&WATCHDOG);
        let thread =
            Self { id: rustix::thread::gettid(), state: Mutex::default(), is_excluded: AtomicBool::new(false) };
        let thread = Arc::new(thread);
        THREADS.lock().push(thread.clone());
        thread
    }

    /// Call it inside `block_in_place`, so that a standby that the watchdog starts finds the worker.
    pub fn enter_section(&self) {
        let mut state = self.state.lock();
        (state.section, state.has_entered_since_tick) = (Some(Section::default()), true);
        drop(state);
        // The watchdog sets the flag before a tick that takes the lock, so it sees the section or this sees the flag.
        if IS_IDLE.load(Ordering::Relaxed) {
            WATCHDOG.unpark();
        }
    }

    pub fn leave_section(&self) {
        let section = self.state.lock().section.take();
        if section.is_some_and(|section| section.has_hung) {
            gauge!("quirelog_hung_threads").decrement(1);
        }
    }

    /// Returns whether the thread was in a section since the last tick.
    fn count_tick(&self) -> bool {
        let mut state = self.state.lock();
        let ThreadState { standby, hang_timer, section, has_entered_since_tick } = &mut *state;
        let has_entered = std::mem::take(has_entered_since_tick);
        let Some(section) = section else { return has_entered };
        section.tick_count += 1;
        if section.tick_count == REPLACEMENT_TICK_COUNT && standby.as_ref().is_some_and(Standby::start) {
            counter!("quirelog_replaced_workers_total").increment(1);
        }
        if section.tick_count == CONFINEMENT_TICK_COUNT {
            let result = Confinement::start(self.id);
            section.confinement = result.inspect_err(|error| tracing::debug!(%error, "cannot confine a thread")).ok();
        }
        let is_excluded = self.is_excluded.load(Ordering::Relaxed);
        if let Some(timer) = hang_timer.take_if(|timer| timer.count_tick(self.id, is_excluded)) {
            if !std::mem::replace(&mut section.has_hung, true) {
                gauge!("quirelog_hung_threads").increment(1);
            }
            // Under the lock, so that the code cannot return and carry on before the listener has acted.
            timer.listener.report_hang(timer.timeout);
        }
        true
    }
}

fn watch_threads() {
    let mut idle_tick_count = 0;
    loop {
        let is_idle = idle_tick_count >= IDLE_TICK_COUNT;
        IS_IDLE.store(is_idle, Ordering::Relaxed);
        let mut threads = THREADS.lock();
        threads.retain(|thread| Arc::strong_count(thread) > 1);
        let has_sections = threads.iter().filter(|thread| thread.count_tick()).count() > 0;
        drop(threads);
        idle_tick_count = if has_sections { 0 } else { idle_tick_count.saturating_add(1) };
        if is_idle && !has_sections { thread::park_timeout(IDLE_INTERVAL) } else { thread::sleep(TICK) }
    }
}
