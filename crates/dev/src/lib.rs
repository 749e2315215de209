//! Starts a local cluster, one process per node, on loopback. `quirelog dev`, the tests and the benchmark use it.

mod cluster;
mod layout;
mod node;
mod options;
mod ports;

pub use cluster::{LocalCluster, find_quirelog_binary, run_dev_cluster};
pub use node::{Node, Role};
pub use options::DevOptions;
pub use rustix::process::Signal;
