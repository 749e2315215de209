//! Remembers a session's conflicting functions from one run to the next: how slow each is, and which was first.
//!
//! A function has no id, so a run continues the latest entry that awaits its `conflict_count`. Two functions that conflict
//! at once with the same count can exchange their entries. That affects only the scheduling, until their next conflict.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::extended_lock::{ExtendedLockBudgets, ExtendedLockGrant, get_extended_idle_timeout};

/// A function that is this late with its next run, or with the end of one, no longer keeps later ones from their grants.
const RERUN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(in crate::session) struct RerunTable {
    budgets: ExtendedLockBudgets,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By ticket, which is the order of the grants.
    entries: BTreeMap<u64, Entry>,
    last_ticket: u64,
}

struct Entry {
    history: FunctionHistory,
    is_running: bool,
    expires_at: Instant,
}

#[derive(Clone, Copy, Default)]
pub(super) struct FunctionHistory {
    pub conflict_count: u32,
    /// The total time between the requests of the previous run. `None` if that run is unknown.
    pub pause: Option<Duration>,
    /// The total of all runs.
    pub turn_wait: Duration,
}

/// A function's position among those that need a grant. Dropping it gives that up.
pub(super) struct Ticket {
    table: Arc<RerunTable>,
    number: u64,
}

impl FunctionHistory {
    fn get_extended_idle_timeout(&self) -> Option<Duration> {
        get_extended_idle_timeout(self.conflict_count, self.pause)
    }
}

impl State {
    fn create_ticket_number(&mut self) -> u64 {
        self.last_ticket += 1;
        self.last_ticket
    }
}

impl RerunTable {
    pub(super) fn begin_rerun(self: &Arc<Self>, conflict_count: u32) -> (Ticket, FunctionHistory) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let previous_run = (state.entries.iter())
            .filter(|(_, entry)| !entry.is_running && entry.history.conflict_count == conflict_count)
            .max_by_key(|(_, entry)| entry.expires_at)
            .map(|(&number, entry)| (number, entry.history));
        let (number, history) = previous_run.unwrap_or_else(|| {
            (state.create_ticket_number(), FunctionHistory { conflict_count, ..Default::default() })
        });
        let expires_at = now + history.pause.unwrap_or_default() + RERUN_TIMEOUT;
        state.entries.insert(number, Entry { history, is_running: true, expires_at });
        (Ticket { table: self.clone(), number }, history)
    }

    /// `history` is that of the next run. Without its `ticket`, the function goes behind all others.
    pub(super) fn record_conflict(&self, ticket: Option<Ticket>, history: FunctionHistory) {
        let number = ticket.map(|ticket| ticket.number);
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.entries.retain(|_, entry| entry.expires_at > now);
        let number = number.unwrap_or_else(|| state.create_ticket_number());
        state.entries.insert(number, Entry { history, is_running: false, expires_at: now + RERUN_TIMEOUT });
    }
}

impl Ticket {
    /// Fails while an earlier function needs the same grant, or unless that would be longer than `min_idle_timeout`.
    pub fn try_acquire_grant(&self, min_idle_timeout: Duration) -> Option<ExtendedLockGrant> {
        let (state, now) = (self.table.state.lock(), Instant::now());
        let idle_timeout = state.entries.get(&self.number)?.history.get_extended_idle_timeout()?;
        let is_ahead =
            |entry: &Entry| entry.expires_at > now && entry.history.get_extended_idle_timeout() == Some(idle_timeout);
        if idle_timeout <= min_idle_timeout || state.entries.range(..self.number).any(|(_, entry)| is_ahead(entry)) {
            return None;
        }
        self.table.budgets.try_acquire_grant(idle_timeout)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.table.state.lock().entries.remove(&self.number);
    }
}
