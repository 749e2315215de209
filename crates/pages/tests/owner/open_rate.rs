//! The rate and the order of opens, in simulated time.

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

/// Opens the sessions at once on a new server. Returns the milliseconds until each was open.
async fn measure_open_times(cluster: &Cluster, names: &[String]) -> Vec<u128> {
    let (server, started_at) = (cluster.start_server(create_manual_config()), Instant::now());
    let open_session = async |name: &String| {
        server.open_session(name).await;
        started_at.elapsed().as_millis()
    };
    join_all(names.iter().map(open_session)).await
}

#[tokio::test(start_paused = true)]
async fn queue_is_spread_over_a_quarter_second_and_a_session_with_bulk_packs_goes_first() {
    let cluster = Cluster::new();
    let server = cluster.start_server(create_manual_config());
    let names: Vec<_> = (0..500).map(|index| format!("full-{index}")).collect();
    for (seed, name) in (0..).zip(&names) {
        Model::new(seed).resize(&server.open_session(name).await, 520).await;
    }
    // The minimum rate, the rate that the queue requires, and the maximum rate.
    for (session_count, expected_ms) in [(46, 190..220), (120, 235..265), (500, 790..830)] {
        let last_ms = measure_open_times(&cluster, &names[..session_count]).await[session_count - 1];
        assert!(expected_ms.contains(&last_ms), "{session_count} sessions took {last_ms} ms");
    }
    server.open_session(&names[119]).await.promote().await.unwrap();
    let times_ms = measure_open_times(&cluster, &names[..120]).await;
    assert!(times_ms[119] < 20 && times_ms[118] > 235, "{times_ms:?}");
}
