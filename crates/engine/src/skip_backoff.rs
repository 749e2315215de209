//! Decides when to skip an optimistic attempt, from the results of the last ones.

use std::sync::atomic::{AtomicU32, Ordering};

/// An attempt that always fails is made in one of 2 to this power of all cases.
const MAX_EXPONENT: u32 = 10;

/// Skips twice as many attempts after each failure in a row. A lost update does no harm.
#[derive(Default)]
pub struct SkipBackoff {
    failure_count: AtomicU32,
    remaining_skip_count: AtomicU32,
}

impl SkipBackoff {
    /// Returns whether to skip this attempt.
    pub fn take_skip(&self) -> bool {
        let skip_count = self.remaining_skip_count.load(Ordering::Relaxed);
        if skip_count > 0 {
            self.remaining_skip_count.store(skip_count - 1, Ordering::Relaxed);
        }
        skip_count > 0
    }

    pub fn record_attempt(&self, is_success: bool) {
        let failure_count = self.failure_count.load(Ordering::Relaxed);
        if !is_success {
            self.remaining_skip_count.store((1 << failure_count) - 1, Ordering::Relaxed);
            self.failure_count.store((failure_count + 1).min(MAX_EXPONENT), Ordering::Relaxed);
        } else if failure_count > 0 {
            self.failure_count.store(0, Ordering::Relaxed);
            self.remaining_skip_count.store(0, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_failure_in_a_row_doubles_the_interval_between_attempts() {
        let backoff = SkipBackoff::default();
        let count_skips_after = |is_success| {
            backoff.record_attempt(is_success);
            std::iter::from_fn(|| backoff.take_skip().then_some(())).count()
        };
        assert_eq!([false; 12].map(count_skips_after), [0, 1, 3, 7, 15, 31, 63, 127, 255, 511, 1023, 1023]);
        assert_eq!([true, false, false].map(count_skips_after), [0, 0, 1]);
    }
}
