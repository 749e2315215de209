//! Warm sets that shrink as the shard fills, and small sessions that return to the hot tier.

use quirelog_format::Tier;
use quirelog_pages::OwnedSession;
use quirelog_protocol::Store;
use quirelog_protocol::shard::{Command, LeaderCommand};

use crate::fixture::*;
use crate::model::Model;

async fn set_budget(cluster: &Cluster, hot_budget_bytes: u64, map_version: u64) {
    let command = LeaderCommand::SetHotBudget { hot_budget_bytes, map_version };
    cluster.store.submit(SHARD, Command::Leader(command)).await.unwrap();
}

/// Runs the session's maintenance while the shard asks for it. A few rounds must take it off the list.
async fn maintain_if_listed(cluster: &Cluster, session: &OwnedSession) {
    for _ in 0..4 {
        if !cluster.needs_maintenance(session.id().as_str()).await {
            return;
        }
        session.run_maintenance().await.unwrap();
        wait_until_idle().await;
    }
    panic!("the shard still lists {}", session.id());
}

async fn count_bulk_packs(cluster: &Cluster) -> usize {
    cluster.list_packs("a", Tier::Bulk).await.len()
}

#[tokio::test(start_paused = true)]
async fn warm_sets_of_idle_sessions_shrink_in_a_full_shard_without_bulk_storage() {
    let cluster = Cluster::new();
    let server = cluster.start_server(create_manual_config());
    let mut sessions = Vec::new();
    for index in 0..40 {
        let (session, mut model) = (server.open_session(&format!("s{index}")).await, Model::new(index));
        model.resize(&session, 100).await;
        session.promote().await.unwrap();
        sessions.push((session, model));
    }
    // Until the server's credit has expired.
    tokio::time::sleep(std::time::Duration::from_secs(60)).await;
    set_budget(&cluster, cluster.get_usage().await.hot_bytes, 1).await;
    cluster.set_bulk_outage(true);
    for (session, _) in &sessions {
        maintain_if_listed(&cluster, session).await;
    }
    let usage = cluster.get_usage().await;
    assert!(usage.hot_bytes < usage.share_bytes * 75 / 100, "{usage:?}");
    let warm_sets = cluster.list_packs("s0", Tier::Hot).await;
    assert!(warm_sets.len() == 1 && warm_sets[0].is_warm_set, "{warm_sets:?}");

    cluster.set_bulk_outage(false);
    for (session, model) in &mut sessions {
        model.update_pages(session, [1]).await;
        model.assert_session_matches(session).await;
    }
}

#[tokio::test(start_paused = true)]
async fn session_that_has_shrunk_returns_to_the_hot_tier() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.start_server(create_manual_config()).open_session("a").await, Model::new(1));
    model.resize(&session, 10).await;
    session.promote().await.unwrap();
    model.resize(&session, 200).await;
    session.promote().await.unwrap();
    model.update_pages(&session, [3, 4, 150]).await;
    session.checkpoint().await.unwrap();
    model.resize(&session, 50).await;

    cluster.bulk.state.lock().median_latency = std::time::Duration::from_millis(100);
    let new_session = cluster.start_server(create_manual_config()).open_session("a").await;
    let commit_meanwhile = async {
        model.update_pages(&new_session, [4, 5]).await;
        new_session.checkpoint().await.unwrap();
    };
    tokio::join!(maintain_if_listed(&cluster, &new_session), commit_meanwhile);
    let packs = cluster.get_status("a").await.manifest.packs;
    assert!(packs.iter().all(|pack| pack.tier == Tier::Hot && !pack.is_warm_set), "{packs:?}");
    cluster.set_bulk_outage(true);
    model.assert_session_matches(&cluster.open_session("a").await).await;
}

#[tokio::test(start_paused = true)]
async fn session_promoted_by_a_full_shard_returns_once_there_is_capacity() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.start_server(create_manual_config()).open_session("a").await, Model::new(1));
    model.resize(&session, 50).await;
    session.checkpoint().await.unwrap();
    set_budget(&cluster, cluster.get_usage().await.hot_bytes * 10 / 8, 1).await;
    for _ in 0..3 {
        maintain_if_listed(&cluster, &session).await;
        assert_eq!(count_bulk_packs(&cluster).await, 1);
    }
    set_budget(&cluster, 1 << 30, 2).await;
    // A busy session is due for a rewrite whenever the shard lists it, which must not displace the demotion.
    while cluster.get_status("a").await.tail_bytes <= session.get_state().size_bytes() {
        model.update_pages(&session, [1, 2]).await;
    }
    assert!(cluster.needs_maintenance("a").await);
    session.run_maintenance().await.unwrap();
    assert_eq!(count_bulk_packs(&cluster).await, 0);
    cluster.set_bulk_outage(true);
    model.assert_session_matches(&cluster.open_session("a").await).await;
}

#[tokio::test(start_paused = true)]
async fn small_session_promoted_on_request_stays_in_bulk_storage() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.open_session("a").await, Model::new(1));
    model.resize(&session, 50).await;
    session.promote().await.unwrap();
    assert!(!cluster.needs_maintenance("a").await);
    cluster.open_session("a").await.run_maintenance().await.unwrap();
    assert!(count_bulk_packs(&cluster).await > 0);
}
