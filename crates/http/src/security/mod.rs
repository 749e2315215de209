//! Who may call the HTTP API.
//!
//! A *peer* is another node. With TLS it presents a certificate signed by the cluster's CA. Without TLS the listener is
//! on loopback, and every local program is trusted as one, as on the store nodes' port. The process that first receives
//! a request authorizes it and forwards it as a peer, so tokens never travel between nodes.

mod browser;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::ensure;
use http::header::AUTHORIZATION;
use http::request::Parts;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_protocol::net::TlsOptions;
use quirelog_service::{Access, Grant, Scope, TokenFile};
use tokio_rustls::TlsAcceptor;

use crate::headers::ASSIGNMENT_VERSION;
use crate::route::Route;

/// The TLS configuration and the tokens of a listener. The default has neither, and serves only loopback.
#[derive(Clone, Default)]
pub struct Security {
    pub(crate) tls_acceptor: Option<TlsAcceptor>,
    tokens: Option<Arc<TokenFile>>,
}

impl Security {
    pub fn load(tls: &TlsOptions, token_path: Option<&Path>) -> anyhow::Result<Self> {
        let tls_acceptor = tls.load_https_config()?.map(|config| TlsAcceptor::from(Arc::new(config)));
        ensure!(tls_acceptor.is_some() || token_path.is_none(), "--tokens requires --tls-ca, --tls-cert and --tls-key");
        Ok(Self { tls_acceptor, tokens: token_path.map(TokenFile::load).transpose()?.map(Arc::new) })
    }

    pub fn check_listen_address(&self, address: SocketAddr) -> anyhow::Result<()> {
        ensure!(
            address.ip().is_loopback() || self.tokens.is_some(),
            "listen address {address} is not loopback, so --tls-ca, --tls-cert, --tls-key and --tokens are required"
        );
        Ok(())
    }

    /// Applies changes of the token file. Never returns.
    pub(crate) async fn watch_tokens(&self) {
        match &self.tokens {
            Some(tokens) => tokens.watch_changes().await,
            None => std::future::pending().await,
        }
    }

    /// Checks the method, path and headers, so that a refused body is never read.
    /// The service checks the grant again, with the arguments in
    /// the body. Only an authenticated client gets the error of `route`.
    pub(crate) fn authorize_request(
        &self,
        route: Result<Route>,
        parts: &Parts,
        has_node_certificate: bool,
    ) -> Result<(Route, Grant)> {
        if self.tokens.is_none() && !has_node_certificate {
            browser::check_local_request(parts)?;
        }
        if has_node_certificate || self.tls_acceptor.is_none() {
            return Ok((route?, Grant::Peer));
        }
        let access = match parts.headers.contains_key(ASSIGNMENT_VERSION) {
            true => Access::Peer,
            false => route.as_ref().map_or(Access::AnyToken, |route| route.access()),
        };
        let grant = match &self.tokens {
            Some(tokens) if access != Access::Public => authenticate_request(tokens, parts)?,
            _ => Grant::Client {
                scope: Scope::Admin,
                prefix: String::new(),
                token_id: 0,
                token_name: None,
                worker_scope: None,
            },
        };
        let route = route?;
        match access {
            Access::Session(_) => {
                grant.check_session_access(access, &route.decode_parameter(parts.uri.path(), "{session}")?)?
            }
            _ => grant.check_access(access)?,
        }
        Ok((route, grant))
    }
}

fn authenticate_request(tokens: &TokenFile, parts: &Parts) -> Result<Grant> {
    let reject = |detail| Error::new(ErrorCode::Unauthenticated, detail);
    let token = find_bearer_token(parts).ok_or_else(|| reject("the request has no `Authorization: Bearer` header"))?;
    Grant::from_token(tokens, token).ok_or_else(|| reject("the bearer token is unknown or revoked"))
}

fn find_bearer_token(parts: &Parts) -> Option<&str> {
    let (scheme, token) = parts.headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}
