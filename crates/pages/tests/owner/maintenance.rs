use std::time::Duration;

use quirelog_format::{PageNumber, PageSource, Tier};
use quirelog_pages::{Error, PagesConfig};

use crate::faulty_store::{Delivery, is_edit};
use crate::fixture::*;
use crate::model::{Model, PAGE_SIZE};

#[tokio::test(start_paused = true)]
async fn small_session_stays_hot_with_a_bounded_tail_and_few_packs() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.open_session("a").await, Model::new(1));
    model.resize(&session, 60).await;
    for _ in 0..100 {
        model.update_random_pages(&session, 20).await;
        wait_until_idle().await;
        let status = cluster.get_status("a").await;
        assert!(status.tail_bytes <= create_config().max_checkpoint_tail_bytes, "{status:?}");
        assert!(
            status.manifest.packs.len() <= 10 && status.hot_bytes < 5 * status.state.size_bytes() / 2,
            "{status:?}"
        );
    }
    model.assert_session_matches(&cluster.open_session("a").await).await;
    assert!(cluster.bulk.state.lock().requests.is_empty());
}

#[tokio::test(start_paused = true)]
async fn large_session_keeps_bounded_hot_bytes_objects_and_garbage() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.open_session("a").await, Model::new(1));
    model.resize(&session, 2000).await;
    for _ in 0..60 {
        model.update_random_pages(&session, 50).await;
        wait_until_idle().await;
        let bulk_packs = cluster.list_packs("a", Tier::Bulk).await;
        assert!(bulk_packs.iter().map(|pack| pack.page_count).sum::<u32>() <= 2 * model.page_count());
        assert!(bulk_packs.len() <= 32, "{} objects", bulk_packs.len());
        let hot_packs = cluster.list_packs("a", Tier::Hot).await;
        let unpromoted = hot_packs.iter().filter(|pack| !pack.is_warm_set);
        assert!(unpromoted.map(|pack| pack.size_bytes).sum::<u64>() <= THRESHOLD_BYTES);
    }
    session.cleanup().await.unwrap();
    assert_eq!(cluster.list_objects().await.len(), cluster.list_packs("a", Tier::Bulk).await.len());
    model.assert_session_matches(&cluster.open_session("a").await).await;
}

#[tokio::test(start_paused = true)]
async fn warm_set_keeps_interior_and_busy_pages_across_promotions_and_owners() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.open_session("a").await, Model::new(1));
    model.resize(&session, 170).await;
    for _ in 0..50 {
        model.update_pages(&session, [77]).await;
    }
    session.promote().await.unwrap();
    for first_number in [17, 33, 49, 97] {
        let session = cluster.open_session("a").await;
        model.update_pages(&session, first_number..first_number + 10).await;
        session.promote().await.unwrap();
        session.compact().await.unwrap();
    }
    let view = cluster.open_session("a").await.get_view().await.unwrap();
    for number in (16..170).step_by(16).chain([1, 77]) {
        assert_eq!(view.read_page(PageNumber(number)).as_ref(), Ok(&model.pages[number as usize - 1]));
    }
    let warm_page_count: u32 = cluster.list_packs("a", Tier::Hot).await.iter().map(|pack| pack.page_count).sum();
    assert_eq!(u64::from(warm_page_count * PAGE_SIZE), create_config().warm_set_bytes);
}

#[tokio::test(start_paused = true)]
async fn checkpoints_continue_behind_a_slow_upload() {
    let cluster = Cluster::new();
    let config = PagesConfig { hot_job_count: 1, ..create_config() };
    let (session, mut model) = (cluster.start_server(config).open_session("a").await, Model::new(1));
    cluster.bulk.state.lock().median_latency = Duration::from_secs(3);
    model.resize(&session, 200).await;
    model.update_random_pages(&session, 1000).await;
    wait_until_idle().await;
    let status = cluster.get_status("a").await;
    // The upload of the tail was abandoned for a checkpoint, and the upload of the packs is in flight.
    assert_eq!((cluster.count_bulk_requests("put"), status.bulk_bytes), (2, 0));
    assert!(status.tail_bytes <= create_config().max_checkpoint_tail_bytes);
    assert!(status.hot_bytes < 3 * status.state.size_bytes(), "hot merges bound the garbage: {status:?}");
}

#[tokio::test(start_paused = true)]
async fn promotion_resumes_unaided_after_a_bulk_outage() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.open_session("a").await, Model::new(1));
    cluster.set_bulk_outage(true);
    model.resize(&session, 300).await;
    tokio::time::sleep(Duration::from_secs(120)).await;
    assert!(matches!(session.promote().await, Err(Error::BulkUnavailable(_))));
    cluster.set_bulk_outage(false);
    wait_until(async || cluster.get_status("a").await.hot_bytes < THRESHOLD_BYTES).await;
    model.assert_session_matches(&cluster.open_session("a").await).await;
}

#[tokio::test(start_paused = true)]
async fn listed_session_stops_being_due() {
    // A long tail on a large session, a long tail on a small one, and a shrink that leaves bulk garbage.
    for (page_count, step_count, final_page_count) in [(200, 0, 200), (20, 800, 20), (400, 0, 100)] {
        let cluster = Cluster::new();
        let (session, mut model) =
            (cluster.start_server(create_manual_config()).open_session("a").await, Model::new(1));
        model.resize(&session, page_count).await;
        model.update_random_pages(&session, step_count).await;
        if final_page_count < page_count {
            session.promote().await.unwrap();
            model.resize(&session, final_page_count).await;
            cluster.set_bulk_outage(true);
            session.checkpoint().await.unwrap();
        }
        let session = cluster.open_session("a").await;
        cluster.set_bulk_outage(false);
        assert!(cluster.needs_maintenance("a").await, "{page_count} pages");
        session.run_maintenance().await.unwrap();
        assert!(!cluster.needs_maintenance("a").await, "{page_count} pages");
        assert_eq!(cluster.list_packs("a", Tier::Bulk).await.is_empty(), page_count == 20);
        model.assert_session_matches(&session).await;
    }
}

#[tokio::test(start_paused = true)]
async fn edit_with_an_unknown_outcome_loses_the_session_but_no_data() {
    for delivery in [Delivery::LoseRequest, Delivery::LoseReply] {
        let cluster = Cluster::new();
        let server = cluster.start_server(create_manual_config());
        let (session, mut model) = (server.open_session("a").await, Model::new(1));
        model.resize(&session, 50).await;
        server.store.intercept(delivery, is_edit);
        assert!(session.checkpoint().await.is_err() && session.get_loss().is_some());
        drop(session);
        wait_until_idle().await;
        model.assert_session_matches(&cluster.open_session("a").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn cancelled_checkpoint_request_keeps_the_epoch() {
    let cluster = Cluster::new();
    let server = cluster.start_server(create_manual_config());
    let (session, mut model) = (server.open_session("a").await, Model::new(1));
    model.resize(&session, 20).await;
    server.store.intercept(Delivery::DelayReply, is_edit);
    assert!(tokio::time::timeout(Duration::from_secs(1), session.checkpoint()).await.is_err());
    model.update_random_pages(&session, 5).await;
    server.store.resume();
    session.checkpoint().await.unwrap();
    assert_eq!(cluster.get_status("a").await.tail_bytes, 0);
    model.assert_session_matches(&session).await;
}

#[tokio::test(start_paused = true)]
async fn failure_at_each_request_of_a_checkpoint_loses_no_data() {
    for delivery in [Delivery::LoseRequest, Delivery::LoseReply] {
        for failed_index in 0.. {
            let cluster = Cluster::new();
            // Small blobs make the checkpoint reserve and stage several packs before its edit.
            let server = cluster.start_server(PagesConfig { max_blob_bytes: 8 << 10, ..create_manual_config() });
            let (session, mut model) = (server.open_session("a").await, Model::new(1));
            model.resize(&session, 50).await;
            let mut request_count = 0;
            server.store.set_rule(move |_| {
                request_count += 1;
                if request_count > failed_index { delivery } else { Delivery::Normal }
            });
            let result = session.checkpoint().await;
            model.assert_session_matches(&cluster.open_session("a").await).await;
            if result.is_ok() {
                assert!(failed_index >= 5, "the checkpoint made only {failed_index} requests");
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn long_tails_of_a_large_session_do_not_pass_through_the_hot_tier() {
    let cluster = Cluster::new();
    let config =
        PagesConfig { max_checkpoint_tail_bytes: 64 << 10, max_checkpoint_page_bytes: 128 << 10, ..create_config() };
    let (session, mut model) = (cluster.start_server(config).open_session("a").await, Model::new(1));
    model.resize(&session, 2000).await;
    session.promote().await.unwrap();
    cluster.bulk.state.lock().median_latency = Duration::from_millis(30);
    let first_lsn = session.get_state().lsn;
    let written_pages = model.pick_pages(2000);
    for numbers in written_pages.chunks(4) {
        model.update_pages(&session, numbers.iter().copied()).await;
        tokio::time::sleep(Duration::from_millis(10)).await;
        assert_eq!(cluster.get_status("a").await.manifest.iterate_unpromoted_packs().count(), 0);
    }
    assert!(cluster.get_status("a").await.manifest.state.lsn.0 > first_lsn.0 + 400);
    let view = session.get_view().await.unwrap();
    assert!(written_pages.iter().all(|&number| view.read_page(PageNumber(number)).is_ok()), "a page left the cache");
    model.assert_session_matches(&cluster.open_session("a").await).await;
}
