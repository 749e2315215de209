//! A session that stays due is searched for work only when it can have more, and misses none of it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use quirelog::{App, Context};
use serde_json::json;
use tokio::sync::Notify;

use crate::harness::{Cluster, wait_until};

const DAY_MS: u64 = 86_400_000;
const POLL_COUNT: u64 = 50;

fn read_counter(metrics: &PrometheusHandle, name: &str) -> u64 {
    metrics.render().lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap_or(0)
}

/// Returns the number of dispatches during the next `POLL_COUNT` listings of due sessions.
async fn count_dispatches(metrics: &PrometheusHandle) -> u64 {
    let names = ["quirelog_due_listings_total", "quirelog_workflow_dispatches_total"];
    let [listing_count, dispatch_count] = names.map(|name| read_counter(metrics, name));
    wait_until(async || read_counter(metrics, names[0]) >= listing_count + POLL_COUNT).await;
    read_counter(metrics, names[1]) - dispatch_count
}

#[tokio::test]
async fn running_workflow_costs_no_dispatches_and_hides_no_timer_or_expiry() {
    let recorder = PrometheusBuilder::new().build_recorder();
    let (metrics, _guard) = (recorder.handle(), metrics::set_default_local_recorder(&recorder));
    let has_attempt_started = Arc::new(Notify::new());
    let create_app = || {
        let has_started = has_attempt_started.clone();
        let call_for_ever = move |context: Context, (): ()| {
            let has_started = has_started.clone();
            async move {
                let call = context.run("call", async |_| {
                    has_started.notify_one();
                    std::future::pending::<quirelog::Result<()>>().await
                });
                call.await
            }
        };
        App::new().workflow("call", call_for_ever)
    };
    let cluster = Cluster::start_app(1, create_app, |config| config.due_poll_interval = Duration::from_millis(2)).await;
    let api = cluster.api(0);
    let format_path = |id: &str| format!("/v1/sessions/a/workflows/{id}");
    for (id, sleep_ms) in [("first", DAY_MS), ("second", 2 * DAY_MS)] {
        let body = json!({"name": "sql_script", "input": {"steps": [{"sleep_ms": sleep_ms}]}});
        api.send("PUT", &format_path(id), None, body.to_string()).await.expect_ok();
        wait_until(async || api.get(&format_path(id)).await.json()["status"] == "waiting").await;
    }
    api.send("PUT", &format_path("call"), None, r#"{"name": "call"}"#).await.expect_ok();
    has_attempt_started.notified().await;

    // One dispatch may follow the last commit, and one the end of the last task.
    for id in ["first", "second"] {
        let dispatch_count = count_dispatches(&metrics).await;
        assert!(dispatch_count <= 2, "{dispatch_count} dispatches in {POLL_COUNT} polls");
        assert_eq!(api.get(&format_path(id)).await.json()["status"], "waiting");
        cluster.clock.offset_ms.fetch_add(DAY_MS, Ordering::Relaxed);
        wait_until(async || api.get(&format_path(id)).await.json()["status"] == "completed").await;
    }
    count_dispatches(&metrics).await;
    assert!(read_counter(&metrics, "quirelog_workflow_dispatches_total") >= 2);
    cluster.clock.offset_ms.fetch_add(50 * DAY_MS, Ordering::Relaxed);
    wait_until(async || api.get(&format_path("second")).await.status == 404).await;
}
