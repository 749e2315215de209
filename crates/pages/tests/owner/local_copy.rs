//! The disk cache as the owner of a session uses it. The memory cache is off, so that every read reaches the disk.

use std::path::{Path, PathBuf};
use std::time::Duration;

use quirelog_format::{PageNumber, PageSource, Tier, WorkflowSummary};
use quirelog_pages::read::DiskCacheConfig;
use quirelog_pages::{OwnedSession, PagesConfig};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::fixture::*;
use crate::model::Model;

const PAGE_COUNT: u32 = 600;

fn create_disk_config(directory: &TempDir) -> PagesConfig {
    let mut config = create_manual_config();
    config.read.memory_cache_bytes = 0;
    config.read.disk_cache = Some(DiskCacheConfig { directory: directory.path().into(), size_bytes: None });
    config
}

fn list_pack_files(directory: &TempDir) -> Vec<PathBuf> {
    let list_paths = |path: &Path| path.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect::<Vec<_>>();
    list_paths(directory.path()).iter().flat_map(|path| list_paths(path)).collect()
}

async fn create_promoted_session(server: &Server, seed: u64) -> (OwnedSession, Model) {
    let (session, mut model) = (server.open_session("a").await, Model::new(seed));
    model.resize(&session, PAGE_COUNT).await;
    session.promote().await.unwrap();
    session.compact().await.unwrap();
    wait_until_idle().await;
    (session, model)
}

async fn assert_pages_match(session: &OwnedSession, model: &Model) {
    let numbers: Vec<_> = (1..=model.page_count()).map(PageNumber).collect();
    session.get_view().await.unwrap().fetch_pages(&numbers).await.unwrap();
    assert_readable_without_a_miss(session, model).await;
}

/// A transaction that reads these pages would not be rolled back.
async fn assert_readable_without_a_miss(session: &OwnedSession, model: &Model) {
    wait_until_idle().await;
    let view = session.get_view().await.unwrap();
    for (number, expected) in (1..).zip(&model.pages) {
        assert!(view.read_page(PageNumber(number)).as_ref() == Ok(expected), "page {number}");
    }
}

#[tokio::test(start_paused = true)]
async fn checkpoint_promotion_and_compaction_write_through() {
    let (cluster, directory) = (Cluster::new(), TempDir::new().unwrap());
    let (session, mut model) = create_promoted_session(&cluster.start_server(create_disk_config(&directory)), 1).await;
    assert_readable_without_a_miss(&session, &model).await;
    model.update_random_pages(&session, 5).await;
    session.checkpoint().await.unwrap();
    assert_readable_without_a_miss(&session, &model).await;
    session.promote().await.unwrap();
    assert_readable_without_a_miss(&session, &model).await;
    session.compact().await.unwrap();
    assert_readable_without_a_miss(&session, &model).await;
    assert_eq!(cluster.count_bulk_requests("get"), 0);

    let pack_count = cluster.get_status("a").await.manifest.packs.len();
    wait_until(async || list_pack_files(&directory).len() == pack_count).await;
}

#[tokio::test(start_paused = true)]
async fn import_writes_through_and_an_abandoned_one_leaves_no_file() {
    let (cluster, directory) = (Cluster::new(), TempDir::new().unwrap());
    let (_, model) = create_promoted_session(&cluster.start_server(create_config()), 1).await;
    let session = cluster.start_server(create_disk_config(&directory)).open_session("b").await;
    let mut abandoned = session.start_import();
    abandoned.add_pages(model.pages.clone()).await.unwrap();
    wait_until(async || !list_pack_files(&directory).is_empty()).await;
    drop(abandoned);
    wait_until(async || list_pack_files(&directory).is_empty()).await;

    let mut import = session.start_import();
    import.add_pages(model.pages.clone()).await.unwrap();
    session.commit_import(import.finish().await.unwrap(), None, WorkflowSummary::default()).await.unwrap();
    assert_readable_without_a_miss(&session, &model).await;
}

#[tokio::test(start_paused = true)]
async fn restarted_process_commits_during_a_bulk_outage() {
    let (cluster, directory) = (Cluster::new(), TempDir::new().unwrap());
    let (_, mut model) = create_promoted_session(&cluster.start_server(create_disk_config(&directory)), 1).await;
    cluster.set_bulk_outage(true);
    let session = cluster.start_server(create_disk_config(&directory)).open_session("a").await;
    model.update_random_pages(&session, 5).await;
    assert_pages_match(&session, &model).await;
    assert_eq!(cluster.count_bulk_requests("get"), 0);
}

#[tokio::test(start_paused = true)]
async fn stale_copy_serves_only_current_pages_and_loses_its_dead_packs() {
    let (cluster, directory) = (Cluster::new(), TempDir::new().unwrap());
    let (_, mut model) = create_promoted_session(&cluster.start_server(create_disk_config(&directory)), 1).await;
    let stale_files = list_pack_files(&directory);
    let other_owner = cluster.open_session("a").await;
    model.update_pages(&other_owner, (1..=PAGE_COUNT).step_by(7)).await;
    other_owner.promote().await.unwrap();
    other_owner.compact().await.unwrap();
    other_owner.cleanup().await.unwrap();

    let server = cluster.start_server(create_disk_config(&directory));
    assert_pages_match(&server.open_session("a").await, &model).await;
    wait_until(async || stale_files.iter().all(|path| !path.exists())).await;
    assert!(list_pack_files(&directory).len() >= cluster.list_packs("a", Tier::Bulk).await.len());
}

#[tokio::test(start_paused = true)]
async fn copy_from_another_cluster_with_the_same_ids_is_not_served() {
    let directory = TempDir::new().unwrap();
    let (earlier, later) = (Cluster::new(), Cluster::new());
    create_promoted_session(&earlier.start_server(create_disk_config(&directory)), 1).await;
    let (_, model) = create_promoted_session(&later.start_server(create_manual_config()), 2).await;
    let list_ids =
        async |cluster: &Cluster| Vec::from_iter(cluster.list_packs("a", Tier::Bulk).await.iter().map(|pack| pack.id));
    assert_eq!(list_ids(&earlier).await, list_ids(&later).await);
    assert_pages_match(&later.start_server(create_disk_config(&directory)).open_session("a").await, &model).await;
}

#[tokio::test(start_paused = true)]
async fn deleted_session_leaves_the_disk_of_its_owner_at_once_and_of_a_former_owner_later() {
    let (cluster, directories) = (Cluster::new(), [TempDir::new().unwrap(), TempDir::new().unwrap()]);
    let servers = directories.each_ref().map(|directory| cluster.start_server(create_disk_config(directory)));
    let (_, model) = create_promoted_session(&servers[0], 1).await;
    let session = servers[1].open_session("a").await;
    assert_pages_match(&session, &model).await;
    wait_until_idle().await;
    let count_files = || directories.each_ref().map(|directory| list_pack_files(directory).len());
    assert!(!count_files().contains(&0));

    session.delete().await.unwrap();
    sleep(Duration::from_secs(2)).await;
    assert_eq!(count_files()[1], 0);
    wait_until(async || count_files()[0] == 0).await;
}

#[tokio::test(start_paused = true)]
async fn session_is_filled_after_repeated_misses_and_only_while_it_is_owned() {
    let (cluster, directory) = (Cluster::new(), TempDir::new().unwrap());
    let (_, model) = create_promoted_session(&cluster.start_server(create_config()), 1).await;
    let mut config = create_disk_config(&directory);
    (config.read.fill_min_miss_count, config.read.fill_cluster_bytes_per_s) = (4, 64 << 10);
    config.read.scan_request_bytes = 8 << 10;
    let server = cluster.start_server(config);
    let miss_pages = async |session: &OwnedSession, numbers: &[u32]| {
        let numbers: Vec<_> = numbers.iter().copied().map(PageNumber).collect();
        session.get_view().await.unwrap().fetch_pages(&numbers).await.unwrap();
    };
    let count_uncached_bytes = async || {
        let status = cluster.get_status("a").await;
        server.pages.pack_store().count_uncached_bulk_bytes(status.uid, &status.manifest)
    };

    cluster.bulk.state.lock().requests.clear();
    let session = server.open_session("a").await;
    miss_pages(&session, &[100, 110, 120]).await;
    sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.count_bulk_requests("get"), 3);

    miss_pages(&session, &[130]).await;
    wait_until(async || cluster.count_bulk_requests("get") > 5).await;
    session.close().await.unwrap();
    let get_count = cluster.count_bulk_requests("get");
    sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.count_bulk_requests("get"), get_count);
    assert!(count_uncached_bytes().await > 0);

    let session = server.open_session("a").await;
    miss_pages(&session, &[20, 30, 40, 50, 60, 70]).await;
    wait_until(async || count_uncached_bytes().await == 0).await;
    cluster.set_bulk_outage(true);
    assert_pages_match(&session, &model).await;
}
