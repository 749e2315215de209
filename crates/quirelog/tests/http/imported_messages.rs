//! Messages of sessions that were imported with `engine_state=keep`.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use quirelog::{App, Context};
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, wait_until};
use crate::restore::{edit_file, export_session, import_session};

const KEEP: &str = "?engine_state=keep";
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
    let relay_call = async |context: Context, (): ()| context.call::<usize>("ledger", "record", &()).await;
    let relay_twice = async |context: Context, (): ()| context.send("target", "relay", &()).await;
    let call_many = async |context: Context, name: String| {
        let calls = (0..CALL_COUNT).map(|_| context.call::<Value>("target", &name, &()));
        let results = quirelog::workflow::join_all(calls).await;
        Ok(results.iter().filter(|result| result.as_ref().is_err_and(|error| error.is_outcome_unknown())).count())
    };
    let send_fees = async |context: Context, (): ()| {
        context.sleep("term", Duration::from_millis(HOUR_MS)).await?;
        for _ in 0..3 {
            context.call::<usize>("target", "record", &()).await?;
        }
        Ok(())
    };
    let record_twice = async |context: Context, (): ()| {
        context.transact("first", |db| Ok(db.execute("INSERT INTO items VALUES (1)", [])?)).await?;
        context.sleep("term", Duration::from_millis(HOUR_MS)).await?;
        context.transact("second", |db| Ok(db.execute("INSERT INTO items VALUES (2)", [])?)).await
    };
    let app = App::new().workflow("pay", pay).workflow("record", record).workflow("send", send);
    app.workflow("call", call)
        .workflow("call_later", call_later)
        .workflow("relay", relay)
        .workflow("relay_call", relay_call)
        .workflow("relay_twice", relay_twice)
        .workflow("call_many", call_many)
        .workflow("send_later", send_later)
        .workflow("send_fees", send_fees)
        .workflow("record_twice", record_twice)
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

/// Runs a workflow in `session`, so that its exports name it.
async fn record_session_id(api: &Api, session: &str) {
    let path = format!("/v1/sessions/{session}/workflows/setup?wait_ms=50000");
    assert_eq!(
        api.send("PUT", &path, None, json!({"name": "pay"}).to_string()).await.expect_ok()["status"],
        "completed"
    );
}

/// Waits until the workflow that the `send` of `w` in `a` starts is held, and returns its id.
async fn wait_for_hold(api: &Api, expected_cause: &str) -> String {
    let id = wait_for_delivery(api, "a", "w").await;
    let workflow = wait_for_workflow(api, "target", &id).await;
    let reason = workflow["error"].as_str().unwrap_or_default();
    assert!(reason.starts_with("the workflow is held") && reason.contains(expected_cause), "{workflow}");
    id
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
    wait_for_hold(&api, "may be for a session that was deleted").await;
    // The held workflow does not delay the messages for the successor.
    start_workflow(&api, "new", "call", "pay").await;
    assert_eq!(wait_for_workflow(&api, "a", "new").await["status"], "completed");
    assert_eq!(api.query_value("target", ITEM_COUNT_SQL).await, 0, "the message ran in the successor of its target");
}

#[tokio::test(flavor = "multi_thread")]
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
async fn callees_of_an_imported_sleeper_check_their_targets_for_one_day() {
    let source = Cluster::start_app(1, create_app, |_| {}).await;
    start_workflow(&source.api(0), "w", "send_later", "relay_twice").await;
    wait_until(async || source.api(0).get("/v1/sessions/a/workflows/w").await.json()["status"] == "waiting").await;
    let sender_file = export_session(&source.api(0), "a").await;
    for (hour_count, expected_status) in [(23, "paused"), (25, "completed")] {
        let cluster = Cluster::start_app(1, create_app, |_| {}).await;
        let api = cluster.api(0);
        cluster.create_ledger("target", 0).await;
        import_session(&api, "a", KEEP, sender_file.clone()).await.expect_ok();
        cluster.clock.offset_ms.store(hour_count * HOUR_MS, Ordering::Relaxed);
        let first_id = wait_for_delivery(&api, "a", "w").await;
        let second_id = wait_for_delivery(&api, "target", &first_id).await;
        assert_eq!(wait_for_workflow(&api, "target", &second_id).await["status"], expected_status);
        resume_workflow(&api, "target", &second_id).await;
        wait_for_delivery(&api, "target", &second_id).await;
        api.get("/v1/sessions/ledger").await.expect_ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn imported_message_reaches_a_target_that_was_imported_twice() {
    for name in ["send", "call"] {
        let source = Cluster::start_app(2, create_app, |_| {}).await;
        record_session_id(&source.api(0), "target").await;
        let (sender_file, target_file) = export_pending_message(&source, name, "record", 0).await;
        let other = Cluster::start_app(1, create_app, |_| {}).await;
        import_session(&other.api(0), "target", KEEP, target_file.clone()).await.expect_ok();
        delete_session(&other.api(0), "target").await;
        import_session(&other.api(0), "target", KEEP, target_file.clone()).await.expect_ok();
        import_session(&other.api(0), "a", KEEP, sender_file.clone()).await.expect_ok();

        // In their own cluster, the sender is imported while the target is deleted.
        let api = source.api(0);
        delete_session(&api, "a").await;
        delete_session(&api, "target").await;
        import_session(&api, "a", KEEP, sender_file).await.expect_ok();
        start_workflow(&api, "probe", "call", "pay").await;
        assert_eq!(wait_for_workflow(&api, "a", "probe").await["output"], json!({"Err": false}));
        import_session(&api, "target", KEEP, target_file).await.expect_ok();

        for api in [other.api(0), api] {
            // This call begins after the imported message has ended.
            start_workflow(&api, "new", "call", "pay").await;
            assert_eq!(wait_for_workflow(&api, "a", "new").await["output"], json!({"Ok": null}));
            let row_count = api.query_value("target", ITEM_COUNT_SQL).await;
            assert_eq!(row_count, 1, "the second import of the target lost the message");
            if name == "call" {
                assert_eq!(wait_for_workflow(&api, "a", "w").await["output"], json!({"Ok": 1}));
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn imported_message_is_held_if_its_target_was_replaced_by_an_export_that_does_not_name_it() {
    let cluster = Cluster::start_app(2, create_app, |_| {}).await;
    let api = cluster.api(0);
    cluster.create_ledger("other", 0).await;
    let plain_file = edit_file(&Bytes::new(), "CREATE TABLE items(value)");
    record_session_id(&api, "other").await;
    let other_file = export_session(&api, "other").await;
    let (sender_file, unnamed_file) = export_pending_message(&cluster, "send", "record", 0).await;
    for target_file in [unnamed_file, other_file, plain_file] {
        for (session, file) in [("target", target_file), ("a", sender_file.clone())] {
            delete_session(&api, session).await;
            import_session(&api, session, KEEP, file).await.expect_ok();
        }
        let record_id = wait_for_hold(&api, "may be for a session that was deleted").await;
        assert_eq!(api.query_value("target", ITEM_COUNT_SQL).await, 0);
        assert_eq!(resume_workflow(&api, "target", &record_id).await["status"], "completed");
        assert_eq!(api.query_value("target", ITEM_COUNT_SQL).await, 1);
    }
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
    import_session(&api, "target", KEEP, target_file.clone()).await.expect_ok();
    delete_session(&api, "target").await;
    import_session(&api, "target", KEEP, target_file).await.expect_ok();
    import_session(&api, "a", KEEP, sender_file).await.expect_ok();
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
    let ledger_file = export_session(&source.api(0), "ledger").await;

    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    import_session(&api, "ledger", KEEP, ledger_file).await.expect_ok();
    import_session(&api, "target", KEEP, relay_file).await.expect_ok();
    // The relay gets another key than in its source.
    record_session_id(&api, "target").await;
    import_session(&api, "a", KEEP, sender_file).await.expect_ok();
    wait_for_delivery(&api, "a", "w").await;
    assert_eq!(wait_for_workflow(&api, "target", &relay_id).await["status"], "paused");
    assert_eq!(resume_workflow(&api, "target", &relay_id).await["output"], 1);
    assert_eq!(api.query_value("ledger", ITEM_COUNT_SQL).await, 1);
}

/// Returns the export `file` as 0.2.0 writes it: it names no session, and no id is derived from a sender's step.
fn downgrade_export(file: &Bytes) -> Bytes {
    let sql = "DELETE FROM _quirelog_workflow_inputs WHERE key = 0; \
        UPDATE _quirelog_workflows SET id = '01900000-0000-7000-8000-00000000000' || key, start_hash = 0 WHERE start_hash = 1";
    edit_file(file, sql)
}

/// Imports `files` into a new cluster, and resumes the workflow `w` of `a` from the pause that follows its sleep.
async fn import_and_resume(files: &[(&str, Bytes)]) -> Cluster {
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    cluster.clock.offset_ms.store(2 * HOUR_MS, Ordering::Relaxed);
    for (session, file) in files {
        import_session(&api, session, KEEP, file.clone()).await.expect_ok();
    }
    assert_eq!(wait_for_workflow(&api, "a", "w").await["status"], "paused");
    resume_workflow(&api, "a", "w").await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_workflow_does_not_repeat_a_message_that_was_sent_with_a_random_callee_id() {
    let source = Cluster::start_app(1, create_app, |_| {}).await;
    let api = source.api(0);
    source.create_ledger("target", 0).await;
    // An equal message from before the export is no repeat.
    start_workflow(&api, "earlier", "call", "record").await;
    assert_eq!(wait_for_workflow(&api, "a", "earlier").await["output"], json!({"Ok": 1}));
    start_workflow(&api, "w", "send_later", "record").await;
    wait_until(async || api.get("/v1/sessions/a/workflows/w").await.json()["status"] == "waiting").await;
    let (sender_file, idle_target_file) = (export_session(&api, "a").await, export_session(&api, "target").await);
    // Nor is another message from after it.
    start_workflow(&api, "later", "call", "pay").await;
    assert_eq!(wait_for_workflow(&api, "a", "later").await["output"], json!({"Ok": null}));
    let busy_target_file = export_session(&api, "target").await;
    source.clock.offset_ms.store(2 * HOUR_MS, Ordering::Relaxed);
    let record_id = wait_for_delivery(&api, "a", "w").await;
    assert_eq!(wait_for_workflow(&api, "target", &record_id).await["status"], "completed");
    let target_file = export_session(&api, "target").await;

    let old_sender_file = downgrade_export(&sender_file);
    let busy_target_file =
        edit_file(&downgrade_export(&busy_target_file), "UPDATE _quirelog_workflow_inputs SET input = '1'");
    for (target_file, sender_file) in [
        (target_file.clone(), sender_file),
        (target_file.clone(), old_sender_file.clone()),
        (downgrade_export(&idle_target_file), old_sender_file.clone()),
        (busy_target_file, old_sender_file.clone()),
    ] {
        let cluster = import_and_resume(&[("target", target_file), ("a", sender_file)]).await;
        let api = cluster.api(0);
        let record_id = wait_for_delivery(&api, "a", "w").await;
        assert_eq!(wait_for_workflow(&api, "target", &record_id).await["status"], "completed");
        assert_eq!(api.query_value("target", ITEM_COUNT_SQL).await, 2);
    }
    let cluster = import_and_resume(&[("target", downgrade_export(&target_file)), ("a", old_sender_file)]).await;
    wait_for_hold(&cluster.api(0), "0.2.0 may have sent its message already").await;
    let row_count = cluster.api(0).query_value("target", ITEM_COUNT_SQL).await;
    assert_eq!(row_count, 2, "the target ran the repeat of a message with a random callee id");
}

/// A known issue: see journal/bug-imported-workflow-repeats-message-of-0.2.0.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the ledger ran the repeat of a relayed message with a random callee id")]
async fn relay_that_its_export_lacks_does_not_repeat_a_message_that_was_sent_with_a_random_callee_id() {
    let source = Cluster::start_app(1, create_app, |_| {}).await;
    let api = source.api(0);
    source.create_ledger("target", 0).await;
    source.create_ledger("ledger", 0).await;
    start_workflow(&api, "w", "send_later", "relay_call").await;
    wait_until(async || api.get("/v1/sessions/a/workflows/w").await.json()["status"] == "waiting").await;
    let (sender_file, relay_file) = (export_session(&api, "a").await, export_session(&api, "target").await);
    source.clock.offset_ms.store(2 * HOUR_MS, Ordering::Relaxed);
    let relay_id = wait_for_delivery(&api, "a", "w").await;
    assert_eq!(wait_for_workflow(&api, "target", &relay_id).await["output"], 1);
    let ledger_file = downgrade_export(&export_session(&api, "ledger").await);

    let files = [("ledger", ledger_file), ("target", relay_file), ("a", downgrade_export(&sender_file))];
    let cluster = import_and_resume(&files).await;
    let api = cluster.api(0);
    wait_for_workflow(&api, "target", &wait_for_delivery(&api, "a", "w").await).await;
    let row_count = api.query_value("ledger", ITEM_COUNT_SQL).await;
    assert_eq!(row_count, 1, "the ledger ran the repeat of a relayed message with a random callee id");
}

/// Returns the export `file` with ids that are not derived from a sender's step, as when this release receives from 0.2.0.
fn replace_callee_ids(file: &Bytes) -> Bytes {
    edit_file(file, "UPDATE _quirelog_workflows SET id = '01900000-0000-7000-8000-00000000000' || key")
}

/// Returns an export of `a` whose workflow `w` sleeps, and one of `target` that has run the later message of `w`.
async fn export_around_message() -> (Bytes, Bytes) {
    let source = Cluster::start_app(1, create_app, |_| {}).await;
    let api = source.api(0);
    source.create_ledger("target", 0).await;
    start_workflow(&api, "w", "send_later", "record").await;
    wait_until(async || api.get("/v1/sessions/a/workflows/w").await.json()["status"] == "waiting").await;
    let sender_file = export_session(&api, "a").await;
    source.clock.offset_ms.store(2 * HOUR_MS, Ordering::Relaxed);
    let record_id = wait_for_delivery(&api, "a", "w").await;
    assert_eq!(wait_for_workflow(&api, "target", &record_id).await["status"], "completed");
    (sender_file, export_session(&api, "target").await)
}

#[tokio::test(flavor = "multi_thread")]
async fn repeat_of_a_message_with_a_random_callee_id_is_held_if_this_release_received_it() {
    let (sender_file, target_file) = export_around_message().await;
    let files = [("target", replace_callee_ids(&target_file)), ("a", downgrade_export(&sender_file))];
    let cluster = import_and_resume(&files).await;
    wait_for_hold(&cluster.api(0), "0.2.0 may have sent its message already").await;
    assert_eq!(cluster.api(0).query_value("target", ITEM_COUNT_SQL).await, 1);
}

/// A known issue: see journal/bug-imported-workflow-repeats-message-of-0.2.0.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the target ran the repeat of a message with a random callee id")]
async fn sender_whose_export_records_its_id_does_not_repeat_a_message_with_a_random_callee_id() {
    let (sender_file, target_file) = export_around_message().await;
    let cluster = import_and_resume(&[("target", replace_callee_ids(&target_file)), ("a", sender_file)]).await;
    let api = cluster.api(0);
    wait_for_workflow(&api, "target", &wait_for_delivery(&api, "a", "w").await).await;
    let row_count = api.query_value("target", ITEM_COUNT_SQL).await;
    assert_eq!(row_count, 1, "the target ran the repeat of a message with a random callee id");
}

/// Runs the workflow `name` as `w` in `a` up to its sleep, and returns an export of `a` as 0.2.0 writes it. After that
/// export, `target` receives an unrelated message from `a`.
async fn export_before_unrelated_message(source: &Cluster, name: &str, input: Value) -> Bytes {
    let api = source.api(0);
    source.create_ledger("target", 0).await;
    let body = json!({"name": name, "input": input}).to_string();
    api.send("PUT", "/v1/sessions/a/workflows/w", None, body).await.expect_ok();
    wait_until(async || api.get("/v1/sessions/a/workflows/w").await.json()["status"] == "waiting").await;
    let sender_file = downgrade_export(&export_session(&api, "a").await);
    start_workflow(&api, "later", "call", "pay").await;
    assert_eq!(wait_for_workflow(&api, "a", "later").await["output"], json!({"Ok": null}));
    sender_file
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_messages_after_an_import_do_not_hold_each_other() {
    let source = Cluster::start_app(1, create_app, |_| {}).await;
    let sender_file = export_before_unrelated_message(&source, "send_fees", Value::Null).await;
    let target_file = export_session(&source.api(0), "target").await;
    // In the source cluster, only the sender is imported.
    for (cluster, is_moved) in [(Cluster::start_app(1, create_app, |_| {}).await, true), (source, false)] {
        let api = cluster.api(0);
        if is_moved {
            import_session(&api, "target", KEEP, target_file.clone()).await.expect_ok();
        } else {
            delete_session(&api, "a").await;
        }
        cluster.clock.offset_ms.store(2 * HOUR_MS, Ordering::Relaxed);
        import_session(&api, "a", KEEP, sender_file.clone()).await.expect_ok();
        if is_moved {
            start_workflow(&api, "new", "call", "record").await;
            assert_eq!(wait_for_workflow(&api, "a", "new").await["output"], json!({"Ok": 1}));
        }
        assert_eq!(wait_for_workflow(&api, "a", "w").await["status"], "paused");
        assert_eq!(resume_workflow(&api, "a", "w").await["status"], "completed");
        assert_eq!(api.query_value("target", ITEM_COUNT_SQL).await, 3 + u32::from(is_moved));
    }
}

/// A known issue: see journal/bug-holds-recur-after-a-move.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a message that repeats no workflow was held")]
async fn message_without_an_equal_workflow_is_not_held_in_a_busy_target() {
    let source = Cluster::start_app(1, create_app, |_| {}).await;
    let sender_file = export_before_unrelated_message(&source, "send_later", json!("record")).await;
    let sql = "WITH RECURSIVE n(i) AS (SELECT 2 UNION ALL SELECT i + 1 FROM n WHERE i <= 10000) \
        INSERT INTO _quirelog_workflows(key, id, name, status, cancellation, journal_key, created_at_ms, start_hash, output) \
            SELECT i, 'w' || i, name, status, 0, i, created_at_ms, 2, output FROM n, _quirelog_workflows WHERE key = 1; \
        INSERT INTO _quirelog_workflow_inputs SELECT key, 'null' FROM _quirelog_workflows WHERE key > 1; \
        UPDATE _quirelog_workflow_state SET last_key = 10001";
    let target_file = edit_file(&export_session(&source.api(0), "target").await, sql);
    let cluster = import_and_resume(&[("target", target_file), ("a", sender_file)]).await;
    let api = cluster.api(0);
    let workflow = wait_for_workflow(&api, "target", &wait_for_delivery(&api, "a", "w").await).await;
    assert_eq!(workflow["status"], "completed", "a message that repeats no workflow was held");
}

/// Imports a clone under the id `target` with `query`, and then a sender whose message is older than that clone.
async fn import_cloned_successor(query: &str) -> Cluster {
    let source = Cluster::start_app(2, create_app, |_| {}).await;
    let (sender_file, _) = export_pending_message(&source, "send", "record", 0).await;
    delete_session(&source.api(0), "target").await;
    source.create_ledger("template", 0).await;
    source.api(0).post("/v1/sessions/template/clone", json!({"target": "target"})).await.expect_ok();
    let successor_file = export_session(&source.api(0), "target").await;

    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    import_session(&cluster.api(0), "target", query, successor_file).await.expect_ok();
    import_session(&cluster.api(0), "a", KEEP, sender_file).await.expect_ok();
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn imported_message_is_held_in_a_successor_whose_export_has_no_journal() {
    let cluster = import_cloned_successor(KEEP).await;
    wait_for_hold(&cluster.api(0), "may be for a session that was deleted").await;
    assert_eq!(cluster.api(0).query_value("target", ITEM_COUNT_SQL).await, 0);
}

/// A known issue: see journal/bug-imported-message-runs-in-successor.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the message ran in the successor of its target")]
async fn imported_message_does_not_run_in_a_successor_that_was_imported_without_its_engine_state() {
    let cluster = import_cloned_successor("?engine_state=drop").await;
    let api = cluster.api(0);
    wait_for_workflow(&api, "target", &wait_for_delivery(&api, "a", "w").await).await;
    assert_eq!(api.query_value("target", ITEM_COUNT_SQL).await, 0, "the message ran in the successor of its target");
}

#[tokio::test(flavor = "multi_thread")]
async fn hold_does_not_pause_a_workflow_that_has_taken_a_step() {
    let source = Cluster::start_app(1, create_app, |_| {}).await;
    let api = source.api(0);
    source.create_ledger("a", 0).await;
    api.send("PUT", "/v1/sessions/a/workflows/w", None, json!({"name": "record_twice"}).to_string()).await.expect_ok();
    wait_until(async || api.get("/v1/sessions/a/workflows/w").await.json()["status"] == "waiting").await;
    // A resume by 0.2.0 leaves this row.
    let sql = "INSERT INTO _quirelog_workflow_senders SELECT 'hold:' || key, 0 FROM _quirelog_workflows";
    let file = edit_file(&export_session(&api, "a").await, sql);

    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    cluster.clock.offset_ms.store(2 * HOUR_MS, Ordering::Relaxed);
    import_session(&cluster.api(0), "a", KEEP, file).await.expect_ok();
    let workflow = wait_for_workflow(&cluster.api(0), "a", "w").await;
    assert_eq!(workflow["status"], "completed", "{workflow}");
    assert_eq!(cluster.api(0).query_value("a", ITEM_COUNT_SQL).await, 2);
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
            import_session(&api, "a", KEEP, file).await.expect_ok();
            file = export_session(&api, "a").await;
            assert!(file.len() as u64 > limit_bytes);
        }
        assert_eq!(api.query_value("a", "SELECT length(value) FROM items").await, 200_000);
        import_session(&api, "b", "?engine_state=drop", file).await.expect_error(413, "limit_exceeded");
        let oversized_file = edit_file(&Bytes::new(), "CREATE TABLE items AS SELECT zeroblob(3000000) AS value");
        import_session(&api, "b", KEEP, oversized_file).await.expect_error(413, "limit_exceeded");
    }
}
