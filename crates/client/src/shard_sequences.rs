//! A recent sequence of each shard, to which a write is bound from its first attempt.
//!
//! An older one is safe too. But if it precedes a delete and the first reply is lost, the client cannot tell whether that
//! attempt ran before the delete, and must fail the write.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quirelog_api::cluster::SlotMap;

/// One write fetches the sequences after this long, and every write does after twice as long.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// The first fetch also opens a connection.
const FIRST_FETCH_TIMEOUT: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_millis(250);
/// A process that fails a fetch may also lose the write's reply, so another one is asked.
pub(crate) const FETCH_ATTEMPT_COUNT: usize = 3;

/// The known version omits the owners.
pub(crate) const SEQUENCES_PATH: &str = "/v1/slots?known_version=9223372036854775807";

#[derive(Default)]
pub(crate) struct ShardSequences(Mutex<State>);

#[derive(Default)]
struct State {
    sequences: Vec<u64>,
    started_at: Option<Instant>,
    finished_at: Option<Instant>,
}

impl ShardSequences {
    /// Returns a timeout if the caller should fetch the sequences and then call `finish_fetch`.
    pub fn start_fetch_if_due(&self) -> Option<Duration> {
        let mut state = self.0.lock();
        let is_older = |time: Option<Instant>, age| time.is_none_or(|time| time.elapsed() > age);
        (is_older(state.started_at, REFRESH_INTERVAL) || is_older(state.finished_at, 2 * REFRESH_INTERVAL)).then(|| {
            state.started_at = Some(Instant::now());
            if state.finished_at.is_none() { FIRST_FETCH_TIMEOUT } else { FETCH_TIMEOUT }
        })
    }

    pub fn finish_fetch(&self, reply: Option<SlotMap>) {
        let mut state = self.0.lock();
        state.finished_at = Some(Instant::now());
        if let Some(SlotMap { sequences, .. }) = reply {
            state.sequences.resize(sequences.len(), 0);
            state.sequences.iter_mut().zip(sequences).for_each(|(known, fetched)| *known = fetched.max(*known));
        }
    }

    /// Returns 0 before the first successful fetch.
    pub fn count_shards(&self) -> usize {
        self.0.lock().sequences.len()
    }

    pub fn get_sequence(&self, slot: usize) -> u64 {
        let sequences = &self.0.lock().sequences;
        slot.checked_rem(sequences.len()).map_or(0, |shard| sequences[shard])
    }
}
