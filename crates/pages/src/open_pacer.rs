//! Spreads out a burst of opens, so that a failover leaves CPU time for the sessions that are already open.
//!
//! An open is charged in full before it is sent, and refunded as far as it turns out to load little. So new and tiny
//! sessions are hardly slowed. journal/cold-open.md has the measurements.

use std::time::Duration;

use parking_lot::Mutex;
use quirelog_protocol::shard::{SessionImage, get_record_charge};
use tokio::time::{Instant, sleep};

/// Opens that may start at once.
const BURST_COUNT: u32 = 16;
/// An open that loads this much is not refunded.
const FULL_OPEN_BYTES: u64 = 256 << 10;

pub(crate) struct OpenPacer {
    interval: Duration,
    /// Fair, so opens start in the order of their arrival.
    queue: tokio::sync::Mutex<()>,
    /// When the charges so far will have been worked off.
    idle_at: Mutex<Instant>,
}

impl OpenPacer {
    pub fn new(opens_per_s: u32) -> Self {
        let interval = Duration::from_secs(1) / opens_per_s.max(1);
        Self { interval, queue: Default::default(), idle_at: Mutex::new(Instant::now()) }
    }

    pub async fn wait_for_turn(&self) {
        let _queue_guard = self.queue.lock().await;
        while !self.try_charge() {
            sleep(self.interval).await;
        }
    }

    pub fn has_waiters(&self) -> bool {
        self.queue.try_lock().is_err()
    }

    fn try_charge(&self) -> bool {
        let (now, mut idle_at) = (Instant::now(), self.idle_at.lock());
        let has_room = *idle_at < now + self.interval * BURST_COUNT;
        if has_room {
            *idle_at = now.max(*idle_at) + self.interval;
        }
        has_room
    }

    /// `image` is `None` for an open that failed.
    pub fn refund_open(&self, image: Option<&SessionImage>) {
        let loaded_bytes = image.map_or(0, |image| {
            let blob_bytes: u64 = image.blobs.iter().map(|(_, blob)| blob.len() as u64).sum();
            blob_bytes + image.tail.iter().map(get_record_charge).sum::<u64>()
        });
        let unused_share = FULL_OPEN_BYTES.saturating_sub(loaded_bytes) as f64 / FULL_OPEN_BYTES as f64;
        *self.idle_at.lock() -= self.interval.mul_f64(unused_share);
    }
}
