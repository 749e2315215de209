//! A ledger crosses 1 GiB in both directions. SQLite never uses the page at that offset, so every tier has a gap there.

use quirelog_testkit::TestCluster;

use crate::fixture::*;
use crate::reference::MirroredSession;

const GIB: u64 = 1 << 30;
const ROW_BYTES: u64 = 100_000;

/// Appends rows in which every page differs. They compress well, so the hot tier can hold them.
async fn append_rows(mirror: &mut MirroredSession, row_count: u64) {
    let insert = format!(
        "WITH RECURSIVE r(id) AS (SELECT coalesce(max(id), 0) + 1 FROM document UNION ALL SELECT id + 1 FROM r \
         LIMIT {row_count}), w(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM w LIMIT 100) \
         INSERT INTO document SELECT id, (SELECT group_concat(printf('%{}d', id * 100 + n), '') FROM w) FROM r",
        ROW_BYTES / 100
    );
    assert!(mirror.transact(&[insert]).await);
}

async fn get_size_bytes(mirror: &MirroredSession) -> u64 {
    mirror.session.get_status().await.unwrap().size_bytes
}

async fn assert_equal_when_cold(cluster: &mut TestCluster, mirror: &MirroredSession) {
    drop_all_caches(cluster).await;
    let last_rows = "SELECT * FROM document WHERE id > (SELECT max(id) FROM document) - 60";
    mirror.assert_equal_query(last_rows).await;
    mirror.assert_equal_export().await;
    assert_verified(&mirror.session).await;
}

/// Compares the ledger while its latest change is in the tail, in a hot pack, in a bulk pack, and compacted.
async fn assert_equal_in_every_tier(cluster: &mut TestCluster, mirror: &MirroredSession) {
    for operation in ["checkpoint", "promote", "compact"] {
        assert_equal_when_cold(cluster, mirror).await;
        mirror.session.run_maintenance(operation).await.unwrap();
    }
    assert_equal_when_cold(cluster, mirror).await;
}

#[tokio::test]
#[ignore = "takes over a minute and 4 GiB of disk"]
async fn ledger_crosses_one_gib_in_both_directions_in_every_tier() {
    let mut cluster = start_tiering_cluster(|options| (options.servers, options.promotion_threshold) = (1, None)).await;
    // With incremental auto-vacuum a small step can shrink the file. Only an import can enable that.
    let reference_path = cluster.directory().join("reference.db");
    let schema = "PRAGMA auto_vacuum = INCREMENTAL; CREATE TABLE document (id INTEGER PRIMARY KEY, body TEXT)";
    rusqlite::Connection::open(&reference_path).unwrap().execute_batch(schema).unwrap();
    let session = cluster.client.session("large");
    session.import(std::fs::read(&reference_path).unwrap()).await.unwrap();
    let mut mirror = MirroredSession::new(session, &reference_path);
    loop {
        let missing_row_count = (GIB - get_size_bytes(&mirror).await) / (ROW_BYTES + 8192);
        if missing_row_count == 0 {
            break;
        }
        append_rows(&mut mirror, missing_row_count.min(1000)).await;
    }
    mirror.session.run_maintenance("promote").await.unwrap();

    // Small steps cross the boundary through the tail.
    append_rows(&mut mirror, 3).await;
    assert!(get_size_bytes(&mirror).await > GIB);
    assert_equal_in_every_tier(&mut cluster, &mirror).await;
    let delete = "DELETE FROM document WHERE id > (SELECT max(id) FROM document) - 6";
    assert!(mirror.transact(&[delete.into(), "PRAGMA incremental_vacuum".into()]).await);
    assert!(get_size_bytes(&mirror).await < GIB);
    assert_equal_in_every_tier(&mut cluster, &mirror).await;

    // A large step and a vacuum cross it as staged commits.
    append_rows(&mut mirror, 1000).await;
    assert!(get_size_bytes(&mirror).await > GIB);
    assert_equal_when_cold(&mut cluster, &mirror).await;
    assert!(mirror.transact(&["DELETE FROM document WHERE id % 5 = 0".into()]).await);
    mirror.session.run_maintenance("vacuum").await.unwrap();
    assert!(get_size_bytes(&mirror).await < GIB);
    assert_equal_when_cold(&mut cluster, &mirror).await;
}
