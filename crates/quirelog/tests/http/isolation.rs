//! The output gate, and what one request may cost the others.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::harness::{Api, Cluster, build_bulk_insert, build_statements, wait_until};

const INSERT: &str = "INSERT INTO items VALUES (1)";
const COUNT: &str = "SELECT count(*) FROM items";

#[tokio::test(flavor = "multi_thread")]
async fn nothing_leaves_before_the_state_that_it_saw_is_acknowledged() {
    let cluster = Cluster::start(1).await;
    cluster.create_ledger("a", 0).await;
    cluster.create_ledger("b", 0).await;
    let (api, link) = (cluster.api(0), &cluster.nodes[0].link);
    link.are_replies_held.send_replace(true);
    let spawn_step = |key: &'static str| {
        let api = api.clone();
        tokio::spawn(async move { api.transact_with_key("a", key, &["INSERT INTO items(rowid) VALUES (1)"]).await })
    };
    let step = spawn_step("first");
    wait_until(async || api.get_status("a").await["lsn"] == 2).await;
    let (duplicate, constraint_error) = (spawn_step("first"), spawn_step("second"));
    let query_api = api.clone();
    let query = tokio::spawn(async move { query_api.query("a", COUNT).await });
    for _ in 0..200 {
        assert_eq!(api.query_value("b", COUNT).await, 0);
    }
    assert!([&step, &duplicate, &constraint_error, &query].iter().all(|request| !request.is_finished()));

    link.are_replies_held.send_replace(false);
    assert_eq!(step.await.unwrap().expect_ok(), duplicate.await.unwrap().expect_ok());
    constraint_error.await.unwrap().expect_error(400, "sql_error");
    assert_eq!(query.await.unwrap().get_first_value(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn disconnected_client_leaves_a_whole_step() {
    let cluster = Cluster::start(1).await;
    cluster.create_ledger("a", 0).await;
    let (api, link) = (cluster.api(0), &cluster.nodes[0].link);
    link.are_replies_held.send_replace(true);
    tokio::select! {
        reply = api.transact_with_key("a", "k", &[INSERT, INSERT]) => panic!("reply before acknowledgement: {reply:?}"),
        () = wait_until(async || api.get_status("a").await["lsn"] == 2) => {}
    }
    link.are_replies_held.send_replace(false);
    assert_eq!(api.transact_with_key("a", "k", &[INSERT, INSERT]).await.expect_ok()["lsn"], 2);
    assert_eq!(api.query_value("a", COUNT).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn flooded_session_is_overloaded_while_another_is_served() {
    let cluster = Cluster::start_with(1, |config| config.limits.request_memory_bytes = 512 << 10).await;
    cluster.create_ledger("a", 0).await;
    cluster.create_ledger("b", 0).await;
    let (api, link) = (cluster.api(0), &cluster.nodes[0].link);
    link.are_replies_held.send_replace(true);
    let mut flood: FuturesUnordered<_> = (0..100).map(|_| api.transact("a", &[INSERT])).collect();
    for _ in 0..80 {
        assert_eq!(flood.next().await.unwrap().expect_error(429, "overloaded")["outcome"], "not_committed");
    }
    assert_eq!(api.query_value("b", COUNT).await, 0);

    link.are_replies_held.send_replace(false);
    let committed_count = flood.collect::<Vec<_>>().await.iter().filter(|reply| reply.status == 200).count();
    assert!(committed_count > 0);
    assert_eq!(api.query_value("a", COUNT).await, committed_count);
}

/// A negative `row_count` makes it endless.
fn build_counting_query(row_count: i64) -> String {
    format!("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {row_count}) SELECT count(*) FROM n")
}

/// Returns the query routes of the session `a` and of a new snapshot of it.
#[tokio::test(flavor = "multi_thread")]
async fn steps_that_queue_behind_slow_and_failing_ones_commit_once_each() {
    let cluster = Cluster::start(1).await;
    cluster.create_ledger("a", 0).await;
    let (api, slow_query) = (cluster.api(0), build_counting_query(300_000));
    // Each key is sent twice.
    let send_step = async |index: usize| {
        let (key_index, key) = (index / 2, format!("key-{}", index / 2));
        let last_statement = match key_index % 25 {
            0 => &slow_query,
            1 => "INSERT INTO missing VALUES (1)",
            2 => "SELECT zeroblob(20000)",
            _ => "SELECT 1",
        };
        let reply = api.transact_with_key("a", &key, &[INSERT, last_statement]).await;
        if key_index % 25 == 1 { reply.expect_error(400, "sql_error") } else { reply.expect_ok() }
    };
    let replies = futures::future::join_all((0..200).map(send_step)).await;
    assert!(replies.chunks(2).all(|pair| pair[0] == pair[1]));
    let mut lsns: Vec<_> = replies.iter().step_by(2).filter_map(|reply| reply["lsn"].as_u64()).collect();
    lsns.sort_unstable();
    assert!(lsns.into_iter().eq(2..98));
    assert_eq!(api.query_value("a", COUNT).await, 96);
}

async fn create_query_paths(api: &Api) -> [String; 2] {
    let snapshot = api.send("POST", "/v1/sessions/a/snapshots", None, "").await.expect_ok();
    let snapshot_id = snapshot["snapshot_id"].as_str().unwrap();
    ["/v1/sessions/a/query".into(), format!("/v1/sessions/a/snapshots/{snapshot_id}/query")]
}

/// Asserts that `work` ends before any of the endless queries, which go to `paths` in turn. It then cancels them: their
/// timeout counts CPU time, so a wait for it has no bound on a busy machine.
async fn run_beside_endless_queries(api: &Api, paths: &[String], query_count: usize, work: impl Future<Output = ()>) {
    let send_query = |path| api.post(path, build_statements(&[&build_counting_query(-1)]));
    let mut endless_queries: FuturesUnordered<_> =
        paths.iter().map(String::as_str).cycle().take(query_count).map(send_query).collect();
    tokio::select! {
        biased;
        reply = endless_queries.next() => panic!("an endless query ended before the other requests: {reply:?}"),
        () = work => {}
    }
}

/// They exceed the session's share of the blocking threads, so some first wait for one.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn concurrent_endless_queries_reach_their_timeout_on_a_session_and_on_a_snapshot() {
    let timeout = Duration::from_millis(200);
    let cluster = Cluster::start_with(1, |config| config.limits.sqlite.execution_timeout = timeout).await;
    cluster.create_ledger("a", 0).await;
    let api = cluster.api(0);
    let paths = create_query_paths(&api).await;
    let queries =
        paths.iter().cycle().take(6).map(|path| api.post(path, build_statements(&[&build_counting_query(-1)])));
    for reply in futures::future::join_all(queries).await {
        reply.expect_error(422, "step_timeout");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn endless_queries_of_one_ledger_leave_blocking_threads_for_another() {
    let cluster = Cluster::start_with(1, |config| config.limits.max_blocking_steps = 9).await;
    cluster.create_ledger("a", 0).await;
    cluster.create_ledger("b", 0).await;
    let api = cluster.api(0);
    // These queries exceed the inline budget.
    let run_slow_queries = async {
        for _ in 0..20 {
            assert_eq!(api.query_value("b", &build_counting_query(100_000)).await, 100_000);
        }
    };
    run_beside_endless_queries(&api, &create_query_paths(&api).await, 64, run_slow_queries).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn endless_queries_block_neither_their_own_ledger_nor_the_only_worker() {
    let cluster = Cluster::start(1).await;
    cluster.create_ledger("a", 0).await;
    let api = cluster.api(0);
    let run_steps = async {
        for expected_count in 1..=20 {
            api.transact("a", &[INSERT]).await.expect_ok();
            assert_eq!(api.query_value("a", COUNT).await, expected_count);
        }
    };
    run_beside_endless_queries(&api, &["/v1/sessions/a/query".into()], 2, run_steps).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn step_on_a_blocking_thread_does_not_wait_for_a_bulk_permit_of_its_own_prefetch() {
    let cluster = Cluster::start_with(2, |config| {
        (config.pages.read.bulk.max_requests, config.pages.warm_set_bytes) = (1, 0);
        config.pages.read.bulk.max_demand_limit_factor = 1;
    });
    let cluster = cluster.await;
    cluster.create_ledger("a", 0).await;
    cluster.api(0).transact("a", &[&build_bulk_insert(2_000)]).await.expect_ok();
    cluster.api(0).run_maintenance("a", "promote").await;
    cluster.move_session("a", 1).await;
    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_millis(2));

    // After its cold pages, the first statement exceeds the inline budget. The scans' prefetches are still reading.
    let slow_query = "WITH RECURSIVE n(i) AS (SELECT length(value) FROM items WHERE rowid = 1000 \
                      UNION ALL SELECT i + 1 FROM n WHERE i < 300000) SELECT max(i) FROM n";
    let scans = ["< 501", "> 1500"].map(|range| format!("SELECT sum(length(value)) FROM items WHERE rowid {range}"));
    let reply = cluster.api(1).transact("a", &[slow_query, &scans[0], &scans[1]]).await.expect_ok();
    assert_eq!([0, 1, 2].map(|index| &reply["results"][index]["rows"][0][0]), [300_000, 500_000, 500_000]);
}
