//! A session that a client asks for opens before the rest of a restore, which then leaves it alone.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use quirelog::App;
use quirelog_backup::{RestorePlan, fetch_status};
use quirelog_format::{ClusterId, ObjectKey, SessionId, ShardId};
use quirelog_protocol::control::{ClusterSettings, ControlReply, ControlRequest, NodeId};
use quirelog_protocol::shard::{ArchiveCommand, ArchiveQuery, Command, Query, Reply, RestoreCommand};
use quirelog_protocol::{Store, StoreFuture};
use quirelog_state::{MemoryStore, ShardMachine};
use tokio::sync::watch;

use crate::backup_fixture::{BackupCluster, DAY_MS, LIST_SQL};
use crate::harness::{Api, Cluster, build_bulk_insert, wait_until};

const TARGET_ID: ClusterId = ClusterId(77);
/// The source has 2.
const SHARD_COUNTS: [u16; 2] = [2, 3];
const LARGE_ROW_COUNT: u32 = 10_000;
const RECREATED_SESSIONS: [&str; 2] = ["recreated-0", "recreated-1"];

/// Holds `AddTombstones`, with which the restore of a whole shard starts.
struct HoldingStore(Arc<MemoryStore>, watch::Sender<bool>);

impl Store for HoldingStore {
    fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
        let (store, mut is_held) = (self.0.clone(), self.1.subscribe());
        Box::pin(async move {
            if matches!(command, Command::Archive(ArchiveCommand::Restore(RestoreCommand::AddTombstones(_)))) {
                is_held.wait_for(|is_held| !is_held).await.unwrap();
            }
            store.submit(shard, command).await
        })
    }

    fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
        self.0.query(shard, query)
    }

    fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply> {
        self.0.call_control(request)
    }

    fn fetch_map_version(&self, node: NodeId, address: String) -> StoreFuture<u64> {
        self.0.fetch_map_version(node, address)
    }
}

async fn insert_value(api: &Api, session: &str, value: &str) {
    let sql = ["CREATE TABLE IF NOT EXISTS items(value)", &format!("INSERT INTO items VALUES ('{value}')")];
    api.transact(session, &sql).await.expect_ok();
}

async fn delete_session(api: &Api, session: &str) {
    api.send("DELETE", &format!("/v1/sessions/{session}"), None, "").await.expect_ok();
}

async fn list_object_keys(backup: &BackupCluster, cluster: ClusterId) -> Vec<ObjectKey> {
    let paths = backup.list_all_paths().await;
    paths
        .iter()
        .filter_map(|path| path.as_ref().parse().ok())
        .filter(|key: &ObjectKey| key.cluster == cluster)
        .collect()
}

/// Returns a running cluster that awaits the plan. The source has stopped. Its session `lost` lacks its bulk objects.
async fn prepare_restore(shard_count: u16) -> (BackupCluster, RestorePlan, HoldingStore) {
    let mut source = BackupCluster::start().await;
    let sql = ["CREATE TABLE items(value)", &build_bulk_insert(LARGE_ROW_COUNT)];
    source.api.transact("lost", &sql).await.expect_ok();
    let lost_keys = list_object_keys(&source, source.cluster.store.get_settings().cluster_id).await;
    source.api.transact("large", &sql).await.expect_ok();
    for session in ["idle", "changed", "deleted", "unrequested"] {
        insert_value(&source.api, session, "1").await;
    }
    for session in (0..8).map(|index| format!("gone-{index}")) {
        insert_value(&source.api, &session, "1").await;
        delete_session(&source.api, &session).await;
    }
    for session in RECREATED_SESSIONS {
        insert_value(&source.api, session, "0").await;
        delete_session(&source.api, session).await;
        insert_value(&source.api, session, "1").await;
    }
    for _ in 0..2 {
        source.advance_to_next_base(2 * DAY_MS).await;
    }
    insert_value(&source.api, "changed", "2").await;
    source.wait_for_backup().await;
    source.cluster.crash_node(0);
    for key in lost_keys {
        source.cluster.bulk.delete(&key.to_string().into()).await.unwrap();
    }
    let mut plan = source.plan_restore(u64::MAX).await.unwrap();
    plan.opens_on_demand = true;

    let store = Arc::new(MemoryStore::new(ClusterSettings {
        cluster_id: TARGET_ID,
        shard_count,
        ..source.cluster.store.get_settings()
    }));
    store.await_restore();
    let mut cluster = Cluster { nodes: Vec::new(), store: store.clone(), ..source.cluster };
    cluster
        .add_node("server-0", App::new(), |config| config.garbage_collection_interval = Duration::from_millis(25))
        .await;
    (
        BackupCluster { api: cluster.api(0), cluster, shard: source.shard },
        plan,
        HoldingStore(store, watch::Sender::new(true)),
    )
}

async fn use_sessions_during_restore(target: &BackupCluster) {
    let api = &target.api;
    assert_eq!(api.query_value("idle", LIST_SQL).await, "1");
    insert_value(api, "changed", "3").await;
    insert_value(api, "new", "1").await;
    delete_session(api, "deleted").await;
    api.query("gone-0", LIST_SQL).await.expect_error(404, "not_found");
    // The restore first waits 10 s for a sign that the cut has expired, and a request times out after as long.
    wait_until(async || api.query("lost", LIST_SQL).await.status != 503).await;
    api.transact("lost", &["CREATE TABLE other(value)"]).await.expect_error(500, "corrupt_data");
    assert_eq!(api.query_value("large", "SELECT count(*) FROM items").await, LARGE_ROW_COUNT);
    delete_session(api, "large").await;
    wait_until(async || list_object_keys(target, TARGET_ID).await.is_empty()).await;

    api.get("/v1/sessions").await.expect_error(503, "unavailable");
    api.send("POST", "/v1/cluster/release_workflows", None, "").await.expect_error(503, "unavailable");
    for shard in (0..target.cluster.store.get_settings().shard_count).map(ShardId) {
        let restarted = ShardMachine::load(&target.cluster.store.copy_shard(shard)).unwrap().unwrap();
        let status = restarted.query(&Query::Archive(ArchiveQuery::GetStatus)).unwrap();
        assert!(
            matches!(status, quirelog_state::Answer::Ready(Reply::ArchiveStatus(status)) if status.restore_stage.is_incomplete())
        );
    }
}

async fn check_finished_restore(target: &BackupCluster, omissions: Vec<String>) {
    assert!(matches!(&omissions[..], [line] if line.starts_with("session \"lost\" was left out")), "{omissions:?}");
    for shard in (0..target.cluster.store.get_settings().shard_count).map(ShardId) {
        assert!(!fetch_status(&*target.cluster.store, shard).await.unwrap().restore_stage.is_incomplete());
    }
    let listing = target.api.get("/v1/sessions").await.expect_ok();
    let ids: Vec<_> = listing["sessions"].as_array().unwrap().iter().map(|session| &session["id"]).collect();
    assert_eq!(ids, ["changed", "idle", "new", "recreated-0", "recreated-1", "unrequested"]);
    for (session, expected) in [("changed", "1,2,3"), ("idle", "1"), ("new", "1"), ("unrequested", "1")] {
        assert_eq!(target.api.query_value(session, LIST_SQL).await, expected);
    }
    assert_eq!(list_object_keys(target, TARGET_ID).await, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn requested_sessions_take_steps_before_the_restore_has_finished() {
    for shard_count in SHARD_COUNTS {
        let (target, plan, store) = prepare_restore(shard_count).await;
        let use_sessions = async {
            use_sessions_during_restore(&target).await;
            store.1.send_replace(false);
        };
        let (omissions, ()) =
            tokio::join!(plan.restore_cluster(&store, target.cluster.store.get_settings(), &|_| {}), use_sessions);
        check_finished_restore(&target, omissions.unwrap()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_restore_keeps_the_steps_of_admitted_sessions() {
    for shard_count in SHARD_COUNTS {
        let (target, mut plan, store) = prepare_restore(shard_count).await;
        tokio::select! {
            result = plan.restore_cluster(&store, target.cluster.store.get_settings(), &|_| {}) => panic!("the held restore ended with {result:?}"),
            () = use_sessions_during_restore(&target) => {}
        }
        plan.opens_on_demand = false;
        let omissions =
            plan.restore_cluster(&*target.cluster.store, target.cluster.store.get_settings(), &|_| {}).await;
        check_finished_restore(&target, omissions.unwrap()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn write_that_waits_for_the_restore_is_not_refused_for_a_delete_in_the_source() {
    for opens_on_demand in [true, false] {
        let (mut target, mut plan, _) = prepare_restore(2).await;
        target.cluster.add_node("server-1", App::new(), |_| {}).await;
        plan.opens_on_demand = opens_on_demand;
        // One of the two processes forwards each session's write.
        let apis = [target.cluster.api(0), target.cluster.api(1)];
        let writes = apis.iter().flat_map(|api| RECREATED_SESSIONS.map(|session| (api, session)));
        let writes = writes.map(async |(api, session)| {
            loop {
                let body = r#"{"statements": [{"sql": "INSERT INTO items VALUES ('2')"}]}"#;
                let reply = api.send("POST", &format!("/v1/sessions/{session}/transactions"), None, body).await;
                if reply.status != 503 {
                    return reply.expect_ok();
                }
            }
        });
        let restore = async {
            for shard in [ShardId(0), ShardId(1)] {
                let query = || target.cluster.store.query(shard, Query::Archive(ArchiveQuery::ListRequestedSessions));
                let is_in_shard = |id: &str| SessionId::new(id).unwrap().slot().shard(2) == shard;
                let expected_count = RECREATED_SESSIONS.into_iter().filter(|id| is_in_shard(id)).count();
                wait_until(async || matches!(query().await, Ok(Reply::SessionIds(ids)) if ids.len() == expected_count))
                    .await;
            }
            plan.restore_cluster(&*target.cluster.store, target.cluster.store.get_settings(), &|_| {}).await.unwrap();
        };
        tokio::join!(futures::future::join_all(writes), restore);
        for session in RECREATED_SESSIONS {
            assert_eq!(target.api.query_value(session, LIST_SQL).await, "1,2,2");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn request_that_starts_with_a_query_has_its_session_restored_first() {
    let (target, plan, store) = prepare_restore(2).await;
    let send_requests = async {
        for (method, route, body) in [
            ("GET", "idle", ""),
            ("GET", "new/sequence", ""),
            ("GET", "changed/snapshots", ""),
            ("POST", "unrequested/clone", r#"{"target": "copy"}"#),
        ] {
            let path = format!("/v1/sessions/{route}");
            wait_until(async || target.api.send(method, &path, None, body).await.status == 200).await;
        }
        assert_eq!(target.api.query_value("copy", LIST_SQL).await, "1");
    };
    tokio::select! {
        result = plan.restore_cluster(&store, target.cluster.store.get_settings(), &|_| {}) => panic!("the held restore ended with {result:?}"),
        () = send_requests => {}
    }
}
