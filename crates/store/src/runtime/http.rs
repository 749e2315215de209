//! The operator's endpoints: `/healthz`, `/readyz`, `/metrics` and `/status`.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Json, Router};
use metrics::{counter, gauge};
use quirelog_protocol::control::NodeId;
use quirelog_protocol::net::ConnectionHandler;
use quirelog_protocol::shard::ShardUsage;

use super::http_listener::Channel;
use crate::driver::Driver;
use crate::node::ReplicaStatus;

/// A gauge keeps its value, so it must be reset once its node is no longer awaited.
static REPORTED_AWAITED_NODES: Mutex<BTreeSet<NodeId>> = Mutex::new(BTreeSet::new());

pub fn create_router(driver: Arc<Driver>) -> Router {
    Router::new()
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(check_readiness))
        .route("/metrics", get(render_metrics))
        .route("/status", get(get_status))
        .with_state(driver)
}

/// Session ids are the only user data on this port, which needs no token, so only trusted clients get them.
async fn get_status(
    State(driver): State<Arc<Driver>>,
    Extension(channel): Extension<Channel>,
    headers: HeaderMap,
) -> impl IntoResponse {
    let is_trusted = match channel {
        Channel::Tls { has_node_certificate } => has_node_certificate,
        // A web page whose DNS name resolves to a loopback address sends that name.
        Channel::Loopback => headers
            .get(header::HOST)
            .is_none_or(|host| host.to_str().is_ok_and(quirelog_process::is_loopback_authority)),
    };
    let mut status = driver.get_status();
    if !is_trusted {
        status.replicas.iter_mut().for_each(|replica| replica.repair.corrupt_sessions.clear());
    }
    Json(status)
}

async fn check_readiness(State(driver): State<Arc<Driver>>) -> (StatusCode, &'static str) {
    if driver.get_status().is_ready {
        (StatusCode::OK, "ok\n")
    } else {
        (
            StatusCode::SERVICE_UNAVAILABLE,
            "a replica has no leader, has not caught up, waits for a commit buffer or a stalled disk, differs from \
             another, or is being upgraded or repaired; see /status\n",
        )
    }
}

async fn render_metrics(State(driver): State<Arc<Driver>>) -> String {
    let (status, node) = (driver.get_status(), driver.get_identity().node);
    counter!("quirelog_store_applied_commands_total").absolute(status.applied_command_count);
    gauge!("quirelog_store_ready").set(u8::from(status.is_ready));
    let sum_replicas = |get_value: &dyn Fn(&ReplicaStatus) -> u64| status.replicas.iter().map(get_value).sum::<u64>();
    let usages = || status.replicas.iter().filter_map(|replica| replica.usage);
    let sum_usages = |get_value: fn(ShardUsage) -> u64| usages().map(get_value).sum();
    for (name, value) in [
        ("quirelog_store_replicas", status.replicas.len() as u64),
        ("quirelog_store_leaders", sum_replicas(&|replica| (replica.leader == node).into())),
        ("quirelog_store_leaderless_replicas", sum_replicas(&|replica| replica.leader.is_none().into())),
        ("quirelog_store_lagging_replicas", sum_replicas(&|replica| (!replica.is_caught_up).into())),
        ("quirelog_store_lost_replicas", sum_replicas(&|replica| replica.loss.is_some().into())),
        ("quirelog_store_lost_quorums", sum_replicas(&|replica| replica.has_lost_majority.into())),
        (
            "quirelog_store_stalled_collections",
            sum_replicas(&|replica| replica.stalled_collection_cause.is_some().into()),
        ),
        (
            "quirelog_store_restricted_replicas",
            sum_replicas(&|replica| {
                replica.restriction.as_ref().is_some_and(|restriction| restriction.is_registered).into()
            }),
        ),
        ("quirelog_store_diverged_replicas", sum_replicas(&|replica| replica.divergence.is_some().into())),
        ("quirelog_store_unloaded_replicas", sum_replicas(&|replica| replica.load_error.is_some().into())),
        ("quirelog_store_missing_values", sum_replicas(&|replica| replica.repair.missing_value_count)),
        ("quirelog_store_lost_values", sum_replicas(&|replica| replica.repair.lost_value_count)),
        ("quirelog_store_log_entries", sum_replicas(&|replica| replica.last_index + 1 - replica.first_index)),
        ("quirelog_store_unapplied_entries", sum_replicas(&|replica| replica.last_index - replica.applied_index)),
        ("quirelog_store_hot_bytes", sum_usages(|usage| usage.hot_bytes)),
        ("quirelog_store_hot_budget_bytes", sum_usages(|usage| usage.hot_budget_bytes)),
        ("quirelog_store_promotion_backlog_bytes", sum_usages(|usage| usage.promotion_backlog_bytes)),
        ("quirelog_store_held_sessions", sum_usages(|usage| usage.held_session_count)),
        ("quirelog_store_garbage_objects", sum_usages(|usage| usage.garbage_object_count)),
    ] {
        gauge!(name).set(value as f64);
    }
    let mut awaited_nodes = REPORTED_AWAITED_NODES.lock();
    awaited_nodes.extend(status.replicas.iter().flat_map(|replica| &replica.awaited_nodes));
    for voter in awaited_nodes.iter() {
        let replica_count = sum_replicas(&|replica| replica.awaited_nodes.contains(voter).into());
        gauge!("quirelog_store_waiting_replicas", "awaited_node" => voter.0.to_string()).set(replica_count as f64);
    }
    // Each shard enforces its own share, so the sums hide a single full shard.
    let budget_ratios = usages().map(|usage| usage.hot_bytes as f64 / usage.hot_budget_bytes.max(1) as f64);
    gauge!("quirelog_store_max_hot_budget_ratio").set(budget_ratios.fold(0.0, f64::max));
    quirelog_process::install_metrics().render()
}
