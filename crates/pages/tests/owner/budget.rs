use quirelog_pages::{Error, Outcome, OwnedSession};
use tokio::time::Instant;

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
async fn nearly_full_shard_reclaims_the_tails_of_small_sessions() {
    let cluster = Cluster::with_budget(BUDGET_BYTES);
    let server = cluster.start_server(create_manual_config());
    let mut sessions = Vec::new();
    while cluster.get_usage().await.hot_bytes < BUDGET_BYTES * 7 / 10 {
        if cluster.get_usage().await.hot_bytes < BUDGET_BYTES * 6 / 10 {
            assert!(!cluster.needs_maintenance("session-0").await);
        }
        let name = format!("session-{}", sessions.len());
        let (session, mut model) = (server.open_session(&name).await, Model::new(1));
        model.resize(&session, 8).await;
        while cluster.get_status(&name).await.tail_bytes < 40 << 10 {
            model.update_random_pages(&session, 10).await;
        }
        sessions.push((session, model));
    }

    assert!(cluster.needs_maintenance("session-0").await);
    let (session, model) = &sessions[0];
    session.run_maintenance().await.unwrap();
    assert_eq!(cluster.get_status("session-0").await.tail_bytes, 0);
    assert!(!cluster.needs_maintenance("session-0").await);
    model.assert_session_matches(session).await;
}
