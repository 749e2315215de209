//! Which requests the client withholds after an `overloaded` reply.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use axum::extract::Path;
use axum::http::StatusCode;
use axum::routing::get;
use futures::future::{join_all, maybe_done};
use quirelog_client::{Client, ClientOptions, Error, Method, Outcome, Request};
use serde_json::Value;
use tokio::task::unconstrained;

use crate::proxy::{Transport, bind_behind_proxy};

const BURST_SIZE: usize = 300;
const OVERLOADED: &str = r#"{"code":"overloaded","detail":"refused by the server","retryable":true}"#;

struct Fixture {
    client: Client,
    /// Counts the requests that the server accepted.
    request_count: Arc<AtomicUsize>,
}

impl Fixture {
    /// Its client has no retries, and has had one request for the session `a` refused, with `scope`.
    async fn start(transport: Transport, scope: &'static str) -> Self {
        let request_count = Arc::new(AtomicUsize::new(0));
        let counter = request_count.clone();
        let accept = async move |_: Path<String>| counter.fetch_add(1, Ordering::Relaxed).to_string();
        let refuse = async move || (StatusCode::TOO_MANY_REQUESTS, [("quirelog-overload-scope", scope)], OVERLOADED);
        let router = Router::new().route("/v1/accept/{session}", get(accept)).route("/v1/refuse", get(refuse));
        let (listener, url) = bind_behind_proxy(transport).await;
        tokio::spawn(axum::serve(listener, router).into_future());
        let options = ClientOptions { retry_timeout: Duration::ZERO, ..ClientOptions::default() };
        let client = Client::with_options([url], options).unwrap();
        client.call::<Value>(Request { path: "/v1/refuse".into(), ..build_request("a") }).await.unwrap_err();
        Self { client, request_count }
    }

    /// Starts `BURST_SIZE` copies of `request` before any can get a reply, and returns how many were withheld.
    async fn count_withheld_requests(&self, request: Request) -> usize {
        let start_call = |_| Box::pin(maybe_done(self.client.call::<Value>(request.clone())));
        let mut calls: Vec<_> = (0..BURST_SIZE).map(start_call).collect();
        // A slot expires after 250 ms, which a busy machine can need to start the calls.
        tokio::time::pause();
        for call in &mut calls {
            _ = futures::poll!(unconstrained(call));
        }
        tokio::time::resume();
        join_all(&mut calls).await;
        let errors: Vec<Error> = calls.iter_mut().filter_map(|call| call.as_mut().take_output()?.err()).collect();
        for error in &errors {
            assert_eq!((error.code(), error.outcome()), (Some("overloaded"), Outcome::NotCommitted));
        }
        assert_eq!(self.request_count.swap(0, Ordering::Relaxed), BURST_SIZE - errors.len());
        errors.len()
    }
}

fn build_request(session: &str) -> Request {
    Request { session: Some(session.into()), ..Request::new(Method::GET, format!("/v1/accept/{session}")) }
}

async fn refusal_of_one_session_limits_only_that_session(transport: Transport) {
    for scope in ["", "session"] {
        assert!(Fixture::start(transport, scope).await.count_withheld_requests(build_request("a")).await > 0);
        assert_eq!(Fixture::start(transport, scope).await.count_withheld_requests(build_request("b")).await, 0);
    }
}

async fn refusal_by_a_saturated_process_limits_all_its_sessions(transport: Transport) {
    assert!(Fixture::start(transport, "process").await.count_withheld_requests(build_request("b")).await > 0);
}

async fn long_running_requests_are_withheld_but_cluster_requests_never(transport: Transport) {
    let (long_request, cluster_request) =
        (build_request("a").without_timeout(), Request { session: None, ..build_request("a") });
    assert!(Fixture::start(transport, "process").await.count_withheld_requests(long_request).await > 0);
    assert_eq!(Fixture::start(transport, "process").await.count_withheld_requests(cluster_request).await, 0);
}

async fn limit_rises_with_accepted_requests(transport: Transport) {
    let fixture = Fixture::start(transport, "process").await;
    // Each burst adds a tenth to the initial limit of 256.
    assert!(fixture.count_withheld_requests(build_request("a")).await > 0);
    fixture.count_withheld_requests(build_request("a")).await;
    assert_eq!(fixture.count_withheld_requests(build_request("a")).await, 0);
}

test_both_transports! {
    refusal_of_one_session_limits_only_that_session,
    refusal_by_a_saturated_process_limits_all_its_sessions,
    long_running_requests_are_withheld_but_cluster_requests_never,
    limit_rises_with_accepted_requests,
}
