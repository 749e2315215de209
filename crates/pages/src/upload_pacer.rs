//! Slows one process's commits to a shard whose backup is behind. See journal/backup-backpressure.md.
//!
//! Each grant of credit tells whether the backup has used half of its room. While it has, a commit first reserves its
//! bytes in the shard, which only counts them. A process waits until everything that all processes have reserved since
//! its last reservation would have passed at `MIN_THROTTLED_BYTES_PER_SECOND`. So together they commit at that rate,
//! without a shared clock. No commit fails here.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quirelog_format::ShardId;
use quirelog_protocol::Store;
use quirelog_protocol::shard::{ArchiveCommand, Command, MIN_THROTTLED_BYTES_PER_SECOND, Reply};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

/// A commit proceeds after this time, although that may cost a gap.
const MAX_DELAY: Duration = Duration::from_secs(4);
/// Waiting commits take turns of this size, so a small one does not wait for the whole of a large one.
const TURN_BYTES: u64 = 64 << 10;
/// Within these bounds a reservation lasts for two round trips, so that a slow shard does not lower the rate.
const MIN_RESERVATION_BYTES: u64 = 128 << 10;
const MAX_RESERVATION_BYTES: u64 = 2 << 20;

pub(crate) struct UploadPacer {
    store: Arc<dyn Store>,
    shard: ShardId,
    is_throttled: AtomicBool,
    /// The lock is fair.
    reservation: Mutex<Option<Reservation>>,
}

#[derive(Clone, Copy)]
struct Reservation {
    remaining_bytes: u64,
    /// The shard's count, including this reservation.
    total_bytes: u64,
    usable_at: Instant,
    round_trip_time: Duration,
}

impl UploadPacer {
    pub fn new(store: Arc<dyn Store>, shard: ShardId) -> Self {
        Self { store, shard, is_throttled: AtomicBool::new(false), reservation: Mutex::new(None) }
    }

    /// As of the shard's last reply.
    pub fn is_throttled(&self) -> bool {
        self.is_throttled.load(Ordering::Relaxed)
    }

    pub fn set_throttled(&self, is_throttled: bool) {
        self.is_throttled.store(is_throttled, Ordering::Relaxed);
    }

    /// Waits until a record of `size_bytes` may be sent.
    pub async fn pace_record(&self, size_bytes: u64) {
        timeout(MAX_DELAY, self.take_bytes(size_bytes)).await.ok();
    }

    /// The same for a staged commit, whose image has `size_bytes`. It takes no credit, so it asks the shard first.
    pub async fn pace_image(&self, size_bytes: u64) {
        let take_bytes = async {
            if self.submit_reservation(0).await.is_some() {
                self.take_bytes(size_bytes).await;
            }
        };
        timeout(MAX_DELAY, take_bytes).await.ok();
    }

    async fn take_bytes(&self, mut size_bytes: u64) {
        metrics::counter!("quirelog_backup_throttled_steps_total").increment(1);
        while size_bytes > 0 && self.is_throttled() {
            let mut current = self.reservation.lock().await;
            if self.is_throttled() && current.is_none_or(|reservation| reservation.remaining_bytes == 0) {
                *current = self.reserve_bytes(*current).await;
            }
            let Some(reservation) = current.as_mut() else { return };
            if reservation.usable_at > Instant::now() {
                sleep_until(reservation.usable_at).await;
            }
            let taken_bytes = size_bytes.min(TURN_BYTES).min(reservation.remaining_bytes);
            reservation.remaining_bytes -= taken_bytes;
            size_bytes -= taken_bytes;
        }
    }

    async fn reserve_bytes(&self, previous: Option<Reservation>) -> Option<Reservation> {
        let rate = MIN_THROTTLED_BYTES_PER_SECOND as f64;
        let round_trip_s = previous.map_or(0.0, |previous| previous.round_trip_time.as_secs_f64());
        let size_bytes = ((2.0 * round_trip_s * rate) as u64).clamp(MIN_RESERVATION_BYTES, MAX_RESERVATION_BYTES);
        let sent_at = Instant::now();
        let total_bytes = self.submit_reservation(size_bytes).await?;
        let usable_at = previous.map_or(sent_at, |previous| {
            let duration = Duration::from_secs_f64(total_bytes.saturating_sub(previous.total_bytes) as f64 / rate);
            (previous.usable_at + duration).clamp(sent_at, sent_at + MAX_DELAY)
        });
        Some(Reservation { remaining_bytes: size_bytes, total_bytes, usable_at, round_trip_time: sent_at.elapsed() })
    }

    /// Returns the shard's count, or `None` if commits need not wait or the shard does not answer.
    async fn submit_reservation(&self, size_bytes: u64) -> Option<u64> {
        let command = Command::Archive(ArchiveCommand::ReserveUpload { size_bytes });
        let total_bytes = match self.store.submit(self.shard, command).await {
            Ok(Reply::UploadReserved { total_bytes }) => Some(total_bytes),
            _ => None,
        };
        self.set_throttled(total_bytes.is_some());
        total_bytes
    }
}
