//! A worker that breaks the protocol harms only its own workflows and its own stream.

use super::*;

async fn expect_pause(api: &Api, id: &str, expected_reason: &str) {
    let workflow = wait_for_end(api, id).await;
    assert_eq!(workflow["status"], "paused", "{workflow}");
    assert!(workflow["error"].as_str().unwrap().contains(expected_reason), "{workflow}");
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_answer_pauses_its_workflow_and_records_nothing() {
    let (_cluster, api) = start_cluster(1).await;
    let step = build_step("transact", "post");
    let marker = json!({"type": "pass_marker", "step": build_step("version", "change"), "version": 1});
    let mut invalid_send = start_send(SESSION);
    invalid_send["request"]["message"]["input"] = json!("1} {");
    let finish_with_error = |error| json!([[{"type": "finish", "outcome": {"Err": error}}]]);
    let cases = [
        (json!([build_finish("1, 2")]), "the workflow's output is not JSON"),
        (json!([[{"type": "continue_as_new", "input": ""}]]), "the input of continue_as_new is not JSON"),
        (json!([[invalid_send]]), r#"the input of send "other" is not JSON"#),
        (json!([[start_transact(&step), start_transact(&step)]]), "twice"),
        (json!([[marker, marker]]), "twice"),
        (json!([[{"type": "pass_marker", "step": step, "version": 1}]]), "as a version marker"),
        (json!([[start_transact(&build_step("cancel", "post"))]]), "a request of kind transact"),
        (json!([[start_transact(&step), {"type": "suspend", "step": step}]]), "suspended"),
        (json!([[start_transact(&build_step("transact", &"n".repeat(1025)))]]), "1025 bytes"),
        (json!([[{"type": "reject_signal", "step": step}]]), "another activation"),
        (json!([[{"type": "end_attempt", "step": step, "outcome": {"Ok": "1"}}]]), "with a command"),
        (finish_with_error(json!({"kind": "failure", "message": "", "retry_at_ms": 1})), "retry_at_ms"),
        (finish_with_error(json!({"kind": "failure", "message": "e".repeat(20_000)})), "20000 bytes"),
        (json!([[{"type": "explode"}]]), "unknown variant `explode`"),
        (json!([[], []]), "2 answers to 1 activations"),
        (json!([[]]), "not a step"),
    ];
    let mut worker = ScriptedWorker::connect(&api, "w", "1").await;
    for (index, (answers, expected_reason)) in cases.into_iter().enumerate() {
        let id = index.to_string();
        start_workflow(&api, &id).await;
        let mut activate = worker.receive().await;
        while activate["run"]["workflow_id"] != id {
            activate = worker.receive().await;
        }
        worker.send(json!({"type": "commands", "run_id": activate["run_id"], "answers": answers}));
        expect_pause(&api, &id, expected_reason).await;
        assert_eq!(list_journal(&api, &id).await, [""; 0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_result_or_a_pause_from_a_function_commits_nothing() {
    let (_cluster, api) = start_cluster(1).await;
    let (mut worker, step) = (ScriptedWorker::connect(&api, "w", "1").await, build_step("transact", "post"));
    start_workflow(&api, "x").await;
    let run_id = worker.answer_start(json!([start_transact(&step)])).await;
    worker.commit_insert(&run_id, &step, "NaN");
    expect_pause(&api, "x", r#"the result of transact "post" is not JSON"#).await;
    worker.expect("evict").await;

    start_workflow(&api, "y").await;
    let run_id = worker.answer_start(json!([start_transact(&step)])).await;
    worker.send(json!({"type": "execute_statements", "run_id": run_id, "step": step, "statements": [{"sql": INSERT}]}));
    worker.expect("statement_results").await;
    worker.send(json!({"type": "pause", "run_id": run_id, "reason": "KeyError in line 7"}));
    worker.commit_insert(&run_id, &step, "1");
    expect_pause(&api, "y", "KeyError in line 7").await;
    assert_eq!(api.query_value(SESSION, COUNT).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_messages_and_steps_in_progress_are_bounded() {
    let cluster = Cluster::start_with(1, |config| config.limits.work_memory_bytes = 1 << 20).await;
    cluster.create_ledger(SESSION, 0).await;
    let api = cluster.api(0);
    let mut worker = ScriptedWorker::connect(&api, "w", "1").await;
    start_workflow(&api, "x").await;
    let waits = (0..1_000).map(|index| start_signal_wait(&build_step("signal", &index.to_string())));
    worker.answer_start(waits.collect()).await;
    expect_pause(&api, "x", "over the limit of 262144").await;
    worker.expect("evict").await;

    start_workflow(&api, "y").await;
    let run_id = worker.expect("activate").await["run_id"].clone();
    for _ in 0..3 {
        worker.commit_insert(&run_id, &build_step("transact", "post"), &"1".repeat(100_000));
    }
    expect_pause(&api, "y", "over the limit of 262144").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_hello_or_message_type_closes_the_stream() {
    let (_cluster, api) = start_cluster(1).await;
    let change_hello = |field: &str, value| {
        let mut hello = build_hello("w", "1");
        hello[field] = value;
        vec![hello]
    };
    let cases = [
        (vec![json!({"type": "drain"})], "must send hello first"),
        (change_hello("build_id", json!("")), "build_id must be 1 to 256 bytes"),
        (change_hello("max_run_count", json!(0)), "max_run_count must be 1 to 100000"),
        (change_hello("workflows", json!(["sql_script"])), "is compiled into the serving process"),
        (vec![build_hello("w", "1"); 2], "only once"),
        (vec![build_hello("w", "1"), json!({"type": "explode"})], "unknown variant `explode`"),
        (vec![build_hello("w", "1"), json!({"type": "commands"})], "missing field `run_id`"),
    ];
    for (messages, expected_detail) in cases {
        let mut worker = ScriptedWorker::new(RawStream::open_at(&api).await);
        for (index, message) in messages.into_iter().enumerate() {
            if index > 0 {
                worker.expect("welcome").await;
            }
            worker.send(message);
        }
        let error = worker.expect("close").await["error"].clone();
        assert!(error["detail"].as_str().unwrap().contains(expected_detail), "{error}");
    }
}

/// The worker asks for 200 MB of results, and reads none.
#[tokio::test(flavor = "multi_thread")]
async fn unread_results_are_bounded() {
    let cluster = Cluster::start_with(1, |config| config.limits.request_memory_bytes = 16 << 20).await;
    cluster.create_ledger(SESSION, 0).await;
    let (api, step) = (cluster.api(0), build_step("transact", "post"));
    let mut stream = RawStream::open_at(&api).await;
    let wrap_body = |body| json!({"type": "worker", "body": body});
    stream.call(wrap_body(build_hello("w", "1"))).await;
    start_workflow(&api, "x").await;
    let run_id = stream.try_receive().await.unwrap()["body"]["run_id"].take();
    let statements = json!([{"sql": "SELECT printf('%.*c', 2000000, 'a')"}]);
    let query = json!({"type": "execute_statements", "run_id": run_id, "step": step, "statements": statements});
    let mut bodies = vec![json!({"type": "commands", "run_id": run_id, "answers": [[start_transact(&step)]]})];
    bodies.extend(vec![query; 100]);
    bodies.push(json!({"type": "commit_transaction", "run_id": run_id, "step": step, "output": "1", "statements": [{"sql": INSERT}]}));
    stream.try_send(bodies.into_iter().map(wrap_body).collect()).await.unwrap();
    wait_until(async || api.get("/v1/workers").await.json()["workers"] == json!([])).await;
    assert_eq!(api.query_value(SESSION, COUNT).await, 0);
}
