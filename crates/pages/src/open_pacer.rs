//! Spreads out a burst of opens, so that a failover leaves CPU time for the sessions that are already open.
//!
//! A token bucket refills at the configured maximum while the workers have time to spare, and slower the longer tasks
//! wait for a worker. That wait includes the work that follows each open, whatever it costs on this machine. An open is
//! charged in full before it is sent, and refunded as far as it turns out to load little, so new and tiny sessions are
//! hardly slowed. That still allows only `BURST_COUNT` opens for each round trip, which is long on a saturated process. So an
//! offloaded session, of which a month end wakes hundreds a second, is charged only for its hot bytes.
//!
//! That feedback arrives only with the first replies, so a window also limits the bytes in flight. It keeps the replies
//! from queueing ahead of commits in the network. journal/failover-timeline.md has the measurements.
//!
//! Each `OpenClass` has its own queue, and the queues take turns, so a backlog of one class starves no other.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::{Manifest, Tier};
use quirelog_protocol::shard::{SessionImage, get_record_charge};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until};

/// Opens that may start at once.
const BURST_COUNT: f64 = 16.0;
/// An open that loads this much is not refunded.
const FULL_OPEN_BYTES: u64 = 256 << 10;
/// Limits the opens in flight that load nothing to 256.
const MIN_CHARGED_BYTES: u64 = FULL_OPEN_BYTES / 16;
/// The bytes that the opens in flight are expected to load, for each worker but at least for two.
const WINDOW_BYTES_PER_WORKER: f64 = (1 << 20) as f64;
const MIN_WINDOW_WORKER_COUNT: usize = 2;
/// An open of a session with a small schema takes a worker about 0.5 ms, so the default limit leaves the rate to the feedback.
const DEFAULT_OPENS_PER_WORKER_S: f64 = 1_000.0;
const INITIAL_MEAN_OPEN_BYTES: f64 = (512 << 10) as f64;
/// An open leaves the window after this long, because it may be cancelled or wait for a shard that is down.
const WINDOW_TIMEOUT: Duration = Duration::from_millis(100);
/// A saturated process still opens this many.
const MIN_OPENS_PER_S: f64 = 40.0;
/// The scheduling delay that halves the rate. Beyond it, the rate falls with the square of the delay.
const HALF_RATE_DELAY: Duration = Duration::from_millis(1);
/// The weight of one sample in the scheduling delay, and in the mean size of an open.
const SAMPLE_WEIGHT: f64 = 0.25;
/// A timer of an idle runtime fires up to this much late.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A shorter wait is not worth a query for the session's class.
const CLASS_QUERY_DELAY: Duration = Duration::from_millis(10);
/// By `OpenClass`: its opens in each round of turns. The first step of a session with bulk packs waits for several reads of
/// bulk storage, and a failover has few of them.
const CLASS_WEIGHTS: [usize; 3] = [1, 8, 1];

/// Where the pages of a session are.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum OpenClass {
    /// Also a session that is new, or whose class is not yet known.
    Hot,
    Bulk,
    Offloaded,
}

impl OpenClass {
    pub fn from_manifest(manifest: &Manifest) -> Self {
        let has_tier = |tier| manifest.packs.iter().any(|info| info.tier == tier);
        match (has_tier(Tier::Cold), has_tier(Tier::Bulk)) {
            (true, _) => Self::Offloaded,
            (false, true) => Self::Bulk,
            (false, false) => Self::Hot,
        }
    }
}

pub(crate) struct OpenPacer {
    max_opens_per_s: f64,
    /// By `OpenClass`: admits as many opens to `turn` as the class's weight, in the order of their arrival.
    class_queues: [Semaphore; 3],
    /// Held by the open that takes the next token. It is fair.
    turn: tokio::sync::Mutex<()>,
    waiter_count: AtomicU32,
    bucket: Mutex<TokenBucket>,
}

struct TokenBucket {
    token_count: f64,
    refilled_at: Instant,
    /// The mean lateness of the waiters' recent timers.
    scheduling_delay: Duration,
    mean_open_bytes: f64,
    window_bytes: f64,
    /// One start time for each open in the window, oldest first. Any open that ends removes the oldest.
    window: VecDeque<Instant>,
}

/// The tokens that an open has taken, at most one.
#[derive(Clone, Copy)]
pub(crate) struct OpenCharge(f64);

impl OpenCharge {
    fn from_bytes(size_bytes: u64) -> Self {
        Self(size_bytes.min(FULL_OPEN_BYTES) as f64 / FULL_OPEN_BYTES as f64)
    }
}

/// Counts an open as waiting until it is dropped.
struct Waiter<'a>(&'a OpenPacer);

impl OpenPacer {
    pub fn new(max_opens_per_s: Option<u32>, worker_count: usize) -> Self {
        let (class_queues, (turn, waiter_count)) = (CLASS_WEIGHTS.map(Semaphore::new), Default::default());
        let bucket = Mutex::new(TokenBucket {
            token_count: BURST_COUNT,
            refilled_at: Instant::now(),
            scheduling_delay: Duration::ZERO,
            mean_open_bytes: INITIAL_MEAN_OPEN_BYTES,
            window_bytes: WINDOW_BYTES_PER_WORKER * worker_count.max(MIN_WINDOW_WORKER_COUNT) as f64,
            window: VecDeque::new(),
        });
        let max_opens_per_s =
            max_opens_per_s.map_or(DEFAULT_OPENS_PER_WORKER_S * worker_count as f64, |rate| rate.max(1).into());
        Self { max_opens_per_s, class_queues, turn, waiter_count, bucket }
    }

    /// `fetch_class` also returns the session's hot bytes, and is polled only if the open has to wait.
    pub async fn wait_for_turn(&self, fetch_class: impl Future<Output = (OpenClass, u64)>) -> OpenCharge {
        self.waiter_count.fetch_add(1, Ordering::Relaxed);
        let _waiter = Waiter(self);
        let fetch_other_class = async {
            sleep(CLASS_QUERY_DELAY).await;
            Some(fetch_class.await).filter(|(class, _)| *class != OpenClass::Hot)
        };
        // An open of another class leaves the queue of `Hot`.
        let (class, hot_bytes) = tokio::select! {
            biased;
            charge = self.take_token(OpenClass::Hot, FULL_OPEN_BYTES) => return charge,
            Some(class) = fetch_other_class => class,
        };
        self.take_token(class, if class == OpenClass::Offloaded { hot_bytes } else { FULL_OPEN_BYTES }).await
    }

    pub fn has_waiters(&self) -> bool {
        self.waiter_count.load(Ordering::Relaxed) > 0
    }

    /// `image` is `None` for an open that failed.
    pub fn refund_open(&self, charge: OpenCharge, image: Option<&SessionImage>) {
        let loaded_bytes = image.map_or(0, |image| {
            let blob_bytes: u64 = image.blobs.iter().map(|(_, blob)| blob.len() as u64).sum();
            blob_bytes + image.tail.iter().map(get_record_charge).sum::<u64>()
        });
        let mut bucket = self.bucket.lock();
        bucket.token_count += charge.0 - OpenCharge::from_bytes(loaded_bytes).0;
        bucket.mean_open_bytes +=
            SAMPLE_WEIGHT * ((loaded_bytes as f64).min(WINDOW_BYTES_PER_WORKER) - bucket.mean_open_bytes);
        bucket.window.pop_front();
    }

    async fn take_token(&self, class: OpenClass, expected_bytes: u64) -> OpenCharge {
        let charge = OpenCharge::from_bytes(expected_bytes.max(MIN_CHARGED_BYTES));
        let _class_permit = self.class_queues[class as usize].acquire().await;
        let _turn_guard = self.turn.lock().await;
        while !self.bucket.lock().try_take_token(charge, Instant::now(), self.max_opens_per_s) {
            let deadline = Instant::now() + POLL_INTERVAL;
            sleep_until(deadline).await;
            self.bucket.lock().record_lateness(deadline.elapsed());
        }
        charge
    }
}

impl TokenBucket {
    fn record_lateness(&mut self, lateness: Duration) {
        let sample = lateness.saturating_sub(TIMER_RESOLUTION);
        self.scheduling_delay = self.scheduling_delay.mul_f64(1.0 - SAMPLE_WEIGHT) + sample.mul_f64(SAMPLE_WEIGHT);
    }

    fn try_take_token(&mut self, charge: OpenCharge, now: Instant, max_opens_per_s: f64) -> bool {
        let slowdown = 1.0 + self.scheduling_delay.div_duration_f64(HALF_RATE_DELAY).powi(2);
        let opens_per_s = (max_opens_per_s / slowdown).max(MIN_OPENS_PER_S).min(max_opens_per_s);
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        self.token_count = BURST_COUNT.min(self.token_count + opens_per_s * elapsed.as_secs_f64());
        while self.window.pop_front_if(|started_at| now - *started_at >= WINDOW_TIMEOUT).is_some() {}
        let may_start = self.token_count >= 1.0 && self.window.len() as f64 * self.mean_open_bytes < self.window_bytes;
        if may_start {
            self.token_count -= charge.0;
            self.window.push_back(now);
        }
        may_start
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiter_count.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    /// Starts as many opens as need no wait.
    fn start_opens(pacer: &OpenPacer) -> usize {
        std::iter::from_fn(|| pacer.wait_for_turn(async { (OpenClass::Hot, 0) }).now_or_never()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn window_limits_the_opens_in_flight_until_they_time_out_or_prove_small() {
        let pacer = OpenPacer::new(Some(600), 2);
        assert_eq!(start_opens(&pacer), 4);
        sleep(WINDOW_TIMEOUT / 2).await;
        assert_eq!(start_opens(&pacer), 0);
        sleep(WINDOW_TIMEOUT / 2).await;
        assert_eq!(start_opens(&pacer), 4);
        (0..4).for_each(|_| pacer.refund_open(OpenCharge(1.0), None));
        assert_eq!(start_opens(&pacer), 13);
    }

    /// Returns the most opens that are in flight at once, if each takes 50 ms and loads nothing.
    async fn count_concurrent_opens(class: OpenClass, hot_bytes: u64) -> u32 {
        let (pacer, open_count) = (OpenPacer::new(Some(40), 2), AtomicU32::new(0));
        let open_session = async |_| {
            let charge = pacer.wait_for_turn(async { (class, hot_bytes) }).await;
            let concurrent_count = open_count.fetch_add(1, Ordering::Relaxed) + 1;
            sleep(WINDOW_TIMEOUT / 2).await;
            open_count.fetch_sub(1, Ordering::Relaxed);
            pacer.refund_open(charge, None);
            concurrent_count
        };
        join_all((0..2_000).map(open_session)).await.into_iter().max().unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn only_offloaded_sessions_without_hot_bytes_open_by_the_hundred() {
        assert!(count_concurrent_opens(OpenClass::Offloaded, 0).await >= 256);
        for (class, hot_bytes) in [(OpenClass::Offloaded, FULL_OPEN_BYTES), (OpenClass::Hot, 0), (OpenClass::Bulk, 0)] {
            let open_count = count_concurrent_opens(class, hot_bytes).await;
            assert!(open_count <= 64, "{open_count} opens of class {} were in flight", class as usize);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_of_other_classes_delays_an_open_by_one_round_of_turns() {
        let classes = [OpenClass::Hot, OpenClass::Bulk, OpenClass::Offloaded];
        for class in classes {
            let (pacer, open_count) = (OpenPacer::new(Some(50), 2), AtomicU32::new(0));
            let open_session = async |class| {
                pacer.wait_for_turn(async { (class, FULL_OPEN_BYTES) }).await;
                open_count.fetch_add(1, Ordering::Relaxed)
            };
            let other_classes = classes.iter().filter(|other| **other != class).cycle();
            let backlog = join_all(other_classes.take(2_000).map(|other| open_session(*other)));
            let count_earlier_opens = async {
                sleep(Duration::from_secs(1)).await;
                let initial_count = open_count.load(Ordering::Relaxed);
                open_session(class).await - initial_count
            };
            let (_, earlier_count) = tokio::join!(backlog, count_earlier_opens);
            // A window of 4 opens can start during the query for the class, and 9 hold a turn after it.
            assert!(earlier_count <= 4 + 9, "{earlier_count} opens preceded one of class {}", class as usize);
        }
    }
}
