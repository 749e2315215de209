//! Runs the production store nodes and serving processes on one thread, under faults that a seed determines,
//! and checks the promises. docs/simulator.md is the manual.

mod bit_flips;
mod checker;
mod cluster;
mod engine;
mod environment;
mod fault_plan;
mod operator;
mod panics;
mod report;
mod scenario;
mod server;
mod store_node;
mod suite;

pub use report::{Check, Counts, Report, Violation};
pub use suite::Suite;
