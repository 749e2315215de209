//! An in-process cluster whose links to the store can be held up, and a client that does not retry.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use http::{HeaderMap, Request};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use parking_lot::Mutex;
use quirelog::App;
use quirelog::security::Security;
use quirelog::server::{Clock, ClockReading, EngineConfig, Server, SystemClock};
use quirelog_format::ShardId;
use quirelog_protocol::control::{ControlCommand, ControlReply, ControlRequest, NodeId, ServerId};
use quirelog_protocol::shard::{ArchiveCommand, Command, EditKind, Query, Rejection, Reply};
use quirelog_protocol::{Store, StoreError, StoreFuture};
use quirelog_state::MemoryStore;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::watch;

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub enum OperatorCommand {
    Shard(ShardId, Command),
    Control(ControlRequest),
}

/// One server's link to the store.
pub struct StoreLink {
    store: Arc<MemoryStore>,
    /// While true, commands are applied but their replies wait.
    pub are_replies_held: watch::Sender<bool>,
    /// The same for the edits that publish imports, clones and staged commits.
    pub are_edit_replies_held: watch::Sender<bool>,
    /// The same for the commands that hold a past state.
    pub are_hold_replies_held: watch::Sender<bool>,
    /// While true, the replies to commits come one at a time and 2 ms apart, which limits the shard's throughput.
    pub is_throttled: AtomicBool,
    throttle: Arc<tokio::sync::Mutex<()>>,
    /// While true, heartbeats are lost and new maps wait.
    pub is_control_cut: watch::Sender<bool>,
    /// While true, lookups of tombstones wait.
    pub are_tombstones_held: watch::Sender<bool>,
    /// A query for which this returns a rejection does not reach the store.
    pub reject_query: watch::Sender<fn(&Query) -> Option<Rejection>>,
    /// While true, commands that do not only prepare a write are applied, and then fail as after a timeout.
    pub are_replies_lost: AtomicBool,
    /// Every command and query for this shard fails, as without a quorum.
    pub unavailable_shard: Mutex<Option<ShardId>>,
    /// The commands for the control group, and those that change the backup's retention or request a purge.
    pub operator_commands: Mutex<Vec<OperatorCommand>>,
}

fn lose_reply<T: Send + 'static>(reply: StoreFuture<T>) -> StoreFuture<T> {
    Box::pin(async move { reply.await.and(Err(StoreError::Unavailable("the reply was lost".into()))) })
}

fn hold_reply<T: Send + 'static>(is_held: &watch::Sender<bool>, reply: StoreFuture<T>) -> StoreFuture<T> {
    let mut is_held = is_held.subscribe();
    Box::pin(async move {
        let reply = reply.await;
        let _ = is_held.wait_for(|is_held| !is_held).await;
        reply
    })
}

fn fail_without_quorum() -> StoreFuture<Reply> {
    Box::pin(std::future::ready(Err(StoreError::Unavailable("the shard has no quorum".into()))))
}

impl Store for StoreLink {
    fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
        if *self.unavailable_shard.lock() == Some(shard) {
            return fail_without_quorum();
        }
        let is_commit = matches!(command, Command::Commit(_));
        let is_preparation = matches!(
            command,
            Command::Open(_)
                | Command::RequestCredit { .. }
                | Command::RenewPin(_)
                | Command::Reserve { .. }
                | Command::Stage { .. }
                | Command::Pin { .. }
                | Command::RecordDeleteTime { .. }
                | Command::DateTombstones { .. }
        );
        if matches!(
            command,
            Command::ConditionalArchive { .. }
                | Command::Archive(ArchiveCommand::Configure { .. } | ArchiveCommand::RequestPurge(_))
        ) {
            self.operator_commands.lock().push(OperatorCommand::Shard(shard, command.clone()));
        }
        let is_edit = matches!(&command, Command::Edit(edit) if matches!(edit.kind, EditKind::Commit { .. }));
        let is_hold = matches!(command, Command::Archive(ArchiveCommand::Hold(_)));
        let reply = self.store.submit(shard, command);
        let reply = if is_hold { hold_reply(&self.are_hold_replies_held, reply) } else { reply };
        let reply = if is_edit { hold_reply(&self.are_edit_replies_held, reply) } else { reply };
        if !is_preparation && self.are_replies_lost.load(Ordering::Relaxed) {
            return lose_reply(reply);
        }
        if is_commit && self.is_throttled.load(Ordering::Relaxed) {
            let throttle = self.throttle.clone();
            return Box::pin(async move {
                let _turn = throttle.lock().await;
                tokio::time::sleep(Duration::from_millis(2)).await;
                reply.await
            });
        }
        if is_commit { hold_reply(&self.are_replies_held, reply) } else { reply }
    }

    fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
        if *self.unavailable_shard.lock() == Some(shard) {
            return fail_without_quorum();
        }
        if let Some(rejection) = self.reject_query.borrow()(&query) {
            return Box::pin(std::future::ready(Err(rejection.into())));
        }
        let is_tombstone = matches!(query, Query::GetTombstone(_));
        let reply = self.store.query(shard, query);
        if is_tombstone { hold_reply(&self.are_tombstones_held, reply) } else { reply }
    }

    fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply> {
        if matches!(request, ControlRequest::Heartbeat { .. }) {
            // The borrow keeps a crash waiting. A heartbeat after the disconnect would register the node again, for good.
            let is_cut = self.is_control_cut.borrow();
            if *is_cut {
                return Box::pin(std::future::pending());
            }
            let reply = self.store.call_control(request);
            drop(is_cut);
            return hold_reply(&self.is_control_cut, reply);
        }
        if let ControlRequest::Change(command) = &request
            && *command != ControlCommand::AllocateSequence
        {
            self.operator_commands.lock().push(OperatorCommand::Control(request.clone()));
            if self.are_replies_lost.load(Ordering::Relaxed) {
                return lose_reply(self.store.call_control(request));
            }
        }
        hold_reply(&self.is_control_cut, self.store.call_control(request))
    }

    fn fetch_map_version(&self, node: NodeId, address: String) -> StoreFuture<u64> {
        self.store.fetch_map_version(node, address)
    }
}

#[derive(Default)]
pub struct OffsetClock {
    /// Time that has passed on every machine.
    pub offset_ms: AtomicU64,
    /// How far this clock is ahead of the store nodes' clocks.
    pub lead_ms: AtomicI64,
    /// While true, no majority shows whether `lead_ms` is this clock's error.
    pub lacks_majority: AtomicBool,
    /// The calls of `is_check_pending` until a check finds a majority.
    pub remaining_check_poll_count: AtomicU64,
    /// How early `now_ms` is after a suspension.
    pub suspension_ms: AtomicU64,
    /// The calls of `may_be_early` until a check resets `suspension_ms`.
    pub remaining_suspension_poll_count: AtomicU64,
}

impl Clock for OffsetClock {
    fn now_ms(&self) -> u64 {
        self.read_time().now_ms - self.suspension_ms.load(Ordering::Acquire)
    }

    fn read_time(&self) -> ClockReading {
        let (offset_ms, lead_ms) = (self.offset_ms.load(Ordering::Relaxed), self.lead_ms.load(Ordering::Relaxed));
        ClockReading { now_ms: (SystemClock.now_ms() + offset_ms).saturating_add_signed(lead_ms), lead_ms }
    }

    fn read_checked_ms(&self) -> u64 {
        self.read_commit_time().latest_ms()
    }

    fn read_commit_time(&self) -> ClockReading {
        let time = self.read_time();
        let corrected_time = ClockReading { now_ms: time.now_ms.saturating_add_signed(-time.lead_ms), lead_ms: 0 };
        if self.lacks_majority.load(Ordering::Relaxed) { time } else { corrected_time }
    }

    fn is_check_pending(&self) -> bool {
        let decrement_count = |count: u64| {
            self.lacks_majority.fetch_and(count != 1, Ordering::Relaxed);
            count.checked_sub(1)
        };
        self.remaining_check_poll_count.fetch_update(Ordering::AcqRel, Ordering::Acquire, decrement_count).is_ok()
    }

    fn may_be_early(&self) -> bool {
        let decrement_count = |count: u64| {
            if count == 1 {
                self.suspension_ms.store(0, Ordering::Release);
            }
            count.checked_sub(1)
        };
        self.remaining_suspension_poll_count.fetch_update(Ordering::AcqRel, Ordering::Acquire, decrement_count).is_ok()
    }

    fn sleep_until(&self, time_ms: u64) -> BoxFuture<'static, ()> {
        SystemClock.sleep_until(time_ms.saturating_sub(self.now_ms()).saturating_add(SystemClock.now_ms()))
    }
}

pub struct Node {
    pub api: Api,
    pub name: String,
    pub id: ServerId,
    pub link: Arc<StoreLink>,
    pub server: Server,
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub store: Arc<MemoryStore>,
    pub bulk: Arc<ThrottledStore<crate::bucket::TestBucket>>,
    pub clock: Arc<OffsetClock>,
}

impl Cluster {
    pub async fn start(server_count: usize) -> Self {
        Self::start_with(server_count, |_| {}).await
    }

    pub async fn start_with(server_count: usize, configure: impl Fn(&mut EngineConfig)) -> Self {
        Self::start_app(server_count, App::new, configure).await
    }

    pub async fn start_app(
        server_count: usize,
        create_app: impl Fn() -> App,
        configure: impl Fn(&mut EngineConfig),
    ) -> Self {
        let bulk = Arc::new(ThrottledStore::new(crate::bucket::TestBucket::create(), ThrottleConfig::default()));
        let store = Arc::new(MemoryStore::default());
        let mut cluster = Self { nodes: Vec::new(), store, bulk, clock: Arc::default() };
        for index in 0..server_count {
            cluster.add_node(&format!("server-{index}"), create_app(), &configure).await;
        }
        cluster
    }

    /// Returns once every node knows the new one.
    pub async fn add_node(&mut self, name: &str, app: App, configure: impl Fn(&mut EngineConfig)) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (name, url) = (name.to_owned(), format!("http://{}", listener.local_addr().unwrap()));
        let mut config = EngineConfig { name: name.clone(), url: url.clone(), ..EngineConfig::default() };
        configure(&mut config);
        let link = Arc::new(StoreLink {
            store: self.store.clone(),
            are_replies_held: watch::Sender::new(false),
            are_edit_replies_held: watch::Sender::new(false),
            are_hold_replies_held: watch::Sender::new(false),
            is_throttled: AtomicBool::new(false),
            throttle: Arc::default(),
            is_control_cut: watch::Sender::new(false),
            are_tombstones_held: watch::Sender::new(false),
            reject_query: watch::Sender::new(|_| None),
            are_replies_lost: AtomicBool::new(false),
            unavailable_shard: Mutex::default(),
            operator_commands: Mutex::default(),
        });
        let mut server = Server::listen(listener, &config.limits, Security::default()).unwrap();
        let join = server.join_cluster(app, link.clone(), self.bulk.clone(), self.clock.clone(), config);
        let id = join.await.unwrap();
        let api = Api { url, client: Client::builder(TokioExecutor::new()).build_http() };
        self.nodes.push(Node { api, name, id, link, server });
        for node in &self.nodes {
            let is_complete =
                async || node.api.get("/v1/cluster").await.json()["nodes"][self.nodes.len() - 1]["role"] == "server";
            wait_until(is_complete).await;
        }
    }

    pub fn api(&self, index: usize) -> Api {
        self.nodes[index].api.clone()
    }

    /// Creates `session` with the table `items` at LSN 1, and makes node `owner_index` its owner.
    pub async fn create_ledger(&self, session: &str, owner_index: usize) {
        self.api(0).transact(session, &["CREATE TABLE items(value)"]).await.expect_ok();
        self.move_session(session, owner_index).await;
    }

    pub async fn move_session(&self, session: &str, owner_index: usize) {
        let (path, name) = (format!("/v1/sessions/{session}"), &self.nodes[owner_index].name);
        self.api(0).post(&format!("{path}/move"), json!({"server": name})).await.expect_ok();
        for node in &self.nodes {
            wait_until(async || node.api.get(&path).await.json()["owner"] == *name).await;
        }
    }

    /// Stops a node without a handover, and lets the control group notice.
    pub fn crash_node(&mut self, index: usize) {
        let node = self.nodes.remove(index);
        node.link.is_control_cut.send_replace(true);
        drop(node.server);
        self.store.disconnect_server(node.id);
    }
}

#[derive(Clone)]
pub struct Api {
    pub url: String,
    pub client: Client<HttpConnector, Full<Bytes>>,
}

#[derive(Debug)]
pub struct HttpReply {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Api {
    pub async fn send(&self, method: &str, path: &str, key: Option<&str>, body: impl Into<Bytes>) -> HttpReply {
        self.send_with_headers(method, path, key.map(|key| ("Idempotency-Key", key)).as_slice(), body).await
    }

    /// As `send`, bound to the current or next incarnation of `session`.
    pub async fn send_bound(
        &self,
        session: &str,
        method: &str,
        path: &str,
        key: Option<&str>,
        body: impl Into<Bytes>,
    ) -> HttpReply {
        let sequence = self.get(&format!("/v1/sessions/{session}/sequence")).await.expect_ok()["sequence"].to_string();
        let mut headers = vec![("Quirelog-Bound-Sequence", sequence.as_str())];
        headers.extend(key.map(|key| ("Idempotency-Key", key)));
        self.send_with_headers(method, path, &headers, body).await
    }

    pub async fn send_with_headers(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: impl Into<Bytes>,
    ) -> HttpReply {
        let mut request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        for (name, value) in headers {
            request = request.header(*name, value.as_bytes());
        }
        let response = self.client.request(request.body(Full::new(body.into())).unwrap());
        let (parts, body) = tokio::time::timeout(TIMEOUT, response).await.unwrap().unwrap().into_parts();
        HttpReply {
            status: parts.status.as_u16(),
            headers: parts.headers,
            body: body.collect().await.unwrap().to_bytes(),
        }
    }

    pub async fn get(&self, path: &str) -> HttpReply {
        self.send("GET", path, None, "").await
    }

    pub async fn post(&self, path: &str, body: Value) -> HttpReply {
        self.send("POST", path, None, body.to_string()).await
    }

    pub async fn transact(&self, session: &str, sql: &[&str]) -> HttpReply {
        self.post(&format!("/v1/sessions/{session}/transactions"), build_statements(sql)).await
    }

    pub async fn transact_with_key(&self, session: &str, key: &str, sql: &[&str]) -> HttpReply {
        let path = format!("/v1/sessions/{session}/transactions");
        self.send("POST", &path, Some(key), build_statements(sql).to_string()).await
    }

    pub async fn query(&self, session: &str, sql: &str) -> HttpReply {
        self.post(&format!("/v1/sessions/{session}/query"), build_statements(&[sql])).await
    }

    pub async fn query_value(&self, session: &str, sql: &str) -> Value {
        self.query(session, sql).await.get_first_value()
    }

    pub async fn get_status(&self, session: &str) -> Value {
        self.get(&format!("/v1/sessions/{session}")).await.expect_ok()
    }

    pub async fn run_maintenance(&self, session: &str, operation: &str) -> Value {
        self.send("POST", &format!("/v1/sessions/{session}/{operation}"), None, "").await.expect_ok()
    }
}

impl HttpReply {
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap()
    }

    #[track_caller]
    pub fn expect_ok(&self) -> Value {
        assert_eq!(self.status, 200, "{:?}", self.body);
        self.json()
    }

    #[track_caller]
    pub fn get_first_value(&self) -> Value {
        self.expect_ok()["results"][0]["rows"][0][0].clone()
    }

    #[track_caller]
    pub fn expect_error(&self, status: u16, code: &str) -> Value {
        let problem = self.json();
        assert_eq!((self.status, problem["code"].as_str()), (status, Some(code)), "{problem}");
        assert_eq!(self.headers["content-type"], "application/problem+json");
        let is_retryable = matches!(status, 429 | 503);
        assert_eq!(problem["retryable"], is_retryable);
        assert_eq!(self.headers.contains_key("retry-after"), is_retryable);
        problem
    }
}

pub fn build_statements(sql: &[&str]) -> Value {
    json!({"statements": sql.iter().map(|sql| json!({"sql": sql})).collect::<Vec<_>>()})
}

/// Inserts `row_count` incompressible rows of 1,000 bytes into `items`.
pub fn build_bulk_insert(row_count: u32) -> String {
    format!(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {row_count}) \
         INSERT INTO items SELECT randomblob(1000) FROM n"
    )
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.expect("the condition holds before the timeout");
}
