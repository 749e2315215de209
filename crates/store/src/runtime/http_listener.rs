//! The listener of the operator's endpoints. It needs no token, so its connections are few and short, and cannot take
//! the file descriptors that the log needs.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use quirelog_protocol::net::{Stream, TlsOptions};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;

const MAX_CONNECTION_COUNT: usize = 128;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);

pub struct HttpListener {
    listener: TcpListener,
    acceptor: Option<TlsAcceptor>,
}

impl HttpListener {
    /// Serves plain HTTP on loopback, and HTTPS on any other `address`.
    pub async fn bind(address: SocketAddr, tls: &TlsOptions) -> anyhow::Result<Self> {
        let mut acceptor = None;
        if !address.ip().is_loopback() {
            let mut config = tls.load_https_config()?.with_context(|| {
                format!("--http-listen {address} is not loopback, so --tls-ca, --tls-cert and --tls-key are required")
            })?;
            config.alpn_protocols.clear();
            acceptor = Some(TlsAcceptor::from(Arc::new(config)));
        }
        let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self { listener, acceptor })
    }

    /// Accepts connections until the future is dropped.
    pub async fn serve(mut self, router: Router) {
        let mut tasks = JoinSet::new();
        loop {
            while tasks.try_join_next().is_some() {}
            if tasks.len() >= MAX_CONNECTION_COUNT {
                tasks.join_next().await;
            }
            // Unlike the inherent method, this one retries after an error.
            let (stream, _) = Listener::accept(&mut self.listener).await;
            let request = serve_request(stream, self.acceptor.clone(), router.clone());
            tasks.spawn(tokio::time::timeout(CONNECTION_TIMEOUT, request));
        }
    }
}

async fn serve_request(stream: TcpStream, acceptor: Option<TlsAcceptor>, router: Router) -> anyhow::Result<()> {
    let stream: Stream = match acceptor {
        Some(acceptor) => Box::new(acceptor.accept(stream).await?),
        None => Box::new(stream),
    };
    let service = TowerToHyperService::new(router);
    Ok(http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service).await?)
}
