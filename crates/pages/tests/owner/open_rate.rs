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
        let server = cluster.start_server(PagesConfig { max_opens_per_s: Some(10), ..create_manual_config() });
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

async fn create_full_sessions(cluster: &Cluster, session_count: usize) -> (Server, Vec<String>) {
    let server = cluster.start_server(create_manual_config());
    let names: Vec<_> = (0..session_count).map(|index| format!("full-{index}")).collect();
    for (seed, name) in (0..).zip(&names) {
        Model::new(seed).resize(&server.open_session(name).await, 520).await;
    }
    (server, names)
}

#[tokio::test(start_paused = true)]
async fn idle_process_opens_at_the_maximum_rate_and_a_session_with_bulk_packs_goes_first() {
    let cluster = Cluster::new();
    let (server, names) = create_full_sessions(&cluster, 136).await;
    for (session_count, expected_ms) in [(46, 25..40), (136, 115..130)] {
        let last_ms = measure_open_times(&cluster, &names[..session_count]).await[session_count - 1];
        assert!(expected_ms.contains(&last_ms), "{session_count} sessions took {last_ms} ms");
    }
    server.open_session(&names[135]).await.promote().await.unwrap();
    let times_ms = measure_open_times(&cluster, &names).await;
    assert!(times_ms[135] < 20 && times_ms[134] > 115, "{times_ms:?}");
}

#[tokio::test(start_paused = true)]
async fn opens_slow_down_to_the_minimum_rate_while_timers_are_late_and_speed_up_afterwards() {
    let cluster = Cluster::new();
    let (_, names) = create_full_sessions(&cluster, 136).await;
    // Stands for tasks that each hold the only worker for 20 ms, during one second.
    let occupy_worker = async {
        for _ in 0..50 {
            tokio::time::advance(Duration::from_millis(20)).await;
            for _ in 0..10 {
                tokio::task::yield_now().await;
            }
        }
    };
    let (times_ms, ()) = tokio::join!(measure_open_times(&cluster, &names), occupy_worker);
    let busy_open_count = times_ms.iter().filter(|&&time_ms| time_ms <= 1_000).count();
    assert!((50..=60).contains(&busy_open_count) && times_ms[135] < 1_200, "{times_ms:?}");
}
