//! A proxy in front of a mock that speaks only HTTP. It either refuses streams, or turns their messages into HTTP requests.

use std::io;

use futures::stream::FuturesUnordered;
use futures::{SinkExt, StreamExt};
use quirelog_stream::handshake::derive_accept_key;
use quirelog_stream::{ClientMessage, ClientMessageType, Role, Socket, SocketMessage, create_socket};
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};

#[derive(Clone, Copy, PartialEq)]
pub enum Transport {
    Http,
    Stream,
}

pub type Connection = BufReader<TcpStream>;

/// Returns the listener for a mock, and the URL of its proxy.
pub async fn bind_behind_proxy(transport: Transport) -> (TcpListener, String) {
    let (mock, proxy) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (mock_address, url) = (mock.local_addr().unwrap(), format!("http://{}", proxy.local_addr().unwrap()));
    tokio::spawn(async move {
        while let Ok((connection, _)) = proxy.accept().await {
            tokio::spawn(async move {
                let mut connection = BufReader::new(connection);
                let head = read_head(&mut connection).await?;
                if !head.starts_with("GET /v1/stream ") {
                    let mut mock = TcpStream::connect(mock_address).await?;
                    mock.write_all(head.as_bytes()).await?;
                    copy_bidirectional(&mut connection, &mut mock).await?;
                } else if transport == Transport::Http {
                    connection.write_all(b"HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n").await?;
                } else {
                    relay_stream(accept_handshake(connection, &head).await?, &format!("http://{mock_address}")).await;
                }
                io::Result::Ok(())
            });
        }
    });
    (mock, url)
}

pub async fn read_head(connection: &mut Connection) -> io::Result<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") && connection.read_line(&mut head).await? > 0 {}
    Ok(head)
}

pub async fn accept_handshake(mut connection: Connection, head: &str) -> io::Result<Socket<Connection>> {
    let key = head.lines().find_map(|line| line.strip_prefix("sec-websocket-key: ")).unwrap();
    let headers = format!(
        "Connection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: {}",
        derive_accept_key(key.as_bytes())
    );
    connection.write_all(format!("HTTP/1.1 101 Switching Protocols\r\n{headers}\r\n\r\n").as_bytes()).await?;
    Ok(create_socket(connection, Role::Server).await)
}

/// Ends the stream if the mock closes a request's connection.
async fn relay_stream(mut socket: Socket<Connection>, url: &str) -> Option<()> {
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).pool_max_idle_per_host(0).build().unwrap();
    let mut replies = FuturesUnordered::new();
    loop {
        tokio::select! {
            message = socket.next() => {
                let text = message?.ok().filter(SocketMessage::is_text)?.into_text().unwrap();
                let messages: Vec<Box<RawValue>> = serde_json::from_str(&text).unwrap();
                replies.extend(messages.into_iter().map(|message| relay_message(&client, url, message)));
            }
            Some(reply) = replies.next() => socket.send(SocketMessage::text(format!("[{}]", reply?))).await.ok()?,
        }
    }
}

/// Returns the JSON text of the answer, which can be empty. A ping becomes a health check, so a silent mock sends no pong.
async fn relay_message(client: &reqwest::Client, url: &str, message: Box<RawValue>) -> Option<String> {
    let message: ClientMessage = serde_json::from_str(message.get()).unwrap();
    if message.r#type == ClientMessageType::Ping && client.get(format!("{url}/healthz")).send().await.is_ok() {
        return Some(r#"{"type":"pong"}"#.into());
    }
    if message.r#type != ClientMessageType::Request {
        return Some(String::new());
    }
    let request = client.request(message.method.parse().unwrap(), format!("{url}{}", message.path));
    let request = message.headers.0.iter().fold(request, |request, (name, value)| request.header(&**name, &**value));
    let response = request.send().await.ok()?;
    let headers: Map<_, _> = response
        .headers()
        .iter()
        .map(|(name, value)| (name.to_string(), Value::from(value.to_str().unwrap())))
        .collect();
    let (id, status, body) = (message.id.unwrap(), response.status().as_u16(), response.text().await.ok()?);
    Some(format!(r#"{{"type":"reply","id":{id},"status":{status},"headers":{},"body":{body}}}"#, json!(headers)))
}
