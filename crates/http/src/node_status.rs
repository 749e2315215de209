//! Asks each node of the cluster map whether it is alive, and what it runs.

use std::time::Duration;

use futures::future::{join, join_all};
use quirelog_protocol::control::ClusterMap;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::Router;

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// For each node, its `name` and `role`, and the fields that `merge_probes` adds to its description.
pub async fn probe_nodes(router: &Router, map: &ClusterMap) -> Vec<Value> {
    let servers = map.servers.iter().map(|(&id, info)| async move {
        let probe = timeout(PROBE_TIMEOUT, router.peers.fetch_description(id, &info.url)).await;
        let process = probe.ok().and_then(Result::ok);
        let process = process.as_ref();
        json!({
            "name": info.name,
            "role": "server",
            "is_alive": process.is_some(),
            "version": process.map(|process| &process.version),
            "application_version": process.map(|process| &process.release.application_version),
            "build_id": process.map(|process| &process.release.build_id),
            "schema_version": process.map(|process| process.schema_version),
        })
    });
    let stores = map.stores.iter().map(|(&node, info)| async move {
        let probe = timeout(PROBE_TIMEOUT, router.engine.store.fetch_node_version(node, info.address.clone())).await;
        let version = probe.ok().and_then(Result::ok);
        json!({"name": info.name, "role": "store", "is_alive": version.is_some(), "version": version})
    });
    let (servers, stores) = join(join_all(servers), join_all(stores)).await;
    [servers, stores].concat()
}

pub fn merge_probes(nodes: &mut Value, probes: &[Value]) {
    for node in nodes.as_array_mut().into_iter().flatten() {
        let probe = probes.iter().find(|probe| probe["name"] == node["name"] && probe["role"] == node["role"]);
        for (field, value) in probe.and_then(Value::as_object).into_iter().flatten() {
            node[field] = value.clone();
        }
    }
}
