//! Decides whether a wake may read a cold pack whole, which saves its step round trips but fetches far more than it needs.
//!
//! Such a read reserves its memory from the read-ahead budget, and its bytes from a window that shrinks while the link
//! delivers whole packs late. Nothing waits for either: without them, a wake reads the index and single blocks.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_admission::Permit;
use tokio::time::Instant;

use super::read_ahead_budget::ReadAheadBudget;

/// Whole reads leave a third of the bytes that demand reads may have in flight to the others.
const MAX_WINDOW_DIVISOR: u64 = 2;
/// A read that is on time adds its size to the window, and a late one takes this multiple.
const LATE_READ_FACTOR: u64 = 2;
/// An empty window also grows to its full size in this time, so that it admits a read that shows whether the link has recovered.
const WINDOW_RECOVERY_TIME: Duration = Duration::from_secs(60);

/// Clones share the window.
#[derive(Clone)]
pub(super) struct WholeReads(Arc<Mutex<Window>>);

struct Window {
    size_bytes: u64,
    max_size_bytes: u64,
    used_bytes: u64,
    grown_at: Instant,
}

/// Held until the bytes of the pack are in the caches or dropped.
pub(super) struct WholeReadPermit {
    reads: WholeReads,
    size_bytes: u64,
    _memory: Permit,
}

impl WholeReads {
    /// `max_bulk_bytes` is `BulkConfig::max_bytes`.
    pub fn new(max_bulk_bytes: u64) -> Self {
        let size_bytes = max_bulk_bytes / MAX_WINDOW_DIVISOR;
        let window = Window { size_bytes, max_size_bytes: size_bytes, used_bytes: 0, grown_at: Instant::now() };
        Self(Arc::new(Mutex::new(window)))
    }

    pub fn try_acquire(&self, size_bytes: u64, budget: &ReadAheadBudget) -> Option<WholeReadPermit> {
        let mut window = self.0.lock();
        let elapsed = std::mem::replace(&mut window.grown_at, Instant::now()).elapsed();
        let growth_bytes = window.max_size_bytes as f64 * elapsed.div_duration_f64(WINDOW_RECOVERY_TIME);
        window.grow(growth_bytes.ceil() as u64);
        if window.used_bytes + size_bytes > window.size_bytes {
            return None;
        }
        let _memory = budget.try_reserve_requests(size_bytes)?;
        window.used_bytes += size_bytes;
        Some(WholeReadPermit { reads: self.clone(), size_bytes, _memory })
    }

    pub fn record_timely_read(&self, size_bytes: u64) {
        self.0.lock().grow(size_bytes);
    }

    pub fn record_late_read(&self, size_bytes: u64) {
        let mut window = self.0.lock();
        window.size_bytes = window.size_bytes.saturating_sub(LATE_READ_FACTOR * size_bytes);
        window.grown_at = Instant::now();
    }
}

impl Window {
    fn grow(&mut self, size_bytes: u64) {
        self.size_bytes = self.max_size_bytes.min(self.size_bytes.saturating_add(size_bytes));
    }
}

impl Drop for WholeReadPermit {
    fn drop(&mut self) {
        self.reads.0.lock().used_bytes -= self.size_bytes;
    }
}
