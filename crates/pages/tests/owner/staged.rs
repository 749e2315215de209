use std::time::Duration;

use futures::FutureExt;
use quirelog_format::{
    Checksum, Lsn, Page, PageNumber, PageSource, PageWrite, Tier, WorkflowSummary, WriteSet, WrittenPages,
};
use quirelog_pages::{Error, Outcome, OwnedSession, PagesConfig};
use tokio::time::Instant;

use crate::faulty_store::{Delivery, is_edit};
use crate::fixture::*;
use crate::model::{Model, PAGE_SIZE, spill, start_commit};

#[tokio::test(start_paused = true)]
async fn import_goes_to_the_tier_that_fits_its_size() {
    for (page_count, bulk_pack_count) in [(60, 0), (1500, 3)] {
        let cluster = Cluster::new();
        let (session, mut model) = (cluster.open_session("a").await, Model::new(1));
        let gate = start_commit(&session, spill(model.create_write_set(page_count, []), None)).await.unwrap();
        assert_eq!((gate.lsn(), gate.await), (Lsn(1), Ok(())));
        assert_eq!(cluster.list_packs("a", Tier::Bulk).await.len(), bulk_pack_count);
        model.update_random_pages(&session, 2).await;
        model.assert_session_matches(&cluster.open_session("a").await).await;
    }
}

/// A table whose root is page 2. Its children are every 20th page and, last, page 590. Page N of those ends at N + 5.
fn build_table_page(number: u32) -> Page {
    let mut bytes = vec![0; PAGE_SIZE as usize];
    let (left_children, rightmost_child): (Vec<u32>, _) = match number {
        2 => ((20..600).step_by(20).collect(), 590),
        _ => (Vec::new(), number + 5),
    };
    bytes[0] = if number == 2 || number == 590 || number.is_multiple_of(20) { 0x05 } else { 0x0d };
    bytes[4] = left_children.len() as u8;
    bytes[8..12].copy_from_slice(&rightmost_child.to_be_bytes());
    for (index, child) in left_children.into_iter().enumerate() {
        let offset = 200 + 4 * index;
        bytes[12 + 2 * index..][..2].copy_from_slice(&(offset as u16).to_be_bytes());
        bytes[offset..][..4].copy_from_slice(&child.to_be_bytes());
    }
    Page::new(PageNumber(number), bytes.into())
}

#[tokio::test(start_paused = true)]
async fn import_keeps_the_path_to_the_last_leaf_in_the_warm_set() {
    let writes: Vec<_> = (1..600).map(|number| PageWrite { before: None, after: build_table_page(number) }).collect();
    let checksum = writes.iter().fold(Checksum::default(), |checksum, write| checksum ^ write.after.hash());
    let write_set = WriteSet {
        page_size: PAGE_SIZE,
        page_count: 599,
        checksum,
        pages: WrittenPages::Memory(writes),
        upper_pages: Vec::new(),
    };
    let cluster = Cluster::new();
    start_commit(&cluster.open_session("a").await, spill(write_set, None)).await.unwrap().await.unwrap();

    let view = cluster.open_session("a").await.get_view().await.unwrap();
    for number in [2, 590, 595] {
        assert_eq!(view.read_page(PageNumber(number)), Ok(build_table_page(number)));
    }
    assert!(view.read_page(PageNumber(585)).is_err(), "the last leaf of another subtree stays in bulk storage");
}

#[tokio::test(start_paused = true)]
async fn oversized_record_is_staged_above_the_tail() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.start_server(create_manual_config()).open_session("a").await, Model::new(1));
    model.resize(&session, 10).await;
    let pending_gate = model.start_update(&session, [2, 3]).await;
    start_commit(&session, model.create_write_set(55, [3])).await.unwrap().await.unwrap();
    assert_eq!((pending_gate.await, cluster.get_status("a").await.tail_bytes), (Ok(()), 0));
    model.assert_session_matches(&session).await;
}

#[tokio::test(start_paused = true)]
async fn failed_staging_commits_nothing_and_leaks_nothing() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.open_session("a").await, Model::new(1));
    model.resize(&session, 10).await;
    let error =
        start_commit(&session, spill(model.clone().create_write_set(1500, []), Some(1400))).await.err().unwrap();
    assert!(matches!((error.outcome, error.cause), (Outcome::NotCommitted, Error::Input(_))));
    assert_eq!(cluster.list_objects().await.len(), 2);

    cluster.set_bulk_outage(true);
    let error = start_commit(&session, spill(model.clone().create_write_set(1500, []), None)).await.err().unwrap();
    assert!(matches!((error.outcome, error.cause), (Outcome::NotCommitted, Error::BulkUnavailable(_))));
    cluster.set_bulk_outage(false);
    session.cleanup().await.unwrap();
    assert!(cluster.list_objects().await.is_empty());
    model.update_random_pages(&session, 2).await;
    model.assert_session_matches(&session).await;
}

#[tokio::test(start_paused = true)]
async fn staged_commit_across_a_takeover_has_an_exact_outcome() {
    for delivery in [Delivery::DelayRequest, Delivery::DelayReply] {
        let cluster = Cluster::new();
        let server = cluster.start_server(create_config());
        let (session, mut old_model) = (server.open_session("a").await, Model::new(1));
        old_model.resize(&session, 10).await;
        session.checkpoint().await.unwrap();
        wait_until_idle().await;
        server.store.intercept(delivery, is_edit);
        let mut new_model = old_model.clone();
        let write_set = spill(new_model.create_write_set(300, [1]), None);
        let commit = tokio::spawn({
            let session = session.clone();
            async move { start_commit(&session, write_set).await?.await }
        });
        wait_until(async || server.store.count_delayed() == 1).await;
        assert!(session.get_view().now_or_never().is_none(), "the shard may already have the next state");

        let new_session = cluster.open_session("a").await;
        server.store.resume();
        let outcome = commit.await.unwrap().map_err(|error| error.outcome);
        let is_accepted = delivery == Delivery::DelayReply;
        assert_eq!(outcome, if is_accepted { Ok(()) } else { Err(Outcome::NotCommitted) });
        if is_accepted { new_model } else { old_model }.assert_session_matches(&new_session).await;
    }
}

#[tokio::test(start_paused = true)]
async fn clone_is_independent_of_its_source() {
    let cluster = Cluster::new();
    let server = cluster.start_server(create_manual_config());
    let (source, mut model) = (server.open_session("a").await, Model::new(1));
    model.resize(&source, 200).await;
    source.promote().await.unwrap();
    model.update_random_pages(&source, 3).await;
    source.checkpoint().await.unwrap();
    model.update_random_pages(&source, 3).await;

    let server = cluster.start_server(create_config());
    let (pin, view) = server.pages.create_pin(create_id("a"), Duration::from_secs(60)).await.unwrap();
    let target = server.open_session("b").await;
    let (put_count, summary) = (cluster.count_bulk_requests("put"), WorkflowSummary::default());
    let write_set = model.create_write_set(190, [1, 7]);
    assert_eq!(target.commit_clone(&view, Some(write_set), summary).await, Ok(Lsn(1)));
    assert_eq!(cluster.count_bulk_requests("put"), put_count, "bulk objects are copied by the server");
    assert_eq!(target.commit_clone(&view, None, summary).await.unwrap_err().cause, Error::AlreadyExists);

    server.pages.release_pin(pin).await.unwrap();
    source.delete().await.unwrap();
    target.cleanup().await.unwrap();
    assert_eq!(cluster.list_objects().await.len(), cluster.list_packs("b", Tier::Bulk).await.len());
    model.assert_session_matches(&cluster.open_session("b").await).await;
}

/// The session's uploads have many parts.
async fn open_with_small_parts(cluster: &Cluster) -> OwnedSession {
    let mut config = create_config();
    config.read.bulk.part_size_bytes = 2 << 10;
    cluster.start_server(config).open_session("a").await
}

#[tokio::test(start_paused = true)]
async fn staged_commit_fails_once_bulk_storage_has_refused_its_upload_for_the_demand_timeout() {
    let cluster = Cluster::new();
    let (session, mut model) = (open_with_small_parts(&cluster).await, Model::new(1));
    model.resize(&session, 10).await;
    let started_at = Instant::now();
    cluster.bulk.state.lock().part_slow_down = Some((started_at + Duration::from_secs(3600), usize::MAX));
    let error = start_commit(&session, spill(model.clone().create_write_set(400, []), None)).await.err().unwrap();
    assert!(matches!((error.outcome, error.cause), (Outcome::NotCommitted, Error::BulkUnavailable(_))));
    assert!((15..20).contains(&started_at.elapsed().as_secs()), "the commit took {:?}", started_at.elapsed());
    model.update_random_pages(&session, 2).await;

    // No step waits for a promotion, so it outlasts the refusals.
    model.resize(&session, 40).await;
    let ends_at = Instant::now() + Duration::from_secs(100);
    cluster.bulk.state.lock().part_slow_down = Some((ends_at, usize::MAX));
    session.promote().await.unwrap();
    assert!(Instant::now() >= ends_at);
    model.assert_session_matches(&session).await;
}

#[tokio::test(start_paused = true)]
async fn staged_commit_finishes_a_slow_upload_that_progresses() {
    // One part is refused while the others finish. In the second case each part takes 20 s.
    for (refused_part_count, latency_s) in [(1, 3), (0, 20)] {
        let cluster = Cluster::new();
        let (session, mut model, started_at) = (open_with_small_parts(&cluster).await, Model::new(1), Instant::now());
        {
            let mut state = cluster.bulk.state.lock();
            state.part_slow_down = Some((started_at + Duration::from_secs(45), refused_part_count));
            state.median_latency = Duration::from_secs(latency_s);
        }
        start_commit(&session, spill(model.create_write_set(400, []), None)).await.unwrap().await.unwrap();
        assert!(started_at.elapsed() > Duration::from_secs(45));
        *cluster.bulk.state.lock() = Default::default();
        model.assert_session_matches(&session).await;
    }
}

#[tokio::test(start_paused = true)]
async fn staged_commit_fails_after_the_demand_timeout_if_bulk_storage_is_silent() {
    let cluster = Cluster::new();
    let (session, started_at) = (open_with_small_parts(&cluster).await, Instant::now());
    cluster.bulk.state.lock().outage_ends_at = Some(started_at + Duration::from_secs(3600));
    let error = start_commit(&session, spill(Model::new(1).create_write_set(400, []), None)).await.err().unwrap();
    assert!(error.outcome == Outcome::NotCommitted && started_at.elapsed() < Duration::from_secs(30));
    assert!(
        started_at.elapsed() < Duration::from_secs(20),
        "the session's other steps waited {:?}",
        started_at.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn repeats_of_a_failed_staged_commit_fail_within_a_second_until_the_outage_ends() {
    let cluster = Cluster::new();
    let (session, mut model) = (open_with_small_parts(&cluster).await, Model::new(1));
    let ends_at = Instant::now() + Duration::from_secs(200);
    cluster.bulk.state.lock().outage_ends_at = Some(ends_at);
    let start_large_commit = || start_commit(&session, spill(Model::new(1).create_write_set(400, []), None));
    assert!(start_large_commit().await.is_err());
    while Instant::now() < ends_at {
        let started_at = Instant::now();
        let error = start_large_commit().await.err().unwrap();
        assert!(matches!((error.outcome, error.cause), (Outcome::NotCommitted, Error::BulkUnavailable(_))));
        assert!(started_at.elapsed() <= Duration::from_secs(1), "the repeat took {:?}", started_at.elapsed());
        tokio::time::sleep(Duration::from_secs(5)).await;
    }
    start_commit(&session, spill(model.create_write_set(400, []), None)).await.unwrap().await.unwrap();
    model.assert_session_matches(&session).await;
}

#[tokio::test(start_paused = true)]
async fn repeat_of_a_failed_staged_commit_passes_once_a_slow_link_has_answered() {
    let cluster = Cluster::new();
    let session = open_with_small_parts(&cluster).await;
    cluster.bulk.state.lock().outage_ends_at = Some(Instant::now() + Duration::from_secs(3_600));
    let start_large_commit = || start_commit(&session, spill(Model::new(1).create_write_set(400, []), None));
    assert!(start_large_commit().await.is_err());
    *cluster.bulk.state.lock() = Default::default();
    cluster.bulk.state.lock().median_latency = Duration::from_secs(3);
    let started_at = Instant::now();
    for _ in 0..10 {
        if let Ok(gate) = start_large_commit().await {
            return gate.await.unwrap();
        }
    }
    panic!("no repeat has passed in {:?}", started_at.elapsed());
}

/// The backup copies all hot packs for each staged commit, so it would grow with the square of a promotion's delay.
#[tokio::test(start_paused = true)]
async fn promotion_keeps_up_with_consecutive_staged_commits() {
    const PROMOTION_THRESHOLD_BYTES: u64 = 2 << 20;
    const COMMIT_PAGE_COUNT: u32 = 512;
    let cluster = Cluster::with_limits(1 << 30, PROMOTION_THRESHOLD_BYTES);
    let server = cluster.start_server(PagesConfig { max_blob_bytes: 512 << 10, ..create_config() });
    let (session, mut model) = (server.open_session("a").await, Model::new(1));
    for _ in 0..64 {
        let write_set = model.create_write_set(model.page_count() + COMMIT_PAGE_COUNT, []);
        start_commit(&session, spill(write_set, None)).await.unwrap().await.unwrap();
        tokio::time::sleep(Duration::from_millis(25)).await;
        let hot_bytes: u64 = cluster.list_packs("a", Tier::Hot).await.iter().map(|pack| pack.size_bytes).sum();
        assert!(hot_bytes < 2 * PROMOTION_THRESHOLD_BYTES, "the hot packs have {hot_bytes} bytes");
    }
    model.assert_session_matches(&session).await;
}
