//! `quirelog cluster`.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use quirelog_client::{Client, Method, Request, encode_path_segment};
use quirelog_process::parse_duration;
use quirelog_protocol::control::AUTOMATIC_HOT_BUDGET;
use quirelog_store::parse_hot_budget;
use serde_json::{Value, json};

use super::connection::Connection;
use super::output::{format_items, format_object, start_progress};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const STATUS_FIELDS: &[&str] = &[
    "cluster_id",
    "cluster_version",
    "session_count",
    "hot_bytes",
    "hot_budget_bytes",
    "enforced_hot_budget_bytes",
    "bulk_bytes",
    "promotion_backlog_bytes",
    "shard_count",
    "replica_count",
    "moving_group_count",
    "unavailable_shards",
    "backup",
];

const SERVER_FIELDS: &[&str] = &[
    "name",
    "role",
    "is_alive",
    "version",
    "application_version",
    "build_id",
    "schema_version",
    "url",
    "slot_count",
    "is_draining",
];
const STORE_FIELDS: &[&str] = &[
    "name",
    "role",
    "is_alive",
    "version",
    "id",
    "address",
    "zone",
    "replica_count",
    "has_control_replica",
    "is_draining",
];

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Show the nodes and the use of both tiers
    Status,
    /// Show how many slots each serving process owns; with --json, the owner of each slot
    Slots,
    /// Move a store node's replicas, or a serving process's slots, to the other nodes
    Drain {
        name: String,
        /// Wait until the node holds nothing, and fail after this long
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        wait: Option<Duration>,
    },
    /// Remove a store node or a serving process
    Remove { name: String },
    /// Change the hot tier's budget for the whole cluster, counting one replica
    HotBudget {
        /// A size, or `auto` to follow the store nodes' disks
        #[arg(value_parser = parse_hot_budget)]
        size: u64,
    },
    /// Change the number of replicas of each shard, while the cluster serves
    ReplicaCount {
        /// 3, or 5 to survive two failures at once
        count: u8,
        /// Wait until every group has its replicas, and fail after this long
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        wait: Option<Duration>,
    },
    /// After a power loss, let the shards resume although the bucket is down. Use it only if no store disk was restored from a copy
    SkipBucketCheck,
    /// End an upgrade: enable the commands and formats of a protocol version. No node can be rolled back afterwards
    SetVersion { version: u32 },
}

pub async fn run_command(command: ClusterCommand, Connection { client, output }: &Connection) -> anyhow::Result<()> {
    let (reply, text) = match command {
        ClusterCommand::Status => {
            let status = client.get_cluster().await?;
            let text = format_status(&status);
            (status, text)
        }
        ClusterCommand::Slots => {
            let map = client.get_slot_map().await?;
            let count_slots = |index| map.owners.iter().flatten().filter(|&&owner| owner == Some(index)).count();
            let rows: Vec<_> = (0..)
                .zip(&map.urls)
                .map(|(index, url)| json!({"url": url, "slot_count": count_slots(index)}))
                .collect();
            (json!(map), format_items(rows.iter(), &["url", "slot_count"]))
        }
        ClusterCommand::Drain { name, wait } => {
            let path = format!("{}/drain", fetch_node_path(client, &name).await?);
            let reply = client.call(Request::new(Method::POST, path)).await?;
            match wait {
                Some(timeout) => (wait_until_drained(client, &name, timeout).await?, format!("drained {name}")),
                None => (reply, format!("draining {name}")),
            }
        }
        ClusterCommand::Remove { name } => {
            let request = Request::new(Method::DELETE, fetch_node_path(client, &name).await?);
            (client.call(request).await?, format!("removed {name}"))
        }
        ClusterCommand::SetVersion { version } => {
            (client.set_cluster_version(version).await?, format!("the cluster version is {version}"))
        }
        ClusterCommand::ReplicaCount { count, wait } => {
            let request = Request::new(Method::PUT, "/v1/cluster/replica_count");
            let reply: Value = client.call(request.with_body(json!({"replica_count": count}))).await?;
            match wait {
                Some(timeout) => (
                    wait_until_placed(client, &reply["map_version"], timeout).await?,
                    format!("the replica count is {count}"),
                ),
                None => (reply, format!("changing the replica count to {count}; see `quirelog cluster status`")),
            }
        }
        ClusterCommand::SkipBucketCheck => {
            let reply: Value = client.call(Request::new(Method::POST, "/v1/cluster/skip_bucket_check")).await?;
            let shards = &reply["unavailable_shards"];
            ensure!(
                *shards == json!([]),
                "shards {shards} still do not answer, or wait for a store node or the bucket; see `quirelog cluster status`"
            );
            (reply, "all shards answer".to_owned())
        }
        ClusterCommand::HotBudget { size } => {
            let request = Request::new(Method::PUT, "/v1/cluster/hot_budget");
            let size = Some(size).filter(|&size| size != AUTOMATIC_HOT_BUDGET);
            let reply = client.call(request.with_body(json!({"hot_budget_bytes": size}))).await?;
            let description = size.map_or("automatic".to_owned(), |size| ByteSize(size).to_string());
            (reply, format!("the hot budget is {description}"))
        }
    };
    output.print_message(&reply, text)
}

fn list_nodes(status: &Value) -> impl Iterator<Item = &Value> {
    status["nodes"].as_array().into_iter().flatten()
}

fn format_status(status: &Value) -> String {
    let format_role = |role, fields| format_items(list_nodes(status).filter(|node| node["role"] == role), fields);
    let servers = format_role("server", SERVER_FIELDS);
    let stores = format_role("store", STORE_FIELDS);
    let mut fields = status.clone();
    fields["backup"] = json!(super::backup::format_summary(&status["backup"]));
    fields["moving_group_count"] = json!(list_groups(status).filter(|group| is_moving(group)).count());
    let waits = list_groups(status).filter_map(format_wait);
    let awaited_nodes = list_nodes(status).filter(|node| {
        node["role"] == "store"
            && list_groups(status)
                .filter_map(|group| group["awaited_nodes"].as_array())
                .any(|names| names.contains(&node["name"]))
    });
    let sections = [format_object(&fields, STATUS_FIELDS), servers, stores].into_iter().chain(waits);
    sections.chain(awaited_nodes.map(|node| format_replacement(status, node))).collect::<Vec<_>>().join("\n\n")
}

fn list_groups(status: &Value) -> impl Iterator<Item = &Value> {
    status["groups"].as_array().into_iter().flatten()
}

fn is_moving(group: &Value) -> bool {
    group["is_placed"] == false && !group["leader"].is_null()
}

fn format_wait(group: &Value) -> Option<String> {
    let cause = group["wait_cause"].as_str()?;
    let name = group["shard"].as_u64().map_or("The control group".to_owned(), |shard| format!("Shard {shard}"));
    let nodes: Vec<_> = group["awaited_nodes"].as_array()?.iter().filter_map(Value::as_str).collect();
    Some(format!("{name} waits{}{}: {cause}", if nodes.is_empty() { "" } else { " for " }, nodes.join(", ")))
}

fn format_replacement(status: &Value, node: &Value) -> String {
    let [name, zone] = ["name", "zone"].map(|field| node[field].as_str().unwrap_or_default());
    let live_stores = list_nodes(status).filter(|other| other["role"] == "store" && other["is_alive"] == true);
    let peers: Vec<_> = live_stores.filter_map(|other| other["address"].as_str()).collect();
    format!(
        "Start {name}. If its disk is gone for good, start it on empty directories, on any machine and with its TLS options:\n  \
         quirelog store --node-id={} --name={name:?} --zone={zone:?} --peers={} --data-dir=DIR --runtime-dir=DIR --listen=ADDRESS\n\
         That cannot help a group that has lost most of its disks: see `quirelog recover-store --help`.",
        node["id"],
        peers.join(",")
    )
}

/// Another serving process may answer before it has the map of `map_version`.
async fn wait_until_placed(client: &Client, map_version: &Value, timeout: Duration) -> anyhow::Result<Value> {
    let (progress, started_at) = (start_progress("moving replicas", None), Instant::now());
    loop {
        let status = client.get_cluster().await?;
        let group_count = list_groups(&status).filter(|group| group["is_placed"] == false).count();
        if group_count == 0 && status["map_version"].as_u64() >= map_version.as_u64() {
            return Ok(status);
        }
        ensure!(
            started_at.elapsed() < timeout,
            "{group_count} groups lack their replicas or a leader after {timeout:?}, and the change continues"
        );
        progress.set_message(format!("moving replicas, {group_count} groups left"));
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn find_node<'a>(status: &'a Value, name: &str) -> anyhow::Result<&'a Value> {
    let mut matches = list_nodes(status).filter(|node| node["name"] == name);
    let node = matches.next().with_context(|| format!("no node is named {name:?}; see `quirelog cluster status`"))?;
    ensure!(
        matches.all(|other| other["role"] == node["role"]),
        "{name:?} names both a store node and a serving process"
    );
    Ok(node)
}

async fn fetch_node_path(client: &Client, name: &str) -> anyhow::Result<String> {
    let is_store = find_node(&client.get_cluster().await?, name)?["role"] == "store";
    Ok(format!("/v1/cluster/{}/{}", if is_store { "stores" } else { "servers" }, encode_path_segment(name)))
}

async fn wait_until_drained(client: &Client, name: &str, timeout: Duration) -> anyhow::Result<Value> {
    let (progress, started_at) = (start_progress("draining", None), Instant::now());
    loop {
        let status = client.get_cluster().await?;
        let node = find_node(&status, name)?;
        let (count, unit) = match node["role"] == "store" {
            true => {
                let request = Request::new(Method::GET, format!("/v1/cluster/stores/{}", encode_path_segment(name)));
                (client.call::<Value>(request).await?["held_replica_count"].take(), "replicas")
            }
            false => (node["slot_count"].clone(), "slots"),
        };
        if count == 0 {
            return Ok(status);
        }
        let obstacle = match node["replica_count"].as_u64().filter(|_| node["is_draining"] == true) {
            None | Some(0) => String::new(),
            Some(unplaced_count) => {
                format!(
                    "; no other node has room for {unplaced_count} of its shards: add a node or grow a disk in its zone"
                )
            }
        };
        ensure!(
            started_at.elapsed() < timeout,
            "{name} still holds {count} {unit} after {timeout:?}, and the drain continues{obstacle}"
        );
        progress.set_message(format!("draining, {count} {unit} left{obstacle}"));
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
