//! Delays the writes of a busy stream, so that each carries several requests.
//!
//! A write costs both ends more CPU time than the request that it carries. As in Nagle's algorithm, a write waits only while
//! earlier requests await their replies, so a caller that sends one request at a time is never delayed.
//! journal/step-path.md has the measurements.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// A timer may fire a millisecond later, but any reply ends a wait that is due.
const WRITE_INTERVAL: Duration = Duration::from_micros(500);
/// A stream is busy while this many of its last `RECENT_REQUEST_COUNT` requests are unanswered. Older ones are long polls.
/// With half as many, it added 0.4 ms at rates where it saved almost nothing.
const MIN_UNANSWERED_COUNT: usize = 12;
const RECENT_REQUEST_COUNT: u64 = 32;

pub(super) struct WritePacer {
    next_write_at: Instant,
    /// The requests with lower ids have been written.
    unwritten_id: u64,
}

impl WritePacer {
    pub fn new() -> Self {
        Self { next_write_at: Instant::now(), unwritten_id: 0 }
    }

    /// Must run in the task that reads the replies.
    pub async fn wait_for_turn(&self, is_unanswered: impl Fn(u64) -> bool) {
        let mut timer = pin!(sleep_until(self.next_write_at));
        poll_fn(|context| {
            let recent_ids = self.unwritten_id.saturating_sub(RECENT_REQUEST_COUNT)..self.unwritten_id;
            let is_busy = || recent_ids.rev().filter(|&id| is_unanswered(id)).nth(MIN_UNANSWERED_COUNT - 1).is_some();
            if Instant::now() < self.next_write_at && is_busy() {
                timer.as_mut().poll(context)
            } else {
                Poll::Ready(())
            }
        })
        .await
    }

    pub fn record_write(&mut self, unwritten_id: u64) {
        *self = Self { next_write_at: Instant::now() + WRITE_INTERVAL, unwritten_id };
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn write_waits_only_for_the_interval_and_only_behind_several_recent_requests() {
        let mut pacer = WritePacer::new();
        pacer.record_write(100);
        for (unanswered_ids, is_delayed) in [(88..100, true), (89..110, false), (0..79, false), (0..80, true)] {
            let turn = pacer.wait_for_turn(|id| unanswered_ids.contains(&id)).now_or_never();
            assert_eq!(turn.is_none(), is_delayed, "{unanswered_ids:?}");
        }
        tokio::time::advance(WRITE_INTERVAL).await;
        assert!(pacer.wait_for_turn(|_| true).now_or_never().is_some());
    }
}
