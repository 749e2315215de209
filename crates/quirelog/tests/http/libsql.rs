//! The limits of a libSQL request. `tools/libsql` tests the protocol with real clients.

use base64::Engine as _;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, HttpReply, wait_until};

async fn send_pipeline(api: &Api, baton: Option<String>, requests: Value) -> HttpReply {
    api.post("/libsql/a/db/v2/pipeline", json!({"baton": baton, "requests": requests})).await
}

fn build_execute(sql: &str) -> Value {
    json!({"type": "execute", "stmt": {"sql": sql}})
}

#[tokio::test(flavor = "multi_thread")]
async fn baton_cannot_multiply_the_size_of_a_reply() {
    const STATEMENT_COUNT: usize = 10_000;
    let cluster = Cluster::start(1).await;
    let send_batch = async |message_length| {
        let error = json!({"message": "\u{1}".repeat(message_length), "code": "SQLITE_BUSY"});
        let state =
            json!({"session": "a", "stored_sql": {}, "connection": {"transaction": {"Aborted": error}, "pragmas": {}}});
        let steps = vec![json!({"stmt": {"sql": "SELECT 1"}}); STATEMENT_COUNT];
        let baton = BASE64_URL_SAFE_NO_PAD.encode(state.to_string());
        send_pipeline(&cluster.api(0), Some(baton), json!([{"type": "batch", "batch": {"steps": steps}}])).await
    };
    assert_eq!(send_batch(1_000).await.status, 400);
    let reply = send_batch(400).await;
    assert!(reply.body.len() < 200 * STATEMENT_COUNT, "{} bytes", reply.body.len());
    let errors = reply.expect_ok()["results"][0]["response"]["result"]["step_errors"].take();
    assert_eq!(errors[STATEMENT_COUNT - 1]["code"], "SQLITE_BUSY");
}

#[tokio::test(flavor = "multi_thread")]
async fn statements_of_a_script_count_toward_the_request_memory() {
    let cluster = Cluster::start_with(1, |config| config.limits.request_memory_bytes = 4 << 20).await;
    let api = cluster.api(0);
    // A request that is alone in the pool may have any size, so this one waits beside it.
    cluster.create_ledger("other", 0).await;
    cluster.nodes[0].link.are_replies_held.send_replace(true);
    let writer = api.clone();
    let write = tokio::spawn(async move { writer.transact("other", &["INSERT INTO items VALUES (1)"]).await });
    wait_until(async || api.get("/v1/sessions").await.json()["sessions"][0]["lsn"] == 2).await;
    let script = json!([{"type": "sequence", "sql": "BEGIN; END;".repeat(20_000)}]);
    assert_eq!(send_pipeline(&api, None, script).await.expect_ok()["results"][0]["error"]["code"], "SQLITE_BUSY");
    cluster.nodes[0].link.are_replies_held.send_replace(false);
    write.await.unwrap().expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn request_does_not_create_a_session_that_is_deleted_while_it_runs() {
    let statements = Vec::from_iter((0..2_000).map(|index| format!("PRAGMA user_version = {index}")));
    let pipeline = Value::from_iter(statements.iter().map(|sql| build_execute(sql)));
    let script = json!([{"type": "sequence", "sql": format!("BEGIN; {}; END", statements.join("; END; BEGIN; "))}]);
    for requests in [pipeline, script] {
        let cluster = Cluster::start(1).await;
        let (api, link) = (cluster.api(0), &cluster.nodes[0].link);
        cluster.create_ledger("a", 0).await;
        // Each commit then takes 2 ms, so the request outlasts the delete.
        link.is_throttled.store(true, std::sync::atomic::Ordering::Relaxed);
        let sender = api.clone();
        let request = tokio::spawn(async move { send_pipeline(&sender, None, requests).await });
        wait_until(async || api.get_status("a").await["lsn"] != 1).await;
        api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
        request.await.unwrap().expect_ok();
        api.get("/v1/sessions/a").await.expect_error(404, "not_found");

        // A later request is a new write, also after a read.
        let requests = json!([build_execute("SELECT 1"), build_execute("CREATE TABLE t(v)")]);
        assert_eq!(send_pipeline(&api, None, requests).await.expect_ok()["results"][1]["type"], "ok");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rollback_after_a_failed_commit_succeeds_once() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let schema = ["CREATE TABLE p(id PRIMARY KEY)", "CREATE TABLE c(id REFERENCES p DEFERRABLE INITIALLY DEFERRED)"];
    api.transact("a", &schema).await.expect_ok();
    let (mut baton, mut types) = (None, Vec::new());
    for sql in ["BEGIN", "INSERT INTO c VALUES (1)", "COMMIT", "ROLLBACK", "ROLLBACK"] {
        let reply = send_pipeline(&api, baton, json!([build_execute(sql)])).await.expect_ok();
        baton = reply["baton"].as_str().map(str::to_owned);
        types.push(reply["results"][0]["type"].clone());
    }
    assert_eq!(types, ["ok", "ok", "error", "ok", "error"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_whose_request_closes_its_open_transaction_is_refused() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    let (insert, close) = (build_execute("INSERT INTO items VALUES (1)"), json!({"type": "close"}));
    for (requests, expected_type, expected_count) in
        [(json!([insert, close]), "error", 0), (json!([insert, build_execute("COMMIT"), close]), "ok", 1)]
    {
        let begin = send_pipeline(&api, None, json!([build_execute("BEGIN")])).await.expect_ok();
        let reply = send_pipeline(&api, begin["baton"].as_str().map(str::to_owned), requests).await.expect_ok();
        assert_eq!(reply["results"][0]["type"], expected_type, "{reply}");
        assert_eq!(api.query_value("a", "SELECT count(*) FROM items").await, expected_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn script_that_has_committed_a_part_does_not_fail_as_busy() {
    // An interactive transaction is refused as `overloaded` while another holds the session's memory for them.
    let cluster = Cluster::start_with(1, |config| config.limits.transaction_memory_bytes = 200 << 10).await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    crate::interactive::Transaction::new_read_only(&api, "a").execute(&["SELECT 1"]).await;
    for (first_part, expected_code) in
        [("SELECT 1", "SQLITE_BUSY"), ("INSERT INTO items VALUES (1)", "OUTCOME_UNKNOWN")]
    {
        let script = json!([{"type": "sequence", "sql": format!("{first_part}; BEGIN; DELETE FROM items")}]);
        assert_eq!(send_pipeline(&api, None, script).await.expect_ok()["results"][0]["error"]["code"], expected_code);
    }
}

/// Sends one statement, and replaces `baton` with that of the reply.
async fn continue_stream(api: &Api, baton: &mut Option<String>, sql: &str) -> Value {
    let mut reply = send_pipeline(api, baton.take(), json!([build_execute(sql)])).await.expect_ok();
    *baton = reply["baton"].as_str().map(str::to_owned);
    reply["results"][0].take()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_write_joins_a_transaction_whose_serving_process_has_restarted() {
    const INSERT: &str = "INSERT INTO items VALUES (1)";
    let mut cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 0).await;
    let [mut idle, mut empty, mut committed, mut abandoned] = [None, None, None, None];
    let api = cluster.api(1);
    continue_stream(&api, &mut idle, "SELECT 1").await;
    continue_stream(&api, &mut empty, "BEGIN").await;
    for sql in ["BEGIN", INSERT] {
        continue_stream(&api, &mut committed, sql).await;
    }
    assert_eq!(continue_stream(&api, &mut committed.clone(), "COMMIT").await["type"], "ok");
    for sql in ["BEGIN", INSERT] {
        assert_eq!(continue_stream(&api, &mut abandoned, sql).await["type"], "ok");
    }
    cluster.crash_node(1);
    cluster.add_node("server-1", quirelog::App::new(), |_| {}).await;
    let api = cluster.api(1);

    for baton in [&mut abandoned, &mut empty] {
        // The reply to a request without a statement must not make the transaction valid again.
        assert_eq!(continue_stream(&api, baton, "BEGIN").await["type"], "error");
        for _ in 0..2 {
            assert_eq!(continue_stream(&api, baton, INSERT).await["error"]["code"], "SQLITE_BUSY");
        }
        for sql in ["ROLLBACK", "BEGIN", INSERT, "COMMIT"] {
            assert_eq!(continue_stream(&api, baton, sql).await["type"], "ok", "{sql}");
        }
    }
    assert_eq!(continue_stream(&api, &mut idle, INSERT).await["type"], "ok");
    assert_eq!(continue_stream(&api, &mut committed.clone(), "COMMIT").await["type"], "ok");
    assert_eq!(continue_stream(&api, &mut committed, INSERT).await["error"]["code"], "INVALID_REQUEST");
    assert_eq!(api.query_value("a", "SELECT count(*) FROM items").await, 4);
}
