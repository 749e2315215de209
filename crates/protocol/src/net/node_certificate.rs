//! This node's certificate and key, reread while the process runs so that a renewal needs no restart.
//!
//! The certificate in use is replaced only by one that matches its key and has not expired.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwap;
use rustls::SignatureScheme;
use rustls::client::ResolvesClientCert;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use x509_parser::time::ASN1Time;

use super::tls::{describe_file_error, read_certificates, read_pem_file};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct NodeCertificate(ArcSwap<CertifiedKey>);

impl NodeCertificate {
    /// A thread rereads the files until the result is dropped.
    pub fn load(certificate_path: &Path, key_path: &Path) -> io::Result<Arc<Self>> {
        let certificate = Arc::new(Self(ArcSwap::from_pointee(read_certified_key(certificate_path, key_path)?)));
        let (weak, certificate_path, key_path) =
            (Arc::downgrade(&certificate), certificate_path.into(), key_path.into());
        std::thread::Builder::new()
            .name("certificate".into())
            .spawn(|| watch_files(weak, certificate_path, key_path))?;
        Ok(certificate)
    }
}

fn watch_files(certificate: Weak<NodeCertificate>, certificate_path: PathBuf, key_path: PathBuf) {
    let mut was_valid = true;
    loop {
        std::thread::sleep(RELOAD_INTERVAL);
        let Some(certificate) = certificate.upgrade() else { return };
        let result = read_certified_key(&certificate_path, &key_path);
        let is_valid = result.is_ok();
        match result {
            Ok(key) if key.cert != certificate.0.load().cert => {
                tracing::info!(path = %certificate_path.display(), "reloaded the certificate");
                certificate.0.store(Arc::new(key));
            }
            Err(error) if was_valid => tracing::error!(%error, "the previous certificate stays in use"),
            _ => {}
        }
        was_valid = is_valid;
    }
}

/// Also publishes the expiry time, since the caller uses every certificate that this returns.
fn read_certified_key(certificate_path: &Path, key_path: &Path) -> io::Result<CertifiedKey> {
    let chain = read_certificates(certificate_path)?;
    let (_, certificate) =
        x509_parser::parse_x509_certificate(&chain[0]).map_err(|error| describe_file_error(certificate_path, error))?;
    let expires_at = certificate.validity().not_after;
    if expires_at < ASN1Time::now() {
        let message = format!("the certificate expired on {expires_at}; `quirelog certificates --renew` replaces it");
        return Err(describe_file_error(certificate_path, message));
    }
    let key = PrivateKeyDer::from_pem_slice(read_pem_file(key_path)?.as_bytes())
        .map_err(|error| describe_file_error(key_path, error))?;
    let key = CertifiedKey::from_der(chain, key, &default_provider())
        .map_err(|error| io::Error::other(format!("cannot use --tls-cert with --tls-key: {error}")))?;
    metrics::gauge!("quirelog_certificate_expiry_timestamp_seconds").set(expires_at.timestamp() as f64);
    Ok(key)
}

impl ResolvesServerCert for NodeCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.load_full())
    }
}

impl ResolvesClientCert for NodeCertificate {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.0.load_full())
    }

    fn has_certs(&self) -> bool {
        true
    }
}
