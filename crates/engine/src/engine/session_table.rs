//! The open sessions of this process. Concurrent opens of one session share one epoch.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use parking_lot::Mutex;
use quirelog_format::{SLOT_COUNT, SessionId};
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;

use crate::error::Result;
use crate::session::Session;

/// Empty while an open is in progress. If that open fails, the next waiter runs its own.
type Entry = Arc<OnceCell<Arc<Session>>>;

pub struct SessionTable {
    /// By slot, so that steps on different sessions share no lock.
    slots: Box<[Mutex<FxHashMap<SessionId, Entry>>]>,
    entry_count: AtomicUsize,
    tick: AtomicU64,
}

impl SessionTable {
    pub fn new() -> Self {
        let slots = (0..SLOT_COUNT).map(|_| Mutex::default()).collect();
        Self { slots, entry_count: AtomicUsize::new(0), tick: AtomicU64::new(1) }
    }

    pub fn count_sessions(&self) -> usize {
        self.entry_count.load(Ordering::Relaxed)
    }

    /// Advances the time by which the last use of a session is recorded, and returns it.
    pub fn advance_tick(&self) -> u64 {
        self.tick.fetch_add(1, Ordering::Relaxed) + 1
    }

    /// Ticks start at 1, so a session that has not been marked keeps the tick 0.
    pub fn mark_used(&self, session: &Session) {
        session.mark_used(self.tick.load(Ordering::Relaxed));
    }

    pub fn find(&self, id: &SessionId, assignment_version: u64) -> Option<Arc<Session>> {
        let slot = self.slots[usize::from(id.slot().0)].lock();
        slot.get(id)?.get().filter(|session| is_usable(session, assignment_version)).cloned()
    }

    pub fn contains(&self, id: &SessionId) -> bool {
        self.slots[usize::from(id.slot().0)].lock().contains_key(id)
    }

    pub async fn find_or_open(
        &self,
        id: &SessionId,
        assignment_version: u64,
        open: impl Future<Output = Result<Arc<Session>>>,
    ) -> Result<Arc<Session>> {
        let entry = self.claim_entry(id, assignment_version);
        let result = entry.get_or_try_init(|| open).await.cloned();
        if result.is_err() {
            drop(entry);
            let mut slot = self.slots[usize::from(id.slot().0)].lock();
            if slot.get(id).is_some_and(is_abandoned) {
                slot.remove(id);
                self.entry_count.fetch_sub(1, Ordering::Relaxed);
            }
        }
        result
    }

    /// Removes and returns the sessions of `slots` that match. It also drops the entries of opens that were cancelled.
    pub fn remove_where(
        &self,
        slots: Range<u16>,
        mut predicate: impl FnMut(&Arc<Session>) -> bool,
    ) -> Vec<Arc<Session>> {
        let mut removed_sessions = Vec::new();
        for slot in slots {
            let mut slot = self.slots[usize::from(slot)].lock();
            let is_removed = |_: &SessionId, entry: &mut Entry| entry.get().map_or(is_abandoned(entry), &mut predicate);
            for (_, entry) in slot.extract_if(is_removed) {
                self.entry_count.fetch_sub(1, Ordering::Relaxed);
                removed_sessions.extend(entry.get().cloned());
            }
        }
        removed_sessions
    }

    fn claim_entry(&self, id: &SessionId, assignment_version: u64) -> Entry {
        let mut slot = self.slots[usize::from(id.slot().0)].lock();
        let entry = slot.entry(id.clone()).or_insert_with(|| {
            self.entry_count.fetch_add(1, Ordering::Relaxed);
            Entry::default()
        });
        if let Some(stale_session) = entry.get().filter(|session| !is_usable(session, assignment_version)) {
            stale_session.abandon();
            *entry = Entry::default();
        }
        entry.clone()
    }
}

fn is_usable(session: &Session, assignment_version: u64) -> bool {
    session.assignment_version >= assignment_version && !session.is_closed()
}

fn is_abandoned(entry: &Entry) -> bool {
    !entry.initialized() && Arc::strong_count(entry) == 1
}
