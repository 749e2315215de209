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
    pub use quirelog_service::{Scope, WorkerScope, create_token, create_worker_token};
}

#[doc = include_str!("../../../docs/workflows.md")]
pub mod workflow {
    pub use quirelog_workflow::{
        EntryKind, Error, JournalEntry, Result, Schedule, Status, Wait, WaitKind, WorkflowInfo, WorkflowParent,
    };
    pub use quirelog_workflow_rust::{
        Attempt, Context, Join, JoinAll, Race, RaceAll, RetryPolicy, TryJoin, TryJoinAll, Winner, join, join_all,
        map_concurrent, race, race_all, try_join, try_join_all, try_map_concurrent,
    };
}
