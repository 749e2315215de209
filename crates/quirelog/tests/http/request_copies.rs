//! The copy that a client sends of a slow request, in case a load balancer sent the original to a silent process.

use std::time::Duration;

use http::Request;
use http_body_util::{BodyExt, Full};
use tokio::time::timeout;

use crate::harness::{Api, Cluster, HttpReply, build_statements, wait_until};

async fn send_step(api: Api, header: &str, key: &str) -> HttpReply {
    let request = Request::post(format!("{}/v1/sessions/a/transactions", api.url));
    let body = Full::from(build_statements(&["INSERT INTO items VALUES (1)"]).to_string());
    let response = api.client.request(request.header(header, key).header("Idempotency-Key", key).body(body).unwrap());
    let (parts, body) = timeout(Duration::from_secs(60), response).await.unwrap().unwrap().into_parts();
    HttpReply { status: parts.status.as_u16(), headers: parts.headers, body: body.collect().await.unwrap().to_bytes() }
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_is_refused_only_while_the_owner_serves_the_original() {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    let link = &cluster.nodes[1].link;
    for (original_index, copy_index, lsn) in [(0, 1, 3), (1, 0, 5)] {
        let key = format!("step-{lsn}");
        cluster.api(1).transact("a", &["INSERT INTO items VALUES (0)"]).await.expect_ok();
        link.are_replies_held.send_replace(true);
        let send_copy = || send_step(cluster.api(copy_index), "Quirelog-Copy-Of", &key);
        let copy_and_release = async {
            wait_until(async || cluster.api(0).get("/v1/sessions").await.json()["sessions"][0]["lsn"] == lsn).await;
            let reply = send_copy().await;
            link.are_replies_held.send_replace(false);
            reply
        };
        let (original, copy) =
            tokio::join!(send_step(cluster.api(original_index), "Quirelog-Request-Id", &key), copy_and_release);
        assert_eq!(copy.expect_error(503, "in_progress")["outcome"], "not_committed");
        assert_eq!(send_copy().await.expect_ok(), original.expect_ok());
    }
}
