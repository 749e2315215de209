//! Requests that hold a session's write lock while they wait for a shard without a quorum.

use std::time::Duration;

use futures::future::join_all;
use quirelog_client::{Method, Request};
use serde_json::json;

use crate::ledger::Ledger;
use crate::nodes::*;

/// The manual's 30 s, and a margin for a loaded machine.
const REPLY_TIMEOUT: Duration = Duration::from_secs(39);

async fn assert_refused_in_time(build_request: impl Fn() -> Request) {
    let mut cluster = start_cluster(1, |options| options.shard_count = Some(1)).await;
    let client = create_single_attempt_client(&cluster, "server-0", 4 * REPLY_TIMEOUT);
    let ledger = Ledger::create(&cluster.client, "acme", 2).await;
    cluster.kill_node("store-0").unwrap();
    let requests = join_all((0..6).map(|_| client.send(build_request())));
    for result in tokio::time::timeout(REPLY_TIMEOUT, requests).await.expect("a request outlasted REPLY_TIMEOUT") {
        assert_eq!(result.unwrap_err().code(), Some("unavailable"));
    }
    resume_cluster(&mut cluster).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn queued_deletes_fail_together_without_a_quorum() {
    assert_refused_in_time(|| Request::new(Method::DELETE, "/v1/sessions/acme".to_owned())).await;
}

#[tokio::test]
async fn queued_large_steps_fail_together_without_a_quorum() {
    let body = json!({"statements": [{"sql": "CREATE TABLE scans AS SELECT randomblob(3000000) AS body"}]});
    let path = "/v1/sessions/acme/transactions";
    assert_refused_in_time(|| Request::new(Method::POST, path.to_owned()).with_body(body.clone())).await;
}
