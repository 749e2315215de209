//! The backup's expiry, gaps, verification and purge, and restores to a chosen time.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Output;
use std::time::Duration;

use quirelog_client::{PastPoint, Statement};
use quirelog_testkit::{DevOptions, Role, StoredObject, TestCluster, read_metric, wait_until};
use serde_json::Value;

use crate::fixture::*;
use crate::past_states::{TTL, query_past_value};

const COUNT_SQL: &str = "SELECT count(*) FROM document";
/// Differs after each update of a random body.
const SAMPLE_SQL: &str = "SELECT group_concat(hex(substr(body, 1, 8))) FROM document";

fn configure_cluster(options: &mut DevOptions) {
    TestCluster::enable_backup(options);
    (options.servers, options.stores, options.shard_count) = (1, Some(1), Some(2));
    options.promotion_threshold = Some(PROMOTION_THRESHOLD_BYTES);
}

async fn wait_for_status(cluster: &TestCluster, description: &str, is_expected: impl Fn(&Value) -> bool) -> Value {
    wait_until(description, async || cluster.client.get_cluster().await.ok().filter(&is_expected)).await
}

#[track_caller]
fn assert_failure(output: Output, expected_message: &str) {
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success() && text.contains(expected_message), "{text}");
}

#[track_caller]
fn assert_success(output: Output) {
    assert!(output.status.success(), "{output:?}");
}

async fn find_objects(cluster: &TestCluster, text: &str) -> Vec<StoredObject> {
    cluster.get_bulk_probe().unwrap().find_objects(text).await.unwrap()
}

/// Damages the stored copy of `object` at `text`, or in its middle if it lacks that.
async fn flip_bit(cluster: &TestCluster, object: &StoredObject, text: &str) {
    let mut damaged = object.contents.clone();
    damaged[object.find_text(text).unwrap_or(object.contents.len() / 2)] ^= 1;
    cluster.get_bulk_probe().unwrap().put_object(&object.key, damaged).await.unwrap();
}

async fn repair_object(cluster: &TestCluster, object: StoredObject) {
    cluster.get_bulk_probe().unwrap().put_object(&object.key, object.contents).await.unwrap();
}

fn find_files(directory: &Path, text: &str) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let has_text = |bytes: Vec<u8>| bytes.windows(text.len()).any(|window| window == text.as_bytes());
    let search_path = |path: PathBuf| match path.is_dir() {
        true => find_files(&path, text),
        false => Vec::from_iter(std::fs::read(&path).is_ok_and(has_text).then_some(path)),
    };
    paths.flat_map(search_path).collect()
}

#[tokio::test]
async fn restore_to_a_time_undoes_later_steps_and_keeps_deleted_sessions_deleted() {
    let source = TestCluster::start(configure_cluster).await.unwrap();
    let [kept, dropped, earlier] = ["kept", "dropped", "earlier"].map(|id| source.client.session(id));
    for session in [&kept, &dropped, &earlier] {
        session.transact(&build_document_insert(200)).await.unwrap();
        session.run_maintenance("promote").await.unwrap();
    }
    earlier.delete().await.unwrap();
    // The first cut is confirmed before the second gets its time.
    source.wait_for_backup().await;
    let time = source.wait_for_backup().await;
    execute_sql(&kept, "DELETE FROM document").await;
    kept.run_maintenance("vacuum").await.unwrap();
    dropped.delete().await.unwrap();
    source.wait_for_backup().await;

    let restore = async |target: &TestCluster, time: &str| {
        source.run_backup_command(&["restore", &target.get_stores_option().unwrap(), "--at", time]).await.unwrap()
    };
    assert_failure(restore(&source, &time).await, "another --cluster-id");
    let target = source.start_neighbor(configure_cluster).await.unwrap();
    assert_failure(restore(&target, "2001-01-01T00:00:00Z").await, "no complete state");
    assert_failure(restore(&target, "2999-01-01T00:00:00Z").await, "does not cover");
    assert_success(restore(&target, &time).await);
    assert_failure(restore(&target, &time).await, "has had sessions");
    for session in ["kept", "dropped"].map(|id| target.client.session(id)) {
        assert_eq!(query_value(&session, COUNT_SQL).await, 200);
        assert_verified(&session).await;
    }
    assert_eq!(target.client.session("earlier").get_status().await.unwrap_err().code(), Some("not_found"));
    // Only a session with a tombstone can be purged.
    target.client.session("earlier").purge().await.unwrap();

    // The restored cluster has a backup of its own.
    let lsn = target.client.session("kept").transact(&build_document_insert(1)).await.unwrap().lsn;
    target.wait_for_backup().await;
    let target_id = target.client.get_cluster().await.unwrap()["cluster_id"].take();
    assert_success(source.run_backup_command(&["verify", "--source", target_id.as_str().unwrap()]).await.unwrap());
    assert_failure(source.run_backup_command(&["verify"]).await.unwrap(), "choose one with --source");
    assert_eq!(query_past_value(&target.client.session("kept"), &PastPoint::Lsn(lsn), COUNT_SQL).await.unwrap(), 201);
}

#[tokio::test]
async fn history_and_its_objects_expire_except_what_a_snapshot_holds() {
    let cluster = TestCluster::start(configure_cluster).await.unwrap();
    let (session, probe) = (cluster.client.session("ledger"), cluster.get_bulk_probe().unwrap());
    let lsn = session.transact(&build_document_insert(1000)).await.unwrap().lsn;
    let bulk_bytes = wait_for_bulk_packs(&session).await.bulk_bytes;
    let snapshot = session.create_past_snapshot(&PastPoint::Lsn(lsn), TTL).await.unwrap();
    session.delete().await.unwrap();
    let deleted_at = cluster.wait_for_backup().await;

    cluster.client.set_backup_retention(Duration::from_secs(1)).await.unwrap();
    let has_expired = |status: &Value| status["backup"]["earliest_at"].as_str() > Some(&deleted_at);
    let status = wait_for_status(&cluster, "the history has expired", has_expired).await;
    assert!(status["backup"]["retained_bulk_bytes"].as_u64() >= Some(bulk_bytes));
    let sql = Statement::new("SELECT sum(length(body)) FROM document");
    assert_eq!(session.query_snapshot(&snapshot.snapshot_id, &[sql]).await.unwrap().results[0].rows, [[3_000_000]]);

    session.release_snapshot(&snapshot.snapshot_id).await.unwrap();
    let is_deleted = async || (probe.get_stats().await.ok()?.stored_bytes < 64 << 10).then_some(());
    wait_until("the session's objects and segments are deleted", is_deleted).await;
    assert_eq!(session.create_past_snapshot(&PastPoint::Lsn(lsn), TTL).await.unwrap_err().code(), Some("not_found"));

    assert_eq!(cluster.client.set_backup_retention(Duration::ZERO).await.unwrap()["state"], "off");
    let url = &cluster.list_nodes(Role::Server)[0].url;
    wait_until("the metric shows it", async || {
        (read_metric(url, "quirelog_backup_off").await.ok()? == 1.0).then_some(())
    })
    .await;
    let has_no_backup = async || {
        let output = cluster.run_backup_command(&["verify"]).await.ok()?;
        String::from_utf8_lossy(&output.stderr).contains("holds no backup").then_some(())
    };
    wait_until("the backup is deleted", has_no_backup).await;
}

#[tokio::test]
async fn long_outage_refuses_no_small_step_and_leaves_a_reported_gap() {
    let cluster = TestCluster::start(|options| {
        configure_cluster(options);
        options.hot_budget = Some(8 << 20);
    });
    let cluster = cluster.await.unwrap();
    let session = build_single_attempt_client(&cluster).session("ledger");
    let first_lsn = session.transact(&build_document_insert(8)).await.unwrap().lsn;
    let mut samples_by_lsn = BTreeMap::from([(first_lsn, query_value(&session, SAMPLE_SQL).await)]);
    cluster.wait_for_backup().await;

    set_bulk_outage(&cluster, true).await;
    let (mut overflow_lsn, mut previous_queued_bytes) = (None, 0);
    for _ in 0..250 {
        let update = Statement::new("UPDATE document SET body = randomblob(3000)");
        let reply = session.transact(&[update, Statement::new(SAMPLE_SQL)]).await.unwrap();
        let lsn = reply.lsn;
        samples_by_lsn.insert(lsn, reply.results[1].rows[0][0].clone());
        let status = cluster.client.get_cluster().await.unwrap();
        let largest_hot_bytes =
            status["shards"].as_array().unwrap().iter().map(|shard| shard["hot_bytes"].as_u64()).max();
        let queued_bytes = status["backup"]["queued_bytes"].as_u64().unwrap();
        assert!(largest_hot_bytes.flatten().unwrap() + queued_bytes <= (4 << 20) + (64 << 10));
        if std::mem::replace(&mut previous_queued_bytes, queued_bytes) > queued_bytes + (1 << 20) {
            overflow_lsn.get_or_insert(lsn);
        }
    }
    set_bulk_outage(&cluster, false).await;
    cluster.wait_for_backup().await;

    assert_eq!(cluster.get_backup_status().await.unwrap()["gaps"].as_array().unwrap().len(), 1);
    // The upload that the archiver was retrying can hold earlier steps, and a new image any later one.
    let (overflow_lsn, last_lsn) = (overflow_lsn.unwrap(), session.get_status().await.unwrap().lsn);
    let mut missing_lsns = Vec::new();
    for (&lsn, expected_sample) in &samples_by_lsn {
        if lsn.abs_diff(overflow_lsn) <= 3 || (lsn - first_lsn) % 10 == 0 || lsn == last_lsn {
            match query_past_value(&session, &PastPoint::Lsn(lsn), SAMPLE_SQL).await {
                Ok(sample) => assert_eq!(sample, *expected_sample, "LSN {lsn}"),
                Err(error) if error.code() == Some("not_found") => missing_lsns.push(lsn),
                Err(error) => panic!("LSN {lsn}: {error}"),
            }
        }
    }
    assert!(missing_lsns.iter().any(|lsn| lsn.abs_diff(overflow_lsn) <= 1), "{overflow_lsn}: {missing_lsns:?}");
    assert!(samples_by_lsn.contains_key(&last_lsn));
    assert!(!missing_lsns.contains(&first_lsn) && !missing_lsns.contains(&last_lsn), "{missing_lsns:?}");
    assert_success(cluster.run_backup_command(&["verify", "--all-history"]).await.unwrap());
}

#[tokio::test]
async fn backup_that_is_turned_on_later_holds_existing_sessions_and_survives_a_crash_of_every_node() {
    let cluster = TestCluster::start(|options| {
        configure_cluster(options);
        options.backup_retention = None;
    });
    let mut cluster = cluster.await.unwrap();
    let session = cluster.client.session("ledger");
    let first_lsn = session.transact(&build_document_insert(300)).await.unwrap().lsn;
    assert_eq!(cluster.get_backup_status().await.unwrap()["state"], "off");
    let error = session.create_past_snapshot(&PastPoint::Lsn(first_lsn), TTL).await.unwrap_err();
    assert!(error.to_string().contains("the backup is off"), "{error}");

    cluster.client.set_backup_retention(Duration::from_secs(3600)).await.unwrap();
    cluster.wait_for_backup().await;
    set_bulk_outage(&cluster, true).await;
    let other = cluster.client.session("other");
    for _ in 0..3 {
        other.transact(&build_document_insert(1)).await.unwrap();
    }
    cluster.kill_all_nodes().unwrap();
    cluster.start_stopped_nodes().unwrap();
    cluster.wait_until_ready().await.unwrap();
    assert_eq!(query_past_value(&session, &PastPoint::Lsn(first_lsn), COUNT_SQL).await.unwrap(), 300);
    assert_eq!(query_past_value(&other, &PastPoint::Lsn(2), COUNT_SQL).await.unwrap(), 2);
}

#[tokio::test]
async fn verification_finds_a_damaged_segment_and_a_damaged_bulk_pack() {
    let cluster = TestCluster::start(configure_cluster).await.unwrap();
    execute_sql(&cluster.client.session("small"), "CREATE TABLE t AS SELECT 'text in a segment' AS value").await;
    let large = cluster.client.session("large");
    large.transact(&build_document_insert(2000)).await.unwrap();
    wait_for_bulk_packs(&large).await;
    cluster.wait_for_backup().await;
    assert_success(cluster.run_backup_command(&["verify"]).await.unwrap());

    let pack = find_objects(&cluster, "\0").await.into_iter().max_by_key(|object| object.contents.len());
    let segment = find_objects(&cluster, "text in a segment").await.remove(0);
    for (object, expected_message) in [(segment, "fails the checksum"), (pack.unwrap(), "session \"large\"")] {
        flip_bit(&cluster, &object, "text in a segment").await;
        assert_failure(cluster.run_backup_command(&["verify"]).await.unwrap(), expected_message);
        repair_object(&cluster, object).await;
    }
}

#[tokio::test]
async fn interrupted_restore_serves_nothing_and_continues_with_the_same_cut() {
    let source = TestCluster::start(configure_cluster).await.unwrap();
    let sessions: Vec<_> = (0..8).map(|index| source.client.session(format!("ledger-{index}"))).collect();
    for session in &sessions {
        execute_sql(session, &format!("CREATE TABLE t AS SELECT 'text of {}' AS value", session.id())).await;
    }
    source.wait_for_backup().await;
    let target = source.start_neighbor(configure_cluster).await.unwrap();
    let restore = async || source.run_backup_command(&["restore", &target.get_stores_option().unwrap()]).await.unwrap();
    let segment = find_objects(&source, "text of ledger-7").await.remove(0);
    flip_bit(&source, &segment, "text of ledger-7").await;
    assert_failure(restore().await, "the same command continues it");
    assert_eq!(target.get_backup_status().await.unwrap()["state"], "restoring");
    for session in &sessions {
        let session = build_single_attempt_client(&target).session(session.id());
        let error = session.create_snapshot(TTL).await.unwrap_err();
        assert!(error.to_string().contains("being restored"), "{error}");
    }

    repair_object(&source, segment).await;
    execute_sql(&sessions[0], "DELETE FROM t").await;
    source.wait_for_backup().await;
    assert_success(restore().await);
    for session in &sessions {
        let value = query_value(&target.client.session(session.id()), "SELECT value FROM t").await;
        assert_eq!(value, format!("text of {}", session.id()));
    }
}

#[tokio::test]
async fn purge_erases_a_deleted_session_from_the_bucket_and_the_disks_and_keeps_the_others_history() {
    let cluster = TestCluster::start(|options| {
        configure_cluster(options);
        (options.shard_count, options.stores) = (Some(1), Some(3));
        options.store_arguments = ["--log-retention=0", "--erasure-interval=4s"].map(String::from).into();
    });
    let cluster = cluster.await.unwrap();
    let [customer, other] = ["customer", "other"].map(|id| cluster.client.session(id));
    for session in [&customer, &other] {
        execute_sql(session, &format!("CREATE TABLE note AS SELECT 'secret of {}' AS text", session.id())).await;
        // Checked while the row exists, since an erasure may remove it at any time afterwards.
        let text = format!("secret of {}", session.id());
        wait_until("a store's files hold the row", async || {
            find_files(&cluster.directory().join("store-0"), &text).pop()
        })
        .await;
        execute_sql(session, "UPDATE note SET text = 'replaced'").await;
    }
    customer.transact(&build_document_insert(1000)).await.unwrap();
    wait_for_bulk_packs(&customer).await;
    let snapshot = customer.create_past_snapshot(&PastPoint::Lsn(1), TTL).await.unwrap();
    assert_eq!(customer.purge().await.unwrap_err().code(), Some("not_found"));
    customer.delete().await.unwrap();
    execute_sql(&customer, "CREATE TABLE note AS SELECT 'successor' AS text").await;
    assert!(!find_objects(&cluster, "secret of customer").await.is_empty());

    customer.purge().await.unwrap();
    let is_purged =
        |status: &Value| status["backup"]["pending_purge_count"] == 0 && status["garbage_object_count"] == 0;
    let status = wait_for_status(&cluster, "the purge is complete", is_purged).await;
    assert_eq!(status["backup"]["retained_bulk_bytes"], 0);
    assert!(find_objects(&cluster, "secret of customer").await.is_empty());
    // The emulator's files include the parts of unfinished uploads.
    assert_eq!(find_files(&cluster.directory().join("s3/objects"), "secret of customer"), [] as [PathBuf; 0]);
    let error = customer.query_snapshot(&snapshot.snapshot_id, &[Statement::new("SELECT 1")]).await.unwrap_err();
    assert_eq!(error.code(), Some("snapshot_expired"));
    assert_eq!(customer.create_past_snapshot(&PastPoint::Lsn(2), TTL).await.unwrap_err().code(), Some("not_found"));
    for (session, expected_text) in [(&other, "secret of other"), (&customer, "successor")] {
        assert_eq!(
            query_past_value(session, &PastPoint::Lsn(1), "SELECT text FROM note").await.unwrap(),
            expected_text
        );
    }
    let is_erased = async || find_files(cluster.directory(), "secret of customer").is_empty().then_some(());
    wait_until("no file of the cluster holds the customer's data", is_erased).await;
    assert_success(cluster.run_backup_command(&["verify", "--all-history"]).await.unwrap());
}
