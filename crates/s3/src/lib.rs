//! An S3 emulator for development and tests: the S3 API over a directory, with injected faults.
//!
//! It checks no credentials, so it listens only on loopback unless told otherwise.

mod api;
mod catalog;
mod faults;
mod listing;
mod server;
mod storage;

pub use faults::FaultSettings;
pub use server::{S3Options, S3Server};
pub use storage::Stats;
