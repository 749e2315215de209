//! The worker protocol as docs/worker-protocol.md specifies it, with a worker whose every message the test writes.

mod cancellation;
mod deploys;
mod failures;
mod invalid_messages;
mod replays;
mod short_runs;
mod steps;
mod waiters;

use std::time::Duration;

use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{interval, timeout};

use crate::harness::{Api, Cluster, wait_until};
use crate::stream::RawStream;

const TIMEOUT: Duration = Duration::from_secs(60);
const WORKFLOW_NAME: &str = "script";
const SESSION: &str = "a";
const COUNT: &str = "SELECT count(*) FROM items";
const INSERT: &str = "INSERT INTO items VALUES (1)";

/// Dropping it closes the connection, as the end of its process would.
pub struct ScriptedWorker {
    /// `None` stops all reads and writes.
    outgoing: mpsc::UnboundedSender<Option<Value>>,
    incoming: mpsc::UnboundedReceiver<Value>,
    task: JoinHandle<()>,
}

pub fn build_hello(worker_id: &str, build_id: &str) -> Value {
    json!({"type": "hello", "worker_id": worker_id, "build_id": build_id, "workflows": [WORKFLOW_NAME], "max_run_count": 100})
}

impl ScriptedWorker {
    pub fn new(mut stream: RawStream) -> Self {
        let ((outgoing, mut bodies), (received, incoming)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let task = tokio::spawn(async move {
            let mut pings = interval(Duration::from_millis(100));
            loop {
                tokio::select! {
                    _ = pings.tick() => drop(stream.try_send(json!([{"type": "ping"}])).await),
                    Some(body) = bodies.recv() => match body {
                        Some(body) => _ = stream.try_send_message(json!({"type": "worker", "body": body})).await,
                        None => _ = bodies.recv().await,
                    },
                    message = stream.try_receive() => match message {
                        Some(message) if message["type"] == "worker" => _ = received.send(message["body"].clone()),
                        Some(message) if message["type"] == "close" => _ = received.send(message),
                        Some(_) => {}
                        None => return,
                    },
                }
            }
        });
        Self { outgoing, incoming, task }
    }

    async fn connect(api: &Api, worker_id: &str, build_id: &str) -> Self {
        Self::connect_with(api, build_hello(worker_id, build_id)).await
    }

    async fn connect_with(api: &Api, hello: Value) -> Self {
        let mut worker = Self::new(RawStream::open_at(api).await);
        worker.send(hello);
        worker.expect("welcome").await;
        worker
    }

    pub fn send(&self, body: Value) {
        _ = self.outgoing.send(Some(body));
    }

    /// The first call stops the worker without closing its connection, and the next lets it continue.
    fn toggle_pause(&self) {
        _ = self.outgoing.send(None);
    }

    pub async fn receive(&mut self) -> Value {
        timeout(TIMEOUT, self.incoming.recv()).await.expect("a message arrives").expect("the stream is open")
    }

    pub async fn expect(&mut self, message_type: &str) -> Value {
        let message = self.receive().await;
        assert_eq!(message["type"], message_type, "{message}");
        message
    }

    /// Answers the next `activate`, whose jobs must be `expected_jobs`. Returns its `run_id`.
    async fn answer_jobs(&mut self, expected_jobs: &[Value], answers: Value) -> Value {
        let message = self.expect("activate").await;
        assert_eq!(list_jobs(&message), expected_jobs);
        self.send(json!({"type": "commands", "run_id": message["run_id"], "answers": answers}));
        message["run_id"].clone()
    }

    pub async fn answer_start(&mut self, commands: Value) -> Value {
        self.answer_jobs(&[json!({"type": "start"})], json!([commands])).await
    }

    async fn answer_delivery(&mut self, step: &Value, output: &str, commands: Value) -> Value {
        self.answer_jobs(&[build_delivery(step, output)], json!([commands])).await
    }

    fn commit_insert(&self, run_id: &Value, step: &Value, output: &str) {
        let statements = json!([{"sql": INSERT}]);
        self.send(json!({"type": "commit_transaction", "run_id": run_id, "step": step, "output": output, "statements": statements}));
    }

    /// Returns the rows.
    async fn query_count(&mut self, run_id: &Value, step: &Value) -> Value {
        self.send(
            json!({"type": "execute_statements", "run_id": run_id, "step": step, "statements": [{"sql": COUNT}]}),
        );
        self.expect("statement_results").await["results"][0]["rows"].clone()
    }

    fn end_attempt(&self, attempt: &Value, outcome: Value) {
        self.send(
            json!({"type": "end_attempt", "run_id": attempt["run_id"], "step": attempt["step"], "outcome": outcome}),
        );
    }
}

impl Drop for ScriptedWorker {
    fn drop(&mut self) {
        self.task.abort();
    }
}

fn list_jobs(activate: &Value) -> Vec<Value> {
    activate["activations"].as_array().unwrap().iter().map(|activation| activation["job"].clone()).collect()
}

fn build_step(kind: &str, name: &str) -> Value {
    json!({"kind": kind, "name": name, "occurrence": 0})
}

fn build_start(step: &Value, request: Value) -> Value {
    json!({"type": "start", "step": step, "request": request})
}

fn start_transact(step: &Value) -> Value {
    build_start(step, json!({"type": "transact"}))
}

fn start_signal_wait(step: &Value) -> Value {
    build_start(step, json!({"type": "wait_for_signal"}))
}

fn start_run(step: &Value) -> Value {
    build_start(
        step,
        json!({"type": "run", "policy": {"max_attempts": 2, "initial_backoff_ms": 1, "max_backoff_ms": 1}}),
    )
}

pub fn start_send(session_id: &str) -> Value {
    let message = json!({"session_id": session_id, "input": "null", "create_session": true});
    build_start(&build_step("send", "other"), json!({"type": "send", "message": message}))
}

fn build_delivery(step: &Value, output: &str) -> Value {
    json!({"type": "deliver", "step": step, "outcome": {"Ok": output}})
}

fn build_finish(output: &str) -> Value {
    json!([{"type": "finish", "outcome": {"Ok": output}}])
}

/// Node 0 owns `SESSION`.
async fn start_cluster(server_count: usize) -> (Cluster, Api) {
    let cluster = Cluster::start(server_count).await;
    cluster.create_ledger(SESSION, 0).await;
    let api = cluster.api(0);
    (cluster, api)
}

fn format_path(id: &str) -> String {
    format!("/v1/sessions/{SESSION}/workflows/{id}")
}

async fn start_workflow(api: &Api, id: &str) {
    api.send("PUT", &format_path(id), None, json!({"name": WORKFLOW_NAME, "input": 7}).to_string()).await.expect_ok();
}

/// Returns the workflow once it has finished or paused.
async fn wait_for_end(api: &Api, id: &str) -> Value {
    api.get(&format!("{}?wait_ms=50000", format_path(id))).await.expect_ok()
}

async fn wait_for_wait_kind(api: &Api, id: &str, kind: &str) -> Value {
    wait_until(async || api.get(&format_path(id)).await.json()["waiting_for"][0]["kind"] == kind).await;
    api.get(&format_path(id)).await.expect_ok()
}

async fn send_signal(api: &Api, id: &str, name: &str, payload: Value) {
    api.post(&format!("{}/signals/{name}", format_path(id)), payload).await.expect_ok();
}

/// The kind of each entry.
async fn list_journal(api: &Api, id: &str) -> Vec<String> {
    let journal = api.get(&format!("{}/journal", format_path(id))).await.expect_ok();
    journal["entries"].as_array().unwrap().iter().map(|entry| entry["kind"].as_str().unwrap().to_owned()).collect()
}
