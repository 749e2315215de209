//! The wall clock. It times wake-ups and retention, and retention also consults the store nodes' clocks.

mod checked;
mod corrected;

use std::time::{Duration, SystemTime};

pub use checked::CheckedClock;
pub(crate) use checked::TOLERANCE_MS;
use futures::future::BoxFuture;

use crate::error::Error;

/// The longest monotonic sleep between two readings of the wall clock, which bounds the effect of a clock step.
const MAX_SLEEP_MS: u64 = 1_000;
const CHECK_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// As long as a request waits for a shard without a quorum.
const RELIABLE_TIME_TIMEOUT: Duration = Duration::from_secs(10);
const CHECK_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// `ClockReading::lead_ms` is rounded to seconds.
const MAX_LEAD_ROUNDING_MS: u64 = 500;

/// A clock's time, and how wrong it may be.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    /// Unix time in milliseconds.
    pub now_ms: u64,
    /// How far `now_ms` is ahead of an independent clock. Either of the two may be the wrong one.
    pub lead_ms: i64,
}

impl ClockReading {
    /// The time at which a retention period starts.
    pub fn latest_ms(self) -> u64 {
        self.now_ms.saturating_add_signed(-self.lead_ms.min(0))
    }

    /// The time that decides whether a retention period has ended.
    pub fn earliest_ms(self) -> u64 {
        self.now_ms.saturating_add_signed(-self.lead_ms.max(0))
    }

    /// A time that is not after either clock's, although `lead_ms` is rounded.
    pub(crate) fn compute_lower_bound_ms(self) -> u64 {
        self.earliest_ms().saturating_sub(MAX_LEAD_ROUNDING_MS)
    }
}

pub trait Clock: Send + Sync + 'static {
    /// Unix time in milliseconds.
    fn now_ms(&self) -> u64;

    /// `now_ms` rounded up instead of down. A duration measured from it cannot end early.
    fn now_ceiling_ms(&self) -> u64 {
        self.now_ms() + 1
    }

    /// The default is for a clock that has no other to compare with.
    fn read_time(&self) -> ClockReading {
        ClockReading { now_ms: self.now_ms(), lead_ms: 0 }
    }

    /// Unix time that one wrong clock cannot make too early. It is too late only if no majority of clocks corrects it.
    fn read_checked_ms(&self) -> u64 {
        let ClockReading { now_ms, lead_ms } = self.read_time();
        now_ms.saturating_add_signed(-lead_ms)
    }

    /// The time of a journal entry. It has a lead only if two clocks disagree and no majority shows which one is wrong.
    fn read_commit_time(&self) -> ClockReading {
        ClockReading { now_ms: self.read_checked_ms(), lead_ms: 0 }
    }

    /// The `committed_at` of a journal entry, which starts its retention and so must not be early.
    fn read_commit_time_ms(&self) -> u64 {
        self.read_commit_time().latest_ms()
    }

    /// Whether the system clock has jumped, and no check that began afterwards has ended. After a forward jump,
    /// a check that too few store nodes answered does not count.
    fn is_check_pending(&self) -> bool {
        false
    }

    /// Whether `now_ms` is early if the last jump of the system clock was a suspension, which no check has confirmed or ruled out.
    fn may_be_early(&self) -> bool {
        false
    }

    /// Resolves once `now_ms` is at least `time_ms`.
    fn sleep_until(&self, time_ms: u64) -> BoxFuture<'static, ()>;
}

pub struct SystemClock;

impl Clock for SystemClock {
    fn now_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
            + quirelog_faults::get_clock_offset_ms()
    }

    fn sleep_until(&self, time_ms: u64) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            while let remaining_ms @ 1.. = time_ms.saturating_sub(SystemClock.now_ms()) {
                tokio::time::sleep(Duration::from_millis(remaining_ms.min(MAX_SLEEP_MS))).await;
            }
        })
    }
}

/// Waits up to `CHECK_WAIT_TIMEOUT` for the check that tells a wrong system clock from a suspension of the machine.
pub async fn wait_briefly_for_clock_check(clock: &dyn Clock) {
    let mut waited_time = Duration::ZERO;
    while waited_time < CHECK_WAIT_TIMEOUT && clock.is_check_pending() {
        tokio::time::sleep(CHECK_POLL_INTERVAL).await;
        waited_time += CHECK_POLL_INTERVAL;
    }
}

/// Waits without a timeout until `now_ms` may be recorded as a workflow's time, for which neither of two clocks is a safe choice.
pub async fn wait_for_clock_check(clock: &dyn Clock) {
    wait_briefly_for_clock_check(clock).await;
    while clock.may_be_early() {
        tokio::time::sleep(CHECK_POLL_INTERVAL).await;
    }
}

/// As `wait_for_clock_check`, for a request. Fails with `unavailable` after `RELIABLE_TIME_TIMEOUT`.
pub async fn require_reliable_time(clock: &dyn Clock) -> Result<(), Error> {
    if !clock.may_be_early() {
        return Ok(());
    }
    Box::pin(tokio::time::timeout(RELIABLE_TIME_TIMEOUT, wait_for_clock_check(clock))).await.map_err(|_| {
        let detail = "the system clock has jumped, and no majority of the store nodes has confirmed the time since";
        Error::unavailable(detail).mark_not_committed()
    })
}

/// Formats Unix time as RFC 3339 in UTC. A time after the year 9999 saturates.
pub fn format_time(time_ms: u64) -> String {
    let timestamp = i64::try_from(time_ms).ok().and_then(|time_ms| jiff::Timestamp::from_millisecond(time_ms).ok());
    format!("{:.3}", timestamp.unwrap_or(jiff::Timestamp::MAX))
}

/// Parses RFC 3339 into Unix time, rounded down. A time before 1970 saturates.
pub fn parse_time(text: &str) -> Result<u64, String> {
    let describe_error = |error| format!("{text:?} is not an RFC 3339 time such as 2030-01-31T12:00:00Z: {error}");
    Ok(text.parse::<jiff::Timestamp>().map_err(describe_error)?.as_millisecond().try_into().unwrap_or(0))
}
