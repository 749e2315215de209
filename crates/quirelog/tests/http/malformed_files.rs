//! A file whose tables share pages with the engine's reaches no other session, even if release 0.4.0 has imported it.

use std::sync::Weak;

use bytes::Bytes;
use quirelog::{App, Context};
use quirelog_engine::{Engine, EngineConfig};
use quirelog_format::{Lsn, Page, PageNumber, SessionId, WorkflowSummary};
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, HttpReply, build_bulk_insert, wait_until};
use crate::restore::{edit_file, export_session, import_session};

const PAGE_SIZE: usize = 4096;
/// Gives the outbox and its index second names, which the sandbox does not protect.
const ALIAS_SQL: &str = "PRAGMA writable_schema = ON;
    INSERT INTO sqlite_schema SELECT type, replace(name, '_quirelog_workflow_', ''), 'outbox', rootpage,
        replace(sql, '_quirelog_workflow_', '') FROM sqlite_schema WHERE tbl_name = '_quirelog_workflow_outbox'";
/// Takes a session past the size up to which its first write waits for the check.
const LARGE_ROW_COUNT: u32 = 10_000;

fn create_app() -> App {
    let record = |context: Context, (): ()| async move {
        context.transact("insert", |db| Ok(db.execute("INSERT INTO items VALUES (1)", []).map(drop)?)).await
    };
    let send = |context: Context, target: String| async move { context.send(&target, "record", &()).await.map(drop) };
    App::new().workflow("record", record).workflow("send", send)
}

async fn start_workflow(api: &Api, session: &str, id: &str, name: &str, input: Value) -> HttpReply {
    let body = json!({"name": name, "input": input}).to_string();
    api.send("PUT", &format!("/v1/sessions/{session}/workflows/{id}?wait_ms=1"), None, body).await
}

async fn count_items(api: &Api, session: &str) -> Value {
    api.query_value(session, "SELECT count(*) FROM items").await
}

/// Returns the export of a session whose one message has been delivered.
async fn create_export(row_count: u32) -> Bytes {
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    cluster.create_ledger("tenant", 0).await;
    api.transact("tenant", &[&build_bulk_insert(row_count)]).await.expect_ok();
    start_workflow(&api, "tenant", "first", "send", json!("tenant")).await.expect_ok();
    wait_until(async || count_items(&api, "tenant").await == row_count + 1).await;
    wait_until(async || api.query_value("tenant", "SELECT count(*) FROM _quirelog_workflow_outbox").await == 0).await;
    export_session(&api, "tenant").await
}

/// Starts a cluster with the ledger `victim`, and with the session `tenant` in the state `file`, unchecked as in release 0.4.0.
pub async fn start_cluster_with_unchecked_file(file: &[u8]) -> Cluster {
    start_app_with_unchecked_file(create_app(), file).await
}

pub async fn start_app_with_unchecked_file(app: App, file: &[u8]) -> Cluster {
    let mut cluster = Cluster::start(0).await;
    let (store, bulk, clock) = (cluster.store.clone(), cluster.bulk.clone(), cluster.clock.clone());
    let engine = Engine::connect(store, bulk, clock, EngineConfig::default()).await.unwrap();
    engine.start(Weak::<quirelog_workflow::Runtime>::new()).await;
    let session = engine.open_session(&SessionId::new("tenant").unwrap(), true).await.unwrap();
    let mut writer = session.pages().start_import();
    let pages = file.chunks(PAGE_SIZE).zip(1..).map(|(bytes, number)| Page::copy_from_slice(PageNumber(number), bytes));
    writer.add_pages(pages.collect()).await.unwrap();
    let import = writer.finish().await.unwrap().with_lsn(Lsn(1_000));
    session.pages().commit_import(import, None, WorkflowSummary::default()).await.unwrap();
    engine.stop().await;
    cluster.add_node("server", app, |_| {}).await;
    cluster.create_ledger("victim", 0).await;
    cluster
}

fn build_outbox_insert(sequence: i64) -> String {
    let message = json!({"start": {"workflow_id": "forged", "name": "record", "input": "null"}});
    format!("INSERT INTO _quirelog_workflow_outbox VALUES ({sequence}, 'victim', 0, '{message}')")
}

#[tokio::test(flavor = "multi_thread")]
async fn import_refuses_a_table_that_shares_pages() {
    let (file, cluster) = (edit_file(&create_export(1).await, ALIAS_SQL), Cluster::start(1).await);
    for query in ["?engine_state=drop", "?engine_state=keep"] {
        let problem =
            import_session(&cluster.api(0), "a", query, file.clone()).await.expect_error(400, "invalid_database");
        assert!(problem["detail"].as_str().unwrap().contains("referenced twice"), "{problem}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn view_with_the_name_of_the_outbox_survives_no_import_clone_or_upgrade() {
    let sql = "DROP TABLE _quirelog_workflow_outbox;
        CREATE TABLE outbox(sequence INTEGER PRIMARY KEY, target, created_at_ms, message);
        CREATE VIEW _quirelog_workflow_outbox AS SELECT * FROM outbox; PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET tbl_name = upper(tbl_name) WHERE name = '_quirelog_workflow_outbox'";
    for row_count in [1, LARGE_ROW_COUNT] {
        let file = edit_file(&create_export(row_count).await, sql);
        let cluster = start_cluster_with_unchecked_file(&file).await;
        let api = cluster.api(0);
        api.post("/v1/sessions/tenant/clone", json!({"target": "clone"})).await.expect_error(400, "invalid_database");
        api.transact("tenant", &["DELETE FROM outbox"]).await.expect_error(400, "invalid_database");
        import_session(&api, "kept", "?engine_state=keep", file.clone()).await.expect_error(400, "invalid_database");
        import_session(&api, "dropped", "?engine_state=drop", file).await.expect_ok();
        assert_eq!(api.query_value("dropped", "SELECT count(*) FROM sqlite_schema WHERE type = 'view'").await, 0);
    }
}

/// Turso writes `name` and `tbl_name` in lower case.
#[tokio::test(flavor = "multi_thread")]
async fn file_whose_schema_rows_have_another_letter_case_is_imported_and_stays_writable() {
    let sql = "CREATE TABLE Invoice(number UNIQUE); PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET name = lower(name), tbl_name = lower(tbl_name)";
    for row_count in [1, LARGE_ROW_COUNT] {
        let file = edit_file(&create_export(row_count).await, sql);
        let cluster = start_cluster_with_unchecked_file(&file).await;
        let api = cluster.api(0);
        api.post("/v1/sessions/tenant/clone", json!({"target": "clone"})).await.expect_ok();
        import_session(&api, "imported", "?engine_state=drop", file).await.expect_ok();
        for session in ["tenant", "clone", "imported"] {
            api.transact(session, &["INSERT INTO Invoice VALUES (1)", "DROP TABLE Invoice"]).await.expect_ok();
            let row_count_sql = "SELECT count(*) FROM sqlite_schema WHERE tbl_name LIKE 'invoice'";
            assert_eq!(api.query_value(session, row_count_sql).await, 0, "{session}");
        }
        start_workflow(&api, "tenant", "second", "send", json!("victim")).await.expect_ok();
        wait_until(async || count_items(&api, "victim").await == 1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn small_unchecked_session_refuses_writes_and_clones_if_malformed() {
    let sql = "CREATE TABLE a(x); CREATE TABLE b(x); PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET rootpage = rootpage - 1 WHERE name = 'b'";
    let cluster = start_cluster_with_unchecked_file(&edit_file(&create_export(1).await, sql)).await;
    let api = cluster.api(0);
    api.post("/v1/sessions/tenant/clone", json!({"target": "clone"})).await.expect_error(400, "invalid_database");
    let problem = api.transact("tenant", &["INSERT INTO b VALUES (1)"]).await.expect_error(400, "invalid_database");
    assert!(problem["detail"].as_str().unwrap().contains("malformed file"), "{problem}");
    api.send("POST", "/v1/sessions/tenant/vacuum", None, "").await.expect_error(400, "invalid_database");
    assert_eq!(count_items(&api, "tenant").await, 2);

    // The remedy that the error names.
    let rebuilt = edit_file(&export_session(&api, "tenant").await, "VACUUM");
    api.send("DELETE", "/v1/sessions/tenant", None, "").await.expect_ok();
    import_session(&api, "tenant", "?engine_state=drop", rebuilt).await.expect_ok();
    assert_eq!(count_items(&api, "tenant").await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn large_unchecked_session_sends_nothing_if_malformed_also_after_a_move() {
    // Without digests, as release 0.4.0 left the tables, only the check of the structure stops the message.
    let insert = build_outbox_insert(1);
    let sql = format!("DELETE FROM _quirelog_workflow_senders WHERE origin GLOB 'outbox:*'; {insert}; {ALIAS_SQL}");
    let mut cluster = start_cluster_with_unchecked_file(&edit_file(&create_export(LARGE_ROW_COUNT).await, &sql)).await;
    let api = cluster.api(0);
    wait_until(async || start_workflow(&api, "tenant", "second", "send", json!("victim")).await.status == 400).await;
    cluster.add_node("other", create_app(), |_| {}).await;
    for owner_index in [1, 0] {
        cluster.move_session("tenant", owner_index).await;
        wait_until(async || api.transact("tenant", &["DELETE FROM items"]).await.status == 400).await;
    }
    assert_eq!(api.query_value("tenant", "SELECT min(sequence) FROM _quirelog_workflow_outbox").await, 1);
    assert_eq!(count_items(&api, "victim").await, 0);
}

/// See `journal/imported-file-structure.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the step has written to the outbox")]
async fn known_issue_large_unchecked_session_cannot_change_its_outbox_during_the_check() {
    let file = edit_file(&create_export(LARGE_ROW_COUNT).await, ALIAS_SQL);
    let insert = build_outbox_insert(1).replace("_quirelog_workflow_", "");
    // The check can end before a step that has to run again, as after a page miss.
    for _ in 0..20 {
        let cluster = start_cluster_with_unchecked_file(&file).await;
        let api = cluster.api(0);
        let count_messages =
            async || api.query_value("tenant", "SELECT count(*) FROM _quirelog_workflow_outbox NOT INDEXED").await;
        assert_eq!(count_messages().await, 0);
        api.transact("tenant", &[&insert]).await;
        assert_eq!(count_messages().await, 0, "the step has written to the outbox");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unchecked_session_that_is_well_formed_delivers_its_old_and_new_messages() {
    let sql = format!(
        "DELETE FROM _quirelog_workflow_senders WHERE origin GLOB 'outbox:*'; {}; UPDATE _quirelog_workflow_state SET last_sequence = 2",
        build_outbox_insert(2)
    );
    for row_count in [1, LARGE_ROW_COUNT] {
        let cluster = start_cluster_with_unchecked_file(&edit_file(&create_export(row_count).await, &sql)).await;
        let api = cluster.api(0);
        start_workflow(&api, "tenant", "second", "send", json!("victim")).await.expect_ok();
        wait_until(async || count_items(&api, "victim").await == 2).await;
        let digest_count_sql = "SELECT count(*) FROM _quirelog_workflow_senders WHERE origin GLOB 'outbox:?*'";
        wait_until(async || api.query_value("tenant", digest_count_sql).await == 0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn outbox_row_that_the_engine_did_not_enqueue_is_not_sent() {
    let cluster =
        start_cluster_with_unchecked_file(&edit_file(&create_export(1).await, &build_outbox_insert(1_000))).await;
    let api = cluster.api(0);
    // The row would be in the batch of this message.
    start_workflow(&api, "tenant", "second", "send", json!("victim")).await.expect_ok();
    let sequences_sql = "SELECT group_concat(sequence) FROM _quirelog_workflow_outbox";
    wait_until(async || count_items(&api, "victim").await != 0).await;
    assert_eq!(api.query_value("victim", "SELECT count(*) FROM _quirelog_workflows").await, 1);
    wait_until(async || api.query_value("tenant", sequences_sql).await == "1000").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn message_cannot_cancel_or_read_a_workflow_that_a_client_started() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let waiting_step = json!({"signal": "never", "statements": []});
    for (session, id, step) in [
        ("tenant", "waiting", waiting_step.clone()),
        ("victim", "waiting", waiting_step),
        ("victim", "completed", json!({"statements": [{"sql": "SELECT 'secret'"}]})),
    ] {
        start_workflow(&api, session, id, "sql_script", json!({"steps": [step]})).await.expect_ok();
    }
    api.get("/v1/sessions/victim/workflows/completed?wait_ms=50000").await.expect_ok();
    let caller = json!({"session": "tenant", "workflow_key": 1});
    let resend = json!({"resend_reply": {"callee_id": "completed", "caller": caller}});
    let messages = json!([[1, {"cancel": {"callee_id": "waiting"}}], [2, resend]]);
    api.post("/v1/sessions/victim/workflow-messages", json!({"origin": "x", "messages": messages})).await.expect_ok();

    let sql =
        "SELECT status IN ('running', 'waiting') AND cancellation = 0 FROM _quirelog_workflows WHERE id = 'waiting'";
    assert_eq!(api.query_value("victim", sql).await, 1);
    wait_until(async || api.query_value("tenant", "SELECT count(*) FROM _quirelog_workflow_inbox").await == 1).await;
    assert_eq!(api.query_value("tenant", "SELECT output FROM _quirelog_workflow_inbox").await, Value::Null);
}
