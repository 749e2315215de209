//! Lets a worker's transaction function commit that keeps conflicting because it is slower than `Limits::rerun_lock_timeout`.
//!
//! A client gives up after its retry timeout, but a workflow would run it for ever. So it gets the lock of a transaction that
//! cannot run again. Other steps wait meanwhile, so a session grants that for only a part of the time.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const MIN_CONFLICT_COUNT: u32 = 8;
/// The time from the start of one such transaction to that of the next, as a multiple of its duration.
const INTERVAL_FACTOR: u32 = 6;
/// No transaction keeps other steps waiting for longer.
const MAX_COUNTED_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct LongLocks(Mutex<State>);

#[derive(Default)]
struct State {
    is_granted: bool,
    next_grant_at: Option<Instant>,
}

/// Drop it when its transaction ends.
pub struct LongLockGrant<'a> {
    locks: &'a LongLocks,
    granted_at: Instant,
}

impl LongLocks {
    pub fn try_grant(&self, conflict_count: u32) -> Option<LongLockGrant<'_>> {
        if conflict_count < MIN_CONFLICT_COUNT {
            return None;
        }
        let (mut state, now) = (self.0.lock(), Instant::now());
        (!state.is_granted && state.next_grant_at.is_none_or(|time| time <= now)).then(|| {
            state.is_granted = true;
            LongLockGrant { locks: self, granted_at: now }
        })
    }
}

impl Drop for LongLockGrant<'_> {
    fn drop(&mut self) {
        let delay = self.granted_at.elapsed().min(MAX_COUNTED_DURATION) * (INTERVAL_FACTOR - 1);
        *self.locks.0.lock() = State { is_granted: false, next_grant_at: Some(Instant::now() + delay) };
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn grants_take_a_sixth_of_the_time() {
        let locks = LongLocks::default();
        assert!(locks.try_grant(MIN_CONFLICT_COUNT - 1).is_none());
        let grant = locks.try_grant(MIN_CONFLICT_COUNT).unwrap();
        advance(Duration::from_millis(100)).await;
        assert!(locks.try_grant(MIN_CONFLICT_COUNT).is_none());
        drop(grant);
        advance(Duration::from_millis(499)).await;
        assert!(locks.try_grant(MIN_CONFLICT_COUNT).is_none());
        advance(Duration::from_millis(1)).await;
        assert!(locks.try_grant(MIN_CONFLICT_COUNT).is_some());
    }
}
