//! Snapshots and clones of past states.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use quirelog_client::{Client, PastPoint, Session, Statement};
use quirelog_testkit::{Role, TestCluster, wait_until};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::random_sql::{build_schema, generate_statements};
use crate::reference::{MirroredSession, Rows};

pub const TTL: Duration = Duration::from_secs(600);

pub async fn query_past_value(
    session: &Session,
    point: &PastPoint,
    sql: &str,
) -> Result<Value, quirelog_client::Error> {
    let id = session.create_past_snapshot(point, TTL).await?.snapshot_id;
    let value = session.query_snapshot(&id, &[Statement::new(sql)]).await?.results.remove(0).rows.remove(0).remove(0);
    session.release_snapshot(&id).await.map(|()| value)
}

/// A time after every earlier step and before every later one, which are timed in milliseconds.
async fn take_time() -> PastPoint {
    let format_now = || humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    let time = format_now();
    wait_until("the millisecond has passed", async || (format_now() > time).then_some(())).await;
    PastPoint::Time(time)
}

#[tokio::test]
async fn past_states_match_plain_sqlite_across_maintenance_vacuum_and_failover() {
    let mut cluster = start_tiering_cluster(|options| {
        TestCluster::enable_backup(options);
        options.servers = 2;
    })
    .await;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut mirror = MirroredSession::new(cluster.client.session("ledger"), &cluster.directory().join("reference"));
    let mut expected_states = BTreeMap::<u64, Vec<(String, Rows)>>::new();
    assert!(mirror.transact(&build_schema()).await);
    for round in 0..4 {
        for operation in ["promote", "vacuum", "checkpoint", "promote", "compact", "cleanup"] {
            for _ in 0..6 {
                mirror.transact(&generate_statements(&mut random)).await;
                if random.random_bool(0.2) {
                    expected_states.insert(mirror.session.get_status().await.unwrap().lsn, mirror.read_reference());
                }
            }
            mirror.session.run_maintenance(operation).await.unwrap();
            if operation == "vacuum" {
                expected_states.insert(mirror.session.get_status().await.unwrap().lsn, mirror.read_reference());
            }
        }
        let name = if round % 2 == 0 { get_owner_name(&mirror.session).await } else { format!("store-{}", round / 2) };
        cluster.kill_node(&name).unwrap();
        mirror.transact(&generate_statements(&mut random)).await;
        cluster.start_node(&name).unwrap();
        cluster.wait_until_ready().await.unwrap();
    }
    let session = mirror.session;
    assert!(session.get_status().await.unwrap().bulk_bytes > 0);
    session.delete().await.unwrap();
    drop_all_caches(&mut cluster).await;

    // Another process than the one that created a snapshot must be able to read it.
    let connect = |node: &quirelog_testkit::Node| Client::new([&node.url]).unwrap().session("ledger");
    let readers: Vec<_> = cluster.list_nodes(Role::Server).iter().map(connect).collect();
    for (&lsn, expected_results) in &expected_states {
        let snapshot = session.create_past_snapshot(&PastPoint::Lsn(lsn), TTL).await.unwrap();
        assert_eq!(snapshot.lsn, lsn);
        for (sql, expected_rows) in expected_results {
            let reader = readers.choose(&mut random).unwrap();
            let reply = reader.query_snapshot(&snapshot.snapshot_id, &[Statement::new(sql)]).await.unwrap();
            assert!(reply.results[0].rows == *expected_rows, "LSN {lsn}: {sql}");
        }
    }
    for (lsn, expected_results) in expected_states.iter().sample(&mut random, 4) {
        let copy = cluster.client.session(format!("copy-{lsn}"));
        session.clone_past_to(copy.id(), &PastPoint::Lsn(*lsn)).await.unwrap();
        assert_verified(&copy).await;
        for (sql, expected_rows) in expected_results {
            assert!(query_rows(&copy, sql).await == *expected_rows, "clone of LSN {lsn}: {sql}");
        }
    }
    assert_eq!(session.list_snapshots().await.unwrap().snapshots.len(), expected_states.len());
}

#[tokio::test]
async fn a_time_selects_the_exact_step_and_the_incarnation_that_existed_then() {
    let cluster = start_tiering_cluster(TestCluster::enable_backup).await;
    let session = cluster.client.session("ledger");
    let time_before_creation = take_time().await;
    let mut expected_values = Vec::new();
    for value in 0..12 {
        if value == 6 {
            session.delete().await.unwrap();
        }
        let update = format!("INSERT OR REPLACE INTO t VALUES (1, {value})");
        let statements = ["CREATE TABLE IF NOT EXISTS t (id INTEGER PRIMARY KEY, value)", &update].map(Statement::new);
        session.transact(&statements).await.unwrap();
        expected_values.push((take_time().await, value));
    }
    for (time, value) in expected_values {
        assert_eq!(query_past_value(&session, &time, "SELECT value FROM t").await.unwrap(), value, "{time:?}");
    }
    assert_eq!(query_past_value(&session, &PastPoint::Lsn(2), "SELECT value FROM t").await.unwrap(), 7);

    let earliest_at = cluster.get_backup_status().await.unwrap()["earliest_at"].as_str().unwrap()[..16].to_owned();
    let far_times = ["2001-01-01T00:00:00Z", "2999-01-01T00:00:00+01:00"].map(|time| PastPoint::Time(time.into()));
    for point in far_times.into_iter().chain([time_before_creation, PastPoint::Lsn(0), PastPoint::Lsn(7)]) {
        let error = session.create_past_snapshot(&point, TTL).await.unwrap_err();
        assert!(error.code() == Some("not_found") && error.to_string().contains(&earliest_at), "{point:?}: {error}");
        assert!(matches!(point, PastPoint::Time(_)) || error.to_string().contains("from 1 to 6"), "{error}");
    }
    let error = session.create_past_snapshot(&PastPoint::Time("2030-01-01 12:00".into()), TTL).await.unwrap_err();
    assert_eq!(error.code(), Some("invalid_request"));
    assert_eq!(session.list_snapshots().await.unwrap().snapshots, []);
}

#[tokio::test]
async fn past_state_of_a_large_session_opens_without_fetching_it() {
    let cluster = TestCluster::start(|options| {
        TestCluster::enable_backup(options);
        options.promotion_threshold = Some(PROMOTION_THRESHOLD_BYTES);
    });
    let mut cluster = cluster.await.unwrap();
    let session = cluster.client.session("ledger");
    let lsn = session.transact(&build_document_insert(10_000)).await.unwrap().lsn;
    let status = wait_for_bulk_packs(&session).await;
    session.delete().await.unwrap();
    cluster.wait_for_backup().await;
    drop_all_caches(&mut cluster).await;

    let probe = cluster.get_bulk_probe().unwrap();
    let bytes_before = probe.get_stats().await.unwrap().get_bytes;
    let sql = "SELECT length(body) FROM document WHERE rowid = 5000";
    assert_eq!(query_past_value(&session, &PastPoint::Lsn(lsn), sql).await.unwrap(), json!(3000));
    let fetched_bytes = probe.get_stats().await.unwrap().get_bytes - bytes_before;
    assert!(fetched_bytes < status.bulk_bytes / 20, "{fetched_bytes} of {} bytes", status.bulk_bytes);
}
