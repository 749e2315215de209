//! A minimal HTTP/1.1 client over keep-alive connections, for load that ignores backpressure and for unmeasured aging.
//!
//! It sends each request to the session's last known owner and retries retryable failures until a timeout.

use std::io::Write;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use parking_lot::Mutex;
use quirelog_client::ClientOptions;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

use crate::credentials::build_tls_connector;

const MAX_CONNECTIONS_PER_SERVER: usize = 512;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_DELAY_DOUBLING_COUNT: u32 = 6;
const READ_SIZE_BYTES: usize = 2048;

/// The index of the server that last owned a session.
pub type OwnerHint = AtomicUsize;

pub struct HttpPool {
    servers: Vec<Server>,
    should_retry: bool,
}

pub type Connection = Either<TcpStream, Box<TlsStream<TcpStream>>>;

struct Server {
    address: String,
    /// The `Host` and `Authorization` lines.
    headers: String,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    permits: Semaphore,
    idle_connections: Mutex<Vec<Connection>>,
}

impl Server {
    fn new(url: &str, options: &ClientOptions) -> anyhow::Result<Self> {
        let address = parse_address(url).with_context(|| format!("expected http[s]://HOST:PORT, found {url}"))?;
        let tls = match address.rsplit_once(':').filter(|_| url.starts_with("https://")) {
            Some((host, _)) => Some((build_tls_connector(options)?, ServerName::try_from(host.to_owned())?)),
            None => None,
        };
        let mut headers = format!("Host: {address}\r\n");
        headers.extend(options.token.iter().map(|token| format!("Authorization: Bearer {token}\r\n")));
        let permits = Semaphore::new(MAX_CONNECTIONS_PER_SERVER);
        Ok(Self { address: address.into(), headers, tls, permits, idle_connections: Mutex::default() })
    }

    /// Returns its buffer, empty, for the response.
    async fn write_request(&self, connection: &mut Connection, request: &[u8]) -> anyhow::Result<Vec<u8>> {
        let request_line_length = request.iter().position(|&byte| byte == b'\n').context("no request line")? + 1;
        let (request_line, remainder) = request.split_at(request_line_length);
        let mut buffer = [request_line, self.headers.as_bytes(), remainder].concat();
        connection.write_all(&buffer).await?;
        connection.flush().await?;
        buffer.clear();
        Ok(buffer)
    }

    async fn connect(&self) -> anyhow::Result<Connection> {
        let stream = TcpStream::connect(&self.address).await?;
        stream.set_nodelay(true)?;
        Ok(match &self.tls {
            // Boxed, so that the handshake's state does not enlarge the future of every request.
            Some((connector, name)) => {
                Either::Right(Box::new(Box::pin(connector.connect(name.clone(), stream)).await?))
            }
            None => Either::Left(stream),
        })
    }
}

#[derive(Debug, thiserror::Error)]
#[error("status {status}: {body}")]
pub struct StatusError {
    pub status: u16,
    body: String,
}

struct Response {
    status: u16,
    owner_index: Option<usize>,
    body: Vec<u8>,
}

/// `path` must already be percent-encoded. The pool adds `Host` and `Authorization`.
pub fn encode_request(method: &str, path: &str, idempotency_key: Option<uuid::Uuid>, json_body: &str) -> Vec<u8> {
    let mut request = Vec::with_capacity(256 + json_body.len());
    // Writing to a `Vec` cannot fail.
    _ = write!(request, "{method} {path} HTTP/1.1\r\nContent-Type: application/json\r\n");
    if let Some(key) = idempotency_key {
        _ = write!(request, "Idempotency-Key: {key}\r\n");
    }
    _ = write!(request, "Content-Length: {}\r\n\r\n{json_body}", json_body.len());
    request
}

impl HttpPool {
    /// Takes the credentials from `options`.
    pub fn new(urls: &[String], options: &ClientOptions) -> anyhow::Result<Self> {
        ensure!(!urls.is_empty(), "at least one URL is required");
        Ok(Self {
            servers: urls.iter().map(|url| Server::new(url, options)).collect::<Result<_, _>>()?,
            should_retry: true,
        })
    }

    /// Sends each request once.
    pub fn without_retries(self) -> Self {
        Self { should_retry: false, ..self }
    }

    /// Opens up to `max_connection_count` connections per server.
    pub fn with_connection_limit(mut self, max_connection_count: usize) -> Self {
        self.servers.iter_mut().for_each(|server| server.permits = Semaphore::new(max_connection_count));
        self
    }

    /// Writes `request` to the first server on a new connection, and reads nothing.
    pub async fn start_request(&self, request: &[u8]) -> anyhow::Result<Connection> {
        let mut connection = self.servers[0].connect().await?;
        self.servers[0].write_request(&mut connection, request).await?;
        Ok(connection)
    }

    /// Returns the body of a 2xx response. `request` must be safe to repeat. Any value of `owner` is valid; replies update it.
    pub async fn send(&self, owner: &OwnerHint, request: &[u8]) -> anyhow::Result<Vec<u8>> {
        let mut retry_count = 0_u32;
        let mut last_error = None;
        let attempts = async {
            loop {
                let server_index = owner.load(Relaxed) % self.servers.len();
                let result = self.send_once(&self.servers[server_index], request).await;
                let owner_index = result.as_ref().map_or(Some(server_index + 1), |response| response.owner_index);
                owner.store(owner_index.unwrap_or(server_index), Relaxed);
                let error = match result {
                    Ok(Response { status: 200..300, body, .. }) => return Ok(body),
                    Ok(Response { status, body, .. }) => {
                        let error = anyhow!(StatusError { status, body: String::from_utf8_lossy(&body).into() });
                        ensure!(matches!(status, 429 | 503), error);
                        error
                    }
                    Err(error) => error,
                };
                ensure!(self.should_retry, error);
                last_error = Some(error);
                retry_count += 1;
                tokio::time::sleep(FIRST_RETRY_DELAY * (1 << (retry_count - 1).min(MAX_DELAY_DOUBLING_COUNT))).await;
            }
        };
        let result = tokio::time::timeout(REQUEST_TIMEOUT, attempts).await;
        let create_timeout_error =
            |_| Err(last_error.unwrap_or(anyhow!("no reply")).context(format!("timeout after {REQUEST_TIMEOUT:?}")));
        result.unwrap_or_else(create_timeout_error)
    }

    async fn send_once(&self, server: &Server, request: &[u8]) -> anyhow::Result<Response> {
        let _permit = server.permits.acquire().await?;
        let idle_connection = server.idle_connections.lock().pop();
        let mut connection = match idle_connection {
            Some(connection) => connection,
            None => server.connect().await?,
        };
        let mut buffer = server.write_request(&mut connection, request).await?;
        loop {
            buffer.reserve(READ_SIZE_BYTES);
            ensure!(connection.read_buf(&mut buffer).await? > 0, "{} closed the connection", server.address);
            if let Some(response) = self.parse_response(&buffer)? {
                server.idle_connections.lock().push(connection);
                return Ok(response);
            }
        }
    }

    /// Returns `None` until `buffer` holds a whole response.
    fn parse_response(&self, buffer: &[u8]) -> anyhow::Result<Option<Response>> {
        let mut headers = [httparse::EMPTY_HEADER; 16];
        let mut response = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(head_length) = response.parse(buffer)? else { return Ok(None) };
        let find_header = |name: &str| {
            let header = response.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
            str::from_utf8(header.value).ok()
        };
        let status = response.code.context("response has no status")?;
        let body_length: usize = match status {
            204 => 0,
            _ => find_header("content-length").context("response has no Content-Length")?.parse()?,
        };
        let owner_address = find_header("quirelog-owner").and_then(parse_address);
        let owner_index = self.servers.iter().position(|server| Some(server.address.as_str()) == owner_address);
        Ok(buffer[head_length..].get(..body_length).map(|body| Response { status, owner_index, body: body.into() }))
    }
}

fn parse_address(url: &str) -> Option<&str> {
    let (scheme, address) = url.trim_end_matches('/').split_once("://")?;
    (matches!(scheme, "http" | "https") && address.contains(':')).then_some(address)
}
