//! Workers that are absent, lost or draining, and sessions that move.

use std::collections::VecDeque;
use std::pin::pin;

use futures::FutureExt;

use super::*;
use crate::backup_fixture::BackupCluster;

pub(super) async fn wait_for_name_record(api: &Api) {
    let start_typo = async || api.send("PUT", &format_path("typo"), None, r#"{"name": "scirpt"}"#).await;
    wait_until(async || {
        start_typo().await.expect_error(400, "invalid_request")["detail"]
            .as_str()
            .unwrap()
            .ends_with("workers run: script")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn start_waits_for_an_absent_worker_in_a_restored_cluster() {
    let start = async |api: &Api, id: &str| {
        api.send("PUT", &format_path(id), None, json!({"name": WORKFLOW_NAME}).to_string()).await
    };
    let source = BackupCluster::start().await;
    let worker = ScriptedWorker::connect(&source.api, "w", "1").await;
    wait_for_name_record(&source.api).await;
    drop(worker);
    start(&source.api, "x").await.expect_ok();
    source.wait_for_backup().await;
    let time_ms = source.take_time_ms().await;
    let restored = source.restore_into_new_cluster(time_ms).await;
    let reply = start(&restored.api, "y").await;
    assert_ne!(reply.status, 400, "the restored cluster refused the start");
    reply.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn start_waits_for_an_absent_worker_also_after_every_process_is_replaced() {
    let (mut cluster, api) = start_cluster(1).await;
    let worker = ScriptedWorker::connect(&api, "w", "1").await;
    wait_for_name_record(&api).await;
    drop(worker);
    start_workflow(&api, "x").await;
    let workflow = wait_for_wait_kind(&api, "x", "worker").await;
    assert_eq!(
        (&workflow["status"], workflow.get("wake_at").filter(|time| !time.is_null())),
        (&json!("waiting"), None)
    );
    let status = api.get_status(SESSION).await;
    assert_eq!((&status["wake_at"], &status["paused_workflow_count"]), (&Value::Null, &json!(0)));

    cluster.crash_node(0);
    cluster.add_node("successor", quirelog::App::new(), |_| {}).await;
    let api = cluster.api(0);
    api.send("PUT", "/v1/sessions/b/workflows/y", None, json!({"name": WORKFLOW_NAME}).to_string()).await.expect_ok();
    let mut worker = ScriptedWorker::connect(&api, "w", "1").await;
    for _ in 0..2 {
        worker.answer_start(build_finish("1")).await;
    }
    assert_eq!(wait_for_end(&api, "x").await["status"], "completed");
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_that_waits_for_a_worker_continues_when_its_session_moves_to_one() {
    let (cluster, api) = start_cluster(2).await;
    let mut worker = ScriptedWorker::connect(&cluster.api(1), "w", "1").await;
    wait_for_name_record(&api).await;
    start_workflow(&api, "x").await;
    wait_for_wait_kind(&api, "x", "worker").await;
    cluster.move_session(SESSION, 1).await;
    worker.answer_start(build_finish("1")).await;
    assert_eq!(wait_for_end(&api, "x").await["status"], "completed");
}

#[tokio::test(flavor = "multi_thread")]
async fn silent_worker_is_replaced_and_its_late_commit_has_no_effect() {
    let (_cluster, api) = start_cluster(1).await;
    let (mut old_worker, step) = (ScriptedWorker::connect(&api, "old", "1").await, build_step("transact", "post"));
    start_workflow(&api, "x").await;
    let old_run_id = old_worker.answer_start(json!([start_transact(&step)])).await;
    old_worker.query_count(&old_run_id, &step).await;
    old_worker.toggle_pause();

    let mut worker = ScriptedWorker::connect(&api, "new", "1").await;
    let run_id = worker.answer_start(json!([start_transact(&step)])).await;
    old_worker.toggle_pause();
    old_worker.commit_insert(&old_run_id, &step, "1");
    assert_eq!(old_worker.expect("close").await["error"]["code"], "unavailable");
    worker.commit_insert(&run_id, &step, "2");
    worker.answer_delivery(&step, "2", build_finish("2")).await;
    assert_eq!(
        (&wait_for_end(&api, "x").await["output"], api.query_value(SESSION, COUNT).await),
        (&json!(2), json!(1))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_attempt_is_no_failure_and_a_received_result_is_kept() {
    let (_cluster, api) = start_cluster(1).await;
    let (mut worker, step) = (ScriptedWorker::connect(&api, "first", "1").await, build_step("run", "charge"));
    start_workflow(&api, "x").await;
    worker.answer_start(json!([start_run(&step)])).await;
    let lost_attempt = worker.expect("start_attempt").await;
    drop(worker);

    let mut worker = ScriptedWorker::connect(&api, "second", "1").await;
    worker.answer_start(json!([start_run(&step)])).await;
    let attempt = worker.expect("start_attempt").await;
    assert_eq!((&attempt["number"], &attempt["idempotency_key"]), (&json!(1), &lost_attempt["idempotency_key"]));
    worker.end_attempt(&attempt, json!({"Ok": "5"}));
    worker.expect("activate").await;
    drop(worker);

    let mut worker = ScriptedWorker::connect(&api, "third", "1").await;
    worker.answer_start(json!([start_run(&step)])).await;
    worker.answer_delivery(&step, "5", build_finish("5")).await;
    wait_for_end(&api, "x").await;
    assert_eq!(list_journal(&api, "x").await, ["run_key", "run"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_records_the_attempt_in_progress_and_starts_no_other() {
    let (_cluster, api) = start_cluster(1).await;
    let mut worker = ScriptedWorker::connect(&api, "old", "1").await;
    let [first_step, second_step] = ["first", "second"].map(|name| build_step("run", name));
    wait_for_name_record(&api).await;
    start_workflow(&api, "x").await;
    worker.answer_start(json!([start_run(&first_step)])).await;
    let attempt = worker.expect("start_attempt").await;
    worker.send(json!({"type": "drain"}));
    worker.end_attempt(&attempt, json!({"Ok": "1"}));
    worker.answer_delivery(&first_step, "1", json!([start_run(&second_step)])).await;
    worker.expect("evict").await;
    worker.expect("drained").await;
    assert_eq!(list_journal(&api, "x").await, ["run_key", "run", "run_key"]);
    wait_for_wait_kind(&api, "x", "worker").await;

    let mut worker = ScriptedWorker::connect(&api, "new", "1").await;
    let jobs = [json!({"type": "start"}), build_delivery(&first_step, "1")];
    worker.answer_jobs(&jobs, json!([[start_run(&first_step)], [start_run(&second_step)]])).await;
    assert_eq!(worker.expect("start_attempt").await["step"], second_step);
}

#[tokio::test(flavor = "multi_thread")]
async fn next_owner_asks_the_same_worker_for_the_same_attempt() {
    let (cluster, api) = start_cluster(2).await;
    let (mut streams, step) = (Vec::new(), build_step("run", "charge"));
    for worker_id in ["a", "b", "c", "d", "e", "f"] {
        let first_stream = ScriptedWorker::connect(&cluster.api(0), worker_id, "1").await;
        streams.push((first_stream, ScriptedWorker::connect(&cluster.api(1), worker_id, "1").await));
    }
    start_workflow(&api, "x").await;
    wait_until(async || streams.iter().any(|(stream, _)| !stream.incoming.is_empty())).await;
    let (first_stream, second_stream) = streams.iter_mut().find(|(stream, _)| !stream.incoming.is_empty()).unwrap();
    first_stream.answer_start(json!([start_run(&step)])).await;
    let attempt = first_stream.expect("start_attempt").await;

    cluster.move_session(SESSION, 1).await;
    assert_eq!(first_stream.expect("evict").await["keeps_attempts"], true);
    second_stream.answer_start(json!([start_run(&step)])).await;
    assert_eq!(second_stream.expect("start_attempt").await["idempotency_key"], attempt["idempotency_key"]);
}

/// No attempt ends before the pause, so nothing but isolation tells the workflows apart.
#[tokio::test(flavor = "multi_thread")]
async fn only_the_workflow_that_ends_its_workers_is_paused() {
    const INNOCENT_IDS: [&str; 3] = ["x", "y", "z"];
    let (_cluster, api) = start_cluster(1).await;
    let (mut worker, step) = (ScriptedWorker::connect(&api, "0", "1").await, build_step("run", "charge"));
    wait_for_name_record(&api).await;
    for id in INNOCENT_IDS.into_iter().chain(["fatal"]) {
        start_workflow(&api, id).await;
    }
    let (mut lock_ids, mut attempts, mut loss_count) = (VecDeque::new(), Vec::new(), 0);
    let (mut fatal_run_id, mut pause) = (Value::Null, pin!(wait_for_end(&api, "fatal").fuse()));
    let (mut reason, mut finished_count) = (None, 0);
    while finished_count < INNOCENT_IDS.len() {
        let holder = lock_ids.front().cloned();
        tokio::select! {
            workflow = &mut pause => reason = Some(workflow["error"].as_str().expect("the workflow is paused").to_owned()),
            message = worker.receive() => match message["type"].as_str().unwrap() {
                "acquire_isolation" => lock_ids.push_back(message["lock_id"].clone()),
                "release_isolation" => lock_ids.retain(|lock_id| *lock_id != message["lock_id"]),
                "start_attempt" => attempts.push(message),
                _ => {
                    let is_start = message.get("run").is_some();
                    let commands = if is_start { json!([start_run(&step)]) } else { build_finish("1") };
                    worker.send(json!({"type": "commands", "run_id": message["run_id"], "answers": [commands]}));
                    finished_count += usize::from(!is_start);
                    if message["run"]["workflow_id"] == "fatal" {
                        fatal_run_id = message["run_id"].clone();
                    }
                }
            },
        }
        if let Some(lock_id) = lock_ids.front().filter(|&lock_id| Some(lock_id) != holder.as_ref()) {
            worker.send(json!({"type": "isolation_acquired", "lock_id": lock_id}));
        }
        // Every workflow shares the first losses.
        let is_loss_due = loss_count >= 3 || attempts.len() > INNOCENT_IDS.len();
        if reason.is_some() {
            attempts.drain(..).for_each(|attempt| worker.end_attempt(&attempt, json!({"Ok": "1"})));
        } else if is_loss_due && attempts.iter().any(|attempt| attempt["run_id"] == fatal_run_id) {
            drop(worker);
            (lock_ids, attempts, fatal_run_id, loss_count) = (VecDeque::new(), Vec::new(), Value::Null, loss_count + 1);
            worker = ScriptedWorker::connect(&api, &loss_count.to_string(), "1").await;
        }
    }
    let (reason, expected_end) =
        (reason.unwrap(), format!(r#"was "{}", during an attempt of run "charge""#, loss_count - 1));
    assert!(
        loss_count >= 5 && reason.contains(&format!("{loss_count} times")) && reason.ends_with(&expected_end),
        "{reason}"
    );
    for id in INNOCENT_IDS {
        assert_eq!(wait_for_end(&api, id).await["status"], "completed");
    }
}

/// The worker ends as soon as it has an attempt, or once it has granted the lock and has got no run within 100 ms.
#[tokio::test(flavor = "multi_thread")]
async fn long_attempt_is_not_paused_while_its_workers_also_end_without_it() {
    let (_cluster, api) = start_cluster(1).await;
    let (mut worker, step) = (ScriptedWorker::connect(&api, "0", "1").await, build_step("run", "charge"));
    wait_for_name_record(&api).await;
    start_workflow(&api, "w").await;
    let mut lost_attempt_count = 0;
    for worker_index in 1.. {
        let mut message = Some(worker.receive().await);
        if let Some(request) = message.take_if(|message| message["type"] == "acquire_isolation") {
            worker.send(json!({"type": "isolation_acquired", "lock_id": request["lock_id"]}));
            message = timeout(Duration::from_millis(100), worker.receive()).await.ok();
        }
        if let Some(activate) = message {
            worker.send(json!({"type": "commands", "run_id": activate["run_id"], "answers": [[start_run(&step)]]}));
            let attempt = worker.expect("start_attempt").await;
            if lost_attempt_count == 8 {
                worker.end_attempt(&attempt, json!({"Ok": "1"}));
                break;
            }
            lost_attempt_count += 1;
        }
        drop(worker);
        worker = ScriptedWorker::connect(&api, &worker_index.to_string(), "1").await;
    }
    worker.answer_delivery(&step, "1", build_finish("1")).await;
    assert_eq!(wait_for_end(&api, "w").await["status"], "completed");
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_that_progresses_between_losses_is_no_suspect() {
    let (_cluster, api) = start_cluster(1).await;
    let steps = Vec::from_iter((0..8).map(|index| build_step("transact", &index.to_string())));
    let mut worker = ScriptedWorker::connect(&api, "0", "1").await;
    wait_for_name_record(&api).await;
    start_workflow(&api, "x").await;
    for index in 0..steps.len() - 1 {
        let (mut answer_count, mut run_id) = (0, Value::Null);
        while answer_count <= index {
            let activate = worker.expect("activate").await;
            let answers = steps[answer_count..][..list_jobs(&activate).len()].iter().map(|step| [start_transact(step)]);
            (answer_count, run_id) = (answer_count + answers.len(), activate["run_id"].clone());
            worker.send(json!({"type": "commands", "run_id": run_id, "answers": Vec::from_iter(answers)}));
        }
        worker.commit_insert(&run_id, &steps[index], "1");
        worker.answer_delivery(&steps[index], "1", json!([start_transact(&steps[index + 1])])).await;
        worker.query_count(&run_id, &steps[index + 1]).await;
        drop(worker);
        worker = ScriptedWorker::connect(&api, &index.to_string(), "1").await;
    }
    worker.expect("activate").await;
    assert_eq!(api.query_value(SESSION, COUNT).await, steps.len() - 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_transaction_function_continues_in_another_worker() {
    let cluster =
        Cluster::start_with(1, |config| config.limits.transaction_idle_timeout = Duration::from_secs(3)).await;
    cluster.create_ledger(SESSION, 0).await;
    let (api, step) = (cluster.api(0), build_step("transact", "post"));
    let mut workers = [ScriptedWorker::connect(&api, "a", "1").await, ScriptedWorker::connect(&api, "b", "1").await];
    start_workflow(&api, "x").await;
    wait_until(async || workers.iter().any(|worker| !worker.incoming.is_empty())).await;
    workers.sort_by_key(|worker| worker.incoming.is_empty());
    let stalled_run_id = workers[0].answer_start(json!([start_transact(&step)])).await;
    workers[0].expect("evict").await;
    workers[0].commit_insert(&stalled_run_id, &step, "1");

    let run_id = workers[1].answer_start(json!([start_transact(&step)])).await;
    workers[1].commit_insert(&run_id, &step, "2");
    workers[1].answer_delivery(&step, "2", build_finish("2")).await;
    assert_eq!(api.query_value(SESSION, COUNT).await, 1);
}

/// An outage of bulk storage can keep a transaction open for any time.
#[tokio::test(flavor = "multi_thread")]
async fn transaction_over_the_duration_limit_runs_again_and_is_no_failure() {
    let cluster =
        Cluster::start_with(1, |config| config.limits.max_transaction_duration = Duration::from_secs(1)).await;
    cluster.create_ledger(SESSION, 0).await;
    let (api, step) = (cluster.api(0), build_step("transact", "post"));
    let mut worker = ScriptedWorker::connect(&api, "w", "1").await;
    start_workflow(&api, "x").await;
    let run_id = worker.answer_start(json!([start_transact(&step)])).await;
    loop {
        let statements = json!([{"sql": COUNT}]);
        worker.send(json!({"type": "execute_statements", "run_id": run_id, "step": step, "statements": statements}));
        let message = worker.receive().await;
        if message["type"] == "evict" {
            break;
        }
        assert_eq!(message["is_open"], true, "{message}");
    }

    let run_id = worker.answer_start(json!([start_transact(&step)])).await;
    worker.commit_insert(&run_id, &step, "2");
    worker.answer_delivery(&step, "2", build_finish("2")).await;
    assert_eq!(api.query_value(SESSION, COUNT).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_ends_only_when_the_last_result_is_durable() {
    let (cluster, api) = start_cluster(1).await;
    let (mut worker, step) = (ScriptedWorker::connect(&api, "w", "1").await, build_step("run", "charge"));
    start_workflow(&api, "x").await;
    worker.answer_start(json!([start_run(&step)])).await;
    let attempt = worker.expect("start_attempt").await;
    cluster.nodes[0].link.are_replies_held.send_replace(true);
    worker.send(json!({"type": "drain"}));
    worker.end_attempt(&attempt, json!({"Ok": "1"}));
    worker.answer_delivery(&step, "1", build_finish("1")).await;
    assert!(timeout(Duration::from_millis(500), worker.receive()).await.is_err());
    cluster.nodes[0].link.are_replies_held.send_replace(false);
    worker.expect("drained").await;
}
