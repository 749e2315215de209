//! Creates a cluster's certificate authority and its node certificates. Only a renewal overwrites a file.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256,
};

use super::tls::{NODE_DNS_NAME, TlsOptions, describe_file_error, read_pem_file};

const CA_NAME: &str = "ca";
const DAY: Duration = Duration::from_secs(86_400);
/// Nodes do not check the authority's expiry, and no metric reports it, so it outlasts any cluster.
const CA_LIFETIME: Duration = DAY.saturating_mul(50 * 365);

#[derive(Clone, Copy)]
pub struct CertificateSettings {
    pub lifetime: Duration,
    /// Whether to replace an existing certificate and key of the node.
    pub is_renewal: bool,
}

impl Default for CertificateSettings {
    fn default() -> Self {
        Self { lifetime: 365 * DAY, is_renewal: false }
    }
}

/// Writes `ca.crt` and `ca.key` to `directory`. Nodes need only the certificate.
pub fn create_certificate_authority(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory).map_err(|error| describe_file_error(directory, error))?;
    let key = generate_key()?;
    let certificate = create_ca_parameters().self_signed(&key).map_err(io::Error::other)?;
    write_key_and_certificate(directory, CA_NAME, &key, &certificate.pem(), false)
}

/// Writes `{name}.crt` and `{name}.key`, signed by the authority that `create_certificate_authority` put in
/// `directory`. The certificate also serves HTTPS for `hosts`, which are DNS names or IP addresses.
pub fn issue_node_certificate(
    directory: &Path,
    name: &str,
    hosts: &[String],
    settings: CertificateSettings,
) -> io::Result<TlsOptions> {
    if name.is_empty() || !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte)) {
        return Err(io::Error::other(format!("node name {name:?} must consist of letters, digits, '-', '_' and '.'")));
    }
    if name.eq_ignore_ascii_case(CA_NAME) {
        return Err(io::Error::other(format!("node name {name:?} is reserved for the certificate authority")));
    }
    if settings.lifetime > CA_LIFETIME {
        return Err(io::Error::other("the lifetime of a node certificate must be under 50 years"));
    }
    if let Some(host) = hosts.iter().find(|host| rustls::pki_types::ServerName::try_from(host.as_str()).is_err()) {
        return Err(io::Error::other(format!("host {host:?} is neither a DNS name nor an IP address")));
    }
    let ca_key_path = directory.join(format!("{CA_NAME}.key"));
    let ca_key = read_pem_file(&ca_key_path)?;
    let ca_key = KeyPair::from_pem(&ca_key).map_err(|error| describe_file_error(&ca_key_path, error))?;

    let mut parameters = CertificateParams::new([hosts, &[NODE_DNS_NAME.into()]].concat()).map_err(io::Error::other)?;
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    set_validity(&mut parameters, settings.lifetime);
    parameters.use_authority_key_identifier_extension = true;
    let key = generate_key()?;
    let issuer = Issuer::new(create_ca_parameters(), ca_key);
    let certificate = parameters.signed_by(&key, &issuer).map_err(io::Error::other)?;
    write_key_and_certificate(directory, name, &key, &certificate.pem(), settings.is_renewal)?;
    Ok(TlsOptions {
        tls_ca: Some(directory.join(format!("{CA_NAME}.crt"))),
        tls_cert: Some(directory.join(format!("{name}.crt"))),
        tls_key: Some(directory.join(format!("{name}.key"))),
    })
}

fn create_ca_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "Quirelog cluster CA");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    set_validity(&mut parameters, CA_LIFETIME);
    parameters
}

/// The period starts a day early, for nodes whose clocks are behind.
fn set_validity(parameters: &mut CertificateParams, lifetime: Duration) {
    let now = SystemTime::now();
    (parameters.not_before, parameters.not_after) = ((now - DAY).into(), (now + lifetime).into());
}

fn generate_key() -> io::Result<KeyPair> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(io::Error::other)
}

fn write_key_and_certificate(
    directory: &Path,
    name: &str,
    key: &KeyPair,
    certificate_pem: &str,
    can_overwrite: bool,
) -> io::Result<()> {
    for (extension, mode, contents) in [("key", 0o600, key.serialize_pem().as_str()), ("crt", 0o644, certificate_pem)] {
        let path = directory.join(format!("{name}.{extension}"));
        let file =
            File::options().write(true).create(true).truncate(true).create_new(!can_overwrite).mode(mode).open(&path);
        file.and_then(|mut file| file.write_all(contents.as_bytes()).and_then(|()| file.sync_all()))
            .map_err(|error| describe_file_error(&path, error))?;
    }
    Ok(())
}
