//! Workers of several builds and applications.

use super::*;
use crate::interactive::Transaction;

async fn start_sleeping_workflow(api: &Api, worker: &mut ScriptedWorker) {
    start_named_sleeping_workflow(api, worker, "x").await;
}

async fn replay_in_matching_build(worker: &mut ScriptedWorker) {
    let step = build_step("transact", "post");
    worker.answer_start(json!([start_transact(&step)])).await;
    worker.answer_delivery(&step, "1", json!([start_signal_wait(&build_step("signal", "go"))])).await;
}

async fn replay_in_changed_build(worker: &mut ScriptedWorker) {
    worker.answer_start(json!([start_transact(&build_step("transact", "renamed"))])).await;
    worker.expect("evict").await;
}

async fn finish_workflow(api: &Api, worker: &mut ScriptedWorker) {
    replay_in_matching_build(worker).await;
    worker.answer_delivery(&build_step("signal", "go"), "2", build_finish("2")).await;
    assert_eq!((&wait_for_end(api, "x").await["output"], api.query_value(SESSION, COUNT).await), (&json!(2), json!(1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn mismatch_continues_in_a_build_that_matches() {
    let (_cluster, api) = start_cluster(1).await;
    let mut worker = ScriptedWorker::connect(&api, "old", "1").await;
    start_sleeping_workflow(&api, &mut worker).await;
    worker.send(json!({"type": "drain"}));
    worker.expect("drained").await;

    let mut new_worker = ScriptedWorker::connect(&api, "new", "2").await;
    send_signal(&api, "x", "go", json!(2)).await;
    wait_until(async || !new_worker.incoming.is_empty()).await;
    let mut old_worker = ScriptedWorker::connect(&api, "old", "1").await;
    replay_in_changed_build(&mut new_worker).await;
    finish_workflow(&api, &mut old_worker).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn mismatch_pauses_with_both_steps_until_a_build_matches() {
    let (_cluster, api) = start_cluster(1).await;
    let mut worker = ScriptedWorker::connect(&api, "old", "1").await;
    start_sleeping_workflow(&api, &mut worker).await;
    worker.send(json!({"type": "drain"}));
    worker.expect("drained").await;

    let mut new_worker = ScriptedWorker::connect(&api, "new", "2").await;
    send_signal(&api, "x", "go", json!(2)).await;
    new_worker.answer_start(json!([start_transact(&build_step("transact", "renamed"))])).await;
    let expected_reason = r#"replay mismatch at journal index 0: the journal has transact "post", but the code expects transact "renamed""#;
    assert_eq!(wait_for_end(&api, "x").await["error"], expected_reason);
    drop(new_worker);

    let mut fixed_worker = ScriptedWorker::connect(&api, "fixed", "3").await;
    replay_in_matching_build(&mut fixed_worker).await;
    fixed_worker.expect("evict").await;
    finish_workflow(&api, &mut fixed_worker).await;
}

/// Leaves the workflow `id` evicted, with one entry of a `transact` step, in a wait for the signal `go`.
async fn start_named_sleeping_workflow(api: &Api, worker: &mut ScriptedWorker, id: &str) {
    let step = build_step("transact", "post");
    start_workflow(api, id).await;
    let run_id = worker.answer_start(json!([start_transact(&step)])).await;
    worker.commit_insert(&run_id, &step, "1");
    worker.answer_delivery(&step, "1", json!([start_signal_wait(&build_step("signal", "go"))])).await;
    worker.expect("evict").await;
}

/// Answers as a build whose first step is the transaction `first_name`, until `condition` holds.
async fn serve_build_until(worker: &mut ScriptedWorker, first_name: &str, condition: impl AsyncFnMut() -> bool) {
    let serve = async {
        loop {
            let message = worker.receive().await;
            if message["type"] == "activate" {
                let answers = list_jobs(&message).into_iter().map(|job| match job["step"]["kind"].as_str() {
                    None => json!([start_transact(&build_step("transact", first_name))]),
                    Some("transact") => json!([start_signal_wait(&build_step("signal", "go"))]),
                    Some(_) => build_finish("2"),
                });
                worker.send(
                    json!({"type": "commands", "run_id": message["run_id"], "answers": Value::from_iter(answers)}),
                );
            }
        }
    };
    tokio::select! {
        () = serve => {}
        () = wait_until(condition) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn error_of_a_paused_workflow_names_the_mismatch_of_the_latest_build() {
    let (_cluster, api) = start_cluster(1).await;
    let mut worker = ScriptedWorker::connect(&api, "old", "1").await;
    start_sleeping_workflow(&api, &mut worker).await;
    worker.send(json!({"type": "drain"}));
    worker.expect("drained").await;
    send_signal(&api, "x", "go", json!(2)).await;
    for name in ["renamed", "misspelled"] {
        let mut worker = ScriptedWorker::connect(&api, name, name).await;
        let has_error = async || {
            let workflow = api.get(&format_path("x")).await.expect_ok();
            workflow["status"] == "paused" && workflow["error"].as_str().unwrap().contains(name)
        };
        serve_build_until(&mut worker, name, has_error).await;
        worker.send(json!({"type": "drain"}));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn build_that_connects_while_a_pause_waits_for_the_lock_resumes_the_workflow() {
    let (_cluster, api) = start_cluster(1).await;
    let mut worker = ScriptedWorker::connect(&api, "old", "1").await;
    for id in ["x", "y"] {
        start_named_sleeping_workflow(&api, &mut worker, id).await;
    }
    worker.send(json!({"type": "drain"}));
    worker.expect("drained").await;
    let has_status = async |id, status| api.get(&format_path(id)).await.json()["status"] == status;

    // The paused `y` makes the scan for the next build check the session.
    let mut changed_worker = ScriptedWorker::connect(&api, "changed", "2").await;
    send_signal(&api, "y", "go", json!(2)).await;
    serve_build_until(&mut changed_worker, "renamed", async || has_status("y", "paused").await).await;
    send_signal(&api, "x", "go", json!(2)).await;
    let run_id = loop {
        let message = changed_worker.receive().await;
        if message["run"]["workflow_id"] == "x" {
            break message["run_id"].clone();
        } else if message["type"] == "activate" {
            changed_worker.send(json!({"type": "pause", "run_id": message["run_id"], "reason": "a bug"}));
        }
    };
    let mut lock_holder = Transaction::new(&api, SESSION, Some(100));
    lock_holder.execute(&[INSERT]).await;
    let answers = json!([[start_transact(&build_step("transact", "renamed"))]]);
    changed_worker.send(json!({"type": "commands", "run_id": run_id, "answers": answers}));
    let mut fixed_worker = ScriptedWorker::connect(&api, "fixed", "3").await;
    let is_completed = async || has_status("x", "completed").await && has_status("y", "completed").await;
    tokio::select! {
        () = serve_build_until(&mut changed_worker, "renamed", async || false) => {}
        () = serve_build_until(&mut fixed_worker, "post", is_completed) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn applications_serve_their_own_prefixes_and_call_each_other() {
    let (_cluster, api) = start_cluster(1).await;
    let mut workers = Vec::new();
    for prefix in [SESSION, "billing-"] {
        let mut hello = build_hello(prefix, "1");
        hello["prefix"] = json!(prefix);
        workers.push(ScriptedWorker::connect_with(&api, hello).await);
    }
    let start_body = json!({"name": WORKFLOW_NAME}).to_string();
    api.send("PUT", "/v1/sessions/other/workflows/x", None, start_body).await.expect_error(400, "invalid_request");

    let step = build_step("call", WORKFLOW_NAME);
    let message = json!({"session_id": "billing-1", "input": "3", "create_session": true});
    let call = json!([build_start(&step, json!({"type": "call", "message": message}))]);
    start_workflow(&api, "x").await;
    workers[0].answer_start(call.clone()).await;
    workers[0].expect("evict").await;
    workers[1].answer_start(build_finish("4")).await;
    workers[0].answer_start(call).await;
    workers[0].answer_delivery(&step, "4", build_finish("5")).await;
    assert_eq!(wait_for_end(&api, "x").await["output"], 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_joins_the_streams_of_a_worker() {
    let (cluster, api) = start_cluster(2).await;
    let mut first_stream = ScriptedWorker::connect(&api, "w", "1").await;
    let _second_stream = ScriptedWorker::connect(&cluster.api(1), "w", "1").await;
    let mut draining_worker = ScriptedWorker::connect(&cluster.api(1), "x", "2").await;
    draining_worker.send(json!({"type": "drain"}));
    draining_worker.expect("drained").await;
    start_workflow(&api, "x").await;
    first_stream.expect("activate").await;

    let list_workers = async || {
        let workers = cluster.api(1).get("/v1/workers").await.expect_ok()["workers"].take();
        let select_fields = |worker: &Value| {
            json!(["id", "build_id", "servers", "run_count", "is_draining"].map(|field| &worker[field]))
        };
        Vec::from_iter(workers.as_array().unwrap().iter().map(select_fields))
    };
    let expected_workers =
        [json!(["w", "1", ["server-0", "server-1"], 1, false]), json!(["x", "2", ["server-1"], 0, true])];
    assert_eq!(list_workers().await, expected_workers);
    drop(draining_worker);
    wait_until(async || list_workers().await == expected_workers[..1]).await;
}

/// Runs a workflow of two inserts, and registers `sql` as a migration between them.
async fn migrate_between_steps(sql: &str) -> (Cluster, Api, ScriptedWorker) {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let register_migrations = async |scripts: &[&str]| {
        let migrations =
            Value::from_iter((1..).zip(scripts).map(|(version, sql)| json!({"version": version, "sql": sql})));
        api.send("PUT", "/v1/migrations", None, json!({"migrations": migrations}).to_string()).await.expect_ok();
    };
    let first_sql = "CREATE TABLE items(value); CREATE TABLE audit(value)";
    register_migrations(&[first_sql]).await;
    let mut worker = ScriptedWorker::connect(&api, "w", "1").await;
    let [first_step, second_step] = ["first", "second"].map(|name| build_step("transact", name));
    start_workflow(&api, "x").await;
    let run_id = worker.answer_start(json!([start_transact(&first_step)])).await;
    worker.commit_insert(&run_id, &first_step, "1");
    worker.expect("activate").await;
    register_migrations(&[first_sql, sql]).await;
    worker.send(json!({"type": "commands", "run_id": run_id, "answers": [[start_transact(&second_step)]]}));
    worker.commit_insert(&run_id, &second_step, "2");
    (cluster, api, worker)
}

#[tokio::test(flavor = "multi_thread")]
async fn registered_migration_precedes_the_next_transaction_of_a_run() {
    let sql = "CREATE TRIGGER audit_item AFTER INSERT ON items BEGIN INSERT INTO audit VALUES (new.value); END";
    let (_cluster, api, mut worker) = migrate_between_steps(sql).await;
    worker.answer_delivery(&build_step("transact", "second"), "2", build_finish("null")).await;
    wait_for_end(&api, "x").await;
    assert_eq!(api.query_value(SESSION, "SELECT count(*) FROM audit").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_migration_stops_a_run_before_its_next_transaction() {
    let sql = "CREATE TABLE checked(value CHECK (value > 1)); INSERT INTO checked SELECT value FROM items";
    let (_cluster, api, mut worker) = migrate_between_steps(sql).await;
    worker.expect("evict").await;
    wait_for_wait_kind(&api, "x", "migration").await;
    assert_eq!(list_journal(&api, "x").await, ["transact"]);
}
