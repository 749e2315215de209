//! An upload of the archiver that ends after its backup was turned off.

use std::time::Duration;

use futures::poll;
use quirelog_backup::{Archiver, Bucket, ShardArchive};
use tokio::task::unconstrained;

use crate::backup_fixture::BackupCluster;
use crate::harness::wait_until;

#[tokio::test(flavor = "multi_thread")]
async fn archiver_deletes_a_segment_that_expired_during_its_upload() {
    let backup = BackupCluster::start().await;
    backup.cluster.bulk.config_mut(|config| config.wait_put_per_call = Duration::from_millis(5));
    let bucket = Bucket::new(backup.cluster.bulk.clone());
    let archive = ShardArchive::new(bucket, backup.cluster.store.get_settings().cluster_id, backup.shard);
    let archiver = Archiver::new(backup.cluster.store.clone(), archive, Duration::from_secs(1));
    // The call returns at once if the server's own archiver has emptied the queue.
    let upload = loop {
        backup.insert_values(&["1"]).await;
        let mut upload = Box::pin(unconstrained(archiver.archive_events()));
        if poll!(&mut upload).is_pending() {
            break upload;
        }
    };
    backup.set_retention(0).await;
    wait_until(async || backup.list_paths("segments").await.is_empty()).await;
    upload.await.unwrap();
    wait_until(async || backup.list_paths("segments").await.is_empty()).await;
}
