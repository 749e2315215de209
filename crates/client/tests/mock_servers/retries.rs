//! The choice of a serving process for a request and for a retry.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use quirelog_client::{Client, ClientOptions};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::proxy::{Transport, bind_behind_proxy};

/// A reply is its status with any further header lines, and its body.
const UNAVAILABLE: (&str, &str) = ("503 Unavailable", r#"{"code":"unavailable","detail":"","retryable":true}"#);
const SUCCESS: (&str, &str) = ("200 OK", "{}");

/// Sends `replies` in order, and then closes connections without a reply. Returns its URL and its request count.
/// It ignores the client's probes and fetches of the slot map.
async fn start_server(transport: Transport, replies: Vec<(&'static str, &'static str)>) -> (String, Arc<AtomicUsize>) {
    let (listener, url) = bind_behind_proxy(transport).await;
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let mut lines = BufReader::new(&mut stream).lines();
            let request_line = lines.next_line().await.unwrap().unwrap_or_default();
            while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
            if request_line.contains("/healthz") || request_line.contains("/v1/slots") {
                continue;
            }
            if let Some((status, body)) = replies.get(counter.fetch_add(1, Ordering::Relaxed)) {
                let head = format!("HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: {}", body.len());
                stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
            }
        }
    });
    (url, request_count)
}

async fn retries_avoid_a_process_that_did_not_reply(transport: Transport) {
    let (broken_url, broken_request_count) = start_server(transport, Vec::new()).await;
    let (working_url, _) = start_server(transport, vec![UNAVAILABLE, UNAVAILABLE, SUCCESS]).await;
    let client = Client::new([broken_url, working_url]).unwrap();
    client.get_cluster().await.unwrap();
    assert_eq!(broken_request_count.load(Ordering::Relaxed), 1);
    assert_eq!(client.get_retry_count(), 3);
}

async fn later_requests_avoid_a_process_that_did_not_reply(transport: Transport) {
    let (broken_url, broken_request_count) = start_server(transport, Vec::new()).await;
    let (working_url, _) = start_server(transport, vec![SUCCESS; 4]).await;
    let client = Client::new([broken_url, working_url]).unwrap();
    for _ in 0..4 {
        client.get_cluster().await.unwrap();
    }
    assert_eq!(broken_request_count.load(Ordering::Relaxed), 1);
}

#[test]
fn url_that_would_expose_the_token_is_refused() {
    let options = ClientOptions { token: Some("secret".into()), ..ClientOptions::default() };
    let create_client = |url| Client::with_options(["http://127.0.0.1:1", url], options.clone());
    for url in ["http://localhost:1", "http://[::1]:1", "https://api.invalid"] {
        assert!(create_client(url).is_ok(), "{url}");
    }
    for url in ["http://api.invalid", "http://localhost.invalid", "http://localhost:1@api.invalid"] {
        assert!(create_client(url).is_err_and(|error| error.to_string().contains("unencrypted")), "{url}");
    }
}

test_both_transports! {
    retries_avoid_a_process_that_did_not_reply,
    later_requests_avoid_a_process_that_did_not_reply,
}
