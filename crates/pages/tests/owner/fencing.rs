use std::time::Duration;

use object_store::ObjectStoreExt;
use quirelog_faults::{Defect, set_thread_defect};
use quirelog_format::{PageNumber, Tier};
use quirelog_pages::{CommitError, Error, Outcome, OwnedSession};
use quirelog_protocol::shard::Command;

use crate::faulty_store::{Delivery, is_commit, is_edit};
use crate::fixture::*;
use crate::model::Model;

/// Rewrites every page and deletes every object that is then dead, with no grace time.
async fn rewrite_and_clean_up(session: &OwnedSession, model: &mut Model) {
    let numbers: Vec<u32> = (1..=model.page_count()).collect();
    for chunk in numbers.chunks(20) {
        model.update_pages(session, chunk.iter().copied()).await;
    }
    session.promote().await.unwrap();
    session.compact().await.unwrap();
    wait_until_idle().await;
    session.cleanup().await.unwrap();
}

async fn create_promoted_session(server: &Server) -> (OwnedSession, Model) {
    let (session, mut model) = (server.open_session("a").await, Model::new(1));
    model.resize(&session, 200).await;
    session.promote().await.unwrap();
    wait_until_idle().await;
    (session, model)
}

#[tokio::test(start_paused = true)]
async fn fenced_commits_have_exact_outcomes() {
    let cluster = Cluster::new();
    let server = cluster.start_server(create_manual_config());
    let (session, mut model) = (server.open_session("a").await, Model::new(1));
    model.resize(&session, 4).await;
    server.store.intercept(Delivery::DelayReply, is_commit);
    let accepted_gate = model.start_update(&session, [1]).await;
    server.store.intercept(Delivery::DelayRequest, is_commit);
    let refused_gate = model.clone().start_update(&session, [2]).await;

    let new_session = cluster.open_session("a").await;
    // The old owner learns of the takeover before either reply arrives.
    let confirmation = session.confirm_view(&session.get_view().await.unwrap()).await;
    assert_eq!(confirmation, Err(CommitError { outcome: Outcome::Unknown, cause: Error::Fenced }));
    assert_eq!(accepted_gate.await, Ok(()));
    assert_eq!(refused_gate.await, Err(CommitError { outcome: Outcome::NotCommitted, cause: Error::Fenced }));
    server.store.resume();
    model.assert_session_matches(&new_session).await;
}

#[tokio::test(start_paused = true)]
async fn only_the_epoch_check_stops_a_stale_read() {
    let cluster = Cluster::new();
    // A background checkpoint would also discover the takeover.
    let (session, mut model) = (cluster.start_server(create_manual_config()).open_session("a").await, Model::new(1));
    model.resize(&session, 4).await;
    model.update_pages(&cluster.open_session("a").await, [1]).await;
    let stale_view = session.get_view().await.unwrap();
    set_thread_defect(Some(Defect::NoEpochCheckOnRead));
    assert_eq!(session.confirm_view(&stale_view).await.is_ok(), quirelog_faults::IS_ENABLED);
    set_thread_defect(None);
    assert_eq!(session.confirm_view(&stale_view).await.unwrap_err().cause, Error::Fenced);
}

#[tokio::test(start_paused = true)]
async fn owner_paused_at_any_request_of_a_promotion_changes_nothing() {
    let mut fenced_count = 0;
    for (delivery, paused_index) in [Delivery::DelayRequest, Delivery::DelayReply]
        .into_iter()
        .flat_map(|delivery| (0..10).map(move |index| (delivery, index)))
    {
        let cluster = Cluster::new();
        let server = cluster.start_server(create_manual_config());
        let (old_session, mut model) = create_promoted_session(&server).await;
        model.update_random_pages(&old_session, 10).await;
        let mut request_count = 0;
        server.store.set_rule(move |_| {
            request_count += 1;
            if request_count > paused_index { delivery } else { Delivery::Normal }
        });
        let maintenance = tokio::spawn(async move { old_session.promote().await.and(old_session.compact().await) });
        wait_until_idle().await;

        let session = cluster.open_session("a").await;
        rewrite_and_clean_up(&session, &mut model).await;
        let manifest = cluster.get_status("a").await.manifest;
        server.store.resume();
        let result = maintenance.await.unwrap();
        assert!(matches!(result, Ok(()) | Err(Error::Fenced)), "{result:?} after a pause at request {paused_index}");
        fenced_count += usize::from(result.is_err());

        assert_eq!(cluster.get_status("a").await.manifest, manifest);
        model.assert_session_matches(&session).await;
        cluster.start_server(create_config()).pages.pack_store().sweep_objects(SHARD).await.unwrap();
        assert_eq!(cluster.list_objects().await.len(), cluster.list_packs("a", Tier::Bulk).await.len());
    }
    assert!(fenced_count >= 10, "only {fenced_count} pauses came before the last edit");
}

#[tokio::test(start_paused = true)]
async fn cleanup_between_upload_and_publish_keeps_the_object() {
    let cluster = Cluster::new();
    let server = cluster.start_server(create_manual_config());
    let (session, mut model) = (server.open_session("a").await, Model::new(1));
    model.resize(&session, 40).await;
    session.checkpoint().await.unwrap();
    wait_until_idle().await;
    server.store.intercept(Delivery::DelayRequest, is_edit);
    let promotion = tokio::spawn({
        let session = session.clone();
        async move { session.promote().await }
    });
    wait_until(async || server.store.count_delayed() == 1).await;
    session.cleanup().await.unwrap();
    server.pages.pack_store().sweep_objects(SHARD).await.unwrap();
    assert_eq!(cluster.list_objects().await.len(), 1);
    server.store.resume();
    promotion.await.unwrap().unwrap();
    model.assert_session_matches(&cluster.open_session("a").await).await;
}

#[tokio::test(start_paused = true)]
async fn view_keeps_its_packs_until_it_is_dropped() {
    let cluster = Cluster::new();
    let (_, mut model) = create_promoted_session(&cluster.start_server(create_config())).await;
    let session = cluster.open_session("a").await;
    let (old_view, old_model) = (session.get_view().await.unwrap(), model.clone());
    rewrite_and_clean_up(&session, &mut model).await;
    old_model.assert_matches(&old_view).await;

    let live_count = cluster.list_packs("a", Tier::Bulk).await.len();
    assert!(cluster.list_objects().await.len() > live_count);
    drop(old_view);
    session.cleanup().await.unwrap();
    assert_eq!(cluster.list_objects().await.len(), live_count);
}

#[tokio::test(start_paused = true)]
async fn lost_release_is_resent() {
    let cluster = Cluster::new();
    let server = cluster.start_server(create_config());
    let (session, mut model) = create_promoted_session(&server).await;
    let mut release_count = 0;
    server.store.set_rule(move |command| {
        release_count += usize::from(matches!(command, Command::Release { .. }));
        if matches!(command, Command::Release { .. }) && release_count <= 3 {
            Delivery::LoseRequest
        } else {
            Delivery::Normal
        }
    });
    rewrite_and_clean_up(&session, &mut model).await;
    wait_until(async || {
        let status = cluster.get_status("a").await;
        status.hot_bytes == status.manifest.packs.iter().map(|pack| pack.hot_size_bytes()).sum::<u64>()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn missing_pack_is_fenced_after_a_takeover_and_corrupt_otherwise() {
    let cluster = Cluster::new();
    let (_, mut model) = create_promoted_session(&cluster.start_server(create_config())).await;
    let old_session = cluster.open_session("a").await;
    let old_view = old_session.get_view().await.unwrap();
    rewrite_and_clean_up(&cluster.open_session("a").await, &mut model).await;
    assert_eq!(old_view.fetch_pages(&[PageNumber(101)]).await, Err(Error::Fenced));
    assert_eq!(old_session.get_loss(), Some(Error::Fenced));

    let session = cluster.open_session("a").await;
    for object in cluster.list_objects().await {
        cluster.bulk.objects.delete(&object.location).await.unwrap();
    }
    let result = session.get_view().await.unwrap().fetch_pages(&[PageNumber(101)]).await;
    assert!(matches!(result, Err(Error::Corrupt(_))), "{result:?}");
    assert_eq!(session.verify().await.unwrap().problems.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn verify_finds_a_flipped_bit_that_the_caches_hide() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.open_session("a").await, Model::new(1));
    // The warm set holds a copy of every page.
    model.resize(&session, 8).await;
    session.promote().await.unwrap();
    model.assert_session_matches(&session).await;
    let path = cluster.list_objects().await.remove(0).location;
    let mut bytes = cluster.bulk.objects.get(&path).await.unwrap().bytes().await.unwrap().to_vec();
    bytes[100] ^= 1;
    cluster.bulk.objects.put(&path, bytes.into()).await.unwrap();
    model.assert_matches(&session.get_view().await.unwrap()).await;
    assert_eq!(session.verify().await.unwrap().problems.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn session_that_moves_away_and_back_ignores_its_warm_caches() {
    let cluster = Cluster::new();
    let server = cluster.start_server(create_config());
    let (session, mut model) = create_promoted_session(&server).await;
    model.assert_session_matches(&session).await;
    model.update_random_pages(&cluster.open_session("a").await, 100).await;
    model.assert_session_matches(&server.open_session("a").await).await;
}

#[tokio::test(start_paused = true)]
async fn pin_outlives_failover_rewrite_and_delete_while_it_is_used() {
    let cluster = Cluster::new();
    let server = cluster.start_server(create_config());
    let (session, mut model) = create_promoted_session(&server).await;
    model.update_random_pages(&session, 2).await;
    let reader = cluster.start_server(create_config());
    let (pin, view) = reader.pages.create_pin(create_id("a"), Duration::from_secs(3)).await.unwrap();
    let pinned_model = model.clone();

    let session = cluster.open_session("a").await;
    rewrite_and_clean_up(&session, &mut model).await;
    session.delete().await.unwrap();
    tokio::time::sleep(Duration::from_secs(30)).await;
    server.pages.pack_store().collect_garbage(SHARD).await.unwrap();
    pinned_model.assert_matches(&view).await;
    let other_reader = cluster.start_server(create_config()).pages;
    assert_eq!(other_reader.open_pin(&create_id("b"), pin).await.err(), Some(Error::PinExpired));
    pinned_model.assert_matches(&other_reader.open_pin(&create_id("a"), pin).await.unwrap()).await;

    drop(view);
    wait_until(async || cluster.get_usage().await.hot_bytes == 0).await;
    assert_eq!(other_reader.open_pin(&create_id("a"), pin).await.err(), Some(Error::PinExpired));
    server.pages.pack_store().collect_garbage(SHARD).await.unwrap();
    assert!(cluster.list_objects().await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn reader_of_a_released_pin_gets_pin_expired() {
    let cluster = Cluster::new();
    let (session, mut model) = create_promoted_session(&cluster.start_server(create_config())).await;
    let reader = cluster.start_server(create_config()).pages;
    let (pin, view) = reader.create_pin(create_id("a"), Duration::from_secs(60)).await.unwrap();
    reader.release_pin(pin).await.unwrap();
    rewrite_and_clean_up(&session, &mut model).await;
    assert_eq!(view.fetch_pages(&[PageNumber(101)]).await, Err(Error::PinExpired));
}

#[tokio::test(start_paused = true)]
async fn short_snapshot_lasts_while_another_process_reads_it() {
    let cluster = Cluster::new();
    let server = cluster.start_server(create_config());
    let (session, model) = create_promoted_session(&server).await;
    let reader = cluster.start_server(create_config()).pages;
    let (pin, _) = server.pages.create_snapshot(create_id("a"), Duration::from_millis(150)).await.unwrap();
    let view = reader.open_pin(&create_id("a"), pin).await.unwrap();
    session.delete().await.unwrap();
    tokio::time::sleep(Duration::from_secs(30)).await;
    server.pages.pack_store().collect_garbage(SHARD).await.unwrap();
    model.assert_matches(&view).await;
    drop(view);
    wait_until(async || cluster.get_usage().await.hot_bytes == 0).await;
}
