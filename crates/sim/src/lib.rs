//! Runs the production store nodes, store client and page layer on one thread, under faults that a seed determines,
//! and checks the promises. docs/simulator.md is the manual.

mod bit_flips;
mod checker;
mod cluster;
mod environment;
mod fault_plan;
mod panics;
mod report;
mod scenario;
mod server;
mod store_node;

use std::sync::Arc;

pub use report::{Check, Counts, Report, Violation};

use crate::cluster::Cluster;
use crate::environment::World;

/// Runs one simulation on this thread, with the defect that `quirelog_faults` has enabled for it, if any.
pub fn run_seed(seed: u64) -> Report {
    let world = Arc::new(World::new(seed));
    panics::record_panics(&world, || Cluster::new(world.clone()).run());
    world.finish()
}
