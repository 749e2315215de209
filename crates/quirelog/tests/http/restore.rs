//! Importing the export of a session with `engine_state`.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use quirelog::{App, Context};
use quirelog_faults::{Switch, set_thread_switch};
use rusqlite::Connection;
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, HttpReply, build_statements, wait_until};

pub const KEEP: &str = "?engine_state=keep";
const INSERT: &str = "INSERT INTO items VALUES ('posted') RETURNING rowid";
const HOUR_MS: u64 = 3_600_000;

pub async fn export_session(api: &Api, session: &str) -> Bytes {
    let export = api.get(&format!("/v1/sessions/{session}/database")).await;
    assert_eq!(export.status, 200);
    export.body
}

pub async fn import_session(api: &Api, session: &str, query: &str, file: Bytes) -> HttpReply {
    api.send("PUT", &format!("/v1/sessions/{session}/database{query}"), None, file).await
}

/// Leaves out the targets that the session only calls. A reply can remove those before the release, which then refuses their names.
pub async fn list_unconfirmed_targets(api: &Api, session: &str) -> Vec<Value> {
    let held_work = api.get(&format!("/v1/sessions/{session}/held_work")).await.expect_ok();
    let targets = held_work["targets"].as_array().unwrap().iter().filter(|target| target["state"] == "unconfirmed");
    targets.map(|target| target["session"].clone()).collect()
}

/// Confirms every target that needs it.
pub async fn release_session(api: &Api, session: &str) {
    let choices = json!({"deliver_to": list_unconfirmed_targets(api, session).await});
    api.post(&format!("/v1/sessions/{session}/release_workflows"), choices).await.expect_ok();
}

/// Imports the export of any release with its engine state, and releases its workflows.
pub async fn restore_session(api: &Api, session: &str, file: Bytes) {
    import_session(api, session, "?engine_state=keep&accept_repeats=true", file).await.expect_ok();
    release_session(api, session).await;
}

pub fn edit_file(file: &Bytes, sql: &str) -> Bytes {
    let copy = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&copy, file).unwrap();
    Connection::open(&copy).unwrap().execute_batch(&format!("PRAGMA synchronous = OFF; {sql}")).unwrap();
    std::fs::read(&copy).unwrap().into()
}

async fn run_workflow(api: &Api, session: &str, id: &str, name: &str, input: Value, status: &str) {
    let path = format!("/v1/sessions/{session}/workflows/{id}");
    api.send("PUT", &path, None, json!({"name": name, "input": input}).to_string()).await.expect_ok();
    wait_until(async || api.get(&path).await.json()["status"] == status).await;
}

/// Creates the session `a` with a keyed step and a sleeping workflow, and returns the step's reply and an export.
async fn create_export(cluster: &Cluster) -> (Value, Bytes) {
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    let reply = api.transact_with_key("a", "k", &[INSERT]).await.expect_ok();
    let steps =
        json!({"steps": [{"statements": [{"sql": INSERT}]}, {"sleep_ms": HOUR_MS, "statements": [{"sql": INSERT}]}]});
    run_workflow(&api, "a", "w", "sql_script", steps, "waiting").await;
    (reply, export_session(&api, "a").await)
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_keys_commit_once_and_restored_timers_fire_without_a_request() {
    // A transaction that exceeds the inline budget is repeated after a replay, which first commits the timer's entry alone.
    let mut cluster = Cluster::start_with(2, |config| config.limits.inline_budget = Duration::from_secs(60)).await;
    let (first_reply, file) = create_export(&cluster).await;
    let api = cluster.api(1);
    let journal = api.get("/v1/sessions/a/journal").await.expect_ok();
    api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();

    let lsn = import_session(&api, "a", "?engine_state=keep", file).await.expect_ok()["lsn"].as_u64().unwrap();
    assert_eq!(api.get("/v1/sessions/a/journal").await.expect_ok(), journal);
    let retry =
        api.send_bound("a", "POST", "/v1/sessions/a/transactions", Some("k"), build_statements(&[INSERT]).to_string());
    assert_eq!(retry.await.expect_ok(), first_reply);
    for offset in 1..=3 {
        assert_eq!(api.transact("a", &["SELECT 1"]).await.expect_ok()["lsn"], lsn + offset);
    }

    release_session(&api, "a").await;
    cluster.crash_node(0);
    cluster.clock.offset_ms.store(HOUR_MS as _, Ordering::Relaxed);
    // The status route does not open the session.
    wait_until(async || api.get("/v1/sessions/a").await.json()["lsn"] == lsn + 6).await;
    assert_eq!(api.query_value("a", "SELECT count(*) FROM items").await, 3);
    assert_eq!(api.run_maintenance("a", "verify").await["ok"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn file_with_keys_or_unfinished_workflows_needs_a_choice() {
    let cluster = Cluster::start(1).await;
    let (api, (_, file)) = (cluster.api(0), create_export(&cluster).await);
    let (delete_keys, finish_workflows) =
        ("DELETE FROM _quirelog_journal;", "UPDATE _quirelog_workflows SET status = 'completed';");
    for (sql, expected_text) in [(finish_workflows, "idempotency keys"), (delete_keys, "unfinished workflows")] {
        let problem = import_session(&api, "b", "", edit_file(&file, sql)).await.expect_error(400, "invalid_request");
        let detail = problem["detail"].as_str().unwrap();
        assert!([expected_text, "engine_state=keep", "engine_state=drop"].iter().all(|text| detail.contains(text)));
    }
    import_session(&api, "b", "?engine_state=yes", file.clone()).await.expect_error(400, "invalid_request");
    api.get("/v1/sessions/b").await.expect_error(404, "not_found");

    let pruned_file = edit_file(&file, &format!("{delete_keys} DELETE FROM _quirelog_workflows"));
    for (session, query, file) in [("b", "", pruned_file), ("c", "?engine_state=drop", file)] {
        assert_eq!(import_session(&api, session, query, file).await.expect_ok()["lsn"], 1);
        assert_eq!(api.query_value(session, "SELECT group_concat(name) FROM sqlite_schema").await, "items");
    }
    let plain_file = export_session(&api, "c").await;
    assert_eq!(import_session(&api, "d", "?engine_state=keep", plain_file).await.expect_ok()["lsn"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn edited_engine_tables_are_refused() {
    let cluster = Cluster::start(1).await;
    let (api, (_, file)) = (cluster.api(0), create_export(&cluster).await);
    for (sql, expected_text) in [
        ("DROP TABLE _quirelog_keys", "_quirelog_keys is missing"),
        ("CREATE TABLE _Quirelog_extra(a)", "_Quirelog_extra"),
        ("CREATE UNIQUE INDEX blocker ON _quirelog_journal(lsn)", "blocker"),
        ("ALTER TABLE _quirelog_journal ADD COLUMN extra", "_quirelog_journal"),
        ("CREATE TRIGGER g AFTER INSERT ON _quirelog_journal BEGIN SELECT 1; END", "depends on engine table"),
        ("UPDATE _quirelog_journal SET lsn = 9223372036854775807 WHERE name = 'k'", "invalid row"),
        ("UPDATE _quirelog_journal SET reply = NULL", "invalid row"),
        ("DELETE FROM _quirelog_workflow_state", "engine_state=keep"),
        ("UPDATE _quirelog_workflow_state SET version = 9", "version 9"),
        ("UPDATE _quirelog_workflow_state SET last_key = 0", "last_key"),
        ("UPDATE _quirelog_workflow_state SET failed_count = -1", "failed_count"),
        ("UPDATE _quirelog_workflows SET status = 'unknown'", "status"),
        ("UPDATE _quirelog_workflows SET wake_at_ms = 'soon'", "wake_at_ms"),
        ("DELETE FROM _quirelog_workflow_inputs", "input"),
        ("UPDATE _quirelog_workflow_journal SET position = position + 100", "gap"),
        ("UPDATE _quirelog_workflow_journal SET output = '{'", "_quirelog_workflow_journal"),
        ("INSERT INTO _quirelog_workflow_outbox VALUES (0, 'b', 0, '{}')", "_quirelog_workflow_outbox"),
    ] {
        let reply = import_session(&api, "b", "?engine_state=keep", edit_file(&file, sql)).await;
        let problem = reply.expect_error(400, "invalid_database");
        assert!(problem["detail"].as_str().unwrap().contains(expected_text), "{sql}: {problem}");
    }
    api.get("/v1/sessions/b").await.expect_error(404, "not_found");
}

/// A malformed freelist fails only a statement that needs a new page: here the engine's insert of a large step result.
#[tokio::test(flavor = "multi_thread")]
async fn error_in_the_sql_of_the_engine_is_not_the_result_of_a_step() {
    const FREELIST_HEADER_RANGE: std::ops::Range<usize> = 32..40;
    static RUN_COUNT: AtomicU32 = AtomicU32::new(0);
    async fn post(context: Context, (): ()) -> quirelog::Result<String> {
        context.wait_for_signal::<()>("go").await?;
        let step = context.transact("post", |db| {
            db.execute("INSERT INTO items VALUES (1)", [])?;
            Ok("x".repeat(if RUN_COUNT.fetch_add(1, Ordering::Relaxed) < 3 { 20_000 } else { 1 }))
        });
        step.await
    }
    let cluster = Cluster::start_app(1, || App::new().workflow("post", post), |_| {}).await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    run_workflow(&api, "a", "w", "post", Value::Null, "waiting").await;
    let mut file = export_session(&api, "a").await.to_vec();
    // One free page, whose number is past the end of the file.
    file[FREELIST_HEADER_RANGE].copy_from_slice([1_000_u32, 1].map(u32::to_be_bytes).as_flattened());
    // An import would refuse it.
    quirelog_engine::session::StructureMark::WellFormed.write(&mut file);
    let cluster = crate::malformed_files::start_app_with_unchecked_file(App::new().workflow("post", post), &file).await;
    let api = cluster.api(0);

    api.post("/v1/sessions/tenant/workflows/w/signals/go", Value::Null).await.expect_ok();
    let workflow = api.get("/v1/sessions/tenant/workflows/w?wait_ms=30000").await.expect_ok();
    assert_eq!(workflow["output"], "x", "{workflow}");
    assert_eq!(api.query_value("tenant", "SELECT count(*) FROM items").await, 1);
}

fn create_messaging_app() -> App {
    let record = |context: Context, text: String| async move {
        context.transact("record", move |db| Ok(db.execute("INSERT INTO items VALUES (?1)", [&text])?)).await
    };
    let send = |context: Context, text: String| async move {
        context.with_session_creation().send("target", "record", &text).await.map(drop)
    };
    let call = |context: Context, text: String| async move {
        context.with_session_creation().call::<usize>("target", "record", &text).await
    };
    App::new().workflow("record", record).workflow("send", send).workflow("call", call)
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_outbox_is_delivered_once_and_later_messages_of_every_copy_arrive() {
    let cluster = Cluster::start_app(1, create_messaging_app, |_| {}).await;
    let api = cluster.api(0);
    cluster.create_ledger("target", 0).await;
    run_workflow(&api, "a", "first", "call", json!("first"), "completed").await;
    // Message 1 was delivered but not acknowledged when the export was made, and message 2 was not delivered.
    let build_row = |sequence| {
        let start = json!({"start": {"workflow_id": format!("m{sequence}"), "name": "record", "input": format!("\"m{sequence}\"")}});
        format!("REPLACE INTO _quirelog_workflow_outbox VALUES ({sequence}, 'target', 0, '{start}');")
    };
    let sql = format!("{} {} UPDATE _quirelog_workflow_state SET last_sequence = 2", build_row(1), build_row(2));
    let file = edit_file(&export_session(&api, "a").await, &sql);

    for session in ["b", "c"] {
        restore_session(&api, session, file.clone()).await;
        run_workflow(&api, session, "second", "send", json!(session), "completed").await;
    }
    let sql = "SELECT group_concat(value ORDER BY value) FROM items";
    wait_until(async || api.query_value("target", "SELECT count(*) >= 4 FROM items").await == 1).await;
    assert_eq!(api.query_value("target", sql).await, "b,c,first,m2");
    let received_sql = "SELECT count(*) FROM _quirelog_workflows";
    assert_eq!(api.query_value("target", received_sql).await, 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn call_within_the_session_survives_its_deletion_and_restore() {
    let create_app = || {
        let sleep =
            |context: Context, (): ()| async move { context.sleep("wait", Duration::from_millis(HOUR_MS)).await };
        let call = |context: Context, (): ()| async move {
            context.with_session_creation().call::<()>("a", "sleep", &()).await
        };
        App::new().workflow("sleep", sleep).workflow("call", call)
    };
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    run_workflow(&api, "a", "w", "call", Value::Null, "waiting").await;
    let waiting_sql = "SELECT count(*) FROM _quirelog_workflows WHERE status = 'waiting'";
    wait_until(async || api.query_value("a", waiting_sql).await == 2).await;
    let file = export_session(&api, "a").await;
    api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
    restore_session(&api, "a", file).await;

    // A check of the call either postpones the next one or ends the call.
    cluster.clock.offset_ms.store((HOUR_MS / 2) as _, Ordering::Relaxed);
    let due_sql = "SELECT count(*) FROM _quirelog_workflow_calls WHERE check_at_ms - created_at_ms < 600000";
    wait_until(async || api.query_value("a", due_sql).await == 0).await;
    cluster.clock.offset_ms.store((2 * HOUR_MS) as _, Ordering::Relaxed);
    assert_eq!(api.get("/v1/sessions/a/workflows/w?wait_ms=50000").await.expect_ok()["status"], "completed");
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_call_ends_although_its_reply_arrived_after_the_export() {
    let create_app = || {
        let approve = |context: Context, (): ()| async move {
            if context.wait_for_signal("decision").await? { Ok(7) } else { Err(quirelog::Error::new("rejected")) }
        };
        let call = |context: Context, target: String| async move {
            let result = context.with_session_creation().call::<u32>(&target, "approve", &()).await;
            Ok(result.map_err(|error| (error.is_outcome_unknown(), error.message().contains("rejected"))))
        };
        App::new().workflow("approve", approve).workflow("call", call)
    };
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    let get_output = async |session: &str, id: &str| {
        api.get(&format!("/v1/sessions/{session}/workflows/{id}?wait_ms=20000")).await.expect_ok()["output"].clone()
    };
    let decide = async |target: &str, is_approved: bool| {
        let path = format!("/v1/sessions/{target}/workflows");
        let callees = api.get(&path).await.expect_ok();
        let id = callees["workflows"][0]["id"].as_str().unwrap();
        api.post(&format!("{path}/{id}/signals/decision"), json!(is_approved)).await.expect_ok();
    };
    for target in ["completed", "failed", "slow"] {
        run_workflow(&api, "a", target, "call", json!(target), "waiting").await;
    }
    wait_until(async || api.query_value("a", "SELECT count(*) FROM _quirelog_workflow_outbox").await == 0).await;
    let file = export_session(&api, "a").await;
    decide("completed", true).await;
    decide("failed", false).await;
    assert_eq!(get_output("a", "completed").await, json!({"Ok": 7}));
    assert_eq!(get_output("a", "failed").await, json!({"Err": [false, true]}));
    api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();

    for session in ["a", "copy"] {
        restore_session(&api, session, file.clone()).await;
        assert_eq!(get_output(session, "completed").await, json!({"Ok": 7}));
        assert_eq!(get_output(session, "failed").await, json!({"Err": [true, true]}));
    }
    decide("slow", true).await;
    assert_eq!(get_output("a", "slow").await, json!({"Ok": 7}));
    // The callee replies only to the session that called it, so the copy learns the result at its next check.
    cluster.clock.offset_ms.store(HOUR_MS, Ordering::Relaxed);
    assert_eq!(get_output("copy", "slow").await, json!({"Ok": 7}));
}

#[tokio::test(flavor = "multi_thread")]
async fn undelivered_call_in_the_tables_of_the_first_release_completes() {
    check_undelivered_call(
        "DROP TABLE _quirelog_workflow_calls; ALTER TABLE _quirelog_workflow_state DROP COLUMN last_version_1_key;
        ALTER TABLE _quirelog_workflows DROP COLUMN run_number;
        ALTER TABLE _quirelog_workflows DROP COLUMN start_key_hash;
        ALTER TABLE _quirelog_workflows DROP COLUMN restarted_at_ms;
        ALTER TABLE _quirelog_workflow_journal DROP COLUMN branch;
        ALTER TABLE _quirelog_workflow_journal DROP COLUMN argument_hash;
        ALTER TABLE _quirelog_workflows DROP COLUMN token_name;
        ALTER TABLE _quirelog_workflows DROP COLUMN parent;
        ALTER TABLE _quirelog_workflow_journal DROP COLUMN target;
        UPDATE _quirelog_workflow_state SET version = 1; \
        UPDATE _quirelog_workflow_outbox SET message = json_remove(message, '$.start.binding', '$.start.caller.is_tracked')",
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn call_that_an_earlier_release_stored_without_resolving_its_binding_completes() {
    check_undelivered_call("UPDATE _quirelog_workflow_calls SET binding = json_quote('unresolved')").await;
}

/// Imports a session whose call is still in the outbox, unresolved, after applying the SQL `downgrade` to it.
async fn check_undelivered_call(downgrade: &str) {
    let call = |context: Context, text: String| async move {
        context.with_session_creation().call::<usize>("target", "record", &text).await
    };
    let mut source = Cluster::start(0).await;
    source.add_node("server", App::new().workflow("call", call), |_| {}).await;
    run_workflow(&source.api(0), "a", "w", "call", json!("old"), "waiting").await;
    let restore_message = "REPLACE INTO _quirelog_workflow_outbox SELECT 1, target, created_at_ms, json_object('start', \
        json_object('workflow_id', callee_id, 'name', 'record', 'input', '\"old\"', 'binding', 'unresolved', \
        'caller', json_object('session', 'a', 'workflow_key', key, 'is_tracked', json('true')))) FROM _quirelog_workflow_calls";
    let file = edit_file(&export_session(&source.api(0), "a").await, &format!("{restore_message}; {downgrade}"));
    let cluster = Cluster::start_app(1, create_messaging_app, |_| {}).await;
    let api = cluster.api(0);
    cluster.create_ledger("target", 0).await;

    restore_session(&api, "a", file).await;
    let workflow = api.get("/v1/sessions/a/workflows/w?wait_ms=30000").await.expect_ok();
    assert_eq!(workflow["status"], "completed");
    assert_eq!(api.query_value("target", "SELECT count(*) FROM items").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_workflow_does_not_repeat_the_messages_that_it_sent_after_the_export() {
    async fn transfer(context: Context, (): ()) -> quirelog::Result<usize> {
        let last_text: String = context.wait_for_signal("approval").await?;
        for text in ["fee", "fee", &last_text] {
            context.with_session_creation().send("target", "record", &text).await?;
        }
        context.with_session_creation().call("target", "record", &"credit").await
    }
    let cluster = Cluster::start_app(1, || create_messaging_app().workflow("transfer", transfer), |_| {}).await;
    let api = cluster.api(0);
    cluster.create_ledger("target", 0).await;
    let approve = async |text: &str| {
        api.post("/v1/sessions/a/workflows/w/signals/approval", json!(text)).await.expect_ok();
        assert_eq!(api.get("/v1/sessions/a/workflows/w?wait_ms=30000").await.expect_ok()["output"], 1);
        api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
    };
    run_workflow(&api, "a", "w", "transfer", Value::Null, "waiting").await;
    let mut file = export_session(&api, "a").await;
    approve("first").await;
    // The second round restores the export of a restored session. A message with another input is another message.
    for (text, expected_items) in [("first", "fee,fee,first,credit"), ("second", "fee,fee,first,credit,second")] {
        restore_session(&api, "a", file).await;
        file = export_session(&api, "a").await;
        approve(text).await;
        let sql = "SELECT group_concat(value ORDER BY rowid) FROM items";
        let is_idle = "SELECT count(*) = 0 FROM _quirelog_workflows WHERE status != 'completed'";
        wait_until(async || api.query_value("target", is_idle).await == 1).await;
        assert_eq!(api.query_value("target", sql).await, expected_items);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_workflow_resumes_by_itself_after_each_import_under_one_id() {
    let panic = async |_: Context, (): ()| -> quirelog::Result<()> { panic!("in release 1") };
    let mut source = Cluster::start(0).await;
    source.add_node("server", App::new().version("1").workflow("main", panic), |_| {}).await;
    run_workflow(&source.api(0), "a", "w", "main", Value::Null, "paused").await;
    let file = export_session(&source.api(0), "a").await;
    let create_app = || App::new().version("2").workflow("main", async |_: Context, (): ()| Ok(()));
    let cluster = Cluster::start_app(2, create_app, |_| {}).await;
    let api = cluster.api(0);
    cluster.create_ledger("other", 1).await;
    for owner_index in 0..2 {
        restore_session(&api, "a", file.clone()).await;
        // A change of the slot map starts a scan for paused workflows.
        cluster.move_session("other", owner_index).await;
        wait_until(async || api.get("/v1/sessions/a/workflows/w").await.json()["status"] == "completed").await;
        api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
    }
}

async fn send_after_approval(context: Context, (): ()) -> quirelog::Result<usize> {
    context.wait_for_signal::<()>("approval").await?;
    context.with_session_creation().call("target", "record", &"charge").await
}

/// Sends `action` to the workflow `id` of `session`, and returns the status that it reaches.
async fn continue_workflow(api: &Api, session: &str, id: &str, action: &str) -> Value {
    let path = format!("/v1/sessions/{session}/workflows/{id}");
    api.post(&format!("{path}/{action}"), Value::Null).await.expect_ok();
    api.get(&format!("{path}?wait_ms=30000")).await.expect_ok()["status"].take()
}

#[tokio::test(flavor = "multi_thread")]
async fn released_copy_sends_its_own_message_although_the_input_equals_that_of_its_source() {
    let cluster = Cluster::start_app(1, || create_messaging_app().workflow("main", send_after_approval), |_| {}).await;
    let api = cluster.api(0);
    cluster.create_ledger("target", 0).await;
    run_workflow(&api, "a", "w", "main", Value::Null, "waiting").await;
    restore_session(&api, "b", export_session(&api, "a").await).await;
    assert_eq!(continue_workflow(&api, "a", "w", "signals/approval").await, "completed");
    assert_eq!(continue_workflow(&api, "b", "w", "signals/approval").await, "completed");
    assert_eq!(api.query_value("target", "SELECT count(*) FROM items").await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_of_a_called_workflow_does_not_answer_the_caller_of_its_source() {
    let create_app = || {
        let callee = async |context: Context, (): ()| context.wait_for_signal::<()>("approval").await;
        let caller =
            async |context: Context, (): ()| context.with_session_creation().call::<()>("payee", "callee", &()).await;
        App::new().workflow("callee", callee).workflow("caller", caller)
    };
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    cluster.create_ledger("payee", 0).await;
    run_workflow(&api, "payer", "w", "caller", Value::Null, "waiting").await;
    let list_callees = async || api.get("/v1/sessions/payee/workflows").await.expect_ok()["workflows"].take();
    wait_until(async || list_callees().await[0]["status"] == "waiting").await;
    let id = api.query_value("payee", "SELECT id FROM _quirelog_workflows").await.as_str().unwrap().to_owned();
    restore_session(&api, "copy", export_session(&api, "payee").await).await;

    assert_eq!(continue_workflow(&api, "copy", &id, "cancel").await, "cancelled");
    wait_until(async || api.query_value("copy", "SELECT count(*) FROM _quirelog_workflow_outbox").await == 0).await;
    assert_eq!(continue_workflow(&api, "payee", &id, "signals/approval").await, "completed");
    assert_eq!(api.get("/v1/sessions/payer/workflows/w?wait_ms=30000").await.expect_ok()["status"], "completed");
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_a_copy_does_not_continue_the_callee_of_its_source() {
    let create_app = || {
        let callee = async |context: Context, (): ()| {
            context.transact("credit", |db| Ok(db.execute("INSERT INTO credits VALUES (1)", [])?)).await
        };
        let caller = async |context: Context, (): ()| {
            context.with_session_creation().call::<usize>("payee", "callee", &()).await
        };
        App::new().workflow("callee", callee).workflow("caller", caller)
    };
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    run_workflow(&api, "payer", "w", "caller", Value::Null, "failed").await;
    restore_session(&api, "copy", export_session(&api, "payer").await).await;
    let create_table = json!({"statements": [{"sql": "CREATE TABLE credits(cents)"}]});
    api.post("/v1/sessions/payee/transactions", create_table).await.expect_ok();

    assert_eq!(continue_workflow(&api, "copy", "w", "retry").await, "failed");
    let error = api.get("/v1/sessions/copy/workflows/w").await.expect_ok()["error"].take();
    assert!(error.as_str().unwrap().contains(r#"its caller is in session "payer""#), "{error}");
    assert_eq!(api.query_value("payee", "SELECT count(*) FROM credits").await, 0);
    assert_eq!(continue_workflow(&api, "payer", "w", "retry").await, "completed");
    assert_eq!(api.query_value("payee", "SELECT count(*) FROM credits").await, 1);
}

/// Returns the results of two steps of one name, whose order depends on the number of polls if `combinator` rotates.
async fn post_after_shared_step(context: Context, combinator: String) -> quirelog::Result<Vec<u32>> {
    let context = &context;
    context.now().await;
    context.wait_for_signal::<()>("start").await?;
    let opening = context.transact("open", |_| Ok(())).boxed().shared();
    let post = |index: u32| context.transact("post", move |_| Ok(index)).map(move |result| (index, result)).boxed();
    let [first, second] = [1, 2].map(|index| opening.clone().then(move |_| post(index)).boxed());
    let mut results: Vec<_> = match combinator.as_str() {
        "tokio_join" => <[_; 2]>::from(tokio::join!(first, second)).into(),
        "select" => stream::select(stream::once(first), stream::once(second)).collect().await,
        "select_with_consumer" | "select_with_joining_consumer" => {
            let [first, second] = [1, 2].map(|index| stream::once(opening.clone().map(move |_| index)).boxed());
            let step_count = if combinator == "select_with_consumer" { 1 } else { 2 };
            let consume_item =
                |index| join_all((0..step_count).map(|_| post(index))).map(|mut results| results.remove(0)).boxed();
            stream::select(first, second).then(consume_item).collect().boxed().await
        }
        "join_all" => join_all([first, second]).await,
        // In both, one result wakes another item of a stream, whose `tokio::join!` then starts two steps.
        "semaphore" | "shared_stream" => {
            let semaphore = tokio::sync::Semaphore::new(1);
            let open = context.transact("open", |_| Ok(())).map(drop).boxed();
            let (opening, posts) = if combinator == "semaphore" {
                let permit = semaphore.try_acquire()?;
                let posts = async {
                    let _permit = semaphore.acquire().await;
                    tokio::join!(post(1), post(2))
                };
                (open.map(|()| drop(permit)).boxed(), posts.boxed())
            } else {
                let opening = stream::FuturesUnordered::from_iter([open]).collect::<()>().boxed().shared();
                let [first, second] = [1, 2].map(|index| opening.clone().then(move |()| post(index)).boxed());
                (opening.boxed(), async { tokio::join!(first, second) }.boxed())
            };
            let items = [opening.map(|()| Vec::new()).boxed(), posts.map(|posts| <[_; 2]>::from(posts).into()).boxed()];
            stream::FuturesUnordered::from_iter(items).concat().await
        }
        _ => stream::FuturesUnordered::from_iter([first, second]).collect().await,
    };
    context.wait_for_signal::<()>("finish").await?;
    results.sort_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Replays `post_after_shared_step` before each of its signals. Before `stripped_signal`, its journal loses the rows that
/// only cluster version 4 writes.
async fn replay_without_poll_counts(combinator: &str, stripped_signal: &str) -> Value {
    // It applies to this thread, so the runtime must have no other.
    set_thread_switch(Switch::Version1Runs, true);
    let cluster = Cluster::start_app(1, || App::new().workflow("main", post_after_shared_step), |_| {}).await;
    let (api, mut source) = (cluster.api(0), "a");
    run_workflow(&api, source, "w", "main", combinator.into(), "waiting").await;
    for signal in ["start", "finish"] {
        let path = format!("/v1/sessions/{source}/workflows/w");
        wait_until(async || api.get(&path).await.expect_ok()["waiting_for"][0]["name"] == signal).await;
        let mut file = export_session(&api, source).await;
        if signal == stripped_signal {
            file = edit_file(&file, "DELETE FROM _quirelog_workflow_inputs WHERE key < -(1 << 48)");
        }
        source = signal;
        restore_session(&api, source, file).await;
        api.post(&format!("/v1/sessions/{source}/workflows/w/signals/{signal}"), Value::Null).await.expect_ok();
    }
    let workflow = api.get(&format!("/v1/sessions/{source}/workflows/w?wait_ms=30000")).await.expect_ok();
    if workflow["status"] == "completed" {
        assert_eq!(workflow["output"], json!([1, 2]), "{combinator}: the steps exchanged their results");
    } else {
        assert!(workflow["error"].as_str().unwrap().contains("before cluster version 4"), "{workflow}");
        assert_eq!(continue_workflow(&api, source, "w", "resume").await, "completed");
    }
    workflow
}

async fn check_replay_without_poll_counts(combinator: &str, stripped_signal: &str, expected_status: &str) {
    let workflow = replay_without_poll_counts(combinator, stripped_signal).await;
    assert_eq!(workflow["status"], expected_status, "{combinator}: unexpected status in {workflow}");
}

const ROTATING_COMBINATORS: [&str; 3] = ["tokio_join", "select", "select_with_consumer"];

#[tokio::test]
async fn journal_that_began_before_version_4_records_the_order_of_a_later_rotating_join() {
    for combinator in ROTATING_COMBINATORS {
        check_replay_without_poll_counts(combinator, "start", "completed").await;
    }
}

#[tokio::test]
async fn rotating_join_that_ran_before_version_4_pauses_until_resumed() {
    for combinator in ROTATING_COMBINATORS {
        check_replay_without_poll_counts(combinator, "finish", "paused").await;
    }
}

/// A known issue: see journal/bug-poll-count-swaps-steps.md.
#[tokio::test]
#[should_panic(expected = "the steps exchanged their results")]
async fn known_issue_rotating_stream_with_a_joining_consumer_that_ran_before_version_4_pauses() {
    // The first execution's poll count depends on timing. In about 1% of runs it equals the replay's, which hides the bug.
    let mut statuses = Vec::new();
    for _ in 0..6 {
        statuses.push(replay_without_poll_counts("select_with_joining_consumer", "finish").await["status"].take());
    }
    assert_eq!(statuses, ["paused"; 6]);
}

#[tokio::test]
async fn rotating_join_of_a_shared_stream_that_ran_before_version_4_pauses_until_resumed() {
    check_replay_without_poll_counts("shared_stream", "finish", "paused").await;
}

/// A known issue: see journal/bug-semaphore-pauses-earlier-workflow.md.
#[tokio::test]
#[should_panic(expected = "semaphore: unexpected status")]
async fn known_issue_join_after_a_semaphore_that_ran_before_version_4_replays_without_a_pause() {
    check_replay_without_poll_counts("semaphore", "finish", "completed").await;
}

#[tokio::test]
async fn other_joins_of_a_shared_step_that_ran_before_version_4_replay_without_a_pause() {
    for combinator in ["join_all", "futures_unordered"] {
        check_replay_without_poll_counts(combinator, "finish", "completed").await;
    }
}
