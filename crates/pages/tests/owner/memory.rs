//! The memory budget for tails.

use std::time::Duration;

use quirelog_format::{PageNumber, PageSource};
use quirelog_pages::{OwnedSession, PagesConfig};
use quirelog_protocol::shard::Command;

use crate::faulty_store::Delivery;
use crate::fixture::*;
use crate::model::{Model, PAGE_SIZE};

const PAGE_COUNT: u32 = 48;
const CACHE_BYTES: u64 = 512 << 10;

/// Only the memory budget starts checkpoints: a tail of small changes is shorter than the pages that it changed.
fn create_memory_config(tail_memory_bytes: u64) -> PagesConfig {
    let mut config = PagesConfig { tail_memory_bytes, min_checkpoint_tail_bytes: 1 << 10, ..create_manual_config() };
    config.read.memory_cache_bytes = CACHE_BYTES;
    config
}

/// Returns a session without a tail.
async fn create_session(server: &Server, index: u64) -> (OwnedSession, Model) {
    let (session, mut model) = (server.open_session(&format!("s{index}")).await, Model::new(index));
    model.resize(&session, PAGE_COUNT).await;
    session.checkpoint().await.unwrap();
    (session, model)
}

#[tokio::test(start_paused = true)]
async fn loaded_tail_occupies_less_than_its_pages_even_after_they_are_read() {
    let cluster = Cluster::new();
    let (session, mut model) = create_session(&cluster.start_server(create_manual_config()), 0).await;
    model.update_pages(&session, 1..=PAGE_COUNT).await;

    let server = cluster.start_server(create_manual_config());
    let session = server.open_session("s0").await;
    model.assert_session_matches(&session).await;
    model.update_pages(&session, [1]).await;
    assert!(server.pages.get_tail_memory_bytes() < u64::from(PAGE_COUNT * PAGE_SIZE) * 3 / 4);
}

#[tokio::test(start_paused = true)]
async fn pending_page_fetch_does_not_retain_replaced_tail_pages() {
    let cluster = Cluster::new();
    let (session, mut model) = create_session(&cluster.start_server(create_manual_config()), 0).await;
    model.update_pages(&session, [1]).await;

    let mut config = create_manual_config();
    config.preload_bytes = 0;
    let server = cluster.start_server(config);
    let session = server.open_session("s0").await;
    model.update_pages(&session, [2]).await;
    let view = session.get_view().await.unwrap();
    assert!(view.read_page(PageNumber(1)).is_err());
    let old_bytes = view.read_page(PageNumber(2)).unwrap().to_bytes();
    let fetch = view.into_page_fetch(PageNumber(1));
    assert!(!old_bytes.is_unique());
    model.update_pages(&session, [2]).await;
    assert!(old_bytes.is_unique());

    fetch.await.unwrap();
    assert!(session.get_view().await.unwrap().read_page(PageNumber(1)).unwrap() == model.pages[0]);
}

#[tokio::test(start_paused = true)]
async fn small_excess_checkpoints_only_the_largest_tail() {
    let cluster = Cluster::new();
    let server = cluster.start_server(create_memory_config(1 << 30));
    let mut sessions = Vec::new();
    for index in 0..10 {
        let (session, mut model) = create_session(&server, index).await;
        model.update_pages(&session, 1..=if index == 4 { PAGE_COUNT } else { PAGE_COUNT / 2 }).await;
        sessions.push((session, model));
    }
    let used_bytes = server.pages.get_tail_memory_bytes();

    let server = cluster.start_server(create_memory_config(used_bytes - 1000));
    for (index, (session, model)) in sessions.iter_mut().enumerate() {
        session.checkpoint().await.unwrap();
        *session = server.open_session(session.id().as_str()).await;
        model.update_pages(session, 1..=if index == 4 { PAGE_COUNT } else { PAGE_COUNT / 2 }).await;
    }
    wait_until(async || server.pages.get_tail_memory_bytes() <= used_bytes - 1000).await;
    for (index, (session, _)) in sessions.iter().enumerate() {
        let checkpoint_lsn = cluster.get_status(session.id().as_str()).await.manifest.state.lsn;
        assert_eq!(checkpoint_lsn == session.get_state().lsn, index == 4, "session {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn tails_and_cache_stay_within_their_sum_while_checkpoints_are_stalled() {
    let (cluster, tail_memory_bytes) = (Cluster::new(), 100 << 10);
    let server = cluster.start_server(create_memory_config(tail_memory_bytes));
    let mut sessions = Vec::new();
    for index in 0..60 {
        sessions.push(create_session(&server, index).await);
    }
    server.store.intercept(Delivery::DelayRequest, |command| matches!(command, Command::Edit(_)));
    let mut max_tail_bytes = 0;
    for (session, model) in &mut sessions {
        model.update_pages(session, 1..=PAGE_COUNT / 2).await;
        tokio::time::sleep(Duration::from_millis(50)).await;
        let tail_bytes = server.pages.get_tail_memory_bytes();
        let cache_bytes = server.pages.pack_store().get_memory_cache_bytes();
        assert!(tail_bytes + cache_bytes <= tail_memory_bytes + CACHE_BYTES, "{tail_bytes} + {cache_bytes} bytes");
        max_tail_bytes = max_tail_bytes.max(tail_bytes);
    }
    assert!(max_tail_bytes > 2 * tail_memory_bytes, "the tails did not borrow from the cache");
    server.store.resume();
    wait_until(async || server.pages.get_tail_memory_bytes() <= tail_memory_bytes).await;
    for (session, model) in &sessions {
        model.assert_session_matches(session).await;
    }
}
