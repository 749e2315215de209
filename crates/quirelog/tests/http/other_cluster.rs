//! An advertised URL that leads somewhere else than to its process. Both clusters have the same cluster id.

use std::time::Duration;

use quirelog::App;
use quirelog_client::{Client, Statement};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::harness::{Cluster, wait_until};

const INSERT: &str = "INSERT INTO items VALUES (1)";
const COUNT: &str = "SELECT count(*) FROM items";

/// Server 1 owns the ledger `a`, and advertises `advertised_url` if there is one.
async fn start_cluster(advertised_url: Option<&str>) -> Cluster {
    let mut cluster = Cluster::start_with(1, |config| config.failover_timeout = Duration::ZERO).await;
    cluster.api(0).transact("a", &["CREATE TABLE items(value)"]).await.expect_ok();
    cluster.add_node("server-1", App::new(), |config| config.url = advertised_url.unwrap_or(&config.url).into()).await;
    cluster.api(1).post("/v1/sessions/a/move", json!({"server": "server-1"})).await.expect_ok();
    wait_until(async || cluster.api(0).get_status("a").await["owner"] == "server-1").await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn request_is_not_forwarded_into_another_cluster() {
    let other = start_cluster(None).await;
    let cluster = start_cluster(Some(&other.api(1).url)).await;
    let problem = cluster.api(0).transact("a", &[INSERT]).await.expect_error(503, "unavailable");
    assert!(problem["detail"].as_str().unwrap().contains("another cluster"), "{problem}");
    assert_eq!(problem["outcome"], "not_committed");
    assert_eq!(other.api(1).query_value("a", COUNT).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn client_sends_no_step_to_an_advertised_or_given_url_of_another_cluster() {
    let other = start_cluster(None).await;
    let cluster = start_cluster(Some(&other.api(1).url)).await;
    let (url, other_url) = (cluster.api(1).url, other.api(1).url);
    for urls in [vec![&url], vec![&url, &other_url]] {
        let session = Client::new(urls).unwrap().session("a");
        for _ in 0..100 {
            session.transact(&[Statement::new(INSERT)]).await.unwrap();
        }
    }
    assert_eq!(other.api(1).query_value("a", COUNT).await, 0);
    assert_eq!(cluster.api(1).query_value("a", COUNT).await, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn forward_does_not_succeed_with_a_page_or_a_partial_reply_of_a_proxy() {
    for (content_type, body) in [("text/html", "maintenance"), ("application/json", r#"{"lsn":2,"resu"#)] {
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy_url = format!("http://{}", proxy.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = proxy.accept().await {
                let mut request = Vec::new();
                while !request.ends_with(b"}]}") && !request.starts_with(b"PRI") {
                    let Ok(1..) = stream.read_buf(&mut request).await else { break };
                }
                let request = String::from_utf8_lossy(&request);
                let identity = request.lines().filter(|line| line.starts_with("quirelog-cluster-identity"));
                let identity: String = identity.flat_map(|line| [line, "\r\n"]).collect();
                let reply = format!("HTTP/1.1 200 OK\r\n{identity}Content-Type: {content_type}\r\n\r\n{body}");
                let _ = stream.write_all(reply.as_bytes()).await;
            }
        });
        let cluster = start_cluster(Some(&proxy_url)).await;
        // A body of this size is forwarded over HTTP/1.1, in which a reply can end with its connection.
        let sql = format!("{INSERT} -- {}", "x".repeat(20_000));
        assert_eq!(cluster.api(0).transact("a", &[&sql]).await.expect_error(503, "unavailable")["outcome"], "unknown");
    }
}
