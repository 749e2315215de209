//! The store node: sharded Raft on one log.

pub mod disk;
mod options;
pub mod storage;

pub use options::{FoundingMember, InitOptions, StoreOptions};

/// Runs a store node until a shutdown signal or a fatal error.
pub async fn run_store_node(_options: StoreOptions) -> anyhow::Result<()> {
    todo!()
}

/// Formats the data directory of a founding member of a new cluster.
pub fn initialize_store(_options: InitOptions) -> anyhow::Result<()> {
    todo!()
}
