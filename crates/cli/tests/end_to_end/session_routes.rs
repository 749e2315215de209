//! Snapshots, clone, import, delete and cancellation on a tiered session.

use std::time::Duration;

use quirelog_client::Statement;
use quirelog_testkit::wait_until;
use serde_json::json;

use crate::fixture::*;

const DIGEST_QUERY: &str = "SELECT count(*), max(body), sum(unicode(hex(substr(body, -1))) * rowid) FROM document";

#[tokio::test]
async fn copies_and_snapshots_outlive_their_source_and_deletion_frees_both_tiers() {
    let mut cluster = start_tiering_cluster(|options| options.servers = 2).await;
    let [source, cloned, imported] = ["source", "cloned", "imported"].map(|id| cluster.client.session(id));
    source.transact(&build_document_insert(3000)).await.unwrap();
    wait_for_bulk_packs(&source).await;
    source.transact(&build_document_insert(5)).await.unwrap();
    let expected = source.query(&[Statement::new(DIGEST_QUERY)]).await.unwrap();

    let snapshot_id = source.create_snapshot(Duration::from_secs(600)).await.unwrap().snapshot_id;
    source.clone_to(cloned.id()).await.unwrap();
    imported
        .import_with(source.export().await.unwrap().bytes().await.unwrap(), quirelog_client::EngineState::Keep)
        .await
        .unwrap();
    execute_sql(&source, "UPDATE document SET body = zeroblob(3000)").await;
    for operation in ["promote", "compact", "cleanup"] {
        source.run_maintenance(operation).await.unwrap();
    }
    source.delete().await.unwrap();
    drop_all_caches(&mut cluster).await;

    assert_eq!(source.query_snapshot(&snapshot_id, &[Statement::new(DIGEST_QUERY)]).await.unwrap(), expected);
    source.release_snapshot(&snapshot_id).await.unwrap();
    for copy in [cloned, imported] {
        assert_eq!(query_rows(&copy, DIGEST_QUERY).await, expected.results[0].rows);
        assert_verified(&copy).await;
        copy.delete().await.unwrap();
    }
    wait_until("both tiers are empty", async || {
        let status = cluster.client.get_cluster().await.unwrap();
        (status["hot_bytes"] == 0 && status["bulk_bytes"] == 0).then_some(())
    })
    .await;
    if let Ok(probe) = cluster.get_bulk_probe() {
        wait_until("no object is left", async || (probe.get_stats().await.unwrap().object_count == 0).then_some(()))
            .await;
    }
}

#[tokio::test]
async fn cancel_request_waits_until_the_workflow_has_finished() {
    let cluster = start_tiering_cluster(|options| (options.servers, options.stores) = (1, Some(1))).await;
    let session = cluster.client.session("acme");
    let input = json!({"steps": [{"signal": "approval", "statements": []}]});
    session.start_workflow("close", "sql_script", input).await.unwrap();
    let request = session.build_workflow_request(quirelog_client::Method::POST, "close", "/cancel?wait_ms=60000");
    let workflow: quirelog_client::Workflow = cluster.client.call(request.unwrap()).await.unwrap();
    assert_eq!(workflow.status, "cancelled");
}
