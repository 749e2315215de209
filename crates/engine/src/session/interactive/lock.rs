//! The session's write lock, as an interactive transaction holds it between requests.
//!
//! It only makes conflicts unlikely. The commit validates the transaction whether or not it has kept the lock.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::extended_lock::ExtendedLockGrant;
use crate::error::Result;
use crate::session::Session;

/// After this, the lock is released even if the client is never silent, so that waiting steps can run: between two requests,
/// and in a session with bulk packs also during one.
pub(super) const MAX_HOLD_DURATION: Duration = Duration::from_secs(5);

pub(super) struct TransactionLock {
    pub write_guard: OwnedMutexGuard<()>,
    pub turn_guard: OwnedMutexGuard<()>,
    /// Raises the idle timeout.
    pub grant: Option<ExtendedLockGrant>,
    deadline: Instant,
}

/// A lock that is released after a timeout, or when the session closes.
pub(super) struct IdleLock {
    lock: Arc<Mutex<Option<TransactionLock>>>,
    _timer: AbortOnDropHandle<()>,
}

impl TransactionLock {
    /// Transactions wait for their turn first, so at most one is ahead of an ordinary step, however many have stalled.
    /// Returns `None` if that turn has not come within `turn_timeout`.
    pub async fn acquire(session: &Arc<Session>, turn_timeout: Option<Duration>) -> Result<Option<Self>> {
        let (queued_at, turn) = (Instant::now(), session.transaction_turn.clone().lock_owned());
        let turn_guard = match turn_timeout {
            Some(turn_timeout) => session.run_until_closed(tokio::time::timeout(turn_timeout, turn)).await?.ok(),
            None => Some(session.run_until_closed(turn).await?),
        };
        let Some(turn_guard) = turn_guard else { return Ok(None) };
        session.transaction_turn_failure.check_since(queued_at)?;
        Self::acquire_in_turn(session, turn_guard).await.map(Some)
    }

    pub async fn acquire_in_turn(session: &Arc<Session>, turn_guard: OwnedMutexGuard<()>) -> Result<Self> {
        // Outside the queue, successive transactions would let only one queued step pass each.
        let write_guard = if session.is_busy() {
            let queued_session = session.clone();
            session.run_in_queue(async move { queued_session.admit_and_lock().await }).await
        } else {
            session.admit_and_lock().await
        };
        let write_guard = write_guard.inspect_err(|error| session.transaction_turn_failure.record_error(error))?;
        Ok(Self { write_guard, turn_guard, grant: None, deadline: Instant::now() + MAX_HOLD_DURATION })
    }

    /// The time that the engine has spent so far does not count as the client's.
    pub fn restart_deadline(self) -> Self {
        Self { deadline: Instant::now() + MAX_HOLD_DURATION, ..self }
    }

    pub fn start_idle_timer(self, session: &Session, idle_timeout: Duration) -> IdleLock {
        let idle_timeout = self.grant.as_ref().map_or(idle_timeout, |grant| grant.idle_timeout.max(idle_timeout));
        let deadline = self.deadline.min(Instant::now() + idle_timeout);
        let lock = Arc::new(Mutex::new(Some(self)));
        let (timed_lock, closed) = (Arc::downgrade(&lock), session.closed.clone());
        let timer = tokio::spawn(async move {
            closed.run_until_cancelled(tokio::time::sleep_until(deadline)).await;
            if timed_lock.upgrade().and_then(|lock| lock.lock().take()).is_some() {
                metrics::counter!("quirelog_interactive_lock_timeouts_total").increment(1);
            }
        });
        IdleLock { lock, _timer: AbortOnDropHandle::new(timer) }
    }
}

impl IdleLock {
    /// Returns `None` if the lock has been released.
    pub fn resume(self) -> Option<TransactionLock> {
        // A fast client's next request can precede the timer.
        self.lock.lock().take().filter(|lock| lock.deadline > Instant::now())
    }
}
