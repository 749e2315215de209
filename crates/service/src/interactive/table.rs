//! The open transactions of this process's clients. A transaction that has left the table never returns to it.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quirelog_engine::DelayQueue;
use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::{InteractiveTransaction, Session};
use quirelog_format::SessionId;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::id::TransactionId;

/// No transaction expires earlier, and most have ended by then.
const EXPIRY_TASK_DELAY: Duration = Duration::from_millis(50);

pub(super) struct OpenTransaction {
    pub id: TransactionId,
    pub transaction: InteractiveTransaction,
    /// The session was absent at the begin, so an import or a clone can precede the commit.
    pub may_be_imported_later: bool,
    pub last_request: Option<AnsweredRequest>,
    pub last_used_at: Instant,
}

/// Kept for a retry.
pub(super) struct AnsweredRequest {
    pub index: u64,
    pub hash: u64,
    pub reply: Bytes,
}

/// A request holds the lock until it has its reply. The value is `None` once the transaction has ended.
pub(super) type TransactionSlot = Arc<tokio::sync::Mutex<Option<OpenTransaction>>>;

/// Who may continue a transaction.
#[derive(Clone, Copy)]
pub(super) struct Caller {
    pub token_id: u64,
    pub is_read_only: bool,
}

struct Entry {
    slot: TransactionSlot,
    caller: Caller,
    _expiry: Arc<Expiry>,
}

/// What `expire_transaction` needs.
struct Expiry {
    entries: Weak<Entries>,
    session: Arc<Session>,
    id: TransactionId,
    slot: TransactionSlot,
    idle_timeout: Duration,
    task: OnceLock<AbortOnDropHandle<()>>,
}

type Entries = Mutex<HashMap<(SessionId, TransactionId), Entry>>;

pub(crate) struct TransactionTable {
    entries: Arc<Entries>,
    /// Starts the task that expires a transaction.
    young_transactions: DelayQueue<Expiry>,
}

impl Default for TransactionTable {
    fn default() -> Self {
        let young_transactions = DelayQueue::new(EXPIRY_TASK_DELAY, |expiry: Arc<Expiry>| {
            let Expiry { entries, session, id, slot, idle_timeout, task } = &*expiry;
            let expire = expire_transaction(entries.clone(), session.clone(), *id, slot.clone(), *idle_timeout);
            _ = task.set(AbortOnDropHandle::new(tokio::spawn(expire)));
        });
        Self { entries: Arc::default(), young_transactions }
    }
}

impl TransactionTable {
    pub(super) fn insert_transaction(&self, open: OpenTransaction, caller: Caller, idle_timeout: Duration) {
        let (session, id) = (open.transaction.get_session().clone(), open.id);
        let (key, slot) = ((session.id().clone(), id), Arc::new(tokio::sync::Mutex::new(Some(open))));
        let (entries, task) = (Arc::downgrade(&self.entries), OnceLock::new());
        let expiry = Arc::new(Expiry { entries, session, id, slot: slot.clone(), idle_timeout, task });
        self.entries.lock().insert(key, Entry { slot, caller, _expiry: expiry.clone() });
        self.young_transactions.push_value(&expiry);
    }

    pub(super) fn find_slot(
        &self,
        session: &SessionId,
        id: TransactionId,
        caller: Caller,
    ) -> Result<Option<TransactionSlot>> {
        match self.entries.lock().get(&(session.clone(), id)) {
            Some(entry) if entry.caller.token_id != caller.token_id => {
                Err(Error::forbidden(format!("transaction {id} began with another token")))
            }
            Some(entry) if entry.caller.is_read_only != caller.is_read_only => {
                Err(Error::invalid_request(format!("transaction {id} began on the other interactive route")))
            }
            entry => Ok(entry.map(|entry| entry.slot.clone())),
        }
    }

    /// The caller has emptied the transaction's slot.
    pub(super) fn remove_entry(&self, session: &SessionId, id: TransactionId) {
        remove_entry(&self.entries, session, id);
    }
}

fn remove_entry(entries: &Entries, session: &SessionId, id: TransactionId) {
    let entry = entries.lock().remove(&(session.clone(), id));
    drop(entry);
}

/// Ends the transaction once it is idle for `idle_timeout`, or its session has closed.
async fn expire_transaction(
    entries: Weak<Entries>,
    session: Arc<Session>,
    id: TransactionId,
    slot: TransactionSlot,
    idle_timeout: Duration,
) {
    loop {
        let mut guard = slot.lock().await;
        let deadline = guard.as_ref().map(|open| open.last_used_at + idle_timeout);
        let Some(deadline) = deadline.filter(|deadline| *deadline > Instant::now() && !session.is_closed()) else {
            *guard = None;
            return entries.upgrade().map_or((), |entries| remove_entry(&entries, session.id(), id));
        };
        drop(guard);
        _ = tokio::time::timeout_at(deadline, session.wait_until_closed()).await;
    }
}
