//! Durable execution with an embedded SQLite database per session.

// The depth of a connection's future exceeds the default limit when the compiler proves it `Send`.
#![recursion_limit = "256"]

mod app;
mod clock;
mod engine;
mod error;
mod http;
mod idempotency_key;
mod journal;
mod options;
pub mod security;
pub mod server;
mod session;
mod sql;
mod task;
pub mod testing;
pub mod workflow;

pub use app::App;
pub use options::ServeOptions;
pub use quirelog_allocator::Allocator;
pub use workflow::{Context, Error, Result};
pub use {jiff, rusqlite};
