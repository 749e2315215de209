//! Accepts HTTP/1.1 and HTTP/2 connections, with or without TLS, and bounds their number and their idle time.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{AbortHandle, Abortable};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use metrics::{counter, gauge};
use quirelog_engine::cancellation::run_cancellable;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{unconstrained, yield_now};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::body::STREAM_WINDOW_BYTES;
use crate::handler::{Connection, Handler};
use crate::inline_wakes::run_with_inline_wakes;
use crate::route::is_cancellable;
use crate::stream::serve_stream;

/// The pause after a failed accept, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// tokio's own budget is 128. On a saturated runtime that leaves connections in the kernel's queue, where admission
/// control cannot see them, and where an overflow costs a client a retransmission timeout of 1 s.
const MAX_ACCEPTS_PER_POLL: u64 = 4_096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
/// Well above the queues of a few sessions, whose requests can wait for seconds while bulk storage is down.
const MAX_STREAMS_PER_CONNECTION: u32 = 16_384;
/// Holds an unread body of 4 KiB for each stream. When the window runs out, clients split their bodies into small frames,
/// which `h2` takes for an attack, and it closes the connection.
const CONNECTION_WINDOW_BYTES: u32 = MAX_STREAMS_PER_CONNECTION << 12;
pub const MAX_HEADER_BYTES: u32 = 64 << 10;

/// A source of incoming connections.
pub trait Listener: Send + 'static {
    type Stream: AsyncRead + AsyncWrite + Unpin + Send + 'static;

    fn get_address(&self) -> io::Result<SocketAddr>;

    fn accept_connection(&mut self) -> impl Future<Output = io::Result<Self::Stream>> + Send;
}

impl Listener for TcpListener {
    type Stream = TcpStream;

    fn get_address(&self) -> io::Result<SocketAddr> {
        self.local_addr()
    }

    async fn accept_connection(&mut self) -> io::Result<TcpStream> {
        let (stream, _) = self.accept().await?;
        stream.set_nodelay(true)?;
        Ok(stream)
    }
}

/// Tells a connection that the listener has stopped.
struct Shutdown {
    http_watcher: Watcher,
    stream_token: CancellationToken,
}

/// Serves until `shutdown` resolves, then lets the requests in progress finish.
pub async fn serve_connections(mut listener: impl Listener, handler: Arc<Handler>, shutdown: impl Future<Output = ()>) {
    let (connections, http_shutdown, stream_token) =
        (TaskTracker::new(), GracefulShutdown::new(), CancellationToken::new());
    let accept_connections = async {
        for accept_count in 1_u64.. {
            if accept_count % MAX_ACCEPTS_PER_POLL == 0 {
                yield_now().await;
            }
            // Meanwhile a new connection waits in the kernel's queue.
            if let Some(service) = handler.get_service() {
                service.wait_for_connection_turn().await;
            }
            match unconstrained(listener.accept_connection()).await {
                Ok(_) if connections.len() >= handler.limits.max_connections => {
                    counter!("quirelog_http_refused_connections_total", "reason" => "limit").increment(1);
                }
                Ok(stream) => {
                    let shutdown =
                        Shutdown { http_watcher: http_shutdown.watcher(), stream_token: stream_token.child_token() };
                    connections.spawn(serve_connection(stream, handler.clone(), shutdown));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    };
    tokio::select! {
        biased;
        () = shutdown => {}
        () = handler.security.watch_tokens() => {}
        () = accept_connections => {}
    }
    drop(listener);
    stream_token.cancel();
    connections.close();
    if timeout(SHUTDOWN_TIMEOUT, futures::future::join(http_shutdown.shutdown(), connections.wait())).await.is_err() {
        tracing::warn!("requests were still in progress {SHUTDOWN_TIMEOUT:?} after the stop");
    }
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    handler: Arc<Handler>,
    shutdown: Shutdown,
) {
    let connection_gauge = gauge!("quirelog_http_connections");
    connection_gauge.increment(1);
    match &handler.security.tls_acceptor {
        None => serve_requests(stream, false, handler, shutdown).await,
        Some(acceptor) => match timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await {
            Ok(Ok(stream)) => {
                // The handshake fails for a certificate that the cluster's CA did not sign.
                let has_node_certificate = stream.get_ref().1.peer_certificates().is_some();
                serve_requests(stream, has_node_certificate, handler, shutdown).await
            }
            failure => {
                tracing::debug!(error = ?failure.map(Result::err), "TLS handshake failed");
                counter!("quirelog_http_refused_connections_total", "reason" => "handshake").increment(1);
            }
        },
    }
    connection_gauge.decrement(1);
}

async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    has_node_certificate: bool,
    handler: Arc<Handler>,
    shutdown: Shutdown,
) {
    let header_timeout = handler.limits.header_timeout;
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(header_timeout)
        .max_buf_size(MAX_HEADER_BYTES as usize);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(header_timeout)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION);
    let (abort_handle, abort_registration) = AbortHandle::new_pair();
    let context = Arc::new((handler, Connection::new(has_node_certificate, Some(abort_handle))));
    let has_request = AtomicBool::new(false);
    let respond = service_fn(|request| {
        has_request.store(true, Ordering::Relaxed);
        let context = context.clone();
        let is_cancellable = is_cancellable(request.uri().path());
        let response = async move {
            let (handler, connection) = &*context;
            Ok::<_, Infallible>(handler.handle_request(request, connection).await)
        };
        if is_cancellable { run_cancellable(Box::pin(response)).left_future() } else { response.right_future() }
    });
    let connection = shutdown.http_watcher.watch(builder.serve_connection_with_upgrades(TokioIo::new(stream), respond));
    let mut connection = std::pin::pin!(Abortable::new(run_with_inline_wakes(connection), abort_registration));
    // hyper's own timeouts start only once the first bytes have told the HTTP version.
    if timeout(header_timeout, &mut connection).await.is_err() && has_request.load(Ordering::Relaxed) {
        // A connection's error is the client's disconnect or its protocol violation.
        let _ = connection.await;
    }
    let (handler, connection) = &*context;
    if let Some(upgrade) = connection.upgrade.get() {
        Box::pin(serve_stream(upgrade.clone(), has_node_certificate, handler.clone(), &shutdown.stream_token)).await;
    }
}
