//! The wake-ups of a workflow in memory.
//!
//! Sockets and timers wake an attempt at times that the journal does not record, also while a transaction is open. So an
//! attempt never gets its branch's waker. Its wake-up is queued here, and passed on between two journal entries.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Wake, Waker};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::branch_tree::NodeId;

#[derive(Default)]
pub struct WakeFlag {
    is_set: AtomicBool,
    wake_up_count: AtomicU64,
    woken_attempts: Mutex<BTreeSet<NodeId>>,
    notify: Notify,
}

struct AttemptWaker {
    flag: Arc<WakeFlag>,
    id: NodeId,
}

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.wake_up_count.fetch_add(1, Ordering::Relaxed);
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.is_set.store(true, Ordering::Release);
        self.notify.notify_one();
    }
}

impl Wake for AttemptWaker {
    fn wake(self: Arc<Self>) {
        self.flag.wake_attempt(self.id);
    }
}

impl WakeFlag {
    /// Returns whether the workflow's function has been woken since the last call.
    pub fn take_wake_up(&self) -> bool {
        self.is_set.swap(false, Ordering::AcqRel)
    }

    /// Counts the wake-ups through a stored waker. A future that only yields calls `wake_by_ref` instead.
    pub fn get_wake_up_count(&self) -> u64 {
        self.wake_up_count.load(Ordering::Relaxed)
    }

    /// Whether `waker` is that of the workflow's function, and not a combinator's.
    pub fn is_target_of(self: &Arc<Self>, waker: &Waker) -> bool {
        waker.data() == Arc::as_ptr(self).cast()
    }

    pub fn wake_attempt(&self, id: NodeId) {
        self.woken_attempts.lock().insert(id);
        self.notify.notify_one();
    }

    pub fn take_woken_attempts(&self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.woken_attempts.lock())
    }

    pub fn create_attempt_waker(self: &Arc<Self>, id: NodeId) -> Waker {
        Arc::new(AttemptWaker { flag: self.clone(), id }).into()
    }

    /// Takes the woken attempts, once there is one. It may be cancelled.
    pub async fn wait_for_attempts(&self) -> BTreeSet<NodeId> {
        loop {
            let attempts = self.take_woken_attempts();
            if !attempts.is_empty() {
                return attempts;
            }
            self.notify.notified().await;
        }
    }

    /// Resolves once the workflow or one of its attempts must be polled again.
    pub async fn wait(&self) {
        while !self.is_set.load(Ordering::Acquire) && self.woken_attempts.lock().is_empty() {
            self.notify.notified().await;
        }
    }
}
