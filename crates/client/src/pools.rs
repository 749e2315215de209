//! The HTTP connection pools of a client.

use std::time::Duration;

use parking_lot::RwLock;
use reqwest::redirect::Policy;
use reqwest::{Certificate, ClientBuilder};

use crate::resolver::SharedResolver;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A timeout does not close an HTTP/2 connection, so only pings detect a broken one.
const PING_INTERVAL: Duration = Duration::from_secs(2);
const PING_TIMEOUT: Duration = Duration::from_secs(8);

pub(crate) struct Pools {
    /// Uses HTTP/2 with TLS, so that a stall does not cost a handshake for each delayed request.
    shared: RwLock<reqwest::Client>,
    /// Uses a connection for each request, so that a transfer cannot exhaust the flow control window of others.
    pub exclusive: reqwest::Client,
    settings: Settings,
}

struct Settings {
    resolver: SharedResolver,
    /// `None` stands for the system's.
    root_certificates: Option<Vec<Certificate>>,
}

impl Pools {
    pub fn new(ca_certificates: Option<&[u8]>, uses_tls: bool) -> reqwest::Result<Self> {
        let root_certificates = match ca_certificates {
            Some(certificates) => Some(Certificate::from_pem_bundle(certificates)?),
            // Plain HTTP must work on a machine without a certificate store.
            None => (!uses_tls).then(Vec::new),
        };
        let settings = Settings { resolver: SharedResolver::new(), root_certificates };
        let exclusive = settings.create_builder().http1_only().build()?;
        Ok(Self { shared: settings.build_shared_pool()?.into(), exclusive, settings })
    }

    pub fn get_shared(&self) -> reqwest::Client {
        self.shared.read().clone()
    }

    /// Later requests use new connections. Those in progress keep theirs.
    pub fn replace_shared(&self) {
        if let Ok(pool) = self.settings.build_shared_pool() {
            *self.shared.write() = pool;
        }
    }
}

impl Settings {
    fn create_builder(&self) -> ClientBuilder {
        // The API never redirects, so the reply of a redirect's target says nothing about the request.
        let builder = reqwest::Client::builder().redirect(Policy::none());
        let builder = builder.connect_timeout(CONNECT_TIMEOUT).dns_resolver(self.resolver.clone()).no_proxy();
        match &self.root_certificates {
            Some(certificates) => builder.tls_certs_only(certificates.clone()),
            None => builder,
        }
    }

    fn build_shared_pool(&self) -> reqwest::Result<reqwest::Client> {
        self.create_builder().http2_keep_alive_interval(PING_INTERVAL).http2_keep_alive_timeout(PING_TIMEOUT).build()
    }
}
