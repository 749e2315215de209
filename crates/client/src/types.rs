//! The client's own forms of arguments and replies. The others are those of `quirelog-api`.

use std::collections::BTreeMap;

use quirelog_api::sql::SessionVersion;
use quirelog_api::transaction::WorkflowActions;
use quirelog_api::workflow::WorkflowParent;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::IntoParameter;

/// One SQL statement and its positional parameters. A blob is `{"$base64": "..."}`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    pub sql: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub params: Vec<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expect_changes: Option<u64>,
}

impl Statement {
    pub fn new(sql: impl Into<String>) -> Self {
        Self { sql: sql.into(), params: Vec::new(), expect_changes: None }
    }

    /// Appends the next parameter. A request with an infinite or NaN float fails with `Error::InvalidArgument`.
    pub fn bind(mut self, value: impl IntoParameter) -> Self {
        self.params.push(value.into_parameter());
        self
    }

    /// Makes the whole transaction fail with `precondition_failed` unless this statement changes `row_count` rows.
    pub fn expect_changes(self, row_count: u64) -> Self {
        Self { expect_changes: Some(row_count), ..self }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct TransactionOptions<'a> {
    /// The default is a new key.
    pub idempotency_key: Option<&'a str>,
    /// The transaction fails with `precondition_failed` unless the session still has this `StepReply::get_version`.
    pub if_version: Option<SessionVersion>,
    /// The workflows that the transaction's step also starts and signals.
    pub workflows: Option<&'a WorkflowActions>,
}

/// Unlike the server's `WorkflowInfo`, it holds any status and kind of wait that a later server may send.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "WorkflowReply")]
pub struct Workflow {
    pub id: String,
    pub name: String,
    /// `running`, `waiting`, `paused`, `completed`, `failed` or `cancelled`.
    pub status: String,
    /// `Value` holds a number as a 64-bit integer or float. `output_json` has every digit. A part that `Value` cannot hold,
    /// such as `1e400`, is a string with its JSON text.
    pub output: Value,
    /// The output as the workflow wrote it, to parse into a type with decimals or 128-bit integers.
    #[serde(skip)]
    pub output_json: String,
    pub error: Value,
    pub waiting_for: Vec<Wait>,
    /// That of its current run: 1 if a release up to 0.3.0 began that run, and otherwise 2.
    pub journal_version: Option<u32>,
    /// Why the code of a run of journal version 1 would pause the next run.
    pub warning: Option<String>,
    /// Only from `start_workflow`: whether that call started it. If false, the id was in use and nothing was started.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub is_started: Option<bool>,
    /// The workflow that started it with `send` or `call`. A search leaves it out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parent: Option<WorkflowParent>,
    /// The name of the token whose request started it. A search leaves it out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token_name: Option<String>,
    /// That of its current run, parsed as `output` is. Null except from `get_workflow_with_input`.
    #[serde(skip_serializing_if = "Value::is_null")]
    pub input: Value,
}

/// An event that a workflow cannot continue without.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    /// `timer`, `signal`, `retry`, `call`, `code`, `migration` or `predecessor`.
    pub kind: String,
    pub name: String,
    /// Only for a `call` of a workflow: the session that runs it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub session: Option<String>,
}

#[derive(Deserialize)]
struct WorkflowReply {
    id: String,
    name: String,
    status: String,
    output: Option<Box<RawValue>>,
    #[serde(default)]
    error: Value,
    #[serde(default)]
    waiting_for: Vec<Wait>,
    journal_version: Option<u32>,
    warning: Option<String>,
    is_started: Option<bool>,
    parent: Option<WorkflowParent>,
    token_name: Option<String>,
    input: Option<Box<RawValue>>,
}

impl From<WorkflowReply> for Workflow {
    fn from(reply: WorkflowReply) -> Self {
        let WorkflowReply {
            id,
            name,
            status,
            output,
            error,
            waiting_for,
            journal_version,
            warning,
            is_started,
            parent,
            token_name,
            input,
        } = reply;
        let output_json = output.as_deref().map_or("null", RawValue::get).to_owned();
        Self {
            id,
            name,
            status,
            output: parse_output(&output_json, 0),
            output_json,
            error,
            waiting_for,
            journal_version,
            warning,
            is_started,
            parent,
            token_name,
            input: input.map_or(Value::Null, |input| parse_output(input.get(), 0)),
        }
    }
}

/// `json` is valid, but `Value` rejects a number beyond the range of a float, an unpaired surrogate and deep nesting.
fn parse_output(json: &str, depth: usize) -> Value {
    // Each level parses its text again.
    const MAX_DEPTH: usize = 32;
    let parse_child = |child: &RawValue| parse_output(child.get(), depth + 1);
    if let Ok(value) = serde_json::from_str(json) {
        value
    } else if depth == MAX_DEPTH {
        json.into()
    } else if let Ok(items) = serde_json::from_str::<Vec<&RawValue>>(json) {
        items.into_iter().map(parse_child).collect()
    } else if let Ok(fields) = serde_json::from_str::<BTreeMap<String, &RawValue>>(json) {
        fields.into_iter().map(|(name, child)| (name, parse_child(child))).collect()
    } else {
        json.into()
    }
}

/// A moment in a session's history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PastPoint {
    Lsn(u64),
    /// In RFC 3339, such as `2030-01-31T12:00:00Z`.
    Time(String),
}

impl PastPoint {
    /// Returns the request's fields `at` and `lsn`.
    pub(crate) fn split_fields(&self) -> (Option<String>, Option<u64>) {
        match self {
            Self::Lsn(lsn) => (None, Some(*lsn)),
            Self::Time(time) => (Some(time.clone()), None),
        }
    }
}
