//! Workflows that wait for memory, a timer or bulk storage must not keep what other workflows need.

use std::collections::HashMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use super::*;
use crate::harness::build_bulk_insert;

const COLD_ROW_COUNT: u32 = 12_000;
const COLD_SESSION: &str = "cold";

/// The input of a workflow of `serve_programs`.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Program {
    /// Sleeps for 1.5 s at a time, without end.
    Poll,
    /// Inserts one row, after `statement_count` queries with a parameter of `parameter_bytes` each.
    Insert { statement_count: usize, parameter_bytes: usize },
    /// Reads the row in a request of its own, or with its commit.
    Read { rowid: u32, is_deferred: bool },
}

const SMALL_INSERT: Program = Program::Insert { statement_count: 1, parameter_bytes: 1 };

struct RunState {
    program: Program,
    /// The requests that the transaction function has sent. `None` unless its step is in progress.
    request_count: Option<usize>,
}

impl RunState {
    fn answer_job(&mut self, job: &Value) -> Value {
        if let Program::Poll = self.program {
            let occurrence = job["step"]["occurrence"].as_u64().map_or(0, |occurrence| occurrence + 1);
            let step = json!({"kind": "sleep", "name": "poll", "occurrence": occurrence});
            let timer = json!({"type": "duration", "duration_ms": 1_500});
            return json!([build_start(&step, json!({"type": "sleep", "timer": timer}))]);
        }
        self.request_count = (job["type"] == "start").then_some(0);
        match self.request_count {
            Some(_) => json!([start_transact(&build_step("transact", "post"))]),
            None => build_finish("null"),
        }
    }

    fn build_next_request(&mut self, run_id: &Value) -> Option<Value> {
        let request_index = self.request_count?;
        self.request_count = Some(request_index + 1);
        let (statement, is_last) = match self.program {
            Program::Insert { statement_count, parameter_bytes } if request_index < statement_count => {
                (json!({"sql": "SELECT length(?)", "params": ["x".repeat(parameter_bytes)]}), false)
            }
            Program::Read { rowid, is_deferred } => {
                let statement = json!({"sql": "SELECT length(value) FROM items WHERE rowid = ?", "params": [rowid]});
                (statement, is_deferred || request_index > 0)
            }
            _ => (json!({"sql": INSERT}), true),
        };
        let mut request = json!({"type": "execute_statements", "run_id": run_id, "step": build_step("transact", "post"), "statements": [statement]});
        if is_last {
            (request["type"], request["output"]) = (json!("commit_transaction"), json!("null"));
        }
        Some(request)
    }
}

/// Returns the task of a worker that runs each workflow's `Program`. It disconnects if it is given too many runs.
async fn serve_programs(api: &Api, max_run_count: usize) -> AbortOnDropHandle<()> {
    let mut hello = build_hello("w", "1");
    hello["max_run_count"] = json!(max_run_count);
    let mut worker = ScriptedWorker::connect_with(api, hello).await;
    let mut runs = HashMap::<u64, RunState>::new();
    AbortOnDropHandle::new(tokio::spawn(async move {
        while let Some(message) = worker.incoming.recv().await {
            let (run_id, key) = (&message["run_id"], message["run_id"].as_u64().unwrap());
            if let Some(input) = message["run"]["input"].as_str() {
                runs.insert(key, RunState { program: serde_json::from_str(input).unwrap(), request_count: None });
                assert!(runs.len() <= max_run_count, "the worker has {} runs", runs.len());
            }
            match message["type"].as_str().unwrap() {
                "evict" => _ = runs.remove(&key),
                "statement_results" => {
                    assert!(message["error"].is_null(), "{message}");
                    worker.send(runs.get_mut(&key).unwrap().build_next_request(run_id).unwrap());
                }
                _ => {
                    let run = runs.get_mut(&key).unwrap();
                    let answers = Vec::from_iter(list_jobs(&message).iter().map(|job| run.answer_job(job)));
                    worker.send(json!({"type": "commands", "run_id": run_id, "answers": answers}));
                    if answers.last() == Some(&build_finish("null")) {
                        runs.remove(&key);
                    } else if message["is_live"] == true && run.request_count == Some(0) {
                        worker.send(run.build_next_request(run_id).unwrap());
                    }
                }
            }
        }
    }))
}

/// Starts all in one transaction, with the ids `{prefix}-{index}`.
async fn start_programs(api: &Api, session: &str, prefix: &str, programs: &[Program]) {
    let build_start =
        |(index, program)| json!({"id": format!("{prefix}-{index}"), "name": WORKFLOW_NAME, "input": program});
    let starts = Vec::from_iter(programs.iter().enumerate().map(build_start));
    let body = json!({"statements": [], "workflows": {"start": starts}});
    api.post(&format!("/v1/sessions/{session}/transactions"), body).await.expect_ok();
}

async fn expect_completion(api: &Api, session: &str, prefix: &str, programs: &[Program]) {
    for (index, _) in programs.iter().enumerate().filter(|(_, program)| !matches!(program, Program::Poll)) {
        let workflow = api.get(&format!("/v1/sessions/{session}/workflows/{prefix}-{index}?wait_ms=50000")).await;
        assert_eq!(workflow.expect_ok()["status"], "completed", "{prefix}-{index} of {session}");
    }
}

async fn run_programs(api: &Api, session: &str, prefix: &str, programs: &[Program]) {
    start_programs(api, session, prefix, programs).await;
    expect_completion(api, session, prefix, programs).await;
}

async fn wait_for_run_count(api: &Api, run_count: usize) {
    wait_until(async || api.get("/v1/workers").await.expect_ok()["workers"][0]["run_count"] == run_count).await;
}

/// Node 1 owns `SESSION` and `COLD_SESSION`, and has none of the second's rows in memory. A session has 4 MiB for its transactions.
async fn start_small_cluster() -> (Cluster, Api) {
    let cluster = Cluster::start_with(2, |config| {
        config.pages.warm_set_bytes = 0;
        (config.limits.max_transaction_bytes, config.limits.transaction_memory_bytes) = (3 << 20, 8 << 20);
    });
    let cluster = cluster.await;
    cluster.create_ledger(SESSION, 1).await;
    cluster.create_ledger(COLD_SESSION, 0).await;
    cluster.api(0).transact(COLD_SESSION, &[&build_bulk_insert(COLD_ROW_COUNT)]).await.expect_ok();
    cluster.api(0).run_maintenance(COLD_SESSION, "promote").await;
    cluster.move_session(COLD_SESSION, 1).await;
    let api = cluster.api(1);
    (cluster, api)
}

/// It first caches the pages that a workflow's start needs.
async fn stall_bulk_storage(cluster: &Cluster) {
    run_programs(&cluster.api(1), COLD_SESSION, "warm", &[SMALL_INSERT]).await;
    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_secs(3_600));
}

fn resume_bulk_storage(cluster: &Cluster) {
    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::ZERO);
}

#[tokio::test(flavor = "multi_thread")]
async fn transactions_that_together_exceed_their_sessions_memory_all_commit_once() {
    let (_cluster, api) = start_small_cluster().await;
    let _worker = serve_programs(&api, 100).await;
    run_programs(&api, SESSION, "large", &[Program::Insert { statement_count: 24, parameter_bytes: 100_000 }; 8]).await;
    assert_eq!(api.query_value(SESSION, COUNT).await, 8);
}

#[tokio::test(flavor = "multi_thread")]
async fn polling_workflows_leave_a_full_worker_to_their_own_and_other_sessions() {
    let (_cluster, api) = start_small_cluster().await;
    let _worker = serve_programs(&api, 3).await;
    for session in [SESSION, COLD_SESSION] {
        start_programs(&api, SESSION, &format!("poll-{session}"), &[Program::Poll; 3]).await;
        wait_for_run_count(&api, 3).await;
        run_programs(&api, session, "insert", &[SMALL_INSERT]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn workflows_that_wait_for_bulk_storage_leave_a_full_worker_and_complete_later() {
    for is_deferred in [false, true] {
        let (cluster, api) = start_small_cluster().await;
        let _worker = serve_programs(&api, 3).await;
        stall_bulk_storage(&cluster).await;
        let reads = [2_000, 4_000, 6_000, 8_000].map(|rowid| Program::Read { rowid, is_deferred });
        start_programs(&api, COLD_SESSION, "read", &reads).await;
        wait_for_run_count(&api, 3).await;
        run_programs(&api, SESSION, "insert", &[SMALL_INSERT]).await;
        let first_read = api.get(&format!("/v1/sessions/{COLD_SESSION}/workflows/read-0")).await.expect_ok();
        assert_eq!(first_read["status"], "running");
        resume_bulk_storage(&cluster);
        expect_completion(&api, COLD_SESSION, "read", &reads).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn random_waiters_delay_no_hot_workflow_without_bound() {
    let run_seed = async |seed| {
        let (mut rng, (cluster, api)) = (StdRng::seed_from_u64(seed), start_small_cluster().await);
        let _worker = serve_programs(&api, rng.random_range(1..12)).await;
        stall_bulk_storage(&cluster).await;
        let cold_programs = [(); 12].map(|()| match rng.random_range(0..4) {
            0 => Program::Poll,
            _ => Program::Read { rowid: rng.random_range(1..COLD_ROW_COUNT), is_deferred: rng.random() },
        });
        let hot_programs = [(); 16].map(|()| match rng.random_range(0..3) {
            0 => Program::Poll,
            _ => Program::Insert {
                statement_count: rng.random_range(1..24),
                parameter_bytes: rng.random_range(1..100_000),
            },
        });
        let prefix = format!("seed-{seed}");
        start_programs(&api, COLD_SESSION, &prefix, &cold_programs).await;
        run_programs(&api, SESSION, &prefix, &hot_programs).await;
        let insert_count = hot_programs.iter().filter(|program| !matches!(program, Program::Poll)).count();
        assert_eq!(api.query_value(SESSION, COUNT).await, insert_count, "seed {seed}");
        resume_bulk_storage(&cluster);
        expect_completion(&api, COLD_SESSION, &prefix, &cold_programs).await;
    };
    futures::future::join_all((0..4).map(run_seed)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_a_callee_without_a_worker_is_refused_instead_of_blocking_its_callers_messages() {
    let call = async |context: quirelog::Context, (): ()| context.call::<()>(SESSION, WORKFLOW_NAME, &7).await;
    let cluster = Cluster::start_app(1, || quirelog::App::new().workflow("caller", call), |_| {}).await;
    cluster.create_ledger(SESSION, 0).await;
    let (api, path) = (cluster.api(0), "/v1/sessions/shop/workflows/order");
    let mut worker = ScriptedWorker::connect(&api, "w", "1").await;
    api.send("PUT", path, None, r#"{"name": "caller"}"#).await.expect_ok();
    worker
        .answer_start(json!([{"type": "finish", "outcome": {"Err": {"kind": "terminal", "message": "declined"}}}]))
        .await;
    let wait_for_caller = async || api.get(&format!("{path}?wait_ms=50000")).await.expect_ok();
    assert_eq!(wait_for_caller().await["status"], "failed");
    // The cluster records the worker's names in the background.
    let probe = json!({"name": WORKFLOW_NAME}).to_string();
    loop {
        drop(worker);
        wait_until(async || api.get("/v1/workers").await.expect_ok()["workers"] == json!([])).await;
        if api.send("PUT", &format_path("probe"), None, probe.clone()).await.status == 200 {
            break;
        }
        worker = ScriptedWorker::connect(&api, "w", "1").await;
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    for _ in 0..2 {
        api.post(&format!("{path}/retry"), json!({})).await.expect_ok();
        let caller = wait_for_caller().await;
        assert_eq!(caller["status"], "failed");
        assert!(caller["error"].to_string().contains("refused the retry: no worker"), "{caller}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn function_that_outlasts_the_rerun_lock_timeout_commits_on_a_busy_row() {
    let (_cluster, api) = start_cluster(1).await;
    let (mut worker, step) = (ScriptedWorker::connect(&api, "w", "1").await, build_step("transact", "post"));
    start_workflow(&api, "x").await;
    let run_until_commit = async {
        for insert_count in 0.. {
            let run_id = worker.answer_start(json!([start_transact(&step)])).await;
            assert_eq!(worker.query_count(&run_id, &step).await, json!([[insert_count]]));
            let client_api = api.clone();
            let mut insert = tokio::spawn(async move { client_api.transact(SESSION, &[INSERT]).await.expect_ok() });
            let is_overtaken = timeout(Duration::from_millis(1200), &mut insert).await.is_ok();
            worker.commit_insert(&run_id, &step, "null");
            let message = worker.receive().await;
            if !is_overtaken {
                insert.await.unwrap();
            }
            if message["type"] == "activate" {
                return insert_count + 2;
            }
        }
        unreachable!("the loop has no end")
    };
    let expected_count: u32 = timeout(2 * TIMEOUT, run_until_commit).await.expect("the function commits");
    assert_eq!(api.query_value(SESSION, COUNT).await, expected_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn second_function_reads_after_the_commit_of_the_first_but_a_batch_does_not_wait() {
    let (_cluster, api) = start_cluster(1).await;
    let (mut worker, step) = (ScriptedWorker::connect(&api, "w", "1").await, build_step("transact", "post"));
    let mut run_ids = Vec::new();
    for id in ["x", "y"] {
        start_workflow(&api, id).await;
        run_ids.push(worker.answer_start(json!([start_transact(&step)])).await);
    }
    let started_at = tokio::time::Instant::now();
    for (run_id, sql) in run_ids.iter().zip(["SELECT 1", COUNT]) {
        worker
            .send(json!({"type": "execute_statements", "run_id": run_id, "step": step, "statements": [{"sql": sql}]}));
        if sql != COUNT {
            worker.expect("statement_results").await;
        }
    }
    api.transact(SESSION, &[INSERT]).await.expect_ok();
    worker.commit_insert(&run_ids[0], &step, "null");
    let mut message = worker.receive().await;
    while message["type"] != "statement_results" {
        message = worker.receive().await;
    }
    // Only a pause of the test lets the first turn expire.
    let is_expired = started_at.elapsed() >= Duration::from_millis(750);
    assert!(message["results"][0]["rows"] == json!([[2]]) || is_expired, "{message}");
}
