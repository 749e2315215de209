//! Long-running requests to a process that is alive, although the step or the link is slow.

use std::io;
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use axum::routing::{delete, get, post, put};
use axum::{Json, Router};
use futures::{FutureExt, StreamExt, stream};
use quirelog_client::{Body, Client, ClientOptions, Outcome, Session};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::sleep;

/// The server replies to an import `reply_delay` after its last byte.
async fn start_server(health_check_delay: Duration, reply_delay: Duration, attempt_timeout: Duration) -> Session {
    let import_database = async move |body: axum::body::Body| {
        axum::body::to_bytes(body, usize::MAX).await.unwrap();
        sleep(reply_delay).await;
        Json(json!({"lsn": 1}))
    };
    let router = Router::new()
        .route("/healthz", get(move || sleep(health_check_delay)))
        .route("/v1/sessions/a/sequence", get(async || Json(json!({"sequence": 0}))))
        .route("/v1/sessions/a/database", put(import_database));
    serve_session(router, attempt_timeout).await
}

async fn serve_session(router: Router, attempt_timeout: Duration) -> Session {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    Client::with_options([url], ClientOptions { attempt_timeout, ..ClientOptions::default() }).unwrap().session("a")
}

#[tokio::test]
async fn upload_that_progresses_needs_no_reply_to_a_health_check() {
    let session = start_server(Duration::from_secs(3_600), Duration::ZERO, Duration::from_secs(4)).await;
    let chunks = stream::iter(0..60).then(async |_| {
        sleep(Duration::from_millis(100)).await;
        io::Result::Ok("page")
    });
    assert_eq!(session.import(Body::wrap_stream(chunks)).await.unwrap(), 1);
}

#[tokio::test]
async fn health_check_may_take_most_of_the_attempt_timeout() {
    let session = start_server(Duration::from_millis(2_200), Duration::from_secs(9), Duration::from_secs(7)).await;
    assert_eq!(session.import("page").await.unwrap(), 1);
}

#[tokio::test]
async fn slow_step_keeps_its_outcome_if_its_copies_are_refused() {
    let (original_id, copy_count) = (watch::Sender::new(None), watch::Sender::new(0));
    let run_step = async move |headers: HeaderMap| {
        let (status, code, is_retryable) = if original_id.borrow().is_none() {
            original_id.send_replace(Some(headers.get("quirelog-request-id").cloned()));
            copy_count.subscribe().wait_for(|count| *count >= 2).await.unwrap();
            (StatusCode::BAD_REQUEST, "sql_error", false)
        } else if headers.get("quirelog-copy-of").is_some_and(|id| *original_id.borrow() == Some(Some(id.clone()))) {
            copy_count.send_modify(|count| *count += 1);
            (StatusCode::SERVICE_UNAVAILABLE, "in_progress", true)
        } else {
            (StatusCode::BAD_REQUEST, "second_execution", false)
        };
        (status, Json(json!({"code": code, "detail": "", "retryable": is_retryable, "outcome": "not_committed"})))
    };
    let router = Router::new().route("/v1/sessions/a/migrate", post(run_step));
    let error = serve_session(router, Duration::from_secs(2)).await.migrate().await.unwrap_err();
    assert_eq!((error.code(), error.outcome()), (Some("sql_error"), Outcome::NotCommitted));
}

/// A delete reads the session's last keys, which may be in slow bulk storage.
#[tokio::test]
async fn delete_may_take_longer_than_the_attempt_timeout() {
    let router = Router::new()
        .route("/healthz", get(async || ()))
        .route("/v1/sessions/a", delete(|| sleep(Duration::from_secs(7)).map(|()| Json(json!({})))));
    serve_session(router, Duration::from_secs(5)).await.delete().await.unwrap();
}
