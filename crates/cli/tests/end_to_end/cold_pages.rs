//! Steps that need pages from bulk storage.

use quirelog_client::Statement;
use quirelog_testkit::{FaultSettings, TestCluster, read_metric, wait_until};

use crate::fixture::*;

const DEMAND_READS: &str = r#"quirelog_bulk_requests_in_flight{priority="demand"}"#;

#[tokio::test]
async fn transaction_that_misses_several_bulk_pages_is_counted_once() {
    let mut cluster = start_tiering_cluster(|options| options.servers = 1).await;
    let [archive, small] = ["archive", "small"].map(|id| cluster.client.session(id));
    for (session, row_count, operation) in [(&archive, 1000, "promote"), (&small, 10, "checkpoint")] {
        session.transact(&build_document_insert(row_count)).await.unwrap();
        session.run_maintenance(operation).await.unwrap();
    }
    // Misses on a blocking thread are not counted, and on a busy machine any query can move to one. A query has no
    // prefetch, which could load a page before the transaction misses it.
    let bulk_miss_count = wait_until("both queries run inline", async || {
        drop_all_caches(&mut cluster).await;
        for session in [&archive, &small] {
            query_rows(session, "SELECT hex(body) FROM document WHERE rowid IN (5, 300, 600)").await;
        }
        let url = &cluster.find_node("server-0").unwrap().url;
        let count = read_metric(url, "quirelog_transactions_with_bulk_miss_total").await.unwrap();
        (read_metric(url, "quirelog_blocking_transactions_total").await.unwrap() == 0.0).then_some(count)
    });
    assert_eq!(bulk_miss_count.await, 1.0);
}

async fn assert_cold_pages_are_fetched_at_the_same_time(first_sql: &str) {
    let cluster = TestCluster::start(|options| options.promotion_threshold = Some(PROMOTION_THRESHOLD_BYTES));
    let mut cluster = cluster.await.unwrap();
    let session = cluster.client.session("archive");
    session.transact(&build_document_insert(1000)).await.unwrap();
    session.run_maintenance("promote").await.unwrap();
    drop_all_caches(&mut cluster).await;
    // Slots still return to the restarted processes, and a new owner would miss the journal's pages first.
    pin_session(&cluster, session.id(), "server-0").await;
    // This loads the journal's pages, so the first miss of the next step is in one of its statements.
    execute_sql(&session, "SELECT 1").await;
    // No read completes until the test has counted them.
    let probe = cluster.get_bulk_probe().unwrap();
    probe.set_faults(FaultSettings { latency_ms: 600_000.0, ..FaultSettings::default() }).await.unwrap();

    let update = |index| Statement::new("UPDATE document SET body = ?1 WHERE rowid = ?1 * 100").bind(index);
    let statements: Vec<_> = [Statement::new(first_sql)].into_iter().chain((1..=8).map(update)).collect();
    // One read and its hedge would be two requests.
    let wait_for_reads = wait_until("three reads are in flight", async || {
        let owner = cluster.find_node(&get_owner_name(&session).await).ok()?;
        (read_metric(&owner.url, DEMAND_READS).await.ok()? >= 3.0).then_some(())
    });
    let release_reads = async {
        wait_for_reads.await;
        probe.set_faults(FaultSettings::default()).await.unwrap();
    };
    let (reply, ()) = tokio::join!(session.transact(&statements), release_reads);
    reply.unwrap();
    assert_eq!(query_value(&session, "SELECT sum(body) FROM document WHERE typeof(body) = 'integer'").await, 36);
}

#[tokio::test]
async fn cold_pages_of_different_statements_are_fetched_at_the_same_time() {
    assert_cold_pages_are_fetched_at_the_same_time("SELECT 1").await;
}

/// On a busy machine any step can exceed the inline budget before its first miss.
#[tokio::test]
async fn step_on_a_blocking_thread_also_fetches_its_cold_pages_at_the_same_time() {
    let slow_query =
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 300000) SELECT max(i) FROM n";
    assert_cold_pages_are_fetched_at_the_same_time(slow_query).await;
}
