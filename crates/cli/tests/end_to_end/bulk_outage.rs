//! While bulk storage is down, only work that needs a cold page is affected, and nothing is lost.

use quirelog_client::{Outcome, Statement};
use quirelog_testkit::TestCluster;
use serde_json::json;

use crate::fixture::*;
use crate::load::Ledger;

const DOCUMENT_COUNT: u64 = 3000;
/// Reads every page of the table.
const COLD_STEP: &str = "INSERT INTO audit SELECT count(*) FROM document WHERE length(hex(body)) = 6000";

#[tokio::test]
async fn outage_affects_only_cold_pages_and_an_owner_kill_during_it_loses_nothing() {
    let mut cluster =
        TestCluster::start(|options| options.promotion_threshold = Some(PROMOTION_THRESHOLD_BYTES)).await.unwrap();
    let archive = cluster.client.session("archive");
    execute_sql(&archive, "CREATE TABLE audit (document_count)").await;
    archive.transact(&build_document_insert(DOCUMENT_COUNT)).await.unwrap();
    archive.run_maintenance("promote").await.unwrap();
    wait_for_bulk_packs(&archive).await;
    // The workflow's tables are written after the promotion, so only its step needs cold pages.
    let steps = json!([{"signal": "start", "statements": [Statement::new(COLD_STEP)]}]);
    archive.start_workflow("audit", "sql_script", json!({ "steps": steps })).await.unwrap();
    set_bulk_outage(&cluster, true).await;
    drop_all_caches(&mut cluster).await;

    // This ledger outgrows the promotion threshold during the outage, so its promotions fail.
    let mut ledger = Ledger::create(cluster.client.session("small")).await;
    let mut load = ledger.start_load();
    load.wait_for_steps(1000).await;
    let owner_name = get_owner_name(&ledger.session).await;
    archive.move_to(&owner_name).await.unwrap();
    archive.signal_workflow("audit", "start", json!(null)).await.unwrap();
    cluster.kill_node(&owner_name).unwrap();
    load.wait_for_steps(1000).await;
    load.stop().await;
    ledger.assert_consistent().await;
    assert_eq!(ledger.session.get_status().await.unwrap().bulk_bytes, 0);

    restart_without_cache(&mut cluster, &owner_name);
    cluster.wait_until_ready().await.unwrap();
    // Rebalancing gives the restarted process slots, and a forwarded request whose slot moves has an unknown outcome.
    pin_session(&cluster, archive.id(), &owner_name).await;
    let cold_step = [Statement::new(COLD_STEP)];
    let single_attempt_archive = build_single_attempt_client(&cluster).session("archive");
    let error = single_attempt_archive.transact_with_key("cold", &cold_step).await.unwrap_err();
    assert_eq!((error.code(), error.outcome()), (Some("bulk_unavailable"), Outcome::NotCommitted), "{error}");
    assert!(error.is_retryable());
    let workflow = archive.get_workflow("audit").await.unwrap();
    assert!(["running", "waiting"].contains(&workflow.status.as_str()) && workflow.error.is_null(), "{workflow:?}");

    set_bulk_outage(&cluster, false).await;
    archive.transact_with_key("cold", &cold_step).await.unwrap();
    wait_for_output(&archive, "audit").await;
    assert_eq!(query_rows(&archive, "SELECT * FROM audit").await, [[DOCUMENT_COUNT], [DOCUMENT_COUNT]]);
    assert_verified(&archive).await;
    wait_for_bulk_packs(&ledger.session).await;
    ledger.assert_consistent().await;
    assert_eq!(cluster.take_exited_nodes(), []);
}
