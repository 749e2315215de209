//! Durable workflows on the engine's sessions: replay, timers, signals and messages between sessions.
//!
//! Applications use it through the `quirelog` crate, whose `workflow` module has the guide.

mod application_runtime;
mod concurrency;
mod context;
mod engine_state;
mod entry;
mod events;
mod instance;
mod markers;
mod message;
mod null_markers;
mod operations;
mod peeks;
mod poll_links;
mod registry;
mod release;
mod request_hash;
mod requests;
mod run;
mod runtime;
mod schedule;
mod sharing;
mod sql_script;
mod status;
mod step;
mod tables;
mod wake;

pub use concurrency::{Winner, join, join_all, race};
pub use context::Context;
pub use context::{convert_to_ms, convert_to_timestamp};
pub use engine_state::{EngineState, import_engine_state};
pub use entry::{EntryKind, check_plain_json};
pub use message::{MAX_BATCH_BYTES, MessageBatch};
pub use quirelog_workflow_protocol::{Error, Result};
pub use registry::{Registry, Release};
pub use requests::{PageRange, SessionWorkflows};
pub use run::{Attempt, RetryPolicy};
pub use runtime::{Peer, Runtime};
pub use schedule::Schedule;
pub use status::{JournalEntry, Status, Wait, WaitKind, WorkflowInfo};
pub use status::{JournalPage, WorkflowPage};

const MAX_NAME_BYTES: usize = 256;

fn check_name(description: &str, name: &str) -> quirelog_engine::error::Result<()> {
    if (1..=MAX_NAME_BYTES).contains(&name.len()) {
        return Ok(());
    }
    let detail = format!("{description} must be 1 to {MAX_NAME_BYTES} bytes, but has {} bytes", name.len());
    Err(quirelog_engine::error::Error::invalid_request(detail))
}
