//! Workflows and their journals as the HTTP API and the test helper show them.

use std::fmt;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::EntryKind;

/// The stage of a workflow's life cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// It has a step to take or an external call in progress.
    Running,
    /// It waits for a timer, a signal, a reply, a retry, a migration, or a process that has its code.
    Waiting,
    /// It panicked or its code does not match its journal. It stays so until it is resumed.
    Paused,
    /// It returned an output.
    Completed,
    /// It returned an error.
    Failed,
    /// It returned the error of a cancelled step, or was cancelled by force.
    Cancelled,
}

impl Status {
    /// Whether the status is final.
    pub fn is_finished(self) -> bool {
        matches!(self, Self::Completed | Self::Failed | Self::Cancelled)
    }

    /// Whether the workflow makes progress without an operator.
    pub fn is_active(self) -> bool {
        matches!(self, Self::Running | Self::Waiting)
    }
}

impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// An event that a workflow cannot continue without.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
pub struct Wait {
    /// The kind of event.
    pub kind: WaitKind,
    /// The name of the step or signal, of the called workflow, or else of this workflow.
    pub name: String,
}

/// The kind of event that a workflow waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum WaitKind {
    /// The expiry of a timer.
    Timer,
    /// A signal.
    Signal,
    /// The next attempt of a `run` step. The workflow's `error` is that of the last attempt.
    Retry,
    /// The result of a called workflow.
    Call,
    /// A process that has the workflow's code.
    Code,
    /// The success of the migration that the workflow's `error` names.
    Migration,
    /// A workflow that the same session started earlier with `send` or `call`.
    Predecessor,
}

/// The state of one workflow.
#[derive(Clone, Debug, Serialize, Deserialize, schemars::JsonSchema)]
pub struct WorkflowInfo {
    /// Unique in the session.
    pub id: String,
    /// The name that its function is registered under.
    pub name: String,
    /// The stage of its life cycle.
    pub status: Status,
    /// The JSON output of a completed workflow. Lists leave it out.
    pub output: Option<Box<RawValue>>,
    /// Why it failed, paused, cannot run, or waits for a retry.
    pub error: Option<String>,
    /// What it waits for, with at most four entries for each of retries, timers, and signals or calls.
    pub waiting_for: Vec<Wait>,
    /// Whether a client has asked to cancel it.
    pub is_cancel_requested: bool,
    /// When it was started.
    #[schemars(with = "String", extend("format" = "date-time"))]
    pub created_at: Timestamp,
    /// The next deadline of a waiting workflow.
    #[schemars(with = "Option<String>", extend("format" = "date-time"))]
    pub wake_at: Option<Timestamp>,
}

/// One entry of a workflow's journal.
#[derive(Clone, Debug, Serialize, Deserialize, schemars::JsonSchema)]
pub struct JournalEntry {
    /// The position in the journal, from 0.
    pub index: u32,
    /// The step's name.
    pub name: String,
    /// What the entry records.
    pub kind: EntryKind,
    /// The step's JSON result, if it succeeded.
    pub output: Option<Box<RawValue>>,
    /// The step's error, if it failed.
    pub error: Option<String>,
    /// The time of the transaction that wrote the entry.
    #[schemars(with = "String", extend("format" = "date-time"))]
    pub committed_at: Timestamp,
}

#[derive(Serialize, Deserialize, schemars::JsonSchema)]
pub struct WorkflowPage {
    pub workflows: Vec<WorkflowInfo>,
    pub next_cursor: Option<String>,
}

#[derive(Serialize, Deserialize, schemars::JsonSchema)]
pub struct JournalPage {
    pub entries: Vec<JournalEntry>,
    pub next_cursor: Option<String>,
}
