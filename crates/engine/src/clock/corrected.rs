//! The system clock, or the time of a majority of the store nodes while the system clock differs from it.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;

use super::checked::TOLERANCE_MS;
use super::{Clock, ClockReading, MAX_SLEEP_MS, SystemClock};

const NO_MAJORITY: i64 = i64::MIN;

#[derive(Clone)]
pub struct CorrectedClock {
    created_at: Instant,
    /// The majority's time at `created_at`, as Unix time, or `NO_MAJORITY`.
    origin_ms: Arc<AtomicI64>,
}

impl CorrectedClock {
    pub fn new(created_at: Instant) -> Self {
        Self { created_at, origin_ms: Arc::new(NO_MAJORITY.into()) }
    }

    pub fn set_origin(&self, origin_ms: Option<i64>) {
        self.origin_ms.store(origin_ms.unwrap_or(NO_MAJORITY), Ordering::Relaxed);
    }

    /// Whether `origin_ms` is within the tolerance of the majority's. It is false without a majority.
    pub fn matches_origin(&self, origin_ms: i64) -> bool {
        origin_ms.abs_diff(self.origin_ms.load(Ordering::Relaxed)) <= TOLERANCE_MS.unsigned_abs()
    }

    /// The majority's time and its lead over the system clock, if that lead exceeds the tolerance.
    pub fn read_correction(&self) -> Option<ClockReading> {
        let origin_ms = Some(self.origin_ms.load(Ordering::Relaxed)).filter(|&origin_ms| origin_ms != NO_MAJORITY)?;
        let now_ms = origin_ms + self.created_at.elapsed().as_millis() as i64;
        let lead_ms = now_ms - SystemClock.now_ms() as i64;
        (lead_ms.abs() > TOLERANCE_MS).then_some(ClockReading { now_ms: now_ms as u64, lead_ms })
    }
}

impl Clock for CorrectedClock {
    fn now_ms(&self) -> u64 {
        self.read_correction().map_or_else(|| SystemClock.now_ms(), |reading| reading.now_ms)
    }

    fn sleep_until(&self, time_ms: u64) -> BoxFuture<'static, ()> {
        let clock = self.clone();
        Box::pin(async move {
            while let remaining_ms @ 1.. = time_ms.saturating_sub(clock.now_ms()) {
                tokio::time::sleep(Duration::from_millis(remaining_ms.min(MAX_SLEEP_MS))).await;
            }
        })
    }
}
