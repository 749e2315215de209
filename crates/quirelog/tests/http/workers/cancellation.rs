//! Cancellations of a run that stays in its worker.

use super::*;

async fn cancel_workflow(api: &Api) {
    api.post(&format!("{}/cancel?wait_ms=0", format_path("x")), json!({})).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn cancellation_during_a_transaction_does_not_interrupt_the_next_message() {
    let (_cluster, api) = start_cluster(1).await;
    let mut worker = ScriptedWorker::connect(&api, "w", "1").await;
    let [debit_step, next_step] = ["debit", "next"].map(|name| build_step("transact", name));
    start_workflow(&api, "x").await;
    let run_id = worker.answer_start(json!([start_transact(&debit_step)])).await;
    worker.commit_insert(&run_id, &debit_step, "1");
    worker.expect("activate").await;
    cancel_workflow(&api).await;
    worker.send(json!({"type": "commands", "run_id": run_id, "answers": [[start_send("b")]]}));
    worker.expect("activate").await;
    worker.send(json!({"type": "commands", "run_id": run_id, "answers": [[start_transact(&next_step)]]}));
    worker.expect("evict").await;
    assert_eq!(list_journal(&api, "x").await, ["transact", "send", "cancel"]);
}
