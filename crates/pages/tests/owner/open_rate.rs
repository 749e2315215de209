//! The limit on the rate of opens, in simulated time.

use std::time::Duration;

use futures::future::join_all;
use quirelog_pages::PagesConfig;
use tokio::time::Instant;

use crate::fixture::*;
use crate::model::Model;

const SESSION_COUNT: u64 = 36;

#[tokio::test(start_paused = true)]
async fn burst_of_opens_is_paced_unless_the_sessions_are_empty() {
    let cluster = Cluster::new();
    let server = cluster.start_server(create_manual_config());
    for index in 0..SESSION_COUNT {
        Model::new(index).resize(&server.open_session(&format!("full-{index}")).await, 520).await;
    }
    let measure_opens = async |prefix: &str| {
        let server = cluster.start_server(PagesConfig { max_opens_per_s: 10, ..create_manual_config() });
        let (names, started_at): (Vec<_>, _) =
            ((0..SESSION_COUNT).map(|i| format!("{prefix}-{i}")).collect(), Instant::now());
        join_all(names.iter().map(|name| server.open_session(name))).await;
        started_at.elapsed()
    };
    // The first 16 start at once.
    assert!((1900..2200).contains(&measure_opens("full").await.as_millis()));
    assert!(measure_opens("empty").await < Duration::from_millis(300));
}
