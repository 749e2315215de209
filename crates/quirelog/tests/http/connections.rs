//! A listener without tokens: requests from web pages, the connection limit and the header timeout.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Cluster, build_statements, wait_until};
use crate::security::send_request;

const HEALTH_REQUEST: &str = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n";

async fn connect(cluster: &Cluster, request: &str) -> TcpStream {
    let mut stream = TcpStream::connect(cluster.api(0).url.strip_prefix("http://").unwrap()).await.unwrap();
    // A refused connection may be closed before the write.
    let _ = stream.write_all(request.as_bytes()).await;
    stream
}

/// Returns the next bytes, or an empty string once the server has closed the connection.
async fn read_reply(stream: &mut TcpStream) -> String {
    let mut buffer = [0; 4_096];
    let size_bytes = tokio::time::timeout(Duration::from_secs(60), stream.read(&mut buffer)).await.unwrap();
    String::from_utf8_lossy(&buffer[..size_bytes.unwrap_or(0)]).into()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_web_page_is_refused_and_other_clients_need_no_token() {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("books", 0).await;
    let url = cluster.api(1).url;
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let insert_row = async |headers: &[(&str, &str)]| {
        let body = build_statements(&["INSERT INTO items VALUES (1)"]).to_string();
        let request = client.post(format!("{url}/v1/sessions/books/transactions")).body(body);
        send_request(headers.iter().fold(request, |request, (name, value)| request.header(*name, *value))).await
    };
    let json_type = ("Content-Type", "application/json; charset=utf-8");
    for headers in [
        &[json_type, ("Host", "rebound.example:7400")][..],
        &[json_type, ("Origin", "https://page.example")],
        &[json_type, ("Origin", "http://localhost:3000")],
        &[json_type, ("Origin", "null")],
        &[json_type, ("Sec-Fetch-Site", "cross-site")],
        &[("Content-Type", "text/plain"), ("Origin", &url)],
        &[("Sec-Fetch-Site", "same-origin")],
    ] {
        assert_eq!(insert_row(headers).await.expect_error(403, "forbidden")["outcome"], "not_committed");
    }
    assert_eq!(cluster.api(0).query_value("books", "SELECT count(*) FROM items").await, 0);
    for headers in [
        &[][..],
        &[("Content-Type", "application/x-www-form-urlencoded")],
        &[("Content-Type", "text/plain"), ("Sec-Fetch-Mode", "cors"), ("Host", "localhost:7400")],
        &[json_type, ("Origin", &url)],
    ] {
        insert_row(headers).await.expect_ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_above_the_limit_are_closed_until_one_ends() {
    let cluster = Cluster::start_with(1, |config| config.limits.max_connections = 4).await;
    let mut streams = Vec::new();
    loop {
        let mut stream = connect(&cluster, HEALTH_REQUEST).await;
        if read_reply(&mut stream).await.is_empty() {
            break;
        }
        streams.push(stream);
        assert!(streams.len() <= 4);
    }
    streams.pop().unwrap();
    wait_until(async || read_reply(&mut connect(&cluster, HEALTH_REQUEST).await).await.contains("200 OK")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_and_oversized_headers_end_the_connection_but_a_long_request_does_not() {
    let cluster = Cluster::start_with(1, |config| config.limits.header_timeout = Duration::from_secs(1)).await;
    let oversized_request = format!("GET /healthz HTTP/1.1\r\nPadding: {}\r\n\r\n", "x".repeat(200_000));
    assert!(read_reply(&mut connect(&cluster, &oversized_request).await).await.starts_with("HTTP/1.1 431"));

    let mut long_request = connect(&cluster, "PUT /v1/cluster/hot_budget HTTP/1.1\r\nContent-Length: 2\r\n\r\n{").await;
    let mut streams = Vec::new();
    for request in ["", "PRI * HTTP/2.0", "GET /healthz HTTP/1.1\r\n", &format!("{HEALTH_REQUEST}GET /hea")] {
        streams.push(connect(&cluster, request).await);
    }
    for stream in &mut streams {
        while !read_reply(stream).await.is_empty() {}
    }
    long_request.write_all(b"}").await.unwrap();
    assert!(read_reply(&mut long_request).await.starts_with("HTTP/1.1 400"));
}
