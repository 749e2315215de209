//! Accepts HTTP/1.1 and HTTP/2 connections.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::server::graceful::GracefulShutdown;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use super::Service;

/// The pause after a failed accept, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_STREAMS_PER_CONNECTION: u32 = 4_096;

/// Serves until `shutdown` resolves, then lets the requests in progress finish.
pub async fn serve_connections(listener: TcpListener, service: Arc<Service>, shutdown: impl Future<Output = ()>) {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http2().max_concurrent_streams(MAX_STREAMS_PER_CONNECTION);
    let connections = GracefulShutdown::new();
    let accept_connections = async {
        loop {
            let stream = match listener.accept().await.and_then(|(stream, _)| stream.set_nodelay(true).map(|()| stream))
            {
                Ok(stream) => stream,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let service = service.clone();
            let handler = service_fn(move |request| {
                let service = service.clone();
                async move { Ok::<_, Infallible>(service.handle_request(request).await) }
            });
            tokio::spawn(connections.watch(builder.serve_connection(TokioIo::new(stream), handler).into_owned()));
        }
    };
    tokio::select! {
        () = shutdown => {}
        () = accept_connections => {}
    }
    drop(listener);
    if timeout(SHUTDOWN_TIMEOUT, connections.shutdown()).await.is_err() {
        tracing::warn!("requests were still in progress {SHUTDOWN_TIMEOUT:?} after the stop");
    }
}
