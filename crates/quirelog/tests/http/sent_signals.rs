//! Signals between workflows, when one of their sessions is restored or deleted.

use std::sync::atomic::Ordering;
use std::time::Duration;

use quirelog::{App, Context};
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, wait_until};
use crate::restore::{KEEP, export_session, import_session, restore_session};

const HOUR_MS: u64 = 3_600_000;
const SIGNAL_COUNT_SQL: &str = "SELECT count(*) FROM _quirelog_workflow_inbox WHERE name = 'signal:paid'";
const OUTBOX_COUNT_SQL: &str = "SELECT count(*) FROM _quirelog_workflow_outbox";

/// `send` returns `null` once its signal is buffered, and otherwise whether its outcome is unknown.
fn create_app() -> App {
    let send = async |context: Context, delay_ms: u64| {
        context.sleep("delay", Duration::from_millis(delay_ms)).await?;
        Ok(context.send_signal("target", "w", "paid", &()).await.err().map(|error| error.is_outcome_unknown()))
    };
    App::new()
        .workflow("send", send)
        .workflow("wait", async |context: Context, _: u64| context.wait_for_signal::<()>("end").await)
}

async fn start_workflow(api: &Api, session: &str, name: &str, delay_ms: u64) {
    let (path, body) = (format!("/v1/sessions/{session}/workflows/w"), json!({"name": name, "input": delay_ms}));
    api.send_bound(session, "PUT", &path, None, body.to_string()).await.expect_ok();
}

async fn wait_for_sender(api: &Api) -> Value {
    let workflow = api.get("/v1/sessions/a/workflows/w?wait_ms=50000").await.expect_ok();
    assert_eq!(workflow["status"], "completed", "{workflow}");
    workflow["output"].clone()
}

async fn delete_session(api: &Api, session: &str) {
    api.send("DELETE", &format!("/v1/sessions/{session}"), None, "").await.expect_ok();
}

/// The sessions `a` and `target` have different owners. `target` has a tombstone, so a signal's binding is not the default.
async fn start_cluster_with_receiver() -> Cluster {
    let cluster = Cluster::start_app(2, create_app, |_| {}).await;
    cluster.create_ledger("a", 0).await;
    cluster.create_ledger("target", 1).await;
    delete_session(&cluster.api(0), "target").await;
    cluster.create_ledger("target", 1).await;
    start_workflow(&cluster.api(0), "target", "wait", 0).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_sender_that_repeats_its_step_adds_no_signal() {
    let cluster = start_cluster_with_receiver().await;
    let api = cluster.api(0);
    start_workflow(&api, "a", "send", HOUR_MS).await;
    wait_until(async || api.get("/v1/sessions/a/workflows/w").await.json()["status"] == "waiting").await;
    let file = export_session(&api, "a").await;
    cluster.clock.offset_ms.store(2 * HOUR_MS, Ordering::Relaxed);
    assert_eq!(wait_for_sender(&api).await, Value::Null);

    delete_session(&api, "a").await;
    restore_session(&api, "a", file).await;
    assert_eq!(wait_for_sender(&api).await, Value::Null);
    assert_eq!(api.query_value("target", SIGNAL_COUNT_SQL).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn imported_signal_is_held_and_then_buffered_once() {
    let source = start_cluster_with_receiver().await;
    let (api, target_link) = (source.api(0), &source.nodes[1].link);
    let earlier_target_file = export_session(&api, "target").await;
    target_link.are_replies_held.send_replace(true);
    start_workflow(&api, "a", "send", 0).await;
    wait_until(async || api.query_value("a", OUTBOX_COUNT_SQL).await == 1).await;
    let sender_file = export_session(&api, "a").await;
    target_link.are_replies_held.send_replace(false);
    assert_eq!(wait_for_sender(&api).await, Value::Null);
    wait_until(async || api.query_value("target", OUTBOX_COUNT_SQL).await == 0).await;
    // With this one, the sender must ask for its receipt again.
    let later_target_file = export_session(&api, "target").await;

    for (target_file, exported_signal_count) in [(earlier_target_file, 0), (later_target_file, 1)] {
        let cluster = Cluster::start_app(1, create_app, |_| {}).await;
        let api = cluster.api(0);
        // The signal's binding is older than these deletes.
        for _ in 0..20 {
            cluster.create_ledger("target", 0).await;
            delete_session(&api, "target").await;
        }
        restore_session(&api, "target", target_file).await;
        import_session(&api, "a", KEEP, sender_file.clone()).await.expect_ok();
        let held_work = api.get("/v1/sessions/a/held_work").await.expect_ok();
        assert_eq!(held_work["targets"][0]["state"], "unconfirmed");
        assert_eq!(api.query_value("target", SIGNAL_COUNT_SQL).await, exported_signal_count);
        api.post("/v1/sessions/a/release_workflows", json!({"deliver_to": ["target"]})).await.expect_ok();
        assert_eq!(wait_for_sender(&api).await, Value::Null);
        assert_eq!(api.query_value("target", SIGNAL_COUNT_SQL).await, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn abandoned_signal_has_an_unknown_outcome() {
    let source = start_cluster_with_receiver().await;
    let (api, target_link) = (source.api(0), &source.nodes[1].link);
    target_link.are_replies_held.send_replace(true);
    start_workflow(&api, "a", "send", 0).await;
    wait_until(async || api.query_value("a", OUTBOX_COUNT_SQL).await == 1).await;
    let sender_file = export_session(&api, "a").await;
    target_link.are_replies_held.send_replace(false);

    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    import_session(&api, "a", KEEP, sender_file).await.expect_ok();
    api.post("/v1/sessions/a/release_workflows", json!({"abandon": ["target"]})).await.expect_ok();
    assert_eq!(wait_for_sender(&api).await, true);
}
