//! A transaction that only reads sees the migrations of an absent session, and does not create it.

use quirelog::{App, Migration};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use crate::harness::{Api, Cluster, build_statements};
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
