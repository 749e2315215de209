//! Creates a cluster's certificate authority and its node certificates. No existing file is ever overwritten.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256,
};

use super::tls::{NODE_DNS_NAME, TlsOptions, describe_file_error};

const CA_NAME: &str = "ca";

/// Writes `ca.crt` and `ca.key` to `directory`. Nodes need only the certificate.
pub fn create_certificate_authority(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory).map_err(|error| describe_file_error(directory, error))?;
    let key = generate_key()?;
    let certificate = create_ca_parameters().self_signed(&key).map_err(io::Error::other)?;
    write_key_and_certificate(directory, CA_NAME, &key, &certificate.pem())
}

/// Writes `{name}.crt` and `{name}.key`, signed by the authority that `create_certificate_authority` put in
/// `directory`. The certificate also serves HTTPS for `hosts`, which are DNS names or IP addresses.
pub fn issue_node_certificate(directory: &Path, name: &str, hosts: &[String]) -> io::Result<TlsOptions> {
    if name.is_empty() || !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte)) {
        return Err(io::Error::other(format!("node name {name:?} must consist of letters, digits, '-', '_' and '.'")));
    }
    if let Some(host) = hosts.iter().find(|host| rustls::pki_types::ServerName::try_from(host.as_str()).is_err()) {
        return Err(io::Error::other(format!("host {host:?} is neither a DNS name nor an IP address")));
    }
    let ca_key_path = directory.join(format!("{CA_NAME}.key"));
    let ca_key = fs::read_to_string(&ca_key_path).map_err(|error| describe_file_error(&ca_key_path, error))?;
    let ca_key = KeyPair::from_pem(&ca_key).map_err(|error| describe_file_error(&ca_key_path, error))?;

    let mut parameters = CertificateParams::new([hosts, &[NODE_DNS_NAME.into()]].concat()).map_err(io::Error::other)?;
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    parameters.use_authority_key_identifier_extension = true;
    let key = generate_key()?;
    let issuer = Issuer::new(create_ca_parameters(), ca_key);
    let certificate = parameters.signed_by(&key, &issuer).map_err(io::Error::other)?;
    write_key_and_certificate(directory, name, &key, &certificate.pem())?;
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
    parameters
}

fn generate_key() -> io::Result<KeyPair> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(io::Error::other)
}

fn write_key_and_certificate(directory: &Path, name: &str, key: &KeyPair, certificate_pem: &str) -> io::Result<()> {
    for (extension, mode, contents) in [("key", 0o600, key.serialize_pem().as_str()), ("crt", 0o644, certificate_pem)] {
        let path = directory.join(format!("{name}.{extension}"));
        let file = File::options().write(true).create_new(true).mode(mode).open(&path);
        file.and_then(|mut file| file.write_all(contents.as_bytes()).and_then(|()| file.sync_all()))
            .map_err(|error| describe_file_error(&path, error))?;
    }
    Ok(())
}
