//! Keeps the two sides of a forced recovery from both serving a shard.
//!
//! The marker names a new generation before its sessions open, for long enough that every process that reaches the bucket stops
//! using the nodes that the recovery has replaced.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join_all, ready, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use quirelog_format::{Epoch, ShardId, get_generation};
use quirelog_protocol::control::{ClusterMap, NodeId};
use quirelog_protocol::shard::Receipt;
use tokio::time::{sleep, timeout};

use super::monitor::SHARD_TIMEOUT;
use super::{RollbackDetector, ShardStatus};
use crate::cluster_metadata::Marker;
use crate::error::{Error, Result};

const GENERATION_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl RollbackDetector {
    /// Waits until no other history of `shard` than that of `epoch` can be the current one.
    pub async fn wait_for_generation(&self, shard: ShardId, epoch: Epoch) -> Result<()> {
        self.wait_until_open(shard, get_generation(epoch.0)).await
    }

    /// The value of `Step::get_restore_time_ms`, after `wait_for_generation`. It is `now_ms` if no marker has shown that generation.
    pub fn find_restore_time_ms(&self, shard: ShardId, epoch: Epoch, now_ms: u64) -> Option<u64> {
        let record = self.status.borrow().shards[usize::from(shard.0)].marker_record;
        match get_generation(epoch.0) {
            0 => None,
            generation if generation == record.open_generation => record.opened_at_ms,
            _ => Some(now_ms),
        }
    }

    /// For a query that opens no session. Waits until nodes that a forced recovery has replaced would refuse it.
    pub async fn wait_for_current_history(&self, shard: ShardId) -> Result<()> {
        self.wait_until_open(shard, 0).await
    }

    /// For an operator's change. The control group has no receipt, so only the shards and the survivors show that its nodes
    /// were replaced.
    pub async fn wait_for_current_cluster(&self) -> Result<()> {
        try_join_all(self.list_shards().map(|shard| self.wait_for_current_history(shard))).await?;
        let map = self.verifier.fetch_map().await.map_err(|error| Error::unavailable(error.to_string()))?;
        // A replaced shard may have no leader to report the rollback.
        let is_replaced = |shard: &ShardStatus| {
            shard.recorded_generation
                > if shard.is_rolled_back { 0 } else { shard.generation.max(get_generation(map.version)) }
        };
        if let Some(index) = self.status.borrow().shards.iter().position(is_replaced) {
            return Err(Error::unavailable(format!(
                "shard {index} lacks the history of a forced recovery, so the control group may have been replaced too"
            )));
        }
        self.check_control_group(&map).await
    }

    /// Lost nodes with a majority of no shard leave no trace in the marker. Each shard then needs a survivor, whose map has
    /// a later generation.
    async fn check_control_group(&self, map: &ClusterMap) -> Result<()> {
        let has_control_replicas = |nodes: &Vec<NodeId>| map.control_replicas.iter().all(|node| nodes.contains(node));
        if map.shard_replicas.iter().any(has_control_replicas) {
            return Ok(());
        }
        // The shards are asked first, so a survivor that has started in time to serve one answers the later request too.
        let mut polls: FuturesUnordered<_> = self.list_shards().map(|shard| self.probe_shard(shard)).collect();
        let has_shard_answered = timeout(SHARD_TIMEOUT, polls.by_ref().any(ready)).await == Ok(true);
        let requests = map.stores.iter().map(|(&node, info)| {
            let request = timeout(SHARD_TIMEOUT, self.store.fetch_map_version(node, info.address.clone()));
            request.map(move |result| Some((node, get_generation(result.ok()?.ok()?))))
        });
        let generations: BTreeMap<_, _> = join_all(requests).await.into_iter().flatten().collect();
        if let Some((node, _)) = generations.iter().find(|(_, generation)| **generation > get_generation(map.version)) {
            return Err(Error::unavailable(format!(
                "a forced recovery has replaced the control group that this process uses, according to store node {}; stop \
                 the lost nodes",
                node.0
            )));
        }
        if has_shard_answered || has_control_replicas(&generations.into_keys().collect()) {
            return Ok(());
        }
        Err(Error::unavailable(
            "no shard answers and a node of the control group is absent, which may be the survivor of a forced recovery",
        ))
    }

    async fn wait_until_open(&self, shard: ShardId, generation: u64) -> Result<()> {
        let wait = async {
            while !self.is_generation_open(shard, generation).await {
                sleep(RETRY_DELAY).await;
            }
        };
        timeout(GENERATION_TIMEOUT, wait).await.map_err(|_| {
            Error::unavailable(match &self.status.borrow().marker {
                Ok(_) => format!("the forced recovery of shard {shard} is not yet recorded in the bucket"),
                Err(error) => {
                    format!("only the marker can show whether a forced recovery has replaced shard {shard}: {error}")
                }
            })
        })
    }

    async fn is_generation_open(&self, shard: ShardId, generation: u64) -> bool {
        let index = usize::from(shard.0);
        let is_recorded = {
            let status = self.status.borrow();
            let is_recorded = status.shards[index].recorded_generation >= generation;
            match &status.marker {
                Ok(marker) => return marker.shards[index].open_generation >= generation,
                Err(_) if status.has_read_marker && is_recorded => return true,
                Err(_) if status.shards[index].checked_generation >= Some(generation) => return true,
                Err(_) => is_recorded,
            }
        };
        // A process that has read the marker would have stopped a replaced group.
        let is_open = self.fetch_history_status(shard).await.is_some_and(|status| {
            status.recorded_generation >= Some(generation) || (is_recorded && !status.has_absent_voter)
        });
        if is_open {
            self.status.send_modify(|status| status.shards[index].checked_generation = Some(generation));
        }
        is_open
    }

    /// The highest generation of `shard` in a marker that this process has read.
    pub fn get_recorded_generation(&self, shard: ShardId) -> u64 {
        self.status.borrow().shards.get(usize::from(shard.0)).map_or(0, |status| status.recorded_generation)
    }

    /// `receipts` are a marker's, by `ShardId`.
    pub(super) fn record_generations(&self, receipts: impl IntoIterator<Item = Receipt>) {
        self.status.send_modify(|status| {
            for (shard, receipt) in status.shards.iter_mut().zip(receipts) {
                shard.recorded_generation = shard.recorded_generation.max(receipt.generation);
            }
        });
    }

    /// Returns the last receipt of `shard`, if its generation is the highest that a marker has named.
    pub(super) fn get_receipt_of_recorded_generation(&self, shard: ShardId) -> Option<Receipt> {
        let status = self.status.borrow().shards[usize::from(shard.0)];
        status.receipt.filter(|receipt| receipt.generation == status.recorded_generation)
    }

    /// Whether the last answer of a shard had a later generation than `marker` has.
    pub(super) fn has_unrecorded_generation(&self, marker: &Marker) -> bool {
        let status = self.status.borrow();
        status.shards.iter().zip(&marker.shards).any(|(shard, record)| shard.generation > record.receipt.generation)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use quirelog_protocol::control::{ControlReply, ControlRequest};
    use quirelog_protocol::shard::{Command, Query, Reply};
    use quirelog_protocol::{Store, StoreFuture};
    use quirelog_state::MemoryStore;

    use super::*;

    /// Each shard answers a millisecond later than the one before it.
    #[derive(Default)]
    struct StaggeredStore(MemoryStore);

    fn delay_reply(shard: ShardId, reply: StoreFuture<Reply>) -> StoreFuture<Reply> {
        Box::pin(sleep(Duration::from_millis(1 + u64::from(shard.0))).then(|()| reply))
    }

    impl Store for StaggeredStore {
        fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
            delay_reply(shard, self.0.submit(shard, command))
        }

        fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
            delay_reply(shard, self.0.query(shard, query))
        }

        fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply> {
            self.0.call_control(request)
        }

        fn fetch_map_version(&self, node: NodeId, address: String) -> StoreFuture<u64> {
            self.0.fetch_map_version(node, address)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn check_of_the_control_group_leaves_no_shard_listed_as_unavailable() {
        let store = Arc::new(StaggeredStore::default());
        let detector =
            RollbackDetector::create_for_tool(store.clone(), Arc::new(InMemory::new()), store.0.get_settings());
        join_all(detector.list_shards().map(|shard| detector.poll_shard(shard))).await;
        let map = detector.verifier.fetch_map().await.unwrap();
        let map = ClusterMap { control_replicas: vec![NodeId(u32::MAX as _)], ..ClusterMap::clone(&map) };
        detector.check_control_group(&map).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        assert_eq!(detector.list_unavailable_shards(), []);
    }
}
