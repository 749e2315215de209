//! The process-wide budget for tails in memory. Above it, a clock sweep frees the sessions that were used least
//! recently. The step path only updates a counter.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_protocol::shard::Ownership;
use tokio::sync::Notify;
use tokio::task::AbortHandle;

use crate::session::Session;

/// Gives the checkpoints that a sweep started time to free their pages.
const SWEEP_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct MemoryBudget {
    accounting: Arc<Accounting>,
    sweep_task: AbortHandle,
}

struct Accounting {
    limit_bytes: u64,
    used_bytes: AtomicU64,
    over_limit: Notify,
    /// The sessions whose tail is in memory.
    sessions: Mutex<BTreeMap<Ownership, Weak<Session>>>,
}

impl MemoryBudget {
    pub fn start(limit_bytes: u64) -> Self {
        let accounting = Arc::new(Accounting {
            limit_bytes,
            used_bytes: AtomicU64::new(0),
            over_limit: Notify::new(),
            sessions: Mutex::default(),
        });
        Self { sweep_task: tokio::spawn(run_sweeps(accounting.clone())).abort_handle(), accounting }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.accounting.used_bytes.load(Ordering::Relaxed)
    }

    /// Replaces a session's charge of `*charged_bytes` with `size_bytes`.
    pub fn update_charge(&self, charged_bytes: &mut u64, size_bytes: u64) {
        let difference = size_bytes.wrapping_sub(std::mem::replace(charged_bytes, size_bytes));
        if difference == 0 {
            return;
        }
        let previous_bytes = self.accounting.used_bytes.fetch_add(difference, Ordering::Relaxed);
        let limit_bytes = self.accounting.limit_bytes;
        if previous_bytes <= limit_bytes && previous_bytes.wrapping_add(difference) > limit_bytes {
            self.accounting.over_limit.notify_one();
        }
    }

    pub fn register_session(&self, session: &Arc<Session>) {
        self.accounting.sessions.lock().insert(session.ownership, Arc::downgrade(session));
    }

    pub fn unregister_session(&self, ownership: Ownership) {
        self.accounting.sessions.lock().remove(&ownership);
    }
}

impl Drop for MemoryBudget {
    fn drop(&mut self) {
        self.sweep_task.abort();
    }
}

async fn run_sweeps(accounting: Arc<Accounting>) {
    let mut cursor = None;
    loop {
        accounting.over_limit.notified().await;
        while accounting.used_bytes.load(Ordering::Relaxed) > accounting.limit_bytes {
            sweep_sessions(&accounting, &mut cursor).await;
            tokio::time::sleep(SWEEP_INTERVAL).await;
        }
    }
}

/// Frees down to 95% of the limit. It visits a session at most twice: the first visit only clears its use bit.
async fn sweep_sessions(accounting: &Accounting, cursor: &mut Option<Ownership>) {
    use std::ops::Bound::{Excluded, Unbounded};

    let target_bytes = accounting.limit_bytes - accounting.limit_bytes / 20;
    let mut excess_bytes = accounting.used_bytes.load(Ordering::Relaxed).saturating_sub(target_bytes);
    let visit_count = 2 * accounting.sessions.lock().len();
    for _ in 0..visit_count {
        let session = {
            let sessions = accounting.sessions.lock();
            let after_cursor = sessions.range((cursor.map_or(Unbounded, Excluded), Unbounded)).next();
            let Some((ownership, session)) = after_cursor.or(sessions.first_key_value()) else { return };
            *cursor = Some(*ownership);
            session.upgrade()
        };
        excess_bytes = excess_bytes.saturating_sub(session.map_or(0, |session| session.free_memory()));
        if excess_bytes == 0 {
            return;
        }
        tokio::task::coop::consume_budget().await;
    }
}
