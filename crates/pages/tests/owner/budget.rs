use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use quirelog_pages::{Error, Outcome, OwnedSession, PagesConfig};
use quirelog_protocol::Store;
use quirelog_protocol::shard::{Command, LeaderCommand};
use tokio::time::Instant;

use crate::faulty_store::Delivery;
use crate::fixture::*;
use crate::model::{Model, start_commit};

const BUDGET_BYTES: u64 = 1 << 20;

/// Adds four pages, or returns why the step was refused.
async fn try_grow(session: &OwnedSession, model: &mut Model) -> Result<(), Error> {
    session.admit_step().await?;
    let mut next_model = model.clone();
    let gate = start_commit(session, next_model.create_write_set(model.page_count() + 4, [])).await;
    gate.map_err(|error| {
        assert_eq!(error.outcome, Outcome::NotCommitted);
        error.cause
    })?
    .await
    .expect("the shard accepts a credited record");
    *model = next_model;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn bulk_outage_throttles_then_refuses_large_sessions_while_small_ones_run() {
    let cluster = Cluster::with_budget(BUDGET_BYTES);
    let server = cluster.start_server(create_config());
    let (large, mut large_model) = (server.open_session("large").await, Model::new(1));
    let (small, mut small_model) = (server.open_session("small").await, Model::new(2));
    small_model.resize(&small, 8).await;
    cluster.set_bulk_outage(true);

    let mut throttled_count = 0;
    let refusal = loop {
        let started_at = Instant::now();
        if let Err(error) = try_grow(&large, &mut large_model).await {
            break error;
        }
        throttled_count += usize::from(!started_at.elapsed().is_zero());
        assert!(cluster.get_usage().await.hot_bytes <= BUDGET_BYTES);
    };
    assert_eq!(refusal, Error::HotTierFull);
    assert_eq!(large.admit_step().await, Err(Error::HotTierFull));
    assert!(throttled_count >= 10, "{throttled_count} steps were throttled");
    assert!(cluster.get_usage().await.hot_bytes >= BUDGET_BYTES * 3 / 4);

    small_model.update_random_pages(&small, 1).await;
    let started_at = Instant::now();
    small_model.update_random_pages(&small, 2000).await;
    assert!(started_at.elapsed().is_zero(), "a small session is never delayed");

    cluster.set_bulk_outage(false);
    wait_until(async || cluster.get_usage().await.hot_bytes < BUDGET_BYTES / 4).await;
    try_grow(&large, &mut large_model).await.unwrap();
    large_model.assert_session_matches(&large).await;
    small_model.assert_session_matches(&small).await;
}

#[tokio::test(start_paused = true)]
async fn steps_that_a_full_shard_refuses_cause_few_requests_for_credit() {
    let cluster = Cluster::with_budget(BUDGET_BYTES);
    let server = cluster.start_server(create_config());
    let (large, mut model) = (server.open_session("large").await, Model::new(1));
    cluster.set_bulk_outage(true);
    while try_grow(&large, &mut model).await.is_ok() {}

    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    server.store.set_rule(move |command| {
        counter.fetch_add(usize::from(matches!(command, Command::RequestCredit { .. })), Ordering::Relaxed);
        Delivery::Normal
    });
    assert_eq!(large.admit_step().await, Err(Error::HotTierFull));
    assert!((2..=8).contains(&request_count.load(Ordering::Relaxed)), "{request_count:?} requests in 2 s");
}

#[tokio::test(start_paused = true)]
async fn large_session_is_throttled_only_while_use_does_not_fall() {
    let cluster = Cluster::with_budget(BUDGET_BYTES);
    let server = cluster.start_server(create_manual_config());
    let (large, mut model) = (server.open_session("large").await, Model::new(1));
    let (small, mut small_model) = (server.open_session("small").await, Model::new(2));
    small_model.resize(&small, 6).await;
    small_model.update_random_pages(&small, 100).await;
    while cluster.get_usage().await.hot_bytes < BUDGET_BYTES * 74 / 100 {
        try_grow(&large, &mut model).await.unwrap();
    }
    let is_throttled = async || {
        // Long enough for the first step to request credit, whose reply has the shard's use.
        tokio::time::sleep(Duration::from_secs(3)).await;
        large.admit_step().await.unwrap();
        wait_until_idle().await;
        let started_at = Instant::now();
        large.admit_step().await.unwrap();
        !started_at.elapsed().is_zero()
    };
    assert!(is_throttled().await);
    small.checkpoint().await.unwrap();
    assert!(cluster.get_usage().await.hot_bytes > BUDGET_BYTES * 68 / 100);
    assert!(!is_throttled().await);
    assert!(is_throttled().await);
}

/// Adds small sessions with a tail of 40 KiB each until the shard uses `usage_percent` of its budget.
async fn fill_with_small_sessions(
    cluster: &Cluster,
    server: &Server,
    usage_percent: u64,
) -> Vec<(String, OwnedSession, Model)> {
    let mut sessions: Vec<(String, _, _)> = Vec::new();
    while cluster.get_usage().await.hot_bytes < BUDGET_BYTES * usage_percent / 100 {
        if cluster.get_usage().await.hot_bytes < BUDGET_BYTES * 6 / 10 {
            for (name, ..) in &sessions {
                assert!(!cluster.needs_maintenance(name).await, "{name} is due below 60% use");
            }
        }
        let name = format!("session-{}", sessions.len());
        let (session, mut model) = (server.open_session(&name).await, Model::new(1));
        model.resize(&session, 8).await;
        while cluster.get_status(&name).await.tail_bytes < 40 << 10 {
            model.update_random_pages(&session, 10).await;
        }
        sessions.push((name, session, model));
    }
    sessions
}

/// Runs the maintenance of each listed session until none is listed, and returns their number.
async fn maintain_listed_sessions(cluster: &Cluster, sessions: &[(String, OwnedSession, Model)]) -> usize {
    let mut maintained_count = 0;
    for (name, session, _) in sessions.iter().cycle().take(sessions.len().pow(2)) {
        if cluster.needs_maintenance(name).await {
            session.run_maintenance().await.unwrap();
            wait_until_idle().await;
            assert!(!cluster.needs_maintenance(name).await);
            let usage = cluster.get_usage().await;
            assert!(usage.hot_bytes <= usage.hot_budget_bytes, "{usage:?}");
            maintained_count += 1;
        }
    }
    maintained_count
}

async fn set_budget(cluster: &Cluster, hot_budget_bytes: u64) {
    let command = LeaderCommand::SetHotBudget { hot_budget_bytes, map_version: u64::MAX };
    cluster.store.submit(SHARD, Command::Leader(command)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn nearly_full_shard_merges_only_as_many_small_sessions_as_it_must() {
    let cluster = Cluster::with_budget(BUDGET_BYTES);
    let server = cluster.start_server(create_manual_config());
    cluster.set_bulk_outage(true);
    let sessions = fill_with_small_sessions(&cluster, &server, 80).await;
    let maintained_count = maintain_listed_sessions(&cluster, &sessions).await;
    assert!(maintained_count < sessions.len() / 2, "{maintained_count} of {} were merged", sessions.len());
    assert!(cluster.get_usage().await.hot_bytes <= BUDGET_BYTES * 66 / 100);
    for (name, _, model) in &sessions {
        model.assert_session_matches(&cluster.open_session(name).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn budget_lowered_below_use_in_one_step_is_reached_without_bulk_storage() {
    let cluster = Cluster::with_budget(BUDGET_BYTES);
    let server = cluster.start_server(create_manual_config());
    cluster.set_bulk_outage(true);
    let mut sessions = fill_with_small_sessions(&cluster, &server, 60).await;
    set_budget(&cluster, BUDGET_BYTES / 4).await;
    maintain_listed_sessions(&cluster, &sessions).await;
    assert_eq!(cluster.get_usage().await.hot_budget_bytes, BUDGET_BYTES / 4);
    let (_, session, model) = &mut sessions[0];
    try_grow(session, model).await.unwrap();
    model.assert_session_matches(session).await;
}

#[tokio::test(start_paused = true)]
async fn tail_and_garbage_of_a_small_session_are_reclaimed_in_one_edit() {
    let cluster = Cluster::with_budget(BUDGET_BYTES);
    let server = cluster.start_server(PagesConfig { merge_fan_in: 100, ..create_manual_config() });
    let (session, mut model) = (server.open_session("a").await, Model::new(1));
    model.resize(&session, 60).await;
    session.checkpoint().await.unwrap();
    model.update_pages(&session, 1..=40).await;
    session.checkpoint().await.unwrap();
    while cluster.get_status("a").await.tail_bytes < 24 << 10 {
        model.update_random_pages(&session, 10).await;
    }
    assert!(cluster.get_status("a").await.manifest.estimate_rewrite_gain_bytes() > 0);
    let version = cluster.get_status("a").await.manifest.version;
    session.run_maintenance().await.unwrap();
    let status = cluster.get_status("a").await;
    assert_eq!(status.manifest.version, version + 1);
    assert_eq!((status.tail_bytes, status.manifest.estimate_rewrite_gain_bytes()), (0, 0));
    model.assert_session_matches(&cluster.open_session("a").await).await;
}

/// Opens a small session with garbage in its hot packs and `tail_page_count` pages in its tail, in a shard at 93% use,
/// which refuses its checkpoint. The checkpoint is due at 32 pages and overdue at 64.
async fn open_session_with_refused_checkpoint(cluster: &Cluster, tail_page_count: u32) -> (OwnedSession, Model) {
    let server = cluster.start_server(PagesConfig { merge_fan_in: 100, ..create_manual_config() });
    let (session, mut model) = (server.open_session("a").await, Model::new(1));
    model.resize(&session, 120).await;
    session.checkpoint().await.unwrap();
    model.update_pages(&session, (1..=120).filter(|number| number % 4 != 0)).await;
    session.checkpoint().await.unwrap();
    model.update_pages(&session, 1..=tail_page_count).await;
    set_budget(cluster, cluster.get_usage().await.hot_bytes * 100 / 93).await;
    let config = PagesConfig { max_checkpoint_page_bytes: 16 << 10, max_blob_bytes: 128 << 10, ..create_config() };
    let session = cluster.start_server(config).open_session("a").await;
    session.get_view().await.unwrap();
    assert!(session.get_state().size_bytes() <= cluster.get_usage().await.max_hot_database_bytes);
    (session, model)
}

#[tokio::test(start_paused = true)]
async fn refused_checkpoint_does_not_starve_the_rewrite_that_frees_capacity() {
    for tail_page_count in [40, 70] {
        let cluster = Cluster::with_limits(4 * BUDGET_BYTES, 128 << 10);
        cluster.set_bulk_outage(true);
        // The reserve for rewrites grows with the shard's use.
        let _sessions = fill_with_small_sessions(&cluster, &cluster.start_server(create_manual_config()), 200).await;
        let (session, model) = open_session_with_refused_checkpoint(&cluster, tail_page_count).await;
        session.run_maintenance().await.unwrap();
        let status = cluster.get_status("a").await;
        assert_eq!((status.tail_bytes, status.manifest.estimate_rewrite_gain_bytes()), (0, 0));
        model.assert_session_matches(&session).await;
    }
}

#[tokio::test(start_paused = true)]
async fn refused_checkpoint_does_not_starve_the_promotion_that_follows_a_refused_rewrite() {
    for tail_page_count in [40, 70] {
        let cluster = Cluster::with_limits(BUDGET_BYTES, 128 << 10);
        let (session, mut model) = open_session_with_refused_checkpoint(&cluster, tail_page_count).await;
        // Longer than a checkpoint that the shard would accept waits for the upload of the tail.
        cluster.bulk.state.lock().median_latency = Duration::from_secs(2);
        session.run_maintenance().await.unwrap();
        let status = cluster.get_status("a").await;
        assert_eq!((status.tail_bytes, status.manifest.iterate_unpromoted_packs().count()), (0, 0));
        wait_until_idle().await;
        model.update_random_pages(&session, 1).await;
        model.assert_session_matches(&session).await;
    }
}

/// Returns a large session with a hot pack and a tail, in a shard that other sessions keep under pressure.
async fn create_session_under_pressure(cluster: &Cluster, server: &Server) -> (OwnedSession, Model) {
    let (session, mut model) = (server.open_session("large").await, Model::new(1));
    model.resize(&session, 400).await;
    session.promote().await.unwrap();
    model.update_pages(&session, [3, 200, 399]).await;
    session.checkpoint().await.unwrap();
    wait_until_idle().await;
    fill_with_small_sessions(cluster, server, 56).await;
    model.resize(&session, 390).await;
    while !cluster.needs_maintenance("large").await {
        model.update_random_pages(&session, 10).await;
    }
    (session, model)
}

#[tokio::test(start_paused = true)]
async fn tail_goes_to_bulk_storage_without_a_hot_checkpoint_under_pressure() {
    let cluster = Cluster::with_budget(BUDGET_BYTES);
    let server = cluster.start_server(create_manual_config());
    let (session, mut model) = create_session_under_pressure(&cluster, &server).await;
    let status = cluster.get_status("large").await;
    cluster.set_bulk_outage(true);
    assert!(matches!(session.run_maintenance().await, Err(Error::BulkUnavailable(_))));
    assert_eq!(cluster.get_status("large").await, status);

    cluster.set_bulk_outage(false);
    cluster.bulk.state.lock().median_latency = Duration::from_secs(1);
    let commit_during_upload = async {
        wait_until_idle().await;
        model.update_random_pages(&session, 1).await;
    };
    tokio::join!(session.run_maintenance(), commit_during_upload).0.unwrap();
    let manifest = cluster.get_status("large").await.manifest;
    assert_eq!((manifest.state, manifest.iterate_unpromoted_packs().count()), (status.state, 0));
    assert!(manifest.packs.iter().any(|pack| pack.is_warm_set));
    model.assert_session_matches(&session).await;
    model.assert_session_matches(&cluster.open_session("large").await).await;
}

#[tokio::test(start_paused = true)]
async fn checkpoint_does_not_wait_for_the_upload_of_a_tail() {
    let cluster = Cluster::with_budget(BUDGET_BYTES);
    let server = cluster.start_server(create_manual_config());
    let (session, model) = create_session_under_pressure(&cluster, &server).await;
    cluster.bulk.state.lock().median_latency = Duration::from_secs(3);
    let bulk_bytes = cluster.get_status("large").await.bulk_bytes;
    let checkpoint_during_upload = async {
        wait_until_idle().await;
        session.checkpoint().await.unwrap();
        let status = cluster.get_status("large").await;
        assert_eq!((status.tail_bytes, status.bulk_bytes), (0, bulk_bytes));
    };
    tokio::join!(session.run_maintenance(), checkpoint_during_upload).0.unwrap();
    model.assert_session_matches(&cluster.open_session("large").await).await;
}

#[tokio::test(start_paused = true)]
async fn unspent_credit_of_many_servers_blocks_no_step_in_a_tiny_share() {
    let cluster = Cluster::with_budget(128 << 10);
    let mut sessions = Vec::new();
    for index in 0..60 {
        let (session, mut model) = (cluster.open_session(&format!("session-{index}")).await, Model::new(1));
        session.admit_step().await.unwrap();
        model.resize(&session, 1).await;
        sessions.push(session);
    }
    for session in &sessions {
        session.admit_step().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn credit_granted_under_a_larger_budget_is_returned() {
    let cluster = Cluster::with_budget(1 << 30);
    let (session, mut model) = (cluster.open_session("a").await, Model::new(1));
    model.resize(&session, 1).await;
    set_budget(&cluster, 64 << 10).await;
    let other = cluster.open_session("b").await;
    assert_eq!(other.admit_step().await, Err(Error::HotTierFull));
    // These steps renew the first server's credit, so it never expires.
    for _ in 0..20 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        drop(session.admit_step().await);
    }
    other.admit_step().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn credit_lasts_through_an_election_at_any_steady_rate() {
    const ELECTION_DURATION: Duration = Duration::from_millis(1_500);
    for interval_ms in [10, 12, 14, 17, 20] {
        let server = Cluster::new().start_server(create_manual_config());
        let (session, mut model) = (server.open_session("a").await, Model::new(1));
        model.resize(&session, 8).await;
        let mut run_step = async || {
            tokio::time::sleep(Duration::from_millis(interval_ms)).await;
            let started_at = Instant::now();
            model.update_pages(&session, 1..=8).await;
            assert_eq!(started_at.elapsed(), Duration::ZERO, "a step every {interval_ms} ms waited");
        };
        for _ in 0..10_000 / interval_ms {
            run_step().await;
        }
        server.store.intercept(Delivery::DelayRequest, |command| matches!(command, Command::RequestCredit { .. }));
        while server.store.count_delayed() == 0 {
            run_step().await;
        }
        let requested_at = Instant::now();
        while requested_at.elapsed() < ELECTION_DURATION {
            run_step().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn step_waits_for_late_credit_as_long_as_a_commit_waits_for_its_reply() {
    for (delay_s, expected_duration_s, should_succeed) in [(3, 3, true), (7, 7, true), (60, 10, false)] {
        let cluster = Cluster::new();
        let server = cluster.start_server(create_manual_config());
        let (session, mut model) = (server.open_session("a").await, Model::new(1));
        model.resize(&session, 4).await;
        // The credit expires.
        tokio::time::sleep(Duration::from_secs(20)).await;
        server.store.intercept(Delivery::DelayReply, |command| matches!(command, Command::RequestCredit { .. }));
        let started_at = Instant::now();
        let admit_step = async { (session.admit_step().await, started_at.elapsed().as_secs()) };
        let resume_store = async {
            tokio::time::sleep(Duration::from_secs(delay_s)).await;
            server.store.resume();
        };
        let ((result, duration_s), ()) = tokio::join!(admit_step, resume_store);
        assert_eq!((result.is_ok(), duration_s), (should_succeed, expected_duration_s), "{result:?}");
        model.update_pages(&session, [1]).await;
    }
}
