//! What a client needs to reach a cluster that has TLS and tokens.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use quirelog_client::ClientOptions;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio_rustls::TlsConnector;

#[derive(Clone, Debug, clap::Args)]
pub struct CredentialOptions {
    /// PEM certificates to trust. Required for https:// URLs
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// File that holds a bearer token
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

impl CredentialOptions {
    pub fn load_client_options(&self) -> anyhow::Result<ClientOptions> {
        let read_file = |path: &PathBuf| {
            quirelog_process::read_text_file(path).with_context(|| format!("cannot read {}", path.display()))
        };
        Ok(ClientOptions {
            token: self.token_file.as_ref().map(read_file).transpose()?.map(|token| token.trim().to_owned()),
            ca_certificates: self.ca_file.as_ref().map(read_file).transpose()?.map(String::into_bytes),
            ..ClientOptions::default()
        })
    }
}

pub fn build_tls_connector(options: &ClientOptions) -> anyhow::Result<TlsConnector> {
    let pem = options.ca_certificates.as_ref().context("an https:// URL needs --ca-file")?;
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem) {
        roots.add(certificate.context("--ca-file is not valid PEM")?)?;
    }
    let config = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}
