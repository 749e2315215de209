//! For the retention after a delete, a keyed write or a workflow start for that id needs `Quirelog-Bound-Sequence`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use quirelog::App;
use quirelog_format::{ClusterId, SessionId};
use quirelog_protocol::Store;
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{Command, Ownership, Query, Reply};
use quirelog_state::MemoryStore;
use serde_json::json;

use crate::backup_fixture::BackupCluster;
use crate::harness::{Api, Cluster, HttpReply, build_bulk_insert, build_statements, wait_until};

const CREATE: &str = "CREATE TABLE IF NOT EXISTS items(value)";
const INSERT: &str = "INSERT INTO items VALUES (1)";
const SESSION_PATH: &str = "/v1/sessions/a";
const DAY_MS: u64 = 86_400_000;
const RETENTION_MS: u64 = 45 * DAY_MS;

async fn delete_session(api: &Api) {
    api.send("DELETE", SESSION_PATH, None, "").await.expect_ok();
}

async fn send_keyed_insert(api: &Api) -> HttpReply {
    api.transact_with_key("a", "key", &[CREATE, INSERT]).await
}

/// Returns the header that the refusal tells the client to add.
#[track_caller]
fn expect_refusal(reply: HttpReply) -> (String, String) {
    let problem = reply.expect_error(409, "idempotency_conflict");
    assert_eq!(problem["outcome"], "not_committed");
    let (_, advice) = problem["detail"].as_str().unwrap().split_once("-H '").unwrap();
    let (name, value) = advice.split_once('\'').unwrap().0.split_once(": ").unwrap();
    (name.to_owned(), value.to_owned())
}

#[tokio::test(flavor = "multi_thread")]
async fn refusal_names_the_header_with_which_a_write_commits_once_in_the_next_incarnation() {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    let statements = build_statements(&[CREATE, INSERT]);
    let start = json!({"name": "sql_script", "input": {"steps": [statements]}});
    let writes = [
        ("POST", "/v1/sessions/a/transactions", Some("key"), statements.to_string()),
        ("PUT", "/v1/sessions/a/workflows/w?wait_ms=50000", Some("key"), start.to_string()),
        ("PUT", "/v1/sessions/a/workflows/w?wait_ms=50000", None, start.to_string()),
    ];
    for api in [cluster.api(0), cluster.api(1)] {
        for (method, path, key, body) in &writes {
            delete_session(&api).await;
            let (name, value) = expect_refusal(api.send(method, path, *key, body.clone()).await);
            api.get(SESSION_PATH).await.expect_error(404, "not_found");
            let headers =
                Vec::from_iter(key.map(|key| ("Idempotency-Key", key)).into_iter().chain([(&*name, &*value)]));
            for _ in 0..2 {
                api.send_with_headers(method, path, &headers, body.clone()).await.expect_ok();
            }
            expect_refusal(api.send(method, path, *key, body.clone()).await);
            assert_eq!(api.query_value("a", "SELECT count(*) FROM items").await, 1);

            delete_session(&api).await;
            api.send_with_headers(method, path, &headers, body.clone()).await.expect_error(404, "session_deleted");
            // A write without a key promises no safe retry, so it needs no header.
            api.transact("a", &[CREATE]).await.expect_ok();
        }
    }
}

/// Moves the clock to just before the end of the retention after `start_offset_ms`, and then past it.
async fn assert_refusal_ends_after_the_retention(cluster: &Cluster, start_offset_ms: u64) {
    let api = cluster.api(0);
    cluster.clock.offset_ms.store(start_offset_ms + RETENTION_MS - DAY_MS / 2, Ordering::Relaxed);
    expect_refusal(send_keyed_insert(&api).await);
    cluster.clock.offset_ms.fetch_add(DAY_MS, Ordering::Relaxed);
    send_keyed_insert(&api).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn retention_counts_from_the_last_delete() {
    let cluster = Cluster::start(1).await;
    for offset_ms in [0, 10 * DAY_MS] {
        cluster.clock.offset_ms.store(offset_ms, Ordering::Relaxed);
        cluster.create_ledger("a", 0).await;
        delete_session(&cluster.api(0)).await;
    }
    assert_refusal_ends_after_the_retention(&cluster, 10 * DAY_MS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tombstone_without_a_time_counts_from_the_first_start_of_a_serving_process() {
    let mut cluster = Cluster::start(1).await;
    send_keyed_insert(&cluster.api(0)).await.expect_ok();
    cluster.crash_node(0);
    // Release 0.2.0 sends only the `Delete`.
    let id = SessionId::new("a").unwrap();
    let shard = id.slot().shard(cluster.store.get_settings().shard_count);
    let Ok(Reply::Status(status)) = cluster.store.query(shard, Query::GetSession(id)).await else {
        panic!("no status")
    };
    cluster.store.submit(shard, Command::Delete(Ownership { uid: status.uid, epoch: status.epoch })).await.unwrap();

    cluster.clock.offset_ms.store(100 * DAY_MS, Ordering::Relaxed);
    cluster.add_node("upgraded", App::new(), |_| {}).await;
    wait_until(async || cluster.store.query(shard, Query::FindUndatedTombstone).await.is_err()).await;
    cluster.clock.offset_ms.store(110 * DAY_MS, Ordering::Relaxed);
    cluster.add_node("later", App::new(), |_| {}).await;
    assert_refusal_ends_after_the_retention(&cluster, 100 * DAY_MS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_tombstone_counts_from_the_cut_even_if_a_later_purge_added_it() {
    for is_purged in [false, true] {
        let backup = BackupCluster::start().await;
        send_keyed_insert(&backup.api).await.expect_ok();
        if !is_purged {
            backup.delete_session().await;
        }
        backup.wait_for_backup().await;
        let time_ms = backup.take_time_ms().await;
        backup.wait_for_backup().await;
        if is_purged {
            backup.delete_session().await;
            backup.api.send("POST", "/v1/sessions/a/purge", None, "").await.expect_ok();
            wait_until(async || backup.fetch_status().await.purges.is_empty()).await;
        }
        let settings = backup.cluster.store.get_settings();
        let settings = ClusterSettings { cluster_id: ClusterId(settings.cluster_id.0 + 1), ..settings };
        let (store, plan) = (Arc::new(MemoryStore::new(settings)), backup.plan_restore(time_ms).await.unwrap());
        plan.restore_cluster(&*store, settings, &|_| {}).await.unwrap();
        let mut cluster = Cluster { nodes: Vec::new(), store, ..backup.cluster };
        cluster.clock.offset_ms.store(10 * DAY_MS, Ordering::Relaxed);
        cluster.add_node("restored", App::new(), |_| {}).await;
        cluster.api(0).get(SESSION_PATH).await.expect_error(404, "not_found");
        assert_refusal_ends_after_the_retention(&cluster, 0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn delete_of_a_cold_session_succeeds_while_bulk_storage_is_down() {
    let cluster = Cluster::start_with(2, |config| {
        let bulk = &mut config.pages.read.bulk;
        (bulk.demand_timeout, bulk.scan_timeout) = (Duration::from_secs(2), Duration::from_secs(2));
        config.pages.warm_set_bytes = 0;
    });
    let cluster = cluster.await;
    cluster.create_ledger("a", 0).await;
    for _ in 0..40 {
        cluster.api(0).transact("a", &[&build_bulk_insert(100), "SELECT hex(randomblob(1000))"]).await.expect_ok();
    }
    send_keyed_insert(&cluster.api(0)).await.expect_ok();
    cluster.api(0).run_maintenance("a", "promote").await;
    cluster.move_session("a", 1).await;
    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_secs(600));
    delete_session(&cluster.api(1)).await;
    expect_refusal(send_keyed_insert(&cluster.api(1)).await);
}
