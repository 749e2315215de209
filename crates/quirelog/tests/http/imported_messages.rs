//! Messages of sessions that were imported with `engine_state=keep`.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use quirelog::{App, Context};
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, HttpReply, wait_until};
use crate::restore::{KEEP, edit_file, export_session, import_session, restore_session};

const HOUR_MS: u64 = 3_600_000;
/// More than one check of calls covers.
const CALL_COUNT: u32 = 300;
const OUTBOX_COUNT_SQL: &str = "SELECT count(*) FROM _quirelog_workflow_outbox";
const ITEM_COUNT_SQL: &str = "SELECT count(*) FROM items";

fn create_app() -> App {
    let pay = async |context: Context, (): ()| context.run("pay", async |_| Ok(())).await;
    let record = async |context: Context, (): ()| {
        context.transact("record", |db| Ok(db.execute("INSERT INTO items VALUES (1)", [])?)).await
    };
    let send = async |context: Context, name: String| context.with_session_creation().send("target", &name, &()).await;
    let call = async |context: Context, name: String| {
        Ok(context
            .with_session_creation()
            .call::<Value>("target", &name, &())
            .await
            .map_err(|error| error.is_outcome_unknown()))
    };
    let relay = async |context: Context, (): ()| context.with_session_creation().send("ledger", "record", &()).await;
    let send_later = async |context: Context, name: String| {
        context.sleep("term", Duration::from_millis(HOUR_MS)).await?;
        context.with_session_creation().send("target", &name, &()).await
    };
    let relay_call =
        async |context: Context, (): ()| context.with_session_creation().call::<usize>("ledger", "record", &()).await;
    let call_many = async |context: Context, name: String| {
        let context = context.with_session_creation();
        let calls = (0..CALL_COUNT).map(|_| context.call::<Value>("target", &name, &()));
        let results = quirelog::workflow::join_all(calls).await;
        Ok(results.iter().filter(|result| result.as_ref().is_err_and(|error| error.is_outcome_unknown())).count())
    };
    let app = App::new().workflow("pay", pay).workflow("record", record).workflow("send", send);
    app.workflow("call", call)
        .workflow("relay", relay)
        .workflow("relay_call", relay_call)
        .workflow("call_many", call_many)
        .workflow("send_later", send_later)
}

async fn start_workflow(api: &Api, id: &str, name: &str, input: &str) {
    let body = json!({"name": name, "input": input}).to_string();
    api.send_bound("a", "PUT", &format!("/v1/sessions/a/workflows/{id}"), None, body).await.expect_ok();
}

/// Returns the workflow once it has finished or paused.
async fn wait_for_workflow(api: &Api, session: &str, id: &str) -> Value {
    api.get(&format!("/v1/sessions/{session}/workflows/{id}?wait_ms=50000")).await.expect_ok()
}

async fn delete_session(api: &Api, session: &str) {
    api.send("DELETE", &format!("/v1/sessions/{session}"), None, "").await.expect_ok();
}

/// Runs a workflow in `session`, so that its exports name it.
async fn record_session_id(api: &Api, session: &str) {
    let path = format!("/v1/sessions/{session}/workflows/setup?wait_ms=50000");
    assert_eq!(
        api.send("PUT", &path, None, json!({"name": "pay"}).to_string()).await.expect_ok()["status"],
        "completed"
    );
}

/// Waits until the workflow `id` has completed and the outbox of `session` is empty. Returns the workflow's output,
/// which is the id of the workflow that its `send` starts.
async fn wait_for_delivery(api: &Api, session: &str, id: &str) -> String {
    let workflow = wait_for_workflow(api, session, id).await;
    assert_eq!(workflow["status"], "completed", "{workflow}");
    wait_until(async || api.query_value(session, OUTBOX_COUNT_SQL).await == 0).await;
    workflow["output"].as_str().unwrap().to_owned()
}

/// Returns the exports of `a`, whose workflow `name` has a start of `callee_name` in the outbox, and of `target`, which
/// has not received it. `target` was deleted `delete_count` times before.
async fn export_pending_message(source: &Cluster, name: &str, callee_name: &str, delete_count: u32) -> (Bytes, Bytes) {
    let (api, target_link) = (source.api(0), &source.nodes[1].link);
    source.create_ledger("a", 0).await;
    for _ in 0..delete_count {
        source.create_ledger("target", 1).await;
        delete_session(&api, "target").await;
    }
    source.create_ledger("target", 1).await;
    let target_file = export_session(&api, "target").await;
    target_link.are_replies_held.send_replace(true);
    start_workflow(&api, "w", name, callee_name).await;
    wait_until(async || api.query_value("a", OUTBOX_COUNT_SQL).await == 1).await;
    let sender_file = export_session(&api, "a").await;
    target_link.are_replies_held.send_replace(false);
    wait_until(async || api.query_value("a", OUTBOX_COUNT_SQL).await == 0).await;
    (sender_file, target_file)
}

#[tokio::test(flavor = "multi_thread")]
async fn imported_message_keeps_the_delete_sequence_of_its_own_cluster() {
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    cluster.create_ledger("target", 0).await;
    delete_session(&api, "target").await;
    cluster.create_ledger("target", 0).await;
    start_workflow(&api, "w", "call", "missing").await;
    wait_until(async || api.get("/v1/sessions/a/workflows/w").await.json()["status"] == "waiting").await;
    let binding_sql = "SELECT binding FROM _quirelog_workflow_calls";
    let (binding, file) = (api.query_value("a", binding_sql).await, export_session(&api, "a").await);
    delete_session(&api, "a").await;

    restore_session(&api, "a", file).await;
    wait_until(async || api.query_value("a", "SELECT last_sequence > 1 FROM _quirelog_workflow_state").await == 1)
        .await;
    assert_eq!(api.query_value("a", binding_sql).await, binding);
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_that_an_imported_message_starts_again_does_not_repeat_its_send() {
    let source = Cluster::start_app(2, create_app, |_| {}).await;
    source.create_ledger("ledger", 0).await;
    let (sender_file, relay_file) = export_pending_message(&source, "send", "relay", 0).await;
    wait_until(async || source.api(0).query_value("ledger", ITEM_COUNT_SQL).await == 1).await;
    let ledger_file = export_session(&source.api(0), "ledger").await;

    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    for (session, file) in [("ledger", ledger_file), ("target", relay_file), ("a", sender_file)] {
        restore_session(&api, session, file).await;
    }
    let relay_id = wait_for_delivery(&api, "a", "w").await;
    let record_id = wait_for_delivery(&api, "target", &relay_id).await;
    assert_eq!(wait_for_workflow(&api, "ledger", &record_id).await["status"], "completed");
    assert_eq!(api.query_value("ledger", ITEM_COUNT_SQL).await, 1, "the ledger ran the relayed message twice");
}

#[tokio::test(flavor = "multi_thread")]
async fn new_message_of_an_imported_sender_waits_for_its_earlier_ones() {
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    cluster.create_ledger("target", 0).await;
    // Returns the row count of `items` once the new `record` is queued behind another workflow or has completed.
    let send_record = async |id: &str| {
        start_workflow(&api, id, "send", "record").await;
        let record_id = wait_for_delivery(&api, "a", id).await;
        let is_settled_sql = format!(
            "SELECT wake_at_ms IS NULL OR status = 'completed' FROM _quirelog_workflows WHERE id = '{record_id}'"
        );
        wait_until(async || api.query_value("target", &is_settled_sql).await == 1).await;
        api.query_value("target", ITEM_COUNT_SQL).await
    };
    // No process has the workflow `missing`, so it holds back the later ones from `a`.
    start_workflow(&api, "first", "send", "missing").await;
    wait_for_delivery(&api, "a", "first").await;
    assert_eq!(send_record("before_import").await, 0);

    let file = export_session(&api, "a").await;
    delete_session(&api, "a").await;
    restore_session(&api, "a", file).await;
    assert_eq!(send_record("after_import").await, 0, "a message overtook those from before the import");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_imported_call_with_a_foreign_binding_ends_once_its_target_is_deleted_and_created_again() {
    let source = Cluster::start_app(1, create_app, |_| {}).await;
    let api = source.api(0);
    source.create_ledger("target", 0).await;
    start_workflow(&api, "w", "call_many", "missing").await;
    let is_sent_sql =
        format!("SELECT last_sequence >= {CALL_COUNT} AND ({OUTBOX_COUNT_SQL}) = 0 FROM _quirelog_workflow_state");
    wait_until(async || api.query_value("a", &is_sent_sql).await == 1).await;
    let sql = r#"UPDATE _quirelog_workflow_calls SET binding = '{"after":1000000}'"#;
    let (sender_file, target_file) =
        (edit_file(&export_session(&api, "a").await, sql), export_session(&api, "target").await);

    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    restore_session(&api, "target", target_file.clone()).await;
    delete_session(&api, "target").await;
    restore_session(&api, "target", target_file).await;
    restore_session(&api, "a", sender_file).await;
    let due_sql = "SELECT count(*) FROM _quirelog_workflow_calls WHERE check_at_ms - created_at_ms < 120000";
    wait_until(async || api.query_value("a", due_sql).await == 0).await;
    assert_eq!(api.query_value("a", "SELECT count(*) FROM _quirelog_workflow_calls").await, CALL_COUNT);

    delete_session(&api, "target").await;
    cluster.create_ledger("target", 0).await;
    cluster.clock.offset_ms.store(HOUR_MS, Ordering::Relaxed);
    assert_eq!(wait_for_workflow(&api, "a", "w").await["output"], CALL_COUNT);
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_that_an_imported_message_starts_again_gets_the_reply_to_its_first_call() {
    let source = Cluster::start_app(2, create_app, |_| {}).await;
    source.create_ledger("ledger", 0).await;
    let (sender_file, relay_file) = export_pending_message(&source, "send", "relay_call", 0).await;
    let relay_id = wait_for_delivery(&source.api(0), "a", "w").await;
    assert_eq!(wait_for_workflow(&source.api(0), "target", &relay_id).await["output"], 1);
    // The reply leaves the outbox after it has arrived, and until then the release would ask about its target.
    wait_until(async || source.api(0).query_value("ledger", OUTBOX_COUNT_SQL).await == 0).await;
    let ledger_file = export_session(&source.api(0), "ledger").await;

    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    restore_session(&api, "ledger", ledger_file).await;
    restore_session(&api, "target", relay_file).await;
    // The relay gets another key than in its source.
    record_session_id(&api, "target").await;
    restore_session(&api, "a", sender_file).await;
    wait_for_delivery(&api, "a", "w").await;
    assert_eq!(wait_for_workflow(&api, "target", &relay_id).await["output"], 1);
    assert_eq!(api.query_value("ledger", ITEM_COUNT_SQL).await, 1);
}

async fn release_with(api: &Api, choices: Value) -> HttpReply {
    api.post("/v1/sessions/a/release_workflows", choices).await
}

async fn expect_refused_release(api: &Api, choices: Value, expected_text: &str) {
    let problem = release_with(api, choices).await.expect_error(400, "invalid_request");
    assert!(problem["detail"].as_str().unwrap().contains(expected_text), "{problem}");
    assert_eq!(api.get_status("a").await["is_held"], true);
}

/// Makes a new call from `a` to `target`, which begins after the imported message has ended, and counts the target's items.
async fn count_items_after_new_call(api: &Api) -> Value {
    start_workflow(api, "new", "call", "pay").await;
    assert_eq!(wait_for_workflow(api, "a", "new").await["output"], json!({"Ok": null}));
    api.query_value("target", ITEM_COUNT_SQL).await
}

#[tokio::test(flavor = "multi_thread")]
async fn release_is_refused_until_the_target_of_a_message_is_imported() {
    for (name, delete_count) in [("send", 0), ("call", 0), ("call", 20)] {
        let source = Cluster::start_app(2, create_app, |_| {}).await;
        let (sender_file, target_file) = export_pending_message(&source, name, "record", delete_count).await;
        let cluster = Cluster::start_app(1, create_app, |_| {}).await;
        let api = cluster.api(0);
        import_session(&api, "a", KEEP, sender_file).await.expect_ok();
        let targets = api.get("/v1/sessions/a/held_work").await.expect_ok()["targets"].take();
        let call_count = u32::from(name == "call");
        assert_eq!(
            targets,
            json!([{"session": "target", "state": "missing", "message_count": 1, "call_count": call_count}])
        );
        expect_refused_release(&api, json!({}), r#""target" does not exist"#).await;
        expect_refused_release(&api, json!({"deliver_to": ["target"]}), r#""target" does not exist"#).await;
        expect_refused_release(&api, json!({"abandon": ["target", "other"]}), r#"no message or call for "other""#)
            .await;
        expect_refused_release(&api, json!({"abandon": ["target"], "deliver_to": ["target"]}), "in both").await;

        restore_session(&api, "target", target_file).await;
        release_with(&api, json!({"deliver_to": ["target"]})).await.expect_ok();
        assert_eq!(count_items_after_new_call(&api).await, 1);
        if name == "call" {
            assert_eq!(wait_for_workflow(&api, "a", "w").await["output"], json!({"Ok": 1}));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn abandoned_call_to_a_deleted_target_has_an_unknown_outcome_and_blocks_no_later_message() {
    let cluster = Cluster::start_app(2, create_app, |_| {}).await;
    let (api, (sender_file, _)) = (cluster.api(0), export_pending_message(&cluster, "call", "record", 0).await);
    for session in ["a", "target"] {
        delete_session(&api, session).await;
    }
    import_session(&api, "a", KEEP, sender_file).await.expect_ok();
    expect_refused_release(&api, json!({}), r#""target" does not exist"#).await;
    release_with(&api, json!({"abandon": ["target"]})).await.expect_ok();
    assert_eq!(wait_for_workflow(&api, "a", "w").await["output"], json!({"Err": true}));
    wait_until(async || api.query_value("a", OUTBOX_COUNT_SQL).await == 0).await;
    api.get("/v1/sessions/target").await.expect_error(404, "not_found");
    cluster.create_ledger("target", 0).await;
    assert_eq!(count_items_after_new_call(&api).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn message_for_a_replaced_target_runs_only_if_the_release_says_so() {
    for (choice, expected_item_count, expected_output) in
        [("deliver_to", 1, json!({"Ok": 1})), ("abandon", 0, json!({"Err": true}))]
    {
        // The binding is below the target's last delete in its own cluster, and above it in the other.
        let source = Cluster::start_app(2, create_app, |_| {}).await;
        let (sender_file, target_file) = export_pending_message(&source, "call", "record", 20).await;
        delete_session(&source.api(0), "a").await;
        for cluster in [source, Cluster::start_app(1, create_app, |_| {}).await] {
            let api = cluster.api(0);
            api.transact("target", &["SELECT 1"]).await.expect_ok();
            delete_session(&api, "target").await;
            restore_session(&api, "target", target_file.clone()).await;
            import_session(&api, "a", KEEP, sender_file.clone()).await.expect_ok();
            assert_eq!(api.get("/v1/sessions/a/held_work").await.expect_ok()["targets"][0]["state"], "unconfirmed");
            expect_refused_release(&api, json!({}), r#""target" has undelivered messages"#).await;
            release_with(&api, json!({choice: ["target"]})).await.expect_ok();
            assert_eq!(count_items_after_new_call(&api).await, expected_item_count);
            assert_eq!(wait_for_workflow(&api, "a", "w").await["output"], expected_output);
        }
    }
}

/// Neither export shows the delete that came between them.
#[tokio::test(flavor = "multi_thread")]
async fn imported_message_does_not_run_in_a_successor_that_the_source_cluster_created() {
    let source = Cluster::start_app(2, create_app, |_| {}).await;
    let (sender_file, _) = export_pending_message(&source, "send", "record", 0).await;
    delete_session(&source.api(0), "target").await;
    source.create_ledger("target", 0).await;
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    restore_session(&api, "target", export_session(&source.api(0), "target").await).await;
    import_session(&api, "a", KEEP, sender_file).await.expect_ok();
    expect_refused_release(&api, json!({}), r#""target" has undelivered messages"#).await;
    release_with(&api, json!({"abandon": ["target"]})).await.expect_ok();
    assert_eq!(count_items_after_new_call(&api).await, 0);
}

/// A stated limit for the random ids of release 0.2.0.
#[tokio::test(flavor = "multi_thread")]
async fn message_that_the_source_sent_after_the_export_repeats_only_if_it_had_a_random_id() {
    let source = Cluster::start_app(1, create_app, |_| {}).await;
    let api = source.api(0);
    source.create_ledger("target", 0).await;
    start_workflow(&api, "w", "send_later", "record").await;
    wait_until(async || api.get("/v1/sessions/a/workflows/w").await.json()["status"] == "waiting").await;
    let sender_file = export_session(&api, "a").await;
    source.clock.offset_ms.store(2 * HOUR_MS, Ordering::Relaxed);
    wait_for_workflow(&api, "target", &wait_for_delivery(&api, "a", "w").await).await;
    let target_file = export_session(&api, "target").await;
    let sql = "UPDATE _quirelog_workflows SET id = '01900000-0000-7000-8000-000000000000', start_hash = 0";
    for (target_file, expected_item_count) in [(edit_file(&target_file, sql), 2), (target_file, 1)] {
        let cluster = Cluster::start_app(1, create_app, |_| {}).await;
        let api = cluster.api(0);
        cluster.clock.offset_ms.store(2 * HOUR_MS, Ordering::Relaxed);
        restore_session(&api, "target", target_file).await;
        restore_session(&api, "a", sender_file.clone()).await;
        wait_for_delivery(&api, "a", "w").await;
        assert_eq!(count_items_after_new_call(&api).await, expected_item_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn export_can_be_imported_after_an_import_has_grown_it_past_the_size_limit() {
    for page_size in [4_096, 65_536] {
        let sql = format!("PRAGMA page_size = {page_size}; CREATE TABLE items AS SELECT zeroblob(200000) AS value");
        let mut file = edit_file(&Bytes::new(), &sql);
        let limit_bytes = file.len() as u64;
        let cluster = Cluster::start_with(1, |config| config.limits.sqlite.max_database_size_bytes = limit_bytes).await;
        let api = cluster.api(0);
        // Each import with `keep` follows a delete.
        import_session(&api, "a", "", file.clone()).await.expect_ok();
        for _ in 0..3 {
            delete_session(&api, "a").await;
            restore_session(&api, "a", file).await;
            file = export_session(&api, "a").await;
            assert!(file.len() as u64 > limit_bytes);
        }
        assert_eq!(api.query_value("a", "SELECT length(value) FROM items").await, 200_000);
        import_session(&api, "b", "?engine_state=drop", file).await.expect_error(413, "limit_exceeded");
        let oversized_file = edit_file(&Bytes::new(), "CREATE TABLE items AS SELECT zeroblob(3000000) AS value");
        import_session(&api, "b", KEEP, oversized_file).await.expect_error(413, "limit_exceeded");
    }
}
