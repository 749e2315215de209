//! Cancellations of a run that stays in its worker.

use super::*;

async fn cancel_workflow(api: &Api) {
    api.post(&format!("{}/cancel?wait_ms=0", format_path("x")), json!({})).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn cancellation_interrupts_the_next_message_of_a_loop() {
    let (_cluster, api) = start_cluster(1).await;
    let mut worker = ScriptedWorker::connect(&api, "w", "1").await;
    let start_message = |occurrence: u32| {
        let mut command = start_send("b");
        command["step"]["occurrence"] = json!(occurrence);
        command
    };
    start_workflow(&api, "x").await;
    let run_id = worker.answer_start(json!([start_message(0)])).await;
    worker.expect("activate").await;
    cancel_workflow(&api).await;
    worker.send(json!({"type": "commands", "run_id": run_id, "answers": [[start_message(1)]]}));
    worker.expect("evict").await;
    assert_eq!(list_journal(&api, "x").await, ["send", "cancel"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn function_of_a_withheld_transaction_gives_way_to_that_of_a_deferral() {
    let (_cluster, api) = start_cluster(1).await;
    let mut worker = ScriptedWorker::connect(&api, "w", "1").await;
    let [other_step, deferred_step] = ["other", "deferred"].map(|name| build_step("transact", name));
    let mut deferred_start = start_transact(&deferred_step);
    deferred_start["defers_cancellation"] = json!(true);
    let build_deferral = |is_deferred| json!({"type": "defer_cancellation", "is_deferred": is_deferred});
    let commands = json!([start_transact(&other_step), build_deferral(true), deferred_start]);
    start_workflow(&api, "x").await;
    let run_id = worker.expect("activate").await["run_id"].clone();
    cancel_workflow(&api).await;
    worker.send(json!({"type": "commands", "run_id": run_id, "answers": [commands]}));
    worker.commit_insert(&run_id, &other_step, "1");
    assert_eq!(worker.expect("evict").await["keeps_attempts"], true);

    let activate = worker.expect("activate").await;
    assert_eq!(activate["is_live"], false);
    let run_id = &activate["run_id"];
    worker.send(json!({"type": "commands", "run_id": run_id, "answers": [commands]}));
    let activate = worker.expect("activate").await;
    assert_eq!((&activate["is_live"], &activate["transaction_step"]), (&json!(true), &deferred_step));
    worker.send(json!({"type": "commands", "run_id": run_id, "answers": []}));
    worker.commit_insert(run_id, &deferred_step, "2");
    worker.answer_delivery(&deferred_step, "2", json!([build_deferral(false)])).await;
    worker.expect("evict").await;
    assert_eq!(list_journal(&api, "x").await, ["transact", "cancel"]);
    assert_eq!(api.query_value(SESSION, COUNT).await, 1);
}
