//! This release opens the store directory and the bucket in `data/v4`. A change that fails this test breaks existing
//! clusters: see docs/formats.md, and add a new directory instead of rewriting that one.

use std::path::{Path, PathBuf};
use std::time::Duration;

use quirelog_client::Statement;
use quirelog_testkit::{TestCluster, wait_until};
use serde_json::json;

use crate::bucket::assert_bucket_is_exact;
use crate::files::{find_text, replace_directory};
use crate::identity::assert_start_is_refused;
use crate::ledger::Ledger;
use crate::nodes::*;

const STORED_NODES: [&str; 2] = ["store-0", "s3"];
const BULK_ROW_COUNT: u64 = 200;
/// Two such steps follow the bulk rows, for a hot pack and a flushed tail. A last row stays in the Raft log.
const STEP_ROW_COUNT: u64 = 20;
const ROW_COUNT: u64 = BULK_ROW_COUNT + 2 * STEP_ROW_COUNT + 1;

fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/durability/data/v4")
}

async fn start_small_cluster() -> TestCluster {
    start_cluster(1, |options| {
        options.shard_count = Some(1);
        options.server_arguments.push("--retention=100years".into());
        options.store_arguments.push("--flush-size=8KiB".into());
    })
    .await
}

#[tokio::test]
async fn data_of_format_version_4_opens_and_takes_steps() {
    let mut cluster = start_small_cluster().await;
    cluster.kill_all_nodes().unwrap();
    for name in STORED_NODES {
        replace_directory(&get_fixture_directory().join(name), &get_data_directory(&cluster, name));
    }
    remove_witness(&cluster, "store-0");
    STORED_NODES.iter().for_each(|name| cluster.start_node(name).unwrap());
    cluster.wait_until_ready().await.unwrap();
    // The cluster has no identity yet, and must not claim a prefix that lacks its objects.
    set_option(&mut cluster, "server-0", "bulk-prefix", Some("typo"));
    assert_start_is_refused(&mut cluster, "server-0", "bulk objects, but none is there").await;
    set_option(&mut cluster, "server-0", "bulk-prefix", None);
    resume_cluster(&mut cluster).await;

    let mut ledger = Ledger { session: cluster.client.session("acme"), row_count: ROW_COUNT };
    let status = ledger.session.get_status().await.unwrap();
    assert!(status.bulk_bytes > 0 && status.hot_bytes > 0, "{status:?}");
    ledger.assert_intact().await;

    // The stored idempotency key makes the repeated step a duplicate.
    ledger.row_count -= 1;
    ledger.append_rows(1).await;
    assert_eq!(ledger.session.get_status().await.unwrap().lsn, status.lsn);

    ledger.session.signal_workflow("close", "approved", json!(null)).await.unwrap();
    let workflow = ledger.session.wait_for_workflow("close", Duration::from_secs(60)).await.unwrap();
    assert_eq!(workflow.status, "completed", "{workflow:?}");
    let reply = ledger.session.query(&[Statement::new("SELECT stage FROM closing ORDER BY rowid")]).await.unwrap();
    assert_eq!(reply.results[0].rows, [[json!("requested")], [json!("approved")]]);

    ledger.append_rows(STEP_ROW_COUNT).await;
    for operation in ["promote", "compact"] {
        ledger.session.run_maintenance(operation).await.unwrap();
    }
    restart_servers(&mut cluster).await;
    assert_bucket_is_exact(&cluster, &ledger).await;
}

#[tokio::test]
#[ignore = "writes the fixture of a new format version"]
async fn write_fixture() {
    let directory = get_fixture_directory();
    assert!(!directory.exists(), "{} exists and must not be rewritten", directory.display());
    let mut cluster = start_small_cluster().await;
    let mut ledger = Ledger::create(&cluster.client, "acme", BULK_ROW_COUNT).await;
    let script = json!({"steps": [
        {"statements": [{"sql": "CREATE TABLE closing AS SELECT 'requested' AS stage"}]},
        {"signal": "approved", "statements": [{"sql": "INSERT INTO closing VALUES ('approved')"}]},
    ]});
    ledger.session.start_workflow("close", "sql_script", script).await.unwrap();
    wait_until("the workflow waits for its signal", async || {
        (ledger.session.get_workflow("close").await.unwrap().status == "waiting").then_some(())
    })
    .await;
    ledger.promote_packs().await;
    ledger.append_rows(STEP_ROW_COUNT).await;
    ledger.session.run_maintenance("checkpoint").await.unwrap();
    ledger.append_rows(STEP_ROW_COUNT).await;
    ledger.append_rows(1).await;
    stop_node(&mut cluster, "server-0").await;
    stop_node(&mut cluster, "store-0").await;

    // Leaves an address in the cluster map that can never be another process's.
    const UNUSABLE_ADDRESS: &str = "127.0.0.1:0";
    let mut store = cluster.find_node("store-0").unwrap().clone();
    store.command.push(format!("--advertise={UNUSABLE_ADDRESS}"));
    cluster.define_node(store);
    cluster.start_node("store-0").unwrap();
    let store_directory = get_data_directory(&cluster, "store-0");
    wait_until("the log holds the new address", async || find_text(&store_directory, UNUSABLE_ADDRESS).pop()).await;
    for name in STORED_NODES {
        stop_node(&mut cluster, name).await;
        replace_directory(&get_data_directory(&cluster, name), &directory.join(name));
    }
}
