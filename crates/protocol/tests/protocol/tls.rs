use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use quirelog_protocol::control::NodeId;
use quirelog_protocol::net::{
    CertificateSettings, Connection, Identity, Listener, TcpTransport, TlsOptions, create_certificate_authority,
    issue_node_certificate,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::mock_cluster::{MockCluster, MockNode};

const RENEWAL: CertificateSettings = CertificateSettings { lifetime: Duration::from_secs(3600), is_renewal: true };

async fn wait_until(condition: impl AsyncFn() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.unwrap();
}

fn create_credentials() -> (TempDir, TlsOptions) {
    let directory = tempfile::tempdir().unwrap();
    create_certificate_authority(directory.path()).unwrap();
    let options = issue_node_certificate(
        directory.path(),
        "store-1",
        &["db.example".into(), "127.0.0.1".into()],
        Default::default(),
    );
    (directory, options.unwrap())
}

async fn start_listener(tls: &TlsOptions) -> String {
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), tls).await.unwrap();
    let address = listener.get_local_address().unwrap().to_string();
    tokio::spawn(listener.serve(Arc::new(MockNode(NodeId(1), MockCluster::create()))));
    address
}

async fn open_connection(address: &str, tls: &TlsOptions) -> std::io::Result<Connection> {
    Connection::open(&TcpTransport::new(tls)?, address, Identity::default()).await
}

async fn connect_to_host(address: &str, config: ClientConfig, host: &'static str) -> std::io::Result<Connection> {
    let connector = TlsConnector::from(Arc::new(config));
    let stream = connector.connect(ServerName::try_from(host).unwrap(), TcpStream::connect(address).await?).await?;
    Connection::establish(Box::new(stream), Identity::default()).await
}

#[tokio::test]
async fn nodes_of_one_authority_connect() {
    let (directory, server) = create_credentials();
    let client = issue_node_certificate(directory.path(), "server-1", &[], Default::default()).unwrap();
    let connection = open_connection(&start_listener(&server).await, &client).await.unwrap();
    assert_eq!(connection.remote.node, Some(NodeId(1)));
}

#[tokio::test]
async fn a_peer_without_a_valid_certificate_is_refused() {
    let ((_directory, server), (_foreign_directory, foreign)) = (create_credentials(), create_credentials());
    let address = start_listener(&server).await;
    assert!(open_connection(&address, &TlsOptions::default()).await.is_err());

    let foreign_client = TlsOptions { tls_ca: server.tls_ca.clone(), ..foreign };
    let error = open_connection(&address, &foreign_client).await.err().unwrap();
    assert_ne!(error.kind(), std::io::ErrorKind::TimedOut);

    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(server.tls_ca.as_ref().unwrap()).unwrap()).unwrap();
    let builder = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    let anonymous = builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    assert!(connect_to_host(&address, anonymous.with_no_client_auth(), "db.example").await.is_err());

    assert!(open_connection(&address, &server).await.is_ok());
}

#[tokio::test]
async fn a_client_refuses_a_node_of_another_authority() {
    let ((_directory, client), (_foreign_directory, foreign)) = (create_credentials(), create_credentials());
    let address = start_listener(&TlsOptions { tls_ca: client.tls_ca.clone(), ..foreign }).await;
    let error = open_connection(&address, &client).await.err().unwrap();
    assert!(error.to_string().contains("invalid peer certificate"), "{error}");
}

#[tokio::test]
async fn a_node_certificate_is_valid_for_exactly_its_hosts() {
    let (_directory, tls) = create_credentials();
    let address = start_listener(&tls).await;
    for (host, is_valid) in [("db.example", true), ("127.0.0.1", true), ("other.example", false)] {
        let config = tls.load_client_config().unwrap().unwrap();
        assert_eq!(connect_to_host(&address, config, host).await.is_ok(), is_valid, "{host}");
    }
}

#[tokio::test]
async fn a_non_loopback_address_requires_tls() {
    // A documentation address: no interface has it, so nothing is exposed even if the check is broken.
    let error = Listener::bind(([192, 0, 2, 1], 0).into(), &TlsOptions::default()).await.err().unwrap();
    assert!(error.to_string().contains("is not loopback"), "{error}");
}

#[test]
fn private_keys_are_owner_only_and_never_overwritten() {
    let (directory, _) = create_credentials();
    let read_keys = || ["ca.key", "store-1.key"].map(|name| std::fs::read(directory.path().join(name)).unwrap());
    let expected_keys = read_keys();
    for name in ["ca.key", "store-1.key"] {
        assert_eq!(directory.path().join(name).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert!(create_certificate_authority(directory.path()).is_err());
    for name in ["store-1", "ca", "a/b", ""] {
        assert!(issue_node_certificate(directory.path(), name, &[], Default::default()).is_err(), "{name}");
    }
    assert!(issue_node_certificate(directory.path(), "ca", &[], RENEWAL).is_err());
    assert_eq!(read_keys(), expected_keys);
}

#[test]
fn an_unusable_file_is_named_in_the_error() {
    let (_directory, tls) = create_credentials();
    let error = TcpTransport::new(&TlsOptions { tls_cert: tls.tls_key.clone(), ..tls }).err().unwrap();
    assert!(error.to_string().contains("store-1.key"), "{error}");
}

#[tokio::test]
async fn an_expired_certificate_is_refused_until_its_files_are_renewed() {
    let (directory, server) = create_credentials();
    let address = start_listener(&server).await;
    let settings = CertificateSettings { lifetime: Duration::from_secs(4), is_renewal: false };
    let client = issue_node_certificate(directory.path(), "server-1", &[], settings).unwrap();
    let transport = TcpTransport::new(&client).unwrap();
    let can_connect = async || Connection::open(&transport, &address, Identity::default()).await.is_ok();
    wait_until(async || !can_connect().await).await;
    let error = TcpTransport::new(&client).err().unwrap();
    assert!(error.to_string().contains("server-1.crt: the certificate expired on"), "{error}");

    issue_node_certificate(directory.path(), "server-1", &[], RENEWAL).unwrap();
    wait_until(can_connect).await;
}

#[tokio::test]
async fn a_listener_adopts_a_renewed_certificate() {
    let (directory, tls) = create_credentials();
    let (address, config) = (start_listener(&tls).await, tls.load_client_config().unwrap().unwrap());
    let is_valid_for_new_host = async || connect_to_host(&address, config.clone(), "new.example").await.is_ok();
    assert!(!is_valid_for_new_host().await);
    issue_node_certificate(directory.path(), "store-1", &["new.example".into()], RENEWAL).unwrap();
    wait_until(is_valid_for_new_host).await;
}

#[tokio::test]
async fn nodes_of_two_authorities_connect_while_both_are_trusted() {
    let ((directory, old), (_new_directory, new)) = (create_credentials(), create_credentials());
    let bundle_path = directory.path().join("both.crt");
    let bundle = [&old, &new].map(|tls| std::fs::read(tls.tls_ca.as_ref().unwrap()).unwrap()).concat();
    std::fs::write(&bundle_path, bundle).unwrap();
    let [old, new] = [old, new].map(|tls| TlsOptions { tls_ca: Some(bundle_path.clone()), ..tls });
    open_connection(&start_listener(&old).await, &new).await.unwrap();
    open_connection(&start_listener(&new).await, &old).await.unwrap();
}
