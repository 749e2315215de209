//! The workflows that a workflow has started, and the tree that they form across sessions.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::workflow::{EntryKind, WorkflowInfo};

/// A workflow that the current run of another has started, as the parent's session knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct WorkflowChild {
    /// The index of its entry in the parent's journal.
    pub index: u32,
    /// `call` or `send`.
    pub kind: EntryKind,
    /// The session that runs it. Null if a release up to 0.3.0 started it, unless it is awaited.
    pub session: Option<String>,
    /// Its id in that session.
    pub id: String,
    /// The name that its function is registered under.
    pub name: String,
    /// Whether it is a call of an unfinished parent whose reply has not arrived. Null if a release up to 0.3.0 left no record.
    pub is_awaited: Option<bool>,
}

/// A page can be empty before the last one.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct ChildPage {
    pub children: Vec<WorkflowChild>,
    pub next_cursor: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ChildListOptions {
    /// Lists only the children whose `is_awaited` is true.
    #[serde(default)]
    pub awaited: bool,
    /// The `next_cursor` of the previous page, or empty for the first.
    #[serde(default)]
    pub cursor: String,
    pub limit: Option<u32>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TreeOptions {
    /// Follows only the children whose `is_awaited` is true.
    #[serde(default)]
    pub awaited: bool,
    /// The most nodes, from 1 to 1,000. The default is 100. Awaited children are chosen before the others.
    pub limit: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct WorkflowTree<Workflow = WorkflowInfo> {
    /// The root first. Each node is followed by its descendants, and siblings are in the order of their starts.
    pub nodes: Vec<TreeNode<Workflow>>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct TreeNode<Workflow = WorkflowInfo> {
    /// 0 for the root.
    pub depth: u32,
    /// Null if its parent has not recorded it.
    pub session: Option<String>,
    pub id: String,
    pub name: String,
    /// `call` or `send`. Null for the root.
    pub kind: Option<EntryKind>,
    /// Whether its parent awaits its reply. Null for the root, and if the parent has not recorded it.
    pub is_awaited: Option<bool>,
    /// Its state, without input and output. Null if there is a `read_error`.
    pub workflow: Option<Workflow>,
    /// Why the workflow could not be read, such as a session that the token excludes.
    pub read_error: Option<String>,
    /// Whether the limits of the tree may have left out some of its children.
    pub has_more_children: bool,
}
