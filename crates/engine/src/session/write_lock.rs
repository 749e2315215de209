//! The session's write lock as one run of a transaction holds it.

use std::sync::Arc;

use parking_lot::Mutex;
use quirelog_pages::BlockingSource;
use tokio::sync::OwnedMutexGuard;

/// A run on a blocking thread gives the lock up before it waits for bulk storage, so that other steps can commit
/// meanwhile. Its result then counts only if none has.
pub(super) struct ReleasableLock(Arc<Mutex<Option<OwnedMutexGuard<()>>>>);

impl ReleasableLock {
    pub fn new(guard: OwnedMutexGuard<()>) -> Self {
        Self(Arc::new(Mutex::new(Some(guard))))
    }

    pub fn release_on_bulk_wait(&self, source: &BlockingSource) {
        let guard = Arc::downgrade(&self.0);
        source.set_bulk_wait_listener(move || drop(guard.upgrade().and_then(|guard| guard.lock().take())));
    }

    /// Returns `None` if the run released the lock.
    pub fn into_guard(self) -> Option<OwnedMutexGuard<()>> {
        self.0.lock().take()
    }
}
