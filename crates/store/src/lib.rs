//! The store node: sharded Raft on one log.
//!
//! Each layer uses only the ones before it: [`storage`] defines the disks, [`node`] is the core without I/O,
//! [`driver`] runs the core on tokio, and [`run_store_node`] adds files, threads and sockets.

pub mod disk;
pub mod driver;
pub mod memory;
pub mod node;
mod options;
mod runtime;
pub mod storage;

pub use node::RecoveryInput;
pub use options::{FoundingMember, InitOptions, RecoverOptions, StoreOptions, parse_hot_budget};
pub use runtime::{Survivor, initialize_store, run_store_node};
