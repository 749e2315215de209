//! From the core to an SDK.

use serde::{Deserialize, Serialize};

use crate::{Outcome, StepId};

/// What an SDK needs to create one run of a workflow. No code runs before [`Job::Start`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunInput {
    pub session_id: String,
    pub workflow_id: String,
    pub workflow_name: String,
    /// JSON text.
    pub input: String,
}

/// One event, after which the SDK runs the code until all of it waits.
///
/// A version marker does not yield, so the SDK decides its value: the one in `markers`, or else 0 if `is_replay`, or else the
/// value that a marker of the same name and current version last returned, or else its current version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activation {
    pub job: Job,
    /// Whether an earlier execution has run the code that follows this event.
    pub is_replay: bool,
    /// When this event occurred, in milliseconds since 1970. The system clock shows it to the code that follows the event.
    pub time_ms: u64,
    /// The markers that the earlier execution passed in that code.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub markers: Vec<Marker>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Job {
    /// Call the workflow's function.
    Start,
    /// End `step`, which is not suspended. Only a step's last entry is delivered: a timer's deadline, the id of a called
    /// workflow and a failed attempt that is followed by another stay in the core.
    Deliver { step: StepId, outcome: Outcome },
    /// End every step in progress with the error of a cancellation, also the suspended ones, in the order of their starts.
    /// Steps that only record a time or a random value are exempt.
    Cancel,
    /// Begin an attempt of a `run` step, and send [`Command::EndAttempt`](crate::Command::EndAttempt) when it has ended
    /// or timed out. Everything before it is durable. It is no journal entry, so the workflow's code must not notice it.
    StartAttempt { step: StepId, number: u32, idempotency_key: String },
}

/// A version marker with the value that it returned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    pub step: StepId,
    pub version: u32,
}
