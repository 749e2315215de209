//! The protocol of interactive transactions. Node 1 owns session `a`, and node 0 forwards to it.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use futures::future::join_all;
use quirelog::server::Limits;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::harness::{Api, Cluster, HttpReply, build_bulk_insert, build_statements, wait_until};

const INSERT: &str = "INSERT INTO items VALUES (1)";
const COUNT: &str = "SELECT count(*) FROM items";

/// The client's side of one transaction. It never retries by itself.
#[derive(Clone)]
pub struct Transaction {
    pub api: Api,
    pub key: Option<String>,
    path: String,
    /// The fields that identify the next request.
    position: Value,
}

impl Transaction {
    pub fn new(api: &Api, session: &str, conflict_count: Option<u32>) -> Self {
        let path = format!("/v1/sessions/{session}/transactions/interactive");
        Self { api: api.clone(), key: None, path, position: json!({"conflict_count": conflict_count}) }
    }

    pub fn new_read_only(api: &Api, session: &str) -> Self {
        Self { path: format!("/v1/sessions/{session}/query/interactive"), ..Self::new(api, session, None) }
    }

    pub async fn send(&mut self, mut body: Value) -> HttpReply {
        body.as_object_mut().unwrap().extend(self.position.as_object().unwrap().clone());
        let reply = self.api.send("POST", &self.path, self.key.as_deref(), body.to_string()).await;
        if let Some(id) = reply.json().get("transaction_id") {
            let request_index = self.position["request_index"].as_u64().unwrap_or(0) + 1;
            self.position = json!({"transaction_id": id, "request_index": request_index});
        }
        reply
    }

    pub async fn execute(&mut self, sql: &[&str]) -> Value {
        self.send(build_statements(sql)).await.expect_ok()
    }

    pub async fn query_value(&mut self, sql: &str) -> Value {
        self.send(build_statements(&[sql])).await.get_first_value()
    }

    pub async fn commit(&mut self, deferred_sql: &[&str]) -> HttpReply {
        let statements = &build_statements(deferred_sql)["statements"];
        self.send(json!({"statements": statements, "deferred_count": deferred_sql.len(), "end": "commit"})).await
    }
}

async fn start_cluster_with(configure: impl Fn(&mut Limits)) -> (Cluster, Api) {
    let cluster = Cluster::start_with(2, |config| configure(&mut config.limits)).await;
    cluster.create_ledger("a", 1).await;
    let api = cluster.api(0);
    (cluster, api)
}

async fn start_cluster() -> (Cluster, Api) {
    start_cluster_with(|_| {}).await
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_stay_private_until_they_commit_as_one_step() {
    let (cluster, api) = start_cluster().await;
    let mut transaction = Transaction::new(&api, "a", Some(0));
    transaction.execute(&[INSERT, INSERT]).await;
    transaction.api = cluster.api(1);
    assert_eq!(transaction.query_value(COUNT).await, 2);
    assert_eq!(api.query_value("a", COUNT).await, 0);
    let reply = transaction.commit(&[INSERT]).await.expect_ok();
    assert_eq!(reply, json!({"results": [], "commit": {"lsn": 2, "timeline": 0}}));
    assert_eq!(api.query_value("a", COUNT).await, 3);

    let mut transaction = Transaction::new(&api, "a", None);
    transaction.execute(&[INSERT]).await;
    for _ in 0..2 {
        assert_eq!(transaction.send(json!({"end": "rollback"})).await.expect_ok(), json!({"results": []}));
    }
    assert_eq!(transaction.commit(&[]).await.expect_error(410, "transaction_lost")["outcome"], "not_committed");
    assert_eq!(api.query_value("a", COUNT).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_conflicts_only_if_a_received_result_has_changed() {
    let (_cluster, api) = start_cluster().await;
    api.transact("a", &["CREATE TABLE unique_items(value UNIQUE)", "INSERT INTO unique_items VALUES (0)"])
        .await
        .expect_ok();
    let cases = [
        ("SELECT count(*) FROM items WHERE value = 7", INSERT, false),
        ("SELECT count(*) FROM items WHERE value = 7", "INSERT INTO items VALUES (7)", true),
        ("UPDATE items SET value = 9 WHERE value = 8", "INSERT INTO items VALUES (8)", true),
        ("INSERT INTO items VALUES (2)", INSERT, false),
        ("INSERT INTO items VALUES (2) RETURNING rowid", INSERT, true),
        ("INSERT INTO unique_items VALUES (1)", "INSERT INTO unique_items VALUES (1)", true),
        ("INSERT INTO unique_items VALUES (1)", INSERT, false),
        ("INSERT INTO unique_items VALUES (1)", "DELETE FROM unique_items", true),
        ("SELECT * FROM unique_items", "ALTER TABLE unique_items ADD COLUMN other", true),
    ];
    for (sql, other_sql, is_conflict) in cases {
        let mut transaction = Transaction::new(&api, "a", Some(0));
        transaction.execute(&[sql]).await;
        let lsn = api.transact("a", &[other_sql]).await.expect_ok()["lsn"].as_u64().unwrap();
        let reply = transaction.commit(&[INSERT]).await;
        if is_conflict {
            assert_eq!(reply.expect_error(409, "transaction_conflict")["outcome"], "not_committed", "{sql}");
        } else {
            assert_eq!(reply.expect_ok()["commit"]["lsn"], lsn + 1, "{sql}");
        }
        assert_eq!(api.query("a", COUNT).await.json()["lsn"], lsn + u64::from(!is_conflict));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn time_and_random_values_repeat_in_the_second_run() {
    let (_cluster, api) = start_cluster().await;
    api.transact("a", &["CREATE TABLE draws(value)", "CREATE TABLE other(value)"]).await.expect_ok();
    let insert = "INSERT INTO draws VALUES (random()), (hex(randomblob(9))), (unixepoch('subsec')) RETURNING value";
    let mut transaction = Transaction::new(&api, "a", Some(0));
    // It draws one more value in the second run.
    let deferred =
        json!({"statements": [{"sql": "INSERT INTO other SELECT random() FROM items"}], "deferred_count": 1});
    transaction.send(deferred).await.expect_ok();
    let rows = transaction.execute(&[insert]).await["results"][0]["rows"].take();
    assert_ne!(transaction.query_value("SELECT random()").await, rows[0][0]);
    assert_ne!(
        Transaction::new(&api, "a", Some(0)).execute(&["SELECT 1", insert]).await["results"][1]["rows"][0],
        rows[0]
    );
    api.transact("a", &[INSERT]).await.expect_ok();
    wait_until(async || api.query_value("a", "SELECT unixepoch('subsec')").await != rows[2][0]).await;
    transaction.commit(&[]).await.expect_ok();
    assert_eq!(api.query("a", "SELECT value FROM draws").await.json()["results"][0]["rows"], rows);
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_statement_and_savepoints_behave_as_in_sqlite_in_both_runs() {
    let (_cluster, api) = start_cluster().await;
    for is_overtaken in [false, true] {
        let mut transaction = Transaction::new(&api, "a", Some(0));
        transaction.execute(&["DROP TABLE IF EXISTS t", "CREATE TABLE t(v UNIQUE)", "SAVEPOINT outer_point"]).await;
        let reply =
            transaction.execute(&["INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2), (1)", "DELETE FROM t"]).await;
        assert_eq!(reply["results"].as_array().unwrap().len(), 1);
        assert_eq!([&reply["error"]["statement_index"], &reply["error"]["sqlite_code"]], [1, 2067]);
        transaction.execute(&["SAVEPOINT inner_point", "INSERT INTO t VALUES (3)"]).await;
        transaction.execute(&["ROLLBACK TO inner_point", "INSERT INTO t VALUES (4)"]).await;
        assert_eq!(transaction.query_value("SELECT last_insert_rowid() + 10 * changes()").await, 12);
        for sql in ["COMMIT", "DELETE FROM _quirelog_journal", "RELEASE _quirelog_step", "ATTACH ':memory:' AS other"] {
            let reply = transaction.execute(&[sql]).await;
            assert!(reply["error"]["detail"].as_str().unwrap().contains("not authorized: "), "{reply}");
        }
        if is_overtaken {
            api.transact("a", &[INSERT]).await.expect_ok();
        }
        transaction.commit(&[]).await.expect_ok();
        assert_eq!(api.query_value("a", "SELECT group_concat(v) FROM t").await, "1,4");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn error_that_sqlite_does_not_undo_by_itself_ends_the_transaction() {
    let (_cluster, api) = start_cluster().await;
    api.transact("a", &["CREATE TABLE t(v NOT NULL)"]).await.expect_ok();
    for body in [
        build_statements(&["INSERT OR ROLLBACK INTO t VALUES (NULL)"]),
        build_statements(&["INSERT INTO t VALUES (1e999) RETURNING v"]),
        json!({"statements": [{"sql": INSERT, "expect_changes": 2}]}),
        json!({"statements": [{"sql": "INSERT INTO t VALUES (NULL)"}], "deferred_count": 1}),
    ] {
        let mut transaction = Transaction::new(&api, "a", None);
        transaction.execute(&[INSERT]).await;
        let reply = transaction.send(body).await.expect_ok();
        assert!(reply["error"].is_object() && reply.get("transaction_id").is_none(), "{reply}");
        transaction.commit(&[]).await.expect_error(410, "transaction_lost");
    }
    assert_eq!(api.query("a", COUNT).await.json()["lsn"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_applies_the_rules_of_a_step_to_the_whole_transaction() {
    let (_cluster, api) = start_cluster().await;
    let schema = [
        "CREATE TABLE parent(id INTEGER PRIMARY KEY)",
        "CREATE TABLE child(id REFERENCES parent ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED)",
    ];
    api.transact("a", &schema).await.expect_ok();
    let rebuild = [
        "PRAGMA foreign_keys = OFF",
        "CREATE TABLE new_parent(id INTEGER PRIMARY KEY)",
        "INSERT INTO new_parent SELECT id FROM parent",
        "DROP TABLE parent",
        "ALTER TABLE new_parent RENAME TO parent",
    ];
    let cases: [(&[&str], bool); 5] = [
        (&["INSERT INTO child VALUES (1)", "INSERT OR IGNORE INTO parent VALUES (1)"], true),
        (&rebuild, true),
        (&["INSERT INTO child VALUES (2)"], false),
        (&["PRAGMA foreign_keys = OFF", "DELETE FROM parent"], false),
        (&["CREATE TABLE t(v)", "ALTER TABLE t RENAME TO _quirelog_t"], false),
    ];
    for ((sql, is_valid), is_overtaken) in cases.into_iter().flat_map(|case| [(case, false), (case, true)]) {
        let mut transaction = Transaction::new(&api, "a", Some(0));
        for sql in sql {
            assert_eq!(transaction.execute(&[sql]).await["error"], Value::Null);
        }
        if is_overtaken {
            api.transact("a", &[INSERT]).await.expect_ok();
        }
        let reply = transaction.commit(&[]).await;
        drop(if is_valid { reply.expect_ok() } else { reply.expect_error(400, "sql_error") });
    }
    assert_eq!(api.query_value("a", "SELECT count(*) FROM child JOIN parent USING (id)").await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_gets_the_first_reply_and_another_request_with_its_index_is_refused() {
    let (_cluster, api) = start_cluster().await;
    let mut transaction = Transaction::new(&api, "a", Some(0));
    transaction.execute(&[]).await;
    let (mut retry, sql) = (transaction.clone(), ["INSERT INTO items VALUES (1) RETURNING rowid"]);
    let first = transaction.execute(&sql).await;
    assert_eq!(retry.clone().execute(&sql).await, first);
    retry.send(build_statements(&[COUNT])).await.expect_error(400, "invalid_request");
    retry.commit(&sql).await.expect_error(400, "invalid_request");
    transaction.execute(&[COUNT]).await;
    retry.send(build_statements(&sql)).await.expect_error(400, "invalid_request");

    let replies = join_all((0..8).map(async |_| transaction.clone().commit(&[INSERT]).await.expect_ok())).await;
    assert!(replies.iter().all(|reply| reply["commit"]["lsn"] == 2), "{replies:?}");
    assert_eq!(api.query_value("a", COUNT).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_owner_tells_whether_a_transaction_has_committed() {
    let (mut cluster, api) = start_cluster().await;
    let [mut committed, mut open] = [0, 0].map(|count| Transaction::new(&api, "a", Some(count)));
    committed.execute(&[INSERT]).await;
    open.execute(&[INSERT]).await;
    cluster.nodes[1].link.are_replies_held.send_replace(true);
    let mut first_attempt = committed.clone();
    let first_attempt = tokio::spawn(async move { first_attempt.commit(&[]).await });
    wait_until(async || api.get("/v1/sessions").await.json()["sessions"][0]["lsn"] == 2).await;
    cluster.crash_node(1);
    assert_eq!(first_attempt.await.unwrap().expect_ok()["commit"]["lsn"], 2);
    assert_eq!(committed.commit(&[]).await.expect_ok()["commit"]["lsn"], 2);
    open.clone().send(build_statements(&[COUNT])).await.expect_error(410, "transaction_lost");
    assert_eq!(open.commit(&[]).await.expect_error(410, "transaction_lost")["outcome"], "not_committed");
    assert_eq!(api.query_value("a", COUNT).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_from_before_a_delete_is_never_reported_as_lost() {
    let (_cluster, api) = start_cluster().await;
    let [mut committed, mut open] = [0, 0].map(|count| Transaction::new(&api, "a", Some(count)));
    committed.execute(&[INSERT]).await;
    open.execute(&[INSERT]).await;
    committed.commit(&[]).await.expect_ok();
    api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
    for _ in 0..2 {
        for transaction in [&mut committed, &mut open] {
            let reply = transaction.commit(&[]).await;
            assert_eq!(reply.expect_error(404, "session_deleted")["outcome"], "unknown");
            assert!(!reply.headers.contains_key("quirelog-bound-sequence"));
        }
        api.transact("a", &["CREATE TABLE IF NOT EXISTS items(value)"]).await.expect_ok();
    }
    let mut transaction = Transaction::new(&api, "a", None);
    assert_eq!(transaction.query_value(COUNT).await, 0);
    assert_ne!(transaction.commit(&[INSERT]).await.expect_ok()["commit"]["timeline"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_key_commits_one_transaction_and_returns_its_output() {
    let (_cluster, api) = start_cluster().await;
    let keyed = Transaction { key: Some("key".into()), ..Transaction::new(&api, "a", Some(0)) };
    let (mut first, mut conflicting, mut valid) = (keyed.clone(), keyed.clone(), keyed.clone());
    first.execute(&[INSERT]).await;
    conflicting.execute(&[COUNT]).await;
    valid.execute(&["INSERT INTO items VALUES (2)"]).await;
    let reply = first.send(json!({"end": "commit", "output": "\"first\""})).await.expect_ok();
    assert_eq!(reply["commit"]["output"], "\"first\"");
    assert_eq!(conflicting.commit(&[INSERT]).await.expect_ok(), reply);
    assert_eq!(valid.commit(&[INSERT]).await.expect_ok(), reply);
    assert_eq!(keyed.clone().execute(&[COUNT]).await, reply);
    assert_eq!(api.query("a", COUNT).await.json()["lsn"], 2);
    api.transact_with_key("a", "key", &[INSERT]).await.expect_error(409, "idempotency_conflict");
}

#[tokio::test(flavor = "multi_thread")]
async fn repeat_of_a_commit_gets_its_reply_although_its_statements_now_exceed_a_limit() {
    let (_cluster, api) = start_cluster_with(|limits| limits.sqlite.max_database_size_bytes = 1 << 20).await;
    let keyed = Transaction { key: Some("key".into()), ..Transaction::new(&api, "a", Some(0)) };
    let (mut concurrent, insert) = (keyed.clone(), ["INSERT INTO items VALUES (zeroblob(700000))"]);
    concurrent.execute(&["SELECT 1"]).await;
    let reply = keyed.clone().commit(&insert).await.expect_ok();
    assert_eq!(keyed.clone().commit(&insert).await.expect_ok(), reply);
    assert_eq!(concurrent.commit(&insert).await.expect_ok(), reply);

    let mut other = Transaction { key: Some("other".into()), ..keyed };
    assert_eq!(other.commit(&insert).await.json()["code"], "limit_exceeded");
}

#[tokio::test(flavor = "multi_thread")]
async fn repeat_of_a_commit_gets_its_reply_although_a_later_migration_fails() {
    let (_cluster, api) = start_cluster().await;
    let keyed = Transaction { key: Some("key".into()), ..Transaction::new(&api, "a", Some(0)) };
    let reply = keyed.clone().commit(&[INSERT]).await.expect_ok();
    let body = json!({"migrations": [{"version": 1, "sql": "CREATE TABLE items(value)"}]});
    api.send("PUT", "/v1/migrations", None, body.to_string()).await.expect_ok();
    wait_until(async || api.query("a", COUNT).await.json()["code"] == "migration_failed").await;
    assert_eq!(keyed.clone().commit(&[INSERT]).await.expect_ok(), reply);
    assert_eq!(keyed.clone().execute(&[COUNT]).await, reply);

    let mut other = Transaction { key: Some("other".into()), ..keyed };
    other.commit(&[INSERT]).await.expect_error(409, "migration_failed");
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_without_a_write_gets_the_reply_to_the_commit_under_its_key() {
    let (_cluster, api) = start_cluster().await;
    let mut keyed = Transaction { key: Some("key".into()), ..Transaction::new(&api, "a", Some(0)) };
    let mut concurrent = keyed.clone();
    concurrent.execute(&[COUNT]).await;
    let reply = keyed.send(json!({"end": "commit", "output": "1"})).await.expect_ok();
    assert_eq!(concurrent.commit(&[]).await.expect_ok(), reply);
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_and_errors_wait_until_their_state_is_durable() {
    let (cluster, api) = start_cluster().await;
    cluster.nodes[1].link.are_replies_held.send_replace(true);
    let writer = api.clone();
    let write = tokio::spawn(async move { writer.transact("a", &[INSERT]).await });
    wait_until(async || api.get("/v1/sessions").await.json()["sessions"][0]["lsn"] == 2).await;
    let transactions = [Transaction::new(&api, "a", Some(0)), Transaction::new_read_only(&api, "a")];
    let requests = transactions.iter().flat_map(|transaction| {
        [COUNT, "SELECT * FROM absent"].map(async |sql| transaction.clone().execute(&[sql]).await).map(Box::pin)
    });
    let mut first_reply = futures::future::select_all(requests);
    assert!(timeout(Duration::from_millis(300), &mut first_reply).await.is_err());
    cluster.nodes[1].link.are_replies_held.send_replace(false);
    join_all(first_reply.await.2).await;
    write.await.unwrap().expect_ok();
}

/// The epoch check of the waiting transaction precedes the commit that it then reads.
#[tokio::test(flavor = "multi_thread")]
async fn rows_after_a_wait_for_the_lock_wait_until_the_commit_before_them_is_durable() {
    let (cluster, api) = start_cluster().await;
    let mut first = Transaction::new(&api, "a", None);
    first.execute(&[INSERT]).await;
    let mut second = Transaction::new(&api, "a", None);
    let mut read = tokio::spawn(async move { second.query_value(COUNT).await });
    tokio::time::sleep(Duration::from_millis(100)).await;
    cluster.nodes[1].link.are_replies_held.send_replace(true);
    let commit = tokio::spawn(async move { first.commit(&[]).await });
    // Only a pause of the test, beyond the lock's idle timeout, lets the read precede the commit.
    let early_count = timeout(Duration::from_millis(300), &mut read).await.ok().map(Result::unwrap);
    assert_ne!(early_count, Some(json!(1)));
    cluster.nodes[1].link.are_replies_held.send_replace(false);
    commit.await.unwrap().expect_ok();
    if early_count.is_none() {
        read.await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn first_runs_take_the_lock_after_conflicts_in_a_row_until_an_overtaken_one_has_none() {
    let (_cluster, api) = start_cluster_with(|limits| limits.rerun_lock_timeout = Duration::from_secs(60)).await;
    // Returns `None` if the transaction holds the lock, and otherwise the status of its commit after another step.
    let run_transaction = async |sql, step_timeout| {
        let mut transaction = Transaction::new(&api, "a", Some(0));
        transaction.execute(&[sql]).await;
        let mut step = Box::pin(api.transact("a", &[INSERT]));
        let is_overtaken = timeout(step_timeout, &mut step).await.is_ok();
        let status = transaction.commit(&[INSERT]).await.status;
        if !is_overtaken {
            assert_eq!(status, 200);
            step.await.expect_ok();
        }
        is_overtaken.then_some(status)
    };
    let cases = [(COUNT, Some(409)), (COUNT, Some(409)), (COUNT, None), ("SELECT 1", Some(200)), (COUNT, Some(409))];
    for (sql, expected_status) in cases.into_iter().chain([("SELECT 1", Some(200))]) {
        let step_timeout = Duration::from_millis(if expected_status.is_some() { 30_000 } else { 300 });
        assert_eq!(run_transaction(sql, step_timeout).await, expected_status);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn validation_that_exceeds_the_inline_budget_counts_as_one_conflict() {
    // It is slow only in its validation, when `items` has a row.
    const SLOW_COUNT: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n \
        WHERE i < (SELECT count(*) * 1000000 FROM items)) SELECT count(*) FROM n";
    const MAX_LOCK_DURATION: Duration = Duration::from_secs(5);
    let (_cluster, api) = start_cluster_with(|limits| limits.rerun_lock_timeout = Duration::from_secs(60)).await;
    let session_count = AtomicU32::new(0);
    // After two conflicts the step would always wait for the next transaction's lock. A slow step only needs another attempt.
    wait_until(async || {
        let session = format!("session-{}", session_count.fetch_add(1, Ordering::Relaxed));
        api.transact(&session, &["CREATE TABLE items(value)"]).await.expect_ok();
        let [mut first, mut second] = [(); 2].map(|()| Transaction::new(&api, &session, Some(0)));
        first.execute(&[SLOW_COUNT]).await;
        api.transact(&session, &[INSERT]).await.expect_ok();
        first.commit(&[INSERT]).await.expect_error(409, "transaction_conflict");
        let started_at = Instant::now();
        second.execute(&[COUNT]).await;
        api.transact(&session, &[INSERT]).await.expect_ok();
        started_at.elapsed() < MAX_LOCK_DURATION
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_without_a_write_takes_no_step_and_creates_no_session() {
    let (_cluster, api) = start_cluster().await;
    let tables = "SELECT count(*) FROM sqlite_schema";
    for mut transaction in [Transaction::new(&api, "b", None), Transaction::new_read_only(&api, "b")] {
        assert_eq!(transaction.clone().commit(&[tables]).await.expect_ok()["commit"]["lsn"], 0);
        assert_eq!(transaction.query_value(tables).await, 0);
        assert_eq!(transaction.commit(&[]).await.expect_ok()["commit"]["lsn"], 0);
        api.query("b", tables).await.expect_error(404, "not_found");
    }
    assert_eq!(api.get("/v1/sessions").await.json()["sessions"].as_array().unwrap().len(), 1);
    let mut transaction = Transaction::new(&api, "b", None);
    transaction.execute(&["CREATE TABLE items(value)"]).await;
    assert_eq!(transaction.commit(&[INSERT]).await.expect_ok()["commit"]["lsn"], 1);

    // The pooled connection's last statement has changed a row.
    api.transact("b", &[INSERT]).await.expect_ok();
    for mut transaction in [Transaction::new(&api, "b", Some(0)), Transaction::new_read_only(&api, "b")] {
        let (count, lsn) = (transaction.query_value(COUNT).await, api.query("b", COUNT).await.json()["lsn"].take());
        api.transact("b", &[INSERT]).await.expect_ok();
        assert_eq!(transaction.query_value(COUNT).await, count);
        assert_eq!(transaction.commit(&[]).await.expect_ok()["commit"]["lsn"], lsn);
    }
    assert_eq!(Transaction::new_read_only(&api, "b").execute(&[INSERT]).await["error"]["sqlite_code"], 8);
}

#[tokio::test(flavor = "multi_thread")]
async fn drivers_on_one_row_neither_lose_an_update_nor_conflict() {
    let (cluster, api) = start_cluster().await;
    api.transact("a", &["INSERT INTO items VALUES (0)"]).await.expect_ok();
    let increment = async |index: usize| {
        for _ in 0..20 {
            let mut transaction = Transaction::new(&cluster.api(index % 2), "a", None);
            let value = transaction.query_value("SELECT value FROM items").await.as_u64().unwrap();
            transaction.execute(&[&format!("UPDATE items SET value = {}", value + 1)]).await;
            transaction.commit(&[]).await.expect_ok();
        }
    };
    join_all((0..16).map(increment)).await;
    assert_eq!(api.query_value("a", "SELECT value FROM items").await, 320);
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_client_loses_the_lock_and_is_validated_at_its_commit() {
    let (_cluster, api) = start_cluster().await;
    for (conflict_count, sql, status) in [(None, COUNT, 409), (Some(1), COUNT, 409), (Some(u32::MAX), "SELECT 1", 200)]
    {
        let mut transaction = Transaction::new(&api, "a", conflict_count);
        let value = transaction.query_value(sql).await;
        api.transact("a", &[INSERT]).await.expect_ok();
        assert_eq!(transaction.query_value(sql).await, value);
        assert_eq!(transaction.commit(&[INSERT]).await.status, status);
    }
    // One that has read nothing starts from the current state.
    let mut transaction = Transaction::new(&api, "a", Some(1));
    transaction.execute(&[]).await;
    api.transact("a", &[INSERT]).await.expect_ok();
    assert_eq!(transaction.query_value(COUNT).await, 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn function_that_pauses_for_a_second_commits_although_a_batch_arrives_in_every_pause() {
    let (_cluster, api) = start_cluster().await;
    for conflict_count in 0..12 {
        let mut transaction = Transaction::new(&api, "a", Some(conflict_count));
        assert_eq!(transaction.query_value(COUNT).await, conflict_count);
        let mut batch = Box::pin(api.transact("a", &[INSERT]));
        let is_overtaken = timeout(Duration::from_secs(1), &mut batch).await.is_ok();
        let status = transaction.commit(&[INSERT]).await.status;
        if !is_overtaken {
            batch.await.expect_ok();
        }
        if status == 200 {
            return assert_eq!(api.query_value("a", COUNT).await, conflict_count + 2);
        }
    }
    panic!("the function has conflicted in all of its runs");
}

/// The batch waits for at most 5 s. See `journal/bug-slow-function-starves.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the slow function has conflicted")]
async fn known_issue_function_that_pauses_for_over_five_seconds_commits_with_the_longest_lock() {
    let (_cluster, api) = start_cluster().await;
    let mut transaction = Transaction::new(&api, "a", Some(5));
    transaction.execute(&[COUNT]).await;
    if let Ok(reply) = timeout(Duration::from_secs(50), api.transact("a", &[INSERT])).await {
        reply.expect_ok();
    }
    assert_ne!(transaction.commit(&[INSERT]).await.status, 409, "the slow function has conflicted");
}

#[tokio::test(flavor = "multi_thread")]
async fn client_that_keeps_sending_statements_loses_the_lock() {
    let (_cluster, api) = start_cluster().await;
    let mut transaction = Transaction::new(&api, "a", None);
    transaction.execute(&[INSERT]).await;
    let writer = api.clone();
    let write = tokio::spawn(async move { writer.transact("a", &[INSERT]).await });
    wait_until(async || transaction.query_value("SELECT 1").await == 1 && write.is_finished()).await;
    write.await.unwrap().expect_ok();
    transaction.commit(&[]).await.expect_ok();
    assert_eq!(api.query_value("a", COUNT).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn old_states_beyond_the_memory_limit_are_released() {
    let (_cluster, api) = start_cluster_with(|limits| limits.retained_view_memory_bytes = 1 << 20).await;
    api.transact("a", &["CREATE TABLE large AS SELECT randomblob(400000) AS value"]).await.expect_ok();
    let mut readers = [0; 2].map(|_| Transaction::new_read_only(&api, "a"));
    for reader in &mut readers {
        reader.execute(&[COUNT]).await;
    }
    api.transact("a", &[INSERT]).await.expect_ok();
    // The session's share of the limit has room for one state.
    let mut reader_index = 0;
    wait_until(async || {
        reader_index ^= 1;
        let reply = readers[reader_index].send(build_statements(&[COUNT])).await;
        match reply.status {
            200 => assert_eq!(reply.get_first_value(), 0),
            _ => drop(reply.expect_error(410, "transaction_lost")),
        }
        reply.status != 200
    })
    .await;

    let [mut committing, mut reading] = [0; 2].map(|_| Transaction::new(&api, "a", Some(0)));
    committing.execute(&[INSERT]).await;
    reading.execute(&[INSERT]).await;
    api.transact("a", &[INSERT]).await.expect_ok();
    wait_until(async || reading.send(build_statements(&[COUNT])).await.json()["code"] == "transaction_conflict").await;
    // A commit needs only the current state.
    committing.commit(&[]).await.expect_ok();
    assert_eq!(api.query_value("a", COUNT).await, 3);
    assert_eq!(readers[reader_index ^ 1].query_value(COUNT).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn page_misses_and_a_move_to_a_blocking_thread_are_invisible() {
    let (cluster, api) = start_cluster().await;
    api.transact("a", &[&build_bulk_insert(12_000)]).await.expect_ok();
    api.run_maintenance("a", "promote").await;
    for (owner_index, is_overtaken) in [(0, false), (1, true)] {
        cluster.move_session("a", owner_index).await;
        let mut transaction = Transaction::new(&api, "a", Some(0));
        for rowid in (1..12_000).step_by(300) {
            let sql =
                format!("UPDATE items SET value = random() WHERE rowid = {} RETURNING value", rowid + owner_index);
            assert!(transaction.query_value(&sql).await.is_i64());
        }
        transaction.execute(&[&build_bulk_insert(6_000)]).await;
        let sql = format!("SELECT total(value), count(*) FILTER (WHERE value LIKE '{}') FROM items", "_".repeat(300));
        let expected = transaction.execute(&[&sql]).await["results"].take();
        if is_overtaken {
            api.transact("a", &["CREATE TABLE other(value)"]).await.expect_ok();
            api.run_maintenance("a", "promote").await;
            api.run_maintenance("a", "compact").await;
            assert_eq!(transaction.execute(&[&sql]).await["results"], expected);
        }
        transaction.commit(&[]).await.expect_ok();
        assert_eq!(api.query("a", &sql).await.json()["results"], expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn single_statement_of_a_large_transaction_fetches_a_hot_page_on_the_only_worker() {
    let (cluster, api) = start_cluster().await;
    api.transact("a", &[&build_bulk_insert(3_000)]).await.expect_ok();
    api.run_maintenance("a", "checkpoint").await;
    cluster.move_session("a", 0).await;
    let mut transaction = Transaction::new(&api, "a", Some(0));
    transaction.execute(&["CREATE TABLE large AS SELECT zeroblob(10000000)"]).await;
    for rowid in (1..3_000).step_by(300) {
        assert_eq!(
            transaction.query_value(&format!("SELECT length(hex(value)) FROM items WHERE rowid = {rowid}")).await,
            2_000
        );
    }
    transaction.commit(&[]).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn size_and_count_are_bounded() {
    let configure =
        |limits: &mut Limits| (limits.max_transaction_bytes, limits.transaction_memory_bytes) = (1 << 20, 8 << 20);
    let (_cluster, api) = start_cluster_with(configure).await;
    let large = json!({"statements": [{"sql": "SELECT length(?)", "params": ["x".repeat(600_000)]}]});
    let mut transaction = Transaction::new(&api, "a", Some(0));
    assert_eq!(transaction.send(large.clone()).await.get_first_value(), 600_000);
    let reply = transaction.send(large).await.expect_ok();
    assert_eq!((&reply["error"]["code"], reply.get("transaction_id")), (&json!("limit_exceeded"), None));

    let mut transactions = vec![Transaction::new(&api, "a", Some(0)); 32];
    for transaction in &mut transactions {
        transaction.execute(&[]).await;
    }
    let refusal = Transaction::new(&api, "a", Some(0)).send(json!({})).await.expect_error(429, "overloaded");
    assert!(refusal["detail"].as_str().unwrap().ends_with("memory for open transactions"), "{refusal}");
    // A refused request leaves its transaction open.
    transactions[0].send(build_statements(&[INSERT])).await.expect_error(429, "overloaded");
    for transaction in &mut transactions[1..] {
        transaction.send(json!({"end": "rollback"})).await.expect_ok();
    }
    transactions[0].execute(&[INSERT]).await;
    transactions[0].commit(&[]).await.expect_ok();
    assert_eq!(api.query_value("a", COUNT).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn duration_and_idle_time_are_bounded() {
    let (_cluster, api) = start_cluster_with(|limits| limits.max_transaction_duration = Duration::from_secs(1)).await;
    let mut transaction = Transaction::new(&api, "a", None);
    wait_until(async || transaction.execute(&[INSERT]).await["error"]["code"] == "limit_exceeded").await;

    let (_cluster, api) =
        start_cluster_with(|limits| limits.transaction_idle_timeout = Duration::from_millis(50)).await;
    let mut transaction = Transaction::new(&api, "a", None);
    transaction.execute(&[INSERT]).await;
    // A refused request does not count as a use.
    transaction.position["request_index"] = json!(9);
    wait_until(async || transaction.send(json!({})).await.status == 410).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn malformed_request_names_its_cause_and_leaves_the_transaction_open() {
    let (_cluster, api) = start_cluster().await;
    let mut transaction = Transaction::new(&api, "a", Some(0));
    transaction.execute(&[INSERT]).await;
    for (body, expected) in [
        (json!({"deferred_count": 1}), "deferred_count is 1"),
        (json!({"conflict_count": 1}), "conflict_count belongs"),
        (json!({"output": "1"}), "output and workflows belong"),
        (json!({"end": "rollback", "statements": [{"sql": INSERT}]}), "takes no statements"),
        (json!({"end": "abort"}), "unknown variant"),
    ] {
        let problem = transaction.send(body).await.expect_error(400, "invalid_request");
        assert!(problem["detail"].as_str().unwrap().contains(expected), "{problem}");
    }
    let move_to = |other: Transaction| Transaction { position: transaction.position.clone(), ..other };
    move_to(Transaction::new(&api, "b", None)).commit(&[]).await.expect_error(410, "transaction_lost");
    move_to(Transaction::new_read_only(&api, "a")).commit(&[]).await.expect_error(400, "invalid_request");
    for body in [json!({"request_index": 1}), json!({"transaction_id": "x", "request_index": 1})] {
        api.post(&transaction.path, body).await.expect_error(400, "invalid_request");
    }
    transaction.commit(&[]).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn old_states_that_would_fill_the_hot_tier_are_released_except_the_oldest() {
    let (_cluster, api) =
        start_cluster_with(|limits| limits.transaction_idle_timeout = Duration::from_secs(3_600)).await;
    api.send("PUT", "/v1/cluster/hot_budget", None, json!({"hot_budget_bytes": 64 << 20}).to_string())
        .await
        .expect_ok();
    let get_limit = async || api.get("/v1/sessions/a/snapshots").await.expect_ok()["retained_limit_bytes"].clone();
    wait_until(async || get_limit().await == (32 << 20) * 8 / 100).await;
    api.transact("a", &[&build_bulk_insert(700), "CREATE TABLE version AS SELECT 0 AS number"]).await.expect_ok();
    let mut readers = Vec::new();
    for number in 0..20 {
        api.run_maintenance("a", "checkpoint").await;
        readers.push(Transaction::new_read_only(&api, "a"));
        assert_eq!(readers[number].query_value("SELECT number FROM version").await, number);
        let rewrite = ["UPDATE items SET value = randomblob(1000)", "UPDATE version SET number = number + 1"];
        api.transact("a", &rewrite).await.expect_ok();
    }
    wait_until(async || api.get("/v1/cluster").await.expect_ok()["hot_bytes"].as_u64() < Some(9 << 20)).await;
    let mut released_count = 0;
    for (number, reader) in readers.iter_mut().enumerate() {
        let reply = reader.send(build_statements(&["SELECT number FROM version"])).await;
        if number == 0 || reply.status == 200 {
            assert_eq!(reply.get_first_value(), number);
        } else {
            reply.expect_error(410, "transaction_lost");
            released_count += 1;
        }
    }
    assert!(released_count > 0);
}

/// Returns how many transactions of session `a` run `sql` before one is refused, up to 32.
async fn count_admitted_transactions(api: &Api, sql: &str) -> usize {
    for count in 0..32 {
        let reply = Transaction::new(api, "a", Some(0)).send(build_statements(&[sql])).await;
        if reply.status != 200 {
            let refusal = reply.expect_error(429, "overloaded");
            assert!(refusal["detail"].as_str().unwrap().ends_with("memory for open transactions"), "{refusal}");
            return count;
        }
    }
    32
}

#[tokio::test(flavor = "multi_thread")]
async fn open_transactions_are_charged_for_their_parsed_schemas() {
    let (_cluster, api) = start_cluster_with(|limits| {
        (limits.transaction_memory_bytes, limits.transaction_idle_timeout) = (16 << 20, Duration::from_secs(3_600));
    })
    .await;
    let columns = Vec::from_iter((0..100).map(|index| format!("column_{index} DEFAULT ''"))).join(", ");
    let tables = Vec::from_iter((0..100).map(|index| format!("CREATE TABLE table_{index}({columns})")));
    api.transact("a", &Vec::from_iter(tables.iter().map(String::as_str))).await.expect_ok();
    let count = count_admitted_transactions(&api, COUNT).await;
    assert!((1..16).contains(&count), "{count} transactions");
}

#[tokio::test(flavor = "multi_thread")]
async fn open_transactions_are_charged_for_temporary_files_in_memory() {
    let cluster = Cluster::start_with(1, |config| {
        config.pool.temporary_directory = "/dev/null/unusable".into();
        config.limits.transaction_memory_bytes = 256 << 20;
        config.limits.transaction_idle_timeout = Duration::from_secs(3_600);
    });
    let cluster = cluster.await;
    cluster.create_ledger("a", 0).await;
    let sql = "CREATE TEMP TABLE report AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 500) \
               SELECT zeroblob(100000) FROM n";
    assert_eq!(count_admitted_transactions(&cluster.api(0), sql).await, 2);
}

/// The silent transactions ahead of it hold the lock for 75 s in all.
#[tokio::test(flavor = "multi_thread")]
async fn first_run_on_a_contended_session_does_not_wait_for_every_transaction_that_queues_for_the_lock() {
    let (_cluster, api) = start_cluster().await;
    let mut transactions = [(); 4].map(|()| Transaction::new(&api, "a", Some(0)));
    for transaction in &mut transactions {
        transaction.execute(&[COUNT]).await;
    }
    api.transact("a", &[INSERT]).await.expect_ok();
    for transaction in &mut transactions {
        transaction.commit(&[INSERT]).await.expect_error(409, "transaction_conflict");
    }
    let mut begins = tokio::task::JoinSet::new();
    for mut transaction in (0..100).map(|_| Transaction::new(&api, "a", None)) {
        begins.spawn(async move { transaction.execute(&[COUNT]).await });
    }
    for _ in 0..3 {
        begins.join_next().await;
    }
    let mut transaction = Transaction::new(&api, "a", Some(0));
    timeout(Duration::from_secs(40), transaction.execute(&["SELECT 1"])).await.expect("the first run begins");
    transaction.commit(&[]).await.expect_ok();
}
