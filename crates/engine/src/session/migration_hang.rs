//! Fails a migration whose code does not return.
//!
//! Its thread cannot be stopped, and holds the session's lock. So the session's epoch ends, which fences that thread, and
//! this process starts no migration of that session until the thread returns.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::SessionId;
use quirelog_watchdog::{HangListener, run_with_hang_timeout};
use rustc_hash::FxHashSet;

use super::Session;

/// The sessions whose migration is still hung.
#[derive(Default)]
pub(super) struct HungMigrations(Mutex<FxHashSet<SessionId>>);

struct HangGuard {
    session: Arc<Session>,
    has_hung: AtomicBool,
}

impl Session {
    pub(super) fn has_hung_migration(&self) -> bool {
        self.executor.resources.hung_migrations.0.lock().contains(self.id())
    }

    /// Runs `code`, which calls a migration's body and does not panic. Slow SQL times out before `code` counts as hung.
    pub(super) fn run_migration_code<T>(self: &Arc<Self>, code: impl FnOnce() -> T) -> T {
        let resources = &self.executor.resources;
        let guard = Arc::new(HangGuard { session: self.clone(), has_hung: AtomicBool::new(false) });
        let timeout = resources.limits.migration_timeout;
        let value = run_with_hang_timeout(timeout.saturating_add(timeout / 2), guard.clone(), code);
        if guard.has_hung.load(Ordering::Relaxed) {
            resources.hung_migrations.0.lock().remove(self.id());
        }
        value
    }
}

impl HangListener for HangGuard {
    fn report_hang(self: Arc<Self>, _: Duration) {
        self.has_hung.store(true, Ordering::Relaxed);
        self.session.executor.resources.hung_migrations.0.lock().insert(self.session.id().clone());
        self.session.abandon();
    }
}
