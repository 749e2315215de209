//! A recent sequence of each shard, to which a write is bound from its first attempt.
//!
//! An older one is safe too. But if it precedes a delete and the first reply is lost, the client cannot tell whether that
//! attempt ran before the delete, and must fail the write.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quirelog_api::cluster::SlotMap;
use tokio::sync::Notify;

/// One write fetches the sequences after this long, and every write waits for that after twice as long.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// The first fetch also opens a connection.
const FIRST_FETCH_TIMEOUT: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_millis(250);
/// A process that fails a fetch may also lose the write's reply, so another one is asked.
pub(crate) const FETCH_ATTEMPT_COUNT: usize = 3;

/// The known version omits the owners.
pub(crate) const SEQUENCES_PATH: &str = "/v1/slots?known_version=9223372036854775807";

#[derive(Default)]
pub(crate) struct ShardSequences {
    state: Mutex<State>,
    fetch_finished: Notify,
}

#[derive(Default)]
struct State {
    sequences: Vec<u64>,
    started_at: Option<Instant>,
    finished_at: Option<Instant>,
    /// Of the fetch in progress. Its runtime may have shut down.
    deadline: Option<Instant>,
}

impl ShardSequences {
    /// `fetch` gets the timeout of each of its attempts. It runs in a task, because its caller may be dropped or not be polled.
    pub async fn refresh_if_due<F>(self: &Arc<Self>, fetch: impl FnOnce(Duration) -> F)
    where
        F: Future<Output = Option<SlotMap>> + Send + 'static,
    {
        if let Some(timeout) = self.start_fetch_if_due() {
            let (sequences, reply) = (self.clone(), Box::pin(fetch(timeout)));
            _ = tokio::spawn(async move { sequences.finish_fetch(reply.await) }).await;
        } else if self.get_awaited_deadline().is_some() {
            Box::pin(self.wait_for_fetch()).await;
        }
    }

    fn start_fetch_if_due(&self) -> Option<Duration> {
        let mut state = self.state.lock();
        let is_running = state.deadline.is_some_and(|deadline| deadline > Instant::now());
        let is_due = is_older(state.started_at, REFRESH_INTERVAL) || is_older(state.finished_at, 2 * REFRESH_INTERVAL);
        (is_due && !is_running).then(|| {
            let timeout = if state.finished_at.is_none() { FIRST_FETCH_TIMEOUT } else { FETCH_TIMEOUT };
            let now = Instant::now();
            (state.started_at, state.deadline) = (Some(now), Some(now + timeout * FETCH_ATTEMPT_COUNT as u32));
            timeout
        })
    }

    /// `None` unless the sequences are too old to use while a fetch is in progress.
    fn get_awaited_deadline(&self) -> Option<Instant> {
        let state = self.state.lock();
        state.deadline.filter(|_| is_older(state.finished_at, 2 * REFRESH_INTERVAL))
    }

    async fn wait_for_fetch(&self) {
        let finished = self.fetch_finished.notified();
        if let Some(deadline) = self.get_awaited_deadline() {
            _ = tokio::time::timeout(deadline.saturating_duration_since(Instant::now()), finished).await;
        }
    }

    fn finish_fetch(&self, reply: Option<SlotMap>) {
        let mut state = self.state.lock();
        (state.finished_at, state.deadline) = (Some(Instant::now()), None);
        self.fetch_finished.notify_waiters();
        if let Some(SlotMap { sequences, .. }) = reply {
            state.sequences.resize(sequences.len(), 0);
            state.sequences.iter_mut().zip(sequences).for_each(|(known, fetched)| *known = fetched.max(*known));
        }
    }

    /// Returns 0 before the first successful fetch.
    pub fn count_shards(&self) -> usize {
        self.state.lock().sequences.len()
    }

    pub fn get_sequence(&self, slot: usize) -> u64 {
        let sequences = &self.state.lock().sequences;
        slot.checked_rem(sequences.len()).map_or(0, |shard| sequences[shard])
    }
}

fn is_older(time: Option<Instant>, age: Duration) -> bool {
    time.is_none_or(|time| time.elapsed() > age)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn burst_of_writes_shares_one_fetch_and_awaits_it() {
        static FETCH_COUNT: AtomicU32 = AtomicU32::new(0);
        let sequences = Arc::new(ShardSequences::default());
        let fetch = |_| async {
            FETCH_COUNT.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep(Duration::from_millis(1)).await;
            Some(SlotMap { sequences: vec![7], ..SlotMap::default() })
        };
        let find_sequence = async |_| {
            sequences.refresh_if_due(fetch).await;
            sequences.get_sequence(0)
        };
        assert_eq!(futures::future::join_all((0..20).map(find_sequence)).await, [7; 20]);
        assert_eq!(FETCH_COUNT.load(Ordering::Relaxed), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn fetch_of_a_dropped_write_serves_the_next_one() {
        let sequences = Arc::new(ShardSequences::default());
        let fetch = |_| async {
            tokio::time::sleep(Duration::from_millis(1)).await;
            Some(SlotMap { sequences: vec![7], ..SlotMap::default() })
        };
        assert!(sequences.refresh_if_due(fetch).now_or_never().is_none());
        let started_at = tokio::time::Instant::now();
        sequences.refresh_if_due(fetch).await;
        assert_eq!(sequences.get_sequence(0), 7);
        assert!(started_at.elapsed() < FETCH_TIMEOUT);
    }
}
