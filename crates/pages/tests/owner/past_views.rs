//! Views of past states beside the live session.

use std::time::Duration;

use quirelog_pages::Error;
use quirelog_protocol::Store;
use quirelog_protocol::shard::{Query, Rejection, Reply};

use crate::fixture::*;
use crate::model::Model;

#[tokio::test(start_paused = true)]
async fn open_past_state_hides_no_damage_from_a_verification() {
    let (cluster, id) = (Cluster::new(), create_id("a"));
    let server = cluster.start_server(create_manual_config());
    let (session, mut model) = (server.open_session("a").await, Model::new(1));
    model.resize(&session, 4).await;
    session.checkpoint().await.unwrap();
    let (pin, _) = server.pages.create_snapshot(id.clone(), Duration::from_secs(3600)).await.unwrap();
    let reply = cluster.store.query(SHARD, Query::LoadPin { pin, preload_bytes: u32::MAX }).await;
    let Ok(Reply::Image(image)) = reply else { panic!("{reply:?}") };
    let view = server.pages.open_hold(&id, pin, || async { Ok::<_, Error>((*image).clone()) }).await.unwrap();

    *server.store.reject_query.lock() = |query| matches!(query, Query::ReadBlob { .. }).then_some(Rejection::ValueLost);
    assert_eq!(session.verify().await.unwrap().problems.len(), 1);
    model.assert_matches(&view).await;
}
