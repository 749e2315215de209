//! Slows one process's commits to a shard whose backup is behind. See journal/backup-backpressure.md.
//!
//! Each grant of credit tells whether the backup has used half of its room. While it has, a commit first reserves its
//! bytes in the shard, which only counts them. A process waits until everything that all processes have reserved since
//! its last reservation would have passed at `MIN_THROTTLED_BYTES_PER_SECOND`. So together they commit at that rate,
//! without a shared clock. No commit fails here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quirelog_format::{SessionUid, ShardId};
use quirelog_protocol::Store;
use quirelog_protocol::shard::{ArchiveCommand, Command, CreditGrant, MIN_THROTTLED_BYTES_PER_SECOND, Reply};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::backup_room::{BackupRoom, MAX_WAIT, RoomReservation};

/// A commit proceeds after this time if the uploads have stalled, although that may cost a gap.
const MAX_DELAY: Duration = Duration::from_secs(4);
/// Every edit of a session visits its queued images. So while the shard is throttled, each further image of a session waits
/// this much longer, up to `MAX_DELAY`.
const IMAGE_DELAY_INCREMENT: Duration = Duration::from_millis(1);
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
    /// Since the shard was last seen unthrottled.
    image_counts: parking_lot::Mutex<BTreeMap<SessionUid, u32>>,
    room: BackupRoom,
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
        let (room, (is_throttled, reservation, image_counts)) =
            (BackupRoom::new(store.clone(), shard), Default::default());
        Self { store, shard, is_throttled, reservation, image_counts, room }
    }

    /// As of the shard's last reply.
    fn is_throttled(&self) -> bool {
        self.is_throttled.load(Ordering::Relaxed)
    }

    fn set_throttled(&self, is_throttled: bool) {
        if self.is_throttled.swap(is_throttled, Ordering::Relaxed) && !is_throttled {
            self.image_counts.lock().clear();
        }
    }

    pub fn observe_grant(&self, grant: &CreditGrant) {
        self.set_throttled(grant.is_backup_behind);
        self.room.set_free_bytes(grant.usage.hot_budget_bytes.saturating_sub(grant.usage.hot_bytes));
    }

    pub fn needs_pacing(&self, size_bytes: u64) -> bool {
        self.is_throttled() || self.room.is_large_commit(size_bytes)
    }

    /// Waits until a record of `size_bytes` may be sent.
    pub async fn pace_record(&self, size_bytes: u64) -> Option<RoomReservation> {
        let deadline = Instant::now() + MAX_WAIT;
        if self.is_throttled() {
            self.limit_delay(self.take_bytes(size_bytes), deadline).await;
        }
        self.room.reserve_room(size_bytes, deadline).await
    }

    /// The same for a staged commit of `added_bytes`, whose image has `image_bytes`. It takes no credit, so it asks the shard first.
    pub async fn pace_image(&self, uid: SessionUid, added_bytes: u64, image_bytes: u64) -> Option<RoomReservation> {
        let deadline = Instant::now() + MAX_WAIT;
        if let Ok(Some(_)) = timeout(MAX_DELAY, self.submit_reservation(0)).await {
            let image_count = *self.image_counts.lock().entry(uid).and_modify(|count| *count += 1).or_default();
            let min_delay = sleep((IMAGE_DELAY_INCREMENT * image_count).min(MAX_DELAY));
            tokio::join!(self.limit_delay(self.take_bytes(image_bytes), deadline), min_delay);
        }
        self.room.reserve_room(added_bytes, deadline).await
    }

    /// Awaits `turns` for `MAX_DELAY`, and beyond that until `deadline` while the uploads proceed.
    async fn limit_delay(&self, turns: impl Future<Output = ()>, deadline: Instant) {
        let wait_for_stall = async {
            // Most commits need no query.
            sleep(MAX_DELAY / 4).await;
            tokio::join!(self.room.wait_for_stall(), sleep(MAX_DELAY - MAX_DELAY / 4));
        };
        tokio::select! {
            biased;
            () = turns => {}
            () = wait_for_stall => {}
            () = sleep_until(deadline) => {}
        }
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
