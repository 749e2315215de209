//! Bounds the commits that await one shard while that shard is the bottleneck.
//!
//! A `BacklogController` sets the limit. Steps beyond it wait in a queue before they run, where they can still be
//! refused, and which absorbs a slow period of the shard. The newest runs first, so the shard serves steps that are
//! still timely even before it is known whether the queue will drain. A queue that overflows shows overload: it is
//! emptied, and steps beyond the limit are refused at once until the controller ends that.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Error, Result};

/// A session with this many pending commits is refused at half the limit, which leaves room for the others.
const BUSY_SESSION_COMMIT_COUNT: usize = 16;
pub(super) const NO_LIMIT: usize = usize::MAX;

pub(super) struct Backlog {
    /// Unanswered commits and `Reservation`s.
    pending_count: AtomicUsize,
    reservation_count: AtomicUsize,
    /// Changed only with `queue` locked.
    limit: AtomicUsize,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    waiters: VecDeque<oneshot::Sender<Reservation>>,
    max_length: usize,
    is_refusing: bool,
    refusal_count: usize,
}

/// Counts a step that is about to commit as pending.
pub(super) struct Reservation(Arc<Backlog>);

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.reservation_count.fetch_sub(1, Relaxed);
        self.0.remove_pending();
    }
}

impl Backlog {
    pub fn new() -> Self {
        Self { pending_count: 0.into(), reservation_count: 0.into(), limit: NO_LIMIT.into(), queue: Mutex::default() }
    }

    pub fn get_limit(&self) -> usize {
        self.limit.load(Relaxed)
    }

    /// Only acknowledgements remove the limit, so it is outdated while no commit is unanswered.
    pub fn is_congested(&self) -> bool {
        self.get_limit() != NO_LIMIT && self.pending_count.load(Relaxed) > self.reservation_count.load(Relaxed)
    }

    pub fn add_pending(&self) {
        self.pending_count.fetch_add(1, Relaxed);
    }

    pub fn remove_pending(self: &Arc<Self>) {
        self.pending_count.fetch_sub(1, Relaxed);
        if self.get_limit() != NO_LIMIT {
            self.resume_waiters();
        }
    }

    pub fn create_reservation(self: &Arc<Self>) -> Reservation {
        self.reservation_count.fetch_add(1, Relaxed);
        self.add_pending();
        Reservation(self.clone())
    }

    pub async fn wait_for_capacity(
        &self,
        count_session_commits: impl FnOnce() -> usize,
        timeout: Duration,
    ) -> Result<()> {
        if self.pending_count.load(Relaxed) < self.get_limit() / 2 {
            return Ok(());
        }
        let Some(receiver) = self.join_queue(count_session_commits() >= BUSY_SESSION_COMMIT_COUNT)? else {
            return Ok(());
        };
        match Box::pin(tokio::time::timeout(timeout, receiver)).await {
            Ok(Ok(_reservation)) => Ok(()),
            _ => Err(self.create_refusal()),
        }
    }

    /// Returns `None` if the step may run at once.
    fn join_queue(&self, is_session_busy: bool) -> Result<Option<oneshot::Receiver<Reservation>>> {
        let mut queue = self.queue.lock();
        let limit = if is_session_busy && queue.is_refusing { self.get_limit() / 2 } else { self.get_limit() };
        if self.pending_count.load(Relaxed) < limit {
            return Ok(None);
        }
        while queue.waiters.pop_front_if(|waiter| waiter.is_closed()).is_some() {
            queue.refusal_count += 1;
        }
        if queue.is_refusing || queue.waiters.len() >= queue.max_length {
            queue.is_refusing = true;
            queue.refusal_count += 1 + std::mem::take(&mut queue.waiters).len();
            return Err(self.create_refusal());
        }
        let (sender, receiver) = oneshot::channel();
        queue.waiters.push_back(sender);
        Ok(Some(receiver))
    }

    fn resume_waiters(self: &Arc<Self>) {
        while self.pending_count.load(Relaxed) < self.get_limit() {
            let Some(waiter) = self.queue.lock().waiters.pop_back() else { return };
            // A reservation that comes back is dropped, which calls this function again.
            if !waiter.is_closed() {
                drop(waiter.send(self.create_reservation()));
            }
        }
    }

    pub fn set_limits(self: &Arc<Self>, limit: usize, max_queue_length: usize) {
        let mut queue = self.queue.lock();
        queue.max_length = max_queue_length;
        self.limit.store(limit, Relaxed);
        drop(queue);
        self.resume_waiters();
    }

    /// Lets steps queue again unless more than `max_refusal_count` were refused since the last call. Returns whether
    /// steps are being refused or queued.
    pub fn review_refusals(&self, max_refusal_count: usize) -> bool {
        let mut queue = self.queue.lock();
        queue.is_refusing = std::mem::take(&mut queue.refusal_count) > max_refusal_count;
        queue.is_refusing || !queue.waiters.is_empty()
    }

    fn create_refusal(&self) -> Error {
        Error::ShardOverloaded { pending_count: self.pending_count.load(Relaxed) }
    }

    /// A request for credit queues behind the commits, so under congestion its timeout means overload.
    pub fn convert_credit_error(&self, error: Error) -> Error {
        match error {
            Error::StoreUnavailable(_) if self.get_limit() != NO_LIMIT => self.create_refusal(),
            error => error,
        }
    }
}
