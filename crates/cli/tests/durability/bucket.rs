//! At rest the bucket holds exactly the objects that manifests and pins name, and a missing one is a loud error.

use std::time::Duration;

use quirelog_client::{EngineState, Method, Request, Statement};
use quirelog_testkit::{FaultSettings, TestCluster, read_metric, wait_until};
use serde_json::Value;

use crate::corruption::{assert_reported_as_corrupt, create_cold_ledger};
use crate::ledger::Ledger;
use crate::nodes::*;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn list_all_keys(cluster: &TestCluster) -> Vec<String> {
    cluster.get_bulk_probe().unwrap().list_keys().await.unwrap()
}

pub async fn delete_objects(cluster: &TestCluster, key_part: &str) {
    let client = create_single_attempt_client(cluster, "s3", REQUEST_TIMEOUT);
    for key in list_all_keys(cluster).await.iter().filter(|key| key.contains(key_part)) {
        client.send(Request::new(Method::DELETE, format!("/quirelog/{key}"))).await.unwrap();
    }
}

/// The keys of packs.
pub async fn list_object_keys(cluster: &TestCluster) -> Vec<String> {
    list_all_keys(cluster).await.into_iter().filter(|key| !key.contains("/meta/")).collect()
}

/// Requests no cleanup. A verification reads every object of the manifest, so equal counts mean equal sets.
pub async fn assert_bucket_is_exact(cluster: &TestCluster, ledger: &Ledger) {
    let bulk = cluster.get_bulk_probe().unwrap();
    wait_until("the bucket holds only the manifest's objects", async || {
        let status: Value = cluster.client.call(ledger.session.build_request(Method::GET, "").unwrap()).await.unwrap();
        let (stats, totals) = (bulk.get_stats().await.unwrap(), cluster.client.get_cluster().await.unwrap());
        let is_exact = status["bulk_pack_count"] == stats.object_count && status["bulk_bytes"] == stats.stored_bytes;
        (is_exact && totals["garbage_object_count"] == 0).then_some(())
    })
    .await;
    ledger.assert_intact().await;
    assert_eq!(bulk.get_stats().await.unwrap().overwrite_count, 0, "an object key was used twice");
}

/// Adds a bulk object, then replaces all of them with one.
async fn rewrite_objects(ledger: &Ledger) -> Result<(), quirelog_client::Error> {
    for operation in ["promote", "compact", "cleanup"] {
        ledger.session.run_maintenance(operation).await?;
    }
    Ok(())
}

#[tokio::test]
async fn removed_object_is_a_loud_error() {
    let mut cluster = start_cluster(1, |_| {}).await;
    let ledger = create_cold_ledger(&mut cluster).await;
    let s3_client = create_single_attempt_client(&cluster, "s3", REQUEST_TIMEOUT);
    for key in list_object_keys(&cluster).await {
        s3_client.send(Request::new(Method::DELETE, format!("/quirelog/{key}"))).await.unwrap();
    }
    assert_reported_as_corrupt(&ledger).await;
    assert_eq!(ledger.session.clone_to("copy").await.unwrap_err().code(), Some("corrupt_data"));
    assert_eq!(cluster.client.session("copy").get_status().await.unwrap_err().code(), Some("not_found"));
    Ledger::create(&cluster.client, "other", 10).await.assert_intact().await;
}

async fn assert_crashes_leak_nothing(points: &[&str]) {
    let mut cluster = start_cluster(1, |_| {}).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 200).await;
    ledger.promote_packs().await;
    for point in points {
        ledger.append_rows(20).await;
        arm_crash(&cluster, point).await;
        // The crash may come before the last reply or after it.
        let _ =
            rewrite_objects(&ledger.with_client(&create_single_attempt_client(&cluster, "server-0", REQUEST_TIMEOUT)))
                .await;
        recover_from_crash(&mut cluster, point).await;
        ledger.append_rows(1).await;
        assert_bucket_is_exact(&cluster, &ledger).await;
    }
    assert!(cluster.get_bulk_probe().unwrap().get_stats().await.unwrap().delete_count > 0);
    ledger.session.delete().await.unwrap();
    wait_until("the bucket is empty", async || list_object_keys(&cluster).await.is_empty().then_some(())).await;
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "needs fault points")]
async fn crash_at_each_stage_of_a_promotion_leaks_no_object() {
    let points =
        ["checkpoint.packed", "checkpoint.published", "upload.reserved", "promotion.uploaded", "promotion.published"];
    assert_crashes_leak_nothing(&points).await;
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "needs fault points")]
async fn crash_at_each_stage_of_a_compaction_leaks_no_object() {
    assert_crashes_leak_nothing(&["compaction.uploaded", "compaction.published"]).await;
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "needs fault points")]
async fn crash_at_each_stage_of_a_cleanup_leaks_no_object() {
    assert_crashes_leak_nothing(&["cleanup.releasing", "cleanup.released", "cleanup.listed", "cleanup.deleted"]).await;
}

#[tokio::test]
async fn upload_that_lands_after_its_delete_is_swept() {
    let mut cluster = start_cluster(1, |options| options.server_arguments.push("--sweep-interval=1s".into())).await;
    let ledger = Ledger::create(&cluster.client, "acme", 200).await;
    let bulk = cluster.get_bulk_probe().unwrap();
    // The DELETE overtakes the PUT only if the restart is quicker than the delay, so a slow machine gets a longer one.
    let mut mutation_delay_ms = 1_500.0;
    let server_url = cluster.find_node("server-0").unwrap().url.clone();
    loop {
        mutation_delay_ms *= 2.0;
        bulk.set_faults(FaultSettings { mutation_delay_ms, ..Default::default() }).await.unwrap();
        let initial_stats = bulk.get_stats().await.unwrap();
        let upload = wait_until("the upload has arrived", async || {
            (bulk.get_stats().await.unwrap().put_count > initial_stats.put_count).then_some(())
        });
        tokio::select! {
            () = upload => {}
            () = ledger.promote_packs() => panic!("the promotion did not wait for its upload"),
        }
        let started_at = tokio::time::Instant::now();
        cluster.kill_node("server-0").unwrap();
        bulk.set_faults(FaultSettings::default()).await.unwrap();
        restart_servers(&mut cluster).await;
        ledger.session.run_maintenance("cleanup").await.unwrap();
        assert!(bulk.get_stats().await.unwrap().delete_count > initial_stats.delete_count);
        if started_at.elapsed().as_secs_f64() * 1000.0 < mutation_delay_ms / 2.0 {
            break;
        }
    }
    ledger.promote_packs().await;
    wait_until("the sweeper has deleted the late object", async || {
        let series = "quirelog_deleted_objects_total{source=\"sweep\"}";
        (read_metric(&server_url, series).await.unwrap() > 0.0).then_some(())
    })
    .await;
    assert_bucket_is_exact(&cluster, &ledger).await;
}

#[tokio::test]
async fn late_deletes_spare_a_recreated_session() {
    let mut cluster = start_cluster(1, |_| {}).await;
    let ledger = Ledger::create(&cluster.client, "acme", 200).await;
    ledger.promote_packs().await;
    let old_keys = list_object_keys(&cluster).await;
    assert!(!old_keys.is_empty());
    let bulk = cluster.get_bulk_probe().unwrap();
    bulk.set_faults(FaultSettings { mutation_delay_ms: 500.0, ..Default::default() }).await.unwrap();
    ledger.session.delete().await.unwrap();
    let ledger = Ledger::create(&cluster.client, "acme", 200).await;
    ledger.promote_packs().await;
    restart_servers(&mut cluster).await;
    assert_bucket_is_exact(&cluster, &ledger).await;
    assert!(list_object_keys(&cluster).await.iter().all(|key| !old_keys.contains(key)));
}

#[tokio::test]
async fn snapshot_keeps_its_objects_through_compactions_and_crashes_until_released() {
    let mut cluster = start_cluster(1, |_| {}).await;
    let mut ledger = create_cold_ledger(&mut cluster).await;
    let (pinned_ledger, pinned_keys) = (ledger.clone(), list_object_keys(&cluster).await);
    let snapshot = ledger.session.create_snapshot(Duration::from_secs(600)).await.unwrap();
    for _ in 0..3 {
        ledger.append_rows(20).await;
        ledger.session.run_maintenance("vacuum").await.unwrap();
        rewrite_objects(&ledger).await.unwrap();
        cluster.kill_all_nodes().unwrap();
        resume_cluster(&mut cluster).await;
        let scan = [Statement::new("SELECT number, payload FROM entry ORDER BY rowid")];
        let reply = ledger.session.query_snapshot(&snapshot.snapshot_id, &scan).await.unwrap();
        pinned_ledger.assert_rows(&reply.results[0].rows);
    }
    ledger.session.release_snapshot(&snapshot.snapshot_id).await.unwrap();
    assert_bucket_is_exact(&cluster, &ledger).await;
    assert!(list_object_keys(&cluster).await.iter().all(|key| !pinned_keys.contains(key)));
}

#[tokio::test]
async fn slow_export_is_unaffected_by_compactions_and_a_failover() {
    let mut cluster = start_cluster(1, |options| {
        options.servers = 2;
        options.server_arguments.extend(["--memory-cache=1MiB".into(), "--disk-cache=0".into()]);
    })
    .await;
    let session = cluster.client.session("acme");
    // Far more than socket buffers and read-ahead hold, so most of it is read after the compactions.
    let fill = "CREATE TABLE document AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 48) \
                SELECT randomblob(1 << 20) AS body FROM n";
    session.transact(&[Statement::new(fill)]).await.unwrap();
    session.run_maintenance("promote").await.unwrap();
    session.move_to("server-1").await.unwrap();
    let expected_file = session.export().await.unwrap().bytes().await.unwrap();
    let export = create_single_attempt_client(&cluster, "server-0", REQUEST_TIMEOUT).session("acme").export().await;

    for round in 0..2 {
        session.transact(&[Statement::new("DELETE FROM document WHERE rowid % 2 = ?").bind(round)]).await.unwrap();
        for operation in ["vacuum", "promote", "compact", "cleanup"] {
            session.run_maintenance(operation).await.unwrap();
        }
        cluster.kill_node("server-1").unwrap();
    }
    let bulk = cluster.get_bulk_probe().unwrap();
    let initial_count = bulk.get_stats().await.unwrap().get_count;
    assert!(export.unwrap().bytes().await.unwrap() == expected_file, "the exports differ");
    assert!(bulk.get_stats().await.unwrap().get_count > initial_count, "the export had finished before the cleanup");
}

#[tokio::test]
async fn shutdown_during_an_export_a_clone_and_an_import_reports_no_damage_and_leaves_no_part() {
    let mut cluster = start_cluster(1, |_| {}).await;
    let ledger = create_cold_ledger(&mut cluster).await;
    let file = ledger.session.export().await.unwrap().bytes().await.unwrap();
    let (bulk, client) =
        (cluster.get_bulk_probe().unwrap(), create_single_attempt_client(&cluster, "server-0", REQUEST_TIMEOUT));
    restart_servers(&mut cluster).await;
    bulk.set_faults(FaultSettings { outage: true, ..FaultSettings::default() }).await.unwrap();

    let (source, imported) = (client.session("acme"), client.session("imported"));
    let export = async { Ok::<_, quirelog_client::Error>(source.export().await?.bytes().await?) };
    let stop_server = async {
        let url = cluster.find_node("server-0").unwrap().url.clone();
        for (series, min_count) in [
            ("quirelog_session_opens_total", 2.0),
            (r#"quirelog_bulk_requests_total{operation="get"}"#, 1.0),
            (r#"quirelog_bulk_requests_total{operation="put"}"#, 1.0),
        ] {
            wait_until(series, async || (read_metric(&url, series).await.unwrap() >= min_count).then_some(())).await;
        }
        stop_node(&mut cluster, "server-0").await;
    };
    let import = imported.import_with(file.clone(), EngineState::Keep);
    let results = tokio::join!(export, source.clone_to("cloned"), import, stop_server);
    for error in [results.0.unwrap_err(), results.1.unwrap_err(), results.2.unwrap_err()] {
        assert!(matches!(error.code(), None | Some("unavailable" | "bulk_unavailable")), "{error}");
    }

    bulk.set_faults(FaultSettings::default()).await.unwrap();
    resume_cluster(&mut cluster).await;
    for id in ["cloned", "imported"] {
        assert_eq!(cluster.client.session(id).get_status().await.unwrap_err().code(), Some("not_found"));
    }
    ledger.session.clone_to("cloned").await.unwrap();
    cluster.client.session("imported").import_with(file, EngineState::Keep).await.unwrap();
    for id in ["acme", "cloned", "imported"] {
        let sql = [Statement::new("SELECT number, payload FROM entry ORDER BY rowid")];
        ledger.assert_rows(&cluster.client.session(id).query(&sql).await.unwrap().results[0].rows);
    }
}
