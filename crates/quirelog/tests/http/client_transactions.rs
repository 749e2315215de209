//! The Rust client's `run_transaction`, over the stream and over HTTP.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use futures::FutureExt;
use quirelog_client::api::transaction::{WorkflowActions, WorkflowSignal};
use quirelog_client::{Client, ClientOptions, Error, Outcome, Session, Statement, Transaction, TransactionOptions};
use serde_json::json;

use crate::harness::Cluster;

const INSERT: &str = "INSERT INTO items VALUES (1)";
const COUNT: &str = "SELECT count(*) FROM items";

async fn start_cluster(uses_stream: bool) -> (Cluster, Session) {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    let options = ClientOptions { uses_stream, ..ClientOptions::default() };
    let session = Client::with_options([cluster.api(0).url], options).unwrap().session("a");
    (cluster, session)
}

#[tokio::test(flavor = "multi_thread")]
async fn function_runs_again_after_a_conflict_and_after_a_failover() {
    for uses_stream in [false, true] {
        let (cluster, session) = start_cluster(uses_stream).await;
        let (cluster, run_count) = (&cluster, &AtomicU32::new(0));
        let result = session.run_transaction(|transaction| async move {
            let count = transaction.query_value(Statement::new(COUNT)).await?;
            match run_count.fetch_add(1, Relaxed) {
                0 => drop(cluster.api(0).transact("a", &[INSERT]).await.expect_ok()),
                1 => cluster.move_session("a", 0).await,
                _ => {}
            }
            // The function's own handling of the error must not hide the failover.
            drop(transaction.execute(Statement::new("INSERT INTO items VALUES (?)").bind(count.clone())).await);
            Ok::<_, Error>(count)
        });
        assert_eq!((result.await.unwrap(), run_count.load(Relaxed)), (json!(1), 3));
        assert_eq!(cluster.api(0).query_value("a", COUNT).await, 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn functions_on_one_row_lose_no_update() {
    let (cluster, session) = start_cluster(true).await;
    cluster.api(0).transact("a", &["INSERT INTO items VALUES (0)"]).await.expect_ok();
    let increment = async |_| {
        for _ in 0..50 {
            let result = session.run_transaction(|transaction| async move {
                let value = transaction.query_value(Statement::new("SELECT value FROM items")).await?;
                transaction.defer_statement(Statement::new("UPDATE items SET value = ? + 1").bind(value));
                Ok::<_, Error>(())
            });
            result.await.unwrap();
        }
    };
    futures::future::join_all((0..16).map(increment)).await;
    assert_eq!(cluster.api(0).query_value("a", "SELECT value FROM items").await, 800);
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_commits_after_an_error_of_the_function_a_rollback_or_a_cancelled_request() {
    let (cluster, session) = start_cluster(true).await;
    for case_index in 0..4 {
        let result = session.run_transaction(|transaction| async move {
            transaction.execute(Statement::new(INSERT)).await?;
            match case_index {
                0 => drop(transaction.execute(Statement::new("SELECT * FROM absent")).await?),
                1 => drop(transaction.execute(Statement::new(INSERT).expect_changes(2)).await),
                2 => transaction.defer_statement(Statement::new("INSERT INTO items VALUES (?)").bind(f64::NAN)),
                _ => {
                    let sql = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 1e6) SELECT max(i) FROM n";
                    assert!(transaction.execute(Statement::new(sql)).now_or_never().is_none());
                }
            }
            Ok::<_, Error>(())
        });
        assert_eq!(result.await.unwrap_err().outcome(), Outcome::NotCommitted);
    }
    let escaped = session.run_read_only_transaction(|transaction| async move {
        transaction.execute(Statement::new(INSERT)).await.unwrap_err();
        assert_eq!(transaction.query_value(Statement::new(COUNT)).await?, 0);
        Ok::<_, Error>(transaction)
    });
    let Err(error) = escaped.await.unwrap().execute(Statement::new(COUNT)).await else { panic!("it has ended") };
    assert!(error.to_string().ends_with("its function has returned"), "{error}");
    assert_eq!(cluster.api(0).query("a", COUNT).await.json()["lsn"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeat_with_a_key_returns_the_first_result() {
    let (cluster, session) = start_cluster(true).await;
    let insert_first = |transaction: Transaction| async move {
        let count = transaction.query_value(Statement::new(COUNT)).await?;
        assert_eq!(count, 0, "the repeat stops at its first statement");
        transaction.defer_statement(Statement::new(INSERT));
        Ok::<_, Error>(u64::MAX)
    };
    for _ in 0..2 {
        assert_eq!(session.run_transaction_with_key("key", insert_first).await.unwrap(), u64::MAX);
    }
    let result = session.run_transaction_with_key("key", |_| async { Ok::<_, Error>(String::new()) }).await;
    assert_eq!(result.unwrap_err().code(), Some("idempotency_conflict"));
    assert_eq!(cluster.api(0).query_value("a", COUNT).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn more_deferred_statements_than_one_request_takes_commit_with_a_workflow() {
    let (cluster, session) = start_cluster(true).await;
    let insert_rows = |transaction: Transaction| async move {
        (0..120_000)
            .for_each(|value| transaction.defer_statement(Statement::new("INSERT INTO items VALUES (?)").bind(value)));
        transaction.start_workflow("w", "sql_script", json!({"steps": [{"signal": "first"}, {"signal": "second"}]}));
        transaction.signal_workflow("w", "first", json!(null));
        Ok::<_, Error>(())
    };
    let spawned_session = session.clone();
    tokio::spawn(async move { spawned_session.run_transaction(insert_rows).await }).await.unwrap().unwrap();
    assert_eq!(cluster.api(0).query_value("a", "SELECT count(*) FROM items WHERE value = rowid - 1").await, 120_000);
    let signal = WorkflowSignal { id: "w".into(), name: "second".into(), payload: None };
    let workflows = WorkflowActions { signal: vec![signal], ..WorkflowActions::default() };
    let options = TransactionOptions { workflows: Some(&workflows), ..TransactionOptions::default() };
    session.transact_with_options(options, &[Statement::new(INSERT)]).await.unwrap();
    assert_eq!(cluster.api(0).get("/v1/sessions/a/workflows/w?wait_ms=50000").await.json()["status"], "completed");
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_index_counts_only_the_statements_of_its_batch() {
    let (_cluster, session) = start_cluster(true).await;
    let result = session.run_transaction(|transaction| async move {
        transaction.defer_statement(Statement::new(INSERT));
        transaction.execute_batch(vec![Statement::new(INSERT), Statement::new("SELECT * FROM absent")]).await
    });
    let Err(Error::Problem(problem)) = result.await else { panic!("the batch has no SQL error") };
    assert_eq!(problem.statement_index, Some(1));
}
