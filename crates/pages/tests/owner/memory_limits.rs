//! The memory of snapshot reads, and of steps while bulk storage is slow.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use quirelog_format::{PageNumber, PageSource, PinId, Tier};
use quirelog_pages::{Error, Outcome, PagesConfig};
use quirelog_protocol::Store;
use quirelog_protocol::shard::{Command, Query, Reply};

use crate::faulty_store::Delivery;
use crate::fixture::*;
use crate::model::{Model, PAGE_SIZE, spill, start_commit};

const TTL: Duration = Duration::from_secs(3600);

#[tokio::test(start_paused = true)]
async fn readers_of_one_snapshot_share_its_tail() {
    let (cluster, id) = (Cluster::new(), create_id("a"));
    let server = cluster.start_server(create_manual_config());
    let (session, mut model) = (server.open_session("a").await, Model::new(1));
    model.resize(&session, 40).await;
    let (pin, _) = server.pages.create_snapshot(id.clone(), TTL).await.unwrap();
    let views = try_join_all((0..20).map(|_| server.pages.open_pin(&id, pin))).await.unwrap();
    assert!(views.iter().all(|view| Arc::ptr_eq(&view.to_source(), &views[0].to_source())));
    model.assert_matches(&views[19]).await;

    let mut other_ids = (0..).map(|index| create_id(&format!("other-{index}")));
    let other_id = other_ids.find(|other_id| other_id.slot() == id.slot()).unwrap();
    assert_eq!(server.pages.open_pin(&other_id, pin).await.err(), Some(Error::PinExpired));
    server.pages.release_pin(pin).await.unwrap();
    assert_eq!(server.pages.open_pin(&id, pin).await.err(), Some(Error::PinExpired));
}

#[tokio::test(start_paused = true)]
async fn tails_of_open_snapshots_stay_within_the_tail_memory() {
    let (cluster, id, tail_memory_bytes) = (Cluster::new(), create_id("a"), 256 << 10);
    let (session, mut model) = (cluster.start_server(create_manual_config()).open_session("a").await, Model::new(1));
    model.resize(&session, 40).await;
    let pages = cluster.start_server(PagesConfig { tail_memory_bytes, preload_bytes: 0, ..create_config() }).pages;
    let mut views = Vec::new();
    let (refused_pin, error) = loop {
        let (pin, _) = pages.create_snapshot(id.clone(), TTL).await.unwrap();
        match pages.open_pin(&id, pin).await {
            Ok(view) => views.push(view),
            Err(error) => break (pin, error),
        }
        assert!(views.len() as u64 * cluster.get_status("a").await.tail_bytes <= tail_memory_bytes);
    };
    assert!(error.to_string().contains("snapshots") && views.len() > 2, "{error} after {} views", views.len());
    assert!(pages.get_tail_memory_bytes() > tail_memory_bytes / 4);
    views.clear();
    assert_eq!(pages.get_tail_memory_bytes(), 0);
    assert_eq!(pages.open_pin(&id, refused_pin).await.unwrap().read_page(PageNumber(40)), Ok(model.pages[39].clone()));
}

#[tokio::test(start_paused = true)]
async fn open_past_snapshots_are_shared_and_stay_within_the_tail_memory() {
    let (cluster, id, tail_memory_bytes) = (Cluster::new(), create_id("a"), 256 << 10);
    let (session, mut model) = (cluster.start_server(create_manual_config()).open_session("a").await, Model::new(1));
    model.resize(&session, 40).await;
    let pages = cluster.start_server(PagesConfig { tail_memory_bytes, ..create_config() }).pages;
    let open_hold = async |pin: PinId| {
        let load_image = || async {
            match cluster.store.query(pin.shard(), Query::LoadPin { pin, preload_bytes: u32::MAX }).await? {
                Reply::Image(image) => Ok::<_, Error>(*image),
                reply => panic!("{reply:?}"),
            }
        };
        pages.open_hold(&id, pin, load_image).await
    };
    let mut views = Vec::new();
    let (refused_pin, error) = loop {
        let (pin, _) = pages.create_snapshot(id.clone(), TTL).await.unwrap();
        match open_hold(pin).await {
            Ok(view) => views.push(view),
            Err(error) => break (pin, error),
        }
        assert!(Arc::ptr_eq(&open_hold(pin).await.unwrap().to_source(), &views.last().unwrap().to_source()));
        assert!(views.len() as u64 * cluster.get_status("a").await.tail_bytes <= tail_memory_bytes);
    };
    assert!(matches!(error, Error::MemoryExhausted(_)) && views.len() > 2, "{error} after {} views", views.len());
    views.clear();
    assert_eq!(pages.get_tail_memory_bytes(), 0);
    model.assert_matches(&open_hold(refused_pin).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn few_staged_commits_upload_at_once() {
    let cluster = Cluster::new();
    let server = cluster.start_server(PagesConfig { bulk_job_count: 2, ..create_config() });
    cluster.bulk.state.lock().median_latency = Duration::from_millis(500);
    let run_step = async |index: u64| {
        let (session, mut model) = (server.open_session(&format!("s{index}")).await, Model::new(index));
        start_commit(&session, spill(model.create_write_set(100, []), None)).await?.await
    };
    let count_uploads = async {
        tokio::time::sleep(Duration::from_millis(400)).await;
        cluster.count_bulk_requests("put")
    };
    let (results, upload_count) = tokio::join!(join_all((0..100).map(run_step)), count_uploads);
    assert_eq!(upload_count, 2);
    let errors: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    assert!((1..80).contains(&errors.len()), "{} steps were refused", errors.len());
    assert!(errors.iter().all(|error| error.outcome == Outcome::NotCommitted), "{errors:?}");
}

#[tokio::test(start_paused = true)]
async fn tails_stop_growing_while_their_checkpoints_are_stalled_above_the_budget() {
    let (cluster, tail_memory_bytes) = (Cluster::new(), 256 << 10);
    let mut config = PagesConfig {
        tail_memory_bytes,
        min_checkpoint_tail_bytes: 1 << 10,
        max_checkpoint_page_bytes: 1 << 20,
        ..create_manual_config()
    };
    config.read.memory_cache_bytes = 96 << 10;
    let server = cluster.start_server(config);
    let (session, mut model) = (server.open_session("a").await, Model::new(1));
    start_commit(&session, spill(model.create_write_set(1600, []), None)).await.unwrap().await.unwrap();
    server.store.intercept(Delivery::DelayRequest, |command| matches!(command, Command::Edit(_)));
    let mut refusal = None;
    for first_number in (1..1600).step_by(20) {
        refusal = session.admit_step().await.err();
        if refusal.is_some() {
            break;
        }
        model.start_update(&session, first_number..first_number + 20).await.await.unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
        let used_bytes = server.pages.get_tail_memory_bytes();
        assert!(used_bytes <= tail_memory_bytes + (96 << 10), "the tail takes {used_bytes} bytes");
    }
    assert!(refusal.is_some_and(|error| error.to_string().contains("--tail-memory")));
    let (small, mut small_model) = (server.open_session("small").await, Model::new(2));
    small_model.resize(&small, 8).await;

    server.store.resume();
    model.update_pages(&session, [1]).await;
    model.assert_session_matches(&session).await;
}

#[tokio::test(start_paused = true)]
async fn few_loaded_tails_are_rebuilt_at_once() {
    let cluster = Cluster::new();
    let mut models = Vec::new();
    for index in 0..8 {
        let session = cluster.start_server(create_manual_config()).open_session(&format!("s{index}")).await;
        let mut model = Model::new(index);
        model.resize(&session, 200).await;
        session.checkpoint().await.unwrap();
        model.update_pages(&session, 1..=200).await;
        models.push(model);
    }
    // Half of it holds the 100 KiB of pages of two tails.
    let server = cluster.start_server(PagesConfig { tail_memory_bytes: 512 << 10, ..create_manual_config() });
    let sessions = join_all((0..8).map(async |index| server.open_session(&format!("s{index}")).await)).await;
    server.store.intercept(Delivery::DelayRequest, |command| matches!(command, Command::Stage { .. }));
    let count_jobs = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(server.store.count_delayed(), 2);
        server.store.resume();
    };
    tokio::join!(try_join_all(sessions.iter().map(|session| session.checkpoint())), count_jobs).0.unwrap();
    for (session, model) in sessions.iter().zip(&models) {
        model.assert_session_matches(session).await;
    }
}

#[tokio::test(start_paused = true)]
async fn small_snapshot_opens_while_large_ones_fill_their_pool() {
    let (cluster, tail_memory_bytes) = (Cluster::new(), 1 << 20);
    let writer = cluster.start_server(create_manual_config());
    for (name, page_count) in [("large", 40), ("small", 1)] {
        Model::new(1).resize(&writer.open_session(name).await, page_count).await;
    }
    let pages = cluster.start_server(PagesConfig { tail_memory_bytes, preload_bytes: 0, ..create_config() }).pages;
    let open_snapshot = async |name: &str| {
        let (pin, _) = pages.create_snapshot(create_id(name), TTL).await.unwrap();
        pages.open_pin(&create_id(name), pin).await
    };
    let mut views = Vec::new();
    while let Ok(view) = open_snapshot("large").await {
        views.push(view);
    }
    let started_at = tokio::time::Instant::now();
    let open_small_snapshot = async { open_snapshot("small").await.map(|_| started_at.elapsed()) };
    let (large_result, small_duration) = tokio::join!(open_snapshot("large"), open_small_snapshot);
    assert!(
        large_result.is_err() && small_duration.as_ref().is_ok_and(|duration| duration.as_secs() == 0),
        "{small_duration:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn staged_commits_to_the_hot_tier_stay_within_the_tail_memory() {
    let (cluster, tail_memory_bytes, page_count) = (Cluster::new(), 1 << 20, 60);
    let server = cluster.start_server(PagesConfig { tail_memory_bytes, ..create_manual_config() });
    server.store.intercept(Delivery::DelayRequest, |command| matches!(command, Command::Stage { .. }));
    let run_step = async |index: u64| {
        let (session, mut model) = (server.open_session(&format!("s{index}")).await, Model::new(index));
        let result = start_commit(&session, spill(model.create_write_set(page_count, []), None)).await;
        result.map(|_| (session, model))
    };
    let count_packed_steps = async {
        tokio::time::sleep(Duration::from_secs(20)).await;
        let usage = (server.store.count_delayed(), server.pages.get_tail_memory_bytes());
        server.store.resume();
        usage
    };
    let (results, (packed_count, used_bytes)) = tokio::join!(join_all((0..100).map(run_step)), count_packed_steps);
    let page_bytes = packed_count as u64 * u64::from(page_count * PAGE_SIZE);
    assert!(page_bytes <= used_bytes && used_bytes <= tail_memory_bytes, "{packed_count} steps are in memory");
    assert!(packed_count > 1 && results.iter().flatten().count() == packed_count);
    for result in results {
        match result {
            Ok((session, model)) => model.assert_session_matches(&session).await,
            Err(error) => {
                assert!(matches!((error.outcome, error.cause), (Outcome::NotCommitted, Error::MemoryExhausted(_))));
            }
        }
    }
    assert_eq!(server.pages.get_tail_memory_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn concurrent_verifications_stay_within_the_tail_memory() {
    let (cluster, tail_memory_bytes) = (Cluster::new(), 1 << 20);
    let server = cluster.start_server(PagesConfig { tail_memory_bytes, ..create_manual_config() });
    let session = server.open_session("a").await;
    Model::new(1).resize(&session, 40).await;
    session.checkpoint().await.unwrap();
    let other_session = cluster.start_server(create_manual_config()).open_session("b").await;
    Model::new(2).resize(&other_session, 40).await;
    let sessions = [session, server.open_session("b").await];
    // Only the verifications of `a` read packs, each with one query at first.
    *server.store.is_query_delayed.lock() = |query| matches!(query, Query::ReadBlob { .. });
    let count_verifications = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let running_count = server.store.count_delayed() / cluster.list_packs("a", Tier::Hot).await.len();
        let used_bytes = server.pages.get_tail_memory_bytes();
        let page_bytes = running_count as u64 * 40 * u64::from(PAGE_SIZE);
        assert!(running_count > 1 && page_bytes <= used_bytes, "{running_count} verifications are in memory");
        assert!(used_bytes <= tail_memory_bytes);
        server.store.resume();
    };
    let verifications = try_join_all((0..200).map(|index| sessions[index % 2].verify()));
    assert!(
        tokio::join!(verifications, count_verifications).0.unwrap().iter().all(|result| result.problems.is_empty())
    );
}
