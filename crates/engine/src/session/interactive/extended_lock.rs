//! Lets a function commit that keeps conflicting because it pauses for longer than `Limits::rerun_lock_timeout`.
//!
//! Its next run keeps the write lock through longer pauses. All other steps wait meanwhile, so a session grants that to one
//! function at a time, in the order of their requests, and for only a part of the time.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::LOCKING_IDLE_TIMEOUT;
use super::lock::MAX_HOLD_DURATION;

/// A run after more conflicts waits for a grant.
pub const MAX_ORDINARY_CONFLICT_COUNT: u32 = 3;
/// The time from the start of one extended lock to that of the next, as a multiple of its duration.
const INTERVAL_FACTOR: u32 = 6;

/// Holds the earliest time of the next grant.
#[derive(Default)]
pub(in crate::session) struct ExtendedLockQueue(Arc<Mutex<Option<Instant>>>);

/// Drop it with the write lock.
pub(super) struct ExtendedLockGrant {
    pub idle_timeout: Duration,
    next_grant_at: OwnedMutexGuard<Option<Instant>>,
    locked_at: Option<Instant>,
}

/// `None` if the run needs no grant. A function that outlasts even `MAX_HOLD_DURATION` gets that ever more rarely.
pub(super) fn get_extended_idle_timeout(conflict_count: u32) -> Option<Duration> {
    match conflict_count.saturating_sub(MAX_ORDINARY_CONFLICT_COUNT) {
        0 => None,
        grant_number if grant_number > 1 && grant_number.is_power_of_two() => Some(MAX_HOLD_DURATION),
        _ => Some(LOCKING_IDLE_TIMEOUT),
    }
}

impl ExtendedLockQueue {
    /// Returns `None` at `deadline`, or as soon as it is known that the next grant is later.
    pub(super) async fn acquire_grant(&self, idle_timeout: Duration, deadline: Instant) -> Option<ExtendedLockGrant> {
        let next_grant_at = timeout_at(deadline, self.0.clone().lock_owned()).await.ok()?;
        match *next_grant_at {
            Some(time) if time > deadline => return None,
            Some(time) => sleep_until(time).await,
            None => {}
        }
        Some(ExtendedLockGrant { idle_timeout, next_grant_at, locked_at: None })
    }
}

impl ExtendedLockGrant {
    /// Call it when the transaction gets the write lock.
    pub fn start_charging(mut self) -> Self {
        self.locked_at = Some(Instant::now());
        self
    }
}

impl Drop for ExtendedLockGrant {
    fn drop(&mut self) {
        let duration = self.locked_at.map_or(Duration::ZERO, |time| time.elapsed().min(MAX_HOLD_DURATION));
        *self.next_grant_at = Some(Instant::now() + duration * (INTERVAL_FACTOR - 1));
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[test]
    fn longest_idle_timeout_is_granted_ever_more_rarely() {
        let get_timeout_ms = |count| get_extended_idle_timeout(count).map_or(0, |timeout| timeout.as_millis());
        assert_eq!(
            [3, 4, 5, 6, 7, 8, 10, 11, u32::MAX].map(get_timeout_ms),
            [0, 750, 5000, 750, 5000, 750, 750, 5000, 750]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn grants_follow_in_order_and_take_a_sixth_of_the_time() {
        let (queue, started_at) = (ExtendedLockQueue::default(), Instant::now());
        let hold_lock = async |duration_ms| {
            let deadline = started_at + Duration::from_secs(60);
            let _grant = queue.acquire_grant(MAX_HOLD_DURATION, deadline).await.unwrap().start_charging();
            let granted_at_ms = started_at.elapsed().as_millis();
            sleep(Duration::from_millis(duration_ms)).await;
            granted_at_ms
        };
        assert_eq!(join_all([100, 2000, 10, 10].map(hold_lock)).await, [0, 600, 12_600, 12_660]);
    }
}
