//! Interactive transactions, and the workflows that a commit starts and signals. See docs/transactions.md.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::error::Problem;
use crate::sql::{Statement, StatementResult};

/// One request of an interactive transaction. It can begin the transaction, run statements and end it, in that order.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct InteractiveRequest<'a> {
    /// From the previous reply. Without it, the request begins a transaction.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transaction_id: Option<String>,
    /// 0 for the request that begins the transaction, and one more for each later one. A retry keeps it.
    #[serde(default)]
    pub request_index: u64,
    /// Only at the begin, for a client that can run its function again: how many of the function's earlier runs ended with
    /// `transaction_conflict`. Without it, the transaction takes the session's lock at once.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub conflict_count: Option<u32>,
    /// At the begin, with `conflict_count`: while the transaction is open, replies do not wait until the state that it has read
    /// is durable. The client must let nothing of them take effect before a reply has ended the transaction. With a rollback:
    /// fail with `transaction_lost` unless that state is durable.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_provisional: bool,
    #[serde(borrow, default)]
    pub statements: Vec<Statement<'a>>,
    /// How many of the first `statements` are deferred. They have no result, and an error in one ends the transaction.
    #[serde(default)]
    pub deferred_count: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub end: Option<TransactionEnd>,
    /// Only with a commit: JSON text that is stored under the idempotency key, such as the function's return value.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub output: Option<String>,
    /// Only with a commit.
    #[serde(default, skip_serializing_if = "WorkflowActions::is_empty")]
    pub workflows: WorkflowActions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransactionEnd {
    Commit,
    Rollback,
}

// The engine writes this text directly from SQLite's rows, and stores that of a commit in the journal.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct InteractiveReply {
    /// One for each statement that is not deferred, up to the one that failed.
    pub results: Vec<StatementResult>,
    /// Present while the transaction is open.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transaction_id: Option<String>,
    /// The error of a statement. The later statements of the request did not run.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem<String>>,
    /// Present once this transaction, or an earlier one with its idempotency key, has committed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub commit: Option<TransactionCommit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TransactionCommit {
    /// Of the transaction's step. If it took none, of the state that it read.
    pub lsn: u64,
    pub timeline: u64,
    /// As the request that committed had it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub output: Option<String>,
}

/// What a commit does to the workflows of its session: first the starts, then the signals. If one fails, nothing commits.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WorkflowActions {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub start: Vec<WorkflowStart>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signal: Vec<WorkflowSignal>,
}

impl WorkflowActions {
    pub fn is_empty(&self) -> bool {
        self.start.is_empty() && self.signal.is_empty()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WorkflowStart {
    pub id: String,
    /// The name that its function is registered under.
    pub name: String,
    /// The default is null.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub input: Option<Box<RawValue>>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WorkflowSignal {
    /// Of the workflow.
    pub id: String,
    /// Of the signal.
    pub name: String,
    /// The default is null.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payload: Option<Box<RawValue>>,
}
