//! Fails a migration whose code does not return, or ends its process.
//!
//! A hung thread cannot be stopped, and holds the session's lock. So the session's epoch ends, which fences that thread, and
//! this process starts no migration of that session until the thread returns.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::SessionId;
use quirelog_watchdog::{HangListener, SectionCrashListener, run_with_hang_timeout};
use rustc_hash::FxHashSet;

use super::{MigrationId, Session};
use crate::crash_monitor::{CodeAdmission, TrackingGuard};

/// The sessions whose migration is still hung.
#[derive(Default)]
pub(super) struct HungMigrations(Mutex<FxHashSet<SessionId>>);

struct HangGuard {
    session: Arc<Session>,
    migration: MigrationId,
    has_hung: AtomicBool,
}

impl Session {
    /// Returns why `migration` must not run, or else a guard to keep while it does.
    pub(super) async fn admit_migration(&self, migration: MigrationId) -> Result<Option<TrackingGuard>, String> {
        let resources = &self.executor.resources;
        if resources.hung_migrations.0.lock().contains(self.id()) {
            return Err("it hung: its code computed or blocked past the timeout".into());
        }
        let Some(monitor) = self.get_crash_monitor() else { return Ok(None) };
        monitor.wait_for_evidence(self).await;
        let now_ms = resources.clock.now_ms();
        let is_inherited =
            monitor.has_inherited_work(self, now_ms) || monitor.may_repeat_fatal_request(self.id(), now_ms);
        match monitor.admit_code(monitor.identify_migration(self.id(), migration), is_inherited).await {
            CodeAdmission::Untracked => Ok(None),
            CodeAdmission::Tracked(guard) => Ok(Some(guard)),
            CodeAdmission::Blamed { reason } => Err(reason),
        }
    }

    /// Call it after a step that may have repaired the data. Unlike `reset_migration_state`, it also repeats a migration
    /// that ended its process, so the request that did so must not lead here when it is retried.
    pub async fn reset_migrations_after_repair(&self) {
        if let Some(monitor) = self.get_crash_monitor() {
            monitor.wait_for_evidence(self).await;
            monitor.clear_migration_blame(self.id()).await;
        }
        self.reset_migration_state().await;
    }

    /// Runs `code`, which calls a migration's body and does not panic. Slow SQL times out before `code` counts as hung.
    pub(super) fn run_migration_code<T>(self: &Arc<Self>, migration: MigrationId, code: impl FnOnce() -> T) -> T {
        let resources = &self.executor.resources;
        let guard = Arc::new(HangGuard { session: self.clone(), migration, has_hung: AtomicBool::new(false) });
        let timeout = resources.limits.migration_timeout;
        let value = run_with_hang_timeout(timeout.saturating_add(timeout / 2), guard.clone(), code);
        if guard.has_hung.load(Ordering::Relaxed) {
            resources.hung_migrations.0.lock().remove(self.id());
        }
        value
    }
}

impl HangListener for HangGuard {
    fn create_crash_listener(&self) -> Option<Arc<dyn SectionCrashListener>> {
        let monitor = self.session.get_crash_monitor()?;
        Some(monitor.create_listener(monitor.identify_migration(self.session.id(), self.migration)))
    }

    fn report_hang(self: Arc<Self>, _: Duration) {
        self.has_hung.store(true, Ordering::Relaxed);
        self.session.executor.resources.hung_migrations.0.lock().insert(self.session.id().clone());
        self.session.abandon();
    }
}
