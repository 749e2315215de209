//! The workers that are connected to the cluster. See docs/workers.md.

use jiff::Timestamp;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct WorkerInfo {
    /// Chosen by the worker, for one run of its process.
    pub id: String,
    pub build_id: String,
    /// Of the ids of the sessions that it serves.
    pub prefix: String,
    /// The names that it runs.
    pub workflows: Vec<String>,
    /// When its oldest stream was opened.
    #[schemars(with = "String")]
    pub connected_at: Timestamp,
    /// The names of the serving processes to which it has a stream. It runs only the workflows of their sessions.
    pub servers: Vec<String>,
    /// The workflows that it has in memory.
    pub run_count: u32,
    /// The sum of its streams' limits.
    pub max_run_count: u32,
    /// Whether it finishes its attempts before it exits, and takes no new work.
    pub is_draining: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct WorkerList {
    /// By id.
    pub workers: Vec<WorkerInfo>,
    /// The names of the serving processes that did not answer.
    pub unavailable_servers: Vec<String>,
}
