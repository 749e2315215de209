//! Messages and signals whose target is being created, has not been imported yet, or commits them slowly.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use quirelog::workflow::{Winner, race};
use quirelog::{App, Context};
use quirelog_protocol::shard::{ArchiveQuery, Query, Rejection};
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, wait_until};
use crate::restore::{KEEP, export_session, import_session, release_session, restore_session};

const OUTBOX_COUNT_SQL: &str = "SELECT count(*) FROM _quirelog_workflow_outbox";
/// Lets a defect take effect. A correct server passes with any value.
const RACE_DELAY: Duration = Duration::from_millis(500);

fn create_app() -> App {
    let record = async |context: Context, (): ()| {
        context.transact("record", |db| Ok(db.execute("INSERT INTO items VALUES (1)", [])?)).await
    };
    let send = async |context: Context, (): ()| context.with_session_creation().send("target", "record", &()).await;
    let call = async |context: Context, (): ()| {
        Ok(context
            .with_session_creation()
            .call::<usize>("target", "record", &())
            .await
            .map_err(|error| error.is_outcome_unknown()))
    };
    let call_missing = async |context: Context, (): ()| {
        Ok(context
            .with_session_creation()
            .call::<()>("target", "missing", &())
            .await
            .map_err(|error| error.is_outcome_unknown()))
    };
    let app = App::new().workflow("record", record).workflow("send", send);
    app.workflow("call", call).workflow("call_missing", call_missing)
}

async fn start_workflow(api: &Api, name: &str) {
    api.send("PUT", "/v1/sessions/a/workflows/w", None, json!({"name": name}).to_string()).await.expect_ok();
}

async fn wait_for_output(api: &Api) -> Value {
    api.get("/v1/sessions/a/workflows/w?wait_ms=50000").await.expect_ok()["output"].take()
}

#[tokio::test(flavor = "multi_thread")]
async fn message_reaches_a_recreated_session_whose_owner_awaits_the_reply_to_the_import() {
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let (api, link) = (cluster.api(0), &cluster.nodes[0].link);
    cluster.create_ledger("target", 0).await;
    let file = export_session(&api, "target").await;
    api.send("DELETE", "/v1/sessions/target", None, "").await.expect_ok();

    link.are_edit_replies_held.send_replace(true);
    let send_message = async {
        wait_until(async || api.get("/v1/sessions/target").await.status == 200).await;
        start_workflow(&api, "send").await;
        let callee_id = wait_for_output(&api).await;
        tokio::time::sleep(RACE_DELAY).await;
        link.are_edit_replies_held.send_replace(false);
        callee_id
    };
    let (reply, callee_id) = tokio::join!(import_session(&api, "target", KEEP, file), send_message);
    reply.expect_ok();
    release_session(&api, "target").await;
    wait_until(async || api.query_value("a", OUTBOX_COUNT_SQL).await == 0).await;
    let path = format!("/v1/sessions/target/workflows/{}?wait_ms=50000", callee_id.as_str().unwrap());
    assert_eq!(api.get(&path).await.expect_ok()["status"], "completed");
}

/// Returns the exports of `a`, whose call has been delivered and waits, and of `target`, which cannot run the callee.
async fn export_waiting_call() -> (Bytes, Bytes) {
    let source = Cluster::start_app(1, create_app, |_| {}).await;
    let api = source.api(0);
    source.create_ledger("target", 0).await;
    start_workflow(&api, "call_missing").await;
    wait_until(async || api.get("/v1/sessions/a/workflows/w").await.json()["status"] == "waiting").await;
    wait_until(async || api.query_value("a", OUTBOX_COUNT_SQL).await == 0).await;
    (export_session(&api, "a").await, export_session(&api, "target").await)
}

#[tokio::test(flavor = "multi_thread")]
async fn imported_call_ends_once_its_target_is_imported_without_workflows() {
    let (sender_file, target_file) = export_waiting_call().await;
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    import_session(&api, "a", KEEP, sender_file).await.expect_ok();
    api.post("/v1/sessions/a/release_workflows", json!({})).await.expect_error(400, "invalid_request");
    import_session(&api, "target", "?engine_state=drop", target_file).await.expect_ok();
    release_session(&api, "a").await;
    assert_eq!(wait_for_output(&api).await, json!({"Err": true}));
}

/// After a forced recovery, the shard has neither the session nor a tombstone.
fn hide_target(cluster: &Cluster) {
    cluster.nodes[0].link.reject_query.send_replace(|query| {
        matches!(query, Query::GetSession(id) if id.as_str() == "target").then_some(Rejection::NotFound)
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn imported_call_ends_if_the_shard_has_lost_the_import_of_its_target() {
    let (sender_file, target_file) = export_waiting_call().await;
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    restore_session(&api, "target", target_file).await;
    restore_session(&api, "a", sender_file).await;
    let is_checked_sql = format!("SELECT last_sequence > 1 AND ({OUTBOX_COUNT_SQL}) = 0 FROM _quirelog_workflow_state");
    wait_until(async || api.query_value("a", &is_checked_sql).await == 1).await;
    hide_target(&cluster);
    cluster.clock.offset_ms.store(3_600_000, Ordering::Relaxed);
    assert_eq!(wait_for_output(&api).await, json!({"Err": true}));
}

#[tokio::test(flavor = "multi_thread")]
async fn release_commits_only_after_ordering_the_cuts_of_its_targets() {
    static REJECTION_COUNT: AtomicU32 = AtomicU32::new(0);
    let (sender_file, target_file) = export_waiting_call().await;
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let (api, link) = (cluster.api(0), &cluster.nodes[0].link);
    restore_session(&api, "target", target_file).await;
    import_session(&api, "a", KEEP, sender_file).await.expect_ok();
    link.reject_query.send_replace(|query| {
        matches!(query, Query::Archive(ArchiveQuery::GetCuts)).then(|| {
            REJECTION_COUNT.fetch_add(1, Ordering::Relaxed);
            Rejection::EpochEnding
        })
    });
    let reply = api.post("/v1/sessions/a/release_workflows", json!({})).await;
    assert!(reply.status == 503 && REJECTION_COUNT.load(Ordering::Relaxed) > 0, "{reply:?}");
    assert_eq!(api.get_status("a").await["is_held"], true);
    link.reject_query.send_replace(|_| None);
    release_session(&api, "a").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn delivered_call_ends_if_the_shard_has_lost_the_creation_of_its_target() {
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    start_workflow(&api, "call_missing").await;
    wait_until(async || api.get("/v1/sessions/target").await.status == 200).await;
    wait_until(async || api.query_value("a", OUTBOX_COUNT_SQL).await == 0).await;

    hide_target(&cluster);
    cluster.clock.offset_ms.store(3_600_000, Ordering::Relaxed);
    assert_eq!(wait_for_output(&api).await, json!({"Err": true}));
}

#[tokio::test(flavor = "multi_thread")]
async fn signal_wakes_a_resident_workflow_although_its_request_is_dropped_during_a_staged_commit() {
    static ATTEMPT_STARTED: tokio::sync::Notify = tokio::sync::Notify::const_new();
    async fn receive_signal(context: Context, (): ()) -> quirelog::Result<usize> {
        let attempt = context.run("attempt", async |_| {
            ATTEMPT_STARTED.notify_one();
            std::future::pending::<quirelog::Result<usize>>().await
        });
        match race(context.wait_for_signal::<String>("paid"), attempt).await {
            Winner::First(payload) => Ok(payload?.len()),
            Winner::Second(result) => result,
        }
    }
    const PAYLOAD_BYTES: usize = 1_048_000;
    let cluster = Cluster::start_app(1, || App::new().workflow("receive", receive_signal), |_| {}).await;
    let (api, link) = (cluster.api(0), &cluster.nodes[0].link);
    start_workflow(&api, "receive").await;
    ATTEMPT_STARTED.notified().await;
    let (lsn, payload) = (api.get_status("a").await["lsn"].take(), json!("x".repeat(PAYLOAD_BYTES)).to_string());
    let send_signal = || api.send("POST", "/v1/sessions/a/workflows/w/signals/paid", Some("key"), payload.clone());

    link.are_edit_replies_held.send_replace(true);
    tokio::select! {
        reply = send_signal() => panic!("the commit was not staged: {reply:?}"),
        () = wait_until(async || api.get_status("a").await["lsn"] != lsn) => {}
    }
    tokio::time::sleep(RACE_DELAY).await;
    link.are_edit_replies_held.send_replace(false);
    send_signal().await.expect_ok();
    assert_eq!(wait_for_output(&api).await, PAYLOAD_BYTES);
}
