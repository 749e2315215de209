//! An awaited workflow of one `transact` step, whose code runs before its start commits.

use super::*;

async fn start_with_worker() -> (Cluster, Api, ScriptedWorker, Value) {
    let (cluster, api) = start_cluster(1).await;
    let worker = ScriptedWorker::connect(&api, "0", "1").await;
    (cluster, api, worker, build_step("transact", "post"))
}

fn spawn_awaited_start(api: &Api, id: &str) -> JoinHandle<Value> {
    let (api, path) = (api.clone(), format!("{}?wait_ms=50000", format_path(id)));
    let body = json!({"name": WORKFLOW_NAME, "input": 7}).to_string();
    tokio::spawn(async move { api.send("PUT", &path, None, body).await.expect_ok() })
}

async fn read_lsn(api: &Api) -> u64 {
    api.query(SESSION, COUNT).await.json()["lsn"].as_u64().unwrap()
}

impl ScriptedWorker {
    async fn answer_first_activation(&mut self, is_short: bool, commands: Value) -> Value {
        let message = self.expect("activate").await;
        assert_eq!((message.get("run").is_some(), message["is_short"] == true), (true, is_short), "{message}");
        self.send(json!({"type": "commands", "run_id": message["run_id"], "answers": [commands]}));
        message["run_id"].clone()
    }

    /// Commits an insert, and answers its delivery without an `activate`.
    fn predict_commit(&self, run_id: &Value, step: &Value, output: &str, commands: Value) {
        self.commit_insert(run_id, step, output);
        self.send(json!({"type": "commands", "run_id": run_id, "answers": [commands]}));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn short_workflow_is_one_record_whose_reply_waits_for_the_quorum() {
    let (cluster, api, mut worker, step) = start_with_worker().await;
    let (initial_lsn, mut start) = (read_lsn(&api).await, spawn_awaited_start(&api, "w"));
    let run_id = worker.answer_first_activation(true, json!([start_transact(&step)])).await;
    assert_eq!(worker.query_count(&run_id, &step).await, json!([[0]]));
    cluster.nodes[0].link.are_replies_held.send_replace(true);
    worker.predict_commit(&run_id, &step, "5", build_finish("6"));
    assert!(timeout(Duration::from_millis(300), &mut start).await.is_err());
    cluster.nodes[0].link.are_replies_held.send_replace(false);
    let mut workflow = start.await.unwrap();
    assert_eq!((&workflow["status"], &workflow["output"]), (&json!("completed"), &json!(6)));
    assert_eq!((read_lsn(&api).await, api.query_value(SESSION, COUNT).await), (initial_lsn + 1, json!(1)));
    let journal = api.get(&format!("{}/journal", format_path("w"))).await.expect_ok();
    assert_eq!(journal["entries"].as_array().unwrap().iter().map(|entry| &entry["output"]).collect::<Vec<_>>(), [5]);

    // The worker's next message shows that the repeat ran no code.
    workflow["is_started"] = false.into();
    assert_eq!(spawn_awaited_start(&api, "w").await.unwrap(), workflow);
    let _start = spawn_awaited_start(&api, "other");
    assert_eq!(worker.expect("activate").await["run"]["workflow_id"], "other");
}

#[tokio::test(flavor = "multi_thread")]
async fn conflict_discards_the_output_and_begins_another_run() {
    let (_cluster, api, mut worker, step) = start_with_worker().await;
    let start = spawn_awaited_start(&api, "w");
    for count in 0..2 {
        let run_id = worker.answer_first_activation(true, json!([start_transact(&step)])).await;
        assert_eq!(worker.query_count(&run_id, &step).await, json!([[count]]));
        if count == 0 {
            api.transact(SESSION, &[INSERT]).await.expect_ok();
        }
        worker.predict_commit(&run_id, &step, &count.to_string(), build_finish(&count.to_string()));
    }
    assert_eq!(start.await.unwrap()["output"], 1);
    assert_eq!(api.query_value(SESSION, COUNT).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_list_is_delivered_and_commits_with_the_output() {
    let (_cluster, api, mut worker, step) = start_with_worker().await;
    let (initial_lsn, start) = (read_lsn(&api).await, spawn_awaited_start(&api, "w"));
    let run_id = worker.answer_first_activation(true, json!([start_transact(&step)])).await;
    worker.send(json!({"type": "commit_transaction", "run_id": run_id, "step": step, "statements": [{"sql": INSERT}]}));
    let delivery = list_jobs(&worker.expect("activate").await).remove(0);
    let results: Value = serde_json::from_str(delivery["outcome"]["Ok"].as_str().unwrap()).unwrap();
    assert_eq!(results[0]["changes"], 1);
    worker.send(json!({"type": "commands", "run_id": run_id, "answers": [build_finish("1")]}));
    assert_eq!(start.await.unwrap()["status"], "completed");
    assert_eq!((read_lsn(&api).await, api.query_value(SESSION, COUNT).await), (initial_lsn + 1, json!(1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn run_that_is_not_short_commits_nothing_and_starts_no_attempt() {
    let (attempt, time) = (build_step("run", "charge"), build_step("time", "now"));
    for case in ["attempt", "concurrent_step", "failed_statement", "stall"] {
        let (_cluster, api, mut worker, step) = start_with_worker().await;
        let start = spawn_awaited_start(&api, "w");
        let mut commands = vec![start_transact(&step)];
        commands.extend((case == "concurrent_step").then(|| build_start(&time, json!({"type": "read_clock"}))));
        let run_id = worker.answer_first_activation(true, commands.into()).await;
        match case {
            "attempt" => worker.predict_commit(&run_id, &step, "1", json!([start_run(&attempt)])),
            "concurrent_step" => worker.predict_commit(&run_id, &step, "1", build_finish("1")),
            "failed_statement" => {
                let statements = json!([{"sql": INSERT}, {"sql": "DELETE FROM absent"}]);
                worker.send(json!({"type": "commit_transaction", "run_id": run_id, "step": step, "output": "1", "statements": statements}));
                worker.send(json!({"type": "commands", "run_id": run_id, "answers": [build_finish("1")]}));
            }
            _ => {}
        }
        if case != "failed_statement" {
            assert_eq!(worker.expect("evict").await["run_id"], run_id, "{case}");
        }
        worker.answer_first_activation(false, build_finish("2")).await;
        assert_eq!(start.await.unwrap()["output"], 2, "{case}");
        assert_eq!(
            (api.query_value(SESSION, COUNT).await, list_journal(&api, "w").await),
            (json!(0), vec![]),
            "{case}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_that_ends_its_worker_in_a_short_run_is_paused_after_five_losses() {
    let (_cluster, api, mut worker, _) = start_with_worker().await;
    failures::wait_for_name_record(&api).await;
    let start = spawn_awaited_start(&api, "fatal");
    for loss_count in 1..=5 {
        let mut message = worker.receive().await;
        if message["type"] == "acquire_isolation" {
            worker.send(json!({"type": "isolation_acquired", "lock_id": message["lock_id"]}));
            message = worker.receive().await;
        }
        assert_eq!((&message["type"], message["is_short"] == true), (&json!("activate"), loss_count == 1));
        drop(worker);
        worker = ScriptedWorker::connect(&api, &loss_count.to_string(), "1").await;
    }
    let workflow = start.await.unwrap();
    assert!(workflow["status"] == "paused" && workflow["error"].as_str().unwrap().contains("5 times"), "{workflow}");
    assert_eq!(spawn_awaited_start(&api, "fatal").await.unwrap()["status"], "paused");
    let _start = spawn_awaited_start(&api, "other");
    assert_eq!(worker.expect("activate").await["run"]["workflow_id"], "other");
}
