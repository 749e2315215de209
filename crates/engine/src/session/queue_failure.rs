//! Lets the requests that queue for a lock fail together, where each would otherwise wait for the same timeout in turn.

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::error::{Error, Result};

/// The last failure of a lock's holder that its waiters would have too.
#[derive(Default)]
pub struct QueueFailure(Mutex<Option<Box<(Instant, Error)>>>);

impl QueueFailure {
    /// Call it under the lock. It ignores an error that is not retryable.
    pub fn record_error(&self, error: &Error) {
        if error.is_retryable() {
            *self.0.lock() = Some(Box::new((Instant::now(), error.clone())));
        }
    }

    /// Call it under the lock, before the request has had any effect.
    pub fn check_since(&self, queued_at: Instant) -> Result<()> {
        match self.0.lock().as_deref() {
            Some((failed_at, error)) if *failed_at > queued_at => Err(error.clone().mark_not_committed()),
            _ => Ok(()),
        }
    }
}
