//! The messages between serving processes and store nodes, and the means to exchange them.

mod client;
pub mod codec;
mod command_batch;
pub mod control;
pub mod crash;
pub mod disk_usage;
pub mod envelope;
pub mod heartbeat;
mod map_update;
pub mod migration_catalog;
pub mod net;
pub mod replica_summary;
pub mod shard;
mod store;
pub mod version;
pub mod worker_workflows;

pub use client::{StoreClient, StoreClientConfig};
pub use store::{ReceiptPublisher, Store, StoreError, StoreFuture};
