//! Cluster-wide routes: status, the session list, and the operator's changes to membership and to the hot budget.

use std::time::Duration;

use futures::future::{join, join_all};
use http::Uri;
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, Outcome, Result};
use quirelog_protocol::StoreError;
use quirelog_protocol::control::{
    ChangeSubject, ClusterMap, ControlCommand, ControlReply, ControlRequest, NodeId, ServerId, StoreInfo,
};
use quirelog_protocol::shard::{Precondition, Query, Rejection, Reply, RetentionChange, ShardUsage};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::change_sequence::{change_in_sequence, resolve_sequence, serve_allocation};
use super::node_status::{merge_probes, probe_nodes};
use super::request::parse_body;
use super::{Response, Route, Router, build_json_response, sessions, slot_map, workflow_search, workflows};
use crate::security::SessionPrefix;

/// The status is most useful while a shard is down, so it does not wait out the store client's timeout.
const USAGE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewStore {
    id: std::num::NonZeroU64,
    address: String,
    #[serde(default)]
    zone: String,
}

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct HotBudget {
    hot_budget_bytes: std::num::NonZeroU64,
}

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupSettings {
    /// 0 turns the backup off and deletes it.
    retention_ms: u64,
}

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ClusterVersion {
    cluster_version: u32,
}

pub async fn handle_request(
    router: &Router,
    route: Route,
    uri: &Uri,
    body: &[u8],
    prefix: SessionPrefix,
    change_sequence: Option<u64>,
) -> Result<Response> {
    let engine = &*router.engine;
    let decode_name = || route.decode_parameter(uri.path(), "{name}").map(String::from);
    let describe_result = || build_json_response(&describe_map(&engine.membership.get_routes().map));
    if route.is_sequenced_change() || matches!(route, Route::SetClusterVersion | Route::ReleaseWorkflows) {
        engine.rollback_detector.wait_for_current_cluster().await?;
    }
    let (subject, command) = match route {
        Route::ListSessions => return sessions::list_sessions(engine, uri, prefix).await,
        Route::SearchWorkflows => return workflow_search::search_workflows(router, uri, prefix).await,
        Route::GetSlotMap => return slot_map::get_slot_map(engine, uri),
        Route::GetCluster => return get_cluster_status(router).await,
        Route::DescribeProcess => return Ok(build_json_response(&router.peers.describe_process())),
        Route::ValidateStart => return workflows::validate_start(router, body),
        Route::GetStore => return get_store_status(engine, &decode_name()?).await,
        Route::ConfigureBackup => {
            let BackupSettings { retention_ms } = parse_body(body)?;
            let sequence = resolve_sequence(engine, change_sequence).await?;
            let precondition = sequence
                .map(|sequence| Precondition::NoLaterRetentionChange(RetentionChange { sequence, retention_ms }));
            engine.configure_backup(retention_ms, precondition).await?;
            return Ok(build_json_response(&json!(engine.fetch_backup_status().await)));
        }
        Route::ReleaseWorkflows => {
            engine.release_workflows().await?;
            return Ok(build_json_response(&json!({})));
        }
        Route::AllocateChangeSequence => return serve_allocation(engine).await,
        Route::SetHotBudget => {
            let hot_budget_bytes = parse_body::<HotBudget>(body)?.hot_budget_bytes.get();
            (ChangeSubject::HotBudget, ControlCommand::SetHotBudget { hot_budget_bytes })
        }
        // The version never falls, so a late copy undoes nothing.
        Route::SetClusterVersion => {
            let command = ControlCommand::SetClusterVersion(parse_body::<ClusterVersion>(body)?.cluster_version);
            return change_cluster(engine, command).await.map(|_| describe_result());
        }
        Route::AddStore => {
            let NewStore { id, address, zone } = parse_body(body)?;
            let info = StoreInfo { name: decode_name()?, address, zone, is_draining: false };
            (ChangeSubject::Store(decode_name()?), ControlCommand::AddStore { node: NodeId(id.get()), info })
        }
        Route::DrainStore | Route::RemoveStore => {
            let build_command =
                if route == Route::DrainStore { ControlCommand::DrainStore } else { ControlCommand::RemoveStore };
            (ChangeSubject::Store(decode_name()?), build_command(find_store(engine, &decode_name()?)?))
        }
        Route::DrainServer | Route::RemoveServer => {
            let build_command =
                if route == Route::DrainServer { ControlCommand::DrainServer } else { ControlCommand::RemoveServer };
            (ChangeSubject::Server(decode_name()?), build_command(find_server(engine, &decode_name()?)?))
        }
        _ => return Err(route.reject_dispatch()),
    };
    change_in_sequence(engine, subject, change_sequence, command).await?;
    Ok(describe_result())
}

/// Returns the version of the resulting map, by which this process then routes.
pub async fn change_cluster(engine: &Engine, command: ControlCommand) -> Result<u64> {
    // The control group remembers a refusal only by its sequence. Without one, a late copy of the command is judged again.
    let refusal_outcome =
        if matches!(command, ControlCommand::Sequenced { .. }) { Outcome::NotCommitted } else { Outcome::Unknown };
    match engine.store.call_control(ControlRequest::Change(command)).await {
        Ok(ControlReply::Map(map)) => {
            if map.cluster_version > engine.membership.get_routes().map.cluster_version {
                // The store client refuses the new version's commands until its own map has that version.
                let _ = engine.store.call_control(ControlRequest::WatchMap { known_version: map.version - 1 }).await;
            }
            engine.membership.update_map(map.clone());
            Ok(map.version)
        }
        Ok(_) => Err(Error::from_unexpected_reply("Change")),
        Err(StoreError::Rejected(rejection @ Rejection::SequenceUnallocated)) => {
            Err(StoreError::Unavailable(rejection.to_string()).into())
        }
        Err(StoreError::Rejected(rejection)) if rejection != Rejection::Superseded => {
            Err(Error::invalid_request(rejection.to_string()).with_outcome(refusal_outcome))
        }
        Err(error) => Err(error.into()),
    }
}

pub fn find_server(engine: &Engine, name: &str) -> Result<ServerId> {
    let routes = engine.membership.get_routes();
    let server = routes.map.servers.iter().find(|(_, info)| info.name == name);
    server.map(|(id, _)| *id).ok_or_else(|| Error::not_found(format!("no serving process is named {name:?}")))
}

fn find_store(engine: &Engine, name: &str) -> Result<NodeId> {
    let routes = engine.membership.get_routes();
    let store = routes.map.stores.iter().find(|(_, info)| info.name == name);
    store.map(|(id, _)| *id).ok_or_else(|| Error::not_found(format!("no store node is named {name:?}")))
}

async fn get_store_status(engine: &Engine, name: &str) -> Result<Response> {
    let node = find_store(engine, name)?;
    let address = engine.membership.get_routes().map.stores.get(&node).map(|info| info.address.clone());
    let address = address.ok_or_else(|| Error::not_found(format!("store node {name:?} was removed")))?;
    let held_replica_count = engine.store.count_replicas(node, address).await?;
    Ok(build_json_response(&json!({"name": name, "held_replica_count": held_replica_count})))
}

async fn get_cluster_status(router: &Router) -> Result<Response> {
    let map = router.engine.membership.get_routes().map.clone();
    let (mut status, probes) = join(describe_cluster(&router.engine, &map), probe_nodes(router, &map)).await;
    merge_probes(&mut status["nodes"], &probes);
    Ok(build_json_response(&status))
}

async fn describe_cluster(engine: &Engine, map: &ClusterMap) -> Value {
    let queries = engine.list_shards().map(|shard| timeout(USAGE_TIMEOUT, engine.store.query(shard, Query::GetUsage)));
    let (mut usages, mut shards, mut unavailable_shards) = (Vec::new(), Vec::new(), Vec::new());
    let (replies, backup) = join(join_all(queries), engine.fetch_backup_status()).await;
    for (shard, reply) in engine.list_shards().zip(replies) {
        match reply {
            Ok(Ok(Reply::Usage(usage))) => {
                let ShardUsage { hot_bytes, hot_budget_bytes, promotion_backlog_bytes, .. } = usage;
                shards.push(json!({
                    "shard": shard,
                    "hot_bytes": hot_bytes,
                    "hot_budget_bytes": hot_budget_bytes,
                    "enforced_hot_budget_bytes": hot_budget_bytes,
                    "promotion_backlog_bytes": promotion_backlog_bytes,
                }));
                usages.push(usage);
            }
            _ => unavailable_shards.push(shard),
        }
    }
    let sum = |get_field: fn(&ShardUsage) -> u64| json!(usages.iter().map(get_field).sum::<u64>());
    let mut status = describe_map(map);
    status["session_count"] = sum(|usage| usage.session_count);
    status["hot_bytes"] = sum(|usage| usage.hot_bytes);
    status["enforced_hot_budget_bytes"] = sum(|usage| usage.hot_budget_bytes);
    status["bulk_bytes"] = sum(|usage| usage.bulk_bytes);
    status["bulk_object_count"] = sum(|usage| usage.bulk_object_count);
    status["garbage_object_count"] = sum(|usage| usage.garbage_object_count);
    status["promotion_backlog_bytes"] = sum(|usage| usage.promotion_backlog_bytes);
    status["backup"] = json!(backup);
    status["shards"] = json!(shards);
    status["unavailable_shards"] = json!(unavailable_shards);
    status
}

fn describe_map(map: &ClusterMap) -> Value {
    let servers = map.servers.iter().map(|(id, info)| {
        let slot_count = map.slots.iter().filter(|slot| slot.server == Some(*id)).count();
        json!({
            "name": info.name,
            "role": "server",
            "url": info.url,
            "is_draining": info.is_draining,
            "slot_count": slot_count,
        })
    });
    let stores = map.stores.iter().map(|(id, info)| {
        let replica_count = map.shard_replicas.iter().filter(|replicas| replicas.contains(id)).count();
        json!({
            "name": info.name,
            "role": "store",
            "id": id,
            "address": info.address,
            "zone": info.zone,
            "is_draining": info.is_draining,
            "replica_count": replica_count,
        })
    });
    let mut nodes: Vec<_> = servers.chain(stores).collect();
    nodes.sort_by_cached_key(|node| (node["role"].to_string(), node["name"].to_string()));
    json!({
        "cluster_id": format!("{:016x}", map.settings.cluster_id.0),
        "map_version": map.version,
        "cluster_version": map.cluster_version,
        "shard_count": map.settings.shard_count,
        "hot_budget_bytes": map.settings.hot_budget_bytes,
        "promotion_threshold_bytes": map.settings.promotion_threshold_bytes,
        "nodes": nodes,
    })
}
