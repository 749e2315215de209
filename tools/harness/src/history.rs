//! What clients sent to one ledger and what they received. Times are microseconds on the harness's monotonic clock.

use std::sync::LazyLock;
use std::time::Instant;

use quirelog_client::{StatementResult, StepReply};
use serde::{Deserialize, Serialize};

use crate::ledger::{Probe, Step};

pub fn get_time_us() -> u64 {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    ORIGIN.elapsed().as_micros() as u64
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Interval {
    pub start_us: u64,
    pub end_us: u64,
}

impl Interval {
    pub fn end_now(start_us: u64) -> Self {
        Self { start_us, end_us: get_time_us() }
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct History {
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    pub workflows: Vec<WorkflowRun>,
}

/// All attempts at one step.
#[derive(Clone, Debug, Serialize)]
pub struct Write {
    pub step: Step,
    /// A step without an idempotency key is sent only once.
    pub has_key: bool,
    pub attempts: Vec<Attempt>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Attempt {
    pub interval: Interval,
    pub outcome: AttemptOutcome,
}

#[derive(Clone, Debug, Serialize)]
pub enum AttemptOutcome {
    Committed(StepReply),
    NotCommitted,
    Unknown,
}

impl Write {
    /// The successful attempts and their replies, earliest first.
    pub fn list_replies(&self) -> impl Iterator<Item = (Interval, &StepReply)> {
        self.attempts.iter().filter_map(|attempt| match &attempt.outcome {
            AttemptOutcome::Committed(reply) => Some((attempt.interval, reply)),
            _ => None,
        })
    }

    /// The start of the first attempt that may have committed.
    pub fn find_earliest_start_us(&self) -> Option<u64> {
        let attempts = self.attempts.iter().filter(|attempt| !matches!(attempt.outcome, AttemptOutcome::NotCommitted));
        attempts.map(|attempt| attempt.interval.start_us).min()
    }
}

/// A query, or a snapshot, clone or export. All its observations must show one state that was current in `interval`.
#[derive(Clone, Debug, Serialize)]
pub struct Read {
    pub kind: &'static str,
    pub interval: Interval,
    /// The state's LSN in this ledger. A copy numbers its own.
    pub lsn: Option<u64>,
    pub observations: Vec<Observation>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Observation {
    pub probe: Probe,
    pub results: Vec<StatementResult>,
}

impl Observation {
    pub fn get_sequence(&self) -> Option<u64> {
        self.results.first()?.rows.first()?.first()?.as_u64()
    }
}

/// A `sql_script` workflow whose start and signals were all acknowledged.
#[derive(Clone, Debug, Serialize)]
pub struct WorkflowRun {
    pub id: String,
    pub steps: Vec<WorkflowStep>,
    pub completion: Option<Completion>,
}

#[derive(Clone, Debug, Serialize)]
pub struct WorkflowStep {
    pub step: Step,
    /// When the workflow, or the signal that this step waits for, was first sent.
    pub enabled_at_us: u64,
    pub sleep_ms: Option<i64>,
    /// Unix time.
    pub wake_at_ms: Option<i64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Completion {
    pub observed_at_us: u64,
    pub results: Vec<Vec<StatementResult>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JournalEntry {
    pub lsn: u64,
    pub key: Option<String>,
}

/// A ledger after the last operation has ended.
pub struct FinalState {
    /// The exported SQLite file.
    pub database: rusqlite::Connection,
    pub journal: Vec<JournalEntry>,
}
