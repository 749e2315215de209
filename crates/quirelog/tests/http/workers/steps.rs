//! Steps and replays while nothing fails.

use super::*;
use crate::interactive::Transaction;

#[tokio::test(flavor = "multi_thread")]
async fn transaction_reads_and_commits_with_its_journal_entry_as_one_record() {
    let (_cluster, api) = start_cluster(1).await;
    let (mut worker, step) = (ScriptedWorker::connect(&api, "w", "1").await, build_step("transact", "post"));
    start_workflow(&api, "x").await;
    let activate = worker.expect("activate").await;
    let expected_run = json!({"session_id": SESSION, "workflow_id": "x", "workflow_name": WORKFLOW_NAME, "input": "7"});
    assert_eq!((&activate["run"], &activate["is_live"]), (&expected_run, &json!(true)));
    let run_id = &activate["run_id"];
    worker.send(json!({"type": "commands", "run_id": run_id, "answers": [[start_transact(&step)]]}));
    assert_eq!(worker.query_count(run_id, &step).await, json!([[0]]));
    let get_lsn = async || api.query(SESSION, COUNT).await.json()["lsn"].as_u64().unwrap();
    let lsn = get_lsn().await;
    worker.commit_insert(run_id, &step, "9007199254740993");
    let activate = worker.expect("activate").await;
    assert_eq!(list_jobs(&activate), [build_delivery(&step, "9007199254740993")]);
    assert_eq!((get_lsn().await, api.query_value(SESSION, COUNT).await), (lsn + 1, json!(1)));
    assert_eq!(list_journal(&api, "x").await, ["transact"]);
    worker.send(json!({"type": "commands", "run_id": run_id, "answers": [build_finish("9007199254740993")]}));
    assert_eq!(wait_for_end(&api, "x").await["output"], 9007199254740993u64);
}

/// Returns the id of the new run.
async fn expect_replay(worker: &mut ScriptedWorker, step: &Value) -> Value {
    assert_eq!(worker.expect("evict").await["keeps_attempts"], true);
    worker.answer_start(json!([start_transact(step)])).await
}

#[tokio::test(flavor = "multi_thread")]
async fn changed_read_replays_the_workflow_before_its_commit_or_its_failure() {
    let (_cluster, api) = start_cluster(1).await;
    let (mut worker, step) = (ScriptedWorker::connect(&api, "w", "1").await, build_step("transact", "post"));
    start_workflow(&api, "x").await;
    let run_id = worker.answer_start(json!([start_transact(&step)])).await;
    let error = json!({"kind": "terminal", "message": "declined"});
    let build_failure =
        |run_id: &Value| json!({"type": "fail_transaction", "run_id": run_id, "step": step, "error": error});

    assert_eq!(worker.query_count(&run_id, &step).await, json!([[0]]));
    api.transact(SESSION, &[INSERT]).await.expect_ok();
    worker.commit_insert(&run_id, &step, "0");
    let run_id = expect_replay(&mut worker, &step).await;

    assert_eq!(worker.query_count(&run_id, &step).await, json!([[1]]));
    api.transact(SESSION, &[INSERT]).await.expect_ok();
    worker.send(build_failure(&run_id));
    let run_id = expect_replay(&mut worker, &step).await;

    worker.send(json!({"type": "execute_statements", "run_id": run_id, "step": step, "statements": [{"sql": INSERT}, {"sql": "SELECT x"}]}));
    let reply = worker.expect("statement_results").await;
    assert_eq!(
        (&reply["results"][0]["changes"], &reply["error"]["code"], &reply["is_open"]),
        (&json!(1), &json!("sql_error"), &json!(true))
    );
    worker.send(build_failure(&run_id));
    let delivery = json!({"type": "deliver", "step": step, "outcome": {"Err": error}});
    worker.answer_jobs(&[delivery], json!([build_finish("null")])).await;
    wait_for_end(&api, "x").await;
    assert_eq!(api.query_value(SESSION, COUNT).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn failure_after_a_released_view_replays_the_workflow() {
    let cluster = Cluster::start_with(1, |config| config.limits.retained_view_memory_bytes = 1).await;
    cluster.create_ledger(SESSION, 0).await;
    let api = cluster.api(0);
    let (mut worker, step) = (ScriptedWorker::connect(&api, "w", "1").await, build_step("transact", "post"));
    // A permit that is alone in its pool may have any size, and this one is the first.
    let mut readers = [0; 2].map(|_| Transaction::new_read_only(&api, SESSION));
    for reader in &mut readers {
        reader.execute(&[COUNT]).await;
    }
    start_workflow(&api, "x").await;
    let mut reader_index = 0;
    wait_until(async || {
        reader_index ^= 1;
        readers[reader_index].send(json!({})).await.status == 410
    })
    .await;

    let run_id = worker.answer_start(json!([start_transact(&step)])).await;
    assert_eq!(worker.query_count(&run_id, &step).await, json!([[0]]));
    api.transact(SESSION, &["CREATE TABLE other(value)"]).await.expect_ok();
    wait_until(async || worker.query_count(&run_id, &step).await.is_null()).await;
    let error = json!({"kind": "terminal", "message": "the statement failed"});
    worker.send(json!({"type": "fail_transaction", "run_id": run_id, "step": step, "error": error}));
    expect_replay(&mut worker, &step).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_list_has_its_results_or_its_error_as_the_value() {
    let (_cluster, api) = start_cluster(1).await;
    let mut worker = ScriptedWorker::connect(&api, "w", "1").await;
    let [first_step, second_step] = ["first", "second"].map(|name| build_step("transact", name));
    start_workflow(&api, "x").await;
    let run_id = worker.answer_start(json!([start_transact(&first_step), start_transact(&second_step)])).await;
    let build_commit = |step, sql| json!({"type": "commit_transaction", "run_id": run_id, "step": step, "statements": [{"sql": INSERT}, {"sql": sql}]});
    worker.send(build_commit(&first_step, COUNT));
    let results = r#"[{"columns":[],"rows":[],"changes":1},{"columns":["count(*)"],"rows":[[1]],"changes":0}]"#;
    worker.answer_delivery(&first_step, results, json!([])).await;
    worker.send(build_commit(&second_step, "SELECT absent"));
    let job = list_jobs(&worker.expect("activate").await).remove(0);
    assert!(job["outcome"]["Err"]["message"].as_str().unwrap().contains("no such column: absent"), "{job}");
    assert_eq!(api.query_value(SESSION, COUNT).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn dropped_transaction_does_not_commit() {
    let (_cluster, api) = start_cluster(1).await;
    let mut worker = ScriptedWorker::connect(&api, "w", "1").await;
    let [dropped_step, kept_step] = ["dropped", "kept"].map(|name| build_step("transact", name));
    let clock_step = build_step("time", "now");
    start_workflow(&api, "x").await;
    let commands = json!([start_transact(&dropped_step), build_start(&clock_step, json!({"type": "read_clock"}))]);
    let run_id = worker.answer_start(commands).await;
    worker.commit_insert(&run_id, &dropped_step, "1");
    assert_eq!(list_jobs(&worker.expect("activate").await)[0]["step"], clock_step);
    let commands = json!([{"type": "drop", "step": dropped_step}, start_transact(&kept_step)]);
    worker.send(json!({"type": "commands", "run_id": run_id, "answers": [commands]}));
    assert_eq!(worker.query_count(&run_id, &kept_step).await, json!([[0]]));
}

/// The first execution records each answer, and a replay must ask for the same ones.
#[tokio::test(flavor = "multi_thread")]
async fn replay_of_every_kind_of_step_arrives_in_pages() {
    const CLOCK_READ_COUNT: u32 = 600;
    let (_cluster, api) = start_cluster(1).await;
    let mut worker = ScriptedWorker::connect(&api, "w", "1").await;
    let build_message = |session_id, input: Value| json!({"session_id": session_id, "input": input.to_string()});
    let script = json!({"steps": []});
    let schedule = json!({"type": "schedule", "expression": "0 0 * * *", "time_zone": "UTC", "jitter_ms": 0, "after": "2020-01-01T12:00:00Z"});
    let mut starts = vec![
        start_transact(&build_step("transact", "post")),
        start_run(&build_step("run", "charge")),
        build_start(
            &build_step("sleep", "short"),
            json!({"type": "sleep", "timer": {"type": "duration", "duration_ms": 1}}),
        ),
        build_start(&build_step("sleep", "daily"), json!({"type": "sleep", "timer": schedule})),
        build_start(
            &build_step("send", "sql_script"),
            json!({"type": "send", "message": build_message(SESSION, script.clone())}),
        ),
        build_start(
            &build_step("call", "sql_script"),
            json!({"type": "call", "message": build_message(SESSION, script.clone())}),
        ),
        build_start(&build_step("call", "absent"), json!({"type": "call", "message": build_message("absent", script)})),
        build_start(
            &build_step("send_signal", "own"),
            json!({"type": "send_signal", "message": build_message(SESSION, json!(5)), "workflow_id": "x"}),
        ),
        start_signal_wait(&build_step("signal", "own")),
        build_start(&build_step("signal_check", "own"), json!({"type": "try_take_signal"})),
        build_start(&build_step("random", "id"), json!({"type": "draw_uuid"})),
    ];
    starts.extend((0..CLOCK_READ_COUNT).map(|occurrence| {
        build_start(&json!({"kind": "time", "name": "now", "occurrence": occurrence}), json!({"type": "read_clock"}))
    }));
    let last_step = build_step("signal", "last");
    starts.push(start_signal_wait(&last_step));
    let marker = json!({"step": build_step("version", "change"), "version": 3});
    let mut answers = Vec::from_iter(starts.iter().map(|start| vec![start.clone()]));
    answers[2].insert(0, json!({"type": "pass_marker", "step": marker["step"], "version": 3}));

    start_workflow(&api, "x").await;
    let mut jobs = Vec::new();
    loop {
        let message = worker.receive().await;
        let run_id = &message["run_id"];
        match message["type"].as_str().unwrap() {
            "activate" => {
                // The test's worker cannot tell where a replay is, so an eviction before the end starts it again.
                if message.get("run").is_some() {
                    jobs.clear();
                }
                let first_index = jobs.len();
                jobs.extend(list_jobs(&message));
                worker.send(json!({"type": "commands", "run_id": run_id, "answers": answers[first_index..jobs.len()]}));
                if jobs.len() == 1 && message["is_live"] == true {
                    worker.commit_insert(run_id, &starts[0]["step"], "1");
                }
            }
            "start_attempt" if message["number"] == 1 => {
                worker.end_attempt(&message, json!({"Err": {"kind": "failure", "message": "busy"}}))
            }
            "start_attempt" => worker.end_attempt(&message, json!({"Ok": "2"})),
            _ if jobs.len() == answers.len() => break assert_eq!(message["type"], "evict"),
            _ => assert_eq!(message["type"], "evict"),
        }
    }
    assert_eq!(
        jobs[2..=4].iter().map(|job| &job["outcome"]["Ok"]).collect::<Vec<_>>(),
        ["2", "null", "\"2020-01-02T00:00:00Z\""]
    );
    assert_eq!((&jobs[7]["outcome"]["Err"]["kind"], &jobs[9]["outcome"]["Ok"]), (&json!("not_run"), &json!("5")));

    send_signal(&api, "x", "last", json!(1)).await;
    let (mut activations, mut message_count) = (Vec::new(), 0);
    while activations.len() < jobs.len() {
        let (message, first_index) = (worker.expect("activate").await, activations.len());
        activations.extend(message["activations"].as_array().unwrap().clone());
        assert_eq!(message["is_live"], activations.len() == jobs.len());
        for part in answers[first_index..activations.len()].chunks(100) {
            worker.send(json!({"type": "commands", "run_id": message["run_id"], "answers": part}));
        }
        message_count += 1;
    }
    assert_eq!(Vec::from_iter(activations.iter().map(|activation| activation["job"].clone())), jobs);
    assert_eq!((&activations[2]["markers"], message_count), (&json!([marker]), 4));
    worker.answer_delivery(&last_step, "1", build_finish("true")).await;
    assert_eq!(wait_for_end(&api, "x").await["output"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_after_a_replay_that_ends_within_a_step_is_announced() {
    let (_cluster, api) = start_cluster(1).await;
    let mut worker = ScriptedWorker::connect(&api, "w", "1").await;
    let (transact_step, run_step) = (build_step("transact", "post"), build_step("run", "charge"));
    let commands = json!([start_transact(&transact_step), start_run(&run_step)]);
    start_workflow(&api, "x").await;
    worker.answer_start(commands.clone()).await;
    worker.expect("start_attempt").await;
    drop(worker);

    let mut worker = ScriptedWorker::connect(&api, "w2", "1").await;
    let run_id = worker.answer_start(commands).await;
    worker.expect("start_attempt").await;
    let activate = worker.expect("activate").await;
    assert_eq!((&activate["activations"], &activate["is_live"]), (&json!([]), &json!(true)));
    worker.send(json!({"type": "commands", "run_id": run_id, "answers": []}));
    assert_eq!(worker.query_count(&run_id, &transact_step).await, json!([[0]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn cancellation_reaches_the_code_and_a_retry_repeats_the_failed_step() {
    let (_cluster, api) = start_cluster(1).await;
    let (mut worker, step) = (ScriptedWorker::connect(&api, "w", "1").await, build_step("run", "charge"));
    start_workflow(&api, "x").await;
    worker.answer_start(json!([start_run(&step)])).await;
    let (attempt, outcome) =
        (worker.expect("start_attempt").await, json!({"Err": {"kind": "terminal", "message": "declined"}}));
    worker.end_attempt(&attempt, outcome.clone());
    let (delivery, failure) = (
        json!({"type": "deliver", "step": step, "outcome": outcome}),
        json!([[{"type": "finish", "outcome": outcome}]]),
    );
    worker.answer_jobs(std::slice::from_ref(&delivery), failure.clone()).await;
    assert_eq!(wait_for_end(&api, "x").await["status"], "failed");

    let serve_dry_runs = async {
        worker.answer_start(json!([start_run(&step)])).await;
        worker.answer_jobs(&[delivery], failure).await;
        worker.answer_start(json!([start_run(&step)])).await;
        worker.expect("evict").await;
    };
    let path = format!("{}/retry", format_path("x"));
    tokio::join!(api.post(&path, json!({})), serve_dry_runs).0.expect_ok();
    worker.answer_start(json!([start_run(&step)])).await;
    assert_eq!(worker.expect("start_attempt").await["idempotency_key"], attempt["idempotency_key"]);

    api.post(&format!("{}/cancel?wait_ms=0", format_path("x")), json!({})).await.expect_ok();
    assert_eq!(worker.expect("evict").await["keeps_attempts"], false);
    worker.answer_start(json!([start_run(&step)])).await;
    let cancellation = json!([[{"type": "finish", "outcome": {"Err": {"kind": "cancelled", "message": "cancelled"}}}]]);
    worker.answer_jobs(&[json!({"type": "cancel"})], cancellation).await;
    assert_eq!(wait_for_end(&api, "x").await["status"], "cancelled");
}

#[tokio::test(flavor = "multi_thread")]
async fn full_worker_gets_the_next_run_when_one_ends() {
    let (_cluster, api) = start_cluster(1).await;
    let mut hello = build_hello("w", "1");
    hello["max_run_count"] = json!(1);
    let (mut worker, step) = (ScriptedWorker::connect_with(&api, hello).await, build_step("run", "charge"));
    start_workflow(&api, "x").await;
    worker.answer_start(json!([start_run(&step)])).await;
    let attempt = worker.expect("start_attempt").await;
    start_workflow(&api, "y").await;
    worker.end_attempt(&attempt, json!({"Ok": "1"}));
    worker.answer_delivery(&step, "1", build_finish("1")).await;
    worker.answer_start(build_finish("2")).await;
    assert_eq!(wait_for_end(&api, "y").await["output"], 2);
}
