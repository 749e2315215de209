//! `if_lsn`, `if_timeline`, `expect_changes` and `sqlite_code`. Node 1 owns each session, and node 0 forwards to it.

use futures::future::join_all;
use quirelog::{App, Migration};
use quirelog_client::{Client, Error, Statement, TransactionOptions};
use serde_json::{Value, json};

use crate::backup_fixture::BackupCluster;
use crate::harness::{Api, Cluster, HttpReply};

const INSERT: &str = "INSERT INTO items VALUES (1)";

async fn start_cluster() -> Cluster {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    cluster
}

async fn transact(api: &Api, key: Option<&str>, body: Value) -> HttpReply {
    api.send("POST", "/v1/sessions/a/transactions", key, body.to_string()).await
}

fn build_insert(if_lsn: u64) -> Value {
    json!({"statements": [{"sql": INSERT}], "if_lsn": if_lsn})
}

fn build_conditional_batch(sql: &str, earlier_reply: &Value) -> Value {
    json!({"statements": [{"sql": sql}], "if_lsn": earlier_reply["lsn"], "if_timeline": earlier_reply["timeline"]})
}

#[tokio::test(flavor = "multi_thread")]
async fn only_one_of_the_batches_that_name_an_lsn_commits() {
    let cluster = start_cluster().await;
    let apis = [cluster.api(0), cluster.api(1)];
    for lsn in 1..=20 {
        let replies = join_all(apis.iter().cycle().take(16).map(|api| transact(api, None, build_insert(lsn)))).await;
        let (committed, refused): (Vec<_>, Vec<_>) = replies.iter().partition(|reply| reply.status == 200);
        assert_eq!(committed.iter().map(|reply| reply.json()["lsn"].take()).collect::<Vec<_>>(), [lsn + 1]);
        for reply in refused {
            let problem = reply.expect_error(412, "precondition_failed");
            assert_eq!(problem["outcome"], "not_committed");
            assert_eq!(problem["detail"], format!("if_lsn is {lsn}, but the session's LSN is {}", lsn + 1));
        }
    }
    assert_eq!(apis[0].query_value("a", "SELECT count(*) FROM items").await, 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeat_gets_the_first_reply_although_its_preconditions_no_longer_hold() {
    let cluster = start_cluster().await;
    let api = cluster.api(0);
    api.transact("a", &[INSERT]).await.expect_ok();
    let build_delete = |if_lsn: Value, expect_changes: Value| json!({"statements": [{"sql": "DELETE FROM items", "expect_changes": expect_changes}], "if_lsn": if_lsn});
    // A refused request does not use up its key.
    transact(&api, Some("key"), build_delete(json!(1), json!(1))).await.expect_error(412, "precondition_failed");
    let first = transact(&api, Some("key"), build_delete(json!(2), json!(1))).await.expect_ok();
    assert_eq!(transact(&api, Some("key"), build_delete(json!(2), json!(1))).await.expect_ok(), first);
    for (if_lsn, expect_changes) in [(Some(3), Some(1)), (None, Some(1)), (Some(2), Some(0)), (Some(2), None)] {
        let reply = transact(&api, Some("key"), build_delete(json!(if_lsn), json!(expect_changes))).await;
        reply.expect_error(409, "idempotency_conflict");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lsn_of_a_deleted_session_matches_no_successor() {
    let cluster = start_cluster().await;
    let api = cluster.api(0);
    let query = json!({"statements": [{"sql": "SELECT 1"}]});
    let mut reads = Vec::new();
    for _ in 0..3 {
        let read = api.post("/v1/sessions/a/query", query.clone()).await.expect_ok();
        assert_eq!(read["lsn"], 1);
        for earlier_read in &reads {
            let reply = transact(&api, None, build_conditional_batch(INSERT, earlier_read)).await;
            assert_eq!(reply.expect_error(412, "precondition_failed")["outcome"], "not_committed");
            let reply = api.post("/v1/sessions/a/query", build_conditional_batch("SELECT 1", earlier_read)).await;
            reply.expect_error(412, "precondition_failed");
        }
        let write = transact(&api, None, build_conditional_batch(INSERT, &read)).await.expect_ok();
        transact(&api, None, build_conditional_batch(INSERT, &write)).await.expect_ok();
        reads.push(read);
        api.send("DELETE", "/v1/sessions/a", None, String::new()).await.expect_ok();
        api.transact("a", &["CREATE TABLE items(value)"]).await.expect_ok();
    }
    let body = json!({"statements": [{"sql": INSERT}], "if_timeline": 1});
    transact(&api, None, body).await.expect_error(400, "invalid_request");
}

#[tokio::test(flavor = "multi_thread")]
async fn lsn_that_a_restore_has_lost_matches_no_later_step() {
    let backup = BackupCluster::start().await;
    backup.api.transact("a", &["CREATE TABLE IF NOT EXISTS items(value)"]).await.expect_ok();
    backup.wait_for_backup().await;
    let time_ms = backup.take_time_ms().await;
    backup.wait_for_backup().await;
    let lost_step = backup.api.transact("a", &[INSERT]).await.expect_ok();

    let restored = backup.restore_into_new_cluster(time_ms).await;
    let step = restored.api.transact("a", &["SELECT 1"]).await.expect_ok();
    assert_eq!(step["lsn"], lost_step["lsn"]);
    transact(&restored.api, None, build_conditional_batch(INSERT, &lost_step))
        .await
        .expect_error(412, "precondition_failed");
    transact(&restored.api, None, build_conditional_batch(INSERT, &step)).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn if_lsn_applies_to_a_query() {
    let cluster = start_cluster().await;
    let build_query = |if_lsn| json!({"statements": [{"sql": "SELECT 1"}], "if_lsn": if_lsn});
    let api = cluster.api(0);
    assert_eq!(api.post("/v1/sessions/a/query", build_query(1)).await.expect_ok()["lsn"], 1);
    api.post("/v1/sessions/a/query", build_query(2)).await.expect_error(412, "precondition_failed");
    api.post("/v1/sessions/a/query", build_query(0)).await.expect_error(400, "invalid_request");
}

#[tokio::test(flavor = "multi_thread")]
async fn batch_with_if_lsn_creates_no_session() {
    let cluster =
        Cluster::start_app(1, || App::new().migration(1, Migration::from_sql("CREATE TABLE items(value)")), |_| {})
            .await;
    let api = cluster.api(0);
    transact(&api, None, build_insert(1)).await.expect_error(404, "not_found");
    api.get("/v1/sessions/a").await.expect_error(404, "not_found");
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_that_changes_another_number_of_rows_rolls_back_its_batch() {
    let cluster = start_cluster().await;
    let api = cluster.api(0);
    let build_batch = |expect_changes| {
        let update = json!({"sql": "UPDATE items SET value = 2", "expect_changes": expect_changes});
        json!({"statements": [{"sql": INSERT}, {"sql": INSERT}, update, {"sql": "SELECT 1", "expect_changes": 0}]})
    };
    for expect_changes in [0, 1, 3] {
        let problem = transact(&api, None, build_batch(expect_changes)).await.expect_error(412, "precondition_failed");
        assert_eq!((&problem["statement_index"], &problem["outcome"]), (&json!(2), &json!("not_committed")));
    }
    assert_eq!(transact(&api, None, build_batch(2)).await.expect_ok()["lsn"], 2);
    assert_eq!(api.query_value("a", "SELECT sum(value) FROM items").await, 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn sql_error_has_the_extended_result_code() {
    let cluster = start_cluster().await;
    let schema = [
        "CREATE TABLE account(id INTEGER PRIMARY KEY, name TEXT UNIQUE NOT NULL, cents CHECK (cents >= 0))",
        "CREATE TABLE entry(account REFERENCES account, payer REFERENCES account DEFERRABLE INITIALLY DEFERRED)",
        "CREATE TRIGGER closed BEFORE DELETE ON account BEGIN SELECT RAISE(ROLLBACK, 'closed'); END",
        "INSERT INTO account VALUES (1, 'a', 0)",
    ];
    cluster.api(1).transact("a", &schema).await.expect_ok();
    for (sql, expected_code) in [
        ("INSERT INTO account VALUES (1, 'b', 0)", json!(1555)),
        ("INSERT INTO account VALUES (2, 'a', 0)", json!(2067)),
        ("INSERT OR ROLLBACK INTO account VALUES (2, 'a', 0)", json!(2067)),
        ("INSERT INTO account VALUES (2, NULL, 0)", json!(1299)),
        ("UPDATE account SET cents = -1", json!(275)),
        ("INSERT INTO entry VALUES (2, 1)", json!(787)),
        ("INSERT INTO entry VALUES (1, 2)", json!(787)),
        ("DELETE FROM account", json!(1811)),
        ("SELECT * FROM absent", json!(1)),
        ("SELEC 1", json!(1)),
        // The engine refuses this one, not SQLite.
        ("SELECT ?", Value::Null),
    ] {
        for api in [cluster.api(0), cluster.api(1)] {
            let problem = api.transact("a", &[sql]).await.expect_error(400, "sql_error");
            assert_eq!(problem["sqlite_code"], expected_code, "{sql}: {problem}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rust_client_sends_preconditions_and_reports_the_result_code() {
    let cluster = start_cluster().await;
    let session = Client::new([cluster.api(0).url]).unwrap().session("a");
    // The client must send the timeline, which is not 0 after this.
    session.delete().await.unwrap();
    let version = session.transact(&[Statement::new("CREATE TABLE items(value)")]).await.unwrap().get_version();
    let options = TransactionOptions { if_version: Some(version), ..TransactionOptions::default() };
    let insert = |row_count| [Statement::new(INSERT).expect_changes(row_count)];
    assert_eq!(session.transact_with_options(options, &insert(1)).await.unwrap().lsn, 2);
    for result in [session.transact_with_options(options, &insert(1)).await, session.transact(&insert(2)).await] {
        assert_eq!(result.unwrap_err().code(), Some("precondition_failed"));
    }
    let result = session.transact(&[Statement::new("INSERT INTO items(rowid) VALUES (1)")]).await;
    assert!(matches!(&result, Err(Error::Problem(problem)) if problem.sqlite_code == Some(2579)), "{result:?}");
}
