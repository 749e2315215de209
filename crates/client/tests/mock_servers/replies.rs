//! Replies that are not the cluster's, are incomplete, or never arrive.

use std::time::Duration;

use quirelog_client::{Client, ClientOptions, Method, Outcome, Session};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(30);
const SUCCESS: &str = "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{}";

/// Writes the text that `build_reply` returns for a request's head. It then closes the connection, unless the text is
/// empty or has the header `Stall`.
async fn start_server(build_reply: impl Fn(&str) -> String + Clone + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let build_reply = build_reply.clone();
            tokio::spawn(async move {
                let (mut stream, mut head) = (BufReader::new(stream), String::new());
                while !head.ends_with("\r\n\r\n") && stream.read_line(&mut head).await? > 0 {}
                let reply = build_reply(&head);
                stream.write_all(reply.as_bytes()).await?;
                if !reply.is_empty() && !reply.contains("Stall") {
                    stream.shutdown().await?;
                }
                stream.read_to_end(&mut Vec::new()).await
            });
        }
    });
    url
}

fn create_client(url: String, attempt_timeout: Duration, retry_timeout: Duration) -> Client {
    Client::with_options([url], ClientOptions { attempt_timeout, retry_timeout, ..ClientOptions::default() }).unwrap()
}

async fn read_export(session: &Session) -> Result<Vec<u8>, quirelog_client::Error> {
    Ok(session.export().await?.bytes().await?.into())
}

#[tokio::test]
async fn write_fails_after_a_redirect_or_a_page_that_is_not_the_api() {
    for reply in [
        "HTTP/1.1 303 See Other\r\nLocation: /maintenance\r\nConnection: close\r\nContent-Length: 0\r\n\r\n",
        "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nConnection: close\r\nContent-Length: 5\r\n\r\nlogin",
        "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n",
    ] {
        let url = start_server(move |head| match head {
            _ if head.contains("/sequence ") => "HTTP/1.1 200 OK\r\n\r\n{\"sequence\": 1}".into(),
            _ if head.contains("/maintenance") => SUCCESS.into(),
            _ => reply.into(),
        });
        let client = create_client(url.await, TIMEOUT, Duration::ZERO);
        let session = client.session("a");
        for result in [
            client.release_workflows().await,
            session.delete().await,
            session.purge().await,
            session.move_to("server-0").await,
            session.run_maintenance("vacuum").await,
            session.release_snapshot("1").await,
            session.signal_workflow("w", "approval", Value::Null).await,
        ] {
            assert_eq!(result.expect_err(reply).outcome(), Outcome::Unknown);
        }
    }
}

#[tokio::test]
async fn export_is_complete_only_with_its_announced_size() {
    for (headers, is_complete) in [
        ("Quirelog-Size-Bytes: 6\r\n", true),
        ("Content-Length: 6\r\n", true),
        ("Quirelog-Size-Bytes: 9\r\n", false),
        ("Quirelog-Size-Bytes: 9\r\nContent-Length: 6\r\n", false),
        ("", false),
    ] {
        let url = start_server(move |_| format!("HTTP/1.1 200 OK\r\nQuirelog-Lsn: 1\r\n{headers}\r\nSQLite")).await;
        let file = read_export(&create_client(url, TIMEOUT, Duration::ZERO).session("a")).await;
        assert_eq!(file.ok(), is_complete.then(|| b"SQLite".to_vec()), "{headers}");
    }
}

#[tokio::test]
async fn long_running_request_fails_once_its_process_is_silent() {
    let partial_export = "HTTP/1.1 200 OK\r\nStall: 1\r\nQuirelog-Lsn: 1\r\nContent-Length: 9\r\n\r\nSQL";
    let url = start_server(move |head| if head.contains("/database") { partial_export } else { "" }.into()).await;
    let session = create_client(url, Duration::from_millis(500), Duration::from_millis(500)).session("a");
    assert_eq!(timeout(TIMEOUT, session.migrate()).await.unwrap().unwrap_err().outcome(), Outcome::Unknown);
    timeout(TIMEOUT, read_export(&session)).await.unwrap().unwrap_err();
}

#[tokio::test]
async fn long_running_request_is_copied_if_a_load_balancer_sent_it_to_a_silent_process() {
    let has_stalled = std::sync::Arc::new(std::sync::atomic::AtomicBool::new(false));
    let url = start_server(move |head| {
        let is_first_query = head.contains("/query") && !has_stalled.swap(true, std::sync::atomic::Ordering::Relaxed);
        if is_first_query { "" } else { SUCCESS }.into()
    });
    let client = create_client(url.await, Duration::from_secs(1), Duration::from_millis(1));
    let request = client.session("a").build_request(Method::POST, "/query").unwrap().without_timeout();
    timeout(TIMEOUT, client.call::<Value>(request)).await.unwrap().unwrap();
}

#[tokio::test]
async fn write_is_repeated_after_a_lost_reply_only_if_the_cluster_deduplicates_it() {
    for (operation, expected_result) in [("purge", Ok(())), ("vacuum", Err(Outcome::Unknown))] {
        let has_failed = std::sync::Arc::new(std::sync::atomic::AtomicBool::new(false));
        let url = start_server(move |head| match head.starts_with("POST") {
            false => "HTTP/1.1 200 OK\r\n\r\n{\"sequence\": 1}".into(),
            true if has_failed.swap(true, std::sync::atomic::Ordering::Relaxed) => SUCCESS.into(),
            true => "HTTP/1.1 504 Gateway Timeout\r\n\r\n".into(),
        });
        let result = create_client(url.await, TIMEOUT, TIMEOUT).session("a").run_maintenance(operation).await;
        assert_eq!(result.map_err(|error| error.outcome()), expected_result, "{operation}");
    }
}

#[tokio::test]
async fn workflow_is_readable_if_value_cannot_hold_its_output() {
    for part in ["1e400".into(), "9".repeat(400), r#""\ud800""#.into(), "[".repeat(500) + &"]".repeat(500)] {
        let output = format!(r#"{{"items":[1,{part}]}}"#);
        let reply = format!(r#"{{"id":"w","name":"main","status":"completed","output":{output}}}"#);
        let url = start_server(move |_| format!("HTTP/1.1 200 OK\r\n\r\n{reply}")).await;
        let workflow = create_client(url, TIMEOUT, Duration::ZERO).session("a").get_workflow("w").await.unwrap();
        assert_eq!(workflow.output_json, output);
        assert_eq!(workflow.output["items"][0], 1);
        assert!(part.starts_with('[') || workflow.output["items"][1] == part);
    }
}
