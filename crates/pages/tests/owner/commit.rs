use std::time::Duration;

use futures::FutureExt;
use quirelog_format::{Lsn, PageNumber, PageReadError, PageSource, WorkflowSummary};
use quirelog_pages::{CommitError, Error, Outcome, PagesConfig};

use crate::faulty_store::{Delivery, is_commit};
use crate::fixture::*;
use crate::model::{Model, start_commit};

#[tokio::test(start_paused = true)]
async fn absent_session_opens_only_with_create() {
    let server = Cluster::new().start_server(create_config());
    assert_eq!(server.pages.open_session(create_id("a"), 1, false).await.err(), Some(Error::NotFound));
    assert_eq!(server.open_session("a").await.get_state().lsn, Lsn(0));
}

#[tokio::test(start_paused = true)]
async fn commits_are_pipelined_and_gates_open_only_when_durable() {
    let cluster = Cluster::new();
    let server = cluster.start_server(PagesConfig { window_record_count: 3, ..create_manual_config() });
    let (session, mut model) = (server.open_session("a").await, Model::new(1));
    model.resize(&session, 4).await;
    server.store.intercept(Delivery::DelayRequest, is_commit);
    let mut first_gate = model.start_update(&session, [1]).await;
    drop(model.start_update(&session, [2]).await);
    assert_eq!(session.admit_step().now_or_never(), Some(Ok(())));
    let last_gate = model.start_update(&session, [1]).await;

    let view = session.get_view().await.unwrap();
    model.assert_matches(&view).await;
    let mut confirmation = session.confirm_view(&view);
    wait_until_idle().await;
    assert!((&mut first_gate).now_or_never().is_none() && (&mut confirmation).now_or_never().is_none());
    assert!(session.admit_step().now_or_never().is_none(), "the window is full");

    server.store.resume();
    assert_eq!((last_gate.await, first_gate.await, confirmation.await), (Ok(()), Ok(()), Ok(())));
    session.admit_step().await.unwrap();
    model.assert_session_matches(&cluster.open_session("a").await).await;
}

#[tokio::test(start_paused = true)]
async fn unanswered_commit_does_not_hold_up_another_session_of_its_shard() {
    let server = Cluster::new().start_server(create_manual_config());
    let (delayed, other) = (server.open_session("a").await, server.open_session("b").await);
    let (mut delayed_model, mut other_model) = (Model::new(1), Model::new(2));
    delayed_model.resize(&delayed, 4).await;
    other_model.resize(&other, 4).await;
    server.store.intercept(Delivery::DelayRequest, is_commit);
    let delayed_gate = delayed_model.start_update(&delayed, [1]).await;
    server.store.set_rule(|_| Delivery::Normal);
    let other_gate = other_model.start_update(&other, [1]).await;
    wait_until_idle().await;
    assert_eq!((other_gate.now_or_never(), delayed_gate.now_or_never()), (Some(Ok(())), None));
}

#[tokio::test(start_paused = true)]
async fn overtaken_record_is_resent() {
    let cluster = Cluster::new();
    let server = cluster.start_server(create_manual_config());
    let (session, mut model) = (server.open_session("a").await, Model::new(1));
    model.resize(&session, 4).await;
    server.store.intercept(Delivery::DelayRequest, is_commit);
    let delayed_gate = model.start_update(&session, [1]).await;
    server.store.set_rule(|_| Delivery::Normal);
    let overtaking_gate = model.start_update(&session, [2]).await;
    server.store.resume();
    assert_eq!(cluster.get_status("a").await.state.lsn, Lsn(2), "the overtaking record was refused");
    assert_eq!((delayed_gate.await, overtaking_gate.await), (Ok(()), Ok(())));
    model.assert_session_matches(&cluster.open_session("a").await).await;
}

#[tokio::test(start_paused = true)]
async fn lost_reply_is_unknown_and_loses_the_session() {
    let cluster = Cluster::new();
    let server = cluster.start_server(create_config());
    let (session, mut model) = (server.open_session("a").await, Model::new(1));
    model.resize(&session, 4).await;
    let (sender, receiver) = tokio::sync::oneshot::channel();
    session.set_loss_listener(|cause| sender.send(cause).unwrap());
    server.store.intercept(Delivery::LoseReply, is_commit);

    assert_eq!(model.start_update(&session, [1]).await.await.unwrap_err().outcome, Outcome::Unknown);
    assert!(matches!(receiver.await, Ok(Error::StoreUnavailable(_))));
    assert!(session.get_view().await.is_err() && session.admit_step().await.is_err());
    server.store.resume();
    model.assert_session_matches(&server.open_session("a").await).await;
}

#[tokio::test(start_paused = true)]
async fn write_set_of_an_old_view_is_refused() {
    let (session, mut model) = (Cluster::new().open_session("a").await, Model::new(1));
    model.resize(&session, 4).await;
    let (old_view, write_set) = (session.get_view().await.unwrap(), model.clone().create_write_set(4, [3]));
    model.update_pages(&session, [2]).await;
    let error = session.commit(old_view, write_set, WorkflowSummary::default()).await.err();
    assert_eq!(error, Some(CommitError { outcome: Outcome::NotCommitted, cause: Error::StaleView }));
    model.assert_session_matches(&session).await;
}

#[tokio::test(start_paused = true)]
async fn cold_open_reads_bulk_storage_only_for_the_pages_used() {
    let cluster = Cluster::new();
    let config = PagesConfig { warm_set_bytes: 0, ..create_manual_config() };
    let (session, mut model) = (cluster.start_server(config).open_session("a").await, Model::new(1));
    model.resize(&session, 200).await;
    session.promote().await.unwrap();
    model.update_pages(&session, [50, 150]).await;
    model.update_pages(&session, [50]).await;

    let get_count = cluster.count_bulk_requests("get");
    let view = cluster.open_session("a").await.get_view().await.unwrap();
    assert_eq!(view.read_page(PageNumber(50)), Err(PageReadError::Miss(PageNumber(50))));
    view.fetch_pages(&[PageNumber(50)]).await.unwrap();
    assert_eq!(view.read_page(PageNumber(50)).unwrap(), model.pages[49]);
    assert_eq!(cluster.count_bulk_requests("get"), get_count + 1);
}

#[tokio::test(start_paused = true)]
async fn sessions_over_the_memory_budget_reload_under_the_same_epoch() {
    let cluster = Cluster::new();
    let mut config = PagesConfig { tail_memory_bytes: 20 << 10, ..create_manual_config() };
    config.read.memory_cache_bytes = 30 << 10;
    // Two thirds of the cache are lent to the tails.
    let tail_memory_bytes = 40 << 10;
    let server = cluster.start_server(config);
    let mut sessions = Vec::new();
    for index in 0..30 {
        let (session, mut model) = (server.open_session(&format!("s{index}")).await, Model::new(index));
        model.resize(&session, 16).await;
        sessions.push((session, model));
    }
    for (session, model) in &mut sessions {
        // The session may be evicted between taking the view and committing.
        let view = session.get_view().await.unwrap();
        tokio::time::sleep(Duration::from_millis(50)).await;
        assert!(server.pages.get_tail_memory_bytes() <= tail_memory_bytes);
        let write_set = model.create_write_set(16, [3, 9]);
        session.commit(view, write_set, WorkflowSummary::default()).await.unwrap().await.unwrap();
    }
    for (session, model) in &sessions {
        model.assert_session_matches(session).await;
        assert_eq!(cluster.get_status(session.id().as_str()).await.epoch, session.epoch());
    }
    drop(sessions);
    wait_until_idle().await;
    assert_eq!(server.pages.get_tail_memory_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn close_waits_for_outstanding_commits() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.open_session("a").await, Model::new(1));
    let gate = start_commit(&session, model.create_write_set(4, [])).await.unwrap();
    session.close().await.unwrap();
    assert_eq!((gate.await, session.get_loss()), (Ok(()), Some(Error::Fenced)));
    assert_eq!(cluster.get_status("a").await.server, None);
    model.assert_session_matches(&cluster.open_session("a").await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blocking_source_reads_cold_pages() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.open_session("a").await, Model::new(1));
    model.resize(&session, 300).await;
    session.promote().await.unwrap();
    model.update_random_pages(&session, 3).await;
    let session = cluster.open_session("a").await;
    let source = session.get_view().await.unwrap().create_blocking_source();
    let read = move || (1..=300).map(|number| source.read_page(PageNumber(number)).unwrap()).collect::<Vec<_>>();
    assert!(tokio::task::spawn_blocking(read).await.unwrap() == model.pages);
}
