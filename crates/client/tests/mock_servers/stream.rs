//! What the client sends on a stream, and what it concludes when one ends.

use std::collections::VecDeque;
use std::time::Duration;

use futures::{SinkExt, StreamExt};
use quirelog_client::{Client, ClientOptions, Error, Outcome, SessionVersion, Statement, TransactionOptions};
use quirelog_stream::{Socket, SocketMessage};
use serde_json::{Value, json};
use tokio::io::{AsyncWriteExt, BufReader, copy, sink};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::proxy::{Connection, accept_handshake, read_head};

const TIMEOUT: Duration = Duration::from_secs(60);
const HTTP_LSN: u64 = 99;

/// Hands each stream to the test, and answers a step over HTTP with `HTTP_LSN`.
struct Server {
    client: Client,
    streams: mpsc::UnboundedReceiver<Socket<Connection>>,
}

struct ServerStream {
    socket: Socket<Connection>,
    received: VecDeque<Value>,
}

impl Server {
    async fn start(options: ClientOptions, answers_handshake: bool) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::with_options([format!("http://{}", listener.local_addr().unwrap())], options).unwrap();
        let (sender, streams) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Ok((connection, _)) = listener.accept().await {
                let (sender, mut connection) = (sender.clone(), BufReader::new(connection));
                tokio::spawn(async move {
                    let head = read_head(&mut connection).await?;
                    if !head.starts_with("GET /v1/stream ") {
                        let body = json!({"lsn": HTTP_LSN, "results": []}).to_string();
                        let head = format!("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}", body.len());
                        connection.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await?;
                    } else if answers_handshake {
                        _ = sender.send(accept_handshake(connection, &head).await?);
                        return Ok(0);
                    }
                    copy(&mut connection, &mut sink()).await
                });
            }
        });
        Self { client, streams }
    }

    async fn start_without_retries() -> Self {
        let options =
            ClientOptions { attempt_timeout: 2 * TIMEOUT, retry_timeout: Duration::ZERO, ..Default::default() };
        Self::start(options, true).await
    }

    fn start_step(&self, statements: Vec<Statement>) -> JoinHandle<Result<u64, Error>> {
        let session = self.client.session("a");
        tokio::spawn(async move { Ok(timeout(TIMEOUT, session.transact(&statements)).await.unwrap()?.lsn) })
    }

    async fn accept_stream(&mut self) -> ServerStream {
        let socket = timeout(TIMEOUT, self.streams.recv()).await.unwrap().unwrap();
        ServerStream { socket, received: VecDeque::new() }
    }
}

impl ServerStream {
    /// Answers pings. Returns null at the end of the stream.
    async fn receive(&mut self) -> Value {
        loop {
            match self.received.pop_front() {
                Some(message) if message["type"] == "ping" => self.send(json!({"type": "pong"})).await,
                Some(message) => return message,
                None => match timeout(TIMEOUT, self.socket.next()).await.unwrap() {
                    Some(Ok(SocketMessage::Text(text))) => self.received = serde_json::from_str(&text).unwrap(),
                    _ => return Value::Null,
                },
            }
        }
    }

    async fn send(&mut self, message: Value) {
        self.socket.send(SocketMessage::text(json!([message]).to_string())).await.unwrap();
    }

    async fn reply(&mut self, request: &Value, lsn: u64) {
        let body = json!({"lsn": lsn, "results": []});
        self.send(json!({"type": "reply", "id": request["id"], "status": 200, "headers": {}, "body": body})).await;
    }
}

#[tokio::test]
async fn statement_is_registered_at_its_second_use_with_its_expected_changes() {
    let mut server = Server::start_without_retries().await;
    let (session, statement) = (server.client.session("a"), Statement::new("DELETE FROM t WHERE id = ?").bind(7));
    let statements = [statement.clone().expect_changes(1), statement.clone().expect_changes(1), statement.clone()];
    tokio::spawn(async move {
        let options = TransactionOptions {
            idempotency_key: Some("k"),
            if_version: Some(SessionVersion { timeline: 2, lsn: 3 }),
            workflows: None,
        };
        session.transact_with_options(options, &statements).await
    });
    let (mut stream, sql) = (server.accept_stream().await, statement.sql);
    assert_eq!(stream.receive().await, json!({"type": "register", "id": 0, "body": {"sql": sql, "expect_changes": 1}}));
    let expected_request = json!({
        "type": "request", "id": 0, "method": "POST", "path": "/v1/sessions/a/transactions",
        "headers": {"idempotency-key": "k", "quirelog-bound-sequence": "0"},
        "body": {"if_lsn": 3, "if_timeline": 2},
        "statements": [{"sql": sql, "params": [7], "expect_changes": 1}, [0, [7]], {"sql": sql, "params": [7]}],
    });
    assert_eq!(stream.receive().await, expected_request);
}

#[tokio::test]
async fn registrations_stay_within_the_limits_of_a_stream() {
    for (padding_bytes, expected_count) in [(0, 1_024), (1_010, 256)] {
        let mut server = Server::start_without_retries().await;
        for index in 0..1_100 {
            server.start_step(vec![Statement::new(format!("{index:04}{}", " ".repeat(padding_bytes))); 2]);
        }
        let (mut stream, mut request_count, mut registration_count) = (server.accept_stream().await, 0, 0);
        while request_count < 1_100 {
            *if stream.receive().await["type"] == "request" { &mut request_count } else { &mut registration_count } +=
                1;
        }
        assert_eq!(registration_count, expected_count);
    }
}

#[tokio::test]
async fn outcome_is_unknown_unless_the_server_closes_without_an_error() {
    let error = json!({"code": "unauthenticated", "detail": "revoked", "retryable": false});
    for (last_message, expected_outcome) in [
        (json!({"type": "close"}), Outcome::NotCommitted),
        (json!({"type": "close", "error": error}), Outcome::Unknown),
        (json!({"type": "drain"}), Outcome::Unknown),
        (json!("not a message"), Outcome::Unknown),
    ] {
        let mut server = Server::start_without_retries().await;
        let step = server.start_step(Vec::new());
        let mut stream = server.accept_stream().await;
        stream.receive().await;
        stream.send(last_message).await;
        drop(stream);
        let error = step.await.unwrap().unwrap_err();
        assert_eq!((error.outcome(), error.is_retryable()), (expected_outcome, true), "{error}");
    }
}

#[tokio::test]
async fn drained_stream_gets_no_new_request_and_closes_after_its_last_reply() {
    let mut server = Server::start_without_retries().await;
    let steps = [server.start_step(Vec::new()), server.start_step(Vec::new())];
    let mut stream = server.accept_stream().await;
    let requests = [stream.receive().await, stream.receive().await];
    stream.send(json!({"type": "type_of_a_later_release"})).await;
    stream.send(json!({"type": "drain"})).await;
    stream.reply(&requests[0], 1).await;
    let (first_result, _, mut other_steps) = futures::future::select_all(steps).await;
    assert_eq!(first_result.unwrap().unwrap(), 1);
    server.start_step(Vec::new());
    assert_eq!(server.accept_stream().await.receive().await["type"], "request");
    stream.reply(&requests[1], 2).await;
    assert_eq!(other_steps.remove(0).await.unwrap().unwrap(), 2);
    assert_eq!(stream.receive().await, Value::Null);
}

#[tokio::test]
async fn attempt_that_times_out_is_cancelled_and_its_late_reply_is_ignored() {
    let options = ClientOptions { attempt_timeout: Duration::from_secs(1), ..Default::default() };
    let mut server = Server::start(options, true).await;
    let step = server.start_step(Vec::new());
    let mut stream = server.accept_stream().await;
    let request = stream.receive().await;
    assert_eq!(stream.receive().await, json!({"type": "cancel", "id": request["id"]}));
    let retry = stream.receive().await;
    assert_eq!(retry["headers"], request["headers"]);
    stream.reply(&request, 1).await;
    stream.reply(&retry, 2).await;
    assert_eq!(step.await.unwrap().unwrap(), 2);
}

#[tokio::test]
async fn half_open_stream_fails_its_request_and_is_replaced() {
    let mut server = Server::start_without_retries().await;
    let step = server.start_step(Vec::new());
    let mut silent_stream = server.accept_stream().await;
    assert_eq!(silent_stream.receive().await["type"], "request");
    let error = step.await.unwrap().unwrap_err();
    assert!(error.outcome() == Outcome::Unknown && format!("{error:?}").contains("nothing has arrived"), "{error}");
    server.start_step(Vec::new());
    assert_eq!(server.accept_stream().await.receive().await["type"], "request");
}

#[tokio::test]
async fn http_carries_a_large_request_and_all_requests_without_a_stream() {
    let large_statements = vec![Statement::new("SELECT ?").bind("x".repeat(1 << 20))];
    for (uses_stream, answers_handshake, statements) in
        [(true, true, large_statements), (true, false, Vec::new()), (false, true, Vec::new())]
    {
        let server = Server::start(ClientOptions { uses_stream, ..Default::default() }, answers_handshake).await;
        assert_eq!(server.start_step(statements).await.unwrap().unwrap(), HTTP_LSN);
        assert_eq!(server.client.get_retry_count(), 0);
    }
}
