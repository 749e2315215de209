//! Moves the decompression of a busy large session's pages out of its write lock.
//!
//! With random keys, half of a step's time goes to reading pages from the local copy. A step that would wait for the lock
//! anyway first runs without it and discards its changes, which leaves those pages in the memory cache. That costs CPU
//! time, so it is done only while the session's steps decompress pages. journal/busy-large-ledger.md has the measurements.

use std::sync::atomic::{AtomicU32, Ordering};

use quirelog_pages::read::count_decompressed_bulk_pages;

use super::execution::TransactionRetryState;
use super::{Session, Step};
use crate::error::Error;
use crate::sql::Statement;

/// The number of runs that the moving average covers.
const WINDOW_RUN_COUNT: u32 = 16;
/// One page in the fixed-point average.
const PAGE_WEIGHT: u32 = 256;
/// Keeps one scan from dominating the average.
const MAX_PAGES_PER_RUN: u64 = 8;

/// The moving average of the bulk pages that a run of a step decompresses. A lost update does no harm.
#[derive(Default)]
pub(super) struct DecompressionMeter(AtomicU32);

impl DecompressionMeter {
    /// `run` must stay on the calling thread.
    pub fn measure_run<T>(&self, run: impl FnOnce() -> T) -> T {
        let initial_count = count_decompressed_bulk_pages();
        let value = run();
        self.record_run(count_decompressed_bulk_pages() - initial_count);
        value
    }

    fn record_run(&self, page_count: u64) {
        let (average, sample) =
            (self.0.load(Ordering::Relaxed), page_count.min(MAX_PAGES_PER_RUN) as u32 * PAGE_WEIGHT);
        if average > 0 || sample > 0 {
            self.0.store((average * (WINDOW_RUN_COUNT - 1) + sample) / WINDOW_RUN_COUNT, Ordering::Relaxed);
        }
    }

    fn is_warm_up_worthwhile(&self) -> bool {
        self.0.load(Ordering::Relaxed) >= PAGE_WEIGHT
    }
}

impl Session {
    /// Call it before a `write` of `statements`. It waits for no page, and leaves every error to that `write`.
    pub async fn warm_up_statements(&self, statements: &[Statement<'_>]) {
        if self.executor.decompression_meter.is_warm_up_worthwhile()
            && self.write_lock.try_lock().is_err()
            && let Ok(view) = self.get_view().await
        {
            metrics::counter!("quirelog_warm_up_runs_total").increment(1);
            // A rollback is cheaper than a write set.
            let mut body = |step: &mut Step<'_>| {
                step.execute_statements(statements, &mut Vec::new()).and(Err::<(), _>(Error::internal("discarded")))
            };
            drop(TransactionRetryState::new(&self.executor, None).write(&view, self.summary(), &mut body, None));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_steps_that_keep_decompressing_pages_are_warmed_up() {
        let meter = DecompressionMeter::default();
        meter.record_run(100_000);
        assert!(!meter.is_warm_up_worthwhile());
        // A warm-up decompresses the pages, and the step's own run then none.
        [4, 0].repeat(20).into_iter().for_each(|page_count| meter.record_run(page_count));
        assert!(meter.is_warm_up_worthwhile());
        (0..20).for_each(|_| meter.record_run(0));
        assert!(!meter.is_warm_up_worthwhile());
    }
}
