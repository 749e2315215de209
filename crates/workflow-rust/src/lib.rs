//! The Rust SDK of the workflow core: async functions that run in the serving process.
//!
//! Applications use it through the `quirelog` crate, whose `workflow` module has the guide. See journal/engine-owned-branches.md.

mod application_runtime;
mod attempt;
mod branch_set;
mod branch_tree;
mod combinators;
mod context;
mod definition;
mod function;
mod instance;
mod null_markers;
mod replay_check;
mod sql_script;
mod step;
mod step_arguments;
mod system_clock;
mod system_random;
mod values;
mod version_1;
mod wake;
mod waker_probe;

pub use attempt::{Attempt, RetryPolicy};
pub use branch_tree::VIOLATION_PREFIX;
pub use combinators::{Join, JoinAll, Race, RaceAll, TryJoin, TryJoinAll, Winner};
pub use combinators::{join, join_all, map_concurrent, race, race_all, try_join, try_join_all, try_map_concurrent};
pub use context::Context;
pub use definition::{add_workflow, create_registry};
use quirelog_workflow_protocol::{Error, Result};
pub use replay_check::REPLAY_CHECK_PREFIX;
pub use values::check_plain_json;
