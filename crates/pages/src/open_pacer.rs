//! Spreads out a burst of opens, so that a failover leaves CPU time for the sessions that are already open.
//!
//! A token bucket refills only as fast as is needed to empty the queue within `TARGET_WAIT`, between a minimum and the
//! configured maximum. An open is charged in full before it is sent, and refunded as far as it turns out to load little,
//! so new and tiny sessions are hardly slowed. journal/cold-open.md has the measurements.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_protocol::shard::{SessionImage, get_record_charge};
use tokio::time::{Instant, sleep};

/// Opens that may start at once.
const BURST_COUNT: f64 = 16.0;
/// An open that loads this much is not refunded.
const FULL_OPEN_BYTES: u64 = 256 << 10;
const MIN_OPENS_PER_S: f64 = 150.0;
/// Half of the time in which a failover should end. The rest is for its detection and for the first step.
const TARGET_WAIT: Duration = Duration::from_millis(250);
/// A shorter wait is not worth a query for the session's priority.
const PRIORITY_QUERY_DELAY: Duration = Duration::from_millis(10);

pub(crate) struct OpenPacer {
    max_opens_per_s: f64,
    /// Both queues are fair, so their opens start in the order of their arrival.
    queue: tokio::sync::Mutex<()>,
    priority_queue: tokio::sync::Mutex<()>,
    waiter_count: AtomicU32,
    bucket: Mutex<TokenBucket>,
}

struct TokenBucket {
    token_count: f64,
    refilled_at: Instant,
}

/// Counts an open as waiting until it is dropped.
struct Waiter<'a> {
    pacer: &'a OpenPacer,
    deadline: Instant,
}

impl OpenPacer {
    pub fn new(max_opens_per_s: u32) -> Self {
        let (queue, priority_queue, waiter_count) = Default::default();
        let bucket = Mutex::new(TokenBucket { token_count: BURST_COUNT, refilled_at: Instant::now() });
        Self { max_opens_per_s: max_opens_per_s.max(1).into(), queue, priority_queue, waiter_count, bucket }
    }

    /// `has_priority` is polled only if the open has to wait.
    pub async fn wait_for_turn(&self, has_priority: impl Future<Output = bool>) {
        self.waiter_count.fetch_add(1, Ordering::Relaxed);
        let waiter = Waiter { pacer: self, deadline: Instant::now() + TARGET_WAIT };
        let wait_in_order = async {
            let _queue_guard = self.queue.lock().await;
            waiter.take_token(|| self.priority_queue.try_lock().is_ok()).await;
        };
        let wait_with_priority = async {
            sleep(PRIORITY_QUERY_DELAY).await;
            if !has_priority.await {
                return std::future::pending().await;
            }
            let _queue_guard = self.priority_queue.lock().await;
            waiter.take_token(|| true).await;
        };
        tokio::select! {
            biased;
            () = wait_in_order => {}
            () = wait_with_priority => {}
        }
    }

    pub fn has_waiters(&self) -> bool {
        self.waiter_count.load(Ordering::Relaxed) > 0
    }

    /// `image` is `None` for an open that failed.
    pub fn refund_open(&self, image: Option<&SessionImage>) {
        let loaded_bytes = image.map_or(0, |image| {
            let blob_bytes: u64 = image.blobs.iter().map(|(_, blob)| blob.len() as u64).sum();
            blob_bytes + image.tail.iter().map(get_record_charge).sum::<u64>()
        });
        self.bucket.lock().token_count += FULL_OPEN_BYTES.saturating_sub(loaded_bytes) as f64 / FULL_OPEN_BYTES as f64;
    }
}

impl Waiter<'_> {
    async fn take_token(&self, may_start: impl Fn() -> bool) {
        while !(may_start() && self.try_take_token()) {
            sleep(Duration::from_secs_f64(1.0 / self.pacer.max_opens_per_s)).await;
        }
    }

    fn try_take_token(&self) -> bool {
        let (mut bucket, now) = (self.pacer.bucket.lock(), Instant::now());
        // This is infinite from the deadline on.
        let required_per_s =
            f64::from(self.pacer.waiter_count.load(Ordering::Relaxed)) / (self.deadline - now).as_secs_f64();
        let opens_per_s = required_per_s.max(MIN_OPENS_PER_S).min(self.pacer.max_opens_per_s);
        let token_count = BURST_COUNT.min(bucket.token_count + opens_per_s * (now - bucket.refilled_at).as_secs_f64());
        let has_token = token_count >= 1.0;
        *bucket = TokenBucket { token_count: token_count - f64::from(has_token), refilled_at: now };
        has_token
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.pacer.waiter_count.fetch_sub(1, Ordering::Relaxed);
    }
}
