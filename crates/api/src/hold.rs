//! A session that is imported with its engine state is held: no workflow runs and no message leaves it until its release.

use std::collections::BTreeSet;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// What a release would let run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct HeldWork {
    /// If false, the other fields are empty.
    pub is_held: bool,
    /// The workflows that are running or waiting.
    pub workflow_count: u64,
    pub targets: Vec<HeldTarget>,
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

/// The decisions that a release needs for its missing and unconfirmed targets.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ReleaseChoices {
    /// Unconfirmed targets that get their messages.
    pub deliver_to: BTreeSet<String>,
    /// Targets whose messages are dropped. A call whose workflow such a target lacks ends with an unknown outcome.
    pub abandon: BTreeSet<String>,
}
