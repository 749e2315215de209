//! A session that is restored, or imported with its engine state, is held: no workflow runs and no message leaves it until its release.

use std::collections::BTreeSet;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::workflow::Status;

/// What a release would let run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct HeldWork {
    /// If false, the other fields are empty.
    pub is_held: bool,
    /// The workflows that are running or waiting.
    pub workflow_count: u64,
    pub targets: Vec<HeldTarget>,
    /// Present if a restore has undone steps of workflows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub undone: Option<UndoneWork>,
}

/// What a restore has undone. A release needs a decision for each count that is not 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UndoneWork {
    /// The workflows of that kind that have not been cancelled or resumed since the restore.
    pub rewound_count: u64,
    pub requested_count: u64,
    pub received_count: u64,
    /// The signals that arrived after the restored state.
    pub signal_count: u64,
    /// The first 1,000, oldest first. The table `_quirelog_workflow_undone` has all of them.
    pub workflows: Vec<UndoneWorkflow>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UndoneWorkflow {
    pub id: String,
    pub name: String,
    pub kind: UndoneKind,
    /// Its status before the restore: `cancelled` from the request to cancel it, and null if it had been pruned.
    pub replaced_status: Option<Status>,
    /// The undone entries of its journal.
    pub step_count: u64,
    /// Those of `step_count` that are attempts of `run` steps. Their effects remain.
    pub external_call_count: u64,
    /// Those of `step_count` that sent a message, a call or a signal. Its effects in other sessions remain.
    pub message_count: u64,
    pub signal_count: u64,
    /// If true, the counts cover only its last run, and the signals that earlier runs took cannot be delivered again.
    pub has_continued_as_new: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum UndoneKind {
    /// It existed in the restored state, and has taken steps or received signals since.
    Rewound,
    /// A client started it after the restored state.
    Requested,
    /// A `send` or a `call` started it after the restored state.
    Received,
}

/// What a release does with the undone workflows of one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum UndoneAction {
    /// They take the undone steps again, under the same keys. Those that had failed, paused or been cancelled are paused,
    /// as are requested and received ones that had continued as new.
    Rerun,
    Pause,
    /// By force.
    Cancel,
}

/// What a release does with the signals that arrived after the restored state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum SignalAction {
    Redeliver,
    Discard,
}

/// A session for which a held one has messages, or from which it awaits replies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct HeldTarget {
    pub session: String,
    pub state: TargetState,
    /// The messages that it had not acknowledged at the export, or that were added since.
    pub message_count: u64,
    /// The calls that await its reply.
    pub call_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum TargetState {
    /// It exists, and needs no decision.
    Present,
    /// It does not exist. Import it, or abandon it.
    Missing,
    /// It exists, but its undelivered messages may be for an earlier session with its id. Deliver to it, or abandon it.
    Unconfirmed,
}

/// The decisions that a release needs for its missing and unconfirmed targets, and for what a restore has undone.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ReleaseChoices {
    /// Unconfirmed targets that get their messages.
    pub deliver_to: BTreeSet<String>,
    /// Targets whose messages are dropped. A call whose workflow such a target lacks ends with an unknown outcome.
    pub abandon: BTreeSet<String>,
    /// For the workflows that existed in the restored state, and have taken steps since.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rewound: Option<UndoneAction>,
    /// For the workflows that clients started after the restored state.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub requested: Option<UndoneAction>,
    /// For the workflows that messages started after the restored state.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub received: Option<UndoneAction>,
    /// For the signals that arrived after the restored state.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub signals: Option<SignalAction>,
}
