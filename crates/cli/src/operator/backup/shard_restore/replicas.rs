//! Asks the store nodes for their replicas of a shard, and has one create the first again.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use quirelog_format::ShardId;
use quirelog_protocol::control::{ClusterMap, NodeId};
use quirelog_protocol::envelope::GroupId;
use quirelog_protocol::shard::ShardFounding;
use quirelog_protocol::{Store, StoreClient};
use tokio::time::{Instant, sleep};

const FOUNDER_TIMEOUT: Duration = Duration::from_secs(10);
const VOTER_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

fn get_address(map: &ClusterMap, node: NodeId) -> String {
    map.stores.get(&node).map(|info| info.address.clone()).unwrap_or_default()
}

/// Returns one line for each node that holds a replica of `shard`. If none does, every node of the map must have answered: only
/// the operator can say that a silent one is lost, by replacing or removing it.
pub async fn list_holders(store: &StoreClient, shard: ShardId) -> anyhow::Result<Vec<String>> {
    let map = store.watch_map().borrow().clone();
    let replies =
        join_all(map.stores.iter().map(|(&node, info)| store.find_replica(node, info.address.clone(), shard)));
    let (mut holders, mut silent_nodes) = (Vec::new(), Vec::new());
    for ((node, info), reply) in map.stores.iter().zip(replies.await) {
        match reply {
            Ok(replica) => holders.extend(replica.map(|replica| format!("{} (node {}) {replica}", info.name, node.0))),
            Err(error) => silent_nodes.push(format!("{} (node {}): {error}", info.name, node.0)),
        }
    }
    ensure!(
        silent_nodes.is_empty() || !holders.is_empty(),
        "a store node that does not answer may hold a replica of shard {shard}: {}. If its disk is lost, start it on an empty \
         directory, or run `quirelog cluster remove`",
        silent_nodes.join("; ")
    );
    Ok(holders)
}

pub async fn check_absence(store: &StoreClient, shard: ShardId) -> anyhow::Result<()> {
    let holders = list_holders(store, shard).await?;
    ensure!(holders.is_empty(), "shard {shard} has a replica again: {}", holders.join("; "));
    Ok(())
}

/// The founder is the lowest node of the placement, so that two commands at the same time choose the same one.
pub async fn found_shard(store: &StoreClient, founding: ShardFounding) -> anyhow::Result<()> {
    let (shard, deadline) = (founding.shard, Instant::now() + FOUNDER_TIMEOUT);
    loop {
        check_absence(store, shard).await?;
        let map = store.watch_map().borrow().clone();
        let node = map.shard_replicas[usize::from(shard.0)].iter().copied().min();
        let node = node.with_context(|| format!("no store node has room for shard {shard}"))?;
        match store.found_shard(node, get_address(&map, node), founding).await {
            // A node that has just started refuses until it has the cluster map.
            Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            result => return Ok(result?),
        }
    }
}

/// Returns once the shard's leader has the nodes of the placement as its voters.
pub async fn wait_for_voters(store: &StoreClient, shard: ShardId) -> anyhow::Result<()> {
    let deadline = Instant::now() + VOTER_TIMEOUT;
    loop {
        let map = store.watch_map().borrow().clone();
        let placement = &map.shard_replicas[usize::from(shard.0)];
        let listings = join_all(placement.iter().map(|&node| store.list_replicas(node, get_address(&map, node)))).await;
        let mut replicas = listings.into_iter().flatten().flatten();
        let leader = replicas.find(|replica| replica.group == GroupId::Shard(shard) && replica.is_leader);
        if leader.is_some_and(|leader| placement.iter().all(|node| leader.voters.contains(node))) {
            return Ok(());
        }
        let ids = Vec::from_iter(placement.iter().map(|node| node.0));
        ensure!(
            Instant::now() < deadline,
            "the nodes {ids:?} have not all joined shard {shard} within {VOTER_TIMEOUT:?}"
        );
        sleep(POLL_INTERVAL).await;
    }
}
