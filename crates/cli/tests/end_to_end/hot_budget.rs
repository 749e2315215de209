//! A full hot tier delays workflows and refuses steps, and both continue once promotion frees space.

use quirelog_client::{Method, Outcome, Request};
use quirelog_testkit::{FaultSettings, TestCluster, read_metric, wait_until};
use serde_json::json;

use crate::fixture::*;

const HOT_BUDGET_BYTES: u64 = 16 << 20;
const ROWS_PER_STEP: u64 = 150;
const WORKFLOW_STEP_COUNT: u64 = 50;

#[tokio::test]
async fn workflow_waits_for_a_full_hot_tier_and_records_no_error() {
    let cluster = TestCluster::start(|options| {
        options.promotion_threshold = Some(PROMOTION_THRESHOLD_BYTES);
        (options.hot_budget, options.shard_count, options.servers) = (Some(HOT_BUDGET_BYTES), Some(1), 1);
    });
    let cluster = cluster.await.unwrap();
    let (session, insert) = (cluster.client.session("large"), build_document_insert(ROWS_PER_STEP));
    set_bulk_outage(&cluster, true).await;
    // The workflow writes more than the budget, so it cannot finish during the outage.
    let steps = vec![json!({ "statements": insert }); WORKFLOW_STEP_COUNT as usize];
    session.start_workflow("import", "sql_script", json!({ "steps": steps })).await.unwrap();

    let single_attempt_session = build_single_attempt_client(&cluster).session("large");
    let mut committed_step_count = 0;
    let error = loop {
        match single_attempt_session.transact(&insert).await {
            Ok(_) => committed_step_count += 1,
            Err(error) => break error,
        }
        let hot_bytes = cluster.client.get_cluster().await.unwrap()["hot_bytes"].as_u64().unwrap();
        assert!(hot_bytes <= HOT_BUDGET_BYTES, "hot_bytes is {hot_bytes}");
    };
    assert_eq!((error.code(), error.outcome()), (Some("hot_tier_full"), Outcome::NotCommitted), "{error}");
    // The workflow's step is ahead of this one in the session's queue, so it has been refused too.
    assert_eq!(single_attempt_session.transact(&insert).await.unwrap_err().code(), Some("hot_tier_full"));
    let workflow = session.get_workflow("import").await.unwrap();
    assert_eq!((workflow.status.as_str(), &workflow.error), ("running", &json!(null)));
    execute_sql(&cluster.client.session("small"), "CREATE TABLE invoice (amount)").await;

    set_bulk_outage(&cluster, false).await;
    wait_for_output(&session, "import").await;
    let expected_row_count = (committed_step_count + WORKFLOW_STEP_COUNT) * ROWS_PER_STEP;
    assert_eq!(query_value(&session, "SELECT count(*) FROM document").await, expected_row_count);
    assert_verified(&session).await;
}

#[tokio::test]
async fn promotion_that_waits_for_bulk_storage_holds_up_no_merge() {
    let cluster = TestCluster::start(|options| {
        (options.promotion_threshold, options.shard_count, options.servers) = (Some(1 << 20), Some(1), 1);
    });
    let cluster = cluster.await.unwrap();
    let slow_settings = FaultSettings { latency_ms: 600_000.0, ..FaultSettings::default() };
    cluster.get_bulk_probe().unwrap().set_faults(slow_settings).await.unwrap();
    let (large, small) = (cluster.client.session("large"), cluster.client.session("small"));
    // These tails are smaller than their pages, so only the shard's list makes either session due.
    for table_index in 0..3 {
        execute_sql(&large, &format!("CREATE TABLE document_{table_index} AS SELECT hex(randomblob(250000))")).await;
    }
    let server_url = &cluster.find_node("server-0").unwrap().url;
    let is_uploading =
        async || (read_metric(server_url, "quirelog_bulk_requests_total").await.unwrap() > 0.0).then_some(());
    wait_until("the large session's upload has started", is_uploading).await;
    execute_sql(&small, "CREATE TABLE document AS SELECT hex(randomblob(300000))").await;

    let small_hot_bytes = small.get_status().await.unwrap().hot_bytes;
    let hot_bytes = cluster.client.get_cluster().await.unwrap()["hot_bytes"].as_u64().unwrap();
    let request = Request::new(Method::PUT, "/v1/cluster/hot_budget");
    cluster.client.send(request.with_body(json!({ "hot_budget_bytes": hot_bytes * 100 / 70 }))).await.unwrap();
    let has_shrunk = async || (small.get_status().await.unwrap().hot_bytes < small_hot_bytes * 3 / 4).then_some(());
    wait_until("the small session is rewritten", has_shrunk).await;
    assert_eq!(cluster.client.get_cluster().await.unwrap()["bulk_bytes"], 0);
    assert_verified(&small).await;
}
