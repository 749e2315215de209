//! The operator's endpoints: `/healthz`, `/readyz`, `/metrics` and `/status`.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use metrics::{counter, gauge};
use quirelog_protocol::net::ConnectionHandler;

use crate::driver::Driver;

pub fn create_router(driver: Arc<Driver>) -> Router {
    Router::new()
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(check_readiness))
        .route("/metrics", get(render_metrics))
        .route("/status", get(async |State(driver): State<Arc<Driver>>| Json(driver.get_status())))
        .with_state(driver)
}

async fn check_readiness(State(driver): State<Arc<Driver>>) -> (StatusCode, &'static str) {
    if driver.get_status().is_ready {
        (StatusCode::OK, "ok\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "a replica has no leader or has not caught up; see /status\n")
    }
}

async fn render_metrics(State(driver): State<Arc<Driver>>) -> String {
    let (status, node) = (driver.get_status(), driver.get_identity().node);
    counter!("quirelog_store_applied_commands_total").absolute(status.applied_command_count);
    gauge!("quirelog_store_ready").set(u8::from(status.is_ready));
    let replicas = &status.replicas;
    for (name, value) in [
        ("quirelog_store_replicas", replicas.len() as u64),
        ("quirelog_store_leaders", replicas.iter().filter(|replica| replica.leader == node).count() as u64),
        (
            "quirelog_store_leaderless_replicas",
            replicas.iter().filter(|replica| replica.leader.is_none()).count() as u64,
        ),
        (
            "quirelog_store_log_entries",
            replicas.iter().map(|replica| replica.last_index + 1 - replica.first_index).sum(),
        ),
        (
            "quirelog_store_unapplied_entries",
            replicas.iter().map(|replica| replica.last_index - replica.applied_index).sum(),
        ),
        ("quirelog_store_hot_bytes", replicas.iter().filter_map(|replica| Some(replica.usage?.hot_bytes)).sum()),
    ] {
        gauge!(name).set(value as f64);
    }
    quirelog_process::install_metrics().render()
}
