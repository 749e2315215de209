//! Properties of every write route in the OpenAPI document. A route without a case in `prepare_write` fails the tests.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use quirelog::{App, Migration};
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, build_statements, wait_until};

const SESSION_PATH: &str = "/v1/sessions/a";
const WORKFLOW_PATH: &str = "/v1/sessions/a/workflows/w";
const STORE_PATH: &str = "/v1/cluster/stores/spare";
const CREATE: &str = "CREATE TABLE IF NOT EXISTS items(value)";

struct WriteRoute {
    operation_id: String,
    method: String,
    path_template: String,
}

async fn list_write_routes() -> Vec<WriteRoute> {
    let document = Cluster::start(1).await.api(0).get("/openapi.json").await.expect_ok();
    let mut routes = Vec::new();
    for (path_template, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let operation_id = operation["operationId"].as_str().unwrap().to_owned();
            if method != "get" && !matches!(operation_id.as_str(), "query" | "query_snapshot") {
                routes.push(WriteRoute {
                    operation_id,
                    method: method.to_uppercase(),
                    path_template: path_template.clone(),
                });
            }
        }
    }
    assert!(routes.len() > 25);
    routes
}

/// Server 0 owns the session `a`, which lacks the application's migration.
async fn start_cluster() -> Cluster {
    let create_app = || App::new().migration(1, Migration::from_sql("CREATE TABLE migrated(value)"));
    let cluster = Cluster::start_app(2, create_app, |config| config.failover_timeout = Duration::ZERO).await;
    cluster.api(0).post("/v1/sessions/a/transactions?migrate=false", build_statements(&[CREATE])).await.expect_ok();
    cluster.move_session("a", 0).await;
    cluster
}

fn build_start(step: Value) -> Value {
    json!({"name": "sql_script", "input": {"steps": [step]}})
}

fn build_store(id: u64) -> Value {
    json!({"id": id, "address": "127.0.0.1:1"})
}

async fn put(api: &Api, path: &str, body: Value) -> Value {
    api.send("PUT", path, None, body.to_string()).await.expect_ok()
}

/// Brings the cluster into a state in which `route` has an effect, and returns the request's path and body.
async fn prepare_write(api: &Api, route: &WriteRoute) -> (String, Bytes) {
    let name = match route.operation_id.as_str() {
        "signal_workflow" => "unused",
        operation_id if operation_id.ends_with("server") => "server-1",
        _ => "spare",
    };
    let mut path = route.path_template.replace("{session}", "a").replace("{id}", "w").replace("{name}", name);
    let body = match route.operation_id.as_str() {
        "transact" => {
            path += "?migrate=false";
            build_statements(&[CREATE, "INSERT INTO items VALUES (1)"])
        }
        "start_workflow" => build_start(json!({"signal": "approval"})),
        "signal_workflow" | "cancel_workflow" | "resume_workflow" => {
            put(api, WORKFLOW_PATH, build_start(json!({"signal": "approval"}))).await;
            wait_until(async || api.get(WORKFLOW_PATH).await.json()["status"] == "waiting").await;
            Value::Null
        }
        "retry_workflow" => {
            let start = build_start(build_statements(&["INSERT INTO absent VALUES (1)"]));
            assert_eq!(put(api, &format!("{WORKFLOW_PATH}?wait_ms=30000"), start).await["status"], "failed");
            Value::Null
        }
        "release_snapshot" => {
            let snapshot = api.run_maintenance("a", "snapshots").await;
            path = path.replace("{snapshot_id}", snapshot["snapshot_id"].as_str().unwrap());
            Value::Null
        }
        "import_database" => {
            let file = api.get("/v1/sessions/a/database").await.body;
            api.send("DELETE", SESSION_PATH, None, "").await.expect_ok();
            return (format!("{path}?engine_state=drop"), file);
        }
        "clone_session" => {
            api.post("/v1/sessions/a/clone", json!({"target": "source"})).await.expect_ok();
            api.send("DELETE", SESSION_PATH, None, "").await.expect_ok();
            path = "/v1/sessions/source/clone".into();
            json!({"target": "a"})
        }
        "purge_session" => {
            api.send("DELETE", SESSION_PATH, None, "").await.expect_ok();
            Value::Null
        }
        "move_session" => json!({"server": "server-1"}),
        "set_hot_budget" => json!({"hot_budget_bytes": 1 << 28}),
        "set_cluster_version" => json!({"cluster_version": api.get("/v1/cluster").await.json()["cluster_version"]}),
        "configure_backup" => json!({"retention_ms": 60_000}),
        "add_store" => build_store(100),
        "drain_store" | "remove_store" => {
            for id in 101..104 {
                put(api, &format!("{STORE_PATH}-{id}"), build_store(id)).await;
            }
            put(api, STORE_PATH, build_store(100)).await;
            Value::Null
        }
        "create_snapshot" | "migrate_session" | "vacuum_session" | "verify_session" | "checkpoint_session"
        | "promote_session" | "compact_session" | "clean_up_session" | "delete_session" | "release_workflows"
        | "drain_server" | "remove_server" => Value::Null,
        operation_id => panic!("the write route {operation_id} has no test case"),
    };
    (path, if body.is_null() { Bytes::new() } else { body.to_string().into() })
}

#[tokio::test(flavor = "multi_thread")]
async fn no_route_reports_not_committed_after_the_store_applied_its_command() {
    let mut wrong_replies = Vec::new();
    for route in list_write_routes().await {
        let cluster = start_cluster().await;
        let (path, body) = prepare_write(&cluster.api(0), &route).await;
        cluster.nodes[0].link.are_replies_lost.store(true, Ordering::Relaxed);
        let reply = cluster.api(0).send(&route.method, &path, None, body).await;
        if reply.status != 200 && (reply.status, &reply.json()["outcome"]) != (503, &json!("unknown")) {
            wrong_replies.push((route.operation_id, reply.body));
        }
    }
    assert_eq!(wrong_replies, []);
}
