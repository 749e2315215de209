//! Lets a shard reject the reports of a process that has missed a move, because it cannot reach the control group.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::ShardId;
use quirelog_protocol::control::{ControlReply, ControlRequest, NodeId};
use quirelog_protocol::replica_summary::ReplicaSummary;
use quirelog_protocol::shard::{Command, KnownHistory, LocationVersion, Query, Receipt, Reply};
use quirelog_protocol::{Store, StoreFuture};

/// `RollbackDetector` attaches the receipt file to `store` itself.
pub(super) struct FencedStore {
    pub store: Arc<dyn Store>,
    pub confirmed_version: Arc<Mutex<Option<LocationVersion>>>,
}

impl Store for FencedStore {
    fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
        self.store.submit(shard, command.bind_to_location(|| *self.confirmed_version.lock()))
    }

    fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
        self.store.query(shard, query)
    }

    fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply> {
        self.store.call_control(request)
    }

    fn require_receipt(&self, shard: ShardId, receipt: Receipt) {
        self.store.require_receipt(shard, receipt);
    }

    fn get_known_history(&self, shard: ShardId) -> KnownHistory {
        self.store.get_known_history(shard)
    }

    fn expedite_calls(&self) {
        self.store.expedite_calls();
    }

    fn get_receipt_delay(&self) -> Duration {
        self.store.get_receipt_delay()
    }

    fn fetch_node_version(&self, node: NodeId, address: String) -> StoreFuture<String> {
        self.store.fetch_node_version(node, address)
    }

    fn list_replicas(&self, node: NodeId, address: String) -> StoreFuture<Vec<ReplicaSummary>> {
        self.store.list_replicas(node, address)
    }

    fn fetch_map_version(&self, node: NodeId, address: String) -> StoreFuture<u64> {
        self.store.fetch_map_version(node, address)
    }
}
