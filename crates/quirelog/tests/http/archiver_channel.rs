//! The archivers use neither the workers nor their connections.

use std::time::Duration;

use quirelog::App;
use quirelog_format::SessionId;
use quirelog_protocol::shard::{ArchiveQuery, Query, Rejection};
use tokio::runtime::Builder;

use crate::backup_fixture::{BackupCluster, DAY_MS};
use crate::harness::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn archivers_run_on_their_own_runtime_and_store_client() {
    let runtime = Box::leak(Box::new(Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()));
    let mut cluster = Cluster::start(0).await;
    let (store, shard_count) = (cluster.store.clone(), cluster.store.get_settings().shard_count);
    let add_node = cluster.add_node("server-0", App::new(), |config| {
        config.backup_interval = Duration::from_millis(25);
        config.archiver_channel = Some((runtime.handle().clone(), store.clone()));
    });
    add_node.await;
    assert!(runtime.metrics().num_alive_tasks() >= shard_count.into());
    cluster.nodes[0].link.reject_query.send_replace(|query| {
        matches!(query, Query::Archive(ArchiveQuery::ReadEvents { .. })).then_some(Rejection::Restoring)
    });

    let shard = SessionId::new("a").unwrap().slot().shard(shard_count);
    let backup = BackupCluster { api: cluster.api(0), cluster, shard };
    backup.set_retention(DAY_MS).await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
}
