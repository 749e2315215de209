//! The cluster's nodes, whether each is alive and what it runs, and the use of both tiers.

use std::time::Duration;

use futures::future::{join, join_all, join4};
use quirelog_api::cluster::{
    ClusterDescription, ClusterStatus, GroupStatus, Node, ServerNode, ServerProbe, ShardStatus, StoreNode, StoreProbe,
};
use quirelog_engine::Engine;
use quirelog_engine::error::Result;
use quirelog_format::ShardId;
use quirelog_protocol::control::{ClusterMap, NodeId, ServerId};
use quirelog_protocol::shard::{Query, Reply, ShardUsage};
use tokio::time::timeout;

use crate::authorization::Grant;
use crate::group_status::describe_groups;
use crate::operation::Operation;
use crate::service::SessionService;

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The status is most useful while a shard is down, so it does not wait out the store client's timeout.
const USAGE_TIMEOUT: Duration = Duration::from_secs(3);

impl SessionService {
    pub async fn get_cluster_status(&self, grant: &Grant) -> Result<ClusterStatus> {
        grant.check_access(Operation::GetCluster.get_access())?;
        let engine = &*self.engine;
        let map = engine.membership.get_routes().map.clone();
        let queries = join_all(engine.list_shards().map(|shard| fetch_usage(engine, shard)));
        let (usages, backup, nodes, groups) =
            join4(queries, engine.fetch_backup_status(), self.probe_nodes(&map), fetch_groups(engine, &map)).await;
        let (mut shards, mut unavailable_shards) = (Vec::new(), Vec::new());
        for (ShardId(shard), usage) in engine.list_shards().zip(&usages) {
            match usage {
                Some(usage) => shards.push(ShardStatus {
                    shard,
                    hot_bytes: usage.hot_bytes,
                    hot_budget_bytes: usage.hot_budget_bytes,
                    enforced_hot_budget_bytes: usage.hot_budget_bytes,
                    promotion_backlog_bytes: usage.promotion_backlog_bytes,
                }),
                None => unavailable_shards.push(shard),
            }
        }
        let sum_field = |get_field: fn(&ShardUsage) -> u64| usages.iter().flatten().map(get_field).sum();
        Ok(ClusterStatus {
            description: build_description(&map, nodes),
            session_count: sum_field(|usage| usage.session_count),
            hot_bytes: sum_field(|usage| usage.hot_bytes),
            enforced_hot_budget_bytes: sum_field(|usage| usage.hot_budget_bytes),
            bulk_bytes: sum_field(|usage| usage.bulk_bytes),
            bulk_object_count: sum_field(|usage| usage.bulk_object_count),
            garbage_object_count: sum_field(|usage| usage.garbage_object_count),
            promotion_backlog_bytes: sum_field(|usage| usage.promotion_backlog_bytes),
            backup,
            shards,
            unavailable_shards,
            groups,
        })
    }

    async fn probe_nodes(&self, map: &ClusterMap) -> Vec<Node> {
        let servers = map.servers.iter().map(|(&id, info)| async move {
            let probe = match timeout(PROBE_TIMEOUT, self.peers.fetch_description(id, &info.url)).await {
                Ok(Ok(process)) => ServerProbe {
                    is_alive: true,
                    version: Some(process.version),
                    application_version: process.release.application_version,
                    build_id: process.release.build_id,
                    schema_version: Some(process.schema_version),
                },
                _ => ServerProbe::default(),
            };
            describe_server(map, id, Some(probe))
        });
        let stores = map.stores.iter().map(|(&id, info)| async move {
            let reply = timeout(PROBE_TIMEOUT, self.engine.store.fetch_node_version(id, info.address.clone())).await;
            let version = reply.ok().and_then(Result::ok);
            describe_store(map, id, Some(StoreProbe { is_alive: version.is_some(), version }))
        });
        let (servers, stores) = join(join_all(servers), join_all(stores)).await;
        [servers, stores].concat()
    }
}

async fn fetch_groups(engine: &Engine, map: &ClusterMap) -> Vec<GroupStatus> {
    let requests = map.stores.iter().map(|(&node, info)| async move {
        Some((node, timeout(PROBE_TIMEOUT, engine.store.list_replicas(node, info.address.clone())).await.ok()?.ok()?))
    });
    describe_groups(map, &join_all(requests).await.into_iter().flatten().collect())
}

async fn fetch_usage(engine: &Engine, shard: ShardId) -> Option<ShardUsage> {
    match timeout(USAGE_TIMEOUT, engine.store.query(shard, Query::GetUsage)).await {
        Ok(Ok(Reply::Usage(usage))) => Some(usage),
        _ => None,
    }
}

/// Describes the map by which this process routes, without asking any node.
pub fn describe_cluster(engine: &Engine) -> ClusterDescription {
    let map = &engine.membership.get_routes().map;
    let servers = map.servers.keys().map(|&id| describe_server(map, id, None));
    build_description(map, servers.chain(map.stores.keys().map(|&id| describe_store(map, id, None))).collect())
}

fn build_description(map: &ClusterMap, mut nodes: Vec<Node>) -> ClusterDescription {
    nodes.sort_by_cached_key(|node| match node {
        Node::Server(server) => (0, server.name.clone()),
        Node::Store(store) => (1, store.name.clone()),
    });
    ClusterDescription {
        cluster_id: format!("{:016x}", map.settings.cluster_id.0),
        map_version: map.version,
        cluster_version: map.cluster_version,
        shard_count: map.settings.shard_count,
        replica_count: map.replica_count.get(),
        hot_budget_bytes: map.settings.hot_budget_bytes,
        promotion_threshold_bytes: map.settings.promotion_threshold_bytes,
        nodes,
    }
}

fn describe_server(map: &ClusterMap, id: ServerId, probe: Option<ServerProbe>) -> Node {
    let info = &map.servers[&id];
    Node::Server(ServerNode {
        name: info.name.clone(),
        url: info.url.clone(),
        zone: map.get_server_zone(id).to_owned(),
        is_draining: info.is_draining,
        slot_count: map.slots.iter().filter(|slot| slot.server == Some(id)).count(),
        probe,
    })
}

fn describe_store(map: &ClusterMap, id: NodeId, probe: Option<StoreProbe>) -> Node {
    let info = &map.stores[&id];
    Node::Store(StoreNode {
        name: info.name.clone(),
        id: id.0,
        address: info.address.clone(),
        zone: info.zone.clone(),
        is_draining: info.is_draining,
        replica_count: map.shard_replicas.iter().filter(|replicas| replicas.contains(&id)).count(),
        has_control_replica: map.control_replicas.contains(&id),
        probe,
    })
}
