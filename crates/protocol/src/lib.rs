//! The messages between serving processes and store nodes, and the means to exchange them.

pub mod control;
pub mod shard;
mod store;

pub use store::{Store, StoreError, StoreFuture};
