//! Tokens, scopes, prefixes and peer certificates, on two serving processes with TLS.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use object_store::memory::InMemory;
use quirelog::App;
use quirelog::security::{Scope, Security, WorkerScope, create_token, create_worker_token};
use quirelog::server::{EngineConfig, Server, SystemClock};
use quirelog_client::ClientOptions;
use quirelog_protocol::net::{TlsOptions, create_certificate_authority, issue_node_certificate};
use quirelog_state::MemoryStore;
use reqwest::{Certificate, Identity, RequestBuilder};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{HttpReply, wait_until};
use crate::stream::{RawStream, add_handshake_headers, build_request};
use crate::workers::{ScriptedWorker, build_hello, start_send};
use crate::workflow_tree;

const SELECT: &str = r#"{"statements": [{"sql": "SELECT 1"}]}"#;
const CREATE: &str = r#"{"statements": [{"sql": "CREATE TABLE IF NOT EXISTS items(value)"}]}"#;
const START: &str =
    r#"{"name": "sql_script", "input": {"steps": [{"signal": "go", "statements": [{"sql": "SELECT 1"}]}]}}"#;

/// Method, path, body, least scope, and the status that this scope gets.
type Route = (&'static str, &'static str, &'static str, Scope, u16);

const SESSION_ROUTES: &[Route] = &[
    ("GET", "", "", Scope::Read, 200),
    ("POST", "/transactions", CREATE, Scope::Write, 200),
    ("POST", "/query", SELECT, Scope::Read, 200),
    ("POST", "/transactions/interactive", r#"{"end": "commit"}"#, Scope::Write, 200),
    ("POST", "/query/interactive", SELECT, Scope::Read, 200),
    ("GET", "/journal", "", Scope::Read, 200),
    ("GET", "/sequence", "", Scope::Read, 200),
    ("POST", "/snapshots", "", Scope::Read, 200),
    ("GET", "/snapshots", "", Scope::Read, 200),
    ("POST", "/snapshots/absent/query", SELECT, Scope::Read, 404),
    ("DELETE", "/snapshots/absent", "", Scope::Read, 404),
    ("GET", "/database", "", Scope::Read, 200),
    ("PUT", "/database", "", Scope::Write, 409),
    ("POST", "/clone", r#"{"target": "acme/books"}"#, Scope::Write, 409),
    ("PUT", "/workflows/w", START, Scope::Write, 200),
    ("GET", "/workflows", "", Scope::Read, 200),
    ("GET", "/workflows/w", "", Scope::Read, 200),
    ("GET", "/workflows/w/journal", "", Scope::Read, 200),
    ("GET", "/workflows/w/children", "", Scope::Read, 200),
    ("GET", "/workflows/w/tree", "", Scope::Read, 200),
    ("POST", "/workflows/w/retry_now", "", Scope::Write, 400),
    ("POST", "/workflows/w/signals/query", "1", Scope::Write, 200),
    ("POST", "/%77orkflows/w/resume", "", Scope::Write, 200),
    ("POST", "/workflows/w/retry", "", Scope::Write, 400),
    ("POST", "/workflows/w/cancel", "", Scope::Write, 200),
    ("POST", "/migrate", "", Scope::Write, 200),
    ("POST", "/vacuum", "", Scope::Admin, 200),
    ("POST", "/verify", "", Scope::Admin, 200),
    ("POST", "/checkpoint", "", Scope::Admin, 200),
    ("POST", "/promote", "", Scope::Admin, 200),
    ("POST", "/offload", "", Scope::Admin, 200),
    ("POST", "/compact", "", Scope::Admin, 200),
    ("POST", "/cleanup", "", Scope::Admin, 200),
    ("DELETE", "", "", Scope::Admin, 200),
    ("POST", "/purge", "", Scope::Admin, 200),
];

const CLUSTER_ROUTES: &[Route] = &[
    ("GET", "/metrics", "", Scope::Read, 200),
    ("GET", "/v1/cluster", "", Scope::Read, 200),
    ("GET", "/v1/cluster/activity", "", Scope::Read, 200),
    ("GET", "/v1/%63luster/stores/absent", "", Scope::Admin, 404),
    ("POST", "/v1/sessions/acme%2Fbooks/move", r#"{"server": "server-0"}"#, Scope::Admin, 200),
    ("POST", "/v1/sessions/acme%2Fbooks/restore", r#"{"lsn": 1}"#, Scope::Admin, 400),
    ("GET", "/v1/sessions/acme%2Fbooks/held_work", "", Scope::Read, 200),
    ("POST", "/v1/sessions/acme%2Fbooks/release_workflows", "", Scope::Write, 200),
    ("PUT", "/v1/cluster/version", r#"{"cluster_version": 6}"#, Scope::Admin, 200),
    ("PUT", "/v1/migrations", r#"{"migrations": []}"#, Scope::Write, 200),
    ("POST", "/v1/cluster/sequence", "", Scope::Admin, 200),
    ("PUT", "/v1/cluster/replica_count", r#"{"replica_count": 3}"#, Scope::Admin, 200),
    ("PUT", "/v1/cluster/hot_budget", r#"{"hot_budget_bytes": 4000000000}"#, Scope::Admin, 200),
    ("PUT", "/v1/cluster/backup", r#"{"retention_ms": 0}"#, Scope::Admin, 200),
    ("POST", "/v1/cluster/skip_bucket_check", "", Scope::Admin, 200),
    ("POST", "/v1/cluster/release_workflows", "", Scope::Admin, 200),
    ("PUT", "/v1/cluster/stores/absent", "{}", Scope::Admin, 400),
    ("POST", "/v1/cluster/stores/absent/drain", "", Scope::Admin, 404),
    ("DELETE", "/v1/cluster/stores/absent", "", Scope::Admin, 404),
    ("POST", "/v1/cluster/servers/absent/drain", "", Scope::Admin, 404),
    ("DELETE", "/v1/cluster/servers/absent", "", Scope::Admin, 404),
];

const ANY_TOKEN_PATHS: [&str; 6] =
    ["/v1/sessions", "/v1/workers", "/v1/migrations", "/v1/workflows", "/v1/slots", "/openapi.json"];
const PUBLIC_PATHS: [&str; 2] = ["/healthz", "/readyz"];

const BOOKS: &str = "/v1/sessions/acme%2Fbooks";
const SCOPES: [Scope; 3] = [Scope::Read, Scope::Write, Scope::Admin];

struct SecureCluster {
    urls: Vec<String>,
    client: reqwest::Client,
    admin_token: String,
    /// For each of `SCOPES`, a token without a prefix and one with the prefix `acme/`.
    tokens: [(String, String); 3],
    foreign_token: String,
    token_path: PathBuf,
    tls: TlsOptions,
    _servers: Vec<Server>,
    _directory: TempDir,
}

fn create_certificates(directory: &TempDir) -> TlsOptions {
    create_certificate_authority(directory.path()).unwrap();
    issue_node_certificate(directory.path(), "node", &["127.0.0.1".into()], Default::default()).unwrap()
}

fn build_client(trusted: &TlsOptions, identity: Option<&TlsOptions>) -> reqwest::Client {
    let read_file = |path: &Option<PathBuf>| std::fs::read(path.as_ref().unwrap()).unwrap();
    let roots = Certificate::from_pem_bundle(&read_file(&trusted.tls_ca)).unwrap();
    let mut builder = reqwest::Client::builder().no_proxy().tls_certs_only(roots);
    if let Some(tls) = identity {
        builder = builder
            .identity(Identity::from_pem(&[read_file(&tls.tls_cert), read_file(&tls.tls_key)].concat()).unwrap());
    }
    builder.build().unwrap()
}

pub async fn send_request(request: RequestBuilder) -> HttpReply {
    let response = request.send().await.unwrap();
    let (status, headers) = (response.status().as_u16(), response.headers().clone());
    HttpReply { status, headers, body: response.bytes().await.unwrap() }
}

impl SecureCluster {
    async fn start() -> Self {
        Self::start_app(App::new).await
    }

    async fn start_app(create_app: fn() -> App) -> Self {
        Self::start_with(create_app, |_| {}).await
    }

    async fn start_with(create_app: fn() -> App, configure: fn(&mut EngineConfig)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (tls, token_path) = (create_certificates(&directory), directory.path().join("tokens.toml"));
        let create = |scope, prefix| create_token(&token_path, &format!("{scope:?}{prefix}"), scope, prefix).unwrap();
        let tokens = SCOPES.map(|scope| (create(scope, ""), create(scope, "acme/")));
        let foreign_token = create(Scope::Admin, "other/");
        let (store, bulk) = (Arc::new(MemoryStore::default()), Arc::new(InMemory::new()));
        let (mut urls, mut servers) = (Vec::new(), Vec::new());
        for index in 0..2 {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (name, url) = (format!("server-{index}"), format!("https://{}", listener.local_addr().unwrap()));
            urls.push(url.clone());
            let mut config =
                EngineConfig { name, url, peer_tls: tls.load_client_config().unwrap(), ..Default::default() };
            configure(&mut config);
            let security = Security::load(&tls, Some(&token_path)).unwrap();
            let mut server = Server::listen(listener, &config.limits, security).unwrap();
            server
                .join_cluster(create_app(), store.clone(), bulk.clone(), Arc::new(SystemClock), config)
                .await
                .unwrap();
            servers.push(server);
        }
        let (client, admin_token) = (build_client(&tls, None), tokens[2].0.clone());
        Self {
            urls,
            client,
            admin_token,
            tokens,
            foreign_token,
            token_path,
            tls,
            _servers: servers,
            _directory: directory,
        }
    }

    fn build_request(&self, node_index: usize, method: &str, path: &str, body: &str) -> RequestBuilder {
        self.client.request(method.parse().unwrap(), format!("{}{path}", self.urls[node_index])).body(body.to_owned())
    }

    async fn send(&self, token: &str, method: &str, path: &str, body: &str) -> HttpReply {
        send_request(self.build_request(1, method, path, body).bearer_auth(token)).await
    }

    /// Creates the session at `path` on `server-0`, so that `server-1` forwards its requests.
    async fn create_session(&self, path: &str) {
        self.send(&self.admin_token, "POST", &format!("{path}/transactions"), CREATE).await.expect_ok();
        self.send(&self.admin_token, "POST", &format!("{path}/move"), r#"{"server": "server-0"}"#).await.expect_ok();
    }

    async fn check_route(&self, node_index: usize, base_path: &str, route: &Route) {
        let &(method, path, body, least_scope, expected_status) = route;
        // The session's id is deleted and used again, so a start needs a sequence. This one suits every incarnation.
        let sequence = (body == START).then_some(u64::MAX);
        let build_request = || {
            let request = self.build_request(node_index, method, &format!("{base_path}{path}"), body);
            sequence.into_iter().fold(request, |request, sequence| request.header("Quirelog-Bound-Sequence", sequence))
        };
        let get_status = async |token: &str| send_request(build_request().bearer_auth(token)).await.status;
        let reply = send_request(build_request()).await;
        reply.expect_error(401, "unauthenticated");
        assert_eq!(reply.headers["www-authenticate"], "Bearer");
        assert!(!reply.headers.contains_key("quirelog-owner"));
        assert_eq!(get_status("qlt_unknown").await, 401, "{route:?}");
        assert_eq!(get_status(&self.foreign_token).await, 403, "{route:?}");
        for (scope, (token, prefixed_token)) in SCOPES.iter().zip(&self.tokens) {
            if *scope < least_scope {
                assert_eq!(get_status(token).await, 403, "{route:?} with {scope:?}");
            }
            if *scope < least_scope || base_path.is_empty() {
                assert_eq!(get_status(prefixed_token).await, 403, "{route:?} with {scope:?}");
            }
        }
        let (token, prefixed_token) = &self.tokens[least_scope as usize];
        assert_eq!(
            get_status(if base_path.is_empty() { token } else { prefixed_token }).await,
            expected_status,
            "{route:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_route_refuses_a_missing_token_a_lower_scope_and_another_prefix() {
    let cluster = SecureCluster::start().await;
    let document = cluster.send(&cluster.foreign_token, "GET", "/openapi.json", "").await.expect_ok();
    let operation_count: usize =
        document["paths"].as_object().unwrap().values().map(|operations| operations.as_object().unwrap().len()).sum();
    let tested_count = SESSION_ROUTES.len() + CLUSTER_ROUTES.len() + ANY_TOKEN_PATHS.len() + PUBLIC_PATHS.len();
    assert_eq!(tested_count, operation_count, "every route needs a row in this test");
    for node_index in 0..2 {
        cluster.create_session(BOOKS).await;
        let status = cluster.send(&cluster.admin_token, "GET", BOOKS, "").await;
        assert_eq!(status.headers["quirelog-owner"], cluster.urls[0]);
        for route in CLUSTER_ROUTES {
            cluster.check_route(node_index, "", route).await;
        }
        for route in SESSION_ROUTES {
            cluster.check_route(node_index, BOOKS, route).await;
        }
        let get_status = async |path| send_request(cluster.build_request(node_index, "GET", path, "")).await.status;
        for path in ANY_TOKEN_PATHS.into_iter().chain(["/absent"]) {
            assert_eq!(get_status(path).await, 401, "{path}");
        }
        for path in PUBLIC_PATHS.into_iter().chain(["/ui", "/ui/", "/ui/core/main.js"]) {
            wait_until(async || get_status(path).await == 200).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prefix_limits_listings_clone_targets_and_snapshots() {
    let cluster = SecureCluster::start().await;
    for path in ["/v1/sessions/a", "/v1/sessions/ab", BOOKS, "/v1/sessions/other%2Fbooks"] {
        cluster.create_session(path).await;
    }
    let token = &cluster.tokens[1].1;
    let clone = async |target: &str| {
        cluster.send(token, "POST", &format!("{BOOKS}/clone"), &json!({"target": target}).to_string()).await
    };
    clone("other/copy").await.expect_error(403, "forbidden");
    clone("acme/copy").await.expect_ok();

    let list_ids = async |query: &str| -> Value {
        let page = cluster.send(token, "GET", &format!("/v1/%73essions?{query}"), "").await.expect_ok();
        page["sessions"].as_array().unwrap().iter().map(|session| session["id"].clone()).collect()
    };
    // The cursor `YQ` is the id `a`, which sorts before the prefix.
    for query in ["", "prefix=a", "cursor=YQ"] {
        assert_eq!(list_ids(query).await, json!(["acme/books", "acme/copy"]), "{query}");
    }
    assert_eq!(list_ids("prefix=acme/c").await, json!(["acme/copy"]));
    cluster.send(token, "GET", "/v1/sessions?prefix=other", "").await.expect_error(403, "forbidden");

    // A snapshot id names its shard, so only a session on the same shard gets as far as the pin.
    let snapshot = cluster.send(&cluster.admin_token, "POST", "/v1/sessions/a/snapshots", "").await.expect_ok();
    let snapshot_id = snapshot["snapshot_id"].as_str().unwrap();
    let mut expired_count = 0;
    for index in 0..100 {
        let path = format!("/v1/sessions/acme%2F{index}/snapshots/{snapshot_id}");
        let status = cluster.send(token, "POST", &format!("{path}/query"), SELECT).await.status;
        assert!(matches!(status, 404 | 410), "{status}");
        expired_count += u32::from(status == 410);
        cluster.send(token, "DELETE", &path, "").await;
    }
    assert!(expired_count > 0);
    let path = format!("/v1/sessions/a/snapshots/{snapshot_id}/query");
    cluster.send(&cluster.admin_token, "POST", &path, SELECT).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn internal_routes_and_headers_need_a_certificate_of_the_cluster() {
    let cluster = SecureCluster::start().await;
    cluster.create_session(BOOKS).await;
    for (method, path) in [
        ("PUT", "/v1/sessions/copy/_copy"),
        ("POST", "/v1/sessions/copy/workflow-messages"),
        ("POST", "/v1/sessions/copy/workflow%2Dmessages"),
        ("PUT", "/_fault_points"),
        ("GET", "/_process"),
        ("GET", "/_activity"),
        ("POST", "/_start_validation"),
    ] {
        cluster.send(&cluster.admin_token, method, path, "{}").await.expect_error(403, "forbidden");
    }
    let query = cluster.build_request(0, "POST", &format!("{BOOKS}/query"), SELECT).bearer_auth(&cluster.admin_token);
    send_request(query.header("Quirelog-Assignment-Version", "1")).await.expect_error(403, "forbidden");

    let send_copy = |identity| {
        let url = format!("{}/v1/sessions/copy/_copy", cluster.urls[0]);
        build_client(&cluster.tls, Some(identity)).put(url).json(&("acme/books", ())).send()
    };
    let foreign_directory = tempfile::tempdir().unwrap();
    let foreign_tls = create_certificates(&foreign_directory);
    send_copy(&foreign_tls).await.unwrap_err();
    assert_eq!(send_copy(&cluster.tls).await.unwrap().status(), 200);
    let plain_url = format!("{}/healthz", cluster.urls[0].replace("https", "http"));
    cluster.client.get(plain_url).send().await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_of_the_token_file_apply_without_a_restart() {
    let cluster = SecureCluster::start().await;
    let original_text = std::fs::read_to_string(&cluster.token_path).unwrap();
    let token = create_token(&cluster.token_path, "new", Scope::Read, "").unwrap();
    assert!(!std::fs::read_to_string(&cluster.token_path).unwrap().contains(&token[4..]));
    wait_until(async || cluster.send(&token, "GET", "/v1/sessions", "").await.status == 200).await;
    std::fs::write(&cluster.token_path, original_text).unwrap();
    wait_until(async || cluster.send(&token, "GET", "/v1/sessions", "").await.status == 401).await;
    cluster.send(&cluster.admin_token, "GET", "/v1/sessions", "").await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_has_the_rights_of_its_token_until_that_is_revoked() {
    let cluster = SecureCluster::start().await;
    cluster.create_session(BOOKS).await;
    let original_text = std::fs::read_to_string(&cluster.token_path).unwrap();
    let token = create_token(&cluster.token_path, "new", Scope::Read, "acme/").unwrap();
    wait_until(async || cluster.send(&token, "GET", "/v1/sessions", "").await.status == 200).await;
    let roots = Certificate::from_pem_bundle(&std::fs::read(cluster.tls.tls_ca.as_ref().unwrap()).unwrap()).unwrap();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only(roots).http1_only().build().unwrap();
    let build_handshake = || client.get(format!("{}/v1/stream", cluster.urls[1]));
    send_request(add_handshake_headers(build_handshake())).await.expect_error(401, "unauthenticated");

    let mut stream = RawStream::open_with(build_handshake().bearer_auth(&token)).await;
    for (id, (path, expected_status)) in
        (1..).zip([("acme%2Fbooks/query", 200), ("acme%2Fbooks/transactions", 403), ("other/query", 403)])
    {
        assert_eq!(stream.call(build_request(id, path, "SELECT 1")).await["status"], expected_status, "{path}");
    }
    let mut forwarded_query = build_request(0, "acme%2Fbooks/query", "SELECT 1");
    forwarded_query["headers"] = json!({"quirelog-assignment-version": "1"});
    assert_eq!(stream.call(forwarded_query).await["status"], 403);
    std::fs::write(&cluster.token_path, original_text).unwrap();
    assert_eq!(stream.expect_close().await["code"], "unauthenticated");
}

#[tokio::test(flavor = "multi_thread")]
async fn unfinished_messages_of_one_token_leave_the_memory_of_the_others() {
    let cluster = SecureCluster::start().await;
    let roots = Certificate::from_pem_bundle(&std::fs::read(cluster.tls.tls_ca.as_ref().unwrap()).unwrap()).unwrap();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only(roots).http1_only().build().unwrap();
    let mut streams = Vec::new();
    // Together they are one byte short of a quarter of the default `--request-memory`.
    for size_bytes in [16 << 20, 16 << 20, 16 << 20, (16 << 20) - 1] {
        let handshake = client.get(format!("{}/v1/stream", cluster.urls[1])).bearer_auth(&cluster.tokens[0].1);
        let mut stream = RawStream::open_with(handshake).await;
        stream.start_fragmented_message(size_bytes).await;
        assert_eq!(stream.call(json!({"type": "ping"})).await["type"], "pong");
        streams.push(stream);
    }
    for token in [&cluster.foreign_token, &cluster.admin_token] {
        cluster.send(token, "GET", "/v1/slots", "").await.expect_ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn endless_trials_of_one_token_do_not_delay_the_registration_of_another() {
    let cluster = SecureCluster::start().await;
    let build_body =
        |prefix: &str, sql| json!({"prefix": prefix, "migrations": [{"version": 1, "sql": sql}]}).to_string();
    let endless_sql = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";
    let endless_body = build_body("acme/", endless_sql);
    let trials = (0..8).map(|_| cluster.send(&cluster.tokens[1].1, "PUT", "/v1/migrations", &endless_body).boxed());
    let register = async {
        for index in 0..5 {
            let body = build_body(&format!("other/{index}/"), "CREATE TABLE t(v)");
            cluster.send(&cluster.foreign_token, "PUT", "/v1/migrations", &body).await.expect_ok();
        }
    };
    tokio::select! {
        biased;
        (reply, ..) = futures::future::select_all(trials) => panic!("a trial ended first: {reply:?}"),
        () = register => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn token_with_a_prefix_cannot_fill_the_catalog_of_migrations() {
    let cluster = SecureCluster::start().await;
    let register = async |token: &str, prefix: &str, size_kib: usize| {
        let sql = format!("--{}\nSELECT 1", "x".repeat(size_kib << 10));
        let body = json!({"prefix": prefix, "migrations": [{"version": 1, "sql": sql}]});
        cluster.send(token, "PUT", "/v1/migrations", &body.to_string()).await
    };
    let (unrestricted_token, token) = &cluster.tokens[1];
    register(token, "acme/a/", 2000).await.expect_error(413, "limit_exceeded");
    register(token, "acme/a/", 1000).await.expect_ok();
    register(token, "acme/b/", 100).await.expect_error(413, "limit_exceeded");
    register(&cluster.foreign_token, "other/", 400).await.expect_ok();
    register(unrestricted_token, "acme/b/", 600).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn request_whose_body_ends_after_the_revocation_of_its_token_is_refused() {
    let cluster = SecureCluster::start().await;
    let original_text = std::fs::read_to_string(&cluster.token_path).unwrap();
    let token = create_token(&cluster.token_path, "new", Scope::Write, "acme/").unwrap();
    let get_status = async || cluster.send(&token, "GET", "/v1/sessions", "").await.status;
    wait_until(async || get_status().await == 200).await;
    let (sender, chunks) = futures::channel::mpsc::unbounded::<std::io::Result<&str>>();
    sender.unbounded_send(Ok(" ")).unwrap();
    let request = cluster.build_request(1, "POST", &format!("{BOOKS}/transactions"), "").bearer_auth(&token);
    let reply = tokio::spawn(send_request(request.body(reqwest::Body::wrap_stream(chunks))));
    assert_eq!(get_status().await, 200);
    std::fs::write(&cluster.token_path, original_text).unwrap();
    wait_until(async || get_status().await == 401).await;
    // The other end may have refused the headers already.
    _ = sender.unbounded_send(Ok(CREATE));
    drop(sender);
    reply.await.unwrap().expect_error(401, "unauthenticated");
}

#[tokio::test(flavor = "multi_thread")]
async fn worker_is_limited_to_the_sessions_workflows_and_targets_of_its_token() {
    let cluster = SecureCluster::start().await;
    cluster.create_session(BOOKS).await;
    let scope = WorkerScope { workflows: vec!["scr*".into()], target_prefixes: vec!["billing/".into()] };
    let error = create_worker_token(&cluster.token_path, "reader", Scope::Read, "", scope.clone()).unwrap_err();
    assert!(format!("{error:#}").contains("need the scope write"), "{error:#}");
    let token = create_worker_token(&cluster.token_path, "worker", Scope::Write, "acme/", scope).unwrap();
    for node_index in 0..2 {
        let build_request = || cluster.build_request(node_index, "GET", "/v1/workers", "").bearer_auth(&token);
        wait_until(async || send_request(build_request()).await.status == 200).await;
    }
    let roots = Certificate::from_pem_bundle(&std::fs::read(cluster.tls.tls_ca.as_ref().unwrap()).unwrap()).unwrap();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only(roots).http1_only().build().unwrap();
    let connect = async |token: &str, field: &str, value| {
        let request = client.get(format!("{}/v1/stream", cluster.urls[0])).bearer_auth(token);
        let (worker, mut hello) = (ScriptedWorker::new(RawStream::open_with(request).await), build_hello("w", "1"));
        hello[field] = value;
        worker.send(hello);
        worker
    };
    for (token, field, value) in [
        (&cluster.tokens[1].0, "prefix", json!("acme/")),
        (&cluster.foreign_token, "prefix", json!("acme/")),
        (&token, "prefix", json!("acme")),
        (&token, "workflows", json!(["script", "other"])),
    ] {
        assert_eq!(connect(token, field, value).await.expect("close").await["error"]["code"], "forbidden", "{field}");
    }

    let mut worker = connect(&token, "prefix", json!(null)).await;
    worker.expect("welcome").await;
    let list_workers = async |token| cluster.send(token, "GET", "/v1/workers", "").await.expect_ok()["workers"].take();
    assert_eq!(list_workers(&token).await[0]["prefix"], "acme/");
    assert_eq!(list_workers(&cluster.foreign_token).await, json!([]));
    for (id, target, expected_status) in
        [("x", "acme/2", "completed"), ("y", "billing/1", "completed"), ("z", "other/1", "paused")]
    {
        let path = format!("{BOOKS}/workflows/{id}");
        cluster.send(&token, "PUT", &path, r#"{"name": "script"}"#).await.expect_ok();
        let run_id = worker.answer_start(json!([start_send(target)])).await;
        if worker.receive().await["type"] == "activate" {
            worker.send(json!({"type": "commands", "run_id": run_id, "answers": [[{"type": "finish", "outcome": {"Ok": "1"}}]]}));
        }
        let workflow = cluster.send(&token, "GET", &format!("{path}?wait_ms=50000"), "").await.expect_ok();
        assert_eq!(workflow["status"], expected_status, "{workflow}");
    }
    cluster.send(&cluster.admin_token, "GET", "/v1/sessions/other%2F1", "").await.expect_error(404, "not_found");
}

#[test]
fn an_invalid_token_file_is_named_without_quoting_it() {
    let directory = tempfile::tempdir().unwrap();
    let (tls, path) = (create_certificates(&directory), directory.path().join("tokens.toml"));
    let token = create_token(&path, "ops", Scope::Read, "").unwrap();
    let load_error = |tls| format!("{:#}", Security::load(tls, Some(&path)).err().unwrap());
    assert!(format!("{:#}", create_token(&path, "ops", Scope::Admin, "").unwrap_err()).contains("already exists"));
    let no_tls = TlsOptions::default();
    assert!(load_error(&no_tls).contains("--tokens requires --tls-ca"));

    std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + "prefx = 'acme/'\n").unwrap();
    assert!(load_error(&tls).contains("line 7: unknown field `prefx`"), "{}", load_error(&tls));
    std::fs::write(&path, &token).unwrap();
    assert!(load_error(&tls).contains("tokens.toml: line 1") && !load_error(&tls).contains(&token[4..]));
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_first_requests_of_a_client_share_one_handshake() {
    let cluster = SecureCluster::start().await;
    let (proxy, server_address) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), &cluster.urls[0]["https://".len()..]);
    let options = ClientOptions {
        token: Some(cluster.admin_token.clone()),
        ca_certificates: Some(std::fs::read(cluster.tls.tls_ca.as_ref().unwrap()).unwrap()),
        ..ClientOptions::default()
    };
    let url = format!("https://{}", proxy.local_addr().unwrap());
    let client = quirelog_client::Client::with_options([url], options).unwrap();
    // The proxy accepts one connection. It keeps listening, so that a second one stays in its queue.
    let (proxy_connection, requests) = (proxy.accept(), try_join_all((0..50).map(|_| client.get_cluster())));
    let forward_connection = async {
        let mut server = TcpStream::connect(server_address).await.unwrap();
        tokio::io::copy_bidirectional(&mut proxy_connection.await.unwrap().0, &mut server).await
    };
    tokio::select! {
        statuses = requests => assert_eq!(statuses.unwrap().len(), 50),
        result = forward_connection => panic!("the connection ended with {result:?}"),
    }
    assert!(proxy.accept().now_or_never().is_none(), "the client opened a second connection");
}

#[tokio::test(flavor = "multi_thread")]
async fn prefixed_token_cannot_restore_workflows_that_could_message_any_session() {
    let cluster = SecureCluster::start().await;
    let (token, prefixed_token) = &cluster.tokens[1];
    for (token, engine_state, status, code) in [
        (prefixed_token, "keep", 403, "forbidden"),
        (prefixed_token, "drop", 400, "invalid_database"),
        (token, "keep", 400, "invalid_database"),
    ] {
        let request = cluster.build_request(0, "PUT", &format!("{BOOKS}/database?engine_state={engine_state}"), "");
        send_request(request.bearer_auth(token)).await.expect_error(status, code);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_search_stays_within_the_prefix_of_the_token() {
    let cluster = SecureCluster::start().await;
    for path in [BOOKS, "/v1/sessions/aardvark", "/v1/sessions/other"] {
        for id in ["first", "second"] {
            cluster.send(&cluster.admin_token, "PUT", &format!("{path}/workflows/{id}"), START).await.expect_ok();
        }
    }
    let (token, prefixed_token) = &cluster.tokens[0];
    let search = async |token, query: &str| cluster.send(token, "GET", &format!("/v1/workflows?{query}"), "").await;
    let page = search(prefixed_token, "").await.expect_ok();
    let sessions: Vec<_> = page["workflows"].as_array().unwrap().iter().map(|found| &found["session"]).collect();
    assert_eq!(sessions, ["acme/books"; 2]);
    search(prefixed_token, "prefix=other").await.expect_error(403, "forbidden");
    let foreign_cursor = search(token, "limit=1").await.expect_ok()["next_cursor"].take();
    let query = format!("cursor={}", foreign_cursor.as_str().unwrap());
    search(prefixed_token, &query).await.expect_error(400, "invalid_request");
}

#[tokio::test(flavor = "multi_thread")]
async fn interactive_transaction_belongs_to_its_token() {
    let cluster = SecureCluster::start().await;
    cluster.create_session(BOOKS).await;
    let (path, token) = (format!("{BOOKS}/transactions/interactive"), &cluster.tokens[1].1);
    let id = cluster.send(token, "POST", &path, CREATE).await.expect_ok()["transaction_id"].take();
    let build_end = |end| json!({"transaction_id": id, "request_index": 1, "end": end}).to_string();
    for (node_index, end) in [(0, "commit"), (1, "commit"), (1, "rollback")] {
        let request = cluster.build_request(node_index, "POST", &path, &build_end(end));
        send_request(request.bearer_auth(&cluster.admin_token)).await.expect_error(403, "forbidden");
    }
    send_request(cluster.build_request(0, "POST", &path, &build_end("commit")).bearer_auth(token)).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn libsql_statements_need_the_scope_of_their_operations() {
    let cluster = SecureCluster::start().await;
    cluster.create_session(BOOKS).await;
    let send = |token, sql: &str| {
        let body = json!({"requests": [{"type": "sequence", "sql": sql}]}).to_string();
        let cluster = &cluster;
        async move { cluster.send(token, "POST", "/libsql/acme/books/db/v2/pipeline", &body).await }
    };
    assert_eq!(send("unknown", "SELECT 1").await.status, 401);
    assert_eq!(send(&cluster.foreign_token, "SELECT 1").await.json()["code"], "FORBIDDEN");
    for (sql, is_write) in [
        ("SELECT 1", false),
        ("BEGIN TRANSACTION READONLY; SELECT 1", false),
        ("DELETE FROM items", true),
        ("BEGIN; DELETE FROM items", true),
    ] {
        let read_result = send(&cluster.tokens[0].1, sql).await.json()["results"][0].take();
        assert_eq!(read_result["error"]["code"].as_str(), is_write.then_some("FORBIDDEN"), "{sql}");
        assert_eq!(send(&cluster.tokens[1].1, sql).await.json()["results"][0]["type"], "ok", "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn steps_and_workflows_record_the_name_of_their_first_token() {
    const NAME: &str = "büro: 100%";
    let cluster = SecureCluster::start().await;
    cluster.create_session(BOOKS).await;
    let token = create_token(&cluster.token_path, NAME, Scope::Write, "acme/").unwrap();
    for node_index in 0..2 {
        let build_request = || cluster.build_request(node_index, "GET", BOOKS, "").bearer_auth(&token);
        wait_until(async || send_request(build_request()).await.status == 200).await;
    }
    let batch = r#"{"statements": [], "workflows": {"start": [{"id": "batch", "name": "sql_script", "input": {"steps": []}}]}}"#;
    let interactive = r#"{"statements": [{"sql": "INSERT INTO items VALUES (1)"}], "end": "commit"}"#;
    let requests = [
        ("POST", "/transactions", batch),
        ("POST", "/transactions/interactive", interactive),
        ("PUT", "/workflows/short?wait_ms=30000", r#"{"name": "sql_script", "input": {"steps": []}}"#),
        ("PUT", "/workflows/long", START),
        ("POST", "/workflows/long/signals/other", ""),
    ];
    // `server-1` forwards the first request, and the owner gets its repeat under another token.
    for (method, path, body) in requests {
        let mut replies = Vec::new();
        for (node_index, token) in [(1, &token), (0, &cluster.admin_token)] {
            let request = cluster.build_request(node_index, method, &format!("{BOOKS}{path}"), body);
            let reply = send_request(request.bearer_auth(token).header("Idempotency-Key", path)).await.expect_ok();
            replies.push(["lsn", "commit", "is_started", "token_name"].map(|field| reply[field].clone()));
        }
        assert_eq!(replies[0], replies[1], "{path}");
    }
    let get =
        async |path: &str| cluster.send(&cluster.admin_token, "GET", &format!("{BOOKS}{path}"), "").await.expect_ok();
    let journal = get("/journal").await;
    let entries =
        journal["entries"].as_array().unwrap().iter().map(|entry| json!([entry["kind"], entry["token_name"]]));
    let expected_entries = json!([
        ["transaction", "Admin"],
        ["transaction", NAME],
        ["transaction", NAME],
        ["workflow_start", NAME],
        ["workflow_start", NAME],
        ["workflow_signal", NAME]
    ]);
    assert_eq!(entries.collect::<Value>(), expected_entries);
    for id in ["batch", "short", "long"] {
        assert_eq!(get(&format!("/workflows/{id}")).await["token_name"], NAME, "{id}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn tree_shows_a_token_nothing_of_the_sessions_that_it_excludes() {
    let cluster = SecureCluster::start_app(workflow_tree::create_app).await;
    let start = json!({"name": "close_group", "input": [["acme/eu", 1], ["other/eu", 1], ["other/deleted", 0]]});
    let (path, prefixed_token) = (format!("{BOOKS}/workflows/w"), &cluster.tokens[0].1);
    cluster.send(&cluster.admin_token, "PUT", &path, &start.to_string()).await.expect_ok();
    let fetch_nodes =
        async |token: &str| cluster.send(token, "GET", &format!("{path}/tree"), "").await.expect_ok()["nodes"].take();
    wait_until(async || {
        let nodes = fetch_nodes(&cluster.admin_token).await;
        [1, 2].map(|index| nodes[index]["workflow"]["error"] == "the bank is down") == [true; 2]
            && nodes[3]["is_awaited"] == false
    })
    .await;
    let nodes = fetch_nodes(prefixed_token).await;
    assert_eq!(nodes[1]["workflow"]["error"], "the bank is down");
    for (index, session) in [(2, "other/eu"), (3, "other/deleted")] {
        let read_error = format!(r#"the token is limited to the session prefix "acme/", which excludes "{session}""#);
        assert_eq!((&nodes[index]["workflow"], &nodes[index]["read_error"]), (&Value::Null, &json!(read_error)));
    }
    cluster.send(&cluster.admin_token, "DELETE", "/v1/sessions/other%2Fdeleted", "").await.expect_ok();
    assert_eq!(fetch_nodes(prefixed_token).await[3], nodes[3]);
    // The parent's token does not reach the sessions of its children.
    assert_eq!((&nodes[0]["workflow"]["token_name"], nodes[1]["workflow"].get("token_name")), (&json!("Admin"), None));
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_recognizes_the_signals_of_a_token_and_keeps_its_name() {
    async fn collect(context: quirelog::Context, run_number: u32) -> quirelog::Result<()> {
        context.wait_for_signal::<()>("item").await?;
        context.continue_as_new(&(run_number + 1)).await
    }
    let cluster = SecureCluster::start_app(|| App::new().workflow("collect", collect)).await;
    let (admin_token, writer_token) = (&cluster.admin_token, &cluster.tokens[1].1);
    cluster.send(admin_token, "PUT", "/v1/cluster/backup", r#"{"retention_ms": 3600000}"#).await.expect_ok();
    let get = async |path: &str| cluster.send(admin_token, "GET", path, "").await.expect_ok();
    wait_until(async || get("/v1/cluster").await["backup"]["state"] == "on").await;
    cluster.create_session(BOOKS).await;
    let (path, lsn) = (format!("{BOOKS}/workflows/w"), get(BOOKS).await["lsn"].take());
    cluster.send(writer_token, "PUT", &path, r#"{"name": "collect", "input": 0}"#).await.expect_ok();
    cluster.send(writer_token, "POST", &format!("{path}/signals/item"), "").await.expect_ok();
    wait_until(async || get(&format!("{path}?include_input=true")).await["input"] == 1).await;

    let restore =
        async |body: Value| cluster.send(admin_token, "POST", &format!("{BOOKS}/restore"), &body.to_string()).await;
    let refusal = restore(json!({"lsn": lsn})).await.expect_error(400, "invalid_request");
    assert!(refusal["detail"].as_str().unwrap().contains("1 signals cannot be delivered again"), "{refusal}");
    restore(json!({"lsn": lsn, "accept_unlisted": true})).await.expect_ok();
    let journal = get(&format!("{BOOKS}/journal?cursor={lsn}")).await;
    let entries =
        journal["entries"].as_array().unwrap().iter().map(|entry| json!([entry["kind"], entry["token_name"]]));
    let expected_entries = json!([
        ["undone_workflow_start", "Writeacme/"],
        ["undone_workflow_signal", "Writeacme/"],
        ["restore", "Admin"]
    ]);
    assert_eq!(entries.collect::<Value>(), expected_entries);
    assert_eq!(get(&path).await["token_name"], "Writeacme/");
}

/// See `journal/bug-token-gets-a-share-for-each-session.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "one token holds all memory for open transactions")]
async fn known_issue_token_with_many_sessions_leaves_memory_for_another_token() {
    let cluster = SecureCluster::start_with(App::new, |config| {
        config.limits.transaction_memory_bytes = 4 << 20;
        config.limits.transaction_idle_timeout = Duration::from_secs(3_600);
    });
    let cluster = cluster.await;
    let is_transaction_admitted = async |token: &str, session_path: &str| {
        cluster.create_session(session_path).await;
        let reply = cluster.send(token, "POST", &format!("{session_path}/query/interactive"), SELECT).await;
        if reply.status != 200 {
            let refusal = reply.expect_error(429, "overloaded");
            assert!(refusal["detail"].as_str().unwrap().ends_with("memory for open transactions"), "{refusal}");
        }
        reply.status == 200
    };
    // Each transaction is charged at least 128 KiB.
    for index in 0..33 {
        is_transaction_admitted(&cluster.tokens[0].1, &format!("{BOOKS}-{index}")).await;
    }
    let is_admitted = is_transaction_admitted(&cluster.foreign_token, "/v1/sessions/other%2Fbooks").await;
    assert!(is_admitted, "one token holds all memory for open transactions");
}
