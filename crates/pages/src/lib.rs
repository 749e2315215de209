//! Page reads, commit pipeline, checkpoint, promotion, compaction and cleanup.
#![allow(dead_code)]

mod api;
pub mod bulk;
mod cache;
mod config;
mod error;
mod garbage;
pub mod read;

pub use api::{BlockingSource, Gate, OwnedSession, Pages, Verification, View};
pub use config::PagesConfig;
pub use error::{CommitError, Error, Outcome, Result};
