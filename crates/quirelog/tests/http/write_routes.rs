//! Properties of every write route in the OpenAPI document. A route without a case in `prepare_write` fails the tests.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use quirelog::{App, Migration};
use quirelog_client::{Client, ClientOptions, EngineState, Request};
use quirelog_format::SessionId;
use quirelog_protocol::Store;
use quirelog_protocol::shard::{Command, Reply};
use quirelog_stream::{Role, create_socket};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{Api, Cluster, OperatorCommand, build_statements, wait_until};
use crate::stream::RawStream;
use crate::workflow_tree::close_ledger;

const SESSION_PATH: &str = "/v1/sessions/a";
const WORKFLOW_PATH: &str = "/v1/sessions/a/workflows/w";
const STORE_PATH: &str = "/v1/cluster/stores/spare";
const CREATE: &str = "CREATE TABLE IF NOT EXISTS items(value)";

struct WriteRoute {
    operation_id: String,
    method: String,
    path_template: String,
}

impl WriteRoute {
    /// A move concerns a slot, and a snapshot's id is never used again.
    fn is_bound_to_an_incarnation(&self) -> bool {
        self.path_template.contains("{session}")
            && !matches!(self.operation_id.as_str(), "move_session" | "release_snapshot")
    }
}

async fn list_write_routes() -> Vec<WriteRoute> {
    let document = Cluster::start(1).await.api(0).get("/openapi.json").await.expect_ok();
    let mut routes = Vec::new();
    for (path_template, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let operation_id = operation["operationId"].as_str().unwrap().to_owned();
            if method != "get" && !matches!(operation_id.as_str(), "query" | "query_snapshot" | "query_interactively") {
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
    let create_app = || {
        App::new()
            .migration(1, Migration::from_sql("CREATE TABLE migrated(value)"))
            .workflow("close_ledger", close_ledger)
    };
    let cluster = Cluster::start_app(2, create_app, |config| config.failover_timeout = Duration::ZERO).await;
    cluster.api(0).post("/v1/sessions/a/transactions?migrate=false", build_statements(&[CREATE])).await.expect_ok();
    cluster.move_session("a", 0).await;
    cluster
}

async fn start_cluster_for(route: &WriteRoute) -> Cluster {
    if route.operation_id != "register_migrations" {
        return start_cluster().await;
    }
    // Compiled migrations exclude registered ones.
    let cluster = Cluster::start_app(2, App::new, |config| config.failover_timeout = Duration::ZERO).await;
    cluster.api(0).transact("a", &[CREATE]).await.expect_ok();
    cluster
}

async fn build_replacement(api: &Api, migrations: Value) -> Value {
    let revision = api.get("/v1/migrations").await.json()["revision"].take();
    json!({"prefix": "other/", "migrations": migrations, "replaced_revision": revision})
}

#[tokio::test(flavor = "multi_thread")]
async fn compiled_and_registered_migrations_exclude_each_other() {
    let body = json!({"prefix": "other/", "migrations": [{"version": 1, "sql": CREATE}]}).to_string();
    let mut cluster = Cluster::start_app(1, App::new, |_| {}).await;
    cluster.api(0).send("PUT", "/v1/migrations", None, body.clone()).await.expect_ok();
    cluster.api(0).transact("other%2Fa", &["SELECT * FROM items"]).await.expect_ok();
    cluster.add_node("server-1", App::new().migration(1, Migration::from_sql(CREATE)), |_| {}).await;
    cluster.move_session("other%2Fa", 1).await;
    cluster.api(1).transact("other%2Fa", &["SELECT 1"]).await.expect_error(409, "migration_failed");
    wait_until(async || cluster.api(0).get("/v1/cluster").await.json().to_string().contains("server-1")).await;
    let reply = cluster.api(0).send("PUT", "/v1/migrations", None, body.replace("other/", "third/")).await;
    reply.expect_error(409, "migration_conflict");
}

fn build_start(step: Value) -> Value {
    json!({"name": "sql_script", "input": {"steps": [step]}})
}

fn build_store(id: u64) -> Value {
    json!({"id": id, "address": "127.0.0.1:1"})
}

async fn put(api: &Api, path: &str, body: Value) -> Value {
    api.send_bound("a", "PUT", path, None, body.to_string()).await.expect_ok()
}

/// A store node can be removed only if every group has three others.
async fn add_stores(api: &Api) {
    for id in 101..104 {
        put(api, &format!("{STORE_PATH}-{id}"), build_store(id)).await;
    }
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
        "transact_interactively" => {
            api.send_bound("a", "POST", &format!("{SESSION_PATH}/migrate"), None, "").await.expect_ok();
            json!({"statements": [{"sql": CREATE}, {"sql": "INSERT INTO items VALUES (1)"}], "end": "commit"})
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
        "retry_workflow_now" => {
            put(api, WORKFLOW_PATH, json!({"name": "close_ledger", "input": 10})).await;
            wait_until(async || api.get(WORKFLOW_PATH).await.json()["waiting_for"][0]["kind"] == "retry").await;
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
        "release_session_workflows" => {
            put(api, WORKFLOW_PATH, build_start(json!({"signal": "approval"}))).await;
            let file = api.get("/v1/sessions/a/database").await.body;
            api.send("DELETE", SESSION_PATH, None, "").await.expect_ok();
            api.send("PUT", "/v1/sessions/a/database?engine_state=keep", None, file).await.expect_ok();
            Value::Null
        }
        "clone_session" => {
            api.post("/v1/sessions/a/clone", json!({"target": "source"})).await.expect_ok();
            api.send("DELETE", SESSION_PATH, None, "").await.expect_ok();
            path = "/v1/sessions/source/clone".into();
            json!({"target": "a"})
        }
        "restore_session" => {
            put(api, "/v1/cluster/backup", json!({"retention_ms": 60_000})).await;
            wait_until(async || api.get("/v1/cluster").await.json()["backup"]["state"] == "on").await;
            json!({"lsn": api.get_status("a").await["lsn"]})
        }
        "purge_session" => {
            api.send("DELETE", SESSION_PATH, None, "").await.expect_ok();
            Value::Null
        }
        "move_session" => json!({"server": "server-1"}),
        "set_hot_budget" => json!({"hot_budget_bytes": 1 << 28}),
        "set_replica_count" => {
            add_stores(api).await;
            put(api, STORE_PATH, build_store(100)).await;
            json!({"replica_count": 5})
        }
        "set_cluster_version" => json!({"cluster_version": api.get("/v1/cluster").await.json()["cluster_version"]}),
        "configure_backup" => json!({"retention_ms": 60_000}),
        "register_migrations" => build_replacement(api, json!([{"version": 1, "sql": CREATE}])).await,
        "add_store" => {
            add_stores(api).await;
            build_store(100)
        }
        "drain_store" | "remove_store" => {
            add_stores(api).await;
            put(api, STORE_PATH, build_store(100)).await;
            Value::Null
        }
        "create_snapshot"
        | "migrate_session"
        | "vacuum_session"
        | "verify_session"
        | "checkpoint_session"
        | "promote_session"
        | "offload_session"
        | "compact_session"
        | "clean_up_session"
        | "delete_session"
        | "release_workflows"
        | "skip_bucket_check"
        | "drain_server"
        | "remove_server"
        | "allocate_change_sequence" => Value::Null,
        operation_id => panic!("the write route {operation_id} has no test case"),
    };
    (path, if body.is_null() { Bytes::new() } else { body.to_string().into() })
}

#[tokio::test(flavor = "multi_thread")]
async fn no_route_reports_not_committed_after_the_store_applied_its_command() {
    let mut wrong_replies = Vec::new();
    for route in list_write_routes().await {
        let cluster = start_cluster_for(&route).await;
        let (path, body) = prepare_write(&cluster.api(0), &route).await;
        cluster.nodes[0].link.are_replies_lost.store(true, Ordering::Relaxed);
        let reply = cluster.api(0).send(&route.method, &path, None, body).await;
        if reply.status != 200 && (reply.status, &reply.json()["outcome"]) != (503, &json!("unknown")) {
            wrong_replies.push((route.operation_id, reply.body));
        }
    }
    assert_eq!(wrong_replies, []);
}

#[derive(Clone)]
enum RecordedRequest {
    Http(Vec<u8>),
    Stream(Value),
}

type LastWrite = Arc<Mutex<Option<RecordedRequest>>>;

/// One call's write, and the commands that its serving process sent to the store.
struct RecordedWrite {
    request: RecordedRequest,
    commands: Vec<OperatorCommand>,
}

async fn connect(api: &Api) -> TcpStream {
    TcpStream::connect(api.url.trim_start_matches("http://")).await.unwrap()
}

/// Returns the URL of a proxy for `api`, which stores the last request that is not a GET in `last_write`.
async fn start_recording_proxy(api: Api, last_write: LastWrite) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (client_reader, mut client_writer) = client.into_split();
            let (mut server_reader, mut server_writer) = connect(&api).await.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut server_reader, &mut client_writer).await });
            let (mut reader, last_write) = (BufReader::new(client_reader), last_write.clone());
            tokio::spawn(async move {
                let mut head = String::new();
                while reader.read_line(&mut head).await? > 0 {
                    if head.ends_with("\r\n\r\n") {
                        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
                        let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
                        reader.read_exact(&mut body).await?;
                        let request = [std::mem::take(&mut head).into_bytes(), body].concat();
                        if !request.starts_with(b"GET") {
                            *last_write.lock() = Some(RecordedRequest::Http(request.clone()));
                        }
                        server_writer.write_all(&request).await?;
                        if request.starts_with(b"GET /v1/stream ") {
                            record_stream(reader, server_writer, last_write).await;
                            break;
                        }
                    }
                }
                std::io::Result::Ok(())
            });
        }
    });
    url
}

/// Forwards the client's half of a stream.
async fn record_stream(reader: BufReader<OwnedReadHalf>, writer: OwnedWriteHalf, last_write: LastWrite) -> Option<()> {
    let mut client = create_socket(tokio::io::join(reader, tokio::io::sink()), Role::Server).await;
    let mut server = create_socket(tokio::io::join(tokio::io::empty(), writer), Role::Client).await;
    loop {
        let text = client.next().await?.ok()?;
        let messages: Vec<Value> = serde_json::from_str(text.to_text().ok()?).ok()?;
        if let Some(write) =
            messages.into_iter().rfind(|message| message["type"] == "request" && message["method"] != "GET")
        {
            *last_write.lock() = Some(RecordedRequest::Stream(write));
        }
        server.send(text).await.ok()?;
    }
}

impl RecordedWrite {
    /// Calls `route` through the Rust client.
    async fn send(cluster: &Cluster, route: &WriteRoute, uses_stream: bool) -> Self {
        let (path, body) = prepare_write(&cluster.api(0), route).await;
        let last_write = LastWrite::default();
        let url = start_recording_proxy(cluster.api(0), last_write.clone()).await;
        let options = ClientOptions { uses_stream, uses_only_given_urls: true, ..ClientOptions::default() };
        let client = Client::with_options([url], options).unwrap();
        cluster.nodes[0].link.operator_commands.lock().clear();
        if route.operation_id == "import_database" {
            client.session("a").import_with(body, EngineState::Drop).await.unwrap();
        } else {
            let request = Request {
                session: path.strip_prefix("/v1/sessions/").and_then(|path| path.split('/').next()).map(str::to_owned),
                body: serde_json::from_slice(&body).ok(),
                ..Request::new(route.method.parse().unwrap(), &path)
            };
            client.call::<Value>(request).await.expect(&route.operation_id);
        }
        Self {
            request: last_write.lock().clone().unwrap(),
            commands: cluster.nodes[0].link.operator_commands.lock().clone(),
        }
    }

    async fn replay_commands(&self, cluster: &Cluster) {
        for command in self.commands.clone() {
            match command {
                OperatorCommand::Shard(shard, command) => _ = cluster.store.submit(shard, command).await,
                OperatorCommand::Control(request) => _ = cluster.store.call_control(request).await,
            }
        }
    }

    /// Delivers copies of the request and of its commands. Returns the request's status and whether the state changed.
    async fn replay(&self, cluster: &Cluster) -> (u16, bool) {
        let state = read_state(&cluster.api(0)).await;
        self.replay_commands(cluster).await;
        let status = match &self.request {
            RecordedRequest::Http(request) => {
                let mut connection = connect(&cluster.api(0)).await;
                connection.write_all(request).await.unwrap();
                BufReader::new(connection).lines().next_line().await.unwrap().unwrap()[9..12].parse().unwrap()
            }
            RecordedRequest::Stream(request) => {
                RawStream::open(cluster).await.call(request.clone()).await["status"].as_u64().unwrap() as u16
            }
        };
        (status, read_state(&cluster.api(0)).await != state)
    }
}

async fn read_state(api: &Api) -> Value {
    wait_until(async || api.get(WORKFLOW_PATH).await.json()["status"] != "running").await;
    // Its reply brings this process's map up to date.
    api.post("/v1/cluster/sequence", json!({})).await;
    let (cluster, session) = (api.get("/v1/cluster").await.json(), api.get(SESSION_PATH).await.json());
    let nodes = cluster["nodes"].as_array().unwrap().iter().map(|node| [&node["name"], &node["is_draining"]]);
    let snapshots = api.get("/v1/sessions/a/snapshots").await.json();
    json!({
        "nodes": nodes.collect::<Vec<_>>(),
        "hot_budget_bytes": cluster["hot_budget_bytes"],
        "replica_count": cluster["replica_count"],
        "retention_ms": cluster["backup"]["retention_ms"],
        "migrations": api.get("/v1/migrations").await.json(),
        "session": [session["uid"], session["owner"]],
        "journal": api.get("/v1/sessions/a/journal").await.json()["entries"],
        "snapshot_count": snapshots["snapshots"].as_array().unwrap().len(),
    })
}

/// Reverts the effect of `route`, if another call can.
async fn revert_write(cluster: &mut Cluster, route: &WriteRoute) {
    let api = cluster.api(0);
    match route.operation_id.as_str() {
        "move_session" => cluster.move_session("a", 0).await,
        "set_hot_budget" => _ = put(&api, "/v1/cluster/hot_budget", json!({"hot_budget_bytes": 1 << 29})).await,
        "set_replica_count" => _ = put(&api, "/v1/cluster/replica_count", json!({"replica_count": 3})).await,
        "configure_backup" => _ = put(&api, "/v1/cluster/backup", json!({"retention_ms": 120_000})).await,
        "register_migrations" => _ = put(&api, "/v1/migrations", build_replacement(&api, json!([])).await).await,
        "add_store" => _ = api.send("DELETE", STORE_PATH, None, "").await.expect_ok(),
        "drain_store" | "remove_store" => {
            api.send("DELETE", STORE_PATH, None, "").await;
            put(&api, STORE_PATH, build_store(100)).await;
        }
        "drain_server" | "remove_server" => {
            cluster.crash_node(1);
            cluster.add_node("server-1", App::new(), |_| {}).await;
        }
        _ => {}
    }
}

async fn delayed_duplicate_of_a_write_changes_nothing_after_its_call_has_succeeded(uses_stream: bool) {
    let mut operation_ids = Vec::new();
    // No client sends a vacuum twice. The copy of a snapshot's creation has a test of its own.
    let is_tested = |route: &WriteRoute| !matches!(route.operation_id.as_str(), "vacuum_session" | "create_snapshot");
    for route in list_write_routes().await.into_iter().filter(is_tested) {
        let mut cluster = start_cluster_for(&route).await;
        let write = RecordedWrite::send(&cluster, &route, uses_stream).await;
        revert_write(&mut cluster, &route).await;
        let (_, has_effect) = write.replay(&cluster).await;
        operation_ids.extend(has_effect.then_some(route.operation_id));
    }
    assert_eq!(operation_ids, [""; 0]);
}

async fn delayed_duplicate_of_a_write_is_refused_by_a_later_incarnation(uses_stream: bool) {
    let mut wrong_replies = Vec::new();
    for route in list_write_routes().await.into_iter().filter(WriteRoute::is_bound_to_an_incarnation) {
        let cluster = start_cluster().await;
        let (api, write) = (cluster.api(0), RecordedWrite::send(&cluster, &route, uses_stream).await);
        api.transact("a", &[CREATE]).await.expect_ok();
        // A purge would release it.
        api.run_maintenance("a", "snapshots").await;
        api.send("DELETE", SESSION_PATH, None, "").await.expect_ok();
        let while_deleted = write.replay(&cluster).await;
        put(&api, WORKFLOW_PATH, build_start(json!({"signal": "approval"}))).await;
        let replies = [while_deleted, write.replay(&cluster).await];
        wrong_replies.extend((replies != [(404, false); 2]).then_some((route.operation_id, replies)));
    }
    assert_eq!(wrong_replies, []);
}

async fn delayed_duplicate_of_a_snapshot_request_creates_no_second_snapshot(uses_stream: bool) {
    let route = list_write_routes().await.into_iter().find(|route| route.operation_id == "create_snapshot").unwrap();
    let cluster = start_cluster().await;
    let (api, write) = (cluster.api(0), RecordedWrite::send(&cluster, &route, uses_stream).await);
    assert_eq!(write.replay(&cluster).await, (200, false), "the copy created a second snapshot");
    let list = api.get("/v1/sessions/a/snapshots").await.expect_ok();
    let path = format!("{SESSION_PATH}/snapshots/{}", list["snapshots"][0]["snapshot_id"].as_str().unwrap());
    api.send("DELETE", &path, None, "").await.expect_ok();
    assert_eq!(write.replay(&cluster).await, (200, false), "the copy replaced the released snapshot");
}

async fn copy_of_a_snapshot_request_creates_no_second_snapshot_after_many_others(uses_stream: bool) {
    let route = list_write_routes().await.into_iter().find(|route| route.operation_id == "create_snapshot").unwrap();
    let cluster = start_cluster().await;
    let session = Client::new([&cluster.api(0).url]).unwrap().session("a");
    let write = RecordedWrite::send(&cluster, &route, uses_stream).await;
    for _ in 0..256 {
        session.create_snapshot(Duration::from_secs(600)).await.unwrap();
    }
    assert_eq!(write.replay(&cluster).await, (200, false), "the copy created a second snapshot");
}

async fn copy_of_a_snapshot_request_is_refused_after_its_claim_was_removed(uses_stream: bool) {
    let route = list_write_routes().await.into_iter().find(|route| route.operation_id == "create_snapshot").unwrap();
    let cluster = start_cluster().await;
    let write = RecordedWrite::send(&cluster, &route, uses_stream).await;
    let session = SessionId::new("a").unwrap();
    let shard = session.slot().shard(cluster.store.get_settings().shard_count);
    for request_hash in 0..16_384 {
        let reply = cluster.store.submit(shard, Command::Snapshot { session: session.clone(), ttl_ms: 600_000 }).await;
        let Ok(Reply::SnapshotCreated { pin, lsn }) = reply else { panic!("unexpected reply {reply:?}") };
        for command in [Command::ClaimBoundSnapshot { request_hash, pin, lsn, sequence: None }, Command::Unpin(pin)] {
            cluster.store.submit(shard, command).await.unwrap();
        }
    }
    assert_eq!(write.replay(&cluster).await, (409, false), "the copy created a second snapshot");
    Client::new([&cluster.api(0).url]).unwrap().session("a").create_snapshot(Duration::from_secs(600)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn unbound_retry_of_a_start_does_not_recreate_a_deleted_session() {
    let cluster = start_cluster().await;
    let (api, body) = (cluster.api(0), build_start(json!({"signal": "approval"})));
    put(&api, WORKFLOW_PATH, body.clone()).await;
    api.send("DELETE", SESSION_PATH, None, "").await.expect_ok();
    let reply = api.send("PUT", WORKFLOW_PATH, None, body.to_string()).await;
    reply.expect_error(409, "idempotency_conflict");
    api.get(SESSION_PATH).await.expect_error(404, "not_found");
}

/// Returns the actions whose copy takes effect, if each was refused because `session` lacked the workflow.
async fn list_effective_copies_of_refused_actions(session: &str, uses_stream: bool) -> Vec<&'static str> {
    let mut actions = Vec::new();
    for action in ["signals/other", "cancel", "resume", "retry", "retry_now"] {
        let cluster = start_cluster().await;
        let (api, last_write) = (cluster.api(0), LastWrite::default());
        let url = start_recording_proxy(cluster.api(1), last_write.clone()).await;
        let options = ClientOptions { uses_stream, uses_only_given_urls: true, ..ClientOptions::default() };
        let path = format!("/v1/sessions/{session}/workflows/w");
        let request = Request::new("POST".parse().unwrap(), format!("{path}/{action}")).with_key("key");
        let request = Request { session: Some(session.into()), ..request };
        let client = Client::with_options([url], options).unwrap();
        assert_eq!(client.call::<Value>(request.clone()).await.unwrap_err().code(), Some("not_found"));
        let write = RecordedWrite { request: last_write.lock().clone().unwrap(), commands: Vec::new() };
        put(&api, &path, build_start(json!({"signal": "approval"}))).await;
        actions.extend((write.replay(&cluster).await != (404, false)).then_some(action));
        if action.starts_with("signals") {
            client.call::<Value>(request).await.expect("a new call may use the key of a refused signal");
        }
    }
    actions
}

async fn delayed_duplicate_of_a_request_for_a_missing_workflow_does_not_reach_it_later(uses_stream: bool) {
    assert_eq!(list_effective_copies_of_refused_actions("a", uses_stream).await, [""; 0]);
}

async fn delayed_duplicate_of_a_request_for_a_missing_session_does_not_reach_it_later(uses_stream: bool) {
    assert_eq!(
        list_effective_copies_of_refused_actions("b", uses_stream).await,
        [""; 0],
        "the copy reached the new session"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn refusal_for_a_missing_session_reaches_its_next_owner() {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 0).await;
    let api = cluster.api(0);
    let cancel_workflow =
        async |key| api.send_bound("a", "POST", &format!("{WORKFLOW_PATH}/cancel"), Some(key), "").await;
    api.send("DELETE", SESSION_PATH, None, "").await.expect_ok();
    assert_eq!(cancel_workflow("absent").await.expect_error(404, "not_found")["outcome"], "not_committed");
    // The failed step leaves a placeholder open.
    assert_ne!(api.transact("a", &["invalid"]).await.status, 200);
    assert_eq!(cancel_workflow("placeholder").await.expect_error(404, "not_found")["outcome"], "not_committed");
    api.get(SESSION_PATH).await.expect_error(404, "not_found");
    put(&api, WORKFLOW_PATH, build_start(json!({"signal": "approval"}))).await;
    cancel_workflow("placeholder").await.expect_error(404, "not_found");
    cluster.move_session("a", 1).await;
    cancel_workflow("\"absent\"").await.expect_error(404, "not_found");
    cancel_workflow("new").await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn refusal_that_the_shard_cannot_record_has_an_unknown_outcome() {
    let fetch_outcome = async |api: &Api| {
        api.send("POST", "/v1/sessions/b/workflows/w/cancel", None, "").await.expect_error(404, "not_found")["outcome"]
            .take()
    };
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    for _ in 0..1_024 {
        assert_eq!(fetch_outcome(&api).await, "not_committed");
    }
    assert_eq!(fetch_outcome(&api).await, "unknown");
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_purge_sends_no_command_that_could_arrive_after_a_delete() {
    let cluster = Cluster::start(1).await;
    cluster.create_ledger("a", 0).await;
    let reply = cluster.api(0).send("POST", "/v1/sessions/a/purge", None, "").await;
    assert_eq!(reply.expect_error(404, "not_found")["outcome"], "not_committed");
    let is_purge = |command: &OperatorCommand| matches!(command, OperatorCommand::Shard(_, command) if format!("{command:?}").contains("RequestPurge"));
    assert!(!cluster.nodes[0].link.operator_commands.lock().iter().any(is_purge));
}

/// Sends the same bytes as a client without `Quirelog-Bound-Sequence` would, once before a delete and then again and again.
#[tokio::test(flavor = "multi_thread")]
async fn keyed_duplicate_without_a_sequence_changes_nothing_after_a_delete() {
    let mut wrong_replies = Vec::new();
    for route in list_write_routes().await.into_iter().filter(WriteRoute::is_bound_to_an_incarnation) {
        let cluster = start_cluster().await;
        let (api, (path, body)) = (cluster.api(0), prepare_write(&cluster.api(0), &route).await);
        // The first attempt is bound, since some routes are prepared by a delete.
        let sequence = api.get("/v1/sessions/a/sequence").await.expect_ok()["sequence"].to_string();
        let headers = [("Idempotency-Key", "key"), ("Quirelog-Bound-Sequence", &sequence)];
        api.send_with_headers(&route.method, &path, &headers, body.clone()).await.expect_ok();
        let mut send_duplicates = async |stage: &'static str| {
            for api in [cluster.api(0), cluster.api(1)] {
                let state = read_state(&api).await;
                let reply = api.send(&route.method, &path, Some("key"), body.clone()).await;
                if !matches!(reply.status, 404 | 409) || read_state(&api).await != state {
                    wrong_replies.push((route.operation_id.clone(), stage, reply.status));
                }
            }
        };
        for _ in 0..2 {
            api.transact("a", &[CREATE]).await.expect_ok();
            api.run_maintenance("a", "snapshots").await;
            api.send("DELETE", SESSION_PATH, None, "").await.expect_ok();
            send_duplicates("deleted").await;
            put(&api, WORKFLOW_PATH, build_start(json!({"signal": "approval"}))).await;
            send_duplicates("created again").await;
        }
    }
    assert_eq!(wrong_replies, []);
}

macro_rules! test_both_transports {
    ($($name:ident,)*) => {$(
        mod $name {
            #[tokio::test(flavor = "multi_thread")]
            async fn over_http() {
                super::$name(false).await
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn on_a_stream() {
                super::$name(true).await
            }
        }
    )*};
}

test_both_transports! {
    delayed_duplicate_of_a_write_changes_nothing_after_its_call_has_succeeded,
    delayed_duplicate_of_a_write_is_refused_by_a_later_incarnation,
    delayed_duplicate_of_a_snapshot_request_creates_no_second_snapshot,
    copy_of_a_snapshot_request_creates_no_second_snapshot_after_many_others,
    copy_of_a_snapshot_request_is_refused_after_its_claim_was_removed,
    delayed_duplicate_of_a_request_for_a_missing_workflow_does_not_reach_it_later,
    delayed_duplicate_of_a_request_for_a_missing_session_does_not_reach_it_later,
}
