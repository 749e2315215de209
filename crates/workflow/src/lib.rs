//! The workflow core, which knows no language: journals, timers, signals, messages, retries, keys and cancellation.
//!
//! An SDK runs the workflows' code behind [`Definition`] and [`Instance`]. [`Run`] and [`Operations`] are public only for the
//! replay of journal version 1. See journal/engine-owned-branches.md.

mod actions;
mod engine_state;
mod entry;
mod events;
mod instance;
mod message;
mod operations;
mod registry;
mod release;
mod request_hash;
mod requests;
mod restore_check;
mod run;
mod run_identity;
mod runtime;
mod schedule;
mod sdk_run;
mod search_index;
mod session_restore;
mod shard_restore;
mod stable_steps;
mod step_order;
mod tables;
mod time;
pub mod version_1;
mod work;
mod workers;

pub use actions::{ActionWriter, PreparedActions};
pub use engine_state::{EngineState, import_engine_state};
pub use entry::{Defect, Entry, EntryKind};
pub use instance::{Definition, Instance};
pub use message::{MAX_BATCH_BYTES, MessageBatch, check_message};
pub use operations::{Exit, OperationId, Operations};
pub use quirelog_api::workflow::{
    JournalEntry, JournalPage, Status, Wait, WaitKind, WorkflowInfo, WorkflowPage, WorkflowParent,
};
pub use quirelog_workflow_protocol::{Error, Result};
pub use registry::{DENSE_REPLAY_CHECK_COUNT, Registry, Release};
pub use requests::{PageRange, SessionWorkflows};
pub use run::{ReplayEnd, Run, SeedingRepeats};
pub use runtime::{HangGuard, Peer, Runtime};
pub use schedule::Schedule;
pub use search_index::{build_search_terms, list_indexed_workflows};
pub use session_restore::RestoreRequest;
pub use shard_restore::{InboxMessage, LostSend, LostTarget, Settlement, StartedWorkflow};
pub use step_order::StepOrder;
pub use tables::journal::StoredEntry;
pub use time::{convert_to_ms, convert_to_timestamp};
pub use work::{AttemptStage, Continuation, Queue, Work};
pub use workers::{MessageSink, WorkerConnection, WorkerInstance, WorkerPermissions, WorkerPool};

const MAX_NAME_BYTES: usize = 256;

pub fn check_name(description: &str, name: &str) -> quirelog_engine::error::Result<()> {
    if (1..=MAX_NAME_BYTES).contains(&name.len()) {
        return Ok(());
    }
    let detail = format!("{description} must be 1 to {MAX_NAME_BYTES} bytes, but has {} bytes", name.len());
    Err(quirelog_engine::error::Error::invalid_request(detail))
}

/// The built-in workflow that runs the SQL of its input.
pub const SQL_SCRIPT_NAME: &str = "sql_script";
