//! Durable execution with an embedded SQLite database per session.
#![allow(dead_code, unused)]

mod app;
mod clock;
mod engine;
mod error;
mod http;
mod options;
mod session;
mod sql;
mod workflow;

pub use app::App;
pub use options::ServeOptions;
pub use rusqlite;
