//! Lets a function commit that keeps conflicting because it pauses for longer than `Limits::rerun_lock_timeout`.
//!
//! Its next run keeps the write lock through longer pauses. All other steps wait meanwhile, so a session grants each length
//! of lock to one function at a time, and for only a part of the time. No run waits for a grant.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::Instant;

use super::LOCKING_IDLE_TIMEOUT;
use super::lock::MAX_HOLD_DURATION;

/// A run after more conflicts asks for a grant.
pub const MAX_ORDINARY_CONFLICT_COUNT: u32 = 3;
/// Each has its own budget, so slow functions cannot keep a fast one from its grant.
const IDLE_TIMEOUTS: [Duration; 2] = [LOCKING_IDLE_TIMEOUT, MAX_HOLD_DURATION];
/// The time from the start of one extended lock to that of the next, as a multiple of its duration.
const INTERVAL_FACTOR: u32 = 6;

/// Holds the earliest time of the next grant, for each of `IDLE_TIMEOUTS`.
#[derive(Default)]
pub(super) struct ExtendedLockBudgets([Arc<Mutex<Option<Instant>>>; IDLE_TIMEOUTS.len()]);

/// Drop it with the write lock.
pub(super) struct ExtendedLockGrant {
    pub idle_timeout: Duration,
    next_grant_at: OwnedMutexGuard<Option<Instant>>,
    locked_at: Option<Instant>,
}

/// `None` if the run needs no grant, or would outlast any. Without the `pause` of the previous run, as after a failover,
/// it grants `MAX_HOLD_DURATION` ever more rarely.
pub(super) fn get_extended_idle_timeout(conflict_count: u32, pause: Option<Duration>) -> Option<Duration> {
    match (conflict_count.saturating_sub(MAX_ORDINARY_CONFLICT_COUNT), pause) {
        (0, _) => None,
        (_, Some(pause)) => IDLE_TIMEOUTS.into_iter().find(|&timeout| timeout > pause),
        (grant_number, None) if grant_number > 1 && grant_number.is_power_of_two() => Some(MAX_HOLD_DURATION),
        (_, None) => Some(LOCKING_IDLE_TIMEOUT),
    }
}

impl ExtendedLockBudgets {
    pub fn try_acquire_grant(&self, idle_timeout: Duration) -> Option<ExtendedLockGrant> {
        let index = IDLE_TIMEOUTS.iter().position(|&timeout| timeout == idle_timeout)?;
        let next_grant_at = self.0[index].clone().try_lock_owned().ok()?;
        let is_due = next_grant_at.is_none_or(|time| time <= Instant::now());
        is_due.then(|| ExtendedLockGrant { idle_timeout, next_grant_at, locked_at: None })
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
    use tokio::time::sleep;

    use super::*;

    #[test]
    fn longest_idle_timeout_is_granted_ever_more_rarely() {
        let get_timeout_ms = |count| get_extended_idle_timeout(count, None).map_or(0, |timeout| timeout.as_millis());
        assert_eq!(
            [3, 4, 5, 6, 7, 8, 10, 11, u32::MAX].map(get_timeout_ms),
            [0, 750, 5000, 750, 5000, 750, 750, 5000, 750]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn grants_take_a_sixth_of_the_time() {
        let (budgets, started_at) = (ExtendedLockBudgets::default(), Instant::now());
        for (duration_ms, expected_start_ms) in [(100, 0), (2000, 600), (10, 12_600), (10, 12_660)] {
            let _grant = loop {
                match budgets.try_acquire_grant(MAX_HOLD_DURATION) {
                    Some(grant) => break grant.start_charging(),
                    None => sleep(Duration::from_millis(1)).await,
                }
            };
            assert_eq!(started_at.elapsed().as_millis(), expected_start_ms);
            assert!(budgets.try_acquire_grant(MAX_HOLD_DURATION).is_none());
            sleep(Duration::from_millis(duration_ms)).await;
        }
    }
}
