//! Idle sessions leave the hot tier, and everything that reads a session still works.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use quirelog::App;
use quirelog_format::SessionId;
use quirelog_pages::read::DiskCacheConfig;
use quirelog_protocol::Store;
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{Query, Reply};
use quirelog_state::MemoryStore;
use serde_json::json;

use crate::backup_fixture::{BackupCluster, LIST_SQL};
use crate::harness::{Api, Cluster, build_bulk_insert, wait_until};
use crate::interactive::Transaction;

const COUNT_SQL: &str = "SELECT count(*) FROM items";

async fn wait_until_offloaded(api: &Api, session: &str) {
    wait_until(async || api.get_status(session).await["hot_bytes"] == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_sessions_of_three_times_the_budget_fit_and_a_busy_one_stays_hot() {
    const BUDGET_BYTES: u64 = 8 << 20;
    let mut cluster = Cluster::start(0).await;
    let settings = ClusterSettings { shard_count: 1, hot_budget_bytes: BUDGET_BYTES, ..MemoryStore::DEFAULT_SETTINGS };
    cluster.store = Arc::new(MemoryStore::new(settings));
    cluster.add_node("server-0", App::new(), |_| {}).await;
    let api = cluster.api(0);
    api.transact("busy", &["CREATE TABLE items(value)", "INSERT INTO items VALUES (0)"]).await.expect_ok();
    let create_sessions = async {
        for index in 0..120 {
            // Steps are refused at 90%, and an open session is offloaded from 70%.
            wait_until(async || api.get("/v1/cluster").await.json()["hot_bytes"].as_u64() < Some(BUDGET_BYTES / 5 * 4))
                .await;
            api.transact(&format!("idle-{index}"), &["CREATE TABLE items(value)", &build_bulk_insert(200)])
                .await
                .expect_ok();
        }
    };
    let keep_committing = async {
        loop {
            api.transact("busy", &["UPDATE items SET value = value + 1"]).await.expect_ok();
        }
    };
    tokio::select! {
        () = create_sessions => {}
        () = keep_committing => {}
    }
    wait_until_offloaded(&api, "idle-0").await;
    assert_ne!(api.get_status("busy").await["hot_bytes"], 0);
    for index in 0..120 {
        assert_eq!(api.query_value(&format!("idle-{index}"), COUNT_SQL).await, 200);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn small_session_returns_with_its_first_step_while_the_cluster_has_capacity() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    api.transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(100)]).await.expect_ok();
    api.run_maintenance("a", "offload").await;
    assert_eq!(api.query_value("a", COUNT_SQL).await, 100);
    wait_until_offloaded(&api, "a").await;
    api.transact("a", &["INSERT INTO items VALUES (1)"]).await.expect_ok();
    wait_until(async || api.get_status("a").await["bulk_pack_count"] == 0).await;
    assert_eq!(api.query_value("a", COUNT_SQL).await, 101);
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_and_clone_of_a_large_session_outlive_its_offload_and_delete() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    api.transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(12_000)]).await.expect_ok();
    let create_snapshot = async || api.post("/v1/sessions/a/snapshots", json!({})).await.expect_ok();
    let earlier_snapshot = create_snapshot().await;
    api.transact("a", &["INSERT INTO items VALUES (1)"]).await.expect_ok();
    api.run_maintenance("a", "offload").await;
    let later_snapshot = create_snapshot().await;
    api.post("/v1/sessions/a/clone", json!({"target": "copy"})).await.expect_ok();
    api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
    for (snapshot, row_count) in [(earlier_snapshot, 12_000), (later_snapshot, 12_001)] {
        assert_eq!(BackupCluster::query_snapshot(&api, &snapshot, COUNT_SQL).await.get_first_value(), row_count);
    }
    assert_eq!(api.query_value("copy", COUNT_SQL).await, 12_001);
    assert_eq!(api.run_maintenance("copy", "verify").await["ok"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_session_is_still_offloaded_and_its_past_states_stay_readable() {
    for filler_row_count in [1, 12_000] {
        let backup = BackupCluster::start().await;
        let filler = build_bulk_insert(filler_row_count).replace("INTO items", "INTO filler");
        backup.api.transact("a", &["CREATE TABLE filler(value)", &filler]).await.expect_ok();
        let first_lsn = backup.insert_values(&["1"]).await;
        backup.api.run_maintenance("a", "offload").await;
        let second_lsn = backup.insert_values(&["2"]).await;
        backup.insert_values(&["3"]).await;
        wait_until(async || backup.api.get_status("a").await["hot_pack_count"] != 0).await;
        backup.api.run_maintenance("a", "offload").await;
        backup.wait_for_backup().await;
        let time_ms = backup.take_time_ms().await;
        backup.wait_for_backup().await;
        assert_eq!(backup.list_values_at_lsn(first_lsn).await, "1");
        assert_eq!(backup.list_values_at_lsn(second_lsn).await, "1,2");
        assert_eq!(backup.list_problems().await, [""; 0]);

        let restored = backup.restore_into_new_cluster(time_ms).await;
        assert_eq!(restored.api.get_status("a").await["hot_bytes"], 0);
        assert_eq!(restored.api.query_value("a", LIST_SQL).await, "1,2,3");
        assert_eq!(restored.api.run_maintenance("a", "verify").await["ok"], true);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn timer_of_an_offloaded_session_fires_without_waiting_for_bulk_storage() {
    const SLEEP_MS: u64 = 300_000;
    let (mut cluster, directory) = (Cluster::start(1).await, tempfile::tempdir().unwrap());
    let (api, path) = (cluster.api(0), "/v1/sessions/a/workflows/script");
    api.transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(100)]).await.expect_ok();
    let steps = json!([{"sleep_ms": SLEEP_MS, "statements": [{"sql": "INSERT INTO items VALUES (1)"}]}]);
    api.send("PUT", path, None, json!({"name": "sql_script", "input": {"steps": steps}}).to_string()).await.expect_ok();
    wait_until(async || api.get(&format!("{path}/journal")).await.expect_ok().to_string().contains("timer")).await;
    api.run_maintenance("a", "offload").await;
    cluster.crash_node(0);
    cluster.nodes.clear();

    let disk_cache = DiskCacheConfig { directory: directory.path().into(), size_bytes: None };
    cluster.add_node("server-0", App::new(), |config| config.pages.read.disk_cache = Some(disk_cache.clone())).await;
    let (api, epoch) = (cluster.api(0), cluster.api(0).get_status("a").await["epoch"].take());
    wait_until(async || api.get_status("a").await["uncached_bytes"] == 0).await;
    let status = api.get_status("a").await;
    assert_eq!((&status["epoch"], &status["hot_pack_count"]), (&epoch, &json!(0)));
    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_secs(600));
    cluster.clock.offset_ms.store(SLEEP_MS, Ordering::Relaxed);
    assert_eq!(api.get(&format!("{path}?wait_ms=50000")).await.expect_ok()["status"], "completed");
    assert_eq!(api.query_value("a", COUNT_SQL).await, 101);
}

#[tokio::test(flavor = "multi_thread")]
async fn session_that_only_a_timer_has_woken_is_indexed_and_closed_and_stays_offloaded() {
    const SLEEP_MS: u64 = 3_600_000;
    let mut cluster = Cluster::start(1).await;
    let (api, store) = (cluster.api(0), cluster.store.clone());
    let build_step = |sleep_ms: u64, sql: &str| json!({"sleep_ms": sleep_ms, "statements": [{"sql": sql}]});
    let insert = "INSERT INTO items VALUES (1)";
    let scripts = [
        ("idle", json!([build_step(SLEEP_MS, insert), build_step(SLEEP_MS, insert)])),
        ("busy", json!([build_step(SLEEP_MS, &build_bulk_insert(100))])),
        ("due-soon", json!([build_step(SLEEP_MS, insert), build_step(59_000, insert)])),
    ];
    for (id, steps) in scripts {
        let (path, start) =
            (format!("/v1/sessions/{id}/workflows/script"), json!({"name": "sql_script", "input": {"steps": steps}}));
        api.transact(id, &["CREATE TABLE items(value)"]).await.expect_ok();
        api.send("PUT", &path, None, start.to_string()).await.expect_ok();
        wait_until(async || api.get(&path).await.json()["status"] == "waiting").await;
        api.run_maintenance(id, "offload").await;
    }
    cluster.crash_node(0);
    cluster.nodes.clear();
    cluster.add_node("server-0", App::new(), |config| config.workflow_index_interval = Duration::from_secs(600)).await;
    let (api, id) = (cluster.api(0), SessionId::new("idle").unwrap());
    let shard = id.slot().shard(store.get_settings().shard_count);
    let fetch_status = async || match store.query(shard, Query::GetSession(id.clone())).await {
        Ok(Reply::Status(status)) => status,
        reply => panic!("unexpected reply {reply:?}"),
    };

    for timer_count in 1..=2 {
        let lsn = fetch_status().await.state.lsn;
        cluster.clock.offset_ms.store(timer_count * SLEEP_MS, Ordering::Relaxed);
        wait_until(async || fetch_status().await.state.lsn > lsn && fetch_status().await.server.is_none()).await;
        assert!(fetch_status().await.manifest.has_cold_packs());
        let unindexed = store.query(shard, Query::ListUnindexed { slots: vec![id.slot()], after: None, limit: 1 });
        assert!(matches!(unindexed.await, Ok(Reply::UnindexedSessions(sessions)) if sessions.is_empty()));
        for other_id in ["busy", "due-soon"] {
            wait_until(async || api.get_status(other_id).await["bulk_pack_count"] == 0).await;
        }
    }
    api.transact("idle", &[insert]).await.expect_ok();
    wait_until(async || !fetch_status().await.manifest.has_cold_packs()).await;
    assert_eq!(api.query_value("idle", COUNT_SQL).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn due_sessions_that_wait_for_bulk_storage_do_not_fill_the_table_of_open_sessions() {
    const SLEEP_MS: u64 = 300_000;
    const MAX_OPEN_SESSIONS: usize = 8;
    let mut cluster = Cluster::start(1).await;
    let (api, mut epochs) = (cluster.api(0), Vec::new());
    let ids: Vec<_> = (0..3 * MAX_OPEN_SESSIONS).map(|index| format!("due-{index}")).collect();
    let steps = json!([{"sleep_ms": SLEEP_MS, "statements": [{"sql": "CREATE TABLE items(value)"}]}]);
    let start = json!({"name": "sql_script", "input": {"steps": steps}}).to_string();
    for id in &ids {
        let path = format!("/v1/sessions/{id}/workflows/script");
        api.send("PUT", &path, None, start.clone()).await.expect_ok();
        wait_until(async || api.get(&format!("{path}/journal")).await.expect_ok().to_string().contains("timer")).await;
        api.run_maintenance(id, "offload").await;
        epochs.push(api.get_status(id).await["epoch"].take());
    }
    cluster.crash_node(0);
    cluster.nodes.clear();
    cluster.add_node("server-0", App::new(), |config| config.max_open_sessions = MAX_OPEN_SESSIONS).await;
    let api = cluster.api(0);

    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_secs(600));
    cluster.clock.offset_ms.store(SLEEP_MS, Ordering::Relaxed);
    wait_until(async || {
        let mut opened_count = 0;
        for (id, epoch) in ids.iter().zip(&epochs) {
            opened_count += usize::from(api.get_status(id).await["epoch"] != *epoch);
        }
        opened_count > MAX_OPEN_SESSIONS
    })
    .await;
    api.transact("hot", &["CREATE TABLE items(value)"]).await.expect_ok();

    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::ZERO);
    for id in &ids {
        let path = format!("/v1/sessions/{id}/workflows/script");
        wait_until(async || api.get(&path).await.json()["status"] == "completed").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn timer_of_a_closed_hot_session_expires_while_offloaded_ones_wait_for_bulk_storage() {
    const SLEEP_MS: u64 = 300_000;
    let mut cluster = Cluster::start(1).await;
    let (api, mut epochs) = (cluster.api(0), Vec::new());
    let ids: Vec<_> = (0..12).map(|index| format!("due-{index}")).chain(["hot".into()]).collect();
    for id in &ids {
        let (path, sleep_ms) = (format!("/v1/sessions/{id}/workflows/w"), SLEEP_MS * if id == "hot" { 10 } else { 1 });
        let steps = json!([{"sleep_ms": sleep_ms, "statements": [{"sql": "CREATE TABLE items(value)"}]}]);
        api.send("PUT", &path, None, json!({"name": "sql_script", "input": {"steps": steps}}).to_string())
            .await
            .expect_ok();
        wait_until(async || api.get(&format!("{path}/journal")).await.expect_ok().to_string().contains("timer")).await;
        if id != "hot" {
            api.run_maintenance(id, "offload").await;
        }
        epochs.push(api.get_status(id).await["epoch"].take());
    }
    cluster.crash_node(0);
    cluster.add_node("server-0", App::new(), |config| config.max_open_sessions = 4).await;
    let (api, hot_lsn) = (cluster.api(0), cluster.api(0).get_status("hot").await["lsn"].take());

    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_secs(600));
    cluster.clock.offset_ms.store(SLEEP_MS, Ordering::Relaxed);
    wait_until(async || {
        let statuses = futures::future::join_all(ids.iter().map(|id| api.get_status(id))).await;
        statuses.iter().zip(&epochs).filter(|(status, epoch)| status["epoch"] != **epoch).count() >= 6
    })
    .await;
    cluster.clock.offset_ms.store(10 * SLEEP_MS, Ordering::Relaxed);
    wait_until(async || api.get_status("hot").await["lsn"] != hot_lsn).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn large_session_with_a_local_copy_wakes_without_bulk_storage() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Cluster::start_with(1, |config| {
        config.pages.read.disk_cache = Some(DiskCacheConfig { directory: directory.path().into(), size_bytes: None });
        config.max_open_sessions = 1;
    })
    .await;
    let api = cluster.api(0);
    api.transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(12_000)]).await.expect_ok();
    api.run_maintenance("a", "promote").await;
    api.run_maintenance("a", "offload").await;
    // A second open session makes the process close the first.
    wait_until(async || {
        api.transact("b", &["CREATE TABLE IF NOT EXISTS items(value)"]).await.expect_ok();
        api.get_status("a").await["hot_bytes"] == 0
    })
    .await;
    assert_eq!(api.get_status("a").await["uncached_bytes"], 0);
    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_secs(600));
    assert_eq!(api.query_value("a", COUNT_SQL).await, 12_000);
}

/// The session has about 12 MiB, and a whole read goes to the local copy.
#[tokio::test(flavor = "multi_thread")]
async fn workflow_step_and_interactive_transaction_read_a_session_whole_and_a_statement_does_not() {
    const SQL: &str = "UPDATE items SET value = 1 WHERE rowid = 6000";
    for is_workflow in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let mut cluster = Cluster::start_with(1, |config| config.pages.warm_set_bytes = 256 << 10).await;
        cluster.api(0).transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(12_000)]).await.expect_ok();
        cluster.api(0).run_maintenance("a", "promote").await;
        cluster.api(0).run_maintenance("a", "offload").await;
        cluster.crash_node(0);
        cluster.nodes.clear();

        let disk_cache = DiskCacheConfig { directory: directory.path().into(), size_bytes: None };
        cluster
            .add_node("server-0", App::new(), |config| config.pages.read.disk_cache = Some(disk_cache.clone()))
            .await;
        let api = cluster.api(0);
        let get_uncached_bytes = async || api.get_status("a").await["uncached_bytes"].as_u64().unwrap();
        assert_eq!(api.query_value("a", "SELECT rowid FROM items WHERE rowid = 3000").await, 3_000);
        assert!(get_uncached_bytes().await > 8 << 20);
        if is_workflow {
            let start = json!({"name": "sql_script", "input": {"steps": [{"statements": [{"sql": SQL}]}]}});
            api.send("PUT", "/v1/sessions/a/workflows/script", None, start.to_string()).await.expect_ok();
        } else {
            Transaction::new(&api, "a", Some(0)).execute(&[SQL]).await;
        }
        wait_until(async || get_uncached_bytes().await < 8 << 20).await;
    }
}

/// In turn they would take 200 s.
#[tokio::test(flavor = "multi_thread")]
async fn requests_for_an_offloaded_session_fail_together_while_bulk_storage_is_silent() {
    let cluster = Cluster::start_with(2, |config| config.pages.read.bulk.demand_timeout = Duration::from_secs(4)).await;
    cluster.create_ledger("a", 0).await;
    cluster.api(0).run_maintenance("a", "offload").await;
    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_secs(600));
    cluster.move_session("a", 1).await;
    let api = cluster.api(1);
    let steps = futures::future::join_all((0..50).map(|_| api.transact("a", &["INSERT INTO items VALUES (1)"])));
    for reply in tokio::time::timeout(Duration::from_secs(60), steps).await.unwrap() {
        reply.expect_error(503, "bulk_unavailable");
    }
}
