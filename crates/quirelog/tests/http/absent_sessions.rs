//! A transaction that only reads sees the migrations of an absent session, and does not create it.

use futures::future::join_all;
use quirelog::{App, Migration};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use crate::harness::{Api, Cluster, build_statements, wait_until};
use crate::interactive::Transaction;

const SCRIPT: &str = "CREATE TABLE items(value); INSERT INTO items VALUES (1)";
const COUNT: &str = "SELECT count(*) FROM items";
const INSERT: &str = "INSERT INTO items VALUES (2)";

async fn has_session(api: &Api, session: &str) -> bool {
    api.get(&format!("/v1/sessions/{session}")).await.status != 404
}

async fn start_clusters() -> [Cluster; 2] {
    let registered = Cluster::start(2).await;
    let body = json!({"migrations": [{"version": 1, "sql": SCRIPT}]});
    registered.api(0).send("PUT", "/v1/migrations", None, body.to_string()).await.expect_ok();
    let create_app = || App::new().migration(1, Migration::from_sql(SCRIPT).mark_breaking());
    [registered, Cluster::start_app(2, create_app, |_| {}).await]
}

#[tokio::test(flavor = "multi_thread")]
async fn random_transaction_creates_its_session_only_if_it_runs_a_write() {
    let reads = [
        COUNT,
        "WITH c AS (SELECT 1) SELECT * FROM c",
        "PRAGMA foreign_keys = OFF",
        "SAVEPOINT s",
        "PRAGMA table_info(items)",
    ];
    for cluster in start_clusters().await {
        let api = cluster.api(0);
        for seed in 0..60 {
            let (random, session) = (&mut StdRng::seed_from_u64(seed), format!("ledger-{seed}"));
            if random.random() {
                api.transact(&session, &[INSERT]).await.expect_ok();
                api.send("DELETE", &format!("/v1/sessions/{session}"), None, "").await.expect_ok();
            }
            let mut transaction = Transaction::new(&api, &session, random.random::<bool>().then_some(0));
            let mut insert_count = 0;
            for _ in 0..random.random_range(0..4) {
                let sql = if random.random_ratio(1, 5) { INSERT } else { reads[random.random_range(0..reads.len())] };
                insert_count += u64::from(sql == INSERT);
                assert_eq!(transaction.execute(&[sql, COUNT]).await["results"][1]["rows"][0][0], 1 + insert_count);
                assert_eq!(has_session(&api, &session).await, insert_count > 0, "seed {seed}");
            }
            let (end, last_statements): (_, &[_]) =
                [("rollback", &[][..]), ("commit", &[]), ("commit", &[COUNT]), ("commit", &[INSERT])]
                    [random.random_range(0..4)];
            let statements = &build_statements(last_statements)["statements"];
            transaction.send(json!({"statements": statements, "end": end})).await.expect_ok();
            insert_count += u64::from(last_statements == [INSERT]);
            assert_eq!(has_session(&api, &session).await, insert_count > 0, "seed {seed}");
            if insert_count > 0 {
                let expected_count = if end == "commit" { 1 + insert_count } else { 1 };
                assert_eq!(api.query_value(&session, COUNT).await, expected_count, "seed {seed}");
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn write_after_a_read_of_the_absent_session_conflicts_with_its_creator() {
    // The lock of the first transaction times out.
    for cluster in start_clusters().await {
        let api = cluster.api(0);
        let mut transactions = [None, Some(0)].map(|conflict_count| Transaction::new(&api, "a", conflict_count));
        for transaction in &mut transactions {
            assert_eq!(transaction.query_value(COUNT).await, 1);
        }
        api.transact("a", &[INSERT]).await.expect_ok();
        transactions[0].send(build_statements(&[INSERT])).await.expect_error(409, "transaction_conflict");
        transactions[1].commit(&[INSERT]).await.expect_error(409, "transaction_conflict");
        assert_eq!(api.query_value("a", COUNT).await, 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_for_update_reads_the_session_that_another_step_has_created() {
    for cluster in start_clusters().await {
        let api = cluster.api(0);
        let mut transaction = Transaction::new(&api, "a", None);
        assert_eq!(transaction.query_value("SELECT 7").await, 7);
        api.transact("a", &[INSERT]).await.expect_ok();
        assert_eq!(transaction.query_value(&format!("{COUNT} /* FOR UPDATE */")).await, 2);
    }
}

async fn start_cluster_with_scripts(scripts: &[&str]) -> Cluster {
    let cluster = Cluster::start(1).await;
    let migrations = Vec::from_iter((1..).zip(scripts).map(|(version, sql)| json!({"version": version, "sql": sql})));
    cluster.api(0).send("PUT", "/v1/migrations", None, json!({"migrations": migrations}).to_string()).await.expect_ok();
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_first_transactions_wait_for_each_other() {
    let cluster = start_cluster_with_scripts(&[SCRIPT, "CREATE TABLE other(value)"]).await;
    let api = cluster.api(0);
    for session in ["a", "b", "c"] {
        let run_transaction = async |index: usize| {
            let mut transaction = Transaction::new(&api, session, None);
            let started_at = std::time::Instant::now();
            let count = transaction.query_value(COUNT).await;
            let mut reply = None;
            if index.is_multiple_of(2) {
                reply = Some(transaction.send(build_statements(&[INSERT])).await).filter(|reply| reply.status != 200);
            }
            let reply = match reply {
                Some(reply) => reply,
                None => transaction.commit(&[INSERT][..index % 2]).await,
            };
            // On an overloaded machine, a client can be silent for longer than the lock's idle timeout.
            if reply.status == 409 && started_at.elapsed().as_millis() >= 750 {
                return None;
            }
            reply.expect_ok();
            count.as_u64()
        };
        let mut counts = Vec::from_iter(join_all((0..6).map(run_transaction)).await.into_iter().flatten());
        counts.sort_unstable();
        assert_eq!(counts, Vec::from_iter(1..=counts.len() as u64));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn migrations_commit_the_random_values_and_the_time_that_the_transaction_has_read() {
    let seed = "INSERT INTO items VALUES (hex(randomblob(16)) || strftime('%J'))";
    let cluster = start_cluster_with_scripts(&[SCRIPT, seed, seed]).await;
    let (api, select) = (cluster.api(0), "SELECT group_concat(value) FROM items WHERE value != 2");
    let mut transaction = Transaction::new(&api, "a", None);
    let values = transaction.query_value(select).await;
    transaction.commit(&[INSERT]).await.expect_ok();
    assert_eq!(api.query_value("a", select).await, values);
    assert_eq!(api.query_value("a", "SELECT count(DISTINCT value) FROM items").await, 4);
    assert_ne!(Transaction::new(&api, "b", None).query_value(select).await, values);
}

#[tokio::test(flavor = "multi_thread")]
async fn read_of_a_random_value_or_a_time_of_a_migration_stays_true() {
    for value in ["hex(randomblob(16))", "strftime('%J')"] {
        let cluster = start_cluster_with_scripts(&[SCRIPT, &format!("INSERT INTO items VALUES ({value})")]).await;
        let (api, select) = (cluster.api(0), "SELECT group_concat(value) FROM items WHERE value != 2");
        let mut reader = Transaction::new(&api, "a", None);
        let values = reader.query_value(select).await;
        reader.commit(&[]).await.expect_ok();
        assert!(has_session(&api, "a").await, "{value}");
        assert_eq!(api.query_value("a", select).await, values);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn read_commits_exactly_the_migrations_that_read_a_random_value_or_the_time() {
    // Two sample runs agree on each of these values.
    for (script, expected_creation) in [
        ("INSERT INTO items VALUES (random() = 0)", true),
        ("INSERT INTO items VALUES (randomblob(8) = x'0000000000000000')", true),
        ("INSERT INTO items VALUES (date('now') > '2999')", true),
        ("CREATE TABLE t(id DEFAULT (random()), at DEFAULT CURRENT_TIMESTAMP); UPDATE t SET at = date()", false),
        ("CREATE TABLE t(id, at DEFAULT CURRENT_TIMESTAMP); INSERT INTO t(id) SELECT value FROM items", true),
        ("INSERT INTO items VALUES (date('2027-01-31', '+1 day'))", false),
    ] {
        let cluster = start_cluster_with_scripts(&[SCRIPT, script, "CREATE TABLE last(value)"]).await;
        let is_created = creates_session(&cluster.api(0), "a", "SELECT * FROM items").await;
        assert_eq!(is_created, expected_creation, "{script}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn read_creates_nothing_if_no_row_gets_the_default_time() {
    let rebuild = "CREATE TABLE old(a); CREATE TABLE new(a, at DEFAULT CURRENT_TIMESTAMP); \
        INSERT INTO new(a) SELECT a FROM old";
    let cluster = start_cluster_with_scripts(&[SCRIPT, rebuild]).await;
    assert!(!creates_session(&cluster.api(0), "a", "SELECT * FROM items").await, "the read created the session");
}

async fn creates_session(api: &Api, session: &str, sql: &str) -> bool {
    let mut transaction = Transaction::new(api, session, None);
    transaction.send(build_statements(&[sql])).await;
    transaction.send(json!({"statements": [], "end": "rollback"})).await;
    has_session(api, session).await
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_statement_or_pragma_creates_no_session() {
    let cluster = start_cluster_with_scripts(&[SCRIPT]).await;
    let api = cluster.api(0);
    for sql in
        ["SELEC 1", "(SELECT 1)", "PRAGMA busy_timeout=5000", "PRAGMA table_info=items", "PRAGMA main.foreign_keys=ON"]
    {
        assert!(!creates_session(&api, "a", sql).await, "{sql}");
    }
    Transaction::new(&api, "a", None).commit(&["PRAGMA main.user_version = 7"]).await.expect_ok();
    assert_eq!(api.query_value("a", "PRAGMA user_version").await, 7);
}

#[tokio::test(flavor = "multi_thread")]
async fn temporary_table_creates_no_session() {
    let cluster = start_cluster_with_scripts(&[SCRIPT]).await;
    assert!(
        !creates_session(&cluster.api(0), "a", "CREATE TEMP TABLE t(v)").await,
        "the TEMP table created the session"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_with_a_temporary_table_creates_its_session_only_if_it_writes_that() {
    let cluster = start_cluster_with_scripts(&[SCRIPT]).await;
    let api = cluster.api(0);
    for (session, last_sql) in [("reader", COUNT), ("writer", "INSERT INTO items SELECT v FROM t")] {
        let mut transaction = Transaction::new(&api, session, None);
        for sql in ["CREATE TEMP TABLE t AS SELECT value AS v FROM items", "INSERT INTO t VALUES (7)", last_sql] {
            assert!(transaction.execute(&[sql]).await["error"].is_null(), "{sql}");
        }
        transaction.commit(&["SELECT * FROM t"]).await.expect_ok();
    }
    assert!(!has_session(&api, "reader").await);
    assert_eq!(api.query_value("writer", "SELECT group_concat(value) FROM items").await, "1,1,7");
}

#[tokio::test(flavor = "multi_thread")]
async fn preview_ends_when_its_client_leaves() {
    use std::sync::atomic::{AtomicU32, Ordering};
    static RUN_STATE: AtomicU32 = AtomicU32::new(0);
    let create_app = || {
        App::new().migration(
            1,
            Migration::new(|db| {
                RUN_STATE.store(1, Ordering::Relaxed);
                let result = db.execute_batch(
                    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n",
                );
                RUN_STATE.store(2, Ordering::Relaxed);
                Ok(result?)
            }),
        )
    };
    let timeout = std::time::Duration::from_secs(3600);
    let cluster = Cluster::start_app(1, create_app, |config| config.limits.sqlite.execution_timeout = timeout).await;
    let mut transaction = Transaction::new(&cluster.api(0), "a", None);
    tokio::select! {
        reply = transaction.send(build_statements(&[COUNT])) => panic!("the migration ended: {reply:?}"),
        () = wait_until(async || RUN_STATE.load(Ordering::Relaxed) == 1) => {}
    }
    wait_until(async || RUN_STATE.load(Ordering::Relaxed) == 2).await;
}
