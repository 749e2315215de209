//! Times the stages of a random sample of steps, in the histogram `quirelog_stage_seconds`.

use std::cell::Cell;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use metrics::{Histogram, histogram};

pub const STAGE_METRIC_NAME: &str = "quirelog_stage_seconds";
/// One in 16 timers reads the clock.
const SAMPLE_BIT_COUNT: u32 = 4;
#[rustfmt::skip]
pub(crate) const STAGE_BUCKETS_S: [f64; 26] = [
    0.00001, 0.000025, 0.00005, 0.0001, 0.00015, 0.00025, 0.0004, 0.0006, 0.001, 0.0015, 0.002, 0.003, 0.004, 0.006,
    0.008, 0.01, 0.015, 0.02, 0.03, 0.05, 0.075, 0.1, 0.2, 0.5, 1.0, 10.0,
];

/// docs/commit-path.md defines each stage.
#[derive(Clone, Copy, Debug)]
pub enum Stage {
    Request,
    Dispatch,
    Admission,
    SessionLock,
    Execution,
    PageFetch,
    BatchWait,
    QuorumRoundTrip,
    LeaderFallback,
    Receipt,
    StoreQueue,
    StoreFsync,
    StoreReply,
}

/// The values of the label `stage`, in the order of [`Stage`].
pub const STAGE_NAMES: [&str; 13] = [
    "request",
    "dispatch",
    "admission",
    "session_lock",
    "execution",
    "page_fetch",
    "batch_wait",
    "quorum_round_trip",
    "leader_fallback",
    "receipt",
    "store_queue",
    "store_fsync",
    "store_reply",
];

/// The start of the current stage. The default timer is outside the sample, and records nothing.
#[derive(Debug, Default)]
pub struct StageTimer(Option<Instant>);

impl StageTimer {
    pub fn start_sampled() -> Self {
        // A counter would fall into phase with a step's sequence of timers, so this is a linear congruential generator.
        thread_local!(static STATE: Cell<u32> = const { Cell::new(0) });
        let state = STATE.get().wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        STATE.set(state);
        Self((state.leading_zeros() >= SAMPLE_BIT_COUNT).then(Instant::now))
    }

    pub fn is_sampled(&self) -> bool {
        self.0.is_some()
    }

    /// Records `stage`, and starts the next one.
    pub fn end_stage(&mut self, stage: Stage) {
        if self.is_sampled() {
            self.end_stage_at(stage, Instant::now());
        }
    }

    /// As `end_stage`. If `ended_at` precedes the stage's start, the timer leaves the sample.
    pub fn end_stage_at(&mut self, stage: Stage, ended_at: Instant) {
        if let Some(duration) = self.0.take().and_then(|started_at| ended_at.checked_duration_since(started_at)) {
            record_stage(stage, duration);
            self.0 = Some(ended_at);
        }
    }
}

fn record_stage(stage: Stage, duration: Duration) {
    static HISTOGRAMS: [OnceLock<Histogram>; STAGE_NAMES.len()] = [const { OnceLock::new() }; _];
    let index = stage as usize;
    HISTOGRAMS[index].get_or_init(|| histogram!(STAGE_METRIC_NAME, "stage" => STAGE_NAMES[index])).record(duration);
}
