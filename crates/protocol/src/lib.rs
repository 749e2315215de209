//! The messages between serving processes and store nodes, and the means to exchange them.

pub mod codec;
pub mod control;
pub mod envelope;
pub mod net;
pub mod shard;
mod store;

pub use store::{Store, StoreError, StoreFuture};
