//! Random idempotency keys and pruning on a session whose journal is in bulk storage.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde_json::Value;

use crate::harness::{Api, Cluster, build_bulk_insert, wait_until};
use crate::restore::{edit_file, export_session, import_session};

const RETENTION_MS: u64 = 45 * 86_400_000;
/// Adds 30,000 journal rows of 300 bytes, and index entries at scattered positions.
const AGING_SQL: &str = "
    WITH RECURSIVE n(i) AS (SELECT 100 UNION ALL SELECT i + 1 FROM n WHERE i < 30099)
    INSERT INTO _quirelog_journal SELECT i, unixepoch() * 1000, 'transaction', i, 0, randomblob(300) FROM n;
    INSERT INTO _quirelog_keys SELECT -1 - lsn * 86980551294885 % (1 << 47), lsn FROM _quirelog_journal WHERE lsn >= 100;";

async fn run_keyed_steps(api: &Api, session: &str, key_indexes: Range<u32>) -> Vec<Value> {
    let mut lsns = Vec::new();
    for index in key_indexes {
        let reply = api.transact_with_key(session, &format!("key-{index}"), &["SELECT 1"]).await.expect_ok();
        lsns.push(reply["lsn"].clone());
    }
    lsns
}

/// Node 0 owns `ledger`, whose first 10 keys were stored without filters. Returns the LSNs of its keys.
async fn start_aged_cluster() -> (Cluster, Vec<Value>) {
    let cluster = Cluster::start_with(2, |config| {
        let bulk = &mut config.pages.read.bulk;
        (bulk.attempt_timeout, bulk.demand_timeout) = (Duration::from_secs(600), Duration::from_secs(600));
    });
    let (cluster, mut lsns) = (cluster.await, Vec::new());
    let api = cluster.api(0);
    cluster.create_ledger("young", 0).await;
    api.transact("young", &[&build_bulk_insert(10)]).await.expect_ok();
    lsns.extend(run_keyed_steps(&api, "young", 0..10).await);
    let file = edit_file(&export_session(&api, "young").await, AGING_SQL);
    import_session(&api, "ledger", "?engine_state=keep", file).await.expect_ok();
    cluster.move_session("ledger", 0).await;
    lsns.extend(run_keyed_steps(&api, "ledger", 10..1_500).await);
    (cluster, lsns)
}

#[tokio::test(flavor = "multi_thread")]
async fn steps_with_new_random_keys_wait_for_no_cold_page_while_the_journal_is_pruned() {
    const MAX_COLD_STEP_COUNT: usize = 4;
    let (cluster, _) = start_aged_cluster().await;
    cluster.api(0).run_maintenance("ledger", "promote").await;
    cluster.move_session("ledger", 1).await;
    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_secs(600));
    cluster.clock.offset_ms.store(2 * RETENTION_MS, Ordering::Relaxed);
    let api = cluster.api(1);
    let steps = stream::iter(2_000..2_400).map(|index| run_keyed_steps(&api, "ledger", index..index + 1));
    // A false positive of a filter reads the index, and so never ends.
    assert_eq!(steps.buffer_unordered(MAX_COLD_STEP_COUNT + 1).take(400 - MAX_COLD_STEP_COUNT).count().await, 396);
}

#[tokio::test(flavor = "multi_thread")]
async fn starts_with_random_keys_write_few_existing_pages() {
    const BODY: &str = r#"{"name": "sql_script", "input": {"steps": [{"statements": [{"sql": "SELECT 1"}]}]}}"#;
    let (cluster, _) = start_aged_cluster().await;
    let api = cluster.api(0);
    let old_file = export_session(&api, "ledger").await;
    for index in 0..300 {
        let (path, key) = (format!("/v1/sessions/ledger/workflows/{index}"), format!("start-{index}"));
        api.send("PUT", &path, Some(&key), BODY).await.expect_ok();
    }
    let new_file = export_session(&api, "ledger").await;
    let page_count = old_file.chunks(4_096).zip(new_file.chunks(4_096)).filter(|(old, new)| old != new).count();
    // The index of keys has over 100 pages, any of which may be cold.
    assert!(page_count < 60, "300 starts changed {page_count} existing pages");
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_behind_filters_survive_a_move_and_a_restore_until_they_are_pruned() {
    let (cluster, lsns) = start_aged_cluster().await;
    let api = cluster.api(1);
    assert_eq!(api.query_value("ledger", "SELECT max(last_position) FROM _quirelog_key_filters").await, -1);
    cluster.move_session("ledger", 1).await;
    let file = export_session(&api, "ledger").await;
    import_session(&api, "copy", "?engine_state=keep", file.clone()).await.expect_ok();
    for session in ["ledger", "copy"] {
        assert_eq!(run_keyed_steps(&api, session, 0..1_500).await, lsns, "{session}");
    }

    for sql in ["SET bits = x'00'", "SET pending = x'00'", "SET last_position = 5 WHERE last_position = -1"] {
        let file = edit_file(&file, &format!("UPDATE _quirelog_key_filters {sql}"));
        let problem =
            import_session(&api, "edited", "?engine_state=keep", file).await.expect_error(400, "invalid_database");
        assert!(problem["detail"].as_str().unwrap().contains("_quirelog_key_filters has an invalid row"), "{problem}");
    }

    cluster.clock.offset_ms.store(2 * RETENTION_MS, Ordering::Relaxed);
    run_keyed_steps(&api, "ledger", 2_000..2_130).await;
    let find_first_lsn = async || api.query_value("ledger", "SELECT min(lsn) FROM _quirelog_journal").await;
    wait_until(async || find_first_lsn().await.as_u64() > Some(300)).await;
    assert!(run_keyed_steps(&api, "ledger", 0..1).await[0].as_u64() > lsns[1_499].as_u64());
}
