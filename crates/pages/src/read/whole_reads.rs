//! Decides whether a wake may read a cold pack whole, which saves its step round trips but fetches far more than it needs.
//!
//! Such a read reserves its memory from the read-ahead budget, and its bytes from a window that shrinks while the link
//! delivers whole packs late. Latency alone also fills the window, so a read may queue for as many round trips as its step would
//! spend on single blocks. No step waits for that queue: until its pack has a permit, it reads the index and those blocks.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_admission::Permit;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::read_ahead_budget::ReadAheadBudget;
use crate::bulk::BulkScheduler;

/// Whole reads leave a third of the bytes that demand reads may have in flight to the others.
const MAX_WINDOW_DIVISOR: u64 = 2;
/// A read that is on time adds its size to the window, and a late one takes this multiple.
const LATE_READ_FACTOR: u64 = 2;
/// An empty window also grows to its full size in this time, so that it admits a read that shows whether the link has recovered.
const WINDOW_RECOVERY_TIME: Duration = Duration::from_secs(60);

/// A whole read is late after this time, or after that of a small read if that is longer.
const MIN_READ_TIMEOUT: Duration = Duration::from_millis(500);
/// The queue holds this many windows, each of which takes a round trip.
const MAX_QUEUED_WINDOW_COUNT: u64 = 4;
/// Of `BulkScheduler::estimate_max_latency`, which is two round trips or more.
const QUEUE_TIMEOUT_FACTOR: f64 = 2.5;

/// Clones share the window.
#[derive(Clone)]
pub(super) struct WholeReads {
    window: Arc<Mutex<Window>>,
    bulk: Arc<BulkScheduler>,
}

struct Window {
    size_bytes: u64,
    max_size_bytes: u64,
    used_bytes: u64,
    grown_at: Instant,
    /// Oldest first. It is empty unless a permit is held, whose end serves it.
    queue: VecDeque<Waiter>,
    queued_bytes: u64,
}

struct Waiter {
    size_bytes: u64,
    budget: ReadAheadBudget,
    queued_at: Instant,
    late_at: LateTime,
    sender: oneshot::Sender<WholeReadPermit>,
}

/// The time from which a read is late. It is set when the read gets its permit.
pub(super) type LateTime = Arc<OnceLock<Instant>>;

pub(super) struct PermitRequest {
    /// Closed if the read leaves the queue without a permit.
    pub permit: oneshot::Receiver<WholeReadPermit>,
    pub late_at: LateTime,
}

/// Held until the bytes of the pack are in the caches or dropped.
pub(super) struct WholeReadPermit {
    reads: WholeReads,
    size_bytes: u64,
    memory: Option<Permit>,
}

impl WholeReads {
    /// `max_bulk_bytes` is `BulkConfig::max_bytes`.
    pub fn new(bulk: Arc<BulkScheduler>, max_bulk_bytes: u64) -> Self {
        let size_bytes = max_bulk_bytes / MAX_WINDOW_DIVISOR;
        let window = Window {
            size_bytes,
            max_size_bytes: size_bytes,
            used_bytes: 0,
            grown_at: Instant::now(),
            queue: VecDeque::new(),
            queued_bytes: 0,
        };
        Self { window: Arc::new(Mutex::new(window)), bulk }
    }

    /// Returns `None` if the read can neither start nor queue.
    pub fn request_permit(&self, size_bytes: u64, budget: ReadAheadBudget) -> Option<PermitRequest> {
        let ((sender, permit), late_at) = (oneshot::channel(), LateTime::default());
        let waiter = Waiter { size_bytes, budget, queued_at: Instant::now(), late_at: late_at.clone(), sender };
        let mut window = self.window.lock();
        let elapsed = std::mem::replace(&mut window.grown_at, Instant::now()).elapsed();
        let growth_bytes = window.max_size_bytes as f64 * elapsed.div_duration_f64(WINDOW_RECOVERY_TIME);
        window.grow(growth_bytes.ceil() as u64);
        if window.queue.is_empty() && window.has_capacity(size_bytes) {
            // The receiver is alive, so no permit is dropped under the lock.
            let permit = self.create_permit(&mut window, &waiter)?;
            waiter.sender.send(permit).ok();
        } else if window.has_queue_capacity(size_bytes) {
            window.queued_bytes += size_bytes;
            window.queue.push_back(waiter);
        } else {
            return None;
        }
        Some(PermitRequest { permit, late_at })
    }

    pub fn record_timely_read(&self, size_bytes: u64) {
        self.window.lock().grow(size_bytes);
    }

    pub fn record_late_read(&self, size_bytes: u64) {
        let mut window = self.window.lock();
        window.size_bytes = window.size_bytes.saturating_sub(LATE_READ_FACTOR * size_bytes);
        window.grown_at = Instant::now();
        (window.queue, window.queued_bytes) = (VecDeque::new(), 0);
    }

    fn create_permit(&self, window: &mut Window, waiter: &Waiter) -> Option<WholeReadPermit> {
        let memory = Some(waiter.budget.try_reserve_requests(waiter.size_bytes)?);
        window.used_bytes += waiter.size_bytes;
        waiter.late_at.get_or_init(|| Instant::now() + MIN_READ_TIMEOUT.max(self.bulk.estimate_max_latency()));
        Some(WholeReadPermit { reads: self.clone(), size_bytes: waiter.size_bytes, memory })
    }

    fn release_bytes(&self, size_bytes: u64) {
        // It is zero until a read has shown the latency.
        let timeout = self.bulk.estimate_max_latency().mul_f64(QUEUE_TIMEOUT_FACTOR);
        let is_expired = |waiter: &Waiter| !timeout.is_zero() && waiter.queued_at.elapsed() > timeout;
        let (mut window, mut grants) = (self.window.lock(), Vec::new());
        window.used_bytes -= size_bytes;
        while window.queue.front().is_some_and(|waiter| is_expired(waiter) || window.has_capacity(waiter.size_bytes))
            && let Some(waiter) = window.queue.pop_front()
        {
            window.queued_bytes -= waiter.size_bytes;
            if !is_expired(&waiter) {
                let permit = self.create_permit(&mut window, &waiter);
                grants.extend(permit.map(|permit| (waiter.sender, permit)));
            }
        }
        drop(window);
        for (sender, permit) in grants {
            // At shutdown this drops the permit, which takes the lock.
            sender.send(permit).ok();
        }
    }
}

impl Window {
    fn has_capacity(&self, size_bytes: u64) -> bool {
        self.used_bytes + size_bytes <= self.size_bytes
    }

    /// A window below its maximum shows that bandwidth is scarce, and then single blocks arrive sooner.
    fn has_queue_capacity(&self, size_bytes: u64) -> bool {
        self.size_bytes == self.max_size_bytes
            && size_bytes <= self.size_bytes
            && self.queued_bytes + size_bytes <= MAX_QUEUED_WINDOW_COUNT * self.size_bytes
    }

    fn grow(&mut self, size_bytes: u64) {
        self.size_bytes = self.max_size_bytes.min(self.size_bytes.saturating_add(size_bytes));
    }
}

impl Drop for WholeReadPermit {
    fn drop(&mut self) {
        // The next read reserves this memory.
        self.memory = None;
        self.reads.release_bytes(self.size_bytes);
    }
}
