//! The sessions whose steps wait for maintenance requests, as they do during a staged commit.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::SessionUid;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// Clones share their entries.
#[derive(Clone, Default)]
pub(crate) struct StepWaits(Arc<Mutex<FxHashMap<SessionUid, Entry>>>);

struct Entry {
    guard_count: usize,
    /// The start of the wait, or the last success of one of the session's maintenance requests.
    progressed_at: Instant,
}

/// Dropping it ends the wait.
pub(crate) struct StepWaitGuard {
    waits: StepWaits,
    uid: SessionUid,
}

impl StepWaits {
    pub fn register_wait(&self, uid: SessionUid) -> StepWaitGuard {
        self.0.lock().entry(uid).or_insert(Entry { guard_count: 0, progressed_at: Instant::now() }).guard_count += 1;
        StepWaitGuard { waits: self.clone(), uid }
    }

    pub(super) fn record_success(&self, uid: SessionUid) {
        if let Some(entry) = self.0.lock().get_mut(&uid) {
            entry.progressed_at = Instant::now();
        }
    }

    pub(super) fn has_wait(&self, uid: SessionUid) -> bool {
        self.0.lock().contains_key(&uid)
    }

    /// How long the steps of `uid` have waited without progress. It is zero if none waits.
    pub(super) fn get_stall_duration(&self, uid: SessionUid) -> Duration {
        self.0.lock().get(&uid).map_or(Duration::ZERO, |entry| entry.progressed_at.elapsed())
    }
}

impl Drop for StepWaitGuard {
    fn drop(&mut self) {
        let mut entries = self.waits.0.lock();
        let entry = entries.get_mut(&self.uid).expect("a guard has an entry");
        entry.guard_count -= 1;
        if entry.guard_count == 0 {
            entries.remove(&self.uid);
        }
    }
}
