//! The replicated store as a serving process sees it.

use std::io;
use std::path::Path;
use std::time::Duration;

use futures::future::BoxFuture;
use quirelog_format::ShardId;

use crate::control::{ControlReply, ControlRequest, NodeId};
use crate::replica_summary::ReplicaSummary;
use crate::shard::{Command, KnownHistory, Query, Receipt, Rejection, Reply};

pub type StoreFuture<T> = BoxFuture<'static, Result<T, StoreError>>;
/// Writes histories, by `ShardId`, to the bucket, and resolves to whether they are durable. Each call implies the earlier ones.
pub type ReceiptPublisher = Box<dyn Fn(&[KnownHistory]) -> BoxFuture<'static, bool> + Send + Sync>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The state machine's answer. An earlier copy of a resent command may have had a different one.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// No leader answered before the timeout. A command may have been applied, or may be applied later.
    #[error("store is unavailable: {0}")]
    Unavailable(String),
}

/// Finds leaders, batches, and resends until a timeout, so a command can be applied more than once.
///
/// Each method enqueues its request before it returns, whether or not the future is polled. Commands for one shard
/// are sent, and resent, in call order, except `Open` and `Stage`: those move many bytes and travel separately, so
/// await their replies before sending a command that depends on them.
pub trait Store: Send + Sync + 'static {
    /// Resolves once the command is on a quorum's disks and has been applied.
    fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply>;

    /// Linearizable: the answer reflects every command that was acknowledged before this call.
    fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply>;

    fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply>;

    /// A hint to send the commits and epoch checks that wait for a larger batch at once.
    fn expedite_calls(&self) {}

    /// Makes `shard` refuse every later call unless its history includes `receipt`, as it does for the receipts of
    /// this store's own commands. The default is for a store that cannot be rolled back.
    fn require_receipt(&self, _shard: ShardId, _receipt: Receipt) {}

    /// What `shard` has acknowledged to this store, or must include because of `require_receipt`.
    fn get_known_history(&self, _shard: ShardId) -> KnownHistory {
        KnownHistory::default()
    }

    /// The longest time that one of the last completed commands waited for its receipt to be recorded.
    fn get_receipt_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// As `Transport::read_tcp_statistics`. The default is for a store without a network.
    fn read_tcp_statistics(&self) -> Option<String> {
        None
    }

    /// Requires the receipts that an earlier process left in the file at `path`, and from now on writes each new one there
    /// before its call completes. While that or the sync fails or is slow, `publish` gets them too. Returns the last receipt from a
    /// marker that the file holds for each shard. Call it once. The default is for a store that cannot be rolled back.
    fn attach_receipt_file(&self, _path: &Path, _publish: ReceiptPublisher) -> io::Result<Vec<Receipt>> {
        Ok(Vec::new())
    }

    /// Asks store node `node` at `address` for its release. The default is for a store without nodes.
    fn fetch_node_version(&self, _node: NodeId, address: String) -> StoreFuture<String> {
        Box::pin(std::future::ready(Err(StoreError::Unavailable(format!("no store node is at {address}")))))
    }

    /// Asks store node `node` at `address` for the version of its map. It has no default, because a wrapper that omitted it
    /// would hide the survivor of a forced recovery.
    fn fetch_map_version(&self, node: NodeId, address: String) -> StoreFuture<u64>;

    /// Asks store node `node` at `address` which replicas it holds. The map has only the intended placement, which a
    /// drain changes before any data has moved. The default is for a store without nodes.
    fn list_replicas(&self, _node: NodeId, address: String) -> StoreFuture<Vec<ReplicaSummary>> {
        Box::pin(std::future::ready(Err(StoreError::Unavailable(format!("no store node is at {address}")))))
    }
}
