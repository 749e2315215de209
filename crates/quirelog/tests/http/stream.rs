//! The stream protocol as docs/stream-protocol.md specifies it, with a client that only moves JSON.

use std::collections::VecDeque;
use std::time::Duration;

use futures::{SinkExt, StreamExt};
use quirelog_stream::{Reassembler, Role, Socket, SocketError, SocketMessage, create_socket};
use reqwest::RequestBuilder;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use crate::harness::{Api, Cluster, build_statements, wait_until};
use crate::security::send_request;

const TIMEOUT: Duration = Duration::from_secs(60);
const INSERT: &str = "INSERT INTO items VALUES (?)";
const COUNT: &str = "SELECT count(*) FROM items";
const ENDLESS_QUERY: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";

pub struct RawStream {
    socket: Socket<reqwest::Upgraded>,
    reassembler: Reassembler,
    received: VecDeque<Value>,
}

pub fn add_handshake_headers(request: RequestBuilder) -> RequestBuilder {
    let request = request.header("connection", "Upgrade").header("upgrade", "websocket");
    request.header("sec-websocket-version", "13").header("sec-websocket-key", "dGhlIHNhbXBsZSBub25jZQ==")
}

fn build_plain_request(cluster: &Cluster) -> RequestBuilder {
    build_stream_request(&cluster.api(0))
}

fn build_stream_request(api: &Api) -> RequestBuilder {
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    client.get(format!("{}/v1/stream", api.url))
}

impl RawStream {
    pub async fn open(cluster: &Cluster) -> Self {
        Self::open_with(build_plain_request(cluster)).await
    }

    pub async fn open_at(api: &Api) -> Self {
        Self::open_with(build_stream_request(api)).await
    }

    pub async fn open_with(request: RequestBuilder) -> Self {
        let response = add_handshake_headers(request).send().await.unwrap();
        assert_eq!(response.headers()["sec-websocket-accept"], "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=");
        assert!(response.headers().contains_key("quirelog-cluster-identity"));
        let socket = create_socket(response.upgrade().await.unwrap(), Role::Client).await;
        Self { socket, reassembler: Reassembler::default(), received: VecDeque::new() }
    }

    async fn send(&mut self, messages: Value) {
        self.try_send(messages).await.unwrap();
    }

    pub async fn try_send(&mut self, messages: Value) -> Result<(), SocketError> {
        self.socket.send(SocketMessage::text(messages.to_string())).await
    }

    /// Sends one message, as fragments if it is large.
    pub async fn try_send_message(&mut self, message: Value) -> Result<(), SocketError> {
        let text = message.to_string();
        if text.len() < quirelog_stream::MAX_SOCKET_MESSAGE_BYTES / 2 {
            return self.try_send(json!([message])).await;
        }
        let chunks = text.as_bytes().chunks(quirelog_stream::MAX_SOCKET_MESSAGE_BYTES / 2);
        let last_index = chunks.len() - 1;
        for (index, chunk) in chunks.enumerate() {
            let flags = u8::from(index == 0) | u8::from(index == last_index) << 1;
            self.socket.send(SocketMessage::binary([&[flags], chunk].concat())).await?;
        }
        Ok(())
    }

    /// Sends `size_bytes` of white space as the start of a message.
    pub async fn start_fragmented_message(&mut self, size_bytes: usize) {
        for (index, piece) in vec![b' '; size_bytes].chunks(200 << 10).enumerate() {
            self.socket.send(SocketMessage::binary([&[u8::from(index == 0)], piece].concat())).await.unwrap();
        }
    }

    /// Returns `None` at the end of the stream.
    pub async fn try_receive(&mut self) -> Option<Value> {
        while self.received.is_empty() {
            match timeout(TIMEOUT, self.socket.next()).await.expect("a message arrives")?.ok()? {
                SocketMessage::Text(text) => self.received = serde_json::from_str(&text).unwrap(),
                SocketMessage::Binary(fragment) => {
                    let text = self.reassembler.add_fragment(&fragment).unwrap();
                    self.received.extend(text.map(|text| serde_json::from_slice(&text).unwrap()));
                }
                _ => {}
            }
        }
        self.received.pop_front()
    }

    async fn receive(&mut self) -> Value {
        self.try_receive().await.expect("the stream is open")
    }

    pub async fn call(&mut self, message: Value) -> Value {
        self.send(json!([message])).await;
        self.receive().await
    }

    /// Returns the error of the `close` message.
    pub async fn expect_close(mut self) -> Value {
        let message = self.receive().await;
        assert_eq!((&message["type"], self.try_receive().await), (&json!("close"), None), "{message}");
        message["error"].clone()
    }
}

pub fn build_request(id: u64, path: &str, sql: &str) -> Value {
    let path = format!("/v1/sessions/{path}");
    json!({"type": "request", "id": id, "method": "POST", "path": path, "body": build_statements(&[sql])})
}

fn build_registration(id: usize, sql: &str) -> Value {
    json!({"type": "register", "id": id, "body": {"sql": sql}})
}

fn build_step(id: u64, statements: Value) -> Value {
    json!({"type": "request", "id": id, "method": "POST", "path": "/v1/sessions/a/transactions", "statements": statements})
}

fn set_field(mut message: Value, name: &str, value: Value) -> Value {
    message[name] = value;
    message
}

fn build_large_query(size_bytes: usize) -> String {
    format!("SELECT printf('%.*c', {size_bytes}, 'a')")
}

async fn start_cluster() -> Cluster {
    let cluster = Cluster::start(1).await;
    cluster.create_ledger("a", 0).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn step_with_a_registered_statement_is_the_same_request_as_over_http() {
    let cluster = Cluster::start(2).await;
    let mut stream = RawStream::open(&cluster).await;
    stream.send(json!([build_registration(0, INSERT)])).await;
    cluster.create_ledger("a", 0).await;
    for owner_index in [0, 1] {
        cluster.move_session("a", owner_index).await;
        let key = format!("ключ-{owner_index}");
        let step = build_step(owner_index as u64, json!([[0, ["a,\"]"]], {"sql": COUNT}]));
        let reply = stream.call(set_field(step, "headers", json!({"idempotency-key": format!(" {key} ")}))).await;
        assert_eq!(reply["headers"], json!({"quirelog-owner": cluster.api(owner_index).url}));
        let body = json!({"statements": [{"sql": INSERT, "params": ["a,\"]"]}, {"sql": COUNT}]}).to_string();
        let repeat = cluster.api(0).send("POST", "/v1/sessions/a/transactions", Some(&key), body).await;
        assert_eq!((&reply["status"], &reply["body"]), (&json!(200), &repeat.expect_ok()));
    }
    assert_eq!(cluster.api(0).query_value("a", COUNT).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn registered_fields_and_other_fields_of_the_body_apply() {
    let cluster = start_cluster().await;
    let mut stream = RawStream::open(&cluster).await;
    let statement = json!({"sql": "INSERT INTO items VALUES (:value)", "expect_changes": 2});
    stream.send(json!([{"type": "register", "id": 0, "body": statement}, build_registration(1, INSERT)])).await;
    assert_eq!(stream.call(build_step(0, json!([[0, {"value": 1}]]))).await["status"], 412);
    for (if_lsn, expected_status) in [(7, 412), (1, 200)] {
        let step = set_field(build_step(if_lsn, json!([[1, [1]]])), "body", json!({"if_lsn": if_lsn}));
        assert_eq!(stream.call(step).await["status"], expected_status);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_request_fails_alone() {
    let cluster = start_cluster().await;
    let mut stream = RawStream::open(&cluster).await;
    let long_statement = format!("SELECT 1 -- {}", "x".repeat(100_000));
    stream.send(json!([build_registration(0, INSERT), build_registration(1, &long_statement)])).await;
    for (id, (name, value, expected_status, expected_detail)) in (0..).zip([
        ("statements", json!([[2, []]]), 400, "registered id"),
        ("statements", json!([[0]]), 400, "registered id"),
        ("statements", json!([[0, [1], [2]]]), 400, "key must be a string"),
        ("statements", json!(vec![json!([1, []]); 200]), 413, "exceeds the limit"),
        ("body", json!([]), 400, "must be an object"),
        ("body", json!({"statements": []}), 400, "duplicate field"),
        ("method", json!("HEAD"), 400, "invalid method"),
        ("method", json!("PATCH"), 405, "does not support"),
        ("path", json!("/metrics"), 400, "must start with /v1/"),
        ("path", json!("/v1/sessions/a b/query"), 400, "percent-encoded"),
        ("headers", json!({"idempotency-key": "a\nb"}), 400, "idempotency-key"),
        ("headers", json!({"authorization": "Bearer other"}), 400, "authorization"),
        ("headers", json!({"padding": "x".repeat(70_000)}), 413, "headers exceed"),
    ]) {
        let reply = stream.call(set_field(build_step(id, json!([[0, [1]]])), name, value)).await;
        assert_eq!((&reply["id"], &reply["status"]), (&json!(id), &json!(expected_status)), "{reply}");
        assert!(reply["body"]["detail"].as_str().unwrap().contains(expected_detail), "{reply}");
        assert_eq!(reply["body"]["outcome"], "not_committed");
    }
    for (id, (method, path)) in
        (100..).zip([("GET", "/v1/sessions/a/database"), ("PUT", "/v1/sessions/b/database"), ("GET", "/v1/stream")])
    {
        let reply = stream.call(json!({"type": "request", "id": id, "method": method, "path": path})).await;
        assert_eq!(reply["status"], 400, "{reply}");
    }
    assert_eq!(cluster.api(0).query_value("a", COUNT).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn protocol_violation_closes_the_stream_with_its_cause() {
    let cluster = start_cluster().await;
    let encode = |messages: Value| SocketMessage::text(messages.to_string());
    let build_fragment = |flags, size_bytes| SocketMessage::binary([vec![flags], vec![b' '; size_bytes]].concat());
    let endless_query = build_request(1, "a/query", ENDLESS_QUERY);
    let large_registration = |id| encode(json!([build_registration(id, &"x".repeat(140_000))]));
    for (messages, expected_detail) in [
        (vec![SocketMessage::text("[{")], "EOF"),
        (vec![encode(json!({"type": "ping"}))], "expected a sequence"),
        (vec![encode(json!([{"type": "pong"}]))], "unknown variant"),
        (vec![encode(json!([{"type": "ping", "timeout": 1}]))], "unknown field"),
        (vec![encode(json!([{"type": "cancel"}]))], "missing field `id`"),
        (vec![encode(json!([endless_query, endless_query]))], "already in use"),
        (vec![encode(json!([build_registration(1, INSERT)]))], "expected 0"),
        (vec![encode(json!([{"type": "register", "id": 0, "body": {"sql": "", "params": []}}]))], "duplicate field"),
        (vec![encode((0..1_025).map(|id| build_registration(id, INSERT)).collect())], "can register"),
        (vec![large_registration(0), large_registration(1)], "can register"),
        (vec![SocketMessage::text(" ".repeat((256 << 10) + 1))], "too large"),
        (vec![SocketMessage::binary(Vec::new())], "is empty"),
        (vec![build_fragment(4, 1)], "unknown flags"),
        (vec![build_fragment(2, 1)], "no first fragment"),
        ((0..100).map(|index| build_fragment(u8::from(index == 0), 200 << 10)).collect(), "exceeds the limit"),
    ] {
        let mut stream = RawStream::open(&cluster).await;
        for message in messages {
            stream.socket.send(message).await.unwrap();
        }
        let error = stream.expect_close().await;
        assert!(error["detail"].as_str().unwrap().contains(expected_detail), "{error}");
    }
    let mut stream = RawStream::open(&cluster).await;
    let unmasked_frame = b"\x81\x02[]";
    stream.socket.get_mut().write_all(unmasked_frame).await.unwrap();
    assert_eq!(stream.expect_close().await["code"], "invalid_request");
}

#[tokio::test(flavor = "multi_thread")]
async fn handshake_is_refused_without_an_upgrade_for_a_web_page_and_for_another_cluster() {
    let cluster = start_cluster().await;
    send_request(build_plain_request(&cluster)).await.expect_error(400, "invalid_request");
    let build_handshake =
        |name, value| add_handshake_headers(build_plain_request(&cluster)).header::<&str, &str>(name, value);
    send_request(build_handshake("origin", "https://page.invalid")).await.expect_error(403, "forbidden");
    send_request(build_handshake("quirelog-cluster-identity", "1-1")).await.expect_error(503, "unavailable");
}

#[tokio::test(flavor = "multi_thread")]
async fn fragments_of_a_request_are_joined_around_other_messages() {
    let cluster = start_cluster().await;
    let mut stream = RawStream::open(&cluster).await;
    let text = build_request(1, "a/query", &format!("SELECT length('{}')", "é".repeat(150_000))).to_string();
    for (flags, piece) in [1, 0, 2].into_iter().zip(text.as_bytes().chunks(text.len() / 3 + 1)) {
        assert_eq!(stream.call(json!({"type": "ping"})).await, json!({"type": "pong"}));
        stream.socket.send(SocketMessage::binary([&[flags], piece].concat())).await.unwrap();
    }
    assert_eq!(stream.receive().await["body"]["results"][0]["rows"], json!([[150_000]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn unfinished_message_loses_its_memory_although_pings_continue() {
    let cluster = Cluster::start_with(1, |config| {
        (config.limits.request_memory_bytes, config.limits.transfer_timeout) = (4 << 20, Duration::from_secs(1));
    })
    .await;
    let mut stream = RawStream::open(&cluster).await;
    stream.start_fragmented_message(2 << 20).await;
    // Without tokens, every client has the same share of the memory.
    wait_until(async || {
        assert_eq!(stream.call(json!({"type": "ping"})).await["type"], "pong");
        cluster.api(0).get("/v1/slots").await.status == 200
    })
    .await;
    stream.socket.send(SocketMessage::binary(b"\x02{}".to_vec())).await.unwrap();
    let error = stream.expect_close().await;
    assert!(error["detail"].as_str().unwrap().contains("behind"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn large_result_does_not_delay_a_later_message() {
    let cluster = start_cluster().await;
    let mut stream = RawStream::open(&cluster).await;
    let half = json!({"sql": build_large_query(15 << 20)});
    stream.send(json!([build_step(1, json!([half, half]))])).await;
    let first_fragment = stream.socket.next().await.unwrap().unwrap().into_data();
    assert_eq!(stream.reassembler.add_fragment(&first_fragment), Ok(None));
    // The rest exceeds the socket buffers, so the server cannot have written it before it commits this step.
    stream.send(json!([{"type": "ping"}, build_step(2, json!([{"sql": INSERT, "params": [1]}]))])).await;
    wait_until(async || cluster.api(0).query_value("a", COUNT).await == 1).await;
    assert_eq!(stream.receive().await["type"], "pong");
    assert_eq!(stream.receive().await["id"], 2);
    assert_eq!(stream.receive().await["body"]["results"][1]["rows"][0][0].as_str().unwrap().len(), 15 << 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn client_that_stops_reading_holds_its_reply_in_the_budget_until_it_is_disconnected() {
    for (transfer_timeout_s, is_disconnected) in [(3_600, false), (15, true)] {
        let cluster = Cluster::start_with(1, |config| {
            config.limits.request_memory_bytes = 16 << 20;
            config.limits.transfer_timeout = Duration::from_secs(transfer_timeout_s);
        });
        let (cluster, query) = (cluster.await, build_large_query(12 << 20));
        cluster.create_ledger("a", 0).await;
        let mut stream = RawStream::open(&cluster).await;
        stream.send(json!([build_request(1, "a/query", &query)])).await;
        assert!(stream.socket.next().await.unwrap().unwrap().is_binary());
        if !is_disconnected {
            cluster.api(0).query("a", &query).await.expect_error(429, "overloaded");
            stream.send(json!([{"type": "cancel", "id": 1}])).await;
        }
        wait_until(async || cluster.api(0).query("a", &query).await.status == 200).await;
        if is_disconnected {
            assert!(
                stream
                    .socket
                    .all(async |message| message.is_err()
                        || message.is_ok_and(|m| m.is_close() || m.into_data()[0] == 0))
                    .await
            );
        }
    }
}

/// The memory budget does not count an error, and only unsent text messages stop the reader.
#[tokio::test(flavor = "multi_thread")]
async fn error_that_quotes_a_large_value_is_shortened() {
    let cluster = start_cluster().await;
    let mut stream = RawStream::open(&cluster).await;
    let query = build_request(1, "a/query", "SELECT json_extract('{}', printf('%.*c', 1000000, '€'))");
    let invalid_path = set_field(build_step(2, json!([])), "path", json!("\u{7f}".repeat(60_000)));
    for (request, expected_cause) in [(query, "bad JSON path"), (invalid_path, "must start with /v1/")] {
        let reply = stream.call(request).await;
        let detail = reply["body"]["detail"].as_str().unwrap();
        assert!(detail.len() < 5_000, "the detail has {} bytes", detail.len());
        assert!(detail.contains(expected_cause) && detail.contains("bytes omitted"), "{detail}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn flood_from_a_client_that_never_reads_is_stopped() {
    let cluster = Cluster::start_with(1, |config| config.limits.transfer_timeout = Duration::from_secs(1)).await;
    let mut stream = RawStream::open(&cluster).await;
    let pings = SocketMessage::text(json!(vec![json!({"type": "ping"}); 10_000]).to_string());
    let mut sent_bytes = 0;
    while timeout(TIMEOUT, stream.socket.send(pings.clone())).await.expect("the server disconnects").is_ok() {
        sent_bytes += pings.len();
        assert!(sent_bytes < 128 << 20, "the server reads without a bound");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn request_beyond_the_limit_is_refused_until_others_are_cancelled() {
    let cluster = Cluster::start_with(1, |config| config.limits.request_memory_bytes = 4 << 30).await;
    cluster.create_ledger("a", 0).await;
    cluster.nodes[0].link.are_tombstones_held.send_replace(true);
    let mut stream = RawStream::open(&cluster).await;
    let build_lookup =
        |id: u64| json!({"type": "request", "id": id, "method": "GET", "path": format!("/v1/sessions/s{id}/sequence")});
    // Admission control can refuse some of the requests, which then do not count.
    let mut request_count = 0;
    loop {
        stream
            .send((request_count..request_count + 200).map(build_lookup).chain([json!({"type": "ping"})]).collect())
            .await;
        request_count += 200;
        let mut is_at_limit = false;
        while let reply = stream.receive().await
            && reply["type"] != "pong"
        {
            assert_eq!(reply["status"], 429, "{reply}");
            if reply["body"]["detail"] == "a stream can have 16384 requests in progress" {
                assert_eq!(reply["headers"]["quirelog-overload-scope"], "process");
                is_at_limit = true;
            }
        }
        if is_at_limit {
            break;
        }
    }
    assert!(request_count > 16_384);
    for id in 0..request_count {
        stream.send(json!([{"type": "cancel", "id": id}])).await;
    }
    wait_until(async || {
        request_count += 1;
        stream.call(build_request(request_count, "a/query", COUNT)).await["status"] == 200
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn silent_stream_is_closed_and_says_whether_a_request_was_in_progress() {
    let cluster = Cluster::start_with(1, |config| config.limits.header_timeout = Duration::from_secs(2)).await;
    cluster.create_ledger("a", 0).await;
    cluster.nodes[0].link.are_replies_held.send_replace(true);
    let (idle_stream, mut stream) = (RawStream::open(&cluster).await, RawStream::open(&cluster).await);
    stream.send(json!([build_step(1, json!([{"sql": INSERT, "params": [1]}]))])).await;
    assert_eq!(idle_stream.expect_close().await, Value::Null);
    assert_eq!(stream.expect_close().await["code"], "unavailable");
}

#[tokio::test(flavor = "multi_thread")]
async fn stop_drains_the_stream_and_answers_the_request_in_progress() {
    let mut cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    cluster.nodes[1].link.are_replies_held.send_replace(true);
    let mut stream = RawStream::open(&cluster).await;
    stream.send(json!([build_step(1, json!([{"sql": INSERT, "params": [1]}])), {"type": "ping"}])).await;
    assert_eq!(stream.receive().await["type"], "pong");
    let stop = tokio::spawn(cluster.nodes.remove(0).server.stop());
    assert_eq!(stream.receive().await["type"], "drain");
    cluster.nodes[0].link.are_replies_held.send_replace(false);
    assert_eq!(stream.receive().await["status"], 200);
    assert_eq!(stream.expect_close().await, Value::Null);
    stop.await.unwrap();
}

/// See journal/bug-idle-streams-keep-their-buffers.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the streams' statements exceed the budget")]
async fn known_issue_registered_statements_count_against_the_memory_for_requests() {
    let cluster = Cluster::start_with(1, |config| config.limits.request_memory_bytes = 1 << 20).await;
    let mut streams = Vec::new();
    for index in 0..16 {
        let (mut stream, sql) = (RawStream::open(&cluster).await, format!("SELECT {index}{}", " ".repeat(200_000)));
        stream.send(json!([{"type": "register", "id": 0, "body": {"sql": sql}}, {"type": "ping"}])).await;
        if stream.receive().await["type"] == "pong" {
            streams.push(stream);
        }
    }
    assert!(streams.len() <= 5, "the streams' statements exceed the budget");
}
