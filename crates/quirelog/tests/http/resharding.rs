//! A backup is restored into any number of shards, and so is the backup of that cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use quirelog::{App, Context};
use quirelog_backup::{Bucket, RestorePlan};
use quirelog_format::{ClusterId, SessionId, ShardId};
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{Query, Reply};
use quirelog_state::{Answer, MemoryStore, ShardMachine};
use serde_json::{Value, json};

use crate::backup_fixture::{BackupCluster, DAY_MS};
use crate::harness::{Cluster, build_bulk_insert, wait_until};

const SESSION_COUNT: usize = 30;
const CONTENTS_SQL: &str = "SELECT json_array(count(*), max(hex(value))) FROM items";

fn create_app() -> App {
    let call = async |context: Context, target: String| context.call::<String>(&target, "answer", &()).await;
    let answer = async |context: Context, (): ()| context.wait_for_signal::<String>("answer").await;
    App::new().workflow("call", call).workflow("answer", answer)
}

async fn restore_into(mut source: BackupCluster, shard_count: u16) -> BackupCluster {
    source.wait_for_backup().await;
    source.cluster.crash_node(0);
    let source_id = source.cluster.store.get_settings().cluster_id;
    let settings =
        ClusterSettings { cluster_id: ClusterId(source_id.0 + 1), shard_count, ..source.cluster.store.get_settings() };
    let (store, bucket) = (Arc::new(MemoryStore::new(settings)), Bucket::new(source.cluster.bulk.clone()));
    let plan = RestorePlan::create_for_cluster(&bucket, source_id, Some(u64::MAX), &*store, settings).await.unwrap();
    assert_eq!(plan.restore_cluster(&*store, settings, &|_| {}).await, Ok(Vec::new()));
    let mut cluster = Cluster { nodes: Vec::new(), store, ..source.cluster };
    cluster.add_node("server-0", create_app(), |config| config.backup_interval = Duration::from_millis(25)).await;
    let target = BackupCluster { api: cluster.api(0), cluster, shard: ShardId(0) };
    target.set_retention(8 * DAY_MS).await;
    target.api.post("/v1/cluster/release_workflows", json!({})).await.expect_ok();
    target
}

/// The tombstones that the shards have after a restart.
fn read_tombstones(backup: &BackupCluster, ids: &[String]) -> Vec<Option<u64>> {
    let (store, shard_count) = (&backup.cluster.store, backup.cluster.store.get_settings().shard_count);
    let machines: Vec<_> =
        (0..shard_count).map(|shard| ShardMachine::load(&store.copy_shard(ShardId(shard))).unwrap().unwrap()).collect();
    let read_tombstone = |id: &String| {
        let id = SessionId::new(id).unwrap();
        match machines[usize::from(id.slot().shard(shard_count).0)].query(&Query::GetTombstone(id)).unwrap() {
            Answer::Ready(Reply::Tombstone(tombstone)) => tombstone.map(|tombstone| tombstone.sequence.0),
            _ => panic!("GetTombstone has another reply"),
        }
    };
    ids.iter().map(read_tombstone).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn sessions_tombstones_and_calls_survive_a_series_of_shard_counts() {
    let mut backup = BackupCluster::start_app(1, create_app, |_| {}).await;
    let ids: Vec<_> = (0..SESSION_COUNT).map(|index| format!("ledger-{index}")).collect();
    let create_sql = ["CREATE TABLE IF NOT EXISTS items(value)", &build_bulk_insert(50)];
    for id in &ids {
        backup.api.transact(id, &create_sql).await.expect_ok();
        backup.api.send("DELETE", &format!("/v1/sessions/{id}"), None, "").await.expect_ok();
    }
    // The others stay deleted.
    let live_ids = &ids[..SESSION_COUNT / 2];
    for id in live_ids {
        backup.api.transact(id, &create_sql).await.expect_ok();
    }
    for (id, target) in live_ids.iter().zip(live_ids.iter().cycle().skip(1)) {
        let (path, body) = (format!("/v1/sessions/{id}/workflows/caller"), json!({"name": "call", "input": target}));
        backup.api.send_bound(id, "PUT", &path, None, body.to_string()).await.expect_ok();
    }
    let tombstones = read_tombstones(&backup, &ids);
    assert!(tombstones.iter().all(Option::is_some));
    assert!(BTreeSet::from_iter(&tombstones).len() < ids.len(), "no two shards have used the same sequence");

    let mut last_replies = BTreeMap::<_, Value>::new();
    for shard_count in [1, 3, 2, 8, 6] {
        let mut expected_contents = Vec::new();
        for (id, operation) in live_ids.iter().zip(["checkpoint", "promote", "offload", "verify"].iter().cycle()) {
            let reply = backup.api.transact(id, &create_sql).await.expect_ok();
            let previous = last_replies.insert(id, reply.clone());
            assert!(previous.is_none_or(|previous| previous["timeline"].as_u64() < reply["timeline"].as_u64()));
            expected_contents.push(backup.api.query_value(id, CONTENTS_SQL).await);
            backup.api.run_maintenance(id, operation).await;
        }
        backup = restore_into(backup, shard_count).await;
        assert_eq!(read_tombstones(&backup, &ids), tombstones, "{shard_count} shards");
        let listing = backup.api.get("/v1/sessions").await.expect_ok();
        assert_eq!(listing["sessions"].as_array().unwrap().len(), live_ids.len());
        for (id, expected) in live_ids.iter().zip(expected_contents) {
            assert_eq!(backup.api.query_value(id, CONTENTS_SQL).await, expected);
            assert_eq!(backup.api.run_maintenance(id, "verify").await["ok"], true);
        }
    }
    for id in live_ids {
        let callee_sql = "SELECT max(id) FROM _quirelog_workflows WHERE name = 'answer'";
        wait_until(async || backup.api.query_value(id, callee_sql).await.is_string()).await;
        let callee_id = backup.api.query_value(id, callee_sql).await;
        let path = format!("/v1/sessions/{id}/workflows/{}/signals/answer", callee_id.as_str().unwrap());
        backup.api.post(&path, json!("done")).await.expect_ok();
    }
    for id in live_ids {
        let caller = backup.api.get(&format!("/v1/sessions/{id}/workflows/caller?wait_ms=30000")).await.expect_ok();
        assert_eq!(caller["output"], "done", "{caller}");
    }
    backup.wait_for_backup().await;
    assert_eq!(backup.list_problems().await, [""; 0]);
}
