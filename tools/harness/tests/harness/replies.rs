//! The rules that are checked as replies arrive fail against a mock server that breaks them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use quirelog_client::ClientOptions;
use quirelog_harness::record::Ledger;
use quirelog_harness::report::{Report, Rule};
use quirelog_harness::servers::{Route, Servers};
use serde_json::{Value, json};

/// Verifies a ledger on a server that gives this reply to `/verify`.
async fn find_broken_rules(status: StatusCode, body: Value) -> Vec<Rule> {
    let router =
        Router::new().route("/v1/sessions/{id}/verify", post(move || std::future::ready((status, Json(body)))));
    run_operation(router, async |ledger, _| _ = ledger.verify(Route::Only(0)).await).await
}

/// Returns the rules that `operation` breaks on a server that has `router` and acknowledges every step.
async fn run_operation(router: Router, operation: impl AsyncFnOnce(Ledger, &Report)) -> Vec<Rule> {
    let router =
        router.route("/v1/sessions/{id}/transactions", post(async |_: String| Json(json!({"lsn": 1, "results": []}))));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = [format!("http://{}", listener.local_addr().unwrap())];
    tokio::spawn(axum::serve(listener, router).into_future());

    let report = Report::default();
    let options = ClientOptions { retry_timeout: Duration::from_secs(3), ..ClientOptions::default() };
    let servers = Servers::new(&urls, options, &report).unwrap();
    operation(Ledger::create(&servers, 1).await.unwrap(), &report).await;
    report.list_broken_rules()
}

#[tokio::test]
async fn problem_found_by_verify_fails() {
    assert_eq!(find_broken_rules(StatusCode::OK, json!({"lsn": 1, "ok": true, "problems": []})).await, []);
    let body = json!({"lsn": 1, "ok": false, "problems": ["pack 7 does not exist"]});
    assert_eq!(find_broken_rules(StatusCode::OK, body).await, [Rule::Verify]);
}

#[tokio::test]
async fn error_that_is_not_retryable_fails() {
    let body = json!({"code": "corrupt_data", "detail": "", "retryable": false});
    assert_eq!(find_broken_rules(StatusCode::INTERNAL_SERVER_ERROR, body).await, [Rule::UnexpectedError]);
}

#[tokio::test]
async fn retryable_error_that_never_ends_fails() {
    let body = json!({"code": "unavailable", "detail": "", "retryable": true});
    assert_eq!(find_broken_rules(StatusCode::SERVICE_UNAVAILABLE, body).await, [Rule::Liveness]);
}

#[tokio::test]
async fn refused_snapshot_fails_unless_a_fault_has_lowered_its_limit_for_a_while() {
    for (fault_count, limit_bytes, refusal_count, expected_rules) in [
        (1, 83_886, 1, vec![]),
        (1, 83_886, u64::MAX, vec![Rule::Liveness]),
        (1, 42_949_672, 1, vec![Rule::UnexpectedError]),
        (0, 83_886, 1, vec![Rule::UnexpectedError]),
    ] {
        let attempt_count = Arc::new(AtomicU64::new(0));
        let create_snapshot = async move |_: String| {
            if attempt_count.fetch_add(1, Ordering::Relaxed) < refusal_count {
                let detail = format!("the snapshots exceed their limit of {limit_bytes} bytes");
                (
                    StatusCode::PAYLOAD_TOO_LARGE,
                    Json(json!({"code": "limit_exceeded", "detail": detail, "retryable": false})),
                )
            } else {
                (StatusCode::OK, Json(json!({"snapshot_id": "1", "lsn": 1})))
            }
        };
        let router = Router::new().route("/v1/sessions/{id}/snapshots", post(create_snapshot));
        let operation = async |ledger: Ledger, report: &Report| {
            report.add_count("faults.FillHotTier", fault_count);
            ledger.create_snapshot(Route::Only(0)).await;
        };
        assert_eq!(run_operation(router, operation).await, expected_rules);
    }
}
