//! The test server's port. It outlasts the simulated processes, and a crash closes the connections of one.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use quirelog_http::security::Security;
use quirelog_http::{Handler, Listener, serve_connections};
use quirelog_service::SessionService;
use tokio::io::{DuplexStream, copy_bidirectional, duplex};
use tokio::net::TcpListener;
use tokio_util::sync::{CancellationToken, DropGuard};

const RELAY_BUFFER_BYTES: usize = 64 << 10;

struct ProcessListener {
    listener: Arc<TcpListener>,
    crash: CancellationToken,
}

/// Serves the API of `service` until the result is dropped. Later connections wait for the next process.
pub fn serve_api(listener: Arc<TcpListener>, service: Arc<SessionService>) -> DropGuard {
    let handler = Handler::new(&service.engine.config.limits, Security::default());
    handler.set_service(service);
    let crash = CancellationToken::new();
    let listener = ProcessListener { listener, crash: crash.clone() };
    tokio::spawn(serve_connections(listener, Arc::new(handler), crash.clone().cancelled_owned()));
    crash.drop_guard()
}

impl Listener for ProcessListener {
    type Stream = DuplexStream;

    fn get_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    async fn accept_connection(&mut self) -> io::Result<DuplexStream> {
        let (mut socket, _) = self.listener.accept().await?;
        socket.set_nodelay(true)?;
        let (stream, mut relay) = duplex(RELAY_BUFFER_BYTES);
        let copy = async move { copy_bidirectional(&mut socket, &mut relay).await };
        tokio::spawn(self.crash.clone().run_until_cancelled_owned(copy));
        Ok(stream)
    }
}
