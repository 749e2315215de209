//! Mutual TLS between nodes. Holding a certificate signed by the cluster's CA is what makes a process a member.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::{ClientCertVerifierBuilder, NoServerSessionStorage, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use super::node_certificate::NodeCertificate;

/// Every node certificate carries this DNS name, so a node can change its address without a new certificate.
pub(super) const NODE_DNS_NAME: &str = "node.quirelog.internal";

#[derive(Clone, Debug, Default, clap::Args)]
pub struct TlsOptions {
    /// PEM file with the cluster's CA certificate. Enables mutual TLS between nodes
    #[arg(long, env = "QUIRELOG_TLS_CA", value_name = "FILE", requires_all = ["tls_cert", "tls_key"])]
    pub tls_ca: Option<PathBuf>,
    /// PEM file with this node's certificate chain. It and the key are reread every second
    #[arg(long, env = "QUIRELOG_TLS_CERT", value_name = "FILE", requires = "tls_ca")]
    pub tls_cert: Option<PathBuf>,
    /// PEM file with this node's private key
    #[arg(long, env = "QUIRELOG_TLS_KEY", value_name = "FILE", requires = "tls_ca")]
    pub tls_key: Option<PathBuf>,
}

struct Credentials {
    roots: RootCertStore,
    certificate: Arc<NodeCertificate>,
}

impl TlsOptions {
    /// A configuration that trusts only the cluster's CA and presents this node's certificate. `None` without TLS.
    pub fn load_client_config(&self) -> io::Result<Option<ClientConfig>> {
        let Some(Credentials { roots, certificate }) = self.load_credentials()? else { return Ok(None) };
        ClientConfig::builder_with_provider(Arc::new(default_provider()))
            .with_safe_default_protocol_versions()
            .map(|builder| Some(builder.with_root_certificates(roots).with_client_cert_resolver(certificate)))
            .map_err(io::Error::other)
    }

    /// A configuration that requires a client certificate signed by the cluster's CA. `None` without TLS.
    pub fn load_server_config(&self) -> io::Result<Option<ServerConfig>> {
        self.build_server_config(|verifier| verifier)
    }

    /// Like `load_server_config`, but a client may also present no certificate.
    pub fn load_https_config(&self) -> io::Result<Option<ServerConfig>> {
        let config = self.build_server_config(ClientCertVerifierBuilder::allow_unauthenticated)?;
        Ok(config.map(|mut config| {
            config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
            config
        }))
    }

    fn build_server_config(
        &self,
        configure_verifier: fn(ClientCertVerifierBuilder) -> ClientCertVerifierBuilder,
    ) -> io::Result<Option<ServerConfig>> {
        let Some(Credentials { roots, certificate }) = self.load_credentials()? else { return Ok(None) };
        let provider = Arc::new(default_provider());
        let verifier =
            configure_verifier(WebPkiClientVerifier::builder_with_provider(Arc::new(roots), provider.clone()))
                .build()
                .map_err(io::Error::other)?;
        let builder = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let mut config =
            builder.map_err(io::Error::other)?.with_client_cert_verifier(verifier).with_cert_resolver(certificate);
        // A resumed session skips the certificate checks, so it would outlive an expiry.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        Ok(Some(config))
    }

    fn load_credentials(&self) -> io::Result<Option<Credentials>> {
        let (ca_path, certificate_path, key_path) = match (&self.tls_ca, &self.tls_cert, &self.tls_key) {
            (Some(ca), Some(certificate), Some(key)) => (ca, certificate, key),
            (None, None, None) => return Ok(None),
            _ => return Err(io::Error::other("--tls-ca, --tls-cert and --tls-key must be set together")),
        };
        let mut roots = RootCertStore::empty();
        for certificate in read_certificates(ca_path)? {
            roots.add(certificate).map_err(|error| describe_file_error(ca_path, error))?;
        }
        Ok(Some(Credentials { roots, certificate: NodeCertificate::load(certificate_path, key_path)? }))
    }
}

/// The name under which one node verifies another.
pub fn get_node_server_name() -> ServerName<'static> {
    ServerName::try_from(NODE_DNS_NAME).expect("NODE_DNS_NAME is a valid DNS name")
}

/// The result is never empty.
pub(super) fn read_certificates(path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_slice_iter(read_pem_file(path)?.as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .and_then(|chain| if chain.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(chain) })
        .map_err(|error| describe_file_error(path, error))
}

pub(super) fn read_pem_file(path: &Path) -> io::Result<String> {
    quirelog_process::read_text_file(path).map_err(|error| describe_file_error(path, error))
}

pub(super) fn describe_file_error(path: &Path, error: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("TLS file {}: {error}", path.display()))
}
