//! The production serving process, and the clients that use it through HTTP. Only `process` and `workflow` use the
//! engine's Rust API.

mod audit;
mod backup;
mod client;
mod moves;
mod process;
mod workflow;
mod workload;

pub use audit::{read_sessions, wait_for_recovery};
pub use backup::{delete_backup, run_drills};
pub use process::run_engine;
pub use workload::run_workload;
