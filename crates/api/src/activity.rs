//! The counters of the serving processes, from which a client computes the cluster's rates and latencies.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ClusterActivity {
    /// By name.
    pub servers: Vec<ServerActivity>,
    /// The names of the serving processes that did not answer, or whose application records the metrics itself.
    pub unavailable_servers: Vec<String>,
}

/// Each count only grows while `run_id` stays the same.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ServerActivity {
    pub name: String,
    /// Changes when the process restarts.
    pub run_id: String,
    /// Since 1970, by the process's clock.
    pub sampled_at_ms: u64,
    /// `quirelog_commits_total`.
    pub commit_count: u64,
    /// `quirelog_workflow_steps_total`.
    pub workflow_step_count: u64,
    /// `quirelog_request_duration_seconds` of the route `transactions`.
    pub transaction_durations: Vec<DurationBucket>,
    /// `quirelog_commit_batch_seconds`.
    pub commit_durations: Vec<DurationBucket>,
}

/// A bucket of a histogram. The buckets are in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct DurationBucket {
    /// Null for the last bucket, which has no bound.
    pub max_s: Option<f64>,
    /// The durations up to `max_s`, including those of the earlier buckets.
    pub count: u64,
}
