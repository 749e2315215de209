//! Durable execution with an embedded SQLite database per session.

mod app;
mod migration;
mod options;
pub mod server;
pub mod testing;

pub use app::App;
pub use migration::Migration;
pub use options::ServeOptions;
pub use quirelog_allocator::Allocator;
pub use workflow::{Context, Error, Result};
pub use {jiff, rusqlite};

/// TLS and bearer tokens for the HTTP API.
pub mod security {
    pub use quirelog_http::security::Security;
    pub use quirelog_service::{Scope, create_token};
}

#[doc = include_str!("../../../docs/workflows.md")]
pub mod workflow {
    pub use quirelog_workflow::{
        Attempt, Context, EntryKind, Error, JournalEntry, Result, RetryPolicy, Schedule, Status, Wait, WaitKind,
        Winner, WorkflowInfo, join, join_all, race,
    };
}
