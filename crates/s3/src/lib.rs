//! An S3 emulator for development and tests: the S3 API over a directory or in front of another server, with injected faults.
//!
//! It checks no credentials, so it listens only on loopback unless told otherwise.

mod api;
mod catalog;
mod faults;
mod listing;
mod server;
mod stats;
mod storage;
mod upstream;

pub use faults::FaultSettings;
pub use server::{S3Options, S3Server};
pub use stats::Stats;
