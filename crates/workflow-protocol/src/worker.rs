//! The messages between a serving process and a worker. See docs/worker-protocol.md.

use quirelog_api::error::Problem;
use quirelog_api::sql::Statement;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::{Activation, Command, Error, Outcome, RunInput, StepId};

/// Identifies one execution of a workflow's function on one stream.
pub type RunId = u64;
/// Identifies one request for a worker's isolation lock on one stream.
pub type LockId = u64;

/// What routes a message from a worker. Its receiver decodes the same text again, as the struct that `message_type` names.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Header {
    #[serde(rename = "type")]
    pub message_type: MessageType,
    pub run_id: Option<RunId>,
    pub lock_id: Option<LockId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MessageType {
    Hello,
    Commands,
    Pause,
    ExecuteStatements,
    CommitTransaction,
    FailTransaction,
    EndAttempt,
    IsolationAcquired,
    Drain,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Hello {
    /// The same on all streams of one process.
    pub worker_id: String,
    pub build_id: String,
    pub workflows: Vec<String>,
    /// Of the ids of the sessions that the worker serves. The default is that of its token.
    pub prefix: Option<String>,
    pub max_run_count: u32,
}

#[derive(Debug, Deserialize)]
pub struct Commands {
    /// One for each activation of the last `Activate`.
    pub answers: Vec<Vec<Command>>,
}

#[derive(Debug, Deserialize)]
pub struct Pause {
    pub reason: String,
}

/// The three requests of a transaction function.
#[derive(Debug, Deserialize)]
pub struct TransactionRequest<'a> {
    pub step: StepId,
    #[serde(borrow, default)]
    pub statements: Vec<Statement<'a>>,
    /// Only for `ExecuteStatements`.
    #[serde(default)]
    pub deferred_count: usize,
    /// Only for `CommitTransaction`. With it, all `statements` are deferred. Without it, their results are the step's value.
    pub output: Option<String>,
    /// Only for `FailTransaction`.
    pub error: Option<Error>,
}

#[derive(Debug, Deserialize)]
pub struct EndAttempt {
    pub step: StepId,
    pub outcome: Outcome,
}

/// To a worker.
#[derive(Debug, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum ServerMessage<'a> {
    Welcome,
    Activate {
        run_id: RunId,
        /// Only in the first message of a run.
        #[serde(skip_serializing_if = "Option::is_none")]
        run: Option<RunInput>,
        /// Only with `run`. The worker then delivers the value of a transaction function without an `Activate`.
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        is_short: bool,
        activations: &'a [Activation],
        /// Whether the worker runs the function of the oldest `transact` step after it has answered.
        is_live: bool,
    },
    StatementResults {
        run_id: RunId,
        step: &'a StepId,
        results: &'a RawValue,
        #[serde(skip_serializing_if = "Option::is_none")]
        error: Option<Problem>,
        is_open: bool,
    },
    StartAttempt {
        run_id: RunId,
        step: StepId,
        number: u32,
        idempotency_key: String,
        /// Changes when a restore undoes steps of the workflow. An attempt with another one must not answer this one.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        restore_id: Option<String>,
    },
    Evict {
        run_id: RunId,
        keeps_attempts: bool,
    },
    AcquireIsolation {
        lock_id: LockId,
    },
    ReleaseIsolation {
        lock_id: LockId,
    },
    Drained,
}
