//! The listener of the operator's endpoints. It needs no token, so its connections are few and short, and cannot take
//! the file descriptors that the log needs.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::serve::Listener;
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use quirelog_protocol::net::{Stream, TlsOptions};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;

const MAX_CONNECTION_COUNT: usize = 128;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// How a request arrived. Every request carries it as an extension.
#[derive(Clone, Copy)]
pub enum Channel {
    Loopback,
    Tls { has_node_certificate: bool },
}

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
    pub async fn serve(&mut self, router: Router) {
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
    let (stream, channel): (Stream, _) = match acceptor {
        Some(acceptor) => {
            let stream = acceptor.accept(stream).await?;
            // The handshake fails for a certificate that the cluster's CA did not sign.
            let has_node_certificate = stream.get_ref().1.peer_certificates().is_some();
            (Box::new(stream), Channel::Tls { has_node_certificate })
        }
        None => (Box::new(stream), Channel::Loopback),
    };
    let service = TowerToHyperService::new(router.layer(Extension(channel)));
    Ok(http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service).await?)
}
