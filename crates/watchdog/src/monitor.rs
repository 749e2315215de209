//! The watchdog's thread, and what it knows of each thread that runs sections.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use metrics::{counter, gauge};
use parking_lot::Mutex;

use crate::SectionCrashListener;
use crate::hang::{HangTimer, is_thread_runnable};
use crate::pacing::Pacing;
use crate::standby::Standby;
use crate::thread_control::{ThreadControl, request_short_time_slices};

/// A tick can take 40 us in a virtual machine, so it is short only after a section was stuck.
const TICK: Duration = Duration::from_millis(5);
const SHORT_TICK: Duration = Duration::from_millis(1);
const SHORT_TICK_PERIOD: Duration = Duration::from_secs(2);
/// A section that has held its worker is stuck after this long, even if it only sleeps.
const STUCK_DELAY: Duration = Duration::from_millis(50);
/// The CPU time after which a section pauses by itself, if it can.
const SLICE_TIME: Duration = Duration::from_micros(250);
/// The CPU time after which the watchdog pauses it.
const FORCED_SLICE_TIME: Duration = Duration::from_micros(750);
/// The watchdog stops ticking after this long without a section.
const IDLE_DELAY: Duration = Duration::from_millis(100);
/// While idle it still ends the standbys of threads that have exited.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

static THREADS: Mutex<Vec<Arc<WatchedThread>>> = Mutex::new(Vec::new());
static IS_IDLE: AtomicBool = AtomicBool::new(false);
static WATCHDOG: LazyLock<Thread> = LazyLock::new(|| {
    let handle = thread::Builder::new().name("watchdog".into()).spawn(watch_threads);
    handle.expect("cannot start the watchdog's thread").thread().clone()
});

pub struct WatchedThread {
    control: ThreadControl,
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
    /// The thread's CPU time at the first tick that saw the section.
    first_cpu_time: Option<Duration>,
    /// The sum of the ticks, so a pause of the process adds one. It starts once the section has computed or blocked.
    duration: Duration,
    has_held_worker: bool,
    pacing: Option<Pacing>,
    has_hung: bool,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Activity {
    Idle,
    Running,
    /// A section computes without pausing, or one that was expected to be short has just become long.
    Stuck,
}

impl WatchedThread {
    pub fn register_current() -> Arc<Self> {
        LazyLock::force(&WATCHDOG);
        let thread = Self {
            control: ThreadControl::for_current_thread(),
            state: Mutex::default(),
            is_excluded: AtomicBool::new(false),
        };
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
        self.control.cancel_pause();
        if section.is_some_and(|section| section.has_hung) {
            gauge!("quirelog_hung_threads").decrement(1);
        }
    }

    /// Returns the pause that the calling thread, which is this one, must take now.
    pub fn take_pause(&self) -> Option<Duration> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        self.end_slice(state.section.as_mut()?, SLICE_TIME, now).filter(|pause| !pause.is_zero())
    }

    /// Returns the next pause, if the section's slice has reached `slice_time`.
    fn end_slice(&self, section: &mut Section, slice_time: Duration, now: Instant) -> Option<Duration> {
        if section.pacing.as_ref().is_some_and(|pacing| now < pacing.slice_started_at + slice_time) {
            return None;
        }
        let cpu_time = self.control.read_cpu_time()?;
        let pacing = section.pacing.get_or_insert_with(|| Pacing::new(cpu_time, now));
        (pacing.get_slice_time(cpu_time) >= slice_time).then(|| pacing.end_slice(cpu_time, now))
    }

    /// Whether `section` has lasted for `tick` only because its thread waits for a CPU. A standby would wait for one too.
    fn is_preempted(&self, section: &Section, tick: Duration) -> bool {
        let cpu_times = section.first_cpu_time.zip(self.control.read_cpu_time());
        cpu_times.is_some_and(|(first_time, time)| time.saturating_sub(first_time) < tick / 2)
            && is_thread_runnable(self.control.id)
    }

    fn count_tick(&self, tick: Duration) -> Activity {
        let mut state = self.state.lock();
        let ThreadState { standby, hang_timer, section, has_entered_since_tick } = &mut *state;
        // The section may have started just now.
        if std::mem::take(has_entered_since_tick) {
            section.iter_mut().for_each(|section| section.first_cpu_time = self.control.read_cpu_time());
            return Activity::Running;
        }
        let Some(section) = section else { return Activity::Idle };
        if section.duration.is_zero() && self.is_preempted(section, tick) {
            return Activity::Running;
        }
        if standby.as_ref().is_some_and(Standby::start) {
            section.has_held_worker = true;
            counter!("quirelog_replaced_workers_total").increment(1);
        }
        let is_newly_long = section.duration < STUCK_DELAY && section.duration + tick >= STUCK_DELAY;
        section.duration += tick;
        let (is_excluded, now) = (self.is_excluded.load(Ordering::Relaxed), Instant::now());
        // Excluded code is the engine's, and may hold a lock that the workers need.
        let pause = if is_excluded { None } else { self.end_slice(section, FORCED_SLICE_TIME, now) };
        pause.filter(|pause| !pause.is_zero()).into_iter().for_each(|pause| self.control.pause_thread(pause));
        let is_paused = section.pacing.as_ref().is_some_and(|pacing| now < pacing.slice_started_at + SHORT_TICK);
        if let Some(timer) = hang_timer.take_if(|timer| timer.count_tick(tick, self.control.id, is_excluded, is_paused))
        {
            if !std::mem::replace(&mut section.has_hung, true) {
                gauge!("quirelog_hung_threads").increment(1);
            }
            // Under the lock, so that the code cannot return and carry on before the listener has acted.
            timer.listener.report_hang(timer.timeout);
        }
        if pause.is_some_and(|pause| !pause.is_zero()) || (is_newly_long && section.has_held_worker) {
            Activity::Stuck
        } else {
            Activity::Running
        }
    }
}

/// Returns the crash listener of the code that the thread with the kernel's `thread_id` is running.
pub fn find_listener(thread_id: i32) -> Option<Arc<dyn SectionCrashListener>> {
    let threads = THREADS.lock();
    let thread = threads.iter().rfind(|thread| thread.control.id.as_raw_pid() == thread_id)?;
    thread.state.lock().hang_timer.as_ref()?.listener.create_crash_listener()
}

fn watch_threads() {
    // On saturated CPUs each late tick would lengthen the slices of all sections.
    request_short_time_slices();
    let (mut tick, mut idle_time, mut time_since_stuck) = (TICK, Duration::ZERO, SHORT_TICK_PERIOD);
    loop {
        let is_idle = idle_time >= IDLE_DELAY;
        IS_IDLE.store(is_idle, Ordering::Relaxed);
        let mut threads = THREADS.lock();
        // A call of `exit` drops the thread's reference inside its section.
        threads.retain(|thread| Arc::strong_count(thread) > 1 || thread.state.lock().section.is_some());
        let activity = threads.iter().map(|thread| thread.count_tick(tick)).max().unwrap_or(Activity::Idle);
        drop(threads);
        idle_time = if activity == Activity::Idle { idle_time + tick } else { Duration::ZERO };
        time_since_stuck = if activity == Activity::Stuck { Duration::ZERO } else { time_since_stuck + tick };
        tick = if time_since_stuck < SHORT_TICK_PERIOD { SHORT_TICK } else { TICK };
        if is_idle && activity == Activity::Idle { thread::park_timeout(IDLE_INTERVAL) } else { thread::sleep(tick) }
    }
}
