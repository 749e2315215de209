//! Limits the request rate while bulk storage asks for fewer requests, as S3 does for minutes while it repartitions.
//!
//! The limit is twice the rate that bulk storage accepts. It follows a rising capacity at once, and refusals that do not
//! depend on the rate leave it alone unless they are the majority. journal/bulk-scheduler.md has the alternatives.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const WINDOW: Duration = Duration::from_millis(250);
/// Fewer refusals in a window say little about the rate, and the delays between retries already spread them.
const MIN_REFUSAL_COUNT: u32 = 8;
const MIN_REQUESTS_PER_S: f64 = 20.0;
/// The limit doubles after each window with few refusals, and ends after this many in a row.
const RECOVERY_WINDOW_COUNT: u32 = 8;
/// Unused time that later requests may use, which absorbs the timer's granularity.
const BURST: Duration = Duration::from_millis(10);

struct State {
    window_started_at: Instant,
    accepted_count: u32,
    refused_count: u32,
    requests_per_s: Option<f64>,
    recovered_window_count: u32,
}

impl State {
    fn close_window_if_due(&mut self, now: Instant) {
        let duration = now - self.window_started_at;
        if duration < WINDOW {
            return;
        }
        let (accepted, refused) = (std::mem::take(&mut self.accepted_count), std::mem::take(&mut self.refused_count));
        let is_throttled = match self.requests_per_s {
            None => refused >= MIN_REFUSAL_COUNT && refused > accepted,
            Some(_) => refused > accepted / 4,
        };
        if is_throttled {
            self.requests_per_s = Some((2.0 * f64::from(accepted) / duration.as_secs_f64()).max(MIN_REQUESTS_PER_S));
            self.recovered_window_count = 0;
        } else if let Some(requests_per_s) = self.requests_per_s {
            self.recovered_window_count += 1;
            self.requests_per_s = (self.recovered_window_count < RECOVERY_WINDOW_COUNT).then_some(2.0 * requests_per_s);
        }
        self.window_started_at = now;
    }
}

pub(super) struct RateLimit {
    state: Mutex<State>,
    /// The waiting requests queue for this lock, so each gets its time from the limit that holds at its turn.
    last_sent_at: tokio::sync::Mutex<Instant>,
}

impl RateLimit {
    pub fn new() -> Self {
        let now = Instant::now();
        let state = State {
            window_started_at: now,
            accepted_count: 0,
            refused_count: 0,
            requests_per_s: None,
            recovered_window_count: 0,
        };
        Self { state: Mutex::new(state), last_sent_at: now.into() }
    }

    pub fn get_requests_per_s(&self) -> Option<f64> {
        let mut state = self.state.lock();
        state.close_window_if_due(Instant::now());
        state.requests_per_s
    }

    pub async fn wait_for_turn(&self) {
        if self.get_requests_per_s().is_none() {
            return;
        }
        let mut last_sent_at = self.last_sent_at.lock().await;
        if let Some(requests_per_s) = self.get_requests_per_s() {
            let send_at = (*last_sent_at + Duration::from_secs_f64(1.0 / requests_per_s)).max(Instant::now() - BURST);
            sleep_until(send_at).await;
            *last_sent_at = send_at;
        }
    }

    pub fn record_success(&self) {
        self.state.lock().accepted_count += 1;
    }

    pub fn record_refusal(&self) {
        self.state.lock().refused_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Runs 64 senders with a latency of 20 ms, so 3,200 requests a second without a limit, for ten seconds. Returns the
    /// numbers of requests that were sent and accepted in the last five.
    async fn measure_requests(limit: &RateLimit, mut accepts: impl FnMut(Duration) -> bool) -> (u32, u32) {
        let (started_at, counts) = (Instant::now(), Cell::new((0, 0)));
        let accepts = Mutex::new(&mut accepts);
        let send_requests = async || {
            while started_at.elapsed() < Duration::from_secs(10) {
                limit.wait_for_turn().await;
                let is_accepted = accepts.lock()(started_at.elapsed());
                if (5..10).contains(&started_at.elapsed().as_secs()) {
                    counts.update(|(sent, accepted)| (sent + 1, accepted + u32::from(is_accepted)));
                }
                sleep(Duration::from_millis(20)).await;
                if is_accepted { limit.record_success() } else { limit.record_refusal() }
            }
        };
        join_all((0..64).map(|_| send_requests())).await;
        counts.get()
    }

    #[tokio::test(start_paused = true)]
    async fn rate_follows_the_capacity_of_bulk_storage() {
        let limit = RateLimit::new();
        // A token bucket of 200 requests a second that holds five tokens.
        let (mut token_count, mut filled_at) = (0.0, Duration::ZERO);
        let take_token = |now: Duration| {
            token_count =
                f64::min(token_count + (now - std::mem::replace(&mut filled_at, now)).as_secs_f64() * 200.0, 5.0);
            let has_token = token_count >= 1.0;
            token_count -= f64::from(u8::from(has_token));
            has_token
        };
        let (sent, accepted) = measure_requests(&limit, take_token).await;
        assert!(sent <= 2_100 && accepted >= 950, "{accepted} of {sent} were accepted");
        assert_eq!(measure_requests(&limit, |_| false).await, (100, 0));
        assert_eq!(measure_requests(&limit, |_| true).await, (16_000, 16_000));
        assert_eq!(limit.get_requests_per_s(), None);
    }

    #[tokio::test(start_paused = true)]
    async fn minority_of_refusals_at_any_rate_sets_no_limit() {
        let mut outcomes = [true, true, false].into_iter().cycle();
        assert_eq!(measure_requests(&RateLimit::new(), |_| outcomes.next() == Some(true)).await.0, 16_000);
    }
}
