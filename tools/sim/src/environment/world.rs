//! Simulated time, the event queue, the only random generator, and the report. Only one thread uses a world: the
//! mutexes exist because the production traits require `Sync`.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::Xxh3;

use crate::{Check, Counts, Report, Violation};

/// A machine, which runs at most one process at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Host {
    /// By node id.
    Store(u64),
    Server(u64),
    Client,
    Auditor,
}

type Event = Box<dyn FnOnce() + Send>;

pub struct World {
    time_ms: AtomicU64,
    event_count: AtomicU64,
    /// By time, then by order of scheduling.
    events: Mutex<BTreeMap<(u64, u64), Event>>,
    hosts_with_input: Mutex<BTreeSet<Host>>,
    random: Mutex<ChaCha8Rng>,
    trace: Mutex<Xxh3>,
    counts: Mutex<Counts>,
    violation: OnceLock<Violation>,
}

impl World {
    pub fn new(seed: u64) -> Self {
        Self {
            time_ms: AtomicU64::new(0),
            event_count: AtomicU64::new(0),
            events: Mutex::default(),
            hosts_with_input: Mutex::default(),
            random: Mutex::new(ChaCha8Rng::seed_from_u64(seed)),
            trace: Mutex::default(),
            counts: Mutex::default(),
            violation: OnceLock::new(),
        }
    }

    /// Holds for one in `seed_count` seeds. It draws nothing, so the other seeds run as if nobody had asked.
    pub fn is_seed_selected(&self, seed_count: u8) -> bool {
        self.random.lock().get_seed()[0].is_multiple_of(seed_count)
    }

    pub fn get_time_ms(&self) -> u64 {
        self.time_ms.load(Ordering::Relaxed)
    }

    pub fn schedule_event(&self, time_ms: u64, event: impl FnOnce() + Send + 'static) {
        let sequence = self.event_count.fetch_add(1, Ordering::Relaxed);
        self.events.lock().insert((time_ms, sequence), Box::new(event));
    }

    /// Advances by one millisecond and runs the events that are due.
    pub fn advance_time(&self) {
        let time_ms = self.time_ms.fetch_add(1, Ordering::Relaxed) + 1;
        let pop_due_event =
            || Some(self.events.lock().first_entry().filter(|entry| entry.key().0 <= time_ms)?.remove());
        while let Some(event) = pop_due_event() {
            event();
        }
    }

    /// Makes the process of `host` run in this millisecond.
    pub fn notify_host(&self, host: Host) {
        self.hosts_with_input.lock().insert(host);
    }

    pub fn take_notified_hosts(&self) -> BTreeSet<Host> {
        std::mem::take(&mut self.hosts_with_input.lock())
    }

    pub fn draw_number(&self, range: Range<u64>) -> u64 {
        self.random.lock().random_range(range)
    }

    pub fn draw_seed(&self) -> u64 {
        self.random.lock().random()
    }

    /// Returns true with a probability of `percent`.
    pub fn draw_chance(&self, percent: u64) -> bool {
        self.draw_number(0..100) < percent
    }

    pub fn draw_item<T: Clone>(&self, items: &[T]) -> T {
        items[self.draw_number(0..items.len() as u64) as usize].clone()
    }

    /// Sleeps on the clock of the calling process.
    pub async fn sleep_randomly(&self, range_ms: Range<u64>) {
        tokio::time::sleep(Duration::from_millis(self.draw_number(range_ms))).await;
    }

    pub fn fill_bytes(&self, bytes: &mut [u8]) {
        self.random.lock().fill(bytes);
    }

    pub fn extend_trace(&self, value: impl Hash) {
        (self.get_time_ms(), value).hash(&mut *self.trace.lock());
    }

    pub fn count_event(&self, name: &'static str) {
        self.extend_trace(name);
        *self.counts.lock().entry(name).or_default() += 1;
    }

    /// Only the first violation is kept.
    pub fn record_violation(&self, check: Check, detail: String) {
        self.violation.get_or_init(|| Violation { check, time_ms: self.get_time_ms(), detail });
    }

    pub fn has_violation(&self) -> bool {
        self.violation.get().is_some()
    }

    /// Also drops the pending events, which hold references to this world.
    pub fn finish(&self) -> Report {
        let events = std::mem::take(&mut *self.events.lock());
        drop(events);
        let mut counts = std::mem::take(&mut *self.counts.lock());
        counts.insert("simulated_ms", self.get_time_ms());
        Report { violation: self.violation.get().cloned(), trace_hash: self.trace.lock().finish(), counts }
    }
}
