//! Transactions whose pages are only in bulk storage.

use std::time::{Duration, Instant};

use serde_json::json;

use crate::harness::{Api, Cluster, HttpReply, build_bulk_insert, build_statements, wait_until};
use crate::interactive::Transaction;

const ROW_COUNT: u32 = 12_000;
/// Exceeds the inline budget before it reads a page.
const SLOW_SQL: &str =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200000) SELECT max(i) FROM n";
const SCAN_SQL: &str = "SELECT sum(length(value)) FROM items";
const INCREMENT_SQL: &str = "UPDATE counter SET n = n + 1 RETURNING n";

/// Node 1 owns `ledger`, whose `items` fill about 200 blocks of bulk storage. Only `counter` and the journal are cached.
async fn start_cold_cluster(latency: Duration) -> Cluster {
    let cluster = Cluster::start_with(2, |config| {
        let bulk = &mut config.pages.read.bulk;
        (bulk.attempt_timeout, bulk.demand_timeout) = (Duration::from_secs(600), Duration::from_secs(600));
        (config.pages.warm_set_bytes, config.limits.max_blocking_steps) = (0, 1);
    });
    let cluster = cluster.await;
    cluster.create_ledger("ledger", 0).await;
    let statements = ["CREATE TABLE counter AS SELECT -1 AS n", &build_bulk_insert(ROW_COUNT)];
    cluster.api(0).transact("ledger", &statements).await.expect_ok();
    cluster.api(0).run_maintenance("ledger", "promote").await;
    cluster.move_session("ledger", 1).await;
    cluster.api(1).transact("ledger", &[INCREMENT_SQL]).await.expect_ok();
    cluster.bulk.config_mut(|config| config.wait_get_per_call = latency);
    cluster
}

/// Every read takes `LATENCY`, so the duration bounds the number of sequential ones. Without the prefetch they are over 50.
#[tokio::test(flavor = "multi_thread")]
async fn statements_of_a_batch_fetch_their_pages_in_parallel() {
    const LATENCY: Duration = Duration::from_millis(300);
    let list_rowids = || (1..=400).map(|index| 1 + index * 7_919 % ROW_COUNT);
    for (route, sql) in [
        ("transactions", "UPDATE items SET value = randomblob(1000) WHERE rowid = ? RETURNING rowid"),
        ("query", "SELECT rowid FROM items WHERE rowid = ?"),
    ] {
        let cluster = start_cold_cluster(LATENCY).await;
        let statements: Vec<_> = list_rowids().map(|rowid| json!({"sql": sql, "params": [rowid]})).collect();
        let (path, started_at) = (format!("/v1/sessions/ledger/{route}"), Instant::now());
        let reply = cluster.api(1).post(&path, json!({"statements": statements})).await.expect_ok();
        let max_round_trip_count = started_at.elapsed().div_duration_f64(LATENCY);
        assert!(list_rowids().enumerate().all(|(index, rowid)| reply["results"][index]["rows"] == json!([[rowid]])));
        assert!(max_round_trip_count < 30.0, "up to {max_round_trip_count} round trips for {route}");
    }
}

/// The migrations ran while the ledger grew, so the leaves of its schema and statistics are far apart.
#[tokio::test(flavor = "multi_thread")]
async fn open_of_an_imported_ledger_reads_its_schema_without_bulk_storage() {
    let cluster = Cluster::start_with(2, |config| config.pages.warm_set_bytes = 256 << 10).await;
    cluster.create_ledger("source", 0).await;
    for index in 0..8 {
        let migration = format!("CREATE TABLE table_{index}(column_{})", "x".repeat(3_000));
        cluster.api(0).transact("source", &[&build_bulk_insert(1_500), &migration]).await.expect_ok();
    }
    let create_index = ["CREATE TABLE account(name UNIQUE)", "INSERT INTO account VALUES ('cash')"];
    cluster.api(0).transact("source", &create_index).await.expect_ok();
    cluster.api(0).transact("source", &["ANALYZE", &build_bulk_insert(1_500)]).await.expect_ok();
    let file = cluster.api(0).get("/v1/sessions/source/database").await.body;
    cluster.api(0).send("PUT", "/v1/sessions/ledger/database?engine_state=drop", None, file).await.expect_ok();
    let owner_index = usize::from(cluster.api(0).get_status("ledger").await["owner"] == "server-0");
    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_secs(600));
    cluster.move_session("ledger", owner_index).await;
    assert!(cluster.api(0).get_status("ledger").await["uncached_bytes"].as_u64() > Some(8 << 20));
    assert_eq!(cluster.api(0).query_value("ledger", "SELECT count(*) FROM sqlite_stat1").await, 2);
}

/// Each index has about 12 blocks. A run that ended at its first miss would read their leaves in turn.
#[tokio::test(flavor = "multi_thread")]
async fn one_insert_reads_the_leaves_of_its_indexes_in_parallel() {
    const LATENCY: Duration = Duration::from_millis(500);
    let cluster = Cluster::start_with(2, |config| config.pages.warm_set_bytes = 256 << 10).await;
    cluster.create_ledger("ledger", 0).await;
    let columns = Vec::from_iter((0..12).map(|index| format!("key_{index} UNIQUE"))).join(", ");
    let repeat_value = |value| [value; 12].join(", ");
    let insert_rows = format!(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000) \
         INSERT INTO invoice SELECT {} FROM n",
        repeat_value("randomblob(32)")
    );
    cluster.api(0).transact("ledger", &[&format!("CREATE TABLE invoice({columns})"), &insert_rows]).await.expect_ok();
    cluster.api(0).run_maintenance("ledger", "promote").await;
    cluster.move_session("ledger", 1).await;
    cluster.api(1).transact("ledger", &["INSERT INTO items VALUES (1)"]).await.expect_ok();
    cluster.bulk.config_mut(|config| config.wait_get_per_call = LATENCY);

    let (insert, started_at) = (format!("INSERT INTO invoice VALUES ({})", repeat_value("x'80'")), Instant::now());
    cluster.api(1).transact("ledger", &[&insert]).await.expect_ok();
    let max_round_trip_count = started_at.elapsed().div_duration_f64(LATENCY);
    assert!((1.0..8.0).contains(&max_round_trip_count), "up to {max_round_trip_count} round trips");
    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::ZERO);
    cluster.api(1).transact("ledger", &[&insert]).await.expect_error(400, "sql_error");
    assert_eq!(cluster.api(1).query_value("ledger", "PRAGMA integrity_check").await, "ok");
}

/// The index has about 200 blocks, and the batch needs nearly all of them. Node 1 has never seen the session.
#[tokio::test(flavor = "multi_thread")]
async fn batch_of_inserts_with_random_keys_reads_a_cold_index_in_parallel() {
    const LATENCY: Duration = Duration::from_millis(300);
    let cluster = Cluster::start_with(2, |config| config.pages.warm_set_bytes = 0).await;
    cluster.create_ledger("ledger", 0).await;
    let insert_rows = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000) \
        INSERT INTO invoice SELECT randomblob(100) FROM n";
    let statements = ["CREATE TABLE invoice(id PRIMARY KEY) WITHOUT ROWID", insert_rows];
    cluster.api(0).transact("ledger", &statements).await.expect_ok();
    cluster.api(0).run_maintenance("ledger", "promote").await;
    cluster.move_session("ledger", 1).await;
    assert!(cluster.api(1).get_status("ledger").await["uncached_bytes"].as_u64() > Some(8 << 20));
    cluster.bulk.config_mut(|config| config.wait_get_per_call = LATENCY);

    let statements: Vec<_> = (0..1_000_u32)
        .map(|index| format!("INSERT INTO invoice VALUES (x'{:08x}')", index.wrapping_mul(2_654_435_761)))
        .collect();
    let started_at = Instant::now();
    cluster.api(1).transact("ledger", &Vec::from_iter(statements.iter().map(String::as_str))).await.expect_ok();
    let max_round_trip_count = started_at.elapsed().div_duration_f64(LATENCY);
    assert!(max_round_trip_count < 80.0, "up to {max_round_trip_count} round trips");
    assert_eq!(cluster.api(1).query_value("ledger", "SELECT count(*) FROM invoice").await, 101_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn long_step_does_not_hold_the_session_while_it_waits_for_bulk_storage() {
    assert_step_overtakes(async |api| api.transact("ledger", &[SLOW_SQL, SCAN_SQL]).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn interactive_transaction_does_not_hold_the_session_while_it_waits_for_bulk_storage() {
    let statements = build_statements(&[SLOW_SQL, SCAN_SQL]);
    assert_step_overtakes(async |api| Transaction::new(api, "ledger", None).send(statements).await).await;
}

/// Without `wake_read_bytes`, the ledger is read as in a mass wake that has no room for its whole read.
#[tokio::test(flavor = "multi_thread")]
async fn interactive_transaction_does_not_hold_a_small_offloaded_session_while_it_waits_for_bulk_storage() {
    let cluster = Cluster::start_with(2, |config| {
        let bulk = &mut config.pages.read.bulk;
        (bulk.attempt_timeout, bulk.demand_timeout) = (Duration::from_secs(600), Duration::from_secs(600));
        (config.pages.warm_set_bytes, config.pages.read.wake_read_bytes) = (0, 0);
    });
    let cluster = cluster.await;
    cluster.create_ledger("ledger", 0).await;
    let statements = ["CREATE TABLE counter AS SELECT 7 AS n", &build_bulk_insert(2_000)];
    cluster.api(0).transact("ledger", &statements).await.expect_ok();
    cluster.api(0).run_maintenance("ledger", "offload").await;
    cluster.move_session("ledger", 1).await;
    let api = cluster.api(1);
    let (mut first, mut second) = (Transaction::new(&api, "ledger", None), Transaction::new(&api, "ledger", None));
    assert_eq!(first.query_value("SELECT n FROM counter").await, 7);
    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_secs(600));
    let read_counter = tokio::time::timeout(Duration::from_secs(120), second.query_value("SELECT n FROM counter"));
    tokio::select! {
        biased;
        reply = first.send(build_statements(&[SCAN_SQL])) => panic!("the cold statement ended: {reply:?}"),
        value = read_counter => assert_eq!(value.unwrap(), 7),
    }
}

/// `send_cold_request` must wait for bulk storage on a blocking thread.
async fn assert_step_overtakes(send_cold_request: impl AsyncFnOnce(&Api) -> HttpReply) {
    let cluster = start_cold_cluster(Duration::from_secs(600)).await;
    cluster.create_ledger("other", 1).await;
    let api = cluster.api(1);
    let is_only_thread_taken =
        async || tokio::time::timeout(Duration::from_secs(1), api.transact("other", &[SLOW_SQL])).await.is_err();
    let commit_other_step = async {
        wait_until(is_only_thread_taken).await;
        // An attempt that the kernel preempts exceeds the inline budget, and then waits for the only thread too.
        loop {
            let attempt = api.transact_with_key("ledger", "increment", &[INCREMENT_SQL]);
            if let Ok(reply) = tokio::time::timeout(Duration::from_secs(1), attempt).await {
                break reply.get_first_value();
            }
        }
    };
    tokio::select! {
        biased;
        reply = send_cold_request(&api) => panic!("the cold step ended: {reply:?}"),
        value = tokio::time::timeout(Duration::from_secs(120), commit_other_step) => assert_eq!(value.unwrap(), 1),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn long_step_that_others_overtake_runs_again_and_loses_no_update() {
    let cluster = start_cold_cluster(Duration::from_millis(100)).await;
    let api = cluster.api(1);
    let long_step = tokio::spawn({
        let api = api.clone();
        async move { api.transact("ledger", &[INCREMENT_SQL, SLOW_SQL, SCAN_SQL]).await.expect_ok() }
    });
    let mut values = Vec::new();
    while !long_step.is_finished() {
        values.push(api.transact("ledger", &[INCREMENT_SQL]).await.get_first_value().as_u64().unwrap());
    }
    let results = &long_step.await.unwrap()["results"];
    assert_eq!(results[2]["rows"][0][0], 1_000 * ROW_COUNT);
    values.push(results[0]["rows"][0][0].as_u64().unwrap());
    values.sort_unstable();
    assert_eq!(values, Vec::from_iter(1..=values.len() as u64));
    assert_eq!(api.query_value("ledger", "SELECT n FROM counter").await, values.len());
}
