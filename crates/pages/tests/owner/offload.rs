//! Sessions that leave the hot tier whole, wake, and return.

use std::time::Duration;

use quirelog_format::{PageNumber, Tier};
use quirelog_pages::read::DiskCacheConfig;
use tempfile::TempDir;

use crate::fixture::*;
use crate::mock_bulk::Fault;
use crate::model::{Model, spill, start_commit};

const SMALL_PAGE_COUNT: u32 = 50;
const LARGE_PAGE_COUNT: u32 = 2_000;

/// Leaves `a` with packs of both tiers, if it is large, and a tail. Then offloads and closes it.
async fn create_offloaded_session(cluster: &Cluster, page_count: u32) -> Model {
    let (session, mut model) = (cluster.start_server(create_manual_config()).open_session("a").await, Model::new(1));
    model.resize(&session, page_count).await;
    model.update_pages(&session, [1, 7]).await;
    session.checkpoint().await.unwrap();
    model.update_pages(&session, [2, 7]).await;
    session.offload().await.unwrap();
    session.close().await.unwrap();
    assert_eq!(cluster.get_usage().await.hot_bytes, 0);
    let mut bulk = cluster.bulk.state.lock();
    (bulk.requests, bulk.round_trip_count, bulk.median_latency) = (Vec::new(), 0, Duration::from_millis(30));
    model
}

async fn fetch_pages_in_turn(server: &Server, numbers: impl IntoIterator<Item = u32>) {
    let view = server.open_session("a").await.get_view().await.unwrap();
    for number in numbers {
        view.fetch_pages(&[PageNumber(number)]).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn small_session_wakes_with_one_get_and_a_read_uploads_nothing() {
    let cluster = Cluster::new();
    let model = create_offloaded_session(&cluster, SMALL_PAGE_COUNT).await;
    fetch_pages_in_turn(&cluster.start_server(create_config()), 1..=SMALL_PAGE_COUNT).await;
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert_eq!((cluster.count_bulk_requests("get"), cluster.bulk.state.lock().requests.len()), (1, 1));
    assert!(!cluster.needs_maintenance("a").await);
    model.assert_session_matches(&cluster.open_session("a").await).await;
}

#[tokio::test(start_paused = true)]
async fn large_session_loads_its_warm_set_and_all_indexes_in_one_round_trip() {
    let cluster = Cluster::new();
    let model = create_offloaded_session(&cluster, LARGE_PAGE_COUNT).await;
    let mut config = create_config();
    (config.read.cold_request_bytes, config.read.wake_read_bytes) = (16 << 10, 16 << 10);
    let server = cluster.start_server(config);
    fetch_pages_in_turn(&server, [1, 2, 7, 900, 1_900]).await;
    assert_eq!(cluster.bulk.state.lock().round_trip_count, 3);
    model.assert_session_matches(&server.open_session("a").await).await;
}

#[tokio::test(start_paused = true)]
async fn wake_that_reads_damaged_bytes_reads_them_again() {
    let cluster = Cluster::new();
    let model = create_offloaded_session(&cluster, SMALL_PAGE_COUNT).await;
    cluster.bulk.state.lock().faults = vec![Fault::FlippedBit].into();
    model.assert_session_matches(&cluster.open_session("a").await).await;
}

#[tokio::test(start_paused = true)]
async fn sessions_of_both_sizes_return_after_a_commit_and_leave_again() {
    for page_count in [SMALL_PAGE_COUNT, LARGE_PAGE_COUNT] {
        let cluster = Cluster::new();
        let mut model = create_offloaded_session(&cluster, page_count).await;
        let pack_count = cluster.get_status("a").await.manifest.packs.len();
        for _ in 0..3 {
            let session = cluster.start_server(create_manual_config()).open_session("a").await;
            model.update_pages(&session, [3, 40]).await;
            assert!(cluster.needs_maintenance("a").await);
            session.run_maintenance().await.unwrap();
            assert!(!cluster.needs_maintenance("a").await);
            assert_eq!(cluster.list_packs("a", Tier::Cold).await, []);
            assert_eq!(cluster.list_packs("a", Tier::Bulk).await.is_empty(), page_count == SMALL_PAGE_COUNT);
            assert!(!cluster.list_packs("a", Tier::Hot).await.is_empty());
            model.assert_session_matches(&session).await;
            session.offload().await.unwrap();
            model.assert_session_matches(&session).await;
            session.close().await.unwrap();
            let status = cluster.get_status("a").await;
            assert!(status.hot_bytes == 0 && status.manifest.packs.len() <= pack_count, "{status:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn offload_that_waits_for_bulk_storage_does_not_delay_steps() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.open_session("a").await, Model::new(1));
    model.resize(&session, SMALL_PAGE_COUNT).await;
    wait_until_idle().await;
    let started_at = tokio::time::Instant::now();
    cluster.bulk.state.lock().outage_ends_at = Some(started_at + Duration::from_secs(3_600));
    let (result, ()) = tokio::join!(session.offload(), async {
        wait_until_idle().await;
        model.update_random_pages(&session, 500).await;
    });
    assert!(result.is_ok() && started_at.elapsed() < Duration::from_secs(1), "{result:?}");
    model.assert_session_matches(&session).await;
}

#[tokio::test(start_paused = true)]
async fn offload_that_a_staged_commit_overtakes_publishes_nothing() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.start_server(create_manual_config()).open_session("a").await, Model::new(1));
    model.resize(&session, 200).await;
    cluster.bulk.state.lock().median_latency = Duration::from_millis(100);
    let write_set = spill(model.create_write_set(200, 1..=200), None);
    let (committed, offloaded) = tokio::join!(start_commit(&session, write_set), async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        session.offload().await
    });
    committed.unwrap().await.unwrap();
    assert_eq!((offloaded, cluster.list_packs("a", Tier::Cold).await), (Ok(()), vec![]));
    model.assert_session_matches(&session).await;
}

#[tokio::test]
async fn prefetched_session_wakes_without_bulk_storage() {
    let (cluster, directory) = (Cluster::new(), TempDir::new().unwrap());
    create_offloaded_session(&cluster, SMALL_PAGE_COUNT).await;
    let mut config = create_config();
    config.read.disk_cache = Some(DiskCacheConfig { directory: directory.path().into(), size_bytes: None });
    let (server, status) = (cluster.start_server(config), cluster.get_status("a").await);
    for _ in 0..2 {
        server.pages.pack_store().prefetch_cold_packs(status.uid, &status.manifest).await.unwrap();
    }
    fetch_pages_in_turn(&server, 1..=SMALL_PAGE_COUNT).await;
    assert_eq!(cluster.count_bulk_requests("get"), 1);
}
