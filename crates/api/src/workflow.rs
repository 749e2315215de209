//! Workflows and their journals.

use std::fmt;

use jiff::Timestamp;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

/// The stage of a workflow's life cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Wait {
    /// The kind of event.
    pub kind: WaitKind,
    /// The name of the step or signal, of the called workflow, or else of this workflow.
    pub name: String,
    /// Only for a `call` of a workflow: the session that runs it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session: Option<String>,
}

impl Wait {
    /// A wait that concerns no other session.
    pub fn new(kind: WaitKind, name: String) -> Self {
        Self { kind, name, session: None }
    }
}

/// The kind of event that a workflow waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum WaitKind {
    /// The expiry of a timer.
    Timer,
    /// A signal.
    Signal,
    /// The next attempt of a `run` step. The workflow's `error` is that of the last attempt.
    Retry,
    /// The result of a called workflow, or the receipt of a signal to another workflow.
    Call,
    /// A process that has the workflow's code.
    Code,
    /// The success of the migration that the workflow's `error` names.
    Migration,
    /// A workflow that the same session started earlier with `send` or `call`.
    Predecessor,
    /// The release of its session, which is held after an import.
    Release,
    /// A worker that runs workflows of this name.
    Worker,
}

impl fmt::Display for WaitKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The state of one workflow.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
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
    /// That of its current run: 1 if a release up to 0.3.0 began that run, and otherwise 2.
    pub journal_version: u32,
    /// Why the code of a run of journal version 1 would pause the next run.
    pub warning: Option<String>,
    /// Only in the reply to a start: whether this request, or an earlier one with its idempotency key, started the workflow.
    /// If false, the id was in use and nothing was started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_started: Option<bool>,
    /// The workflow that started it with `send` or `call`. Lists leave it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parent: Option<WorkflowParent>,
    /// The name of the token whose request started it. Lists leave it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_name: Option<String>,
    /// The JSON input of its current run. Only with `include_input`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub input: Option<Box<RawValue>>,
}

/// The workflow that started another one.
// Messages and workflow tables store it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct WorkflowParent {
    /// The session that it ran in.
    pub session: String,
    /// Its id in that session. Absent if a release up to 0.3.0 made the call.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
}

/// What a journal entry records.
// Journals store the serialized names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    /// The result of a SQL transaction.
    Transact,
    /// The idempotency key of a `run` step, recorded before its first attempt.
    RunKey,
    /// The result of one attempt of a `run` step.
    Run,
    /// The deadline of a timer.
    Timer,
    /// The expiry of a timer.
    Sleep,
    /// A consumed signal.
    Signal,
    /// The id of a workflow started by `send`.
    Send,
    /// The id of a workflow started by `call`.
    Call,
    /// The result of a called workflow.
    Reply,
    /// A reading of the clock.
    Time,
    /// A random value.
    Random,
    /// A version marker.
    Version,
    /// The delivery of a cancellation.
    Cancel,
    /// The result of `try_take_signal`: an array with the payload of the consumed signal, or an empty one.
    SignalCheck,
    /// The id of a signal that `send_signal` has sent to another workflow.
    SendSignal,
    /// Whether that workflow's session has accepted the signal.
    SignalReceipt,
}

impl fmt::Display for EntryKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// One entry of a workflow's journal.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct JournalEntry {
    /// The position in the journal, from 0.
    pub index: u32,
    /// The path of the step's branch, such as `0.1`. It is empty outside a combinator, and in journal version 1.
    pub branch: String,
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
    /// The target of a `send`, `call` or `send_signal`. Absent in the entries of releases up to 0.3.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct WorkflowPage {
    pub workflows: Vec<WorkflowInfo>,
    pub next_cursor: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct JournalPage {
    pub entries: Vec<JournalEntry>,
    pub next_cursor: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewWorkflow<'a> {
    /// The name that its function is registered under.
    pub name: String,
    /// The default is null.
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    pub input: Option<&'a RawValue>,
}

impl NewWorkflow<'_> {
    pub fn get_input_json(&self) -> &str {
        self.input.map_or("null", RawValue::get)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WaitOptions {
    /// How long the reply waits for the workflow to finish or pause. The default is 0.
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct GetWorkflowOptions {
    /// How long the reply waits for the workflow to finish or pause. The default is 0.
    pub wait_ms: Option<u64>,
    /// Adds `input` to the reply.
    #[serde(default)]
    pub include_input: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CancelOptions {
    /// Ends the workflow without running its code.
    #[serde(default)]
    pub force: bool,
    /// How long the reply waits for the workflow to finish or pause. The default is 1,000.
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WorkflowListOptions {
    pub status: Option<Status>,
    #[serde(default)]
    pub cursor: String,
    pub limit: Option<u32>,
    /// Empty for any name.
    #[serde(default)]
    pub name: String,
    /// Only the workflows whose run has this journal version, 1 or 2, and that are neither completed nor cancelled.
    pub journal_version: Option<u32>,
    /// With `false`, a session that the listing has to open is closed again.
    pub keep_open: Option<bool>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchOptions {
    /// A search that includes `completed` opens the sessions that may have such a workflow.
    pub status: Option<Status>,
    /// Empty for any name.
    #[serde(default)]
    pub name: String,
    /// The start of the sessions' ids.
    #[serde(default)]
    pub prefix: String,
    #[serde(default)]
    pub cursor: String,
    pub limit: Option<u32>,
    /// Only the workflows whose run has this journal version, 1 or 2, and that are neither completed nor cancelled.
    pub journal_version: Option<u32>,
}

/// A page can be empty before the last one.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SearchPage<Item = FoundWorkflow> {
    pub workflows: Vec<Item>,
    pub next_cursor: Option<String>,
}

#[derive(Clone, Debug, Serialize, JsonSchema)]
pub struct FoundWorkflow {
    pub session: String,
    #[serde(flatten)]
    pub workflow: WorkflowInfo,
}
