//! Messages of sessions that were imported with `engine_state=keep`.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use quirelog::{App, Context};
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, wait_until};
use crate::restore::{export_session, import_session};

const KEEP: &str = "?engine_state=keep";
const HOUR_MS: u64 = 3_600_000;
const OUTBOX_COUNT_SQL: &str = "SELECT count(*) FROM _quirelog_workflow_outbox";
const ITEM_COUNT_SQL: &str = "SELECT count(*) FROM items";

fn create_app() -> App {
    let pay = async |context: Context, (): ()| context.run("pay", async |_| Ok(())).await;
    let record = async |context: Context, (): ()| {
        context.transact("record", |db| Ok(db.execute("INSERT INTO items VALUES (1)", [])?)).await
    };
    let send = async |context: Context, name: String| context.send("target", &name, &()).await;
    let call = async |context: Context, name: String| {
        Ok(context.call::<Value>("target", &name, &()).await.map_err(|error| error.is_outcome_unknown()))
    };
    let call_later = async |context: Context, target: String| {
        context.sleep("term", Duration::from_millis(HOUR_MS)).await?;
        context.call::<usize>(&target, "record", &()).await
    };
    let relay = async |context: Context, (): ()| context.send("ledger", "record", &()).await;
    let send_later = async |context: Context, name: String| {
        context.sleep("term", Duration::from_millis(HOUR_MS)).await?;
        context.send("target", &name, &()).await
    };
    let app = App::new().workflow("pay", pay).workflow("record", record).workflow("send", send);
    app.workflow("call", call)
        .workflow("call_later", call_later)
        .workflow("relay", relay)
        .workflow("send_later", send_later)
}

async fn start_workflow(api: &Api, id: &str, name: &str, input: &str) {
    let body = json!({"name": name, "input": input}).to_string();
    api.send("PUT", &format!("/v1/sessions/a/workflows/{id}"), None, body).await.expect_ok();
}

/// Returns the workflow once it has finished or paused.
async fn wait_for_workflow(api: &Api, session: &str, id: &str) -> Value {
    api.get(&format!("/v1/sessions/{session}/workflows/{id}?wait_ms=50000")).await.expect_ok()
}

async fn resume_workflow(api: &Api, session: &str, id: &str) -> Value {
    api.post(&format!("/v1/sessions/{session}/workflows/{id}/resume"), Value::Null).await.expect_ok();
    wait_for_workflow(api, session, id).await
}

async fn delete_session(api: &Api, session: &str) {
    api.send("DELETE", &format!("/v1/sessions/{session}"), None, "").await.expect_ok();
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
async fn workflow_that_an_imported_message_starts_in_another_session_pauses_before_an_external_call() {
    let source = Cluster::start_app(2, create_app, |_| {}).await;
    let (sender_file, target_file) = export_pending_message(&source, "send", "pay", 0).await;
    for target_owner_index in 0..2 {
        let cluster = Cluster::start_app(2, create_app, |_| {}).await;
        let api = cluster.api(0);
        import_session(&api, "target", KEEP, target_file.clone()).await.expect_ok();
        cluster.move_session("target", target_owner_index).await;
        import_session(&api, "a", KEEP, sender_file.clone()).await.expect_ok();
        start_workflow(&api, "new", "call", "pay").await;
        assert_eq!(wait_for_workflow(&api, "a", "new").await["output"], json!({"Ok": null}));

        let callee_id = api.query_value("target", "SELECT id FROM _quirelog_workflows WHERE key = 1").await;
        let callee_id = callee_id.as_str().unwrap();
        assert_eq!(wait_for_workflow(&api, "target", callee_id).await["status"], "paused");
        assert_eq!(resume_workflow(&api, "target", callee_id).await["status"], "completed");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn imported_sleeping_workflow_pauses_before_a_message_to_an_absent_session() {
    let source = Cluster::start_app(1, create_app, |_| {}).await;
    let api = source.api(0);
    source.create_ledger("target", 0).await;
    for target in ["target", "existing"] {
        start_workflow(&api, target, "call_later", target).await;
        let path = format!("/v1/sessions/a/workflows/{target}");
        wait_until(async || api.get(&path).await.json()["status"] == "waiting").await;
    }
    let (sender_file, target_file) = (export_session(&api, "a").await, export_session(&api, "target").await);
    delete_session(&api, "a").await;
    delete_session(&api, "target").await;

    // The message would create `target` in the first cluster, and be dropped in the second.
    for cluster in [Cluster::start_app(1, create_app, |_| {}).await, source] {
        let api = cluster.api(0);
        cluster.create_ledger("existing", 0).await;
        import_session(&api, "a", KEEP, sender_file.clone()).await.expect_ok();
        cluster.clock.offset_ms.store(2 * HOUR_MS, Ordering::Relaxed);
        assert_eq!(wait_for_workflow(&api, "a", "existing").await["output"], 1);
        let workflow = wait_for_workflow(&api, "a", "target").await;
        assert_eq!(workflow["status"], "paused", "{workflow}");
        assert!(workflow["error"].as_str().unwrap().contains(r#"session "target""#), "{workflow}");

        import_session(&api, "target", KEEP, target_file.clone()).await.expect_ok();
        assert_eq!(resume_workflow(&api, "a", "target").await["output"], 1);
        assert_eq!(api.query_value("target", ITEM_COUNT_SQL).await, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn new_and_resumed_workflows_of_an_imported_session_create_their_targets() {
    let source = Cluster::start_app(1, create_app, |_| {}).await;
    start_workflow(&source.api(0), "w", "call_later", "other").await;
    wait_until(async || source.api(0).get("/v1/sessions/a/workflows/w").await.json()["status"] == "waiting").await;
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    import_session(&api, "a", KEEP, export_session(&source.api(0), "a").await).await.expect_ok();

    start_workflow(&api, "new", "call", "pay").await;
    assert_eq!(wait_for_workflow(&api, "a", "new").await["output"], json!({"Ok": null}));
    cluster.clock.offset_ms.store(2 * HOUR_MS, Ordering::Relaxed);
    assert_eq!(wait_for_workflow(&api, "a", "w").await["status"], "paused");
    let paused_file = export_session(&api, "a").await;
    // The new session has no table `items`.
    assert_eq!(resume_workflow(&api, "a", "w").await["status"], "failed");
    api.get("/v1/sessions/other").await.expect_ok();

    delete_session(&api, "a").await;
    import_session(&api, "a", KEEP, paused_file).await.expect_ok();
    let workflow = resume_workflow(&api, "a", "w").await;
    assert!(workflow["error"].as_str().unwrap().contains("its source may have taken"), "{workflow}");
}

#[tokio::test(flavor = "multi_thread")]
async fn imported_message_with_the_delete_sequence_of_another_cluster_reaches_only_the_first_incarnation() {
    for name in ["send", "call"] {
        let source = Cluster::start_app(2, create_app, |_| {}).await;
        let (sender_file, target_file) = export_pending_message(&source, name, "record", 20).await;
        for is_target_deleted in [false, true] {
            let cluster = Cluster::start_app(1, create_app, |_| {}).await;
            let api = cluster.api(0);
            import_session(&api, "target", KEEP, target_file.clone()).await.expect_ok();
            if is_target_deleted {
                delete_session(&api, "target").await;
                cluster.create_ledger("target", 0).await;
            }
            import_session(&api, "a", KEEP, sender_file.clone()).await.expect_ok();
            // This call is delivered after the imported message.
            start_workflow(&api, "new", "call", "pay").await;
            assert_eq!(wait_for_workflow(&api, "a", "new").await["status"], "completed");
            let is_idle_sql = "SELECT count(*) = 0 FROM _quirelog_workflows WHERE status != 'completed'";
            wait_until(async || api.query_value("target", is_idle_sql).await == 1).await;
            assert_eq!(api.query_value("target", ITEM_COUNT_SQL).await, u32::from(!is_target_deleted), "{name}");
            if name == "call" {
                let expected_output = if is_target_deleted { json!({"Err": true}) } else { json!({"Ok": 1}) };
                assert_eq!(wait_for_workflow(&api, "a", "w").await["output"], expected_output);
            }
        }
    }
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

    import_session(&api, "a", KEEP, file).await.expect_ok();
    wait_until(async || api.query_value("a", "SELECT last_sequence > 1 FROM _quirelog_workflow_state").await == 1)
        .await;
    assert_eq!(api.query_value("a", binding_sql).await, binding);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the ledger ran the relayed message twice")]
async fn workflow_that_an_imported_message_starts_again_does_not_repeat_its_send() {
    let source = Cluster::start_app(2, create_app, |_| {}).await;
    source.create_ledger("ledger", 0).await;
    let (sender_file, relay_file) = export_pending_message(&source, "send", "relay", 0).await;
    wait_until(async || source.api(0).query_value("ledger", ITEM_COUNT_SQL).await == 1).await;
    let ledger_file = export_session(&source.api(0), "ledger").await;

    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    for (session, file) in [("ledger", ledger_file), ("target", relay_file), ("a", sender_file)] {
        import_session(&api, session, KEEP, file).await.expect_ok();
    }
    let relay_id = wait_for_delivery(&api, "a", "w").await;
    assert_eq!(wait_for_workflow(&api, "target", &relay_id).await["status"], "paused");
    resume_workflow(&api, "target", &relay_id).await;
    let record_id = wait_for_delivery(&api, "target", &relay_id).await;
    assert_eq!(wait_for_workflow(&api, "ledger", &record_id).await["status"], "completed");
    assert_eq!(api.query_value("ledger", ITEM_COUNT_SQL).await, 1, "the ledger ran the relayed message twice");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a message overtook those from before the import")]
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
    import_session(&api, "a", KEEP, file).await.expect_ok();
    assert_eq!(send_record("after_import").await, 0, "a message overtook those from before the import");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the message ran in the successor of its target")]
async fn imported_message_does_not_run_in_a_successor_that_the_source_cluster_created() {
    let source = Cluster::start_app(2, create_app, |_| {}).await;
    let (sender_file, _) = export_pending_message(&source, "send", "record", 0).await;
    delete_session(&source.api(0), "target").await;
    source.create_ledger("target", 0).await;
    let successor_file = export_session(&source.api(0), "target").await;

    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    import_session(&api, "target", KEEP, successor_file).await.expect_ok();
    assert_eq!(api.query_value("target", ITEM_COUNT_SQL).await, 0);
    import_session(&api, "a", KEEP, sender_file).await.expect_ok();
    // This call is delivered after the imported message, and creates the workflow tables if that one is dropped.
    start_workflow(&api, "new", "call", "pay").await;
    assert_eq!(wait_for_workflow(&api, "a", "new").await["status"], "completed");
    let is_idle_sql = "SELECT count(*) = 0 FROM _quirelog_workflows WHERE status != 'completed'";
    wait_until(async || api.query_value("target", is_idle_sql).await == 1).await;
    assert_eq!(api.query_value("target", ITEM_COUNT_SQL).await, 0, "the message ran in the successor of its target");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a message created the session before its import")]
async fn workflow_that_an_imported_sleeper_starts_does_not_create_a_session_that_awaits_its_import() {
    let source = Cluster::start_app(1, create_app, |_| {}).await;
    let api = source.api(0);
    source.create_ledger("ledger", 0).await;
    start_workflow(&api, "w", "send_later", "relay").await;
    wait_until(async || api.get("/v1/sessions/a/workflows/w").await.json()["status"] == "waiting").await;
    let (sender_file, ledger_file) = (export_session(&api, "a").await, export_session(&api, "ledger").await);

    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    cluster.create_ledger("target", 0).await;
    import_session(&api, "a", KEEP, sender_file).await.expect_ok();
    cluster.clock.offset_ms.store(2 * HOUR_MS, Ordering::Relaxed);
    let relay_id = wait_for_delivery(&api, "a", "w").await;
    if wait_for_workflow(&api, "target", &relay_id).await["status"] != "paused" {
        wait_for_delivery(&api, "target", &relay_id).await;
    }
    let reply = import_session(&api, "ledger", KEEP, ledger_file).await;
    assert_ne!(reply.json()["code"], "already_exists", "a message created the session before its import");
    reply.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the second import of the target lost the message")]
async fn imported_message_reaches_a_target_that_was_imported_twice() {
    let source = Cluster::start_app(2, create_app, |_| {}).await;
    let (sender_file, target_file) = export_pending_message(&source, "send", "record", 0).await;

    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    import_session(&api, "target", KEEP, target_file.clone()).await.expect_ok();
    delete_session(&api, "target").await;
    import_session(&api, "target", KEEP, target_file).await.expect_ok();
    import_session(&api, "a", KEEP, sender_file).await.expect_ok();
    // This call is delivered after the imported message, and creates the workflow tables if that one is dropped.
    start_workflow(&api, "new", "call", "pay").await;
    assert_eq!(wait_for_workflow(&api, "a", "new").await["status"], "completed");
    let is_idle_sql = "SELECT count(*) = 0 FROM _quirelog_workflows WHERE status != 'completed'";
    wait_until(async || api.query_value("target", is_idle_sql).await == 1).await;
    assert_eq!(api.query_value("target", ITEM_COUNT_SQL).await, 1, "the second import of the target lost the message");
}

/// Returns the export `file` with an id that is not derived from the sender's step, as in 0.2.0, for its only workflow.
fn replace_callee_id(file: &Bytes) -> Bytes {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("export.sqlite");
    std::fs::write(&path, file).unwrap();
    let db = rusqlite::Connection::open(&path).unwrap();
    let sql = "UPDATE _quirelog_workflows SET id = '01900000-0000-7000-8000-000000000000'";
    assert_eq!(db.execute(sql, []).unwrap(), 1);
    db.close().unwrap();
    std::fs::read(path).unwrap().into()
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the target ran the repeat of a message with a random callee id")]
async fn resumed_workflow_does_not_repeat_a_message_that_was_sent_with_a_random_callee_id() {
    let source = Cluster::start_app(1, create_app, |_| {}).await;
    let api = source.api(0);
    source.create_ledger("target", 0).await;
    start_workflow(&api, "w", "send_later", "record").await;
    wait_until(async || api.get("/v1/sessions/a/workflows/w").await.json()["status"] == "waiting").await;
    let sender_file = export_session(&api, "a").await;
    source.clock.offset_ms.store(2 * HOUR_MS, Ordering::Relaxed);
    let record_id = wait_for_delivery(&api, "a", "w").await;
    assert_eq!(wait_for_workflow(&api, "target", &record_id).await["status"], "completed");
    let target_file = export_session(&api, "target").await;

    // Returns the row count of `items` after both exports are imported into a new cluster and the sender is resumed.
    let import_and_resume = async |target_file: Bytes| {
        let cluster = Cluster::start_app(1, create_app, |_| {}).await;
        let api = cluster.api(0);
        cluster.clock.offset_ms.store(2 * HOUR_MS, Ordering::Relaxed);
        import_session(&api, "target", KEEP, target_file).await.expect_ok();
        import_session(&api, "a", KEEP, sender_file.clone()).await.expect_ok();
        assert_eq!(wait_for_workflow(&api, "a", "w").await["status"], "paused");
        resume_workflow(&api, "a", "w").await;
        let record_id = wait_for_delivery(&api, "a", "w").await;
        assert_eq!(wait_for_workflow(&api, "target", &record_id).await["status"], "completed");
        api.query_value("target", ITEM_COUNT_SQL).await
    };
    assert_eq!(import_and_resume(target_file.clone()).await, 1);
    let row_count = import_and_resume(replace_callee_id(&target_file)).await;
    assert_eq!(row_count, 1, "the target ran the repeat of a message with a random callee id");
}
