#![doc = include_str!("../../../../docs/workflows.md")]

mod concurrency;
mod context;
mod entry;
mod error;
mod instance;
mod message;
mod operations;
mod registry;
mod request_hash;
mod routes;
mod run;
mod runtime;
mod schedule;
mod sql_script;
mod status;
mod step;
mod tables;

pub use concurrency::{Winner, join, join_all, race};
pub use context::Context;
pub(crate) use context::{convert_to_ms, convert_to_timestamp};
pub use entry::EntryKind;
pub use error::{Error, Result};
pub(crate) use message::MAX_BATCH_BYTES;
pub(crate) use registry::Registry;
pub(crate) use routes::{Parameters as RouteParameters, StartBody, handle_request};
pub use run::{Attempt, RetryPolicy};
pub(crate) use runtime::{SessionState, wake_session};
pub use schedule::Schedule;
pub use status::{JournalEntry, Status, WorkflowInfo};
pub(crate) use status::{JournalPage, WorkflowPage};
pub(crate) use tables::restore;

const MAX_NAME_BYTES: usize = 256;

fn check_name(description: &str, name: &str) -> crate::error::Result<()> {
    if (1..=MAX_NAME_BYTES).contains(&name.len()) {
        return Ok(());
    }
    let detail = format!("{description} must be 1 to {MAX_NAME_BYTES} bytes, but has {} bytes", name.len());
    Err(crate::error::Error::invalid_request(detail))
}
