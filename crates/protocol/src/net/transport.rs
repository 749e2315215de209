//! Outgoing byte streams. Everything above this seam runs unchanged in a simulation.

use std::io;

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::tls::{TlsOptions, get_node_server_name};

pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

pub type Stream = Box<dyn ByteStream>;

pub trait Transport: Send + Sync + 'static {
    /// Returns the addresses that `address`, which is `host:port`, stands for, in order of preference.
    fn resolve<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(std::future::ready(Ok(vec![address.to_owned()])))
    }

    /// Opens an ordered, reliable stream to an `address` that `resolve` returned.
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>>;

    /// The machine's counters in the format of Linux's `/proc/net/snmp`, which is empty while they cannot be read.
    /// `None` for a simulated network.
    fn read_tcp_statistics(&self) -> Option<String> {
        None
    }
}

/// TCP, with mutual TLS if that is configured.
#[derive(Clone)]
pub struct TcpTransport {
    connector: Option<TlsConnector>,
}

impl TcpTransport {
    pub fn new(tls: &TlsOptions) -> io::Result<Self> {
        Ok(Self { connector: tls.load_client_config()?.map(|config| TlsConnector::from(std::sync::Arc::new(config))) })
    }
}

impl Transport for TcpTransport {
    fn read_tcp_statistics(&self) -> Option<String> {
        Some(std::fs::read_to_string("/proc/net/snmp").unwrap_or_default())
    }

    fn resolve<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(
            async move { Ok(tokio::net::lookup_host(address).await?.map(|address| address.to_string()).collect()) },
        )
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let stream = TcpStream::connect(address).await?;
            stream.set_nodelay(true)?;
            Ok(match &self.connector {
                Some(connector) => Box::new(connector.connect(get_node_server_name(), stream).await?) as Stream,
                None => Box::new(stream),
            })
        })
    }
}
